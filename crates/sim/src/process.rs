//! The production state machines, with simulated hosts in place of the daemons.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_lab::Micros;
use larkspur_log::{Log, Options};
use larkspur_protocol::{
    Batch, Config, Edge, EdgeHost, FrameRef, Intake, IntakeHost, Network, NodeStatus, PurgeId, Read, Refusal,
    Seat, Skip, StoredTable, TableBatch, TableHost, TableRefusal, TableUpdate,
};
use larkspur_purge::Time;

use crate::cache::Cache;
use crate::disk::{Disk, READ_NS};
use crate::event::Input;
use crate::surroundings::{Host, News};

pub enum Process {
    Edge(Box<EdgeProcess>),
    Intake(Box<IntakeProcess>),
}

pub struct EdgeProcess {
    core: Edge,
    server: Server,
}

/// What surrounds the protocol in an edge.
struct Server {
    /// Only where there are readers.
    cache: Option<Cache>,
    /// A new edge may skip ahead several times. The last time before it is confirmed is its start.
    skipped_us: Option<Micros>,
}

pub struct IntakeProcess {
    pub core: Intake,
    log: Log,
    /// The batch that awaits its sync, unless appending it failed.
    appended: Option<Batch>,
}

impl Process {
    pub fn edge(config: Config, now: Time, cache: Option<Cache>) -> Self {
        Self::Edge(Box::new(EdgeProcess {
            core: Edge::new(config, now),
            server: Server { cache, skipped_us: None },
        }))
    }

    pub fn intake(
        config: Config,
        now: Time,
        disk: &Disk,
        host: &mut Host,
    ) -> Result<Self, larkspur_log::Error> {
        let index = host.card.node as u8;
        let mut options = Options::new(index, config.intakes.len(), config.incarnation);
        if let Some(retention_us) = host.around.stage.plan.retention_us {
            options.retention = Duration::from_micros(retention_us as u64);
        }
        let (log, stored) = Log::open(disk.files.clone(), options, now)?;
        host.tell(News::Opened(stored.held.clone()));
        let core =
            Intake::new(config, Seat { index, trust_disks: false }, stored, StoredTable::default(), now);
        Ok(Self::Intake(Box::new(IntakeProcess { core, log, appended: None })))
    }

    #[inline]
    pub fn handle(&mut self, now: Time, input: Input, disk: &Disk, host: &mut Host) {
        match self {
            Self::Edge(edge) => edge.handle(now, input, host),
            Self::Intake(intake) => intake.handle(now, input, disk, host),
        }
    }

    #[inline]
    pub fn poll(&mut self, now: Time, disk: &Disk, host: &mut Host) -> Time {
        match self {
            Self::Edge(edge) => edge.core.poll(now, &mut CacheHost { host, server: &mut edge.server }),
            Self::Intake(intake) => intake.with_host(now, disk, host, |core, host| core.poll(now, host)),
        }
    }

    /// Ends the process. A graceful end says goodbye.
    pub fn stop(self, graceful: bool, host: &mut Host) {
        match self {
            Self::Edge(edge) => {
                edge.server
                    .cache
                    .iter()
                    .flat_map(Cache::open_reads)
                    .for_each(|read| host.around.end_read(read, None));
                if graceful {
                    edge.core.leave(host);
                }
            }
            Self::Intake(_) => {}
        }
    }

    pub fn status(&self, now: Time) -> NodeStatus {
        match self {
            Self::Edge(edge) => edge.core.status(now),
            Self::Intake(intake) => intake.core.status(now).node,
        }
    }
}

impl EdgeProcess {
    #[inline]
    fn handle(&mut self, now: Time, input: Input, host: &mut Host) {
        match (input, &mut self.server.cache) {
            (Input::Message(message), _) => {
                self.core.handle_message(now, &message, &mut CacheHost { host, server: &mut self.server });
            }
            (Input::Read(read), Some(cache)) => cache.read(now, read, host),
            (Input::OriginReply { fetch }, Some(cache)) => cache.handle_reply(now, fetch, host),
            _ => unreachable!("an edge has no disk or publishers, and only one with a cache has readers"),
        }
    }
}

impl IntakeProcess {
    fn handle(&mut self, now: Time, input: Input, disk: &Disk, host: &mut Host) {
        match input {
            Input::Message(message) => {
                self.with_host(now, disk, host, |core, host| core.handle_message(now, &message, host));
            }
            Input::Submit { ticket, purges } => {
                self.with_host(now, disk, host, |core, host| core.submit(now, ticket, &purges, host));
            }
            Input::Synced => {
                match self.appended.take().and_then(|batch| Some((batch, self.log.sync().ok()?))) {
                    Some((batch, discarded)) => {
                        host.tell(News::Synced(batch.frames));
                        self.core.handle_synced(now, &discarded);
                    }
                    None => self.core.handle_disk_failure(),
                }
            }
            Input::DiskRead(read) => self.core.handle_read(now, read, self.log.reader().read(read)),
            Input::Read(_) | Input::OriginReply { .. } => unreachable!("an intake has no cache"),
        }
    }

    fn with_host<T>(
        &mut self,
        now: Time,
        disk: &Disk,
        host: &mut Host,
        call: impl FnOnce(&mut Intake, &mut DiskHost) -> T,
    ) -> T {
        call(
            &mut self.core,
            &mut DiskHost { host, now, disk, log: &mut self.log, appended: &mut self.appended },
        )
    }
}

struct CacheHost<'a, 'host, 'stage> {
    host: &'a mut Host<'host, 'stage>,
    server: &'a mut Server,
}

impl Network for CacheHost<'_, '_, '_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.host.send(to, message);
    }
}

// Nothing proposes a table yet.
impl TableHost for CacheHost<'_, '_, '_> {
    fn install_table(&mut self, _: TableUpdate) {}
}

impl EdgeHost for CacheHost<'_, '_, '_> {
    #[inline]
    fn apply(&mut self, frame: FrameRef<'_>, issued_by: Time) {
        if let Some(cache) = &mut self.server.cache {
            cache.apply(&frame, issued_by, self.host);
        }
        self.host.around.applied(self.host.card.node, &frame);
    }

    fn invalidate_all(&mut self, cause: Skip) {
        if let Some(cache) = &mut self.server.cache {
            cache.invalidate_all(self.host);
        }
        if cause == Skip::FreshStart {
            self.server.skipped_us = Some(self.host.around.epoch.harness_us(self.host.around.now_ns));
        }
    }

    fn confirm(&mut self, as_of: Time) {
        if let Some(cache) = &mut self.server.cache {
            cache.confirm(as_of);
        }
        if let Some(skipped_us) = self.server.skipped_us.take() {
            self.host.around.meter.fresh_start(self.host.card.node, skipped_us);
        }
    }
}

struct DiskHost<'a, 'host, 'stage> {
    host: &'a mut Host<'host, 'stage>,
    now: Time,
    disk: &'a Disk,
    log: &'a mut Log,
    appended: &'a mut Option<Batch>,
}

impl Network for DiskHost<'_, '_, '_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.host.send(to, message);
    }
}

// Nothing proposes a table yet.
impl TableHost for DiskHost<'_, '_, '_> {
    fn install_table(&mut self, _: TableUpdate) {}
}

impl IntakeHost for DiskHost<'_, '_, '_> {
    fn write(&mut self, batch: Batch) {
        assert!(self.appended.is_none(), "the protocol began a batch before the last one was synced");
        let sync_ns = self.disk.sync_ns(&batch, &mut self.host.around.random);
        *self.appended = match self.log.append(self.now, &batch) {
            Ok(()) => Some(batch),
            Err(error @ larkspur_log::Error::BadBatch(_)) => panic!("{error}"),
            Err(_) => None,
        };
        self.host.complete(sync_ns, Input::Synced);
    }

    fn read(&mut self, read: Read) {
        let read_ns = self.host.around.random.u64(READ_NS);
        self.host.complete(read_ns, Input::DiskRead(read));
    }

    fn settle(&mut self, ticket: u64, outcome: Result<PurgeId, Refusal>) {
        self.host.tell(News::Settled { ticket, outcome });
    }

    fn write_table(&mut self, _: TableBatch) {}

    fn settle_table(&mut self, _: u64, _: Result<u64, TableRefusal>) {}

    fn confirm_table(&mut self, _: Time) {}
}
