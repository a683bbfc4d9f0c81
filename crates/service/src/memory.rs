//! What a node keeps across restarts of how to reach the network: the roster of intakes, the packet key, and
//! on an edge some nodes to join through.
//!
//! Nothing that is safe depends on it, since an intake has the roster in its log too. There is no file until there is
//! something to keep.

use std::net::SocketAddr;
use std::path::PathBuf;

use larkspur_protocol::SignedRoster;
use serde::{Deserialize, Serialize};

use crate::{Config, Key, NodeKeys, RoleSettings, files};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Contents {
    /// A file of another network's, or from before the intake key was replaced, is ignored.
    network: String,
    roster: Option<SignedRoster>,
    #[serde(default)]
    peers: Vec<SocketAddr>,
    packet_key: Key,
    /// Of a table that the packet key follows from.
    version: u64,
}

pub struct Memory {
    path: Option<PathBuf>,
    contents: Contents,
}

impl Memory {
    pub fn open<S: RoleSettings>(config: &Config<S>, keys: &NodeKeys) -> Self {
        let network =
            hex::encode(larkspur_credentials::MacKey::new(&keys.first_packet_key.0).mac("memory", &()).0);
        let path = config.role.data_folder().map(|folder| folder.join(format!("{}-memory.json", S::SECTION)));
        let stored =
            path.as_ref().and_then(|path| serde_json::from_slice::<Contents>(&files::read(path).ok()?).ok());
        let stored = stored.filter(|stored| stored.network == network);
        let blank = Contents {
            network,
            roster: None,
            peers: Vec::new(),
            packet_key: keys.first_packet_key,
            version: 0,
        };
        Self { path, contents: stored.unwrap_or(blank) }
    }

    pub fn roster(&self) -> Option<&SignedRoster> {
        self.contents.roster.as_ref()
    }

    pub fn peers(&self) -> &[SocketAddr] {
        &self.contents.peers
    }

    pub fn packet_key(&self) -> Key {
        self.contents.packet_key
    }

    pub fn version(&self) -> u64 {
        self.contents.version
    }

    pub async fn update(
        &mut self,
        roster: Option<&SignedRoster>,
        peers: &[SocketAddr],
        packet_key: Key,
        version: u64,
    ) {
        let mut contents = self.contents.clone();
        if let Some(signed) = roster.filter(|signed| signed.roster.version > 0) {
            contents.roster = Some(signed.clone());
        }
        // Neighbours change places often, and a few that are out of date do no harm.
        if 4 * peers.iter().filter(|peer| !contents.peers.contains(peer)).count() > peers.len() {
            contents.peers = peers.to_vec();
        }
        if packet_key != contents.packet_key {
            (contents.packet_key, contents.version) = (packet_key, version);
        }
        if contents == self.contents {
            return;
        }
        self.contents = contents.clone();
        let Some(path) = self.path.clone() else { return };
        let write = move || {
            std::fs::create_dir_all(files::folder_of(&path))?;
            files::replace(&path, &serde_json::to_vec_pretty(&contents)?, files::PRIVATE)
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::warn!(error = format!("{error:#}"), "cannot keep the roster and the packet key");
        }
    }
}
