//! Whom an intake waits for. It reports no progress that a leaseholder has not made, which makes receipts true.

use std::hash::Hash;

use larkspur_types::Time;
use larkspur_types::position::{Position, Progress};
use rustc_hash::FxHashMap;

struct Leaseholder {
    progress: Progress,
    /// Its lease began before this time, on the intake's clock.
    began_by: Time,
    /// The latest date that it was granted, on its own clock.
    date: Time,
    /// When it last asked.
    heard: Time,
}

/// Everyone who may be serving on a lease that rests on this intake.
pub(crate) struct Leaseholders<Name> {
    holders: FxHashMap<Name, Leaseholder>,
    /// What all leaseholders have applied. It need not fall for a new one, whose grant demands it.
    reported: Progress,
}

impl<Name: Hash + Eq> Leaseholders<Name> {
    pub fn new(intakes: usize) -> Self {
        Self { holders: FxHashMap::default(), reported: Progress::zero(intakes) }
    }

    pub fn count(&self) -> usize {
        self.holders.len()
    }

    pub fn holds(&self, name: &Name) -> bool {
        self.holders.contains_key(name)
    }

    pub fn reported(&self) -> &Progress {
        &self.reported
    }

    /// Starts or renews a lease.
    pub fn enrol(&mut self, name: Name, began_by: Time, date: Time) {
        let newcomer = || Leaseholder { progress: Progress::default(), began_by, date, heard: began_by };
        let holder = self.holders.entry(name).or_insert_with(newcomer);
        holder.began_by = holder.began_by.max(began_by);
        holder.date = holder.date.max(date);
    }

    pub fn record(&mut self, name: &Name, progress: &Progress) {
        if let Some(holder) = self.holders.get_mut(name) {
            holder.progress.raise_to(progress);
        }
    }

    /// Takes an ask. A holder whose lease is `dated` later than any that it was granted here has it from elsewhere, and
    /// will never take one of those.
    pub fn hear(&mut self, name: &Name, came: Time, progress: &Progress, dated: Time) {
        let Some(holder) = self.holders.get_mut(name) else { return };
        holder.progress.raise_to(progress);
        holder.heard = came;
        if holder.date < dated {
            self.holders.remove(name);
        }
    }

    pub fn forget_positions(&mut self) {
        self.holders.values_mut().for_each(|holder| holder.progress.positions.fill(Position(0)));
    }

    /// Drops the leaseholders whose leases began before `horizon`.
    pub fn expire(&mut self, horizon: Time) {
        self.holders.retain(|_, holder| holder.began_by >= horizon);
    }

    /// What this intake, which has come as far as `own`, and all its leaseholders have applied. Then the same of those
    /// that it has heard `since` then, if there are any.
    pub fn progress(&mut self, own: Progress, since: Time) -> (Progress, Option<Progress>) {
        let (mut all, mut in_touch) = (own.clone(), None);
        for holder in self.holders.values() {
            match holder.heard >= since {
                true => in_touch.get_or_insert_with(|| own.clone()).lower_to(&holder.progress),
                false => all.lower_to(&holder.progress),
            }
        }
        in_touch.iter().for_each(|in_touch| all.lower_to(in_touch));
        self.reported.raise_to(&all);
        (self.reported.clone(), in_touch)
    }
}
