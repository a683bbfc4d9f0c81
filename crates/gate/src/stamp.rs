use std::sync::Arc;
use std::time::Duration;

use larkspur_types::{Fingerprint, Time};

use crate::Gate;
use crate::index::Mark;
use crate::rule::{self, Fetched, Verdict};

/// Kept beside a copy: when its origin request began, and its keys. Dropping it unindexes them.
pub struct Stamp {
    pub(crate) gate: Gate,
    pub(crate) began: Time,
    /// When the request that brought the body began, which a 304 does not change. Hard purges go by
    /// it, so that a validator which missed a change cannot save a copy from one that arrives late.
    pub(crate) body_began: Time,
    /// See [`Fetched::at_origin`].
    pub(crate) at_origin: Time,
    /// Soft purges go by `body_began` too.
    pub(crate) is_weakly_validated: bool,
    pub(crate) fetch_number: u64,
    /// In order of key.
    pub(crate) marks: Box<[Arc<Mark>]>,
    /// Set when the reply was lost for a reason that the marks do not show.
    pub(crate) void: bool,
}

impl Stamp {
    /// Call it on every read, with a time taken after the request arrived. It takes no lock.
    #[inline]
    pub fn check(&self, now: Time) -> Verdict {
        // Read first: a confirmation vouches only for the marks written before it.
        let confirmed = self.is_confirmed_by(self.gate.confirmed_for(now));
        self.purges().given(confirmed)
    }

    /// False once any purge, soft ones too, has overtaken the reply.
    pub fn may_store(&self) -> bool {
        self.purges() == Verdict::Serve
    }

    /// False if `held` came from a later fetch, whose reply overtook this one.
    pub fn may_replace(&self, held: &Stamp) -> bool {
        held.began <= self.began
    }

    /// Whether the copy can never be used again, so that its memory can be freed.
    pub fn is_dead(&self) -> bool {
        self.purges() == Verdict::Refetch
    }

    /// Call it after a 304 to a validator that can miss a change, such as a date. That answers no soft purge.
    pub fn mark_weakly_validated(&mut self) {
        self.is_weakly_validated = true;
    }

    /// Call it for a body that a shield has had for up to `age`.
    pub fn mark_second_hand(&mut self, age: Duration) {
        self.at_origin = self.body_began - age;
    }

    /// No later than the origin was asked for the body.
    pub fn at_origin(&self) -> Time {
        self.at_origin
    }

    pub fn began(&self) -> Time {
        self.began
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = Fingerprint> {
        self.marks.iter().map(|mark| mark.key)
    }

    pub fn carries(&self, key: Fingerprint) -> bool {
        self.marks.binary_search_by_key(&key, |mark| mark.key).is_ok()
    }

    /// The memory that its keys take in the gate, if no other copy shares them.
    pub fn bytes(&self) -> usize {
        // A mark, its place in a table that is half empty, and the pointer here.
        const KEY_BYTES: usize = 48 + 40 + 8;
        self.marks.len() * KEY_BYTES
    }

    /// Whether a confirmation with this much left covers the copy. Call it before reading the purges,
    /// since a bound rises only once a newer confirmation's purges are in.
    #[inline]
    pub(crate) fn is_confirmed_by(&self, left: Duration) -> bool {
        rule::covers(left, self.marks.iter().map(|mark| mark.shortening()))
    }

    fn purges(&self) -> Verdict {
        if self.void || self.gate.is_invalidated(self.fetch_number) {
            return Verdict::Refetch;
        }
        let validated = if self.is_weakly_validated { self.body_began } else { self.began };
        let copy = Fetched { at_origin: self.at_origin, body_began: self.body_began, validated };
        let keys = self.marks.iter().map(|mark| &mark.purged).chain([self.gate.everything()]);
        rule::judge(copy, self.gate.late_until(), keys)
    }
}

impl Drop for Stamp {
    fn drop(&mut self) {
        self.gate.release(std::mem::take(&mut self.marks));
    }
}
