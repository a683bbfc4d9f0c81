//! Keeps an intake's log complete: decides what it lacks, whom to read that from, and what to give up.

use std::time::Duration;

use larkspur_purge::Time;

use super::quorum::{IN_TOUCH, Quorum};
use super::writer::Writer;
use crate::catch_up::ChunkKey;
use crate::node::Node;
use crate::overlay::Overlay;
use crate::repair::Source;
use crate::wire::{self, LogStanding};
use crate::{Frame, Positions, Read};

/// A supplier that completes no chunk for this long is passed over.
const STALLED: Duration = Duration::from_secs(2);
const LOG_SETTLES_AFTER: Duration = Duration::from_secs(20);
const MAX_DAMAGED_CHUNKS: usize = 1024;

pub(super) struct Supply {
    /// Frames that this intake lacks and that no peer keeps any longer.
    given_up: Positions,
    /// Chunks that the log could not supply, to be written again when a peer has.
    damaged: Vec<ChunkKey>,
    stalls: usize,
    settles: Time,
}

impl Supply {
    pub fn new(intakes: usize) -> Self {
        Self { given_up: Positions::zero(intakes), damaged: Vec::new(), stalls: 0, settles: Time::ZERO }
    }

    pub fn given_up(&self) -> &Positions {
        &self.given_up
    }

    pub fn standing(&self, now: Time) -> LogStanding {
        if now < self.settles { LogStanding::JustComplete } else { LogStanding::Settled }
    }

    pub fn handle_read(&mut self, now: Time, read: Read, frames: &[Frame], node: &mut Node) {
        let key = ChunkKey::after(read.stream, read.span.after);
        let is_whole = node.catch_up.handle_log_read(now, read, frames, &node.streams);
        if !is_whole && !self.damaged.contains(&key) && self.damaged.len() < MAX_DAMAGED_CHUNKS {
            self.damaged.push(key);
        }
    }

    pub fn tick(
        &mut self,
        now: Time,
        quorum: &Quorum,
        overlay: &Overlay,
        node: &mut Node,
        writer: &mut Writer,
    ) {
        let mut goal = quorum.synced().clone();
        quorum.in_touch(now).for_each(|report| goal.raise_to(&report.synced));
        node.backlog.set_goal(now, now, goal);
        node.review_backlog(now);
        if node.backlog.target().is_some() {
            self.settles = now + LOG_SETTLES_AFTER;
        }
        node.choose_supplier(now, self.best_supplier(now, quorum, overlay, node));

        // Gossip gets a moment first, since a peer may hold in memory what its log has dropped.
        let is_stuck = node.backlog.unreached_for(now) > IN_TOUCH;
        for (stream, &own) in quorum.synced().iter().enumerate() {
            let ahead = quorum.in_touch(now).filter(|report| report.synced[stream] > own);
            let discarded_by_all = ahead.map(|report| report.discarded[stream]).min();
            self.given_up[stream] =
                discarded_by_all.filter(|&discarded| is_stuck && discarded > own).unwrap_or_default();
        }

        self.damaged.retain(|&key| {
            let Some(chunk) = node.catch_up.cached(key) else { return true };
            wire::frames(&chunk.bytes, node.streams.count())
                .flatten()
                .for_each(|frame| writer.add(frame.owned()));
            false
        });
    }

    /// Prefers the nearest intake that has what this one lacks first, and moves on from one that stalls.
    fn best_supplier(
        &mut self,
        now: Time,
        quorum: &Quorum,
        overlay: &Overlay,
        node: &Node,
    ) -> Option<Source> {
        let own = node.streams.prefixes();
        let lacking =
            node.backlog.target().and_then(|goal| (0..own.len()).find(|&stream| own[stream] < goal[stream]));
        let able = quorum
            .in_touch(now)
            .filter(|report| lacking.is_none_or(|stream| report.synced[stream] > own[stream]));
        let mut direct: Vec<_> = able
            .filter_map(|report| {
                let (source, profile) = overlay.reach(now, overlay.intake_address(report.index))?;
                let standing_us = wire::supply_cost_us(profile.routes[usize::from(report.index)].iter());
                Some((standing_us.unwrap_or(u32::MAX), source))
            })
            .collect();
        direct.sort_by_key(|&(standing_us, source)| (standing_us, source.round_trip));
        let indirect = overlay.supplier(now, node.supplier.map(|supplier| supplier.address));
        let choices: Vec<Source> = direct.into_iter().map(|(_, source)| source).chain(indirect).collect();
        match node.catch_up.stalled_for(now) {
            Duration::ZERO if lacking.is_none() => self.stalls = 0,
            stalled if stalled > STALLED => self.stalls += 1,
            _ => {}
        }
        choices.get(self.stalls % choices.len().max(1)).copied()
    }
}
