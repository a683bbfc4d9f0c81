use std::time::Duration;

use larkspur_protocol::{Bookmark, ChunkWorker, Config, Intake, IntakeConfig, Server, ServerHost, is_bulk};
use larkspur_types::Time;

use super::clock::Clock;
use super::{Disk, Host};

pub(super) enum Process {
    Stopped,
    Intake(Box<Intake>),
    Server(Box<Server>),
}

/// A node with its clock and its disk. Changes to `config` and `intake_config` take effect at the next start.
pub struct Machine {
    pub config: Config,
    pub intake_config: Option<IntakeConfig>,
    /// Whether a server stands for the built-in one.
    pub uses_origins: bool,
    /// The earlier processes that its folder proves to have ended, newest first.
    pub predecessors: Vec<u64>,
    pub host: Host,
    /// While set, the process does nothing and its packets queue. Its clock runs on.
    pub is_paused: bool,
    /// How long each datagram lies in its socket.
    pub reads_after: Duration,
    socket: std::collections::VecDeque<(Time, Vec<u8>)>,
    /// Its worker runs on, but gets no new view.
    pub are_briefs_held: bool,
    pub(super) clock: Clock,
    pub(super) process: Process,
    worker: ChunkWorker,
    worker_due: Time,
    pub(super) inbox: Vec<Vec<u8>>,
    /// When the process asked to be polled, or zero after any input.
    pub(super) due: Time,
    /// How much of `host.told` the network has looked at.
    pub(super) reviewed: usize,
}

impl Machine {
    pub(super) fn new(
        config: Config,
        intake_config: Option<IntakeConfig>,
        clock: Clock,
        now: Duration,
    ) -> Self {
        Self {
            host: Host::new(Disk::empty(config.intakes.len()), now),
            worker: ChunkWorker::new(&config),
            worker_due: Time::NEVER,
            config,
            intake_config,
            uses_origins: true,
            predecessors: Vec::new(),
            is_paused: false,
            reads_after: Duration::ZERO,
            socket: Default::default(),
            are_briefs_held: false,
            clock,
            process: Process::Stopped,
            inbox: Vec::new(),
            due: Time::ZERO,
            reviewed: 0,
        }
    }

    /// What its clock shows.
    pub fn now(&self) -> Time {
        self.clock.read(self.host.now)
    }

    pub fn is_running(&self) -> bool {
        !matches!(self.process, Process::Stopped)
    }

    pub fn intake(&self) -> Option<&Intake> {
        match &self.process {
            Process::Intake(intake) => Some(intake),
            _ => None,
        }
    }

    pub fn server(&self) -> Option<&Server> {
        match &self.process {
            Process::Server(server) => Some(server),
            _ => None,
        }
    }

    /// Zero stops the clock.
    pub fn server_mut(&mut self) -> Option<&mut Server> {
        match &mut self.process {
            Process::Server(server) => Some(server),
            _ => None,
        }
    }

    pub fn set_clock_rate(&mut self, rate: f64) {
        self.clock.set_rate(self.host.now, rate);
    }

    /// Shows a server a sign that its machine has been frozen.
    pub fn lose_time(&mut self) {
        self.lose_at_most(None);
    }

    pub fn lose_at_most(&mut self, lost: Option<Duration>) {
        let now = self.now();
        let Process::Server(server) = &mut self.process else { panic!("it is no running edge") };
        server.handle_freeze(now, lost, &mut self.host);
    }

    pub fn jump_clock(&mut self, by: Duration) {
        self.clock.jump(by);
    }

    /// As a reboot does. Restart the process next.
    pub fn rewind_clock(&mut self, by: Duration) {
        self.clock.rewind(by);
    }

    pub(super) fn start(&mut self, incarnation: u64, bookmark: Option<Bookmark>) {
        self.config.incarnation = incarnation;
        self.predecessors.splice(..0, self.host.incarnations.drain(..));
        self.host = Host::new(
            Disk {
                unsynced: None,
                unsynced_table: None,
                unsynced_origin_leases: None,
                ..self.host.disk.clone()
            },
            self.host.now,
        );
        (self.is_paused, self.due, self.reviewed) = (false, Time::ZERO, 0);
        self.inbox.clear();
        self.socket.clear();
        let (config, now) = (self.config.clone(), self.now());
        (self.worker, self.worker_due) = (ChunkWorker::new(&config), Time::NEVER);
        self.process = match self.intake_config {
            Some(intake_config) => Process::Intake(Box::new(Intake::new(
                config,
                IntakeConfig {
                    wall_time: self.host.now + intake_config.wall_time,
                    has_fresh_keys: self.host.now.is_zero(),
                    ..intake_config
                },
                self.host.disk.open(self.host.now),
                self.host.disk.open_table(),
                now,
            ))),
            None => Process::Server(Box::new(Server::resume(config, now, bookmark))),
        };
        if let Process::Server(server) = &mut self.process {
            self.predecessors.truncate(32);
            server.outlive(&self.predecessors);
            self.predecessors.insert(0, incarnation);
        }
        if let Process::Server(server) = &mut self.process
            && self.uses_origins
        {
            server.use_origins();
        }
        if let Process::Intake(intake) = &mut self.process {
            intake.recall_origin_leases(self.host.disk.origin_leases.clone());
        }
    }

    pub(super) fn receive(&mut self, message: &[u8]) {
        self.read(self.now(), message);
    }

    fn read(&mut self, came: Time, message: &[u8]) {
        let now = self.now();
        if is_bulk(message) && self.is_running() {
            self.worker_due = Time::ZERO;
            return self.worker.handle_message(now, message, &mut self.host);
        }
        self.due = Time::ZERO;
        match &mut self.process {
            Process::Intake(intake) => intake.handle_message(now, came, message, &mut self.host),
            Process::Server(server) => server.handle_message(now, came, message, &mut self.host),
            Process::Stopped => {}
        }
    }

    /// Does what a driver would. It polls only after input or at the deadline, so a wrong deadline shows.
    pub(super) fn step(&mut self) {
        if self.is_paused {
            return;
        }
        let now = self.now();
        self.socket.extend(self.inbox.drain(..).map(|message| (now, message)));
        while let Some((came, message)) =
            self.socket.pop_front_if(|(came, _)| now - *came >= self.reads_after)
        {
            self.read(came, &message);
        }
        self.finish_disk_work();
        if let Some(snapshot) = self.host.table.install() {
            self.due = Time::ZERO;
            match &mut self.process {
                Process::Intake(intake) => intake.handle_table_installed(now, snapshot),
                Process::Server(server) => server.handle_table_installed(now, snapshot, &mut self.host),
                Process::Stopped => {}
            }
        }
        if self.due <= now {
            self.due = match &mut self.process {
                Process::Intake(intake) => intake.poll(now, &mut self.host),
                Process::Server(server) => server.poll(now, &mut self.host),
                Process::Stopped => Time::NEVER,
            };
            assert!(self.due >= now, "a deadline in the past would make the driver spin");
        }
        self.step_worker(now);
    }

    /// The node answers its notes in the next step.
    fn step_worker(&mut self, now: Time) {
        while let Some(brief) = match &mut self.process {
            Process::Intake(intake) => intake.take_brief(),
            Process::Server(_) if self.are_briefs_held => None,
            Process::Server(server) => server.take_brief(),
            Process::Stopped => return,
        } {
            self.worker.handle_brief(now, brief);
            self.worker_due = Time::ZERO;
        }
        if self.worker_due > now {
            return;
        }
        self.worker.deliver(now, |frames, dates| self.host.apply_all(frames, dates));
        self.worker_due = self.worker.poll(now, &mut self.host, |_| now);
        assert!(self.worker_due >= now, "a deadline in the past would make the driver spin");
        while let Some(job) = self.worker.take_spool_job() {
            self.host.use_spool(job);
        }
        while let Some(note) = self.worker.take_note() {
            self.due = Time::ZERO;
            match &mut self.process {
                Process::Intake(intake) => intake.handle_note(now, note),
                Process::Server(server) => server.handle_note(now, note, &mut self.host),
                Process::Stopped => {}
            }
        }
    }

    fn finish_disk_work(&mut self) {
        for offset in self.host.spool_reads.drain(..) {
            self.worker_due = Time::ZERO;
            let bytes = self.host.spool.as_ref().and_then(|spool| spool.get(&offset));
            self.worker.handle_spool_read(offset, bytes.cloned().unwrap_or_default());
        }
        let now = self.now();
        let (Process::Intake(intake), disk) = (&mut self.process, &mut self.host.disk) else { return };
        if let Some(batch) = disk.unsynced.take_if(|_| !disk.is_held) {
            self.due = Time::ZERO;
            if disk.is_broken {
                intake.handle_disk_failure();
            } else {
                disk.commit(self.host.now, batch);
                intake.handle_synced(now, &disk.marks.discarded);
                intake.handle_expiring(&disk.expiring);
            }
        }
        if let Some(batch) = disk.unsynced_table.take_if(|_| !disk.is_held) {
            self.due = Time::ZERO;
            if disk.is_broken {
                intake.handle_disk_failure();
            } else {
                disk.commit_table(&batch);
                intake.handle_table_synced(now);
            }
        }
        if let Some(stored) = disk.unsynced_origin_leases.take_if(|_| !disk.is_held && !disk.is_broken) {
            (disk.origin_leases, self.due) = (stored, Time::ZERO);
            intake.handle_origin_write(now);
        }
        if disk.unsynced_origin_leases.is_none() {
            disk.unsynced_origin_leases = intake.take_origin_write(now);
        }
        for read in self.host.reads.drain(..) {
            self.due = Time::ZERO;
            intake.handle_read(now, read, disk.read(read));
        }
    }
}
