//! The readers: the plan's reads of this machine's edges, each at its time, whatever became of the last.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Response;
use http::header::HOST;
use larkspur_scenario::{PlannedRead, Read, Reply, Served};
use tokio::task::JoinSet;

use super::origin::{DELAY_HEADER, OBJECT_HEADER, STAMP_HEADER};
use super::stage::Stage;
use crate::client::{self, Client};
use crate::fleet::Fleet;
use crate::machine_time::now_us;

/// Longer than any pause, so that the reads queued at a frozen edge are answered when it wakes.
const PATIENCE: Duration = Duration::from_secs(60);
const LAST_REPLIES: Duration = Duration::from_secs(5);

/// Times are on this machine's clock.
pub async fn run(stage: Arc<Stage>, fleet: Arc<Fleet>) -> Vec<Read> {
    let blueprint = &fleet.blueprint;
    let (client, mut reads) = (Client::default(), JoinSet::new());
    let is_local = |read: &&PlannedRead| blueprint.local.binary_search(&read.server).is_ok();
    for &PlannedRead { at_us, server, object, origin_delay_us } in
        stage.plan.readers.reads.iter().filter(is_local)
    {
        stage.sleep_until(at_us).await;
        let wanted = &stage.plan.readers.objects[object];
        let request = client::get(blueprint.addresses[server].service, &wanted.path)
            .header(HOST, wanted.host())
            .header(OBJECT_HEADER, object)
            .header(DELAY_HEADER, origin_delay_us);
        let left = Duration::from_micros((stage.plan.end_us - at_us).max(0) as u64);
        let client = client.clone();
        reads.spawn(async move {
            let started_us = now_us();
            let reply = client.send(request, Bytes::new(), PATIENCE.min(left + LAST_REPLIES)).await;
            Read {
                server,
                object,
                started_us,
                ended_us: now_us(),
                reply: reply.ok().as_ref().and_then(understand),
            }
        });
    }
    reads.join_all().await
}

fn understand(reply: &Response<Bytes>) -> Option<Reply> {
    let status = client::header(reply, "cache-status").filter(|_| reply.status().is_success())?;
    let served = served(status);
    let version = str::from_utf8(reply.body()).ok()?.parse().ok()?;
    Some(Reply { version, stamp_us: client::header(reply, STAMP_HEADER)?.parse().ok()?, served })
}

fn served(status: &str) -> Served {
    match status {
        _ if client::is_hit(status) => Served::Hit,
        _ if status.contains("detail=unconfirmed") => Served::Unconfirmed,
        // No purge has struck this copy, and the lab's never expire. So the edge was unconfirmed when the read came,
        // and confirmed by the time that it gave up on the origin.
        _ if status.contains("detail=stale-if-error") => Served::Unconfirmed,
        _ if status.contains("fwd=stale") => Served::Revalidated,
        _ => Served::Fetched,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unpurged_copy_that_stands_in_for_the_origin_is_neither_a_hit_nor_revalidated() {
        for (status, expected) in [
            ("larkspur; fwd=stale; detail=stale-if-error", Served::Unconfirmed),
            ("larkspur; fwd=stale; detail=soft-purged-stale-if-error", Served::Revalidated),
            ("larkspur; fwd=stale; detail=soft-purged; fwd-status=304; stored", Served::Revalidated),
            ("larkspur; fwd=stale; fwd-status=304; stored", Served::Revalidated),
        ] {
            assert_eq!(served(status), expected, "{status}");
        }
    }
}
