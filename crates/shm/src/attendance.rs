//! Whether a cache consults the gate. A server whose cache does not has applied nothing, whatever its agent has.
//!
//! Each process that does holds a shared lock on the gate's file. The kernel drops that the moment the process ends,
//! and keeps it however long the process goes without CPU, so the answer needs no timeout and does not flicker.

use std::fs::{self, File, TryLockError};
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_types::Time;

use crate::note::ShortText;

/// A cache repeats its fault twenty times as often.
const FAULT_LASTS: Duration = Duration::from_secs(1);
/// Sixty heartbeats, and longer than readers care to wait.
const FROZEN_AFTER: Duration = Duration::from_secs(3);
pub const MAX_SOCKETS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Attendance {
    Guarded,
    /// A cache says why it serves some readers without asking the gate.
    Unguarded(String),
    /// The cache is down, or runs without the module.
    Absent,
}

/// Whether a cache says that it consults the gate for the readers of one listening socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SocketGuard {
    Running,
    /// It does, but has not run for seconds.
    Frozen,
    Absent,
}

/// The latest reason that any cache has given for serving readers without the gate.
#[repr(C)]
pub struct Fault {
    until: AtomicU64,
    text: ShortText,
}

impl Fault {
    pub fn report(&self, text: &[u8]) {
        self.text.set(text);
        self.until.store((boot_time() + FAULT_LASTS).as_nanos(), Release);
    }

    pub fn is_current(&self) -> bool {
        boot_time() < self.until()
    }

    /// It stays in the gate, so an agent learns of a fault that came and went while none ran.
    pub fn until(&self) -> Time {
        Time::from_nanos(self.until.load(Acquire))
    }

    /// `gate` is the agent's own handle on the file.
    pub fn attendance(&self, gate: &File) -> Attendance {
        if self.is_current() {
            return Attendance::Unguarded(self.text.to_string());
        }
        match gate.try_lock().map(|()| gate.unlock()) {
            Err(TryLockError::WouldBlock) => Attendance::Guarded,
            _ => Attendance::Absent,
        }
    }
}

/// When a process that attends last ran. A frozen one keeps its lock.
#[repr(C)]
pub struct CacheHeartbeat(AtomicU64);

impl CacheHeartbeat {
    pub fn beat(&self) {
        self.0.store(boot_time().as_nanos(), Release);
    }

    pub fn has_stopped(&self) -> bool {
        self.has_stopped_for(FROZEN_AFTER)
    }

    pub fn has_stopped_for(&self, time: Duration) -> bool {
        let last = self.0.load(Acquire);
        last != 0 && last < (boot_time() - time).as_nanos()
    }
}

/// The inodes of the listening sockets that caches have named last. A change has the agent look again.
#[repr(C)]
pub struct Sockets {
    count: AtomicU64,
    inodes: [AtomicU64; MAX_SOCKETS],
}

impl Sockets {
    pub fn add(&self, own: &[u64]) {
        for &inode in own {
            // Every worker names the same ones, and would push out those of another cache.
            if !self.inodes().contains(&inode) {
                let place = self.count.fetch_add(1, Relaxed) as usize % self.inodes.len();
                self.inodes[place].store(inode, Relaxed);
            }
        }
    }

    pub fn inodes(&self) -> Vec<u64> {
        self.inodes.iter().map(|inode| inode.load(Relaxed)).filter(|&inode| inode != 0).collect()
    }
}

/// When a process last ran for each cache, so that one cannot hide that another is frozen. A cache goes by the lowest of
/// its inodes, and a new one takes the place that has been still for longest.
#[repr(C)]
pub struct CacheBeats([SocketBeat; 32]);

#[repr(C)]
struct SocketBeat(AtomicU64, CacheHeartbeat);

impl CacheBeats {
    fn find(&self, inode: u64) -> Option<&SocketBeat> {
        self.0.iter().find(|SocketBeat(owner, _)| owner.load(Acquire) == inode)
    }

    pub fn beat(&self, inode: u64) {
        let stillest = || self.0.iter().min_by_key(|SocketBeat(_, heartbeat)| heartbeat.0.load(Relaxed));
        let SocketBeat(owner, heartbeat) = self.find(inode).or_else(stillest).expect("there are places");
        heartbeat.beat();
        owner.store(inode, Release);
    }

    pub fn has_stopped(&self, inode: u64) -> bool {
        self.find(inode).is_some_and(|SocketBeat(_, heartbeat)| heartbeat.has_stopped())
    }
}

/// The inodes of this process's listening sockets.
pub fn own_sockets() -> Vec<u64> {
    let numbers = fs::read_dir("/proc/self/fd").into_iter().flatten();
    let numbers = numbers.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    numbers.filter_map(inode_if_listening).collect()
}

fn inode_if_listening(number: i32) -> Option<u64> {
    // SAFETY: another thread may close it meanwhile, but these calls only look.
    let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
    rustix::net::sockopt::socket_acceptconn(descriptor).ok().filter(|&is_listening| is_listening)?;
    Some(rustix::fs::fstat(descriptor).ok()?.st_ino)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_caches_many_workers_do_not_crowd_out_anothers_socket() {
        let sockets = Sockets { count: 1.into(), inodes: Default::default() };
        sockets.inodes[0].store(u64::MAX, Relaxed);
        let _listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(!own_sockets().is_empty());
        (0..32).for_each(|_| sockets.add(&own_sockets()));
        assert!(sockets.inodes().contains(&u64::MAX));
    }
}
