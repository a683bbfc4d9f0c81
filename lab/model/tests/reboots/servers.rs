//! The table names some servers, its *keepers*, and a change is confirmed only once a quorum of them has synced it. Rebooted
//! intakes take tokens again if a quorum of their own table's keepers shows no later one.
//!
//! The intakes' disks may hold any earlier version, and every change has a revocation. Versions are signed, so a liar can
//! only hide one.

use stateright::{Model, Property};

use super::{Group, TOKEN_STAYS_REVOKED, members, parts};

pub const CAN_REVOKE: &str = "enough keepers are sound for a revocation to be confirmed";

const SERVERS: usize = 6;
const VERSIONS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// It is off for good.
    Leave,
    /// It reboots on an old copy of its disk, and nothing shows that.
    RollBack,
    /// A thief has its key, and shows or syncs what suits the thief. An old table has not revoked that key.
    Steal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Fault(usize, Fault),
    /// The next version names these keepers, and those servers sync it.
    Change(Group, Group),
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub keepers: usize,
    pub quorum: usize,
    pub faults: Vec<Fault>,
    /// Of the present keepers. Operators replace the faulty ones in time.
    pub most_faulty: u32,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    /// For each version.
    keepers: Vec<Group>,
    held: [usize; SERVERS],
    faulty: Group,
    gone: Group,
    stolen: Group,
}

impl World {
    fn present(&self) -> Group {
        self.keepers[self.keepers.len() - 1]
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { keepers: vec![(1 << self.keepers) - 1], held: [0; _], faulty: 0, gone: 0, stolen: 0 }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let (all, old) = ((1 << SERVERS) - 1, world.present());
        for server in
            members(old & !world.faulty).filter(|_| (old & world.faulty).count_ones() < self.most_faulty)
        {
            actions.extend(self.faults.iter().map(|&fault| Action::Fault(server, fault)));
        }
        let is_allowed = |&new: &Group| (new & !old).count_ones() <= 1 && new & !old & world.faulty == 0;
        for new in parts(all, self.keepers).filter(is_allowed).filter(|_| world.keepers.len() < VERSIONS) {
            let groups =
                (self.quorum..=self.quorum + 1).flat_map(|size| parts((old | new) & !world.gone, size));
            let is_quorum =
                |by: &Group| [old, new].iter().all(|it| (by & it).count_ones() as usize >= self.quorum);
            actions.extend(groups.filter(is_quorum).map(|by| Action::Change(new, by)));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Fault(server, fault) => {
                world.faulty |= 1 << server;
                match fault {
                    Fault::Leave => world.gone |= 1 << server,
                    Fault::RollBack => world.held[server] = 0,
                    Fault::Steal => world.stolen |= 1 << server,
                }
            }
            Action::Change(keepers, by) => {
                members(by).for_each(|server| world.held[server] = before.keepers.len());
                world.keepers.push(keepers);
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TOKEN_STAYS_REVOKED, |bounds: &Self, world: &World| {
                world.keepers.iter().enumerate().rev().skip(1).all(|(version, &keepers)| {
                    let shows_none =
                        |&server: &usize| world.held[server] <= version || world.stolen >> server & 1 == 1;
                    members(keepers & !world.gone).filter(shows_none).count() < bounds.quorum
                })
            }),
            Property::always(CAN_REVOKE, |bounds: &Self, world: &World| {
                (world.present() & !world.gone & !world.stolen).count_ones() as usize >= bounds.quorum
            }),
        ]
    }
}
