//! Shows by which hops each frame reached its last server, and how long it waited on each.

use std::fmt::Write;

use larkspur_protocol::FrameRef;
use larkspur_scenario::{Attempt, Micros, Plan};
use larkspur_world::mix;
use rustc_hash::FxHashMap;

use crate::network::Transit;

/// A frame's first arrival at a node.
pub struct Hop {
    stream: u8,
    position: u64,
    pub purges: u16,
    pub node: u32,
    pub at_us: Micros,
    pub carrier: Carrier,
}

/// The message that brought a frame, or that let one that had come before be read.
#[derive(Clone, Copy, Default)]
pub struct Carrier {
    pub via: Via,
    pub transit: Transit,
    /// When it reached the socket.
    pub came_us: Micros,
    pub turn: Turn,
}

impl Carrier {
    pub fn sent_us(&self) -> Micros {
        let Transit { outward_us, wire_us, inward_us, .. } = self.transit;
        self.came_us - Micros::from(outward_us + wire_us + inward_us)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Via {
    Push,
    #[default]
    Pull,
    Chunk,
}

/// Since when a thread has worked without a break, when it wanted this turn, and when it had a core for it.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    pub busy_since_us: Micros,
    pub woke_us: Micros,
    pub began_us: Micros,
}

/// Those of one shard's nodes.
pub struct Hops {
    pub all: Vec<Hop>,
    /// The message that is being handled.
    pub carrier: Carrier,
    frames_one_in: u64,
}

impl Hops {
    pub fn new(frames_one_in: u64) -> Self {
        Self { all: Vec::new(), carrier: Carrier::default(), frames_one_in }
    }

    pub fn add(&mut self, frame: &FrameRef, node: usize, at_us: Micros) {
        let (stream, position, purges) = (frame.stream, frame.position.0, frame.purges().len() as u16);
        if mix(position, stream.into()).is_multiple_of(self.frames_one_in) {
            self.all.push(Hop { stream, position, purges, node: node as u32, at_us, carrier: self.carrier });
        }
    }
}

/// By frame, and then by time.
pub fn sort(hops: &mut [Hop]) {
    hops.sort_unstable_by_key(|hop| (hop.stream, hop.position, hop.at_us, hop.node));
}

/// The sorted hops of each frame that ends an acknowledged request, with its intake and the earliest such arrival there.
pub fn by_frame<'a>(
    attempts: &[Attempt],
    hops: &'a [Hop],
) -> impl Iterator<Item = ((usize, Micros), &'a [Hop])> {
    let mut origins = FxHashMap::default();
    for attempt in attempts {
        let Some((id, arrived_us)) = attempt.saved() else { continue };
        let origin = origins.entry((id.stream, id.position)).or_insert((attempt.intake, arrived_us));
        origin.1 = origin.1.min(arrived_us);
    }
    let frames = hops.chunk_by(|a, b| (a.stream, a.position) == (b.stream, b.position));
    frames.filter_map(move |hops| Some((*origins.get(&(hops[0].stream, hops[0].position))?, hops)))
}

/// A line for each acknowledged frame, with its way to the last of `servers`. The slowest is first.
pub fn describe(plan: &Plan, attempts: &[Attempt], hops: &[Hop], servers: &[usize]) -> Vec<String> {
    let mut is_chosen = vec![false; plan.world.nodes().len()];
    servers.iter().for_each(|&node| is_chosen[node] = node >= plan.world.intakes().len());
    let line = |((intake, arrived_us), hops): (_, &[Hop])| {
        let latency_us = |hop: &Hop| plan.latency_us(intake, hop.node as usize, arrived_us..hop.at_us);
        let last = hops.iter().filter(|hop| is_chosen[hop.node as usize]).max_by_key(|it| latency_us(it))?;
        let floor_us = plan.floor_us(intake, last.node as usize, arrived_us);
        let [latency, floor, at] = [latency_us(last), floor_us, arrived_us].map(ms);
        let way = way_to(plan, last, hops, (intake, arrived_us));
        Some((latency_us(last), format!("{latency:.1} ms, floor {floor:.1}, at {at:.0}: {way}")))
    };
    let mut lines = Vec::from_iter(by_frame(attempts, hops).filter_map(line));
    lines.sort_unstable();
    lines.into_iter().rev().map(|(_, line)| line).collect()
}

/// Each node on the way, with the time on the wire to it and the wait beyond that.
fn way_to(plan: &Plan, last: &Hop, hops: &[Hop], (intake, mut since_us): (usize, Micros)) -> String {
    let before =
        |hop: &&Hop| hops.iter().find(|it| it.node == hop.carrier.transit.sender && it.at_us < hop.at_us);
    let way = Vec::from_iter(std::iter::successors(Some(last), before));
    let intake = &plan.world.nodes()[intake];
    let (mut text, mut city) = (intake.name.clone(), intake.city);
    for hop in way.into_iter().rev() {
        let node = &plan.world.nodes()[hop.node as usize];
        let wire = plan.world.one_way_ms(std::mem::replace(&mut city, node.city), node.city);
        let wait = ms(hop.at_us - std::mem::replace(&mut since_us, hop.at_us)) - wire;
        let how = if hop.carrier.via == Via::Push { "" } else { ",pulled" };
        write!(text, " {}({wire:.1}{wait:+.1}{how})", node.name).expect("a String takes any write");
    }
    text
}

/// The floor is endless where no path is left.
fn ms(us: Micros) -> f64 {
    if us == Micros::MAX { f64::INFINITY } else { us as f64 / 1e3 }
}
