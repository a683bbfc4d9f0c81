//! One node's process, kept in the state that the faults in force call for.

use std::fs::OpenOptions;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use larkspur_log::VoteFile;
use larkspur_world::NodeFault;
use rustix::process::Signal;
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::blueprint::{NodeFiles, SUCCESSOR_CONFIG};
use crate::cache_process::CacheProcess;
use crate::disks::{self, Backups};
use crate::process;

/// How long a node may take to shut down before it is killed.
const GRACE: Duration = Duration::from_secs(8);

/// What a fault strikes on an edge that has a real cache. Any other node is one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Target {
    #[default]
    Agent,
    Cache,
    Both,
}

pub enum Order {
    Start,
    Begin(NodeFault, Target),
    End(NodeFault, Target),
    /// An intake has been removed. It stays down until the next `Start`, and loses its files.
    Retire,
    /// Answers once the earlier orders have been carried out.
    Report(oneshot::Sender<()>),
    Stop,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    Starting,
    Running {
        pid: u32,
    },
    /// By a fault, or because the cluster is stopping.
    Down,
    /// An intake that has been removed, and whose files are gone.
    Retired,
    /// It ended unasked, or could not be started. It stays down until a fault restarts it.
    Failed(String),
}

pub struct Supervisor {
    program: PathBuf,
    daemon: &'static str,
    has_huge_pages: bool,
    files: NodeFiles,
    backups: Option<Backups>,
    /// Each node's state, of which `slot` is this one's.
    states: watch::Sender<Vec<State>>,
    slot: usize,
    child: Option<Child>,
    cache: Option<CacheProcess>,
    // Faults may overlap, so each kind is counted.
    outages: usize,
    pauses: usize,
    is_retired: bool,
}

impl Supervisor {
    pub fn new(
        program: PathBuf,
        daemon: &'static str,
        has_huge_pages: bool,
        files: NodeFiles,
        cache: Option<CacheProcess>,
        keep_backups: bool,
        (states, slot): (watch::Sender<Vec<State>>, usize),
    ) -> Self {
        let backups = keep_backups.then(|| Backups::new(files.data.clone(), files.backups.clone()));
        Self {
            program,
            daemon,
            has_huge_pages,
            files,
            backups,
            states,
            slot,
            child: None,
            cache,
            outages: 0,
            pauses: 0,
            is_retired: false,
        }
    }

    pub async fn run(mut self, mut orders: mpsc::UnboundedReceiver<Order>) {
        let mut backup_due = interval(disks::INTERVAL);
        backup_due.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut outcome: Result<()> = Ok(());
        loop {
            if let Err(error) = outcome {
                self.publish(State::Failed(format!("{error:#}")));
            }
            outcome = tokio::select! {
                order = orders.recv() => match order {
                    Some(Order::Start) => self.start_all().await,
                    Some(Order::Begin(fault, target)) => self.begin(fault, target).await,
                    Some(Order::End(fault, target)) => self.end(fault, target).await,
                    Some(Order::Retire) => self.retire().await,
                    Some(Order::Report(reply)) => {
                        _ = reply.send(());
                        Ok(())
                    }
                    Some(Order::Stop) | None => return self.stop_all().await,
                },
                Some(status) = async { self.child.as_mut()?.wait().await.ok() } => {
                    self.child = None;
                    self.publish(State::Down);
                    // An intake that has been removed stops by itself.
                    match status.success() && self.daemon == "intake" {
                        true => Ok(()),
                        false => Err(anyhow::anyhow!("{status}; {}", self.last_words())),
                    }
                }
                _ = backup_due.tick(), if self.backups.is_some() && !self.is_retired && self.files.data.exists() => {
                    self.with_backups(|backups| backups.take(Instant::now())).await.context("copying its disk")
                }
            };
        }
    }

    async fn retire(&mut self) -> Result<()> {
        self.is_retired = true;
        self.stop(Signal::TERM).await;
        if self.files.config.ends_with(SUCCESSOR_CONFIG) {
            std::mem::swap(&mut self.files.config, &mut self.files.successor_config);
        }
        self.backups =
            self.backups.take().map(|_| Backups::new(self.files.data.clone(), self.files.backups.clone()));
        disks::empty_folder(&self.files.data)?;
        std::fs::remove_file(&self.files.config)?;
        self.publish(State::Retired);
        Ok(())
    }

    async fn start_all(&mut self) -> Result<()> {
        self.is_retired = false;
        if let Some(cache) = &mut self.cache {
            cache.start().await?;
        }
        self.start().await
    }

    /// Only an intake that has run has a record of them.
    fn forget_votes(&self) {
        _ = VoteFile::path_for(&self.files.data).and_then(std::fs::remove_file);
    }

    async fn stop_all(&mut self) {
        self.stop(Signal::TERM).await;
        self.forget_votes();
        // The next run in this folder may have other servers. Only an intake has this file.
        _ = std::fs::remove_file(self.files.data.join("history/fleet"));
        if let Some(cache) = &mut self.cache {
            cache.stop(Signal::TERM).await;
        }
    }

    async fn begin(&mut self, fault: NodeFault, target: Target) -> Result<()> {
        if let Some(cache) = self.cache.as_mut().filter(|_| target != Target::Agent) {
            cache.begin(fault).await;
            if target == Target::Cache {
                return Ok(());
            }
        }
        if fault == NodeFault::Pause {
            self.pauses += 1;
            self.signal(Signal::STOP);
            return Ok(());
        }
        self.outages += 1;
        self.stop(if fault == NodeFault::Leave { Signal::TERM } else { Signal::KILL }).await;
        if fault.reboots() {
            self.forget_votes();
        }
        let data = self.files.data.clone();
        match fault {
            NodeFault::Wipe => Ok(spawn_blocking(move || disks::empty_folder(&data)).await??),
            NodeFault::Replace => {
                std::mem::swap(&mut self.files.config, &mut self.files.successor_config);
                Ok(spawn_blocking(move || disks::empty_folder(&data)).await??)
            }
            NodeFault::Corrupt => Ok(spawn_blocking(move || disks::corrupt_folder(&data)).await??),
            NodeFault::Rollback => self.with_backups(|backups| backups.restore()).await,
            _ => Ok(()),
        }
    }

    async fn end(&mut self, fault: NodeFault, target: Target) -> Result<()> {
        if let Some(cache) = self.cache.as_mut().filter(|_| target != Target::Agent) {
            cache.end(fault).await?;
            if target == Target::Cache {
                return Ok(());
            }
        }
        if fault == NodeFault::Pause {
            self.pauses -= 1;
            if self.pauses == 0 {
                self.signal(Signal::CONT);
            }
            return Ok(());
        }
        self.outages -= 1;
        if self.outages == 0 && !self.is_retired && self.child.is_none() {
            self.start().await
        } else {
            Ok(())
        }
    }

    async fn start(&mut self) -> Result<()> {
        let log = OpenOptions::new().create(true).append(true).open(&self.files.log)?;
        let mut command = Command::new(&self.program);
        command.arg(self.daemon);
        command.env("MIMALLOC_ALLOW_THP", if self.has_huge_pages { "1" } else { "0" });
        command.arg("--config").arg(&self.files.config);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child =
            process::spawn(command).await.with_context(|| format!("running {}", self.program.display()))?;
        self.publish(State::Running { pid: child.id().unwrap_or_default() });
        self.child = Some(child);
        if self.pauses > 0 {
            self.signal(Signal::STOP);
        }
        Ok(())
    }

    async fn stop(&mut self, signal: Signal) {
        self.signal(signal);
        // A frozen process could not act on SIGTERM.
        self.signal(Signal::CONT);
        if let Some(mut child) = self.child.take()
            && timeout(GRACE, child.wait()).await.is_err()
        {
            let _ = child.kill().await;
        }
        self.publish(State::Down);
    }

    async fn with_backups(&mut self, work: fn(&mut Backups) -> std::io::Result<()>) -> Result<()> {
        let Some(mut backups) = self.backups.take() else { return Ok(()) };
        let (outcome, backups) = spawn_blocking(move || (work(&mut backups), backups)).await?;
        self.backups = Some(backups);
        Ok(outcome?)
    }

    fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            process::signal(child, signal);
        }
    }

    fn publish(&self, state: State) {
        self.states.send_modify(|states| states[self.slot] = state);
    }

    fn last_words(&self) -> String {
        let log = std::fs::read(&self.files.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let is_news = |line: &&str| !line.trim().is_empty() && !line.contains(r#""level":"INFO""#);
        let lines: Vec<&str> = log.lines().filter(is_news).collect();
        format!("{} ends: {}", self.files.log.display(), lines[lines.len().saturating_sub(3)..].join(" | "))
    }
}
