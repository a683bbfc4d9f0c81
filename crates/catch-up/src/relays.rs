//! What a node fetches for readers that reach no log.
//!
//! Each ask counts the nodes that have passed it on. So nodes that relay for each other cannot keep it alive.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_types::Time;

use crate::chunk::ChunkName;
use crate::spans::PackedSpans;
use crate::timing::ASK_STANDS_FOR;

/// A member's feeder, and the longest route that the push allows.
const MOST_RELAYS: u8 = 7;
const MOST_ASKS: usize = 256;

/// The last ask of each reader, by how many had relayed it.
#[derive(Default)]
pub(crate) struct Relays(BTreeMap<(u8, SocketAddr), (Time, PackedSpans)>);

impl Relays {
    pub fn hear(&mut self, now: Time, from: SocketAddr, relays: u8, wanted: &PackedSpans) {
        if relays < MOST_RELAYS && (self.0.len() < MOST_ASKS || self.0.contains_key(&(relays, from))) {
            self.0.insert((relays, from), (now, wanted.clone()));
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, (asked, _)| now - *asked < ASK_STANDS_FOR);
    }

    /// At most so many of each ask's names, each with how many will have relayed it. Those with the fewest come first.
    pub fn names(&self, most: usize) -> impl Iterator<Item = (ChunkName, u8)> {
        self.0.iter().flat_map(move |(&(relays, _), (_, wanted))| {
            let names = wanted.spans().flat_map(|(stream, span)| ChunkName::each_in(stream, span));
            names.take(most).map(move |name| (name, relays + 1))
        })
    }
}
