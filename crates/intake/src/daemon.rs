//! Starts an intake's parts, and stops them in order.

use std::fs::Permissions;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use larkspur_history::Recorder;
use larkspur_keys::Fingerprinter;
use larkspur_log::{Folder, Log, LogOptions, LogReader, Storage, TableStore, VoteFile, VoteOwner};
use larkspur_protocol::{Intake, IntakeConfig, Stored, StoredTable};
use larkspur_runtime::{Protocol, Seams};
use larkspur_service::{
    Admin, BoundNode, CancellationToken, Installer, NodeConfig, NodeKeys, TlsFiles, http, workers,
};
use rustix::process::{Resource, getrlimit};
use serde_json::json;
use tokio::task::JoinHandle;

use crate::admission::Admission;
use crate::desk::OperatorDesk;
use crate::disk::DiskFailure;
use crate::feed::{FeedParts, PurgeFeed};
use crate::health::drains;
use crate::health::fleet_file::FleetFile;
use crate::health::record::HealthRecord;
use crate::health::watch::watch;
use crate::history::messages::ROWS_TO_REFILL;
use crate::history::{History, Witnessing};
use crate::id::IdKey;
use crate::machine::{DiskQueues, IntakeCommand, IntakeMachine, Services, TableLinks};
use crate::metrics::IntakeMetrics;
use crate::origin_file::OriginFile;
use crate::outcomes::SaveOutcomes;
use crate::peers::OtherIntakes;
use crate::publishers::{Adopter, TableEditor, TableFreshness, backups};
use crate::receipt_times::ReceiptTimes;
use crate::service::Service;
use crate::succession::SuccessionFile;
use crate::unsettled::Unsettled;
use crate::waiters::Waiters;
use crate::{IntakeLimits, IntakeSettings, answerer, index, owner, roster};

/// For the log, the admin port and reloads.
const RESERVED_DESCRIPTORS: usize = 512;
/// An HTTP thread's runtime and listeners, and a connection that each may accept just as another takes the last place.
const THREAD_DESCRIPTORS: usize = 8;
/// Inside the data folder.
const TABLE_FOLDER: &str = "table";
const HISTORY_FOLDER: &str = "history";
const BACKUPS_FOLDER: &str = "backups";
const SPOOL_FOLDER: &str = "spool";
const ORIGIN_LEASES_FILE: &str = "origin-leases";
const HOLDS_FILE: &str = "holds.json";
const FLEET_FILE: &str = "fleet";
const SUCCESSION_FILE: &str = "succession.json";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntakeExit {
    Stopped,
    /// The disk was empty, and peers have told this intake its index. It must start again to join under that index.
    IndexShown(u8),
}

/// Runs an intake until SIGINT or SIGTERM, or until it must start again.
pub fn run(config: &NodeConfig<IntakeSettings>, seams: Seams, trust_disks: bool) -> Result<IntakeExit> {
    roster::check_company(config)?;
    let folder = Folder::lock(&config.role.data)?;
    owner::check(&config.role.data, &NodeKeys::of(config)?.fingerprint_key.0)?;
    let table_path = config.role.data.join(TABLE_FOLDER);
    let table_folder = Folder::lock(&table_path)?;
    // It holds the hashes of tokens.
    std::fs::set_permissions(&table_path, Permissions::from_mode(0o700))
        .with_context(|| format!("cannot make {} private", table_path.display()))?;
    let log = folder.try_clone()?;
    let ending = workers::runtime()?
        .block_on(async { Daemon::start(config, seams, log, table_folder, trust_disks)?.stopped().await })?;
    if let IntakeExit::IndexShown(index) = ending {
        index::record(index, &folder, &config.role.data)?;
    }
    Ok(ending)
}

const HAND_OVER_POLL: Duration = Duration::from_millis(20);

pub struct Daemon {
    /// Where it takes purges.
    pub address: SocketAddr,
    pub shutdown: CancellationToken,
    serving: Vec<JoinHandle<()>>,
    delivering: Vec<JoinHandle<()>>,
    protocol: Protocol<IntakeMachine>,
    recorder: Recorder,
    witnessing: Arc<Witnessing>,
    fleet_file: Arc<FleetFile>,
}

impl Daemon {
    /// Needs a tokio runtime, for all but the publishers' port. For `trust_disks`, see [`IntakeConfig::trust_disks`].
    pub fn start(
        config: &NodeConfig<IntakeSettings>,
        seams: Seams,
        storage: impl Storage + 'static,
        table_storage: impl Storage + 'static,
        trust_disks: bool,
    ) -> Result<Self> {
        let (store, stored_table) = open_table(table_storage, &config.role)?;
        let config = &index::with_recorded(config, &stored_table);
        let settings = &config.role;
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let intake_config = IntakeConfig {
            index: config.intake_index().context("[[intakes]] does not list this intake")?,
            trust_disks,
            wall_time,
            has_fresh_keys: config.lab.is_some(),
            origin_lease: Duration::from_secs(settings.origin_lease_s.into()),
        };
        let tls = settings.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
        let mut node = BoundNode::start(config, seams)?;
        node.stored_table = stored_table.entries();
        let (log, mut stored) = open_log(storage, settings, intake_config, &node)?;
        let log_opened = node.clock.now();
        owner::check_parts(&settings.data, &stored, &stored_table)?;
        let threads = workers::start(config.http_threads()?)?;
        let listeners = workers::listen(settings.listen, &threads).context("for `listen`")?;
        let address = listeners[0].1.local_addr()?;
        tracing::info!(%address, tls = tls.is_some(), "listening for purges");
        let mut ports = vec![(listeners, tls)];
        if let Some(address) = settings.plain_listen {
            ports.push((workers::listen(address, &threads).context("for `plain_listen`")?, None));
            tracing::info!(%address, tls = false, "listening for purges");
        }
        if trust_disks {
            tracing::warn!(
                "--trust-disks is on: a change to the publishers that only missing intakes hold may be lost"
            );
        }

        let connections = affordable(settings.limits.connections, threads.len());
        let limits = IntakeLimits { connections, ..settings.limits };
        let (protocol, waiters) = (Protocol::new(), Arc::<Waiters>::default());
        let confirmation = Arc::new(TableFreshness::new(node.clock.clone()));
        let editor = TableEditor::start(
            node.publishers.clone(),
            Arc::clone(&confirmation),
            node.clock.clone(),
            protocol.clone(),
        );
        let desk = OperatorDesk::open(
            config,
            intake_config.index,
            node.fingerprint_key,
            editor,
            settings.data.join(TABLE_FOLDER),
        );
        let recorder = start_recorder(settings, intake_config.index, &node)?;
        let peers = OtherIntakes {
            questions: node.questions.clone(),
            protocol: protocol.clone(),
            own: intake_config.index,
        };
        let (failure, health) = (DiskFailure::default(), Arc::new(HealthRecord::new(intake_config.index)));
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(watch(Arc::clone(&health), peers.clone())));
        let drains =
            drains::end_for_the_gone(Arc::clone(&desk), protocol.clone(), intake_config.origin_lease);
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(drains));
        let history = History::start(recorder.clone(), &node, &peers);
        let spool = settings.data.join(HISTORY_FOLDER).join(SPOOL_FOLDER);
        let (witnessing, witness_queues) =
            Witnessing::start(spool, recorder.clone(), Arc::clone(&history.keeping), peers.clone())?;
        answerer::start(&peers, recorder.clone(), Arc::clone(&witnessing), Arc::clone(&failure));
        let (capacity, trouble, names) =
            (crate::http::capacity(&limits), Arc::default(), settings.parsed_names()?);
        let admission = Arc::new(Admission::new(&limits, node.clock.clone()));
        let metrics = Arc::new(IntakeMetrics::register(&mut node.registry));
        let (mut services, mut delivering) = (Vec::new(), Vec::new());
        for worker in &threads {
            let (outcomes, deliver) = SaveOutcomes::new(recorder.clone());
            delivering.push(worker.spawn(deliver));
            services.push(Arc::new(Service {
                history: Arc::clone(&history),
                desk: Arc::clone(&desk),
                outcomes,
                disk_failure: Arc::clone(&failure),
                limits: limits.clone(),
                capacity: Arc::clone(&capacity),
                names: names.clone(),
                trouble: Arc::clone(&trouble),
                reports_arrival: config.lab.is_some(),
                clock: node.clock.clone(),
                publishers: node.publishers.clone(),
                confirmation: Arc::clone(&confirmation),
                fingerprinter: Fingerprinter::new(node.fingerprint_key),
                keys: node.protocol.credentials.intake().context("an intake has the intake key")?.clone(),
                ids: IdKey::derive(&node.fingerprint_key),
                admission: Arc::clone(&admission),
                protocol: protocol.clone(),
                waiters: Arc::clone(&waiters),
                metrics: Arc::clone(&metrics),
                shutdown: node.shutdown.clone(),
            }));
        }
        let (service, shutdown) = (&services[0], node.shutdown.clone());
        let reader = log.reader();
        let feed = FeedParts {
            log: reader.clone(),
            peers: peers.clone(),
            recorder: recorder.clone(),
            ids: IdKey::derive(&node.fingerprint_key),
            clock: node.clock.clone(),
            overheard: witness_queues.overheard.clone(),
        };
        let feed = PurgeFeed::start(feed, shutdown.clone())?;
        let results = protocol.clone();
        let (origin_file, origin_leases) =
            OriginFile::open(settings.data.join(HISTORY_FOLDER).join(ORIGIN_LEASES_FILE), move || {
                results.send(IntakeCommand::OriginLeasesWritten)
            })?;
        // The streams' clocks go on from the marks, and must not lose the time that this start has taken.
        stored.marks_age += node.clock.now() - log_opened;
        let mut intake =
            Intake::new(node.protocol.clone(), intake_config, stored, stored_table, node.clock.now());
        intake.recall_origin_leases(origin_leases);
        let voter = VoteOwner {
            keys: owner::number(&node.fingerprint_key),
            network: intake.network(),
            index: intake_config.index,
        };
        let (votes, last_votes) = VoteFile::open(&settings.data, voter)
            .inspect_err(|error| tracing::warn!(%error, "cannot record votes in /dev/shm, so a restart will count as a reboot"))
            .map_or((None, None), |(file, last)| (Some(file), last));
        let disk =
            DiskQueues::start(log, store, votes, node.clock.clone(), protocol.clone(), Arc::clone(&failure))?;
        let holds = settings.data.join(HISTORY_FOLDER).join(HOLDS_FILE);
        crate::holds::recall(&holds, &mut intake)?;
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(crate::holds::keep(holds, peers.clone())));
        let fleet_file =
            FleetFile::new(settings.data.join(HISTORY_FOLDER).join(FLEET_FILE), protocol.clone());
        let (servers, retired, age) = fleet_file.recall();
        intake.recall_retirements(node.clock.now(), retired, age);
        intake.remember_servers(node.clock.now(), servers, age);
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(Arc::clone(&fleet_file).keep()));
        if let Some(record) = last_votes {
            intake.recall_votes(record);
        }
        let claim = owner::claim_once_recovered(
            protocol.clone(),
            owner::mark_path(&settings.data),
            node.fingerprint_key,
        );
        tokio::spawn(protocol.stopped().run_until_cancelled_owned(claim));
        tokio::spawn(sample_metrics(Arc::clone(service), reader.clone()));
        let (roster, live_roster) = tokio::sync::watch::channel(intake.roster().clone());
        let details = Box::new(
            move || json!({"log": reader.stats(), "history": history.recorder.reach(), "disk_failure": failure.get(), ROWS_TO_REFILL: history.keeping.rows_to_refill(&live_roster.borrow())}),
        );
        let results = protocol.clone();
        let installed = move |snapshot| results.send(IntakeCommand::TableInstalled { snapshot });
        let installer = Installer::start(node.publishers.clone(), |_, _| (), installed)?;
        let table = TableLinks { publishers: node.publishers.clone(), installer, confirmation };
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(Arc::clone(&desk.watcher).run()));
        tokio::spawn(
            shutdown
                .clone()
                .run_until_cancelled_owned(roster::stop_when_removed(protocol.clone(), shutdown.clone())),
        );
        let adopter =
            Adopter::new(Arc::clone(&desk.editor), peers, service.keys.clone(), config.city.clone());
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(adopter.run()));
        let backups = backups::keep(
            settings.data.join(BACKUPS_FOLDER),
            node.publishers.clone(),
            protocol.clone(),
            intake_config.index,
        );
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(backups));
        let stop = index::stop_when_shown(protocol.clone(), shutdown.clone());
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(stop));
        let admin = Admin { details, file_error: Box::new(move || desk.watcher.error()) };
        let succession = SuccessionFile(settings.data.join(HISTORY_FOLDER).join(SUCCESSION_FILE));
        node.run_with(
            protocol.clone(),
            IntakeMachine::new(
                intake,
                disk,
                table,
                Services {
                    one_disk_trial: settings.one_disk_trial,
                    recorder: recorder.clone(),
                    bulk: node.bulk.clone(),
                    health,
                    origin_file,
                    roster,
                    succession,
                    stopwatch: Arc::clone(&node.stopwatch),
                    unsettled: Unsettled::new(
                        recorder.clone(),
                        witness_queues,
                        ReceiptTimes::new(metrics.receipt_seconds.clone()),
                    ),
                },
                waiters,
                Arc::clone(&admission.allowance),
                node.clock.now(),
            ),
            admin,
        )?;

        let (limits, mut serving) = (crate::http::limits(&limits), Vec::new());
        for (listeners, tls) in ports {
            for ((worker, listener), service) in listeners.into_iter().zip(services.clone()) {
                let feed = Arc::clone(&feed);
                let serve =
                    move |connection| crate::http::serve(Arc::clone(&service), Arc::clone(&feed), connection);
                let (capacity, shutdown) = (Arc::clone(&capacity), shutdown.clone());
                serving.push(worker.spawn(http::accept(
                    listener,
                    tls.clone(),
                    limits,
                    capacity,
                    shutdown,
                    serve,
                )));
            }
        }
        Ok(Self { address, shutdown, serving, delivering, protocol, recorder, witnessing, fleet_file })
    }

    /// Ends after a shutdown. The protocol runs on until the requests in progress have been answered, and the servers
    /// that this intake feeds have turned to others.
    pub async fn stopped(self) -> Result<IntakeExit> {
        try_join_all(self.serving).await?;
        while self.protocol.call(IntakeMachine::hand_over).await == Some(false) {
            tokio::time::sleep(HAND_OVER_POLL).await;
        }
        let is_alone = self.protocol.call(|machine, now| machine.must_stop_alone(now)).await == Some(true);
        roster::hand_over_history(&self.protocol, &self.recorder, &self.witnessing).await;
        let shown_index = index::shown(&self.protocol).await;
        self.fleet_file.close().await;
        self.protocol.stop().await;
        try_join_all(self.delivering).await?;
        anyhow::ensure!(!is_alone, roster::ALONE);
        tracing::info!("stopped");
        Ok(shown_index.map_or(IntakeExit::Stopped, IntakeExit::IndexShown))
    }
}

fn start_recorder(settings: &IntakeSettings, stream: u8, node: &BoundNode) -> Result<Recorder> {
    let options = larkspur_history::HistoryOptions {
        folder: settings.data.join(HISTORY_FOLDER),
        stream,
        city: node.protocol.city.name.clone(),
        random: node.protocol.incarnation,
        retention: Duration::from_secs(settings.history.retention_s.into()),
        max_disk_bytes: settings.history.max_disk_mib.map_or(u64::MAX, |mib| u64::from(mib) << 20),
    };
    Recorder::start(options)
}

fn open_table(
    storage: impl Storage + 'static,
    settings: &IntakeSettings,
) -> Result<(TableStore, StoredTable)> {
    let (store, stored) = TableStore::open(storage)
        .with_context(|| format!("cannot open the table of publishers in {}", settings.data.display()))?;
    if store.damaged_bytes() > 0 {
        tracing::warn!(
            bytes = store.damaged_bytes(),
            "the table of publishers is damaged or cut short; what is missing will be copied from the other intakes"
        );
    }
    Ok((store, stored))
}

/// If clients could use up the descriptors, the log would fail to open its next segment, and voting would end.
fn affordable(wanted: usize, threads: usize) -> usize {
    let open_files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let spare = open_files.saturating_sub(threads * THREAD_DESCRIPTORS);
    let connections = wanted.min(spare - RESERVED_DESCRIPTORS.min(spare / 2)).max(1);
    if connections < wanted {
        tracing::info!(connections, open_files, "the limit on open files lowers `limits.connections`");
    }
    connections
}

fn open_log(
    storage: impl Storage + 'static,
    settings: &IntakeSettings,
    intake_config: IntakeConfig,
    node: &BoundNode,
) -> Result<(Log, Stored)> {
    let options = LogOptions {
        retention: Duration::from_secs(settings.retention_s.into()),
        may_be_more: node.protocol.roster.is_unknown(),
        ..LogOptions::new(intake_config.index, node.protocol.intakes.len(), node.protocol.incarnation)
    };
    let capped = |mib| LogOptions { max_disk_bytes: u64::from(mib) << 20, ..options };
    let options = settings.max_disk_mib.map_or(options.sized_by_disk(), capped);
    let (log, stored) = Log::open(storage, options, node.clock.now())
        .with_context(|| format!("cannot open the log in {}", settings.data.display()))?;
    let damage = log.damage();
    if damage.is_corruption() {
        tracing::error!(%damage, "the log is damaged; what is missing will be copied from the other intakes, and if none has it, edges that missed it will empty their caches");
    } else if damage.torn_bytes > 0 {
        tracing::info!(%damage, "the log's last write was cut short");
    }
    Ok((log, stored))
}

async fn sample_metrics(service: Arc<Service>, log: LogReader) {
    while service.shutdown.run_until_cancelled(tokio::time::sleep(Duration::from_secs(1))).await.is_some() {
        service.metrics.sample_history(service.history.recorder.usage(), service.history.recorder.reach());
        service.metrics.sample(service.waiters.count(), &service.admission, &log.stats());
    }
}
