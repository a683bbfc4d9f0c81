//! The header lines that 304s have changed, for a cache that keeps a copy's first headers as they came.
//!
//! As text, each line is its name and its value, with a zero after both.

use larkspur_shm::HeaderLine;

/// These describe the stored bytes or one connection, or are orders that the cache took as it parsed them.
const FIXED: [&str; 14] = [
    "connection",
    "content-encoding",
    "content-length",
    "content-md5",
    "content-range",
    "content-type",
    "etag",
    "keep-alive",
    "larkspur-label",
    "last-modified",
    "status",
    "transfer-encoding",
    "vary",
    "x-accel-redirect",
];

/// Takes the first line off the text.
pub fn next<'a>(text: &mut &'a [u8]) -> Option<HeaderLine<'a>> {
    let mut parts = text.splitn(3, |&byte| byte == 0);
    let line = HeaderLine { name: parts.next()?, value: parts.next()? };
    *text = parts.next()?;
    Some(line)
}

pub fn lines(mut text: &[u8]) -> impl Iterator<Item = HeaderLine<'_>> {
    std::iter::from_fn(move || next(&mut text))
}

pub fn names(text: &[u8], name: &[u8]) -> bool {
    lines(text).any(|line| line.name.eq_ignore_ascii_case(name))
}

fn values<'a>(lines: &[HeaderLine<'a>], name: &[u8]) -> Vec<&'a [u8]> {
    lines.iter().filter(|line| line.name.eq_ignore_ascii_case(name)).map(|line| line.value).collect()
}

/// How a copy differs from its `stored` headers after the `earlier` changes and this 304.
pub fn after(stored: &[HeaderLine<'_>], earlier: &[u8], renewal: &[HeaderLine<'_>]) -> Vec<u8> {
    let is_fixed = |name: &[u8]| FIXED.iter().any(|fixed| name.eq_ignore_ascii_case(fixed.as_bytes()));
    let mut latest = Vec::from_iter(renewal.iter().copied().filter(|line| !is_fixed(line.name)));
    let mut all = Vec::from_iter(lines(earlier));
    let has_age = |lines: &[HeaderLine<'_>]| !values(lines, b"age").is_empty();
    if (has_age(stored) || has_age(&all)) && !has_age(&latest) {
        latest.push(HeaderLine { name: b"Age", value: b"0" });
    }
    all.retain(|line| values(&latest, line.name).is_empty());
    all.extend(latest);
    let differing = all.iter().filter(|line| values(&all, line.name) != values(stored, line.name));
    differing.flat_map(|line| [line.name, &[0], line.value, &[0]].concat()).collect()
}

/// Whether a 304 changes `Vary`. If so, the copy may no longer be for all of its readers.
pub fn has_new_vary(stored: &[HeaderLine<'_>], renewal: &[HeaderLine<'_>]) -> bool {
    let latest = values(renewal, b"vary");
    !latest.is_empty() && latest != values(stored, b"vary")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Vec<HeaderLine<'_>> {
        lines(text.as_bytes()).collect()
    }

    #[test]
    fn only_what_differs_and_may_change_is_kept() {
        let stored = parse("ETag\0a\0Link\0one\0Link\0two\0Date\0first\0Age\x009\0");
        let changes = after(&stored, b"", &parse("etag\0b\0link\0one\0link\0two\0date\0second\0New\0\0"));
        assert_eq!(changes, b"date\0second\0New\0\0Age\x000\0");
        let changes = after(&stored, &changes, &parse("Date\0first\0Link\0one\0Age\x009\0"));
        assert_eq!(changes, b"New\0\0Link\0one\0");
    }

    #[test]
    fn a_304_with_no_vary_leaves_it() {
        let stored = parse("Vary\0Origin\0");
        let is_new = |renewal| has_new_vary(&stored, &parse(renewal));
        assert_eq!(["", "vary\0Origin\0", "Vary\0Origin\0Vary\0Cookie\0"].map(is_new), [false, false, true]);
    }
}
