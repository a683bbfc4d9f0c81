//! Whether a reply may be stored, and for how long it may be used.

use std::time::Duration;

use http::header::{AGE, AUTHORIZATION, DATE, EXPIRES, LAST_MODIFIED, PRAGMA, SET_COOKIE};
use http::{HeaderMap, HeaderName, StatusCode};
use larkspur_gate::validators::Trust;
use larkspur_policy::{Directives, HeaderLine};
use serde::{Deserialize, Serialize};

use super::{conditional, credentials, fields};

const MAX_HEURISTIC_S: u64 = 24 * 3600;
/// RFC 9111's value for an age that cannot be counted. No lifetime reaches past it, so such a copy is revalidated.
pub const UNKNOWN_AGE: Duration = Duration::from_secs(1 << 31);

/// In seconds. Ages run on the monotonic clock, so a wrong wall clock cannot expire or extend a copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Freshness {
    initial_age: u64,
    lifetime: u64,
    stale_while_revalidate: u64,
    stale_if_error: u64,
}

pub struct Storable {
    pub freshness: Freshness,
    pub unshared_fields: Vec<HeaderName>,
    /// The origin did not say that the reply may be shared, so readers with credentials must not get it.
    pub is_for_guests: bool,
}

/// Each method takes the time since the copy's fetch began.
impl Freshness {
    pub fn age(&self, elapsed: Duration) -> u64 {
        self.initial_age.saturating_add(elapsed.as_secs())
    }

    pub fn is_fresh(&self, elapsed: Duration) -> bool {
        self.age(elapsed) < self.last_age(0)
    }

    /// Its `stale-if-error` or `stale-while-revalidate`, unless it is too old for that.
    pub fn stale_window(&self, elapsed: Duration, on_error: bool) -> Option<Duration> {
        let window = if on_error { self.stale_if_error } else { self.stale_while_revalidate };
        (self.age(elapsed) < self.last_age(window)).then_some(Duration::from_secs(window))
    }

    /// For how much longer it may be served unchecked, fresh or stale.
    pub fn seconds_of_use(&self, elapsed: Duration) -> u64 {
        let stale = self.stale_while_revalidate.max(self.stale_if_error);
        self.last_age(stale).saturating_sub(self.age(elapsed))
    }

    fn last_age(&self, stale_s: u64) -> u64 {
        self.lifetime.saturating_add(stale_s).min(UNKNOWN_AGE.as_secs())
    }

    /// Whether it allows every use that `other` does.
    pub fn lasts_as_long_as(&self, other: &Self) -> bool {
        self.initial_age <= other.initial_age
            && self.lifetime >= other.lifetime
            && self.stale_while_revalidate >= other.stale_while_revalidate
            && self.stale_if_error >= other.stale_if_error
    }

    /// For a shield's copy. Whether a stale one will do is for each child's own rules to say.
    pub fn never_stale(self) -> Self {
        Self { stale_while_revalidate: 0, stale_if_error: 0, ..self }
    }

    /// Whether the origin wants to be asked for every reader.
    pub fn is_single_use(&self) -> bool {
        self.stale_window(Duration::ZERO, false).is_none()
    }
}

/// `None` if a shared cache must not store the reply, or its lifetime leaves no use for it. The reply has a `Date`.
pub fn storable(
    status: StatusCode,
    reply: &HeaderMap,
    request: &HeaderMap,
    default_ttl_s: u64,
) -> Option<Storable> {
    let said = Directives::of(|| {
        reply.iter().map(|(name, value)| HeaderLine { name: name.as_ref(), value: value.as_bytes() })
    })?;
    let is_understood = !said.must_understand || status.canonical_reason().is_some();
    if !is_about_the_url(status) || !is_understood || is_personal(&said, reply, request) {
        return None;
    }
    let freshness = Freshness {
        initial_age: initial_age(reply),
        lifetime: stated_lifetime(reply, &said)
            .or_else(|| guessed_lifetime(status, reply, &said, default_ttl_s))?,
        stale_while_revalidate: said.stale_window_s(false),
        stale_if_error: said.stale_window_s(true),
    };
    let has_a_use = !freshness.is_single_use()
        || freshness.stale_window(Duration::ZERO, true).is_some()
        || conditional::trust(status, reply) > Trust::None;
    // Such a failure would send each of its readers to the origin alone.
    let is_useless_failure = is_failure(status) && freshness.is_single_use();
    let is_for_guests = is_for_guests(&said, reply);
    let unshared_fields = said.unshared_fields.into_iter().flat_map(HeaderName::try_from).collect();
    let storable = Storable { freshness, unshared_fields, is_for_guests };
    (has_a_use && !is_useless_failure).then_some(storable)
}

fn is_personal(said: &Directives, reply: &HeaderMap, request: &HeaderMap) -> bool {
    let sets_cookie = reply.contains_key(SET_COOKIE)
        && !said.unshared_fields.iter().any(|name| name.eq_ignore_ascii_case(SET_COOKIE.as_ref()));
    said.no_store
        || said.private
        || sets_cookie
        || is_for_guests(said, reply) && credentials::are_in(request)
        || !is_public(said) && request.contains_key(AUTHORIZATION)
}

fn is_public(said: &Directives) -> bool {
    said.public || said.s_maxage.is_some()
}

fn is_for_guests(said: &Directives, reply: &HeaderMap) -> bool {
    stated_lifetime(reply, said).is_none_or(|seconds| seconds == 0 && !is_public(said))
}

pub fn is_failure(status: StatusCode) -> bool {
    larkspur_policy::is_failure(status.into())
}

/// Whether a status describes the page. Others answer one reader's conditions, range, headers, address or rate.
fn is_about_the_url(status: StatusCode) -> bool {
    !matches!(status.as_u16(), ..200 | 206 | 226 | 304 | 400..=403 | 406..=409 | 411..=413 | 415..=451 | 511)
}

fn stated_lifetime(reply: &HeaderMap, said: &Directives) -> Option<u64> {
    let by_expires = || reply.contains_key(EXPIRES).then(|| between(reply, DATE, EXPIRES).unwrap_or(0));
    if said.no_cache { Some(0) } else { said.s_maxage.or(said.max_age).or_else(by_expires) }
}

fn guessed_lifetime(
    status: StatusCode,
    reply: &HeaderMap,
    said: &Directives,
    default_ttl_s: u64,
) -> Option<u64> {
    let may_guess = said.public
        || matches!(status.as_u16(), 200 | 203 | 204 | 300 | 301 | 308 | 404 | 405 | 410 | 414 | 501);
    let unchanged_for = between(reply, LAST_MODIFIED, DATE).unwrap_or(0);
    (may_guess && !fields::has_member(reply, &PRAGMA, "no-cache"))
        .then_some((unchanged_for / 10).min(MAX_HEURISTIC_S).max(default_ttl_s))
}

fn between(reply: &HeaderMap, from: HeaderName, to: HeaderName) -> Option<u64> {
    Some(fields::date(reply, to)?.duration_since(fields::date(reply, from)?).ok()?.as_secs())
}

/// Of a list of ages the first counts (RFC 9111, section 5.1). A malformed or repeated header means stale.
fn initial_age(reply: &HeaderMap) -> u64 {
    let first = || fields::number(fields::members(fields::single(reply, AGE)?.as_bytes()).next()?);
    if reply.contains_key(AGE) { first().unwrap_or(1 << 31) } else { 0 }
}
