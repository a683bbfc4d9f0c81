//! What can happen to a machine, and a city's queue of events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_protocol::{Note, PurgeId, Read, TableBatch, TableUpdate};
use larkspur_scenario::{Micros, Owner};
use larkspur_types::Purge;
use larkspur_world::NodeFault;

use crate::network::{Passage, Transit};
use crate::operators::TableEdit;

pub struct Event {
    pub at_ns: u64,
    /// Decides between events at the same time.
    pub rank: u32,
    pub node: u32,
    pub kind: EventKind,
}

/// Ranks its events by their source and count, so that ties break the same way on any number of threads.
pub struct EventSource(u32);

impl EventSource {
    /// Enough for the most shards that a world can have, and a few more sources.
    const BITS: u32 = 14;
    pub const PUBLISHERS: Self = Self((1 << Self::BITS) - 1);
    pub const SCHEDULE: Self = Self((1 << Self::BITS) - 2);
    pub const READERS: Self = Self((1 << Self::BITS) - 3);

    pub fn shard(number: usize) -> Self {
        Self(number as u32)
    }

    #[inline]
    pub fn event(&mut self, at_ns: u64, node: usize, kind: EventKind) -> Event {
        self.0 = self.0.wrapping_add(1 << Self::BITS);
        Event { at_ns, rank: self.0, node: node as u32, kind }
    }
}

pub enum EventKind {
    /// A datagram reaches the queues at the receiving end.
    Arrival {
        port: u16,
        transit: Transit,
        message: Arc<[u8]>,
    },
    /// For the network of the shard that keeps a city's wide-area queues, and not for a machine.
    Passage(Box<Passage>),
    Timer,
    BulkTimer,
    Boot,
    /// A stall begins or ends.
    Stall,
    /// Comes from outside, for whichever process runs then.
    Input(Input),
    /// The end of an operation that this process began. It is dropped if the process has died.
    Completion {
        process_number: u32,
        input: Input,
    },
    FaultStart {
        fault: u32,
        action: NodeFault,
    },
    FaultEnd {
        fault: u32,
        action: NodeFault,
    },
    /// Takes the copy of the disk that this fault will roll back to.
    Backup {
        fault: u32,
    },
}

/// What a process is handed. While it is busy or paused, these wait.
pub enum Input {
    /// With how it came, and the true time at which it reached the machine.
    Message(Arc<[u8]>, Transit, u64),
    /// An index into the plan's reads.
    Read(u32),
    OriginReply {
        fetch: u64,
    },
    /// A read has waited long enough for others to gather.
    Gathered {
        read: u32,
    },
    /// A request reaches the intake's HTTP side, which ends with one of the next two.
    Submit(Box<Submission>),
    Admitted(Box<Submission>),
    Reply {
        ticket: u64,
        /// `None` for a refusal.
        id: Option<PurgeId>,
    },
    Synced,
    DiskRead(Read),
    /// From the bulk thread.
    Note(Box<Note>),
    /// For the bulk thread.
    SpoolRead {
        offset: u64,
        bytes: Bytes,
    },
    Edit(TableEdit),
    /// An operator wants that intake to be in the roster, or not.
    ChangeRoster {
        intake: usize,
        is_wanted: bool,
    },
    WriteTable(Box<TableBatch>),
    TableSynced,
    /// The file of origin leases is replaced now.
    WriteOriginLeases(Box<larkspur_protocol::StoredOriginLeases>),
    Install(Box<TableUpdate>),
    /// Tries each token that the plan revokes.
    TryTokens {
        started_us: Micros,
    },
}

impl Input {
    /// Whether a real node handles it on an HTTP thread, without waiting for the protocol thread.
    pub fn is_for_http(&self) -> bool {
        use Input::*;
        matches!(
            self,
            Read(_) | OriginReply { .. } | Gathered { .. } | Submit(_) | Reply { .. } | TryTokens { .. }
        )
    }
}

pub struct Submission {
    pub ticket: u64,
    pub purges: Vec<Purge>,
    pub sender: Owner,
    /// Whether it has URLs of a host in the table. Only that host's owner may purge them.
    pub claims_host: bool,
}

/// Events in order of time and rank.
pub struct EventQueue {
    /// The heap moves only times, ranks and slot numbers.
    order: BinaryHeap<Reverse<u128>>,
    slots: Vec<Option<(u32, EventKind)>>,
    free_slots: Vec<u32>,
    pub source: EventSource,
}

impl EventQueue {
    pub fn new(source: EventSource) -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), source }
    }

    /// Adds an event of the city's own.
    #[inline]
    pub fn schedule(&mut self, at_ns: u64, node: usize, kind: EventKind) {
        let event = self.source.event(at_ns, node, kind);
        self.add(event);
    }

    #[inline]
    pub fn add(&mut self, Event { at_ns, rank, node, kind }: Event) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some((node, kind));
        self.order.push(Reverse(u128::from(at_ns) << 64 | u128::from(rank) << 32 | u128::from(slot)));
    }

    pub fn next_ns(&self) -> u64 {
        self.order.peek().map_or(u64::MAX, |&Reverse(key)| (key >> 64) as u64)
    }

    #[inline]
    pub fn take_before(&mut self, end_ns: u64) -> Option<Event> {
        if self.next_ns() >= end_ns {
            return None;
        }
        let Reverse(key) = self.order.pop()?;
        let (at_ns, rank, slot) = ((key >> 64) as u64, (key >> 32) as u32, key as u32);
        self.free_slots.push(slot);
        self.slots[slot as usize].take().map(|(node, kind)| Event { at_ns, rank, node, kind })
    }
}
