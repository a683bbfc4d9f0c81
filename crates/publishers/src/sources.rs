//! Finds publishers by the address of a sender that has no token.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use rustc_hash::FxHashMap;

use crate::Publisher;

/// Every `purge_from`, indexed so that a stranger's request does not cost a scan of the table.
#[derive(Default)]
pub(crate) struct Sources {
    networks: FxHashMap<IpNet, Vec<Arc<Publisher>>>,
    prefix_lengths: BTreeSet<u8>,
}

impl Sources {
    pub fn new<'a>(publishers: impl Iterator<Item = &'a Arc<Publisher>>) -> Self {
        let mut sources = Self::default();
        for publisher in publishers {
            for network in &publisher.purge_from {
                sources.networks.entry(network.trunc()).or_default().push(Arc::clone(publisher));
                sources.prefix_lengths.insert(network.prefix_len());
            }
        }
        sources
    }

    /// A publisher comes once for each of its networks that holds the address.
    pub fn trusting(&self, address: IpAddr) -> impl Iterator<Item = &Arc<Publisher>> {
        let networks = self.prefix_lengths.iter().filter_map(move |&length| IpNet::new(address, length).ok());
        networks.filter_map(|network| self.networks.get(&network.trunc())).flatten()
    }
}
