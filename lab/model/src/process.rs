//! One intake process: the protocol's quorum, with small numbers and without clocks.
//!
//! A moment is represented by the frames that had been acknowledged by then. That set only grows, so
//! it orders moments, and it is all that a confirmation has to cover.

use crate::bounds::{Bounds, MAX_SEATS, Rule};
use crate::stream::{Frames, Position, Stream, floor_epoch};
use crate::wire::EraStanding;
use crate::{Era, EraMarks, Home, Sender};

type Moment = Frames;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Fence {
    pub epoch: u8,
    pub claimant: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Contents {
    pub fences: [Fence; MAX_SEATS],
    pub frames: Frames,
    pub marks: EraMarks,
}

impl Contents {
    pub fn prefix(&self, stream: &Stream) -> Position {
        stream.prefix(self.frames, self.marks.era)
    }
}

/// What an epoch was opened on.
#[derive(Clone, Copy, PartialEq)]
pub enum Recovery {
    FromMajority,
    FromEveryone,
    Founded,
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
    pub seat: usize,
    pub to: usize,
    epoch: u8,
    recovered: bool,
    nonce: Nonce,
    echo: Option<Nonce>,
    fences: [Fence; MAX_SEATS],
    synced: Position,
    pub era: Era,
    /// The sender's machine.
    from: u8,
    homes: [Home; MAX_SEATS],
    standing: EraStanding,
    /// A bit for each delayed report of the same seat that is no newer than this one.
    pub overtakes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Latest {
    nonce: Nonce,
    vote: Position,
    is_recovered: bool,
    overtakes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Answer {
    asked: Moment,
    recovered: bool,
    synced: Position,
    standing: EraStanding,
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
    machine: u8,
    has_drawn_era: bool,
    founders: [Option<Fence>; MAX_SEATS],
}

/// The first machines have the configured addresses, and each replacement has a new one.
pub fn sender(machine: usize, seat: usize) -> Sender {
    Sender { address: ([127, 0, 0, 1], machine as u16).into(), is_configured: machine == seat }
}

impl Process {
    pub fn start(seat: usize, incarnation: u8, disk: Contents, machine: usize) -> Self {
        let mut process = Self {
            seat,
            incarnation,
            phase: Phase::Outbid,
            epoch: 0,
            memory: disk,
            disk,
            sealed: 0,
            peers: Default::default(),
            machine: machine as u8,
            has_drawn_era: false,
            founders: Default::default(),
        };
        process.claim();
        process
    }

    pub fn is_recovering(&self) -> bool {
        self.phase == Phase::Recovering
    }

    fn own_claim(&self) -> Fence {
        Fence { epoch: self.epoch, claimant: Some(self.incarnation) }
    }

    pub fn claim(&mut self) {
        (self.phase, self.epoch, self.sealed) =
            (Phase::Recovering, self.memory.fences[self.seat].epoch + 1, 0);
        self.memory.fences[self.seat] = self.own_claim();
        self.forget_answers();
    }

    pub fn era(&self) -> Era {
        self.memory.marks.era
    }

    pub fn meet_era(&mut self, era: Era) {
        let (before, era) = (self.era(), self.era().merge(era));
        if era != before {
            self.memory.marks.era = era;
            self.memory.marks.has_strayed |= before != Era::default();
            self.memory.fences = [Fence { epoch: floor_epoch(era), claimant: None }; _];
            (self.phase, self.has_drawn_era, self.founders, self.peers) =
                (Phase::Outbid, false, [None; _], Default::default());
        }
    }

    pub fn draw_era(&mut self, name: u32) {
        self.meet_era(Era::new(self.era().number() + 1, name));
        (self.has_drawn_era, self.memory.marks.has_strayed) = (true, true);
    }

    fn is_doubted(&self, seat: usize) -> bool {
        self.memory.marks.homes[seat] == Home::IN_DOUBT
    }

    fn is_doubt_synced(&self, seat: usize) -> bool {
        !self.is_doubted(seat) || self.disk.marks.homes[seat] == Home::IN_DOUBT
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
        if bounds.has(Rule::VoteAfterSync) { self.disk.prefix(stream) } else { self.memory.prefix(stream) }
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
            echo: self.peers[to].latest.map(|latest| latest.nonce).filter(|_| self.is_doubt_synced(to)),
            fences: self.disk.fences,
            synced: self.synced(stream, bounds),
            era: self.era(),
            from: self.machine,
            homes: std::array::from_fn(|seat| self.memory.marks.homes[seat]),
            standing: EraStanding {
                is_outdated: false,
                has_strayed: self.memory.marks.has_strayed,
                is_receiver_founder: self.founders[to] == Some(self.memory.fences[to]),
            },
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
        self.meet_era(report.era);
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
        let is_recovered = report.recovered;
        peer.latest = Some(Latest { nonce: report.nonce, vote, is_recovered, overtakes: report.overtakes });
        self.memory.marks.homes[report.seat].hear(sender(report.from.into(), report.seat), report.recovered);
        let wants_answers = self.phase == Phase::Recovering || is_confirmer;
        if let Some(echo) = report.echo
            && echo.incarnation == self.incarnation
            && is_fenced_for_me
            && wants_answers
        {
            let asked = if bounds.has(Rule::Nonces) { echo.sent } else { now };
            let answer = Answer {
                asked,
                recovered: report.recovered,
                synced: report.synced,
                standing: report.standing,
            };
            if synced >= answer.synced || !bounds.has(Rule::CopyBeforeCounting) {
                (peer.met, peer.unmet) = (Some(Answer { synced: 0, ..answer }), None);
            } else {
                peer.unmet.get_or_insert(answer);
            }
        }
        if self.phase == Phase::Recovering {
            self.adopt_doubts(report, bounds);
        }
    }

    fn adopt_doubts(&mut self, report: &Report, bounds: &Bounds) {
        for seat in (0..bounds.seats).filter(|&seat| seat != report.seat) {
            let (theirs, mine) = (report.homes[seat], &mut self.memory.marks.homes[seat]);
            let differs = match seat == self.seat {
                true => theirs == Home::IN_DOUBT,
                false => theirs != *mine && bounds.has(Rule::SharedDoubts),
            };
            if differs && !self.peers[seat].latest.is_some_and(|latest| latest.is_recovered) {
                *mine = Home::IN_DOUBT;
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
            Phase::Recovering => own != self.own_claim(),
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
        let synced = self.disk.prefix(stream);
        for peer in &mut self.peers {
            if let Some(answer) = peer.unmet.take_if(|answer| synced >= answer.synced) {
                peer.met = Some(Answer { synced: 0, ..answer });
            }
        }
    }

    /// Opens the epoch if the answers allow it, and says how.
    pub fn try_recover(&mut self, bounds: &Bounds) -> Option<Recovery> {
        if self.phase != Phase::Recovering
            || self.disk.fences != self.memory.fences
            || !(0..bounds.seats).all(|seat| self.is_doubt_synced(seat))
        {
            return None;
        }
        let answers = || self.peers.iter().filter_map(|peer| peer.met);
        let is_everyone = answers().count() + 1 == bounds.seats;
        let is_backer = |seat: usize| {
            let is_trusted = is_everyone || !self.is_doubted(seat) && !self.is_doubted(self.seat);
            self.peers[seat].met.is_some() && (is_trusted || !bounds.has(Rule::MovedIntakes))
        };
        let backers: [_; MAX_SEATS] =
            std::array::from_fn(|seat| is_backer(seat).then_some(self.memory.fences[seat]));
        let is_founder = answers().any(|answer| answer.standing.is_receiver_founder)
            || !bounds.has(Rule::Founders) && self.era().number() > 0;
        let strays =
            answers().map(|answer| answer.standing.has_strayed).chain([self.memory.marks.has_strayed]);
        let loyal = strays.filter(|&has_strayed| !has_strayed || !bounds.has(Rule::Strays)).count();
        let recovery = if self.has_drawn_era && backers.iter().flatten().count() + 1 >= bounds.majority() {
            self.founders = backers;
            Recovery::Founded
        } else if is_founder && answers().count() + 1 >= bounds.majority() {
            Recovery::Founded
        } else if answers().filter(|answer| answer.recovered).count() >= bounds.majority() {
            Recovery::FromMajority
        } else if loyal >= if bounds.has(Rule::RecoveryQuorum) { bounds.seats } else { bounds.majority() } {
            Recovery::FromEveryone
        } else {
            return None;
        };
        (self.phase, self.has_drawn_era, self.memory.marks.has_strayed) = (Phase::Recovered, false, false);
        for (seat, home) in self.memory.marks.homes.iter_mut().enumerate() {
            if seat == self.seat || *home == Home::IN_DOUBT && !bounds.has(Rule::KeptDoubts) {
                *home = Home::default();
            }
        }
        if !self.is_confirmer(bounds) {
            self.forget_answers();
        }
        Some(recovery)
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
