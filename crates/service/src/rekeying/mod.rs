//! Replaces the packet key when an edge is revoked, and keeps every other node's keys current.
//!
//! The key follows from the intake key and the table's list of revoked edges, so each intake works it out. Any other
//! node asks one for it: when that list changes, and whenever it goes unconfirmed, since it may have missed a change.
//! An edge also asks every few seconds, which is how it learns of [a new intake key](trade).
//! The key only keeps strangers out, so a node that is late with it loses time and never a right answer.

mod contacts;
mod messages;
mod schedule;
mod trade;
pub(crate) mod whereabouts;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_credentials::{Credentials, HeldKeys, IntakeKeys, Mac, MacKey, Secret, ServerId};
use larkspur_protocol::{Network, NetworkId, NodeStatus, SignedRoster, TableEntry};
use larkspur_publishers::{Publishers, RevokedEdges};
use larkspur_runtime::{Keyring, Machine, Protocol, Unsealed};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use self::contacts::{Contacts, in_turn};
use self::messages::{GOODBYE, KeyGrant, KeyRequest, RekeyMessage};
use self::schedule::{KeySchedule, Notice};
use self::trade::Trader;
use crate::memory::Memory;
use crate::node_keys::TradedKeys;
use crate::{LivePublishers, NodeKeys, SecretKey, random_u64};

/// How often a node looks whether it is confirmed.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// Each try goes to another intake, so it need not wait for a round trip.
const RETRY_INTERVAL: Duration = Duration::from_millis(150);
/// An intake of the largest fleet then answers a few hundred asks a second.
const ROUTINE_INTERVAL: Duration = Duration::from_secs(10);
/// Confirmations come several times as often.
const STARVED_AFTER_MS: u64 = 1500;
/// A member, and a feeder in each city of the longest way to an intake.
const MOST_HOPS: usize = 8;

/// The keys that a running node has. They change with its file, and at each revocation.
#[derive(Clone)]
pub struct KeysInForce {
    pub node: NodeKeys,
    /// The one that seals, and then the others that are accepted.
    pub packet_keys: Vec<Secret>,
    /// An intake has said so of this edge.
    pub is_revoked: bool,
}

impl KeysInForce {
    pub(crate) fn new(node: NodeKeys, packet_key: SecretKey) -> Self {
        Self { packet_keys: vec![packet_key.0], node, is_revoked: false }
    }

    /// A node with another fingerprint key would miss every purge. That goes into the datagrams' keys, so such a node
    /// hears nobody.
    pub(crate) fn keyring(&self) -> Keyring {
        let derive = |key| MacKey::new(key).derive("datagram key", &self.node.fingerprint_key.0);
        Keyring::new(&derive(&self.packet_keys[0]), self.packet_keys[1..].iter().map(derive))
    }

    /// Names the accepted packet keys without revealing them.
    pub fn packet_keys_id(&self) -> String {
        hex::encode(&larkspur_credentials::digest(&[&self.packet_keys.concat()])[..4])
    }
}

/// What a [`Rekeyer`] is made of, until the node runs.
pub(crate) struct RekeyerParts {
    pub address: SocketAddr,
    pub memory: Memory,
    pub configured_intakes: Vec<SocketAddr>,
    pub seeds: Vec<SocketAddr>,
    pub publishers: LivePublishers,
    pub keys: watch::Sender<KeysInForce>,
    pub inbox: mpsc::Receiver<Unsealed>,
    pub traded: mpsc::Sender<TradedKeys>,
}

pub(crate) struct Rekeyer<M: Machine> {
    parts: RekeyerParts,
    protocol: Protocol<M>,
    schedule: KeySchedule,
    /// The version of the table that the schedule follows from.
    version: u64,
    /// As of this node's own table.
    revoked: RevokedEdges,
    /// As of the table on an intake's disk at its start, which is not in force until it has recovered.
    stored_revoked: Option<RevokedEdges>,
    /// The version at which its own list was last seen to change. It asks until its keys are as new.
    wanted_version: u64,
    is_starved: bool,
    /// The name that an intake has called revoked. New keys may have come since.
    revoked_as: Option<ServerId>,
    contacts: Contacts,
    /// The newest that it has had, in this process or an earlier one.
    roster: Option<(NetworkId, SignedRoster)>,
    /// New after each grant, so that none counts twice.
    nonce: u64,
    unanswered: usize,
    /// When an edge next asks without cause.
    routine_due: Instant,
    trader: Trader,
}

impl<M: Machine> Rekeyer<M> {
    pub fn new(parts: RekeyerParts, protocol: Protocol<M>) -> Self {
        let schedule = KeySchedule::new(Instant::now(), parts.keys.borrow().packet_keys[0]);
        Self {
            version: parts.memory.version(),
            contacts: Contacts::new(&parts.configured_intakes, &parts.seeds, &parts.memory),
            roster: parts.memory.roster().map(|signed| (parts.memory.network(), signed.clone())),
            parts,
            protocol,
            schedule,
            revoked: RevokedEdges::default(),
            stored_revoked: None,
            wanted_version: 0,
            is_starved: true,
            revoked_as: None,
            nonce: random_u64(),
            unanswered: 0,
            routine_due: Instant::now() + ROUTINE_INTERVAL,
            trader: Trader::new(),
        }
    }

    pub async fn run(mut self, stored_table: Vec<TableEntry>) {
        self.read_stored(stored_table).await;
        let mut tables = self.parts.publishers.changes();
        let mut next_review = Instant::now();
        loop {
            let due = self.schedule.next_change(Instant::now()).map_or(next_review, |at| at.min(next_review));
            let is_review_due = tokio::select! {
                Some(unsealed) = self.parts.inbox.recv() => {
                    self.handle(&unsealed).await;
                    false
                }
                Ok(()) = tables.changed() => self.follow_table(),
                () = sleep_until(due) => due == next_review,
            };
            self.put_in_force().await;
            if is_review_due {
                next_review = Instant::now() + self.review().await;
            }
        }
    }

    /// The installer reports a table that cannot be read.
    async fn read_stored(&mut self, entries: Vec<TableEntry>) {
        let Credentials::Intake(keys) = self.credentials() else { return };
        let read = move || {
            let table = crate::apply_entries(Publishers::default(), &entries).ok()?;
            Some((table.version(), table.revoked_edges().clone()))
        };
        let Ok(Some((version, revoked))) = tokio::task::spawn_blocking(read).await else { return };
        // The memory file may be lost, or from just before a revocation, while the edges have this table's key.
        let key = keys.packet_key(&revoked.ids());
        if version > self.version && key != self.schedule.newest() {
            (self.schedule, self.version) = (KeySchedule::new(Instant::now(), key), version);
            self.put_in_force().await;
        }
        self.stored_revoked = Some(revoked).filter(|_| version > 0 && self.version > 0);
    }

    /// The list of a starting intake, whose recovery may wait for edges that it cannot hear without the key. It counts
    /// only if the newest key follows from it. An old disk then gives out an old key, and never one that bars the asker.
    fn stored_barred(&self) -> Option<&RevokedEdges> {
        let Credentials::Intake(keys) = self.credentials() else { return None };
        self.stored_revoked.as_ref().filter(|it| keys.packet_key(&it.ids()) == self.schedule.newest())
    }

    fn credentials(&self) -> Credentials {
        self.parts.keys.borrow().node.credentials.clone()
    }

    /// What it proves its asks with.
    fn own_key(&self) -> (Option<ServerId>, MacKey) {
        match self.credentials() {
            Credentials::Intake(keys) => (None, keys.shared().clone()),
            Credentials::Server(keys) => (Some(keys.id), keys.key),
        }
    }

    fn edge_keys(&self) -> Option<TradedKeys> {
        self.parts.keys.borrow().node.edge.clone()
    }

    fn table(&self) -> std::sync::Arc<Publishers> {
        self.parts.publishers.current().clone()
    }

    /// Returns whether there is a new key to ask for.
    fn follow_table(&mut self) -> bool {
        let table = self.table();
        let has_changed = *table.revoked_edges() != self.revoked;
        self.revoked = table.revoked_edges().clone();
        if let Credentials::Intake(keys) = self.credentials()
            && table.version() > self.version
        {
            // After a start, the others have been using the key all along.
            let notice = if self.version == 0 { Notice::immediate } else { Notice::early };
            self.schedule.extend(Instant::now(), &[notice(keys.packet_key(&self.revoked.ids()))]);
            self.version = table.version();
        }
        if has_changed {
            self.wanted_version = table.version();
        }
        has_changed
    }

    async fn put_in_force(&mut self) {
        let packet_keys = self.schedule.keys(Instant::now());
        let mut keys = self.parts.keys.borrow().clone();
        if keys.packet_keys == packet_keys {
            return;
        }
        keys.packet_keys = packet_keys;
        let keyring = keys.keyring();
        // If the thread is too busy to take it, the next review tries again.
        if self.protocol.call_driver(|driver| driver.set_keyring(keyring)).await.is_some() {
            tracing::info!(packet_keys = keys.packet_keys_id(), "the packet keys have changed");
            self.parts.keys.send_modify(|in_force| in_force.packet_keys = keys.packet_keys);
        }
    }

    async fn follow_status(&mut self, status: &NodeStatus) {
        self.is_starved = status.confirmation_age_ms.is_none_or(|age| age > STARVED_AFTER_MS);
        self.contacts.follow(status);
        if !self.is_starved {
            self.contacts.show_roster(None);
        }
        if let Some(signed) = &status.signed_roster {
            self.roster = Some((status.network, signed.clone()));
        }
        let peers = if self.is_starved { Vec::new() } else { self.contacts.worth_remembering() };
        let newest = SecretKey(self.schedule.newest());
        let name = self.parts.keys.borrow().node.lasting_name().map(String::from);
        self.parts.memory.update(status, name, &peers, newest, self.version).await;
    }

    /// Asks if there is cause, and returns when to look again.
    async fn review(&mut self) -> Duration {
        if let Some(report) = self.protocol.call(|machine, now| machine.brief_report(now)).await {
            self.follow_status(report.node()).await;
        }
        if !self.is_starved {
            self.show_roster_to_a_seed();
            self.call_on_silent_intakes();
        }
        self.say_goodbye_if_revoked().await;
        let is_behind = self.version < self.wanted_version && !self.parts.keys.borrow().is_revoked;
        let (edge, key) = self.own_key();
        let is_routine = edge.is_some() && self.routine_due <= Instant::now();
        if !(is_behind || self.is_starved || is_routine) {
            self.unanswered = 0;
            return REVIEW_INTERVAL;
        }
        let bid = edge.map(|_| self.trader.bid(HeldKeys::of(self.credentials().intakes_public_key())));
        let ask = KeyRequest { edge, nonce: self.nonce, from: self.parts.address, via: None, bid };
        let turn = self.nonce as usize / 2 + self.unanswered;
        // The intakes may have dropped the key in use while this edge was away.
        for key in self.edge_keys().map_or(vec![key], |keys| keys.secrets.trading_keys()) {
            self.send_unsealed(self.contacts.intake(turn), &RekeyMessage::ask(ask, &key));
            for peer in self.contacts.go_betweens(turn).filter(|_| self.unanswered > 1) {
                self.send_unsealed(peer, &RekeyMessage::ask(KeyRequest { via: Some(peer), ..ask }, &key));
            }
        }
        if let Some((network, signed)) = self.roster.clone().filter(|_| edge.is_some() && self.unanswered > 1)
        {
            self.send_unsealed(self.contacts.intake(turn), &RekeyMessage::Roster(network, Box::new(signed)));
        }
        self.unanswered += 1;
        if is_behind { RETRY_INTERVAL } else { REVIEW_INTERVAL }
    }

    /// A revoked server would otherwise ask origins and serve stale for the rest of its origin lease. Each review tells
    /// one intake, for as long as the server runs, so the word needs no reply.
    async fn say_goodbye_if_revoked(&self) {
        if let (Some(edge), key) = self.own_key()
            && self.revoked_as == Some(edge)
            && let Some(Some(incarnation)) =
                self.protocol.call_driver(move |driver| driver.give_up_leases(edge)).await
        {
            let goodbye = RekeyMessage::Goodbye((edge, incarnation), key.mac(GOODBYE, &(edge, incarnation)));
            self.send_unsealed(self.contacts.intake(random_u64() as usize), &goodbye);
        }
    }

    /// After a restore the intakes may have new addresses and an earlier key, and no edge could hear of them otherwise.
    fn show_roster_to_a_seed(&self) {
        if let (Credentials::Intake(_), Some((network, signed))) = (self.credentials(), &self.roster)
            && let Some(seed) = in_turn(&self.parts.seeds, random_u64() as usize)
        {
            self.send_unsealed(seed, &RekeyMessage::Roster(*network, Box::new(signed.clone())));
        }
    }

    /// One may lack the key and reach no other intake. An ask is all that it can check, and shows it whom to ask through.
    fn call_on_silent_intakes(&self) {
        let (edge, key) = self.own_key();
        for &intake in self.contacts.silent_intakes.iter().filter(|_| !self.revoked.is_empty()) {
            // No grant is wanted, and none counts with this nonce.
            let ask =
                KeyRequest { edge, nonce: random_u64(), from: self.parts.address, via: None, bid: None };
            self.send_unsealed(intake, &RekeyMessage::ask(ask, &key));
        }
    }

    fn note_asker(&mut self, ask: KeyRequest, mac: Mac) {
        if let (Credentials::Intake(keys), Some(edge)) = (self.credentials(), ask.edge)
            && self.is_starved
            && !self.revoked.contains(edge)
            && ask.is_proven(&mac, &keys.enrol(edge).key)
        {
            self.contacts.note_asker(edge, ask.from);
        }
    }

    async fn hear_roster(&mut self, network: NetworkId, signed: SignedRoster) {
        match self.credentials() {
            Credentials::Intake(_) => {
                self.protocol.call_driver(move |driver| driver.hear_of_roster(network, signed)).await;
            }
            edge => {
                let is_later = self.roster.as_ref().is_none_or(|&(own, _)| network > own);
                if is_later && signed.is_true(network, &edge) {
                    self.contacts.show_roster(Some(&signed.roster));
                }
            }
        }
    }

    async fn handle(&mut self, Unsealed { message, has_packet_key, source }: &Unsealed) {
        match RekeyMessage::decode(message) {
            Some(RekeyMessage::Ask(ask, mac)) => {
                self.note_asker(ask, mac);
                self.handle_ask(ask, mac, Vec::new())
            }
            Some(RekeyMessage::PassOn { ask, mac, trail }) if *has_packet_key => {
                self.handle_ask(ask, mac, trail)
            }
            Some(RekeyMessage::Grant(sealed)) => {
                self.handle_offer(&sealed);
                self.handle_grant(&sealed)
            }
            Some(RekeyMessage::PassBack { to, grant, trail }) if *has_packet_key => {
                self.pass_back(to, grant, trail)
            }
            Some(RekeyMessage::Goodbye(process @ (edge, incarnation), mac)) => {
                if let Credentials::Intake(keys) = self.credentials()
                    && keys.enrol(edge).key.verify(GOODBYE, &process, &mac)
                {
                    // If the thread is too busy to take it, the edge says it again.
                    self.protocol
                        .call(move |machine, _| machine.hear_revoked_goodbye(edge, incarnation))
                        .await;
                }
            }
            Some(RekeyMessage::WhereAmI(edge, nonce, mac)) => {
                if let (Credentials::Intake(keys), Some(source)) = (self.credentials(), *source)
                    && let Some(answer) = whereabouts::seen_at(source.ip(), (edge, nonce, mac), &keys)
                {
                    self.send_unsealed(source, &answer);
                }
            }
            Some(RekeyMessage::Roster(network, signed)) if self.is_starved => {
                self.hear_roster(network, *signed).await
            }
            _ => {}
        }
    }

    fn handle_ask(&self, ask: KeyRequest, mac: Mac, mut trail: Vec<SocketAddr>) {
        // Another intake may have told it of a key whose table it lacks, and so it would not know who is barred from it.
        let table = self.table();
        let knows_revoked = self.version > 0 && (ask.edge.is_none() || table.version() >= self.version);
        let revoked = match knows_revoked {
            true => Some(table.revoked_edges()),
            false if table.version() == 0 => self.stored_barred(),
            false => None,
        };
        match (self.credentials(), revoked) {
            (Credentials::Intake(keys), Some(revoked)) => {
                // An intake that is out of touch may have missed a revocation.
                let is_current = knows_revoked && !self.is_starved;
                let offer = is_current.then(|| trade::offer(&ask, &mac, &keys, revoked)).flatten();
                for reply in offer.into_iter().chain(self.grant(ask, mac, &keys, revoked)) {
                    self.pass_back(ask.from, reply, trail.clone());
                }
            }
            _ if trail.len() < MOST_HOPS && (ask.via == Some(self.parts.address) || !trail.is_empty()) => {
                trail.push(self.parts.address);
                let next = self.contacts.next_hop(|hop| hop != ask.from && !trail.contains(&hop));
                self.send_sealed(next, &RekeyMessage::PassOn { ask, mac, trail });
            }
            _ => {}
        }
    }

    fn pass_back(&self, to: SocketAddr, grant: Vec<u8>, mut trail: Vec<SocketAddr>) {
        match trail.pop() {
            Some(next) => self.send_sealed(next, &RekeyMessage::PassBack { to, grant, trail }),
            None => self.send_unsealed(to, &RekeyMessage::Grant(grant)),
        }
    }

    fn grant(&self, ask: KeyRequest, mac: Mac, keys: &IntakeKeys, revoked: &RevokedEdges) -> Option<Vec<u8>> {
        let key = ask.edge.map_or_else(|| keys.shared().clone(), |edge| keys.enrol(edge).key);
        let is_revoked = ask.edge.is_some_and(|edge| revoked.contains(edge));
        let notices = if is_revoked { Vec::new() } else { self.schedule.notices(Instant::now()) };
        let grant =
            KeyGrant { nonce: ask.nonce, version: self.version, is_current: !self.is_starved, notices };
        ask.is_proven(&mac, &key).then(|| grant.seal(&key))
    }

    fn handle_offer(&mut self, sealed: &[u8]) {
        let Some(held) = self.edge_keys() else { return };
        if let Some(ring) = self.trader.accept(sealed, &held.secrets.trading_keys()) {
            // If the last one is still being saved, a later ask brings this again.
            _ = self.parts.traded.try_send(held.for_ring(ring));
        }
    }

    fn handle_grant(&mut self, sealed: &[u8]) {
        let (edge, key) = self.own_key();
        let Some(grant) = KeyGrant::open(sealed, &key).filter(|grant| grant.nonce == self.nonce) else {
            return;
        };
        if grant.is_current {
            // Edges that started together drift apart.
            self.routine_due = Instant::now() + ROUTINE_INTERVAL - Duration::from_millis(random_u64() % 2000);
        }
        // Versions fall only if the intakes have lost their disks, and then nobody confirms this node.
        if grant.version < self.version && !(self.is_starved && grant.is_current) {
            return;
        }
        let is_revoked = grant.notices.is_empty();
        let was_revoked = self.parts.keys.borrow().is_revoked;
        // An intake that is as far behind, be it this one, must not end the search for one that is not.
        if grant.version == self.version && !grant.is_current && is_revoked == was_revoked {
            return;
        }
        // One that is out of touch may have missed the revocation.
        if was_revoked && !is_revoked && !grant.is_current {
            return;
        }
        (self.nonce, self.unanswered) = (random_u64(), 0);
        self.revoked_as = edge.filter(|_| is_revoked);
        if is_revoked != was_revoked {
            self.parts.keys.send_modify(|keys| keys.is_revoked = is_revoked);
            if is_revoked {
                tracing::error!("{REVOKED_ADVICE}");
            }
        }
        if !is_revoked {
            self.schedule.follow(Instant::now(), &grant.notices);
            self.version = grant.version;
        }
    }

    /// No send waits for the protocol's thread. A starved one would answer a single ask in each turn, while all were repeated.
    fn send_sealed(&self, to: SocketAddr, message: &RekeyMessage) {
        let message = message.encode();
        self.protocol.queue_call(move |driver| driver.outbox().send(&[to], &message));
    }

    fn send_unsealed(&self, to: SocketAddr, message: &RekeyMessage) {
        let message = message.encode();
        self.protocol.queue_call(move |driver| driver.outbox().send_unsealed(to, &message));
    }
}

pub(crate) const REVOKED_ADVICE: &str =
    "this edge has been revoked: give it a file from `larkspur node enrol`, under a new name";

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secrets;

    #[test]
    fn another_fingerprint_key_is_not_heard() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let ring = |secrets: &Secrets| {
            secrets.write(file.path()).unwrap();
            let keys =
                crate::node_keys::KeyFiles { secrets: file.path().into(), trades: None }.load().unwrap();
            KeysInForce::new(keys.clone(), keys.first_packet_key).keyring()
        };
        let secrets = Secrets::generate();
        let other = Secrets { fingerprint_key: SecretKey::generate(), ..secrets.clone() };
        let is_heard = |speaker: Keyring| {
            let mut datagram = Vec::new();
            speaker.seal(b"hello", &mut datagram);
            ring(&secrets).open(&datagram).is_some()
        };
        assert!(is_heard(ring(&secrets)));
        assert!(!is_heard(ring(&other)));
    }
}
