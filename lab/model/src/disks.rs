//! One purge and one revocation, while any number of intakes' disks are emptied, damaged or put back.
//!
//! As in [`crate::networks`], a majority acts in one step. The search is over which one that is, and what is known of its
//! disks.

use larkspur_types::{last_before_jump, next_version, reports_loss};
use stateright::{Model, Property};

pub const TOKEN_STAYS_REVOKED: &str = "no intake takes a revoked token before an operator has been asked";
pub const PURGE_IS_KEPT: &str = "no lease lacks both the purge and something that stands in for it";
pub const ALARM_HAS_CAUSE: &str = "no operator is asked unless most disks were spoilt or given up";
/// Guards against a search that is safe because it is stuck.
pub const ALL_HAS_HAPPENED: &str = "after every fault, tokens are taken or an operator is asked";

const INTAKES: usize = 3;
const MAJORITY: usize = 2;
const EVERYONE: &[usize] = &[0, 1, 2];
const MAJORITIES: [&[usize]; 4] = [&[0, 1], &[0, 2], &[1, 2], EVERYONE];

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Only a majority of verified intakes confirms the table for tokens.
    OnlyVerifiedConfirm,
    /// An intake that recovers among a majority of outdated disks presumes that a change was lost.
    LossIsPresumed,
    /// The disks of intakes that an operator gives up count as outdated.
    GivenUpDisksCount,
    /// It keeps that on its disk.
    LossIsStored,
    /// Its reports tell the others.
    LossIsShown,
    /// No token is taken until the table has reported the loss.
    TokensAwaitReport,
    /// Logs that are mostly outdated open with a sweep, for the frames that they may have held.
    OutdatedMajoritySweeps,
    /// A record of votes stays after it has shown a disk to be old.
    RecordIsKept,
    /// An intake has one record, whichever folder it runs on.
    RecordFollowsIntake,
    /// Every start on empty folders from a file with a token waits for an approval.
    FirstFileAwaitsApproval,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Crash,
    Reboot,
    /// The machine reboots on an empty disk.
    Wipe,
    /// The machine reboots, and the table's file has lost its changes. The log says how far it had come.
    Damage,
    /// A copy from the start of the run is put in the folder's place, on the same boot.
    PutBack,
    /// The same, but the copy is a folder that the intake once ran on.
    MoveBack,
    /// The machine reboots on that copy. Nothing shows it, so no other disk may be spoilt in the same run.
    Snapshot,
    /// Every folder is emptied, and the first file is taken again.
    Refound,
    /// The machine is off for good, and an operator says so.
    GiveUp,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub faults: Vec<Fault>,
    pub most_faults: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Fault(Fault, usize),
    Purge(&'static [usize]),
    Revoke(&'static [usize]),
    /// The intake copies what these hold, and recovers or is verified if they allow it.
    Hear(usize, &'static [usize]),
    /// The intake has these skip the versions that it once held.
    Report(usize, &'static [usize]),
    /// The intake grants a lease on the answers of these, and takes a token if it may.
    Serve(usize, &'static [usize]),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Table {
    version: u64,
    has_revocation: bool,
    awaits_approval: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    table: Table,
    /// Or a sweep, or the mark of frames that were given up.
    has_purge: bool,
    is_outdated: bool,
    once_held: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Intake {
    disk: Disk,
    is_recovered: bool,
    is_proven: bool,
    is_verified: bool,
    has_record: bool,
    /// On this boot. No rule reads it.
    has_voted: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    intakes: [Intake; INTAKES],
    is_purged: bool,
    is_revoked: bool,
    is_spoilt: [bool; INTAKES],
    has_snapshot: bool,
    given_up: Option<usize>,
    has_ended: bool,
    faults: u8,
    broken: Option<&'static str>,
}

const FIRST_DISK: Disk = Disk {
    table: Table { version: 1, has_revocation: false, awaits_approval: false },
    has_purge: false,
    is_outdated: false,
    once_held: 0,
};
const RUNNING: Intake = Intake {
    disk: FIRST_DISK,
    is_recovered: true,
    is_proven: false,
    is_verified: true,
    has_record: true,
    has_voted: true,
};

impl Intake {
    fn started_on(self, disk: Disk) -> Self {
        Self { disk, is_recovered: false, is_proven: false, is_verified: false, ..self }
    }

    fn rebooted_on(self, disk: Disk) -> Self {
        Self { has_record: false, has_voted: false, ..self.started_on(disk) }
    }

    fn crashed(self) -> Self {
        Self { is_recovered: false, is_proven: self.is_recovered || self.is_proven, ..self }
    }
}

impl World {
    fn of(&self, group: &'static [usize]) -> impl Iterator<Item = &Intake> + Clone {
        group.iter().map(|&index| &self.intakes[index])
    }

    fn newest(&self, group: &'static [usize]) -> Table {
        self.of(group).map(|it| it.disk.table).max_by_key(|table| table.version).unwrap_or_default()
    }

    fn commit(&mut self, by: &'static [usize], table: Table) -> Option<()> {
        self.of(by).all(|it| it.is_recovered && it.is_verified).then_some(())?;
        by.iter().for_each(|&index| self.intakes[index].disk.table = table);
        Some(())
    }

    fn require(&mut self, invariant: &'static str, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(invariant));
    }
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn strike(&self, world: &mut World, fault: Fault, index: usize) -> Option<()> {
        let old = world.intakes[index];
        if !matches!(fault, Fault::Crash | Fault::Reboot) {
            world.is_spoilt[index] = true;
        }
        // With no vote since the boot, a copy that is put back is a snapshot.
        let is_copy = matches!(fault, Fault::PutBack | Fault::MoveBack);
        world.has_snapshot |= fault == Fault::Snapshot || is_copy && !old.has_voted;
        let mut disk = old.disk;
        if !self.has(Rule::LossIsStored) {
            disk.once_held = 0;
        }
        world.intakes[index] = match fault {
            Fault::Crash => Intake { disk, ..old.crashed() },
            Fault::Reboot => old.rebooted_on(disk),
            Fault::Wipe => old.rebooted_on(Disk { is_outdated: true, ..Disk::default() }),
            Fault::Damage => {
                let once_held = disk.once_held.max(disk.table.version);
                old.rebooted_on(Disk { table: FIRST_DISK.table, is_outdated: true, once_held, ..disk })
            }
            Fault::MoveBack if !self.has(Rule::RecordFollowsIntake) => RUNNING.crashed(),
            Fault::PutBack | Fault::MoveBack => Intake {
                has_record: old.has_record && self.has(Rule::RecordIsKept),
                ..old.started_on(Disk { is_outdated: old.has_record, ..FIRST_DISK })
            },
            Fault::Snapshot => old.rebooted_on(FIRST_DISK),
            Fault::GiveUp => world.given_up.replace(index).is_none().then_some(old)?,
            Fault::Refound => {
                let used = if self.has(Rule::FirstFileAwaitsApproval) { last_before_jump(1) } else { 0 };
                let disk = Disk { table: skip(Table::default(), used)?, has_purge: true, ..FIRST_DISK };
                (world.intakes, world.is_spoilt) = ([Intake { disk, ..RUNNING }; _], [true; _]);
                world.intakes[index]
            }
        };
        (!world.has_snapshot || world.is_spoilt.iter().filter(|&&it| it).count() < MAJORITY).then_some(())
    }

    fn once_held(&self, world: &World, index: usize, from: &'static [usize]) -> u64 {
        let known = from.iter().filter(|&&peer| peer == index || self.has(Rule::LossIsShown));
        known.map(|&peer| world.intakes[peer].disk.once_held).fold(0, u64::max)
    }

    fn hear(&self, world: &mut World, index: usize, from: &'static [usize]) -> Option<()> {
        let outdated = world.of(from).filter(|it| it.disk.is_outdated).count();
        let has_word = world.given_up.is_some();
        (from == EVERYONE || outdated == 0 || has_word).then_some(())?;
        let old = world.intakes[index];
        let is_unbroken = old.is_recovered || world.of(from).all(|it| it.is_recovered || it.is_proven);
        let sweeps = from != EVERYONE && !is_unbroken;
        let mut disk = Disk {
            table: world.newest(from),
            has_purge: world.of(from).any(|it| it.disk.has_purge) || sweeps && world.is_purged,
            is_outdated: false,
            once_held: self.once_held(world, index, from),
        };
        if outdated + usize::from(has_word && self.has(Rule::GivenUpDisksCount)) >= MAJORITY {
            disk.has_purge |= world.is_purged && self.has(Rule::OutdatedMajoritySweeps);
            if self.has(Rule::LossIsPresumed) {
                disk.once_held = last_before_jump(disk.once_held.max(disk.table.version).max(1));
            }
        }
        let is_verified = from == EVERYONE || has_word || old.is_verified && is_unbroken;
        world.intakes[index] = Intake { disk, is_verified, ..RUNNING };
        Some(())
    }

    fn serve(&self, world: &mut World, index: usize, by: &'static [usize]) -> Option<()> {
        world.of(by).all(|it| it.is_recovered).then_some(())?;
        world.require(PURGE_IS_KEPT, !world.is_purged || world.of(by).any(|it| it.disk.has_purge));
        let table = world.newest(by);
        let is_verified = world.of(by).all(|it| it.is_verified) || !self.has(Rule::OnlyVerifiedConfirm);
        let is_past = table.version >= self.once_held(world, index, by) || !self.has(Rule::TokensAwaitReport);
        if is_verified && is_past {
            let is_refused = table.has_revocation || table.awaits_approval;
            world.require(TOKEN_STAYS_REVOKED, !world.is_revoked || is_refused);
            world.has_ended = world.is_revoked && world.is_purged && world.faults == self.most_faults;
        }
        Some(())
    }
}

fn skip(base: Table, used: u64) -> Option<Table> {
    let version = next_version(base.version, used.max(base.version), 0)?;
    Some(Table {
        version,
        awaits_approval: base.awaits_approval || reports_loss(base.version, version),
        ..base
    })
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            intakes: [RUNNING; _],
            is_purged: false,
            is_revoked: false,
            is_spoilt: [false; _],
            has_snapshot: false,
            given_up: None,
            has_ended: false,
            faults: 0,
            broken: None,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for &fault in self.faults.iter().filter(|_| world.faults < self.most_faults) {
            actions.extend((0..INTAKES).map(|index| Action::Fault(fault, index)));
        }
        for by in MAJORITIES.into_iter().filter(|by| world.given_up.is_none_or(|it| !by.contains(&it))) {
            actions.extend((!world.is_purged).then_some(Action::Purge(by)));
            actions.extend((!world.is_revoked).then_some(Action::Revoke(by)));
            for &index in by {
                actions.extend([
                    Action::Hear(index, by),
                    Action::Report(index, by),
                    Action::Serve(index, by),
                ]);
            }
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Fault(fault, index) => {
                self.strike(&mut world, fault, index)?;
                world.faults += 1;
            }
            Action::Purge(by) => {
                world.is_purged = before.of(by).all(|it| it.is_recovered).then_some(true)?;
                (0..INTAKES).for_each(|index| world.intakes[index].disk.has_purge = by.contains(&index));
            }
            Action::Revoke(by) => {
                let table = skip(before.newest(by), self.once_held(before, by[0], by))?;
                world.commit(by, Table { has_revocation: true, ..table })?;
                world.is_revoked = true;
            }
            Action::Hear(index, from) => self.hear(&mut world, index, from)?,
            Action::Report(index, by) => {
                let (base, used) = (before.newest(by), self.once_held(before, index, by));
                world.commit(by, skip(base, used).filter(|_| used > base.version)?)?;
                world.require(ALARM_HAS_CAUSE, before.is_spoilt.iter().filter(|&&it| it).count() >= MAJORITY);
            }
            Action::Serve(index, by) => self.serve(&mut world, index, by)?,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TOKEN_STAYS_REVOKED, |_, world: &World| {
                world.broken != Some(TOKEN_STAYS_REVOKED)
            }),
            Property::always(PURGE_IS_KEPT, |_, world: &World| world.broken != Some(PURGE_IS_KEPT)),
            Property::always(ALARM_HAS_CAUSE, |_, world: &World| world.broken != Some(ALARM_HAS_CAUSE)),
            Property::sometimes(ALL_HAS_HAPPENED, |_, world: &World| world.has_ended),
        ]
    }
}
