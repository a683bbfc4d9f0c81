//! Every rule that an acknowledgement, an epoch or a confirmation rests on.
//!
//! Each start claims a new epoch, and intakes merge what they know of each other's epochs from every
//! report. Whatever an intake said in an older epoch stops counting at once, since its disk may have been
//! lost since. If a majority still counts such a stale report, one of its members either knows of the new
//! epoch, or has handed its frames to the recovering intake.
//!
//! A majority is one of the [`Voters`], and only of those that name the same voters in their reports.

mod founding;
mod votes;

use std::time::Duration;

use larkspur_types::Time;

use crate::disk::{EraMarks, Fence};
use crate::era::{Era, Home, Sender};
use crate::network_id::NetworkId;
use crate::position::{PerIntake, Positions};
use crate::roster::Voters;
use crate::table::Registers;
use crate::timing::{INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER};
use crate::wire::{EraStanding, Nonce, Report};
use founding::Founding;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Recovering,
    Recovered,
    /// It has yet to claim an epoch, or another process has claimed the same or a later one.
    Superseded,
    DiskFailed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recovery {
    /// It holds every frame that was acknowledged in its era.
    Copied,
    /// It is one of the first to vote in a new era.
    Founded,
}

/// What a peer had synced at some time after this intake asked.
struct Answer {
    asked: Time,
    recovered: bool,
    lacks_frames: bool,
    standing: EraStanding,
    synced: Positions,
    /// Only recovery needs these copied. A confirmation need not wait for a change that is only proposed.
    table: Option<Registers>,
}

impl Answer {
    fn is_met_by(&self, synced: &Positions, table: &Registers) -> bool {
        synced.covers(&self.synced) && self.table.is_none_or(|theirs| table.covers(&theirs))
    }
}

/// What a peer has said in its newest epoch.
#[derive(Default)]
struct Peer {
    latest: Option<(Report, Time)>,
    /// The newest answer whose frames this intake has synced too.
    met: Option<Answer>,
    /// An answer that waits for frames. Later ones do not displace it, or under load none would be met.
    unmet: Option<Answer>,
}

pub(crate) struct Quorum {
    own: usize,
    /// As synced.
    voters: Voters,
    incarnation: u64,
    trust_disks: bool,
    /// Whether its own disk takes no writes.
    pub is_stuck: bool,
    phase: Phase,
    epoch: u32,
    fences: PerIntake<Fence>,
    /// Peers are only ever told what is on disk.
    synced_fences: PerIntake<Fence>,
    founding: Founding,
    synced: Positions,
    synced_table: Registers,
    peers: Vec<Peer>,
}

impl Quorum {
    pub fn new(
        own: u8,
        voters: Voters,
        incarnation: u64,
        trust_disks: bool,
        (fences, era_marks): (PerIntake<Fence>, EraMarks),
        (synced, synced_table): (Positions, Registers),
    ) -> Self {
        let mut quorum = Self {
            own: own.into(),
            voters,
            incarnation,
            trust_disks,
            is_stuck: false,
            phase: Phase::Superseded,
            epoch: 0,
            peers: fences.iter().map(|_| Peer::default()).collect(),
            synced_fences: fences.clone(),
            fences,
            founding: Founding::new(era_marks),
            synced,
            synced_table,
        };
        quorum.raise_fences_to_era();
        quorum
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    pub fn era_marks(&self) -> EraMarks {
        self.founding.marks()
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

    /// They are on disk. Answers that were given under other voters count no longer.
    pub fn set_voters(&mut self, voters: Voters) {
        if std::mem::replace(&mut self.voters, voters) != voters {
            self.forget_answers();
        }
    }

    /// Makes room for intakes that have been added.
    pub fn widen(&mut self, intakes: usize) {
        self.peers.resize_with(intakes, Peer::default);
        for fences in [&mut self.fences, &mut self.synced_fences] {
            fences.extend((fences.len()..intakes).map(|_| Fence::default()));
        }
        self.synced.widen(intakes);
        self.raise_fences_to_era();
    }

    fn forget_answers(&mut self) {
        self.peers.iter_mut().for_each(|peer| (peer.met, peer.unmet) = (None, None));
    }

    /// Whether these peers make a majority with this intake.
    pub fn makes_majority(&self, peers: impl Iterator<Item = u8>) -> bool {
        self.voters.are_most(peers.chain([self.index()]))
    }

    fn working_peers(&self, now: Time) -> impl Iterator<Item = u8> {
        self.in_touch(now)
            .filter(|report| report.recovered && !report.rider.is_stuck)
            .map(|report| report.index)
    }

    /// The recovered intakes that are in touch and can save, this one included.
    pub fn working(&self, now: Time) -> impl Iterator<Item = u8> {
        self.working_peers(now)
            .chain((self.phase == Phase::Recovered && !self.is_stuck).then_some(self.index()))
    }

    fn claim(&self) -> Fence {
        Fence { epoch: self.epoch, claimant: Some(self.incarnation) }
    }

    pub fn claim_next_epoch(&mut self) {
        if self.phase != Phase::Superseded {
            return;
        }
        let next = Era::of_epoch(self.fences[self.own].epoch.saturating_add(1));
        if next.number() > self.founding.era().number() {
            self.meet_era(next);
        }
        if !self.founding.era().is_last() {
            (self.phase, self.epoch) = (Phase::Recovering, self.fences[self.own].epoch + 1);
            self.fences[self.own] = self.claim();
            self.forget_answers();
        }
    }

    /// A higher era ends this process's epoch, and voids whatever its peers have said.
    pub fn meet_era(&mut self, era: Era) {
        if self.founding.meet(era) {
            self.raise_fences_to_era();
            self.start_over();
        }
    }

    /// Only while its log is blank.
    pub fn enter_network(&mut self, network: NetworkId) {
        self.founding.enter(network);
        self.start_over();
    }

    fn start_over(&mut self) {
        self.peers.fill_with(Peer::default);
        if self.phase != Phase::DiskFailed {
            self.phase = Phase::Superseded;
        }
    }

    fn raise_fences_to_era(&mut self) {
        let floor = Fence { epoch: self.founding.era().floor_epoch(), claimant: None };
        self.fences.iter_mut().filter(|fence| fence.epoch < floor.epoch).for_each(|fence| *fence = floor);
    }

    /// Whether a majority has answered `since` then that can found an era, and has no other way to recover.
    pub fn needs_era(&self, now: Time, since: Time) -> bool {
        let answering = || self.answering(now);
        let backers = answering().filter(|report| {
            (self.hears_everyone(now) || self.may_found_with(report.index.into()))
                && report.echo.is_some_and(|echo| echo.sent >= since)
        });
        self.phase == Phase::Recovering
            && !self.founding.has_drawn()
            && self.voters.contains(self.index())
            && self.makes_majority(backers.map(|report| report.index))
            && !self.suffices(answering().map(|report| (report.recovered, report.standing)))
    }

    fn answering(&self, now: Time) -> impl Iterator<Item = &Report> + Clone {
        self.in_touch(now).filter(|report| self.is_vote(report) && report.fences[self.own] == self.claim())
    }

    /// Then no missing intake can hold a change, so they may found an era whatever their disks are.
    pub fn hears_everyone(&self, now: Time) -> bool {
        self.answering(now).count() + 1 == self.voters.count()
    }

    pub fn set_unopened(&mut self, is_unopened: bool) {
        self.founding.is_unopened = is_unopened;
    }

    fn is_vote(&self, report: &Report) -> bool {
        report.voters == self.voters && self.voters.contains(report.index)
    }

    pub fn is_outdated(&self) -> bool {
        self.founding.is_outdated
    }

    pub fn set_outdated(&mut self, is_outdated: bool) {
        self.founding.is_outdated = is_outdated;
    }

    /// An era stands in for lost purges, but not for a lost change to the table. Only a majority of sound disks is
    /// sure to hold every one.
    fn may_found_with(&self, index: usize) -> bool {
        let is_sound =
            self.peers[index].latest.as_ref().is_some_and(|(report, _)| !report.standing.is_outdated);
        is_sound
            && !self.founding.is_outdated
            && self.founding.may_found(self.own)
            && self.founding.may_found(index)
    }

    /// `name` is random, and not zero.
    pub fn draw_era(&mut self, name: u32) {
        if self.phase == Phase::Recovering {
            self.meet_era(Era::new(self.founding.era().number() + 1, name));
            self.founding.note_drawn();
        }
    }

    /// What to echo to a peer, and where the two stand. One from a new machine is answered only once that is on disk.
    pub fn answer_for(&self, index: u8) -> (Option<Nonce>, EraStanding) {
        let echo = self.latest(index).map(|(report, _)| report.nonce);
        let index = usize::from(index);
        (
            echo.filter(|_| self.founding.is_doubt_synced(index)),
            self.founding.standing_for(index, self.fences[index]),
        )
    }

    /// Some other process has used `epoch` in this index, though no intake has it on record.
    pub fn give_way(&mut self, epoch: u32) {
        if matches!(self.phase, Phase::Recovering | Phase::Recovered) {
            self.fences[self.own] = Fence { epoch: epoch.max(self.epoch), claimant: None };
            self.phase = Phase::Superseded;
        }
    }

    pub fn fail(&mut self) {
        self.phase = Phase::DiskFailed;
    }

    /// Returns whether the report is the newest word of the process that holds its index. Meet its era first.
    pub fn hear(&mut self, now: Time, report: &Report, sender: Sender) -> bool {
        self.merge_fences(&report.fences);
        let echo = report.echo.filter(|echo| echo.incarnation == self.incarnation && echo.sent <= now);
        let index = usize::from(report.index);
        if index == self.own || !self.holds_index(report) {
            return false;
        }
        let is_fenced_for_me = self.phase == Phase::Recovered || report.fences[self.own] == self.claim();
        let is_answer = is_fenced_for_me && self.is_vote(report);
        let peer = &mut self.peers[index];
        match &peer.latest {
            Some((latest, _)) if latest.nonce.incarnation != report.nonce.incarnation => {
                *peer = Peer::default()
            }
            Some((latest, _)) if latest.nonce.sent >= report.nonce.sent => return false,
            _ => {}
        }
        peer.latest = Some((report.clone(), now));
        self.founding.hear(index, sender, report.recovered);
        if let Some(echo) = echo.filter(|_| is_answer) {
            let answer = Answer {
                asked: echo.sent,
                recovered: report.recovered,
                lacks_frames: report.lacks_frames,
                standing: report.standing,
                synced: report.synced.clone(),
                table: (self.phase != Phase::Recovered).then_some(report.table),
            };
            if answer.is_met_by(&self.synced, &self.synced_table) {
                (peer.met, peer.unmet) = (Some(answer), None);
            } else {
                peer.unmet.get_or_insert(answer);
            }
        }
        if self.phase == Phase::Recovering {
            self.adopt_doubts(index, &report.homes);
        }
        true
    }

    /// A machine that was replaced is known for that only to the majority that its successor recovered from. So
    /// a starting intake doubts each home on which a peer differs, unless it has itself heard that index recovered.
    fn adopt_doubts(&mut self, peer: usize, theirs: &[Home]) {
        let mine = self.founding.marks().homes;
        for (index, &theirs) in theirs.iter().enumerate().filter(|&(index, _)| index != peer) {
            let differs = if index == self.own { theirs == Home::IN_DOUBT } else { theirs != mine[index] };
            if differs && !self.peers[index].latest.as_ref().is_some_and(|(report, _)| report.recovered) {
                self.founding.doubt(index);
            }
        }
    }

    /// At most one process ever recovers in an epoch, so a recovered one holds it whoever else claimed it.
    pub fn holds_index(&self, report: &Report) -> bool {
        let fence = self.fences[usize::from(report.index)];
        report.epoch == fence.epoch && (report.recovered || fence.claimant == Some(report.nonce.incarnation))
    }

    fn merge_fences(&mut self, theirs: &[Fence]) {
        for ((mine, theirs), peer) in self.fences.iter_mut().zip(theirs).zip(&mut self.peers) {
            if theirs.epoch > mine.epoch {
                (*mine, *peer) = (*theirs, Peer::default());
            } else if theirs.epoch == mine.epoch && theirs.claimant != mine.claimant {
                // Neither claimant gets the epoch, so no order of merging can let each win a majority.
                mine.claimant = None;
            }
        }
        let is_superseded = match self.phase {
            Phase::Recovering => self.fences[self.own] != self.claim(),
            Phase::Recovered => self.fences[self.own].epoch > self.epoch,
            Phase::Superseded | Phase::DiskFailed => false,
        };
        if is_superseded {
            self.phase = Phase::Superseded;
        }
    }

    pub fn handle_synced(&mut self, (fences, era_marks): (PerIntake<Fence>, EraMarks), synced: Positions) {
        (self.synced_fences, self.synced) = (fences, synced);
        self.widen(self.peers.len());
        self.founding.handle_synced(era_marks);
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

    /// Whether answers from these voters, recovered or not, must between them include every frame that was
    /// acknowledged in this era. A recovering intake's disk may be old or empty, so it takes a majority of recovered
    /// ones, or else everyone. Everyone is not enough if one has strayed, since this era may be the older.
    fn suffices(&self, answers: impl Iterator<Item = (bool, EraStanding)> + Clone) -> bool {
        let recovered = answers.clone().filter(|&(recovered, _)| recovered).count();
        let loyal = answers.clone().filter(|(_, standing)| !standing.has_strayed).count();
        let own = self.voters.among([self.index()]);
        let is_loyal = !self.founding.marks().has_strayed && !self.founding.is_unopened;
        recovered >= self.voters.majority()
            || loyal + own * usize::from(is_loyal) == self.voters.count().max(1)
            || self.trust_disks && answers.count() + own >= self.voters.majority()
    }

    pub fn has_enough_answers(&self) -> bool {
        let answers = self.peers.iter().filter_map(|peer| peer.unmet.as_ref().or(peer.met.as_ref()));
        self.suffices(answers.map(|answer| (answer.recovered, answer.standing)))
    }

    /// Whether so many logs lack frames they once held that an acknowledged one may be in none. An intake that
    /// recovers without some voters' answers has no frame of theirs either.
    pub fn majority_lacks_frames(&self, own_lacks_frames: bool) -> bool {
        let lacks = |peer: &&Peer| peer.met.iter().chain(&peer.unmet).any(|answer| answer.lacks_frames);
        let own = self.voters.among(own_lacks_frames.then_some(self.index()));
        let lacking = self.peers.iter().filter(lacks).count() + own;
        let answered = self.peers.iter().filter(|peer| peer.met.is_some() || peer.unmet.is_some()).count();
        let missing = self.voters.count().saturating_sub(answered + self.voters.among([self.index()]));
        lacking + if self.trust_disks && lacking > 0 { missing } else { 0 } >= self.voters.majority()
    }

    /// Opens the epoch if the answers allow it, and says how.
    pub fn try_recover(&mut self) -> Option<Recovery> {
        let is_synced = || (0..self.peers.len()).all(|index| self.founding.is_doubt_synced(index));
        if self.phase != Phase::Recovering || self.synced_fences != self.fences || !is_synced() {
            return None;
        }
        let met = || (0..).zip(&self.peers).filter_map(|(index, peer)| Some((index, peer.met.as_ref()?)));
        let is_everyone = met().count() + 1 == self.voters.count();
        let backers = met().filter(|&(index, _)| is_everyone || self.may_found_with(index));
        let backers: PerIntake<usize> = backers.map(|(index, _)| index).collect();
        let is_founder = met().any(|(_, answer)| answer.standing.is_receiver_founder);
        let recovery =
            if self.founding.has_drawn() && self.makes_majority(backers.iter().map(|&index| index as u8)) {
                backers.into_iter().for_each(|index| self.founding.add_founder(index, self.fences[index]));
                Recovery::Founded
            } else if is_founder && self.makes_majority(met().map(|(index, _)| index as u8)) {
                Recovery::Founded
            } else {
                let answers = met().map(|(_, answer)| (answer.recovered, answer.standing));
                self.suffices(answers).then_some(Recovery::Copied)?
            };
        self.phase = Phase::Recovered;
        self.founding.note_recovered(self.own);
        Some(recovery)
    }

    /// Whether the report answers a recent ask, and so is not a late packet from a process long dead.
    pub fn answers_within(&self, now: Time, report: &Report, limit: Duration) -> bool {
        report.echo.is_some_and(|echo| echo.incarnation == self.incarnation && now - echo.sent < limit)
    }

    /// Whether a majority of recovered intakes is in touch and has synced a peer's claim, so that it needs no era.
    pub fn can_recover(&self, now: Time, index: u8) -> bool {
        let has_claim =
            |fences: &[Fence]| fences.get(usize::from(index)) == self.fences.get(usize::from(index));
        let helpers = self.in_touch(now).filter(|report| report.recovered && has_claim(&report.fences));
        self.phase == Phase::Recovered
            && has_claim(&self.synced_fences)
            && self.makes_majority(helpers.map(|report| report.index))
    }

    /// Whether a majority is heard, even if it has not yet shown that it hears this intake.
    pub fn hears_majority(&self, now: Time) -> bool {
        let latest = self.peers.iter().filter_map(|peer| peer.latest.as_ref());
        let heard = latest.filter(|(report, heard)| report.recovered && now - *heard < INTAKE_UNHEARD_AFTER);
        self.makes_majority(heard.map(|(report, _)| report.index))
    }

    pub fn has_majority(&self, now: Time) -> bool {
        self.makes_majority(self.working_peers(now))
    }
}
