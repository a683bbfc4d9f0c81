//! A server beside an intake may have a frame a moment before the intake does, which then cannot check its mark.
//! Receipts would wait a round for the next ask, so the mark is kept until the frame has come.

use larkspur_base::timing::LEASE_OVERDUE_AFTER;
use larkspur_streams::Streams;
use larkspur_types::Time;
use larkspur_types::position::Progress;
use larkspur_wire::AppliedMark;

use crate::granter::ServerProcess;

/// Further marks wait for their servers' next asks.
const MAX_KEPT: usize = 1024;

struct Claimed {
    came: Time,
    mark: AppliedMark,
    askers: Vec<ServerProcess>,
}

#[derive(Default)]
pub struct EarlyClaims(Vec<Claimed>);

impl EarlyClaims {
    /// Takes a mark from authentic asks.
    pub fn keep(&mut self, now: Time, mark: &AppliedMark, askers: Vec<ServerProcess>) {
        if self.0.len() < MAX_KEPT && !askers.is_empty() {
            self.0.push(Claimed { came: now, mark: mark.clone(), askers });
        }
    }

    /// Passes on the progress that has since been shown to be true.
    pub fn review(&mut self, now: Time, streams: &Streams, mut record: impl FnMut(ServerProcess, &Progress)) {
        self.0.retain(|Claimed { came, mark, askers }| {
            let mut progress = Progress::zero(streams.count());
            let waits = streams.credit(&mut progress.positions, mark) && now - *came < LEASE_OVERDUE_AFTER;
            if !waits {
                askers.iter().for_each(|&asker| record(asker, &progress));
            }
            waits
        });
    }
}
