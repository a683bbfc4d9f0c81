//! One intake process: the protocol's `quorum.rs`, with small numbers and without clocks.
//!
//! A moment is represented by the frames that had been acknowledged by then. That set only grows, so
//! it orders moments, and it is all that a confirmation has to cover.

use crate::bounds::{Bounds, MAX_SEATS, Rule};
use crate::stream::{ERA, Frames, Position, Stream, era_of};

type Moment = Frames;

/// For each seat's stream, the last era whose beginning is held.
pub type Eras = [u8; MAX_SEATS];

fn covers(mine: Eras, theirs: Eras) -> bool {
    mine.into_iter().zip(theirs).all(|(mine, theirs)| mine >= theirs)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Fence {
    pub epoch: u8,
    pub claimant: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Contents {
    pub fences: [Fence; MAX_SEATS],
    pub frames: Frames,
    /// But for seat 0's, which follows from the frames.
    pub other_eras: Eras,
}

impl Contents {
    pub fn eras(&self, stream: &Stream) -> Eras {
        let mut eras = self.other_eras;
        eras[0] = era_of(stream.prefix(self.frames));
        eras
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Phase {
    Recovering,
    Opening,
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
    pub seat: usize,
    pub to: usize,
    epoch: u8,
    recovered: bool,
    nonce: Nonce,
    echo: Option<Nonce>,
    fences: [Fence; MAX_SEATS],
    synced: Position,
    eras: Eras,
    /// A bit for each delayed report of the same seat that is no newer than this one.
    pub overtakes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Latest {
    nonce: Nonce,
    vote: Position,
    own_era: u8,
    overtakes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Answer {
    asked: Moment,
    recovered: bool,
    synced: Position,
    eras: Eras,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Peer {
    latest: Option<Latest>,
    met: Option<Answer>,
    unmet: Option<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Process {
    pub seat: usize,
    /// Unique within its seat.
    pub incarnation: u8,
    pub phase: Phase,
    pub epoch: u8,
    pub memory: Contents,
    pub disk: Contents,
    /// What it has sealed in its present epoch.
    pub sealed: Frames,
    peers: [Peer; MAX_SEATS],
}

impl Process {
    pub fn start(seat: usize, incarnation: u8, disk: Contents) -> Self {
        let peers = Default::default();
        let mut process =
            Self { seat, incarnation, phase: Phase::Outbid, epoch: 0, memory: disk, disk, sealed: 0, peers };
        process.claim();
        process
    }

    pub fn is_recovering(&self) -> bool {
        matches!(self.phase, Phase::Recovering | Phase::Opening)
    }

    fn own_claim(&self) -> Fence {
        Fence { epoch: self.epoch, claimant: Some(self.incarnation) }
    }

    pub fn claim(&mut self) {
        self.claim_epoch(self.memory.fences[self.seat].epoch + 1);
    }

    pub fn claim_era(&mut self) {
        self.claim_epoch(self.epoch.next_multiple_of(ERA));
    }

    fn claim_epoch(&mut self, epoch: u8) {
        (self.phase, self.epoch, self.sealed) = (Phase::Recovering, epoch, 0);
        self.memory.fences[self.seat] = self.own_claim();
        self.forget_answers();
    }

    pub fn give_way(&mut self) {
        (self.phase, self.memory.fences[self.seat].claimant) = (Phase::Outbid, None);
        self.forget_answers();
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

    fn synced(&self, stream: &Stream, bounds: &Bounds) -> Position {
        stream.prefix(if bounds.has(Rule::VoteAfterSync) { self.disk.frames } else { self.memory.frames })
    }

    pub fn report(&self, to: usize, now: Moment, stream: &Stream, bounds: &Bounds) -> Report {
        Report {
            seat: self.seat,
            to,
            epoch: self.epoch,
            recovered: self.phase == Phase::Recovered,
            nonce: Nonce {
                incarnation: self.incarnation,
                sent: if self.is_confirmer(bounds) { now } else { 0 },
            },
            echo: self.peers[to].latest.map(|latest| latest.nonce),
            fences: self.disk.fences,
            synced: self.synced(stream, bounds),
            eras: self.disk.eras(stream),
            overtakes: 0,
        }
    }

    fn is_confirmer(&self, bounds: &Bounds) -> bool {
        bounds.confirmers.contains(&self.seat)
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
        let fence = self.memory.fences[report.seat];
        let holds_seat = report.epoch == fence.epoch
            && (report.recovered || fence.claimant == Some(report.nonce.incarnation));
        if !holds_seat && (bounds.has(Rule::CrashVectors) || report.epoch >= fence.epoch) {
            return;
        }
        let is_fenced_for_me = self.phase == Phase::Recovered
            || report.fences[self.seat] == self.own_claim()
            || !bounds.has(Rule::ClaimSyncedFirst);
        let (synced, is_confirmer) = (self.synced(stream, bounds), self.is_confirmer(bounds));
        let peer = &mut self.peers[report.seat];
        match peer.latest {
            Some(latest) if latest.nonce.incarnation != report.nonce.incarnation => *peer = Peer::default(),
            Some(latest) if slot.is_some_and(|slot| latest.overtakes >> slot & 1 == 1) => return,
            _ => {}
        }
        // What can affect no checked decision is not remembered, which merges many states.
        let vote = if report.recovered && self.seat == 0 { report.synced } else { 0 };
        peer.latest = Some(Latest {
            nonce: report.nonce,
            vote,
            own_era: report.eras[self.seat],
            overtakes: report.overtakes,
        });
        let wants_answers = self.phase == Phase::Recovering || is_confirmer;
        if let Some(echo) = report.echo
            && echo.incarnation == self.incarnation
            && is_fenced_for_me
            && wants_answers
        {
            let asked = if bounds.has(Rule::Nonces) { echo.sent } else { now };
            let answer =
                Answer { asked, recovered: report.recovered, synced: report.synced, eras: report.eras };
            if synced >= answer.synced && covers(self.disk.eras(stream), answer.eras)
                || !bounds.has(Rule::CopyBeforeCounting)
            {
                (peer.met, peer.unmet) = (Some(Answer { synced: 0, eras: Eras::default(), ..answer }), None);
            } else {
                peer.unmet.get_or_insert(answer);
            }
        }
    }

    fn merge_fences(&mut self, report: &Report, bounds: &Bounds) {
        for (seat, theirs) in report.fences.into_iter().enumerate() {
            let mine = &mut self.memory.fences[seat];
            if !bounds.has(Rule::RelayedFences) && seat != report.seat && seat != self.seat {
                continue;
            }
            if theirs.epoch > mine.epoch {
                *mine = theirs;
                if bounds.has(Rule::CrashVectors) {
                    self.peers[seat] = Peer::default();
                }
            } else if theirs.epoch == mine.epoch && theirs.claimant != mine.claimant {
                if bounds.has(Rule::OneClaimant) {
                    mine.claimant = None;
                } else if seat == report.seat {
                    *mine = theirs;
                }
            }
        }
        let own = self.memory.fences[self.seat];
        let is_outbid = match self.phase {
            Phase::Recovering | Phase::Opening => own != self.own_claim(),
            Phase::Recovered => own.epoch > self.epoch && bounds.has(Rule::Fencing),
            Phase::Outbid => false,
        };
        if is_outbid {
            self.phase = Phase::Outbid;
            self.forget_answers();
        }
    }

    pub fn sync(&mut self, stream: &Stream) {
        self.disk = self.memory;
        let (synced, eras) = (stream.prefix(self.disk.frames), self.disk.eras(stream));
        for peer in &mut self.peers {
            if let Some(answer) =
                peer.unmet.take_if(|answer| synced >= answer.synced && covers(eras, answer.eras))
            {
                peer.met = Some(Answer { synced: 0, eras: Eras::default(), ..answer });
            }
        }
    }

    /// Returns whether the epoch has just opened.
    pub fn try_recover(&mut self, bounds: &Bounds) -> bool {
        let answers = || self.peers.iter().filter_map(|peer| peer.met);
        let begins_era = self.epoch.is_multiple_of(ERA);
        let needed = if !bounds.has(Rule::RecoveryQuorum) || begins_era && !bounds.has(Rule::AllButOne) {
            bounds.majority()
        } else {
            bounds.seats - usize::from(begins_era && bounds.seats >= 5)
        };
        let is_done = self.phase == Phase::Recovering
            && self.disk.fences == self.memory.fences
            && (answers().filter(|answer| answer.recovered).count() >= bounds.majority()
                || answers().count() + 1 >= needed);
        if is_done {
            self.phase = Phase::Opening;
        }
        is_done
    }

    /// Returns whether recovery has just ended.
    pub fn finish_opening(&mut self, stream: &Stream, bounds: &Bounds) -> bool {
        let era = self.epoch / ERA;
        let holders =
            self.peers.iter().filter(|peer| peer.latest.is_some_and(|latest| latest.own_era >= era));
        let is_saved = self.disk.eras(stream)[self.seat] >= era && holders.count() + 1 >= bounds.majority();
        let is_done = self.phase == Phase::Opening && (is_saved || !bounds.has(Rule::EraSavedFirst));
        if is_done {
            self.phase = Phase::Recovered;
            if !self.is_confirmer(bounds) {
                self.forget_answers();
            }
        }
        is_done
    }

    fn reached_by_majority<T: Ord + Copy + Default>(
        &self,
        own: T,
        theirs: impl Fn(&Peer) -> Option<T>,
        bounds: &Bounds,
    ) -> T {
        if self.phase != Phase::Recovered {
            return T::default();
        }
        let mut values = self.peers.each_ref().map(|peer| theirs(peer).unwrap_or_default());
        values[self.seat] = own;
        values.sort_unstable();
        values[MAX_SEATS - bounds.majority()]
    }

    pub fn saved(&self, stream: &Stream, bounds: &Bounds) -> Position {
        self.reached_by_majority(self.synced(stream, bounds), |peer| Some(peer.latest?.vote), bounds)
    }

    pub fn confirmed_as_of(&self, now: Moment, bounds: &Bounds) -> Moment {
        let vouches = |answer: &Answer| answer.recovered || !bounds.has(Rule::OnlyRecoveredVouch);
        self.reached_by_majority(now, |peer| Some(peer.met.filter(vouches)?.asked), bounds)
    }
}
