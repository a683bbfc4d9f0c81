//! What a city's machines share: the time, the event queue, the network and the record.

use std::borrow::Cow;
use std::net::SocketAddr;

use larkspur_path::Paths;
use larkspur_protocol::{Frame, FrameRef, Network, PurgeId, SpanSet, Voters, message_kind};
use larkspur_scenario::{Meter, Read, Record, Reply, Verdict};
use larkspur_types::Time;
use larkspur_types::work::Work;
use larkspur_world::{NodeFault, mix};

use crate::Bug;
use crate::backlog::socket_bytes;
use crate::clock::Clock;
use crate::cores::Cores;
use crate::cpu::{Cpu, forget_counts};
use crate::event::{EventKind, EventQueue, EventSource, Input};
use crate::hops::{Carrier, Hops, Via};
use crate::network::{CityNetwork, FIRST_PORT, Nic};
use crate::operators::TableEdit;
use crate::payloads::Payloads;
use crate::shards::Place;
use crate::shared::{Shared, Timebase};

pub struct Environment<'run> {
    pub shared: &'run Shared<'run>,
    pub timebase: Timebase,
    pub now_ns: u64,
    pub events: EventQueue,
    pub network: CityNetwork<'run>,
    pub cores: Cores,
    pub random: fastrand::Rng,
    pub payloads: std::sync::Arc<Payloads>,
    pub meter: Meter,
    /// What was seen on this city's nodes.
    pub record: Record,
    pub audit: Verdict,
    /// Only while frames are traced.
    pub hops: Option<Hops>,
    /// Passed to the publishers and operators at the end of the round.
    pub notices: Vec<TimedNotice>,
    /// Always empty between turns. Reusing it saves an allocation in each.
    pub spare_inputs: Vec<Input>,
}

pub struct TimedNotice {
    pub at_ns: u64,
    pub intake: usize,
    pub notice: Notice,
}

/// What an intake's clients, or the checks made on their behalf, learn from it.
pub enum Notice {
    Settled {
        ticket: u64,
        /// `None` for a refusal.
        id: Option<PurgeId>,
    },
    Edited {
        edit: TableEdit,
        /// `None` for a refusal.
        version: Option<u64>,
    },
    Unreachable {
        ticket: u64,
    },
    /// What a log held when it was opened.
    Opened(Vec<SpanSet>),
    Synced(Vec<Frame>),
    /// Those that its log names, or else its config.
    Voters(Voters),
}

impl<'run> Environment<'run> {
    pub fn new(shared: &'run Shared, nodes: &[usize]) -> Self {
        let plan = shared.plan;
        let city = plan.world.nodes()[nodes[0]].city;
        let Place { shard, gateway, .. } = shared.places[nodes[0]];
        let number = gateway.map_or(city, |_| plan.world.cities().len() + shard);
        let seed = mix(plan.seed, number as u64);
        Self {
            shared,
            timebase: Timebase::UNDECIDED,
            now_ns: 0,
            events: EventQueue::new(EventSource::shard(number)),
            network: CityNetwork::new(
                nodes[0],
                &shared.places,
                plan.schedule.links.during(0..0),
                mix(seed, 1),
            ),
            cores: Cores::default(),
            random: fastrand::Rng::with_seed(mix(seed, 2)),
            payloads: Payloads::new(shared.pages.clone()).into(),
            meter: Meter::new(plan, nodes.iter().copied()),
            record: Record::default(),
            audit: Verdict::default(),
            hops: None,
            notices: Vec::new(),
            spare_inputs: Vec::new(),
        }
    }

    pub fn notify(&mut self, intake: usize, notice: Notice) {
        self.notices.push(TimedNotice { at_ns: self.now_ns, intake, notice });
    }

    pub fn end_read(&mut self, read: u32, reply: Option<Reply>) {
        let planned = self.shared.plan.readers.reads[read as usize];
        let (server, object, ended_us) =
            (planned.server, planned.object, self.timebase.harness_us(self.now_ns));
        self.record.reads.push(Read { server, object, started_us: planned.at_us, ended_us, reply });
    }

    /// The port that an operator would have written down for an intake at this time.
    pub fn intake_port(&self, intake: usize, at_ns: u64) -> u16 {
        let replacements = self.shared.plan.schedule.faults.iter().filter(|fault| {
            fault.action() == Some(NodeFault::Replace)
                && fault.victims.contains(&intake)
                && self.timebase.true_ns(fault.start_us) <= at_ns
        });
        FIRST_PORT.wrapping_add(replacements.count() as u16)
    }
}

/// The parts of a machine that its process uses through a [`Host`].
pub struct Platform {
    pub nic: Nic,
    pub cpu: Cpu,
    /// Each process starts with new ones.
    pub paths: Paths,
    /// The bulk thread's.
    pub bulk_cpu: Cpu,
    pub bulk_paths: Paths,
    pub clock: Clock,
    /// Counts the processes that have run here.
    pub process_number: u32,
}

impl Platform {
    #[inline]
    pub fn host<'a, 'run>(&'a mut self, env: &'a mut Environment<'run>) -> Host<'a, 'run> {
        forget_counts();
        let Self { nic, cpu, paths, clock, process_number, .. } = self;
        Host { env, nic, cpu, paths, clock, process_number: *process_number }
    }

    pub fn bulk_host<'a, 'run>(&'a mut self, env: &'a mut Environment<'run>) -> Host<'a, 'run> {
        forget_counts();
        let Self { nic, bulk_cpu: cpu, bulk_paths: paths, clock, process_number, .. } = self;
        Host { env, nic, cpu, paths, clock, process_number: *process_number }
    }
}

/// What one process can reach: its machine and its city.
pub struct Host<'a, 'run> {
    pub env: &'a mut Environment<'run>,
    pub nic: &'a mut Nic,
    pub cpu: &'a mut Cpu,
    pub paths: &'a mut Paths,
    pub clock: &'a Clock,
    pub process_number: u32,
}

impl Host<'_, '_> {
    #[inline]
    pub fn has_bug(&self, bug: Bug) -> bool {
        self.env.shared.bug == Some(bug)
    }

    /// On this machine's clock.
    pub fn now(&self) -> Time {
        self.clock.read(self.env.now_ns)
    }

    pub fn notify(&mut self, notice: Notice) {
        self.env.notify(self.nic.node, notice);
    }

    /// Returns when the work so far is done.
    #[inline]
    pub fn charge_counts(&mut self) -> u64 {
        self.cpu.charge_counts(self.env.now_ns)
    }

    /// Dates a frame by when the work so far in this turn is done.
    #[inline]
    pub fn applied(&mut self, frame: &FrameRef) {
        let done_ns = self.charge_counts();
        let at_us = self.env.timebase.harness_us(done_ns);
        self.env.meter.applied(self.nic.node, frame.stream, frame.position.0, at_us);
        self.env.hops.iter_mut().for_each(|hops| hops.add(frame, self.nic.node, at_us));
    }

    /// Passes a datagram through the path layer, as a daemon's driver does. Other inputs come back as they are.
    #[inline]
    pub fn receive(&mut self, now: Time, input: Input) -> Option<Input> {
        let Input::Message(datagram, transit, came_ns) = &input else { return Some(input) };
        Work::ReceivedDatagram.count(1);
        Work::ReceivedByte.count(socket_bytes(&input));
        let Environment { now_ns, network, events, .. } = self.env;
        let wire =
            &mut |to: &[_], datagram: &[_]| network.send(*now_ns, (self.nic, self.cpu), to, datagram, events);
        let message = self.paths.receive(now, datagram, wire)?;
        if let Some(hops) = &mut self.env.hops {
            let via = if message_kind(&message) == Some("push") { Via::Push } else { Via::Pull };
            let came_us = self.env.timebase.harness_us(*came_ns);
            hops.carrier = Carrier { via, transit: *transit, came_us, ..hops.carrier };
        }
        match message {
            Cow::Borrowed(_) => Some(input),
            Cow::Owned(message) => Some(Input::Message(message.into(), *transit, *came_ns)),
        }
    }

    /// Hands this process an input later, if it is still alive then.
    pub fn complete(&mut self, after_ns: u64, input: Input) {
        let kind = EventKind::Completion { process_number: self.process_number, input };
        self.env.events.schedule(self.env.now_ns + after_ns, self.nic.node, kind);
    }
}

impl Network for Host<'_, '_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        let Environment { now_ns, network, events, shared, .. } = self.env;
        network.log_message(*now_ns, to, message, shared.plan.world.intakes().len());
        let wire =
            &mut |to: &[_], datagram: &[_]| network.send(*now_ns, (self.nic, self.cpu), to, datagram, events);
        self.paths.send(self.clock.read(*now_ns), to, message, wire);
    }
}
