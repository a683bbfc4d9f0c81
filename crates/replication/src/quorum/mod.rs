//! Every rule that an acknowledgement, an epoch or a confirmation rests on. `lab/model` checks them.
//!
//! Intakes send each other [`Report`]s all the time. A report is a *vote* for the frames that its sender has synced. It
//! is also a question, and the next report in the other direction is the *answer*.
//!
//! Each start claims a new epoch, and intakes merge what they know of each other's epochs from every
//! report. Whatever an intake said in an older epoch stops counting at once, since its disk may have been
//! lost since. If a majority still counts such a stale report, one of its members either knows of the new
//! epoch, or has handed its frames to the recovering intake.
//!
//! ```text
//! start --> Superseded --claims an epoch--> Recovering --has synced enough answers--> Recovered
//!               ^                               |                                         |
//!               +------- another process claims the index, or the streams fork -----------+
//! ```
//!
//! Any phase can end in `DiskFailed`, which is final.
//!
//! Invariants:
//!
//! 1. No index's epoch ever falls, and at most one process recovers in an epoch.
//! 2. Peers are told only of frames and fences that are on disk, so a crash takes no vote back.
//! 3. Only a recovered intake votes, and it has synced all that was in the answers on which it recovered.
//! 4. A majority is one of the [`Voters`], and only of those that name the same voters in their reports.

mod basis;
mod votes;

use std::time::Duration;

use larkspur_base::Voters;
use larkspur_base::timing::{INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER};
use larkspur_table::Registers;
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position, Positions};
use larkspur_wire::{DiskStanding, Fence, LastAddress, LastAddresses, Nonce, Report, ReportSource};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Recovering,
    Recovered,
    /// It has yet to claim an epoch, or another process has claimed the same or a later one.
    Superseded,
    DiskFailed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// It holds every acknowledged frame, or a sweep that stands in for it.
    Whole,
    /// It may lack some, so its epoch must open with a sweep.
    Sweeping,
}

/// What a starting intake may recover on. The first that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Basis {
    /// A majority of verified peers has answered, or everyone has.
    Verified,
    /// Its own disk is proven, and makes a majority with peers that are recovered or proven.
    Proven,
    /// A majority of recovered peers has answered. They hold every acknowledged frame, or a later sweep.
    Recovered,
    /// A majority has answered whose disks are not known to be old, or the operator has given up the rest.
    Bare,
}

impl Basis {
    /// Whether no epoch of this index can be known only to the missing intakes.
    pub fn knows_every_epoch(self) -> bool {
        matches!(self, Self::Verified | Self::Proven)
    }
}

/// What a peer had synced at some time after this intake asked.
struct PeerAnswer {
    asked: Time,
    recovered: bool,
    lacks_frames: bool,
    disk: DiskStanding,
    synced: Positions,
    /// Only recovery and verification need these copied. A confirmation need not wait for a change that is only proposed.
    table: Option<Registers>,
}

impl PeerAnswer {
    fn is_met_by(&self, synced: &Positions, table: &Registers) -> bool {
        synced.covers(&self.synced) && self.table.is_none_or(|theirs| table.covers(&theirs))
    }
}

/// What a peer has said in its newest epoch.
#[derive(Default)]
struct IntakePeer {
    latest: Option<(Report, Time)>,
    /// Since when its reports have come without a break, and have all echoed the same one of this intake's.
    same_echo_since: Time,
    /// When a report last showed that its disk had ended another sync.
    last_synced: Option<Time>,
    /// The newest answer whose frames this intake has synced too.
    met: Option<PeerAnswer>,
    /// An answer that waits for frames. Later ones do not displace it, or under load none would be met.
    unmet: Option<PeerAnswer>,
}

pub struct Quorum {
    own: usize,
    /// As synced.
    voters: Voters,
    incarnation: u64,
    /// Whether its own disk takes no writes.
    pub is_stuck: bool,
    phase: Phase,
    epoch: u32,
    fences: PerIntake<Fence>,
    /// Peers are only ever told what is on disk.
    synced_fences: PerIntake<Fence>,
    last_addresses: LastAddresses,
    synced_last_addresses: LastAddresses,
    /// Its disk is empty, or known to be an old copy.
    is_outdated: bool,
    /// It has yet to recover, its disk holds all that its last process voted for, and no other has claimed the index since.
    is_proven: bool,
    /// It is proven or recovered, and holds every change to the table that its index has voted for.
    is_verified: bool,
    /// Its claim begins a branch, since the missing intakes may know of epochs that it does not.
    has_skipped: bool,
    /// The operator has given up the missing intakes. The word is spent once it is verified.
    trusts_disks: bool,
    /// The claims that it had heard when it took that word, which holds for them too.
    trusted: [Option<Fence>; MAX_INTAKES],
    /// Its opening has a sweep that is not yet on a majority. Until then a confirmation could rest on it and lack the sweep.
    is_sweeping: bool,
    /// Its next epoch opens with a sweep, whatever it recovers on. It is stored with the fences.
    pub owes_sweep: bool,
    /// Rival intakes have gone on apart, so no majority of these proves that it has every purge and revocation.
    pub is_contested: bool,
    /// When it last [abstained](Self::abstains).
    abstained: Option<Time>,
    synced: Positions,
    synced_table: Registers,
    peers: Vec<IntakePeer>,
}

impl Quorum {
    pub fn new(
        own: u8,
        voters: Voters,
        incarnation: u64,
        (fences, last_addresses): (PerIntake<Fence>, LastAddresses),
        (synced, synced_table): (Positions, Registers),
    ) -> Self {
        Self {
            own: own.into(),
            voters,
            incarnation,
            is_stuck: false,
            phase: Phase::Superseded,
            epoch: 0,
            peers: fences.iter().map(|_| IntakePeer::default()).collect(),
            synced_fences: fences.clone(),
            fences,
            last_addresses,
            synced_last_addresses: last_addresses,
            is_outdated: false,
            is_proven: false,
            is_verified: false,
            has_skipped: false,
            trusts_disks: false,
            trusted: [None; _],
            is_sweeping: false,
            owes_sweep: false,
            is_contested: false,
            abstained: None,
            synced,
            synced_table,
        }
    }

    /// Its disk holds all that its last process voted for. Call it before any input.
    pub fn prove(&mut self, was_verified: bool) {
        (self.is_proven, self.is_verified) = (true, was_verified);
    }

    /// Takes the operator's word that the missing intakes are off, and that their changes to the table may be lost.
    pub fn trust_disks(&mut self) {
        if self.is_verified() { self.pass_trust_on() } else { self.trusts_disks = true }
    }

    fn pass_trust_on(&mut self) {
        for (index, peer) in self.peers.iter().enumerate() {
            self.trusted[index] = peer.latest.as_ref().map(|_| self.fences[index]);
        }
    }

    pub(crate) fn trusts_disks(&self) -> bool {
        self.trusts_disks
    }

    /// Whether its reports are votes.
    pub fn is_voting(&self) -> bool {
        self.phase == Phase::Recovered && !self.is_sweeping
    }

    /// Whether it votes on the table too.
    pub fn is_verified(&self) -> bool {
        self.is_voting() && self.is_verified
    }

    /// `Some` while peers count on this disk, so that a record of its votes must be kept. It says whether the intake is
    /// verified, and so votes on the table too.
    pub fn proof(&self) -> Option<bool> {
        (self.is_voting() || self.is_proven).then_some(self.is_verified)
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    pub fn last_addresses(&self) -> LastAddresses {
        self.last_addresses
    }

    pub fn fences(&self) -> &PerIntake<Fence> {
        &self.fences
    }

    pub fn synced_fences(&self) -> &PerIntake<Fence> {
        &self.synced_fences
    }

    pub fn synced(&self) -> &Positions {
        &self.synced
    }

    /// A peer's newest report in its newest epoch, and when it came.
    pub fn latest(&self, index: u8) -> Option<&(Report, Time)> {
        self.peers[usize::from(index)].latest.as_ref()
    }

    /// The peers that hear this intake, and are heard by it.
    pub fn in_touch(&self, now: Time) -> impl Iterator<Item = &Report> + Clone {
        let latest = self.peers.iter().filter_map(|peer| peer.latest.as_ref());
        latest
            .filter(move |(report, heard)| {
                now - *heard < INTAKE_UNHEARD_AFTER && self.answers_within(now, report, INTAKE_DOWN_AFTER)
            })
            .map(|(report, _)| report)
    }

    pub fn index(&self) -> u8 {
        self.own as u8
    }

    pub fn voters(&self) -> Voters {
        self.voters
    }

    /// Adopts voters that have been synced. Answers that were given under other voters count no longer.
    pub(crate) fn set_voters(&mut self, voters: Voters) {
        if std::mem::replace(&mut self.voters, voters) != voters {
            self.forget_answers();
        }
    }

    /// Makes room for intakes that have been added.
    pub fn widen(&mut self, intakes: usize) {
        self.peers.resize_with(intakes, IntakePeer::default);
        for fences in [&mut self.fences, &mut self.synced_fences] {
            fences.extend((fences.len()..intakes).map(|_| Fence::default()));
        }
        self.synced.widen(intakes);
    }

    fn forget_answers(&mut self) {
        self.peers.iter_mut().for_each(|peer| (peer.met, peer.unmet) = (None, None));
    }

    /// Whether these peers make a majority with this intake.
    pub(crate) fn makes_majority(&self, peers: impl Iterator<Item = u8>) -> bool {
        self.voters.are_most(peers.chain([self.index()]))
    }

    fn working_peers(&self, now: Time) -> impl Iterator<Item = u8> {
        self.in_touch(now).filter(|report| report.recovered && !report.is_stuck).map(|report| report.index)
    }

    /// The recovered intakes that are in touch and can save, this one included.
    pub fn working(&self, now: Time) -> impl Iterator<Item = u8> {
        self.working_peers(now).chain((self.is_voting() && !self.is_stuck).then_some(self.index()))
    }

    fn claim(&self) -> Fence {
        Fence { epoch: self.epoch, claimant: Some(self.incarnation), ..self.fences[self.own] }
    }

    pub fn claim_next_epoch(&mut self) {
        if self.phase == Phase::Superseded && self.fences[self.own].epoch < Position::LAST_EPOCH {
            self.has_skipped = false;
            self.claim_epoch(self.fences[self.own].epoch + 1);
        }
    }

    /// Stops waiting for the missing intakes. They and the servers may know of epochs that every disk here has forgotten,
    /// so it begins a branch. Any `skipped` is safe, but one that passes those epochs spares them a fork.
    pub fn skip_epochs(&mut self, skipped: u32) {
        if self.phase == Phase::Recovering {
            self.has_skipped = true;
            self.claim_epoch(self.epoch.saturating_add(skipped).min(Position::LAST_EPOCH));
            let branch = &mut self.fences[self.own].branch;
            *branch = branch.skip(self.epoch, self.incarnation);
        }
    }

    fn claim_epoch(&mut self, epoch: u32) {
        (self.phase, self.epoch) = (Phase::Recovering, epoch);
        self.fences[self.own] = self.claim();
        self.forget_answers();
    }

    /// Forgets all peers and its own claim. Call it only while the log is blank.
    pub fn enter_network(&mut self) {
        self.peers.fill_with(IntakePeer::default);
        if self.phase != Phase::DiskFailed {
            self.supersede();
        }
    }

    /// Another process may vote in its index, so its disk proves nothing any more.
    fn supersede(&mut self) {
        (self.phase, self.is_proven, self.is_verified) = (Phase::Superseded, false, false);
    }

    fn is_vote(&self, report: &Report) -> bool {
        report.voters == self.voters && self.voters.contains(report.index)
    }

    pub(crate) fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    pub fn set_outdated(&mut self, is_outdated: bool) {
        self.is_outdated = is_outdated;
        if is_outdated {
            (self.is_proven, self.is_verified) = (false, false);
        }
    }

    /// Whether a crash would leave any doubt of this index standing.
    fn is_doubt_synced(&self, index: usize) -> bool {
        self.last_addresses[index] != LastAddress::IN_DOUBT
            || self.synced_last_addresses[index] == LastAddress::IN_DOUBT
    }

    /// What to echo to a peer, and what to say of this disk. One from a new machine is answered only once that is synced.
    pub fn answer_for(&self, index: u8) -> (Option<Nonce>, DiskStanding) {
        let echo = self.latest(index).map(|(report, _)| report.nonce);
        let index = usize::from(index);
        let standing = DiskStanding {
            is_outdated: self.is_outdated,
            is_proven: self.is_proven,
            is_verified: self.is_verified(),
            trusts_receiver: self.trusted[index] == Some(self.fences[index]),
        };
        (echo.filter(|_| self.is_doubt_synced(index)), standing)
    }

    /// Some other process has used `epoch` in this index, though no intake has it on record.
    pub fn give_way(&mut self, epoch: u32) {
        if matches!(self.phase, Phase::Recovering | Phase::Recovered) {
            self.fences[self.own] =
                Fence { epoch: epoch.max(self.epoch), claimant: None, ..self.fences[self.own] };
            self.supersede();
        }
    }

    pub(crate) fn fail(&mut self) {
        self.phase = Phase::DiskFailed;
    }

    /// Returns whether the report is the newest word of the process that holds its index.
    pub fn hear(&mut self, now: Time, report: &Report, sender: ReportSource) -> bool {
        self.merge_fences(&report.fences);
        let echo = report.echo.filter(|echo| echo.incarnation == self.incarnation && echo.sent <= now);
        let index = usize::from(report.index);
        let has_same_past =
            self.fences.iter().zip(&report.fences).all(|(own, &theirs)| own.continues(theirs));
        if index == self.own || !self.holds_index(report) || !has_same_past {
            return false;
        }
        let is_fenced_for_me = match self.phase {
            Phase::Recovered => self.is_verified || report.fences[self.own].epoch == self.epoch,
            _ => report.fences[self.own] == self.claim(),
        };
        let needs_table = !self.is_verified();
        let is_answer = is_fenced_for_me && self.is_vote(report);
        let peer = &mut self.peers[index];
        match &peer.latest {
            Some((latest, _)) if latest.nonce.incarnation != report.nonce.incarnation => {
                *peer = IntakePeer::default()
            }
            Some((latest, _)) if latest.nonce.sent >= report.nonce.sent => return false,
            _ => {}
        }
        let echoed = |report: &Report| report.echo.map(|echo| echo.sent);
        let is_news = |(latest, heard): &(Report, Time)| {
            echoed(latest) != echoed(report) || now - *heard >= INTAKE_UNHEARD_AFTER
        };
        if peer.latest.as_ref().is_none_or(is_news) {
            peer.same_echo_since = now;
        }
        if peer
            .latest
            .as_ref()
            .is_some_and(|(latest, _)| latest.recovery.write_count < report.recovery.write_count)
        {
            peer.last_synced = Some(now);
        }
        peer.latest = Some((report.clone(), now));
        self.last_addresses[index].hear(sender, report.recovered);
        if let Some(echo) = echo.filter(|_| is_answer) {
            let answer = PeerAnswer {
                asked: echo.sent,
                recovered: report.recovered,
                lacks_frames: report.recovery.lacks_frames,
                disk: report.recovery.disk,
                synced: report.synced.clone(),
                table: needs_table.then_some(report.table),
            };
            if answer.is_met_by(&self.synced, &self.synced_table) {
                (peer.met, peer.unmet) = (Some(answer), None);
            } else {
                peer.unmet.get_or_insert(answer);
            }
            self.trusts_disks |= report.recovery.disk.trusts_receiver && !self.is_verified;
        }
        if self.phase == Phase::Recovering {
            self.adopt_doubts(index, &report.recovery.last_addresses);
        }
        true
    }

    /// A machine that was replaced is known for that only to the majority that its successor recovered from. So
    /// a starting intake doubts each last address on which a peer differs, unless it has itself heard that index recovered.
    fn adopt_doubts(&mut self, peer: usize, theirs: &[LastAddress]) {
        let mine = self.last_addresses;
        for (index, &theirs) in theirs.iter().enumerate().filter(|&(index, _)| index != peer) {
            let differs =
                if index == self.own { theirs == LastAddress::IN_DOUBT } else { theirs != mine[index] };
            if differs && !self.peers[index].latest.as_ref().is_some_and(|(report, _)| report.recovered) {
                self.last_addresses[index] = LastAddress::IN_DOUBT;
            }
        }
    }

    /// At most one process ever recovers in an epoch, so a recovered one holds it whoever else claimed it.
    pub(crate) fn holds_index(&self, report: &Report) -> bool {
        let fence = self.fences[usize::from(report.index)];
        report.epoch == fence.epoch && (report.recovered || fence.claimant == Some(report.nonce.incarnation))
    }

    fn merge_fences(&mut self, theirs: &[Fence]) {
        let own = self.fences[self.own];
        let mut has_other_past = false;
        for ((mine, &theirs), peer) in self.fences.iter_mut().zip(theirs).zip(&mut self.peers) {
            let merged = mine.merged(theirs);
            has_other_past |= !merged.continues(*mine);
            if std::mem::replace(mine, merged).epoch < merged.epoch {
                *peer = IntakePeer::default();
            }
        }
        self.owes_sweep |= has_other_past;
        let is_superseded = match self.phase {
            Phase::DiskFailed => false,
            Phase::Recovered if has_other_past => true,
            Phase::Recovering => self.fences[self.own] != self.claim() || has_other_past,
            Phase::Recovered => self.fences[self.own].epoch > self.epoch,
            // No claim leaves this machine before it is on this disk, so one that is news was made on another.
            Phase::Superseded => self.fences[self.own] != own,
        };
        if is_superseded {
            self.supersede();
        }
    }

    pub fn handle_synced(
        &mut self,
        (fences, last_addresses): (PerIntake<Fence>, LastAddresses),
        synced: Positions,
    ) {
        (self.synced_fences, self.synced_last_addresses, self.synced) = (fences, last_addresses, synced);
        self.widen(self.peers.len());
        self.meet_answers();
    }

    pub fn handle_table_synced(&mut self, registers: Registers) {
        self.synced_table = registers;
        self.meet_answers();
    }

    fn meet_answers(&mut self) {
        for peer in &mut self.peers {
            if let Some(answer) =
                peer.unmet.take_if(|answer| answer.is_met_by(&self.synced, &self.synced_table))
            {
                peer.met = Some(answer);
            }
        }
    }

    /// Whether so many logs lack frames they once held that an acknowledged one may be in none. Intakes that an operator
    /// has given up will never mend this one's damage. What an empty or old disk may only have held, its sweep covers.
    pub(crate) fn majority_lacks_frames(&self, own_lacks_frames: bool, is_damaged: bool) -> bool {
        let lacks = |peer: &&IntakePeer| peer.met.iter().chain(&peer.unmet).any(|answer| answer.lacks_frames);
        let own = self.voters.among(own_lacks_frames.then_some(self.index()));
        let missing = self.voters.count().saturating_sub(self.answers().count() + own);
        let given_up = if self.trusts_disks && is_damaged { missing } else { 0 };
        self.peers.iter().filter(lacks).count() + own + given_up >= self.voters.majority()
    }

    fn are_marks_synced(&self) -> bool {
        self.synced_fences == self.fences && (0..self.peers.len()).all(|index| self.is_doubt_synced(index))
    }

    /// Opens the epoch if the answers allow it, and says how.
    pub fn try_recover(&mut self) -> Option<Recovery> {
        if self.phase != Phase::Recovering || !self.are_marks_synced() {
            return None;
        }
        let basis = self.basis(self.met()).filter(|basis| basis.knows_every_epoch() || self.has_skipped)?;
        // An old disk's own frames are the likeliest to be on missing intakes alone, and its opening covers them.
        self.is_sweeping =
            self.owes_sweep || basis == Basis::Bare || basis == Basis::Recovered && self.is_outdated;
        self.is_verified = basis == Basis::Verified || basis == Basis::Proven && self.is_verified;
        (self.phase, self.is_proven, self.is_outdated) = (Phase::Recovered, false, false);
        self.last_addresses[self.own] = LastAddress::default();
        Some(if self.is_sweeping { Recovery::Sweeping } else { Recovery::Whole })
    }

    /// Lets a recovered intake begin to vote, and to vote on the table, as soon as it may. Returns whether it has just
    /// been verified on the operator's word alone.
    pub fn review_standing(&mut self) -> bool {
        if self.phase != Phase::Recovered {
            return false;
        }
        assert!(self.synced_fences[self.own].epoch >= self.epoch, "a recovered epoch is not on disk");
        if self.is_sweeping {
            let has_sweep = |synced: &Positions| synced[self.own] >= Position::new(self.epoch, 0);
            let latest = self.peers.iter().filter_map(|peer| Some(&peer.latest.as_ref()?.0));
            let holders = latest.filter(|report| self.is_vote(report) && has_sweep(&report.synced));
            self.is_sweeping = !(has_sweep(&self.synced) && self.makes_majority(holders.map(|it| it.index)));
            self.owes_sweep &= self.is_sweeping;
        }
        let may_verify = !self.is_verified && self.is_voting() && self.are_marks_synced();
        let is_shown = may_verify && self.basis(self.met()) == Some(Basis::Verified);
        let is_on_word = may_verify && !is_shown && self.has_operators_word(self.met());
        if is_on_word {
            self.pass_trust_on();
        }
        self.is_verified |= is_shown || is_on_word;
        self.trusts_disks &= !self.is_verified;
        is_on_word
    }

    /// Whether the report answers a recent ask, and so is not a late packet from a process long dead.
    pub(crate) fn answers_within(&self, now: Time, report: &Report, limit: Duration) -> bool {
        report.echo.is_some_and(|echo| echo.incarnation == self.incarnation && now - echo.sent < limit)
    }

    /// Whether a majority of recovered intakes is in touch and has synced a peer's claim, so that it needs no sweep.
    pub(crate) fn can_recover(&self, now: Time, index: u8) -> bool {
        let has_claim =
            |fences: &[Fence]| fences.get(usize::from(index)) == self.fences.get(usize::from(index));
        let helpers = self.in_touch(now).filter(|report| report.recovered && has_claim(&report.fences));
        self.is_voting()
            && has_claim(&self.synced_fences)
            && self.makes_majority(helpers.map(|report| report.index))
    }

    /// Whether a majority is heard, even if it has not yet shown that it hears this intake.
    pub(crate) fn hears_majority(&self, now: Time) -> bool {
        let latest = self.peers.iter().filter_map(|peer| peer.latest.as_ref());
        let heard = latest.filter(|(report, heard)| report.recovered && now - *heard < INTAKE_UNHEARD_AFTER);
        self.makes_majority(heard.map(|(report, _)| report.index))
    }

    /// Whether the reports that it sends now are to say that it *abstains*: it will rest no lease on an answer to them. Peers
    /// then stop waiting for an intake that hears no majority, as they do for a dead one.
    pub(crate) fn abstains(&mut self, now: Time) -> bool {
        let latest = self.peers.iter().filter_map(|peer| peer.latest.as_ref());
        let heard = latest.filter(|(_, heard)| now - *heard < INTAKE_UNHEARD_AFTER);
        let is_deaf = !self.makes_majority(heard.map(|(report, _)| report.index));
        if is_deaf {
            self.abstained = Some(now);
        }
        is_deaf
    }

    /// A peer that has stopped hearing this intake is missed as soon as one that has stopped being heard.
    pub fn has_majority(&self, now: Time) -> bool {
        let listens = |&peer: &u8| now - self.peers[usize::from(peer)].same_echo_since < INTAKE_UNHEARD_AFTER;
        self.makes_majority(self.working_peers(now).filter(listens))
    }
}
