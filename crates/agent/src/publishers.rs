//! The publishers that an edge goes by when it starts.

use std::future::pending;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use larkspur_gate::Gate;
use larkspur_runtime::Clock;
use larkspur_service::{KeysInForce, Node, publishers_file};
use larkspur_types::{STALENESS_BOUND, Time, lease_term};
use tokio::sync::watch::Receiver;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::registration::Registration;

/// How long the first readers are kept waiting for a table that the edge may go by.
const START_PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(10);

/// Again whenever the edge is given new keys, since the intakes know it by those.
pub async fn register_when_confirmed(
    registration: Arc<Registration>,
    mut keys: Receiver<KeysInForce>,
    gate: Gate,
    clock: Clock,
) {
    let identity = |keys: &KeysInForce| (edge_id(keys), keys.is_revoked);
    // Only a confirmation from after the change of keys lasts beyond this.
    let mut old_lease_ends = Time::ZERO;
    loop {
        let held @ (edge, is_revoked) = identity(&keys.borrow_and_update());
        let register = async {
            while !gate.is_confirmed(clock.now().max(old_lease_ends)) {
                sleep(POLL).await;
            }
            registration.confirm(edge);
            pending().await
        };
        let changes = async { keys.wait_for(|keys| identity(keys) != held).await.is_ok() };
        let has_changed = tokio::select! {
            never = register, if !is_revoked => never,
            has_changed = changes => has_changed,
        };
        if !has_changed {
            return;
        }
        registration.withdraw();
        old_lease_ends = clock.now() + lease_term(STALENESS_BOUND);
    }
}

pub fn edge_id(keys: &KeysInForce) -> u64 {
    keys.node.credentials.edge().map_or(0, |keys| keys.id.0)
}

/// Waits a moment for the table. An edge that restarts while cut off then goes by its file, if that has
/// the routes that it last had, and asks the origin on every read.
pub async fn await_first(node: &Node, registration: &Registration, file: &Path) -> Result<()> {
    let (deadline, version) = (Instant::now() + START_PATIENCE, || node.publishers.current().version());
    let is_early = || version() < registration.least_version.load(SeqCst).max(1);
    while is_early() && !node.shutdown.is_cancelled() && Instant::now() < deadline {
        sleep(POLL).await;
    }
    if version() > 0 || registration.least_version.load(SeqCst) == 0 || !file.exists() {
        return Ok(());
    }
    let path = file.to_owned();
    match spawn_blocking(move || publishers_file::read(&path)?.publishers.stand_in()).await? {
        Ok(table) if registration.has_routes_of(&table) => {
            node.publishers.stand_in(table);
            tracing::warn!(file = %file.display(), "going by this file until the network's publishers arrive");
        }
        Ok(_) => {
            tracing::warn!(file = %file.display(), "not going by this file, since its origins may have changed")
        }
        Err(error) => {
            tracing::warn!(error = format!("{error:#}"), "no publishers until the network's arrive")
        }
    }
    Ok(())
}
