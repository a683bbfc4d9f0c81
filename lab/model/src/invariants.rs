use stateright::Property;

use crate::process::Process;
use crate::stream::{Frame, Frames};
use crate::{Bounds, State};

pub const NEVER_LOST: &str = "an acknowledged frame is on a disk that is in use";
pub const IN_EVERY_MAJORITY: &str =
    "every majority that could work together holds each acknowledged frame, or a later sweep";
pub const POSITIONS_UNIQUE: &str = "no position of a branch is used for two frames";
pub const NEVER_SKIPPED: &str = "no opening covers an acknowledged frame, unless a sweep came after that";
pub const CONFIRMATIONS_TRUE: &str = "a confirmation covers all that was acknowledged before it was asked";
pub const RECOVERS: &str = "a frame is acknowledged and every restart is recovered from";

pub(crate) fn all() -> Vec<Property<Bounds>> {
    vec![
        Property::always(NEVER_LOST, never_lost),
        Property::always(IN_EVERY_MAJORITY, in_every_majority),
        Property::always(POSITIONS_UNIQUE, positions_unique),
        Property::always(NEVER_SKIPPED, never_skipped),
        Property::always(CONFIRMATIONS_TRUE, confirmations_true),
    ]
}

/// Guards against a run that is safe because nothing happens in it.
pub fn has_recovered_from_every_restart(bounds: &Bounds, state: &State) -> bool {
    let is_filled = |member| {
        state.machines.iter().any(|machine| {
            machine.process.member == member && machine.process.is_verified() && !machine.is_stale
        })
    };
    state.restarts == bounds.restarts && state.acknowledged != 0 && (0..bounds.members).all(is_filled)
}

/// Guards likewise: a sweep stands in for an acknowledged frame, which a voter lacks or an opening covers.
pub fn relies_on_a_sweep(_: &Bounds, state: &State) -> bool {
    let mut voters = state.processes().filter(|process| process.is_voting());
    voters.any(|it| state.acknowledged & swept(state, it) & (!it.disk.frames | covered(state)) != 0)
}

fn covered(state: &State) -> Frames {
    let is_covered = |bit: Frames, frame: Frame| {
        // No intake takes an earlier opening of another branch in the frame's place.
        let mut others =
            state.stream.iter().filter(|&(its_bit, it)| its_bit >= bit || it.branch == frame.branch);
        others.any(|(_, other)| other.is_opening() && other.covers(frame.member, frame.position))
    };
    state
        .stream
        .iter()
        .filter(|&(bit, frame)| is_covered(bit, frame))
        .fold(0, |frames, (bit, _)| frames | bit)
}

/// The frames on its disk that a server must have before that intake confirms it.
fn demanded(state: &State, process: &Process) -> impl Iterator<Item = (Frames, Frame)> {
    let prefixes = state.stream.prefixes(process.disk.frames);
    state.stream.among(process.disk.frames).filter(move |(_, frame)| frame.position <= prefixes[frame.member])
}

/// The frames that its sweeps stand in for.
fn swept(state: &State, process: &Process) -> Frames {
    demanded(state, process).fold(0, |frames, (_, frame)| frames | frame.sweeps)
}

/// With skips any number of disks may be lost, and only the other invariants hold.
fn never_lost(bounds: &Bounds, state: &State) -> bool {
    let in_use = state.machines.iter().filter(|machine| !machine.is_stale);
    bounds.skips > 0
        || state.acknowledged & !in_use.fold(0, |frames, it| frames | it.process.disk.frames) == 0
}

fn in_every_majority(bounds: &Bounds, state: &State) -> bool {
    state.stream.among(state.acknowledged).all(|(bit, _)| {
        let lacks = |process: &&Process| {
            let sweeps =
                state.stream.among(process.disk.frames).fold(0, |all, (_, frame)| all | frame.sweeps);
            process.is_voting() && (process.disk.frames | sweeps) & bit == 0
        };
        let lacking = state.processes().filter(lacks);
        let count = lacking.clone().count();
        let is_accepted_by = |one: &Process, other: &Process| {
            other.disk.fences[one.member].epoch <= one.epoch && one.has_same_past(&other.disk.fences)
        };
        (0u32..1 << count).filter(|members| members.count_ones() as usize == bounds.majority()).all(
            |members| {
                let group = lacking.clone().enumerate().filter(|(index, _)| members >> index & 1 == 1);
                !group.clone().all(|(_, one)| group.clone().all(|(_, other)| is_accepted_by(one, other)))
            },
        )
    })
}

fn positions_unique(_: &Bounds, state: &State) -> bool {
    let frames = state.stream.iter();
    frames.clone().all(|(bit, frame)| {
        frames.clone().all(|(other_bit, other)| {
            bit == other_bit
                || (frame.member, frame.branch, frame.position)
                    != (other.member, other.branch, other.position)
        })
    })
}

fn never_skipped(_: &Bounds, state: &State) -> bool {
    let swept = state.stream.iter().fold(0, |frames, (_, frame)| frames | frame.sweeps);
    state.acknowledged & covered(state) & !swept == 0
}

fn confirmations_true(bounds: &Bounds, state: &State) -> bool {
    state.processes().all(|process| {
        let held = demanded(state, process).fold(0, |frames, (bit, frame)| frames | bit | frame.sweeps);
        process.confirmed_as_of(state.acknowledged, bounds) & !held == 0
    })
}
