//! Why a Varnish child may refuse to store a reply. By then its shield has stored it, so the shield must be told
//! beforehand. VCL cannot be run ahead of the reply, but it can be read.

use std::collections::{HashMap, HashSet};

use crate::rules::Rules;

const RESPONSE: &[u8] = b"vcl_backend_response";
const FETCH: &[u8] = b"vcl_backend_fetch";
/// A module can read these without naming them.
const CREDENTIALS: [&[u8]; 2] = [b"cookie", b"authorization"];
/// No header shows what these read.
const OF_CONNECTION: [&[u8]; 5] = [b"client.", b"remote.", b"local.", b"server.ip", b"proxy."];
/// These carry nothing but headers from one subroutine to another.
const STATELESS: [&[u8]; 5] = [b"bereq", b"server", b"storage", b"std", b"larkspur"];
/// The built-in VCL goes by these.
const MARKS: [&[u8]; 4] = [b"cache-control", b"surrogate-control", b"set-cookie", b"vary"];
const DECLARATIONS: [&[u8]; 7] = [b"sub", b"vcl", b"import", b"include", b"backend", b"probe", b"acl"];

/// What `vcl_backend_response`, and all that it may call, goes by.
pub struct Reading {
    /// In lower case.
    headers: HashSet<Vec<u8>>,
    /// It reads something of the request that no header shows.
    pub goes_by_reader: bool,
    pub rules: Rules,
}

#[derive(Default)]
struct Subroutine<'a> {
    tokens: Vec<&'a [u8]>,
    /// These count only for what they call.
    built_in: Vec<&'a [u8]>,
}

type Subroutines<'a> = HashMap<&'a [u8], Subroutine<'a>>;

impl Reading {
    /// Takes each file of one VCL, which has compiled. The built-in one comes last.
    pub fn of(sources: &[&[u8]]) -> Self {
        let files = Vec::from_iter(sources.iter().map(|source| tokens(source)));
        let subroutines = subroutines(&files);
        let (response, fetch) = (reached(&subroutines, RESPONSE), reached(&subroutines, FETCH));
        let read = || {
            let before = [&b""[..]].into_iter().chain(response.iter().copied());
            before.zip(&response).filter(|(before, _)| !matches!(*before, b"set" | b"unset")).map(|it| *it.1)
        };
        let mut headers: HashSet<_> = read().filter_map(|token| header_in(token, b"bereq.http.")).collect();
        headers.extend(CREDENTIALS.map(Vec::from));
        // Every shield goes by it.
        headers.remove(&b"host"[..]);
        let filled: HashSet<_> = fetch.iter().copied().filter_map(module_in).collect();
        let goes_by_reader = read().any(|token| {
            OF_CONNECTION.iter().any(|start| token.starts_with(start))
                || module_in(token).is_some_and(|module| filled.contains(module))
        });
        // Which tier assembles or compresses a body makes no difference to who may have it.
        let is_rule =
            |code: &&[&[u8]]| !matches!(code, [b"set", name, ..] if name.starts_with(b"beresp.do_"));
        let statements =
            response.split_inclusive(|&token| matches!(token, b";" | b"{" | b"}")).filter(is_rule);
        let rules =
            statements.fold(Rules::NONE, |rules, code| rules.and(&code.join(&b' '), may_withhold(code)));
        Self { headers, goes_by_reader, rules }
    }

    pub fn goes_by_header(&self, name: &[u8]) -> bool {
        self.headers.iter().any(|known| known.eq_ignore_ascii_case(name))
    }
}

fn header_in(token: &[u8], message: &[u8]) -> Option<Vec<u8>> {
    let name = token.strip_prefix(message)?;
    Some(name.strip_prefix(b"\"").unwrap_or(name).to_vec())
}

/// The module or object of a call that may keep or recall something. A director only picks a backend.
fn module_in(token: &[u8]) -> Option<&[u8]> {
    let module = &token[..memchr::memchr(b'.', token)?];
    let is_name = module.first().is_some_and(u8::is_ascii_alphabetic);
    (is_name && !STATELESS.contains(&module) && !token.ends_with(b".backend")).then_some(module)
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

fn subroutines(files: &[Vec<Vec<u8>>]) -> Subroutines<'_> {
    let mut subroutines = Subroutines::new();
    for (place, file) in files.iter().enumerate() {
        let tokens = Vec::from_iter(file.iter().map(Vec::as_slice));
        let mut rest = &tokens[..];
        while !rest.is_empty() {
            let (name, code) = match take_statement(&mut rest) {
                [b"sub", name, b"{", code @ .., b"}"] => (*name, code),
                [first, ..] if DECLARATIONS.contains(first) => continue,
                // A file may be included in the middle of any subroutine.
                code => (RESPONSE, code),
            };
            let subroutine = subroutines.entry(name).or_default();
            let is_built_in = place + 1 == files.len();
            if is_built_in { &mut subroutine.built_in } else { &mut subroutine.tokens }.extend(code);
        }
    }
    subroutines
}

/// Up to the semicolon or brace that ends it.
fn take_statement<'a, 'b>(rest: &mut &'b [&'a [u8]]) -> &'b [&'a [u8]] {
    let mut depth = 0;
    let is_last = |&token: &&[u8]| {
        depth += i32::from(token == b"{") - i32::from(token == b"}");
        depth <= 0 && matches!(token, b";" | b"}")
    };
    let length = rest.iter().position(is_last).map_or(rest.len(), |last| last + 1);
    rest.split_off(..length).unwrap_or_default()
}

/// The operator's code that may run in this subroutine. Any token that names another may call it.
fn reached<'a>(subroutines: &Subroutines<'a>, start: &'a [u8]) -> Vec<&'a [u8]> {
    let (mut code, mut pending, mut seen) = (Vec::new(), vec![start], HashSet::new());
    while let Some(name) = pending.pop() {
        if let Some(Subroutine { tokens, built_in }) = subroutines.get(name).filter(|_| seen.insert(name)) {
            if !tokens.is_empty() {
                code.extend([name, b"{"].iter().chain(tokens));
            }
            pending.extend(tokens.iter().chain(built_in));
        }
    }
    code
}

/// What lies between each of these pairs is one token. The longer openings come first.
const QUOTES: [(&[u8], &[u8]); 4] =
    [(b"\"\"\"", b"\"\"\""), (b"{\"", b"\"}"), (b"\"", b"\""), (b"C{", b"}C")];
const COMMENTS: [(&[u8], &[u8]); 3] = [(b"/*", b"*/"), (b"//", b"\n"), (b"#", b"\n")];

/// Identifiers are in lower case. One that ends in a quoted name has that, with its opening quote.
fn tokens(mut rest: &[u8]) -> Vec<Vec<u8>> {
    let until = |text: &[u8], end: &[u8]| memchr::memmem::find(text, end).unwrap_or(text.len());
    let mut tokens = Vec::new();
    while !rest.is_empty() {
        let enclosed = |pairs: &[(&[u8], &[u8])]| {
            let (open, close) = pairs.iter().find(|(open, _)| rest.starts_with(open))?;
            Some(rest.len().min(open.len() + until(&rest[open.len()..], close) + close.len()))
        };
        let mut length =
            rest.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(byte)).count();
        if let Some(comment) = enclosed(&COMMENTS) {
            length = comment;
        } else if let Some(quote) = enclosed(&QUOTES) {
            length = quote;
            tokens.push(rest[..length].to_vec());
        } else if rest[..length].ends_with(b".") && rest[length..].starts_with(b"\"") {
            length += 1 + until(&rest[length + 1..], b"\"");
            tokens.push(rest[..length].to_ascii_lowercase());
            length += 1;
        } else {
            length = length.max(1);
            tokens.extend((!rest[0].is_ascii_whitespace()).then(|| rest[..length].to_ascii_lowercase()));
        }
        rest = rest.get(length..).unwrap_or_default();
    }
    tokens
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
        let helper = "sub helper { call helper; std.log(bereq.http.Role); }";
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
