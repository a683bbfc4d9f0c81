//! A VCL as tokens, and which of them a subroutine may run.

use std::collections::{HashMap, HashSet};

pub const RESPONSE: &[u8] = b"vcl_backend_response";
pub const FETCH: &[u8] = b"vcl_backend_fetch";
/// A module can read these without naming them.
pub const CREDENTIALS: [&[u8]; 2] = [b"cookie", b"authorization"];
/// Stands for all code that is in no subroutine of its own file.
pub const INCLUDED: &[u8] = b"include";
const DECLARATIONS: [&[u8]; 7] = [b"sub", b"vcl", b"import", b"include", b"backend", b"probe", b"acl"];
/// These carry nothing but headers from one subroutine to another.
const STATELESS: [&[u8]; 8] = [b"req", b"resp", b"obj", b"bereq", b"server", b"storage", b"std", b"larkspur"];
/// No header shows what these read.
const OF_CONNECTION: [&[u8]; 5] = [b"client.", b"remote.", b"local.", b"server.ip", b"proxy."];
/// No child's request runs the block that begins so.
const NOT_FOR_CHILDREN: [&[u8]; 8] = [b"if", b"(", b"!", b"larkspur.is_child", b"(", b")", b")", b"{"];

#[derive(Default)]
pub struct Subroutine<'a> {
    pub tokens: Vec<&'a [u8]>,
    /// These count only for what they call.
    pub built_in: Vec<&'a [u8]>,
}

pub type Subroutines<'a> = HashMap<&'a [u8], Subroutine<'a>>;

/// The tokens of some code, less the names that it only writes to.
pub fn read_in<'a>(code: &[&'a [u8]]) -> impl Iterator<Item = &'a [u8]> {
    let before = [&b""[..]].into_iter().chain(code.iter().copied());
    before.zip(code).filter(|(before, _)| !matches!(*before, b"set" | b"unset")).map(|it| *it.1)
}

/// The names that some code writes to, or gives first to a module, which may change them.
pub fn written_in<'a>(code: &[&'a [u8]]) -> impl Iterator<Item = &'a [u8]> {
    code.windows(3).filter_map(|code| match code {
        [b"set" | b"unset", name, _] | [b"(", name, b","] => Some(*name),
        _ => None,
    })
}

pub fn switches_on(code: &[&[u8]], flag: &[u8]) -> bool {
    code.windows(4)
        .any(|code| matches!(code, [b"set", name, b"=", value] if *name == flag && *value != b"false"))
}

/// Whether `code` calls a module that the `earlier` code may have given something to keep.
pub fn recalls(code: &[&[u8]], earlier: &[&[u8]]) -> bool {
    let filled: HashSet<_> = earlier.iter().copied().filter_map(module_in).collect();
    code.iter().copied().filter_map(module_in).any(|module| filled.contains(module))
}

pub fn header_in(token: &[u8], message: &[u8]) -> Option<Vec<u8>> {
    let name = token.strip_prefix(message)?;
    Some(name.strip_prefix(b"\"").unwrap_or(name).to_vec())
}

pub fn is_of_connection(token: &[u8]) -> bool {
    OF_CONNECTION.iter().any(|start| token.starts_with(start))
}

/// The module or object of a call that may keep or recall something. A director only picks a backend.
pub fn module_in(token: &[u8]) -> Option<&[u8]> {
    let module = &token[..memchr::memchr(b'.', token)?];
    let is_name = module.first().is_some_and(u8::is_ascii_alphabetic);
    (is_name && !STATELESS.contains(&module) && !token.ends_with(b".backend")).then_some(module)
}

pub fn subroutines(files: &[Vec<Vec<u8>>]) -> Subroutines<'_> {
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
            if is_built_in { &mut subroutine.built_in } else { &mut subroutine.tokens }
                .extend(for_children(code));
        }
    }
    subroutines
}

fn for_children<'a>(mut code: &[&'a [u8]]) -> Vec<&'a [u8]> {
    let mut kept = Vec::new();
    while !code.is_empty() {
        if code.starts_with(&NOT_FOR_CHILDREN) {
            take_statement(&mut code);
        } else {
            kept.extend(code.split_off_first());
        }
    }
    kept
}

/// Up to the semicolon or brace that ends it.
pub fn take_statement<'a, 'b>(rest: &mut &'b [&'a [u8]]) -> &'b [&'a [u8]] {
    let mut depth = 0;
    let is_last = |&token: &&[u8]| {
        depth += i32::from(token == b"{") - i32::from(token == b"}");
        depth <= 0 && matches!(token, b";" | b"}")
    };
    let length = rest.iter().position(is_last).map_or(rest.len(), |last| last + 1);
    rest.split_off(..length).unwrap_or_default()
}

/// The operator's code that may run in this subroutine. Any token that names another may call it.
pub fn reached<'a>(subroutines: &Subroutines<'a>, start: &'a [u8]) -> Vec<&'a [u8]> {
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
pub fn tokens(mut rest: &[u8]) -> Vec<Vec<u8>> {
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
