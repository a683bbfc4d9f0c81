use std::time::Duration;

use larkspur_types::Time;
use larkspur_types::sabotage::Sabotage;

use crate::{Fetch, Gate, Stamp};

/// A read that waits for an origin. One that joins only what [`Reader::may_join`] allows is served
/// by its second reply at the latest, however often the page is purged.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    /// Fetches with this number or a higher one began after the reader arrived. Numbers, unlike times, never tie.
    first_later_fetch: u64,
    /// What was left of the confirmation when it arrived.
    confirmed_for: Duration,
    has_retried: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Deliver,
    /// Start over with the same [`Reader`]: use a copy that may be served, join a fetch, or begin one.
    FetchAgain,
}

impl Gate {
    /// Starts a read that no copy could serve. `now` is read after the request arrived.
    pub fn reader(&self, now: Time) -> Reader {
        Reader {
            first_later_fetch: self.next_fetch(),
            confirmed_for: self.confirmed_for(now),
            has_retried: false,
        }
    }
}

impl Reader {
    /// Whether to wait for another reader's fetch. If not, begin a new one.
    pub fn may_join(&self, fetch: &Fetch) -> bool {
        if self.has_retried {
            return self.came_before(&fetch.stamp);
        }
        self.may_have(&fetch.stamp)
            || self.is_confirmed_for(fetch) && Sabotage::IgnoreFetchInFlight.is_active()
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

    fn may_have(&self, stamp: &Stamp) -> bool {
        (stamp.is_confirmed_by(self.confirmed_for) || self.came_before(stamp)) && stamp.may_store()
    }
}
