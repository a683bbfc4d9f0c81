use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use super::{Net, NodeId};

/// The first byte of each body, in the order of the crate's private `Body`.
pub mod kind {
    pub const PUSH: u8 = 0;
    pub const REPAIR: u8 = 1;
    pub const PULL: u8 = 2;
    pub const ASK: u8 = 3;
    pub const ANSWER: u8 = 4;
    pub const JOIN: u8 = 5;
    pub const WELCOME: u8 = 6;
    pub const LEAVE: u8 = 7;
    pub const PEERS: u8 = 8;
    pub const LEASE_ASK: u8 = 9;
    pub const REPORT: u8 = 10;
    pub const FORWARD: u8 = 11;
    pub const CATCH_UP: u8 = 12;
    pub const TABLE_REQUEST: u8 = 13;
    pub const TABLE_PARCEL: u8 = 14;
    pub const LEASE_ASKS: u8 = 16;
    pub const LEASE_GRANTS: u8 = 18;
    pub const LEASE_GRANT: u8 = 19;
    pub const TABLE_FETCH: u8 = 23;
    pub const TABLE_PIECE: u8 = 24;
    pub const HEARTBEATS: u8 = 25;
    pub const BLANK: u8 = 28;
    pub const ORIGINS: u8 = 30;
    pub const ENDINGS: u8 = 37;
    /// Catch-up has kinds of its own, which are counted from here.
    pub const CHUNK_ASK: u8 = 200;
    pub const CHUNK_PIECE: u8 = CHUNK_ASK + 4;
}

/// The version, the sender and the network come before the kind.
const KIND_OFFSET: usize = 15;
const DEFAULT_DELAY: Duration = Duration::from_millis(1);

pub fn intake_keys() -> larkspur_protocol::IntakeKeys {
    larkspur_protocol::IntakeKeys::new(&[7; 32])
}

pub fn edge_keys(node: NodeId) -> larkspur_protocol::EdgeKeys {
    intake_keys().enrol(larkspur_protocol::ServerId(node as u64))
}

pub fn address(node: NodeId) -> SocketAddr {
    ([127, 0, 0, 1], 1 + node as u16).into()
}

#[derive(Clone)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    pub sent: Duration,
    pub bytes: Vec<u8>,
}

impl Packet {
    /// All that comes before the kind.
    pub fn header(&self) -> &[u8] {
        &self.bytes[..KIND_OFFSET]
    }

    pub fn kind(&self) -> u8 {
        match [KIND_OFFSET, KIND_OFFSET + 1].map(|offset| self.bytes.get(offset)) {
            [Some(&kind::CATCH_UP), Some(own)] => kind::CHUNK_ASK.saturating_add(*own),
            [kind, _] => kind.copied().unwrap_or(u8::MAX),
        }
    }

    pub fn is_catch_up(&self) -> bool {
        (kind::CHUNK_ASK..=kind::CHUNK_PIECE).contains(&self.kind())
    }

    /// All that follows the kind.
    pub fn fields(&self) -> &[u8] {
        &self.bytes[KIND_OFFSET + 1..]
    }

    pub fn carries_frames(&self) -> bool {
        matches!(self.kind(), kind::PUSH | kind::REPAIR | kind::CHUNK_PIECE)
    }

    pub fn involves(&self, node: NodeId) -> bool {
        self.from == node || self.to == node
    }
}

pub enum Fate {
    Deliver,
    Drop,
    /// On top of the link's own delay.
    Delay(Duration),
    /// Until [`Net::release`].
    Hold,
}

type Filter = Box<dyn FnMut(&Packet) -> Fate>;

#[derive(Default)]
pub(super) struct Links {
    delays: BTreeMap<(NodeId, NodeId), Duration>,
    cuts: BTreeSet<(NodeId, NodeId)>,
    filters: Vec<Filter>,
    held: Vec<Packet>,
    in_flight: BTreeMap<Duration, Vec<Packet>>,
    recording: Option<Vec<Packet>>,
}

impl Links {
    pub fn send(&mut self, packet: Packet) {
        self.recording.iter_mut().for_each(|recording| recording.push(packet.clone()));
        let link = (packet.from, packet.to);
        if self.cuts.contains(&link) {
            return;
        }
        let mut arrival = packet.sent + self.delays.get(&link).copied().unwrap_or(DEFAULT_DELAY);
        for filter in &mut self.filters {
            match filter(&packet) {
                Fate::Deliver => {}
                Fate::Drop => return,
                Fate::Delay(delay) => arrival += delay,
                Fate::Hold => return self.held.push(packet),
            }
        }
        self.in_flight.entry(arrival).or_default().push(packet);
    }

    pub fn take_due(&mut self, now: Duration) -> Option<Vec<Packet>> {
        self.in_flight.first_entry().filter(|entry| *entry.key() <= now).map(|entry| entry.remove())
    }
}

/// Each of these acts on packets sent from now on.
impl Net {
    /// Sets the one-way delay in both directions. It is 1 ms unless set.
    pub fn set_delay(&mut self, a: NodeId, b: NodeId, delay: Duration) {
        self.links.delays.extend([((a, b), delay), ((b, a), delay)]);
    }

    pub fn cut_one_way(&mut self, from: NodeId, to: NodeId) {
        self.links.cuts.insert((from, to));
    }

    pub fn cut(&mut self, a: NodeId, b: NodeId) {
        self.links.cuts.extend([(a, b), (b, a)]);
    }

    /// Cuts these nodes off from all the other present ones.
    pub fn isolate(&mut self, side: &[NodeId]) {
        for other in self.ids().filter(|other| !side.contains(other)) {
            side.iter().for_each(|&node| self.cut(node, other));
        }
    }

    /// Adds a filter after the present ones.
    pub fn filter(&mut self, filter: impl FnMut(&Packet) -> Fate + 'static) {
        self.links.filters.push(Box::new(filter));
    }

    pub fn drop_if(&mut self, mut is_lost: impl FnMut(&Packet) -> bool + 'static) {
        self.filter(move |packet| if is_lost(packet) { Fate::Drop } else { Fate::Deliver });
    }

    /// Caps what a node takes in, and what it sends, with a queue of about 50 ms each way. It drops a little at
    /// random, or the order of nodes within a step would decide whose packets pass.
    pub fn throttle(&mut self, node: NodeId, mbit_s: f64) {
        let (mut free_at, mut random) = ([Duration::ZERO; 2], fastrand::Rng::with_seed(1));
        self.filter(move |packet| {
            let free_at = &mut free_at[usize::from(packet.to == node)];
            if !packet.involves(node) {
                Fate::Deliver
            } else if *free_at > packet.sent + Duration::from_millis(random.u64(42..50)) {
                Fate::Drop
            } else {
                let sending = Duration::from_secs_f64(packet.bytes.len() as f64 * 8e-6 / mbit_s);
                *free_at = packet.sent.max(*free_at) + sending;
                Fate::Delay(*free_at - packet.sent)
            }
        });
    }

    pub fn hold_if(&mut self, mut is_held: impl FnMut(&Packet) -> bool + 'static) {
        self.filter(move |packet| if is_held(packet) { Fate::Hold } else { Fate::Deliver });
    }

    /// Delivers the held packets at the next step.
    pub fn release(&mut self) {
        self.links.in_flight.entry(self.now).or_default().append(&mut self.links.held);
    }

    /// Removes every cut and filter. Delays and held packets stay.
    pub fn heal(&mut self) {
        self.links.cuts.clear();
        self.links.filters.clear();
    }

    /// Every packet that is sent during `script`, whatever its fate.
    pub fn record(&mut self, script: impl FnOnce(&mut Self)) -> Vec<Packet> {
        self.links.recording = Some(Vec::new());
        script(self);
        self.links.recording.take().unwrap_or_default()
    }
}
