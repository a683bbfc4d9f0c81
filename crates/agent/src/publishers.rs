//! The publishers that an edge goes by when it starts.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use larkspur_gate::Gate;
use larkspur_service::{Node, publishers_file};
use tokio::time::{Instant, sleep};

/// How long the first readers are kept waiting for the table.
const START_PATIENCE: Duration = Duration::from_secs(2);

/// Waits a moment for the table. An edge that starts while cut off then goes by its file, if it has
/// one, and asks the origin on every read.
pub async fn await_first(node: &Node, gate: &Gate, file: &Path) -> Result<()> {
    let (deadline, has_table) = (Instant::now() + START_PATIENCE, || node.publishers.current().version() > 0);
    while !has_table() && !node.shutdown.is_cancelled() && Instant::now() < deadline {
        sleep(Duration::from_millis(10)).await;
    }
    if has_table() || gate.is_confirmed(node.clock.now()) || !file.exists() {
        return Ok(());
    }
    let path = file.to_owned();
    match tokio::task::spawn_blocking(move || publishers_file::read(&path)?.publishers.stand_in()).await? {
        Ok(table) => {
            node.publishers.stand_in(table);
            tracing::warn!(file = %file.display(), "going by this file until the network's publishers arrive");
        }
        Err(error) => {
            tracing::warn!(error = format!("{error:#}"), "no publishers until the network's arrive")
        }
    }
    Ok(())
}
