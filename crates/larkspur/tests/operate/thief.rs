//! A program of the tests' own that has been given a copy of one edge's files.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_protocol::Network;
use larkspur_runtime::{CoreReport, Machine, Protocol, SocketOutbox};
use larkspur_service::{Admin, BoundNode, CacheKeys, Calls, EdgeSecrets, NodeConfig};
use larkspur_types::Time;
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use crate::machines::{EDGE, Machines};
use crate::site::NODES;

/// It runs on the site's machine 5.
pub struct Thief {
    pub secrets: EdgeSecrets,
    pub address: SocketAddr,
    calls: Calls,
    keys: tokio::sync::watch::Receiver<larkspur_service::KeysInForce>,
    protocol: Protocol<Mouthpiece>,
    heard: std::sync::Arc<Mutex<Vec<Vec<u8>>>>,
    runtime: Runtime,
}

/// Says what it is told to, under the packet key.
struct Mouthpiece {
    heard: std::sync::Arc<Mutex<Vec<Vec<u8>>>>,
    status: larkspur_protocol::NodeStatus,
}

impl Machine for Mouthpiece {
    type Command = (SocketAddr, Vec<u8>);

    fn handle_message(&mut self, _: Time, _: Time, message: &[u8], _: &mut SocketOutbox) {
        self.heard.lock().push(message.to_vec());
    }

    fn handle_command(&mut self, _: Time, (to, message): Self::Command, outbox: &mut SocketOutbox) {
        outbox.send(&[to], &message);
    }

    fn poll(&mut self, _: Time, _: &mut SocketOutbox) -> Time {
        Time::NEVER
    }

    fn report(&self, _: Time) -> CoreReport {
        CoreReport::Edge(self.status.clone())
    }
}

impl Thief {
    /// `file` is an edge's secrets, in the site's folder.
    pub fn with(machines: &Machines, file: &str) -> Self {
        let (site, name) = (&machines.site, NODES[EDGE]);
        let mut config = NodeConfig::<larkspur_proxy::EdgeSettings>::load(
            &site.path().join(format!("{name}/{name}.toml")),
        )
        .unwrap();
        config.secrets = site.path().join(file);
        config.address.set_ip(site.ip(5).parse().unwrap());
        config.admin.set_ip(config.address.ip());
        // Unconfirmed, it asks for each new packet key.
        let mut status = site.status(EDGE)["edge"].take();
        status["confirmation_age_ms"].take();
        let (runtime, heard) = (Runtime::new().unwrap(), std::sync::Arc::<Mutex<_>>::default());
        let (node, protocol) = runtime.block_on(async {
            let mut node = BoundNode::start(&config, Default::default()).unwrap();
            let status = serde_json::from_value(status).unwrap();
            let machine = Mouthpiece { heard: heard.clone(), status };
            let protocol = node.run(machine, Admin::default()).unwrap();
            (node, protocol)
        });
        let secrets = EdgeSecrets::load(&config.secrets).unwrap();
        Self {
            secrets,
            address: config.address,
            calls: node.calls,
            keys: node.keys,
            protocol,
            heard,
            runtime,
        }
    }

    pub fn say(&self, to: SocketAddr, message: Vec<u8>) {
        self.protocol.send((to, message));
    }

    pub fn heard(&self) -> Vec<Vec<u8>> {
        self.heard.lock().clone()
    }

    pub fn call(&self, to: SocketAddr, question: Vec<u8>, patience: Duration) -> Option<Vec<u8>> {
        self.runtime.block_on(self.calls.call(to, question, patience))
    }

    /// What an agent writes to its gate file.
    pub fn cache_keys(&self) -> CacheKeys {
        CacheKeys::of(&self.keys.borrow()).unwrap()
    }

    pub fn knows_it_is_revoked(&self) -> bool {
        self.keys.borrow().is_revoked
    }
}

impl Drop for Thief {
    fn drop(&mut self) {
        self.runtime.block_on(self.protocol.stop());
    }
}
