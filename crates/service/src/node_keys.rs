//! The keys that a node runs with: those of its file, or those that an edge has since traded them for.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use larkspur_credentials::{Credentials, digest};
use serde::{Deserialize, Serialize};

use crate::secrets::{EdgeRing, SecretsFile};
use crate::{EdgeSecrets, NodeConfig, RoleSettings, SecretKey, Secrets, files};

#[derive(Clone)]
pub struct NodeKeys {
    pub credentials: Credentials,
    pub fingerprint_key: SecretKey,
    pub first_packet_key: SecretKey,
    pub(crate) edge: Option<TradedKeys>,
}

/// Where a node's keys are.
#[derive(Clone)]
pub(crate) struct KeyFiles {
    pub secrets: PathBuf,
    /// Where an edge keeps what it trades for. A service may not write to its config's folder, so the file there stays.
    pub trades: Option<PathBuf>,
}

/// An edge's keys as they are now. They count only beside the file that they descend from, so a new file comes first.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TradedKeys {
    /// A hash of that file's keys.
    replaces: SecretKey,
    pub secrets: EdgeSecrets,
}

impl NodeKeys {
    pub fn of<S: RoleSettings>(config: &NodeConfig<S>) -> Result<Self> {
        KeyFiles::of(config).load()
    }

    /// The name whose drain must outlast any new keys.
    pub(crate) fn lasting_name(&self) -> Option<&str> {
        self.credentials.server()?.names().last()
    }

    /// Takes over from keys with that lasting name.
    pub(crate) fn succeed(&mut self, name: Option<&str>) {
        if let Credentials::Server(keys) = &mut self.credentials {
            keys.former_name = name.filter(|&name| name != keys.name).map(String::from);
        }
    }

    /// An edge's name.
    pub fn enrolled_as(&self) -> Option<&str> {
        self.credentials.server().map(|keys| keys.name.as_str())
    }
}

impl KeyFiles {
    pub fn of<S: RoleSettings>(config: &NodeConfig<S>) -> Self {
        let folder = config.role.data_folder().unwrap_or(files::folder_of(&config.secrets));
        Self { secrets: config.secrets.clone(), trades: (S::SECTION != "intake").then(|| folder.into()) }
    }

    pub fn load(&self) -> Result<NodeKeys> {
        let Some(folder) = &self.trades else {
            let secrets = Secrets::load(&self.secrets)?;
            let keys = secrets.keys();
            return Ok(NodeKeys {
                first_packet_key: SecretKey(keys.packet_key(&BTreeSet::new())),
                credentials: Credentials::Intake(keys),
                fingerprint_key: secrets.fingerprint_key,
                edge: None,
            });
        };
        let edge = TradedKeys::since(EdgeSecrets::load(&self.secrets)?, folder)?;
        Ok(NodeKeys {
            credentials: Credentials::Server(edge.secrets.keys()),
            fingerprint_key: edge.secrets.fingerprint_key,
            first_packet_key: edge.secrets.packet_key,
            edge: Some(edge),
        })
    }
}

impl TradedKeys {
    fn since(secrets: EdgeSecrets, folder: &Path) -> Result<Self> {
        let hash = digest(&[&secrets.edge_key.0, &secrets.fingerprint_key.0]);
        let given = Self { replaces: SecretKey(hash), secrets };
        let path = given.path_in(folder);
        let read = || SecretsFile::read(&path)?.parse::<Self>("the keys that this server wrote");
        let advice = "delete that file, and if the intake key has changed, enrol this server again";
        let traded = path.is_file().then(read).transpose().context(advice)?;
        Ok(traded.filter(|traded| traded.replaces == given.replaces).unwrap_or(given))
    }

    pub fn for_ring(&self, ring: EdgeRing) -> Self {
        Self { replaces: self.replaces, secrets: self.secrets.clone().with(ring) }
    }

    fn path_in(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{}.traded.toml", self.secrets.name))
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        files::replace(&self.path_in(folder), toml::to_string(self)?.as_bytes(), files::PRIVATE)
    }
}
