//! Extra care before an epoch opens, for when more disks are bad than the quorum's rules allow for.

use larkspur_base::timing::{LOSS_AGREED_AFTER, MENDING_ENDS_AFTER};
use larkspur_streams::Stream;
use larkspur_types::Time;
use larkspur_types::position::{Position, Positions};

use crate::disk::Stored;
use crate::framer::Framer;
use crate::quorum::{Phase, Quorum};

/// An acknowledged frame was on a majority of disks. If it is on none now, every log in that majority lacks frames
/// that it once held. No intake recovers while a majority says so, because a new epoch or a confirmation would
/// pass over the frame. If the logs cannot mend each other, they give up. A damaged log marks what it held as
/// discarded, so that a server without it empties its cache. An empty or old disk cannot know what it held, so it sweeps.
pub(super) struct RecoveryGuard {
    own: usize,
    once_held: Positions,
    /// A sum of everyone's prefixes, and until when it may yet rise.
    mended: u64,
    mending_until: Time,
    /// When this process last gave frames up.
    gave_up: Option<Time>,
}

impl RecoveryGuard {
    pub fn new(now: Time, own: u8, stored: &Stored) -> Self {
        Self {
            own: own.into(),
            once_held: stored.once_held.clone(),
            mended: u64::MAX,
            mending_until: now,
            gave_up: None,
        }
    }

    fn is_damaged(&self, quorum: &Quorum) -> bool {
        !quorum.synced().covers(&self.once_held)
    }

    pub fn held_nothing(&self) -> bool {
        self.once_held.iter().all(|&position| position == Position(0))
    }

    pub fn has_given_up(&self) -> bool {
        self.gave_up.is_some()
    }

    /// A sweep makes up for frames only once a majority has saved it. Until then no peer may count this log as whole.
    pub fn lacks_frames(&self, quorum: &Quorum) -> bool {
        // An empty or old disk may have held any frame of its earlier epochs.
        let has_forgotten = quorum.is_outdated()
            && quorum.epoch() > 1
            && quorum.synced()[self.own].next() < Position::new(quorum.epoch(), 0);
        quorum.owes_sweep || quorum.phase() != Phase::Recovered && (has_forgotten || self.is_damaged(quorum))
    }

    pub fn allows_opening(&self, now: Time, quorum: &Quorum) -> bool {
        !self.would_pass_over_frames(quorum) && self.agrees_on_loss(now, quorum)
    }

    fn would_pass_over_frames(&self, quorum: &Quorum) -> bool {
        let is_damaged = self.is_damaged(quorum);
        quorum.majority_lacks_frames(self.lacks_frames(quorum), is_damaged)
            && (is_damaged || !quorum.owes_sweep)
    }

    /// Each log gives up what it once held, and some held more. A server that started from the lesser loss would
    /// have to empty its cache for the greater.
    fn agrees_on_loss(&self, now: Time, quorum: &Quorum) -> bool {
        self.gave_up.is_none_or(|at| {
            now - at >= LOSS_AGREED_AFTER
                && quorum.in_touch(now).all(|report| quorum.synced().covers(&report.discarded))
        })
    }

    /// How far to give each stream up, once everyone has answered and the logs have stopped mending each other.
    pub fn beyond_mending(&mut self, now: Time, quorum: &Quorum) -> Option<Positions> {
        let is_stuck =
            self.lacks_frames(quorum) && self.would_pass_over_frames(quorum) && quorum.has_enough_answers();
        let prefixes = quorum.in_touch(now).map(|report| &report.synced).chain([quorum.synced()]);
        let mended =
            prefixes.flat_map(|synced| synced.iter()).fold(0, |sum, prefix| prefix.0.wrapping_add(sum));
        // Once one log has given up, the wait is over for all, or each would restart the others' timers.
        let has_ended = quorum
            .in_touch(now)
            .any(|report| !report.recovered && !quorum.synced().covers(&report.discarded));
        if std::mem::replace(&mut self.mended, mended) != mended && !has_ended || !is_stuck {
            self.mending_until = now + MENDING_ENDS_AFTER;
        }
        let lost = |(&once, &held): (&Position, &Position)| if once > held { once } else { Position(0) };
        self.gave_up = (now >= self.mending_until).then_some(now).or(self.gave_up);
        (now >= self.mending_until)
            .then(|| self.once_held.iter().zip(quorum.synced().iter()).map(lost).collect())
    }
}

/// Gives up an epoch of which only servers still had a frame, as when every disk is an old copy.
/// Servers would drop its frames as duplicates.
pub(super) fn avoid_forgotten_epoch(own: &Stream, framer: Option<&Framer>, quorum: &mut Quorum) {
    let unused = framer.map_or(Position::new(quorum.epoch(), 0), Framer::next_position);
    let heard = own.held.highest();
    if heard >= unused {
        // Those servers may also take its own frames for duplicates, and no link shows that once it has copied theirs.
        quorum.owes_sweep |= framer.is_some() && quorum.phase() == Phase::Recovered;
        quorum.give_way(heard.epoch());
    }
}
