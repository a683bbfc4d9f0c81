//! Fills the caches of the edges that will catch up, so that their gates are as large as in production.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use http::header::HOST;
use larkspur_scenario::Owner;
use larkspur_scenario::Plan;
use tokio::task::JoinSet;

use super::placement::will_catch_up;
use super::stage::Stage;
use crate::client::{self, Client, PATIENCE};
use crate::fleet::Fleet;

/// In a request: the first of the keys that the reply is to carry as tags.
pub const BALLAST_HEADER: &str = "lab-ballast";
const KEYS_ON_A_PAGE: u64 = 1000;

/// The tags of one page, as a header gives them.
pub fn tags(first_key: u64) -> String {
    Vec::from_iter((first_key..first_key + KEYS_ON_A_PAGE).map(|key| format!("b{key:x}"))).join(" ")
}

/// Those of the nodes that are to be filled.
pub fn edges(plan: &Plan, nodes: &[usize]) -> Vec<usize> {
    let is_filled = |&node: &usize| node >= plan.world.intakes().len() && will_catch_up(plan, node);
    nodes.iter().copied().filter(|node| plan.cached_keys > 0 && is_filled(node)).collect()
}

pub async fn load(stage: &Stage, fleet: &Arc<Fleet>) -> Result<()> {
    let (plan, blueprint) = (&stage.plan, &fleet.blueprint);
    let edges = blueprint.filled.iter().map(|&edge| blueprint.addresses[edge].service);
    let loads: JoinSet<_> = edges.map(|edge| fill(edge, 0..plan.cached_keys as u64)).collect();
    loads.join_all().await.into_iter().collect()
}

async fn fill(edge: std::net::SocketAddr, keys: Range<u64>) -> Result<()> {
    let (client, host) = (Client::default(), Owner { site: 0, is_heir: false }.host());
    for first_key in keys.step_by(KEYS_ON_A_PAGE as usize) {
        let request = client::get(edge, &format!("/larkspur-lab/ballast/{first_key}"));
        let request = request.header(HOST, &host).header(BALLAST_HEADER, first_key);
        let reply = client.send(request, Bytes::new(), PATIENCE).await?;
        let status = client::header(&reply, "cache-status").unwrap_or_default();
        ensure!(
            reply.status().is_success(),
            "{edge} could not fill its cache: {} ({status})",
            reply.status()
        );
    }
    Ok(())
}
