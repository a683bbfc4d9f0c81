//! One node's machine: its clock, card and disk, the process on it, and what faults do to them.

use larkspur_path::Paths;
use larkspur_protocol::{City, Config, Events, NodeStatus, TAG_BYTES};
use larkspur_types::Time;
use larkspur_world::{LINK_MBIT_S, NodeFault, Role, clock_rate};

use crate::cache::Cache;
use crate::clock::Clock;
use crate::disk::Disk;
use crate::event::{Input, What};
use crate::intake::IntakeProcess;
use crate::network::{Card, FIRST_PORT, address};
use crate::process::Process;
use crate::surroundings::{Host, News, Surroundings};

/// A real timer is no finer than this, and it keeps a deadline in the past from stopping time.
const TIMER_SLACK_NS: u64 = 20_000;
/// What a paused process's socket holds. Later datagrams are dropped.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

pub struct Machine {
    pub card: Card,
    /// Each process starts them afresh.
    paths: Paths,
    clock: Clock,
    process: Option<Process>,
    /// When the one timer event that counts is due.
    timer_ns: u64,
    /// Counts the processes that have run here.
    life: u32,
    faults: Vec<(u32, NodeFault)>,
    paused: Option<Backlog>,
    disk: Disk,
    /// When this machine replaced another, and so when its configuration was written.
    installed_ns: u64,
    /// The last words of each earlier process.
    pub past_lives: Vec<NodeStatus>,
}

#[derive(Default)]
struct Backlog {
    inputs: Vec<Input>,
    socket_bytes: usize,
}

impl Machine {
    pub fn new(node: usize, around: &mut Surroundings) -> Self {
        Self {
            card: Card::new(node),
            paths: Paths::new(address(node, FIRST_PORT), 0),
            clock: Clock::new(0, &mut around.random),
            process: None,
            timer_ns: u64::MAX,
            life: 0,
            faults: Vec::new(),
            paused: None,
            disk: Disk::default(),
            installed_ns: 0,
            past_lives: Vec::new(),
        }
    }

    #[inline]
    pub fn handle(&mut self, what: What, around: &mut Surroundings) {
        match what {
            What::Arrival { port, from_another_city, message } if port == self.card.port => {
                let now_ns = around.now_ns;
                match around.wires.receive(now_ns, &mut self.card, from_another_city, &message) {
                    Some(at_ns) if at_ns == now_ns => self.deliver(Input::Message(message), around),
                    Some(at_ns) => self.schedule(at_ns, What::Input(Input::Message(message)), around),
                    None => {}
                }
            }
            What::Timer if around.now_ns == self.timer_ns => {
                self.timer_ns = u64::MAX;
                self.run(None, around);
            }
            What::Input(input) => self.deliver(input, around),
            What::Completion { life, input } if life == self.life => self.deliver(input, around),
            What::Arrival { .. } | What::Timer | What::Completion { .. } => {}
            What::Boot => self.start(around),
            What::FaultStart { fault, action } => self.begin_fault(fault, action, around),
            What::FaultEnd { fault, action } => self.end_fault(fault, action, around),
            What::Backup { fault } => self.disk.back_up(fault),
        }
    }

    #[inline]
    fn deliver(&mut self, input: Input, around: &mut Surroundings) {
        if self.process.is_none() {
            return self.turn_away(input, around);
        }
        if let Input::Message(message) = &input {
            let bytes = message.len() + TAG_BYTES;
            if let Some(backlog) = &mut self.paused {
                backlog.socket_bytes += bytes;
                if backlog.socket_bytes > SOCKET_BUFFER_BYTES {
                    return;
                }
            }
            self.card.traffic.datagrams_received += 1;
            self.card.traffic.bytes_received += bytes as u64;
        }
        match &mut self.paused {
            Some(backlog) => backlog.inputs.push(input),
            None => self.run(Some(input), around),
        }
    }

    fn turn_away(&mut self, input: Input, around: &mut Surroundings) {
        match input {
            Input::Read(read) => around.end_read(read, None),
            Input::Submit(submission) => {
                around.tell(self.card.node, News::Unreachable { ticket: submission.ticket })
            }
            Input::Edit(errand) => around.tell(self.card.node, News::Edited { errand, version: None }),
            _ => {}
        }
    }

    /// Hands the process its inputs, then polls it and sets its timer.
    #[inline]
    fn run(&mut self, inputs: impl IntoIterator<Item = Input>, around: &mut Surroundings) {
        let (Some(process), None) = (&mut self.process, &self.paused) else { return };
        let now = self.clock.read(around.now_ns);
        let host = &mut Host::new(around, &mut self.card, &mut self.paths, &self.clock, self.life);
        for input in inputs {
            if let Some(input) = host.take_in(now, input) {
                process.handle(now, input, &self.disk, host);
            }
        }
        let deadline = process.poll(now, &self.disk, host);
        let due_ns = self.clock.reaches(deadline).max(around.now_ns + TIMER_SLACK_NS);
        if deadline != Time::NEVER && due_ns < self.timer_ns {
            self.timer_ns = due_ns;
            self.schedule(due_ns, What::Timer, around);
        }
    }

    fn schedule(&self, at_ns: u64, what: What, around: &mut Surroundings) {
        around.agenda.plan(at_ns, self.card.node, what);
    }

    fn start(&mut self, around: &mut Surroundings) {
        if self.process.is_some() || self.faults.iter().any(|(_, action)| action.stops_process()) {
            return;
        }
        let (stage, node) = (around.stage, self.card.node);
        let (world, now) = (&stage.plan.world, self.clock.read(around.now_ns));
        let city = &world.cities()[world.nodes()[node].city];
        let intake_address = |intake| {
            let port =
                if intake == node { self.card.port } else { around.intake_port(intake, self.installed_ns) };
            address(intake, port)
        };
        let config = Config {
            address: address(node, self.card.port),
            city: City { name: city.id.clone(), location: Some((city.lat as f32, city.lon as f32)) },
            intakes: (0..world.intakes().len()).map(intake_address).collect(),
            seeds: Vec::new(),
            incarnation: around.random.u64(..),
            tuning: stage.plan.tuning.clone(),
        };
        self.paths = Paths::new(config.address, config.incarnation);
        self.process = match world.nodes()[node].role {
            Role::Edge => Some(Process::edge(
                config,
                now,
                stage.plan.readers.servers.binary_search(&node).is_ok().then(|| Cache::new(around.now_ns)),
            )),
            Role::Intake => {
                let host = &mut Host::new(around, &mut self.card, &mut self.paths, &self.clock, self.life);
                match IntakeProcess::open(config, now, &self.disk, host) {
                    Ok(process) => Some(Process::Intake(Box::new(process))),
                    // It stays down until the end of the disk's fault starts it again.
                    Err(larkspur_log::Error::Disk(_)) if self.has_fault(fails_disk) => None,
                    Err(error) => panic!("{} cannot open its log: {error}", world.nodes()[node].name),
                }
            }
        };
        self.run(None, around);
    }

    fn stop(&mut self, graceful: bool, around: &mut Surroundings) {
        let Some(process) = self.process.take() else { return };
        let now = self.clock.read(around.now_ns);
        self.past_lives.push(process.status(now));
        let host = &mut Host::new(around, &mut self.card, &mut self.paths, &self.clock, self.life);
        process.stop(graceful && self.paused.is_none(), host);
        self.life += 1;
        self.timer_ns = u64::MAX;
        let backlog = self.paused.as_mut().map(std::mem::take).unwrap_or_default();
        backlog.inputs.into_iter().for_each(|input| self.turn_away(input, around));
    }

    /// At the end of a run, so that the reads still open are on record.
    pub fn switch_off(&mut self, around: &mut Surroundings) {
        self.stop(false, around);
    }

    fn begin_fault(&mut self, fault: u32, action: NodeFault, around: &mut Surroundings) {
        if action.stops_process() {
            self.stop(action == NodeFault::Leave, around);
            self.clock.reboot(around.now_ns, &mut around.random);
        }
        if action == NodeFault::Replace {
            self.card.port = self.card.port.wrapping_add(1);
            self.installed_ns = around.now_ns;
        }
        self.disk.strike(fault, action, &mut around.random);
        self.faults.push((fault, action));
        self.follow_faults(around);
    }

    fn end_fault(&mut self, fault: u32, action: NodeFault, around: &mut Surroundings) {
        self.faults.retain(|&(number, _)| number != fault);
        let has_disk = self.card.node < around.stage.plan.world.intakes().len();
        if fails_disk(action) && has_disk {
            self.stop(true, around);
        }
        self.follow_faults(around);
        self.start(around);
    }

    /// The protocol, the gate and the log read no wall clock, so a `clock_step` has nothing to move.
    fn follow_faults(&mut self, around: &mut Surroundings) {
        let actions = self.faults.iter().map(|&(_, action)| action);
        self.disk.set_health(actions.clone());
        let mbit_s = |action| if let NodeFault::SlowCpu { mbit_s } = action { Some(mbit_s) } else { None };
        self.card.inward_mbit_s = actions.clone().filter_map(mbit_s).fold(LINK_MBIT_S, f64::min);
        let ppm = |action| if let NodeFault::ClockRate { ppm } = action { Some(ppm) } else { None };
        let rate = actions.filter_map(ppm).map(clock_rate).reduce(|a, b| a * b);
        if self.clock.set_rate(around.now_ns, rate) {
            // The timer was set for the old rate.
            self.timer_ns = around.now_ns + TIMER_SLACK_NS;
            self.schedule(self.timer_ns, What::Timer, around);
        }
        if self.has_fault(|action| action == NodeFault::Pause) {
            self.paused.get_or_insert_default();
        } else if let Some(Backlog { mut inputs, .. }) = self.paused.take() {
            // The worst order for a cache is reads first, and for a confirmation, old datagrams first.
            if around.random.bool() {
                inputs.sort_by_key(|input| !matches!(input, Input::Read(_) | Input::TryTokens { .. }));
            }
            self.run(inputs, around);
        }
    }

    fn has_fault(&self, matches: impl Fn(NodeFault) -> bool) -> bool {
        self.faults.iter().any(|&(_, action)| matches(action))
    }

    pub fn is_paused(&self) -> bool {
        self.paused.is_some()
    }

    /// The running process's events, with its own time.
    pub fn events(&self, now_ns: u64) -> Option<(&Events, Time)> {
        self.process.as_ref().map(|process| (process.events(), self.clock.read(now_ns)))
    }

    pub fn status(&self, now_ns: u64) -> Option<NodeStatus> {
        self.process.as_ref().map(|process| process.status(self.clock.read(now_ns)))
    }

    /// The intake that runs here and is not paused, with its own time.
    pub fn intake(&self, now_ns: u64) -> Option<(&IntakeProcess, Time)> {
        match (&self.process, &self.paused) {
            (Some(Process::Intake(process)), None) => Some((process, self.clock.read(now_ns))),
            _ => None,
        }
    }
}

fn fails_disk(action: NodeFault) -> bool {
    matches!(action, NodeFault::DiskFull | NodeFault::SyncFailure)
}
