//! The agent's side of the gate in shared memory: purges, leases, and which publisher owns each host.

use larkspur_gate::Occupancy;
use larkspur_keys::{Fingerprinter, Host, PublisherKeys};
use larkspur_protocol::{Bookmark, Dates, FrameRef, Symptom};
use larkspur_publishers::Publishers;
use larkspur_runtime::boot_time;
use larkspur_service::CancellationToken;
use larkspur_shm::{Attendance, GateWriter, Purger};
use larkspur_tier::AppliedSet;
use larkspur_types::Time;
use parking_lot::Mutex;

use crate::applied_set::AppliedSetOwner;
use crate::cache_state::CacheState;
use crate::observer::ModeSwitch;
use crate::sink::Sink;

/// A confirmation waits while so many are written.
const HOSTS_AT_ONCE: usize = 128;

pub struct SharedGateOwner {
    /// The lock is among the agent's own threads. No cache ever takes it.
    pub writer: Mutex<GateWriter>,
    purger: Purger,
    /// Fires if the gate's file system has no room for a host.
    pub overflow: CancellationToken,
    cache: Mutex<CacheState>,
    pub observer: ModeSwitch,
    fingerprinter: Fingerprinter,
    /// The newest table, for as long as the gate's hosts are the last agent's. A new agent may pass through older
    /// versions than that one had, and following them would cost the copies of every host that has changed since.
    deferred: Mutex<Option<Publishers>>,
}

/// A keyed hash that is the same in every release.
pub fn digest(fingerprinter: &Fingerprinter, parts: &[&str]) -> u64 {
    fingerprinter.publisher(&["\n", &parts.join("\n")].concat()).everything().to_bits()
}

/// An earlier release could store a name with a final dot, which no reader can ask for, and which would be taken here
/// for another publisher's.
fn host_named(name: &str) -> Option<Host> {
    Host::parse_pattern(name).ok().filter(|host| host.as_str() == name)
}

impl SharedGateOwner {
    pub fn new(writer: GateWriter, fingerprinter: Fingerprinter) -> Self {
        let deferred = Some(Publishers::default()).into();
        Self {
            purger: writer.purger(),
            writer: writer.into(),
            overflow: CancellationToken::new(),
            cache: Mutex::default(),
            observer: ModeSwitch::default(),
            fingerprinter,
            deferred,
        }
    }

    pub fn set_cache_state(&self, state: CacheState) {
        *self.cache.lock() = state;
        let is_unguarded = matches!(self.cache_state(), CacheState::Unguarded(_));
        self.writer.lock().set_unguarded(is_unguarded);
    }

    /// Why a module says that some readers skip the gate.
    pub fn modules_fault(&self) -> Option<String> {
        match self.writer.lock().attendance() {
            Attendance::Unguarded(reason) => Some(reason),
            _ => None,
        }
    }

    /// A cache that has never enforced may lose its module or skip it, and holds no receipt for that.
    pub fn cache_state(&self) -> CacheState {
        let state = self.cache.lock().clone();
        match state {
            CacheState::Unguarded(_) | CacheState::Suspect if self.observer.has_never_enforced() => {
                self.modules_fault().map_or(CacheState::NeverSeen, |_| CacheState::Guarded)
            }
            state => state,
        }
    }

    /// Kills the copies of each host that is not as the last agent left it.
    fn follow_first(&self, table: &Publishers, now: Time) {
        let none = Publishers::default();
        let hosts = table.hosts_unshared_with(&none).filter_map(|(name, _)| host_named(&name));
        self.writer.lock().retain_hosts(hosts);
        self.follow(&none, table, now);
    }

    fn follow(&self, old: &Publishers, new: &Publishers, now: Time) {
        // In the versions that the gate has missed or lost, a host may have gained a publisher and lost it again.
        let followed = self.writer.lock().table_version();
        for host in new.unlisted_since(old, followed).filter_map(|name| host_named(&name)) {
            self.writer.lock().remove_host(&host);
        }
        let has_new_bound = |id| old.bound_since(id) != new.bound_since(id);
        let rebound = new.bounds_since(old).into_iter().filter_map(|(id, _)| new.by_id(id));
        let rebound =
            rebound.flat_map(|it| &it.hosts).filter_map(|it| Some((it.into(), new.listed_route(it)?)));
        let others = new.hosts_unshared_with(old).filter(|(_, it)| !has_new_bound(it.id));
        self.writer.lock().reserve_hosts(new.host_count());
        let (mut moved, mut last) = (Vec::new(), None);
        for (name, route) in rebound.chain(others) {
            let (Some(host), id, generation) = (host_named(&name), route.id, route.generation) else {
                continue;
            };
            let has_moved =
                old.listed_route(&name).is_none_or(|was| (was.generation, was.id) != (generation, id));
            if has_moved {
                // A publisher's hosts come together, and seldom differ in their generations.
                last.take_if(|(known, ..): &mut (_, _, _)| *known != (id, generation));
                let (_, owner, source) = *last.get_or_insert_with(|| {
                    let source = digest(&self.fingerprinter, &[&route.origin(), &generation.to_string()]);
                    ((id, generation), self.fingerprinter.publisher(id), source)
                });
                moved.push((host.clone(), owner, source));
            }
            let has_terms = has_new_bound(id) || has_moved && new.bound_since(id) > 0;
            if (has_terms || moved.len() == HOSTS_AT_ONCE) && !self.set_owners(&mut moved) {
                return;
            }
            if let Some(entry) = has_terms.then(|| new.entry(id)).flatten() {
                let bound = entry.publisher.staleness_bound();
                self.writer.lock().set_terms(&host, bound, entry.grace_after(old), now);
            }
        }
        if self.set_owners(&mut moved) {
            self.writer.lock().set_table_version(new.version());
        }
    }

    fn set_owners(&self, moved: &mut Vec<(Host, PublisherKeys, u64)>) -> bool {
        let fits = self.writer.lock().set_owners(moved);
        moved.clear();
        if !fits {
            self.overflow.cancel();
        }
        fits
    }
}

impl AppliedSetOwner for SharedGateOwner {
    fn update(&self, change: &mut dyn FnMut(&AppliedSet)) {
        change(self.purger.applied_set());
    }

    /// The writer knows which version the gate's hosts follow, and that may be another.
    fn installed(&self, _: u64) {}
}

impl Sink for SharedGateOwner {
    fn apply(&self, frames: &[FrameRef<'_>], dates: Dates) {
        self.purger.apply_frames(frames.iter().map(FrameRef::purges), dates.drop_by, dates.heard_by);
    }

    fn invalidate_all(&self) {
        self.writer.lock().invalidate_all();
    }

    fn confirm(&self, as_of: Time) {
        // A table is still deferred if it is older than the last agent's, as when every intake was restored from a
        // backup.
        let mut deferred = self.deferred.lock();
        deferred.take().inspect(|table| self.follow_first(table, boot_time()));
        self.writer.lock().confirm(as_of);
        self.observer.confirm(&self.writer, as_of);
    }

    fn withdraw_confirmation(&self) {
        self.writer.lock().withdraw_confirmation();
    }

    fn set_origin_lease(&self, overdue: Time, ends: Time) {
        self.writer.lock().lapses().set_origin_lease(overdue, ends);
    }

    fn occupancy(&self) -> Occupancy {
        self.purger.occupancy()
    }

    fn set_draining(&self, is_draining: bool) {
        self.writer.lock().set_draining(is_draining);
    }

    fn cache_symptoms(&self) -> Vec<Symptom> {
        // In this order, so that no report lacks both an unguarded cache and its excuse.
        self.observer.symptoms().chain(self.cache_state().symptom()).collect()
    }

    fn bookmark(&self) -> Option<Bookmark> {
        Bookmark::from_words(&self.writer.lock().bookmark()?)
    }

    fn set_bookmark(&self, bookmark: &Bookmark) {
        self.writer.lock().set_bookmark(bookmark.words());
    }

    fn prepare(&self, _: &Fingerprinter, old: &Publishers, new: &Publishers, now: Time) {
        let mut deferred = self.deferred.lock();
        if deferred.is_none() {
            drop(deferred);
            self.follow(old, new, now);
        } else if new.version() < self.writer.lock().table_version() {
            *deferred = Some(new.clone());
        } else {
            // With the lock held, so that no confirmation covers hosts that are half followed.
            *deferred = None;
            self.follow_first(new, now);
        }
    }
}
