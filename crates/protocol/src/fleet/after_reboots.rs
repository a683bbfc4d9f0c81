//! What an intake that may have lost its table must know of its servers: who has been heard, and who has a copy.

use std::net::SocketAddr;

use larkspur_base::timing::SERVER_FORGOTTEN_AFTER;
use larkspur_credentials::ServerId;
use larkspur_types::Time;
use larkspur_wire::{BEGAN_BLANK, HAS_COPIES, LeaseholderId};

use super::{Fleet, KeptServer, KnownServer};

impl KeptServer {
    /// Its process, unless it had stopped or long been silent when it was kept.
    pub(crate) fn if_listed(&self) -> Option<LeaseholderId> {
        let word = &self.last_word;
        (!self.has_agent_stopped && word.silence <= SERVER_FORGOTTEN_AFTER)
            .then_some((word.server, word.nonce.incarnation))
    }
}

impl Fleet {
    /// Whether the server is heard, as that very process or as one that began with its memory. Any other has nothing to show.
    pub fn hears_memory_of(&self, now: Time, (server, incarnation): LeaseholderId) -> bool {
        self.last_process(server).is_some_and(|it| {
            it.is_live(now) && (it.about.health & BEGAN_BLANK == 0 || it.nonce.incarnation == incarnation)
        })
    }

    pub fn has_spread(&self, now: Time, version: u64) -> bool {
        let live = || self.listed().filter(|(_, it)| it.is_live(now));
        2 * live().filter(|(_, it)| it.progress.table >= version).count() >= live().count()
    }

    pub fn with_version(&self, now: Time, version: u64) -> impl Iterator<Item = ServerId> {
        let has_it = move |it: &KnownServer| it.is_live(now) && it.progress.table >= version;
        self.listed().filter(move |(_, it)| has_it(it)).map(|(&server, _)| server)
    }

    pub fn with_copies(&self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let has_copies = move |it: &&KnownServer| it.is_live(now) && it.about.health & HAS_COPIES != 0;
        self.listed().map(|(_, server)| server).filter(has_copies).map(|server| server.about.address)
    }
}
