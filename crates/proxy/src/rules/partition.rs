//! Which of its children's requests may share a copy at a shield.
//!
//! A child may withhold a reply because of any header of the request, or send a header that is the same for all its
//! readers and that its cache key therefore lacks. The shield cannot know that. So requests share a copy only if they are
//! the same but for the headers below, which differ from one guest to the next. For those, `Vary` decides.

use std::fmt;

use http::{HeaderMap, Version};
use larkspur_keys::Fingerprinter;

const OF_ANY_GUEST: &str = "accept accept-charset accept-encoding accept-language cache-control dnt if-modified-since \
    if-none-match pragma priority purpose referer upgrade-insecure-requests user-agent";
const OF_THE_ROUTE: &str = "cdn-loop cf-connecting-ip client-ip true-client-ip via x-client-ip x-forwarded-for \
    x-forwarded-server x-real-ip";
const OF_TRACING: &str = "b3 request-id traceparent tracestate x-amzn-trace-id x-cloud-trace-context x-correlation-id \
    x-request-id x-request-start x-varnish";
const PREFIXES: [&str; 3] = ["sec-ch-", "sec-fetch-", "x-b3-"];

fn may_differ(name: &str) -> bool {
    let mut names =
        [OF_ANY_GUEST, OF_THE_ROUTE, OF_TRACING].into_iter().flat_map(str::split_ascii_whitespace);
    names.any(|known| known == name)
        || name == "sec-gpc"
        || PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

/// A digest of a child's cache key and of its request's version and other headers. Its text ends the key of a shield's copy.
#[derive(Clone, Copy)]
pub struct Partition([u64; 2]);

impl Partition {
    /// How its text begins. No URL has a space.
    pub const MARK: &str = " child=";
    const DIGITS: usize = 32;

    pub fn of(cache_key: u64, version: Version, request: &HeaderMap, fingerprinter: &Fingerprinter) -> Self {
        let lines = request.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let mut lines = Vec::from_iter(lines.filter(|(name, _)| !may_differ(name)));
        // The sort is stable, so the lines of one header keep their order.
        lines.sort_by_key(|&(name, _)| name);
        // The digest is keyed, so that no reader can find a collision. No publisher has such an id.
        Self(["\npartition 0", "\npartition 1"].map(|id| {
            let mut digest = fingerprinter.publisher(id).digest();
            digest.add(&cache_key.to_le_bytes());
            digest.add(&[u8::from(version == Version::HTTP_10)]);
            lines
                .iter()
                .flat_map(|&(name, value)| [name.as_bytes(), value])
                .for_each(|text| digest.add(text));
            digest.finish()
        }))
    }

    /// The key of a child's copy up to the digits. `None` for any other key.
    pub fn stem(key: &[u8]) -> Option<&[u8]> {
        Some(&key[..key.len().saturating_sub(Self::DIGITS)])
            .filter(|stem| stem.ends_with(Self::MARK.as_bytes()))
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{:016x}{:016x}", Self::MARK, self.0[0], self.0[1])
    }
}
