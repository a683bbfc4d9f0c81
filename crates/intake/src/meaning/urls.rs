//! The readings of a URL or a prefix. A percent-escaped character is always literal.

use std::borrow::Cow;

use larkspur_keys::{Escape, KeyError, Prefix, Url, is_invisible};

use super::key::{Distinct, LiteralKind, Unclear, without_comment};
use super::several::{self, ListedAddress};
use super::{file_names, placeholders, query, wildcards, zope};

pub fn is_plain(text: &[u8]) -> bool {
    let is_plain = |byte: u8| {
        byte.is_ascii_alphanumeric() | matches!(byte, b'-'..=b':' | b'_' | b'=' | b'?' | b'&' | b'%' | b'~')
    };
    text.iter().fold(true, |all, &byte| all & is_plain(byte))
        && !several::has_inner_scheme(text)
        && query::is_plain(text)
        && file_names::spellings(text).is_empty()
        && !zope::may_be_in(text)
        && !placeholders::may_be_in(text)
        && as_parsed(LiteralKind::Url, text).is_none()
}

pub fn read(kind: LiteralKind, text: &[u8], found: &mut Distinct) -> Result<(), Unclear> {
    // This also bounds the length, and with it the work below.
    if let Err(cause @ (KeyError::TooLong | KeyError::ControlCharacter)) = Url::parse(text) {
        return Err(cause.into());
    }
    let layers: Vec<_> = Escape::layers(
        &[Escape::Html, Escape::Backslash, Escape::Decomposed],
        without_comment(text.trim_ascii()),
    )
    .collect();
    // The likeliest reading has no escape left.
    for layer in layers.iter().rev() {
        let whole = larkspur_keys::text(layer);
        let is_prefix = kind == LiteralKind::Prefix
            || wildcards::under(trimmed(without_fragment(kind, &whole)).as_bytes()).is_some();
        let as_one = ListedAddress { address: whole.to_string(), doubt: None };
        for ListedAddress { address, doubt } in [as_one].into_iter().chain(several::parts(&whole, is_prefix))
        {
            let (whole_name, address) = (trimmed(&address), without_fragment(kind, &address));
            let reach = add(kind, trimmed(address).as_bytes(), found)?;
            // The `#` of an escape such as `&#038;` is no part of a name.
            if kind == LiteralKind::Url && (!whole_name.contains("&#") || Some(layer) == layers.last()) {
                add_file_names(kind, whole_name.as_bytes(), found)?;
            }
            // A wrong guess may cost a page, but not a folder or a host.
            if let Some(sign) = doubt.filter(|_| reach.is_wide()) {
                let fault = Prefix::parse(whole.as_bytes()).err().filter(|_| kind == LiteralKind::Prefix);
                return Err(fault.map_or(Unclear::OneOrSeveral(sign), Unclear::from));
            }
            // What was trimmed off may be part of the path.
            if trimmed(address) != address {
                _ = add(kind, address.replace(' ', "%20").as_bytes(), found);
            }
        }
    }
    if kind.reads_past_comment(text) {
        add_file_names(kind, text.trim_ascii(), found)?;
    }
    let parsed = found.keys.iter().filter_map(|(kind, text)| Some((*kind, as_parsed(*kind, text)?)));
    Vec::from_iter(parsed).iter().for_each(|(kind, text)| found.add(*kind, text));
    Ok(())
}

fn add_file_names(kind: LiteralKind, address: &[u8], found: &mut Distinct) -> Result<(), Unclear> {
    let is_pattern = file_names::has_wildcard_after_number_sign(address);
    let begins_with_query = memchr::memchr2(b'?', b'#', address).is_some_and(|at| address[at] == b'?');
    for name in file_names::spellings(address) {
        match wildcards::under(&name) {
            Some(folder) => found.add(LiteralKind::Prefix, folder),
            // A file with `?` in its name answers to a purge of every query, so that sign never costs a folder.
            None if kind == LiteralKind::Prefix
                || is_pattern && (!begins_with_query || name.contains(&b'?')) =>
            {
                add(kind, &name, found)?;
            }
            None => found.add(LiteralKind::File, &name),
        }
    }
    Ok(())
}

/// The URL as Traffic Server knows it, if that differs. Its parser drops a path's further leading slashes, and a first
/// semicolon that ends the path, before any plugin sees them.
pub fn as_parsed(kind: LiteralKind, text: &[u8]) -> Option<Vec<u8>> {
    // This passes a scheme's slashes, so that nearly every key is spared the parsing.
    let inner =
        [&b"https://"[..], b"http://"].iter().find_map(|scheme| text.strip_prefix(*scheme)).unwrap_or(text);
    let is_odd = |(&before, &byte): (&u8, &u8)| (byte == b';') | (before == b'/') & (byte == b'/');
    if !matches!(kind, LiteralKind::Url | LiteralKind::Queries)
        || !inner.iter().zip(inner.get(1..)?).fold(false, |found, pair| found | is_odd(pair))
    {
        return None;
    }
    let (_, _, target) = Url::split(text).ok()?;
    let site = text.trim_ascii().strip_suffix(target)?;
    let (path, rest) = target.split_at(memchr::memchr2(b'?', b'#', target).unwrap_or(target.len()));
    let slashes = path.iter().take_while(|&&byte| byte == b'/').count();
    let short = &path[slashes.saturating_sub(1)..];
    let short = short.strip_suffix(b";").filter(|bare| !bare.contains(&b';')).unwrap_or(short);
    (short.len() < path.len()).then(|| [site, short, rest].concat())
}

/// A URL that came as a request's target. Clients and edges cut a target at `#`, even inside an escape such as
/// `&#038;`. So after a final `&` anything may have followed.
pub fn from_target(url: Vec<u8>) -> Result<Vec<u8>, Unclear> {
    match memchr::memchr(b'?', &url) {
        _ if !url.ends_with(b"&") || url.contains(&b'#') => Ok(url),
        Some(query) => Ok([&url[..query], b"?*"].concat()),
        None => Err(Unclear::CutShort),
    }
}

/// What Python's HTTP library was given, if that differs. One bare `%` in a path or a query makes it escape all of that
/// part's escapes again.
pub fn before_escaping_again(url: &[u8]) -> Option<Vec<u8>> {
    let undo = |part: &str| {
        let is_escape = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
        let rests = || part.split("%25").skip(1);
        let is_escaped_again =
            rests().count() == part.matches('%').count() && rests().any(is_escape) && !rests().all(is_escape);
        if is_escaped_again { part.replace("%25", "%") } else { part.into() }
    };
    let url = str::from_utf8(url).ok().filter(|url| url.contains("%25"))?;
    let (page, query) = url.split_at(url.find('?').unwrap_or(url.len()));
    Some(undo(page) + &undo(query)).filter(|given| given != url).map(String::into_bytes)
}

/// A prefix keeps its fragment, which gets it refused: without one it would cover more.
fn without_fragment(kind: LiteralKind, address: &str) -> &str {
    address.split_once('#').filter(|_| kind == LiteralKind::Url).map_or(address, |(page, _)| page)
}

/// Without the quotes, separators and invisible marks that a list or a document leaves around it.
fn trimmed(address: &str) -> &str {
    address.trim_matches(|letter| {
        is_invisible(letter) || ",;|".contains(letter) || several::QUOTES.contains(letter)
    })
}

/// For a part of a key, whose last spaces belong to a name. Parsing would trim them off.
pub fn with_final_blanks_escaped(page: &[u8]) -> Cow<'_, [u8]> {
    match page.split_at(page.trim_ascii_end().len()) {
        (_, []) => page.into(),
        (name, blanks) => {
            let escapes = blanks.iter().flat_map(|&byte| percent_encoding::percent_encode_byte(byte).bytes());
            name.iter().copied().chain(escapes).collect()
        }
    }
}

/// Adds the least that covers the address both as text and as the pattern that it may be. Returns the widest kind.
fn add(kind: LiteralKind, address: &[u8], found: &mut Distinct) -> Result<LiteralKind, Unclear> {
    let widened = placeholders::widened(address)?;
    let address = widened.as_deref().unwrap_or(address);
    let (page, query) = address.split_at(memchr::memchr(b'?', address).unwrap_or(address.len()));
    if let Some((kind, start)) = wildcards::common_start(page, query)? {
        found.add(kind, start);
        Ok(kind)
    } else if kind == LiteralKind::Prefix {
        found.add(kind, &with_final_blanks_escaped(wildcards::any_query(address).unwrap_or(address)));
        Ok(kind)
    } else if let Some(spellings) = query::spellings(query).filter(|_| !wildcards::is_in_query(query)) {
        spellings.iter().for_each(|query| found.add(kind, &[page, query].concat()));
        Ok(kind)
    } else {
        let page = with_final_blanks_escaped(page);
        found.add(LiteralKind::Url, &page);
        found.add(LiteralKind::Queries, &page);
        Ok(LiteralKind::Queries)
    }
}
