use std::collections::BTreeSet;
use std::net::SocketAddr;

use larkspur_base::{Config, Counters, Events, InputCursor, Roster, Tuning};
use larkspur_credentials::{EdgeKeys, IntakeKeys, MacKey, ServerId};
use larkspur_frame::signature::Signer;
use larkspur_types::Time;

use crate::exchange::Nonce;
use crate::outbox::Outbox;

/// What every part of a node is lent: who the node is, and where its output goes. It holds no protocol state.
pub struct Context {
    config: Config,
    /// The servers whose keys are refused, by the table that this intake has in force.
    pub revoked: BTreeSet<ServerId>,
    pub rng: fastrand::Rng,
    pub outbox: Outbox,
    pub counters: Counters,
    pub events: Events,
    pub input: InputCursor,
}

impl Context {
    pub fn new(config: Config) -> Self {
        Self {
            rng: fastrand::Rng::with_seed(config.incarnation),
            outbox: Outbox::new(config.address).proving_with(config.credentials.intake().cloned()),
            counters: Counters::default(),
            events: Events::new(config.incarnation),
            input: InputCursor::default(),
            revoked: BTreeSet::new(),
            config,
        }
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn tuning(&self) -> &Tuning {
        &self.config.tuning
    }

    pub fn address(&self) -> SocketAddr {
        self.config.address
    }

    pub fn incarnation(&self) -> u64 {
        self.config.incarnation
    }

    /// `None` on an intake. A server's keys can be replaced while it runs.
    pub fn edge_keys(&self) -> Option<&EdgeKeys> {
        self.config.credentials.server()
    }

    pub fn set_edge_keys(&mut self, keys: EdgeKeys) {
        self.config.credentials = larkspur_credentials::Credentials::Server(keys);
    }

    /// Lets a server follow an intake that has named its own address in a grant. An intake never calls this, since it
    /// judges each peer's [`LastAddress`](crate::LastAddress) by the roster's address.
    pub fn move_intake(&mut self, index: u8, address: SocketAddr) {
        self.config.intakes[usize::from(index)] = address;
    }

    pub fn roster(&self) -> &Roster {
        &self.config.roster
    }

    /// Returns the indexes whose addresses it has set.
    pub fn follow_roster(&mut self, roster: Roster) -> Vec<u8> {
        self.config.follow(roster)
    }

    pub fn intake_keys(&self) -> Option<&IntakeKeys> {
        self.config.credentials.intake()
    }

    pub fn signer(&self) -> Signer<'_> {
        Signer { network: self.outbox.network.0, credentials: &self.config.credentials }
    }

    /// For a caller that signs frames as it sends them.
    pub fn signer_and_outbox(&mut self) -> (Signer<'_>, &mut Outbox) {
        (Signer { network: self.outbox.network.0, credentials: &self.config.credentials }, &mut self.outbox)
    }

    /// The key that this intake shares with a server, unless the server is revoked.
    pub fn key_of(&self, server: ServerId) -> Option<MacKey> {
        let keys = self.intake_keys().filter(|_| !self.revoked.contains(&server))?;
        Some(keys.enrol(server).key)
    }

    pub fn nonce(&self, now: Time) -> Nonce {
        Nonce { incarnation: self.incarnation(), sent: now }
    }

    /// Whether this process can have made the nonce by now.
    pub fn has_sent(&self, now: Time, nonce: Nonce) -> bool {
        nonce.incarnation == self.incarnation() && nonce.sent <= now
    }
}
