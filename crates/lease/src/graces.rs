//! Decides when no cache can serve a purged copy even as a stale fallback, for a publisher that has chosen those.
//!
//! Once a purge is done, each cache has applied it or its lease has ended, and counts its grace from no later. So the grace
//! is over when the purge has been done for as long. For a hard purge it is also over when a majority of intakes has
//! *released* it: it is done, and every holder of an origin lease that may still fall back has applied it.
//! The same goes for a version of the table.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_base::timing::{LEASE_RENEWAL_INTERVAL, ORIGIN_STEP};
use larkspur_types::position::{Positions, Progress};
use larkspur_types::{Time, grace_wait, lease_wait};
use larkspur_wire::{BUCKETS_S, Buckets};

use crate::peer_clocks::PeerClocks;
use crate::receipts::Terms;

/// A wait ends late by at most one part in this many, since older samples are kept further apart.
const AGE_RESOLUTION: u32 = 128;

#[derive(Default)]
struct AgedProgress {
    at: Time,
    /// What a peer's clock had shown of its age at the last count.
    age: Duration,
    saved: Positions,
    done: Progress,
}

#[derive(Default)]
pub struct Graces {
    /// The oldest first.
    samples: VecDeque<AgedProgress>,
    counted: Time,
    /// For each bucket, what a majority of intakes has released.
    pub released: Buckets,
    /// For each bucket, what other intakes have seen to be done for that long. So a new process need not wait again.
    pub outwaited: Buckets,
}

impl Graces {
    pub fn tick(&mut self, now: Time, saved: Positions, done: &Progress, clocks: &PeerClocks) {
        let is_due = |last: &AgedProgress| {
            now - last.at >= LEASE_RENEWAL_INTERVAL && (&last.saved, &last.done) != (&saved, done)
        };
        if self.samples.back().is_none_or(is_due) {
            self.samples.push_back(AgedProgress { at: now, age: Duration::ZERO, saved, done: done.clone() });
        }
        // Peers' clocks are remembered for little longer.
        if now - self.counted >= ORIGIN_STEP {
            for sample in &mut self.samples {
                sample.age += clocks.shown_since(now, sample.at.max(self.counted));
            }
            self.counted = now;
            self.thin_out();
        }
    }

    fn thin_out(&mut self) {
        let longest = grace_wait(BUCKETS_S[BUCKETS_S.len() - 1]);
        let mut samples = std::mem::take(&mut self.samples).into_iter().peekable();
        while let Some(sample) = samples.next() {
            let older = self.samples.back().map_or(longest, |older| older.age.min(longest));
            if samples.peek().is_none_or(|next| next.age + next.age / AGE_RESOLUTION <= older) {
                self.samples.push_back(sample);
            }
        }
    }

    fn older_than(&self, now: Time, age: Duration, clocks: &PeerClocks) -> Option<&AgedProgress> {
        let is_older = |it: &AgedProgress| it.age + clocks.shown_since(now, it.at.max(self.counted)) > age;
        self.samples.get(self.samples.partition_point(is_older).checked_sub(1)?).filter(|it| is_older(it))
    }

    /// What has been done for longer than this grace.
    pub(crate) fn outwaited(&self, now: Time, seconds: u32, clocks: &PeerClocks) -> Progress {
        let mut outwaited = on_bucket(&self.outwaited, seconds);
        self.older_than(now, grace_wait(seconds), clocks).inspect(|sample| outwaited.raise_to(&sample.done));
        outwaited
    }

    /// How far a grace of these seconds is over. `bound` is the publisher's own, and counts only for what is done under it.
    pub fn over(
        &self,
        now: Time,
        seconds: u32,
        bound: Option<Terms>,
        is_soft: bool,
        clocks: &PeerClocks,
    ) -> Progress {
        let (mut over, released) = (self.outwaited(now, seconds, clocks), on_bucket(&self.released, seconds));
        over.table = over.table.max(released.table);
        if !is_soft {
            over.raise_to(&released);
        }
        if let Some(terms) = bound.filter(|terms| terms.since <= over.table) {
            let wait = lease_wait(terms.bound) + grace_wait(seconds);
            self.older_than(now, wait, clocks).inspect(|sample| over.positions.raise_to(&sample.saved));
        }
        over
    }

    /// How far a grace is over that this version of the table has ended. `None` once no cache can go by it.
    pub fn former(&self, now: Time, version: u64, seconds: u32, clocks: &PeerClocks) -> Option<Positions> {
        // A server that has a hard purge but not the version may hold the page as its former owner's.
        let over = self.over(now, seconds, None, true, clocks);
        (over.table < version).then_some(over.positions)
    }
}

fn on_bucket(buckets: &Buckets, seconds: u32) -> Progress {
    BUCKETS_S
        .iter()
        .position(|&bucket| seconds <= bucket)
        .map(|bucket| buckets[bucket].clone())
        .unwrap_or_default()
}
