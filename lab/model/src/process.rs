//! One intake process: the protocol's quorum, with small numbers and without clocks.
//!
//! A moment is represented by the frames that had been acknowledged by then. That set only grows, so
//! it orders moments, and it is all that a confirmation has to cover.

use larkspur_protocol::Branch;
use larkspur_wire::DiskStanding;

use crate::bounds::{Bounds, MAX_MEMBERS, Rule};
use crate::stream::{Frames, Position, Prefixes, Stream, covers, opening_of};
use crate::{LastAddress, LastAddresses, ReportSource};

type Moment = Frames;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Fence {
    pub epoch: u8,
    pub claimant: Option<u8>,
    pub branch: Branch,
}

impl Fence {
    pub fn widened(self) -> crate::Fence {
        crate::Fence { epoch: self.epoch.into(), claimant: self.claimant.map(u64::from), branch: self.branch }
    }

    fn merged(self, other: Self) -> Self {
        let crate::Fence { epoch, claimant, branch } = self.widened().merged(other.widened());
        Self { epoch: epoch as u8, claimant: claimant.map(|it| it as u8), branch }
    }

    fn continues(self, earlier: Self) -> bool {
        self.widened().continues(earlier.widened())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Contents {
    pub fences: [Fence; MAX_MEMBERS],
    pub frames: Frames,
    pub last_addresses: LastAddresses,
    /// An intake has recovered on it. A rollback keeps that, so it is never found out.
    pub is_sound: bool,
    pub owes_sweep: bool,
}

/// What an epoch was opened on.
#[derive(Clone, Copy, PartialEq)]
pub enum Basis {
    Everyone,
    Verified,
    Proven,
    Recovered,
    Bare,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Phase {
    Recovering,
    Recovered,
    Outbid,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Nonce {
    incarnation: u8,
    sent: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Report {
    pub member: usize,
    pub to: usize,
    epoch: u8,
    recovered: bool,
    nonce: Nonce,
    echo: Option<Nonce>,
    fences: [Fence; MAX_MEMBERS],
    synced: Prefixes,
    /// The sender's machine.
    from: u8,
    last_addresses: [LastAddress; MAX_MEMBERS],
    disk: DiskStanding,
    /// A bit for each delayed report of the same member ID that is no newer than this one.
    pub overtakes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Latest {
    nonce: Nonce,
    vote: Position,
    is_recovered: bool,
    has_sweep: bool,
    overtakes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Answer {
    asked: Moment,
    recovered: bool,
    synced: Prefixes,
    disk: DiskStanding,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Peer {
    latest: Option<Latest>,
    met: Option<Answer>,
    unmet: Option<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Process {
    pub member: usize,
    /// Unique within its member ID.
    pub incarnation: u8,
    pub phase: Phase,
    pub epoch: u8,
    pub memory: Contents,
    pub disk: Contents,
    /// What it has sealed in its present epoch.
    pub sealed: Frames,
    peers: [Peer; MAX_MEMBERS],
    machine: u8,
    is_proven: bool,
    is_verified: bool,
    pub has_skipped: bool,
    pub is_sweeping: bool,
}

/// The first machines have the configured addresses, and each replacement has a new one.
pub fn sender(machine: usize, member: usize) -> ReportSource {
    ReportSource { address: ([127, 0, 0, 1], machine as u16).into(), is_configured: machine == member }
}

impl Process {
    /// `record` is the last process's [`Self::proof`], if that has been kept.
    pub fn start(
        member: usize,
        incarnation: u8,
        disk: Contents,
        machine: usize,
        record: Option<bool>,
    ) -> Self {
        let mut process = Self {
            member,
            incarnation,
            phase: Phase::Outbid,
            epoch: 0,
            memory: disk,
            disk,
            sealed: 0,
            peers: Default::default(),
            machine: machine as u8,
            is_proven: record.is_some(),
            is_verified: record == Some(true),
            has_skipped: false,
            is_sweeping: false,
        };
        process.claim();
        process
    }

    pub fn is_recovering(&self) -> bool {
        self.phase == Phase::Recovering
    }

    fn own_claim(&self) -> Fence {
        Fence { epoch: self.epoch, claimant: Some(self.incarnation), ..self.memory.fences[self.member] }
    }

    pub fn claim(&mut self) {
        self.claim_epoch(self.memory.fences[self.member].epoch + 1, false);
    }

    /// It goes no further than any claim, as if its clock had gone back with its disk.
    pub fn skip(&mut self, bounds: &Bounds) {
        self.claim_epoch(self.epoch + 1, true);
        if bounds.has(Rule::Branches) {
            let branch = &mut self.memory.fences[self.member].branch;
            *branch = branch.skip(self.epoch.into(), self.incarnation.into());
        }
    }

    /// Whether it and a process with these fences would go on voting once they had heard each other.
    pub fn has_same_past(&self, fences: &[Fence]) -> bool {
        let mut pairs = self.memory.fences.iter().zip(fences);
        pairs.all(|(&own, &theirs)| [own, theirs].into_iter().all(|it| own.merged(theirs).continues(it)))
    }

    pub fn has_heard(&self, fences: &[Fence]) -> bool {
        self.memory.fences.iter().zip(fences).all(|(&own, &theirs)| own.merged(theirs) == own)
    }

    fn claim_epoch(&mut self, epoch: u8, is_skip: bool) {
        (self.phase, self.epoch, self.sealed, self.has_skipped) = (Phase::Recovering, epoch, 0, is_skip);
        self.memory.fences[self.member] = self.own_claim();
        self.forget_answers();
    }

    pub fn is_voting(&self) -> bool {
        self.phase == Phase::Recovered && !self.is_sweeping
    }

    pub fn is_verified(&self) -> bool {
        self.is_voting() && self.is_verified
    }

    pub fn proof(&self) -> Option<bool> {
        (self.is_voting() || self.is_proven).then_some(self.is_verified)
    }

    fn be_outbid(&mut self, bounds: &Bounds) {
        self.phase = Phase::Outbid;
        if bounds.has(Rule::PeersVoidProof) {
            (self.is_proven, self.is_verified) = (false, false);
        }
        self.forget_answers();
    }

    fn is_doubted(&self, member: usize) -> bool {
        self.memory.last_addresses[member] == LastAddress::IN_DOUBT
    }

    fn is_doubt_synced(&self, member: usize) -> bool {
        !self.is_doubted(member) || self.disk.last_addresses[member] == LastAddress::IN_DOUBT
    }

    pub fn give_way(&mut self, bounds: &Bounds) {
        self.memory.fences[self.member].claimant = None;
        self.be_outbid(bounds);
    }

    fn forget_answers(&mut self) {
        self.peers.iter_mut().for_each(|peer| (peer.met, peer.unmet) = (None, None));
    }

    /// The delayed report in this slot is now newer than any that has been heard.
    pub fn reuse_slot(&mut self, slot: usize) {
        self.peers
            .iter_mut()
            .filter_map(|peer| peer.latest.as_mut())
            .for_each(|latest| latest.overtakes &= !(1 << slot));
    }

    fn synced(&self, stream: &Stream, bounds: &Bounds) -> Prefixes {
        stream.prefixes(if bounds.has(Rule::VoteAfterSync) { self.disk.frames } else { self.memory.frames })
    }

    pub fn report(&self, to: usize, now: Moment, stream: &Stream, bounds: &Bounds) -> Report {
        Report {
            member: self.member,
            to,
            epoch: self.epoch,
            recovered: self.is_voting(),
            nonce: Nonce {
                incarnation: self.incarnation,
                sent: if self.is_confirmer(bounds) { now } else { 0 },
            },
            echo: self.peers[to].latest.map(|latest| latest.nonce).filter(|_| self.is_doubt_synced(to)),
            fences: self.disk.fences,
            synced: self.synced(stream, bounds),
            from: self.machine,
            last_addresses: std::array::from_fn(|member| self.memory.last_addresses[member]),
            disk: DiskStanding {
                is_outdated: !self.memory.is_sound,
                is_proven: self.is_proven,
                is_verified: self.is_verified(),
                trusts_receiver: false,
            },
            overtakes: 0,
        }
    }

    fn is_confirmer(&self, bounds: &Bounds) -> bool {
        bounds.confirmers.contains(&self.member)
    }

    pub fn hear(
        &mut self,
        report: &Report,
        slot: Option<usize>,
        now: Moment,
        stream: &Stream,
        bounds: &Bounds,
    ) {
        self.merge_fences(report, bounds);
        let fence = self.memory.fences[report.member];
        let holds_member = report.epoch == fence.epoch
            && (report.recovered || fence.claimant == Some(report.nonce.incarnation));
        let has_same_past = self.memory.fences.iter().zip(report.fences).all(|(own, it)| own.continues(it));
        if !has_same_past || !holds_member && (bounds.has(Rule::CrashVectors) || report.epoch >= fence.epoch)
        {
            return;
        }
        let is_fenced_for_me = match self.phase {
            Phase::Recovered => self.is_verified || report.fences[self.member].epoch == self.epoch,
            _ => report.fences[self.member] == self.own_claim() || !bounds.has(Rule::ClaimSyncedFirst),
        };
        let is_verified = self.is_verified();
        let (synced, is_confirmer) = (self.synced(stream, bounds), self.is_confirmer(bounds));
        let peer = &mut self.peers[report.member];
        match peer.latest {
            Some(latest) if latest.nonce.incarnation != report.nonce.incarnation => *peer = Peer::default(),
            Some(latest) if slot.is_some_and(|slot| latest.overtakes >> slot & 1 == 1) => return,
            _ => {}
        }
        // What can affect no checked decision is not remembered, which merges many states.
        let vote = if report.recovered && self.member == 0 { report.synced[0] } else { 0 };
        let has_sweep = self.is_sweeping && report.synced[self.member] >= opening_of(self.epoch);
        let is_recovered = report.recovered;
        peer.latest =
            Some(Latest { nonce: report.nonce, vote, is_recovered, has_sweep, overtakes: report.overtakes });
        self.memory.last_addresses[report.member]
            .hear(sender(report.from.into(), report.member), report.recovered);
        let wants_answers = self.phase != Phase::Outbid && !is_verified || is_confirmer;
        if let Some(echo) = report.echo
            && echo.incarnation == self.incarnation
            && is_fenced_for_me
            && wants_answers
        {
            let asked = if bounds.has(Rule::Nonces) { echo.sent } else { now };
            let answer =
                Answer { asked, recovered: report.recovered, synced: report.synced, disk: report.disk };
            if covers(synced, answer.synced) || !bounds.has(Rule::CopyBeforeCounting) {
                (peer.met, peer.unmet) = (Some(Answer { synced: [0; _], ..answer }), None);
            } else {
                peer.unmet.get_or_insert(answer);
            }
        }
        if self.phase == Phase::Recovering {
            self.adopt_doubts(report, bounds);
        }
    }

    fn adopt_doubts(&mut self, report: &Report, bounds: &Bounds) {
        for member in (0..bounds.members).filter(|&member| member != report.member) {
            let (theirs, mine) = (report.last_addresses[member], &mut self.memory.last_addresses[member]);
            let differs = match member == self.member {
                true => theirs == LastAddress::IN_DOUBT,
                false => theirs != *mine && bounds.has(Rule::SharedDoubts),
            };
            if differs && !self.peers[member].latest.is_some_and(|latest| latest.is_recovered) {
                *mine = LastAddress::IN_DOUBT;
            }
        }
    }

    fn merge_fences(&mut self, report: &Report, bounds: &Bounds) {
        let mut has_other_past = false;
        for (member, theirs) in report.fences.into_iter().enumerate() {
            let mine = &mut self.memory.fences[member];
            if !bounds.has(Rule::RelayedFences) && member != report.member && member != self.member {
                continue;
            }
            let merged = mine.merged(theirs);
            has_other_past |= !merged.continues(*mine) && bounds.has(Rule::ForksSweep);
            if merged.epoch > mine.epoch {
                *mine = merged;
                if bounds.has(Rule::CrashVectors) {
                    self.peers[member] = Peer::default();
                }
            } else if theirs.epoch == mine.epoch && theirs.claimant != mine.claimant {
                if bounds.has(Rule::OneClaimant) {
                    mine.claimant = None;
                } else if member == report.member {
                    *mine = theirs;
                }
            }
        }
        let own = self.memory.fences[self.member];
        let is_outbid = match self.phase {
            Phase::Recovering => own != self.own_claim(),
            Phase::Recovered => own.epoch > self.epoch && bounds.has(Rule::Fencing),
            Phase::Outbid => false,
        };
        self.memory.owes_sweep |= has_other_past;
        if is_outbid || has_other_past && self.phase != Phase::Outbid {
            self.be_outbid(bounds);
        }
    }

    pub fn sync(&mut self, stream: &Stream) {
        self.disk = self.memory;
        let synced = stream.prefixes(self.disk.frames);
        for peer in &mut self.peers {
            if let Some(answer) = peer.unmet.take_if(|answer| covers(synced, answer.synced)) {
                peer.met = Some(Answer { synced: [0; _], ..answer });
            }
        }
    }

    fn are_marks_synced(&self, bounds: &Bounds) -> bool {
        self.disk.fences == self.memory.fences
            && (0..bounds.members).all(|member| self.is_doubt_synced(member))
    }

    fn basis(&self, bounds: &Bounds) -> Option<Basis> {
        let is_at_last_address = |member: usize| !self.is_doubted(member) || !bounds.has(Rule::MovedIntakes);
        let those = |counts: fn(Answer) -> bool| {
            (0..bounds.members).filter(move |&member| self.peers[member].met.is_some_and(counts))
        };
        let make_majority = |counts| {
            is_at_last_address(self.member)
                && those(counts).filter(|&it| is_at_last_address(it)).count() + 1 >= bounds.majority()
        };
        let everyone = if bounds.has(Rule::RecoveryQuorum) { bounds.members } else { bounds.majority() };
        if those(|it| it.recovered && it.disk.is_verified).count() >= bounds.majority() {
            Some(Basis::Verified)
        } else if those(|_| true).count() + 1 >= everyone {
            Some(Basis::Everyone)
        } else if self.is_proven && make_majority(|it| it.recovered || it.disk.is_proven) {
            Some(Basis::Proven)
        } else if those(|it| it.recovered).count() >= bounds.majority() {
            Some(Basis::Recovered)
        } else {
            (self.memory.is_sound && make_majority(|it| !it.disk.is_outdated)).then_some(Basis::Bare)
        }
    }

    /// Lets a recovered process vote once its sweep is saved. Returns what has just verified it, if anything.
    pub fn review_standing(&mut self, stream: &Stream, bounds: &Bounds) -> Option<Basis> {
        if self.phase == Phase::Recovered && self.is_sweeping {
            let holders = self.peers.iter().filter(|peer| peer.latest.is_some_and(|latest| latest.has_sweep));
            let is_saved = self.synced(stream, bounds)[self.member] >= opening_of(self.epoch)
                && holders.count() + 1 >= bounds.majority();
            self.is_sweeping = !is_saved && bounds.has(Rule::SweepSavedFirst);
            self.memory.owes_sweep &= self.is_sweeping;
        }
        let may_verify = !self.is_verified && self.is_voting() && self.are_marks_synced(bounds);
        let basis =
            self.basis(bounds).filter(|it| may_verify && matches!(it, Basis::Everyone | Basis::Verified));
        self.is_verified |= basis.is_some();
        basis
    }

    /// Opens the epoch if the answers allow it, and says on what.
    pub fn try_recover(&mut self, bounds: &Bounds) -> Option<Basis> {
        if self.phase != Phase::Recovering || !self.are_marks_synced(bounds) {
            return None;
        }
        let basis = self
            .basis(bounds)
            .filter(|it| self.has_skipped || !matches!(it, Basis::Recovered | Basis::Bare))?;
        let sweeps = basis == Basis::Bare || basis == Basis::Recovered && !self.memory.is_sound;
        self.is_sweeping = self.memory.owes_sweep || sweeps && bounds.has(Rule::Sweeps);
        self.is_verified =
            matches!(basis, Basis::Everyone | Basis::Verified) || basis == Basis::Proven && self.is_verified;
        (self.phase, self.is_proven, self.has_skipped, self.memory.is_sound) =
            (Phase::Recovered, false, false, true);
        self.peers.iter_mut().filter_map(|peer| peer.latest.as_mut()).for_each(|it| it.has_sweep = false);
        for (member, last_address) in self.memory.last_addresses.iter_mut().enumerate() {
            if member == self.member
                || *last_address == LastAddress::IN_DOUBT && !bounds.has(Rule::KeptDoubts)
            {
                *last_address = LastAddress::default();
            }
        }
        if self.is_verified && !self.is_confirmer(bounds) {
            self.forget_answers();
        }
        Some(basis)
    }

    fn reached_by_majority<T: Ord + Copy + Default>(
        &self,
        own: T,
        theirs: impl Fn(&Peer) -> Option<T>,
        bounds: &Bounds,
    ) -> T {
        if !self.is_voting() {
            return T::default();
        }
        let mut values = self.peers.each_ref().map(|peer| theirs(peer).unwrap_or_default());
        values[self.member] = own;
        values.sort_unstable();
        values[MAX_MEMBERS - bounds.majority()]
    }

    pub fn saved(&self, stream: &Stream, bounds: &Bounds) -> Position {
        self.reached_by_majority(self.synced(stream, bounds)[0], |peer| Some(peer.latest?.vote), bounds)
    }

    pub fn confirmed_as_of(&self, now: Moment, bounds: &Bounds) -> Moment {
        let vouches = |answer: &Answer| answer.recovered || !bounds.has(Rule::OnlyRecoveredVouch);
        self.reached_by_majority(now, |peer| Some(peer.met.filter(vouches)?.asked), bounds)
    }
}
