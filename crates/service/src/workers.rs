//! One runtime and one listening socket for each HTTP thread, so that a connection stays on one core.

use std::net::SocketAddr;
use std::os::fd::RawFd;

use anyhow::Result;
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::http;

/// Each origin's name may hold one while its servers are dead, and must not queue behind the others.
const MAX_LOOKUP_THREADS: usize = 16_384;
/// Each takes 8 bytes of the kernel's memory.
const MAX_READY_DESCRIPTORS: u64 = 1 << 18;

pub fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().max_blocking_threads(MAX_LOOKUP_THREADS).enable_all().build()?)
}

/// They last as long as the process, because a task begun on one may serve connections on any.
pub fn start(threads: usize) -> Result<Vec<Handle>> {
    grow_descriptor_table();
    let mut workers = Vec::new();
    for _ in 0..threads {
        let runtime = runtime()?;
        workers.push(runtime.handle().clone());
        std::thread::Builder::new()
            .name("http".into())
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    }
    Ok(workers)
}

/// Linux doubles a process's table of descriptors when it fills, and every thread that wants one then waits for
/// an RCU grace period. A rush of connections would stop all the workers for tens of milliseconds at each doubling.
/// The table never shrinks, so one high descriptor settles it.
fn grow_descriptor_table() {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(MAX_READY_DESCRIPTORS);
    // If that one is taken, the table has its size already.
    _ = fcntl_dupfd_cloexec(std::io::stderr(), limit as RawFd - 1);
}

/// A listener on each worker.
pub fn listen(address: SocketAddr, workers: &[Handle]) -> Result<Vec<(Handle, TcpListener)>> {
    // A shared port would silently take half the clients of a daemon that is already there. The claim fails.
    // It must not listen, or a client could find the port open and then closed.
    let claim = http::claim(address)?;
    let address = claim.local_addr()?;
    let share = |worker: &Handle| {
        let _entered = worker.enter();
        Ok((worker.clone(), http::listen_shared(address)?))
    };
    workers.iter().map(share).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_of_descriptors_has_its_full_size_before_any_connection() {
        start(1).unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        let limit = getrlimit(Resource::Nofile).current.unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= limit.min(MAX_READY_DESCRIPTORS));
    }

    #[tokio::test]
    async fn workers_share_a_port_with_each_other_and_with_nobody_else() {
        let workers = start(3).unwrap();
        let listeners = listen(([127, 0, 0, 1], 0).into(), &workers).unwrap();
        let address = listeners[0].1.local_addr().unwrap();
        assert!(listeners.iter().all(|(_, listener)| listener.local_addr().unwrap() == address));
        assert!(listen(address, &workers).is_err());
    }
}
