//! One shard of the simulation. Up to its horizon it needs nothing from any other city.

use crate::event::{Author, Event, Input, What};
use crate::machine::Machine;
use crate::stage::Stage;
use crate::surroundings::Surroundings;

/// Machines do not boot in step.
const BOOT_SPREAD_NS: u64 = 200_000_000;

pub struct City<'stage> {
    pub machines: Vec<Machine>,
    pub around: Surroundings<'stage>,
    /// Events from outside, taken in when it next runs.
    pub inbox: Vec<Event>,
    /// Planned reads that are not yet on the agenda, the last first.
    pub unread: Vec<u32>,
    readers: Author,
}

impl<'stage> City<'stage> {
    pub fn new(mut around: Surroundings<'stage>, nodes: &[usize]) -> Self {
        let mut machines = Vec::new();
        for &node in nodes {
            machines.push(Machine::new(node, &mut around));
            let at_ns = around.random.u64(..BOOT_SPREAD_NS);
            around.agenda.plan(at_ns, node, What::Boot);
        }
        Self { machines, around, inbox: Vec::new(), unread: Vec::new(), readers: Author::READERS }
    }

    pub fn run_until(&mut self, end_ns: u64) {
        let around = &mut self.around;
        let Stage { plan, places, .. } = around.stage;
        self.inbox.drain(..).for_each(|event| around.agenda.add(event));
        while let Some(&read) = self.unread.last() {
            let planned = &plan.readers.reads[read as usize];
            let at_ns = around.epoch.true_ns(planned.at_us);
            if at_ns >= end_ns {
                break;
            }
            around.agenda.add(self.readers.event(at_ns, planned.server, What::Input(Input::Read(read))));
            self.unread.pop();
        }
        while let Some(Event { at_ns, node, what, .. }) = around.agenda.take_before(end_ns) {
            assert!(at_ns >= around.now_ns, "an event is late, so a city has run past its horizon");
            around.now_ns = at_ns;
            self.machines[places[node as usize].machine].handle(what, around);
        }
    }
}
