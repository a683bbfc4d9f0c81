//! Keys whose copies have a staleness bound below everyone's.

use std::sync::Arc;
use std::time::Duration;

use larkspur_types::{Fingerprint, LEAST_STALENESS_BOUND, STALENESS_BOUND, Time};
use rustc_hash::FxHashMap;

use crate::index::{Index, Mark};
use crate::rule::shortening;

#[derive(Default)]
pub(crate) struct Bounds {
    /// Keeps each such key in the index while no copy carries it.
    marks: FxHashMap<Fingerprint, Arc<Mark>>,
    /// Bounds that wait for a confirmation, each with the time at which it was set.
    waiting: FxHashMap<Fingerprint, (Time, Duration)>,
}

impl Bounds {
    pub fn set(&mut self, index: &mut Index, key: Fingerprint, bound: Duration, now: Time) {
        self.marks
            .entry(key)
            .or_insert_with(|| index.acquire(key))
            .shorten(shortening(LEAST_STALENESS_BOUND));
        self.waiting.insert(key, (now, bound));
    }

    pub fn confirm(&mut self, index: &mut Index, as_of: Time) {
        for (key, (_, bound)) in self.waiting.extract_if(|_, (set_at, _)| *set_at < as_of) {
            self.marks[&key].shorten(shortening(bound));
            if bound >= STALENESS_BOUND
                && let Some(mark) = self.marks.remove(&key)
            {
                index.release(mark);
            }
        }
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
    }
}
