//! Tells a cache that is dead from one that runs without the module. Neither attends the gate, but only the dead one
//! serves nobody, and so may be left out of receipts.
//!
//! A cache that attends names its listening sockets, and the agent remembers where they are. Once nobody attends, the
//! cache counts as dead only if nothing listens there. In any doubt it counts as unguarded.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use larkspur_service::files;
use larkspur_shm::Attendance;

use crate::cache_state::CacheState;
use crate::listeners;
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_millis(100);

pub struct CacheWatch {
    gate: Arc<Shared>,
    /// Has `places`, one to a line, since after a reboot the agent starts before the cache.
    file: PathBuf,
    places: BTreeSet<String>,
    /// The inodes that `places` was made from.
    sockets: Vec<u64>,
}

impl CacheWatch {
    /// Keeps [`Shared::cache`] current from now on.
    pub fn start(gate: &Arc<Shared>, file: PathBuf) -> io::Result<()> {
        let places = files::read_text(&file).unwrap_or_default().lines().map(String::from).collect();
        let mut watch = Self { gate: Arc::clone(gate), file, places, sockets: Vec::new() };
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
            Attendance::Guarded => self.learn().map(|()| CacheState::Guarded),
            Attendance::Unguarded(reason) => Ok(CacheState::Unguarded(reason.clone())),
            Attendance::Absent => self.look_for_impostor(),
        };
        // Otherwise the cache came or went while its sockets were being read.
        if self.attendance() == attendance {
            *self.gate.cache.lock() = state.unwrap_or_else(|error| {
                CacheState::Unguarded(format!("the agent cannot read /proc/net: {error}"))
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
        self.sockets = sockets;
        if places != self.places {
            let text: String = places.iter().flat_map(|place| [place, "\n"]).collect();
            self.places = places;
            if let Err(error) = files::replace(&self.file, text.as_bytes(), files::PRIVATE) {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "the next agent will not know where the cache listens"
                );
            }
        }
        Ok(())
    }

    fn look_for_impostor(&self) -> io::Result<CacheState> {
        if self.places.is_empty() {
            return Ok(CacheState::default());
        }
        Ok(match listeners::all()?.into_iter().find(|listener| self.places.contains(&listener.place)) {
            Some(found) => CacheState::Unguarded(format!(
                "something listens at {}, where the cache did, and does not consult the gate",
                found.place
            )),
            None => CacheState::Down,
        })
    }
}
