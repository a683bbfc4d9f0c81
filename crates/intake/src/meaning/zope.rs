//! Zope's virtual hosting. A proxy in front of Zope writes the reader's URL into the path, and Plone can purge by that path.
//!
//! Both `/VirtualHostBase/https/a.example:443/Plone/VirtualHostRoot/_vh_en/news` and Zope 3's
//! `/site/++vh++https:a.example:443/en/++/news` stand for `a.example/en/news`.

use larkspur_keys::Url;

use super::key::{LiteralKind, Unclear};

pub fn may_be_in(url: &[u8]) -> bool {
    memchr::memchr2_iter(b'V', b'+', url)
        .any(|at| url[at..].starts_with(b"VirtualHost") || url[at..].starts_with(b"++vh++"))
}

/// `None` if the URL has no such path.
pub fn readers_url(kind: LiteralKind, url: &[u8]) -> Result<Option<Vec<u8>>, Unclear> {
    let Some(Ok((own, _, target))) = may_be_in(url).then(|| Url::split(url)) else { return Ok(None) };
    let (path, query) = target.split_at(memchr::memchr(b'?', target).unwrap_or(target.len()));
    let mut segments = Vec::from_iter(path.split(|&byte| byte == b'/').skip(1));
    let find = |segments: &[&[u8]], name: &[u8]| segments.iter().position(|segment| *segment == name);
    let (mut host, mut has_root) = (None, false);
    if let Some(base) = find(&segments, b"VirtualHostBase") {
        host = Some(*segments.get(base + 2).ok_or(Unclear::VirtualHost)?);
        segments.drain(..base + 3);
    }
    if let Some(root) = find(&segments, b"VirtualHostRoot") {
        segments.drain(..=root);
        // These are the folders under which readers find the site.
        segments.iter_mut().for_each(|segment| *segment = segment.strip_prefix(b"_vh_").unwrap_or(segment));
        has_root = true;
    } else if let Some(start) = segments.iter().position(|segment| segment.starts_with(b"++vh++")) {
        host = segments[start].splitn(2, |&byte| byte == b':').nth(1);
        segments.drain(..=start);
        segments.remove(find(&segments, b"++").ok_or(Unclear::VirtualHost)?);
        has_root = true;
    }
    match host {
        None if !has_root => Ok(None),
        // A folder may end before the root, as `/VirtualHostBase/https/a.example/Plone/*` does.
        _ if !has_root && (kind == LiteralKind::Prefix || path.contains(&b'*')) => Err(Unclear::VirtualHost),
        _ => Ok(Some([host.unwrap_or(own.as_bytes()), b"/", &segments.join(&b'/'), query].concat())),
    }
}
