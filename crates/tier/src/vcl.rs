//! What a Varnish child's `vcl_backend_response` reads of the request.
//!
//! A shield shares a copy among readers whose addresses and browsers differ. A rule there may withhold a reply because
//! of those, when the shield has already stored it. VCL cannot be run ahead of the reply, but it can be read.

use std::collections::{HashMap, HashSet};

/// Stands for all code that is in no subroutine of its own file.
const INCLUDED: &[u8] = b"include";
const DECLARATIONS: [&[u8]; 7] = [b"sub", b"vcl", b"import", b"include", b"backend", b"probe", b"acl"];
/// These carry nothing but headers from one subroutine to another.
const STATELESS: [&[u8]; 8] = [b"req", b"resp", b"obj", b"bereq", b"server", b"storage", b"std", b"larkspur"];
/// No header shows what these read.
const OF_CONNECTION: [&[u8]; 5] = [b"client.", b"remote.", b"local.", b"server.ip", b"proxy."];

/// What `vcl_backend_response`, and all that it may call, goes by.
pub struct VclInputs {
    /// In lower case.
    headers: HashSet<Vec<u8>>,
    /// It reads something of the request that no header shows.
    pub goes_by_reader: bool,
    /// `vcl_backend_fetch` may ask a shield.
    pub tries_shield: bool,
    /// `vcl_miss` may leave a mark for `vcl_deliver` in another module, where nothing can undo it.
    pub remembers_misses: bool,
    /// `vcl_pipe` may change the URL, after the module's last look at it.
    pub renames_in_pipe: bool,
    /// The same for `X-Forwarded-Host`, which counts only where `Host` has no publisher.
    pub changes_front_host_in_pipe: bool,
    /// `vcl_hash` has the module guard the lookup.
    pub guards_lookups: bool,
    /// Those of the VCLs to which it may pass a request.
    pub labels: Vec<Vec<u8>>,
    /// The headers that `vcl_backend_response` makes from themselves, and would change again after a 304.
    rewritten: HashSet<Vec<u8>>,
}

impl VclInputs {
    /// Takes each file of one VCL, which has compiled. The built-in one comes last.
    pub fn of(sources: &[&[u8]]) -> Self {
        let files = Vec::from_iter(sources.iter().map(|source| tokens(source)));
        let renewing = Vec::from_iter(files.iter().map(|file| run_after_304(file)));
        let rewritten = rewritten_headers(&reached(&subroutines(&renewing), "vcl_backend_response"));
        let subroutines = subroutines(&files);
        let [response, fetch, miss, deliver, pipe] =
            ["vcl_backend_response", "vcl_backend_fetch", "vcl_miss", "vcl_deliver", "vcl_pipe"]
                .map(|name| reached(&subroutines, name));
        let is_of_connection = |token: &[u8]| OF_CONNECTION.iter().any(|start| token.starts_with(start));
        let headers = read_in(&response).filter_map(|token| token.strip_prefix(b"bereq.http."));
        let pipe_writes =
            |name: &[u8]| pipe.windows(2).any(|it| matches!(it[0], b"set" | b"unset") && it[1] == name);
        Self {
            headers: headers.map(unquoted).collect(),
            goes_by_reader: share_a_module(&fetch, &response) || read_in(&response).any(is_of_connection),
            tries_shield: fetch.iter().any(|token| token.ends_with(b".try_shield")),
            remembers_misses: share_a_module(&miss, &deliver),
            guards_lookups: reached(&subroutines, "vcl_hash").iter().any(|it| it.ends_with(b".guard_lookup")),
            labels: sources.iter().flat_map(|source| labels(source)).collect(),
            rewritten,
            renames_in_pipe: pipe_writes(b"bereq.url") || pipe_writes(b"bereq.http.host"),
            changes_front_host_in_pipe: pipe_writes(b"bereq.http.x-forwarded-host"),
        }
    }

    pub fn goes_by_header(&self, name: &[u8]) -> bool {
        self.headers.iter().any(|known| known.eq_ignore_ascii_case(name))
    }

    /// Whether a 304 could give a stored header of this name an addition that it has had already.
    pub fn rewrites_again(&self, name: &[u8]) -> bool {
        self.rewritten.iter().any(|known| known.eq_ignore_ascii_case(name))
    }
}

fn labels(source: &[u8]) -> Vec<Vec<u8>> {
    let is_switch = |it: &&[Vec<u8>]| it[..4].concat().eq_ignore_ascii_case(b"return(vcl(");
    tokens_spelled(source, <[u8]>::to_vec).windows(5).filter(is_switch).map(|it| it[4].clone()).collect()
}

fn unquoted(name: &[u8]) -> Vec<u8> {
    name.strip_prefix(b"\"").unwrap_or(name).to_vec()
}

/// The tokens of some code, less the names that it only writes to.
fn read_in<'a>(code: &[&'a [u8]]) -> impl Iterator<Item = &'a [u8]> {
    let before = [&b""[..]].into_iter().chain(code.iter().copied());
    before.zip(code).filter(|(before, _)| !matches!(*before, b"set" | b"unset")).map(|it| *it.1)
}

/// A file's tokens, less the code that a plain test of `beresp.was_304` keeps from running after a 304.
fn run_after_304(file: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let tokens = Vec::from_iter(file.iter().map(Vec::as_slice));
    let (mut rest, mut kept) = (&tokens[..], Vec::<&[u8]>::new());
    while !rest.is_empty() {
        let has_no_or = || rest.iter().take_while(|&&token| token != b"{").all(|&token| token != b"|");
        match rest {
            [b"if", b"(", b"!", b"beresp.was_304", b")" | b"&", ..] if has_no_or() => {
                _ = take_statement(&mut rest)
            }
            [b"if", b"(", b"beresp.was_304", b")", ..] if kept.last() != Some(&&b"else"[..]) => {
                let branch = take_statement(&mut rest);
                kept.extend(branch);
                let returns = matches!(branch, [.., b"return", b"(", _, b")", b";", b"}"]);
                while matches!(rest, [next, ..] if *next == b"else" || returns && *next != b"}") {
                    take_statement(&mut rest);
                }
            }
            _ => kept.extend(rest.split_off_first()),
        }
    }
    kept.into_iter().map(Vec::from).collect()
}

/// Those whose value may flow back into them, in any order of the statements. Repeats in `Vary` do no harm, and the
/// module removes them.
fn rewritten_headers(code: &[&[u8]]) -> HashSet<Vec<u8>> {
    let mut sources = HashMap::<&[u8], Vec<&[u8]>>::new();
    for statement in code.split(|token| matches!(*token, b";" | b"{" | b"}")) {
        let (target, value) = match statement {
            [b"set", _, b"+", ..] => (statement[1], &statement[1..]),
            [b"set", target, value @ ..] => (*target, value),
            [call, b"(", target, ..] if call.ends_with(b".append") => (*target, &statement[2..]),
            // A module may keep what it is given.
            [call, value @ ..] if module_in(call).is_some() => (holder(call), value),
            _ => continue,
        };
        sources.entry(target).or_default().extend(value.iter().copied().map(holder));
    }
    let feeds_itself = |name: &&[u8]| {
        let (mut pending, mut seen) = (sources[name].clone(), HashSet::new());
        while let Some(source) = pending.pop() {
            pending.extend(sources.get(source).filter(|_| seen.insert(source)).into_iter().flatten());
        }
        seen.contains(name)
    };
    let names = sources.keys().copied().filter(feeds_itself);
    names
        .filter_map(|name| name.strip_prefix(b"beresp.http."))
        .map(unquoted)
        .filter(|it| it != b"vary")
        .collect()
}

/// The variable or module whose content a token reads.
fn holder(token: &[u8]) -> &[u8] {
    module_in(token).filter(|&module| module != b"beresp").unwrap_or(token)
}

/// A module that both call may carry something from one to the other.
fn share_a_module(earlier: &[&[u8]], later: &[&[u8]]) -> bool {
    let filled: HashSet<_> = earlier.iter().copied().filter_map(module_in).collect();
    later.iter().copied().filter_map(module_in).any(|module| filled.contains(module))
}

/// The module or object of a call that may keep or recall something. A director only picks a backend.
fn module_in(token: &[u8]) -> Option<&[u8]> {
    let module = &token[..memchr::memchr(b'.', token)?];
    let is_name = module.first().is_some_and(u8::is_ascii_alphabetic);
    (is_name && !STATELESS.contains(&module) && !token.ends_with(b".backend")).then_some(module)
}

#[derive(Default)]
struct Subroutine<'a> {
    tokens: Vec<&'a [u8]>,
    /// These count only for what they call.
    built_in: Vec<&'a [u8]>,
}

type Subroutines<'a> = HashMap<&'a [u8], Subroutine<'a>>;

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
                code => (INCLUDED, code),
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
fn reached<'a>(subroutines: &Subroutines<'a>, start: &'a str) -> Vec<&'a [u8]> {
    let (mut code, mut pending, mut seen) = (Vec::new(), vec![start.as_bytes()], HashSet::new());
    while let Some(name) = pending.pop() {
        if let Some(Subroutine { tokens, built_in }) = subroutines.get(name).filter(|_| seen.insert(name)) {
            code.extend(tokens);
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
fn tokens(source: &[u8]) -> Vec<Vec<u8>> {
    tokens_spelled(source, <[u8]>::to_ascii_lowercase)
}

fn tokens_spelled(mut rest: &[u8], spell: fn(&[u8]) -> Vec<u8>) -> Vec<Vec<u8>> {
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
            tokens.push(spell(&rest[..length]));
            length += 1;
        } else {
            length = length.max(1);
            tokens.extend((!rest[0].is_ascii_whitespace()).then(|| spell(&rest[..length])));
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

    fn read(vcl: &str) -> VclInputs {
        VclInputs::of(&[vcl.as_bytes(), BUILT_IN.as_bytes()])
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
        let mut names = Vec::from_iter(VclInputs::of(&files.map(str::as_bytes)).headers);
        names.sort();
        assert_eq!(names, ["a.b", "host", "included", "role", "x-preview"].map(Vec::from));
    }

    #[test]
    fn a_header_is_rewritten_if_its_value_can_flow_back_into_it() {
        for (rules, is_rewritten) in [
            (r#"set LINK += "a";"#, true),
            (r#"if (beresp.ttl > 1s) { set LINK = regsub(LINK, "(.+)", "\1, a"); }"#, true),
            (
                r#"set beresp.http.Old = LINK; set bereq.http.B = beresp.http.Old; set LINK = bereq.http.B + "a";"#,
                true,
            ),
            (r#"var.set("old", LINK); set LINK = var.get("old") + "a";"#, true),
            (r#"header.append(LINK, "a");"#, true),
            (r#"if (!beresp.was_304) { set LINK += "a"; }"#, false),
            (r#"if (beresp.was_304) { std.log("a"); return (deliver); } set LINK += "a";"#, false),
            (r#"if (beresp.was_304) { std.log("a"); } else { set LINK += "a"; }"#, false),
            (r#"std.log(beresp.was_304); set LINK += "a";"#, true),
            (r#"set LINK += "a"; if (beresp.was_304) { return (deliver); }"#, true),
            (r#"if (!beresp.was_304 || LINK) { set LINK += "a"; }"#, true),
            (r#"if (!beresp.was_304) { } else { set LINK += "a"; }"#, true),
            (r#"if (LINK) { if (beresp.was_304) { return (deliver); } } set LINK += "a";"#, true),
            (r#"if (LINK) { } else if (beresp.was_304) { return (deliver); } set LINK += "a";"#, true),
            (r#"if (beresp.was_304) { if (LINK) { return (deliver); } } set LINK += "a";"#, true),
            (r#"if (LINK) { set LINK = beresp.http.Other + "a"; }"#, false),
            (r#"set beresp.http.Other += LINK; std.log(LINK); set LINK = std.tolower(bereq.url);"#, false),
            (r#"set beresp.http.Vary += "a";"#, false),
        ] {
            let inputs =
                read(&format!("sub vcl_backend_response {{ {rules} }}").replace("LINK", "beresp.http.Link"));
            assert_eq!(
                ["Link", "Vary"].map(|it| inputs.rewrites_again(it.as_bytes())),
                [is_rewritten, false],
                "{rules}"
            );
        }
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
}
