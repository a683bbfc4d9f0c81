//! The request headers because of which a Varnish child may refuse to store a reply. By then its shield has stored it, so
//! the shield must keep requests apart by them. VCL cannot be run ahead of the reply, but it can be read.

use std::collections::{HashMap, HashSet};

const RESPONSE: &[u8] = b"vcl_backend_response";
/// A module can read these without naming them.
const CREDENTIALS: [&[u8]; 2] = [b"cookie", b"authorization"];

/// In lower case.
pub struct DecidingHeaders(Vec<Vec<u8>>);

#[derive(Default)]
struct Subroutine<'a> {
    headers: Vec<&'a [u8]>,
    /// Any of these that names a subroutine may call it.
    words: Vec<&'a [u8]>,
}

impl DecidingHeaders {
    /// Takes each file of one VCL, which has compiled.
    pub fn of<'a>(sources: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut subroutines = HashMap::<_, Subroutine<'_>>::new();
        // A file may be included in the middle of any subroutine.
        for source in sources {
            let (mut inside, mut before) = (RESPONSE, &b""[..]);
            for word in words(source) {
                inside = if before == b"sub" { word } else { inside };
                let subroutine = subroutines.entry(inside).or_default();
                let is_written = matches!(before, b"set" | b"unset");
                subroutine.headers.extend(word.strip_prefix(b"bereq.http.").filter(|_| !is_written));
                subroutine.words.push(word);
                before = word;
            }
        }
        let (mut names, mut pending) = (HashSet::from(CREDENTIALS.map(Vec::from)), vec![RESPONSE]);
        while let Some(name) = pending.pop() {
            let Subroutine { headers, words } = subroutines.remove(name).unwrap_or_default();
            names.extend(
                headers.iter().map(|name| name.strip_prefix(b"\"").unwrap_or(name).to_ascii_lowercase()),
            );
            pending.extend(words);
        }
        // Every shield goes by it.
        names.remove(&b"host"[..]);
        Self(names.into_iter().collect())
    }

    pub fn contains(&self, name: &[u8]) -> bool {
        self.0.iter().any(|known| known.eq_ignore_ascii_case(name))
    }
}

/// What lies between each of these pairs is no code. The longer openings come first.
const QUOTES: [(&[u8], &[u8]); 7] = [
    (b"\"\"\"", b"\"\"\""),
    (b"{\"", b"\"}"),
    (b"\"", b"\""),
    (b"/*", b"*/"),
    (b"//", b"\n"),
    (b"#", b"\n"),
    (b"C{", b"}C"),
];

/// The identifiers. One that ends in a quoted name has that, with its opening quote.
fn words(mut rest: &[u8]) -> Vec<&[u8]> {
    let until = |text: &[u8], end: &[u8]| memchr::memmem::find(text, end).unwrap_or(text.len());
    let mut words = Vec::new();
    while !rest.is_empty() {
        let mut length =
            rest.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(byte)).count();
        if let Some((open, close)) = QUOTES.into_iter().find(|(open, _)| rest.starts_with(open)) {
            length = open.len() + until(&rest[open.len()..], close) + close.len();
        } else if rest[..length].ends_with(b".") && rest[length..].starts_with(b"\"") {
            length += 1 + until(&rest[length + 1..], b"\"");
            words.push(&rest[..length]);
            length += 1;
        } else if length > 0 {
            words.push(&rest[..length]);
        }
        rest = rest.get(length.max(1)..).unwrap_or_default();
    }
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_response_subroutine_can_read_counts() {
        let main = r##"
            sub vcl_backend_fetch { if (bereq.http.Fetch) { call unreached; } }
            sub vcl_backend_response {
                # sub other { bereq.http.Comment "
                /* bereq.http.Comment */ unset bereq.http.Written;
                set beresp.http.A = "# sub x" + {" " bereq.http.Text "} + bereq.http.Host + bereq.http."A.b";
                if (bereq.http.X-Preview) { call helper; }
            }
            sub unreached { if (bereq.http.Unreached) {} }"##;
        let files =
            [main, "sub helper { call helper; std.log(bereq.http.Role); }", "if (bereq.http.Included) {}"];
        let DecidingHeaders(mut names) = DecidingHeaders::of(files.map(str::as_bytes));
        names.sort();
        assert_eq!(names, ["a.b", "authorization", "cookie", "included", "role", "x-preview"].map(Vec::from));
    }
}
