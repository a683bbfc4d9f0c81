//! The connections and the memory that all of a server's listeners share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::time::Instant;

use super::stalls::Stalls;

/// When it runs short, idle and slow connections give way, and busy ones take turns. New ones wait in the kernel's backlog meanwhile.
pub struct ConnectionBudget {
    pub(super) created: Instant,
    pub(super) stalls: Stalls,
    max_connections: usize,
    max_bytes: AtomicUsize,
    connections: AtomicUsize,
    bytes: AtomicUsize,
    is_exhausted: AtomicBool,
}

/// How much of the memory may be in use after a charge. The last eighth is kept for new connections.
#[derive(Clone, Copy)]
pub(super) enum Priority {
    /// It only saves time.
    Optional = 2,
    Required = 7,
}

impl ConnectionBudget {
    pub fn new(max_connections: usize, max_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            created: Instant::now(),
            stalls: Stalls::default(),
            max_connections,
            max_bytes: max_bytes.into(),
            connections: 0.into(),
            bytes: 0.into(),
            is_exhausted: false.into(),
        })
    }

    pub fn resize(&self, max_bytes: usize) {
        self.max_bytes.store(max_bytes, Relaxed);
    }

    /// While the process has no more memory, HTTP/2 uploads are not read from their sockets.
    pub fn set_exhausted(&self, is_exhausted: bool) {
        self.is_exhausted.store(is_exhausted, Relaxed);
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Relaxed)
    }

    pub fn connections(&self) -> usize {
        self.connections.load(Relaxed)
    }

    pub fn is_crowded(&self) -> bool {
        self.connections() >= self.max_connections - self.max_connections / 8 || self.is_short_of_memory()
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.bytes.load(Relaxed) >= self.eighths(6)
    }

    pub(super) fn is_full(&self) -> bool {
        self.has_no_place() || self.bytes.load(Relaxed) >= self.eighths(8)
    }

    pub(super) fn has_no_place(&self) -> bool {
        self.connections() >= self.max_connections
    }

    /// Call it while the budget is full. Those who wait in the backlog cannot ask for room themselves.
    pub(super) fn make_room_to_accept(&self) {
        self.stalls.make_room(None, self.bytes.load(Relaxed).saturating_sub(self.eighths(8)) + 1);
    }

    pub(super) fn open(&self, bytes: usize) {
        self.connections.fetch_add(1, Relaxed);
        self.overdraw(bytes);
    }

    pub(super) fn close(&self, bytes: usize) {
        self.connections.fetch_sub(1, Relaxed);
        self.release(bytes);
    }

    /// If what is required is not free, connections that hold far more than `peer` in unread replies give way.
    pub(super) fn charge(&self, peer: SocketAddr, bytes: usize, need: Priority) -> bool {
        let most = self.eighths(need as usize);
        let add = |used| Some(used + bytes).filter(|&sum| sum <= most);
        let Err(used) = self.bytes.fetch_update(Relaxed, Relaxed, add) else { return true };
        let has_room =
            matches!(need, Priority::Required) && self.stalls.make_room(Some(peer), used + bytes - most);
        if has_room {
            self.overdraw(bytes);
        }
        has_room
    }

    pub(super) fn overdraw(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
    }

    pub(super) fn release(&self, bytes: usize) {
        self.bytes.fetch_sub(bytes, Relaxed);
    }

    fn eighths(&self, count: usize) -> usize {
        self.max_bytes.load(Relaxed) / 8 * count
    }
}
