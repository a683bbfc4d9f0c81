use std::sync::Arc;
use std::time::Duration;

use larkspur_types::{Fingerprint, Time};

use crate::index::Mark;
use crate::recent::Page;
use crate::{Gate, Stamp};

/// The least time between two fetches of a page, while the cache is unconfirmed or the origin fails. Readers
/// gather for the next, so a hot page costs its origin 20 requests a second, however fast that answers.
pub const GATHER: Duration = Duration::from_millis(50);

/// An origin request in flight. Until it is finished or dropped, the gate remembers every purge for it.
pub struct Fetch {
    /// Carries only the keys known before the reply.
    pub(crate) stamp: Stamp,
}

impl Gate {
    /// Call it before the origin request is sent, with the keys known so far: those of the URL.
    pub fn begin_fetch(&self, now: Time, keys: impl IntoIterator<Item = Fingerprint>) -> Fetch {
        let marks = self.acquire(keys.into_iter().collect());
        Fetch::new(self.clone(), now, self.enter_fetch(now), marks)
    }
}

impl Fetch {
    fn new(gate: Gate, began: Time, fetch_number: u64, marks: Box<[Arc<Mark>]>) -> Self {
        Self {
            stamp: Stamp {
                gate,
                began,
                body_began: began,
                at_origin: began,
                is_weakly_validated: false,
                fetch_number,
                marks,
                void: false,
            },
        }
    }

    pub fn began(&self) -> Time {
        self.stamp.began
    }

    /// How long readers are to gather before the page's next fetch.
    pub fn gather_for(&self, now: Time) -> Duration {
        self.began() + GATHER - now
    }

    /// Call it once, when the reply's headers have come, with all the tags that the copy will carry.
    /// For a 304, `renewed` is the copy that it refers to. Purges that come later show in the stamp.
    pub fn finish(&self, tags: impl IntoIterator<Item = Fingerprint>, renewed: Option<&Stamp>) -> Stamp {
        let Stamp { ref gate, began, fetch_number, .. } = self.stamp;
        // Index first: each purge is then either in the pages taken below, or finds its mark.
        let marks = gate.acquire(self.stamp.keys().chain(tags).collect());
        let has_tags = marks.len() > self.stamp.marks.len();
        let pages = {
            let mut state = gate.lock();
            let pages = if has_tags { state.recent.since(began) } else { Some(Vec::new()) };
            let was_in_flight = state.end_fetch(began, fetch_number);
            pages.filter(|_| was_in_flight)
        };
        let (body_began, at_origin) = renewed.map_or((began, began), |old| (old.body_began, old.at_origin));
        let mut stamp = Stamp {
            gate: gate.clone(),
            began,
            body_began,
            at_origin,
            is_weakly_validated: false,
            fetch_number,
            marks,
            void: false,
        };
        // A 304 may drop the very tag that was purged, and must not bring a dead body back.
        let old_copy_overtaken = renewed.is_some_and(|old| {
            old.is_dead() || old.marks.iter().any(|mark| began < mark.purged.soft_before())
        });
        stamp.void = pages.is_none() || old_copy_overtaken;
        replay(&pages.unwrap_or_default(), &stamp);
        stamp
    }
}

/// Records the purges that came before the stamp's keys were indexed.
fn replay(pages: &[Arc<Page>], stamp: &Stamp) {
    // Nearly every purge is for something else, and one look in this table turns it away.
    const BUCKETS: usize = 1024;
    let bucket = |key: Fingerprint| (key.to_bits() >> 1) as usize % BUCKETS;
    let mut may_match = [false; BUCKETS];
    stamp.keys().for_each(|key| may_match[bucket(key)] = true);

    for (issued_by, purges) in pages.iter().flat_map(|page| page.frames_since(stamp.began)) {
        for &purge in purges.iter().filter(|purge| may_match[bucket(purge.fingerprint())]) {
            if let Ok(found) = stamp.marks.binary_search_by_key(&purge.fingerprint(), |mark| mark.key) {
                stamp.marks[found].purged.record(purge, issued_by);
            }
        }
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.stamp.gate.lock().end_fetch(self.stamp.began, self.stamp.fetch_number);
    }
}
