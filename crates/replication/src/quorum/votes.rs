//! What a majority of recovered intakes has reached.

use larkspur_table::Registers;
use larkspur_types::Time;
use larkspur_types::position::{PerIntake, Position, Positions};
use larkspur_wire::Report;

use super::Quorum;

impl Quorum {
    /// The highest value that a majority reaches, of this intake's `own` and the peers'.
    fn reached_by_majority<T: Ord + Copy>(&self, own: T, peers: impl Iterator<Item = T>) -> Option<T> {
        let mut values: PerIntake<T> = peers.chain(self.own_vote(own)).collect();
        values.sort_unstable_by(|a, b| b.cmp(a));
        values.get(self.voters.majority() - 1).copied().filter(|_| self.is_voting())
    }

    fn own_vote<T>(&self, vote: T) -> Option<T> {
        self.voters.contains(self.index()).then_some(vote)
    }

    /// The newest report of each recovered peer that has the same voters.
    fn fellows(&self) -> impl Iterator<Item = &Report> {
        let latest = self.peers.iter().filter_map(|peer| Some(&peer.latest.as_ref()?.0));
        latest.filter(|report| report.recovered && report.voters == self.voters)
    }

    fn votes(&self) -> impl Iterator<Item = &Report> {
        self.fellows().filter(|report| self.is_vote(report))
    }

    /// Whether this intake has synced every frame, epoch and version that a majority of any earlier voters had.
    /// Those get no more, since a majority of the present ones has answered it.
    pub(crate) fn is_caught_up(&self, now: Time) -> bool {
        self.is_verified()
            && self.confirmed_as_of(now).is_some()
            && self.synced_fences == self.fences
            && self.synced_version() >= self.voters.since
    }

    /// The intakes that have caught up, voters or not.
    pub fn caught_up(&self, now: Time) -> impl Iterator<Item = u8> {
        let peers = self.fellows().filter(|report| report.is_caught_up).map(|report| report.index);
        peers.chain(self.is_caught_up(now).then_some(self.index()))
    }

    /// For each stream, the position that a majority of recovered intakes has reached.
    pub fn agreed(&self, own: &Positions, theirs: impl Fn(&Report, usize) -> Position) -> Positions {
        let agreed = |(stream, &own): (usize, &Position)| {
            self.reached_by_majority(own, self.votes().map(|report| theirs(report, stream)))
                .unwrap_or_default()
        };
        own.iter().enumerate().map(agreed).collect()
    }

    pub fn agreed_version(&self, own: u64, theirs: impl Fn(&Report) -> u64) -> u64 {
        self.reached_by_majority(own, self.votes().map(theirs)).unwrap_or_default()
    }

    pub(crate) fn synced_table(&self) -> Registers {
        self.synced_table
    }

    pub fn synced_version(&self) -> u64 {
        self.synced_table.committed.version
    }

    /// Every voter's registers, this intake's included. It counts none until it votes itself.
    pub fn table_votes(&self) -> PerIntake<Registers> {
        let votes = self.votes().map(|report| report.table).chain(self.own_vote(self.synced_table));
        votes.filter(|_| self.is_voting()).collect()
    }

    /// Those that count towards choosing a change. An intake that is not verified may have forgotten a promise.
    pub fn verified_votes(&self) -> PerIntake<Registers> {
        let theirs =
            self.votes().filter(|report| report.recovery.disk.is_verified).map(|report| report.table);
        theirs.chain(self.own_vote(self.synced_table)).filter(|_| self.is_verified()).collect()
    }

    /// Whether a majority is at work, but too few of it are verified to take a token or a change to the table.
    pub fn is_table_frozen(&self, now: Time) -> bool {
        let verified =
            self.in_touch(now).filter(|report| report.recovered && report.recovery.disk.is_verified);
        self.is_voting()
            && self.has_majority(now)
            && !(self.is_verified && self.makes_majority(verified.map(|report| report.index)))
    }

    /// A time, and a version of the table that includes every one saved before then.
    pub fn table_demand(&self, now: Time) -> Option<(Time, u64)> {
        self.demand_of(now, |report| report.recovery.disk.is_verified).filter(|_| self.is_verified)
    }

    /// The same from any majority, which lacks a version if one of its disks is an old copy that nobody has noticed.
    pub fn unverified_table_demand(&self, now: Time) -> Option<(Time, u64)> {
        self.demand_of(now, |_| true)
    }

    fn demand_of(&self, now: Time, counts: fn(&Report) -> bool) -> Option<(Time, u64)> {
        let answers = || {
            self.votes().filter(|report| counts(report)).filter_map(|report| {
                let echo =
                    report.echo.filter(|echo| echo.incarnation == self.incarnation && echo.sent <= now)?;
                Some((echo.sent, report.table.committed.version))
            })
        };
        let as_of = self.answered_as_of(now, answers().map(|(asked, _)| asked))?;
        let versions = answers().filter(|&(asked, _)| asked >= as_of).map(|(_, version)| version);
        // Every lease rests on one for the table, so this ends them all.
        (!self.is_contested).then(|| (as_of, versions.fold(self.synced_version(), u64::max)))
    }

    /// How far a majority has synced each stream. A request is acknowledged once its frames are within this.
    pub fn saved(&self) -> Positions {
        self.agreed(&self.synced, |report, stream| report.synced[stream])
    }

    /// When this intake last asked a question that a majority has answered, and whose answers it has synced itself. Any
    /// two majorities meet, so it holds every purge that was acknowledged before then. Every lease rests on this.
    pub fn confirmed_as_of(&self, now: Time) -> Option<Time> {
        let met = self.peers.iter().filter_map(|peer| peer.met.as_ref()).filter(|answer| answer.recovered);
        self.answered_as_of(now, met.map(|answer| answer.asked))
    }

    /// When it asked the last question that a majority has answered, if they all took that as an ask for a lease.
    fn answered_as_of(&self, now: Time, asked: impl Iterator<Item = Time>) -> Option<Time> {
        self.reached_by_majority(now, asked).filter(|&as_of| Some(as_of) > self.abstained)
    }
}
