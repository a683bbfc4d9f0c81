//! What meters have counted. Tallies of different servers add up.

use std::collections::BTreeMap;

use larkspur_protocol::MAX_INTAKES;
use larkspur_world::{Continent, Percentiles};
use serde::{Deserialize, Serialize};

use super::ledger::PAGE_FRAMES;
use super::{FrameKey, Histogram};
use crate::{Micros, Plan};

/// A continent's part inside the scenario's region, or its part outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Zone {
    pub continent: Continent,
    pub in_region: bool,
}

const ZONES: usize = 2 * Continent::ALL.len();

impl Zone {
    pub fn of(plan: &Plan, city: usize) -> Self {
        Self { continent: plan.world.cities()[city].continent, in_region: plan.in_region[city] }
    }

    pub(super) fn index(self) -> usize {
        2 * self.continent as usize + usize::from(self.in_region)
    }
}

/// The purges that reached one intake in a tenth of a second, and took longer than the limit on p95 allows for their path.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Late {
    pub at_ms: u32,
    pub intake: u8,
    pub purges: u32,
    pub floor_ms: u16,
    pub slowest_ms: u16,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ServerTally {
    /// Purges that could have met both limits of the speed promise.
    pub fair: Histogram,
    /// How many of those, and of `before_fault`, had each floor, under the faults in force.
    pub floors_us: Vec<(Micros, u64)>,
    /// Those whose fastest path allowed only the limit on p99.9.
    pub distant: Histogram,
    /// Those that could have met neither, although it was connected.
    pub excused: Histogram,
    /// Those that were due by the limit on p95 just before a fault. They count towards no other figure.
    pub before_fault: Histogram,
    /// How many arrived at each intake while it was absent. They are judged by its time to catch up.
    pub missed: [u64; MAX_INTAKES],
    pub slowest_catch_up_us: Micros,
    /// How many of those it lacked after 30 s back.
    pub overdue: u64,
    /// How many of those it still lacked when the run ended.
    pub outstanding: u64,
    /// From its intake until it was applied, of the purge that took longest while the server was connected.
    pub slowest_us: std::ops::Range<Micros>,
    /// The same, of those to which some limit applied.
    pub slowest_promised_us: std::ops::Range<Micros>,
    /// In order of time.
    pub late: Vec<Late>,
}

impl ServerTally {
    pub(super) fn add_late(&mut self, new: Late) {
        match self.late.binary_search_by_key(&(new.at_ms, new.intake), |it| (it.at_ms, it.intake)) {
            Ok(index) => {
                let late = &mut self.late[index];
                (late.purges, late.slowest_ms) =
                    (late.purges + new.purges, late.slowest_ms.max(new.slowest_ms));
            }
            Err(index) => self.late.insert(index, new),
        }
    }

    #[inline]
    pub(super) fn add_floor(&mut self, floor_us: Micros, purges: u64) {
        match self.floors_us.iter_mut().find(|(known_us, _)| *known_us == floor_us) {
            Some((_, total)) => *total += purges,
            None => self.floors_us.push((floor_us, purges)),
        }
    }

    /// The least p95 that any system could have given the purges that were due promptly.
    pub fn floor_ms(&self) -> f64 {
        Percentiles::weighted(self.floors_us.iter().map(|&(us, purges)| (us as f64 / 1e3, purges as f64))).p95
    }

    /// The purges to which some part of the speed promise applies.
    pub fn promised(&self) -> Histogram {
        [&self.fair, &self.distant].into_iter().sum()
    }

    /// The purges to which the limit on p95 applies.
    pub fn due_promptly(&self) -> Histogram {
        [&self.fair, &self.before_fault].into_iter().sum()
    }

    pub fn measured(&self) -> Histogram {
        [&self.fair, &self.distant, &self.excused].into_iter().sum()
    }

    pub fn missed_in_all(&self) -> u64 {
        self.missed.iter().sum()
    }
}

/// A reader's server applied a frame that holds a watched purge.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Applied {
    pub server: usize,
    pub frame: FrameKey,
    pub at_us: Micros,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub(crate) servers: BTreeMap<usize, ServerTally>,
    pub(crate) from_first_send: Histogram,
    pub(crate) applied: Vec<Applied>,
    /// By the second in which the purge arrived, and the server's zone.
    pub(super) seconds: Vec<[Histogram; ZONES]>,
    /// By second, without the heavy publishers' purges. It is counted only in a scenario that has some.
    pub(super) other_publishers: Vec<Histogram>,
    pub(crate) last: LastTimes,
    /// The same among the servers of real machines that were not starved.
    pub(crate) last_sound: LastTimes,
}

/// By page: when the last connected server applied each frame. `MIN` is none, and `MAX` is never.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LastTimes(pub(super) BTreeMap<u64, Vec<Micros>>);

impl LastTimes {
    fn merge(&mut self, other: Self) {
        for (page, theirs) in other.0 {
            let mine = self.0.entry(page).or_insert_with(|| vec![Micros::MIN; PAGE_FRAMES]);
            mine.iter_mut().zip(theirs).for_each(|(mine, theirs)| *mine = theirs.max(*mine));
        }
    }

    /// It is `Micros::MAX` if some server never applied the frame.
    pub fn of(&self, frame: FrameKey) -> Option<Micros> {
        self.0.get(&frame.page())?.get(frame.offset()).copied().filter(|&at_us| at_us != Micros::MIN)
    }
}

impl Tally {
    /// Each server is counted by one meter only.
    pub fn merge(&mut self, other: Self) {
        self.servers.extend(other.servers);
        self.from_first_send.merge(&other.from_first_send);
        self.applied.extend(other.applied);
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), Default::default);
        for (mine, theirs) in self.seconds.iter_mut().flatten().zip(other.seconds.iter().flatten()) {
            mine.merge(theirs);
        }
        self.other_publishers.resize_with(self.seconds.len(), Default::default);
        self.other_publishers
            .iter_mut()
            .zip(&other.other_publishers)
            .for_each(|(mine, theirs)| mine.merge(theirs));
        self.last.merge(other.last);
        self.last_sound.merge(other.last_sound);
    }

    /// Says that all servers counted so far ran on a machine that was not starved.
    pub fn call_sound(&mut self) {
        self.last_sound = self.last.clone();
    }

    /// Each server's slowest purge, from its intake until it was applied or the run ended.
    pub fn slowest(&self) -> impl Iterator<Item = (usize, std::ops::Range<Micros>)> {
        self.servers.iter().map(|(&node, server)| (node, server.slowest_us.clone()))
    }

    /// How many seconds from zero have purges.
    pub(crate) fn seconds(&self) -> usize {
        self.seconds
            .iter()
            .rposition(|zones| zones.iter().any(|zone| zone.total() > 0))
            .map_or(0, |last| last + 1)
    }

    /// The purges that arrived in some seconds, on the servers of some zones.
    pub(crate) fn slice(&self, seconds: std::ops::Range<usize>, wanted: impl Fn(Zone) -> bool) -> Histogram {
        let zones =
            Continent::ALL.map(|continent| [false, true].map(|in_region| Zone { continent, in_region }));
        let indices: Vec<usize> =
            zones.into_iter().flatten().filter(|&zone| wanted(zone)).map(Zone::index).collect();
        let rows = self.seconds.iter().take(seconds.end).skip(seconds.start);
        rows.flat_map(|row| indices.iter().map(|&index| &row[index])).sum()
    }

    pub(crate) fn other_publishers(&self, seconds: std::ops::Range<usize>) -> Histogram {
        self.other_publishers.iter().take(seconds.end).skip(seconds.start).sum()
    }
}
