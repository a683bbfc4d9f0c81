use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use super::chunk::Chunk;
use crate::timing::SOURCE_SILENT_AFTER;
use crate::wire::ChunkName;

const MOST_WAITERS: usize = 1 << 15;

struct Waiter {
    reader: SocketAddr,
    /// When it first and last ordered.
    since: Time,
    ordered: Time,
    /// As in its order.
    relays: Option<u8>,
}

/// The readers that wait for this node to get chunks.
#[derive(Default)]
pub(super) struct Waiters {
    all: BTreeMap<ChunkName, Vec<Waiter>>,
    /// Since it last expired any, so at least as many as there are.
    count: usize,
}

impl Waiters {
    /// One that finds no room is not told when the chunk comes, and learns of that from its next order.
    pub fn add(&mut self, now: Time, name: ChunkName, reader: SocketAddr, relays: Option<u8>) {
        let waiter = Waiter { reader, since: now, ordered: now, relays };
        if let Some(known) =
            self.all.get_mut(&name).and_then(|all| all.iter_mut().find(|it| it.reader == reader))
        {
            *known = Waiter { since: known.since, ..waiter };
        } else if self.count < MOST_WAITERS {
            self.all.entry(name).or_default().push(waiter);
            self.count += 1;
        }
    }

    pub fn waited(&self, now: Time, name: ChunkName, reader: SocketAddr) -> Duration {
        let waiter = self.all.get(&name).and_then(|all| all.iter().find(|it| it.reader == reader));
        waiter.map_or(Duration::ZERO, |waiter| now - waiter.since)
    }

    fn of_chunk(&self, name: ChunkName) -> impl Iterator<Item = &Waiter> {
        let last = ChunkName { position: name.whole().through, ..name };
        self.all.range(name.first()..=last).flat_map(|(_, waiters)| waiters)
    }

    /// Whether asking this node for the chunk would make a circle. One that waits only as a reader stops that once it
    /// is asked `to_relay`.
    pub fn includes(&self, name: ChunkName, node: SocketAddr, to_relay: bool) -> bool {
        self.of_chunk(name).any(|waiter| waiter.reader == node && (!to_relay || waiter.relays.is_some()))
    }

    pub fn awaits(&self, name: ChunkName) -> bool {
        self.of_chunk(name).next().is_some()
    }

    /// The names to fetch for others' sake, each with how many will then have relayed the order.
    pub fn to_relay(&self) -> impl Iterator<Item = (ChunkName, u8)> {
        let relays = |waiters: &[Waiter]| waiters.iter().filter_map(|waiter| waiter.relays).min();
        self.all.iter().filter_map(move |(&name, waiters)| Some((name, relays(waiters)? + 1)))
    }

    /// Those that waited for this chunk, each with the name by which it ordered.
    pub fn take(&mut self, chunk: &Chunk) -> impl Iterator<Item = (SocketAddr, ChunkName)> {
        let taken = self.all.extract_if(chunk.names(), |_, _| true);
        taken.flat_map(|(name, waiters)| waiters.into_iter().map(move |waiter| (waiter.reader, name)))
    }

    pub fn expire(&mut self, now: Time) {
        self.all.retain(|_, waiters| {
            waiters.retain(|waiter| now - waiter.ordered < 2 * SOURCE_SILENT_AFTER);
            !waiters.is_empty()
        });
        self.count = self.all.values().map(Vec::len).sum();
    }
}
