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
use crate::{Frame, Position, Positions, Read};

/// A supplier that completes no chunk for this long is passed over.
const STALLED: Duration = Duration::from_secs(2);
const LOG_SETTLES_AFTER: Duration = Duration::from_secs(20);
const MAX_DAMAGED_CHUNKS: usize = 1024;

/// Time enough for a reader to try every supplier. An unreadable chunk that is wanted for longer is given up.
fn patience(node: &Node) -> Duration {
    STALLED * 3 / 2 * node.streams.count() as u32
}

/// A chunk that the log could not supply, to be written again when a peer has.
struct Damaged {
    key: ChunkKey,
    /// When the present run of failed reads began and was last added to.
    failed: (Time, Time),
    /// The stream's prefix when it began. The extent of the damage is unknown, but ends there.
    held: Position,
}

pub(super) struct Supply {
    /// Frames that this intake lacks and that no peer keeps any longer.
    given_up: Positions,
    damaged: Vec<Damaged>,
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

    pub fn give_up(&mut self, through: &Positions) {
        self.given_up.raise_to(through);
    }

    pub fn standing(&self, now: Time) -> LogStanding {
        if now < self.settles { LogStanding::JustComplete } else { LogStanding::Settled }
    }

    pub fn handle_read(&mut self, now: Time, read: Read, frames: &[Frame], node: &mut Node) {
        let key = ChunkKey::after(read.stream, read.span.after);
        let is_whole = node.catch_up.handle_log_read(now, read, frames, &node.streams);
        if is_whole {
            return;
        }
        let fresh = Damaged { key, failed: (now, now), held: node.streams.get(read.stream).held.prefix() };
        let has_room = self.damaged.len() < MAX_DAMAGED_CHUNKS;
        match self.damaged.iter_mut().find(|damaged| damaged.key == key) {
            Some(known) if now - known.failed.1 < patience(node) => known.failed.1 = now,
            Some(known) => *known = fresh,
            None if has_room => self.damaged.push(fresh),
            None => {}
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

        // Otherwise a starting intake would wait for frames that this one claims and nobody can read.
        let can_ask_around = quorum.in_touch(now).count() >= node.streams.count() / 2;
        self.damaged.retain_mut(|Damaged { key, failed: (first, last), held }| {
            let Some(chunk) = node.catch_up.cached(*key) else {
                if !can_ask_around {
                    *first = now;
                }
                let is_lost = *last - *first > patience(node);
                if is_lost {
                    self.given_up[usize::from(key.stream)] =
                        self.given_up[usize::from(key.stream)].max(*held);
                }
                return key.whole().after.next() > writer.discarded()[usize::from(key.stream)];
            };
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
