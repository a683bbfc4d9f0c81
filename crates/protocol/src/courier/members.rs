//! The edges that one courier works for. A grant rides on the next poll, so a round wakes each of them once.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use larkspur_types::Time;

use crate::timing::{LEASE_HURRIED_FOR, LEASE_OVERDUE_AFTER};
use crate::wire::{Confirmation, Handout, SignedAsk, SignedGrant};

/// Of members, and of asks that wait. Further ones are dropped, and their edges turn elsewhere.
pub(super) const MAX_CARRIED: usize = 1 << 16;

struct Member {
    address: SocketAddr,
    /// When its last ask came, and whether that answered a poll. One that asks unbidden is in a hurry.
    heard: Time,
    is_polled: bool,
    /// It answered the last round, and has yet to answer this one.
    is_awaited: bool,
    /// It is kept until the member answers, since the poll may be lost.
    grant: Option<(Arc<Confirmation>, SignedGrant)>,
}

impl Member {
    fn handout(&self, is_poll: bool) -> (SocketAddr, Handout) {
        let grant = self
            .grant
            .as_ref()
            .map(|(confirmation, signed)| (Confirmation::clone(confirmation), signed.clone()));
        (self.address, Handout { grant, is_poll })
    }
}

#[derive(Default)]
pub(super) struct Members {
    /// By incarnation.
    all: BTreeMap<u64, Member>,
    round_began: Time,
}

impl Members {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn hear(&mut self, now: Time, address: SocketAddr, signed: &SignedAsk, is_polled: bool) {
        let incarnation = signed.ask.nonce.incarnation;
        if signed.is_goodbye() {
            self.all.remove(&incarnation);
        } else if self.all.len() < MAX_CARRIED {
            self.all.insert(
                incarnation,
                Member { address, heard: now, is_polled, is_awaited: false, grant: None },
            );
        }
    }

    pub fn begin_round(&mut self, now: Time) -> Vec<(SocketAddr, Handout)> {
        let last_round = std::mem::replace(&mut self.round_began, now);
        // A grant may still be on its way to one that is no longer polled.
        self.all.retain(|_, member| now - member.heard < LEASE_HURRIED_FOR);
        let mut polls = Vec::new();
        for member in self.all.values_mut() {
            member.is_awaited = member.is_polled && member.heard >= last_round;
            if now - member.heard < LEASE_OVERDUE_AFTER {
                polls.push(member.handout(true));
            }
        }
        polls
    }

    pub fn poll_again(&self) -> Vec<(SocketAddr, Handout)> {
        self.all.values().filter(|member| member.is_awaited).map(|member| member.handout(true)).collect()
    }

    /// Returns the grants of those who are in a hurry.
    pub fn hear_grants(
        &mut self,
        confirmation: Confirmation,
        grants: Vec<SignedGrant>,
    ) -> Vec<(SocketAddr, Handout)> {
        let (confirmation, mut hurried) = (Arc::new(confirmation), Vec::new());
        for signed in grants {
            let Some(member) = self.all.get_mut(&signed.grant.answers.incarnation) else { continue };
            member.grant = Some((confirmation.clone(), signed));
            if !member.is_polled {
                hurried.push(member.handout(false));
                member.grant = None;
            }
        }
        hurried
    }
}
