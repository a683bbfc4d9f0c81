//! Runs the protocol's own quorum beside the model, and panics if they ever decide differently.

use larkspur_types::Time;

use crate::bounds::MAX_DELAYED;
use crate::process::{self, Process};
use crate::quorum::{Phase, Quorum};
use crate::stream::{self, EPOCHS_IN_AN_ERA, Frames, opening_of};
use crate::wire::{Nonce, Report, first_voters};
use crate::{Action, Bounds, Disk, Era, Fence, PerIntake, Position, Positions, Sender, State};

fn widen_epoch(epoch: u8) -> u32 {
    Era::new((epoch / EPOCHS_IN_AN_ERA).into(), 0).floor_epoch() + u32::from(epoch % EPOCHS_IN_AN_ERA)
}

fn widen(position: stream::Position) -> Position {
    Position::new(widen_epoch((position / opening_of(1)) as u8), (position % opening_of(1)).into())
}

/// A report, with its envelope's era and sender.
type Message = (Report, Era, Sender);

fn deliver(now: Time, (report, era, sender): &Message, to: &mut Quorum) {
    to.meet_era(*era);
    to.hear(now, report, *sender);
}

pub struct Lockstep<'a> {
    bounds: &'a Bounds,
    quorums: Vec<Quorum>,
    delayed: [Option<Message>; MAX_DELAYED],
    /// What had been acknowledged before each step. A step takes a nanosecond.
    acknowledged: Vec<Frames>,
}

impl<'a> Lockstep<'a> {
    /// `None` if the bounds make the model differ on purpose, or forget what the real code keeps.
    pub fn new(bounds: &'a Bounds, first_boot: &State) -> Option<Self> {
        let is_comparable = bounds.without.is_none_or(|rule| rule == crate::Rule::BadDisksAddUp)
            && bounds.slow_disks
            && bounds.confirmers.len() >= bounds.seats;
        let mut lockstep =
            Self { bounds, quorums: Vec::new(), delayed: Default::default(), acknowledged: vec![0] };
        lockstep.quorums =
            first_boot.processes().map(|process| lockstep.start(process, first_boot)).collect();
        is_comparable.then_some(lockstep)
    }

    fn now(&self) -> Time {
        Time::from_nanos(self.acknowledged.len() as u64 - 1)
    }

    fn fences(&self, fences: &[process::Fence]) -> PerIntake<Fence> {
        let widen = |fence: &process::Fence| Fence {
            epoch: widen_epoch(fence.epoch),
            claimant: fence.claimant.map(u64::from),
        };
        fences[..self.bounds.seats].iter().map(widen).collect()
    }

    fn synced(&self, process: &Process, state: &State) -> Positions {
        let mut synced = Positions::zero(self.bounds.seats);
        synced[0] = widen(process.disk.prefix(&state.stream));
        synced
    }

    fn start(&self, process: &Process, state: &State) -> Quorum {
        let (fences, synced) = (self.fences(&process.disk.fences), self.synced(process, state));
        let mut quorum = Quorum::new(
            process.seat as u8,
            first_voters(self.bounds.seats),
            process.incarnation.into(),
            false,
            (fences, process.disk.marks),
            (synced, Default::default()),
        );
        quorum.claim_next_epoch();
        quorum
    }

    fn report(&self, from: usize, seat: usize, state: &State) -> Message {
        let (quorum, process) = (&self.quorums[from], &state.machines[from].process);
        let (echo, standing) = quorum.answer_for(seat as u8);
        let report = Report {
            index: process.seat as u8,
            epoch: quorum.epoch(),
            recovered: quorum.phase() == Phase::Recovered,
            nonce: Nonce { incarnation: process.incarnation.into(), sent: self.now() },
            voters: quorum.voters(),
            echo,
            standing,
            homes: quorum.era_marks().homes.into_iter().take(self.bounds.seats).collect(),
            fences: quorum.synced_fences().clone(),
            synced: quorum.synced().clone(),
            ..Report::default()
        };
        (report, quorum.era_marks().era, process::sender(from, process.seat))
    }

    /// `state` is the model's, after the action.
    pub fn follow(&mut self, action: Action, state: &State) {
        let now = self.now();
        match action {
            Action::Seal { .. } | Action::Receive { .. } | Action::BackUp { .. } => {}
            Action::Sync { machine } => {
                let (fences, synced) = (
                    (self.quorums[machine].fences().clone(), self.quorums[machine].era_marks()),
                    self.synced(&state.machines[machine].process, state),
                );
                self.quorums[machine].handle_synced(fences, synced);
            }
            Action::Report { from, to } => {
                let report = self.report(from, state.machines[to].process.seat, state);
                deliver(now, &report, &mut self.quorums[to]);
            }
            Action::Delay { from, seat, slot } => self.delayed[slot] = Some(self.report(from, seat, state)),
            Action::Deliver { slot, to } => {
                deliver(
                    now,
                    self.delayed[slot].as_ref().expect("the model delivered it"),
                    &mut self.quorums[to],
                );
            }
            // The model may claim at any time, where the real code waits for a rival to fall silent.
            Action::Claim { machine } => self.quorums[machine].claim_next_epoch(),
            Action::DrawEra { machine } => self.quorums[machine].draw_era((state.drawn.len() as u32) << 16),
            Action::MeetEra { machine, drawn } => self.quorums[machine].meet_era(state.drawn[drawn]),
            Action::GiveWay { machine } => self.quorums[machine].give_way(0),
            Action::Restart { disk: Disk::Replaced, .. } => {
                self.quorums.push(self.start(&state.machines[self.quorums.len()].process, state));
            }
            Action::Restart { machine, .. } => {
                self.quorums[machine] = self.start(&state.machines[machine].process, state)
            }
        }
        self.acknowledged.push(state.acknowledged);
        for machine in 0..self.quorums.len() {
            self.quorums[machine].try_recover();
            self.compare(&self.quorums[machine], &state.machines[machine].process, state);
        }
    }

    fn compare(&self, quorum: &Quorum, process: &Process, state: &State) {
        let phase = match process.phase {
            process::Phase::Recovering => Phase::Recovering,
            process::Phase::Recovered => Phase::Recovered,
            process::Phase::Outbid => Phase::Superseded,
        };
        assert_eq!(
            (quorum.phase(), quorum.epoch(), quorum.era_marks()),
            (phase, widen_epoch(process.epoch), process.memory.marks),
            "the model is out of date"
        );
        assert_eq!(
            *quorum.fences(),
            self.fences(&process.memory.fences),
            "the model's fences are out of date"
        );
        if process.seat == 0 {
            let saved = widen(process.saved(&state.stream, self.bounds));
            assert_eq!(quorum.saved()[0], saved, "the model's saving is out of date");
        }
        let confirmed =
            quorum.confirmed_as_of(self.now()).map_or(0, |time| self.acknowledged[time.as_nanos() as usize]);
        assert_eq!(
            confirmed,
            process.confirmed_as_of(state.acknowledged, self.bounds),
            "the model's confirming is out of date"
        );
    }
}
