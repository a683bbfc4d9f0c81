//! What runs on the bulk thread: the chunk worker and the calls.

use std::sync::Arc;
use std::sync::mpsc;

use bytes::Bytes;
use larkspur_protocol::{Brief, ChunkWorker, Dates, FrameRef, Note, SpoolJob};
use larkspur_runtime::{BulkMachine, BulkThread, Clock, SocketOutbox};
use larkspur_types::Time;
use parking_lot::Mutex;

use crate::calls::Calls;
use crate::stopwatch::ClockReader;

/// An edge's part in the chunk worker's work. An intake has none.
pub trait ChunkHost: Send {
    /// As [`larkspur_protocol::ServerHost::apply_all`].
    fn apply(&mut self, frames: &[FrameRef<'_>], dates: Dates);

    fn use_spool(&mut self, job: SpoolJob);
}

enum Input {
    Brief(Brief),
    SpoolRead { offset: u64, bytes: Bytes },
}

/// How other threads reach the chunk worker. Neither queue has a lock, which the worker might hold while it is not running.
#[derive(Clone)]
pub struct Bulk {
    pub(crate) thread: BulkThread,
    inputs: mpsc::Sender<Input>,
    /// Only the protocol thread takes this lock.
    notes: Arc<Mutex<mpsc::Receiver<Note>>>,
}

impl Bulk {
    /// For the start of the role's poll.
    pub fn take_notes(&self) -> Vec<Note> {
        self.notes.lock().try_iter().collect()
    }

    /// For its end.
    pub fn brief(&self, take: impl FnMut() -> Option<Brief>) {
        for brief in std::iter::from_fn(take) {
            self.send(Input::Brief(brief));
        }
    }

    /// Ends a [`SpoolJob::Read`].
    pub fn end_spool_read(&self, offset: u64, bytes: Bytes) {
        self.send(Input::SpoolRead { offset, bytes });
    }

    fn send(&self, input: Input) {
        // It fails only once the thread has stopped.
        _ = self.inputs.send(input);
        self.thread.wake();
    }
}

pub(crate) struct BulkWork {
    worker: ChunkWorker,
    calls: Calls,
    reader: ClockReader,
    clock: Clock,
    inputs: mpsc::Receiver<Input>,
    notes: mpsc::Sender<Note>,
    pub host: Option<Box<dyn ChunkHost>>,
    pub wake_protocol: Box<dyn Fn() + Send>,
}

impl BulkWork {
    pub fn new(
        worker: ChunkWorker,
        calls: Calls,
        reader: ClockReader,
        clock: Clock,
        thread: BulkThread,
    ) -> (Self, Bulk) {
        let ((input_sender, inputs), (notes, note_receiver)) = (mpsc::channel(), mpsc::channel());
        let bulk = Bulk { thread, inputs: input_sender, notes: Arc::new(Mutex::new(note_receiver)) };
        (
            Self { worker, calls, reader, clock, inputs, notes, host: None, wake_protocol: Box::new(|| ()) },
            bulk,
        )
    }

    fn deliver(&mut self) {
        if self.worker.has_chunks() {
            self.worker.deliver(self.clock.now(), |frames, dates| {
                let host = self.host.as_mut();
                host.expect("a node that has its worker apply frames has a host for it").apply(frames, dates);
            });
        }
    }
}

impl BulkMachine for BulkWork {
    fn handle_message(&mut self, came: Time, message: &[u8], outbox: &mut SocketOutbox) {
        if Calls::is_call(message) {
            self.calls.take(self.clock.now() - came, message);
        } else if ClockReader::takes(message) {
            self.reader.take(came, self.clock.now(), message, outbox);
            outbox.flush();
        } else {
            self.worker.handle_message(came, message, outbox);
            // A chunk that has just been checked is still in the processor's cache.
            self.deliver();
        }
    }

    fn poll(&mut self, outbox: &mut SocketOutbox) -> Time {
        self.reader.poll(self.clock.now(), outbox);
        for input in self.inputs.try_iter() {
            match input {
                Input::Brief(brief) => self.worker.handle_brief(self.clock.now(), brief),
                Input::SpoolRead { offset, bytes } => self.worker.handle_spool_read(offset, bytes),
            }
        }
        self.deliver();
        let Self { worker, host, clock, .. } = self;
        let now = clock.now();
        let flush = |outbox: &mut SocketOutbox| {
            outbox.flush();
            clock.now()
        };
        let due = worker.poll(now, outbox, flush).min(now + self.calls.send_due(outbox));
        while let Some((job, host)) = worker.take_spool_job().zip(host.as_mut()) {
            host.use_spool(job);
        }
        let mut is_urgent = false;
        while let Some(note) = worker.take_note() {
            is_urgent |= note.is_urgent();
            _ = self.notes.send(note);
        }
        if is_urgent {
            (self.wake_protocol)();
        }
        due
    }
}
