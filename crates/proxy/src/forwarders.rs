//! The balancers, tunnels and port mappings through which children reach this edge as a shield.
//!
//! Any machine behind such an address can pass a demand on to this edge, and put its label on a false page. No shield
//! can see which machines those are. So after any revocation the addresses are in no label, until an operator has checked them.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use larkspur_publishers::RevokedEdges;
use larkspur_tier::ShieldAddress;

pub struct Forwarders {
    addresses: Vec<ShieldAddress>,
    checked: Option<String>,
    times_left_out: AtomicU64,
}

impl Forwarders {
    /// Reads the settings `called_at` and `called_at_checked`.
    pub fn new(called_at: &[String], checked: Option<String>) -> Result<Self> {
        ensure!(called_at.len() <= 32, "`called_at` takes 32 addresses at most");
        let read = |text: &String| {
            ShieldAddress::parse(text).with_context(|| {
                format!("`called_at` takes addresses such as \"203.0.113.5:443\" or \"unix:/run/shield.sock\", not {text:?}")
            })
        };
        let addresses = called_at.iter().map(read).collect::<Result<_>>()?;
        Ok(Self { addresses, checked, times_left_out: AtomicU64::new(0) })
    }

    pub fn trusted(&self, revoked: &RevokedEdges) -> &[ShieldAddress] {
        if self.addresses.is_empty() || revoked.is_empty() {
            return &self.addresses;
        }
        // A count would not do, since a restored network can revoke as many other servers.
        let checksum = format!("{:016x}", revoked.ids().iter().fold(0, |sum, id| id.0.wrapping_add(sum)));
        if self.checked.as_ref() == Some(&checksum) {
            return &self.addresses;
        }
        if (self.times_left_out.fetch_add(1, Ordering::Relaxed) + 1).is_power_of_two() {
            tracing::warn!(
                revoked = ?revoked.names(),
                "children that use an address in `called_at` ask the origin, since a server has been revoked. Check that \
                 none of those addresses leads to one, and then restart with `called_at_checked = \"{checksum}\"` under [edge]"
            );
        }
        &[]
    }
}
