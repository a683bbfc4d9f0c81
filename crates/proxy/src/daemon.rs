//! Joins the proxy to an agent, which writes to the gate while the HTTP threads read it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use larkspur_agent::Agent;
use larkspur_runtime::Seams;
use larkspur_service::{Admin, NodeConfig, REFUSES_READS, TlsFiles, workers};
use tokio::runtime::Handle;

use crate::disk::DiskCache;
use crate::shares::Shares;
use crate::{EdgeSettings, Proxy};

/// Runs an edge until SIGINT or SIGTERM.
pub fn run(config: &NodeConfig<EdgeSettings>, seams: Seams) -> Result<()> {
    crate::memory::end_huge_pages_near(Shares::of(config.role.memory_mib).process, 0);
    workers::runtime()?.block_on(serve(config, seams))
}

/// Behind one-to-one NAT, children connect to the address at which other nodes reach this one.
fn outer_address(config: &NodeConfig<EdgeSettings>, port: u16) -> Option<SocketAddr> {
    config.bind.map(|_| SocketAddr::new(config.address.ip(), port))
}

async fn serve(config: &NodeConfig<EdgeSettings>, seams: Seams) -> Result<()> {
    let settings = &config.role;
    let mut agent = Agent::open(config, seams)?;
    match &settings.data {
        Some(data) => agent.succeed(&data.join("edge.process"), None),
        None => agent.succeed_in_memory(),
    }
    let tls = settings.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
    let workers = [vec![Handle::current()], workers::start(config.http_threads()? - 1)?].concat();
    let mut ports = vec![(workers::listen(settings.listen, &workers).context("for `listen`")?, tls)];
    if let Some(address) = settings.plain_address() {
        ports.push((workers::listen(address, &workers).context("for `plain_listen`")?, None));
    }

    if let Some(data) = settings.data.as_ref().filter(|_| settings.disk_mib > 0) {
        agent.keep_gate(data.join("checkpoint"), Shares::of(settings.memory_mib).disk_gate);
    }
    let proxy = Proxy::new(settings, agent.guard())?;
    proxy.register(agent.registry());
    let seen = Arc::clone(&proxy);
    agent.explain_with(move |page| seen.look(page));
    crate::memory::govern(Arc::clone(&proxy), workers).context("cannot measure this process's memory")?;
    let holds_reads = Arc::new(AtomicBool::new(true));
    let (reported, is_holding) = (Arc::clone(&proxy), Arc::clone(&holds_reads));
    let details = move || {
        let mut details = reported.status();
        // Until the listeners are served, connections wait in their queues.
        if is_holding.load(Ordering::Relaxed) {
            (details["holds_reads"], details[REFUSES_READS]) = (true.into(), false.into());
        }
        details
    };
    let admin = Admin { details: Box::new(details), ..Admin::default() };
    let shutdown = agent.shutdown();
    let agent = agent.run(admin).await?;
    holds_reads.store(false, Ordering::Relaxed);

    let mut serving = Vec::new();
    for (listeners, tls) in ports {
        for (worker, listener) in listeners {
            let (proxy, outer) = (Arc::clone(&proxy), outer_address(config, listener.local_addr()?.port()));
            serving.push(worker.spawn(proxy.serve(listener, tls.clone(), outer, shutdown.clone())));
        }
    }
    try_join_all(serving).await?;
    // Only now may receipts stop waiting for this edge: until here it could still serve a copy.
    agent.leave().await;
    proxy.store.disk.clone().into_iter().for_each(DiskCache::close);
    Ok(())
}
