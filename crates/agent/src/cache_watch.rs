//! Tells a dead cache from one that runs without the module. Neither *attends* the gate, as a cache with the module
//! does. But only the dead one serves nobody, and so only it may be left out of receipts.
//!
//! A cache that attends names its listening sockets, and the agent remembers their addresses. Once nobody attends, the
//! cache counts as dead if nothing listens there, and otherwise as unguarded. An unnamed socket at such an address
//! counts as unguarded even while another cache attends. A cache that has never attended, or listens elsewhere, is left
//! to the load balancer's health check.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use larkspur_shm::Attendance;

use crate::cache_state::CacheState;
use crate::list_file::ListFile;
use crate::listeners::{self, Listener};
use crate::place::ListenAddress;
use crate::shared::SharedGateOwner;

const INTERVAL: Duration = Duration::from_millis(100);
/// Reading the kernel's tables takes milliseconds, so it is done less often while a cache attends.
const GUARDED_INTERVAL: Duration = Duration::from_secs(1);

pub struct CacheWatch {
    gate: Arc<SharedGateOwner>,
    /// Keeps `places` on disk, since after a reboot the agent starts before the cache.
    file: ListFile,
    places: BTreeSet<ListenAddress>,
    /// The inodes that `places` was made from.
    sockets: Vec<u64>,
    /// When the places were last looked at while a cache attended, and what that showed.
    last_look: Option<(Instant, CacheState)>,
}

impl CacheWatch {
    /// Keeps [`SharedGateOwner::cache`] current from now on. Its file lies beside `lasting`.
    pub fn start(gate: &Arc<SharedGateOwner>, lasting: &Path) -> io::Result<()> {
        let file = ListFile::open(lasting.with_added_extension("listeners"), "where the cache listens")?;
        let places = file.read().lines().filter_map(ListenAddress::parse).collect();
        let mut watch = Self { gate: Arc::clone(gate), file, places, sockets: Vec::new(), last_look: None };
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
        let attendance = self.attendance();
        let state = match &attendance {
            Attendance::Guarded => self.learn().and_then(|()| self.look_beside_cache()).map(|state| {
                let is_frozen = state == CacheState::Guarded && self.gate.writer.lock().is_cache_frozen();
                if is_frozen { CacheState::Down } else { state }
            }),
            Attendance::Unguarded(reason) => Ok(CacheState::Unguarded(reason.clone())),
            Attendance::Absent => self.look_for_impostor(),
        };
        // If the cache came or went while its sockets were being read, the finding is void.
        if self.attendance() == attendance {
            *self.gate.cache.lock() = state.unwrap_or_else(|error| {
                CacheState::Unguarded(format!("the agent cannot read /proc: {error}"))
            });
        }
    }

    fn attendance(&self) -> Attendance {
        self.gate.writer.lock().attendance()
    }

    /// A cache in another network namespace leaves no places, since the agent could not see it start there again.
    fn learn(&mut self) -> io::Result<()> {
        let sockets = self.gate.writer.lock().cache_sockets();
        if sockets == self.sockets {
            return Ok(());
        }
        let named = listeners::all()?.into_iter().filter(|listener| sockets.contains(&listener.inode));
        let places: BTreeSet<_> = named.map(|listener| listener.place).collect();
        if self.attendance() != Attendance::Guarded {
            return Ok(());
        }
        (self.sockets, self.last_look) = (sockets, None);
        if places != self.places {
            self.file.save(&places);
            self.places = places;
        }
        Ok(())
    }

    fn look_for_impostor(&self) -> io::Result<CacheState> {
        if self.places.is_empty() {
            return Ok(CacheState::NeverSeen);
        }
        Ok(find_impostor(self.places.iter(), &listeners::all()?).unwrap_or(CacheState::Down))
    }

    /// Several caches may share the agent, and one of them freeze, or come back without the module.
    fn look_beside_cache(&mut self) -> io::Result<CacheState> {
        if self.places.len() < 2 {
            return Ok(CacheState::Guarded);
        }
        if let Some((_, state)) = self.last_look.as_ref().filter(|(at, _)| at.elapsed() < GUARDED_INTERVAL) {
            return Ok(state.clone());
        }
        let (named, others): (Vec<_>, Vec<_>) =
            listeners::all()?.into_iter().partition(|listener| self.sockets.contains(&listener.inode));
        let left = self.places.iter().filter(|place| !named.iter().any(|listener| listener.place == **place));
        let silent = self.gate.writer.lock().silent_sockets();
        let is_frozen = named.iter().any(|listener| silent.contains(&listener.inode));
        let state = find_impostor(left, &others).or(is_frozen.then_some(CacheState::Down));
        let state = state.unwrap_or(CacheState::Guarded);
        Ok(self.last_look.insert((Instant::now(), state)).1.clone())
    }
}

fn find_impostor<'a>(
    mut places: impl Iterator<Item = &'a ListenAddress>,
    listeners: &[Listener],
) -> Option<CacheState> {
    let found = places.find_map(|place| listeners.iter().find(|listener| listener.place.overlaps(place)))?;
    let reason =
        format!("something listens at {}, where the cache did, and does not consult the gate", found.place);
    Some(CacheState::Unguarded(reason))
}
