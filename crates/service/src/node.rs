//! Starts everything that a daemon has apart from its role.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use larkspur_path::Paths;
use larkspur_protocol::{ChunkWorker, City, FormerTable, NetworkId, Roster, SignedRoster, TableEntry};
use larkspur_runtime::{
    BulkThread, Clock, CoreReport, Machine, Observer, Protocol, Seams, Socket, WANTED_BUFFER_BYTES, Wiring,
    boot_time,
};
use prometheus_client::registry::Registry;
use rustc_hash::FxBuildHasher;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::admin::{METRIC_PREFIX, Port};
use crate::bulk::{Bulk, BulkWork, ChunkHost};
use crate::calls::Calls;
use crate::files::FileWatch;
use crate::memory::Memory;
use crate::node_keys::KeyFiles;
use crate::rekeying::whereabouts::Whereabouts;
use crate::rekeying::{self, Rekeyer};
use crate::reload::Reloader;
use crate::stopwatch::{ClockReader, Stopwatch};
use crate::{
    Admin, KeysInForce, LivePublishers, NodeConfig, NodeKeys, Questions, ReplyName, RoleSettings, http,
};

const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
const READINESS_INTERVAL: Duration = Duration::from_secs(1);
/// A whole fleet asks for a new packet key at once.
const REKEYING_INBOX_DATAGRAMS: usize = 4096;

/// A node whose files are read and whose UDP and admin ports are bound. A role takes what it needs
/// from the public fields, builds its [`Machine`] and calls [`BoundNode::run`].
pub struct BoundNode {
    pub clock: Clock,
    /// An intake's is its city.
    pub name: ReplyName,
    /// The role's [`Machine`] must pass briefs to it, and take its notes.
    pub bulk: Bulk,
    pub calls: Calls,
    pub stopwatch: Arc<Stopwatch>,
    /// An edge sets it before it runs.
    pub chunk_host: Option<Box<dyn ChunkHost>>,
    pub questions: Questions,
    pub keys: watch::Receiver<KeysInForce>,
    pub protocol: larkspur_protocol::Config,
    /// The newest that an earlier process knew, for an edge.
    pub remembered_roster: Option<(NetworkId, SignedRoster)>,
    pub remembered_table: Option<FormerTable>,
    /// The table on an intake's disk, which it sets before it runs.
    pub stored_table: Vec<TableEntry>,
    pub fingerprint_key: [u8; 32],
    /// Empty until the role's [`crate::Installer`] puts the network's table in force.
    pub publishers: LivePublishers,
    /// For the role's signed paths on the admin port.
    /// Fires on SIGINT or SIGTERM.
    pub shutdown: CancellationToken,
    pub observer: Option<Arc<dyn Observer>>,
    /// For the role's own metrics. Their names get the prefix `larkspur_`.
    pub registry: Registry,
    /// Taken by `run`.
    idle: Option<Unstarted>,
}

struct Unstarted {
    wiring: Wiring,
    work: BulkWork,
    reloader: Reloader,
    rekeying: rekeying::RekeyerParts,
    whereabouts: Option<Whereabouts>,
    admin: TcpListener,
    intakes: watch::Sender<Vec<(u8, SocketAddr)>>,
}

impl BoundNode {
    /// Call it inside a Tokio runtime.
    pub fn start<S: RoleSettings>(config: &NodeConfig<S>, seams: Seams) -> Result<Self> {
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
        let shutdown = on_signals(Arc::clone(&config.has_moved))?;

        let secrets_file = FileWatch::new(&config.secrets);
        let mut secrets = NodeKeys::of(config)?;
        let name = ReplyName::from(secrets.enrolled_as().unwrap_or(&config.city));

        let memory = Memory::open(config, &secrets);
        secrets.succeed(memory.name());
        let whereabouts = Whereabouts::of(config, &memory);
        let remembered_table = memory.table();
        let remembered_roster = memory.roster().map(|roster| (memory.network(), roster.clone()));
        let mut protocol = protocol_config(config, &secrets, seams.machine.map_or_else(this_machine, Ok)?);
        protocol.seeds.extend(memory.peers());
        let keys = watch::Sender::new(KeysInForce::new(secrets.clone(), memory.packet_key()));
        let (unsealed, inbox) = mpsc::channel(REKEYING_INBOX_DATAGRAMS);
        let wiring = Wiring {
            socket: bind(config)?,
            paths: Paths::new(protocol.address, protocol.incarnation),
            keyring: keys.borrow().keyring(),
            unsealed,
            seams,
            bulk: None,
        };
        let publishers = LivePublishers::default();
        let (traded, trades) = mpsc::channel(1);
        let reloader = Reloader {
            publishers: publishers.clone(),
            files: KeyFiles::of(config),
            name: name.clone(),
            watch: secrets_file,
            trades,
            keys: keys.clone(),
            error: watch::Sender::default(),
        };
        let rekeying = rekeying::RekeyerParts {
            address: config.address,
            memory,
            configured_intakes: config.intakes.iter().map(|intake| intake.address).collect(),
            seeds: config.seeds.clone(),
            publishers: publishers.clone(),
            keys: keys.clone(),
            inbox,
            traded,
        };
        let admin = http::listen(config.admin).context("for `admin`")?;
        tracing::info!(
            role = S::SECTION,
            version = env!("CARGO_PKG_VERSION"),
            city = config.city,
            address = %config.address,
            admin = %config.admin,
            emulated_links = wiring.seams.transport.is_some(),
            "starting"
        );
        for warning in &config.warnings {
            tracing::warn!(warning, "the config needs attention");
        }
        let thread = BulkThread::new()?;
        let calls = Calls::new(config.address, thread.clone());
        let (stopwatch, intakes) = (Arc::default(), watch::Sender::default());
        let reader = ClockReader::new(Arc::clone(&stopwatch), config.address, intakes.subscribe());
        let (work, bulk) = BulkWork::new(
            ChunkWorker::new(&protocol),
            calls.clone(),
            reader,
            wiring.seams.clock.clone(),
            thread,
        );
        Ok(Self {
            name,
            questions: Questions {
                calls: calls.clone(),
                keys: keys.subscribe(),
                publishers: publishers.clone(),
            },
            calls,
            stopwatch,
            bulk,
            chunk_host: None,
            keys: keys.subscribe(),
            clock: wiring.seams.clock.clone(),
            protocol,
            remembered_roster,
            remembered_table,
            stored_table: Vec::new(),
            fingerprint_key: secrets.fingerprint_key.0,
            publishers,
            shutdown,
            observer: wiring.seams.observer.clone(),
            registry: Registry::with_prefix(METRIC_PREFIX),
            idle: Some(Unstarted { wiring, work, reloader, rekeying, whereabouts, admin, intakes }),
        })
    }

    /// Starts the protocol thread, the bulk thread and the admin port, which run until [`Protocol::stop`].
    /// Metrics must be registered by now.
    pub fn run<M: Machine>(&mut self, machine: M, admin: Admin) -> Result<Protocol<M>> {
        self.run_with(Protocol::new(), machine, admin)
    }

    /// Like [`BoundNode::run`], for a machine whose parts needed the handle first.
    pub fn run_with<M: Machine>(
        &mut self,
        protocol: Protocol<M>,
        machine: M,
        admin: Admin,
    ) -> Result<Protocol<M>> {
        let Unstarted { mut wiring, mut work, reloader, rekeying, whereabouts, admin: listener, intakes } =
            self.idle.take().context("this node is already running")?;
        let woken = protocol.clone();
        (work.host, work.wake_protocol) = (self.chunk_host.take(), Box::new(move || woken.wake()));
        wiring.spawn_bulk(self.bulk.thread.clone(), work, self.shutdown.clone())?;
        larkspur_runtime::spawn(protocol.clone(), machine, wiring, self.shutdown.clone())?;
        let port = Port {
            protocol: protocol.clone(),
            role: admin,
            registry: std::mem::take(&mut self.registry),
            city: self.protocol.city.name.clone(),
            address: self.protocol.address,
            started: boot_time(),
            publishers: self.publishers.clone(),
            keys: self.keys.clone(),
            secrets_error: reloader.error.subscribe(),
            shutdown: self.shutdown.clone(),
        };
        tokio::spawn(port.serve(listener));
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(reloader.run(protocol.clone())));
        let stored_table = std::mem::take(&mut self.stored_table);
        let rekeyer = Rekeyer::new(rekeying, protocol.clone());
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(rekeyer.run(stored_table)));
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(follow_status(protocol.clone(), intakes)));
        if let Some(whereabouts) = whereabouts {
            let keys = self.keys.clone();
            tokio::spawn(whereabouts.watch(
                protocol.clone(),
                move || keys.borrow().node.clone(),
                self.shutdown.clone(),
            ));
        }
        if let Some(observer) = self.observer.clone() {
            tokio::spawn(protocol.stopped().run_until_cancelled_owned(keep_flushing(observer)));
        }
        Ok(protocol)
    }
}

fn bind<S>(config: &NodeConfig<S>) -> Result<Socket> {
    let address = config.bind.unwrap_or(config.address);
    let socket = Socket::bind(address).with_context(|| format!("cannot bind the UDP address {address}"))?;
    let granted = socket.receive_buffer_bytes();
    if granted < WANTED_BUFFER_BYTES {
        tracing::warn!(
            granted,
            wanted = WANTED_BUFFER_BYTES,
            "net.core.rmem_max limits the UDP receive buffer"
        );
    }
    Ok(socket)
}

/// Containers share their kernel's boot id, as they share its fate.
fn this_machine() -> Result<u64> {
    let path = "/proc/sys/kernel/random/boot_id";
    let boot_id = std::fs::read(path).with_context(|| format!("cannot read {path}"))?;
    Ok(FxBuildHasher.hash_one(boot_id))
}

fn protocol_config<S>(config: &NodeConfig<S>, keys: &NodeKeys, machine: u64) -> larkspur_protocol::Config {
    let listed = config.intakes.iter().map(|intake| (intake.city.clone(), intake.address));
    let (roster, ways_in) = match config.index {
        None => (Roster::founding(listed), Vec::new()),
        Some(index) => (Roster::unknown(index), listed.map(|(_, address)| address).collect()),
    };
    larkspur_protocol::Config {
        address: config.address,
        city: City { name: config.city.clone(), location: config.location },
        intakes: roster.addresses(),
        roster,
        seeds: [&config.seeds[..], &ways_in].concat(),
        machine,
        incarnation: crate::random_u64(),
        tuning: config.protocol.clone(),
        credentials: keys.credentials.clone(),
    }
}

/// A signal also calls off any start at a new address.
fn on_signals(has_moved: Arc<AtomicBool>) -> Result<CancellationToken> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let shutdown = CancellationToken::new();
    let token = shutdown.clone();
    tokio::spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        tracing::info!("shutting down");
        token.cancel();
        has_moved.store(false, Ordering::Relaxed);
    });
    Ok(shutdown)
}

/// Logs each change of readiness, and tells an edge's [`ClockReader`] where the intakes are.
async fn follow_status<M: Machine>(protocol: Protocol<M>, intakes: watch::Sender<Vec<(u8, SocketAddr)>>) {
    let mut logged = None;
    for pause in [Duration::ZERO].into_iter().chain(std::iter::repeat(READINESS_INTERVAL)) {
        tokio::time::sleep(pause).await;
        let Some(report) = protocol.call(|machine, now| machine.brief_report(now)).await else {
            continue;
        };
        if let CoreReport::Edge(edge) = &report {
            intakes.send_replace(
                (0..).zip(edge.roster.addresses()).filter(|it| edge.roster.has(it.0)).collect(),
            );
        }
        let trouble = report.trouble();
        if !pause.is_zero() && logged.replace(trouble) != Some(trouble) {
            match trouble {
                None => tracing::info!("ready"),
                Some(reason) => tracing::warn!(reason, "not ready"),
            }
        }
    }
}

async fn keep_flushing(observer: Arc<dyn Observer>) {
    loop {
        tokio::time::sleep(FLUSH_INTERVAL).await;
        observer.flush();
    }
}
