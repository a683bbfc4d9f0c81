//! Finds the trailers of a chunked body, for a cache that would drop them unread.

/// No name that matters is longer, nor is a chunk's size.
const MOST_LINE_BYTES: usize = 256;

/// It takes the body in pieces of any size. The cache itself refuses one that is malformed.
#[derive(Default)]
pub(crate) struct TrailerScanner {
    data_left: usize,
    line: Vec<u8>,
    is_past_data: bool,
}

impl TrailerScanner {
    /// Calls `found` with each trailer's name.
    pub fn scan(&mut self, mut bytes: &[u8], mut found: impl FnMut(&[u8])) {
        loop {
            let skipped = self.data_left.min(bytes.len());
            self.data_left -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return };
            bytes = rest;
            if byte == b'\n' {
                self.end_line(&mut found);
            } else if self.line.len() < MOST_LINE_BYTES {
                self.line.push(byte);
            }
        }
    }

    fn end_line(&mut self, found: &mut impl FnMut(&[u8])) {
        match first_word(&self.line) {
            [] => {}
            name if self.is_past_data => found(name),
            size => {
                // After a size that cannot be read, any line may be a trailer.
                self.data_left = usize::from_str_radix(&String::from_utf8_lossy(size), 16).unwrap_or(0);
                self.is_past_data = self.data_left == 0;
            }
        }
        self.line.clear();
    }
}

/// The last bytes of a chunked body with its framing, for a cache that cannot tell where the body began.
#[derive(Default)]
pub struct BodyTail(Vec<u8>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyEnding {
    Unfinished,
    /// It may have ended, but the bytes do not reach back to its last chunk.
    Unknown,
    Harmless,
    /// A trailer has tags or caching rules, so the reply must not be kept.
    LateHeaders,
}

impl BodyTail {
    const KEPT_BYTES: usize = 16 << 10;

    pub fn extend(&mut self, bytes: &[u8]) {
        self.0.extend(&bytes[bytes.len().saturating_sub(Self::KEPT_BYTES)..]);
        if self.0.len() > 2 * Self::KEPT_BYTES || bytes.len() > Self::KEPT_BYTES {
            self.0.drain(..self.0.len() - Self::KEPT_BYTES);
        }
    }

    /// Before the body has ended, its data may pass for any of these.
    pub fn ending(&self) -> BodyEnding {
        let mut lines = self.0.rsplit(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
        if !self.0.ends_with(b"\n") || lines.nth(1) != Some(&[]) {
            return BodyEnding::Unfinished;
        }
        let mut ending = BodyEnding::Harmless;
        for line in lines.take_while(|line| !line.is_empty()) {
            let word = first_word(line);
            if word.iter().all(|&byte| byte == b'0')
                && !word.is_empty()
                && line.get(word.len()) != Some(&b':')
            {
                return ending;
            } else if larkspur_shm::is_late_header(word) {
                ending = BodyEnding::LateHeaders;
            }
        }
        BodyEnding::Unknown
    }
}

/// A trailer's name, or a chunk's size.
fn first_word(line: &[u8]) -> &[u8] {
    line.split(|byte| b":; \t\r".contains(byte)).next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::BodyEnding::*;

    #[test]
    fn a_tail_is_harmless_only_if_it_shows_the_last_chunk_and_every_trailer() {
        let long = format!("0\r\nxkey: a\r\nSum: {}\r\n\r\n", "1".repeat(40_000));
        for (text, ending) in [
            ("200 OK\r\nxkey: a\r\n\r\n", Unknown),
            ("200 OK\r\nxkey: a\r\n\r\n0\r\n\r\n", Harmless),
            ("7\r\nxkey: a\r\n00;a=b\r\nSum: 1\r\n\r\n", Harmless),
            ("1\na\n0\nXkey: a\n 0\n0: 1\n\n", LateHeaders),
            ("1\r\na\r\n0\r\n", Unfinished),
            (&long, Unknown),
        ] {
            for size in [1, 7, 20_000] {
                let mut tail = super::BodyTail::default();
                text.as_bytes().chunks(size).for_each(|piece| tail.extend(piece));
                assert_eq!(tail.ending(), ending, "{text:.40}");
            }
        }
    }

    #[test]
    fn only_trailers_are_found_however_the_body_is_cut() {
        let body = b"9;a=b\r\n0\r\nA: b\r\n\r\n0A\r\n0123456789\r\n0\r\nxkey: a\r\nSum:1\r\n\r\n";
        for size in 1..body.len() {
            let (mut scanner, mut names) = (super::TrailerScanner::default(), Vec::new());
            body.chunks(size).for_each(|piece| scanner.scan(piece, |name| names.push(name.to_vec())));
            assert_eq!(names, [&b"xkey"[..], b"Sum"]);
        }
    }
}
