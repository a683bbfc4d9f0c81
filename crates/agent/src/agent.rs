use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use anyhow::Result;
use larkspur_gate::Gate;
use larkspur_keys::Fingerprinter;
use larkspur_protocol::Edge;
use larkspur_runtime::{Clock, FreezeWatch, Protocol, Seams};
use larkspur_service::inquiry::{Holding, Page};
use larkspur_service::{
    Admin, CacheKeys, CancellationToken, Config, Installer, KeysInForce, LivePublishers, Node, RoleSettings,
};
use larkspur_tier::{Holdings, Source};
use larkspur_types::STALENESS_BOUND;
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;

use crate::cache_keys::{cache_keys, follow_keys};
use crate::holdings::Holder;
use crate::inquiries::{self, Look};
use crate::late::LateEffects;
use crate::machine::{Done, EdgeMachine, Effects};
use crate::publishers;
use crate::registration::Registration;
use crate::sink::Sink;
use crate::spool::Spool;
use crate::vitals::{Bounds, Vitals};

const HAND_OVER_POLL: Duration = Duration::from_millis(20);
/// An edge whose disk takes longer stops without a goodbye.
const DISK_PATIENCE: Duration = Duration::from_secs(3);

/// What a cache consults on each request.
#[derive(Clone)]
pub struct Guard {
    /// Says whether a copy or a reply may be served.
    pub gate: Gate,
    /// Every time that is given to the gate must come from this clock.
    pub clock: Clock,
    /// Says whose a host is.
    pub publishers: LivePublishers,
    /// Unless the gate is confirmed, ask no origin by an older version of the publishers, since no receipt would wait
    /// for that. It is zero once this process has been confirmed.
    pub least_version: Arc<AtomicU64>,
    /// Turns a publisher's URLs and tags into the gate's keys.
    pub fingerprinter: Fingerprinter,
    /// Which purges the gate has applied, for a cache that has a shield or is one.
    pub holdings: Arc<Holdings>,
    /// For demands and for `Larkspur-Sender`. They change while the edge runs.
    pub keys: Arc<RwLock<CacheKeys>>,
    /// For the header `Larkspur-Edge`.
    pub name: String,
}

/// An agent whose files are read and whose ports are bound, but which has yet to join the network.
pub struct Agent {
    node: Node,
    gate: Gate,
    holdings: Arc<Holdings>,
    keys: Arc<RwLock<CacheKeys>>,
    registration: Arc<Registration>,
    publishers_file: PathBuf,
    spool_folder: PathBuf,
    look: Option<Look>,
}

impl Agent {
    /// Call it inside a Tokio runtime. `S` is the cache's own section of the config.
    pub fn open<S: RoleSettings>(config: &Config<S>, seams: Seams) -> Result<Self> {
        let node = Node::start(config, seams)?;
        let keys = Arc::new(RwLock::new(cache_keys(&node.keys)));
        let current = Arc::clone(&keys);
        follow_keys(node.keys.clone(), move |new| *current.write() = new);
        let path = config.role.data_folder().map(|folder| folder.join(format!("{}-routes.json", S::SECTION)));
        let edge = publishers::edge_id(&node.keys.borrow());
        Ok(Self {
            registration: Registration::open(path, edge).start()?,
            node,
            keys,
            gate: Gate::new(),
            holdings: Arc::default(),
            publishers_file: config.publishers.clone(),
            spool_folder: config.spool.clone(),
            look: None,
        })
    }

    pub fn guard(&self) -> Guard {
        Guard {
            gate: self.gate.clone(),
            clock: self.node.clock.clone(),
            publishers: self.node.publishers.clone(),
            least_version: Arc::clone(&self.registration.least_version),
            fingerprinter: Fingerprinter::new(self.node.fingerprint_key),
            holdings: Arc::clone(&self.holdings),
            keys: Arc::clone(&self.keys),
            name: self.node.name.clone(),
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
    pub fn explain_with(&mut self, look: impl Fn(&Page) -> Holding + Send + Sync + 'static) {
        self.look = Some(Arc::new(look));
    }

    /// Fires on SIGINT or SIGTERM, or if the protocol thread ends.
    pub fn shutdown(&self) -> CancellationToken {
        self.node.shutdown.clone()
    }

    /// Joins the network, and returns when the cache may take its first readers.
    pub async fn run(mut self, admin: Admin) -> Result<Running> {
        let running = self.join(Arc::new(self.gate.clone()), self.holdings.clone(), admin)?;
        let (registration, clock) = (Arc::clone(&self.registration), self.node.clock.clone());
        tokio::spawn(publishers::register_when_confirmed(
            registration,
            self.node_keys(),
            self.gate.clone(),
            clock,
        ));
        publishers::await_first(&self.node, &self.registration, &self.publishers_file).await?;
        Ok(running)
    }

    pub(crate) fn join(
        &mut self,
        gate: Arc<dyn Sink>,
        holder: Arc<dyn Holder>,
        admin: Admin,
    ) -> Result<Running> {
        let (protocol, vitals) = (Protocol::new(), Vitals::default());
        let bounds = Arc::clone(&vitals.bounds);
        let installer =
            self.start_installer(Arc::clone(&gate), Arc::clone(&holder), bounds, protocol.clone())?;
        let (bulk, observer) = (self.node.bulk.clone(), self.node.observer.clone());
        let spool =
            Spool::start(self.spool_folder.clone(), move |offset, bytes| bulk.end_spool_read(offset, bytes))?;
        let late = LateEffects {
            gate: Arc::clone(&gate),
            holder: Arc::clone(&holder),
            spool,
            observer: observer.clone(),
        };
        self.node.chunk_host = Some(Box::new(late));
        let effects = Effects { gate, holder, installer, observer };
        let mut core = Edge::resume(self.node.protocol.clone(), self.node.clock.now(), effects.take_over());
        if let Some(claim) = self.node.remembered_table {
            core.recall_table(claim);
        }
        if let Some((network, roster)) = self.node.remembered_roster.clone() {
            core.recall_roster(self.node.clock.now(), network, roster);
        }
        let protocol = self.node.run_with(
            protocol,
            EdgeMachine {
                shown: Default::default(),
                vitals,
                registration: Arc::clone(&self.registration),
                core,
                effects,
                bulk: self.node.bulk.clone(),
                freezes: FreezeWatch::new(self.node.clock.clone()),
            },
            admin,
        )?;
        inquiries::answer(&self.node, self.look.take());
        Ok(Running { protocol, registration: Arc::clone(&self.registration) })
    }

    fn start_installer(
        &self,
        gate: Arc<dyn Sink>,
        holder: Arc<dyn Holder>,
        bounds: Arc<Mutex<Bounds>>,
        protocol: Protocol<EdgeMachine>,
    ) -> std::io::Result<Installer> {
        let Guard { clock, publishers: live, fingerprinter, .. } = self.guard();
        let (observer, expecting) = (self.node.observer.clone(), Arc::clone(&holder));
        let registration = Arc::clone(&self.registration);
        Installer::start(
            live.clone(),
            move |old, new| {
                expecting.update(&mut |holdings| holdings.expect_through(Source::Table, new.version()));
                gate.prepare(&fingerprinter, old, new, clock.now());
                registration.prepare(new);
                Bounds::follow(&bounds, old, new);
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
                observer.iter().for_each(|observer| observer.installed(version));
                protocol.send(Done::TableInstalled(snapshot));
            },
        )
    }
}

pub struct Running {
    protocol: Protocol<EdgeMachine>,
    registration: Arc<Registration>,
}

impl Running {
    /// Has other servers take over as head and relay, which takes two seconds at most. The cache may
    /// serve on meanwhile.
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
        self.hand_over().await;
        let age = self.protocol.call(|machine, now| machine.core.status(now).confirmation_age_ms).await;
        let is_in_touch = age.flatten().is_some_and(|age| Duration::from_millis(age) < STALENESS_BOUND);
        let deadline = Instant::now() + DISK_PATIENCE;
        let is_leaving = self.registration.leave(is_in_touch);
        while is_leaving && !self.registration.has_left() && Instant::now() < deadline {
            tokio::time::sleep(HAND_OVER_POLL / 4).await;
        }
        if self.registration.has_left() {
            self.protocol.stop().await;
        }
    }
}
