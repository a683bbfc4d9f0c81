//! The whole network, and everything that can happen to it.

use arrayvec::ArrayVec;
use stateright::{Model, Property};

use crate::bounds::{Bounds, Disk, LAST_ERA, MAX_DELAYED, MAX_ERAS, MAX_MACHINES, Rule};
use crate::process::{Contents, Fence, Phase, Process, Recovery, Report};
use crate::stream::{EPOCHS_IN_AN_ERA, Frame, Frames, Stream, opening_of};
use crate::{Era, invariants};

/// Machines are numbered by seat, and replacements follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Seat 0 takes purges.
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
    /// A report that is still on its way, to whichever machine has the seat.
    Delay {
        from: usize,
        seat: usize,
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
    DrawEra {
        machine: usize,
    },
    /// An edge tells of an era, by its place among those drawn.
    MeetEra {
        machine: usize,
        drawn: usize,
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
    /// Its disk may lack something that its seat has voted for.
    pub is_stale: bool,
    /// And it is trying to recover with that disk.
    is_bad: bool,
    /// The seats that have had a bad disk during its present recovery.
    bad_seats_seen: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    pub(crate) machines: ArrayVec<Machine, MAX_MACHINES>,
    pub(crate) stream: Stream,
    pub(crate) acknowledged: Frames,
    pub(crate) restarts: u8,
    pub(crate) drawn: ArrayVec<Era, MAX_ERAS>,
    /// Each era but the first in which an epoch has opened, and the frames that were sealed before that.
    opened: ArrayVec<(Era, Frames), { 2 * MAX_ERAS }>,
    /// Whether something has happened that eras are assumed to be spared.
    is_beyond_assumptions: bool,
    delayed: [Option<Report>; MAX_DELAYED],
}

impl Machine {
    fn new(process: Process, is_stale: bool) -> Self {
        Self { process, backup: process.disk, is_stale, is_bad: is_stale, bad_seats_seen: 0 }
    }

    fn has_seen_too_many_bad_disks(&self, bounds: &Bounds) -> bool {
        self.bad_seats_seen.count_ones() as usize >= bounds.majority()
    }
}

impl State {
    pub(crate) fn first_boot(bounds: &Bounds) -> Self {
        let machine = |seat| Machine::new(Process::start(seat, 0, Contents::default(), seat), false);
        let machines = (0..bounds.seats).map(machine).collect();
        Self {
            machines,
            stream: Stream::default(),
            acknowledged: 0,
            restarts: 0,
            drawn: ArrayVec::new(),
            opened: ArrayVec::new(),
            is_beyond_assumptions: false,
            delayed: [None; _],
        }
    }

    pub(crate) fn processes(&self) -> impl Iterator<Item = &Process> + Clone {
        self.machines.iter().map(|machine| &machine.process)
    }

    /// The frames whose purges are stood in for, at an edge that has emptied its cache since this era opened.
    pub(crate) fn stood_in_for(&self, era: Era) -> Frames {
        self.opened.iter().find(|&&(opened, _)| opened == era).map_or(0, |&(_, frames)| frames)
    }

    pub(crate) fn apply(&mut self, action: Action, bounds: &Bounds) {
        let actor = self.act(action, bounds);
        let sync_if_instant = |state: &mut Self| {
            if !bounds.slow_disks {
                state.machines[actor].process.sync(&state.stream);
            }
        };
        sync_if_instant(self);
        if let Some(recovery) = self.machines[actor].process.try_recover(bounds) {
            self.is_beyond_assumptions |= recovery == Recovery::FromEveryone
                && self.machines[actor].has_seen_too_many_bad_disks(bounds);
            self.open_epoch(actor);
            sync_if_instant(self);
            self.take_seat(actor);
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
                self.seal(
                    machine,
                    Frame { era: self.machines[machine].process.era(), after, position: after + 1 },
                );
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
                let report = self.report(from, self.machines[to].process.seat, bounds);
                self.machines[to].process.hear(&report, None, self.acknowledged, &self.stream, bounds);
                to
            }
            Action::Delay { from, seat, slot } => {
                self.machines.iter_mut().for_each(|machine| machine.process.reuse_slot(slot));
                self.delayed.iter_mut().flatten().for_each(|report| report.overtakes &= !(1 << slot));
                let mut report = self.report(from, seat, bounds);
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
            Action::DrawEra { machine } => {
                let process = &mut self.machines[machine].process;
                // These names shift no epoch, which is the worst case.
                process
                    .draw_era(if bounds.has(Rule::EraNames) { self.drawn.len() as u32 + 1 } else { 1 } << 16);
                self.drawn.push(process.era());
                machine
            }
            Action::MeetEra { machine, drawn } => {
                self.machines[machine].process.meet_era(self.drawn[drawn]);
                machine
            }
            Action::GiveWay { machine } => {
                self.machines[machine].process.give_way();
                machine
            }
            Action::BackUp { machine } => {
                self.machines[machine].backup = self.machines[machine].process.disk;
                machine
            }
            Action::Restart { machine, disk } => self.restart(machine, disk, bounds),
        }
    }

    fn report(&self, from: usize, to: usize, bounds: &Bounds) -> Report {
        let mut report = self.machines[from].process.report(to, self.acknowledged, &self.stream, bounds);
        for (slot, delayed) in self.delayed.iter().enumerate() {
            if delayed.is_some_and(|delayed| (delayed.seat, delayed.to) == (report.seat, to)) {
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

    fn take_seat(&mut self, actor: usize) {
        let seat = self.machines[actor].process.seat;
        for (index, machine) in
            self.machines.iter_mut().enumerate().filter(|(_, other)| other.process.seat == seat)
        {
            machine.is_stale = index != actor;
            machine.is_bad = machine.is_stale && (machine.is_bad || machine.process.is_recovering());
        }
    }

    fn open_epoch(&mut self, actor: usize) {
        let Process { seat, epoch, memory, .. } = self.machines[actor].process;
        let era = memory.marks.era;
        if era.number() > 0 && self.opened.iter().all(|&(opened, _)| opened != era) {
            self.opened.push((era, self.stream.iter().fold(0, |frames, (bit, _)| frames | bit)));
        }
        if seat == 0 {
            let position = opening_of(epoch);
            self.seal(actor, Frame { era, after: memory.prefix(&self.stream).min(position - 1), position });
        }
    }

    fn restart(&mut self, index: usize, disk: Disk, bounds: &Bounds) -> usize {
        self.restarts += 1;
        let old = self.machines[index];
        let seat = old.process.seat;
        let in_seat = self.processes().filter(|process| process.seat == seat);
        let incarnation = in_seat.map(|process| process.incarnation + 1).max().unwrap_or(0);
        let contents = match disk {
            Disk::Kept => old.process.disk,
            Disk::Wiped | Disk::Replaced => Contents::default(),
            Disk::RolledBack => old.backup,
            Disk::Corrupted => Contents { frames: 0, ..old.process.disk },
        };
        let forgets = |other: usize| {
            other != seat && old.process.disk.marks.homes[other] != contents.marks.homes[other]
        };
        let forgets_a_move = disk != Disk::Replaced && (0..bounds.seats).any(forgets);
        self.is_beyond_assumptions |= forgets_a_move && bounds.eras > 0;
        let machine = if disk == Disk::Replaced { self.machines.len() } else { index };
        let new = Machine::new(
            Process::start(seat, incarnation, contents, machine),
            old.is_stale || disk != Disk::Kept,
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
        let bad_seats = bad.fold(0, |seats, machine| seats | 1 << machine.process.seat);
        for machine in &mut self.machines {
            let adds_up = machine.process.is_recovering() && bounds.has(Rule::BadDisksAddUp);
            machine.bad_seats_seen = bad_seats | if adds_up { machine.bad_seats_seen } else { 0 };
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
            if process.seat == 0 && process.phase == Phase::Recovered && frames_sealed < self.frames.into() {
                actions.push(Action::Seal { machine });
            }
            let lacking =
                state.stream.among(!process.memory.frames).filter(|(_, frame)| frame.era == process.era());
            actions.extend(lacking.map(|(frame, _)| Action::Receive { machine, frame }));
            if process.disk != process.memory {
                actions.push(Action::Sync { machine });
            }
            if process.phase == Phase::Outbid {
                actions.push(Action::Claim { machine });
            }
            if process.is_recovering() && state.drawn.len() < self.eras.into() {
                actions.push(Action::DrawEra { machine });
            }
            let news =
                (0..state.drawn.len()).filter(|&it| process.era().merge(state.drawn[it]) != process.era());
            actions.extend(news.map(|drawn| Action::MeetEra { machine, drawn }));
            let others = state.processes().enumerate().filter(|(_, other)| other.seat != process.seat);
            actions.extend(others.map(|(to, _)| Action::Report { from: machine, to }));
            for (slot, delayed) in state.delayed.iter().enumerate().take(self.delayed_reports) {
                let seats = (0..self.seats).filter(|&seat| seat != process.seat);
                actions.extend(seats.map(|seat| Action::Delay { from: machine, seat, slot }));
                if delayed.is_some_and(|report| report.to == process.seat) {
                    actions.push(Action::Deliver { slot, to: machine });
                }
            }
            if self.gives_way && process.phase != Phase::Outbid {
                actions.push(Action::GiveWay { machine });
            }
            if self.takes_backups {
                actions.push(Action::BackUp { machine });
            }
            if state.restarts < self.restarts && self.victims.contains(&process.seat) {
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

    /// The protocol assumes that during a recovery from everyone fewer than half of the seats have a bad disk.
    /// Without eras, nothing else could end a recovery with so many.
    fn within_boundary(&self, state: &State) -> bool {
        let is_early = |fence: &Fence| fence.epoch % EPOCHS_IN_AN_ERA <= self.max_epoch;
        let is_within = |machine: &Machine| {
            (self.eras > 0 || !machine.has_seen_too_many_bad_disks(self))
                && machine.process.memory.fences.iter().all(is_early)
                && machine.process.era().number() < LAST_ERA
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
        let seats = || 0..self.seats;
        let syncs = seats().map(|machine| Action::Sync { machine });
        let reports = seats().flat_map(|from| {
            seats().filter(move |&to| to != from).map(move |to| Action::Report { from, to })
        });
        let round: Vec<Action> = syncs.chain(reports).collect();
        let opening = seats().map(|machine| Action::Receive { machine, frame: 1 });
        let backups = seats().map(|machine| Action::BackUp { machine });
        round.repeat(3).into_iter().chain(opening).chain(round).chain(backups).collect()
    }
}
