//! Keys whose copies have a staleness bound below everyone's, or may be served stale.

use std::time::Duration;

use larkspur_types::{Fingerprint, LEAST_STALENESS_BOUND, STALENESS_BOUND, Time};
use rustc_hash::FxHashMap;

use crate::grace::GraceCap;
use crate::rule::shortening;

#[derive(Default)]
pub(crate) struct PublisherBounds {
    /// For copies with such a key, a confirmation lapses this much early.
    shortenings: FxHashMap<Fingerprint, Duration>,
    pub caps: FxHashMap<Fingerprint, GraceCap>,
    /// Bounds that wait for a confirmation, each with the time at which it was set.
    waiting: FxHashMap<Fingerprint, (Time, Duration)>,
}

impl PublisherBounds {
    pub fn set(&mut self, key: Fingerprint, bound: Duration, now: Time) {
        self.shortenings.insert(key, shortening(LEAST_STALENESS_BOUND));
        self.waiting.insert(key, (now, bound));
    }

    pub fn confirm(&mut self, as_of: Time, latest_purge: Time) {
        for (key, (_, bound)) in self.waiting.extract_if(|_, (set_at, _)| *set_at < as_of) {
            match self.caps.get(&key).filter(|cap| !cap.is_off()) {
                Some(cap) => cap.confirm(as_of.max(latest_purge)),
                None => _ = self.caps.remove(&key),
            }
            if bound < STALENESS_BOUND {
                self.shortenings.insert(key, shortening(bound));
            } else {
                self.shortenings.remove(&key);
            }
        }
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
    }

    /// How much sooner a confirmation lapses for a copy with these keys.
    pub fn shortening(&self, keys: &[Fingerprint]) -> Duration {
        keys.iter().filter_map(|key| self.shortenings.get(key)).max().copied().unwrap_or_default()
    }
}
