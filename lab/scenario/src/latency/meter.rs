//! Turns "this server applied this frame" into weighted latencies.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use larkspur_protocol::Position;
use larkspur_world::PROMISE_MS;

use super::histogram::bin;
use super::ledger::{Entry, PAGE_FRAMES};
use super::tally::Applied;
use super::{FrameKey, Late, Ledger, ServerTally, Tally, Zone};
use crate::schedule::{CATCH_UP_US, Physics, Reach, Timeline};
use crate::{ATTEMPT_TIMEOUT_US, MILLISECOND, Micros, Plan, SECOND, ms_to_us};

/// A frame's purges were all sent before anyone applied it, so by this long after, each is settled.
const SETTLED_US: Micros = ATTEMPT_TIMEOUT_US + 100 * MILLISECOND;
/// A killed agent takes the end of its trace with it, but its cache has those frames: up to this many of a stream.
const UNFLUSHED_FRAMES: u64 = 1024;
/// A real process can outlive the start of its fault by this long.
const KILL_LAG_US: Micros = SECOND;
const NEVER: Micros = Micros::MAX;

#[derive(Clone, Copy)]
struct Application {
    frame: FrameKey,
    at_us: Micros,
    slot: u32,
}

struct Server {
    node: usize,
    zone: usize,
    is_read: bool,
    standing: Timeline,
    /// A bit for each entry of the ledger, so that a frame applied twice cannot stand in for another.
    counted: Vec<u64>,
    /// When the schedule restarts its process, for each restart that has not yet been followed by a skip.
    restarts_us: VecDeque<Micros>,
    fresh_starts_us: Vec<Micros>,
    sweeps_us: Vec<Range<Micros>>,
    stops_us: Vec<Micros>,
    tally: ServerTally,
}

/// Counts for a set of servers. It holds two seconds of applications, and a bit for each frame and server.
pub struct Meter {
    first_node: usize,
    slots: Vec<u32>,
    servers: Vec<Server>,
    physics: Arc<Physics>,
    has_heavy_publishers: bool,
    over_floor_us: Micros,
    end_us: Micros,
    fresh: Vec<Application>,
    waiting: VecDeque<Application>,
    /// For each entry of the ledger.
    last_us: Vec<Micros>,
    tally: Tally,
}

impl Meter {
    /// Intakes among `nodes` are left out.
    pub fn new(plan: &Plan, nodes: impl IntoIterator<Item = usize>) -> Self {
        let server = |node: usize| Server {
            node,
            zone: Zone::of(plan, plan.world.nodes()[node].city).index(),
            is_read: plan.readers.servers.binary_search(&node).is_ok(),
            standing: plan.schedule.standing(node).clone(),
            counted: Vec::new(),
            restarts_us: plan.schedule.outages(node).map(|outage| outage.end_us).collect(),
            fresh_starts_us: Vec::new(),
            stops_us: plan
                .schedule
                .outages(node)
                .map(|outage| outage.edge_halt_us().start.min(outage.end_us))
                .collect(),
            sweeps_us: plan.schedule.sweep_spans(node).collect(),
            tally: ServerTally::default(),
        };
        let servers: Vec<Server> =
            nodes.into_iter().filter(|node| plan.servers().contains(node)).map(server).collect();
        let first_node = servers.iter().map(|server| server.node).min().unwrap_or(0);
        let mut slots = vec![u32::MAX; plan.world.nodes().len() - first_node];
        servers.iter().zip(0..).for_each(|(server, slot)| slots[server.node - first_node] = slot);
        Self {
            first_node,
            slots,
            servers,
            physics: plan.physics.clone(),
            has_heavy_publishers: plan.scenario.has_heavy_publishers(),
            over_floor_us: ms_to_us(plan.scenario.over_floor_ms.unwrap_or(0.0)),
            end_us: plan.end_us,
            fresh: Vec::new(),
            waiting: VecDeque::new(),
            last_us: Vec::new(),
            tally: Tally::default(),
        }
    }

    /// From `at_us` on, a read on this server, which is one of the meter's, would see the frame's purges.
    #[inline]
    pub fn applied(&mut self, server: usize, stream: u8, position: u64, at_us: Micros) {
        let slot = self.slots[server - self.first_node];
        self.fresh.push(Application { frame: FrameKey::new(stream, position), at_us, slot });
    }

    /// A new process skipped all earlier frames, having nothing cached. It is believed once for each
    /// restart in the schedule: any other skipping loses purges, as far as the measure goes.
    pub fn fresh_start(&mut self, server: usize, at_us: Micros) {
        let server = &mut self.servers[self.slots[server - self.first_node] as usize];
        if server.restarts_us.front().is_some_and(|&restart_us| restart_us <= at_us) {
            server.restarts_us.retain(|&restart_us| restart_us > at_us);
            server.fresh_starts_us.push(at_us);
        }
    }

    /// A new process says that its cache has a stream up to `position`. It is believed only for frames that its
    /// predecessor lived to see.
    pub fn resumed(&mut self, ledger: &Ledger, server: usize, stream: u8, position: Position, at_us: Micros) {
        let stops_us = &self.servers[self.slots[server - self.first_node] as usize].stops_us;
        let Some(&stopped_us) = stops_us.iter().rfind(|&&stop_us| stop_us <= at_us) else { return };
        for position in (0..position.sequence().min(UNFLUSHED_FRAMES)).map(|back| position.0 - back) {
            let entry = ledger.find(FrameKey::new(stream, position)).map(|index| &ledger.entries[index]);
            if entry.is_some_and(|entry| entry.first_us <= stopped_us + KILL_LAG_US) {
                self.applied(server, stream, position, at_us);
            }
        }
    }

    /// The server has applied a sweep, which stands in for every earlier purge. It is believed only if
    /// the schedule lets one reach it then.
    pub fn swept(&mut self, server: usize, at_us: Micros) {
        let server = &mut self.servers[self.slots[server - self.first_node] as usize];
        if server.sweeps_us.iter().any(|span| span.contains(&at_us)) {
            server.fresh_starts_us.push(at_us);
        }
    }

    /// Counts what can be counted, given a ledger with every acknowledgement received before `known_until_us`.
    pub fn settle(&mut self, ledger: &Ledger, known_until_us: Micros) {
        self.settle_through(ledger, known_until_us.saturating_sub(SETTLED_US));
    }

    /// The same, given that every attempt that reached an intake by `settled_us` has ended, and the ledger has seen it.
    pub fn settle_through(&mut self, ledger: &Ledger, settled_us: Micros) {
        self.last_us.resize(ledger.entries.len(), Micros::MIN);
        while let Some(application) = self.waiting.pop_front_if(|application| application.at_us <= settled_us)
        {
            if let Some(index) = ledger.find(application.frame) {
                self.count(ledger, index, application);
            }
        }
        let mut fresh = std::mem::take(&mut self.fresh);
        for application in fresh.drain(..) {
            // A frame was sealed before its first request timed out. This keeps a catch-up out of the queue.
            let is_old = |index: usize| ledger.entries[index].first_us + ATTEMPT_TIMEOUT_US <= settled_us;
            match ledger.find(application.frame) {
                Some(index) if application.at_us <= settled_us || is_old(index) => {
                    self.count(ledger, index, application)
                }
                None if application.at_us <= settled_us => {}
                _ => self.waiting.push_back(application),
            }
        }
        self.fresh = fresh;
    }

    /// Given the complete ledger. Whatever a server has not applied by now never arrived.
    pub fn finish(mut self, ledger: &Ledger) -> Tally {
        self.settle(ledger, Micros::MAX);
        let mut acknowledged = vec![0_u64; ledger.entries.len() / 64];
        for (index, entry) in ledger.entries.iter().enumerate() {
            acknowledged[index / 64] |= u64::from(!entry.arrivals.is_empty()) << (index % 64);
        }
        for slot in 0..self.servers.len() {
            for (word, &wanted) in acknowledged.iter().enumerate() {
                let mut missing = wanted & !self.servers[slot].counted.get(word).unwrap_or(&0);
                while missing != 0 {
                    let index = word * 64 + missing.trailing_zeros() as usize;
                    missing &= missing - 1;
                    let entry = &ledger.entries[index];
                    let restart =
                        self.servers[slot].fresh_starts_us.iter().find(|&&at_us| at_us >= entry.first_us);
                    self.weigh(slot, index, entry, restart.copied().unwrap_or(NEVER));
                }
            }
        }
        let pages = ledger.pages.iter().zip(self.last_us.chunks(PAGE_FRAMES));
        self.tally.last.0 = pages.map(|(&page, times)| (page, times.to_vec())).collect();
        self.tally.servers = self.servers.into_iter().map(|server| (server.node, server.tally)).collect();
        self.tally
    }

    #[inline]
    fn count(&mut self, ledger: &Ledger, index: usize, Application { frame, at_us, slot }: Application) {
        let (server, entry) = (&mut self.servers[slot as usize], &ledger.entries[index]);
        if index / 64 >= server.counted.len() {
            server.counted.resize(ledger.entries.len() / 64, 0);
        }
        let (word, bit) = (&mut server.counted[index / 64], 1 << (index % 64));
        if *word & bit == 0 {
            *word |= bit;
            if entry.is_watched && server.is_read {
                self.tally.applied.push(Applied { server: server.node, frame, at_us });
            }
            self.weigh(slot as usize, index, entry, at_us);
        }
    }

    #[inline]
    fn weigh(&mut self, slot: usize, index: usize, entry: &Entry, at_us: Micros) {
        let server = &mut self.servers[slot];
        let is_absent = self.physics.is_absent(server.node, entry.first_us);
        if is_absent {
            server.catch_up(entry, at_us, self.end_us);
        }
        // From here on, it counts as applied when it would have been had this server not been frozen.
        let at_us = match at_us {
            NEVER => NEVER,
            _ => at_us - self.physics.frozen_us(entry.intake.into(), server.node, entry.first_us, at_us),
        };
        // A link that is too thin or slow to count as a route may still be good enough for these purges.
        let intake = entry.intake.into();
        let reach = self.physics.reach(intake, server.node, entry.first_us, at_us);
        let is_before_fault = reach == Reach::Neither
            && self.physics.is_due_promptly(intake, server.node, entry.first_us, at_us);
        if is_before_fault || reach != Reach::Neither {
            keep_longer(&mut server.tally.slowest_promised_us, entry.first_us..at_us.min(self.end_us));
        }
        if is_before_fault {
            for arrival in &entry.arrivals {
                let latency_us = (at_us != NEVER).then(|| at_us - arrival.arrived_us);
                server.tally.before_fault.add_to(latency_us.map(bin), arrival.purges.into());
            }
        }
        if reach == Reach::Both || is_before_fault {
            let floor_us = self.physics.floor_us(intake, server.node, entry.first_us);
            server.tally.add_floor(floor_us, entry.purges());
            let latency_us = at_us.saturating_sub(entry.first_us);
            if latency_us > ms_to_us(PROMISE_MS).max(floor_us + self.over_floor_us) {
                let ms = |us: Micros| (us / MILLISECOND).try_into().unwrap_or(u16::MAX);
                server.tally.add_late(Late {
                    at_ms: (entry.first_us.max(0) / (100 * MILLISECOND) * 100) as u32,
                    intake: entry.intake,
                    purges: entry.purges() as u32,
                    floor_ms: ms(floor_us),
                    slowest_ms: ms(latency_us),
                });
            }
        }
        let own = match reach {
            Reach::Both => &mut server.tally.fair,
            Reach::TailOnly => &mut server.tally.distant,
            Reach::Neither if is_absent => return,
            Reach::Neither => &mut server.tally.excused,
        };
        // Whatever counts in a server's own figures counts in every pooled one too.
        self.last_us[index] = self.last_us[index].max(at_us);
        keep_longer(&mut server.tally.slowest_us, entry.first_us..at_us.min(self.end_us));
        for arrival in &entry.arrivals {
            let purges = u64::from(arrival.purges);
            let latency_us = (at_us != NEVER).then(|| at_us - arrival.arrived_us);
            let own_bin = latency_us.map(bin);
            own.add_to(own_bin, purges);
            let second = (arrival.arrived_us.clamp(0, self.end_us) / SECOND) as usize;
            if second >= self.tally.seconds.len() {
                self.tally.seconds.resize_with(second + 1, Default::default);
                self.tally.other_publishers.resize_with(second + 1, Default::default);
            }
            self.tally.seconds[second][server.zone].add_to(own_bin, purges);
            if self.has_heavy_publishers && !arrival.is_heavy {
                self.tally.other_publishers[second].add_to(own_bin, purges);
            }
            let from_first_send_us = latency_us.map(|us| us + Micros::from(arrival.travel_us));
            self.tally.from_first_send.add_to(from_first_send_us.map(bin), purges);
        }
    }
}

#[inline]
fn keep_longer(longest_us: &mut Range<Micros>, span_us: Range<Micros>) {
    if span_us.end - span_us.start > longest_us.end - longest_us.start {
        *longest_us = span_us;
    }
}

impl Server {
    fn catch_up(&mut self, entry: &Entry, at_us: Micros, end_us: Micros) {
        let purges = entry.purges();
        let took_us = self.standing.time_to_catch_up(entry.first_us, at_us.min(end_us));
        self.tally.missed[usize::from(entry.intake)] += purges;
        self.tally.slowest_catch_up_us = self.tally.slowest_catch_up_us.max(took_us);
        self.tally.overdue += if took_us > CATCH_UP_US { purges } else { 0 };
        self.tally.outstanding += if at_us == NEVER && took_us > 0 { purges } else { 0 };
    }
}
