use stateright::Property;

use crate::process::{Phase, Process};
use crate::stream::{Frame, Frames};
use crate::{Bounds, State};

pub const NEVER_LOST: &str = "an acknowledged frame is on a disk that is in use";
pub const IN_EVERY_MAJORITY: &str = "every majority that could work together holds each acknowledged frame";
pub const POSITIONS_UNIQUE: &str = "no position is used for two frames of one era";
pub const NEVER_SKIPPED: &str = "no opening covers an acknowledged frame";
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
    let is_filled = |seat| {
        state.machines.iter().any(|machine| {
            machine.process.seat == seat && machine.process.phase == Phase::Recovered && !machine.is_stale
        })
    };
    state.restarts == bounds.restarts && state.acknowledged != 0 && (0..bounds.seats).all(is_filled)
}

/// Guards likewise: an era has begun, and a recovered intake relies on it for an acknowledged frame.
pub fn relies_on_an_era(_: &Bounds, state: &State) -> bool {
    let mut recovered = state.processes().filter(|process| process.phase == Phase::Recovered);
    recovered.any(|process| state.acknowledged & stood_in_for(state, process) & !process.disk.frames != 0)
}

fn stood_in_for(state: &State, process: &Process) -> Frames {
    state.stood_in_for(process.era())
}

/// The frames that an edge can pass over by taking an opening of their own era.
fn skipped(state: &State) -> Frames {
    let is_skipped = |frame: Frame| {
        let mut openings =
            state.stream.iter().filter(|(_, other)| other.is_opening() && other.era == frame.era);
        !frame.is_opening() && openings.any(|(_, opening)| opening.covers(frame.position))
    };
    state.stream.iter().filter(|&(_, frame)| is_skipped(frame)).fold(0, |frames, (bit, _)| frames | bit)
}

/// With eras any number of disks may be lost, and only the other invariants hold.
fn never_lost(bounds: &Bounds, state: &State) -> bool {
    let in_use = state.machines.iter().filter(|machine| !machine.is_stale);
    bounds.eras > 0 || state.acknowledged & !in_use.fold(0, |frames, it| frames | it.process.disk.frames) == 0
}

fn in_every_majority(bounds: &Bounds, state: &State) -> bool {
    state.stream.among(state.acknowledged).all(|(bit, frame)| {
        let lacks = |process: &&Process| {
            let held =
                if process.era() == frame.era { process.disk.frames } else { stood_in_for(state, process) };
            process.phase == Phase::Recovered && held & bit == 0
        };
        let lacking = state.processes().filter(lacks);
        let count = lacking.clone().count();
        let is_accepted_by = |one: &Process, other: &Process| {
            one.era() == other.era() && other.disk.fences[one.seat].epoch <= one.epoch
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
            bit == other_bit || (frame.era, frame.position) != (other.era, other.position)
        })
    })
}

fn never_skipped(_: &Bounds, state: &State) -> bool {
    state.acknowledged & skipped(state) == 0
}

fn confirmations_true(bounds: &Bounds, state: &State) -> bool {
    state.processes().all(|process| {
        let due = process.confirmed_as_of(state.acknowledged, bounds) & !stood_in_for(state, process);
        state.stream.among(due).all(|(bit, frame)| {
            frame.era == process.era()
                && process.disk.frames & bit != 0
                && frame.position <= process.disk.prefix(&state.stream)
        })
    })
}
