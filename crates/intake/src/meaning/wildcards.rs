//! Signs that a key which was sent as text may be meant as a pattern.

use larkspur_keys::{Tag, Url};

use super::key::{LiteralKind, Unclear};
use super::placeholders;

/// The prefix or stem of every page that `page` may stand for, if it may be a pattern. `query` is the rest of its URL.
pub fn common_start<'a>(page: &'a [u8], query: &[u8]) -> Result<Option<(LiteralKind, &'a [u8])>, Unclear> {
    let Ok((.., path)) = Url::split(page) else { return Ok(None) };
    let is_top = |folder: &[u8]| Url::parse(folder).map(|folder| folder.segments().next().is_none());
    let Some(sign) = sign(under(path).unwrap_or(path)) else {
        // With a query, as in `/*?lang=de`, it picks only some of the host's pages.
        let picks_some = !matches!(query, b"" | b"?" | b"?*" | b"?.*");
        return match under(page).zip(sign(path)) {
            Some((folder, sign)) if picks_some && is_top(folder)? => Err(Unclear::UrlPattern(sign.into())),
            _ => Ok(under(page).map(|folder| (LiteralKind::Prefix, folder))),
        };
    };
    // If it is a pattern, then these signs are too, wherever they stand.
    let first = path.iter().position(|byte| br"*+\{([|".contains(byte)).unwrap_or_default();
    let up_to = |length: usize| &page[..page.trim_ascii_end().len() - path.len() + length];
    let folder = up_to(memchr::memrchr(b'/', &path[..first]).map_or(0, |slash| slash + 1));
    let is_top = is_top(folder)?;
    match stem(path).filter(|_| matches!(query, b"" | b"?*")) {
        Some(stem) if is_top || !path[first..].contains(&b'/') => {
            Ok(Some((LiteralKind::Stem, up_to(stem.len()))))
        }
        _ if is_top => Err(Unclear::UrlPattern(sign.into())),
        _ => Ok(Some((LiteralKind::Prefix, folder))),
    }
}

/// What comes before a path's final wildcard, if it has no other. The dot of `.*` may be a pattern's too.
fn stem(path: &[u8]) -> Option<&[u8]> {
    let stem = [&b".*"[..], b"**", b"*"].iter().find_map(|wildcard| path.strip_suffix(*wildcard))?;
    sign(stem).is_none().then_some(stem)
}

/// Whether a URL says outright that it stands for many pages.
pub fn ends_in_wildcard(url: &[u8]) -> bool {
    under(url).or(any_query(url)).is_some()
}

/// Whether a key says outright which folder it stands for, or which page with every query.
pub fn names_its_reach(kind: LiteralKind, key: &[u8]) -> bool {
    let name = under(key).or(any_query(key)).or((kind != LiteralKind::Url).then_some(key));
    name.is_some_and(|name| sign(name).is_none() && !placeholders::may_be_in(name))
}

/// The prefix, if a URL ends in a wildcard for everything under it.
pub fn under(url: &[u8]) -> Option<&[u8]> {
    let start = memchr::memrchr(b'/', url)? + 1;
    let is_wildcard = matches!(&url[start..], b"*" | b"**" | b".*" | b".*$" | b".+" | b"(.*)" | b"(.+)");
    (is_wildcard && memchr::memchr2(b'?', b'#', url).is_none()).then(|| &url[..start])
}

/// The page, if a URL's whole query is a wildcard.
pub fn any_query(url: &[u8]) -> Option<&[u8]> {
    let (page, query) = url.split_at(memchr::memchr2(b'?', b'#', url)?);
    matches!(query, b"?*" | b"?.*").then_some(page)
}

/// `query` begins with its question mark. Between two words, `.+` is a full stop and a space.
pub fn is_in_query(query: &[u8]) -> bool {
    let is_wildcard = |at: usize| {
        b"?=(&".contains(&query[at - 1]) || query.get(at + 2).is_none_or(|next| b"&$)".contains(next))
    };
    query.contains(&b'*') || memchr::memmem::find_iter(query, b".+").any(is_wildcard)
}

/// A character that makes a path look like a pattern. Real paths are full of brackets, bars, carets, dollars and
/// plus signs, so those count only in the company that they keep in patterns.
pub fn sign(path: &[u8]) -> Option<u8> {
    let mut open = None;
    (0..path.len()).find_map(|at| {
        match (open, &path[at..]) {
            (_, [sign @ (b'*' | b'\\' | b'{'), ..]) | (Some(b'('), [sign @ b'|', ..]) => return Some(*sign),
            // In a real path, as in `/Dr.+Dre`, a word ends before it and another follows.
            (_, [b'/' | b'(' | b'-' | b'_', b'.', b'+', ..] | [b'.', b'+'])
            | (_, [b'.', b'+', b'/' | b'.' | b'$' | b')', ..]) => return Some(b'+'),
            (_, [b'[', b'^', ..])
            | (
                Some(b'['),
                [b'0' | b'1', b'-', b'1'..=b'9', ..] | [b'a' | b'A', b'-', b'f' | b'z' | b'F' | b'Z', ..],
            ) => return Some(b'['),
            (_, [bracket @ (b'(' | b'['), ..]) => open = Some(*bracket),
            (_, [b')' | b']', ..]) => open = None,
            _ => {}
        }
        None
    })
}

/// A character that makes a tag look like a pattern. Fastly's recipe for wildcard purges tags pages with `/dist/*`.
pub fn sign_in_tag(list: &[u8]) -> Option<char> {
    Tag::words(list).find_map(|tag| match tag {
        [b'/', ..] => None,
        [b'^', ..] => Some('^'),
        [b'(', ..] if tag.contains(&b'|') => Some('('),
        _ => tag.contains(&b'*').then_some('*'),
    })
}
