//! A network's birth, the succession of its eras, and what each does to the table and to one edge.
//!
//! The other models show that a majority which works together is safe. So here it acts in one step, and the search is
//! over which majority that is, what its disks hold, and what it has heard from the edge.

use larkspur_protocol::{Era, Home, Sender};
use larkspur_types::{VERSIONS_IN_AN_ERA, begins_era, next_version, reports_loss};
use stateright::{Model, Property};

pub const PURGE_IS_APPLIED: &str = "no confirmed edge lacks an acknowledged purge";
pub const VERSION_NAMES_TABLE: &str = "an edge that is confirmed at a version has that version's table";
pub const CHANGE_IS_KEPT: &str =
    "no era drops a change, unless a snapshot hides it and no edge has told of it";
pub const LOSS_IS_REPORTED: &str =
    "no version is made in silence by an intake that has been shown a lost one";
pub const REPORT_IS_TRUE: &str = "no loss is reported unless there was one";
pub const CAN_GO_ON: &str = "all voters can go on together, and so can a sound majority that hears the fleet";
pub const FLEETS_CHANGE_IS_KEPT: &str = "no snapshot undoes a change that had reached the fleet";
/// Guards against a search that is safe because it is stuck.
pub const ALL_HAS_HAPPENED: &str = "the edge is confirmed after every fault and change";

const INTAKES: usize = 3;
const EVERYONE: &[usize] = &[0, 1, 2];
const MAJORITIES: [&[usize]; 4] = [&[0, 1], &[0, 2], &[1, 2], EVERYONE];

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Intakes that begin on blank disks draw an identity, and an edge that follows it begins again.
    Identity,
    /// The voters recover from everyone only in an era in which one of them has recovered before.
    OpenedEras,
    /// When every voter answers they may found an era, whatever their disks are.
    EveryoneFounds,
    /// A starting intake's report counts only with those who have the roster that records its move.
    RosterBeforeHome,
    /// A folder that is known for a copy neither draws nor backs an era.
    CopiesShow,
    /// An edge's newer table holds up an era through any backer, and not only through the drawer.
    BackersHeedEdges,
    /// An edge keeps its version across a restart.
    EdgesRemember,
    /// A bare majority's era is drawn only by a process that has heard from the fleet, for which the edge stands.
    FleetIsHeard,
    /// A version that passes over lost ones is never the first of an era.
    SkipsShow,
    /// The first version of an era reports no loss, even if it has no content.
    EmptyChangesBeginEras,
    /// An intake that returns with a change which an era dropped has a version skipped.
    ReturnersReport,
    /// So does one that an edge has told of such a change.
    LateClaimsReport,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Restart(usize),
    /// The folder is put back as it was at the start of the run.
    Copy(usize),
    /// So is the whole disk, which nothing can notice.
    Snapshot(usize),
    Wipe(usize),
    /// Intake 0 has a new address, which only 0 and 1 have recorded. It restarts there.
    Move,
    /// Every disk is emptied.
    Restore,
    EdgeRestart,
    /// Old disks of former voters found an era, and the edge empties its cache in it.
    FormerVoters,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub faults: Vec<Fault>,
    /// How many of those a run may have. At most one of them spoils a single disk.
    pub most_faults: u8,
    pub has_purge: bool,
    pub versions: u8,
    pub eras: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Fault(Fault),
    Purge(&'static [usize]),
    Change {
        by: &'static [usize],
        has_content: bool,
    },
    Confirm(&'static [usize]),
    /// The edge shows an intake its era and its version.
    Tell(usize),
    /// One intake's report or roster reaches another.
    Report {
        from: usize,
        to: usize,
    },
    Roster(usize),
    Recover(usize),
    Found {
        drawer: usize,
        by: &'static [usize],
    },
    Birth,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Table {
    version: u64,
    /// A bit for each version that it was made by.
    changes: u8,
    reports_loss: bool,
    /// The base of the last era's first version, and that version.
    gap: (u64, u64),
}

impl Table {
    fn hides_loss_of(&self, version: u64) -> bool {
        !self.reports_loss && self.gap.0 < version && version < self.gap.1
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Intake {
    era: Era,
    is_recovered: bool,
    /// Its disk is empty or known to be old.
    is_outdated: bool,
    has_strayed: bool,
    /// Whether it has ever recovered in its era.
    has_opened: bool,
    table: Table,
    has_purge: bool,
    lacks_roster: bool,
    home_of_first: Home,
    /// The highest version that the edge has claimed to this process.
    rumoured: u64,
    /// A version that it or the edge has had, and that an era may have begun without.
    former: u64,
    /// Whether the edge has spoken to this process.
    has_heard_fleet: bool,
    /// No rule reads these two. They are the changes that this process could have known of, and its disk's true state.
    shown: u8,
    is_copy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Edge {
    network: u8,
    era: Era,
    table: Table,
    /// What it had in an earlier network or process, and whether it still knows that.
    former: Table,
    has_forgotten: bool,
    lacks_purge: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    intakes: [Intake; INTAKES],
    edge: Edge,
    network: u8,
    is_unborn: bool,
    /// Those of the present network.
    acknowledged: u8,
    has_purged: bool,
    has_lost: bool,
    has_bad_disk: bool,
    /// The changes that the edge had when that disk went bad.
    in_fleet_at_fault: u8,
    is_edge_confirmed: bool,
    faults: u8,
    versions: u8,
    eras: u8,
    broken: Option<&'static str>,
}

impl Intake {
    fn running() -> Self {
        let table = Table { version: 1, ..Table::default() };
        Self { is_recovered: true, has_opened: true, table, ..Self::default() }
    }

    fn meet(&mut self, era: Era) {
        let merged = self.era.merge(era);
        if merged != self.era {
            self.has_strayed |= self.era.number() > 0;
            (self.era, self.is_recovered, self.has_opened, self.has_purge) = (merged, false, false, false);
        }
    }
}

impl World {
    fn of(&self, group: &'static [usize]) -> impl Iterator<Item = &Intake> + Clone {
        group.iter().map(|&index| &self.intakes[index])
    }

    fn newest(&self, group: &'static [usize]) -> Table {
        self.of(group).map(|it| it.table).max_by_key(|table| table.version).unwrap_or_default()
    }

    fn common_era(&self, group: &'static [usize]) -> Option<Era> {
        let era = self.intakes[group[0]].era;
        (!self.is_unborn && self.of(group).all(|it| it.era == era)).then_some(era)
    }

    fn working_era(&self, group: &'static [usize]) -> Option<Era> {
        self.common_era(group).filter(|_| self.of(group).all(|it| it.is_recovered))
    }

    fn require(&mut self, invariant: &'static str, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(invariant));
    }
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn strike(&self, world: &mut World, fault: Fault) -> Option<()> {
        let restarted = |it: Intake| Intake {
            is_recovered: false,
            rumoured: 0,
            former: 0,
            shown: 0,
            has_heard_fleet: false,
            ..it
        };
        let blank = Intake { is_outdated: true, ..Intake::default() };
        match fault {
            Fault::Restart(index) => world.intakes[index] = restarted(world.intakes[index]),
            Fault::Copy(_) | Fault::Snapshot(_) | Fault::Wipe(_)
                if world.has_bad_disk || world.network > 0 =>
            {
                return None;
            }
            Fault::Copy(index) | Fault::Snapshot(index) | Fault::Wipe(index) => {
                let is_copy = matches!(fault, Fault::Copy(_));
                let is_outdated = is_copy && self.has(Rule::CopiesShow);
                let old = Intake { is_copy, is_outdated, ..restarted(Intake::running()) };
                world.intakes[index] = if fault == Fault::Wipe(index) { blank } else { old };
                (world.has_bad_disk, world.in_fleet_at_fault) = (true, world.edge.claim().changes);
            }
            Fault::Move => {
                world.working_era(MAJORITIES[0])?;
                world.intakes[0] = restarted(world.intakes[0]);
                world.intakes[2].lacks_roster = true;
            }
            Fault::Restore => {
                (world.intakes, world.is_unborn, world.has_lost) = ([blank; _], true, true);
                world.acknowledged = 0;
            }
            Fault::EdgeRestart => {
                let edge = &mut world.edge;
                (edge.former, edge.table) = (edge.claim(), Table::default());
                (edge.has_forgotten, edge.lacks_purge) = (!self.has(Rule::EdgesRemember), false);
            }
            // They were voters before this run's first era, and so draw the one after that.
            Fault::FormerVoters if world.edge.era.number() == 0 && world.network == 0 => {
                (world.edge.era, world.edge.lacks_purge) = (Era::new(1, u32::MAX), false);
            }
            Fault::FormerVoters => return None,
        }
        Some(())
    }

    fn change(&self, world: &mut World, by: &'static [usize], has_content: bool) -> Option<()> {
        let era = world.working_era(by)?.number().into();
        let (base, leader) = (world.newest(by), world.intakes[by[0]]);
        let hides = |version| base.hides_loss_of(version);
        let owes_skip = hides(leader.former) || hides(leader.rumoured) && self.has(Rule::LateClaimsReport);
        let used = (base.version + u64::from(owes_skip)).max(leader.rumoured);
        let version = next_version(if self.has(Rule::SkipsShow) { base.version } else { used }, used, era)?;
        let is_reported = match has_content || self.has(Rule::EmptyChangesBeginEras) {
            true => reports_loss(base.version, version),
            false => version > base.version + 1,
        };
        let change = 1 << world.versions;
        let gap = if begins_era(version) { (base.version, version) } else { base.gap };
        let table = Table {
            version,
            changes: base.changes | change,
            reports_loss: base.reports_loss || is_reported,
            gap,
        };
        world.require(LOSS_IS_REPORTED, table.reports_loss || leader.shown & !base.changes == 0);
        world.require(REPORT_IS_TRUE, !is_reported || world.has_lost);
        by.iter().for_each(|&index| world.intakes[index].table = table);
        (world.acknowledged, world.versions) = (world.acknowledged | change, world.versions + 1);
        Some(())
    }

    fn confirm(&self, world: &mut World, by: &'static [usize]) -> Option<()> {
        let (era, table, has_purge) =
            (world.working_era(by)?, world.newest(by), world.of(by).any(|it| it.has_purge));
        let edge = &mut world.edge;
        if edge.network != world.network {
            *edge = Edge { network: world.network, former: edge.claim(), ..Edge::default() };
        }
        if !era.admits(edge.era) {
            return None;
        }
        edge.lacks_purge &= !has_purge && edge.era == era;
        edge.era = era;
        if table.version > edge.table.version {
            edge.table = table;
        }
        let Edge { lacks_purge, table: held, .. } = *edge;
        world.require(PURGE_IS_APPLIED, !lacks_purge);
        world.require(VERSION_NAMES_TABLE, held.version != table.version || held == table);
        world.is_edge_confirmed = true;
        Some(())
    }

    fn tell(&self, world: &mut World, index: usize) {
        let (edge, newest) = (world.edge, world.newest(EVERYONE).version);
        let intake = &mut world.intakes[index];
        if edge.network == world.network {
            intake.meet(edge.era);
        }
        intake.has_heard_fleet = true;
        let claim = edge.claim();
        if claim.version / VERSIONS_IN_AN_ERA > intake.rumoured / VERSIONS_IN_AN_ERA
            && self.has(Rule::LateClaimsReport)
        {
            intake.former = intake.former.max(intake.rumoured);
        }
        intake.rumoured = intake.rumoured.max(if edge.has_forgotten { edge.table } else { claim }.version);
        // Another network's number shows nothing once the intakes' have passed it.
        if world.network == 0 || claim.version > intake.table.version && claim.version >= newest {
            intake.shown |= claim.changes;
        }
    }

    fn report(&self, world: &mut World, from: usize, to: usize) -> Option<()> {
        let sender = Some(world.intakes[from]).filter(|_| !world.is_unborn)?;
        let hearer = &mut world.intakes[to];
        hearer.meet(sender.era);
        let awaits_roster = hearer.lacks_roster && !sender.is_recovered && self.has(Rule::RosterBeforeHome);
        if from == 0 && !awaits_roster {
            let at = Sender { address: ([192, 0, 2, 1], 7400).into(), is_configured: !hearer.lacks_roster };
            hearer.home_of_first.hear(at, sender.is_recovered);
        }
        Some(())
    }

    /// Whether the intake can copy all that was acknowledged in its era.
    fn can_recover(&self, world: &World, index: usize) -> bool {
        let is_opened = |era: Era| {
            !era.is_drawn() || !self.has(Rule::OpenedEras) || world.of(EVERYONE).any(|it| it.has_opened)
        };
        let recovered = world.of(EVERYONE).filter(|it| it.is_recovered).count();
        !world.intakes[index].is_recovered
            && world.common_era(EVERYONE).is_some_and(|era| {
                recovered == INTAKES - 1 || is_opened(era) && world.of(EVERYONE).all(|it| !it.has_strayed)
            })
    }

    fn recover(&self, world: &mut World, index: usize, from: &'static [usize]) {
        let (table, has_purge) = (world.newest(from), world.of(from).any(|it| it.has_purge));
        let intake = &mut world.intakes[index];
        let dropped = intake.table.changes & !table.changes;
        intake.shown |= dropped;
        if table.hides_loss_of(intake.table.version) && self.has(Rule::ReturnersReport) {
            intake.former = intake.table.version;
        }
        (intake.table, intake.has_purge) = (table, has_purge);
        (intake.is_recovered, intake.has_opened) = (true, true);
        (intake.is_outdated, intake.is_copy, intake.has_strayed) = (false, false, false);
    }

    fn can_found(&self, world: &World, drawer: usize, by: &'static [usize]) -> bool {
        let is_sound = |index: usize| {
            let intake = &world.intakes[index];
            let heeds_edge = index == drawer || self.has(Rule::BackersHeedEdges);
            let may_lack_change = intake.is_outdated || heeds_edge && intake.rumoured > intake.table.version;
            let doubts_first = by.contains(&0) && intake.home_of_first == Home::IN_DOUBT;
            !may_lack_change && !doubts_first
        };
        let has_heard_fleet = world.intakes[drawer].has_heard_fleet || !self.has(Rule::FleetIsHeard);
        by.contains(&drawer)
            && !world.intakes[drawer].is_recovered
            && world.common_era(by).is_some()
            && (by == EVERYONE && self.has(Rule::EveryoneFounds)
                || has_heard_fleet && by.iter().all(|&index| is_sound(index)))
    }

    fn found(&self, world: &mut World, by: &'static [usize]) {
        let dropped = world.acknowledged & !world.newest(by).changes;
        let could_know = world.of(by).any(|it| it.is_copy || it.shown & dropped != 0);
        world.require(CHANGE_IS_KEPT, dropped == 0 || !could_know || world.has_lost);
        world.require(FLEETS_CHANGE_IS_KEPT, dropped & world.in_fleet_at_fault == 0 || world.has_lost);
        world.has_lost |= dropped != 0;
        world.eras += 1;
        let era = Era::new(world.intakes[by[0]].era.number() + 1, world.eras.into());
        by.iter().for_each(|&index| world.intakes[index].meet(era));
        by.iter().for_each(|&index| self.recover(world, index, by));
    }

    fn can_go_on(&self, world: &World) -> bool {
        MAJORITIES.into_iter().filter(|by| world.common_era(by).is_some()).all(|by| {
            let is_sound = world
                .of(by)
                .all(|it| !it.is_outdated && it.rumoured <= it.table.version && it.has_heard_fleet);
            let has_a_way = |&index: &usize| {
                world.intakes[index].is_recovered
                    || self.can_found(world, index, by)
                    || by == EVERYONE && self.can_recover(world, index)
            };
            by != EVERYONE && !is_sound || by.iter().all(has_a_way)
        })
    }
}

impl Edge {
    fn claim(&self) -> Table {
        if self.former.version > self.table.version { self.former } else { self.table }
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let edge = Edge { table: Intake::running().table, ..Edge::default() };
        vec![World { intakes: [Intake::running(); _], edge, ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.faults < self.most_faults {
            actions.extend(self.faults.iter().copied().map(Action::Fault));
        }
        for by in MAJORITIES {
            actions.extend([Action::Purge(by), Action::Confirm(by)]);
            if world.versions < self.versions {
                actions.extend([true, false].map(|has_content| Action::Change { by, has_content }));
            }
            if world.eras < self.eras {
                actions.extend(by.iter().map(|&drawer| Action::Found { drawer, by }));
            }
        }
        for to in 0..INTAKES {
            actions.extend([Action::Tell(to), Action::Roster(to), Action::Recover(to)]);
            actions.extend((0..INTAKES).filter(|&from| from != to).map(|from| Action::Report { from, to }));
        }
        actions.push(Action::Birth);
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Fault(fault) => {
                self.strike(&mut world, fault)?;
                (world.faults, world.is_edge_confirmed) = (before.faults + 1, false);
            }
            Action::Purge(by) if self.has_purge && !before.has_purged => {
                before.working_era(by)?;
                by.iter().for_each(|&index| world.intakes[index].has_purge = true);
                (world.has_purged, world.edge.lacks_purge) = (true, true);
            }
            Action::Change { by, has_content } => self.change(&mut world, by, has_content)?,
            Action::Confirm(by) => self.confirm(&mut world, by)?,
            Action::Tell(index) if !before.is_unborn => self.tell(&mut world, index),
            Action::Report { from, to } => self.report(&mut world, from, to)?,
            Action::Roster(index) => world.intakes[index].lacks_roster = false,
            Action::Recover(index) if self.can_recover(before, index) => {
                self.recover(&mut world, index, EVERYONE)
            }
            Action::Found { drawer, by } if self.can_found(before, drawer, by) => self.found(&mut world, by),
            Action::Birth if before.is_unborn => {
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
            Property::always(PURGE_IS_APPLIED, |_, world: &World| world.broken != Some(PURGE_IS_APPLIED)),
            Property::always(VERSION_NAMES_TABLE, |_, world: &World| {
                world.broken != Some(VERSION_NAMES_TABLE)
            }),
            Property::always(CHANGE_IS_KEPT, |_, world: &World| world.broken != Some(CHANGE_IS_KEPT)),
            Property::always(FLEETS_CHANGE_IS_KEPT, |_, world: &World| {
                world.broken != Some(FLEETS_CHANGE_IS_KEPT)
            }),
            Property::always(LOSS_IS_REPORTED, |_, world: &World| world.broken != Some(LOSS_IS_REPORTED)),
            Property::always(REPORT_IS_TRUE, |_, world: &World| world.broken != Some(REPORT_IS_TRUE)),
            Property::always(CAN_GO_ON, Self::can_go_on),
            Property::sometimes(ALL_HAS_HAPPENED, |bounds: &Self, world: &World| {
                world.is_edge_confirmed
                    && (world.faults, world.versions) == (bounds.most_faults, bounds.versions)
            }),
        ]
    }
}
