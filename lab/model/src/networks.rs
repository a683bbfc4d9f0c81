//! What power cuts, old disks, an operator's word and restores do to the table and to one server.
//!
//! The other models show that a majority which works together is safe. So here it acts in one step, and the search is
//! over which majority that is, what its disks hold, and what it has heard from the server.

use larkspur_types::{VERSIONS_IN_A_JUMP, ends_jump, next_version, reports_loss};
use stateright::{Model, Property};

pub const VERSION_NAMES_TABLE: &str = "an edge that is confirmed at a version has that version's table";
pub const CHANGE_IS_KEPT: &str =
    "no change is made without an earlier one, unless an operator has accepted its loss";
pub const LATER_CHANGE_WINS: &str =
    "no intake that was given up brings back a table without the changes since";
pub const OLD_TABLE_IS_UNUSED: &str =
    "no purge is taken by an intake that has been shown a change that it lost";
pub const LOSS_IS_REPORTED: &str =
    "no version is made in silence by an intake that has been shown a lost one";
pub const REPORT_IS_TRUE: &str = "no loss is reported unless there was one";
pub const CAN_GO_ON: &str = "all intakes together can make a change, and a sound majority can confirm";
/// Guards against a search that is safe because it is stuck.
pub const ALL_HAS_HAPPENED: &str = "the edge is confirmed after every fault and change";

const INTAKES: usize = 3;
const EVERYONE: &[usize] = &[0, 1, 2];
const MAJORITIES: [&[usize]; 4] = [&[0, 1], &[0, 2], &[1, 2], EVERYONE];

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Intakes that begin on blank disks draw an identity, and a server that follows it begins again.
    Identity,
    /// Only verified intakes vote on the table.
    OnlyVerifiedVote,
    /// A record of votes proves a disk verified only if it was.
    RecordKeepsStanding,
    /// An intake that is not verified takes no purge while it has been shown a newer table.
    ShownTableStops,
    /// Versions jump once an operator has given up the missing intakes.
    Jumps,
    /// A version that passes over lost ones is never the first of a jump.
    SkipsShow,
    /// An intake that returns with a change which a jump dropped has a version skipped.
    ReturnersReport,
    /// So does one that a server has told of such a change.
    LateClaimsReport,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The process alone restarts, so the record of its votes is kept.
    Crash(usize),
    Reboot(usize),
    /// The disk is put back as it was at the start of the run, and nothing notices.
    Snapshot(usize),
    Wipe(usize),
    /// Every disk is emptied.
    Restore,
    /// An operator gives up intake 0.
    GiveUp,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub faults: Vec<Fault>,
    /// How many of those a run may have. At most one of them spoils a single disk.
    pub most_faults: u8,
    pub versions: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Fault(Fault),
    Purge(usize),
    Change(&'static [usize]),
    Confirm(&'static [usize]),
    /// The server shows an intake its version.
    Tell(usize),
    /// An intake copies what these hold, and recovers or is verified if they allow it.
    Hear {
        intake: usize,
        from: &'static [usize],
    },
    Bootstrap,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Table {
    version: u64,
    /// A bit for each version that it was made by.
    changes: u8,
    reports_loss: bool,
    /// The base of the last jump, and the version that ended it.
    gap: (u64, u64),
}

impl Table {
    fn hides_loss_of(&self, version: u64) -> bool {
        !self.reports_loss && self.gap.0 < version && version < self.gap.1
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Intake {
    is_recovered: bool,
    is_proven: bool,
    is_verified: bool,
    /// Its disk is empty.
    is_outdated: bool,
    table: Table,
    jumps: u64,
    /// The highest version that the server has claimed to this process.
    rumoured: u64,
    /// A version that it or the server has had, and that a jump may have been made without.
    former: u64,
    /// The changes that this process could have known of. No rule reads it.
    shown: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Server {
    network: u8,
    table: Table,
    /// What it had in an earlier network.
    former: Table,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    intakes: [Intake; INTAKES],
    server: Server,
    network: u8,
    is_unborn: bool,
    /// The changes that were acknowledged since the last restore or operator's word.
    acknowledged: u8,
    may_have_lost: bool,
    has_bad_disk: bool,
    is_server_confirmed: bool,
    faults: u8,
    versions: u8,
    broken: Option<&'static str>,
}

impl Intake {
    fn running() -> Self {
        let table = Table { version: 1, ..Table::default() };
        Self { is_recovered: true, is_verified: true, table, ..Self::default() }
    }

    fn rebooted(self) -> Self {
        Self { table: self.table, jumps: self.jumps, is_outdated: self.is_outdated, ..Self::default() }
    }
}

impl World {
    fn of(&self, group: &'static [usize]) -> impl Iterator<Item = &Intake> + Clone {
        group.iter().map(|&index| &self.intakes[index])
    }

    fn newest(&self, group: &'static [usize]) -> Table {
        self.of(group).map(|it| it.table).max_by_key(|table| table.version).unwrap_or_default()
    }

    fn require(&mut self, invariant: &'static str, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(invariant));
    }
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_serving(&self, intake: &Intake) -> bool {
        let lacks_table = !intake.is_verified && intake.rumoured > intake.table.version;
        intake.is_recovered && !(lacks_table && self.has(Rule::ShownTableStops))
    }

    fn strike(&self, world: &mut World, fault: Fault) -> Option<()> {
        let blank = Intake { is_outdated: true, ..Intake::default() };
        match fault {
            Fault::Crash(index) => {
                let old = world.intakes[index];
                let is_proven = old.is_recovered || old.is_proven;
                let is_verified = old.is_verified || is_proven && !self.has(Rule::RecordKeepsStanding);
                world.intakes[index] = Intake { is_proven, is_verified, ..old.rebooted() };
            }
            Fault::Reboot(index) => world.intakes[index] = world.intakes[index].rebooted(),
            Fault::Snapshot(_) | Fault::Wipe(_) if world.has_bad_disk || world.network > 0 => return None,
            Fault::Snapshot(index) => {
                (world.intakes[index], world.has_bad_disk) = (Intake::running().rebooted(), true)
            }
            Fault::Wipe(index) => (world.intakes[index], world.has_bad_disk) = (blank, true),
            Fault::Restore if world.network > 0 => return None,
            Fault::Restore => {
                (world.intakes, world.is_unborn, world.may_have_lost) = ([blank; _], true, true);
                world.acknowledged = 0;
            }
            Fault::GiveUp => {
                let rest = MAJORITIES[2];
                if world.is_unborn || world.of(rest).all(|it| it.is_verified) {
                    return None;
                }
                let table = world.newest(rest);
                let jumps = u64::from(self.has(Rule::Jumps)) + table.version / VERSIONS_IN_A_JUMP;
                for &index in rest {
                    let intake = Intake { is_outdated: false, is_proven: false, ..world.intakes[index] };
                    world.intakes[index] =
                        Intake { is_recovered: true, is_verified: true, table, jumps, ..intake };
                }
                world.intakes[0] = world.intakes[0].rebooted();
                world.may_have_lost |= world.acknowledged & !table.changes != 0;
                world.acknowledged = 0;
            }
        }
        Some(())
    }

    fn change(&self, world: &mut World, by: &'static [usize]) -> Option<()> {
        let votes = |it: &Intake| it.is_recovered && (it.is_verified || !self.has(Rule::OnlyVerifiedVote));
        world.of(by).all(votes).then_some(())?;
        let (base, leader) = (world.newest(by), world.intakes[by[0]]);
        let jumps = world.of(by).map(|it| it.jumps).max()?;
        let hides = |version| base.hides_loss_of(version);
        let owes_skip = hides(leader.former) || hides(leader.rumoured) && self.has(Rule::LateClaimsReport);
        let used = (base.version + u64::from(owes_skip)).max(leader.rumoured);
        let version = next_version(if self.has(Rule::SkipsShow) { base.version } else { used }, used, jumps)?;
        let (is_reported, change) = (reports_loss(base.version, version), 1 << world.versions);
        let gap = if ends_jump(version) { (base.version, version) } else { base.gap };
        let table = Table {
            version,
            changes: base.changes | change,
            reports_loss: base.reports_loss || is_reported,
            gap,
        };
        world.require(CHANGE_IS_KEPT, world.acknowledged & !base.changes == 0 || world.may_have_lost);
        world.require(LOSS_IS_REPORTED, table.reports_loss || leader.shown & !base.changes == 0);
        world.require(REPORT_IS_TRUE, !is_reported || world.may_have_lost);
        by.iter()
            .for_each(|&index| (world.intakes[index].table, world.intakes[index].jumps) = (table, jumps));
        (world.acknowledged, world.versions) = (world.acknowledged | change, world.versions + 1);
        Some(())
    }

    fn confirm(&self, world: &mut World, by: &'static [usize]) -> Option<()> {
        world.of(by).all(|it| self.is_serving(it)).then_some(())?;
        let (table, server) = (world.newest(by), &mut world.server);
        if server.network != world.network {
            *server = Server { network: world.network, former: server.claim(), ..Server::default() };
        }
        if table.version > server.table.version {
            server.table = table;
        }
        let held = server.table;
        world.require(VERSION_NAMES_TABLE, held.version != table.version || held == table);
        world.is_server_confirmed = true;
        Some(())
    }

    fn tell(&self, world: &mut World, index: usize) {
        let (claim, newest) = (world.server.claim(), world.newest(EVERYONE).version);
        let intake = &mut world.intakes[index];
        let has_jumped = claim.version / VERSIONS_IN_A_JUMP > intake.rumoured / VERSIONS_IN_A_JUMP;
        if has_jumped && self.has(Rule::LateClaimsReport) {
            intake.former = intake.former.max(intake.rumoured);
        }
        intake.rumoured = intake.rumoured.max(claim.version);
        // Another network's number shows nothing once the intakes' have passed it.
        if world.network == 0 || claim.version > intake.table.version && claim.version >= newest {
            intake.shown |= claim.changes;
        }
    }

    fn hear(&self, world: &mut World, index: usize, from: &'static [usize]) -> Option<()> {
        (from.contains(&index) && !world.is_unborn).then_some(())?;
        let (table, jumps) = (world.newest(from), world.of(from).map(|it| it.jumps).max()?);
        let are_proven = world.of(from).all(|it| it.is_recovered || it.is_proven);
        let are_sound = world.of(from).all(|it| !it.is_outdated);
        (from == EVERYONE || are_sound).then_some(())?;
        if from == EVERYONE {
            world.require(LATER_CHANGE_WINS, world.acknowledged & !table.changes == 0);
        }
        let intake = &mut world.intakes[index];
        intake.shown |= intake.table.changes & !table.changes;
        if table.hides_loss_of(intake.table.version) && self.has(Rule::ReturnersReport) {
            intake.former = intake.table.version;
        }
        intake.is_verified = from == EVERYONE || intake.is_verified && (intake.is_recovered || are_proven);
        (intake.table, intake.jumps) = (table, jumps);
        (intake.is_recovered, intake.is_proven, intake.is_outdated) = (true, false, false);
        Some(())
    }

    /// A majority is sound if none of it has an empty disk, or has been shown a version that all of it lacks.
    fn can_go_on(&self, world: &World) -> bool {
        let world = self.next_state(world, Action::Bootstrap).unwrap_or_else(|| world.clone());
        MAJORITIES.into_iter().all(|by| {
            let is_sound = world.of(by).all(|it| !it.is_outdated && it.rumoured <= world.newest(by).version);
            let world = &mut world.clone();
            let heard = by.iter().try_for_each(|&intake| self.hear(world, intake, by));
            let confirms = heard.and_then(|()| self.confirm(world, by)).is_some();
            if by == EVERYONE { confirms && self.change(world, by).is_some() } else { confirms || !is_sound }
        })
    }
}

impl Server {
    fn claim(&self) -> Table {
        if self.former.version > self.table.version { self.former } else { self.table }
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let server = Server { table: Intake::running().table, ..Server::default() };
        vec![World { intakes: [Intake::running(); _], server, ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.faults < self.most_faults {
            actions.extend(self.faults.iter().copied().map(Action::Fault));
        }
        for by in MAJORITIES {
            actions.push(Action::Confirm(by));
            actions.extend((world.versions < self.versions).then_some(Action::Change(by)));
            actions.extend(by.iter().map(|&intake| Action::Hear { intake, from: by }));
        }
        actions.extend((0..INTAKES).flat_map(|intake| [Action::Tell(intake), Action::Purge(intake)]));
        actions.push(Action::Bootstrap);
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Fault(fault) => {
                self.strike(&mut world, fault)?;
                (world.faults, world.is_server_confirmed) = (before.faults + 1, false);
            }
            // A verified intake that is merely behind takes tokens until its lease ends, which receipts wait for.
            Action::Purge(index) if self.is_serving(&before.intakes[index]) => {
                let Intake { shown, table, is_verified, .. } = before.intakes[index];
                world.require(
                    OLD_TABLE_IS_UNUSED,
                    is_verified || shown & !table.changes == 0 || before.may_have_lost,
                );
            }
            Action::Change(by) => self.change(&mut world, by)?,
            Action::Confirm(by) => self.confirm(&mut world, by)?,
            Action::Tell(index) if !before.is_unborn => self.tell(&mut world, index),
            Action::Hear { intake, from } => self.hear(&mut world, intake, from)?,
            Action::Bootstrap if before.is_unborn => {
                world.intakes = [Intake { table: Table::default(), ..Intake::running() }; _];
                (world.network, world.is_unborn) =
                    (before.network + u8::from(self.has(Rule::Identity)), false);
            }
            _ => return None,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VERSION_NAMES_TABLE, |_, world: &World| {
                world.broken != Some(VERSION_NAMES_TABLE)
            }),
            Property::always(CHANGE_IS_KEPT, |_, world: &World| world.broken != Some(CHANGE_IS_KEPT)),
            Property::always(LATER_CHANGE_WINS, |_, world: &World| world.broken != Some(LATER_CHANGE_WINS)),
            Property::always(OLD_TABLE_IS_UNUSED, |_, world: &World| {
                world.broken != Some(OLD_TABLE_IS_UNUSED)
            }),
            Property::always(LOSS_IS_REPORTED, |_, world: &World| world.broken != Some(LOSS_IS_REPORTED)),
            Property::always(REPORT_IS_TRUE, |_, world: &World| world.broken != Some(REPORT_IS_TRUE)),
            Property::always(CAN_GO_ON, Self::can_go_on),
            Property::sometimes(ALL_HAS_HAPPENED, |bounds: &Self, world: &World| {
                world.is_server_confirmed
                    && (world.faults, world.versions) == (bounds.most_faults, bounds.versions)
            }),
        ]
    }
}
