//! The memory that a server holds while it waits for its clients, and who gives way when there is too much of it.
//!
//! A client decides how long such a wait lasts, so no timeout bounds it: one byte starts any timer again. Instead the
//! address that holds the most gives way, with its heaviest connection first. That spares others behind the same address.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Nobody gives way to one who holds nearly as much, so ordinary readers on a full server do not end each other's replies.
const MARGIN_BYTES: usize = 512 << 10;
/// An ordinary reader has no more slow transfers than this at once.
const MODEST_WAITS: usize = 6;

/// Clones share the record.
#[derive(Clone, Default)]
pub struct Stalls(Arc<Mutex<StallLedger>>);

/// One wait for a client. It ends when this is dropped.
pub struct Stall {
    stalls: Stalls,
    key: StallKey,
    bytes: usize,
}

/// The connection, and a number that rises with each wait.
type StallKey = (SocketAddr, u64);

#[derive(Default)]
struct StallLedger {
    clients: Weights<IpAddr>,
    connections: HashMap<IpAddr, Weights<SocketAddr>>,
    stalls: BTreeMap<StallKey, StallEntry>,
    count: u64,
    bytes: usize,
    /// Held by those who have been told to give way, and so about to be free.
    leaving_bytes: usize,
    /// Those that have yet to be told.
    evicted: Vec<CancellationToken>,
}

struct StallEntry {
    bytes: usize,
    weight: usize,
    eviction: CancellationToken,
    is_pinned: bool,
}

struct Weights<K> {
    by_key: HashMap<K, usize>,
    ranked: BTreeSet<(usize, K)>,
}

impl<K> Default for Weights<K> {
    fn default() -> Self {
        Self { by_key: HashMap::new(), ranked: BTreeSet::new() }
    }
}

impl<K: Copy + Hash + Ord> Weights<K> {
    fn of(&self, key: K) -> usize {
        self.by_key.get(&key).copied().unwrap_or(0)
    }

    fn change(&mut self, key: K, change: impl Fn(usize) -> usize) {
        let old = self.by_key.remove(&key).unwrap_or(0);
        self.ranked.remove(&(old, key));
        if let new @ 1.. = change(old) {
            self.by_key.insert(key, new);
            self.ranked.insert((new, key));
        }
    }
}

/// One subscriber has a whole /64 of IPv6.
fn client_of(peer: SocketAddr) -> IpAddr {
    match peer.ip() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// The most that an ordinary reader holds in waits of this size.
fn modest_bytes(each_bytes: usize) -> usize {
    MODEST_WAITS * each_bytes.max(MARGIN_BYTES)
}

impl StallLedger {
    /// Whether this wait is one of many on its connection, or its address holds far more than the rival's.
    fn is_greedy(&self, key: StallKey, rival: SocketAddr) -> bool {
        let (client, modest) = (client_of(key.0), modest_bytes(self.stalls[&key].bytes));
        self.connections[&client].of(key.0) > modest
            || self.clients.of(client) > 2 * self.clients.of(client_of(rival)) + modest
    }

    fn change(&mut self, peer: SocketAddr, change: impl Fn(usize) -> usize) {
        let client = client_of(peer);
        self.clients.change(client, &change);
        self.connections.entry(client).or_default().change(peer, &change);
        if self.clients.of(client) == 0 {
            self.connections.remove(&client);
        }
    }

    fn heaviest(&self) -> Option<StallKey> {
        let &(_, peer) = self.connections.get(&self.clients.ranked.last()?.1)?.ranked.last()?;
        self.stalls
            .range((peer, 0)..=(peer, u64::MAX))
            .find(|(_, entry)| !entry.is_pinned)
            .map(|(&key, _)| key)
    }

    fn outweighs(&self, heavy: SocketAddr, light: SocketAddr, by: usize) -> bool {
        match self.connections.get(&client_of(heavy)).filter(|_| client_of(heavy) == client_of(light)) {
            Some(connections) => connections.of(heavy) > connections.of(light) + by,
            None => self.clients.of(client_of(heavy)) > self.clients.of(client_of(light)) + by,
        }
    }

    fn remove(&mut self, key: StallKey) -> Option<StallEntry> {
        let entry = self.stalls.remove(&key)?;
        self.bytes -= entry.bytes;
        self.change(key.0, |held| held - entry.weight);
        Some(entry)
    }

    fn evict(&mut self, key: StallKey) {
        let StallEntry { bytes, eviction, .. } = self.remove(key).expect("it was just found");
        self.leaving_bytes += bytes;
        self.evicted.push(eviction);
    }
}

impl Stalls {
    /// Evictions fire only after the lock is released, since waking a connection can drop it, and its waits with it.
    fn evicting<T>(&self, evict: impl FnOnce(&mut StallLedger) -> T) -> T {
        let mut ledger = self.0.lock();
        let (outcome, evicted) = (evict(&mut ledger), std::mem::take(&mut ledger.evicted));
        drop(ledger);
        evicted.iter().for_each(CancellationToken::cancel);
        outcome
    }

    /// If `eviction` fires, the caller must free the memory at once.
    pub fn enter(&self, peer: SocketAddr, bytes: usize, eviction: CancellationToken) -> Stall {
        self.enter_paced(peer, bytes, false, eviction)
    }

    /// A connection that is hardly being read gets no margin, however little it holds.
    pub(super) fn enter_paced(
        &self,
        peer: SocketAddr,
        bytes: usize,
        is_trickling: bool,
        eviction: CancellationToken,
    ) -> Stall {
        let weight = bytes + usize::from(is_trickling) * MARGIN_BYTES;
        let mut ledger = self.0.lock();
        ledger.count += 1;
        let key = (peer, ledger.count);
        ledger.stalls.insert(key, StallEntry { bytes, weight, eviction, is_pinned: false });
        ledger.bytes += bytes;
        ledger.change(peer, |held| held + weight);
        Stall { stalls: self.clone(), key, bytes }
    }

    /// Whether any wait is for this peer's address.
    pub fn has_client(&self, peer: SocketAddr) -> bool {
        self.0.lock().clients.of(client_of(peer)) > 0
    }

    /// Evicts those who hold far more than `peer`, or else than a new connection of their own would. Returns whether
    /// `lacking_bytes` are about to be free.
    pub(super) fn make_room(&self, peer: Option<SocketAddr>, lacking_bytes: usize) -> bool {
        let rival = |heavy: SocketAddr| peer.unwrap_or(SocketAddr::new(heavy.ip(), 0));
        self.evicting(|ledger| {
            while ledger.leaving_bytes < lacking_bytes {
                match ledger.heaviest().filter(|key| ledger.outweighs(key.0, rival(key.0), MARGIN_BYTES)) {
                    Some(key) => ledger.evict(key),
                    None => return false,
                }
            }
            true
        })
    }
}

impl Stall {
    /// From now on no other wait displaces this one. Returns false if one has already.
    pub fn pin(&self) -> bool {
        self.stalls.0.lock().stalls.get_mut(&self.key).map(|entry| entry.is_pinned = true).is_some()
    }

    /// Evicts the heaviest while all hold more than this, but spares ordinary readers and this one's equals.
    pub fn displace_greedy(&self, most_bytes: usize) {
        self.stalls.evicting(|ledger| {
            while ledger.bytes > most_bytes
                && let Some(key) = ledger.heaviest().filter(|&key| ledger.is_greedy(key, self.key.0))
            {
                ledger.evict(key);
            }
        })
    }

    /// Evicts this wait if the others hold more than the limit. An ordinary reader has the second limit.
    pub fn give_way_beyond(&self, most_bytes: usize, most_bytes_if_modest: usize) {
        self.stalls.evicting(|ledger| {
            let is_modest = ledger.clients.of(client_of(self.key.0)) <= modest_bytes(self.bytes);
            let limit = if is_modest { most_bytes_if_modest } else { most_bytes };
            if ledger.stalls.contains_key(&self.key) && ledger.bytes - self.bytes > limit {
                ledger.evict(self.key);
            }
        })
    }

    /// Call it after an eviction, before freeing part of the memory. That part would otherwise count as room twice.
    pub(super) fn give_back(&mut self, bytes: usize) {
        let bytes = bytes.min(self.bytes);
        let mut ledger = self.stalls.0.lock();
        if !ledger.stalls.contains_key(&self.key) {
            ledger.leaving_bytes -= bytes;
            self.bytes -= bytes;
        }
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        let mut ledger = self.stalls.0.lock();
        if ledger.remove(self.key).is_none() {
            ledger.leaving_bytes -= self.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enter(stalls: &Stalls, peer: &str, kib: usize) -> (Stall, CancellationToken) {
        let eviction = CancellationToken::new();
        (stalls.enter(peer.parse().unwrap(), kib << 10, eviction.clone()), eviction)
    }

    #[test]
    fn the_longest_wait_of_the_heaviest_connection_of_the_heaviest_client_goes_first() {
        let stalls = Stalls::default();
        let waits =
            [("192.0.2.1:1", 6), ("[2001:db8::1]:1", 3), ("[2001:db8::2]:1", 2), ("[2001:db8::2]:1", 2)]
                .map(|(peer, mib)| enter(&stalls, peer, mib << 10));
        assert!(stalls.make_room(None, 1 << 20));
        assert_eq!(waits.each_ref().map(|wait| wait.1.is_cancelled()), [false, false, true, false]);
        drop(waits);
        let ledger = stalls.0.lock();
        assert_eq!((ledger.bytes, ledger.leaving_bytes, ledger.connections.len()), (0, 0, 0));
    }

    #[test]
    fn an_eviction_wakes_its_connection_outside_the_lock() {
        struct Connection(Stalls);
        impl std::task::Wake for Connection {
            fn wake(self: Arc<Self>) {
                assert!(!self.0.0.is_locked(), "dropping this connection's waits would deadlock");
            }
        }
        let stalls = Stalls::default();
        let (_stall, eviction) = enter(&stalls, "192.0.2.1:1", 6 << 10);
        let (waker, mut evicted) =
            (Arc::new(Connection(stalls.clone())).into(), Box::pin(eviction.cancelled()));
        assert!(evicted.as_mut().poll(&mut std::task::Context::from_waker(&waker)).is_pending());
        assert!(stalls.make_room(None, 1) && eviction.is_cancelled());
    }

    #[test]
    fn among_equals_the_newcomer_gives_way_and_a_heavy_address_gives_way_to_a_light_one() {
        let arrive = |stalls: &Stalls, peer: &str| {
            let wait = enter(stalls, peer, 1024);
            wait.0.displace_greedy(10 << 20);
            wait.0.give_way_beyond(10 << 20, 20 << 20);
            wait
        };
        let running = |waits: &[(Stall, CancellationToken)]| {
            Vec::from_iter((0..waits.len()).filter(|&at| !waits[at].1.is_cancelled()))
        };
        let (many, one) = (Stalls::default(), Stalls::default());
        let crowd = Vec::from_iter((1..30).map(|host| arrive(&many, &format!("192.0.2.{host}:1"))));
        assert_eq!(running(&crowd), Vec::from_iter(0..21));
        let balanced = Vec::from_iter((1..30).map(|port| arrive(&one, &format!("192.0.2.1:{port}"))));
        assert_eq!(running(&balanced), Vec::from_iter(0..11));
        assert!(!arrive(&one, "192.0.2.2:1").1.is_cancelled());
        assert_eq!(running(&balanced).len(), 9);
    }

    #[test]
    fn room_is_made_once_and_never_at_the_cost_of_an_equal() {
        let (stalls, newcomer) = (Stalls::default(), "192.0.2.1:9".parse().ok());
        let mut waits = [("192.0.2.1:1", 2000), ("192.0.2.1:2", 1900), ("192.0.2.1:3", 100)]
            .map(|(peer, kib)| enter(&stalls, peer, kib));
        assert!(!stalls.make_room("192.0.2.1:2".parse().ok(), 1));
        assert!(stalls.make_room(newcomer, 1) && stalls.make_room(newcomer, 2000 << 10));
        assert_eq!(waits.each_ref().map(|wait| wait.1.is_cancelled()), [true, false, false]);
        waits[0].0.give_back(1000 << 10);
        assert!(stalls.make_room(None, 2000 << 10) && waits[1].1.is_cancelled());
        assert!(!stalls.make_room(newcomer, 4000 << 10) && !waits[2].1.is_cancelled());
    }
}
