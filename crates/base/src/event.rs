//! What happened at a node and why, for people to read. The protocol never acts on an event.

use std::collections::VecDeque;
use std::net::SocketAddr;

use larkspur_catch_up::CatchUpReport;
use larkspur_types::Time;
use larkspur_types::position::Position;
use serde::{Deserialize, Serialize};

use crate::network_id::NetworkId;

/// A reader that falls further behind than this is told how many it has missed.
const KEPT_EVENTS: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// `head` is this server's own address if it is now the head, and absent while it looks for one.
    HeadChanged {
        head: Option<SocketAddr>,
        cause: HeadCause,
    },
    /// The server has become one of its city's feeders, or has ceased to be.
    FeederChanged {
        is_feeder: bool,
    },
    /// A server that holds the key has asked this node to let it in, and has been told its head.
    EdgeJoined {
        #[serde(rename = "edge")]
        server: SocketAddr,
    },
    /// A feeder or an intake takes a stream from another first parent, or from none.
    RouteChanged {
        stream: u8,
        parent: Option<SocketAddr>,
        cause: RouteCause,
    },
    LinkChanged {
        /// Absent if it is too wide to measure.
        kbit_s: Option<u32>,
    },
    /// The server takes asks for leases to this intake from now on.
    IntakeChosen {
        index: u8,
    },
    /// The node is confirmed, for the first time or again.
    LeaseGained,
    LeaseLost,
    /// The server has given up its lease, because its clock seems to have stood still.
    TimeLost,
    CatchUpBegan,
    /// Every few seconds of a catch-up, and once more when no chunk is wanted.
    CatchUpWentOn(CatchUpReport),
    /// It is not complete if no source could be heard any longer.
    CatchUpEnded {
        took_ms: u64,
        is_complete: bool,
    },
    /// The server has emptied its cache, in place of reading what it missed.
    LastResort {
        cause: Skip,
    },
    /// The server has emptied its cache at its first word from the network, which came long after it started.
    StartedLate,
    EpochOpened {
        epoch: u32,
    },
    /// The node has joined this network. An intake that `has_drawn` it has begun it.
    NetworkEntered {
        network: NetworkId,
        has_drawn: bool,
    },
    /// The intake has gone on without the missing ones, and so every server drops every copy.
    Swept,
    IntakeStateChanged {
        state: IntakeState,
    },
    /// No log that this intake can reach has the frames. Servers that lack them must take the last resort.
    FramesGivenUp {
        stream: u8,
        through: Position,
    },
    /// `gained_ms` is the least that the peer's clock has gained on this node's. It is negative for a loss.
    ClocksDisagree {
        peer: SocketAddr,
        gained_ms: i64,
    },
    TableInstalled {
        version: u64,
    },
    /// An intake has been added, removed or moved, or has begun to vote.
    RosterChanged {
        version: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HeadCause {
    /// A node that this server asked to join has named the head.
    Joined,
    /// The last head stopped answering, and nobody ahead of this server in the line of succession does.
    HeadSilent,
    /// The last head stopped answering, and nobody has taken over.
    NoSuccessor,
    /// A node that this server asked is the head now, or follows another one.
    Redirected,
    /// This server was head, and has met a head of higher rank in its city.
    Outranked,
    /// This server was head, and lags, hears no other city, or is stopping.
    Unfit,
    /// The last head has stepped down in favour of this server.
    HandedOver,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RouteCause {
    /// There was no route before.
    Found,
    /// The last parent stopped answering, or is no longer a feeder.
    ParentGone,
    /// The last parent has no route that this city can use.
    Withdrawn,
    Faster,
}

/// A process's latest events, each with its time on that node's clock. Reading them changes nothing.
pub struct Events {
    incarnation: u64,
    emitted: u64,
    latest: VecDeque<(Time, Event)>,
}

/// How far one reader has come. It starts again by itself when it is given another process's events.
#[derive(Clone, Copy, Debug, Default)]
pub struct EventCursor {
    incarnation: u64,
    read: u64,
}

impl Events {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, emitted: 0, latest: VecDeque::new() }
    }

    pub fn emit(&mut self, now: Time, event: Event) {
        if self.latest.len() == KEPT_EVENTS {
            self.latest.pop_front();
        }
        self.latest.push_back((now, event));
        self.emitted += 1;
    }

    /// How many events were dropped before this reader saw them, and the rest that are new to it, oldest first.
    pub fn read(&self, cursor: &mut EventCursor) -> (u64, impl Iterator<Item = (Time, Event)> + use<'_>) {
        let read = if cursor.incarnation == self.incarnation { cursor.read } else { 0 };
        *cursor = EventCursor { incarnation: self.incarnation, read: self.emitted };
        let new = self.emitted.saturating_sub(read);
        let kept = new.min(self.latest.len() as u64);
        (new - kept, self.latest.range(self.latest.len() - kept as usize..).copied())
    }
}

/// Why a server empties its cache in place of reading the frames that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Skip {
    /// A new process needs no history.
    FreshStart,
    /// The last resort: the logs no longer reach back.
    PastRetention,
    /// The last resort: what this process or its bookmark holds is of a timeline that the intakes have forgotten.
    UnknownBookmark,
    /// The last resort: the intakes have begun again on empty disks.
    NewNetwork,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IntakeState {
    /// Too few intakes have answered for it to trust its disk.
    AwaitingPeers,
    /// Enough have answered, and it is copying what they hold.
    Copying,
    /// A node has had a change to the table that this intake's disk may have lost, and only missing intakes hold.
    LacksTable,
    /// Recovered, but out of touch with a majority.
    NoMajority,
    Accepting,
    /// Another live process has taken this intake's place.
    Replaced,
    /// A network that began later has taken the place of the one on its disk. It does nothing more.
    Outlived,
    /// It has been removed, or is yet to hear that it has been added.
    Unlisted,
    /// Until a restart, or if the disk is only full, until there is room.
    DiskFailed,
    /// Rival intakes have chosen other voters apart from these, and an operator has yet to say which are the network's.
    Contested,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(events: &Events, cursor: &mut EventCursor) -> (u64, Vec<u64>) {
        let (missed, new) = events.read(cursor);
        (missed, new.map(|(at, _)| at.as_nanos()).collect())
    }

    #[test]
    fn a_reader_sees_each_event_once_or_is_told_that_it_missed_it() {
        let (mut events, mut cursor) = (Events::new(1), EventCursor::default());
        (0..2).for_each(|at| events.emit(Time::from_nanos(at), Event::LeaseLost));
        assert_eq!(read(&events, &mut cursor), (0, vec![0, 1]));
        assert_eq!(read(&events, &mut cursor), (0, vec![]));
        (2..1000).for_each(|at| events.emit(Time::from_nanos(at), Event::LeaseLost));
        assert_eq!(read(&events, &mut cursor), (870, (872..1000).collect()));

        let mut restarted = Events::new(2);
        restarted.emit(Time::ZERO, Event::LeaseGained);
        assert_eq!(read(&restarted, &mut cursor), (0, vec![0]));
    }
}
