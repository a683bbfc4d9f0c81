//! What the nodes cost: each is asked for its status once a second.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_protocol::Role;
use larkspur_runtime::CoreReport;
use larkspur_scenario::{Micros, NodeCost, SECOND, Traffic};
use larkspur_service::Status;
use serde::{Deserialize, Serialize};

use super::stage::Stage;
use super::threads::NodeSecond;
use crate::blueprint::Blueprint;
use crate::client::{self, Client};

const PATIENCE: Duration = Duration::from_millis(900);

/// What some nodes used during the load, while they had one role.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoleCost {
    pub node_seconds: f64,
    /// The growth of each counter.
    pub totals: Counters,
    /// Of one node's protocol thread in one second, as a share of a core.
    pub peak_protocol_cpu: f64,
    pub peak_resident_bytes: u64,
    pub peak_state_bytes: u64,
}

impl RoleCost {
    fn merge(&mut self, other: Self) {
        self.node_seconds += other.node_seconds;
        other.totals.into_iter().for_each(|(name, total)| *self.totals.entry(name).or_default() += total);
        self.peak_protocol_cpu = self.peak_protocol_cpu.max(other.peak_protocol_cpu);
        self.peak_resident_bytes = self.peak_resident_bytes.max(other.peak_resident_bytes);
        self.peak_state_bytes = self.peak_state_bytes.max(other.peak_state_bytes);
    }

    pub fn total(&self, counter: &str) -> u64 {
        self.totals.get(counter).copied().unwrap_or(0)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roles(pub BTreeMap<String, RoleCost>);

impl Roles {
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(role, cost)| self.0.entry(role).or_default().merge(cost));
    }
}

#[derive(Default)]
pub struct Census {
    pub nodes: Vec<NodeCost>,
    pub traffic: Vec<Traffic>,
    pub roles: Roles,
    /// The role and the work in each status, by node and second.
    statuses: BTreeMap<(usize, Micros), (Role, Counters)>,
}

type Counters = BTreeMap<String, u64>;

impl Census {
    /// Adds to what the kernel says of a node's second what the node said itself.
    pub fn complete(&mut self, key @ (node, _): (usize, Micros), second: &mut NodeSecond) {
        let last = self.statuses.range((node, Micros::MIN)..=key).next_back();
        second.role = role_name(last.map_or(Role::Joining, |(_, (role, _))| *role));
        second.work = self.statuses.get_mut(&key).map(|(_, work)| std::mem::take(work)).unwrap_or_default();
    }
}

pub async fn run(stage: &Arc<Stage>, blueprint: &Blueprint) -> Census {
    let client = Client::default();
    let watchers = blueprint.local.iter().enumerate().map(|(slot, &node)| {
        // Spread over the second, the questions cause no spike.
        let first_us = SECOND * slot as Micros / blueprint.local.len() as Micros - SECOND;
        let (stage, client, admin) = (Arc::clone(stage), client.clone(), blueprint.addresses[node].admin);
        tokio::spawn(async move {
            let mut watcher = Watcher::new(&stage, node);
            for at_us in (first_us..stage.plan.end_us).step_by(SECOND as usize) {
                stage.sleep_until(at_us).await;
                // Questions in quick succession would give wild rates.
                if stage.now_us() > at_us + SECOND / 2 {
                    continue;
                }
                if let Ok(status) = client.json(client::get(admin, "/status"), PATIENCE).await {
                    watcher.note(stage.now_us(), status);
                }
            }
            watcher
        })
    });
    let (mut census, mut traffic) = (Census::default(), BTreeMap::new());
    for watcher in join_all(watchers).await.into_iter().flatten() {
        census.nodes.push(watcher.cost);
        census.roles.merge(watcher.roles);
        census.statuses.extend(watcher.statuses);
        let city = blueprint.world.nodes()[watcher.cost.node].city;
        for (second, [datagrams, bytes]) in (0..).zip(watcher.received) {
            let total =
                traffic.entry((city, second)).or_insert(Traffic { city, second, ..Traffic::default() });
            total.datagrams += datagrams.round() as u64;
            total.bytes += bytes.round() as u64;
        }
    }
    Census { traffic: traffic.into_values().collect(), ..census }
}

struct Watcher {
    load_us: Micros,
    /// The time, the uptime and the counters of the last status.
    last: Option<(Micros, u64, Counters)>,
    role: Role,
    cost: NodeCost,
    roles: Roles,
    statuses: BTreeMap<(usize, Micros), (Role, Counters)>,
    /// An edge's datagrams and bytes, by second.
    received: Vec<[f64; 2]>,
}

impl Watcher {
    fn new(stage: &Stage, node: usize) -> Self {
        let cost = NodeCost { node, ..NodeCost::default() };
        Self {
            load_us: stage.plan.load_us,
            last: None,
            role: Role::Joining,
            cost,
            roles: Roles::default(),
            statuses: BTreeMap::new(),
            received: Vec::new(),
        }
    }

    fn note(&mut self, at_us: Micros, status: Status) {
        let (node, is_edge) = (status.report.node(), matches!(status.report, CoreReport::Edge(_)));
        self.cost.largest_digest_bytes = self.cost.largest_digest_bytes.max(node.largest_digest_bytes);
        self.cost.peak_state_bytes = self.cost.peak_state_bytes.max(node.state_bytes);
        self.cost.lapsed |= is_edge && !status.ready && node.confirmation_age_ms.is_some();

        let role_before = std::mem::replace(&mut self.role, node.role);
        let now = counters(&status);
        let (_, work) = (self.statuses.entry((self.cost.node, at_us.div_euclid(SECOND))))
            .or_insert((node.role, Counters::new()));
        let Some((from_us, uptime_s, before)) = self.last.replace((at_us, status.uptime_s, now.clone()))
        else {
            return;
        };
        let before = |name: &str| before.get(name).copied().unwrap_or(0);
        let restarted = status.uptime_s < uptime_s || now.iter().any(|(name, count)| *count < before(name));
        if !restarted {
            self.cost.note_roles(role_before, node.role);
        }
        let growth = |(name, count): (String, u64)| {
            (name.clone(), if restarted { count } else { count - before(&name) })
        };
        let mut used = RoleCost {
            node_seconds: (at_us - from_us) as f64 / 1e6,
            totals: now.into_iter().map(growth).collect(),
            peak_protocol_cpu: 0.0,
            peak_resident_bytes: status.resident_bytes,
            peak_state_bytes: node.state_bytes as u64,
        };
        for (name, growth) in used.totals.iter().filter(|&(_, &growth)| growth > 0) {
            *work.entry(name.clone()).or_default() += growth;
        }
        used.peak_protocol_cpu = used.total("protocol_cpu_ns") as f64 / 1e9 / used.node_seconds;
        self.cost.last_resorts += used.total("last_resorts");
        if is_edge {
            let received = ["datagrams_received", "bytes_received"].map(|name| used.total(name) as f64);
            spread(&mut self.received, from_us..at_us, received);
        }
        if from_us >= 0 && at_us <= self.load_us && !restarted {
            self.cost.note_sent(used.total("bytes_sent"), used.node_seconds);
            let sender_cpu = used.total("sender.cpu_ns") as f64 / 1e9 / used.node_seconds;
            self.cost.peak_thread_cpu = self.cost.peak_thread_cpu.max(used.peak_protocol_cpu).max(sender_cpu);
            self.roles.0.entry(role_name(node.role).into()).or_default().merge(used);
        }
    }
}

fn counters(status: &Status) -> Counters {
    let cpu = serde_json::json!({"protocol_cpu_ns": status.protocol_cpu_ns, "process_cpu_ns": status.process_cpu_ns});
    [cpu, serde_json::json!(status.traffic), serde_json::json!(status.report.node().counters)]
        .into_iter()
        .flat_map(|group| serde_json::from_value::<Counters>(group).unwrap_or_default())
        .chain(status.work.clone())
        .collect()
}

fn role_name(role: Role) -> &'static str {
    match role {
        Role::Intake => "intake",
        Role::Feeder => "feeder",
        Role::Relay => "relay",
        Role::Leaf | Role::Joining => "leaf",
    }
}

/// Shares amounts among the seconds that a span overlaps. What falls before zero is dropped.
fn spread(seconds: &mut Vec<[f64; 2]>, span: std::ops::Range<Micros>, amounts: [f64; 2]) {
    for second in span.start.max(0) / SECOND..=span.end / SECOND {
        let overlap_us = span.end.min((second + 1) * SECOND) - span.start.max(second * SECOND);
        let share = overlap_us.max(0) as f64 / (span.end - span.start).max(1) as f64;
        seconds.resize(seconds.len().max(second as usize + 1), [0.0; 2]);
        seconds[second as usize].iter_mut().zip(amounts).for_each(|(total, amount)| *total += amount * share);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traffic_between_two_questions_is_shared_among_the_seconds_between_them() {
        let mut seconds = Vec::new();
        spread(&mut seconds, -750_000..250_000, [100.0, 4000.0]);
        spread(&mut seconds, 250_000..2_250_000, [800.0, 0.0]);
        assert_eq!(seconds, [[325.0, 1000.0], [400.0, 0.0], [100.0, 0.0]]);
    }
}
