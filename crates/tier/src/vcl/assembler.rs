//! Varnish asks for a fragment with the headers that the reader sent. A shield has only those that its child sent for
//! the template, so it cannot assemble the page of a child that takes the reader's credentials off.

use super::source::{CREDENTIALS, FETCH, RESPONSE, Subroutines, header_in, reached, switches_on, written_in};

const BEFORE_SHIELD: [&[u8]; 4] = [b"vcl_recv", b"vcl_hash", b"vcl_miss", FETCH];

/// Which tier is to assemble the ESI of a child with this VCL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Assembler {
    EitherTier,
    Child,
    /// The VCL tells fragments from pages, and a shield would take the child's fragments for pages.
    ChildAlone,
}

pub(super) fn tells_fragments(subroutines: &Subroutines<'_>) -> bool {
    let mut tokens = subroutines.values().flat_map(|it| &it.tokens);
    tokens.any(|&token| token == b"req.esi_level" || token.starts_with(b"req_top."))
}

impl Assembler {
    pub(super) fn of(subroutines: &Subroutines<'_>) -> Self {
        let assembles = switches_on(&reached(subroutines, RESPONSE), b"beresp.do_esi");
        let code = BEFORE_SHIELD.map(|name| reached(subroutines, name)).concat();
        let changes_credentials = written_in(&code)
            .filter_map(|name| header_in(name, b"req.http.").or_else(|| header_in(name, b"bereq.http.")))
            .any(|name| CREDENTIALS.contains(&&name[..]));
        if !(assembles && changes_credentials) {
            Self::EitherTier
        } else if tells_fragments(subroutines) {
            Self::ChildAlone
        } else {
            Self::Child
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vcl::Reading;

    #[test]
    fn only_a_child_that_assembles_and_changes_credentials_needs_the_template() {
        for (receive, does_esi, assembler) in [
            ("unset req.http.Cookie;", "true", Assembler::Child),
            ("if (req.esi_level == 0) { unset req.http.Authorization; }", "true", Assembler::ChildAlone),
            ("unset req.http.Cookie;", "false", Assembler::EitherTier),
            ("if (req.http.Cookie && req.esi_level) { return (pass); }", "true", Assembler::EitherTier),
        ] {
            let vcl = format!(
                "sub vcl_recv {{ {receive} }} sub vcl_backend_response {{ set beresp.do_esi = {does_esi}; }}"
            );
            assert_eq!(Reading::of(&[vcl.as_bytes(), b""]).assembler, assembler, "{vcl}");
        }
    }
}
