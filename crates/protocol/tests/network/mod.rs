//! A scripted network of real intakes and servers, in virtual time. A script is straight-line code:
//!
//! ```ignore
//! let mut net = Net::new(3); // The intakes are nodes 0, 1 and 2.
//! let [head, member] = net.add_city("north");
//! net.isolate(&[member]);
//! let purge = net.acknowledged_purge(0);
//! net.run_until(secs(11), |net| net.is_done(purge));
//! ```
//!
//! Every step checks the promises: no purge is dated early, no confirmation or receipt is false, and no server
//! serves past the staleness bound. The same script always gives the same run.

// Several test programs and the fuzzer share this module, and each uses a part.
#![allow(dead_code, unused_imports)]

mod clock;
mod disk;
mod host;
mod links;
mod machine;
mod promises;
mod table;

use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use larkspur_protocol::{
    City, Config, IntakeConfig, IntakeState, IntakeStatus, NodeStatus, Role, Roster, Tuning,
};
use larkspur_types::{Purge, Time};

use clock::Clock;
pub use disk::Disk;
pub use host::{Host, Told};
use links::Links;
pub use links::{Fate, Packet, address, edge_keys, intake_keys, kind};
pub use machine::Machine;
use machine::Process;
use promises::Promises;
pub use promises::Ticket;
pub use table::Table;
use table::TablePromises;

pub type NodeId = usize;

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct Net {
    /// How far true time moves at once. A delivery or a sync takes at least one step.
    pub step: Duration,
    /// For nodes added from now on.
    pub tuning: Tuning,
    /// Clear it only where nodes are lied to.
    pub checks_promises: bool,
    /// Servers to which the promises do not apply, such as one whose own clock has stopped.
    pub excused: Vec<NodeId>,
    now: Duration,
    intakes: usize,
    machines: Vec<Machine>,
    links: Links,
    promises: Promises,
    table_promises: TablePromises,
    starts: u64,
    next_ticket: Ticket,
}

impl Net {
    /// So many intakes, which all accept purges.
    pub fn new(intakes: usize) -> Self {
        let mut net = Self::starting(intakes, Tuning::default());
        net.settle();
        net
    }

    /// So many intakes, which have only just started.
    pub fn starting(intakes: usize, tuning: Tuning) -> Self {
        let mut net = Self {
            step: ms(1),
            tuning,
            checks_promises: true,
            excused: Vec::new(),
            now: Duration::ZERO,
            intakes,
            machines: Vec::new(),
            links: Links::default(),
            promises: Promises::default(),
            table_promises: TablePromises::default(),
            starts: 0,
            next_ticket: 0,
        };
        for index in 0..intakes {
            net.add_intake(index);
        }
        net
    }

    /// Starts a machine with an empty disk that claims this index.
    pub fn add_intake(&mut self, index: usize) -> NodeId {
        self.add(&format!("intake-{index}"), Some(IntakeConfig::new(index as u8)))
    }

    /// Starts a machine that knows only the index which it has been given, and one node to join through.
    pub fn add_newcomer(&mut self, index: u8, city: &str, seed: NodeId) -> NodeId {
        let node = self.add(city, None);
        let Machine { config, intake_config, host, .. } = &mut self[node];
        *intake_config = Some(IntakeConfig::new(index));
        config.credentials = larkspur_protocol::Credentials::Intake(links::intake_keys());
        (config.roster, config.seeds) = (Roster::unknown(index), vec![address(seed)]);
        (config.intakes, host.disk) = (config.roster.addresses(), Disk::empty(usize::from(index) + 1));
        self.restart(node);
        node
    }

    /// Starts a server. No time passes.
    pub fn add_server(&mut self, city: &str) -> NodeId {
        self.add(city, None)
    }

    /// Starts servers one by one, until each is confirmed. The first of a new city is its head, and the
    /// second is its other feeder.
    #[track_caller]
    pub fn add_city<const SERVERS: usize>(&mut self, city: &str) -> [NodeId; SERVERS] {
        let servers = std::array::from_fn(|_| {
            let server = self.add_server(city);
            self.run_until(secs(5), |net| net.is_serving(server));
            server
        });
        // For everyone to learn the routes and the line of succession.
        self.run(ms(500));
        servers
    }

    fn add(&mut self, city: &str, intake_config: Option<IntakeConfig>) -> NodeId {
        let node = self.machines.len();
        let roster =
            Roster::founding((0..self.intakes).map(|index| (format!("intake-{index}"), address(index))));
        let config = Config {
            address: address(node),
            city: City { name: city.into(), location: None },
            intakes: roster.addresses(),
            roster,
            seeds: Vec::new(),
            machine: node as u64,
            incarnation: 0,
            tuning: self.tuning.clone(),
            credentials: match intake_config {
                Some(_) => larkspur_protocol::Credentials::Intake(links::intake_keys()),
                None => larkspur_protocol::Credentials::Server(links::edge_keys(node)),
            },
        };
        // No two clocks agree, and some are ahead of their neighbours' while others are behind.
        let clock = Clock::new(Time::ZERO + secs(100 + (node as u64 * 3700) % 10_007), self.now);
        self.machines.push(Machine::new(config, intake_config, clock, self.now));
        self.restart(node);
        node
    }

    /// Reboots, and starts a new process on what the disk has synced. A running one is killed first.
    pub fn restart(&mut self, node: NodeId) {
        self.crash(node);
        self.starts += 1;
        self.machines[node].start(1000 + self.starts, None);
    }

    /// The same for an intake on the same boot, which keeps the record of its votes.
    pub fn restart_process(&mut self, intake: NodeId) {
        let votes = self[intake].host.votes.take();
        self.restart(intake);
        if let Some(record) = votes.clone() {
            self.with_intake(intake, |intake, _, _| intake.recall_votes(record));
        }
        self[intake].host.votes = votes;
    }

    /// Replaces a server's process, and keeps its cache. So it still owes every purge that it has not applied.
    pub fn resume(&mut self, server: NodeId, bookmark: Option<larkspur_protocol::Bookmark>) {
        self.starts += 1;
        self.machines[server].start(1000 + self.starts, bookmark);
    }

    /// The intakes are about to begin again, and may give out the same positions and versions. Servers still owe purges.
    pub fn forget_network(&mut self) {
        self.promises.ids.clear();
        self.table_promises = TablePromises::default();
    }

    pub fn crash(&mut self, node: NodeId) {
        self[node].process = Process::Stopped;
        self.promises.forget(node);
    }

    /// Begins a server's planned stop. No time passes.
    pub fn hand_over(&mut self, node: NodeId) {
        let now = self[node].now();
        let Process::Server(server) = &mut self[node].process else {
            panic!("node {node} is no running edge")
        };
        server.hand_over(now);
    }

    pub fn has_handed_over(&self, node: NodeId) -> bool {
        self[node].server().is_some_and(|server| server.has_handed_over(self[node].now()))
    }

    /// Runs until an intake has handed over, and stops it with a goodbye.
    pub fn stop_intake(&mut self, node: NodeId) -> Option<larkspur_protocol::Succession> {
        while !self.with_intake(node, |intake, now, _| intake.hand_over(now)) {
            self.advance();
        }
        let (now, machine) = (self[node].now(), &mut self[node]);
        let Process::Intake(intake) = std::mem::replace(&mut machine.process, Process::Stopped) else {
            panic!("node {node} is no running intake");
        };
        let succession = intake.leave(now, &mut machine.host);
        self.flush(node);
        succession
    }

    /// Stops a server at once, with a goodbye.
    pub fn leave(&mut self, node: NodeId) {
        let machine = &mut self[node];
        let Process::Server(server) = std::mem::replace(&mut machine.process, Process::Stopped) else {
            panic!("node {node} is no running edge");
        };
        server.leave(&mut machine.host);
        self.crash(node);
        self.flush(node);
    }

    /// The true time.
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn ids(&self) -> Range<NodeId> {
        0..self.machines.len()
    }

    /// Moves on by one step.
    pub fn advance(&mut self) {
        self.now += self.step;
        self.machines.iter_mut().for_each(|machine| machine.host.now = self.now);
        while let Some(packets) = self.links.take_due(self.now) {
            packets.into_iter().for_each(|packet| self.machines[packet.to].inbox.push(packet.bytes));
        }
        for node in self.ids() {
            self[node].step();
            self.flush(node);
        }
        if self.checks_promises {
            self.check_serving_servers();
            self.check_table_done();
        }
    }

    fn flush(&mut self, from: NodeId) {
        self.review(from);
        self.review_table(from);
        let nodes = self.ids();
        for (to, bytes) in self.machines[from].host.outgoing.drain(..) {
            if let Some(to) = nodes.clone().find(|&node| address(node) == to) {
                self.links.send(Packet { from, to, sent: self.now, bytes });
            }
        }
    }

    pub fn run(&mut self, duration: Duration) {
        self.time_until(duration, |_| false);
    }

    /// Runs until the condition holds, and returns how long that took unless it was over the limit.
    pub fn time_until(&mut self, limit: Duration, mut is_met: impl FnMut(&Self) -> bool) -> Option<Duration> {
        let began = self.now;
        while !is_met(self) {
            if self.now - began >= limit {
                return None;
            }
            self.advance();
        }
        Some(self.now - began)
    }

    /// Fails unless the condition holds within the limit.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, is_met: impl FnMut(&Self) -> bool) -> Duration {
        self.time_until(limit, is_met).expect("the condition is met in time")
    }

    /// Fails unless the condition holds all along.
    #[track_caller]
    pub fn run_while(&mut self, duration: Duration, mut holds: impl FnMut(&Self) -> bool) {
        assert_eq!(self.time_until(duration, |net| !holds(net)), None, "the condition ended early");
    }

    /// Runs until every running intake accepts purges and every running server serves.
    #[track_caller]
    pub fn settle(&mut self) {
        let is_ready = |net: &Self, node: NodeId| match net[node].process {
            Process::Intake(_) => net.state(node) == IntakeState::Accepting,
            Process::Server(_) => net.is_serving(node),
            Process::Stopped => true,
        };
        self.run_until(secs(10), |net| net.ids().all(|node| is_ready(net, node)));
    }

    /// Hands a message to a node at once.
    pub fn inject(&mut self, to: NodeId, message: &[u8]) {
        self[to].receive(message);
        self.flush(to);
    }

    /// Calls a running intake directly.
    #[track_caller]
    pub fn with_intake<T>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(&mut larkspur_protocol::Intake, Time, &mut Host) -> T,
    ) -> T {
        let machine = &mut self.machines[node];
        let now = machine.now();
        let Process::Intake(intake) = &mut machine.process else {
            panic!("node {node} is no running intake")
        };
        let result = call(intake, now, &mut machine.host);
        machine.due = Time::ZERO;
        self.flush(node);
        result
    }

    /// Submits a request of so many purges, each unlike any other. No time passes.
    #[track_caller]
    pub fn submit(&mut self, intake: NodeId, purges: usize) -> Ticket {
        let (ticket, count) = (self.next_ticket, purges as u64);
        self.next_ticket += count.max(1);
        for (server, machine) in
            self.machines.iter().enumerate().filter(|(_, machine)| machine.server().is_some())
        {
            self.promises.owe(server, machine.now(), ticket, count);
        }
        let purges: Vec<_> =
            (ticket..ticket + count).map(|number| Purge::from_bytes(number.to_le_bytes())).collect();
        self.with_intake(intake, |intake, now, host| intake.submit(now, ticket, &purges, host));
        ticket
    }

    /// Submits one purge, and runs until it is acknowledged.
    #[track_caller]
    pub fn acknowledged_purge(&mut self, intake: NodeId) -> Ticket {
        let ticket = self.submit(intake, 1);
        self.run_until(secs(3), |net| net.outcome(ticket).is_some());
        assert!(matches!(self.outcome(ticket), Some(Ok(_))), "{:?}", self.outcome(ticket));
        ticket
    }

    /// Submits one purge at each interval, and returns their tickets.
    pub fn run_with_purges(&mut self, duration: Duration, intake: NodeId, interval: Duration) -> Vec<Ticket> {
        let submit = |_| {
            let ticket = self.submit(intake, 1);
            self.run(interval);
            ticket
        };
        (0..duration.as_nanos() / interval.as_nanos()).map(submit).collect()
    }

    #[track_caller]
    pub fn intake_status(&self, node: NodeId) -> IntakeStatus {
        self[node].intake().expect("a running intake").status(self[node].now())
    }

    #[track_caller]
    pub fn state(&self, intake: NodeId) -> IntakeState {
        self.intake_status(intake).state
    }

    #[track_caller]
    pub fn status(&self, node: NodeId) -> NodeStatus {
        match self[node].server() {
            Some(server) => server.status(self[node].now()),
            None => self.intake_status(node).node,
        }
    }

    pub fn is_head(&self, node: NodeId) -> bool {
        self[node].is_running() && self.status(node).head == Some(address(node))
    }
}

impl Index<NodeId> for Net {
    type Output = Machine;

    fn index(&self, node: NodeId) -> &Machine {
        &self.machines[node]
    }
}

impl IndexMut<NodeId> for Net {
    fn index_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node]
    }
}
