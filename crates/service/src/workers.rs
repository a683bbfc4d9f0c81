//! One runtime and one listening socket for each HTTP thread, so that a connection stays on one core.

use std::net::SocketAddr;

use anyhow::Result;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::http;

/// Each origin's name may hold one while its servers are dead, and must not queue behind the others.
const MAX_LOOKUP_THREADS: usize = 16_384;

pub fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().max_blocking_threads(MAX_LOOKUP_THREADS).enable_all().build()?)
}

/// They last as long as the process, because a task begun on one may serve connections on any.
pub fn start(threads: usize) -> Result<Vec<Handle>> {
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

/// A listener on each worker.
pub fn listen(address: SocketAddr, workers: &[Handle]) -> Result<Vec<(Handle, TcpListener)>> {
    // A shared port would silently take half the clients of a daemon that is already there. This one fails.
    let address = http::listen(address)?.local_addr()?;
    let share = |worker: &Handle| {
        let _entered = worker.enter();
        Ok((worker.clone(), http::listen_shared(address)?))
    };
    workers.iter().map(share).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn workers_share_a_port_with_each_other_and_with_nobody_else() {
        let workers = start(3).unwrap();
        let listeners = listen(([127, 0, 0, 1], 0).into(), &workers).unwrap();
        let address = listeners[0].1.local_addr().unwrap();
        assert!(listeners.iter().all(|(_, listener)| listener.local_addr().unwrap() == address));
        assert!(listen(address, &workers).is_err());
    }
}
