//! A script that joins a site's address and a file's name leaves any `#` or `?` in the name unescaped. Readers ask for
//! that file with `%23` or `%3F`.

use memchr::{memchr, memchr2, memrchr};

/// The URL with those signs escaped, in each way that may be a file's address. Some may be there twice.
pub fn spellings(url: &[u8]) -> Vec<Vec<u8>> {
    let Some(first) = memchr2(b'?', b'#', url) else { return Vec::new() };
    let mut found = Vec::new();
    if url[first] == b'#' || may_end_a_name(&url[first + 1..]) {
        found.push(escaped(url, b"?#"));
    }
    // The name may have a real query or fragment after it.
    let (query, fragment) = (memrchr(b'?', url), memrchr(b'#', url));
    if let Some(start) = query.filter(|&start| start > first) {
        found.push([&escaped(&url[..start], b"?#"), &url[start..]].concat());
    }
    if let Some(start) = fragment.filter(|&start| start > first) {
        found.extend(may_end_a_name(&url[first + 1..start]).then(|| escaped(&url[..start], b"?#")));
    }
    // The sign may also be in a parameter's value, as in `?colour=#fff`.
    if url[first] == b'?' && fragment.is_some() {
        found.push(escaped(url, b"#"));
    }
    found
}

/// Whether what follows a question mark may be the rest of a name. To take every query for one would double its cost.
fn may_end_a_name(rest: &[u8]) -> bool {
    let is_wildcard = matches!(rest, b"*" | b".*" | b".+" | b"(.*)" | b"(.+)");
    !is_wildcard && (memchr2(b'=', b'&', rest).is_none() || ends_in_extension(rest) || rest.ends_with(b"/"))
        || memchr(b' ', rest).is_some()
}

/// Whether what follows ` # ` may be the rest of a name: it is a number, or ends as a path or a pattern does.
pub fn may_follow_number_sign(rest: &[u8]) -> bool {
    rest.trim_ascii().first().is_some_and(u8::is_ascii_digit)
        || matches!(rest, [.., b'/' | b'*'])
        || ends_in_extension(rest)
}

/// Whether a wildcard follows a `#`. No fragment has one, so the sign is then in a name. A comment may have any text.
pub fn has_wildcard_after_number_sign(url: &[u8]) -> bool {
    let Some(rest) = memchr(b'#', url).map(|at| &url[at + 1..]) else { return false };
    let is_comment = rest.starts_with(b" ");
    memchr(b'*', rest).is_some_and(|star| !is_comment || rest.ends_with(b"*") || rest[..star].contains(&b'/'))
}

/// As `.pdf` and `.7z` are, and the `.2` of `v=1.2` is not.
fn ends_in_extension(text: &[u8]) -> bool {
    memrchr(b'.', text).map(|dot| &text[dot + 1..]).is_some_and(|end| {
        end.len() <= 8 && end.iter().all(u8::is_ascii_alphanumeric) && end.iter().any(u8::is_ascii_alphabetic)
    })
}

fn escaped(text: &[u8], signs: &[u8]) -> Vec<u8> {
    let spelt = text.chunks(1).map(|byte| match byte[0] {
        sign if signs.contains(&sign) => percent_encoding::percent_encode_byte(sign).as_bytes(),
        _ => byte,
    });
    spelt.flatten().copied().collect()
}
