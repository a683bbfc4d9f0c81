//! Splits the latency of each late purge among the hops of its way, and each hop's among its queues.

use std::collections::BTreeMap;
use std::fmt;

use larkspur_scenario::{Micros, Plan, Record};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::hops::{Carrier, Hop, Via, by_frame};

const HOPS_NAMED: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    /// From the request's arrival to the first sending of its frame.
    Intake,
    /// The sender had the frame, and had yet to push it, or to push the sum that made up for its loss.
    Sender,
    /// The same, until it sent a repair.
    Pull,
    /// The queues of the sender's machine and city.
    LinkOut,
    /// Time on the wire beyond the floor.
    Detour,
    LinkIn,
    /// The datagram lay in the socket while the thread rested or was frozen.
    Rest,
    /// The same, while the thread worked on what had come before.
    Socket,
    /// The thread was ready, and waited for a core.
    Core,
    /// The work of the turn that applied it.
    Cpu,
    /// All beyond the floor, up to a node that got the frame in a chunk.
    CatchUp,
    /// The same, where a message from a node that lacked the frame proved it or let it be read.
    Proof,
}

/// The late purges of one server, or of several. Those that never came are not among them.
#[derive(Clone, Debug, Serialize)]
pub struct Lateness {
    pub server: String,
    pub purges: u64,
    /// The means add up to the mean latency over the floor.
    pub causes_ms: BTreeMap<Cause, f64>,
    /// The waits that add most to that.
    pub hops: Vec<Wait>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Wait {
    pub from: String,
    pub to: String,
    pub cause: Cause,
    pub ms: f64,
}

/// Microseconds times purges.
#[derive(Default)]
struct Sums {
    purges: u64,
    detour: i64,
    /// By sender, receiver and cause.
    waits: FxHashMap<(u32, u32, Cause), i64>,
}

impl Sums {
    fn merge(&mut self, other: &Self) {
        self.purges += other.purges;
        self.detour += other.detour;
        other.waits.iter().for_each(|(&key, sum)| *self.waits.entry(key).or_default() += sum);
    }

    fn means(&self, plan: &Plan, server: &str) -> Lateness {
        let ms = |sum: i64| sum as f64 / 1e3 / self.purges.max(1) as f64;
        let mut waits = Vec::from_iter(self.waits.iter().map(|(&key, &sum)| (-sum, key)));
        waits.sort_unstable();
        let mut causes_ms = BTreeMap::from([(Cause::Detour, ms(self.detour))]);
        waits.iter().for_each(|&(sum, (.., cause))| *causes_ms.entry(cause).or_default() += ms(-sum));
        let name = |node: u32| plan.world.nodes()[node as usize].name.clone();
        let wait = |&(sum, (from, to, cause)): &(i64, _)| Wait {
            from: name(from),
            to: name(to),
            cause,
            ms: ms(-sum),
        };
        let hops = waits.iter().take(HOPS_NAMED).map(wait).collect();
        Lateness { server: server.to_owned(), purges: self.purges, causes_ms, hops }
    }
}

/// For all the servers that miss together, and for each.
pub fn explain(plan: &Plan, record: &Record, hops: &[Hop]) -> (Lateness, Vec<Lateness>) {
    let mut servers = BTreeMap::from_iter(plan.servers_missing(record).map(|node| (node, Sums::default())));
    let mut firsts = FxHashMap::default();
    for ((intake, arrived_us), hops) in by_frame(&record.attempts, hops) {
        firsts.clear();
        hops.iter().for_each(|hop| _ = firsts.entry(hop.node).or_insert(hop));
        let from_intake = hops.iter().filter(|hop| hop.carrier.transit.sender as usize == intake);
        let pushes = from_intake.filter(|hop| hop.carrier.via == Via::Push).map(|hop| hop.carrier.sent_us());
        let left_us = pushes.filter(|&sent_us| sent_us >= arrived_us).min().unwrap_or(arrived_us);
        for &last in firsts.values() {
            let (server, purges) = (last.node as usize, i64::from(last.purges));
            let is_late = |_: &_| plan.is_late(intake, server, arrived_us..last.at_us);
            let Some(sums) = servers.get_mut(&server).filter(is_late) else { continue };
            let mut add = |from, to, cause, us: Micros| {
                if us != 0 {
                    *sums.waits.entry((from, to, cause)).or_default() += us * purges;
                }
            };
            let (mut hop, mut wire_us) = (last, 0);
            loop {
                let (from, to) = (hop.carrier.transit.sender, hop.node);
                let is_first = from as usize == intake;
                let before = firsts.get(&from).filter(|it| !is_first && it.at_us < hop.at_us);
                let had_us = before.map(|it| it.at_us).or(is_first.then_some(left_us));
                let Some(had_us) = had_us.filter(|_| hop.carrier.via != Via::Chunk) else {
                    let cause = if hop.carrier.via == Via::Chunk { Cause::CatchUp } else { Cause::Proof };
                    let floor_us = plan.floor_us(intake, to as usize, arrived_us).min(hop.at_us - arrived_us);
                    add(intake as u32, to, cause, hop.at_us - arrived_us - floor_us);
                    wire_us += floor_us;
                    break;
                };
                waits(had_us, hop.carrier, hop.at_us)
                    .into_iter()
                    .for_each(|(cause, us)| add(from, to, cause, us));
                wire_us += Micros::from(hop.carrier.transit.wire_us);
                let Some(before) = before else {
                    add(from, from, Cause::Intake, left_us - arrived_us);
                    break;
                };
                hop = before;
            }
            sums.purges += u64::from(last.purges);
            sums.detour += (wire_us - plan.floor_us(intake, server, arrived_us)) * purges;
        }
    }
    let mut all = Sums::default();
    servers.values().for_each(|sums| all.merge(sums));
    let mut each =
        Vec::from_iter(servers.iter().map(|(&node, it)| it.means(plan, &plan.world.nodes()[node].name)));
    each.sort_by_key(|it| std::cmp::Reverse(it.purges));
    (all.means(plan, "all"), each)
}

/// All of one hop's time but the wire's, from when the sender had the frame until the receiver had.
fn waits(had_us: Micros, carrier: Carrier, at_us: Micros) -> [(Cause, Micros); 7] {
    let Carrier { via, transit, came_us, turn } = carrier;
    let busy_us = turn.busy_since_us.max(came_us);
    [
        (if via == Via::Push { Cause::Sender } else { Cause::Pull }, carrier.sent_us() - had_us),
        (Cause::LinkOut, transit.outward_us.into()),
        (Cause::LinkIn, transit.inward_us.into()),
        (Cause::Rest, busy_us - came_us),
        (Cause::Socket, turn.woke_us - busy_us),
        (Cause::Core, turn.began_us - turn.woke_us),
        (Cause::Cpu, at_us - turn.began_us),
    ]
}

impl fmt::Display for Lateness {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let causes = super::ranked(self.causes_ms.iter().map(|(cause, &ms)| (cause, ms)));
        let hops = super::ranked(
            self.hops.iter().map(|it| (format!("{} > {} {}", it.from, it.to, it.cause), it.ms)),
        );
        writeln!(out, "  {}, {} late: {causes}\n      {hops}", self.server, self.purges)
    }
}
