//! Reads the servers in a file from before they told their keys.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::City;
use larkspur_credentials::{HeldKeys, ServerId};
use larkspur_types::position::Progress;
use larkspur_wire::Nonce;

use super::KeptServer;

/// The fields of an `About`, up to `ended`.
type FirstAbout = (
    SocketAddr,
    City,
    bool,
    u64,
    Option<f32>,
    u32,
    u16,
    String,
    [u16; 3],
    bool,
    bool,
    Option<u64>,
    Option<u64>,
);
type FirstWord = (ServerId, Nonce, Duration, Progress, FirstAbout);

impl KeptServer {
    /// Also returns the bytes that follow them.
    pub fn take_first_format(bytes: &[u8]) -> postcard::Result<(Vec<Self>, &[u8])> {
        let (servers, rest) = postcard::take_from_bytes::<Vec<(FirstWord, bool)>>(bytes)?;
        let lengthen =
            |(word, has_agent_stopped)| (word, HeldKeys::default(), None::<String>, has_agent_stopped);
        let servers = postcard::to_stdvec(&Vec::from_iter(servers.into_iter().map(lengthen)))?;
        Ok((postcard::from_bytes(&servers)?, rest))
    }
}
