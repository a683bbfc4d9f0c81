//! What a cluster is made of, and the files that tell each node so.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::hmac;
use larkspur_emulator::{Faults, LabConfig, Map};
use larkspur_protocol::Tuning;
use larkspur_publishers::{
    Operation, OperatorRole, OperatorToken, Publisher, Publishers, PublishersFile, Token,
};
use larkspur_service::{
    IntakeEntry, NodeConfig, RoleSettings, SecretKey, Secrets, city_in_name, files, publishers_file,
};
use larkspur_world::{Role, World};
use url::Url;

use crate::cache::{Site, agent_settings};
use crate::edges::Edges;
use crate::intakes::Lineup;

/// `service` is for both HTTP and the protocol's UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addresses {
    pub service: SocketAddr,
    pub admin: SocketAddr,
}

impl Addresses {
    /// Where the protocol moves when the node's machine is replaced.
    pub fn successor(self) -> SocketAddr {
        SocketAddr::new(self.service.ip(), self.admin.port())
    }
}

/// The one secret from which a cluster's keys and tokens follow, so that machines need share no more.
pub struct RootKey(hmac::Key);

impl RootKey {
    pub fn new(secret: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret))
    }

    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        hmac::sign(&self.0, purpose.as_bytes()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub fn token(&self, holder: &str) -> String {
        format!("lk_{}", hex::encode(self.derive(&format!("token of {holder}"))))
    }
}

pub fn publisher_id(number: usize) -> String {
    format!("p{number}")
}

pub fn publisher_host(number: usize) -> String {
    format!("p{number}.example")
}

pub const SUCCESSOR_CONFIG: &str = "successor.toml";

pub struct NodeFiles {
    pub config: PathBuf,
    pub successor_config: PathBuf,
    /// An edge's. The intakes share theirs.
    pub secrets: PathBuf,
    pub log: PathBuf,
    pub data: PathBuf,
    pub backups: PathBuf,
    pub trace: PathBuf,
}

pub struct Blueprint {
    /// The `larkspur` binary.
    pub program: PathBuf,
    /// An absolute path, where everything is written.
    pub folder: PathBuf,
    pub world: World,
    pub lineup: Lineup,
    /// Of every node in the world.
    pub addresses: Vec<Addresses>,
    /// The machine that each node in the world says it is on.
    pub machines: Vec<usize>,
    /// The nodes that run on this machine, in order.
    pub local: Vec<usize>,
    pub key: RootKey,
    pub publishers: usize,
    pub origin: Url,
    pub edges: Edges,
    pub tuning: Tuning,
    pub seed: u64,
    pub intake_threads: usize,
    pub retention_s: Option<u32>,
    pub emulate_links: bool,
    /// As [`LabConfig::absorb_transit`].
    pub absorb_transit: bool,
    pub trace_applies: bool,
    /// Whether a `rollback` may be asked for.
    pub keep_backups: bool,
    /// The local edges whose caches are to be as full as in production.
    pub filled: Vec<usize>,
}

impl Blueprint {
    pub fn files(&self, node: usize) -> NodeFiles {
        let file = |name| self.folder.join(&self.world.nodes()[node].name).join(name);
        NodeFiles {
            config: file("config.toml"),
            successor_config: file(SUCCESSOR_CONFIG),
            secrets: self
                .folder
                .join(format!("{}.secrets.toml", city_in_name(&self.world.nodes()[node].name))),
            log: file("output.log"),
            data: file("data"),
            backups: file("backups"),
            trace: file("applied.trace"),
        }
    }

    /// The subcommand of `program` that runs the node.
    pub fn daemon(&self, node: usize) -> &'static str {
        match self.world.nodes()[node].role {
            Role::Intake => "intake",
            Role::Edge if self.edges.cache(node).is_some() => "agent",
            Role::Edge => "edge",
        }
    }

    /// Whether the node is part of the cluster, and not a spare intake.
    pub fn runs(&self, node: usize) -> bool {
        self.world.nodes()[node].role == Role::Edge || self.lineup.present().contains_key(&node)
    }

    fn intakes(&self) -> Vec<SocketAddr> {
        self.lineup.present().keys().map(|&intake| self.addresses[intake].service).collect()
    }

    fn shields_of(&self, node: usize) -> Vec<SocketAddr> {
        self.edges.shields_of(node).iter().map(|&shield| self.addresses[shield].service).collect()
    }

    /// The node's real cache, if it has one.
    pub fn site(&self, node: usize) -> Result<Option<Site>> {
        let Some(cache) = self.edges.cache(node) else { return Ok(None) };
        ensure!(self.origin.scheme() == "http", "with --cache, the origin must be plain http");
        Ok(Some(Site {
            cache,
            module: cache.module(&self.program)?,
            folder: files::folder_of(&self.files(node).config).to_owned(),
            listen: self.addresses[node].service,
            origin: self.origin.socket_addrs(|| None)?[0],
            shields: self.shields_of(node),
            intakes: self.intakes(),
        }))
    }

    pub fn publishers_path(&self) -> PathBuf {
        self.folder.join("publishers.jsonl")
    }

    pub fn operator_token(&self) -> String {
        self.key.token("the operator")
    }

    pub fn operator(&self) -> OperatorToken {
        OperatorToken {
            token: Token::of(self.operator_token().as_bytes()),
            role: OperatorRole::Administrator,
        }
    }

    pub fn map_path(&self) -> PathBuf {
        self.folder.join("map.json")
    }

    pub fn faults_path(&self) -> PathBuf {
        self.folder.join("faults.json")
    }

    pub fn write(&self) -> Result<()> {
        let (secrets, map) = (self.folder.join("secrets.toml"), self.map_path());
        let publishers = self.publishers_path();
        self.secrets().write(&secrets)?;
        // An earlier run's file goes with the table that its intakes have saved.
        if !publishers.exists() {
            let table = Publishers::new((0..self.publishers).map(|number| self.publisher(number)))?;
            let table = table.after(2, &table.plan(0, &[Operation::AddOperator(self.operator())])?)?;
            publishers_file::write(&publishers, &PublishersFile::new(table))?;
        }
        let nodes = self.addresses.iter().map(|addresses| addresses.service).collect();
        Map { world: self.world.clone(), addresses: nodes }.write(&map)?;
        Faults::default().write(&self.faults_path())?;
        self.local.iter().filter(|&&node| self.runs(node)).try_for_each(|&node| self.write_node(node))
    }

    pub fn write_node(&self, node: usize) -> Result<()> {
        let (secrets, publishers, map) =
            (self.folder.join("secrets.toml"), self.publishers_path(), self.map_path());
        let paths = self.files(node);
        let is_edge = self.world.nodes()[node].role == Role::Edge;
        let shared = [if is_edge { &*paths.secrets } else { &*secrets }, &publishers, &map];
        let listen = self.addresses[node].service;
        let config = |udp| match self.world.nodes()[node].role {
            Role::Intake => self.config(node, udp, shared, self.intake_settings(listen, &paths.data)),
            Role::Edge if self.edges.cache(node).is_some() => {
                self.config(node, udp, shared, agent_settings(self.edges.observe))
            }
            Role::Edge => {
                let urls = |addresses: Vec<SocketAddr>| -> Result<_, _> {
                    addresses.iter().map(|address| format!("http://{address}").parse()).collect()
                };
                let (purge_intakes, shields) = (urls(self.intakes())?, urls(self.shields_of(node))?);
                let settings = larkspur_proxy::EdgeSettings {
                    listen,
                    purge_intakes,
                    shields,
                    data: Some(paths.data.clone()),
                    ..self.edges.settings.clone()
                };
                self.config(node, udp, shared, settings)
            }
        };
        let (config, successor_config) = (config(listen)?, config(self.addresses[node].successor())?);
        fs::create_dir_all(&paths.data)
            .and_then(|()| crate::disks::remove_folder(&paths.backups))
            .and_then(|()| fs::write(&paths.config, config))
            .and_then(|()| fs::write(&paths.successor_config, successor_config))
            .with_context(|| format!("cannot write in {}", files::folder_of(&paths.config).display()))?;
        if is_edge {
            self.secrets().enrol(&city_in_name(&self.world.nodes()[node].name))?.write(&paths.secrets)?;
        }
        Ok(())
    }

    fn intake_settings(&self, listen: SocketAddr, data: &Path) -> larkspur_intake::IntakeSettings {
        let settings = larkspur_intake::IntakeSettings::new(listen, data);
        larkspur_intake::IntakeSettings {
            retention_s: self.retention_s.unwrap_or(settings.retention_s),
            one_disk_trial: self.lineup.founders.len() == 1,
            ..settings
        }
    }

    pub fn secrets(&self) -> Secrets {
        let [fingerprint_key, intake_key] =
            ["fingerprints", "intakes"].map(|purpose| SecretKey(self.key.derive(purpose)));
        Secrets::new(fingerprint_key, intake_key)
    }

    pub fn publisher(&self, number: usize) -> Publisher {
        Publisher {
            tokens: vec![Token::of(self.key.token(&publisher_id(number)).as_bytes())],
            ..Publisher::new(publisher_id(number), vec![publisher_host(number)], self.origin.clone())
        }
    }

    fn config(
        &self,
        node: usize,
        udp: SocketAddr,
        [secrets, publishers, map]: [&Path; 3],
        role: impl RoleSettings,
    ) -> Result<String> {
        let (cities, details) = (self.world.cities(), &self.world.nodes()[node]);
        let city = &cities[details.city];
        let present = self.lineup.present();
        let added = present.iter().filter(|(_, index)| index.is_some());
        let intakes = self.lineup.founders.iter().map(|&intake| IntakeEntry {
            city: cities[self.world.intakes()[intake]].id.clone(),
            address: if intake == node { udp } else { self.addresses[intake].service },
            name: None,
        });
        let lab = LabConfig {
            map: self.emulate_links.then(|| map.to_owned()),
            faults: self.faults_path(),
            trace: (self.trace_applies && details.role == Role::Edge).then(|| self.files(node).trace),
            seed: self.seed,
            absorb_transit: self.absorb_transit,
            machine: Some(self.machines[node] as u64),
        };
        let config = NodeConfig {
            name: (details.role == Role::Edge).then(|| city_in_name(&details.name)),
            location: Some((city.lat as f32, city.lon as f32)),
            admin: self.addresses[node].admin,
            secrets: secrets.to_owned(),
            publishers: publishers.to_owned(),
            threads: Some(if details.role == Role::Intake { self.intake_threads } else { 1 }),
            index: present.get(&node).copied().flatten(),
            seeds: added.map(|(&intake, _)| self.addresses[intake].service).collect(),
            protocol: self.tuning.clone(),
            lab: Some(lab.to_section()?),
            ..NodeConfig::new(udp, &city.id, intakes.collect(), role)
        };
        config.to_toml()
    }
}
