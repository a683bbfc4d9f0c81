//! Dates an origin request before it is sent, and checks its reply against the purges that overtook it.

use std::time::Duration;

use larkspur_types::{Fingerprint, Time};

use crate::recent::overtaking;
use crate::rule::{Fetched, Verdict};
use crate::stamp::no_slots;
use crate::{Gate, Stamp};

/// The least time between two fetches of a page, while the cache is unconfirmed. Readers
/// gather for the next, so a hot page costs its origin 20 requests a second, however fast that answers.
pub const GATHER: Duration = Duration::from_millis(50);

/// An origin request in flight. Until it is finished or dropped, the gate remembers every purge for it.
pub struct Fetch {
    /// Carries only the keys known before the reply.
    pub(crate) stamp: Stamp,
    /// The gate remembers each purge of this time or later.
    remembered_from: Time,
}

impl Gate {
    /// Call it before the origin request is sent, with the keys known so far: those of the URL.
    pub fn begin_fetch(&self, now: Time, keys: impl IntoIterator<Item = Fingerprint>) -> Fetch {
        let (epoch, began) = (self.tables().epochs().epoch(), self.tables().epochs().time(now));
        let fetch_number = self.enter_fetch(began);
        // `now` was read before the fetch was entered, so a purge that came in between may not be remembered.
        let remembered_from = began.max(self.latest_purge());
        let keys = self.acquire(keys.into_iter().collect(), remembered_from);
        let fetched = Fetched::at(began);
        let stamp = Stamp {
            gate: self.clone(),
            epoch,
            began: now,
            fetched,
            fetch_number,
            slots: no_slots(keys.len()),
            keys,
        };
        Fetch { stamp, remembered_from }
    }
}

impl Fetch {
    pub fn began(&self) -> Time {
        self.stamp.began
    }

    /// How long readers are to gather before the page's next fetch.
    pub fn gather_for(&self, now: Time) -> Duration {
        self.began() + GATHER - now
    }

    /// Makes the reply's stamp, which shows any purge that overtook the fetch or comes later.
    ///
    /// Call it once, when the reply's headers have come, with all the tags that the copy will carry. For a 304,
    /// `renewed` is the copy that it refers to.
    pub fn finish(&self, tags: impl IntoIterator<Item = Fingerprint>, renewed: Option<&Stamp>) -> Stamp {
        let Stamp { ref gate, epoch, fetch_number, fetched: Fetched { body_began: began, .. }, .. } =
            self.stamp;
        // Index first: each purge is then either in the pages taken below, or finds its key.
        let keys = gate.acquire(self.stamp.keys().chain(tags).collect(), self.remembered_from);
        gate.tables().close_runs(&keys);
        let has_tags = keys.len() > self.stamp.keys.len();
        let pages = {
            let mut state = gate.lock();
            let pages = if has_tags { state.recent.since(began) } else { Some(Vec::new()) };
            let was_in_flight = state.end_fetch(began, fetch_number);
            pages.filter(|_| was_in_flight)
        };
        for (purge, (drop_by, heard_by)) in overtaking(pages.as_deref().unwrap_or_default(), began, &keys) {
            gate.tables().record_if_indexed(&[purge], drop_by, heard_by);
        }
        let revalidated = |old: &Stamp| Fetched { validated: began, ..old.fetched };
        // A 304 may drop the very tag that was purged, and must not bring a dead body back.
        let is_void =
            pages.is_none() || renewed.is_some_and(|old| old.judge(revalidated(old)) != Verdict::Serve);
        Stamp {
            gate: gate.clone(),
            epoch: if is_void { 0 } else { epoch },
            began: self.stamp.began,
            fetched: renewed.map_or(self.stamp.fetched, revalidated),
            fetch_number,
            slots: no_slots(keys.len()),
            keys,
        }
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.stamp.gate.lock().end_fetch(self.stamp.fetched.body_began, self.stamp.fetch_number);
    }
}
