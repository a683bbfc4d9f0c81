//! `larkspur agent`: an edge whose cache is another program.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use larkspur_runtime::{Clock, Seams};
use larkspur_service::{Admin, Config, RoleSettings};
use larkspur_shm::Writer;
use serde::{Deserialize, Serialize};

use crate::agent::Agent;
use crate::shared::Shared;

/// The `[agent]` section of a config file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The file that the cache's module maps.
    pub gate: PathBuf,
    /// For the keys that copies carry, at 32 bytes each. It also makes room for 2,000 hosts a MiB.
    pub index_mib: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self { gate: "/run/larkspur/gate".into(), index_mib: 128 }
    }
}

impl RoleSettings for Settings {
    const SECTION: &'static str = "agent";

    fn resolve(&mut self, folder: &Path) -> Result<()> {
        ensure!((1..=65_536).contains(&self.index_mib), "`index_mib` must be from 1 to 65536");
        self.gate = folder.join(&self.gate);
        Ok(())
    }
}

/// Runs an agent until SIGINT or SIGTERM.
pub fn run(config: &Config<Settings>, seams: Seams) -> Result<()> {
    // The cache reads the machine's clock, so the agent can have no other.
    let seams = Seams { clock: Clock::default(), ..seams };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(config, seams))
}

async fn serve(config: &Config<Settings>, seams: Seams) -> Result<()> {
    let Settings { gate: path, index_mib } = &config.role;
    let mut agent = Agent::open(config, seams)?;
    let writer =
        Writer::create(path, index_mib << 20).with_context(|| format!("cannot create {}", path.display()))?;
    let gate = Arc::new(Shared { writer: writer.into(), overflow: Default::default() });
    let reported = Arc::clone(&gate);
    let details = move || {
        let usage = reported.writer.lock().usage();
        serde_json::json!({
            "gate_slots": usage.slots,
            "gate_keys": usage.keys,
            "gate_evictions": usage.evictions,
            "gate_serving": usage.is_confirmed,
        })
    };
    let running = agent.join(gate.clone(), Admin { details: Box::new(details), ..Admin::default() })?;
    agent.shutdown().run_until_cancelled(gate.overflow.cancelled()).await;
    // The cache runs on, so it must stop serving unchecked before receipts stop waiting for it.
    gate.writer.lock().retire();
    running.leave().await;
    ensure!(
        !gate.overflow.is_cancelled(),
        "the hosts do not fit: raise `index_mib` to 1 for every 2,000 hosts"
    );
    Ok(())
}
