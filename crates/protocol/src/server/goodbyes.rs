//! The goodbyes that a server owes: for its predecessors, for a name that it had, and in the end for itself.
//!
//! Invariant: none is said until the cache's origin lease has been replaced, and no lease is adopted under one that was.

use std::collections::BTreeSet;

use larkspur_base::Voters;
use larkspur_base::timing::{GOODBYE_RETRY, GOODBYE_TIMEOUT, SLOW_GOODBYE_RETRY};
use larkspur_credentials::Mac;
use larkspur_types::Time;
use larkspur_wire::{Goodbye, LeaseholderId};

struct SaidGoodbye {
    goodbye: Goodbye,
    heard_by: BTreeSet<u8>,
}

#[derive(Default)]
pub(super) struct Goodbyes {
    owed: Vec<Goodbye>,
    said: Vec<SaidGoodbye>,
    hurries_until: Time,
    next_send: Time,
}

fn covers(goodbye: &Goodbye, (server, incarnation): LeaseholderId) -> bool {
    goodbye.server == server && goodbye.incarnations.contains(&incarnation)
}

impl Goodbyes {
    pub fn owe(&mut self, goodbye: Goodbye) {
        self.owed.push(goodbye);
    }

    /// For a name that has come back before its goodbye was said.
    pub fn cancel(&mut self, id: LeaseholderId) {
        self.owed.retain(|goodbye| !covers(goodbye, id));
    }

    /// Whether it owes some, and the process will get no further lease to replace the cache's.
    pub fn awaits_no_lease(&self, own: LeaseholderId) -> bool {
        self.owed.iter().any(|goodbye| covers(goodbye, own) || self.has_said(own))
    }

    /// The cache goes by no earlier origin lease from now on.
    pub fn say_all(&mut self, now: Time) {
        for goodbye in self.owed.drain(..) {
            self.said.push(SaidGoodbye { goodbye, heard_by: BTreeSet::new() });
            (self.next_send, self.hurries_until) = (now, now + GOODBYE_TIMEOUT);
        }
    }

    pub fn has_said(&self, id: LeaseholderId) -> bool {
        self.said.iter().any(|it| covers(&it.goodbye, id))
    }

    pub fn hear_answer(&mut self, intake: u8, mac: Mac) {
        self.said.iter_mut().filter(|it| it.goodbye.mac == mac).for_each(|it| _ = it.heard_by.insert(intake));
    }

    /// A majority includes an intake that has noted the lease, and the rest learn from that one.
    pub fn unheard(&self, voters: Voters) -> impl Iterator<Item = &Goodbye> {
        self.said.iter().filter(move |it| !voters.are_most(it.heard_by.iter().copied())).map(|it| &it.goodbye)
    }

    pub fn take_due(&mut self, now: Time, voters: Voters) -> Vec<Goodbye> {
        if now < self.next_send {
            return Vec::new();
        }
        self.next_send = now + if now < self.hurries_until { GOODBYE_RETRY } else { SLOW_GOODBYE_RETRY };
        self.unheard(voters).cloned().collect()
    }
}
