//! The servers that one courier works for. A grant rides on the next poll, so a round costs each of them one exchange.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use larkspur_base::timing::{LEASE_HURRIED_FOR, LEASE_OVERDUE_AFTER, LEASE_RENEWAL_INTERVAL, TICK};
use larkspur_types::Time;
use larkspur_wire::{Alias, CarriedGrant, Confirmation, CourierReply, CourierRequest, Poll, RollCall};

/// Of members, and of asks that wait. Further ones are dropped, and their servers turn elsewhere.
pub(super) const MAX_CARRIED: usize = 1 << 12;

struct SquadMember {
    address: SocketAddr,
    /// When its last ask came.
    heard: Time,
    /// When its last grant came, unless it has since asked unbidden.
    granted: Time,
    /// It has yet to answer this round.
    is_awaited: bool,
    /// The one that waits for the next round, and the one that goes with each poll of this round.
    next_grant: Option<(Arc<Confirmation>, CarriedGrant)>,
    grant: Option<(Arc<Confirmation>, CarriedGrant)>,
    /// Some intake does not know its alias.
    is_stranger: bool,
}

impl SquadMember {
    fn reply(&self, now: Time, poll: Poll) -> (SocketAddr, CourierReply) {
        let grant = self.grant.as_ref().map(|(it, grant)| (Confirmation::clone(it), grant.clone()));
        let was_heard = now - self.heard <= LEASE_RENEWAL_INTERVAL + TICK;
        (
            self.address,
            CourierReply { grant, poll: Some(Poll { was_heard, is_stranger: self.is_stranger, ..poll }) },
        )
    }
}

#[derive(Default)]
pub(super) struct Members {
    all: BTreeMap<Alias, SquadMember>,
}

impl Members {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_any_awaited(&self) -> bool {
        self.all.values().any(|member| member.is_awaited)
    }

    /// Whether a server at another address has lately asked through this one.
    pub fn has_others(&self, now: Time, own: SocketAddr) -> bool {
        self.all.values().any(|member| member.address != own && now - member.heard < LEASE_OVERDUE_AFTER)
    }

    /// An ask `is_current` if it answers this round's poll.
    pub fn hear(
        &mut self,
        now: Time,
        address: SocketAddr,
        CourierRequest { ask, is_polled }: &CourierRequest,
        is_current: bool,
    ) {
        if ask.is_goodbye() {
            self.all.remove(&ask.alias());
        } else if self.all.len() < MAX_CARRIED {
            let member = self.all.entry(ask.alias()).or_insert(SquadMember {
                address,
                heard: now,
                granted: Time::ZERO,
                is_awaited: false,
                next_grant: None,
                grant: None,
                is_stranger: false,
            });
            (member.address, member.heard) = (address, now);
            member.is_stranger &= !ask.has_about();
            if is_current {
                (member.is_awaited, member.grant) = (false, None);
            } else if !is_polled {
                member.granted = Time::ZERO;
            }
        }
    }

    pub fn begin_round(&mut self, now: Time, call: &RollCall, moves: u8) -> Vec<(SocketAddr, CourierReply)> {
        // A grant may still be on its way to one that is no longer polled.
        self.all.retain(|_, member| now - member.heard < LEASE_HURRIED_FOR);
        let mut polls = Vec::new();
        for member in self.all.values_mut() {
            member.is_awaited = now - member.heard < LEASE_OVERDUE_AFTER;
            member.grant = member.next_grant.take().or(member.grant.take());
            if member.is_awaited {
                polls.push(member.reply(now, Poll::new(call, moves, false)));
            }
        }
        polls
    }

    pub fn poll_again(&self, now: Time, call: &RollCall, moves: u8) -> Vec<(SocketAddr, CourierReply)> {
        let awaited = self.all.values().filter(|member| member.is_awaited);
        awaited.map(|member| member.reply(now, Poll::new(call, moves, true))).collect()
    }

    /// Returns the grants that are too late to wait for a poll, and the courier's `own`, which costs no datagram.
    pub fn hear_grants(
        &mut self,
        now: Time,
        own: SocketAddr,
        confirmation: Confirmation,
        grants: Vec<CarriedGrant>,
    ) -> Vec<(SocketAddr, CourierReply)> {
        let (confirmation, mut hurried) = (Arc::new(confirmation), Vec::new());
        for grant in grants {
            let Some(member) = self.all.get_mut(&grant.alias()) else { continue };
            let is_late = now - std::mem::replace(&mut member.granted, now) > LEASE_OVERDUE_AFTER;
            if is_late || member.address == own {
                // Only this grant may make it answer polls, however long that has taken.
                member.heard = now;
                let grant = Some((Confirmation::clone(&confirmation), grant.clone()));
                hurried.push((member.address, CourierReply { grant, poll: None }));
            }
            member.next_grant = Some((confirmation.clone(), grant));
        }
        hurried
    }

    pub fn hear_stranger(&mut self, alias: Alias) {
        if let Some(member) = self.all.get_mut(&alias) {
            member.is_stranger = true;
        }
    }
}
