//! Decides when to claim an epoch. A claim is safe at any time, but it ousts the process that holds the index.
//!
//! So a process claims only on its peers' word that the index is free, like a pre-vote in Raft. Silence is no such
//! word, and neither is anything on its own disk, which may be a copy of the holder's.

use std::time::Duration;

use larkspur_base::timing::{INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER};
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;

use crate::quorum::{Phase, Quorum};

#[derive(Clone, Copy)]
struct Word {
    is_held_elsewhere: bool,
    heard: Time,
}

#[derive(Default)]
pub(super) struct Claimer {
    /// What each peer last said of this index.
    words: [Option<Word>; MAX_INTAKES],
    /// Until its claim is lost.
    has_claimed: bool,
    quiet_until: Time,
    held_elsewhere_since: Option<Time>,
    held_elsewhere_for: Duration,
}

impl Claimer {
    pub fn hear(&mut self, now: Time, peer: u8, is_held_elsewhere: bool) {
        self.words[usize::from(peer)] = Some(Word { is_held_elsewhere, heard: now });
    }

    pub fn is_held_elsewhere(&self) -> bool {
        self.held_elsewhere_since.is_some()
    }

    /// For longer than a holder that has only just died would seem to be there.
    pub fn is_replaced(&self) -> bool {
        self.held_elsewhere_for > INTAKE_DOWN_AFTER
    }

    pub fn tick(&mut self, now: Time, quorum: &mut Quorum, rng: &mut fastrand::Rng) {
        if quorum.phase() != Phase::Superseded {
            return;
        }
        // Two processes that have spoiled each other's claims must not try again together.
        if std::mem::take(&mut self.has_claimed) {
            self.quiet_until = now + INTAKE_UNHEARD_AFTER.mul_f32(rng.f32());
            self.words.fill(None);
        }
        let words = || {
            let words = (0..).zip(self.words).filter_map(|(peer, word)| Some((peer, word?)));
            words.filter(|(_, word)| now - word.heard < INTAKE_UNHEARD_AFTER)
        };
        let is_held = words().any(|(_, word)| word.is_held_elsewhere);
        let is_free = !is_held && quorum.makes_majority(words().map(|(peer, _)| peer));
        self.held_elsewhere_since = is_held.then(|| self.held_elsewhere_since.unwrap_or(now));
        self.held_elsewhere_for = now - self.held_elsewhere_since.unwrap_or(now);
        if is_free && self.quiet_until <= now {
            quorum.claim_next_epoch();
            self.has_claimed = true;
        }
    }
}
