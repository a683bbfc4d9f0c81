//! Moves all the cities through time in rounds. Between rounds, the publishers act.

use anyhow::Result;
use larkspur_scenario::{MILLISECOND, Micros, Record, Verdict};
use larkspur_world::{NodeFault, ROLLBACK_MS, ms_to_ns};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::city::City;
use crate::environment::Environment;
use crate::event::{Event, EventKind, EventSource};
use crate::hops::{Hop, Hops};
use crate::machine::Machine;
use crate::probe::LinkLog;
use crate::publishers::Publishers;
use crate::round::{Neighbours, Round};
use crate::shards::Shards;
use crate::shared::{Shared, Timebase};

/// Publishers hear from the intakes only between rounds, which makes retries and receipts up to this late.
const ROUND_NS: u64 = 5_000_000;
/// A world with many servers needs many threads, and each round's end makes them wait for each other.
const LONG_ROUND_NS: u64 = 25_000_000;
const MANY_SERVERS: usize = 500;

pub struct Simulation<'run> {
    shared: &'run Shared<'run>,
    cities: Vec<City<'run>>,
    publishers: Publishers<'run>,
    neighbours: Neighbours,
    round_ns: u64,
    is_parallel: bool,
    pub timebase: Timebase,
    pub now_ns: u64,
    /// For each city.
    inboxes: Vec<Vec<Event>>,
    publisher_events: EventSource,
}

impl<'run> Simulation<'run> {
    pub fn new(shared: &'run Shared, shards: &Shards, is_parallel: bool) -> Result<Self> {
        let world = &shared.plan.world;
        let round_ns = if world.servers() < MANY_SERVERS { ROUND_NS } else { LONG_ROUND_NS };
        Ok(Self {
            shared,
            cities: shards
                .nodes
                .iter()
                .map(|nodes| City::new(Environment::new(shared, nodes), nodes))
                .collect(),
            publishers: Publishers::new(shared)?,
            neighbours: Neighbours::new(world, shards, round_ns),
            round_ns,
            is_parallel,
            timebase: Timebase::UNDECIDED,
            now_ns: 0,
            inboxes: shards.nodes.iter().map(|_| Vec::new()).collect(),
            publisher_events: EventSource::PUBLISHERS,
        })
    }

    pub fn awaits_first_table(&self) -> bool {
        self.shared.tables.first.get().is_none() && self.cities.iter().any(|city| !city.unbooted.is_empty())
    }

    pub fn boot_the_rest(&mut self) {
        for City { unbooted, env, .. } in &mut self.cities {
            for (after_ns, node) in unbooted.drain(..) {
                env.events.schedule(self.now_ns + after_ns, node, EventKind::Boot);
            }
        }
    }

    /// Fixes the start of the load, and with it the time of every read and fault.
    pub fn schedule(&mut self, load_start_ns: u64) {
        let (shared, timebase) = (self.shared, Timebase { load_start_ns });
        self.timebase = timebase;
        for city in &mut self.cities {
            (city.env.timebase, city.env.network.faults_start_ns) = (timebase, load_start_ns);
        }
        for (read, planned) in shared.plan.readers.reads.iter().enumerate().rev() {
            self.cities[shared.places[planned.server].shard].planned_reads.push(read as u32);
        }
        let mut source = EventSource::SCHEDULE;
        for (fault, scheduled) in (0..).zip(&shared.plan.schedule.faults) {
            let Some(action) = scheduled.action() else { continue };
            let start_ns = timebase.true_ns(scheduled.start_us);
            for &node in &scheduled.victims {
                let mut add = |at_ns, kind| {
                    self.inboxes[shared.places[node].shard].push(source.event(at_ns, node, kind))
                };
                if action == NodeFault::Rollback {
                    // Before the load, one copy of a disk is as good as another.
                    add(
                        start_ns.saturating_sub(ms_to_ns(ROLLBACK_MS)).max(self.now_ns),
                        EventKind::Backup { fault },
                    );
                }
                add(start_ns, EventKind::FaultStart { fault, action });
                add(
                    timebase.true_ns(scheduled.end_us).max(start_ns + 1),
                    EventKind::FaultEnd { fault, action },
                );
            }
        }
    }

    /// Keep steps well under a second: what the servers applied is counted only at the end of one.
    pub fn step_to(&mut self, end_ns: u64) -> Result<()> {
        let since_load = |true_ns: u64| true_ns.saturating_sub(self.timebase.load_start_ns);
        let links = self.shared.plan.schedule.links.during(since_load(self.now_ns)..since_load(end_ns));
        self.cities.iter_mut().for_each(|city| city.env.network.links = links.clone());
        while self.now_ns < end_ns {
            self.run_round(end_ns.min(self.now_ns + self.round_ns), end_ns)?;
        }
        Ok(())
    }

    fn run_round(&mut self, end_ns: u64, step_end_ns: u64) -> Result<()> {
        let (shared, timebase, start_ns) = (self.shared, self.timebase, self.now_ns);
        self.publishers.send(timebase, start_ns..end_ns, |at_ns, intake, kind| {
            self.inboxes[shared.places[intake].shard].push(self.publisher_events.event(at_ns, intake, kind));
        })?;

        let ledger = &self.publishers.ledger;
        let settled_us = self.publishers.oldest_open_us().min(timebase.harness_us(start_ns)) - MILLISECOND;
        let settle = |city: &mut City| {
            if end_ns == step_end_ns {
                city.env.meter.settle_through(ledger, settled_us);
            }
        };
        let cities = self.cities.iter_mut().zip(&mut self.inboxes);
        let round = Round::new(shared, &self.neighbours, cities, start_ns..end_ns, settle);
        if self.is_parallel {
            round.run_in_parallel()
        } else {
            round.run_on_this_thread()
        }
        drop(round);
        self.now_ns = end_ns;

        let mut notices = Vec::new();
        for City { env, .. } in &mut self.cities {
            notices.append(&mut env.notices);
        }
        notices.sort_by_key(|timed| timed.at_ns);
        notices.into_iter().for_each(|timed| self.publishers.hear(timebase, end_ns, timed));
        let intakes =
            self.machines().take(shared.plan.world.intakes().len()).filter_map(|it| it.intake(end_ns));
        let (mut done_version, mut routes_done) = (0, 0);
        for (intake, _) in intakes {
            shared.acknowledged.write().mark_done(intake.core.done(), end_ns);
            done_version = done_version.max(intake.core.table_done());
            routes_done = routes_done.max(intake.core.routes_done());
        }
        self.publishers.operators.hear_routes_done(timebase.harness_us(end_ns), routes_done);
        self.publishers.operators.hear_done(timebase.harness_us(end_ns), done_version);
        self.publishers.receipts.ask(shared, timebase.harness_us(end_ns), |intake, id, owner| {
            let place = shared.places[intake];
            let running = self.cities[place.shard].machines[place.machine].intake(end_ns);
            running.is_some_and(|(intake, now)| intake.is_done(now, id, owner))
        });
        Ok(())
    }

    pub fn now_us(&self) -> Micros {
        self.timebase.harness_us(self.now_ns)
    }

    pub fn has_table(&self) -> bool {
        self.publishers.operators.are_ready()
    }

    pub fn purges_acknowledged(&self) -> u64 {
        self.publishers.purges_acknowledged
    }

    pub fn machine(&self, node: usize) -> &Machine {
        let place = self.shared.places[node];
        &self.cities[place.shard].machines[place.machine]
    }

    /// The bytes of each kind that have been offered to a node's wide-area link, inwards since the first call and outwards.
    pub fn link_bytes(&mut self, node: usize) -> Vec<(String, u64)> {
        let network = &mut self.cities[self.shared.places[node].shard].env.network;
        let inward =
            network.inward_kinds.get_or_insert_default().iter().map(|(kind, &it)| (format!("in_{kind}"), it));
        inward.chain(network.wide_area_kinds.iter().map(|(kind, &it)| (format!("out_{kind}"), it))).collect()
    }

    /// In the order of the nodes.
    pub fn machines(&self) -> impl Iterator<Item = &Machine> {
        (0..self.shared.places.len()).map(|node| self.machine(node))
    }

    /// Each city with nodes, and what it has so far sent on its wide-area link and lost to that link's queues.
    pub fn wide_area_links(&self) -> impl Iterator<Item = (usize, [u64; 2])> {
        let networks =
            self.cities.iter().map(|city| &city.env.network).filter(|it| it.place.gateway.is_none());
        networks.map(|network| (network.city, [network.wide_area_bytes, network.queue_drops]))
    }

    /// Each shard's bytes of each kind of message.
    pub fn wide_area_kinds(&self) -> impl Iterator<Item = (&&'static str, &u64)> {
        self.cities.iter().flat_map(|city| &city.env.network.wide_area_kinds)
    }

    pub fn trace_frames(&mut self, one_in: u64) {
        self.cities.iter_mut().for_each(|city| city.env.hops = Some(Hops::new(one_in)));
    }

    pub fn log_links(&mut self) {
        self.cities.iter_mut().for_each(|city| city.env.network.log = Some(LinkLog::default()));
    }

    pub fn take_link_log(&mut self) -> LinkLog {
        let mut all = LinkLog::default();
        self.cities.iter_mut().filter_map(|city| city.env.network.log.take()).for_each(|log| all.merge(log));
        all
    }

    pub fn take_hops(&mut self) -> Vec<Hop> {
        self.cities.iter_mut().filter_map(|city| city.env.hops.take()).flat_map(|hops| hops.all).collect()
    }

    pub fn audit(&self) -> Verdict {
        self.cities.iter().map(|city| city.env.audit.clone()).fold(Verdict::default(), Verdict::and)
    }

    pub fn finish(self) -> Record {
        let Publishers { attempts, ledger, receipts, operators, .. } = self.publishers;
        let close = |mut city: City| {
            city.machines.iter_mut().for_each(|machine| machine.switch_off(&mut city.env));
            Record { tally: city.env.meter.finish(&ledger), ..city.env.record }
        };
        let parts: Vec<Record> = if self.is_parallel {
            self.cities.into_par_iter().map(close).collect()
        } else {
            self.cities.into_iter().map(close).collect()
        };
        let mut record = Record {
            attempts,
            receipts: receipts.finish(),
            changes: operators.finish(),
            ..Record::default()
        };
        parts.into_iter().for_each(|part| record.merge(part));
        record
    }
}
