//! How promptly a member is answered. Loss, jitter and a slow processor all show in that, at either end.
//!
//! A member's own fault sets it apart from the other members. To find the head's, a member that has missed an
//! answer asks a peer together with the head, and compares the two. A fault of the whole city shows in neither.

use std::net::SocketAddr;

use larkspur_types::Time;

use crate::timing::PROMPT_ANSWER;
use crate::wire::Score;

/// Chance alone makes a fifth of this difference in misses, at the worst rate of loss.
const LEAST_MARGIN: f32 = 1.0 / 3.0;
/// The weight of each ask in the averages.
const GAIN: f32 = 1.0 / 32.0;
const LOST: f32 = 1.0;
/// Chance loses many answers and delays few, so a late one is stronger evidence.
const LATE: f32 = 3.0;

/// A node that misses more is unfit, if its peers miss `usual`. Late answers make more noise than lost ones, so
/// the margin grows with them.
pub(super) fn most_misses(usual: Score) -> Score {
    Score(usual.0.saturating_add(usual.max(Score::new(LEAST_MARGIN)).0))
}

/// The newest ask to the head, and the one that went to a peer with it.
struct Trial {
    asked: Time,
    head: f32,
    peer: Option<(SocketAddr, f32)>,
}

#[derive(Default)]
pub(super) struct Health {
    trial: Option<Trial>,
    misses: f32,
    /// How many of those a peer did not miss.
    head_blame: f32,
}

impl Health {
    /// For a head that has failed its city, so that it is not given duties again at once.
    pub fn poor() -> Self {
        Self { misses: LATE, ..Self::default() }
    }

    pub fn misses(&self) -> Score {
        Score::new(self.misses)
    }

    pub fn blames_head(&self) -> bool {
        self.misses() > most_misses(Score::new(self.misses - self.head_blame))
    }

    pub fn has_just_missed(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.head > 0.0)
    }

    pub fn ask(&mut self, now: Time, peer: Option<SocketAddr>) {
        let next = Trial { asked: now, head: LOST, peer: peer.map(|peer| (peer, LOST)) };
        if let Some(Trial { head, peer, .. }) = self.trial.replace(next) {
            self.misses += GAIN * (head - self.misses);
            self.head_blame += GAIN * (head - peer.map_or(head, |(_, cost)| cost) - self.head_blame);
        }
    }

    pub fn hear(&mut self, now: Time, (from, asked): (SocketAddr, Time), is_from_head: bool) {
        let Some(trial) = self.trial.as_mut().filter(|trial| trial.asked == asked) else { return };
        let cost = if now - asked <= PROMPT_ANSWER { 0.0 } else { LATE };
        match &mut trial.peer {
            _ if is_from_head => trial.head = cost,
            Some((peer, peer_cost)) if *peer == from => *peer_cost = cost,
            _ => {}
        }
    }
}
