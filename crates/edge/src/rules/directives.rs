//! `Cache-Control`, and the two headers that replace it for a CDN.

use http::header::{CACHE_CONTROL, CDN_CACHE_CONTROL};
use http::{HeaderMap, HeaderName};

use super::fields::{self, SURROGATE_CONTROL};

/// Times are in seconds.
#[derive(Debug, Default, PartialEq)]
pub struct Directives {
    /// They come from a header meant for CDNs, so `Expires` does not count.
    pub targeted: bool,
    pub max_age: Option<u64>,
    pub s_maxage: Option<u64>,
    pub stale_while_revalidate: Option<u64>,
    pub stale_if_error: Option<u64>,
    pub public: bool,
    pub private: bool,
    pub no_store: bool,
    pub no_cache: bool,
    pub must_revalidate: bool,
    pub proxy_revalidate: bool,
    pub must_understand: bool,
    /// Headers that only the first reader may get, from `private="…"` or `no-cache="…"`.
    pub unshared_fields: Vec<HeaderName>,
}

impl Directives {
    pub fn of(reply: &HeaderMap) -> Self {
        let cdn = Self::parse(fields::list(reply, &CDN_CACHE_CONTROL));
        if cdn != Self::default() {
            return Self { targeted: true, ..cdn };
        }
        let general = Self::parse(fields::list(reply, &CACHE_CONTROL));
        let surrogate = Self::parse(fields::list(reply, &SURROGATE_CONTROL).filter_map(addressed_to_us));
        if surrogate == Self::default() {
            return general;
        }
        // Publishers who come from Fastly rely on `private` outranking `Surrogate-Control`.
        Self {
            targeted: true,
            private: general.private || surrogate.private,
            unshared_fields: general.unshared_fields,
            ..surrogate
        }
    }

    fn parse<'a>(members: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut found = Self::default();
        for member in members {
            let mut halves = member.splitn(2, |&byte| byte == b'=');
            let name = halves.next().unwrap_or_default().trim_ascii().to_ascii_lowercase();
            let value = fields::unquote(halves.next().unwrap_or_default().trim_ascii());
            // A malformed time counts as zero, and of two the shorter holds.
            let seconds = fields::number(value).unwrap_or(0);
            let shorten =
                |time: &mut Option<u64>| *time = Some(time.map_or(seconds, |time| time.min(seconds)));
            match &name[..] {
                b"max-age" => shorten(&mut found.max_age),
                b"s-maxage" => shorten(&mut found.s_maxage),
                b"stale-while-revalidate" => shorten(&mut found.stale_while_revalidate),
                b"stale-if-error" => shorten(&mut found.stale_if_error),
                b"private" | b"no-cache" if !value.is_empty() => {
                    let names: Result<Vec<_>, _> =
                        fields::members(value).map(HeaderName::from_bytes).collect();
                    found.private |= names.is_err();
                    found.unshared_fields.extend(names.unwrap_or_default());
                }
                b"public" => found.public = true,
                b"private" => found.private = true,
                b"no-store" => found.no_store = true,
                b"no-cache" => found.no_cache = true,
                b"must-revalidate" => found.must_revalidate = true,
                b"proxy-revalidate" => found.proxy_revalidate = true,
                b"must-understand" => found.must_understand = true,
                _ => {}
            }
        }
        found
    }
}

/// A `Surrogate-Control` directive may name one cache after a semicolon.
fn addressed_to_us(member: &[u8]) -> Option<&[u8]> {
    let mut halves = member.splitn(2, |&byte| byte == b';');
    let directive = halves.next()?;
    halves.next().is_none_or(|target| target.trim_ascii() == b"larkspur").then_some(directive)
}
