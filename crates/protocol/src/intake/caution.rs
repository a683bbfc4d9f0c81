//! Extra care before an epoch opens, for when more disks are bad than the quorum's rules allow for.

use std::time::Duration;

use larkspur_purge::Time;
use larkspur_purge::sabotage::Sabotage;

use super::framer::Framer;
use super::quorum::{IN_TOUCH, Quorum};
use crate::streams::Stream;

const MENDING_LULL: Duration = Duration::from_secs(2);

pub(super) struct Caution {
    /// With nothing on record an intake listens first: edges may remember a network whose disks are all lost.
    first_epoch_from: Time,
    /// A sum of everyone's prefixes of this intake's stream, and until when it may yet rise.
    mended: u64,
    mending_until: Time,
}

impl Caution {
    pub fn new(now: Time) -> Self {
        Self { first_epoch_from: now + IN_TOUCH / 2, mended: u64::MAX, mending_until: now }
    }

    /// Damage in different places on many disks shortens every prefix. A new epoch would skip what lies
    /// beyond, so while a gap shows, it waits as long as the intakes are still mending each other.
    pub fn allows_opening(&mut self, now: Time, (index, own): (u8, &Stream), quorum: &Quorum) -> bool {
        let has_gap = own.held.highest() > own.held.prefix();
        if has_gap {
            let theirs = quorum.in_touch(now).map(|report| report.synced[usize::from(index)].0);
            let mended = theirs.fold(own.held.prefix().0, u64::wrapping_add);
            if std::mem::replace(&mut self.mended, mended) != mended {
                self.mending_until = now + MENDING_LULL;
            }
        }
        (!has_gap || now >= self.mending_until) && (quorum.epoch() > 1 || now >= self.first_epoch_from)
    }
}

/// Gives up an epoch that only the gossip remembers as used. Edges would drop its frames as duplicates.
pub(super) fn avoid_forgotten_epoch(now: Time, own: &Stream, framer: Option<&Framer>, quorum: &mut Quorum) {
    let heard = own.clock.reading();
    let is_anothers = match framer {
        None => heard.epoch >= quorum.epoch(),
        Some(framer) => heard > framer.clock(now + IN_TOUCH),
    };
    if is_anothers && !Sabotage::ReuseFrameNumbers.is_active() {
        quorum.give_way(heard.epoch);
    }
}
