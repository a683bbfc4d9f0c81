//! One node's machine: its processor, clock, network interface and disk, the process on it, and what faults do to them.

use larkspur_path::Paths;
use larkspur_protocol::{ChunkWorker, City, Config, Events, Liar, NodeStatus, Roster, is_bulk, is_patient};
use larkspur_runtime::Rest;
use larkspur_types::Time;
use larkspur_types::work::Work;
use larkspur_world::{LINK_MBIT_S, NodeFault, Role, clock_rate, mix};

use crate::backlog::{Backlog, socket_bytes};
use crate::bulk::BulkThread;
use crate::cache::Cache;
use crate::clock::Clock;
use crate::cores::{Share, Thread};
use crate::cpu::{Cpu, Usage, slowness};
use crate::disk::Disk;
use crate::environment::{Environment, Host, Notice, Platform};
use crate::event::{EventKind, Input};
use crate::hops::{Carrier, Turn};
use crate::intake::IntakeProcess;
use crate::network::{FIRST_PORT, Nic, Transit, address, address_on};
use crate::process::{Kept, Process};

/// A real timer is no finer than this, and it keeps a deadline in the past from stopping time.
const TIMER_SLACK_NS: u64 = 20_000;

/// From when a sleeping thread has cause to wake until it runs, on a machine with cores to spare. What comes meanwhile
/// shares the turn.
const WAKING_NS: u64 = 100_000;

/// An intake that has been removed stops by itself, and its supervisor starts it again after this.
const RESTART_NS: u64 = 2_000_000_000;

pub struct Machine {
    platform: Platform,
    process: Option<Process>,
    /// Whether a server's cache outlives its process.
    is_agent: bool,
    kept: Option<Kept>,
    /// Of the last process since the machine booted.
    incarnation: Option<u64>,
    /// All its processes so far, newest first. It keeps its address and folder, so even a reboot proves their end.
    predecessors: Vec<u64>,
    backlog: Backlog,
    /// When the protocol thread's next turn is due.
    due_ns: u64,
    /// When the timer event fires, which may be sooner. Timer events at other times are stale, and ignored.
    timer_ns: u64,
    /// It runs with the process, and has a timer like the protocol thread's.
    bulk: Option<Box<BulkThread>>,
    bulk_due_ns: u64,
    bulk_timer_ns: u64,
    rest: Rest,
    /// Until then no input wakes the protocol thread.
    pauses_until_ns: u64,
    faults: Vec<(u32, NodeFault)>,
    is_paused: bool,
    /// When the next stall begins, or this one ends.
    stall_ns: u64,
    /// The process has been told to stop, and is handing over its duties.
    is_leaving: bool,
    /// It is an intake that was added to the running network, so its config gives only its index.
    pub was_added: bool,
    disk: Disk,
    /// When this machine replaced another, and so when its configuration was written.
    installed_ns: u64,
    /// The final status of each earlier process.
    pub exited: Vec<NodeStatus>,
}

impl Machine {
    pub fn new(node: usize, env: &mut Environment) -> Self {
        let plan = env.shared.plan;
        let is_agent = plan.world.nodes()[node].role == Role::Edge
            && mix(mix(plan.seed, 0xa9e47), node as u64) % 100 < plan.agents_percent().into();
        env.record.agents.extend(is_agent.then_some(node));
        let (costs, slowness) =
            (&env.shared.costs, slowness(mix(mix(plan.seed, 0xc9f), plan.machine(node) as u64)));
        let prices = if node < plan.world.intakes().len() { costs.intake } else { costs.server };
        Self {
            is_agent,
            kept: None,
            incarnation: None,
            predecessors: Vec::new(),
            platform: Platform {
                nic: Nic::new(node),
                bulk_cpu: Cpu::new(costs.bulk, slowness),
                bulk_paths: Paths::new(address(node, FIRST_PORT), 0),
                cpu: Cpu::new(prices, slowness)
                    .with_sender_thread(node < env.shared.plan.world.intakes().len()),
                paths: Paths::new(address(node, FIRST_PORT), 0),
                clock: Clock::new(0, &mut env.random),
                process_number: 0,
            },
            process: None,
            backlog: Backlog::default(),
            due_ns: u64::MAX,
            timer_ns: u64::MAX,
            bulk: None,
            bulk_due_ns: u64::MAX,
            bulk_timer_ns: u64::MAX,
            rest: Rest::default(),
            pauses_until_ns: 0,
            faults: Vec::new(),
            is_paused: false,
            stall_ns: u64::MAX,
            is_leaving: false,
            was_added: (plan.schedule.founders()..plan.world.intakes().len()).contains(&node),
            disk: Disk::default(),
            installed_ns: 0,
            exited: Vec::new(),
        }
    }

    #[inline]
    pub fn handle(&mut self, kind: EventKind, env: &mut Environment) {
        match kind {
            EventKind::Arrival { port, mut transit, message } if port == self.platform.nic.port => {
                let (now_ns, sender) = (env.now_ns, transit.sender as usize);
                let Some(at_ns) = env.network.receive(now_ns, &mut self.platform.nic, sender, &message)
                else {
                    return;
                };
                transit.inward_us += ((at_ns - now_ns) / 1000) as u32;
                let input = Input::Message(message, transit, at_ns);
                if at_ns == now_ns {
                    self.deliver(input, env)
                } else {
                    self.schedule(at_ns, EventKind::Input(input), env)
                }
            }
            EventKind::Timer if env.now_ns == self.timer_ns => {
                self.timer_ns = u64::MAX;
                self.turn_at(self.due_ns, env);
            }
            EventKind::BulkTimer if env.now_ns == self.bulk_timer_ns => {
                self.bulk_timer_ns = u64::MAX;
                self.wake_bulk_at(self.bulk_due_ns, env);
            }
            EventKind::Input(input) => self.deliver(input, env),
            EventKind::Completion { process_number, input }
                if process_number == self.platform.process_number =>
            {
                self.deliver(input, env)
            }
            EventKind::Arrival { .. }
            | EventKind::Passage(_)
            | EventKind::Timer
            | EventKind::BulkTimer
            | EventKind::Completion { .. } => {}
            EventKind::Stall => self.follow_faults(env),
            EventKind::Boot => self.start(env),
            EventKind::FaultStart { fault, action } => self.begin_fault(fault, action, env),
            EventKind::FaultEnd { fault, action } => self.end_fault(fault, action, env),
            EventKind::Backup { fault } => self.disk.back_up(fault),
        }
    }

    #[inline]
    fn deliver(&mut self, input: Input, env: &mut Environment) {
        let Some(process) = &mut self.process else { return self.refuse(input, env) };
        if self.is_leaving && matches!(input, Input::Read(_) | Input::Submit(_)) {
            return self.refuse(input, env);
        }
        if input.is_for_http() && !self.is_paused {
            let now = self.platform.clock.read(env.now_ns);
            return process.handle(now, input, &self.disk, &mut self.platform.host(env));
        }
        if matches!(input, Input::SpoolRead { .. }) || matches!(&input, Input::Message(it, ..) if is_bulk(it))
        {
            return self.deliver_to_bulk(input, env);
        }
        let (bytes, traffic) = (socket_bytes(&input), &mut self.platform.nic.traffic);
        let at_ns = match &input {
            Input::Admitted(_) => self.rest.commands_wait_until.as_nanos(),
            Input::Message(datagram, ..) if is_patient(datagram) => self.rest.datagrams_wait_until.as_nanos(),
            Input::Note(note) if !note.is_urgent() => u64::MAX,
            _ => env.now_ns,
        };
        if !self.backlog.push(input) {
            traffic.queue_drops += 1;
            return;
        }
        traffic.datagrams_received += u64::from(bytes > 0);
        traffic.bytes_received += bytes as u64;
        self.wake_at(at_ns.max(self.pauses_until_ns), env);
    }

    fn deliver_to_bulk(&mut self, input: Input, env: &mut Environment) {
        let Some(bulk) = &mut self.bulk else { return };
        let (bytes, traffic) = (socket_bytes(&input), &mut self.platform.nic.traffic);
        match input {
            Input::SpoolRead { offset, bytes } => bulk.end_spool_read(offset, bytes),
            Input::Message(datagram, ..)
                if bulk.push(self.platform.clock.read(env.now_ns), datagram.clone()) =>
            {
                traffic.datagrams_received += 1;
                traffic.bytes_received += bytes as u64;
            }
            _ => traffic.queue_drops += 1,
        }
        self.wake_bulk_at(env.now_ns, env);
    }

    fn wake_bulk_at(&mut self, at_ns: u64, env: &mut Environment) {
        let Some((bulk, process)) = self.bulk.as_mut().zip(self.process.as_mut()) else { return };
        self.bulk_due_ns = self.bulk_due_ns.min(at_ns).max(self.platform.bulk_cpu.busy_until_ns);
        if self.is_paused {
            return;
        }
        if self.bulk_due_ns <= env.now_ns {
            let (now_ns, host) = (env.now_ns, &mut self.platform.bulk_host(env));
            let began_ns = begin_turn(Thread::Bulk, host);
            let deadline = bulk.run_turn(process, &self.disk, host);
            end_turn(Thread::Bulk, began_ns, host);
            let timer_ns = if deadline == Time::NEVER { u64::MAX } else { host.clock.reaches(deadline) };
            self.bulk_due_ns = timer_ns.max(host.cpu.busy_until_ns).max(now_ns + TIMER_SLACK_NS);
        }
        if self.bulk_due_ns < self.bulk_timer_ns {
            self.bulk_timer_ns = self.bulk_due_ns;
            self.schedule(self.bulk_timer_ns, EventKind::BulkTimer, env);
        }
    }

    fn refuse(&mut self, input: Input, env: &mut Environment) {
        match input {
            Input::Read(read) => env.end_read(read, None),
            Input::Submit(submission) | Input::Admitted(submission) => {
                env.notify(self.platform.nic.node, Notice::Unreachable { ticket: submission.ticket })
            }
            Input::Edit(edit) => env.notify(self.platform.nic.node, Notice::Edited { edit, version: None }),
            _ => {}
        }
    }

    /// Gives the protocol thread cause for a turn at this time. It has to wake first, unless it is still at work then.
    #[inline]
    fn wake_at(&mut self, at_ns: u64, env: &mut Environment) {
        let at_ns = at_ns.max(env.now_ns);
        let is_asleep = at_ns > self.platform.cpu.busy_until_ns;
        self.turn_at(at_ns.saturating_add(if is_asleep { WAKING_NS } else { 0 }), env);
    }

    /// Has it take a turn by this time, or as soon afterwards as it is free.
    #[inline]
    fn turn_at(&mut self, at_ns: u64, env: &mut Environment) {
        if self.is_paused {
            return;
        }
        self.due_ns = self.due_ns.min(at_ns).max(self.platform.cpu.busy_until_ns);
        if self.due_ns <= env.now_ns {
            let mut inputs = std::mem::take(&mut env.spare_inputs);
            let most = match env.shared.plan.world.nodes()[self.platform.nic.node].role {
                Role::Edge => larkspur_runtime::DATAGRAMS_IN_A_SERVERS_TURN,
                Role::Intake => larkspur_runtime::RECEIVE_BATCH,
            };
            self.backlog.take_turn(most, &mut inputs);
            self.run_turn(&mut inputs, env);
            env.spare_inputs = inputs;
        } else if self.due_ns < self.timer_ns {
            self.timer_ns = self.due_ns;
            self.schedule(self.timer_ns, EventKind::Timer, env);
        }
    }

    /// Hands the process its inputs, polls it, and arranges the next turn.
    fn run_turn(&mut self, inputs: &mut Vec<Input>, env: &mut Environment) {
        self.due_ns = u64::MAX;
        let Some(process) = &mut self.process else { return };
        let (now_ns, now) = (env.now_ns, self.platform.clock.read(env.now_ns));
        let host = &mut self.platform.host(env);
        let began_ns = begin_turn(Thread::Protocol, host);
        for lane in [false, true] {
            let is_in_lane =
                |input: &Input| matches!(input, Input::Message(it, ..) if is_patient(it) == lane);
            Work::ReceiveCall.count(inputs.iter().any(is_in_lane).into());
        }
        for input in inputs.drain(..) {
            match &input {
                Input::Admitted(_) => self.rest.took_command(Time::from_nanos(now_ns)),
                Input::Message(datagram, ..) if is_patient(datagram) => {
                    self.rest.took_patient_datagram(Time::from_nanos(now_ns), now);
                }
                _ => {}
            }
            if let Some(input) = host.receive(now, input) {
                process.handle(now, input, &self.disk, host);
            }
        }
        let deadline = process.poll(now, &self.disk, host);
        if let Process::Server(server) = process
            && let Some(until) = server.core.rests_until()
        {
            self.rest.rest_until(Time::from_nanos(now_ns), now, until);
        }
        if let Process::Intake(intake) = process {
            self.pauses_until_ns = began_ns + intake.core.turn_spacing().as_nanos() as u64;
        }
        end_turn(Thread::Protocol, began_ns, host);
        let is_removed = matches!(process, Process::Intake(intake) if intake.is_removed(now));
        self.is_leaving |= is_removed;
        if self.is_leaving && process.hand_over(now) {
            if is_removed {
                self.schedule(now_ns + RESTART_NS, EventKind::Boot, env);
            }
            return self.shut_down(NodeFault::Leave, env);
        }
        let mut is_briefed = false;
        while let Some((brief, bulk)) = process.take_brief().zip(self.bulk.as_mut()) {
            bulk.brief(now, brief);
            is_briefed = true;
        }
        if is_briefed {
            self.wake_bulk_at(self.platform.cpu.busy_until_ns, env);
        }
        if !self.backlog.is_empty() {
            self.wake_at(now_ns, env);
            return;
        }
        let rests = [self.rest.datagrams_wait_until, self.rest.commands_wait_until].map(Time::as_nanos);
        let timer_ns = (deadline != Time::NEVER).then(|| self.platform.clock.reaches(deadline));
        if let Some(at_ns) = rests.into_iter().filter(|&at_ns| at_ns > now_ns).chain(timer_ns).min() {
            let paused_ns = self.pauses_until_ns.min(timer_ns.unwrap_or(u64::MAX));
            self.wake_at(at_ns.max(paused_ns).max(now_ns + TIMER_SLACK_NS), env);
        }
    }

    fn schedule(&self, at_ns: u64, kind: EventKind, env: &mut Environment) {
        env.events.schedule(at_ns, self.platform.nic.node, kind);
    }

    fn start(&mut self, env: &mut Environment) {
        if self.process.is_some() || self.faults.iter().any(|(_, action)| action.stops_process()) {
            return;
        }
        let (shared, node) = (env.shared, self.platform.nic.node);
        let (world, now) = (&shared.plan.world, self.platform.clock.read(env.now_ns));
        let city = &world.cities()[world.nodes()[node].city];
        let intake_address = |intake| {
            let port = if intake == node {
                self.platform.nic.port
            } else {
                env.intake_port(intake, self.installed_ns)
            };
            address(intake, port)
        };
        let member =
            |(intake, &city): (usize, &usize)| (world.cities()[city].id.clone(), intake_address(intake));
        let founders = world.intakes().iter().enumerate().take(shared.plan.schedule.founders());
        let (roster, seeds) = match self.was_added {
            true => (Roster::unknown(node as u8), (0..world.intakes().len()).map(intake_address).collect()),
            false => (Roster::founding(founders.map(member)), Vec::new()),
        };
        let config = Config {
            address: address_on(shared.plan.machine(node), node, self.platform.nic.port),
            city: City { name: city.id.clone(), location: Some((city.lat as f32, city.lon as f32)) },
            intakes: roster.addresses(),
            roster,
            seeds,
            machine: shared.plan.machine(node) as u64,
            incarnation: env.random.u64(..),
            tuning: shared.plan.tuning.clone(),
            credentials: crate::keys::credentials(node, world.nodes()[node].role),
        };
        self.platform.paths = Paths::new(config.address, config.incarnation);
        self.platform.bulk_paths = self.platform.paths.for_bulk();
        self.bulk =
            Some(Box::new(BulkThread::new(ChunkWorker::new(&config).sharing_chunks(env.payloads.clone()))));
        self.process = match world.nodes()[node].role {
            Role::Edge => {
                let is_read = shared.plan.readers.servers.binary_search(&node).is_ok();
                let new = || Kept { cache: is_read.then(|| Cache::new(env.now_ns)), bookmark: None };
                let kept = self.kept.take().unwrap_or_else(new);
                let ended = self.incarnation.replace(config.incarnation);
                self.predecessors.insert(0, config.incarnation);
                let mut process = Process::server(config, now, kept, self.is_agent, &self.platform.host(env));
                if let Process::Server(server) = &mut process {
                    ended.into_iter().for_each(|ended| server.core.succeed(ended));
                    server.core.outlive(&self.predecessors[1..]);
                }
                Some(process)
            }
            Role::Intake => {
                let host = &mut self.platform.host(env);
                match IntakeProcess::open(config, now, &self.disk, host) {
                    Ok(process) => Some(Process::Intake(Box::new(process))),
                    // It stays down until the end of the disk's fault starts it again.
                    Err(larkspur_log::Error::Disk(_) | larkspur_log::Error::Full)
                        if self.has_fault(fails_disk) =>
                    {
                        None
                    }
                    Err(error) => panic!("{} cannot open its log: {error}", world.nodes()[node].name),
                }
            }
        };
        self.follow_lies(env);
        self.wake_at(env.now_ns, env);
    }

    fn follow_lies(&mut self, env: &mut Environment) {
        let liar = self.has_fault(|action| action == NodeFault::Lie).then(|| {
            let intakes = 0..env.shared.plan.world.intakes().len();
            let intakes = Vec::from_iter(intakes.map(|it| address(it, env.intake_port(it, env.now_ns))));
            Liar::new(&intakes, env.random.u64(..))
        });
        if let Some(process) = &mut self.process {
            process.set_liar(liar);
        }
    }

    fn stop(&mut self, graceful: bool, env: &mut Environment) {
        let Some(process) = self.process.take() else { return };
        let now = self.platform.clock.read(env.now_ns);
        self.exited.push(process.status(now));
        let host = &mut self.platform.host(env);
        self.kept = process.stop(graceful && !self.is_paused, host);
        self.platform.process_number += 1;
        (self.due_ns, self.timer_ns) = (u64::MAX, u64::MAX);
        (self.bulk, self.bulk_due_ns, self.bulk_timer_ns) = (None, u64::MAX, u64::MAX);
        self.backlog.take_all().into_iter().for_each(|input| self.refuse(input, env));
    }

    /// At the end of a run, so that the reads still open are on record.
    pub fn switch_off(&mut self, env: &mut Environment) {
        self.stop(false, env);
    }

    fn shut_down(&mut self, action: NodeFault, env: &mut Environment) {
        self.is_leaving = false;
        self.stop(action == NodeFault::Leave, env);
        self.incarnation.take_if(|_| action.reboots());
        // A gate that is kept has a time of its own, which goes on.
        if !(self.is_agent && action.spares_cache()) {
            self.kept = None;
            if action.reboots() {
                self.platform.clock.reboot(env.now_ns, &mut env.random);
            }
        }
    }

    fn begin_fault(&mut self, fault: u32, action: NodeFault, env: &mut Environment) {
        let now = self.platform.clock.read(env.now_ns);
        self.is_leaving = action == NodeFault::Leave
            && !self.is_paused
            && self.process.as_mut().is_some_and(|process| !process.hand_over(now))
            || self.is_leaving && !action.stops_process();
        if action.stops_process() && !self.is_leaving {
            self.shut_down(action, env);
        }
        if action == NodeFault::Replace {
            self.platform.nic.port = self.platform.nic.port.wrapping_add(1);
            self.installed_ns = env.now_ns;
        }
        self.disk.apply_fault(fault, action, &mut env.random);
        self.faults.push((fault, action));
        self.follow_faults(env);
    }

    fn end_fault(&mut self, fault: u32, action: NodeFault, env: &mut Environment) {
        self.faults.retain(|&(number, _)| number != fault);
        if action == NodeFault::Leave && self.is_leaving {
            self.shut_down(action, env);
        }
        if action == NodeFault::Remove {
            self.shut_down(action, env);
            self.disk.apply_fault(fault, NodeFault::Wipe, &mut env.random);
            (self.was_added, self.installed_ns) = (true, env.now_ns);
        }
        let has_disk = self.platform.nic.node < env.shared.plan.world.intakes().len();
        if action == NodeFault::SyncFailure && has_disk {
            self.stop(true, env);
        }
        self.follow_faults(env);
        self.start(env);
    }

    fn follow_faults(&mut self, env: &mut Environment) {
        self.follow_lies(env);
        let actions = self.faults.iter().map(|&(_, action)| action);
        self.disk.set_health(actions.clone());
        let mbit_s = |action| if let NodeFault::SlowCpu { mbit_s } = action { Some(mbit_s) } else { None };
        self.platform.nic.inward_mbit_s = actions.clone().filter_map(mbit_s).fold(LINK_MBIT_S, f64::min);
        let step_ms = |action| if let NodeFault::ClockStep { ms } = action { ms } else { 0.0 };
        self.platform.clock.set_wall_step(actions.clone().map(step_ms).sum());
        let share = |action| {
            let NodeFault::Stalls(stalls) = action else { return None };
            Share::of(self.platform.nic.node, stalls, &env.shared.plan.world)
        };
        self.platform.nic.share =
            actions.clone().filter_map(share).min_by(|a, b| a.cores.total_cmp(&b.cores));
        self.platform.cpu.slowdown = self.platform.nic.share.map_or(1.0, Share::slowdown);
        self.platform.bulk_cpu.slowdown = self.platform.cpu.slowdown;
        let ppm = |action| if let NodeFault::ClockRate { ppm } = action { Some(ppm) } else { None };
        let rate = actions.filter_map(ppm).map(clock_rate).reduce(|a, b| a * b);
        let is_stalled = self.follow_stalls(env);
        let pauses = is_stalled || self.has_fault(|action| action == NodeFault::Pause);
        let was_paused = std::mem::replace(&mut self.is_paused, pauses);
        if self.platform.clock.set_rate(env.now_ns, rate) {
            // The timers were set for the old rate.
            self.wake_at(env.now_ns + TIMER_SLACK_NS, env);
            self.wake_bulk_at(env.now_ns + TIMER_SLACK_NS, env);
        } else if was_paused && !pauses {
            self.wake_bulk_at(self.bulk_due_ns, env);
        }
        if was_paused && !pauses && self.has_fault(is_stalls) {
            self.wake_at(env.now_ns, env);
        } else if was_paused && !pauses {
            let mut inputs = self.backlog.take_all();
            // The worst order for a cache is reads first, and for a confirmation, old datagrams first.
            if env.random.bool() {
                inputs.sort_by_key(|input| !matches!(input, Input::Read(_) | Input::TryTokens { .. }));
            }
            self.run_turn(&mut inputs, env);
        }
    }

    /// Returns whether the machine is stalled now, and has it look again when that changes.
    fn follow_stalls(&mut self, env: &mut Environment) -> bool {
        if !self.has_fault(is_stalls) {
            return false;
        }
        let now_us = env.timebase.harness_us(env.now_ns);
        let freezes = env.shared.plan.schedule.freezes(self.platform.nic.node);
        let Some(freeze) = freezes.from(now_us).first() else { return false };
        let is_stalled = freeze.start <= now_us;
        let change_ns = env.timebase.true_ns(if is_stalled { freeze.end } else { freeze.start });
        if std::mem::replace(&mut self.stall_ns, change_ns) != change_ns {
            self.schedule(change_ns, EventKind::Stall, env);
        }
        is_stalled
    }

    fn has_fault(&self, matches: impl Fn(NodeFault) -> bool) -> bool {
        self.faults.iter().any(|&(_, action)| matches(action))
    }

    pub fn nic(&self) -> &Nic {
        &self.platform.nic
    }

    /// Of the protocol thread and the bulk thread.
    pub fn usage(&self) -> [Usage; 2] {
        [self.platform.cpu.usage, self.platform.bulk_cpu.usage]
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// The running process's events, with its own time.
    pub fn events(&self, now_ns: u64) -> Option<(&Events, Time)> {
        self.process.as_ref().map(|process| (process.events(), self.platform.clock.read(now_ns)))
    }

    pub fn status(&self, now_ns: u64) -> Option<NodeStatus> {
        self.process.as_ref().map(|process| process.status(self.platform.clock.read(now_ns)))
    }

    /// The intake that runs here and is not paused, with its own time.
    pub fn intake(&self, now_ns: u64) -> Option<(&IntakeProcess, Time)> {
        match (&self.process, self.is_paused) {
            (Some(Process::Intake(process)), false) => Some((process, self.platform.clock.read(now_ns))),
            _ => None,
        }
    }
}

/// Returns when the turn begins, which on a shared machine is when a core is free.
fn begin_turn(thread: Thread, host: &mut Host) -> u64 {
    let free_ns = host.nic.share.map_or(0, |share| host.env.cores.next_free_ns(share, thread));
    let began_ns = free_ns.max(host.env.now_ns);
    if host.env.now_ns > host.cpu.busy_until_ns {
        host.cpu.busy_since_ns = host.env.now_ns;
    }
    if let Some(hops) = &mut host.env.hops {
        let times_ns = [host.cpu.busy_since_ns, host.env.now_ns, began_ns];
        let [busy_since_us, woke_us, began_us] = times_ns.map(|ns| host.env.timebase.harness_us(ns));
        let (transit, turn) = (
            Transit { sender: host.nic.node as u32, ..Transit::default() },
            Turn { busy_since_us, woke_us, began_us },
        );
        hops.carrier = Carrier { transit, turn, came_us: woke_us, ..Carrier::default() };
    }
    host.cpu.begin_turn(began_ns);
    began_ns
}

fn end_turn(thread: Thread, began_ns: u64, host: &mut Host) {
    host.charge_counts();
    if let Some(share) = host.nic.share {
        host.env.cores.take(share, thread, began_ns..host.cpu.busy_until_ns);
        host.env.cores.forward(share, host.env.now_ns, std::mem::take(&mut host.nic.forwarding_ns));
    }
}

fn is_stalls(action: NodeFault) -> bool {
    matches!(action, NodeFault::Stalls(_))
}

fn fails_disk(action: NodeFault) -> bool {
    matches!(action, NodeFault::DiskFull | NodeFault::SyncFailure)
}
