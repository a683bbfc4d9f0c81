//! Holds back an approval until enough servers have been heard, since they can give back no lost change after it.

use std::collections::BTreeSet;
use std::time::Duration;

use http::StatusCode;
use larkspur_publishers::OperatorRole;
use tokio::time::sleep;

use super::in_force::POLL_INTERVAL;
use super::visit::OperatorRequest;
use crate::failure::ApiError;
use crate::publishers::SERVERS_HEARD_WITHIN;
use crate::publishers::messages::NEEDS_FORCE;

/// Servers that start together with the intakes are heard by then.
const PATIENCE: Duration = Duration::from_secs(15);

/// Waits for half of the servers that the backup lists, or else of those that this intake knows, and for one at least.
pub async fn await_servers(visit: &OperatorRequest<'_>) -> Result<(), ApiError> {
    visit.require(OperatorRole::Administrator)?;
    loop {
        let table = visit.table().await?;
        if !table.may_adopt() {
            return Ok(());
        }
        // A server sets its copy aside only once it has the new table.
        let version = table.resumed_at().max(1);
        let fleet = visit.service.protocol.call(move |machine, now| {
            (machine.core().known_servers(), machine.core().servers_with_version(now, version))
        });
        let (known, in_touch) = fleet.await.ok_or(ApiError::BUSY)?;
        let mut expected = table.backup_servers().map_or(known, |it| BTreeSet::from_iter(it.iter().copied()));
        expected.retain(|&server| !table.revoked_edges().contains(server));
        let (heard, expected) = (expected.intersection(&in_touch).count(), expected.len());
        if heard > 0 && 2 * heard >= expected {
            // The last of them may have yet to tell of its copy.
            sleep(SERVERS_HEARD_WITHIN).await;
            return Ok(());
        }
        if visit.service.clock.now() - visit.came >= PATIENCE {
            return Err(too_few(heard, expected));
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn too_few(heard: usize, expected: usize) -> ApiError {
    let count = match expected {
        0 => "no server has been heard".into(),
        _ => format!("{heard} of the {expected} former servers have been heard, which is under half"),
    };
    let text = format!(
        "nothing was approved, since {count}. Servers can give back lost changes only before the approval. Start or \
         reconnect them, see `larkspur status --servers`, and ask again. To do without them, repeat the lost changes \
         and run `larkspur publisher approve --force`, or give --new if the network is new"
    );
    ApiError::Other(StatusCode::CONFLICT, NEEDS_FORCE, text)
}
