//! One shard of the simulation. It can run alone until a datagram from another city could arrive.

use crate::environment::Environment;
use crate::event::{Event, EventKind, EventSource, Input};
use crate::machine::Machine;
use crate::shared::Shared;
use crate::table::is_handed_to_edges;

/// Machines do not boot in step.
const BOOT_SPREAD_NS: u64 = 200_000_000;

pub struct City<'run> {
    pub machines: Vec<Machine>,
    pub env: Environment<'run>,
    /// Events from outside, taken in when it next runs.
    pub inbox: Vec<Event>,
    /// Planned reads that are not yet in the event queue, the latest first.
    pub planned_reads: Vec<u32>,
    readers: EventSource,
    /// The nodes that wait to be handed the first table, each with how long it then takes to boot.
    pub unbooted: Vec<(u64, usize)>,
}

impl<'run> City<'run> {
    pub fn new(mut env: Environment<'run>, nodes: &[usize]) -> Self {
        let (plan, mut machines, mut unbooted) = (env.shared.plan, Vec::new(), Vec::new());
        let is_table_handed = is_handed_to_edges(&plan.table);
        for &node in nodes {
            machines.push(Machine::new(node, &mut env));
            let at_ns = env.random.u64(..BOOT_SPREAD_NS);
            if is_table_handed && node > plan.world.intakes().len() {
                unbooted.push((at_ns, node));
            } else {
                env.events.schedule(at_ns, node, EventKind::Boot);
            }
        }
        Self {
            machines,
            env,
            inbox: Vec::new(),
            planned_reads: Vec::new(),
            readers: EventSource::READERS,
            unbooted,
        }
    }

    pub fn run_until(&mut self, end_ns: u64) {
        let env = &mut self.env;
        let Shared { plan, places, .. } = env.shared;
        self.inbox.drain(..).for_each(|event| env.events.add(event));
        while let Some(&read) = self.planned_reads.last() {
            let planned = &plan.readers.reads[read as usize];
            let at_ns = env.timebase.true_ns(planned.at_us);
            if at_ns >= end_ns {
                break;
            }
            env.events.add(self.readers.event(at_ns, planned.server, EventKind::Input(Input::Read(read))));
            self.planned_reads.pop();
        }
        while let Some(Event { at_ns, node, kind, .. }) = env.events.take_before(end_ns) {
            assert!(at_ns >= env.now_ns, "an event is late, so a city has run past its horizon");
            env.now_ns = at_ns;
            match kind {
                EventKind::Passage(passage) => env.network.pass(at_ns, *passage, &mut env.events),
                kind => self.machines[places[node as usize].machine].handle(kind, env),
            }
        }
    }
}
