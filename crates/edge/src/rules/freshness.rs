//! Whether a reply may be stored, and for how long it may be used.

use std::time::{Duration, SystemTime};

use http::header::{AGE, DATE, EXPIRES, LAST_MODIFIED, SET_COOKIE};
use http::{HeaderMap, HeaderName, StatusCode};

use super::directives::Directives;
use super::{conditional, fields};

const MAX_HEURISTIC_S: u64 = 24 * 3600;

/// In seconds. Ages run on the monotonic clock, so a wrong wall clock cannot expire or extend a copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Freshness {
    initial_age: u64,
    lifetime: u64,
    stale_while_revalidate: u64,
    stale_if_error: u64,
}

pub struct Storable {
    pub freshness: Freshness,
    pub unshared_fields: Vec<HeaderName>,
}

/// Each method takes the time since the copy's fetch began.
impl Freshness {
    pub fn age(&self, elapsed: Duration) -> u64 {
        self.initial_age.saturating_add(elapsed.as_secs())
    }

    pub fn is_fresh(&self, elapsed: Duration) -> bool {
        self.age(elapsed) < self.lifetime
    }

    pub fn serves_while_revalidating(&self, elapsed: Duration) -> bool {
        self.age(elapsed) < self.lifetime.saturating_add(self.stale_while_revalidate)
    }

    pub fn serves_on_error(&self, elapsed: Duration) -> bool {
        self.age(elapsed) < self.lifetime.saturating_add(self.stale_if_error)
    }

    /// Whether the origin wants to be asked for every reader.
    pub fn is_single_use(&self) -> bool {
        !self.serves_while_revalidating(Duration::ZERO)
    }
}

/// `None` if a shared cache must not store the reply, or could never use it. The reply has a `Date`.
pub fn storable(
    status: StatusCode,
    reply: &HeaderMap,
    authorised: bool,
    default_ttl_s: u64,
) -> Option<Storable> {
    let said = Directives::of(reply);
    // These answer one reader's own conditions or range.
    let is_whole = !matches!(status.as_u16(), ..200 | 206 | 304 | 412 | 416);
    let is_understood = !said.must_understand || status.canonical_reason().is_some();
    let is_for_everyone = !authorised || said.public || said.must_revalidate || said.s_maxage.is_some();
    let sets_cookie = reply.contains_key(SET_COOKIE) && !said.unshared_fields.contains(&SET_COOKIE);
    if !is_whole || !is_understood || !is_for_everyone || said.no_store || said.private || sets_cookie {
        return None;
    }
    let lifetime = lifetime(status, reply, &said, default_ttl_s)?;
    let allow_stale = !(said.no_cache || said.must_revalidate || said.proxy_revalidate);
    let freshness = Freshness {
        initial_age: initial_age(reply),
        lifetime: if said.no_cache { 0 } else { lifetime },
        stale_while_revalidate: said.stale_while_revalidate.filter(|_| allow_stale).unwrap_or(0),
        stale_if_error: said.stale_if_error.filter(|_| allow_stale).unwrap_or(0),
    };
    let has_a_use = !freshness.is_single_use()
        || freshness.serves_on_error(Duration::ZERO)
        || conditional::validator(reply).is_some();
    has_a_use.then_some(Storable { freshness, unshared_fields: said.unshared_fields })
}

fn lifetime(status: StatusCode, reply: &HeaderMap, said: &Directives, default_ttl_s: u64) -> Option<u64> {
    if let Some(seconds) = said.s_maxage.or(said.max_age) {
        return Some(seconds);
    }
    let between = |from: HeaderName, to: HeaderName| {
        let [from, to]: [Option<SystemTime>; 2] = [from, to].map(|name| fields::date(reply, name));
        Some(to?.duration_since(from?).ok()?.as_secs())
    };
    if !said.targeted && reply.contains_key(EXPIRES) {
        let is_repeated = reply.get_all(EXPIRES).iter().count() > 1;
        return Some(between(DATE, EXPIRES).filter(|_| !is_repeated).unwrap_or(0));
    }
    let may_guess = said.public
        || matches!(status.as_u16(), 200 | 203 | 204 | 300 | 301 | 308 | 404 | 405 | 410 | 414 | 501);
    may_guess
        .then(|| (between(LAST_MODIFIED, DATE).unwrap_or(0) / 10).min(MAX_HEURISTIC_S).max(default_ttl_s))
}

/// Of several ages the first counts, and a malformed one makes the reply stale.
fn initial_age(reply: &HeaderMap) -> u64 {
    fields::list(reply, &AGE).next().map_or(0, |age| fields::number(age).unwrap_or(1 << 31))
}
