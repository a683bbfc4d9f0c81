//! Chooses the witnesses of a batch, by how soon each intake has been syncing what it was sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_types::Time;
use larkspur_types::position::PerIntake;

/// What a failed write counts as, and the most that silence does.
const LONGEST_ANSWER: Duration = Duration::from_secs(2);

/// How one intake has been answering.
#[derive(Default)]
struct Answers {
    /// The batches that it owes an answer, with when each had left, in that order.
    owed: VecDeque<(u64, Time)>,
    /// How long the last answer took, and when it came.
    last: (Duration, Time),
}

#[derive(Clone, Copy)]
pub(super) struct WitnessPeer {
    pub index: u8,
    pub round_trip: Duration,
    /// How long its answers were last seen to take.
    seen: Duration,
    /// The same, less the time since then. Only a batch can show that a disk is well again.
    pub hoped: Duration,
}

#[derive(Default)]
pub(super) struct WitnessChoice {
    answers: BTreeMap<u8, Answers>,
    ranked: Vec<WitnessPeer>,
}

impl WitnessChoice {
    /// The candidates at the last look, in the order of choice.
    pub fn ranked(&self) -> &[WitnessPeer] {
        &self.ranked
    }

    pub fn note_sent(&mut self, now: Time, witness: u8, number: u64) {
        self.answers.entry(witness).or_default().owed.push_back((number, now));
    }

    /// Late answers count too, though another witness has long settled their batches. A witness answers in order, so this
    /// returns the earlier batches that it still owed, which were lost on the way.
    pub fn note_answer(&mut self, now: Time, witness: u8, number: u64, is_synced: bool) -> Vec<u64> {
        let Answers { owed, last } = self.answers.entry(witness).or_default();
        let Some(place) = owed.iter().position(|&(owed, _)| owed == number) else { return Vec::new() };
        *last = (if is_synced { now - owed[place].1 } else { LONGEST_ANSWER }, now);
        let lost = owed.drain(..place).map(|(number, _)| number).collect();
        // An answer is for every attempt at its batch.
        owed.retain(|&(owed, _)| owed != number);
        lost
    }

    /// The first is the quickest that has been seen, so no batch waits for a trial. The rest follow by what may be hoped.
    pub fn rank(&mut self, now: Time, in_touch: &[(u8, Duration)]) {
        for Answers { owed, last } in self.answers.values_mut() {
            while let Some((_, sent)) = owed.pop_front_if(|(_, sent)| now - *sent >= LONGEST_ANSWER) {
                *last = (LONGEST_ANSWER, sent + LONGEST_ANSWER);
            }
        }
        self.ranked.clear();
        self.ranked.extend(in_touch.iter().map(|&(index, round_trip)| {
            let Answers { owed, last: (took, came) } = self.answers.entry(index).or_default();
            let least = round_trip.max(owed.front().map_or(Duration::ZERO, |&(_, sent)| now - sent));
            let (seen, hoped) = (least.max(*took), least.max(took.saturating_sub(now - *came)));
            WitnessPeer { index, round_trip, seen, hoped }
        }));
        self.ranked.sort_by_key(|peer| peer.seen);
        self.ranked.get_mut(1..).unwrap_or_default().sort_by_key(|peer| peer.hoped);
    }

    /// How much nearer the first witness is than a majority.
    pub fn lead_on_majority(&self) -> Duration {
        let mut round_trips = PerIntake::from_iter(self.ranked.iter().map(|other| other.round_trip));
        round_trips.sort_unstable();
        let lead =
            |first: &WitnessPeer| round_trips[(round_trips.len() - 1) / 2].saturating_sub(first.round_trip);
        self.ranked.first().map_or(Duration::ZERO, lead)
    }
}
