//! Lets each city run as far ahead as the others allow.
//!
//! Nothing that another city does can arrive sooner than the delay between the two. So a city may run up
//! to its horizon: the earliest that anything not yet simulated could reach it. Only near neighbours hold
//! each other up, and a thread that loses its core stops one region and not the world.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use larkspur_world::World;
use parking_lot::Mutex;
use rayon::ScopeFifo;

use crate::city::City;
use crate::event::Event;
use crate::shards::Shards;
use crate::shared::Shared;

/// For each shard, the others that are near enough to matter within a round, and how near.
pub struct Neighbours {
    delays_ns: Vec<Vec<(usize, u64)>>,
    /// The hindmost shard can always run as far as its nearest neighbour is, so none need be woken for less.
    strides_ns: Vec<u64>,
}

impl Neighbours {
    pub fn new(world: &World, shards: &Shards, round_ns: u64) -> Self {
        let all = 0..shards.nodes.len();
        let near = |shard| {
            let others = all.clone().filter(|&other| other != shard);
            let delays = others.filter_map(|other| Some((other, shards.delay_ns(world, [shard, other])?)));
            delays.filter(|&(_, ns)| ns < round_ns).collect()
        };
        let delays_ns: Vec<Vec<_>> = all.clone().map(near).collect();
        let stride_ns = |near: &Vec<(usize, u64)>| near.iter().map(|&(_, ns)| ns).fold(round_ns, u64::min);
        Self { strides_ns: delays_ns.iter().map(stride_ns).collect(), delays_ns }
    }
}

/// Brings every city to the same end.
pub struct Round<'a, 'run, Finish> {
    shared: &'a Shared<'run>,
    neighbours: &'a Neighbours,
    end_ns: u64,
    /// Called for each city when it gets there.
    finish: Finish,
    slots: Mutex<Vec<Slot<'a, 'run>>>,
    ready: Mutex<BTreeMap<(Reverse<u64>, usize), &'a mut City<'run>>>,
}

struct Slot<'a, 'run> {
    /// Absent while it runs, and once it has finished.
    city: Option<&'a mut City<'run>>,
    reached_ns: u64,
    /// The neighbour that last held it up, and how far that one must come.
    waits_for: (usize, u64),
    inbox: &'a mut Vec<Event>,
}

impl<'a, 'run, Finish: Fn(&mut City) + Sync> Round<'a, 'run, Finish> {
    pub fn new(
        shared: &'a Shared<'run>,
        neighbours: &'a Neighbours,
        cities: impl Iterator<Item = (&'a mut City<'run>, &'a mut Vec<Event>)>,
        span_ns: std::ops::Range<u64>,
        finish: Finish,
    ) -> Self {
        let slots = cities.map(|(city, inbox)| Slot {
            city: Some(city),
            reached_ns: span_ns.start,
            waits_for: (0, 0),
            inbox,
        });
        Self {
            shared,
            neighbours,
            end_ns: span_ns.end,
            finish,
            slots: Mutex::new(slots.collect()),
            ready: Mutex::default(),
        }
    }

    pub fn run_in_parallel(&self) {
        rayon::scope_fifo(|scope| {
            self.take_ready(0..self.neighbours.delays_ns.len())
                .into_iter()
                .for_each(|it| self.spawn(scope, it))
        });
    }

    pub fn run_on_this_thread(&self) {
        let mut ready = self.take_ready(0..self.neighbours.delays_ns.len());
        while let Some((shard, city)) = ready.pop() {
            ready.extend(self.advance(shard, city));
        }
    }

    /// A thread takes whichever shard has the most strides left, since those must come one after another.
    fn spawn<'scope>(&'scope self, scope: &ScopeFifo<'scope>, (shard, city): (usize, &'a mut City<'run>)) {
        let strides = self.end_ns.saturating_sub(city.env.now_ns) / self.neighbours.strides_ns[shard];
        self.ready.lock().insert((Reverse(strides), shard), city);
        scope.spawn_fifo(move |scope| {
            let ((_, shard), city) = self.ready.lock().pop_first().expect("each task was given a shard");
            self.advance(shard, city).into_iter().for_each(|next| self.spawn(scope, next))
        });
    }

    /// Runs a city to its horizon, and returns the cities that can run as a result.
    fn advance(&self, shard: usize, city: &'a mut City<'run>) -> Vec<(usize, &'a mut City<'run>)> {
        let horizon_ns = {
            let slots = &mut *self.slots.lock();
            std::mem::swap(slots[shard].inbox, &mut city.inbox);
            self.horizon_ns(slots, shard).0
        };
        city.run_until(horizon_ns);
        if horizon_ns == self.end_ns {
            (self.finish)(city);
        }
        let mut slots = self.slots.lock();
        for event in city.env.network.departures.drain(..) {
            slots[self.shared.places[event.node as usize].shard].inbox.push(event);
        }
        (slots[shard].reached_ns, slots[shard].city) =
            (horizon_ns, (horizon_ns < self.end_ns).then_some(city));
        drop(slots);
        self.take_ready(
            [shard].into_iter().chain(self.neighbours.delays_ns[shard].iter().map(|&(near, _)| near)),
        )
    }

    fn take_ready(&self, shards: impl Iterator<Item = usize>) -> Vec<(usize, &'a mut City<'run>)> {
        let slots = &mut *self.slots.lock();
        let take = |shard: usize| {
            slots[shard].city.as_ref()?;
            let (hindmost, needed_ns) = slots[shard].waits_for;
            if slots[hindmost].reached_ns < needed_ns {
                return None;
            }
            let wanted_ns = self.end_ns.min(slots[shard].reached_ns + self.neighbours.strides_ns[shard]);
            let (horizon_ns, hindmost) = self.horizon_ns(slots, shard);
            slots[shard].waits_for =
                (hindmost, slots[hindmost].reached_ns + wanted_ns.saturating_sub(horizon_ns));
            Some((shard, slots[shard].city.take_if(|_| horizon_ns >= wanted_ns)?))
        };
        shards.filter_map(take).collect()
    }

    /// With the neighbour that sets it.
    fn horizon_ns(&self, slots: &[Slot], shard: usize) -> (u64, usize) {
        let near = self.neighbours.delays_ns[shard].iter();
        near.map(|&(near, ns)| (slots[near].reached_ns + ns, near)).fold((self.end_ns, shard), Ord::min)
    }
}
