//! Brings the many spellings of a path or a query to one. The result is for matching purges only.

use std::borrow::Cow;

use smallvec::SmallVec;

/// Holds most keys without allocating.
pub(crate) type Buffer = SmallVec<[u8; 128]>;

/// Next.js asks for a page's data at the page's own URL with this parameter, whose value the publisher cannot know.
const NEXT_JS_PARAMETER: &[u8] = b"_rsc";

/// Reads bytes as UTF-8, and any that are not as Latin-1, which is what JavaScript clients send.
pub fn text(bytes: &[u8]) -> Cow<'_, str> {
    if let Ok(valid) = std::str::from_utf8(bytes) {
        return Cow::Borrowed(valid);
    }
    let mut text = String::with_capacity(bytes.len() * 2);
    for chunk in bytes.utf8_chunks() {
        text.push_str(chunk.valid());
        text.extend(chunk.invalid().iter().map(|&byte| char::from(byte)));
    }
    Cow::Owned(text)
}

/// Whether it is a space of any kind, even one with no width.
pub fn is_blank(letter: char) -> bool {
    letter.is_whitespace() || matches!(letter, '\u{200b}' | '\u{feff}')
}

/// Whether it is a blank, or one of the marks that copying from a document leaves at either end of a key.
pub fn is_invisible(letter: char) -> bool {
    is_blank(letter) || matches!(letter, '\u{200c}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}')
}

/// Appends `raw` with its escapes decoded. An escaped delimiter stays escaped, since it is data.
fn push_unescaped(out: &mut Buffer, raw: &[u8], delimiters: &[u8]) {
    if raw.iter().all(|&byte| byte != b'%' && byte.is_ascii()) {
        return out.extend_from_slice(raw);
    }
    let mut decoded = Buffer::new();
    let mut rest = raw;
    while let Some((&first, tail)) = rest.split_first() {
        let escape = if first == b'%' { hex_pair(tail) } else { None };
        let byte = escape.unwrap_or(first);
        rest = if escape.is_some() { &tail[2..] } else { tail };
        if byte == b'%' || escape.is_some() && delimiters.contains(&byte) {
            let digit = |nibble: u8| b"0123456789ABCDEF"[usize::from(nibble)];
            decoded.extend_from_slice(&[b'%', digit(byte >> 4), digit(byte & 15)]);
        } else {
            decoded.push(byte);
        }
    }
    out.extend_from_slice(text(&decoded).as_bytes());
}

fn hex_pair(bytes: &[u8]) -> Option<u8> {
    let digit = |index: usize| char::from(*bytes.get(index)?).to_digit(16);
    Some((digit(0)? * 16 + digit(1)?) as u8)
}

/// Decodes escapes and resolves dot segments. The result starts with a slash.
pub(crate) fn path(raw: &[u8]) -> Buffer {
    // With no early exit, the compiler checks many bytes at once.
    let is_odd =
        |(&before, &byte): (&u8, &u8)| (byte == b'%') | !byte.is_ascii() | (before == b'/') & (byte == b'.');
    if raw.starts_with(b"/") && !raw.iter().zip(&raw[1..]).fold(false, |found, pair| found | is_odd(pair)) {
        return Buffer::from_slice(raw);
    }
    let mut out = Buffer::new();
    let mut ends_in_dots = false;
    for segment in raw.strip_prefix(b"/").unwrap_or(raw).split(|&byte| byte == b'/') {
        let start = out.len();
        out.push(b'/');
        push_unescaped(&mut out, segment, b"/?");
        let keep = match &out[start..] {
            b"/." => Some(start),
            b"/.." => Some(out[..start].iter().rposition(|&byte| byte == b'/').unwrap_or(0)),
            _ => None,
        };
        ends_in_dots = keep.is_some();
        out.truncate(keep.unwrap_or(out.len()));
    }
    if ends_in_dots {
        out.push(b'/');
    }
    out
}

/// Appends the query's parameters, decoded and sorted, but for [`NEXT_JS_PARAMETER`]. Returns whether it has any at all.
pub(crate) fn push_query(out: &mut Buffer, raw: &[u8]) -> bool {
    // One plain parameter is in its spelling already.
    if !raw.is_empty()
        && !raw.starts_with(NEXT_JS_PARAMETER)
        && raw.iter().fold(true, |all, &byte| all & (byte != b'%') & (byte != b'&') & byte.is_ascii())
    {
        out.push(b'?');
        out.extend_from_slice(raw);
        return true;
    }
    let mut decoded = Buffer::new();
    push_unescaped(&mut decoded, raw, b"&");
    let mut parameters: SmallVec<[&[u8]; 8]> =
        decoded.split(|&byte| byte == b'&').filter(|parameter| !parameter.is_empty()).collect();
    let has_any = !parameters.is_empty();
    parameters
        .retain(|parameter| !matches!(parameter.strip_prefix(NEXT_JS_PARAMETER), Some([] | [b'=', ..])));
    parameters.sort_unstable();
    for (index, parameter) in parameters.into_iter().enumerate() {
        out.push(if index == 0 { b'?' } else { b'&' });
        out.extend_from_slice(parameter);
    }
    has_any
}
