//! The readers' plan: a fixed list of reads, laid as traps around a sample of the load's own purges.

mod key;
mod survey;

use std::ops::Range;

use anyhow::Result;
use fastrand::Rng;
use key::{Key, keys, likeness};
use larkspur_world::World;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
pub(crate) use survey::Survey;
use survey::Watched;

use crate::{MILLISECOND, Micros, Requests, SECOND, ms_to_us};

/// The last reads of every copy are spread over this time.
pub(crate) const SWEEP_US: Micros = 2 * SECOND;
/// By this long after it was sent, a purge has as a rule been acknowledged for over 10 s.
pub(crate) const STALE_AFTER_US: Micros = 10_500 * MILLISECOND;

/// The origin changes an object this long before its purge is due, which covers the error between clocks.
const CHANGE_AHEAD_US: Micros = 20 * MILLISECOND;
/// In a world no larger than this, every server has readers. In others, two in each city do.
const SMALL_WORLD_SERVERS: usize = 128;
const BUSY_BYSTANDERS: usize = 4;
const BYSTANDER_GAP_US: Micros = 250 * MILLISECOND;
/// On each server. In a run of over ten minutes the gap grows.
const MAX_BYSTANDER_READS: Micros = 2400;
/// These are read only at the start and the end, so that no revalidation can hide their loss.
const IDLE_BYSTANDERS: usize = 8;

/// Something that the origin serves, cacheable for ever, with its version as its `ETag`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Object {
    /// Its host is `pN.example`.
    pub publisher: u32,
    /// With the query, if there is one.
    pub path: String,
    pub tag: Option<String>,
    /// The due time and the ID of each request that purges it, in order.
    pub(crate) purges: Vec<(Micros, u64)>,
    /// The load also purges another spelling, which may or may not match it.
    pub(crate) has_look_alike: bool,
    pub(crate) is_bystander: bool,
}

impl Object {
    pub(crate) fn new(publisher: u32, path: String, tag: Option<String>, is_bystander: bool) -> Self {
        Self { publisher, path, tag, purges: Vec::new(), has_look_alike: false, is_bystander }
    }

    /// What the origin gives to a request that reaches it at this time: one for each purge so far.
    pub fn version_at(&self, at_us: Micros) -> u32 {
        self.purges.partition_point(|&(due_us, _)| due_us - CHANGE_AHEAD_US <= at_us) as u32
    }

    pub fn host(&self) -> String {
        format!("p{}.example", self.publisher)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedRead {
    pub at_us: Micros,
    pub server: usize,
    pub object: usize,
    /// If this read causes a fetch, the origin waits this long after it has chosen and stamped its reply.
    pub origin_delay_us: Micros,
}

#[derive(Clone, Debug, Default)]
pub struct Readers {
    /// The servers that are read, in order. Only they need a cache.
    pub servers: Vec<usize>,
    pub objects: Vec<Object>,
    /// In time order.
    pub reads: Vec<PlannedRead>,
    pub(crate) watched: FxHashSet<u64>,
    /// Of the requests that purge an object, those that are soft.
    pub(crate) soft: FxHashSet<u64>,
}

/// What one server's reader does about one watched purge. Each also reads in the last sweep.
#[derive(Clone, Copy)]
enum Trap {
    /// Holds a warm copy and reads again and again: as the purge lands, as receipts come, and past 10 s.
    Eager,
    /// Has a slow fetch in flight when the purge lands, and other readers who could join it.
    SlowFetch,
    /// Holds a warm copy and reads it once, at some time after 10 s.
    Sleeper,
    /// Holds a warm copy untouched to the end, which shows a purge that was lost.
    Keeper,
    /// Fetches after the purge, perhaps long before its server hears of it, and should keep that copy.
    Latecomer,
}

const TRAPS: [Trap; 8] = {
    use Trap::*;
    [Eager, Keeper, SlowFetch, Sleeper, Latecomer, Eager, Keeper, Sleeper]
};

impl Readers {
    /// `span` runs from the first read to the start of the last sweep.
    pub(crate) fn new(
        world: &World,
        survey: Survey,
        requests: Requests,
        span: Range<Micros>,
    ) -> Result<Self> {
        let Survey { watched, mut random, publishers, .. } = survey;
        let mut readers = Self { servers: choose_servers(world, &mut random), ..Self::default() };
        let mut objects: FxHashMap<Key, usize> = FxHashMap::default();
        let mut paths = FxHashSet::default();
        let mut order = readers.servers.clone();
        let fastest_ms: Vec<_> = world.intakes().iter().map(|&city| world.fastest_paths_ms(city)).collect();
        for Watched { request, at_us, city, key } in watched {
            let next = readers.objects.len();
            if !objects.contains_key(&key) {
                let path = key.path().unwrap_or_else(|| format!("/larkspur-lab/tagged/{next}"));
                if !paths.insert((key.publisher, likeness(false, &format!("http://h{path}")).into_owned())) {
                    continue;
                }
                readers.objects.push(Object::new(
                    key.publisher,
                    path,
                    key.is_tag.then(|| key.text.clone()),
                    false,
                ));
            }
            let object = *objects.entry(key).or_insert(next);
            readers.watched.insert(request);
            let intake = world.nearest_intakes(city)[0];
            random.shuffle(&mut order);
            for (&server, trap) in order.iter().zip(TRAPS) {
                let flight_ms = world.one_way_ms(city, world.intakes()[intake])
                    + fastest_ms[intake][world.nodes()[server].city];
                let times = trap.reads(at_us, at_us + ms_to_us(flight_ms), span.end, &mut random);
                let planned =
                    |(at_us, origin_delay_us)| PlannedRead { at_us, server, object, origin_delay_us };
                readers.reads.extend(times.into_iter().map(planned));
            }
        }
        readers.find_purges(&objects, requests)?;
        readers.add_bystanders(publishers, &span, &mut random);
        readers.reads.sort_by_key(|read| read.at_us);
        Ok(readers)
    }

    /// Whether to ask for this request's receipt, from its acknowledgement until it says `done`.
    pub fn is_watched(&self, request: u64) -> bool {
        self.watched.contains(&request)
    }

    /// The second pass over the load, which finds every purge of the watched objects.
    fn find_purges(&mut self, objects: &FxHashMap<Key, usize>, requests: Requests) -> Result<()> {
        type Spellings<'a> = FxHashMap<String, Vec<(&'a str, usize)>>;
        let mut alike: FxHashMap<(u32, bool), Spellings> = FxHashMap::default();
        for (key, &object) in objects {
            let spellings = alike.entry((key.publisher, key.is_tag)).or_default();
            spellings
                .entry(likeness(key.is_tag, &key.text).into_owned())
                .or_default()
                .push((&key.text, object));
        }
        for request in requests {
            let request = request?;
            for (is_tag, text) in keys(&request) {
                let spellings = alike.get(&(request.publisher, is_tag));
                let similar = spellings.and_then(|spellings| spellings.get(&*likeness(is_tag, text)));
                for &(spelling, object) in similar.into_iter().flatten() {
                    let (object, purge) = (&mut self.objects[object], (request.at_us, request.id));
                    if spelling != text {
                        object.has_look_alike = true;
                    } else if object.purges.last() != Some(&purge) {
                        object.purges.push(purge);
                        self.soft.extend(request.soft.then_some(request.id));
                    }
                }
            }
        }
        Ok(())
    }

    /// They belong to the busiest publishers, where a careless purge would most likely hit them.
    fn add_bystanders(&mut self, publishers: u32, span: &Range<Micros>, random: &mut Rng) {
        let first = self.objects.len();
        for number in 0..BUSY_BYSTANDERS + IDLE_BYSTANDERS {
            let tag = (number % 2 == 1).then(|| format!("larkspur-lab-bystander-{number}"));
            let path = format!("/larkspur-lab/bystanders/{number}");
            self.objects.push(Object::new(number as u32 % publishers, path, tag, true));
        }
        let gap_us = BYSTANDER_GAP_US.max(span.end / MAX_BYSTANDER_READS);
        for &server in &self.servers {
            let mut read =
                |at_us, object| self.reads.push(PlannedRead { at_us, server, object, origin_delay_us: 0 });
            for object in first..self.objects.len() {
                read(span.start + random.i64(0..SECOND), object);
                read(span.end + random.i64(0..SWEEP_US), object);
            }
            let times = (random.i64(0..gap_us)..span.end).step_by(gap_us as usize);
            times
                .zip((first..first + BUSY_BYSTANDERS).cycle())
                .for_each(|(at_us, object)| read(at_us, object));
        }
    }
}

impl Trap {
    /// Each read's time and the origin's delay, for a purge that could land at `landing_us` at the earliest.
    fn reads(
        self,
        due_us: Micros,
        landing_us: Micros,
        sweep_us: Micros,
        random: &mut Rng,
    ) -> Vec<(Micros, Micros)> {
        let mut within =
            |from_us, ms: Range<i64>| from_us + random.i64(ms.start * MILLISECOND..ms.end * MILLISECOND);
        let warm = (within(due_us, -1500..-500), 0);
        let stale_us = due_us + STALE_AFTER_US;
        let mut reads = match self {
            Self::Eager => {
                let after_ms = [0..10, 10..60, 200..600, 600..1200, 1200..3000, 3000..9000];
                let early = after_ms.map(|ms| (within(landing_us, ms), 0));
                [&[warm], &early[..], &[(stale_us, 0), (within(stale_us, 500..5000), 0)]].concat()
            }
            Self::SlowFetch => {
                let (start_us, delay_us) = (within(due_us, -500..-30), within(0, 1000..3000));
                let (joiner_us, after_us) =
                    (within(landing_us, 30..450), within(start_us + delay_us, 50..500));
                vec![(start_us, delay_us), (joiner_us, 0), (after_us, 0)]
            }
            Self::Sleeper => {
                vec![warm, (within(stale_us, 0..((sweep_us - stale_us) / MILLISECOND).max(1)), 0)]
            }
            Self::Keeper => vec![warm],
            Self::Latecomer => vec![(within(due_us, 2000..5000), 0)],
        };
        reads.retain(|&(at_us, _)| at_us < sweep_us);
        reads.push((within(sweep_us, 0..SWEEP_US / MILLISECOND), 0));
        reads
    }
}

/// The first server of a city is the likeliest to be its head, and any other to be a leaf.
fn choose_servers(world: &World, random: &mut Rng) -> Vec<usize> {
    let mut first = world.intakes().len();
    let mut servers = Vec::new();
    for city in world.cities() {
        if world.servers() <= SMALL_WORLD_SERVERS || city.servers <= 2 {
            servers.extend(first..first + city.servers);
        } else {
            servers.extend([first, first + random.u32(1..city.servers as u32) as usize]);
        }
        first += city.servers;
    }
    servers
}
