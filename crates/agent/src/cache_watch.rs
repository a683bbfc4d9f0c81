//! Tells a dead cache from one that runs without the module. Neither *attends* the gate, as a cache with the module
//! does. But only the dead one serves nobody, and so only it may be left out of receipts.
//!
//! A cache that attends vouches for each of its listening sockets, and the agent records their addresses. Only an operator
//! removes one, since a cache that has moved looks like one that is down beside a new one. Any socket at such an address
//! is unguarded, unless a cache vouches for it now or nothing has taken its connections since one did. A cache that has
//! never attended, or listens elsewhere, is left to the load balancer's health check.
//!
//! A cache that stops or starts leaves such a socket for a moment. So until something is seen to take its connections, and
//! for a second at most, it is only *suspect*. Receipts wait for that too, but not beyond the lease if the agent dies.
//!
//! An unguarded cache keeps a copy's stamp through a 304, which may bring a tag that the stamp lacks. So no stamp outlasts
//! such a time. A sound cache looks unguarded for a moment as it starts or finds a new gate, and must not pay that price.
//! Nor must one that says that it cannot open the gate.
//!
//! An nginx that quits has readers after its sockets have closed. If those were unguarded, so are its workers until they end.

mod leaving;
mod paused;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use larkspur_runtime::boot_time;
use larkspur_shm::{Attendance, SocketGuard, is_shut_out};
use larkspur_types::Purge;

use crate::cache_state::CacheState;
use crate::list_file::ListFile;
use crate::listeners::{self, Listener};
use crate::place::ListenAddress;
use crate::probe::{IDLE_AFTER, Probe};
use crate::shared::SharedGateOwner;

const INTERVAL: Duration = Duration::from_millis(100);
/// Reading the kernel's tables takes milliseconds, so it is done less often while every place is guarded.
const GUARDED_INTERVAL: Duration = Duration::from_secs(1);
/// After a longer gap between looks, the agent was paused, and cannot say what a socket has served.
const LONGEST_GAP: Duration = Duration::from_secs(5);
/// A sound cache has had time to attend once its socket has been suspect for a second, and found unguarded by so many looks
/// in a row. The time alone may have passed while the whole machine stood still.
const LOOKS_BEFORE_SWEEP: u32 = 3;
/// It gets longer if a new agent's first look suspects it, since a module of 0.6.0 does not say that it is shut out.
const FIRST_GRACE: Duration = Duration::from_secs(5);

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
    probes: BTreeMap<u64, Probe>,
    /// Those of them that no paused process has.
    idle: BTreeSet<u64>,
    /// Where those that wait came from. The next agent looks for them in the sockets' queues.
    sources: BTreeMap<u64, SocketAddr>,
    sources_file: ListFile,
    last_look: Option<Instant>,
    /// Since when there has been a socket that is neither vouched for nor idle.
    suspected_since: Option<Instant>,
    /// Since when something that may serve has seemed to lack its module.
    lacking_since: Option<Instant>,
    /// How many of the latest looks have found that unguarded.
    unguarded_looks: u32,
    /// The workers that were quitting when an unguarded socket closed, and that still run.
    leaving_workers: BTreeSet<u32>,
    /// While the first look's suspicion lasts, when its grace ends.
    grace_ends: Option<Instant>,
    /// The latest look has found it unguarded for too long for a sound cache.
    is_sweeping: bool,
}

/// What one look has found at the sockets that are neither vouched for nor idle.
#[derive(Default)]
struct Impostors {
    first: Option<ListenAddress>,
    has_served: bool,
    /// False if each says that it is only shut out of the gate.
    lacks_module: bool,
}

impl CacheWatch {
    /// Keeps [`SharedGateOwner::cache_state`] current from now on, and its record at `path`. The file `probes` need not
    /// outlast a reboot.
    pub fn start(gate: &Arc<SharedGateOwner>, path: &Path, probes: PathBuf) -> io::Result<()> {
        let sources_file = ListFile::open(probes, "that the cache is down")?;
        let file = ListFile::open(path.into(), "where the cache listens")?;
        // The last agent may have been waiting for them.
        let was_unguarded = gate.writer.lock().is_unguarded();
        let leaving_workers = if was_unguarded { leaving::workers()? } else { BTreeSet::new() };
        let mut watch = Self {
            gate: Arc::clone(gate),
            places: file.read().lines().filter_map(ListenAddress::parse).collect(),
            file,
            path: path.into(),
            listeners: Vec::new(),
            last_read: None,
            probes: BTreeMap::new(),
            idle: BTreeSet::new(),
            sources: sources_file.read().lines().filter_map(parse_source).collect(),
            sources_file,
            last_look: None,
            suspected_since: None,
            lacking_since: None,
            unguarded_looks: 0,
            leaving_workers,
            grace_ends: Some(Instant::now() + FIRST_GRACE),
            is_sweeping: false,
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
        let was_sweeping = self.is_sweeping;
        let state = self.look().unwrap_or_else(|error| {
            CacheState::Unguarded(format!("the agent cannot see who listens: {error}"))
        });
        // After the look, so that the last sweep follows the mend, and before the state lets receipts resume.
        let mut writer = self.gate.writer.lock();
        if was_sweeping || self.is_sweeping {
            writer.apply([Purge::SWEEP], boot_time());
        }
        writer.sweep_unattended();
        drop(writer);
        self.gate.set_cache_state(state);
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
            if self.probes.is_empty() && self.guarded_places(&guards) == self.places {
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
        let leaver = self.find_leaving_worker()?;
        // Measured before the probes are, so that a socket is found idle before its time is up.
        let [is_overdue, has_lacked_long] = [self.suspected_since, self.lacking_since]
            .map(|since| since.is_some_and(|since| since.elapsed() > IDLE_AFTER));
        let Impostors { first: impostor, has_served, lacks_module } = self.find_impostor(&guards);
        let since = |earlier: Option<Instant>| earlier.unwrap_or_else(Instant::now);
        self.suspected_since = impostor.is_some().then(|| since(self.suspected_since));
        self.lacking_since = (lacks_module || leaver.is_some()).then(|| since(self.lacking_since));
        let is_unguarded = impostor.is_some() && (has_served || is_overdue);
        let serves_without_module = is_unguarded && lacks_module || leaver.is_some();
        self.unguarded_looks = if serves_without_module { self.unguarded_looks.saturating_add(1) } else { 0 };
        self.grace_ends.take_if(|ends| impostor.is_none() || *ends < Instant::now());
        let is_sweeping =
            has_lacked_long && self.grace_ends.is_none() && self.unguarded_looks >= LOOKS_BEFORE_SWEEP;
        if !std::mem::replace(&mut self.is_sweeping, is_sweeping) && is_sweeping {
            tracing::warn!("a cache runs without the gate, so every copy here will be fetched again");
        }
        self.save_sources();
        if let Some(worker) = leaver {
            return Ok(CacheState::Unguarded(format!(
                "nginx's worker {worker} lacks the module, has been told to quit and may have readers: let it end, or end it"
            )));
        }
        let writer = self.gate.writer.lock();
        // Readers hang at a socket that is frozen or idle, whatever another cache does.
        let hangs =
            writer.is_cache_frozen() || guards.contains(&SocketGuard::Frozen) || !self.probes.is_empty();
        Ok(match (writer.attendance(), impostor) {
            (Attendance::Unguarded(reason), _) => CacheState::Unguarded(reason),
            (_, Some(_)) if !is_unguarded => CacheState::Suspect,
            (_, Some(place)) if !lacks_module => CacheState::Unguarded(format!(
                "the cache at {place} cannot open the gate: give its user permission, or mend the gate's path in its config"
            )),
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

    /// Call it between reading the listeners and probing them.
    fn find_leaving_worker(&mut self) -> io::Result<Option<u32>> {
        let has_closed = |inode: &u64| self.listeners.iter().all(|listener| listener.inode != *inode);
        if self.unguarded_looks > 0 && self.probes.keys().any(has_closed) {
            self.leaving_workers.extend(leaving::workers()?);
        }
        self.leaving_workers.retain(|&worker| leaving::is_leaving(worker));
        Ok(self.leaving_workers.first().copied())
    }

    fn save_sources(&mut self) {
        let sources =
            self.probes.iter().filter_map(|(&inode, probe)| Some((inode, probe.source()?))).collect();
        if self.sources != sources {
            self.sources = sources;
            self.sources_file.save(self.sources.iter().map(|(inode, source)| format!("{inode} {source}")));
        }
    }

    fn find_impostor(&mut self, guards: &[SocketGuard]) -> Impostors {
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
        let (mut earlier, mut found) = (std::mem::take(&mut self.probes), Impostors::default());
        let (now, was_idle) = (Instant::now(), std::mem::take(&mut self.idle));
        let has_watched = self.last_look.replace(now).is_some_and(|last| now - last < LONGEST_GAP);
        for (place, sockets) in suspects {
            let inode = sockets.iter().map(|socket| socket.inode).min().expect("each place has one");
            let mut probe = earlier.remove(&inode).unwrap_or_else(|| {
                // A cache may have opened it since it last listed its own.
                self.gate.writer.lock().call_roll();
                match self.sources.get(&inode) {
                    Some(&source) => Probe::Inherited(source, now),
                    None if has_watched => Probe::Due,
                    None => Probe::Answered,
                }
            });
            // A socket that closes seems to answer too, so an answer counts only if the next look still finds the socket.
            found.has_served |= matches!(probe, Probe::Answered);
            let mut is_idle = probe.finds_idle(place, &sockets);
            // It may have served readers and been paused before the probe. If the agent cannot tell, receipts wait.
            if is_idle && !was_idle.contains(&inode) && paused::may_hold(inode).unwrap_or(true) {
                (probe, is_idle) = (Probe::Answered, false);
            }
            if is_idle {
                self.idle.insert(inode);
            } else {
                found.first.get_or_insert_with(|| place.clone());
                found.lacks_module |= !sockets.iter().all(|socket| is_shut_out(socket.inode));
            }
            self.probes.insert(inode, probe);
        }
        found
    }
}

fn parse_source(line: &str) -> Option<(u64, SocketAddr)> {
    let (inode, source) = line.split_once(' ')?;
    Some((inode.parse().ok()?, source.parse().ok()?))
}
