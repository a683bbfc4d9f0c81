//! Finds an intake's index when its config gives none. The intake's place in the config's list will not do, since a
//! removed intake leaves a gap in the indexes.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use larkspur_log::Folder;
use larkspur_protocol::StoredTable;
use larkspur_runtime::Protocol;
use larkspur_service::{CancellationToken, NodeConfig, files};

use crate::IntakeSettings;
use crate::machine::IntakeMachine;

const FILE_NAME: &str = "index";
const POLL: Duration = Duration::from_millis(200);

/// The config with the index that the table records, or else that peers have shown.
pub fn with_recorded(config: &NodeConfig<IntakeSettings>, table: &StoredTable) -> NodeConfig<IntakeSettings> {
    let recorded = table.roster().and_then(|roster| roster.find(&config.city)).map(|(index, _)| index);
    let shown = || files::read_text(&config.role.data.join(FILE_NAME)).ok()?.trim().parse().ok();
    let index = config.index.or(recorded.filter(|_| recorded != config.intake_index())).or_else(shown);
    NodeConfig { index, ..config.clone() }
}

pub async fn shown(protocol: &Protocol<IntakeMachine>) -> Option<u8> {
    protocol.call(|machine, _| machine.core().shown_index()).await.flatten()
}

pub async fn stop_when_shown(protocol: Protocol<IntakeMachine>, shutdown: CancellationToken) {
    while shown(&protocol).await.is_none() {
        tokio::time::sleep(POLL).await;
    }
    shutdown.cancel();
}

/// Saves the index for the next start, and erases the log, which holds nothing but the wrong index.
pub fn record(index: u8, log: &Folder, data: &Path) -> Result<()> {
    tracing::info!(index, "the other intakes have shown this one its index, so it starts again with that");
    larkspur_log::erase(log).with_context(|| format!("cannot delete the blank log in {}", data.display()))?;
    files::replace(&data.join(FILE_NAME), format!("{index}\n").as_bytes(), files::PUBLIC)
}
