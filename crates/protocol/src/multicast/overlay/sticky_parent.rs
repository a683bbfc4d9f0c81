//! Remembers a stream's usual parent while a fault cuts or lengthens its route.
//!
//! If every city keeps that subscription, the tree outlasts a split and carries the first frames after it.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::routes::Choice;
use crate::timing::{PARENT_STICKS_AFTER, TREE_OUTLASTS_SPLIT_FOR};

/// A route that is this much slower than the usual one is a detour.
const DETOUR_US: u32 = 20_000;

struct Usual {
    parent: SocketAddr,
    cost_us: u32,
    last_used: Time,
}

#[derive(Default)]
pub(super) struct StickyParent {
    usual: Option<Usual>,
    /// The first parent, and since when.
    present: (Option<SocketAddr>, Time),
}

impl StickyParent {
    /// Returns the usual parent, if there is only a detour or no route at all.
    pub fn revise(&mut self, now: Time, choice: &Choice) -> Option<SocketAddr> {
        let parent = choice.parents.first().copied();
        if self.present.0 != parent {
            self.present = (parent, now);
        }
        let cost_us = choice.route.as_ref().map_or(u32::MAX, |route| route.cost_us);
        self.usual.take_if(|usual| now - usual.last_used > TREE_OUTLASTS_SPLIT_FOR);
        if let Some(usual) =
            self.usual.as_ref().filter(|usual| cost_us.saturating_sub(usual.cost_us) > DETOUR_US)
        {
            return Some(usual.parent);
        }
        if let Some(parent) = parent.filter(|_| now - self.present.1 >= PARENT_STICKS_AFTER) {
            self.usual = Some(Usual { parent, cost_us, last_used: now });
        }
        None
    }
}
