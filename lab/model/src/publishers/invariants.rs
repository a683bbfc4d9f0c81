use larkspur_replication::Phase;

use super::bounds::{Bounds, Rule};
use super::member::Member;
use super::world::World;

pub const AGREEMENT: &str = "no two changes are committed as one version";
pub const NEVER_LOST: &str = "an acknowledged change is committed on a disk that is in use";
pub const CONFIRMATIONS_TRUE: &str = "a confirmation demands every change acknowledged before it was asked";
pub const REVOCATIONS_TRUE: &str = "no intake takes tokens without a version that is done";
/// Guards against a search that is safe because nothing happens in it.
pub const PROGRESS: &str =
    "every bid and restart is made, every seat recovers and every version is acknowledged";

type Invariant<S> = (&'static str, fn(&Bounds, &World<S>) -> bool);

pub fn all<S: Member>() -> [Invariant<S>; 4] {
    [
        (AGREEMENT, |_, world| {
            world.record.committed.windows(2).all(|pair| pair[0].version < pair[1].version)
        }),
        (NEVER_LOST, never_lost),
        (CONFIRMATIONS_TRUE, confirmations_true),
        (REVOCATIONS_TRUE, revocations_true),
    ]
}

fn never_lost<S: Member>(_: &Bounds, world: &World<S>) -> bool {
    let mut in_use = world.machines.iter().filter(|machine| !machine.is_stale);
    in_use.any(|machine| machine.disk.1.committed.version >= world.record.acknowledged.len() as u64)
}

fn confirmations_true<S: Member>(bounds: &Bounds, world: &World<S>) -> bool {
    world.machines.iter().filter(|machine| bounds.confirmers.contains(&machine.index)).all(|machine| {
        machine.member.demand(world.now, bounds).is_none_or(|(as_of, version)| {
            let demanded =
                if bounds.has(Rule::AnswersDemand) { version } else { machine.disk.1.committed.version };
            demanded >= world.record.acknowledged.partition_point(|&at| at < as_of) as u64
        })
    })
}

fn revocations_true<S: Member>(_: &Bounds, world: &World<S>) -> bool {
    let mut behind = world.machines.iter().filter(|machine| machine.installed < world.record.done);
    !behind.any(|machine| machine.member.takes_tokens(world.now))
}

pub fn has_progressed<S: Member>(bounds: &Bounds, world: &World<S>) -> bool {
    let record = &world.record;
    (record.bids, record.restarts, record.acknowledged.len() as u64)
        == (bounds.bids, bounds.restarts, bounds.versions)
        && world.machines.iter().all(|machine| machine.member.phase() != Phase::Recovering)
}
