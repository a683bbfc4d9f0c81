//! Starts a server's protocol, and joins it to the gate and the table that the cache consults.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use larkspur_gate::{Gate, Quota};
use larkspur_keys::Fingerprinter;
use larkspur_protocol::{Config, GOODBYE_TIMEOUT, Server};
use larkspur_runtime::{Clock, FreezeWatch, Protocol, Seams};
use larkspur_service::inquiry::{PageState, RequestedPage};
use larkspur_service::{
    Admin, BoundNode, CacheKeys, CancellationToken, Installer, KeysInForce, LivePublishers, NodeConfig,
    ReplyName, RoleSettings,
};
use larkspur_shm::Layout;
use larkspur_tier::{AppliedSet, HeldStream};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;

use crate::applied_set::AppliedSetOwner;
use crate::cache_keys::{cache_keys, follow_keys};
use crate::checkpoints::CheckpointThread;
use crate::inquiries::{self, Look};
use crate::kept_gate::KeptGate;
use crate::kept_lease::KeptLease;
use crate::late::LateEffects;
use crate::machine::{EdgeMachine, Effects, FinishedWork};
use crate::origin_lease::OriginLease;
use crate::predecessors::PredecessorsFile;
use crate::quota::default_quota;
use crate::shared::digest;
use crate::sink::Sink;
use crate::spool::Spool;
use crate::table_copies::{self, TableCopies};
use crate::vitals::{OwnBounds, Vitals};

const HAND_OVER_POLL: Duration = Duration::from_millis(20);
/// How long the first readers are kept waiting for an origin lease.
const START_PATIENCE: Duration = Duration::from_secs(2);
const ALIVE_INTERVAL: Duration = Duration::from_millis(500);
const START_POLL: Duration = Duration::from_millis(10);

/// What a cache consults on each request.
#[derive(Clone)]
pub struct Guard {
    /// Says whether a copy or a reply may be served.
    pub gate: Gate,
    /// Every time that is given to the gate must come from this clock.
    pub clock: Clock,
    /// Says whose a host is.
    pub publishers: LivePublishers,
    /// While the gate is unconfirmed, ask an origin only under this lease. A change of origin waits for no other
    /// server.
    pub origin_lease: OriginLease,
    /// Turns a publisher's URLs and tags into the gate's keys.
    pub fingerprinter: Fingerprinter,
    /// Which purges the gate has applied, for a cache that has a shield or is one.
    pub applied_set: Arc<AppliedSet>,
    /// For demands and for `Larkspur-Sender`. They change while the edge runs.
    pub keys: Arc<RwLock<CacheKeys>>,
    /// For the header `Larkspur-Edge`.
    pub name: ReplyName,
    /// Whether load balancers should be told to send no readers.
    pub draining: Arc<AtomicBool>,
}

/// An agent whose files are read and whose ports are bound, but which has yet to join the network.
pub struct Agent {
    node: BoundNode,
    gate: Gate,
    /// The gate as it is saved across restarts, with its checkpoint's path.
    kept: Option<(Arc<KeptGate>, PathBuf)>,
    applied_set: Arc<AppliedSet>,
    keys: Arc<RwLock<CacheKeys>>,
    origin_lease: OriginLease,
    kept_lease: Option<Arc<Mutex<KeptLease>>>,
    spool_folder: PathBuf,
    table_copies: Arc<Mutex<TableCopies>>,
    look: Option<Look>,
    ended: Option<u64>,
    /// Present once the lock is held.
    predecessors: Option<PredecessorsFile>,
    folder_in_memory: Option<PathBuf>,
    /// Where the lock is lost in a reboot, the list of [`crate::predecessors`] is kept beside this file.
    pub(crate) lasting_file: Option<PathBuf>,
    draining: Arc<AtomicBool>,
}

impl Agent {
    /// Call it inside a Tokio runtime. `S` is the cache's own section of the config.
    pub fn open<S: RoleSettings>(config: &NodeConfig<S>, seams: Seams) -> Result<Self> {
        let node = BoundNode::start(config, seams)?;
        let keys = Arc::new(RwLock::new(cache_keys(&node.keys)));
        let current = Arc::clone(&keys);
        follow_keys(node.keys.clone(), move |new| *current.write() = new);
        let gate = Gate::new();
        gate.tables().set_quota(default_quota());
        Ok(Self {
            origin_lease: OriginLease::default(),
            node,
            keys,
            gate,
            kept: None,
            kept_lease: None,
            applied_set: Arc::default(),
            spool_folder: config.spool.clone(),
            table_copies: TableCopies::new(
                config.role.data_folder().map(|folder| folder.join(format!("{}-table", S::SECTION))),
                config.spool.clone(),
            ),
            look: None,
            ended: None,
            predecessors: None,
            folder_in_memory: None,
            lasting_file: None,
            draining: Arc::default(),
        })
    }

    /// Rebuilds the gate from this checkpoint and saves it there, so that stamps outlive the process as bytes. Call it
    /// before the gate is used. The node's clock must be the machine's.
    pub fn keep_gate(&mut self, checkpoint: PathBuf, quota: Quota) {
        let network = digest(&self.guard().fingerprinter, &[]);
        let layout = Layout { quota, network, former_network: network };
        self.gate.tables().set_quota(quota);
        self.kept = Some((Arc::new(KeptGate::restore(self.gate.clone(), &checkpoint, layout)), checkpoint));
    }

    /// Lets receipts stop waiting for the last process, if the `lock` file proves that it has ended. Call it once that
    /// process's `gate` is unconfirmed, if it had one in shared memory.
    pub fn succeed(&mut self, lock: &Path, gate: Option<&Path>) {
        self.ended = self.take_lock(lock, gate);
        if gate.is_none() && self.predecessors.is_some() {
            self.keep_lease(lock);
        }
    }

    /// For an edge with no folder. It ends the origin leases of the processes that had its name in this boot.
    pub fn succeed_in_memory(&mut self) {
        let name = digest(&self.guard().fingerprinter, &[self.node.name.get()]);
        match crate::predecessors::folder_in_memory(name) {
            Ok(folder) => {
                self.take_lock(&folder.join("process"), None);
                self.folder_in_memory = self.predecessors.is_some().then_some(folder);
            }
            Err(error) => tracing::warn!(%error, "after a crash, changes may wait for an origin lease"),
        }
    }

    /// Returns the last process, if it has ended.
    fn take_lock(&mut self, lock: &Path, gate: Option<&Path>) -> Option<u64> {
        // `machine` is a hash of the boot's ID.
        let Config { machine, incarnation, address, .. } = self.node.protocol;
        match crate::process_lock::take(lock, gate, machine, incarnation) {
            Ok((held, ended)) => {
                let path = self.lasting_file.as_deref().unwrap_or(lock).with_added_extension("lineage");
                self.predecessors = PredecessorsFile::open(path, gate.unwrap_or(lock), machine, address)
                    .inspect_err(
                        |error| tracing::warn!(%error, "after a crash, changes may wait for an origin lease"),
                    )
                    .ok();
                // Only the end of the process may release it.
                std::mem::forget(held);
                ended
            }
            Err(error) => {
                tracing::warn!(%error, file = %lock.display(), "after a crash, receipts will wait for a lease");
                None
            }
        }
    }

    /// Returns the processes that have ended. It comes last, or starts that fail would push out one that had a lease.
    fn extend_predecessors(&self) -> Vec<u64> {
        let mut outlived = Vec::from_iter(self.ended);
        if let Some(predecessors) = &self.predecessors {
            let (ended, attempt) = predecessors.extend(self.node.protocol.incarnation);
            outlived.extend(ended);
            attempt.wait();
        }
        outlived.dedup();
        outlived
    }

    fn keep_lease(&mut self, lock: &Path) {
        let (lease, clock) = (self.origin_lease.clone(), self.node.clock.clone());
        match KeptLease::open(lock, self.ended, self.node.protocol.incarnation, lease, clock) {
            Ok(kept) => self.kept_lease = Some(Arc::new(kept.into())),
            Err(error) => tracing::warn!(%error, "after a crash in a split, this edge will answer 503"),
        }
    }

    pub fn guard(&self) -> Guard {
        Guard {
            gate: self.gate.clone(),
            clock: self.node.clock.clone(),
            publishers: self.node.publishers.clone(),
            origin_lease: self.origin_lease.clone(),
            fingerprinter: Fingerprinter::new(self.node.fingerprint_key),
            applied_set: Arc::clone(&self.applied_set),
            keys: Arc::clone(&self.keys),
            name: self.node.name.clone(),
            draining: Arc::clone(&self.draining),
        }
    }

    pub(crate) fn node_keys(&self) -> tokio::sync::watch::Receiver<KeysInForce> {
        self.node.keys.clone()
    }

    /// For the cache's own metrics.
    pub fn registry(&mut self) -> &mut Registry {
        &mut self.node.registry
    }

    /// Lets `larkspur explain` see what the cache holds of a page. Looking must change nothing.
    pub fn explain_with(&mut self, look: impl Fn(&RequestedPage) -> PageState + Send + Sync + 'static) {
        self.look = Some(Arc::new(look));
    }

    /// Fires on SIGINT or SIGTERM, or if the protocol thread ends.
    pub fn shutdown(&self) -> CancellationToken {
        self.node.shutdown.clone()
    }

    /// Joins the network for a cache that asks the origins in the table. Returns when that may take its first readers.
    pub async fn run(mut self, admin: Admin) -> Result<Running> {
        let lease = self.origin_lease.clone();
        let (gate, keeper): (Arc<dyn Sink>, _) = match self.kept.take() {
            Some((kept, checkpoint)) => (kept.clone(), Some(kept.keep(&checkpoint)?)),
            None => (Arc::new(self.gate.clone()), None),
        };
        let running =
            Running { keeper, ..self.join(gate, self.applied_set.clone(), Some(lease.clone()), admin)? };
        let first_lease = async {
            while !lease.is_valid(self.node.clock.now()) {
                tokio::time::sleep(START_POLL).await;
            }
        };
        _ = tokio::time::timeout(START_PATIENCE, self.node.shutdown.run_until_cancelled(first_lease)).await;
        if let Some(kept) = self.kept_lease.clone() {
            let (live, running) = (self.node.publishers.clone(), Arc::clone(&kept));
            tokio::spawn(self.shutdown().run_until_cancelled_owned(async move {
                loop {
                    // A note that is skipped only leaves less time for a restart.
                    running.try_lock().into_iter().for_each(|mut kept| kept.note_alive());
                    tokio::time::sleep(ALIVE_INTERVAL).await;
                }
            }));
            kept.lock().note_alive();
            tokio::task::spawn_blocking(move || kept.lock().borrow(&live)).await?;
        }
        Ok(running)
    }

    pub(crate) fn join(
        &mut self,
        gate: Arc<dyn Sink>,
        holder: Arc<dyn AppliedSetOwner>,
        origin_lease: Option<OriginLease>,
        admin: Admin,
    ) -> Result<Running> {
        let (protocol, city) = (Protocol::new(), self.node.protocol.city.name.clone());
        let vitals = Vitals::new(self.node.publishers.clone(), city, Arc::clone(&self.draining));
        let (bounds, has_copies) = (Arc::clone(&vitals.bounds), Arc::clone(&vitals.has_copies));
        let installer =
            self.start_installer(Arc::clone(&gate), Arc::clone(&holder), bounds, protocol.clone())?;
        let (bulk, observer) = (self.node.bulk.clone(), self.node.observer.clone());
        let spool =
            Spool::start(self.spool_folder.clone(), move |offset, bytes| bulk.end_spool_read(offset, bytes))?;
        let (stopwatch, clock) = (Arc::clone(&self.node.stopwatch), self.node.clock.clone());
        self.node.registry.register_collector(Box::new(Arc::clone(&stopwatch)));
        let late = LateEffects {
            stopwatch: Arc::clone(&stopwatch),
            clock: clock.clone(),
            gate: Arc::clone(&gate),
            holder: Arc::clone(&holder),
            spool,
            observer: observer.clone(),
        };
        self.node.chunk_host = Some(Box::new(late));
        let effects = Effects {
            gate,
            holder,
            installer,
            stopwatch,
            clock,
            observer,
            origin_lease,
            kept_lease: self.kept_lease.clone(),
            predecessors: self.predecessors.clone(),
        };
        let mut core = Server::resume(self.node.protocol.clone(), self.node.clock.now(), effects.take_over());
        if effects.origin_lease.is_some() {
            core.use_origins();
        }
        self.ended.into_iter().for_each(|ended| core.succeed(ended));
        core.outlive(&self.extend_predecessors());
        if self.node.remembered_table.is_some() || self.node.remembered_roster.is_some() {
            core.recall_table(self.node.remembered_table);
        }
        if let Some((network, roster)) = self.node.remembered_roster.clone() {
            core.recall_roster(self.node.clock.now(), network, roster);
        }
        self.kept_lease.iter().for_each(|kept| kept.lock().enter_network(core.network()));
        let protocol = self.node.run_with(
            protocol,
            EdgeMachine {
                shown: Default::default(),
                vitals,
                core,
                effects,
                bulk: self.node.bulk.clone(),
                freezes: FreezeWatch::new(self.node.clock.clone()),
            },
            admin,
        )?;
        inquiries::answer(&self.node, self.look.take(), Arc::clone(&self.table_copies));
        let keep = table_copies::keep(
            Arc::clone(&self.table_copies),
            has_copies,
            protocol.clone(),
            self.node.publishers.clone(),
        );
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(keep));
        Ok(Running {
            protocol,
            keeper: None,
            kept_lease: self.kept_lease.clone(),
            folder_in_memory: self.folder_in_memory.take(),
        })
    }

    fn start_installer(
        &self,
        gate: Arc<dyn Sink>,
        holder: Arc<dyn AppliedSetOwner>,
        bounds: Arc<Mutex<OwnBounds>>,
        protocol: Protocol<EdgeMachine>,
    ) -> std::io::Result<Installer> {
        let Guard { clock, publishers: live, fingerprinter, .. } = self.guard();
        let (observer, expecting) = (self.node.observer.clone(), Arc::clone(&holder));
        let (kept_before, kept_after) = (self.kept_lease.clone(), self.kept_lease.clone());
        Installer::start(
            live.clone(),
            move |old, new| {
                kept_before.iter().for_each(|kept| kept.lock().expect_table(new.version()));
                expecting
                    .update(&mut |applied_set| applied_set.expect_through(HeldStream::Table, new.version()));
                gate.prepare(&fingerprinter, old, new, clock.now());
                OwnBounds::follow(&bounds, old, new);
                if new.rewinds(old) {
                    gate.invalidate_all();
                    tracing::warn!(
                        "invalidated every copy, because the publishers have gone back to an earlier state"
                    );
                }
            },
            move |snapshot| {
                let version = live.current().version();
                holder.installed(version);
                kept_after.iter().for_each(|kept| kept.lock().keep_table(Arc::clone(&live.current())));
                observer.iter().for_each(|observer| observer.installed(version));
                protocol.send(FinishedWork::TableInstalled(snapshot));
            },
        )
    }
}

pub struct Running {
    protocol: Protocol<EdgeMachine>,
    keeper: Option<CheckpointThread>,
    folder_in_memory: Option<PathBuf>,
    kept_lease: Option<Arc<Mutex<KeptLease>>>,
}

impl Running {
    /// Has other servers take over feeding and relaying, which takes two seconds at most. The cache may serve
    /// meanwhile.
    pub async fn hand_over(&self) {
        let is_done = |machine: &mut EdgeMachine, now| {
            machine.core.hand_over(now);
            machine.core.has_handed_over(now)
        };
        while self.protocol.call(is_done).await == Some(false) {
            tokio::time::sleep(HAND_OVER_POLL).await;
        }
    }

    /// Tells the network that receipts need no longer wait for this server. Call it only when the cache can
    /// serve no more copies. If the process just ends, receipts wait for its lease to run out, which is safe.
    pub async fn leave(self) {
        self.protocol.call(|machine, _| machine.core.end_origin_lease()).await;
        let heard = async {
            while self.protocol.call(|machine, _| machine.core.are_goodbyes_heard()).await == Some(false) {
                tokio::time::sleep(HAND_OVER_POLL).await;
            }
        };
        if tokio::join!(self.hand_over(), tokio::time::timeout(GOODBYE_TIMEOUT, heard)).1.is_err() {
            tracing::warn!(
                "no majority of intakes has answered this server's goodbye, so changes of origin may wait for it. \
                 Start it again, or use `larkspur node retire`"
            );
        } else if let Some(folder) = &self.folder_in_memory
            && self.protocol.call(|machine, _| machine.core.owes_earlier_goodbyes()).await == Some(false)
        {
            // One that stays only makes the next process repeat these goodbyes.
            _ = std::fs::remove_dir_all(folder);
        }
        self.leave_cache_running().await;
    }

    /// As [`Self::leave`], for a cache that runs on unconfirmed. It keeps its origin lease, and so may serve stale.
    pub(crate) async fn leave_cache_running(self) {
        self.hand_over().await;
        self.protocol.stop().await;
        self.kept_lease.iter().for_each(|kept| kept.lock().discard());
        self.keeper.into_iter().for_each(CheckpointThread::finish);
    }
}
