//! A Varnish shield labels a reply before its `vcl_deliver` runs, and nothing of the module runs after that. So it reads
//! whether that may make the reply unfit for the child's other readers.

use std::collections::HashSet;

use super::source::{Subroutines, header_in, reached, read_in, recalls};

pub struct Delivery {
    changes_vary: bool,
    /// It may read what a module has kept of the request.
    recalls_request: bool,
    /// Those of the request that it reads, in lower case.
    headers: HashSet<Vec<u8>>,
    /// The names and values of those that the VCL sets to a plain text, as to note a hit. They say nothing of a reader.
    constants: HashSet<(Vec<u8>, Vec<u8>)>,
}

impl Delivery {
    pub(super) fn of(subroutines: &Subroutines<'_>) -> Self {
        let code = reached(subroutines, b"vcl_deliver");
        let mut headers: HashSet<_> =
            read_in(&code).filter_map(|token| header_in(token, b"req.http.")).collect();
        // Every child goes by it.
        headers.remove(&b"host"[..]);
        let changes_vary = code.windows(3).any(|code| {
            matches!(code, [b"set" | b"unset", b"resp.http.vary", _] | [b"(", b"resp.http.vary", b","])
        });
        let constant = |code: &[&[u8]]| match code {
            [b"set", name, b"=", [b'"', text @ .., b'"'], b";"] => {
                Some((header_in(name, b"req.http.")?, text.to_vec()))
            }
            _ => None,
        };
        let constants =
            subroutines.values().flat_map(|it| it.tokens.windows(5)).filter_map(constant).collect();
        let recalls_request = recalls(&code, &reached(subroutines, b"vcl_recv"));
        Self { changes_vary, recalls_request, headers, constants }
    }

    /// Whether it may do so whatever the request's headers are.
    pub fn tailors(&self, has_vary: bool) -> bool {
        self.recalls_request || self.changes_vary && has_vary
    }

    /// Whether it may do so because of this line of the request.
    pub fn tailors_to(&self, name: &[u8], value: &[u8]) -> bool {
        let name = self.headers.iter().find(|known| known.eq_ignore_ascii_case(name));
        name.is_some_and(|name| !self.constants.contains(&(name.clone(), value.trim_ascii().to_vec())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vcl::Reading;

    fn read(vcl: &str) -> Delivery {
        Reading::of(&[vcl.as_bytes(), b""]).delivery
    }

    #[test]
    fn a_change_to_vary_counts_unless_children_skip_it() {
        let hides = "sub hide { unset resp.http.Vary; }";
        let deliver = |code: &str| read(&format!("{hides} sub vcl_deliver {{ {code} }}"));
        assert!(deliver("call hide;").tailors(true) && !deliver("call hide;").tailors(false));
        assert!(!deliver("if (!larkspur.is_child()) { if (true) {} call hide; }").tailors(true));
        assert!(deliver("if (!larkspur.is_child()) {} else { call hide; }").tailors(true));
    }

    #[test]
    fn what_a_reader_sent_counts_and_the_vcls_own_note_does_not() {
        let delivery = read(
            r#"sub vcl_hit { set req.http.Note = "hit"; }
            sub vcl_deliver { set resp.http.A = req.http.Note + req.http.Host; if (req.http.Origin) {} }"#,
        );
        assert!(delivery.tailors_to(b"ORIGIN", b"a") && delivery.tailors_to(b"Note", b" alice"));
        assert!(!delivery.tailors_to(b"Note", b" hit") && !delivery.tailors_to(b"Host", b"a"));
        let kept = r#"sub vcl_recv { cookie.parse(req.http.Cookie); } sub vcl_deliver { set resp.http.A = cookie.get("a"); }"#;
        assert!(read(kept).tailors(false) && !delivery.tailors(true));
    }
}
