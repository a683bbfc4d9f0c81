//! How many servers observe. Nothing bars their caches, so one counts from its word until it is heard to enforce, or is
//! retired. Each intake's count goes with its reports, on which `done` rests, so no receipt is older than the counts.

use std::collections::BTreeMap;

use larkspur_base::timing::SERVER_SILENT_AFTER;
use larkspur_credentials::ServerId;
use larkspur_types::Time;
use rustc_hash::FxHashSet;

#[derive(Default)]
pub(crate) struct Observers {
    /// On the list or off it.
    known: FxHashSet<ServerId>,
    /// Each other intake's latest count, and when that came.
    others: BTreeMap<u8, (u32, Time)>,
}

impl Observers {
    /// Returns whether that is news.
    pub(super) fn note(&mut self, server: ServerId, observes: bool) -> bool {
        if observes { self.known.insert(server) } else { self.known.remove(&server) }
    }

    pub(super) fn retain(&mut self, is_known: impl FnMut(&ServerId) -> bool) {
        self.known.retain(is_known);
    }

    pub fn known(&self) -> u32 {
        self.known.len() as u32
    }

    /// A silent intake's count lapses only while others are heard, since a purge that was done stays so.
    pub fn hear(&mut self, now: Time, intake: u8, count: u32) {
        self.others.insert(intake, (count, now));
        self.others.retain(|_, (_, heard)| now - *heard < SERVER_SILENT_AFTER);
    }

    /// The most that any intake knows of.
    pub fn most(&self) -> u32 {
        self.others.values().map(|&(count, _)| count).fold(self.known(), u32::max)
    }
}
