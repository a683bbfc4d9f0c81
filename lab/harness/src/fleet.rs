//! The nodes that run on this machine: starting them, striking them and stopping them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use larkspur_emulator::{ClockFault, Faults};
use larkspur_runtime::boot_time;
use larkspur_types::Time;
use larkspur_world::{Fault, FaultKind, NodeFault, Role};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};

use crate::blueprint::Blueprint;
use crate::cache_process::CacheProcess;
use crate::client::{self, Client};
use crate::machine_time::sleep_until;
use crate::process::raise_open_file_limit;
use crate::supervisor::{Order, State, Supervisor, Target};

/// How long a start may go without one more node becoming ready.
const STALL_TIME: Duration = Duration::from_secs(90);
/// Each datagram costs time for each fault of links that is held.
const MAX_EMULATED_FAULTS: usize = 10_000;
/// A frozen node learns only when it wakes what befell its clock.
const CLOCK_FAULTS_KEPT_MS: f64 = 600_000.0;

/// What a node takes under load, with room for the rest of the machine.
const NODE_BYTES: u64 = 20 << 20;

pub struct Fleet {
    pub blueprint: Blueprint,
    orders: BTreeMap<usize, mpsc::UnboundedSender<Order>>,
    /// Of each local node, in order.
    pub states: watch::Receiver<Vec<State>>,
    emulated: Mutex<Faults>,
    heals: watch::Sender<()>,
}

/// Why real processes cannot suffer this fault, if they cannot.
pub fn unsupported(fault: &Fault) -> Option<String> {
    use NodeFault::{DiskFull, Lie, SlowCpu, SlowDisk, SyncFailure};
    if fault.stalls().is_some_and(|stalls| stalls.cores.is_some()) {
        return Some("only the simulator can limit a machine's `cores`".to_owned());
    }
    if matches!(fault.kind, FaultKind::Node { action: NodeFault::Remove, .. }) {
        return Some("on real processes, use `larkspur intakes remove` and `add`".to_owned());
    }
    matches!(
        fault.kind,
        FaultKind::Node { action: DiskFull | Lie | SyncFailure | SlowDisk { .. } | SlowCpu { .. }, .. }
    )
    .then(|| format!("only the simulator can apply a `{}` fault", fault.name()))
}

impl Fleet {
    /// Writes the nodes' files, and starts none of them yet.
    pub fn new(blueprint: Blueprint) -> Result<Arc<Self>> {
        check_memory(blueprint.local.iter().filter(|&&node| blueprint.runs(node)).count())?;
        let sites = blueprint.local.iter().map(|&node| blueprint.site(node)).collect::<Result<Vec<_>>>()?;
        raise_open_file_limit()?;
        blueprint.write()?;
        let (publisher, states) = watch::channel(vec![State::Starting; blueprint.local.len()]);
        let is_small_part = blueprint.local.len() < blueprint.world.nodes().len().min(64);
        let supervise = |(slot, (&node, site)): (usize, (&usize, Option<_>))| {
            let role = blueprint.world.nodes()[node].role;
            // An edge keeps nothing on disk.
            let keep_backups = blueprint.keep_backups && role == Role::Intake;
            let (program, files) = (blueprint.program.clone(), blueprint.files(node));
            let (sender, receiver) = mpsc::unbounded_channel();
            tokio::spawn(
                Supervisor::new(
                    program,
                    blueprint.daemon(node),
                    // They would make an idle edge four times as large, and a lone machine holds hundreds.
                    role == Role::Intake || blueprint.filled.contains(&node) || is_small_part,
                    files,
                    site.map(CacheProcess::new),
                    keep_backups,
                    (publisher.clone(), slot),
                )
                .run(receiver),
            );
            (node, sender)
        };
        let orders = blueprint.local.iter().zip(sites).enumerate().map(supervise).collect();
        Ok(Arc::new(Self {
            blueprint,
            orders,
            states,
            emulated: Mutex::default(),
            heals: watch::Sender::new(()),
        }))
    }

    /// Each node that has ended unasked, with the reason.
    pub fn failures(&self) -> Vec<String> {
        let describe = |(state, &node): (&State, &usize)| match state {
            State::Failed(reason) => {
                Some(format!("{} failed: {reason}", self.blueprint.world.nodes()[node].name))
            }
            _ => None,
        };
        self.states.borrow().iter().zip(&self.blueprint.local).filter_map(describe).collect()
    }

    /// Starts the chosen nodes, and waits until each edge is confirmed and each intake accepts purges.
    /// A built-in edge must have its origin lease too, or a split that began at once would find it still starting.
    pub async fn start(&self, is_chosen: impl Fn(usize) -> bool) -> Result<()> {
        let client = Client::default();
        let chosen =
            || self.orders.iter().filter(|(node, _)| is_chosen(**node) && self.blueprint.runs(**node));
        for (_, orders) in chosen() {
            let _ = orders.send(Order::Start);
        }
        for (&node, _) in chosen() {
            let deadline = Instant::now() + STALL_TIME;
            loop {
                let Err(error) = check_started(&client, &self.blueprint, node).await else {
                    break;
                };
                if let Some(failure) = self.failures().first() {
                    bail!("{failure}");
                }
                let name = &self.blueprint.world.nodes()[node].name;
                ensure!(Instant::now() < deadline, "{name} was not ready after {STALL_TIME:?}: {error:#}");
                sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }

    pub(crate) fn order(&self, node: usize, order: Order) {
        // A supervisor is gone only once the cluster is stopping.
        let _ = self.orders[&node].send(order);
    }

    /// A supervisor that is copying a disk takes no order until it has finished.
    pub(crate) async fn await_supervisor(&self, node: usize) {
        let (reply, report) = oneshot::channel();
        self.order(node, Order::Report(reply));
        _ = report.await;
    }

    /// Schedules each fault, with its victims, for its `at_ms` after `zero`, which is the same in every
    /// call. Victims on other machines are left to those.
    pub fn schedule<'a>(
        &self,
        zero: Time,
        faults: impl IntoIterator<Item = (&'a Fault, &'a [usize])>,
        target: impl Fn(usize) -> Target,
    ) -> Result<()> {
        let now_ms = (boot_time() - zero).as_secs_f64() * 1e3;
        let mut emulated = self.emulated.lock();
        emulated.zero = zero;
        emulated.links.retain(|fault| fault.at_ms + fault.for_ms > now_ms);
        emulated.clocks.retain(|fault| fault.at_ms + fault.for_ms + CLOCK_FAULTS_KEPT_MS > now_ms);
        let held = emulated.links.len() + emulated.clocks.len();
        ensure!(held < MAX_EMULATED_FAULTS, "{held} faults are in force already");
        let mut strikes = Vec::new();
        let Blueprint { world, seed, .. } = &self.blueprint;
        for (fault, victims) in faults {
            let &Fault { at_ms, for_ms, .. } = fault;
            let skew = |ppm, step_ms| ClockFault { nodes: victims.to_vec(), at_ms, for_ms, ppm, step_ms };
            match fault.kind {
                FaultKind::Link(_) => emulated.links.push(fault.clone()),
                FaultKind::Node { action: NodeFault::ClockRate { ppm }, .. } => {
                    emulated.clocks.push(skew(ppm, 0.0))
                }
                FaultKind::Node { action: NodeFault::ClockStep { ms }, .. } => {
                    emulated.clocks.push(skew(0.0, ms))
                }
                FaultKind::Node { action, .. } => {
                    if action == NodeFault::Replace {
                        emulated.moved.extend(
                            victims.iter().map(|&node| (self.blueprint.addresses[node].successor(), node)),
                        );
                    }
                    for &node in victims {
                        let Some(orders) = self.orders.get(&node) else { continue };
                        let (orders, heals) = (orders.clone(), self.heals.subscribe());
                        let victim = Victim { orders, heals, target: target(node), zero };
                        strikes.push(match action {
                            NodeFault::Stalls(_) => {
                                victim.suffer(NodeFault::Pause, Box::new(world.stalls_ns(fault, node, *seed)))
                            }
                            _ => victim
                                .suffer(action, Box::new(std::iter::once(fault.start_ns()..fault.end_ns()))),
                        });
                    }
                }
            }
        }
        emulated.moved.sort_unstable();
        emulated.moved.dedup();
        emulated.write(&self.blueprint.faults_path())?;
        strikes.into_iter().for_each(|strike| drop(tokio::spawn(strike)));
        Ok(())
    }

    /// Ends every fault of links and of processes, and cancels those that have not begun.
    pub fn heal(&self) -> Result<()> {
        self.heals.send_replace(());
        let mut emulated = self.emulated.lock();
        emulated.links.clear();
        emulated.write(&self.blueprint.faults_path())
    }

    /// Returns once every process has ended.
    pub async fn stop(&self) {
        for orders in self.orders.values() {
            let _ = orders.send(Order::Stop);
        }
        for orders in self.orders.values() {
            orders.closed().await;
        }
    }
}

fn check_memory(nodes: usize) -> Result<()> {
    let system = rustix::system::sysinfo();
    let most = system.totalram as u64 * u64::from(system.mem_unit) / NODE_BYTES;
    ensure!(
        nodes as u64 <= most,
        "this machine has memory for about {most} nodes, not {nodes}: lower --servers"
    );
    Ok(())
}

struct Victim {
    orders: mpsc::UnboundedSender<Order>,
    heals: watch::Receiver<()>,
    target: Target,
    zero: Time,
}

impl Victim {
    async fn suffer(mut self, fault: NodeFault, spans_ns: Box<dyn Iterator<Item = Range<u64>> + Send>) {
        for span_ns in spans_ns {
            // A supervisor is gone only once the cluster is stopping.
            if !self.lasts_until(span_ns.start).await
                || self.orders.send(Order::Begin(fault, self.target)).is_err()
            {
                return;
            }
            let lasts = self.lasts_until(span_ns.end).await;
            if self.orders.send(Order::End(fault, self.target)).is_err() || !lasts {
                return;
            }
        }
    }

    /// Waits for that time, or for a heal.
    async fn lasts_until(&mut self, at_ns: u64) -> bool {
        tokio::select! {
            () = sleep_until(self.zero + Duration::from_nanos(at_ns)) => true,
            _ = self.heals.changed() => false,
        }
    }
}

async fn check_started(client: &Client, blueprint: &Blueprint, node: usize) -> Result<()> {
    let (admin, patience) = (blueprint.addresses[node].admin, Duration::from_secs(5));
    let status: serde_json::Value = client.json(client::get(admin, "/status"), patience).await?;
    if status["publishers_await_approval"] == true {
        crate::publishers::approve_new(blueprint.files(node).config).await?;
    }
    let reply = client.send(client::get(admin, "/readyz"), Bytes::new(), patience).await?;
    ensure!(reply.status().is_success(), "{}", String::from_utf8_lossy(reply.body()).trim());
    ensure!(status["edge"]["awaits_origin_lease"] != true, "it has no origin lease");
    Ok(())
}
