//! Reads which edges release 0.4.0 waited for after a change of origin. They have no origin leases.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use larkspur_protocol::{EdgeId, NetworkId, StoredOriginLeases};

/// A version of the table, and the network that it belongs to.
type Version = (NetworkId, u64);
/// A server's process. It may still be running if the first field is an even number.
type Process = (u32, u32, bool);
/// Its processes by incarnation, its moves, its city, a count of that, and the last change of origin that it has had.
type RegisteredServer = (BTreeMap<u64, Process>, u32, String, u32, Version);
/// The changes that were waiting, and the last that every server had.
type Waits = (BTreeSet<(Version, String)>, Version);
type Register = (Version, BTreeMap<EdgeId, RegisteredServer>, Option<Version>, Waits);

pub fn read(bytes: &[u8]) -> Result<StoredOriginLeases> {
    let (_, servers, _, (_, done)): Register = postcard::from_bytes(bytes)?;
    let network = servers.values().map(|server| server.4.0).fold(done.0, NetworkId::max);
    let here = |version: Version| if version.0 == network { version.1 } else { 0 };
    let may_run =
        |(processes, ..): &RegisteredServer| processes.values().any(|process| process.0.is_multiple_of(2));
    let running = servers.iter().filter(|(_, server)| may_run(server));
    let edges = running.map(|(&edge, server)| (edge, here(server.4))).collect();
    Ok(StoredOriginLeases::of_earlier_release(network, here(done), Some(edges)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Release 0.4.0 wrote it while version 2 waited for an edge in Paris.
    #[test]
    fn a_register_gives_the_running_edges_and_the_last_change_that_all_of_them_had() {
        let edges = [("lima-1", 2), ("paris-1", 1)].map(|(name, version)| (EdgeId::named(name), version));
        let edges = Vec::from_iter(BTreeMap::from(edges));
        let wanted = StoredOriginLeases::of_earlier_release(NetworkId(0x68bd_65ce_0422_4e16), 1, Some(edges));
        assert_eq!(read(include_bytes!("../tests/old-tables/0.4.0/servers")).unwrap(), wanted);
    }
}
