//! The whole network, and everything that can happen to it.

use arrayvec::ArrayVec;
use stateright::{Model, Property};

use crate::bounds::{Bounds, Disk, MAX_DELAYED, MAX_MACHINES, Rule};
use crate::invariants;
use crate::process::{Basis, Contents, Fence, Phase, Process, Report};
use crate::stream::{Frame, Frames, Stream, opening_of};

/// Machines are numbered by member ID, and replacements follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Member 0 takes purges.
    Seal {
        machine: usize,
    },
    Receive {
        machine: usize,
        frame: Frames,
    },
    Sync {
        machine: usize,
    },
    /// A report that arrives at once.
    Report {
        from: usize,
        to: usize,
    },
    /// A report that is still on its way, to whichever machine has the member ID.
    Delay {
        from: usize,
        member: usize,
        slot: usize,
    },
    Deliver {
        slot: usize,
        to: usize,
    },
    /// A process that was outbid claims the next epoch.
    Claim {
        machine: usize,
    },
    /// A recovering process stops waiting for its peers. The model lets it do so at any time.
    Skip {
        machine: usize,
    },
    /// A process takes a rumour of its own epoch for another process's work.
    GiveWay {
        machine: usize,
    },
    BackUp {
        machine: usize,
    },
    Restart {
        machine: usize,
        disk: Disk,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) struct Machine {
    pub process: Process,
    backup: Contents,
    /// Its disk may lack something that its member ID has voted for. A sweep does not mend that.
    pub is_stale: bool,
    /// And it is trying to recover with that disk.
    is_bad: bool,
    /// The members that have had a bad disk during its present recovery.
    bad_members_seen: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    pub(crate) machines: ArrayVec<Machine, MAX_MACHINES>,
    pub(crate) stream: Stream,
    pub(crate) acknowledged: Frames,
    pub(crate) restarts: u8,
    skips: u8,
    /// Whether something has happened that bare majorities are assumed to be spared.
    is_beyond_assumptions: bool,
    delayed: [Option<Report>; MAX_DELAYED],
}

impl Machine {
    fn new(process: Process, is_stale: bool) -> Self {
        Self { process, backup: process.disk, is_stale, is_bad: is_stale, bad_members_seen: 0 }
    }

    fn has_seen_too_many_bad_disks(&self, bounds: &Bounds) -> bool {
        self.bad_members_seen.count_ones() as usize >= bounds.majority()
    }
}

impl State {
    pub(crate) fn first_boot(bounds: &Bounds) -> Self {
        let machine =
            |member| Machine::new(Process::start(member, 0, Contents::default(), member, None), false);
        let machines = (0..bounds.members).map(machine).collect();
        Self {
            machines,
            stream: Stream::default(),
            acknowledged: 0,
            restarts: 0,
            skips: 0,
            is_beyond_assumptions: false,
            delayed: [None; _],
        }
    }

    pub(crate) fn processes(&self) -> impl Iterator<Item = &Process> + Clone {
        self.machines.iter().map(|machine| &machine.process)
    }

    pub(crate) fn apply(&mut self, action: Action, bounds: &Bounds) {
        let actor = self.act(action, bounds);
        let sync_if_instant = |state: &mut Self| {
            if !bounds.slow_disks {
                state.machines[actor].process.sync(&state.stream);
            }
        };
        sync_if_instant(self);
        let opened_on = self.machines[actor].process.try_recover(bounds);
        if opened_on.is_some() {
            self.open_epoch(actor);
            sync_if_instant(self);
        }
        let verified_on = self.machines[actor].process.review_standing(&self.stream, bounds);
        if let Some(basis) = verified_on.or(opened_on) {
            self.is_beyond_assumptions |=
                basis == Basis::Everyone && self.machines[actor].has_seen_too_many_bad_disks(bounds);
            self.take_member(actor, matches!(basis, Basis::Everyone | Basis::Verified));
        }

        let process = &self.machines[actor].process;
        let saved = process.saved(&self.stream, bounds);
        for (bit, frame) in self.stream.among(process.sealed) {
            if !frame.is_opening() && frame.position <= saved {
                self.acknowledged |= bit;
            }
        }
        self.count_bad_disks(bounds);
    }

    /// Returns the machine that acted.
    fn act(&mut self, action: Action, bounds: &Bounds) -> usize {
        match action {
            Action::Seal { machine } => {
                let sealed = self.stream.among(self.machines[machine].process.sealed);
                let after = sealed.map(|(_, frame)| frame.position).max().expect("the opening came first");
                let branch = self.machines[machine].process.memory.fences[0].branch.name;
                self.seal(machine, Frame { member: 0, branch, after, position: after + 1, sweeps: 0 });
                machine
            }
            Action::Receive { machine, frame } => {
                self.machines[machine].process.memory.frames |= frame;
                machine
            }
            Action::Sync { machine } => {
                self.machines[machine].process.sync(&self.stream);
                machine
            }
            Action::Report { from, to } => {
                let report = self.report(from, self.machines[to].process.member, bounds);
                self.machines[to].process.hear(&report, None, self.acknowledged, &self.stream, bounds);
                to
            }
            Action::Delay { from, member, slot } => {
                self.machines.iter_mut().for_each(|machine| machine.process.reuse_slot(slot));
                self.delayed.iter_mut().flatten().for_each(|report| report.overtakes &= !(1 << slot));
                let mut report = self.report(from, member, bounds);
                report.overtakes |= 1 << slot;
                self.delayed[slot] = Some(report);
                from
            }
            Action::Deliver { slot, to } => {
                let report = self.delayed[slot].expect("only full slots are offered");
                self.machines[to].process.hear(&report, Some(slot), self.acknowledged, &self.stream, bounds);
                to
            }
            Action::Claim { machine } => {
                let Machine { process, is_stale, is_bad, .. } = &mut self.machines[machine];
                process.claim();
                *is_bad = *is_stale;
                machine
            }
            Action::Skip { machine } => {
                self.machines[machine].process.skip(bounds);
                self.skips += 1;
                machine
            }
            Action::GiveWay { machine } => {
                self.machines[machine].process.give_way(bounds);
                machine
            }
            Action::BackUp { machine } => {
                self.machines[machine].backup = self.machines[machine].process.disk;
                machine
            }
            Action::Restart { machine, disk } => self.restart(machine, disk, bounds),
        }
    }

    /// Whether the frame is no duplicate, and passes by its tag or can come in a chunk from a peer that it has heard.
    fn would_take(&self, process: &Process, bit: Frames, frame: Frame, bounds: &Bounds) -> bool {
        let is_held =
            |at| self.stream.among(process.memory.frames).any(|(_, it)| it.covers(frame.member, at));
        let Fence { epoch, branch, .. } = process.memory.fences[frame.member];
        let name = if frame.position < opening_of(branch.since as u8) { branch.parent } else { branch.name };
        // No skip leaves the first epoch.
        let has_tag = frame.position < opening_of(epoch.max(1) + 1) && frame.branch == name;
        let is_source = |peer: &Process| peer.disk.frames & bit != 0 && process.has_heard(&peer.disk.fences);
        !(frame.after + 1..=frame.position).rev().all(is_held)
            && (has_tag || !bounds.has(Rule::BranchInTags) || self.processes().any(is_source))
    }

    fn report(&self, from: usize, to: usize, bounds: &Bounds) -> Report {
        let mut report = self.machines[from].process.report(to, self.acknowledged, &self.stream, bounds);
        for (slot, delayed) in self.delayed.iter().enumerate() {
            if delayed.is_some_and(|delayed| (delayed.member, delayed.to) == (report.member, to)) {
                report.overtakes |= 1 << slot;
            }
        }
        report
    }

    fn seal(&mut self, machine: usize, frame: Frame) {
        let (bit, process) = (self.stream.seal(frame), &mut self.machines[machine].process);
        process.memory.frames |= bit;
        process.sealed |= bit;
    }

    fn take_member(&mut self, actor: usize, is_filled: bool) {
        let member = self.machines[actor].process.member;
        for (index, machine) in
            self.machines.iter_mut().enumerate().filter(|(_, other)| other.process.member == member)
        {
            machine.is_stale = index != actor || machine.is_stale && !is_filled;
            machine.is_bad = machine.is_stale && (machine.is_bad || machine.process.is_recovering());
        }
    }

    fn open_epoch(&mut self, actor: usize) {
        let Process { member, epoch, memory, is_sweeping, .. } = self.machines[actor].process;
        if member == 0 || is_sweeping || self.stream.iter().any(|(_, frame)| frame.member == member) {
            let sealed = self.stream.iter().fold(0, |frames, (bit, _)| frames | bit);
            let (position, held) = (opening_of(epoch), self.stream.prefixes(memory.frames)[member]);
            let sweeps = if is_sweeping { sealed } else { 0 };
            let branch = memory.fences[member].branch.name;
            self.seal(actor, Frame { member, branch, after: held.min(position - 1), position, sweeps });
        }
    }

    fn restart(&mut self, index: usize, disk: Disk, bounds: &Bounds) -> usize {
        self.restarts += 1;
        let old = self.machines[index];
        let member = old.process.member;
        let in_member = self.processes().filter(|process| process.member == member);
        let incarnation = in_member.map(|process| process.incarnation + 1).max().unwrap_or(0);
        let contents = match disk {
            Disk::Proven | Disk::Kept => old.process.disk,
            Disk::Wiped | Disk::Replaced => Contents::default(),
            Disk::RolledBack | Disk::RolledBackWithRecord => old.backup,
            Disk::Corrupted => Contents { frames: 0, ..old.process.disk },
        };
        let forgets = |other: usize| {
            other != member && old.process.disk.last_addresses[other] != contents.last_addresses[other]
        };
        let forgets_a_move = disk != Disk::Replaced && (0..bounds.members).any(forgets);
        self.is_beyond_assumptions |= forgets_a_move && bounds.skips > 0;
        let machine = if disk == Disk::Replaced { self.machines.len() } else { index };
        let record = match disk {
            Disk::Proven if !bounds.has(Rule::RecordOnlyVotes) => Some(true),
            Disk::Proven => old.process.proof().filter(|_| contents.is_sound),
            Disk::RolledBackWithRecord => Some(true),
            _ => None,
        };
        let new = Machine::new(
            Process::start(member, incarnation, contents, machine, record),
            old.is_stale || !matches!(disk, Disk::Proven | Disk::Kept),
        );
        if disk == Disk::Replaced {
            self.machines.push(new);
            return self.machines.len() - 1;
        }
        self.machines[index] = Machine { backup: old.backup, ..new };
        index
    }

    fn count_bad_disks(&mut self, bounds: &Bounds) {
        let bad = self.machines.iter().filter(|machine| machine.is_bad);
        let bad_members = bad.fold(0, |members, machine| members | 1 << machine.process.member);
        for machine in &mut self.machines {
            let waits = machine.process.phase != Phase::Outbid && !machine.process.is_verified();
            let adds_up = waits && bounds.has(Rule::BadDisksAddUp);
            machine.bad_members_seen = bad_members | if adds_up { machine.bad_members_seen } else { 0 };
        }
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::first_boot(self);
        if !self.from_first_boot {
            self.boot().into_iter().for_each(|action| state.apply(action, self));
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let frames_sealed = state.stream.iter().filter(|(_, frame)| !frame.is_opening()).count();
        for (machine, process) in state.processes().enumerate() {
            if process.member == 0 && process.phase == Phase::Recovered && frames_sealed < self.frames.into()
            {
                actions.push(Action::Seal { machine });
            }
            let lacking = state.stream.among(!process.memory.frames);
            let lacking = lacking
                .filter(|&(bit, frame)| self.skips == 0 || state.would_take(process, bit, frame, self));
            actions.extend(lacking.map(|(frame, _)| Action::Receive { machine, frame }));
            if process.disk != process.memory {
                actions.push(Action::Sync { machine });
            }
            if process.phase == Phase::Outbid {
                actions.push(Action::Claim { machine });
            }
            if process.is_recovering() && !process.has_skipped && state.skips < self.skips {
                actions.push(Action::Skip { machine });
            }
            let others = state.processes().enumerate().filter(|(_, other)| other.member != process.member);
            actions.extend(others.map(|(to, _)| Action::Report { from: machine, to }));
            for (slot, delayed) in state.delayed.iter().enumerate().take(self.delayed_reports) {
                let members = (0..self.members).filter(|&member| member != process.member);
                actions.extend(members.map(|member| Action::Delay { from: machine, member, slot }));
                if delayed.is_some_and(|report| report.to == process.member) {
                    actions.push(Action::Deliver { slot, to: machine });
                }
            }
            if self.gives_way && process.phase != Phase::Outbid {
                actions.push(Action::GiveWay { machine });
            }
            if self.takes_backups {
                actions.push(Action::BackUp { machine });
            }
            if state.restarts < self.restarts && self.victims.contains(&process.member) {
                let disks =
                    self.disks.iter().filter(|&&disk| disk != Disk::Replaced || !state.machines.is_full());
                actions.extend(disks.map(|&disk| Action::Restart { machine, disk }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.apply(action, self);
        (next != *state).then_some(next)
    }

    /// The protocol assumes that during a recovery from everyone fewer than half of the members have a bad disk.
    /// Without skips, nothing else could end a recovery with so many.
    fn within_boundary(&self, state: &State) -> bool {
        let is_within = |machine: &Machine| {
            (self.skips > 0 || !machine.has_seen_too_many_bad_disks(self))
                && machine.process.memory.fences.iter().all(|fence| fence.epoch <= self.max_epoch)
        };
        !state.is_beyond_assumptions && !state.stream.is_full() && state.machines.iter().all(is_within)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = invariants::all();
        properties
            .push(Property::sometimes(invariants::RECOVERS, invariants::has_recovered_from_every_restart));
        properties
    }
}

impl Bounds {
    /// A calm first boot, after which everyone has recovered, heard everyone, and taken a backup.
    pub(crate) fn boot(&self) -> Vec<Action> {
        let members = || 0..self.members;
        let syncs = members().map(|machine| Action::Sync { machine });
        let reports = members().flat_map(|from| {
            members().filter(move |&to| to != from).map(move |to| Action::Report { from, to })
        });
        let round: Vec<Action> = syncs.chain(reports).collect();
        let opening = members().map(|machine| Action::Receive { machine, frame: 1 });
        let backups = members().map(|machine| Action::BackUp { machine });
        round.repeat(3).into_iter().chain(opening).chain(round).chain(backups).collect()
    }
}
