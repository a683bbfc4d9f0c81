//! Every rule that an acknowledgement, an epoch or a confirmation rests on.
//!
//! Each start claims a new epoch, and intakes merge what they know of each other's epochs from every
//! report. Whatever an intake said in an older epoch stops counting at once, since its disk may have been
//! lost since. If a majority still counts such a stale report, one of its members either knows of the new
//! epoch, or has handed its frames to the recovering intake.

use std::time::Duration;

use larkspur_types::Time;

use super::founding::Founding;
use crate::disk::{EraMarks, Fence};
use crate::era::Era;
use crate::position::{PerIntake, Position, Positions};
use crate::table::Registers;
use crate::timing::{INDEX_TAKEN_FOR, INTAKE_DEAF_AFTER, INTAKE_UNHEARD_AFTER, RIVAL_CLAIM_WAIT};
use crate::wire::{EraStanding, Nonce, Report};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Recovering,
    Recovered,
    /// Another process has claimed this epoch or a later one. This one claims again once that one is silent.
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
    incarnation: u64,
    trust_disks: bool,
    phase: Phase,
    epoch: u32,
    fences: PerIntake<Fence>,
    /// Peers are only ever told what is on disk.
    synced_fences: PerIntake<Fence>,
    founding: Founding,
    synced: Positions,
    synced_table: Registers,
    peers: Vec<Peer>,
    index_taken_until: Time,
}

impl Quorum {
    pub fn new(
        own: u8,
        incarnation: u64,
        trust_disks: bool,
        (fences, era_marks): (PerIntake<Fence>, EraMarks),
        (synced, synced_table): (Positions, Registers),
    ) -> Self {
        let mut quorum = Self {
            own: own.into(),
            incarnation,
            trust_disks,
            phase: Phase::Superseded,
            epoch: 0,
            peers: fences.iter().map(|_| Peer::default()).collect(),
            synced_fences: fences.clone(),
            fences,
            founding: Founding::new(era_marks),
            synced,
            synced_table,
            index_taken_until: Time::ZERO,
        };
        quorum.raise_fences_to_era();
        quorum.claim_if_free(Time::ZERO);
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
                now - *heard < INTAKE_UNHEARD_AFTER && self.answers_within(now, report, INTAKE_DEAF_AFTER)
            })
            .map(|(report, _)| report)
    }

    pub fn majority(&self) -> usize {
        self.peers.len() / 2 + 1
    }

    fn claim(&self) -> Fence {
        Fence { epoch: self.epoch, claimant: Some(self.incarnation) }
    }

    /// Keeps two processes that have spoiled each other's claim from trying again together.
    fn back_off(&self) -> Duration {
        let sixteenths = fastrand::Rng::with_seed(self.incarnation ^ u64::from(self.epoch)).u32(..16);
        if self.fences[self.own].claimant.is_none() {
            RIVAL_CLAIM_WAIT * sixteenths / 16
        } else {
            Duration::ZERO
        }
    }

    pub fn claim_if_free(&mut self, now: Time) {
        if self.phase != Phase::Superseded || now < self.index_taken_until {
            return;
        }
        let next = Era::of_epoch(self.fences[self.own].epoch.saturating_add(1));
        if next.number() > self.founding.era().number() {
            self.meet_era(next);
        }
        if !self.founding.era().is_last() {
            (self.phase, self.epoch) = (Phase::Recovering, self.fences[self.own].epoch + 1);
            self.fences[self.own] = self.claim();
            self.peers.iter_mut().for_each(|peer| (peer.met, peer.unmet) = (None, None));
        }
    }

    /// A higher era ends this process's epoch, and voids whatever its peers have said.
    pub fn meet_era(&mut self, era: Era) {
        if self.founding.meet(era) {
            self.peers.fill_with(Peer::default);
            self.raise_fences_to_era();
            if self.phase != Phase::DiskFailed {
                self.phase = Phase::Superseded;
            }
        }
    }

    fn raise_fences_to_era(&mut self) {
        let floor = Fence { epoch: self.founding.era().floor_epoch(), claimant: None };
        self.fences.iter_mut().filter(|fence| fence.epoch < floor.epoch).for_each(|fence| *fence = floor);
    }

    /// Whether a majority has answered `since` then that can found an era, and has no other way to recover.
    pub fn needs_era(&self, now: Time, since: Time) -> bool {
        let answering = || self.in_touch(now).filter(|report| report.fences[self.own] == self.claim());
        let backers =
            answering().filter(|report| self.founding.may_found_with(report.index.into(), report.standing));
        self.phase == Phase::Recovering
            && !self.founding.has_drawn()
            && backers.filter(|report| report.echo.is_some_and(|echo| echo.sent >= since)).count() + 1
                >= self.majority()
            && !self.suffices(answering().map(|report| (report.recovered, report.standing)))
    }

    /// `name` is random, and not zero.
    pub fn draw_era(&mut self, name: u32) {
        if self.phase == Phase::Recovering {
            self.meet_era(Era::new(self.founding.era().number() + 1, name));
            self.founding.note_drawn();
        }
    }

    /// What to echo to a peer, and where the two stand.
    pub fn answer_for(&self, index: u8) -> (Option<Nonce>, EraStanding) {
        let echo = self.latest(index).map(|(report, _)| report.nonce);
        let index = usize::from(index);
        (
            echo.filter(|_| self.founding.may_answer(index)),
            self.founding.standing_for(index, self.fences[index]),
        )
    }

    /// Some other process has used `epoch` in this index, though no intake has it on record. It may still be
    /// running, so peers get time to say that.
    pub fn give_way(&mut self, now: Time, epoch: u32) {
        if matches!(self.phase, Phase::Recovering | Phase::Recovered) {
            self.fences[self.own] = Fence { epoch: epoch.max(self.epoch), claimant: None };
            self.phase = Phase::Superseded;
            self.index_taken_until = self.index_taken_until.max(now + INDEX_TAKEN_FOR);
        }
    }

    pub fn fail(&mut self) {
        self.phase = Phase::DiskFailed;
    }

    /// Returns whether the report is the newest word of the process that holds its index. Meet its era first.
    /// `is_at_home` says whether it came from the address that is configured for that index.
    pub fn hear(&mut self, now: Time, report: &Report, is_at_home: bool) -> bool {
        self.merge_fences(now, &report.fences);
        let echo = report.echo.filter(|echo| echo.incarnation == self.incarnation && echo.sent <= now);
        let index = usize::from(report.index);
        if index == self.own || !self.holds_index(report) {
            return false;
        }
        let is_fenced_for_me = self.phase == Phase::Recovered || report.fences[self.own] == self.claim();
        let taken_for = INDEX_TAKEN_FOR + self.back_off();
        let peer = &mut self.peers[index];
        match &peer.latest {
            Some((latest, _)) if latest.nonce.incarnation != report.nonce.incarnation => {
                *peer = Peer::default()
            }
            Some((latest, _)) if latest.nonce.sent >= report.nonce.sent => return false,
            _ => {}
        }
        peer.latest = Some((report.clone(), now));
        self.founding.hear(index, is_at_home, report.recovered);
        if report.index_taken && echo.is_none() {
            self.index_taken_until = self.index_taken_until.max(now + taken_for);
        }
        if let Some(echo) = echo.filter(|_| is_fenced_for_me) {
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
        true
    }

    /// At most one process ever recovers in an epoch, so a recovered one holds it whoever else claimed it.
    pub fn holds_index(&self, report: &Report) -> bool {
        let fence = self.fences[usize::from(report.index)];
        report.epoch == fence.epoch && (report.recovered || fence.claimant == Some(report.nonce.incarnation))
    }

    fn merge_fences(&mut self, now: Time, theirs: &[Fence]) {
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
            // A rival gets time to be heard.
            let wait = if self.phase == Phase::Recovered { RIVAL_CLAIM_WAIT } else { self.back_off() };
            (self.phase, self.index_taken_until) =
                (Phase::Superseded, self.index_taken_until.max(now + wait));
        }
    }

    pub fn handle_synced(&mut self, (fences, era_marks): (PerIntake<Fence>, EraMarks), synced: Positions) {
        (self.synced_fences, self.synced) = (fences, synced);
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

    /// Whether answers from these peers, recovered or not, must between them include every frame that was
    /// acknowledged in this era. A recovering intake's disk may be old or empty, so it takes a majority of recovered
    /// ones, or else everyone. Everyone is not enough if one has strayed, since this era may be the older.
    fn suffices(&self, answers: impl Iterator<Item = (bool, EraStanding)> + Clone) -> bool {
        let recovered = answers.clone().filter(|&(recovered, _)| recovered).count();
        let loyal = answers.clone().filter(|(_, standing)| !standing.has_strayed).count();
        recovered >= self.majority()
            || loyal + usize::from(!self.founding.marks().has_strayed) == self.peers.len()
            || self.trust_disks && answers.count() + 1 >= self.majority()
    }

    pub fn has_enough_answers(&self) -> bool {
        let answers = self.peers.iter().filter_map(|peer| peer.unmet.as_ref().or(peer.met.as_ref()));
        self.suffices(answers.map(|answer| (answer.recovered, answer.standing)))
    }

    /// Whether so many logs lack frames they once held that an acknowledged one may be in none.
    pub fn majority_lacks_frames(&self, own_lacks_frames: bool) -> bool {
        let lacks = |peer: &&Peer| peer.met.iter().chain(&peer.unmet).any(|answer| answer.lacks_frames);
        self.peers.iter().filter(lacks).count() + usize::from(own_lacks_frames) >= self.majority()
    }

    /// Opens the epoch if the answers allow it, and says how.
    pub fn try_recover(&mut self) -> Option<Recovery> {
        if self.phase != Phase::Recovering || self.synced_fences != self.fences {
            return None;
        }
        let met = || (0..).zip(&self.peers).filter_map(|(index, peer)| Some((index, peer.met.as_ref()?)));
        let backers = met().filter(|&(index, answer)| self.founding.may_found_with(index, answer.standing));
        let backers: PerIntake<usize> = backers.map(|(index, _)| index).collect();
        let is_founder = met().any(|(_, answer)| answer.standing.is_receiver_founder);
        let recovery = if self.founding.has_drawn() && backers.len() + 1 >= self.majority() {
            backers.into_iter().for_each(|index| self.founding.add_founder(index, self.fences[index]));
            Recovery::Founded
        } else if is_founder && met().count() + 1 >= self.majority() {
            Recovery::Founded
        } else {
            let answers = met().map(|(_, answer)| (answer.recovered, answer.standing));
            self.suffices(answers).then_some(Recovery::Copied)?
        };
        self.phase = Phase::Recovered;
        self.founding.note_recovered();
        Some(recovery)
    }

    /// The highest value that a majority reaches, of this intake's `own` and the peers'.
    fn reached_by_majority<T: Ord + Copy>(&self, own: T, peers: impl Iterator<Item = T>) -> Option<T> {
        let mut values: PerIntake<T> = peers.chain([own]).collect();
        values.sort_unstable_by(|a, b| b.cmp(a));
        values.get(self.majority() - 1).copied().filter(|_| self.phase == Phase::Recovered)
    }

    fn voters(&self) -> impl Iterator<Item = &Report> {
        self.peers.iter().filter_map(|peer| Some(&peer.latest.as_ref()?.0)).filter(|report| report.recovered)
    }

    /// For each stream, the position that a majority of recovered intakes has reached.
    pub fn agreed(&self, own: &Positions, theirs: impl Fn(&Report, usize) -> Position) -> Positions {
        let agreed = |(stream, &own): (usize, &Position)| {
            self.reached_by_majority(own, self.voters().map(|report| theirs(report, stream)))
                .unwrap_or_default()
        };
        own.iter().enumerate().map(agreed).collect()
    }

    pub fn agreed_version(&self, own: u64, theirs: impl Fn(&Report) -> u64) -> u64 {
        self.reached_by_majority(own, self.voters().map(theirs)).unwrap_or_default()
    }

    pub fn synced_table(&self) -> Registers {
        self.synced_table
    }

    pub fn synced_version(&self) -> u64 {
        self.synced_table.committed.version
    }

    /// The votes on the table, this intake's included. It counts none until it has recovered.
    pub fn table_votes(&self) -> PerIntake<Registers> {
        let votes = self.voters().map(|report| report.table).chain([self.synced_table]);
        votes.filter(|_| self.phase == Phase::Recovered).collect()
    }

    /// A time, and a version of the table that includes every one saved before then.
    pub fn table_demand(&self, now: Time) -> Option<(Time, u64)> {
        let answers = || {
            self.voters().filter_map(|report| {
                let echo =
                    report.echo.filter(|echo| echo.incarnation == self.incarnation && echo.sent <= now)?;
                Some((echo.sent, report.table.committed.version))
            })
        };
        let as_of = self.reached_by_majority(now, answers().map(|(asked, _)| asked))?;
        let versions = answers().filter(|&(asked, _)| asked >= as_of).map(|(_, version)| version);
        Some((as_of, versions.fold(self.synced_version(), u64::max)))
    }

    pub fn saved(&self) -> Positions {
        self.agreed(&self.synced, |report, stream| report.synced[stream])
    }

    /// This intake holds every purge that was acknowledged before the time returned.
    pub fn confirmed_as_of(&self, now: Time) -> Option<Time> {
        let met = self.peers.iter().filter_map(|peer| peer.met.as_ref()).filter(|answer| answer.recovered);
        self.reached_by_majority(now, met.map(|answer| answer.asked))
    }

    /// Whether the report answers a recent ask, and so is not a late packet from a process long dead.
    pub fn answers_within(&self, now: Time, report: &Report, limit: Duration) -> bool {
        report.echo.is_some_and(|echo| echo.incarnation == self.incarnation && now - echo.sent < limit)
    }

    /// Whether a majority of recovered intakes is in touch and has synced a peer's claim, so that it needs no era.
    pub fn can_recover(&self, now: Time, index: u8) -> bool {
        let has_claim = |fences: &[Fence]| fences[usize::from(index)] == self.fences[usize::from(index)];
        let helpers = self.in_touch(now).filter(|report| report.recovered && has_claim(&report.fences));
        self.phase == Phase::Recovered
            && has_claim(&self.synced_fences)
            && helpers.count() + 1 >= self.majority()
    }

    pub fn has_majority(&self, now: Time) -> bool {
        self.in_touch(now).filter(|report| report.recovered).count() + 1 >= self.majority()
    }
}
