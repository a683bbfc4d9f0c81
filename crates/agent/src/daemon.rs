//! `larkspur agent`: an edge whose cache is another program.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use larkspur_gate::Quota;
use larkspur_keys::Fingerprinter;
use larkspur_runtime::{Clock, Seams};
use larkspur_service::files::FileWatch;
use larkspur_service::{NodeConfig, RoleSettings};
use larkspur_shm::{Attendance, GateWriter, Inheritance, Layout, Purger};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::agent::Agent;
use crate::cache_keys::follow_keys;
use crate::cache_state::CacheState;
use crate::cache_watch::CacheWatch;
use crate::checkpoints::CheckpointThread;
use crate::figures::Figures;
use crate::observer::{NeverEnforced, Observe};
use crate::quota::default_quota;
use crate::shared::{SharedGateOwner, digest};

/// A cache that is being stopped along with its agent listens for a moment after it has left the gate.
const CACHE_STOPS_WITHIN: Duration = Duration::from_secs(5);
const UPKEEP_INTERVAL: Duration = Duration::from_millis(100);
const REREAD_INTERVAL: Duration = Duration::from_millis(200);
/// Loading a config may look up the intakes' names.
const RETRY_INTERVAL: Duration = Duration::from_millis(800);
const DELETION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The `[agent]` section of a config file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AgentSettings {
    /// The file that the cache's module maps.
    pub gate: PathBuf,
    /// The most that the index of keys may grow to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index_mib: Option<usize>,
    /// The most that the ledger of purges may grow to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ledger_mib: Option<usize>,
    /// Where the gate is saved for after a reboot. Empty for nowhere.
    pub checkpoint: PathBuf,
    /// The record of where caches listen, which must outlast a reboot even if the gate does not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub listeners: Option<PathBuf>,
    /// The hosts whose readers get what the cache would give without its module. It lets an operator try Larkspur on a
    /// warm cache, and is off because no purge reaches those readers. See `journal/observing.md`.
    #[serde(skip_serializing_if = "Observe::is_off")]
    pub observe: Observe,
}

impl AgentSettings {
    fn checkpoint(&self) -> Option<&Path> {
        Some(self.checkpoint.as_path()).filter(|path| !path.as_os_str().is_empty())
    }
}

impl Default for AgentSettings {
    fn default() -> Self {
        Self {
            gate: "/run/larkspur/gate".into(),
            index_mib: None,
            ledger_mib: None,
            checkpoint: "/var/lib/larkspur/checkpoint".into(),
            listeners: None,
            observe: Observe::default(),
        }
    }
}

impl RoleSettings for AgentSettings {
    const SECTION: &'static str = "agent";

    fn data_folder(&self) -> Option<&Path> {
        self.checkpoint().map(larkspur_service::files::folder_of)
    }

    fn resolve(&mut self, folder: &Path) -> Result<()> {
        // A smaller ledger would hold fewer purges than the ring, which is slow to search.
        for (name, mib, least) in [("index_mib", self.index_mib, 1), ("ledger_mib", self.ledger_mib, 4)] {
            ensure!(
                mib.is_none_or(|mib| (least..=65_536).contains(&mib)),
                "`{name}` must be from {least} to 65536"
            );
        }
        self.observe.check()?;
        // Agents may share a folder, but never a gate.
        let own_name = self.gate.to_string_lossy().replace('%', "%25").replace('/', "%2F");
        self.gate = folder.join(&self.gate);
        self.checkpoint = self.checkpoint().map(|path| folder.join(path)).unwrap_or_default();
        ensure!(self.checkpoint != self.gate, "`checkpoint` and `gate` must be different files");
        let listeners = self.listeners.take().unwrap_or_else(|| match self.checkpoint() {
            Some(checkpoint) => checkpoint.with_added_extension("listeners"),
            None => Path::new(&std::env::var_os("STATE_DIRECTORY").unwrap_or_default())
                .join(format!("{own_name}.listeners")),
        });
        let listeners = folder.join(listeners);
        ensure!(
            listeners != self.gate && listeners != self.checkpoint,
            "`listeners` must be a file of its own"
        );
        self.listeners = Some(listeners);
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum AgentExit {
    Stopped,
    /// No cache that starts could find the gate. A new process makes it again, from the checkpoint.
    GateDeleted,
}

/// Runs an agent until SIGINT or SIGTERM, or until its gate's file is deleted.
pub fn run(config: &NodeConfig<AgentSettings>, seams: Seams) -> Result<AgentExit> {
    // The cache reads the machine's clock, so the agent can have no other.
    let seams = Seams { clock: Clock::default(), ..seams };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(config, seams))
}

async fn serve(config: &NodeConfig<AgentSettings>, seams: Seams) -> Result<AgentExit> {
    let mut agent = Agent::open(config, seams)?;
    let fingerprinter = agent.guard().fingerprinter;
    let never_enforced = open_never_enforced(&config.role)?;
    let writer = open_gate(config, &fingerprinter)?;
    let listeners = open_listeners(&config.role)?;
    agent.lasting_file = Some(listeners.into());
    agent.succeed(&config.role.gate.with_added_extension("process"), Some(&config.role.gate));
    let gate = Arc::new(SharedGateOwner::new(writer, fingerprinter));
    gate.observer.follow(&gate.writer, config.role.observe.0.clone(), &never_enforced)?;
    if let Some(path) = &config.path {
        tokio::spawn(follow_config(
            path.clone(),
            config.address.ip(),
            config.role.observe.clone(),
            never_enforced,
            Arc::clone(&gate),
        ));
    }
    CacheWatch::start(&gate, listeners, config.role.gate.with_added_extension("knocks"))?;
    let (keyed, name) = (Arc::clone(&gate), agent.guard().name);
    follow_keys(agent.node_keys(), move |keys| {
        let writer = keyed.writer.lock();
        writer.set_name(name.get());
        writer.set_tier_keys(keys.tier);
        writer.set_sender_key(keys.sender);
    });
    let (seen, guard) = (Arc::clone(&gate), agent.guard());
    agent.explain_with(move |page| crate::outline::look(&seen, &guard, page));
    let figures = Figures::new(Arc::clone(&gate));
    agent.registry().register_collector(Box::new(figures.clone()));
    start_upkeep(gate.writer.lock().purger())?;
    let keep = |path: &Path| {
        let (checkpoints, saved) = (gate.writer.lock().checkpoints(path.into()), Arc::clone(&gate));
        CheckpointThread::start(checkpoints, move || saved.writer.lock().commit(), figures.saving())
    };
    let mut keeper = config.role.checkpoint().map(keep).transpose()?;
    let running = agent.join(gate.clone(), gate.clone(), None, figures.admin())?;
    let ends = gate.overflow.run_until_cancelled(deletion(&config.role.gate));
    let is_deleted = agent.shutdown().run_until_cancelled(ends).await.flatten().is_some();
    if !gate.overflow.is_cancelled() {
        running.hand_over().await;
    }
    // The cache runs on, so it must stop serving unchecked before receipts stop waiting for it.
    gate.writer.lock().retire();
    let fault = lasting_fault(&gate).await;
    if let Some(keeper) = keeper.take_if(|_| is_deleted) {
        tokio::task::spawn_blocking(|| keeper.finish()).await?;
    }
    // A signal may have come meanwhile. Leaving fires the same token, and so comes after all that takes time.
    let ending = if is_deleted && !agent.shutdown().is_cancelled() {
        AgentExit::GateDeleted
    } else {
        AgentExit::Stopped
    };
    if let Some(reason) = fault {
        tracing::warn!(
            reason,
            "the cache serves on without the gate, so no receipt is done until an agent here finds it mended or stopped"
        );
    } else if is_deleted || !matches!(gate.writer.lock().attendance(), Attendance::Absent) {
        running.leave_cache_running().await;
    } else {
        running.leave().await;
    }
    keeper.into_iter().for_each(CheckpointThread::finish);
    ensure!(
        !gate.overflow.is_cancelled(),
        "the gate cannot grow to hold the publishers' hosts: make room in the file system of {}",
        config.role.gate.display()
    );
    Ok(ending)
}

/// Call it before this agent leaves any file of its own.
fn open_never_enforced(settings: &AgentSettings) -> Result<NeverEnforced> {
    let listeners = settings.listeners.as_deref().context("`listeners` is not set")?;
    let traces = [listeners, &settings.gate, &settings.checkpoint];
    let is_first_agent = !traces.iter().any(|path| path.try_exists().unwrap_or(true));
    NeverEnforced::open(listeners.with_added_extension("observed"), &settings.observe.0, is_first_agent)
}

/// Takes up each edit to `observe`, if a start would take the whole file. After a failure, the hosts stay as they are, and
/// it tries again.
async fn follow_config(
    path: PathBuf,
    own_address: IpAddr,
    mut in_force: Observe,
    file: NeverEnforced,
    gate: Arc<SharedGateOwner>,
) {
    let (mut watch, file, mut is_due, mut told) =
        (FileWatch::new(&path), Arc::new(Mutex::new(file)), true, None);
    loop {
        tokio::time::sleep(if told.is_some() { RETRY_INTERVAL } else { REREAD_INTERVAL }).await;
        if !watch.settled_change().await && !is_due {
            continue;
        }
        let (path, old, file, gate) = (path.clone(), in_force.clone(), Arc::clone(&file), Arc::clone(&gate));
        let switch = move || {
            let (wanted, mut file) =
                (NodeConfig::<AgentSettings>::load_at(&path, Some(own_address))?.role.observe, file.lock());
            if wanted != old {
                file.narrow(&wanted.0)?;
                gate.observer.follow(&gate.writer, wanted.0.clone(), &file)?;
                tracing::info!(observe = %serde_json::Value::from(wanted.clone()), "took up the new setting");
            }
            anyhow::Ok(wanted)
        };
        let Ok(outcome) = tokio::task::spawn_blocking(switch).await else { return };
        let error = outcome.map(|wanted| in_force = wanted).err().map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != told) {
            tracing::error!(error, "keeping the old value of `observe`");
        }
        (is_due, told) = (error.is_some(), error);
    }
}

/// With no checkpoint, nothing else would show that the record cannot be kept.
fn open_listeners(settings: &AgentSettings) -> Result<&Path> {
    let path = settings.listeners.as_deref().context("`listeners` is not set")?;
    if settings.checkpoint().is_none() {
        std::fs::File::options().append(true).create(true).open(path).with_context(|| {
            format!("cannot write {}: set `listeners` to a file that outlasts a reboot", path.display())
        })?;
    }
    // That is where 0.5.0 kept it.
    let former = settings.checkpoint().unwrap_or(&settings.gate).with_added_extension("listeners");
    crate::list_file::take_over(path, &former)?;
    Ok(path)
}

fn start_upkeep(purger: Purger) -> std::io::Result<()> {
    let run = move || loop {
        std::thread::sleep(UPKEEP_INTERVAL);
        purger.keep_up();
    };
    std::thread::Builder::new().name("gate-upkeep".into()).spawn(run).map(drop)
}

/// Ends when the gate's file has been deleted and its folder exists. Without the folder no new gate could be made, so
/// until then the agent goes on serving the caches that have the old one.
async fn deletion(gate: &Path) {
    while gate.try_exists().unwrap_or(true) || !larkspur_service::files::folder_of(gate).exists() {
        tokio::time::sleep(DELETION_CHECK_INTERVAL).await;
    }
    tracing::warn!(gate = %gate.display(), "the gate's file has been deleted, so the agent starts again");
}

async fn lasting_fault(gate: &SharedGateOwner) -> Option<String> {
    let began = Instant::now();
    loop {
        match gate.cache_state() {
            CacheState::Unguarded(reason) if began.elapsed() > CACHE_STOPS_WITHIN => return Some(reason),
            CacheState::Unguarded(_) | CacheState::Suspect => {}
            _ => return None,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn open_gate(config: &NodeConfig<AgentSettings>, fingerprinter: &Fingerprinter) -> Result<GateWriter> {
    let AgentSettings { gate: path, index_mib, ledger_mib, .. } = &config.role;
    let usual = default_quota();
    // The bookmark's witness shows whether its positions are this network's. Release 0.2.0 went by the intakes' cities.
    let cities: Vec<_> = config.intakes.iter().map(|intake| intake.city.as_str()).collect();
    let layout = Layout {
        quota: Quota {
            index_bytes: index_mib.map_or(usual.index_bytes, |mib| mib << 20),
            ledger_bytes: ledger_mib.map_or(usual.ledger_bytes, |mib| mib << 20),
        },
        network: digest(fingerprinter, &[]),
        former_network: digest(fingerprinter, &cities),
    };
    let (writer, inheritance) = GateWriter::open(path, layout, config.role.checkpoint())
        .with_context(|| format!("cannot create {}", path.display()))?;
    match inheritance {
        Inheritance::Gate => tracing::info!("took over the last agent's gate"),
        Inheritance::Checkpoint => tracing::info!("rebuilt the gate from its checkpoint"),
        Inheritance::Nothing(reason) => {
            tracing::info!(%reason, "no checkpoint to start from, so any earlier copies will be fetched again")
        }
    }
    Ok(writer)
}
