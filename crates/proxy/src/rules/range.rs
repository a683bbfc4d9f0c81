use std::ops::Range;

use super::fields;

#[derive(Debug, PartialEq)]
pub enum Part {
    /// Also the answer to several ranges or a malformed one, which a server may ignore.
    Whole,
    Bytes(Range<u64>),
    Unsatisfiable,
}

/// What a `Range` header selects from a body of `length` bytes.
pub fn select(header: &[u8], length: u64) -> Part {
    match parse(header, length) {
        None => Part::Whole,
        Some(range) if range.is_empty() => Part::Unsatisfiable,
        Some(range) => Part::Bytes(range),
    }
}

fn parse(header: &[u8], length: u64) -> Option<Range<u64>> {
    let (_, range) = header.split_at_checked(6).filter(|(unit, _)| unit.eq_ignore_ascii_case(b"bytes="))?;
    let dash = range.iter().position(|&byte| byte == b'-').filter(|_| length > 0)?;
    match (range[..dash].trim_ascii(), range[dash + 1..].trim_ascii()) {
        (b"", suffix) => Some(length.saturating_sub(fields::number(suffix)?)..length),
        (first, b"") => Some(fields::number(first)?..length),
        (first, last) => {
            let (first, last) = (fields::number(first)?, fields::number(last)?);
            (first <= last).then(|| first..last.saturating_add(1).min(length))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_clipped_refused_or_ignored() {
        let of_ten = |header: &str| select(header.as_bytes(), 10);
        assert_eq!(of_ten("bytes=2-4"), Part::Bytes(2..5));
        assert_eq!(of_ten("Bytes=8-"), Part::Bytes(8..10));
        assert_eq!(of_ten("bytes=-30"), Part::Bytes(0..10));
        assert_eq!(of_ten("bytes=9-99999999999999999999999"), Part::Bytes(9..10));
        for beyond in ["bytes=10-", "bytes=12-14", "bytes=-0"] {
            assert_eq!(of_ten(beyond), Part::Unsatisfiable, "{beyond}");
        }
        for ignored in ["bytes=4-2", "bytes=0-1,3-4", "bytes=-", "lines=1-2", ""] {
            assert_eq!(of_ten(ignored), Part::Whole, "{ignored}");
        }
    }
}
