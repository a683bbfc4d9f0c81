//! `Cache-Control`, and the two headers that replace it for a CDN.
//!
//! Text that cannot be read may be a `private` gone wrong, so any of it keeps a reply from being stored. The exception
//! is a `CDN-Cache-Control` that is no structured field, which RFC 9213 has caches ignore.

use larkspur_shm::HeaderLine;
use larkspur_tier::marks;
use sfv::{BareItem, Dictionary, ListEntry, Parser};

use crate::syntax;

const KNOWN: [&str; 12] = [
    "max-age",
    "must-revalidate",
    "must-understand",
    "no-cache",
    "no-store",
    "no-store-remote",
    "private",
    "proxy-revalidate",
    "public",
    "s-maxage",
    "stale-if-error",
    "stale-while-revalidate",
];

/// Times are in seconds.
#[derive(Debug, Default)]
pub struct Directives {
    pub max_age: Option<u64>,
    pub s_maxage: Option<u64>,
    stale_while_revalidate: Option<u64>,
    stale_if_error: Option<u64>,
    pub public: bool,
    pub private: bool,
    pub no_store: bool,
    pub no_cache: bool,
    /// Or `proxy-revalidate`, which is the same to a shared cache.
    must_revalidate: bool,
    pub must_understand: bool,
    /// Headers that only the first reader may get, from `private="…"` or `no-cache="…"`.
    pub unshared_fields: Vec<Vec<u8>>,
}

impl Directives {
    /// `None` if a header is malformed, or contradicts itself.
    pub fn of<'a, Lines: Iterator<Item = HeaderLine<'a>>>(reply: impl Fn() -> Lines) -> Option<Self> {
        let values = |name: &'static str| {
            reply().filter(move |line| line.name.eq_ignore_ascii_case(name.as_bytes())).map(|line| line.value)
        };
        let list = |name| values(name).flat_map(syntax::members);
        let general = Self::parse(list("cache-control"))?;
        let surrogate = Self::parse(list("surrogate-control").filter_map(addressed_to_us))?;
        let cdn = Self::parse_targeted(&Vec::from_iter(values("cdn-cache-control")).join(&b','))?;
        let mut said = cdn.over(surrogate.over(general));
        said.no_store |= reply().any(|line| marks::forbids_storing(line.name, line.value));
        Some(said)
    }

    /// Its `stale-if-error`, or else its `stale-while-revalidate`. Zero if another directive forbids stale copies.
    pub fn stale_window_s(&self, on_error: bool) -> u64 {
        // `s-maxage` implies `proxy-revalidate` (RFC 9111, section 5.2.2.10).
        let is_allowed = !(self.no_cache || self.must_revalidate || self.s_maxage.is_some());
        if on_error { self.stale_if_error } else { self.stale_while_revalidate }
            .filter(|_| is_allowed)
            .unwrap_or(0)
    }

    /// A header that states a lifetime replaces the one below it, and any other only adds to it. `private`
    /// always holds: a server may put one CDN header on every reply, over the application's own.
    fn over(mut self, mut below: Self) -> Self {
        self.private |= below.private;
        self.unshared_fields.append(&mut below.unshared_fields);
        if self.max_age.or(self.s_maxage).is_some() {
            return self;
        }
        Self {
            max_age: below.max_age,
            s_maxage: below.s_maxage,
            stale_while_revalidate: self.stale_while_revalidate.or(below.stale_while_revalidate),
            stale_if_error: self.stale_if_error.or(below.stale_if_error),
            public: self.public || below.public,
            no_store: self.no_store || below.no_store,
            no_cache: self.no_cache || below.no_cache,
            must_revalidate: self.must_revalidate || below.must_revalidate,
            must_understand: self.must_understand || below.must_understand,
            ..self
        }
    }

    /// Brings each member of a dictionary to the form that it has in `Cache-Control`. Parameters mean nothing.
    fn parse_targeted(field: &[u8]) -> Option<Self> {
        let dictionary: Dictionary = Parser::new(field.trim_ascii()).parse().unwrap_or_default();
        let members = dictionary.iter().filter_map(|(name, entry)| {
            let value = if let ListEntry::Item(item) = entry { Some(&item.bare_item) } else { None };
            Some(match (name.as_str(), value) {
                (_, Some(BareItem::Boolean(false))) => return None,
                (name, Some(BareItem::Boolean(true))) => name.into(),
                (name, Some(BareItem::Integer(number))) => format!("{name}={number}"),
                (name @ ("private" | "no-cache"), Some(BareItem::String(fields))) => {
                    format!("{name}={:?}", fields.as_str())
                }
                // No directive that the edge knows takes a value of another type.
                (name, _) => format!("{name}=other"),
            })
        });
        Self::parse(Vec::from_iter(members).iter().map(String::as_bytes))
    }

    fn parse<'a>(members: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let mut found = Self::default();
        for member in members {
            let (name, value) = split(member)?;
            match (&name.to_ascii_lowercase()[..], value) {
                (b"max-age", Some(value)) => set_time(&mut found.max_age, value)?,
                (b"s-maxage", Some(value)) => set_time(&mut found.s_maxage, value)?,
                (b"stale-while-revalidate", Some(value)) => {
                    set_time(&mut found.stale_while_revalidate, value)?
                }
                (b"stale-if-error", Some(value)) => set_time(&mut found.stale_if_error, value)?,
                // Some origins send these bare. With no time they allow nothing.
                (b"stale-while-revalidate" | b"stale-if-error", None) => {}
                (b"private" | b"no-cache", Some([b'"', names @ .., b'"'])) => {
                    syntax::members(names).next()?;
                    for name in syntax::members(names) {
                        found.unshared_fields.push(syntax::is_token(name).then(|| name.into())?);
                    }
                }
                (b"public", None) => found.public = true,
                (b"private", None) => found.private = true,
                (b"no-store" | b"no-store-remote", None) => found.no_store = true,
                (b"no-cache", None) => found.no_cache = true,
                (b"must-revalidate" | b"proxy-revalidate", None) => found.must_revalidate = true,
                (b"must-understand", None) => found.must_understand = true,
                _ if resembles_directive(name) => return None,
                _ => {}
            }
        }
        Some(found)
    }
}

/// A directive is a token, or a token, `=`, and a token or a quoted string.
fn split(member: &[u8]) -> Option<(&[u8], Option<&[u8]>)> {
    let mut halves = member.splitn(2, |&byte| byte == b'=');
    let (name, value) = (halves.next()?, halves.next());
    (syntax::is_token(name) && value.is_none_or(|value| syntax::is_token(value) || is_quoted(value)))
        .then_some((name, value))
}

fn is_quoted(value: &[u8]) -> bool {
    let Some(mut rest) = value.strip_prefix(b"\"") else { return false };
    loop {
        rest = match rest {
            [] => return false,
            [b'"', after @ ..] => return after.is_empty(),
            [b'\\', _, after @ ..] | [_, after @ ..] => after,
        };
    }
}

/// `None` if the time is malformed, or differs from an earlier one.
fn set_time(time: &mut Option<u64>, value: &[u8]) -> Option<()> {
    // `Surrogate-Control` may add a time for stale use after a plus, which the edge does not take up.
    let mut parts = syntax::unquote(value).splitn(2, |&byte| byte == b'+').map(syntax::number);
    let seconds = parts.next()??;
    (parts.next() != Some(None) && *time.get_or_insert(seconds) == seconds).then_some(())
}

/// Whether the letters are those of a known directive, as in `nocache` or `'private'`.
fn resembles_directive(name: &[u8]) -> bool {
    fn letters(text: &[u8]) -> impl Iterator<Item = u8> {
        text.iter().filter(|byte| byte.is_ascii_alphabetic()).map(u8::to_ascii_lowercase)
    }
    KNOWN.iter().any(|known| letters(known.as_bytes()).eq(letters(name)))
}

/// A `Surrogate-Control` directive may name one cache after a semicolon. Anything else there is left
/// on, for the parser to reject.
fn addressed_to_us(member: &[u8]) -> Option<&[u8]> {
    let Some(semicolon) = member.iter().rposition(|&byte| byte == b';') else { return Some(member) };
    let (directive, target) = (member[..semicolon].trim_ascii(), member[semicolon + 1..].trim_ascii());
    if split(directive).is_none() || !syntax::is_token(target) || resembles_directive(target) {
        return Some(member);
    }
    target.eq_ignore_ascii_case(b"larkspur").then_some(directive)
}
