//! Replication: why an acknowledged purge is never lost. Only intakes take part.
//!
//! There is no leader. Each intake writes a stream of its own, and saves every stream. In [`Replication`], the `Framer`
//! seals publishers' requests into frames, the `GroupCommit` syncs frames to the log, and the [`Quorum`] counts the
//! reports in which intakes tell each other what they have synced.
//!
//! Each process claims a new *epoch*, and *recovers* by copying what its peers hold before it votes. If it must go on
//! while others are missing, it opens its epoch with a *sweep*: a purge that has every server drop every copy,
//! and so stands in for any purges that only the missing intakes hold.
//!
//! Invariants:
//!
//! 1. A request is acknowledged only once a majority of voters has reported its frames synced.
//! 2. What an intake has reported synced never falls while it runs, and neither does any epoch that it knows.
//! 3. An intake seals frames only in an epoch that it has recovered in.
//! 4. Every request is settled exactly once, with an ID or a [`Refusal`].

mod backfill;
mod bootstrap;
mod claimer;
mod copier;
mod copies;
mod countdown;
mod coverage;
mod disk;
mod endings;
mod framer;
mod handoff;
mod inquiry;
mod listing;
mod lost_changes;
mod memo;
mod networks;
mod owed;
mod patience;
mod peer_status;
mod pending;
mod placed;
mod quorum;
mod recall;
mod recovery_guard;
mod repeats;
mod reporter;
mod reports;
mod request;
mod routes;
mod second_sweeps;
mod turns;
mod vote_record;
mod waiting;
mod walk;
mod write_count;
mod writer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_base::timing::{FROZEN_AFTER, LONGEST_FRAME_SPACING, PENDING_TIMEOUT, SAVE_TIMEOUT};
use larkspur_base::{Config, Event, Events, IntakeConfig, IntakeState, NetworkId, Roster};
use larkspur_frame::Frame;
use larkspur_frame::trailer::HashedFrame;
use larkspur_streams::Streams;
use larkspur_table::Registers;
use larkspur_types::position::{MAX_INTAKES, Position, Positions};
use larkspur_types::span::SpanSet;
use larkspur_types::{Purge, Time, VERSIONS_IN_A_JUMP};
use larkspur_wire::{ChunkName, Context};

use backfill::Backfill;
use bootstrap::Bootstrap;
use claimer::Claimer;
pub use copier::EndingsCopier;
use copies::Copies;
pub use disk::{Batch, Marks, NetworkMarks, Read, Stored};
use framer::Framer;
use handoff::Handoffs;
use listing::Listing;
use lost_changes::OutdatedDisks;
pub use memo::RepeatMemo;
use patience::{Patience, epochs_to_skip};
pub use peer_status::PeerStatus;
use pending::PendingQueue;
pub use placed::LogProgress;
pub use quorum::{Phase, Quorum, Recovery};
use recovery_guard::{RecoveryGuard, avoid_forgotten_epoch};
use repeats::Repeats;
use reporter::Reporter;
use request::SaveResult;
pub use request::{MAX_REQUEST_PURGES, PurgeId, Refusal};
pub use routes::IntakeRoutes;
use vote_record::DiskVerdict;
pub use vote_record::VoteRecord;
pub use write_count::WriteCounts;
use writer::GroupCommit;

pub struct Replication {
    index: u8,
    /// The newest, unless that is only its config's so far. It counts in the quorum once it is synced.
    roster: Option<Arc<Roster>>,
    listing: Listing,
    /// Whether its disk had voted before this process. A successor's higher write count does not undo that.
    had_served: bool,
    network: NetworkId,
    /// See [`NetworkMarks::jumps`].
    jumps: u32,
    bootstrap: Bootstrap,
    /// Whether a later network has taken the place of its own.
    is_outlived: bool,
    quorum: Quorum,
    claimer: Claimer,
    write_counts: WriteCounts,
    writer: GroupCommit,
    reporter: Reporter,
    /// Present while this process holds a recovered epoch.
    framer: Option<Framer>,
    pending: PendingQueue,
    guard: RecoveryGuard,
    outdated: OutdatedDisks,
    patience: Patience,
    /// See [`Marks::voted_at`].
    voted_at: Option<Duration>,
    /// As last handed to the host.
    vote_record: Option<VoteRecord>,
    /// The intake sets it. See [`larkspur_wire::Report::has_heard_servers`].
    pub has_heard_servers: bool,
    /// The epoch that it last claimed by a skip, and the one before.
    skip: (u32, u32),
    /// As [`Stored::chunks`], with all that has been saved since.
    chunks: [SpanSet; MAX_INTAKES],
    pub handoffs: Handoffs,
    pub repeats: Repeats,
    pub copier: EndingsCopier,
    /// For each peer, when the last report came whose silence has been noted.
    noted_silences: [Time; MAX_INTAKES],
    /// While it is removed: when each present intake has lately answered its gossip.
    gossiped: BTreeMap<u8, Time>,
    backfill: Backfill,
    copies: Copies,
    /// How far its own stream is saved, and whether a majority is in touch. Each request needs both, so they are
    /// kept from the last count of votes.
    saved: Position,
    has_majority: bool,
    /// When votes were last counted, if a majority was then heard.
    majority_heard: Option<Time>,
    /// After a split or a freeze it takes its majority for granted, until peers have had time to answer.
    silence_excused_until: Time,
    /// Whether a request may wait for a majority. Until an intake has first been ready it refuses at once,
    /// since another will be quicker, unless it is the only one.
    holds_requests: bool,
    /// The highest version of the table that any node has shown it.
    shown_version: u64,
    /// Whether only that keeps it from going on with the intakes that have answered.
    is_held_back: bool,
    announced_state: Option<IntakeState>,
}

impl Replication {
    /// `table` is what the table's own store holds, and its network unless it is empty.
    pub fn new(
        now: Time,
        own: IntakeConfig,
        config: &Config,
        stored: Stored,
        (table, tables_network): (Registers, Option<NetworkId>),
    ) -> Self {
        let NetworkMarks { id, jumps, last_addresses } = stored.marks.network;
        // Damage can cost the log its record of the network.
        let logs_network = Some(id).filter(|it| it.is_named() && !stored.is_blank());
        let (marks, intakes) = ((stored.marks.fences.clone(), last_addresses), stored.held.len());
        let synced = stored.held.iter().map(SpanSet::prefix).collect();
        let mut write_counts = stored.marks.write_counts;
        write_counts.check_table(own.index, table.committed.version);
        let mut quorum =
            Quorum::new(own.index, config.roster.voters(), config.incarnation, marks, (synced, table));
        quorum.set_outdated(write_counts.is_outdated(own.index));
        quorum.owes_sweep = stored.marks.owes_sweep;
        if own.trust_disks {
            quorum.trust_disks();
        }
        Self {
            index: own.index,
            network: logs_network.or(tables_network).unwrap_or_default(),
            jumps,
            roster: stored.marks.roster.clone().filter(|roster| roster.voters() == config.roster.voters()),
            listing: if stored.marks.has_successor { Listing::HadSuccessor } else { Listing::Listed },
            had_served: !stored.marks.write_counts.is_outdated(own.index),
            bootstrap: Bootstrap::new(now, own, stored.is_blank(), tables_network),
            is_outlived: false,
            quorum,
            write_counts,
            claimer: Claimer::default(),
            guard: RecoveryGuard::new(now, own.index, &stored),
            outdated: OutdatedDisks::default(),
            patience: Patience::default(),
            // This start's claim pays for half a second of the next skip, even if the process never votes.
            voted_at: stored.marks.voted_at.map(|at| at + Duration::from_millis(500)),
            vote_record: None,
            has_heard_servers: false,
            skip: (0, 0),
            chunks: std::array::from_fn(|stream| stored.chunks.get(stream).cloned().unwrap_or_default()),
            handoffs: Handoffs::new(&stored),
            repeats: Repeats::new(&stored),
            copier: EndingsCopier::default(),
            noted_silences: Default::default(),
            gossiped: BTreeMap::new(),
            writer: GroupCommit::new(stored, now),
            reporter: Reporter::new(own.index, intakes),
            framer: None,
            pending: PendingQueue::default(),
            backfill: Backfill::new(intakes),
            copies: Copies::new(now),
            saved: Position(0),
            has_majority: false,
            majority_heard: None,
            silence_excused_until: Time::ZERO,
            holds_requests: config.present_intakes().count() == 1,
            shown_version: 0,
            is_held_back: false,
            announced_state: None,
        }
    }

    pub fn index(&self) -> u8 {
        self.index
    }

    pub fn quorum(&self) -> &Quorum {
        &self.quorum
    }

    pub fn follow_roster(&mut self, config: &Config) {
        let (roster, intakes) = (&config.roster, config.roster.members.len());
        let has_served = self.had_served || self.has_ever_recovered();
        let listing = self.listing.under(config, self.index, self.roster.as_deref(), has_served);
        if std::mem::replace(&mut self.listing, listing).is_unlisted() != listing.is_unlisted() {
            self.copier = EndingsCopier::default();
        }
        // Even the first roster is kept once it has been used, since the config may be given an `index` in its place.
        let is_tried = self.has_ever_recovered() && !roster.is_unknown();
        if roster.version > 0 || is_tried || roster.voters() != self.quorum.voters() {
            self.roster = Some(Arc::new(roster.clone()));
        }
        self.quorum.widen(intakes);
        self.writer.widen(intakes);
        self.reporter.widen(intakes);
        self.backfill.widen(intakes);
    }

    pub fn has_successor(&self) -> bool {
        self.listing.has_successor()
    }

    pub fn network(&self) -> NetworkId {
        self.network
    }

    pub fn jumps(&self) -> u32 {
        self.jumps
    }

    /// How many epochs it passed over to claim the present one.
    pub fn skipped_epochs(&self) -> u32 {
        let (to, from) = self.skip;
        if to == self.quorum.epoch() { to - from } else { 0 }
    }

    /// Takes the last process's record, before any input.
    pub fn recall_votes(&mut self, record: VoteRecord) {
        match record.judge(&self.quorum, self.network, self.write_counts.of(self.index)) {
            DiskVerdict::Unbroken => self.quorum.prove(record.is_verified),
            DiskVerdict::Unproven => {}
            DiskVerdict::Outdated => {
                self.write_counts.outdate(self.index);
                self.write_counts.note_table(record.version_in(self.network));
                self.quorum.set_outdated(true);
            }
        }
        self.vote_record = Some(record);
    }

    /// Call it before anything is acknowledged or reported.
    pub fn record_votes(
        &mut self,
        origin_writes: u64,
        may_prove: bool,
        store: impl FnOnce(Option<&VoteRecord>),
    ) {
        let record = VoteRecord::of(
            &self.quorum,
            self.network,
            self.writer.write_counts().of(self.index),
            origin_writes,
        )
        .map(|record| if may_prove { record } else { record.without_proof() })
        .or_else(|| self.vote_record.clone().map(VoteRecord::without_proof));
        // A failed disk casts no more votes, so its record still holds.
        if record != self.vote_record && !self.has_failed() {
            store(record.as_ref());
            self.vote_record = record;
        }
    }

    pub fn trust_disks(&mut self) {
        self.quorum.trust_disks();
    }

    /// Its machine may have been put back to a snapshot of its memory. It recovers again, as after a reboot.
    pub fn doubt_memory(&mut self) {
        self.quorum.give_way(self.quorum.epoch());
    }

    pub fn is_recovered(&self) -> bool {
        self.quorum.phase() == Phase::Recovered
    }

    /// On this disk, as far as anyone knows.
    pub fn has_ever_recovered(&self) -> bool {
        !self.write_counts.is_outdated(self.index)
    }

    /// Whether it may have lost a change to the table that some node has had. Its own could then take a revoked token.
    pub fn lacks_table(&self) -> bool {
        let is_verified = self.quorum.proof() == Some(true) || self.quorum.trusts_disks();
        !is_verified && self.shown_version > self.quorum.synced_version()
    }

    pub fn is_held_elsewhere(&self) -> bool {
        self.claimer.is_held_elsewhere()
    }

    pub fn has_failed(&self) -> bool {
        self.quorum.phase() == Phase::DiskFailed
    }

    pub fn has_majority(&self) -> bool {
        self.has_majority
    }

    /// Whether so much waits for the disk that no more frames may be taken, from publishers or peers.
    pub fn is_full(&self) -> bool {
        self.writer.is_full()
    }

    pub fn unsaved_purges(&self) -> usize {
        self.framer.as_ref().map_or(0, Framer::unsaved_purges)
    }

    pub fn discarded(&self) -> &Positions {
        self.writer.discarded()
    }

    pub fn state(&self) -> IntakeState {
        let is_open = self.framer.as_ref().is_some_and(|framer| framer.is_open(self.saved));
        match self.quorum.phase() {
            _ if self.is_outlived => IntakeState::Outlived,
            _ if self.quorum.is_stuck => IntakeState::DiskFailed,
            Phase::DiskFailed => IntakeState::DiskFailed,
            _ if self.listing.is_unlisted() => IntakeState::Unlisted,
            _ if self.quorum.is_contested => IntakeState::Contested,
            Phase::Recovered if self.lacks_table() => IntakeState::LacksTable,
            Phase::Recovered if self.has_majority && is_open => IntakeState::Accepting,
            Phase::Recovered => IntakeState::NoMajority,
            Phase::Recovering if self.quorum.has_enough_answers() => IntakeState::Copying,
            Phase::Recovering if self.is_held_back => IntakeState::LacksTable,
            Phase::Recovering => IntakeState::AwaitingPeers,
            Phase::Superseded if self.claimer.is_replaced() => IntakeState::Replaced,
            Phase::Superseded => IntakeState::AwaitingPeers,
        }
    }

    pub fn announce(&mut self, now: Time, events: &mut Events) {
        let state = self.state();
        self.holds_requests |= state == IntakeState::Accepting;
        if self.announced_state.replace(state) != Some(state) {
            events.emit(now, Event::IntakeStateChanged { state });
        }
    }

    pub fn submit(
        &mut self,
        now: Time,
        ticket: u64,
        purges: &[Purge],
        settle: &mut impl FnMut(u64, SaveResult),
    ) {
        if !(1..=MAX_REQUEST_PURGES).contains(&purges.len()) {
            settle(ticket, Err(Refusal::BadSize));
        } else if self.is_decided() || !self.pending.push(now, ticket, purges) {
            self.take(now, ticket, purges, settle);
        }
    }

    /// Takes or refuses the pending requests that need wait no longer.
    pub fn release_pending(&mut self, now: Time, settle: &mut impl FnMut(u64, SaveResult)) {
        while let Some(request) = self.pending.pop(now, self.is_decided()) {
            self.take(now, request.ticket, &request.purges, settle);
        }
    }

    /// Whether a request would gain nothing by waiting.
    fn is_decided(&self) -> bool {
        !self.holds_requests
            || matches!(
                self.state(),
                IntakeState::Accepting
                    | IntakeState::LacksTable
                    | IntakeState::Replaced
                    | IntakeState::Outlived
                    | IntakeState::Unlisted
                    | IntakeState::Contested
                    | IntakeState::DiskFailed
            )
    }

    fn take(&mut self, now: Time, ticket: u64, purges: &[Purge], settle: &mut impl FnMut(u64, SaveResult)) {
        let taken = self
            .check_open()
            .and_then(|()| self.framer.as_mut().ok_or(Refusal::Recovering)?.add(now, ticket, purges));
        if let Err(refusal) = taken {
            settle(ticket, Err(refusal));
        }
    }

    fn check_open(&self) -> Result<(), Refusal> {
        match self.state() {
            IntakeState::Accepting if self.writer.is_full() => Err(Refusal::Overloaded),
            IntakeState::Accepting => Ok(()),
            IntakeState::DiskFailed => Err(Refusal::DiskFailed),
            IntakeState::NoMajority => Err(Refusal::NoMajority),
            _ => Err(Refusal::Recovering),
        }
    }

    /// Closes an epoch that this process has lost, and opens one once it has recovered. Returns the one opened.
    pub fn review_epoch(
        &mut self,
        now: Time,
        streams: &Streams,
        cx: &Context,
        settle: &mut impl FnMut(u64, SaveResult),
    ) -> Option<(u32, Recovery)> {
        let phase = self.quorum.phase();
        self.repeats.has_lost_log |= self.quorum.is_outdated();
        if let Some(framer) = self.framer.take_if(|_| phase != Phase::Recovered) {
            let has_failed = self.state() == IntakeState::DiskFailed;
            let refusal = if has_failed { Refusal::DiskFailed } else { Refusal::Recovering };
            framer.close(refusal, settle);
            self.repeats.refuse(refusal, settle);
        }
        let may_open = phase == Phase::Recovering
            && self.guard.allows_opening(now, &self.quorum)
            && self.patience.allows_opening(now, &self.quorum);
        let was_outdated = self.quorum.is_outdated();
        let recovery = may_open.then(|| self.quorum.try_recover()).flatten();
        if let Some(recovery) = recovery {
            let (own, epoch) = (streams.get(self.index), self.quorum.epoch());
            self.write_counts.count_write(self.index, epoch);
            self.framer = Some(Framer::open(now, self.index, own, epoch, recovery == Recovery::Sweeping, cx));
        }
        self.note_given_up();
        if self.quorum.review_standing() {
            let passed = self.quorum.synced_version() / VERSIONS_IN_A_JUMP;
            self.jumps = self.jumps.max(passed as u32).saturating_add(1);
        }
        self.review_disks(was_outdated);
        assert!(self.framer.is_some() || !self.is_recovered(), "a recovered intake has no open epoch");
        recovery.map(|recovery| (self.quorum.epoch(), recovery))
    }

    /// Lets purges leave no faster than this. Thin links could not carry a large request at once.
    pub fn pace_frames(&mut self, purges_per_s: Option<u32>) {
        self.framer.iter_mut().for_each(|framer| framer.purges_per_s = purges_per_s);
    }

    pub fn frames_backlog(&self) -> Duration {
        self.framer.as_ref().map_or(Duration::ZERO, Framer::backlog)
    }

    /// Seals the open frame if it is time, and returns when it next will be.
    pub fn seal(&mut self, now: Time) -> Time {
        let discarded = self.writer.discarded()[usize::from(self.index)];
        self.framer.as_mut().map_or(Time::NEVER, |framer| framer.poll(now, discarded))
    }

    /// The frames that were sealed since the last call. Call it after anything that takes a request or seals.
    pub fn take_sealed(&mut self) -> impl Iterator<Item = HashedFrame> {
        self.framer.iter_mut().flat_map(Framer::take_sealed)
    }

    /// Acknowledges what is saved, and refuses what has waited too long. That is sooner without a majority.
    pub fn settle(&mut self, now: Time, settle: &mut impl FnMut(u64, SaveResult)) {
        if let Some(framer) = &mut self.framer {
            let impatience = if self.has_majority { Duration::ZERO } else { SAVE_TIMEOUT - PENDING_TIMEOUT };
            framer.settle(now + impatience, self.saved, settle);
        }
    }

    pub fn take_batch(&mut self, now: Time, streams: &Streams, events: &mut Events) -> Option<Batch> {
        let given_up = self.backfill.given_up();
        if self.quorum.is_voting() {
            self.voted_at = Some(self.bootstrap.wall_time(now));
        }
        self.repeats.follow_branches(&self.quorum);
        self.repeats.notice_given_up(self.quorum.synced(), given_up);
        if !self.quorum.synced().covers(given_up) {
            self.copier = EndingsCopier::default();
        }
        if !self.writer.is_ready(now) {
            return None;
        }
        let discarded = self.writer.discarded().clone();
        let marks = Marks {
            fences: self.quorum.fences().clone(),
            clocks: streams.iter().map(|(_, stream)| stream.clock.estimate(now)).collect(),
            discarded: given_up.clone(),
            network: NetworkMarks {
                id: self.network,
                jumps: self.jumps,
                last_addresses: self.quorum.last_addresses(),
            },
            voted_at: self.voted_at,
            owes_sweep: self.quorum.owes_sweep,
            write_counts: self.write_counts,
            roster: self.roster.clone(),
            repeated: self.repeats.finished().clone(),
            unread: self.repeats.coverage.unread.clone(),
            left_branches: self.repeats.coverage.left_branches.clone(),
            endings: Arc::clone(&self.repeats.endings.0),
            has_lost_log: self.repeats.has_lost_log,
            has_successor: self.has_successor(),
            unneeded: Some(self.repeats.unneeded()),
            is_cut_off: !(self.has_majority && self.is_recovered()),
        };
        let is_urgent = self.write_counts.is_urgent(self.writer.write_counts(), self.index);
        let batch = self.writer.next_batch(now, marks, is_urgent)?;
        if batch.marks.is_some() && self.is_recovered() {
            self.write_counts.count_write(self.index, self.quorum.epoch());
        }
        for ((stream, &through), _) in
            (0..).zip(given_up.iter()).zip(discarded.iter()).filter(|((_, new), old)| new > old)
        {
            events.emit(now, Event::FramesGivenUp { stream, through });
        }
        Some(batch)
    }

    pub fn handle_synced(&mut self, now: Time, discarded: &Positions) {
        self.quorum.is_stuck = false;
        let (marks, synced) = self.writer.handle_synced(discarded);
        assert!(synced.covers(self.quorum.synced()), "a vote was taken back");
        assert!(
            marks.0.iter().zip(self.quorum.synced_fences()).all(|(new, old)| new.epoch >= old.epoch),
            "a fence fell"
        );
        self.reporter.synced(self.quorum.synced(), &synced);
        self.repeats.notice_synced(&synced);
        self.quorum.handle_synced(marks, synced);
        if let Some(voters) =
            self.writer.roster().map(Roster::voters).filter(|&it| it != self.quorum.voters())
        {
            self.quorum.set_voters(voters);
            self.reporter.hurry();
        }
        self.count_votes(now);
    }

    pub fn handle_table_synced(&mut self, registers: Registers) {
        self.write_counts.note_table(registers.committed.version);
        self.quorum.handle_table_synced(registers);
        self.reporter.hurry();
    }

    pub fn handle_disk_full(&mut self) {
        self.quorum.is_stuck = true;
    }

    pub fn handle_disk_failure(&mut self) {
        self.quorum.fail();
    }

    /// The log lacks part of a chunk that it should hold.
    pub fn notice_damage(&mut self, now: Time, name: ChunkName, streams: &Streams) {
        self.backfill.notice_damage(now, name, streams);
    }

    fn count_votes(&mut self, now: Time) {
        self.saved = self.quorum.saved()[usize::from(self.index)];
        let is_heard = self.quorum.hears_majority(now);
        if self.majority_heard.map_or(is_heard, |counted| now - counted > FROZEN_AFTER) {
            self.silence_excused_until = now + PENDING_TIMEOUT;
        }
        self.majority_heard = is_heard.then_some(now);
        self.has_majority = now < self.silence_excused_until || self.quorum.has_majority(now);
    }

    /// Gives up or claims an epoch if there is cause, and advances the own stream's clock.
    /// `shown_version` is the highest version of the table that a server or its own log has shown it.
    pub fn tick(&mut self, now: Time, streams: &mut Streams, shown_version: u64, rng: &mut fastrand::Rng) {
        self.shown_version = self.shown_version.max(shown_version);
        avoid_forgotten_epoch(streams.get(self.index), self.framer.as_ref(), &mut self.quorum);
        self.is_held_back = self.lacks_table() && self.quorum.basis_after_skip(|_| true).is_some();
        if self.patience.has_run_out(now, &self.quorum, self.lacks_table()) {
            let (from, wall_time) = (self.quorum.epoch(), self.bootstrap.wall_time(now));
            // The skip is saved with its time, so the next one covers only what follows.
            let age = self.voted_at.replace(wall_time).and_then(|at| wall_time.checked_sub(at));
            self.quorum.skip_epochs(epochs_to_skip(age));
            self.skip = (self.quorum.epoch(), from);
        }
        if !self.listing.is_unlisted() && !self.is_outside() {
            self.claimer.tick(now, &mut self.quorum, rng);
        }
        self.show_fences(streams);
        self.count_votes(now);
        if let Some(framer) = &self.framer {
            streams.set_own_clock(now, self.index, framer.clock(now));
            streams.keep_unsaved(self.index, framer.saved());
        }
    }

    /// Tells the streams which frames to take. Its own takes any epoch, since a forgotten one must be heard of.
    pub fn show_fences(&mut self, streams: &mut Streams) {
        self.repeats.follow_branches(&self.quorum);
        let mut fences = self.quorum.fences().clone();
        fences[usize::from(self.index)].epoch = Position::LAST_EPOCH;
        streams.set_fences(&fences);
    }

    /// What the log should come to hold: all that this intake or a peer that is in touch has synced.
    pub fn backfill_goal(&self, now: Time) -> Positions {
        let mut goal = self.quorum.synced().clone();
        self.quorum.in_touch(now).for_each(|report| goal.raise_to(&report.synced));
        goal
    }

    /// The part of what this log has `discarded` that no other log can supply.
    pub fn dropped_everywhere(&self, now: Time, discarded: &Positions) -> Positions {
        backfill::dropped_everywhere(now, &self.quorum, discarded)
    }

    /// Rewrites each damaged chunk for which a peer has sent a `replacement`, and gives up the frames that no log has.
    /// The log has been short of its goal for `behind_for`.
    pub fn backfill(
        &mut self,
        now: Time,
        behind_for: Duration,
        replacement: impl Fn(ChunkName) -> Option<Vec<Frame>>,
    ) {
        self.backfill.give_up_discarded(now, &self.quorum, behind_for);
        for (stream, hole) in Vec::from_iter(self.repeats.recall.holes()) {
            let frames = replacement(ChunkName { stream, position: hole.after.next() });
            frames.iter().flatten().for_each(|frame| self.repeats.notice_stored(frame));
        }
        self.backfill.mend_damage(now, &self.quorum, replacement, &mut self.writer);
        if let Some(lost) = self.guard.beyond_mending(now, &self.quorum) {
            self.backfill.give_up(&lost);
            self.quorum.owes_sweep |= !self.repeats.finished().covers(&lost);
        }
        self.sweep_for_damage();
    }

    /// A peer that does not answer counts as near, so that nothing is slowed for it.
    pub fn pace_commits(&mut self, now: Time, routes: &impl IntakeRoutes) {
        let round_trip = |index| routes.round_trip(now, index).unwrap_or_default();
        let mut round_trips: Vec<_> = routes.others().map(round_trip).chain([Duration::ZERO]).collect();
        round_trips.sort_unstable();
        self.writer.pace(round_trips[round_trips.len() / 2]);
    }

    pub fn is_majority_far(&self) -> bool {
        self.writer.is_spaced()
    }

    /// Takes how long the farthest site can wait. Every server pays for each frame, so fewer are sealed where that is long
    /// and acknowledgements take long anyway.
    pub fn space_frames(&mut self, farthest_spacing: Option<Duration>, cx: &Context) {
        let affordable = farthest_spacing.filter(|_| self.is_majority_far()).unwrap_or_default();
        if let Some(framer) = &mut self.framer {
            framer.spacing = affordable
                .min(LONGEST_FRAME_SPACING)
                .max(Duration::from_micros(cx.tuning().frame_spacing_us));
        }
    }

    /// When a report or a commit is next due.
    pub fn due(&self) -> Time {
        self.reporter.due().min(self.writer.due())
    }
}
