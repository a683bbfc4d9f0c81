//! A process's bulk thread, which runs its chunk worker. It has a core of its own, unless its machine's are shared.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_protocol::{Brief, ChunkWorker, Network, SpoolJob, TAG_BYTES};
use larkspur_runtime::WANTED_BUFFER_BYTES;
use larkspur_types::Time;
use larkspur_types::work::Work;
use rustc_hash::FxHashMap;

use crate::disk::{Disk, READ_NS};
use crate::environment::Host;
use crate::event::Input;
use crate::hops::Via;
use crate::network::Transit;
use crate::process::Process;

/// About as many datagrams as the real thread finds in one batch of trains.
const TURN_DATAGRAMS: usize = 256;

pub struct BulkThread {
    worker: ChunkWorker,
    /// Each with when it came.
    datagrams: VecDeque<(Time, Arc<[u8]>)>,
    socket_bytes: usize,
    /// Chunks by their offsets.
    spool: FxHashMap<u64, Bytes>,
}

impl BulkThread {
    pub fn new(worker: ChunkWorker) -> Self {
        Self { worker, datagrams: VecDeque::new(), socket_bytes: 0, spool: FxHashMap::default() }
    }

    /// Returns false if the socket has no room.
    pub fn push(&mut self, now: Time, datagram: Arc<[u8]>) -> bool {
        let bytes = self.socket_bytes + datagram.len() + TAG_BYTES;
        if bytes <= WANTED_BUFFER_BYTES {
            self.socket_bytes = bytes;
            self.datagrams.push_back((now, datagram));
        }
        bytes <= WANTED_BUFFER_BYTES
    }

    pub fn brief(&mut self, now: Time, brief: Brief) {
        self.worker.handle_brief(now, brief);
    }

    pub fn end_spool_read(&mut self, offset: u64, bytes: Bytes) {
        self.worker.handle_spool_read(offset, bytes);
    }

    /// Returns when the next turn is due.
    pub fn run_turn(&mut self, process: &mut Process, disk: &Disk, host: &mut Host) -> Time {
        Work::ReceiveCall.count(1);
        for (came, datagram) in self.datagrams.drain(..TURN_DATAGRAMS.min(self.datagrams.len())) {
            self.socket_bytes -= datagram.len() + TAG_BYTES;
            if let Some(Input::Message(message, ..)) =
                host.receive(came, Input::Message(datagram, Transit::default(), host.env.now_ns))
            {
                self.worker.handle_message(came, &message, &mut Outlet { process, host });
            }
        }
        host.env.hops.iter_mut().for_each(|hops| hops.carrier.via = Via::Chunk);
        self.worker.deliver(host.now(), |frames, dates| process.apply_late(frames, dates, host));
        let now = host.clock.read(host.charge_counts());
        let read_clock = |it: &mut Outlet| it.host.clock.read(it.host.charge_counts());
        let due = self.worker.poll(now, &mut Outlet { process, host }, read_clock);
        host.charge_counts();
        while let Some(job) = self.worker.take_spool_job() {
            self.use_spool(job, disk, host);
        }
        while let Some(note) = self.worker.take_note() {
            host.complete(host.cpu.busy_until_ns - host.env.now_ns, Input::Note(Box::new(note)));
        }
        if self.datagrams.is_empty() { due } else { now }
    }

    fn use_spool(&mut self, job: SpoolJob, disk: &Disk, host: &mut Host) {
        match job {
            SpoolJob::Write { offset, bytes } => {
                self.spool.extend((!disk.is_full).then_some((offset, bytes)));
            }
            SpoolJob::Read { offset, .. } => {
                let bytes = self.spool.get(&offset).cloned().unwrap_or_default();
                let read_ns = host.env.random.u64(READ_NS);
                host.complete(read_ns, Input::SpoolRead { offset, bytes });
            }
            SpoolJob::Clear => self.spool = FxHashMap::default(),
        }
    }
}

struct Outlet<'a, 'host, 'run> {
    process: &'a mut Process,
    host: &'a mut Host<'host, 'run>,
}

impl Network for Outlet<'_, '_, '_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.process.send(to, message, self.host);
    }
}
