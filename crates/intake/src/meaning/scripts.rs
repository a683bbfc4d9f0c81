//! What a faulty script leaves in a key: a variable that nothing filled in, or a file's name as a tool has quoted it.
//!
//! Such a key is refused. A variable's value is lost, and a quoted name has also passed the script's own edits by, such
//! as the one that turns `.md` at the end into `.html`. Each sign is literal if it is percent-escaped.

use std::sync::LazyLock;

use regex::bytes::Regex;

use super::key::{LiteralKind, Unclear};
use super::placeholders::ESCAPED_FIELD;

/// The first group that matches is the variable.
const VARIABLE: &str = r#"(?x-u)
    # Adobe's image presets, such as `?$ZOOM$`, are no variables, so this choice has no group.
    [?&] \$ [\w-]+ \$ \B
    # Shells, make, JavaScript and most CI systems. HTTP clients escape the braces, but not the dollar.
    | ( \$ \{ [^}]* \}* | \$ \( [^)]* \)* | \$ \[ [^\]]* \]+ ) | (\$) %7[Bb]
    # A bare name. In `Ke$ha`, `A$AP` and `Outer$Inner` the dollar is in a word, and OData's options begin with one.
    | (?: ^ | [^[:alnum:]?&\x80-\xff] | \b v ) ( \$ [[:alpha:]_] \w* )
    | (?: [a-z0-9?&] ( \$ [A-Z] [A-Z0-9_]+ ) | ( \$ [A-Z] [A-Z0-9_]{2,} ) ) \b
    | (?: ^ | [-_/:=] ) ( \$ [12@] ) (?: $ | [/?&\s] | \. [a-z] )
    | [-_/:=[:alnum:]] ( ` [[:alpha:]] [^`]* ` ) | ^ ( ` [[:alpha:]] [^`]* ` ) [-_/:.]
    # Jinja, Handlebars, Liquid, Go, Ruby, Octopus, Puppet, Power Automate and Smarty.
    | ( \{\{ [^}]* \}\}+ | \{% [^}]* %\} | [\#%@] \{ [[:alpha:]_] [^}]* \} | \[% [^\]]* %\] )
    # ERB, JSP, PHP, CircleCI, Harness, Concourse, and a manual's `<id>`.
    | ( <% [^>]* %> | <\? (?: = | php ) [^>]* >? | << \s* [[:alpha:]] [\w.-]* \s* >> | <\+ [[:alpha:]] [^>]* > )
    | (?: ^ | [-_/:=] ) ( \(\( [[:alpha:]] [\w.:-]* \)\) )
    | [-_/:=] ( < [[:alpha:]] [\w-]* > )
    # Windows, TeamCity and Symfony. In `%C3%A9` and `%off%20`, a percent sign begins an escape.
    | ( % (?: [G-Zg-z_] [\w.-]+ | [A-Fa-f] [G-Zg-z_] [\w.-]* | [A-Z] [A-Z_]+ | [a-z]+ \. [\w.-]+ | env \( [\w:]+ \) ) % )
      (?: $ | [^[:xdigit:]] | [[:xdigit:]] (?: $ | [^[:xdigit:]] ) )
    | ( % (?: [G-Z_] | [A-F] [G-Z_] ) [A-Z0-9_]+ % | % ~ [a-z]* [0-9] | ! [A-Z] [A-Z0-9_]+ ! )
    # Maven, Autoconf, printf, and an object that JavaScript has made a string of. `/@ann@a.example` is a profile.
    | (?: ^ | [-_/:=] ) ( @ [[:alpha:]] [\w.]* @ ) (?: $ | [^[:alnum:]] )
    | ( % \( \w+ \) [sd] | \[object (?: \x20 | %20 ) Object\] ) | ( % [sdv] ) (?: $ | [^[:alnum:]] )
"#;
/// Only its name tells the variable in `post$id` from the letter in `Ke$ha`. These are what scripts call theirs.
const NAME: &str = r"(?:
    [a-z]* (?: id | slug | name | path | key | num | url | file | code | hash | type | page | tag | index ) s?
    | [fijknpv] | no | nr | pk | idx | seq | sku | ref | rev | sha | ver | version | build | commit | branch | release | env
    | lang | locale | country | region | site | host | domain | tenant | uri | link | route | dir | folder | ext | base
    | prefix | suffix | title | handle | label | number | item | entry | node | post | article | product | category | cat
    | user | author | account | order | img | image | asset | doc | size | width | height | format | variant | date | time
    | year | month | day | line | row | val | var | arg | param | query | term | target | current
)";
/// Python's and C#'s fields, and `xargs`. In a path, braces are a pattern, whose whole folder is purged.
const FIELD: &str = r"(?-u)(\{(?:[[:alpha:]_][\w.]*|[0-9])\}|[-_:=]\{\})";
/// Real paths have a dollar before these, in OData and in Azure's storage.
const ODATA_SEGMENTS: [&[u8]; 9] =
    [b"$all", b"$batch", b"$count", b"$links", b"$metadata", b"$ref", b"$root", b"$value", b"$web"];

/// A letter's bytes as git, tar, rsync, Subversion, Python, R and shells write them.
const ESCAPED_LETTER: &str = r"(?x-u)
    \\ \#? [0-9]{3} ['$?]* \\ \#? [0-9]{3} | \\ x [89a-fA-F] [[:xdigit:]] | \$' \\ | < U\+ [[:xdigit:]]{4,8} >
";
/// A quote that opens a segment. An apostrophe does so in real paths too, as in `/wiki/'Allo_'Allo!`.
const OPENING_QUOTE: &str = r#"(?x-u) ^ [^?]* / (?:
    \\? " [^\s,;|\])>"] | [b$]? ' [^\s,;|\])>'] [^']* ' (?: $ | [/.?$\\] ) | \xe2\x80\x98 .* \xe2\x80\x99 $
)"#;

pub fn refuse(kind: LiteralKind, key: &[u8]) -> Result<(), Unclear> {
    static PATTERNS: LazyLock<[Regex; 5]> = LazyLock::new(|| {
        // In Java's `Map$Entry` the word before has a capital too, and ASP.NET's `form$name=` is a parameter.
        let name = format!(r"{NAME} (?: [A-Z0-9_] \w* )?");
        let variable = format!(
            r"{VARIABLE} | (?: [[:alnum:]\x80-\xff] (\$ {name}) | \b [a-z]+ (\$ (?i:{NAME})) ) (?: $ | [^\w=$] )"
        );
        // No folder covers a tag. One that begins `{user}:` is in the style of Redis.
        let in_tag = format!("(?-u)({ESCAPED_FIELD})(?:$|[^:])|[-_:]({ESCAPED_FIELD})");
        [&variable, FIELD, &in_tag, ESCAPED_LETTER, OPENING_QUOTE]
            .map(|it| Regex::new(it).expect("it is valid"))
    });
    let is_sign =
        |byte: u8| !byte.is_ascii_alphanumeric() & !matches!(byte, b'-'..=b':' | b'_' | b'=' | b'?' | b'&');
    if !key.iter().fold(false, |found, &byte| found | is_sign(byte)) {
        return Ok(());
    }
    let [variable, field, in_tag, escaped_letter, opening_quote] = &*PATTERNS;
    let is_address = !matches!(kind, LiteralKind::Tag | LiteralKind::Host);
    if escaped_letter.is_match(key) || is_address && opening_quote.is_match(key.trim_ascii_end()) {
        return Err(Unclear::QuotedName);
    }
    let outside_path = if is_address { around_path(key) } else { [key, b""] };
    let all =
        variable.captures_iter(key).chain(outside_path.iter().flat_map(|part| field.captures_iter(part)));
    let all = all.chain(in_tag.captures_iter(if is_address { b"" } else { key }));
    let mut names = all.filter_map(|groups| Some(groups.iter().skip(1).flatten().next()?.as_bytes()));
    let found = names.find(|name| !is_address || !ODATA_SEGMENTS.contains(name));
    found.map_or(Ok(()), |name| Err(Unclear::variable(name)))
}

/// A URL's scheme and host, and its query.
fn around_path(url: &[u8]) -> [&[u8]; 2] {
    let host = memchr::memmem::find(url, b"://").map_or(0, |colon| colon + 3);
    let path = memchr::memchr(b'/', &url[host..]).map_or(url.len(), |slash| host + slash);
    [&url[..path], &url[memchr::memchr(b'?', url).unwrap_or(url.len())..]]
}
