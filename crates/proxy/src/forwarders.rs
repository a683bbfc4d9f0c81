//! The balancers, tunnels and port mappings through which children reach this edge as a shield.
//!
//! Any machine behind such an address can pass a demand on to this edge, and put its label on a false page. So an
//! address is in no label once one of its servers is revoked.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use larkspur_credentials::EdgeId;
use larkspur_publishers::{RevokedEdges, check_edge_name};
use larkspur_tier::ShieldAddress;

pub struct Forwarder {
    text: String,
    pub address: ShieldAddress,
    servers: Vec<EdgeId>,
    times_left_out: AtomicU64,
}

impl Forwarder {
    /// Reads the setting `called_at`.
    pub fn list(called_at: &BTreeMap<String, Vec<String>>) -> Result<Vec<Self>> {
        ensure!(called_at.len() <= 32, "`called_at` takes 32 addresses at most");
        let read = |(text, names): (&String, &Vec<String>)| {
            Self::new(text, names).with_context(|| format!("for {text:?} in `called_at`"))
        };
        called_at.iter().map(read).collect()
    }

    fn new(text: &str, names: &[String]) -> Result<Self> {
        let address = ShieldAddress::parse(text)
            .context("write an address, such as \"203.0.113.5:443\" or \"unix:/run/shield.sock\"")?;
        ensure!(!names.is_empty(), "name every server that this address leads to");
        names.iter().try_for_each(|name| check_edge_name(name))?;
        let servers = names.iter().map(|name| EdgeId::named(name)).collect();
        Ok(Self { text: text.into(), address, servers, times_left_out: AtomicU64::new(0) })
    }

    /// A list without this server is out of date or misspelt, so other shields that have it would miss a revocation.
    pub fn is_trusted(&self, own: EdgeId, revoked: &RevokedEdges) -> bool {
        let flaw = if self.servers.iter().any(|&server| revoked.contains(server)) {
            "names a revoked server: stop forwarding to that, and then remove its name"
        } else if !self.servers.contains(&own) {
            "lacks the name under which this server is enrolled: add it on each of those shields"
        } else {
            return true;
        };
        if (self.times_left_out.fetch_add(1, Ordering::Relaxed) + 1).is_power_of_two() {
            tracing::warn!(
                address = self.text,
                "children of this address ask the origin, since `called_at` {flaw}"
            );
        }
        false
    }
}
