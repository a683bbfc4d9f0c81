//! Joins the proxy to the protocol: the protocol thread writes to the gate, and HTTP threads read it.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use larkspur_gate::Gate;
use larkspur_keys::Fingerprinter;
use larkspur_node::{Admin, Config, Installer, Machine, Node, Outbox, Protocol, Report, TlsFiles, Trace};
use larkspur_protocol::{Edge, EdgeHost, FrameRef, Network, Skip, TableContent, TableHost, TableUpdate};
use larkspur_types::Time;

use crate::{Proxy, Settings, publishers, workers};

/// Runs an edge until SIGINT or SIGTERM.
pub fn run(config: &Config<Settings>) -> Result<()> {
    workers::runtime()?.block_on(serve(config))
}

async fn serve(config: &Config<Settings>) -> Result<()> {
    let settings = &config.role;
    let mut node = Node::start(config)?;
    let tls = settings.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
    let workers = workers::start(config.threads.unwrap_or(std::thread::available_parallelism()?.get()))?;
    let mut ports = vec![(workers::listen(settings.listen, &workers).context("for `listen`")?, tls)];
    if let Some(address) = settings.plain_listen {
        ports.push((workers::listen(address, &workers).context("for `plain_listen`")?, None));
    }

    let gate = Gate::new();
    let fingerprinter = Fingerprinter::new(node.fingerprint_key);
    let proxy =
        Proxy::new(settings, gate.clone(), node.publishers.clone(), fingerprinter, node.clock.clone())?;
    proxy.register(&mut node.registry);
    crate::memory::govern(Arc::clone(&proxy)).context("cannot measure this process's memory")?;
    let core = Edge::new(node.protocol.clone(), node.clock.now());
    let protocol = Protocol::new();
    let installer = {
        let (gate, clock, protocol) = (gate.clone(), node.clock.clone(), protocol.clone());
        let fingerprinter = Fingerprinter::new(node.fingerprint_key);
        let (live, trace) = (node.publishers.clone(), node.trace.clone());
        Installer::start(
            node.publishers.clone(),
            move |old, new| publishers::prepare(&gate, &fingerprinter, old, new, clock.now()),
            move |snapshot| {
                trace.iter().for_each(|trace| trace.installed(live.current().version()));
                protocol.send(TableInstalled(snapshot));
            },
        )?
    };
    let machine =
        EdgeMachine { core, effects: Effects { gate: gate.clone(), installer, trace: node.trace.clone() } };
    let reported = Arc::clone(&proxy);
    let admin = Admin { details: Box::new(move || reported.status()), ..Admin::default() };
    let protocol = node.run_with(protocol, machine, admin)?;
    publishers::await_first(&node, &gate, &config.publishers).await?;

    let mut serving = Vec::new();
    for (listeners, tls) in ports {
        for (worker, listener) in listeners {
            serving.push(worker.spawn(Arc::clone(&proxy).serve(
                listener,
                tls.clone(),
                node.shutdown.clone(),
            )));
        }
    }
    try_join_all(serving).await?;
    // Only now may receipts stop waiting for this edge: until here it could still serve a copy.
    protocol.stop().await;
    Ok(())
}

struct EdgeMachine {
    core: Edge,
    effects: Effects,
}

struct Effects {
    gate: Gate,
    installer: Installer,
    trace: Option<Trace>,
}

/// With a snapshot, if the protocol asked for one.
struct TableInstalled(Option<TableContent>);

impl Machine for EdgeMachine {
    type Command = TableInstalled;

    fn handle_message(&mut self, now: Time, message: &[u8], outbox: &mut Outbox) {
        self.core.handle_message(now, message, &mut Host(&self.effects, outbox));
    }

    fn handle_command(&mut self, now: Time, TableInstalled(snapshot): TableInstalled, outbox: &mut Outbox) {
        self.core.handle_table_installed(now, snapshot, &mut Host(&self.effects, outbox));
    }

    fn poll(&mut self, now: Time, outbox: &mut Outbox) -> Time {
        self.core.poll(now, &mut Host(&self.effects, outbox))
    }

    fn report(&self, now: Time) -> Report {
        Report::Edge(self.core.status(now))
    }

    fn stop(self, _: Time, outbox: &mut Outbox) {
        self.core.leave(outbox);
    }
}

struct Host<'a>(&'a Effects, &'a mut Outbox);

impl Network for Host<'_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.1.send(to, message);
    }
}

impl TableHost for Host<'_> {
    fn install_table(&mut self, update: TableUpdate) {
        self.0.installer.install(update);
    }
}

impl EdgeHost for Host<'_> {
    fn apply(&mut self, frame: FrameRef<'_>, issued_by: Time) {
        self.0.gate.apply(frame.purges(), issued_by);
        if let Some(trace) = &self.0.trace {
            trace.applied(&frame);
        }
    }

    fn invalidate_all(&mut self, cause: Skip) {
        self.0.gate.invalidate_all();
        if cause != Skip::FreshStart {
            tracing::warn!(?cause, "invalidated every copy, because missed purges cannot be caught up");
        }
        if let Some(trace) = &self.0.trace {
            trace.skipped(cause);
        }
    }

    fn confirm(&mut self, as_of: Time) {
        self.0.gate.confirm(as_of);
    }
}
