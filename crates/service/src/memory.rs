//! What a node keeps across restarts of how to reach the network: the roster of intakes, the packet key, and
//! on an edge some nodes to join through.
//!
//! An edge also keeps the proof of its table's version, and its name. No promise depends on it, since an intake has the
//! roster in its log too. There is no file until there is something to keep.

use std::net::SocketAddr;
use std::path::PathBuf;

use larkspur_protocol::{FormerTable, NetworkId, NodeStatus, SignedRoster, Standing};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use crate::{NodeConfig, NodeKeys, RoleSettings, SecretKey, files};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Remembered {
    /// A file that was written under other secrets gives only addresses.
    #[serde(rename = "network")]
    secrets: String,
    /// Shows that they are the same network's, though the edge was enrolled again with a later packet key.
    #[serde(default)]
    intakes_public_key: Option<SecretKey>,
    /// Whose the roster is.
    #[serde(default)]
    network_id: u64,
    roster: Option<SignedRoster>,
    #[serde(default)]
    peers: Vec<SocketAddr>,
    /// So that a restarted edge still shows intakes that they have lost a change.
    #[serde(default)]
    table: Option<FormerTable>,
    /// So that a start with new keys ends no drain.
    #[serde(default)]
    name: Option<String>,
    packet_key: SecretKey,
    /// Of a table that the packet key follows from.
    version: u64,
}

pub struct Memory {
    path: Option<PathBuf>,
    contents: Remembered,
    /// Whether there is anything to keep.
    is_needed: bool,
    is_failing: bool,
    /// Whether the contents have changed since the last write began.
    is_unwritten: bool,
    /// Never waited for, since a node whose disk hangs must still follow the packet key.
    writing: Option<JoinHandle<anyhow::Result<()>>>,
}

impl Memory {
    pub fn open<S: RoleSettings>(config: &NodeConfig<S>, keys: &NodeKeys) -> Self {
        let secrets =
            hex::encode(larkspur_credentials::MacKey::new(&keys.first_packet_key.0).mac("memory", &()).0);
        let path = config.role.data_folder().map(|folder| folder.join(format!("{}-memory.json", S::SECTION)));
        Self::new(path, secrets, SecretKey(keys.credentials.intakes_public_key().0), keys.first_packet_key)
    }

    fn new(path: Option<PathBuf>, secrets: String, public_key: SecretKey, packet_key: SecretKey) -> Self {
        let stored = path
            .as_ref()
            .and_then(|path| serde_json::from_slice::<Remembered>(&files::read(path).ok()?).ok());
        // After the intake key is replaced nothing else holds, but the intakes are where they were.
        let members =
            stored.iter().flat_map(|stored| &stored.roster).flat_map(|signed| &signed.roster.members);
        let peers = members.filter(|it| it.standing != Standing::Removed).map(|it| it.address).collect();
        let name = stored.as_ref().and_then(|stored| stored.name.clone());
        let intakes_public_key = Some(public_key);
        let stored = stored
            .filter(|stored| stored.secrets == secrets || stored.intakes_public_key == intakes_public_key)
            .map(|stored| Remembered { intakes_public_key, ..stored });
        let blank = Remembered {
            secrets,
            intakes_public_key,
            network_id: 0,
            roster: None,
            peers,
            table: None,
            name,
            packet_key,
            version: 0,
        };
        let (is_needed, contents) = (stored.is_some(), stored.unwrap_or(blank));
        Self { path, contents, is_needed, is_failing: false, is_unwritten: false, writing: None }
    }

    pub fn network(&self) -> NetworkId {
        NetworkId(self.contents.network_id)
    }

    pub fn table(&self) -> Option<FormerTable> {
        self.contents.table
    }

    pub fn roster(&self) -> Option<&SignedRoster> {
        self.contents.roster.as_ref()
    }

    pub fn name(&self) -> Option<&str> {
        self.contents.name.as_deref()
    }

    pub fn peers(&self) -> &[SocketAddr] {
        &self.contents.peers
    }

    pub fn packet_key(&self) -> SecretKey {
        self.contents.packet_key
    }

    pub fn version(&self) -> u64 {
        self.contents.version
    }

    pub async fn update(
        &mut self,
        node: &NodeStatus,
        name: Option<String>,
        peers: &[SocketAddr],
        packet_key: SecretKey,
        version: u64,
    ) {
        let mut contents = Remembered { name, ..self.contents.clone() };
        let is_of_use = |signed: &&SignedRoster| {
            (signed.roster.version > 0 || node.network.is_named()) && node.network.0 >= contents.network_id
        };
        if let Some(signed) = node.signed_roster.as_ref().filter(is_of_use) {
            (contents.network_id, contents.roster) = (node.network.0, Some(signed.clone()));
        }
        contents.table = node.table_claim.or(contents.table);
        // Neighbours change places often, and a few that are out of date do no harm.
        if 4 * peers.iter().filter(|peer| !contents.peers.contains(peer)).count() > peers.len() {
            contents.peers = peers.to_vec();
        }
        if packet_key != contents.packet_key {
            (contents.packet_key, contents.version) = (packet_key, version);
        }
        self.keep(contents).await;
    }

    /// It writes again after a failure, and if the file has gone.
    async fn keep(&mut self, contents: Remembered) {
        let has_changed = contents != self.contents;
        (self.contents, self.is_needed) = (contents.clone(), self.is_needed || has_changed);
        self.is_unwritten |= has_changed;
        if self.writing.as_ref().is_some_and(|writing| !writing.is_finished()) {
            return;
        }
        self.finish_writing().await;
        let Some(path) = self.path.clone().filter(|_| self.is_needed) else { return };
        let is_unwritten = std::mem::take(&mut self.is_unwritten) || self.is_failing;
        let write = move || {
            if !is_unwritten && path.exists() {
                return Ok(());
            }
            std::fs::create_dir_all(files::folder_of(&path))?;
            files::replace(&path, &serde_json::to_vec_pretty(&contents)?, files::PRIVATE)
        };
        self.writing = Some(tokio::task::spawn_blocking(write));
    }

    async fn finish_writing(&mut self) {
        let Some(writing) = self.writing.take() else { return };
        let Ok(written) = writing.await else { return };
        let was_failing = std::mem::replace(&mut self.is_failing, written.is_err());
        if let Some(error) = written.err().filter(|_| !was_failing) {
            tracing::warn!(error = format!("{error:#}"), "cannot keep the roster and the packet key");
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    impl Memory {
        async fn write(&mut self, contents: Remembered) {
            self.keep(contents).await;
            self.finish_writing().await;
        }
    }

    #[test]
    fn a_write_that_hangs_holds_nobody_up_and_the_next_has_what_came_meanwhile() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let (file, key) = (tempfile::NamedTempFile::new().unwrap(), SecretKey::generate());
        let open = || Memory::new(Some(file.path().into()), String::new(), key, key);
        let (mut memory, (thaw, thawed)) = (open(), std::sync::mpsc::channel::<()>());
        runtime.spawn_blocking(move || thawed.recv());
        runtime.block_on(async move {
            for version in [7, 8] {
                let kept = memory.keep(Remembered { version, ..memory.contents.clone() }).now_or_never();
                assert!(kept.is_some(), "it waits for the disk");
            }
            drop(thaw);
            memory.finish_writing().await;
            memory.write(memory.contents.clone()).await;
        });
        assert_eq!(open().version(), 8);
    }

    #[tokio::test]
    async fn a_file_from_before_the_intake_key_was_replaced_still_says_where_the_intakes_are() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let open = |secrets: &str| {
            Memory::new(
                Some(file.path().into()),
                secrets.into(),
                SecretKey::generate(),
                SecretKey::generate(),
            )
        };
        let address = ([192, 0, 2, 9], 7400).into();
        let roster = larkspur_protocol::Roster::founding([("oslo".into(), address)]);
        let signed = postcard::to_stdvec(&(roster, larkspur_credentials::Signature([0; 64]))).unwrap();
        let mut old = open("old");
        old.write(Remembered { roster: postcard::from_bytes(&signed).ok(), ..old.contents.clone() }).await;
        let new = open("new");
        assert_eq!((new.roster(), new.peers()), (None, &[address][..]));
    }

    #[tokio::test]
    async fn an_edge_that_is_enrolled_again_with_a_later_packet_key_keeps_its_memory() {
        let (file, public_key) = (tempfile::NamedTempFile::new().unwrap(), SecretKey::generate());
        let open = |secrets: &str| {
            Memory::new(Some(file.path().into()), secrets.into(), public_key, SecretKey::generate())
        };
        let mut old = open("old");
        old.write(Remembered { network_id: 7, ..old.contents.clone() }).await;
        assert_eq!(open("new").network(), NetworkId(7));
    }

    #[tokio::test]
    async fn a_failed_write_is_tried_again() {
        let folder = tempfile::tempdir().unwrap();
        let (obstacle, key) = (folder.path().join("data"), SecretKey::generate());
        let path = obstacle.join("edge-memory.json");
        let mut memory = Memory::new(Some(path.clone()), String::new(), key, key);
        std::fs::write(&obstacle, "").unwrap();
        let contents = Remembered { version: 7, ..memory.contents.clone() };
        memory.write(contents.clone()).await;
        for obstacle in [&obstacle, &path] {
            std::fs::remove_file(obstacle).unwrap();
            memory.write(contents.clone()).await;
            assert_eq!(Memory::new(Some(path.clone()), String::new(), key, key).version(), 7);
        }
    }
}
