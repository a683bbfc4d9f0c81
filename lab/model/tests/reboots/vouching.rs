//! An intake that stops cleanly names a live peer, its *voucher*, which may vouch for its disk at the next start.
//!
//! A start is one step, in which a group answers and syncs the claim. A voucher vouches only if it knows of no claim since
//! the stop, so it does that once.

use stateright::{Model, Property};

use super::{Group, TOKEN_STAYS_REVOKED, members, parts};

const MAX_INTAKES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// With none of the rules, this is the product.
    PeerMayVouch,
    /// Verified peers that make a majority with the intake know of no later claim either.
    MajorityAgrees,
    /// Only the first start after the stop can be vouched for.
    FirstStartOnly,
    /// A restart on the same boot needs the voucher too, although its record of votes proves the disk.
    ProofNeedsVoucher,
    /// That voucher is verified, and not just proven.
    ProofNeedsVerifiedVoucher,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// It names this peer.
    Stop(usize),
    Crash,
    /// A start that claims an epoch, and crashes before anyone hears of that.
    Stumble,
    /// A new machine takes its place.
    Replace,
    /// It reboots on the copy of its disk or else on its first, or the machine that it replaced comes back.
    RollBack,
    /// Its memory goes back along with its disk, so that it lies about both.
    Lie,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Fault(usize, Fault),
    /// It only takes a way to start away, so the search leaves it out.
    Reboot(usize),
    Copy(usize),
    Start(usize, Group),
    Revoke(Group),
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub intakes: usize,
    pub rules: Vec<Rule>,
    /// Only intakes below this index have faults, and only those below `bad_disks` have any but stops and crashes.
    pub victims: usize,
    pub bad_disks: usize,
    pub most_faults: u8,
    pub may_lie: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    has_revocation: bool,
    epochs: [u8; MAX_INTAKES],
    voucher: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Intake {
    disk: Disk,
    is_verified: bool,
    /// The record of votes, which a reboot ends, and the voucher that it names.
    record: Option<Option<usize>>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    intakes: [Intake; MAX_INTAKES],
    copies: [Option<Intake>; MAX_INTAKES],
    is_revoked: bool,
    faults: u8,
}

impl World {
    fn those(&self, is_so: impl Fn(&Intake) -> bool) -> Group {
        (0..).zip(&self.intakes).fold(0, |group, (index, it)| group | u8::from(is_so(it)) << index)
    }

    pub fn verified(&self) -> Group {
        self.those(|it| it.is_verified)
    }
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.rules.contains(&rule)
    }

    fn is_majority(&self, group: Group) -> bool {
        group.count_ones() as usize > self.intakes / 2
    }

    fn everyone(&self) -> Group {
        (1 << self.intakes) - 1
    }

    fn strike(&self, world: &mut World, index: usize, fault: Fault) -> Option<()> {
        let (verified, copy, it) = (world.verified(), world.copies[index], &mut world.intakes[index]);
        match fault {
            Fault::Stop(peer) if it.is_verified && peer != index && verified >> peer & 1 == 1 => {
                (it.is_verified, it.disk.voucher, it.record) = (false, Some(peer), Some(Some(peer)));
            }
            Fault::Crash if it.is_verified => it.is_verified = false,
            Fault::Stumble if !it.is_verified => {
                it.disk.epochs[index] += 1;
                it.disk.voucher.take_if(|_| self.has(Rule::FirstStartOnly));
            }
            Fault::Replace => *it = Intake::default(),
            Fault::RollBack => *it = Intake { disk: copy.unwrap_or(RUNNING).disk, ..Intake::default() },
            Fault::Lie => *it = copy?,
            _ => return None,
        }
        world.faults += 1;
        Some(())
    }

    fn start(&self, world: &mut World, index: usize, peers: Group) -> Option<()> {
        let (Intake { mut disk, record, .. }, with_it) = (world.intakes[index], 1 << index);
        let (verified, proven) = (peers & world.verified(), peers & world.those(|it| it.record.is_some()));
        let is_last = members(peers).all(|peer| world.intakes[peer].disk.epochs[index] <= disk.epochs[index]);
        let is_in = |group: Group, peer: usize| group >> peer & 1 == 1;
        let is_proven = record.is_some_and(|voucher| {
            let counted = if self.has(Rule::ProofNeedsVerifiedVoucher) { verified } else { proven };
            let needed = voucher.filter(|_| self.has(Rule::ProofNeedsVoucher));
            self.is_majority(proven | with_it) && needed.is_none_or(|peer| is_in(counted, peer))
        });
        let is_vouched = self.has(Rule::PeerMayVouch)
            && disk.voucher.is_some_and(|peer| is_in(verified, peer))
            && (self.is_majority(verified | with_it) || !self.has(Rule::MajorityAgrees));
        let is_everyone = peers | with_it == self.everyone();
        (is_everyone || self.is_majority(verified) || is_last && (is_proven || is_vouched)).then_some(())?;

        for theirs in members(peers).map(|peer| world.intakes[peer].disk) {
            disk.has_revocation |= theirs.has_revocation;
            disk.epochs = std::array::from_fn(|at| disk.epochs[at].max(theirs.epochs[at]));
        }
        disk.epochs[index] += 1;
        members(peers).for_each(|peer| world.intakes[peer].disk.epochs[index] = disk.epochs[index]);
        world.intakes[index] = Intake { disk: Disk { voucher: None, ..disk }, ..RUNNING };
        Some(())
    }
}

const RUNNING: Intake = Intake {
    disk: Disk { has_revocation: false, epochs: [0; _], voucher: None },
    is_verified: true,
    record: Some(None),
};

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let intakes =
            std::array::from_fn(|index| if index < self.intakes { RUNNING } else { Intake::default() });
        vec![World { intakes, copies: [None; _], is_revoked: false, faults: 0 }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for index in 0..self.victims {
            if world.faults < self.most_faults {
                // Those that have no faults are all alike.
                let peers = 0..self.intakes.min(self.victims + 1);
                let mut faults = Vec::from_iter(peers.map(Fault::Stop).chain([Fault::Crash]));
                if index < self.bad_disks {
                    faults.extend([Fault::Stumble, Fault::Replace, Fault::RollBack]);
                    faults.extend(self.may_lie.then_some(Fault::Lie));
                    let is_news = world.intakes[index].disk.voucher.is_some() || self.may_lie;
                    actions.extend((is_news && world.copies[index].is_none()).then_some(Action::Copy(index)));
                }
                actions.extend(faults.into_iter().map(|fault| Action::Fault(index, fault)));
            }
            if !world.intakes[index].is_verified {
                let groups = (1..self.intakes).flat_map(|size| parts(self.everyone() ^ 1 << index, size));
                actions.extend(groups.map(|peers| Action::Start(index, peers)));
            }
        }
        actions.extend(
            parts(world.verified(), self.intakes / 2 + 1).filter(|_| !world.is_revoked).map(Action::Revoke),
        );
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Fault(index, fault) => self.strike(&mut world, index, fault)?,
            Action::Reboot(index) => world.intakes[index].record = None,
            Action::Copy(index) => world.copies[index] = Some(world.intakes[index]),
            Action::Start(index, peers) => self.start(&mut world, index, peers)?,
            Action::Revoke(by) => {
                members(by).for_each(|index| world.intakes[index].disk.has_revocation = true);
                world.is_revoked = true;
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(TOKEN_STAYS_REVOKED, |bounds: &Self, world: &World| {
            !(world.is_revoked
                && bounds.is_majority(world.those(|it| it.is_verified && !it.disk.has_revocation)))
        })]
    }
}
