//! A Varnish shield labels a reply before its `vcl_deliver` runs, and nothing of the module runs after that. So it reads
//! whether that may make the reply unfit for the child's other readers.

use std::collections::HashSet;

use super::notes::Notes;
use super::source::{Subroutines, header_in, reached, read_in, recalls, switches_on, written_in};

pub struct Delivery {
    changes_vary: bool,
    /// It may read what a module has kept of the request or a note that differs between readers, or switch ESI on.
    recalls_request: bool,
    /// Those of the request that it reads, in lower case.
    headers: HashSet<Vec<u8>>,
    notes: Notes,
}

impl Delivery {
    pub(super) fn of(subroutines: &Subroutines<'_>) -> Self {
        let code = reached(subroutines, b"vcl_deliver");
        let mut headers: HashSet<_> =
            read_in(&code).filter_map(|token| header_in(token, b"req.http.")).collect();
        // Every child goes by it.
        headers.remove(&b"host"[..]);
        let changes_vary = written_in(&code).any(|name| name == b"resp.http.vary");
        let notes = Notes::of(subroutines);
        let recalls_request = recalls(&code, &reached(subroutines, b"vcl_recv"))
            || headers.iter().any(|name| notes.tells_readers_apart(name))
            || switches_on(&code, b"resp.do_esi");
        Self { changes_vary, recalls_request, headers, notes }
    }

    /// Whether it may do so whatever the request's headers are.
    pub fn tailors(&self, has_vary: bool) -> bool {
        self.recalls_request || self.changes_vary && has_vary
    }

    /// Whether it may do so because of this line of the request.
    pub fn tailors_to(&self, name: &[u8], value: &[u8]) -> bool {
        let name = self.headers.iter().find(|known| known.eq_ignore_ascii_case(name));
        name.is_some_and(|name| !self.notes.is_constant(name, value.trim_ascii()))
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
    fn what_is_labelled_a_template_may_yet_be_assembled() {
        let sets = |value| read(&format!("sub vcl_deliver {{ set resp.do_esi = {value}; }}")).tailors(false);
        assert!(sets("true") && !sets("false"));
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

    fn tailors_by_note(vcl: &str) -> bool {
        let included = r#"set req.http.Note = "included";"#;
        let vcl = format!("{vcl} sub vcl_deliver {{ set resp.http.A = req.http.Note; }}");
        Reading::of(&[vcl.as_bytes(), included.as_bytes(), b""]).delivery.tailors(false)
    }

    #[test]
    fn a_note_that_only_some_readers_get_counts_for_all() {
        let subroutines = r#"sub note { set req.http.Note = "a"; }
            sub leave { if (client.ip ~ staff) { return (hash); } }"#;
        for code in [
            r#"if (req.http.User == "a") { if (req.url) { set req.http.Note = "a"; } }"#,
            r#"if (req.http.User) {} elsif (req.url) {} else { call note; }"#,
            r#"call note; if (cookie.isset("a")) { unset req.http.Note; }"#,
            "call leave; call note;",
            "if (req.http.Origin) { set req.http.Note = req.http.Origin; }",
            r#"if (req.http.User) { include "note.vcl"; }"#,
        ] {
            assert!(tailors_by_note(&format!("{subroutines} sub vcl_recv {{ {code} }}")), "{code}");
        }
    }

    #[test]
    fn a_note_of_the_url_or_the_copy_does_not_count() {
        for vcl in [
            r#"sub vcl_hit { if (obj.ttl > 0s) { return (deliver); } set req.http.Note = "grace"; }"#,
            r#"sub vcl_recv { if (req.http.Cookie) { return (pass); } set req.http.Note = "none"; }"#,
            r#"sub vcl_recv { if (req.http.A) {} if (req.url ~ "a" || req.http.Host) { set req.http.Note = "a"; } }"#,
            r#"sub vcl_recv { if (client.ip !~ staff) { unset req.http.Note; } }"#,
            r#"sub vcl_recv { if (req.restarts == 0) { unset req.http.Note; } } sub vcl_hit { set req.http.Note = "hit"; }"#,
            r#"sub vcl_recv { if (req.http.Note) { set req.http.Note = std.tolower(req.http.Note); } }"#,
        ] {
            assert!(!tailors_by_note(vcl), "{vcl}");
        }
    }

    #[test]
    fn a_file_that_is_included_in_the_subroutine_counts() {
        let files = [r#"sub vcl_deliver { include "a.vcl"; }"#, "set resp.http.A = req.http.A;", ""];
        assert!(Reading::of(&files.map(str::as_bytes)).delivery.tailors_to(b"A", b"alice"));
    }
}
