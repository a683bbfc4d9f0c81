//! Runs the protocol's own quorum beside the model, and panics if they ever decide differently.

use larkspur_replication::{Phase, Quorum};
use larkspur_types::Time;
use larkspur_wire::{Nonce, RecoveryReport, Report};

use crate::bounds::MAX_DELAYED;
use crate::process::{self, Process};
use crate::stream::{self, Frames, opening_of};
use crate::{Action, Bounds, Disk, Fence, PerIntake, Position, Positions, ReportSource, State, first_voters};

fn widen(position: stream::Position) -> Position {
    Position::new((position / opening_of(1)).into(), (position % opening_of(1)).into())
}

type Message = (Report, ReportSource);

fn deliver(now: Time, (report, sender): &Message, to: &mut Quorum) {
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
            && bounds.confirmers.len() >= bounds.members;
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
        fences[..self.bounds.members].iter().map(|fence| fence.widened()).collect()
    }

    fn synced(&self, process: &Process, state: &State) -> Positions {
        state.stream.prefixes(process.disk.frames)[..self.bounds.members].iter().copied().map(widen).collect()
    }

    fn start(&self, process: &Process, state: &State) -> Quorum {
        let (fences, synced) = (self.fences(&process.disk.fences), self.synced(process, state));
        let mut quorum = Quorum::new(
            process.member as u8,
            first_voters(self.bounds.members),
            process.incarnation.into(),
            (fences, process.disk.last_addresses),
            (synced, Default::default()),
        );
        quorum.owes_sweep = process.disk.owes_sweep;
        quorum.set_outdated(!process.disk.is_sound);
        process.proof().into_iter().for_each(|was_verified| quorum.prove(was_verified));
        quorum.claim_next_epoch();
        quorum
    }

    fn report(&self, from: usize, member: usize, state: &State) -> Message {
        let (quorum, process) = (&self.quorums[from], &state.machines[from].process);
        let (echo, disk) = quorum.answer_for(member as u8);
        let report = Report {
            index: process.member as u8,
            epoch: quorum.epoch(),
            recovered: quorum.is_voting(),
            nonce: Nonce { incarnation: process.incarnation.into(), sent: self.now() },
            voters: quorum.voters(),
            echo,
            recovery: RecoveryReport {
                disk,
                last_addresses: quorum.last_addresses().into_iter().take(self.bounds.members).collect(),
                ..Default::default()
            },
            fences: quorum.synced_fences().clone(),
            synced: quorum.synced().clone(),
            ..Report::default()
        };
        (report, process::sender(from, process.member))
    }

    /// `state` is the model's, after the action.
    pub fn follow(&mut self, action: Action, state: &State) {
        let now = self.now();
        match action {
            Action::Seal { .. } | Action::Receive { .. } | Action::BackUp { .. } => {}
            Action::Sync { machine } => {
                let (fences, synced) = (
                    (self.quorums[machine].fences().clone(), self.quorums[machine].last_addresses()),
                    self.synced(&state.machines[machine].process, state),
                );
                self.quorums[machine].handle_synced(fences, synced);
            }
            Action::Report { from, to } => {
                let report = self.report(from, state.machines[to].process.member, state);
                deliver(now, &report, &mut self.quorums[to]);
            }
            Action::Delay { from, member, slot } => {
                self.delayed[slot] = Some(self.report(from, member, state))
            }
            Action::Deliver { slot, to } => {
                deliver(
                    now,
                    self.delayed[slot].as_ref().expect("the model delivered it"),
                    &mut self.quorums[to],
                );
            }
            // The model may claim at any time, where the real code waits for a rival to fall silent.
            Action::Claim { machine } => self.quorums[machine].claim_next_epoch(),
            Action::Skip { machine } => {
                let (quorum, epoch) = (&mut self.quorums[machine], state.machines[machine].process.epoch);
                quorum.skip_epochs(u32::from(epoch) - quorum.epoch());
            }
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
            self.quorums[machine].review_standing();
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
            (quorum.phase(), quorum.epoch(), quorum.last_addresses(), quorum.proof()),
            (phase, process.epoch.into(), process.memory.last_addresses, process.proof()),
            "the model is out of date"
        );
        assert_eq!(
            *quorum.fences(),
            self.fences(&process.memory.fences),
            "the model's fences are out of date"
        );
        if process.member == 0 {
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
