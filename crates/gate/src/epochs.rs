//! Which stamps a gate can judge, and the time that it judges them in.
//!
//! A gate that is rebuilt from a checkpoint begins a new epoch, and its time goes on from where the checkpoint ended. A
//! copy of an earlier epoch counts as no newer than that epoch's checkpoint, and every purge that is applied afterwards
//! counts as later.
//!
//! An epoch also shows which checkpoint it grew from. So one that ended before any checkpoint named it, as on a full
//! disk, counts as part of its parent after that checkpoint.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use larkspur_types::Time;

/// A copy outlives this many reboots.
const ANCESTORS: usize = 64;

#[repr(C)]
pub struct GateEpochs {
    /// The present epoch. At least half its bits are random, so gates rebuilt from one checkpoint never share an epoch.
    epoch: AtomicU64,
    /// The gate's time less the machine's, modulo 2^64.
    offset: AtomicU64,
    /// The epoch that inherited `ancestors`. Once another epoch begins, their copies are dead too.
    heir: AtomicU64,
    /// Newest first: an epoch, and when its checkpoint began.
    ancestors: [[AtomicU64; 2]; ANCESTORS],
}

/// A random number that is never zero. The standard library seeds this hasher from the kernel.
pub fn random() -> u64 {
    RandomState::new().hash_one(0).max(1)
}

/// The high half of each epoch that grows from the checkpoint which `parent` began at `until`. Stamps store it.
#[inline]
fn family(parent: u64, until: Time) -> u64 {
    (parent ^ until.as_nanos()).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
}

impl GateEpochs {
    #[inline]
    pub fn epoch(&self) -> u64 {
        self.epoch.load(SeqCst)
    }

    /// Kills every copy and every fetch in flight.
    pub fn begin_epoch(&self) {
        self.epoch.store(random(), SeqCst);
    }

    /// The gate's time at a reading of the machine's clock from since the gate was made.
    #[inline]
    pub fn time(&self, reading: Time) -> Time {
        Time::from_nanos(reading.as_nanos().saturating_add_signed(self.offset.load(Relaxed) as i64))
    }

    /// The same for a purge, which may be from before the gate was made. No clock spans a reboot, so such a purge
    /// counts as later than every copy from an earlier boot.
    #[inline]
    pub fn purge_time(&self, reading: Time) -> Time {
        self.time(reading).max(Time::from_nanos(self.ancestors[0][1].load(Relaxed)))
    }

    /// The inverse of [`Self::time`]. A time from an earlier epoch gives zero, since the gate's clock stood still in
    /// between.
    pub fn reading(&self, time: Time) -> Time {
        let reading = time.as_nanos().saturating_sub_signed(self.offset.load(Relaxed) as i64);
        Time::from_nanos(if time.as_nanos() <= self.ancestors[0][1].load(Relaxed) { 0 } else { reading })
    }

    fn ancestors(&self, epoch: u64) -> impl Iterator<Item = (u64, Time)> {
        let alive = if self.heir.load(Relaxed) == epoch { &self.ancestors[..] } else { &[] };
        let read =
            |[epoch, until]: &[AtomicU64; 2]| (epoch.load(Relaxed), Time::from_nanos(until.load(Relaxed)));
        alive.iter().map(read).take_while(|&(epoch, _)| epoch != 0)
    }

    /// The latest time that a stamp of this epoch may claim. `None` if its copy is dead.
    #[inline]
    pub fn end_of(&self, epoch: u64) -> Option<Time> {
        let present = self.epoch();
        // The newest come first, so an epoch that has a checkpoint is found before its parent.
        let is_match = |&(known, until): &(u64, Time)| known == epoch || family(known, until) == epoch >> 32;
        let earlier = || self.ancestors(present).find(is_match).map(|(_, until)| until);
        if epoch == present { Some(Time::NEVER) } else { earlier() }
    }

    /// The ancestors of a gate that is rebuilt from a checkpoint which begins at this reading.
    pub fn to_inherit(&self, reading: Time) -> Vec<(u64, Time)> {
        let epoch = self.epoch();
        [(epoch, self.time(reading))].into_iter().chain(self.ancestors(epoch)).collect()
    }

    /// For a gate that no cache has yet. Its time is `now` at this reading.
    pub fn inherit(&self, ancestors: &[(u64, Time)], now: Time, reading: Time) {
        for (words, &(epoch, until)) in self.ancestors.iter().zip(ancestors) {
            words[0].store(epoch, Relaxed);
            words[1].store(until.as_nanos(), Relaxed);
        }
        if let Some(&(parent, until)) = ancestors.first() {
            self.epoch.store((family(parent, until) << 32 | random() >> 32).max(1), SeqCst);
        }
        self.heir.store(self.epoch(), Relaxed);
        self.offset.store(now.as_nanos().wrapping_sub(reading.as_nanos()), Relaxed);
    }
}
