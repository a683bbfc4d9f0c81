//! Carries messages over paths that drop large packets in silence. It lies between the protocol and the seal.
//!
//! A small message passes through untouched. A large one goes whole only to a peer that has lately answered a
//! probe of full size, and otherwise in fragments that any path carries.

mod fragments;
mod probing;

use std::borrow::Cow;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_protocol::{BULK_MARKS, MAX_DATAGRAM_BYTES, TAG_BYTES};
use larkspur_types::Time;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub use fragments::MAX_MESSAGE_BYTES;
use fragments::{Fragment, Reassembly};
use probing::{Path, RECHECK, Size};

const FULL_BYTES: usize = MAX_DATAGRAM_BYTES - TAG_BYTES;
/// What fits a packet of 576 bytes, under the headers of either version of IP.
const SMALL_BYTES: usize = 576 - 48 - TAG_BYTES;
/// Begins each datagram of this layer. The protocol's own messages begin with their version.
const MARK: u8 = 0xff;
/// More than a head's members and all other cities together. Further peers are always sent fragments.
const MAX_PATHS: usize = 16_384;
const FORGET_AFTER: Duration = Duration::from_secs(600);
/// Readers leave a source and come back with a whole window of requests, which would be answered in four times the
/// datagrams. If the path has shrunk meanwhile, they ask again for what is lost.
const BULK_TRUSTED_FOR: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
enum PathPacket {
    /// Padding follows.
    Probe {
        from: SocketAddr,
        probe: MtuProbe,
    },
    Echo(MtuProbe),
    /// The fragment's bytes follow.
    Fragment(Fragment),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct MtuProbe {
    to: SocketAddr,
    size: Size,
    incarnation: u64,
    /// On the prober's clock.
    sent: Time,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PathCounters {
    /// Counted once for each receiver.
    pub messages_fragmented: u64,
    pub mtu_probes_sent: u64,
}

/// One process's paths to its peers. It has no timers: probes leave with large messages, and only then.
///
/// Each method takes a `wire`, which seals one datagram and sends it to each address.
pub struct Paths {
    address: SocketAddr,
    incarnation: u64,
    mark: u8,
    /// For how long an idle path keeps its size.
    trusted_for: Duration,
    paths: FxHashMap<SocketAddr, Path>,
    last_swept: Time,
    /// Starts at random, so that the fragments of different senders never mix.
    next_message: u64,
    reassembly: Reassembly,
    counters: PathCounters,
}

impl Paths {
    /// `incarnation` is a random number, drawn afresh for each process.
    pub fn new(address: SocketAddr, incarnation: u64) -> Self {
        Self {
            address,
            incarnation,
            mark: MARK,
            trusted_for: RECHECK,
            paths: FxHashMap::default(),
            last_swept: Time::ZERO,
            next_message: incarnation,
            reassembly: Reassembly::default(),
            counters: PathCounters::default(),
        }
    }

    /// Paths of its own for the bulk thread, whose probes and fragments reach that of the peer.
    pub fn for_bulk(&self) -> Self {
        Self {
            mark: *BULK_MARKS.end(),
            trusted_for: BULK_TRUSTED_FOR,
            ..Self::new(self.address, self.incarnation)
        }
    }

    pub fn send(
        &mut self,
        now: Time,
        to: &[SocketAddr],
        message: &[u8],
        wire: &mut impl FnMut(&[SocketAddr], &[u8]),
    ) {
        if message.len() <= SMALL_BYTES {
            return wire(to, message);
        }
        // Only a message that is passed on for another node can be so long.
        if message.len() > MAX_MESSAGE_BYTES {
            return;
        }
        if now - self.last_swept >= FORGET_AFTER {
            self.last_swept = now;
            self.paths.retain(|_, path| path.idle(now) < FORGET_AFTER);
        }
        let (mut narrow, mut probes) = (Vec::new(), Vec::new());
        for &peer in to {
            if self.paths.len() >= MAX_PATHS && !self.paths.contains_key(&peer) {
                narrow.push(peer);
                continue;
            }
            let path = self.paths.entry(peer).or_insert_with(|| Path::new(now));
            probes.extend(path.take_probes(now, self.trusted_for).iter().map(|&size| (peer, size)));
            if !path.takes_full_size() {
                narrow.push(peer);
            }
        }
        if narrow.is_empty() {
            self.send_within(FULL_BYTES, to, message, wire);
        } else {
            let wide: Vec<_> = to.iter().copied().filter(|peer| !narrow.contains(peer)).collect();
            self.send_within(FULL_BYTES, &wide, message, wire);
            self.send_within(SMALL_BYTES, &narrow, message, wire);
        }
        probes.into_iter().for_each(|(peer, size)| self.probe(now, peer, size, wire));
    }

    fn send_within(
        &mut self,
        limit: usize,
        to: &[SocketAddr],
        message: &[u8],
        wire: &mut impl FnMut(&[SocketAddr], &[u8]),
    ) {
        if to.is_empty() {
            return;
        }
        if message.len() <= limit {
            return wire(to, message);
        }
        self.counters.messages_fragmented += to.len() as u64;
        self.next_message = self.next_message.wrapping_add(1);
        fragments::split(self.next_message, message, limit, |fragment, bytes| {
            let mut datagram = encode(self.mark, &PathPacket::Fragment(fragment));
            datagram.extend_from_slice(bytes);
            wire(to, &datagram);
        });
    }

    fn probe(&mut self, now: Time, to: SocketAddr, size: Size, wire: &mut impl FnMut(&[SocketAddr], &[u8])) {
        let probe = MtuProbe { to, size, incarnation: self.incarnation, sent: now };
        let mut datagram = encode(self.mark, &PathPacket::Probe { from: self.address, probe });
        if size == Size::Full {
            datagram.resize(FULL_BYTES, 0);
        }
        self.counters.mtu_probes_sent += 1;
        wire(&[to], &datagram);
    }

    /// Takes an authentic datagram, and returns the message that it is or that it completes.
    #[inline]
    pub fn receive<'a>(
        &mut self,
        now: Time,
        datagram: &'a [u8],
        wire: &mut impl FnMut(&[SocketAddr], &[u8]),
    ) -> Option<Cow<'a, [u8]>> {
        // What this layer cannot read goes up as well, to be counted as malformed.
        let Some(Ok((packet, tail))) = datagram.strip_prefix(&[self.mark]).map(postcard::take_from_bytes)
        else {
            return Some(datagram.into());
        };
        match packet {
            PathPacket::Fragment(fragment) => return self.reassembly.add(fragment, tail).map(Cow::Owned),
            PathPacket::Probe { from, probe } => wire(&[from], &encode(self.mark, &PathPacket::Echo(probe))),
            PathPacket::Echo(MtuProbe { to, size, incarnation, sent }) => {
                if let Some(path) = self.paths.get_mut(&to).filter(|_| incarnation == self.incarnation) {
                    path.handle_echo(now, size, sent);
                }
            }
        }
        None
    }

    /// The peers that answer small probes and no others, in order.
    pub fn small_mtu_peers(&self) -> Vec<SocketAddr> {
        let small = self.paths.iter().filter(|(_, path)| path.has_small_mtu());
        let mut peers: Vec<_> = small.map(|(&peer, _)| peer).collect();
        peers.sort_unstable();
        peers
    }

    pub fn counters(&self) -> PathCounters {
        self.counters
    }
}

fn encode(mark: u8, packet: &PathPacket) -> Vec<u8> {
    postcard::to_extend(&(mark, packet), Vec::with_capacity(SMALL_BYTES)).expect("a Vec takes any write")
}
