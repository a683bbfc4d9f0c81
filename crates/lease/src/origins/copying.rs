//! An intake that has started, or whose voters have changed, copies the others' holders before it releases a version.

use std::collections::BTreeMap;

use larkspur_base::Voters;
use larkspur_base::timing::ORIGIN_FETCH_RETRY;
use larkspur_credentials::ServerId;
use larkspur_types::Time;
use larkspur_wire::{HOLDERS_IN_A_MESSAGE, Knowledge, LeaseholderId, OriginTopic, Recall};

use super::holders::Holders;

/// The IDs are cut into lanes by their top bits, and the lanes are fetched side by side.
const LANE_BITS: u32 = 4;

fn lane((server, _): LeaseholderId) -> u64 {
    server.0 >> (u64::BITS - LANE_BITS)
}

pub(super) fn page(holders: &Holders, pass: u64, first: LeaseholderId) -> OriginTopic {
    let mut rest = holders.from(first).take_while(|holder| lane(holder.id) == lane(first));
    let holders = rest.by_ref().take(HOLDERS_IN_A_MESSAGE).collect();
    OriginTopic::Page { pass, first, holders, next: rest.next().map(|holder| holder.id) }
}

/// One reading of all of another intake's holders.
struct Pass {
    number: u64,
    /// That intake's incarnation and knowledge, which must not change meanwhile.
    source: (u64, Knowledge),
    /// Where each unfinished lane goes on, and when to ask for that.
    lanes: BTreeMap<LeaseholderId, Time>,
}

#[derive(Default)]
pub(super) struct Copying {
    passes: BTreeMap<u8, Pass>,
}

impl Copying {
    /// Begins a pass, unless there is one that is as good.
    pub fn meet(&mut self, index: u8, source: (u64, Knowledge), rng: &mut fastrand::Rng) {
        let is_final = |pass: &Pass| {
            pass.lanes.is_empty()
                && pass.source.1.recall == Recall::Intact
                && pass.source.1.complete_to >= source.1.complete_to
        };
        if !self.passes.get(&index).is_some_and(|pass| pass.source == source || is_final(pass)) {
            let start = |lane: u64| ((ServerId(lane << (u64::BITS - LANE_BITS)), 0), Time::ZERO);
            let lanes = (0..1 << LANE_BITS).map(start).collect();
            self.passes.insert(index, Pass { number: rng.u64(..), source, lanes });
        }
    }

    /// Returns whether the page was awaited. Call [`Self::meet`] for its sender first.
    pub fn take_page(
        &mut self,
        index: u8,
        number: u64,
        first: LeaseholderId,
        next: Option<LeaseholderId>,
    ) -> bool {
        let Some(pass) = self.passes.get_mut(&index).filter(|pass| pass.number == number) else {
            return false;
        };
        let was_awaited = pass.lanes.remove(&first).is_some();
        pass.lanes.extend(next.filter(|_| was_awaited).map(|next| (next, Time::ZERO)));
        was_awaited
    }

    /// The fetches that are due, and whom to send them to.
    pub fn take_fetches(&mut self, now: Time) -> Vec<(u8, OriginTopic)> {
        let mut fetches = Vec::new();
        for (&index, pass) in &mut self.passes {
            for (&first, due) in pass.lanes.iter_mut().filter(|(_, due)| **due <= now) {
                *due = now + ORIGIN_FETCH_RETRY;
                fetches.push((index, OriginTopic::Fetch { pass: pass.number, first }));
            }
        }
        fetches
    }

    pub fn has_read(&self, index: u8) -> bool {
        self.passes.get(&index).is_some_and(|pass| pass.lanes.is_empty())
    }

    /// Whether it has read a majority that knew every lease.
    pub fn has_read_most(&self, voters: Voters) -> bool {
        let read = self.passes.iter().filter(|(_, it)| it.lanes.is_empty() && it.source.1.is_whole(voters));
        voters.are_most(read.map(|(&index, _)| index))
    }

    /// Whether the finished passes and this intake's `own` knowledge include every lease that a majority has noted.
    pub fn suffices(&self, voters: Voters, own: (u8, Knowledge), trusts_files: bool) -> bool {
        let finished = self.passes.iter().filter(|(_, pass)| pass.lanes.is_empty());
        let read = finished.map(|(&index, pass)| (index, pass.source.1)).chain([own]);
        let read =
            Vec::from_iter(read.map(|(index, it)| (index, if trusts_files { it.trusted() } else { it })));
        Knowledge::suffices(voters, &read)
    }
}
