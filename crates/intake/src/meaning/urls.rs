//! The readings of a URL or a prefix. An escaped character is always literal.

use larkspur_keys::{KeyError, Url};

use super::key::{Key, Kind, Unclear, visible, without_comment};
use super::pattern;

/// Templates that each escape the same URL give `&amp;amp;`.
const MAX_HTML_LAYERS: usize = 3;

pub fn readings(kind: Kind, text: &[u8]) -> Result<Vec<Key<'static>>, Unclear> {
    // This also bounds the length, and with it the work below.
    if let Err(cause @ (KeyError::TooLong | KeyError::ControlCharacter)) = Url::parse(text) {
        return Err(cause.into());
    }
    let text = without_comment(text.trim_ascii());
    let mut readings = vec![visible(text).to_vec()];
    while readings.len() <= MAX_HTML_LAYERS
        && let Some(Ok(escaped)) = readings.last().map(|last| str::from_utf8(last))
        && let unescaped = html_escape::decode_html_entities(escaped)
        && unescaped != escaped
    {
        readings.push(unescaped.as_bytes().to_vec());
    }
    let meant = readings.last().expect("there is a first reading");
    if let Some(separator) = separator_of_keys(meant) {
        return Err(Unclear::Several(separator));
    }
    if is_glued(meant) {
        return Err(Unclear::Glued);
    }
    let page = pattern::any_query(meant).unwrap_or(meant);
    if let Some(sign) = pattern::sign(pattern::under(page).unwrap_or(page)) {
        return Err(Unclear::UrlPattern(sign.into()));
    }
    let fragment = memchr::memchr(b'#', meant);
    readings.push(match fragment {
        Some(at) => [meant[..at].trim_ascii_end(), &meant[at..]].concat(),
        None => {
            // A list that was split by hand leaves a separator or a quote behind.
            let last = meant.iter().rposition(|byte| !b",;|\"' ".contains(byte));
            meant[..last.map_or(0, |last| last + 1)].to_vec()
        }
    });
    // An invisible mark may be part of the path, but not of the scheme or the host.
    readings.extend(text.starts_with(&readings[0]).then(|| text.to_vec()));
    if kind == Kind::Prefix {
        // `&#39;` would make a prefix with a fragment.
        readings.retain(|reading| fragment.is_some() || !reading.contains(&b'#'));
    }
    readings.sort_unstable();
    readings.dedup();
    Ok(readings.iter().flat_map(|reading| keys(kind, reading)).collect())
}

/// The keys of one reading, by the wildcard that it ends in.
fn keys(kind: Kind, reading: &[u8]) -> Vec<Key<'static>> {
    let page = pattern::any_query(reading).or(pattern::open_query(reading).filter(|_| kind == Kind::Url));
    let text = page.unwrap_or(reading);
    let key = |kind, text: &[u8]| (kind, text.to_vec().into());
    match pattern::under(text) {
        Some(prefix) => vec![key(Kind::Prefix, prefix)],
        None if page.is_some() && kind == Kind::Url => vec![key(kind, text), key(Kind::Queries, text)],
        None => vec![key(kind, text)],
    }
}

/// A blank, comma, semicolon or bar with the start of another URL after it.
fn separator_of_keys(url: &[u8]) -> Option<char> {
    let url = String::from_utf8_lossy(url);
    let query = url.find('?').unwrap_or(url.len());
    let has_no_width = |letter: char| matches!(letter, '\u{200b}' | '\u{feff}');
    let is_separator =
        |letter: char| letter.is_whitespace() || ",;|".contains(letter) || has_no_width(letter);
    let separators = url.char_indices().filter(|&(_, letter)| is_separator(letter));
    separators.zip(url.split(is_separator).skip(1)).find_map(|((at, separator), part)| {
        // Queries often list paths, as `?files=/a.js,/b.js` does, and a pasted title can end in an unseen mark.
        let starts_path = part.len() > 1
            && part.starts_with('/')
            && (at < query || separator != ',')
            && !has_no_width(separator);
        (starts_path || starts_url(part.trim_start_matches(['"', '\'', '<']).as_bytes())).then_some(separator)
    })
}

/// Whether a scheme begins inside a word of the path. Real URLs hold others after a sign, or in the query.
pub fn is_glued(url: &[u8]) -> bool {
    let path = &url[..memchr::memchr(b'?', url).unwrap_or(url.len())];
    memchr::memchr_iter(b':', path).filter(|&colon| path[colon..].starts_with(b"://")).any(|colon| match path
        [..colon]
        .strip_suffix(b"https")
        .or(path[..colon].strip_suffix(b"http"))
    {
        Some([.., b'%', _, _] | []) | None => false,
        Some([.., last]) => last.is_ascii_alphanumeric(),
    })
}

/// Whether it starts with a scheme, or with a host and a slash.
fn starts_url(text: &[u8]) -> bool {
    let Some(slash) = memchr::memchr(b'/', text) else { return false };
    let (first, is_in_name) =
        (&text[..slash], |byte: &u8| byte.is_ascii_alphanumeric() || b"-.".contains(byte));
    let last_label = memchr::memrchr(b'.', first).map_or(&[][..], |dot| &first[dot + 1..]);
    first.eq_ignore_ascii_case(b"http:")
        || first.eq_ignore_ascii_case(b"https:")
        || first.iter().all(is_in_name) && last_label.len() > 1 && last_label[0].is_ascii_alphabetic()
}
