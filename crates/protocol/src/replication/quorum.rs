//! Every rule that an acknowledgement, an epoch or a confirmation rests on.
//!
//! Each start claims a new epoch, and intakes merge what they know of each other's epochs from every
//! report. Whatever an intake said in an older epoch stops counting at once, since its disk may have been
//! lost since. If a majority still counts such a stale report, one of its members either knows of the new
//! epoch, or has handed its frames to the recovering intake.

use std::time::Duration;

use larkspur_types::Time;

use crate::disk::Fence;
use crate::era::EPOCHS_IN_AN_ERA;
use crate::position::{PerIntake, Position, Positions};
use crate::table::Registers;
use crate::timing::{INDEX_TAKEN_FOR, INTAKE_DEAF_AFTER, INTAKE_UNHEARD_AFTER, RIVAL_CLAIM_WAIT};
use crate::wire::Report;

const MAX_EPOCH: u32 = (1 << 24) - 1;
/// From this size on, any two sets of all intakes but one share a good disk. So no epoch is forgotten and used again.
const LEAST_INTAKES_TO_SPARE_ONE: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Recovering,
    /// Its epoch is open. It votes once a majority has synced the beginning of its era, which is usually at once.
    Opening,
    Recovered,
    /// Another process has claimed this epoch or a later one. This one claims again once that one is silent.
    Superseded,
    DiskFailed,
}

/// What a peer had synced at some time after this intake asked.
struct Answer {
    asked: Time,
    recovered: bool,
    lacks_frames: bool,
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
        fences: PerIntake<Fence>,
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
            synced,
            synced_table,
            index_taken_until: Time::ZERO,
        };
        quorum.claim_if_free(Time::ZERO);
        quorum
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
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
    pub fn in_touch(&self, now: Time) -> impl Iterator<Item = &Report> {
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

    pub fn claim_if_free(&mut self, now: Time) {
        if self.phase == Phase::Superseded
            && self.index_taken_until <= now
            && self.fences[self.own].epoch < MAX_EPOCH
        {
            self.claim_epoch(self.fences[self.own].epoch + 1);
        }
    }

    /// Whether nothing but the silence of one peer keeps this intake from recovering.
    pub fn lacks_only_one_peer(&self, now: Time) -> bool {
        let answering = || self.in_touch(now).filter(|report| report.fences[self.own] == self.claim());
        self.phase == Phase::Recovering
            && self.peers.len() >= LEAST_INTAKES_TO_SPARE_ONE
            && answering().count() + 2 == self.peers.len()
            && answering().filter(|report| report.recovered).count() < self.majority()
    }

    /// Claims the first epoch of the next era, in which all intakes but one are enough to recover.
    pub fn claim_era(&mut self) {
        let epoch = self.epoch.next_multiple_of(EPOCHS_IN_AN_ERA);
        if self.phase == Phase::Recovering && (self.epoch + 1..=MAX_EPOCH).contains(&epoch) {
            self.claim_epoch(epoch);
        }
    }

    fn claim_epoch(&mut self, epoch: u32) {
        (self.phase, self.epoch) = (Phase::Recovering, epoch);
        self.fences[self.own] = self.claim();
        self.peers.iter_mut().for_each(|peer| (peer.met, peer.unmet) = (None, None));
    }

    pub fn begins_era(&self) -> bool {
        self.epoch.is_multiple_of(EPOCHS_IN_AN_ERA)
    }

    /// Some other process has used `epoch` in this index, though no intake has it on record.
    pub fn give_way(&mut self, epoch: u32) {
        if matches!(self.phase, Phase::Recovering | Phase::Opening | Phase::Recovered) {
            self.fences[self.own] = Fence { epoch: epoch.max(self.epoch), claimant: None };
            self.phase = Phase::Superseded;
        }
    }

    pub fn fail(&mut self) {
        self.phase = Phase::DiskFailed;
    }

    /// Returns whether the report is the newest word of the process that holds its index.
    pub fn hear(&mut self, now: Time, report: &Report) -> bool {
        self.merge_fences(now, &report.fences);
        let echo = report.echo.filter(|echo| echo.incarnation == self.incarnation && echo.sent <= now);
        let index = usize::from(report.index);
        if index == self.own || !self.holds_index(report) {
            return false;
        }
        let is_fenced_for_me = self.phase == Phase::Recovered || report.fences[self.own] == self.claim();
        let peer = &mut self.peers[index];
        match &peer.latest {
            Some((latest, _)) if latest.nonce.incarnation != report.nonce.incarnation => {
                *peer = Peer::default()
            }
            Some((latest, _)) if latest.nonce.sent >= report.nonce.sent => return false,
            _ => {}
        }
        peer.latest = Some((report.clone(), now));
        if report.index_taken && echo.is_none() {
            self.index_taken_until = self.index_taken_until.max(now + INDEX_TAKEN_FOR);
        }
        if let Some(echo) = echo.filter(|_| is_fenced_for_me) {
            let answer = Answer {
                asked: echo.sent,
                recovered: report.recovered,
                lacks_frames: report.lacks_frames,
                synced: report.synced.clone(),
                table: (self.phase != Phase::Recovered).then_some(report.table),
            };
            if answer.is_met_by(&self.synced, &self.synced_table) {
                (peer.met, peer.unmet) = (Some(answer), None);
            } else {
                peer.unmet.get_or_insert(answer);
            }
        }
        self.finish_opening();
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
            Phase::Recovering | Phase::Opening => self.fences[self.own] != self.claim(),
            Phase::Recovered => self.fences[self.own].epoch > self.epoch,
            Phase::Superseded | Phase::DiskFailed => false,
        };
        if is_superseded {
            // A rival gets time to be heard, and two that spoiled each other's claim do not try again together.
            let wait = match (self.phase, self.fences[self.own].claimant) {
                (Phase::Recovered, _) => RIVAL_CLAIM_WAIT,
                (_, None) => {
                    RIVAL_CLAIM_WAIT
                        * fastrand::Rng::with_seed(self.incarnation ^ u64::from(self.epoch)).u32(..16)
                        / 16
                }
                (_, Some(_)) => Duration::ZERO,
            };
            (self.phase, self.index_taken_until) =
                (Phase::Superseded, self.index_taken_until.max(now + wait));
        }
    }

    pub fn handle_synced(&mut self, fences: PerIntake<Fence>, synced: Positions) {
        (self.synced_fences, self.synced) = (fences, synced);
        self.meet_answers();
        self.finish_opening();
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

    /// Whether these answers must between them include every acknowledged frame. A recovering intake's
    /// disk may be old or empty, so it takes a majority of recovered ones, or else everyone. One may be
    /// missing at the beginning of an era, which stands in for whatever only that one holds.
    fn suffices<'a>(&self, answers: impl Iterator<Item = &'a Answer>) -> bool {
        let (others, recovered) = answers
            .fold((0, 0), |(all, recovered), answer| (all + 1, recovered + usize::from(answer.recovered)));
        let may_be_missing = usize::from(self.begins_era() && self.peers.len() >= LEAST_INTAKES_TO_SPARE_ONE);
        let needed = if self.trust_disks { self.majority() } else { self.peers.len() - may_be_missing };
        recovered >= self.majority() || others + 1 >= needed
    }

    pub fn has_enough_answers(&self) -> bool {
        self.suffices(self.peers.iter().filter_map(|peer| peer.unmet.as_ref().or(peer.met.as_ref())))
    }

    /// Whether so many logs lack frames they once held that an acknowledged one may be in none.
    pub fn majority_lacks_frames(&self, own_lacks_frames: bool) -> bool {
        let lacks = |peer: &&Peer| peer.met.iter().chain(&peer.unmet).any(|answer| answer.lacks_frames);
        self.peers.iter().filter(lacks).count() + usize::from(own_lacks_frames) >= self.majority()
    }

    /// Returns whether the epoch has just opened.
    pub fn try_recover(&mut self) -> bool {
        let is_done = self.phase == Phase::Recovering
            && self.synced_fences == self.fences
            && self.suffices(self.peers.iter().filter_map(|peer| peer.met.as_ref()));
        if is_done {
            self.phase = Phase::Opening;
            self.finish_opening();
        }
        is_done
    }

    /// Others will recover from this intake without an era of their own, so its era must be in every majority first.
    fn finish_opening(&mut self) {
        if self.phase == Phase::Opening {
            let era = Position::new(self.epoch - self.epoch % EPOCHS_IN_AN_ERA, 0);
            let reports = self.peers.iter().filter_map(|peer| Some(&peer.latest.as_ref()?.0));
            let holders = reports.filter(|report| report.synced[self.own] >= era).count();
            if self.synced[self.own] >= era && holders + 1 >= self.majority() {
                self.phase = Phase::Recovered;
            }
        }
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
    pub fn agreed(&self, own: &Positions, theirs: impl Fn(&Report) -> &Positions) -> Positions {
        let agreed = |(stream, &own): (usize, &Position)| {
            self.reached_by_majority(own, self.voters().map(|report| theirs(report)[stream]))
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
        self.agreed(&self.synced, |report| &report.synced)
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

    pub fn has_majority(&self, now: Time) -> bool {
        self.in_touch(now).filter(|report| report.recovered).count() + 1 >= self.majority()
    }
}
