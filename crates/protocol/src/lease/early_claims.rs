//! An edge beside an intake may have a frame a moment before the intake does, which then cannot check the claim to it.
//! Receipts would wait a round for the next ask, so the claim is kept until the frame has come.

use larkspur_types::Time;
use rustc_hash::FxHashMap;

use super::Asker;
use crate::position::Progress;
use crate::streams::Streams;
use crate::timing::LEASE_RENEWAL_INTERVAL;
use crate::wire::{Claims, LeaseAsk};

struct Claimed {
    proven: Progress,
    claims: Claims,
}

impl Claimed {
    /// The progress that is known to be true, and whether that is all that was claimed.
    fn credit(&self, streams: &Streams) -> (Progress, bool) {
        let mut progress = self.proven.clone();
        streams.credit(&mut progress.positions, &self.claims);
        let rises =
            progress.positions.iter().zip(self.proven.positions.iter()).map(|(after, before)| after > before);
        let is_whole = rises.zip(&self.claims).all(|(has_risen, claim)| has_risen || claim.is_none());
        (progress, is_whole)
    }
}

/// Each with when it came.
#[derive(Default)]
pub(crate) struct EarlyClaims(FxHashMap<Asker, (Time, Claimed)>);

impl EarlyClaims {
    /// As much of an authentic ask's progress as is known to be true.
    pub fn credit(&mut self, now: Time, asker: Asker, ask: &LeaseAsk, streams: &Streams) -> Progress {
        let claimed = Claimed { proven: ask.progress.clone(), claims: ask.claims.clone() };
        let (progress, is_whole) = claimed.credit(streams);
        if !is_whole {
            self.0.insert(asker, (now, claimed));
        }
        progress
    }

    /// Passes on the progress that has since been shown to be true.
    pub fn review(&mut self, now: Time, streams: &Streams, mut record: impl FnMut(Asker, &Progress)) {
        self.0.retain(|&asker, (came, claimed)| {
            let (progress, is_whole) = claimed.credit(streams);
            record(asker, &progress);
            !is_whole && now - *came < LEASE_RENEWAL_INTERVAL
        });
    }
}
