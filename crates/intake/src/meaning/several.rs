//! A script that joins URLs sends several as one. Image and video servers have real URLs that look the same.

use std::net::IpAddr;

use larkspur_keys::{Host, Prefix, Url, is_blank};

use super::wildcards;

pub const QUOTES: &str = "\"'`<>‘’‚“”„«»‹›";

pub struct ListedAddress {
    pub address: String,
    /// The sign at which it was cut off, if paths have that sign in such a place too, as `/full/198,/0` has.
    pub doubt: Option<char>,
}

/// The addresses that the text may be a list of, or none. A path among them is on the host of the address before it.
pub fn parts(text: &str, is_prefix: bool) -> Vec<ListedAddress> {
    // An API that takes paths puts a host before a whole URL too. An image proxy has such paths, so a whole host is in doubt.
    if let Ok((host, _, [b'/', inner @ ..])) = Url::split(text.as_bytes())
        && is_prefix
        && (inner.starts_with(b"https://") || inner.starts_with(b"http://"))
        && Url::split(inner).is_ok_and(|(own, ..)| own == host)
    {
        let address = String::from_utf8_lossy(inner).into_owned();
        let rest = parts(&address, is_prefix);
        let is_whole_host = Prefix::around(inner).is_ok_and(|it| it.segments().next().is_none());
        return [ListedAddress { address, doubt: is_whole_host.then_some(':') }]
            .into_iter()
            .chain(rest)
            .collect();
    }
    let query = text.find('?').unwrap_or(text.len());
    let is_separator = |letter: char| is_blank(letter) || ",;|".contains(letter);
    let is_quote = |letter: char| QUOTES.contains(letter);
    let words = Vec::from_iter(text.match_indices(is_separator).zip(text.split(is_separator).skip(1)));
    // A slash by itself is the home page only where the list ends or another address follows, unlike that of `AC / DC`.
    let mut ends_part = true;
    let after_separators = words.into_iter().rev().filter_map(|((at, separator), next)| {
        let next = next.trim_matches(is_quote);
        // Queries often list paths, as `?files=/a.js,/b.js` does.
        let is_path =
            next.starts_with('/') && (next.len() > 1 || ends_part) && (at < query || separator != ",");
        let is_start = is_path || starts_url(next);
        ends_part = is_start || ends_part && next.is_empty();
        is_start.then_some(at + separator.len())
    });
    // A needless URL costs one page, but the parts of the prefix `/img/https://a.example/` are whole folders.
    let schemes = inner_schemes(text.as_bytes()).filter(|&at| !is_prefix || !text[..at].ends_with('/'));
    let mut starts: Vec<_> = after_separators.chain(schemes).collect();
    if starts.is_empty() {
        return Vec::new();
    }
    starts.extend([0, text.len()]);
    starts.sort_unstable();
    let mut host = String::new();
    let parts = starts.windows(2).map(|part| {
        let own = text[part[0]..part[1]].trim_matches(is_separator);
        (&text[..part[0]], own.trim_start_matches(is_quote))
    });
    let on_a_host = parts.filter(|(_, part)| !part.is_empty()).map(|(before, part)| {
        let address = match Url::split(part.as_bytes()) {
            Ok((own, ..)) => {
                host = own.to_string();
                part.to_owned()
            }
            Err(_) if part.starts_with('/') => format!("{host}{part}"),
            Err(_) => part.to_owned(),
        };
        let earlier = before.trim_end_matches(is_separator);
        let doubt = match before.chars().next_back().filter(|&last| is_separator(last)) {
            _ if earlier.is_empty() || wildcards::under(earlier.as_bytes()).is_some() => None,
            Some(separator) => part.starts_with('/').then_some(separator),
            None => Some(':'),
        };
        ListedAddress { address, doubt }
    });
    on_a_host.collect()
}

pub fn has_inner_scheme(url: &[u8]) -> bool {
    inner_schemes(url).next().is_some()
}

/// Where a second URL may begin with no separator. After `=` it is a parameter's value.
fn inner_schemes(url: &[u8]) -> impl Iterator<Item = usize> {
    memchr::memchr_iter(b':', url).filter(|&colon| url[colon..].starts_with(b"://")).filter_map(|colon| {
        let before = url[..colon].strip_suffix(b"https").or(url[..colon].strip_suffix(b"http"))?;
        (before.contains(&b'/') && !matches!(before, [.., b'=' | b'"' | b'\'' | b'<']))
            .then_some(before.len())
    })
}

/// Whether it starts with a scheme, or with a host and a slash.
fn starts_url(text: &str) -> bool {
    let Some((first, _)) = text.split_once('/') else { return false };
    let is_host = |host: Host| {
        let name = host.as_str();
        let last_label = name.rsplit_once('.').map_or("", |(_, label)| label);
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name == "localhost"
            || name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
                && last_label.len() > 1
                && last_label.starts_with(|letter: char| letter.is_ascii_alphabetic())
    };
    first.eq_ignore_ascii_case("http:")
        || first.eq_ignore_ascii_case("https:")
        || Host::parse(first).is_ok_and(is_host)
}
