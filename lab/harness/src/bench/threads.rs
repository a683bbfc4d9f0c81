//! Each thread's CPU and each socket's drops, for every second. They come from the kernel, so a node that is too busy
//! to give its status is measured all the same.

use std::collections::{BTreeMap, HashMap};
use std::fs::{read_dir, read_link, read_to_string};
use std::sync::Arc;

use larkspur_scenario::{Micros, SECOND};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use super::lags::round;
use super::stage::Stage;
use crate::fleet::Fleet;
use crate::supervisor::State;

/// A node's UDP sockets, in the order in which it opens them.
const SOCKETS: [&str; 3] = ["prompt", "patient", "bulk"];

/// One node in one second.
#[derive(Debug, Default, Serialize)]
pub struct NodeSecond {
    pub node: String,
    pub second: Micros,
    /// By its last status.
    pub role: &'static str,
    pub threads: Vec<Thread>,
    /// What each socket had no room for.
    pub drops: BTreeMap<&'static str, u64>,
    /// What its threads counted and timed, up to a status that it gave in this second.
    pub work: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize)]
pub struct Thread {
    name: String,
    cpu_percent: f64,
    /// The time for which it could have run, but had no core.
    waiting_percent: f64,
}

/// The nodes of one role in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct RoleSecond {
    nodes: u32,
    threads: BTreeMap<String, ThreadGroup>,
    drops: BTreeMap<String, u64>,
}

/// The threads of one name. The first two figures are sums.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct ThreadGroup {
    cpu_percent: f64,
    waiting_percent: f64,
    busiest_percent: f64,
}

impl ThreadGroup {
    fn merge(&mut self, other: Self) {
        self.cpu_percent += other.cpu_percent;
        self.waiting_percent += other.waiting_percent;
        self.busiest_percent = self.busiest_percent.max(other.busiest_percent);
    }
}

/// By second and role.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoleSeconds(BTreeMap<(Micros, String), RoleSecond>);

impl RoleSeconds {
    pub fn of<'a>(seconds: impl Iterator<Item = &'a NodeSecond>) -> Self {
        let mut all = Self::default();
        for NodeSecond { second, role, threads, drops, .. } in seconds {
            let sum = all.0.entry((*second, role.to_string())).or_default();
            sum.nodes += 1;
            drops.iter().for_each(|(name, count)| *sum.drops.entry(name.to_string()).or_default() += count);
            for &Thread { ref name, cpu_percent, waiting_percent } in threads {
                let alone = ThreadGroup { cpu_percent, waiting_percent, busiest_percent: cpu_percent };
                sum.threads.entry(name.clone()).or_default().merge(alone);
            }
        }
        all
    }

    pub fn merge(&mut self, other: Self) {
        for (key, RoleSecond { nodes, threads, drops }) in other.0 {
            let sum = self.0.entry(key).or_default();
            sum.nodes += nodes;
            drops.into_iter().for_each(|(name, count)| *sum.drops.entry(name).or_default() += count);
            threads.into_iter().for_each(|(name, group)| sum.threads.entry(name).or_default().merge(group));
        }
    }

    /// With each sum of CPU as a mean over the nodes.
    pub fn into_json(self) -> serde_json::Value {
        let row = |((second, role), RoleSecond { nodes, mut threads, drops })| {
            for ThreadGroup { cpu_percent, waiting_percent, .. } in threads.values_mut() {
                [cpu_percent, waiting_percent].into_iter().for_each(|it| *it = round(*it / f64::from(nodes)));
            }
            serde_json::json!({"second": second, "role": role, "nodes": nodes, "threads": threads, "drops": drops})
        };
        self.0.into_iter().map(row).collect()
    }
}

/// By node and second, with no role or work yet.
pub async fn watch(stage: Arc<Stage>, fleet: Arc<Fleet>) -> BTreeMap<(usize, Micros), NodeSecond> {
    let (mut processes, mut seconds) = (HashMap::new(), BTreeMap::new());
    for second in -1..stage.plan.end_us / SECOND {
        stage.sleep_until((second + 1) * SECOND).await;
        // Looks in quick succession would give wild rates.
        if stage.now_us() > (second + 1) * SECOND + SECOND / 2 {
            continue;
        }
        let states = fleet.states.borrow().clone();
        block_in_place(|| {
            let drops = socket_drops();
            for (state, &node) in states.into_iter().zip(&fleet.blueprint.local) {
                let State::Running { pid } = state else { continue };
                let process = processes.entry(pid).or_insert_with(Process::default);
                if let Some(used) = process.look(pid, stage.now_us(), &drops) {
                    let name = stage.plan.world.nodes()[node].name.clone();
                    seconds.insert((node, second), NodeSecond { node: name, second, ..used });
                }
            }
        });
    }
    seconds
}

/// The totals at the last look.
#[derive(Default)]
struct Process {
    looked_us: Option<Micros>,
    /// Each thread's nanoseconds on a core and in line for one, by its ID.
    threads: HashMap<u32, [u64; 2]>,
    /// Its UDP sockets' inodes, in order, and the drops of each.
    sockets: Vec<u64>,
    drops: HashMap<u64, u64>,
}

impl Process {
    /// What it has used since the last look, unless this is the first.
    fn look(&mut self, pid: u32, now_us: Micros, drops: &HashMap<u64, u64>) -> Option<NodeSecond> {
        let span_us = self.looked_us.replace(now_us).map(|last_us| now_us - last_us);
        let percent = |ns: u64| round(ns as f64 / 10.0 / span_us.unwrap_or(1) as f64);
        let thread = |id| {
            let read = |file| read_to_string(format!("/proc/{pid}/task/{id}/{file}")).ok();
            let times = read("schedstat")?;
            let mut times = times.split(' ').map(|field| field.parse::<u64>().ok());
            let now = [times.next()??, times.next()??];
            let before = self.threads.insert(id, now).unwrap_or_default();
            let [cpu_percent, waiting_percent] = [0, 1].map(|it| percent(now[it].saturating_sub(before[it])));
            Some(Thread { name: read("comm")?.trim_end().to_owned(), cpu_percent, waiting_percent })
        };
        let threads = numbers_in(&format!("/proc/{pid}/task")).into_iter().filter_map(thread).collect();
        if self.sockets.len() < SOCKETS.len() {
            let inode = |file| {
                let target = read_link(format!("/proc/{pid}/fd/{file}")).ok()?;
                target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
            };
            let inodes = numbers_in(&format!("/proc/{pid}/fd")).into_iter().filter_map(inode);
            self.sockets = inodes.filter(|inode| drops.contains_key(inode)).collect();
        }
        let dropped = |(name, inode): (_, &u64)| {
            let now = *drops.get(inode)?;
            Some((name, now.saturating_sub(self.drops.insert(*inode, now).unwrap_or(0))))
        };
        let drops = SOCKETS.into_iter().zip(&self.sockets).filter_map(dropped).collect();
        span_us.map(|_| NodeSecond { threads, drops, ..NodeSecond::default() })
    }
}

/// In order. A process that has just ended has none.
fn numbers_in(folder: &str) -> Vec<u32> {
    let entries = read_dir(folder).into_iter().flatten().flatten();
    let mut numbers = Vec::from_iter(entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()));
    numbers.sort_unstable();
    numbers
}

/// Of every UDP socket on the machine, by its inode.
fn socket_drops() -> HashMap<u64, u64> {
    let tables = ["/proc/net/udp", "/proc/net/udp6"].map(|path| read_to_string(path).unwrap_or_default());
    let socket = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        Some((fields.get(9)?.parse().ok()?, fields.get(12)?.parse().ok()?))
    };
    tables.iter().flat_map(|table| table.lines()).filter_map(socket).collect()
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::MetadataExt;
    use std::sync::mpsc::channel;

    use larkspur_runtime::thread_cpu_ns;

    use super::*;

    #[test]
    fn a_look_gives_what_a_thread_and_a_full_socket_have_added_since_the_last() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket2::SockRef::from(&socket).set_recv_buffer_size(0).unwrap();
        let inode = std::fs::metadata(format!("/proc/self/fd/{}", socket.as_raw_fd())).unwrap().ino();
        let mut process = Process::default();
        let mut look = |now_us| {
            // The kernel's table can skip a line while other sockets come and go.
            let drops = std::iter::repeat_with(socket_drops).find_map(|it| it.get(&inode).copied()).unwrap();
            process.look(std::process::id(), now_us, &[(inode, drops)].into())
        };
        assert!(look(0).is_none());

        let ((spun, has_spun), (_stay, stays)) = (channel(), channel::<()>());
        let spin = move || {
            // The kernel's figure for a thread that is still running can be a tick behind.
            while thread_cpu_ns() < 70_000_000 {}
            spun.send(()).unwrap();
            _ = stays.recv();
        };
        std::thread::Builder::new().name("spinner".into()).spawn(spin).unwrap();
        has_spun.recv().unwrap();
        (0..100).for_each(|_| _ = socket.send_to(&[0; 1000], socket.local_addr().unwrap()).unwrap());

        let spinner =
            |it: &NodeSecond| it.threads.iter().find(|it| it.name == "spinner").unwrap().cpu_percent;
        let (first, second) = (look(SECOND).unwrap(), look(2 * SECOND).unwrap());
        assert!(spinner(&first) >= 5.0 && spinner(&second) < 2.5, "{first:?} {second:?}");
        assert!(
            (90..100).contains(&(first.drops["prompt"] + second.drops["prompt"])),
            "{first:?} {second:?}"
        );
    }
}
