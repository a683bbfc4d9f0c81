use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_base::timing::{LONGEST_ROUND_TRIP_ALLOWANCE, SEALED_PART_KEPT_FOR};
use larkspur_base::{Config, NetworkId, PullSource, Roster};
use larkspur_credentials::{IntakeKeys, Mac, PublicKey};
use larkspur_transport::{Piece, PieceRequest, Received};
use larkspur_types::{STALENESS_BOUND, Time, lease_wait};

use crate::copy::{CopyEnd, CopyWrite};
use crate::entry::{Base, TableContent, TableEntry};
use crate::fetcher::Fetcher;
use crate::log::TableLog;
use crate::parcel::{Parcel, TableMessage, TableParcel, TableRequest};
use crate::proof::is_foreign;
use crate::rules::{Ballot, RevisionId};
use crate::server::ParcelServer;
use crate::slices::pushed;

/// A snapshot's sealed part goes to every server up to this size. A larger one goes only to feeders, and after the rest.
const SMALL_SEALED_BYTES: usize = 2 << 20;

/// What a host must apply to the table that it has in force.
#[derive(Clone, Debug)]
pub struct TableUpdate {
    /// At least one, in order. Only the first can be a snapshot.
    pub entries: Vec<TableEntry>,
    /// Whether the host must hand back the whole of the resulting table.
    pub wants_snapshot: bool,
    /// Servers get no table before the first snapshot, so that one must come with this update.
    pub lacks_snapshot: bool,
}

/// A node's copy of the table. It fetches what it lacks, serves what it has, and hands it to the host.
///
/// A server holds only what intakes have signed, so it cannot make snapshots. It fetches those too.
pub struct Replica {
    intake_keys: Option<IntakeKeys>,
    intakes_public_key: PublicKey,
    /// The node's. Its [line](NetworkId::line) names this table in vouchers.
    pub network: NetworkId,
    pub(super) log: TableLog,
    /// Neither the host nor a server is shown a later version. A server only ever hears of released ones.
    released: u64,
    announced: RevisionId,
    installed: RevisionId,
    installing: Option<RevisionId>,
    /// What the host is making a snapshot of. A large one comes with a later update.
    snapshot_of: Option<RevisionId>,
    /// Versions, and when they were installed, until they have been held for a whole lease.
    young: VecDeque<(u64, Time)>,
    aged: u64,
    fetcher: Fetcher,
    /// Apart from the other, so that no change waits behind a snapshot that only saves memory.
    snapshot_fetcher: Fetcher,
    server: ParcelServer,
    /// Where a server's copy ends, and when that copy or another feeder last needed the snapshot's sealed part.
    copy: Option<CopyEnd>,
    sealed_needed: Time,
}

impl Replica {
    pub fn new(config: &Config) -> Self {
        let (credentials, seed) = (&config.credentials, config.incarnation);
        // It is the protocol's thread that sends and fetches, so every node keeps to an intake's rate.
        let mbit_s = config.tuning.catch_up_root_mbit_s;
        let is_intake = credentials.intake().is_some();
        Self {
            intake_keys: credentials.intake().cloned(),
            intakes_public_key: credentials.intakes_public_key(),
            network: NetworkId::default(),
            log: TableLog::default(),
            released: if is_intake { 0 } else { u64::MAX },
            announced: RevisionId::default(),
            installed: RevisionId::default(),
            installing: None,
            snapshot_of: None,
            young: VecDeque::new(),
            aged: 0,
            fetcher: Fetcher::new(is_intake, mbit_s, seed),
            snapshot_fetcher: Fetcher::for_snapshots(mbit_s, !seed),
            server: ParcelServer::new(mbit_s),
            copy: None,
            sealed_needed: Time::ZERO,
        }
    }

    /// For a server. If it `drops_signatures`, it fetches the entries again before it serves any. Its table stays in force.
    pub fn set_intakes_key(&mut self, key: PublicKey, drops_signatures: bool) {
        self.intakes_public_key = key;
        if drops_signatures {
            self.log = TableLog::default();
        }
    }

    /// The version that the host has in force.
    pub fn installed(&self) -> u64 {
        self.installed.version
    }

    pub fn is_installing(&self) -> bool {
        self.installing.is_some()
    }

    /// The newest version that was in force here so long ago that, by this node's clock, no lease is older.
    pub fn aged(&self) -> u64 {
        self.aged
    }

    /// The version that servers can fetch from here. Each begins with a snapshot, so there is none before the first.
    pub fn offered(&self) -> u64 {
        self.log.snapshot().map_or(0, |_| self.log.newest().version.min(self.released))
    }

    /// Shows an intake that the version on offer was once released.
    pub fn voucher(&self) -> Option<Mac> {
        Some(self.log.newest_through(self.offered())?.proof?.voucher)
    }

    /// The newest that has been chosen, as far as an intake's table knows.
    pub fn roster(&self) -> Option<&Arc<Roster>> {
        self.log.roster()
    }

    pub fn bytes(&self) -> usize {
        self.log.bytes() + self.fetcher.bytes() + self.snapshot_fetcher.bytes()
    }

    pub(super) fn release(&mut self, version: u64) {
        self.released = self.released.max(version);
    }

    /// Fetches from a node that holds `version`, or a proposal for the change after it.
    pub fn follow(&mut self, source: PullSource, version: u64) {
        self.fetcher.follow(source, version);
    }

    /// Names a node that may hold `version`, in case the one that is followed has no room.
    pub fn suggest(&mut self, source: PullSource, version: u64) {
        self.fetcher.suggest(source, version);
    }

    /// Returns the bytes of a small parcel, and begins to fetch a larger one.
    pub fn handle_parcel(&mut self, parcel: Received<TableParcel>) -> Option<Bytes> {
        match self.only_compacts(parcel.header.parcel) {
            true => self.snapshot_fetcher.handle_parcel(parcel, self.snapshot_revision()),
            false => self.fetcher.handle_parcel(parcel, self.log.newest()),
        }
    }

    /// Returns the parcel that this piece completes.
    pub fn handle_piece(&mut self, piece: Received<Piece>) -> Option<(TableParcel, Bytes)> {
        self.fetcher.handle_piece(piece).or_else(|| self.snapshot_fetcher.handle_piece(piece))
    }

    fn only_compacts(&self, parcel: Parcel) -> bool {
        self.intake_keys.is_none()
            && matches!(parcel.base, Base::Nothing { .. })
            && parcel.through <= self.log.newest()
    }

    /// A server takes in a whole parcel. Returns false if it is forged.
    pub fn take_signed(&mut self, now: Time, from: SocketAddr, parcel: Parcel, bytes: Bytes) -> bool {
        let (newest, only_compacts) = (self.log.newest(), self.only_compacts(parcel));
        let fetcher = if only_compacts { &mut self.snapshot_fetcher } else { &mut self.fetcher };
        let Some(entries) = TableEntry::decode_signed(bytes, self.intakes_public_key) else {
            fetcher.distrust(from);
            return false;
        };
        if only_compacts {
            fetcher.reached(u64::MAX);
            if let Some(snapshot) = entries.into_iter().find(TableEntry::is_snapshot) {
                self.log.compact(now, snapshot);
            }
            return true;
        }
        self.log.extend(entries);
        fetcher.reached(self.log.newest().version);
        // A source that has no newer snapshot yet is asked again at the next change.
        if self.log.wants_snapshot() {
            let source = PullSource { address: from, round_trip: LONGEST_ROUND_TRIP_ALLOWANCE };
            self.snapshot_fetcher.follow(source, newest.version);
        }
        true
    }

    /// Takes a snapshot and changes whose signatures have been checked, unless it holds newer ones.
    pub fn share(&mut self, entries: &[TableEntry]) {
        let mut log = TableLog::default();
        log.extend(entries.to_vec());
        if log.newest() >= self.log.newest() {
            self.log = log;
            self.fetcher.reached(self.log.newest().version);
        }
    }

    fn snapshot_revision(&self) -> RevisionId {
        let revision = self.log.snapshot().map(|snapshot| snapshot.revision).unwrap_or_default();
        // One that lacks its sealed part counts as a little older than the same with it.
        match self.lacks_sealed() {
            true => RevisionId { version: revision.version.saturating_sub(1), id: u64::MAX },
            false => revision,
        }
    }

    fn lacks_sealed(&self) -> bool {
        let is_lacking = |it: &TableEntry| it.sealed.is_empty() && !self.has_copied(it);
        self.snapshot_fetcher.wants_sealed && self.log.snapshot().is_some_and(is_lacking)
    }

    fn has_copied(&self, snapshot: &TableEntry) -> bool {
        self.copy.is_some_and(|end| end.begins_with(snapshot))
    }

    /// For a server whose copy ends there. One that names a `source` keeps a copy however large the table is, and fetches
    /// the rest from there.
    pub fn next_copy_write(&mut self, end: Option<CopyEnd>, source: Option<SocketAddr>) -> Option<CopyWrite> {
        (self.copy, self.snapshot_fetcher.wants_sealed) = (end, source.is_some());
        if let Some(address) = source.filter(|_| self.lacks_sealed()) {
            let source = PullSource { address, round_trip: LONGEST_ROUND_TRIP_ALLOWANCE };
            self.snapshot_fetcher.follow(source, self.offered());
        }
        self.log.next_write(end)
    }

    /// A large sealed part is twice the size of the public one, and only a copy has a use for it.
    fn expire_sealed(&mut self, now: Time) {
        match self.log.snapshot().filter(|it| it.sealed.len() > SMALL_SEALED_BYTES) {
            Some(snapshot) if !self.has_copied(snapshot) => self.sealed_needed = now,
            Some(_) if now - self.sealed_needed > SEALED_PART_KEPT_FOR => self.log.drop_sealed(),
            _ => {}
        }
    }

    /// An intake takes in a whole parcel of chosen entries. A proposal is returned instead.
    pub fn take_chosen(&mut self, announced: TableParcel, bytes: Bytes) -> Option<(Ballot, TableEntry)> {
        let mut entries = TableEntry::decode_all(bytes)?;
        let proposal = announced.ballot.and_then(|ballot| Some((ballot, entries.pop()?)));
        if announced.ballot.is_none() {
            self.log.extend(entries);
        }
        self.fetcher.reached(self.log.newest().version);
        proposal
    }

    pub fn hides_loss_of(&self, version: u64) -> bool {
        self.log.hides_loss_of(version)
    }

    /// Whether the voucher is for a table that a restore replaced. None is, until the network is known.
    pub fn has_replaced(&self, voucher: &Mac) -> bool {
        is_foreign(voucher, self.network.line())
    }

    /// Whether that version is of a table that a restore replaced, and no skip is known to have reported it.
    pub fn owes_report_of(&self, version: u64, voucher: &Mac) -> bool {
        self.has_replaced(voucher) && !self.log.has_reported_loss_of(version)
    }

    /// The answer to a request. Only intakes are given secrets, unreleased versions and `proposal`.
    pub fn answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        request: TableRequest,
        proposal: Option<(Ballot, &TableEntry)>,
    ) -> Option<(TableParcel, Vec<u8>)> {
        self.sign();
        match proposal.filter(|(_, entry)| request.wants_secrets && entry.follows(request.held)) {
            Some((ballot, entry)) => self.server.answer(now, from, true, &[entry], Some(ballot)),
            None => {
                let mut entries = if request.wants_secrets {
                    self.log.between(request.held, u64::MAX)
                } else if request.wants_snapshot {
                    // A reader that may lack just the sealed part is not sent the rest again.
                    let is_wanted = |snapshot: &&TableEntry| {
                        snapshot.revision > request.held
                            && snapshot.version() <= self.released
                            && !(request.wants_sealed
                                && snapshot.sealed.is_empty()
                                && snapshot.version() <= request.held.version + 1)
                    };
                    self.log.snapshot().into_iter().filter(is_wanted).collect()
                } else {
                    self.log.for_server(request.held, self.offered())
                };
                if request.wants_sealed && !entries.is_empty() {
                    self.sealed_needed = now;
                }
                let is_spared = |it: &&&TableEntry| {
                    it.is_snapshot() && it.sealed.len() > SMALL_SEALED_BYTES && !request.wants_sealed
                };
                let bare = entries
                    .first()
                    .filter(is_spared)
                    .map(|&it| TableEntry { sealed: Bytes::new(), ..it.clone() });
                bare.iter().for_each(|bare| entries[0] = bare);
                self.server.answer(now, from, request.wants_secrets, &entries, None)
            }
        }
    }

    pub fn handle_fetch(&mut self, now: Time, from: SocketAddr, fetch: PieceRequest<Parcel>) {
        self.server.handle_fetch(now, from, fetch);
    }

    fn sign(&mut self) {
        if let Some(keys) = &self.intake_keys {
            self.log.sign(self.network, keys);
        }
    }

    /// Sends what is due, and returns when to call again.
    pub fn poll(&mut self, now: Time, mut send: impl FnMut(SocketAddr, TableMessage)) -> Time {
        self.log.expire(now);
        self.expire_sealed(now);
        while let Some((version, _)) =
            self.young.pop_front_if(|&mut (_, at)| now - at > lease_wait(STALENESS_BOUND))
        {
            self.aged = version;
        }
        let due = self.fetcher.poll(now, self.log.newest(), &mut send);
        let snapshot_due = self.snapshot_fetcher.poll(now, self.snapshot_revision(), &mut send);
        due.min(snapshot_due).min(self.server.poll(now, &mut send))
    }

    /// Newly released changes, unless they are large. Pushing that saves each hop a wait and a round trip.
    pub fn take_news(&mut self) -> Vec<(TableParcel, Vec<u8>)> {
        if self.announced.version >= self.offered() {
            return Vec::new();
        }
        self.sign();
        let entries = self.log.for_server(self.announced, self.released);
        self.announced = entries.last().map_or(self.announced, |last| last.revision);
        pushed(&entries, None)
    }

    /// What the host should install next. There is one update at a time.
    pub fn take_update(&mut self) -> Option<TableUpdate> {
        if self.installing.is_some() || self.installed >= self.log.newest() {
            return None;
        }
        let entries: Vec<_> = self.log.between(self.installed, self.released).into_iter().cloned().collect();
        let revision = entries.last()?.revision;
        assert!(
            revision > self.installed && revision.version <= self.released,
            "an update is old or unreleased"
        );
        self.installing = Some(revision);
        let lacks_snapshot = self.log.snapshot().is_none();
        let may_ask = lacks_snapshot || self.snapshot_of.is_none();
        let wants_snapshot = self.intake_keys.is_some() && may_ask && self.log.wants_snapshot();
        self.snapshot_of = wants_snapshot.then_some(revision).or(self.snapshot_of);
        Some(TableUpdate { entries, wants_snapshot, lacks_snapshot })
    }

    /// Returns the version that is now in force.
    pub fn handle_installed(
        &mut self,
        now: Time,
        snapshot: Option<TableContent>,
        rng: &mut fastrand::Rng,
    ) -> Option<u64> {
        let revision = self.installing.take()?;
        self.installed = revision;
        self.young.push_back((revision.version, now));
        if let Some(content) = snapshot
            && let Some(revision) = self.snapshot_of.take()
        {
            let snapshot = TableEntry::new(Base::Nothing { edition: rng.u64(..) }, revision, content);
            self.log.compact(now, TableEntry { roster: self.log.roster().cloned(), ..snapshot });
        }
        Some(revision.version)
    }
}
