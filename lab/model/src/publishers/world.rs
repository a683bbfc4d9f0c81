//! The intakes, and everything that can happen to them.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use larkspur_replication::Phase;
use larkspur_table::{Proposal, Registers, RevisionId};
use larkspur_types::Time;

use super::bounds::{Action, Bounds, Rule};
use super::member::Member;
use super::sketch::Sketch;
use super::voter::Voter;
use crate::Disk;
use crate::bounds::MAX_MACHINES;

const TICK: Duration = Duration::from_millis(1300);

#[derive(Clone, Debug, PartialEq)]
pub struct Machine<S: Member> {
    pub index: usize,
    number: u8,
    pub member: S,
    pub memory: Registers,
    pub disk: (S::Fences, Registers),
    backup: (S::Fences, Registers),
    pub installed: u64,
    /// Its disk may lack something that its member ID has voted for.
    pub is_stale: bool,
}

/// What has happened, whether or not any intake remembers it.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Record {
    /// Each with the revision that it was made on.
    proposals: Vec<(RevisionId, Proposal)>,
    /// Every revision that any intake has committed, in order.
    pub committed: Vec<RevisionId>,
    /// When each version was first acknowledged.
    pub acknowledged: Vec<Time>,
    pub done: u64,
    pub bids: u8,
    pub restarts: u8,
    /// A bit for each member that has had a bad disk since all were last recovered.
    bad_members: u8,
}

#[derive(Clone, Debug, PartialEq)]
pub struct World<S: Member, R = <S as Member>::Report> {
    pub machines: Vec<Machine<S>>,
    /// Each with the member that it was sent to.
    lingering: Vec<(usize, R)>,
    pub record: Record,
    pub now: Time,
}

/// The clock follows from the record, and a search takes no backups.
impl Hash for World<Sketch> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for machine in &self.machines {
            (&machine.member, machine.memory, machine.disk, machine.is_stale).hash(hasher);
        }
        (&self.lingering, &self.record).hash(hasher);
    }
}

fn add_in_order<T: Ord>(items: &mut Vec<T>, item: T) {
    if let Err(place) = items.binary_search(&item) {
        items.insert(place, item);
    }
}

impl<S: Member> Machine<S> {
    fn start(index: usize, number: u8, disk: (S::Fences, Registers), bounds: &Bounds) -> Self {
        let member = S::start(index, number, disk.clone(), bounds);
        Self {
            index,
            number,
            member,
            memory: disk.1,
            backup: disk.clone(),
            disk,
            installed: 0,
            is_stale: false,
        }
    }

    fn with_voter<T>(&self, bounds: &Bounds, act: impl FnOnce(Voter) -> T) -> T {
        act(Voter { member: self.index, epoch: self.member.epoch(), votes: &self.member.votes(), bounds })
    }

    fn sync(&mut self) {
        self.disk = (self.member.sync_fences(), self.memory);
        self.member.vote(self.memory);
    }

    fn hear(&mut self, now: Time, report: &S::Report, bounds: &Bounds) {
        if let Some(theirs) = self.member.hear(now, report, bounds) {
            self.memory.merge(&theirs);
        }
    }

    fn is_synced(&self) -> bool {
        self.memory == self.disk.1
    }
}

impl<S: Member> World<S> {
    /// After a calm first boot, in which everyone has recovered, heard everyone and taken a backup.
    pub fn booted(bounds: &Bounds) -> Self {
        let members = || 0..bounds.members;
        let machine =
            |member| Machine::start(member, 1, (S::no_fences(bounds), Registers::default()), bounds);
        let (machines, now) = (members().map(machine).collect(), Time::ZERO + Duration::from_secs(100));
        let mut world = Self { machines, lingering: Vec::new(), record: Record::default(), now };
        let reports = members()
            .flat_map(|from| members().filter(move |&to| to != from).map(move |to| Action::Report(from, to)));
        let round: Vec<_> = members().map(Action::Sync).chain(reports).collect();
        for action in round.repeat(4).into_iter().chain(members().map(Action::BackUp)) {
            world.apply(action, bounds);
        }
        world
    }

    /// The protocol assumes that during any one recovery fewer than half of the members have a bad disk.
    fn may_go_bad(&self, member: usize, bounds: &Bounds) -> bool {
        ((self.record.bad_members | 1 << member).count_ones() as usize) < bounds.majority()
    }

    pub fn actions(&self, bounds: &Bounds, actions: &mut Vec<Action>) {
        let record = &self.record;
        actions.extend(bounds.is_timed.then_some(Action::Tick));
        for (at, machine) in self.machines.iter().enumerate() {
            let (memory, member, phase) = (machine.memory, machine.index, machine.member.phase());
            let has_change = bounds.proposers.contains(&member) && memory.committed.version < bounds.versions;
            if has_change && phase == Phase::Recovered {
                machine.with_voter(bounds, |voter| {
                    actions.extend(
                        voter.bid(memory).filter(|_| record.bids < bounds.bids).map(|_| Action::Bid(at)),
                    );
                    actions.extend(voter.propose(memory).map(|_| Action::Propose(at)));
                });
            }
            let proposals = record.proposals.iter().enumerate();
            let of_use = proposals.filter(|&(_, &(base, proposal))| { memory }.accept(base, proposal));
            actions.extend(of_use.map(|(proposal, _)| Action::Accept(at, proposal)));
            let newer = record.committed.iter().filter(|chosen| chosen.version > memory.committed.version);
            actions.extend(newer.map(|chosen| Action::Learn(at, chosen.version)));
            actions.extend((bounds.is_timed || !machine.is_synced()).then_some(Action::Sync(at)));
            for (to, _) in self.machines.iter().enumerate().filter(|(_, other)| other.index != member) {
                actions.push(Action::Report(at, to));
                actions.extend((bounds.lingering > 0).then_some(Action::Delay(at, to)));
            }
            let arriving = self.lingering.iter().enumerate().filter(|(_, (to, _))| *to == member);
            actions.extend(arriving.map(|(slot, _)| Action::Deliver(slot, at)));

            let may_start = |is_bad: bool| !is_bad || self.may_go_bad(member, bounds);
            if bounds.is_timed {
                actions.extend([Action::Install(at), Action::BackUp(at)]);
                actions.extend(
                    (phase == Phase::Superseded && may_start(machine.is_stale)).then_some(Action::Claim(at)),
                );
            }
            if record.restarts < bounds.restarts && bounds.victims.contains(&member) {
                let disks = bounds.disks.iter().filter(|&&disk| {
                    may_start(machine.is_stale || disk != Disk::Kept)
                        && (disk != Disk::Replaced || self.machines.len() < MAX_MACHINES)
                });
                actions.extend(disks.map(|&disk| Action::Restart(at, disk)));
            }
        }
    }

    pub fn apply(&mut self, action: Action, bounds: &Bounds) {
        self.now = self.now + S::STEP;
        let Some(actor) = self.act(action, bounds) else { return };
        // Twice, since a lone step can end recovery, then choose a change, and then acknowledge it.
        for _ in 0..2 {
            self.poll(actor, action == Action::Install(actor), bounds);
        }
        let is_filled = |member| {
            self.machines
                .iter()
                .any(|it| it.index == member && !it.is_stale && it.member.phase() == Phase::Recovered)
        };
        if (0..bounds.members).all(is_filled)
            && self.machines.iter().all(|it| it.member.phase() != Phase::Recovering)
        {
            self.record.bad_members = 0;
        }
    }

    /// Returns the machine that has something new to act on.
    fn act(&mut self, action: Action, bounds: &Bounds) -> Option<usize> {
        let Self { machines, lingering, record, now } = self;
        match action {
            Action::Bid(at) => {
                machines[at].memory =
                    machines[at].with_voter(bounds, |voter| voter.bid(machines[at].memory))?;
                record.bids += 1;
                Some(at)
            }
            Action::Propose(at) => {
                let memory = machines[at].with_voter(bounds, |voter| voter.propose(machines[at].memory))?;
                machines[at].memory = memory;
                add_in_order(&mut record.proposals, (memory.committed, memory.accepted?));
                Some(at)
            }
            Action::Accept(at, proposal) => {
                let (base, proposal) = record.proposals[proposal];
                machines[at].memory.accept(base, proposal).then_some(at)
            }
            Action::Learn(at, version) => {
                machines[at]
                    .memory
                    .commit(*record.committed.iter().find(|chosen| chosen.version == version)?);
                Some(at)
            }
            Action::Sync(at) => {
                machines[at].sync();
                Some(at)
            }
            Action::Report(from, to) => {
                let report = machines[from].member.report(*now, machines[to].index, bounds);
                machines[to].hear(*now, &report, bounds);
                Some(to)
            }
            Action::Delay(from, to) => {
                let member = machines[to].index;
                lingering.insert(0, (member, machines[from].member.report(*now, member, bounds)));
                lingering.truncate(bounds.lingering);
                None
            }
            Action::Deliver(slot, to) => {
                machines[to].hear(*now, &lingering[slot].1, bounds);
                Some(to)
            }
            Action::Claim(at) => {
                machines[at].member.claim();
                record.bad_members |= u8::from(machines[at].is_stale) << machines[at].index;
                Some(at)
            }
            Action::BackUp(at) => {
                machines[at].backup = machines[at].disk.clone();
                None
            }
            Action::Restart(at, disk) => Some(self.restart(at, disk, bounds)),
            Action::Install(at) => Some(at),
            Action::Tick => {
                *now = *now + TICK;
                None
            }
        }
    }

    fn restart(&mut self, at: usize, disk: Disk, bounds: &Bounds) -> usize {
        let old = &self.machines[at];
        let contents = match disk {
            Disk::Proven | Disk::Kept => old.disk.clone(),
            Disk::Wiped | Disk::Replaced => (S::no_fences(bounds), Registers::default()),
            Disk::RolledBack | Disk::RolledBackWithRecord => old.backup.clone(),
            Disk::Corrupted => (old.disk.0.clone(), Registers::default()),
        };
        let in_member = self.machines.iter().filter(|machine| machine.index == old.index);
        let number = in_member.map(|machine| machine.number).fold(0, u8::max) + 1;
        let is_stale = old.is_stale || disk != Disk::Kept;
        let new = Machine {
            is_stale,
            backup: old.backup.clone(),
            ..Machine::start(old.index, number, contents, bounds)
        };
        self.record.restarts += 1;
        self.record.bad_members |= u8::from(is_stale) << new.index;
        if disk == Disk::Replaced {
            self.machines.push(new);
            return self.machines.len() - 1;
        }
        self.machines[at] = new;
        at
    }

    fn poll(&mut self, actor: usize, installs: bool, bounds: &Bounds) {
        let machine = &mut self.machines[actor];
        if !bounds.slow_disks {
            machine.sync();
        } else if !bounds.is_timed {
            machine.disk.0 = machine.member.sync_fences();
        }
        if !bounds.has(Rule::VoteAfterSync) {
            machine.member.vote(machine.memory);
        }
        let has_recovered = machine.member.poll(self.now, machine.installed, bounds);

        let mut memory = machine.memory;
        let released = machine.with_voter(bounds, |voter| voter.count(&mut memory));
        machine.memory = memory;
        if installs {
            machine.installed = machine.installed.max(released);
        }
        if memory.committed.version > 0 {
            add_in_order(&mut self.record.committed, memory.committed);
        }
        self.record.done = self.record.done.max(machine.member.done());
        while (self.record.acknowledged.len() as u64) < released {
            self.record.acknowledged.push(self.now);
            self.now = self.now + Duration::from_nanos(1);
        }
        if has_recovered {
            let member = machine.index;
            let in_member =
                self.machines.iter_mut().enumerate().filter(|(_, machine)| machine.index == member);
            in_member.for_each(|(at, machine)| machine.is_stale = at != actor);
        }
    }
}
