//! Why a Varnish child may refuse to store a reply. By then its shield has stored it, so the shield must be told
//! beforehand. VCL cannot be run ahead of the reply, but it can be read.

mod assembler;
mod delivery;
mod lifetimes;
mod notes;
mod source;

use std::collections::HashSet;

pub use self::assembler::Assembler;
use self::delivery::Delivery;
use self::lifetimes::Lifetimes;
use self::source::{
    CREDENTIALS, FETCH, RESPONSE, header_in, is_of_connection, reached, read_in, recalls, subroutines, tokens,
};
use crate::rules::Rules;

/// The built-in VCL goes by these.
const MARKS: [&[u8]; 4] = [b"cache-control", b"surrogate-control", b"set-cookie", b"vary"];

/// What `vcl_backend_response`, and all that it may call, goes by.
pub struct Reading {
    /// In lower case.
    headers: HashSet<Vec<u8>>,
    /// It reads something of the request that no header shows.
    pub goes_by_reader: bool,
    pub rules: Rules,
    pub assembler: Assembler,
    /// Some part of the VCL may treat an ESI fragment otherwise than a page.
    pub tells_fragments: bool,
    pub delivery: Delivery,
    pub lifetimes: Lifetimes,
}

impl Reading {
    /// Takes each file of one VCL, which has compiled. The built-in one comes last.
    pub fn of(sources: &[&[u8]]) -> Self {
        let files = Vec::from_iter(sources.iter().map(|source| tokens(source)));
        let subroutines = subroutines(&files);
        let (response, fetch) = (reached(&subroutines, RESPONSE), reached(&subroutines, FETCH));
        let mut headers: HashSet<_> =
            read_in(&response).filter_map(|token| header_in(token, b"bereq.http.")).collect();
        headers.extend(CREDENTIALS.map(Vec::from));
        // Every shield goes by it.
        headers.remove(&b"host"[..]);
        let goes_by_reader = recalls(&response, &fetch) || read_in(&response).any(is_of_connection);
        // Which tier assembles or compresses a body makes no difference to who may have it.
        let is_rule =
            |code: &&[&[u8]]| !matches!(code, [b"set", name, ..] if name.starts_with(b"beresp.do_"));
        let statements =
            response.split_inclusive(|&token| matches!(token, b";" | b"{" | b"}")).filter(is_rule);
        let rules =
            statements.fold(Rules::NONE, |rules, code| rules.and(&code.join(&b' '), may_withhold(code)));
        let lifetimes = Lifetimes::of(&response, &reached(&subroutines, b"vcl_deliver"));
        Self {
            headers,
            goes_by_reader,
            rules,
            assembler: Assembler::of(&subroutines),
            tells_fragments: assembler::tells_fragments(&subroutines),
            delivery: Delivery::of(&subroutines),
            lifetimes,
        }
    }

    pub fn goes_by_header(&self, name: &[u8]) -> bool {
        self.headers.iter().any(|known| known.eq_ignore_ascii_case(name))
    }
}

/// Whether a statement can keep a reply from other readers.
fn may_withhold(statement: &[&[u8]]) -> bool {
    match statement {
        [b"return", b"(", b"pass", ..] | [b"set", b"beresp.uncacheable", ..] => true,
        [b"set", b"beresp.ttl", b"=", [b'1'..=b'9', ..], b";"] => false,
        [b"set", b"beresp.ttl", ..] => true,
        // A module may be given the header to change.
        [b"set", name, ..] | [_, b"(", name, b",", ..] => {
            header_in(name, b"beresp.http.").is_some_and(|name| MARKS.contains(&&name[..]))
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUILT_IN: &str =
        "sub vcl_backend_response { call vcl_beresp_cookie; set beresp.uncacheable = true; }";

    fn read(vcl: &str) -> Reading {
        Reading::of(&[vcl.as_bytes(), BUILT_IN.as_bytes()])
    }

    fn response(code: &str) -> Reading {
        read(&format!("sub vcl_backend_response {{ {code} }}"))
    }

    #[test]
    fn only_what_the_response_subroutine_can_read_counts() {
        let main = r##"
            sub vcl_backend_fetch { if (bereq.http.Fetch) { call unreached; } }
            sub vcl_backend_response {
                # sub other { bereq.http.Comment "
                /* bereq.http.Comment */ unset bereq.http.Written;
                set beresp.http.A = "# sub x" + {" " bereq.http.Text "} + bereq.http.Host + bereq.http."A.b";
                if (bereq.HTTP.X-Preview) { call Helper; }
            }
            sub unreached { if (bereq.http.Unreached) {} }"##;
        let helper = r#"sub helper { call helper; std.log(bereq.http.Role); include "part.vcl"; }"#;
        let files = [main, helper, "if (bereq.http.Included) {}", BUILT_IN];
        let mut names = Vec::from_iter(Reading::of(&files.map(str::as_bytes)).headers);
        names.sort();
        assert_eq!(names, ["a.b", "authorization", "cookie", "included", "role", "x-preview"].map(Vec::from));
    }

    #[test]
    fn a_connection_or_what_a_module_kept_of_the_request_is_the_readers_own() {
        let goes_by_reader = |fetch: &str, response: &str| {
            read(&format!("sub vcl_backend_fetch {{ {fetch} }} sub vcl_backend_response {{ {response} }}"))
                .goes_by_reader
        };
        assert!(goes_by_reader("", "if (client.ip ~ staff) {}"));
        assert!(goes_by_reader(r#"var.set("a", bereq.url);"#, r#"if (var.get("a")) {}"#));
        assert!(!goes_by_reader("std.log(client.ip);", r#"std.log(var.get("a"));"#));
        let retry = "set bereq.backend = pool.backend(); set bereq.first_byte_timeout = 1.5s;";
        assert!(!goes_by_reader(retry, retry));
    }

    #[test]
    fn only_code_that_may_withhold_a_reply_is_stricter() {
        for code in [
            "if (beresp.http.Secret) { set beresp.uncacheable = true; }",
            "return (pass(1m));",
            "set beresp.ttl = 0s;",
            "set beresp.ttl = 1h - beresp.age;",
            r#"set beresp.http.cache-control = "private";"#,
            r#"header.append(beresp.http.Vary, "Cookie");"#,
        ] {
            assert!(response(code).rules.may_exceed(Rules::NONE), "{code}");
        }
        let lax = "if (beresp.http.Set-Cookie) { unset beresp.http.Set-Cookie; set beresp.ttl = 1h; }";
        assert!(!response(lax).rules.may_exceed(Rules::NONE));
        assert!(read("sub vcl_beresp_cookie { return (pass); }").rules.may_exceed(Rules::NONE));
    }

    #[test]
    fn rules_are_the_same_if_only_comments_spaces_and_other_code_differ() {
        let rules = response(r#"if (beresp.http.A == "1") { return (pass); }"#).rules;
        let elsewhere = r#"vcl 4.1; backend a { .host = "a"; }
            sub vcl_backend_response{if(beresp.http.A=="1"){return(pass);}set beresp.do_esi=true;} # so
            backend b none; sub vcl_recv { return (pass); }"#;
        assert_eq!(read(elsewhere).rules, rules);
        assert_ne!(response(r#"if (beresp.http.A == "2") { return (pass); }"#).rules, rules);
        assert_ne!(response(r#"if (beresp.http.A != "1") { return (pass); }"#).rules, rules);
    }
}
