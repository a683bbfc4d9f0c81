use std::collections::VecDeque;
use std::net::SocketAddr;

use larkspur_types::{STALENESS_BOUND, Time, lease_wait};

use super::entry::{Base, TableContent, TableEntry};
use super::fetcher::Fetcher;
use super::history::History;
use super::parcel::{Parcel, TablePiece, TableRequest};
use super::rules::{Ballot, Revision};
use super::server::Server;
use crate::contact::Source;

/// What a host must apply to the table that it has in force.
#[derive(Clone, Debug)]
pub struct TableUpdate {
    /// At least one, in order. Only the first can be a snapshot.
    pub entries: Vec<TableEntry>,
    /// Whether the host must hand back the whole of the resulting table.
    pub wants_snapshot: bool,
}

/// A node's copy of the table. It fetches what it lacks, serves what it has, and hands it to the host.
pub(crate) struct Replica {
    pub(super) history: History,
    /// Neither the host nor an edge is shown a later version. An edge only ever hears of released ones.
    released: u64,
    announced: Revision,
    installed: Revision,
    installing: Option<Revision>,
    /// Versions, and when they were installed, until they have been held for a whole lease.
    young: VecDeque<(u64, Time)>,
    aged: u64,
    fetcher: Fetcher,
    server: Server,
}

impl Replica {
    pub fn new(is_intake: bool) -> Self {
        Self {
            history: History::default(),
            released: if is_intake { 0 } else { u64::MAX },
            announced: Revision::default(),
            installed: Revision::default(),
            installing: None,
            young: VecDeque::new(),
            aged: 0,
            fetcher: Fetcher::new(is_intake),
            server: Server::default(),
        }
    }

    /// The version that the host has in force.
    pub fn installed(&self) -> u64 {
        self.installed.version
    }

    /// The newest version that was in force here so long ago that, by this node's clock, no lease is older.
    pub fn aged(&self) -> u64 {
        self.aged
    }

    /// The version that edges can fetch from here.
    pub fn offered(&self) -> u64 {
        self.history.newest().version.min(self.released)
    }

    pub fn bytes(&self) -> usize {
        self.history.bytes() + self.fetcher.bytes()
    }

    pub(super) fn release(&mut self, version: u64) {
        self.released = self.released.max(version);
    }

    /// Fetches from a node that holds `version`, or a proposal for the change after it.
    pub fn follow(&mut self, now: Time, source: Source, version: u64) {
        self.fetcher.follow(now, source, version);
    }

    /// Names a node that may hold `version`, in case the one that is followed has no room.
    pub fn suggest(&mut self, source: Source, version: u64) {
        self.fetcher.suggest(source, version);
    }

    /// Takes in the chosen entries that the piece completes. A proposal is returned instead.
    pub fn handle_piece(
        &mut self,
        now: Time,
        (from, piece, bytes): (SocketAddr, &TablePiece, &[u8]),
    ) -> Option<(Ballot, TableEntry)> {
        let parcel = self.fetcher.handle_piece(now, (from, piece, bytes), self.history.newest())?;
        let mut entries = TableEntry::decode_all(parcel)?;
        let proposal = piece.ballot.and_then(|ballot| Some((ballot, entries.pop()?)));
        if piece.ballot.is_none() {
            self.history.extend(entries);
        }
        self.fetcher.reached(self.history.newest().version);
        proposal
    }

    /// The pieces that answer a request. Only intakes are given secrets, unreleased versions and `proposal`.
    pub fn answer(
        &mut self,
        now: Time,
        (from, request): (SocketAddr, &TableRequest),
        proposal: Option<(Ballot, &TableEntry)>,
    ) -> Vec<(TablePiece, Vec<u8>)> {
        let limit = if request.wants_secrets { u64::MAX } else { self.released };
        match proposal.filter(|(_, entry)| request.wants_secrets && entry.follows(request.held)) {
            Some((ballot, entry)) => self.server.answer(now, (from, request), (&[entry], Some(ballot))),
            None => {
                let entries = self.history.between(request.held, limit);
                self.server.answer(now, (from, request), (&entries, None))
            }
        }
    }

    /// Returns any request that is due, and when to call again.
    pub fn fetch(&mut self, now: Time) -> (Option<(SocketAddr, TableRequest)>, Time) {
        self.history.expire(now);
        while let Some((version, _)) =
            self.young.pop_front_if(|&mut (_, at)| now - at > lease_wait(STALENESS_BOUND))
        {
            self.aged = version;
        }
        self.fetcher.poll(now, self.history.newest())
    }

    /// Newly released changes, if they fit one piece. Pushing that saves each hop a wait and a round trip.
    pub fn take_news(&mut self) -> Option<(TablePiece, Vec<u8>)> {
        if self.announced.version >= self.offered() {
            return None;
        }
        let entries = self.history.between(self.announced, self.released);
        self.announced = entries.last()?.revision;
        whole_piece(&entries, None)
    }

    /// What the host should install next. There is one update at a time.
    pub fn take_update(&mut self) -> Option<TableUpdate> {
        if self.installing.is_some() || self.installed == self.history.newest() {
            return None;
        }
        let entries: Vec<_> =
            self.history.between(self.installed, self.released).into_iter().cloned().collect();
        let revision = entries.last()?.revision;
        debug_assert!(
            revision > self.installed && revision.version <= self.released,
            "an update is old or unreleased"
        );
        self.installing = Some(revision);
        Some(TableUpdate { entries, wants_snapshot: self.history.wants_snapshot() })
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
        if let Some(content) = snapshot {
            self.history
                .compact(now, TableEntry { base: Base::Nothing { edition: rng.u64(..) }, revision, content });
        }
        Some(revision.version)
    }
}

/// The entries as one piece, if they fit. Only a proposal, which goes to intakes alone, carries secrets.
pub(super) fn whole_piece(entries: &[&TableEntry], ballot: Option<Ballot>) -> Option<(TablePiece, Vec<u8>)> {
    let parcel = Parcel::of(entries, ballot.is_some()).filter(|parcel| parcel.pieces() == 1)?;
    Some((TablePiece { parcel, index: 0, ballot, timing: None }, parcel.cut(entries, 0)?))
}
