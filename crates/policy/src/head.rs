//! A copy's stored headers, as bytes in whichever framing its cache has.

use larkspur_shm::HeaderLine;

const COOKIE: &[u8] = b"set-cookie";

pub fn is_cookie(name: &[u8]) -> bool {
    name.eq_ignore_ascii_case(COOKIE)
}

/// A stamp shows the cookies of the reply that brought the body. It does not show one that a config has put on a 304,
/// and the stamps of earlier releases show none.
pub fn holds_cookie(head: &[u8]) -> bool {
    let is_name = |bytes: &[u8]| matches!(bytes, [name @ .., b':' | 0] if is_cookie(name));
    head.windows(COOKIE.len() + 1).any(is_name)
}

/// Binary bytes may stand before a name, as FastCGI's framing does. So any word before a colon is taken for one.
pub fn lines(head: &[u8]) -> impl Iterator<Item = HeaderLine<'_>> {
    head.split(|&byte| byte == b'\n').flat_map(|line| {
        (0..line.len()).filter(|&place| line[place] == b':').map(|colon| {
            let mut words =
                line[..colon].rsplit(|byte| !byte.is_ascii_alphanumeric() && !b"-_".contains(byte));
            HeaderLine { name: words.next().unwrap_or_default(), value: line[colon + 1..].trim_ascii() }
        })
    })
}

/// The header lines alone, unlike [`lines`], which also finds names inside values. A line ends in a line feed or a
/// zero.
pub fn whole_lines(head: &[u8]) -> impl Iterator<Item = HeaderLine<'_>> {
    head.split(|byte| b"\n\0".contains(byte)).filter_map(|line| lines(line).next())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_stored_header_is_found_behind_any_framing() {
        let head = b"\x01\x06\0\x01\0:\0\0Cache-Tag: a:b\r\nVary: x\r\n\r\n";
        let lines = Vec::from_iter(super::lines(head).map(|line| (line.name, line.value)));
        assert!(lines.contains(&(b"Cache-Tag", b"a:b")) && lines.contains(&(b"Vary", b"x")));
    }
}
