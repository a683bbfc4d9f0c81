//! What can happen to a machine, and a city's list of what is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use larkspur_protocol::Read;
use larkspur_purge::Purge;
use larkspur_world::NodeFault;

pub struct Event {
    pub at_ns: u64,
    pub node: u32,
    pub what: What,
}

pub enum What {
    /// A datagram reaches the queues at the receiving end.
    Arrival {
        port: u16,
        from_another_city: bool,
        message: Arc<[u8]>,
    },
    Timer,
    Boot,
    /// Comes from outside, for whichever process runs then.
    Input(Input),
    /// Ends something that the process with this number began, and is void if that one has died.
    Completion {
        life: u32,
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

/// What a process is handed. While it is paused, these wait.
pub enum Input {
    Message(Arc<[u8]>),
    /// By its place in the plan.
    Read(u32),
    OriginReply {
        fetch: u64,
    },
    Submit {
        ticket: u64,
        purges: Vec<Purge>,
    },
    Synced,
    DiskRead(Read),
}

/// Events in order of time. Ties break the same way in every run, because a city's events are always
/// added in the same order.
#[derive(Default)]
pub struct Agenda {
    /// The heap moves only times and slot numbers.
    order: BinaryHeap<Reverse<(u64, u32)>>,
    slots: Vec<Option<(u32, What)>>,
    free_slots: Vec<u32>,
}

impl Agenda {
    #[inline]
    pub fn add(&mut self, Event { at_ns, node, what }: Event) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some((node, what));
        self.order.push(Reverse((at_ns, slot)));
    }

    pub fn next_ns(&self) -> u64 {
        self.order.peek().map_or(u64::MAX, |&Reverse((at_ns, _))| at_ns)
    }

    #[inline]
    pub fn take_before(&mut self, end_ns: u64) -> Option<Event> {
        if self.next_ns() >= end_ns {
            return None;
        }
        let Reverse((at_ns, slot)) = self.order.pop()?;
        self.free_slots.push(slot);
        self.slots[slot as usize].take().map(|(node, what)| Event { at_ns, node, what })
    }
}
