//! A route's parameter or a template's field that was not filled in, in a spelling that real names have too: `/:slug`,
//! `/[slug]`, `/__SLUG__`, or `/{slug}` once an HTTP client has escaped its braces.
//!
//! Such a key stands for the folder or the page that it is in, which covers both the name and any value. A placeholder is
//! literal if the first letter of its name is percent-escaped.

use std::sync::LazyLock;

use larkspur_keys::Url;
use regex::bytes::Regex;

use super::key::Unclear;

/// A GUID in braces has hyphens, or is too long.
pub const ESCAPED_FIELD: &str =
    r"(?:%7[Bb])+(?:%20|\+)*\.?(?:[[:alpha:]_][\w.]{0,29}|[0-9])(?:%20|\+)*(?:%7[Dd])+";
/// The first group that matches is the placeholder.
const PLACEHOLDER: &str = r"(?x-u)
    # Express, Rails and Sinatra. `/:w:/` is SharePoint's, and `/:first-child` a selector.
    [-/=] ( : [a-z] \w* ) (?: $ | [/.&(] | -: )
    # Flask and Django, and cmd's variable as Python's HTTP library escapes it.
    | [/=] ( %3[Cc] [a-z] [\w:]* %3[Ee] ) (?: $ | [/.&] ) | ( %25 [A-Z] [A-Z_]+ %25 )
";
/// The same for the signs that a bundler leaves in the names of its files.
const PLACEHOLDER_OR_BUNDLE: &str = r"(?x-u)
    [/=] ( (?: \[ | %5[Bb] )+ (?: \.\.\. )? [a-z] \w* (?: \] | %5[Dd] )+ ) (?: $ | [/.&] )
    | [-/=] ( __ [A-Z] [A-Z0-9_]* __ ) (?: $ | [/.&] )
";
const BUNDLES: [&[u8]; 4] = [b".js", b".mjs", b".css", b".map"];

pub fn may_be_in(url: &[u8]) -> bool {
    // With no early exit, the compiler checks many bytes at once.
    let is_sign = |(&before, &byte): (&u8, &u8)| {
        matches!(byte, b'%' | b'[')
            | (byte == b':') & matches!(before, b'-' | b'/' | b'=')
            | (byte == b'_') & (before == b'_')
    };
    url.iter().zip(url.iter().skip(1)).fold(false, |found, pair| found | is_sign(pair))
        && first(url).is_some()
}

/// The URL with a wildcard in place of its first placeholder and all after that, if it has one.
pub fn widened(url: &[u8]) -> Result<Option<Vec<u8>>, Unclear> {
    let Some(((.., target), (at, name))) = Url::split(url).ok().zip(first(url)) else { return Ok(None) };
    let before = &url[..at];
    if at < url.trim_ascii_end().len() - target.len() {
        return Ok(None);
    }
    if let Some(query) = memchr::memchr(b'?', before) {
        return Ok(Some([&url[..query], b"?*"].concat()));
    }
    let folder = &before[..memchr::memrchr(b'/', before).map_or(at, |slash| slash + 1)];
    if Url::parse(folder)?.segments().next().is_none() {
        return Err(Unclear::variable(name));
    }
    Ok(Some([folder, b"*"].concat()))
}

/// Where it begins, and its text.
fn first(url: &[u8]) -> Option<(usize, &[u8])> {
    static PATTERNS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        [&format!("{PLACEHOLDER}|({ESCAPED_FIELD})"), PLACEHOLDER_OR_BUNDLE]
            .map(|it| Regex::new(it).expect("it is valid"))
    });
    let (page, query) = url.split_at(memchr::memchr(b'?', url).unwrap_or(url.len()));
    let is_bundle = BUNDLES.iter().any(|end| page.ends_with(end));
    let [always, unless_bundle] = &*PATTERNS;
    [(0, page), (page.len(), query)].into_iter().find_map(|(start, part)| {
        let patterns = [always].into_iter().chain((!is_bundle).then_some(unless_bundle));
        let found = patterns
            .filter(|pattern| pattern.is_match(part))
            .filter_map(|pattern| pattern.captures(part)?.iter().skip(1).flatten().next());
        found.map(|it| (start + it.start(), it.as_bytes())).min()
    })
}
