//! Keeps an intake's log complete: decides what it lacks, and what to give up.

use std::time::Duration;

use larkspur_base::timing::{INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER};
use larkspur_frame::Frame;
use larkspur_streams::Streams;
use larkspur_types::Time;
use larkspur_types::position::{Position, Positions};
use larkspur_wire::ChunkName;

use crate::quorum::Quorum;
use crate::writer::GroupCommit;

const MAX_DAMAGED_CHUNKS: usize = 1024;

/// A chunk that the log could not supply. It is written again once a peer has supplied it.
struct Damaged {
    name: ChunkName,
    /// The present run of failed reads.
    first_failed: Time,
    last_failed: Time,
    /// The stream's prefix when that run began. The extent of the damage is unknown, but ends there.
    held: Position,
}

pub(super) struct Backfill {
    /// Frames that this intake lacks and that no peer keeps any longer.
    given_up: Positions,
    damaged: Vec<Damaged>,
    /// Time enough for a reader to try every source. An unreadable chunk that is wanted for longer is given up.
    patience: Duration,
}

impl Backfill {
    pub fn new(intakes: usize) -> Self {
        Self {
            given_up: Positions::zero(intakes),
            damaged: Vec::new(),
            patience: INTAKE_DOWN_AFTER * intakes as u32,
        }
    }

    pub fn widen(&mut self, intakes: usize) {
        self.given_up.widen(intakes);
        self.patience = INTAKE_DOWN_AFTER * intakes as u32;
    }

    pub fn given_up(&self) -> &Positions {
        &self.given_up
    }

    pub fn give_up(&mut self, through: &Positions) {
        self.given_up.raise_to(through);
    }

    pub fn notice_damage(&mut self, now: Time, name: ChunkName, streams: &Streams) {
        let fresh = Damaged {
            name,
            first_failed: now,
            last_failed: now,
            held: streams.get(name.stream).held.prefix(),
        };
        let has_room = self.damaged.len() < MAX_DAMAGED_CHUNKS;
        match self.damaged.iter_mut().find(|damaged| damaged.name == name) {
            Some(known) if now - known.last_failed < self.patience => known.last_failed = now,
            Some(known) => *known = fresh,
            None if has_room => self.damaged.push(fresh),
            None => {}
        }
    }

    /// Gives up the frames that every peer that is ahead has dropped from its log.
    pub fn give_up_discarded(&mut self, now: Time, quorum: &Quorum, behind_for: Duration) {
        // One may still be in a peer's memory.
        let is_stuck = behind_for > INTAKE_UNHEARD_AFTER;
        for (stream, &own) in quorum.synced().iter().enumerate() {
            let ahead = quorum.in_touch(now).filter(|report| report.synced[stream] > own);
            let discarded_by_all = ahead.map(|report| report.discarded[stream]).min();
            self.given_up[stream] =
                discarded_by_all.filter(|&discarded| is_stuck && discarded > own).unwrap_or_default();
        }
    }

    /// Rewrites the damaged chunks that peers have supplied, and gives up those that none can. Otherwise a starting
    /// intake would wait for ever for frames that this one reports as synced and nobody can read.
    pub fn mend_damage(
        &mut self,
        now: Time,
        quorum: &Quorum,
        replacement: impl Fn(ChunkName) -> Option<Vec<Frame>>,
        writer: &mut GroupCommit,
    ) {
        let can_ask_around = quorum.makes_majority(quorum.in_touch(now).map(|report| report.index));
        self.damaged.retain_mut(|damaged| {
            if let Some(frames) = replacement(damaged.name) {
                frames.into_iter().for_each(|frame| writer.add(frame));
                return false;
            }
            if !can_ask_around {
                damaged.first_failed = now;
            }
            let stream = usize::from(damaged.name.stream);
            if damaged.last_failed - damaged.first_failed > self.patience {
                self.given_up[stream] = self.given_up[stream].max(damaged.held);
            }
            damaged.name.position > writer.discarded()[stream]
        });
    }
}

/// The part of what this log has dropped that no other can supply. Only a majority can tell.
pub(super) fn dropped_everywhere(now: Time, quorum: &Quorum, own: &Positions) -> Positions {
    let dropped = |(stream, &own): (usize, &Position)| {
        let reaching = quorum.in_touch(now).filter(|report| report.synced[stream] >= own);
        reaching.map(|report| report.discarded[stream]).fold(own, Position::min)
    };
    match quorum.has_majority(now) {
        true => own.iter().enumerate().map(dropped).collect(),
        false => Positions::zero(own.len()),
    }
}
