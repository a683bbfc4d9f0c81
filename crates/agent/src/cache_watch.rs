//! Tells a dead cache from one that runs without the module. Neither *attends* the gate, as a cache with the module
//! does. But only the dead one serves nobody, and so only it may be left out of receipts.
//!
//! A cache that attends vouches for each of its listening sockets, and the agent records their addresses. Only an operator
//! removes one, since a cache that has moved looks like one that is down beside a new one. Any socket at such an address
//! is unguarded, unless a cache vouches for it now or nothing takes its connections. A cache that has never attended, or
//! listens elsewhere, is left to the load balancer's health check.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use larkspur_shm::{Attendance, SocketGuard};

use crate::cache_state::CacheState;
use crate::knock::Knock;
use crate::list_file::ListFile;
use crate::listeners::{self, Listener};
use crate::place::ListenAddress;
use crate::shared::SharedGateOwner;

const INTERVAL: Duration = Duration::from_millis(100);
/// Reading the kernel's tables takes milliseconds, so it is done less often while every place is guarded.
const GUARDED_INTERVAL: Duration = Duration::from_secs(1);

pub struct CacheWatch {
    gate: Arc<SharedGateOwner>,
    /// Keeps `places` on disk, since after a reboot the agent starts before the cache.
    file: ListFile,
    path: PathBuf,
    places: BTreeSet<ListenAddress>,
    listeners: Vec<Listener>,
    /// When those were read, and which sockets caches had named last.
    last_read: Option<(Instant, Vec<u64>)>,
    /// For the sockets that nobody vouches for, by the lowest inode at each address.
    knocks: BTreeMap<u64, Knock>,
}

impl CacheWatch {
    /// Keeps [`SharedGateOwner::cache`] current from now on, and its record at `path`.
    pub fn start(gate: &Arc<SharedGateOwner>, path: &Path) -> io::Result<()> {
        let file = ListFile::open(path.into(), "where the cache listens")?;
        let mut watch = Self {
            gate: Arc::clone(gate),
            places: file.read().lines().filter_map(ListenAddress::parse).collect(),
            file,
            path: path.into(),
            listeners: Vec::new(),
            last_read: None,
            knocks: BTreeMap::new(),
        };
        watch.update();
        let run = move || {
            loop {
                thread::sleep(INTERVAL);
                watch.update();
            }
        };
        thread::Builder::new().name("cache-watch".into()).spawn(run).map(drop)
    }

    fn update(&mut self) {
        let state = self.look().unwrap_or_else(|error| {
            CacheState::Unguarded(format!("the agent cannot see who listens: {error}"))
        });
        self.gate.writer.lock().set_unguarded(matches!(state, CacheState::Unguarded(_)));
        *self.gate.cache.lock() = state;
    }

    /// One for each of `listeners`.
    fn guards(&self) -> io::Result<Vec<SocketGuard>> {
        self.listeners.iter().map(|listener| self.gate.writer.lock().guard_of(listener.inode)).collect()
    }

    fn guarded_places(&self, guards: &[SocketGuard]) -> BTreeSet<ListenAddress> {
        let guarded = self.listeners.iter().zip(guards).filter(|(_, guard)| **guard != SocketGuard::Absent);
        guarded.map(|(listener, _)| listener.place.clone()).collect()
    }

    /// A cache in another network namespace leaves no places, since the agent could not see it start there again.
    fn refresh(&mut self) -> io::Result<Vec<SocketGuard>> {
        let named = self.gate.writer.lock().cache_sockets();
        if self.last_read.as_ref().is_some_and(|(at, then)| at.elapsed() < GUARDED_INTERVAL && *then == named)
        {
            let guards = self.guards()?;
            if self.knocks.is_empty() && self.guarded_places(&guards) == self.places {
                return Ok(guards);
            }
        }
        (self.listeners, self.last_read) = (listeners::all()?, Some((Instant::now(), named)));
        let (guards, known) = (self.guards()?, self.places.len());
        self.places.extend(self.guarded_places(&guards));
        if self.places.len() > known {
            self.file.save(&self.places);
        }
        Ok(guards)
    }

    fn look(&mut self) -> io::Result<CacheState> {
        let guards = self.refresh()?;
        let impostor = self.find_impostor(&guards);
        let writer = self.gate.writer.lock();
        // Readers hang at a socket that is frozen or idle, whatever another cache does.
        let hangs =
            writer.is_cache_frozen() || guards.contains(&SocketGuard::Frozen) || !self.knocks.is_empty();
        Ok(match (writer.attendance(), impostor) {
            (Attendance::Unguarded(reason), _) => CacheState::Unguarded(reason),
            (_, Some(place)) => CacheState::Unguarded(format!(
                "something listens at {place}, where a cache did, and does not consult the gate \
                 (if that is no cache, delete its line from {} and restart the agent)",
                self.path.display()
            )),
            (Attendance::Guarded, None) if !hangs => CacheState::Guarded,
            (Attendance::Absent, None) if self.places.is_empty() => CacheState::NeverSeen,
            _ => CacheState::Down,
        })
    }

    fn find_impostor(&mut self, guards: &[SocketGuard]) -> Option<ListenAddress> {
        let guarded = self.guarded_places(guards);
        let is_suspect = |found: &ListenAddress| {
            self.places.contains(found) || self.places.difference(&guarded).any(|place| found.overlaps(place))
        };
        let mut suspects = BTreeMap::<_, Vec<_>>::new();
        for (listener, &guard) in self.listeners.iter().zip(guards) {
            if guard == SocketGuard::Absent && is_suspect(&listener.place) {
                suspects.entry(&listener.place).or_default().push(listener);
            }
        }
        let (mut earlier, mut impostor) = (std::mem::take(&mut self.knocks), None);
        for (place, sockets) in suspects {
            let inode = sockets.iter().map(|socket| socket.inode).min().expect("each place has one");
            let mut knock = earlier.remove(&inode).unwrap_or_else(|| {
                // A cache may have opened it since it last listed its own.
                self.gate.writer.lock().call_roll();
                Knock::Due
            });
            if !knock.finds_idle(place, &sockets) {
                impostor.get_or_insert_with(|| place.clone());
            }
            self.knocks.insert(inode, knock);
        }
        impostor
    }
}
