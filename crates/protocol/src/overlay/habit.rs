//! Remembers a stream's usual parent while a fault cuts or lengthens its route.
//!
//! If every city keeps that subscription, the tree outlasts a split and carries the first frames after it.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::Time;

use super::routes::Choice;
use crate::feed::THROUGH_A_SPLIT;

/// As a split begins, cities try each other's stale routes in turn. None of those lasts this long.
const SETTLED: Duration = Duration::from_secs(1);
/// A route that is this much slower than the usual one is a detour.
const DETOUR_US: u32 = 20_000;

struct Usual {
    parent: SocketAddr,
    cost_us: u32,
    last_used: Time,
}

#[derive(Default)]
pub(super) struct Habit {
    usual: Option<Usual>,
    /// The first parent, and since when.
    present: (Option<SocketAddr>, Time),
}

impl Habit {
    /// Returns the usual parent, if there is only a detour or no route at all.
    pub fn revise(&mut self, now: Time, choice: &Choice) -> Option<SocketAddr> {
        let parent = choice.parents.first().copied();
        if self.present.0 != parent {
            self.present = (parent, now);
        }
        let cost_us = choice.route.as_ref().map_or(u32::MAX, |route| route.cost_us);
        self.usual.take_if(|usual| now - usual.last_used > THROUGH_A_SPLIT);
        if let Some(usual) =
            self.usual.as_ref().filter(|usual| cost_us.saturating_sub(usual.cost_us) > DETOUR_US)
        {
            return Some(usual.parent);
        }
        if let Some(parent) = parent.filter(|_| now - self.present.1 >= SETTLED) {
            self.usual = Some(Usual { parent, cost_us, last_used: now });
        }
        None
    }
}
