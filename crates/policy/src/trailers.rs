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
        match self.line.split(|byte| b":; \t\r".contains(byte)).next().unwrap_or_default() {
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

#[cfg(test)]
mod tests {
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
