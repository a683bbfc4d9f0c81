//! Decides which fetches a waiting reader may share, and whether it may have their replies.

use std::time::Duration;

use larkspur_types::Time;

use crate::{Fetch, Gate, Stamp};

/// After this many waits that gave it nothing, a reader fetches alone.
const MAX_WAITS: u8 = 4;

/// A read that waits for an origin, and the rules for which fetches it may share.
///
/// A reader gets a reply only if no purge overtook it, or if its fetch began after the reader arrived. A reader that
/// arrived while the cache was unconfirmed always needs such a later fetch. If it joins only what [`Self::may_join`]
/// allows, it is served by its second reply at the latest, however often the page is purged.
#[derive(Clone, Copy, Debug)]
pub struct WaitingReader {
    /// Fetches with this number or a higher one began after the reader arrived. Numbers, unlike times, never tie.
    first_later_fetch: u64,
    /// What was left of the lease when the reader arrived.
    confirmed_for: Duration,
    has_retried: bool,
    /// When the reader arrived, or its last fetch began. A finished fetch is of use only if it began later.
    since: Time,
    waits_left: u8,
    has_gathered: bool,
}

/// How far the newest fetch of a page has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchState {
    InFlight,
    Answered,
}

/// What a reader does when no copy can serve it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReaderStep {
    /// Wait for the newest fetch, and [`WaitingReader::offer`] its reply.
    Join,
    /// Wait this long for others to gather, and start over.
    Gather(Duration),
    /// Begin a fetch, which becomes the page's newest.
    Lead,
    /// Begin a fetch that no other reader joins.
    FetchAlone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Deliver,
    /// Start over with the same [`WaitingReader`]: use a copy that may be served, join a fetch, or begin one.
    FetchAgain,
}

impl Gate {
    /// Starts a read that no copy could serve. `now` is read after the request arrived.
    pub fn reader(&self, now: Time) -> WaitingReader {
        WaitingReader {
            first_later_fetch: self.next_fetch(),
            confirmed_for: self.confirmed_for(now),
            has_retried: false,
            since: now,
            waits_left: MAX_WAITS,
            has_gathered: false,
        }
    }
}

impl WaitingReader {
    /// Decides what the reader does next. `newest` is the page's newest shared fetch. If that fetch's leader was
    /// unconfirmed, the cache goes on offering it after it has ended, for [`Fetch::gather_for`].
    pub fn next_step(&mut self, now: Time, newest: Option<(&Fetch, FetchState)>) -> ReaderStep {
        if self.waits_left == 0 {
            return ReaderStep::FetchAlone;
        }
        if let Some((fetch, state)) = newest {
            if (state == FetchState::InFlight || fetch.began() > self.since) && self.may_join(fetch) {
                self.waits_left -= 1;
                (self.since, self.has_gathered) = (self.since.max(fetch.began()), false);
                return ReaderStep::Join;
            }
            if !self.has_gathered && !self.is_confirmed_for(fetch) {
                self.has_gathered = true;
                return ReaderStep::Gather(fetch.gather_for(now));
            }
        }
        self.since = now;
        ReaderStep::Lead
    }

    /// Has the reader fetch alone from now on, as when the page's replies turn out not to be shareable.
    pub fn stop_joining(&mut self) {
        self.waits_left = 0;
    }

    /// Whether to wait for another reader's fetch. If not, begin a new one.
    pub fn may_join(&self, fetch: &Fetch) -> bool {
        if self.has_retried {
            return self.came_before(&fetch.stamp);
        }
        self.may_have(&fetch.stamp)
    }

    /// Whether the cache was confirmed when the reader arrived, under the bound of what is being fetched.
    pub fn is_confirmed_for(&self, fetch: &Fetch) -> bool {
        fetch.stamp.is_confirmed_by(self.confirmed_for)
    }

    /// Decides on the reply to a fetch that this reader began or joined, just before its first byte is sent.
    pub fn offer(&mut self, reply: &Stamp) -> Delivery {
        if self.may_have(reply) || self.has_retried && self.came_before(reply) {
            return Delivery::Deliver;
        }
        self.has_retried = true;
        Delivery::FetchAgain
    }

    fn came_before(&self, stamp: &Stamp) -> bool {
        stamp.fetch_number >= self.first_later_fetch
    }

    /// Whether a reply is recent enough for this reader. One who came unconfirmed needs a later fetch.
    pub fn may_have(&self, stamp: &Stamp) -> bool {
        (stamp.is_confirmed_by(self.confirmed_for) || self.came_before(stamp)) && stamp.may_store()
    }
}
