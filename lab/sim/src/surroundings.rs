//! All that a city's machines act on.

use std::borrow::Cow;
use std::net::SocketAddr;

use larkspur_path::Paths;
use larkspur_protocol::{Frame, FrameRef, Network, PurgeId, SpanSet};
use larkspur_scenario::{Meter, Read, Record, Reply, Verdict};
use larkspur_types::Time;
use larkspur_world::{NodeFault, mix};

use crate::clock::Clock;
use crate::event::{Agenda, Author, Input, What};
use crate::network::{Card, FIRST_PORT, Wires};
use crate::operators::Errand;
use crate::stage::{Epoch, Stage};

pub struct Surroundings<'stage> {
    pub stage: &'stage Stage<'stage>,
    pub epoch: Epoch,
    pub now_ns: u64,
    pub agenda: Agenda,
    pub wires: Wires,
    pub random: fastrand::Rng,
    pub meter: Meter,
    /// What was seen on this city's nodes.
    pub record: Record,
    pub audit: Verdict,
    /// For the publishers, who hear it at the end of the round.
    pub news: Vec<Bulletin>,
}

pub struct Bulletin {
    pub at_ns: u64,
    pub intake: usize,
    pub news: News,
}

pub enum News {
    Settled {
        ticket: u64,
        /// `None` for a refusal.
        id: Option<PurgeId>,
    },
    Edited {
        errand: Errand,
        /// `None` for a refusal.
        version: Option<u64>,
    },
    Unreachable {
        ticket: u64,
    },
    /// What a log held when it was opened.
    Opened(Vec<SpanSet>),
    Synced(Vec<Frame>),
}

impl<'stage> Surroundings<'stage> {
    pub fn new(stage: &'stage Stage, nodes: &[usize]) -> Self {
        let plan = stage.plan;
        let city = plan.world.nodes()[nodes[0]].city;
        let seed = mix(plan.seed, city as u64);
        Self {
            stage,
            epoch: Epoch::UNDECIDED,
            now_ns: 0,
            agenda: Agenda::new(Author::city(city)),
            wires: Wires::new(city, plan.world.nodes().len(), plan.schedule.links.during(0..0), mix(seed, 1)),
            random: fastrand::Rng::with_seed(mix(seed, 2)),
            meter: Meter::new(plan, nodes.iter().copied()),
            record: Record::default(),
            audit: Verdict::default(),
            news: Vec::new(),
        }
    }

    pub fn tell(&mut self, intake: usize, news: News) {
        self.news.push(Bulletin { at_ns: self.now_ns, intake, news });
    }

    pub fn end_read(&mut self, read: u32, reply: Option<Reply>) {
        let planned = self.stage.plan.readers.reads[read as usize];
        let (server, object, ended_us) = (planned.server, planned.object, self.epoch.harness_us(self.now_ns));
        self.record.reads.push(Read { server, object, started_us: planned.at_us, ended_us, reply });
    }

    #[inline]
    pub fn applied(&mut self, server: usize, frame: &FrameRef) {
        if !frame.payload.0.is_empty() {
            self.meter.applied(server, frame.stream, frame.position.0, self.epoch.harness_us(self.now_ns));
        }
    }

    /// The port that an operator would have written down for an intake at this time.
    pub fn intake_port(&self, intake: usize, at_ns: u64) -> u16 {
        let replacements = self.stage.plan.schedule.faults.iter().filter(|fault| {
            fault.action() == Some(NodeFault::Replace)
                && fault.victims.contains(&intake)
                && self.epoch.true_ns(fault.start_us) <= at_ns
        });
        FIRST_PORT.wrapping_add(replacements.count() as u16)
    }
}

/// The surroundings, as one process sees them.
pub struct Host<'a, 'stage> {
    pub around: &'a mut Surroundings<'stage>,
    pub card: &'a mut Card,
    pub paths: &'a mut Paths,
    pub clock: &'a Clock,
    pub life: u32,
}

impl<'a, 'stage> Host<'a, 'stage> {
    pub fn new(
        around: &'a mut Surroundings<'stage>,
        card: &'a mut Card,
        paths: &'a mut Paths,
        clock: &'a Clock,
        life: u32,
    ) -> Self {
        Self { around, card, paths, clock, life }
    }

    pub fn tell(&mut self, news: News) {
        self.around.tell(self.card.node, news);
    }

    /// Passes a datagram through the path layer, as a daemon's driver does. Other inputs come back as they are.
    #[inline]
    pub fn take_in(&mut self, now: Time, input: Input) -> Option<Input> {
        let Input::Message(datagram) = &input else { return Some(input) };
        let Surroundings { now_ns, wires, agenda, .. } = self.around;
        let wire = &mut |to: &[_], datagram: &[_]| wires.send(*now_ns, self.card, to, datagram, agenda);
        match self.paths.receive(now, datagram, wire)? {
            Cow::Borrowed(_) => Some(input),
            Cow::Owned(message) => Some(Input::Message(message.into())),
        }
    }

    /// Hands this process an input later, if it is still alive then.
    pub fn complete(&mut self, after_ns: u64, input: Input) {
        let what = What::Completion { life: self.life, input };
        self.around.agenda.plan(self.around.now_ns + after_ns, self.card.node, what);
    }
}

impl Network for Host<'_, '_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        let Surroundings { now_ns, wires, agenda, .. } = self.around;
        let wire = &mut |to: &[_], datagram: &[_]| wires.send(*now_ns, self.card, to, datagram, agenda);
        self.paths.send(self.clock.read(*now_ns), to, message, wire);
    }
}
