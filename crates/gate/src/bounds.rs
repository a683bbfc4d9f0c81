//! Keys whose copies have a staleness bound below everyone's.

use std::sync::Arc;
use std::time::Duration;

use larkspur_types::{Fingerprint, LEAST_STALENESS_BOUND, STALENESS_BOUND, Time};
use rustc_hash::FxHashMap;

use crate::index::Mark;
use crate::rule::shortening;

#[derive(Default)]
pub(crate) struct Bounds {
    /// Keeps each such key in the index while no copy carries it.
    marks: FxHashMap<Fingerprint, Arc<Mark>>,
    /// Bounds that wait for a confirmation, each with the time at which it was set.
    waiting: FxHashMap<Fingerprint, (Time, Duration)>,
}

impl Bounds {
    pub fn set(&mut self, key: Fingerprint, bound: Duration, now: Time, acquire: impl FnOnce() -> Arc<Mark>) {
        self.marks.entry(key).or_insert_with(acquire).shorten(shortening(LEAST_STALENESS_BOUND));
        self.waiting.insert(key, (now, bound));
    }

    /// Returns the marks to release.
    pub fn confirm(&mut self, as_of: Time) -> Vec<Arc<Mark>> {
        let mut needless = Vec::new();
        for (key, (_, bound)) in self.waiting.extract_if(|_, (set_at, _)| *set_at < as_of) {
            self.marks[&key].shorten(shortening(bound));
            if bound >= STALENESS_BOUND {
                needless.extend(self.marks.remove(&key));
            }
        }
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
        needless
    }
}
