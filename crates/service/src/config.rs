//! A node's TOML file.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, bail, ensure};
use larkspur_protocol::{MAX_CITY_NAME_BYTES, MAX_INTAKES, Tuning};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::intake_entry::{any_ip_like, socket_to};
use crate::{IntakeEntry, files};

pub const EDGE_UDP_PORT: u16 = 7410;

/// The section that holds one role's own settings.
pub trait RoleSettings: Serialize + DeserializeOwned {
    /// `edge`, `agent` or `intake`.
    const SECTION: &'static str;

    /// Checks the values, and joins each path to the folder of the config file.
    fn resolve(&mut self, folder: &Path) -> Result<()>;

    /// Where the node may keep a small file across restarts.
    fn data_folder(&self) -> Option<&Path> {
        None
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound = "S: RoleSettings")]
pub struct NodeConfig<S> {
    /// The UDP address at which other nodes reach this one. An edge's file may leave it to be found.
    #[serde(default = "no_address", skip_serializing_if = "is_no_address")]
    pub address: SocketAddr,
    /// An edge behind one-to-one NAT asks the intakes for its address. `address` then counts only while none answers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub nat: bool,
    /// The local UDP address, if it differs.
    pub bind: Option<SocketAddr>,
    pub city: String,
    /// Earlier releases put it in replies. It only causes a warning.
    pub name: Option<String>,
    /// Latitude and longitude, for the status map.
    pub location: Option<(f32, f32)>,
    #[serde(default = "default_admin::<S>")]
    pub admin: SocketAddr,
    #[serde(default = "default_secrets")]
    pub secrets: PathBuf,
    /// An intake takes up edits of it. It need not exist.
    #[serde(default = "default_publishers")]
    pub publishers: PathBuf,
    /// A folder in which an edge keeps a backlog for a few seconds, while its neighbours read that too.
    #[serde(default = "default_spool")]
    pub spool: PathBuf,
    /// Threads for HTTP: one for each core unless given. The protocol has another.
    pub threads: Option<usize>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<SocketAddr>,
    /// For an intake that was added to a running network, as `larkspur intakes add` gave it.
    pub index: Option<u8>,
    /// A network's first intakes all list each other, in the same order. Other nodes need only some to join through.
    pub intakes: Vec<IntakeEntry>,
    #[serde(default, skip_serializing_if = "is_default_tuning")]
    pub protocol: Tuning,
    /// For the test equipment, which reads it and gives the node its [`larkspur_runtime::Seams`].
    pub lab: Option<toml::Table>,
    /// Such as why some intakes' names have no address.
    #[serde(skip)]
    pub warnings: Vec<String>,
    /// Every address of the listed intakes, unless this node's own address is fixed.
    #[serde(skip)]
    pub ways_in: Vec<SocketAddr>,
    /// Set as the node shuts down, if it should start again at a new address.
    #[serde(skip)]
    pub has_moved: Arc<AtomicBool>,
    /// Where the file is. Paths in `lab` are relative to it.
    #[serde(skip)]
    pub folder: PathBuf,
    /// The file, if it was loaded from one.
    #[serde(skip)]
    pub path: Option<PathBuf>,
    #[serde(rename = "edge", alias = "intake", alias = "agent", skip_serializing)]
    pub role: S,
}

/// The roles differ, so that one machine can run both.
fn default_admin<S: RoleSettings>() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, if S::SECTION == "intake" { 7401 } else { 7411 }).into()
}

fn no_address() -> SocketAddr {
    (Ipv4Addr::UNSPECIFIED, 0).into()
}

fn is_no_address(address: &SocketAddr) -> bool {
    *address == no_address()
}

fn default_secrets() -> PathBuf {
    "secrets.toml".into()
}

fn default_publishers() -> PathBuf {
    "publishers.jsonl".into()
}

fn default_spool() -> PathBuf {
    "/var/tmp".into()
}

fn is_default_tuning(tuning: &Tuning) -> bool {
    *tuning == Tuning::default()
}

impl<S: RoleSettings> NodeConfig<S> {
    pub fn new(address: SocketAddr, city: impl Into<String>, intakes: Vec<IntakeEntry>, role: S) -> Self {
        Self {
            address,
            nat: false,
            bind: None,
            city: city.into(),
            name: None,
            location: None,
            admin: default_admin::<S>(),
            secrets: default_secrets(),
            publishers: default_publishers(),
            spool: default_spool(),
            threads: None,
            seeds: Vec::new(),
            index: None,
            intakes,
            protocol: Tuning::default(),
            lab: None,
            warnings: Vec::new(),
            ways_in: Vec::new(),
            has_moved: Arc::default(),
            folder: PathBuf::new(),
            path: None,
            role,
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        Self::load_at(path, None)
    }

    /// For an edge that has [found its address](crate::find_address).
    pub fn load_at(path: &Path, found: Option<IpAddr>) -> Result<Self> {
        let config = Self::parse_at(&files::read_text(path)?, files::folder_of(path), found)
            .with_context(|| format!("in {}", path.display()))?;
        Ok(Self { path: Some(path.into()), ..config })
    }

    pub fn parse(text: &str, folder: &Path) -> Result<Self> {
        Self::parse_at(text, folder, None)
    }

    fn parse_at(text: &str, folder: &Path, found: Option<IpAddr>) -> Result<Self> {
        let role = S::SECTION;
        ensure!(
            text.parse::<toml::Table>()?.contains_key(role),
            "there is no [{role}] section, so this is not an {role}'s config"
        );
        let mut config: Self = toml::from_str(text)?;
        if is_no_address(&config.address) || config.nat {
            ensure!(
                role != "intake",
                "an intake needs an `address`, and behind NAT a `bind` in place of `nat`"
            );
            config.settle_address(found)?;
        }
        config.resolve_intakes()?;
        config.check()?;
        if config.name.is_some() {
            config
                .warnings
                .push("`name` is ignored, since a server goes by the name that it was enrolled under".into());
        }
        config.secrets = folder.join(&config.secrets);
        config.publishers = folder.join(&config.publishers);
        config.spool = folder.join(&config.spool);
        config.folder = folder.to_owned();
        config.role.resolve(folder).with_context(|| format!("in [{role}]"))?;
        Ok(config)
    }

    fn settle_address(&mut self, found: Option<IpAddr>) -> Result<()> {
        let given = Some(self.address).filter(|address| !is_no_address(address));
        self.ways_in = std::thread::scope(|scope| {
            let lookups = Vec::from_iter(self.intakes.iter().map(|it| scope.spawn(|| it.addresses())));
            lookups.into_iter().flat_map(|lookup| lookup.join().expect("a lookup does not panic")).collect()
        });
        // Any address that the file spells out shows the network's family. Otherwise the first guess is IPv4.
        let spelt = self.intakes.iter().filter(|it| it.name.is_none()).map(|it| it.address);
        let known = spelt.chain(self.seeds.iter().copied()).chain(self.bind).chain(given).next();
        self.ways_in.retain(|way| known.is_none_or(|known| known.is_ipv4() == way.is_ipv4()));
        self.ways_in.sort_by_key(SocketAddr::is_ipv6);
        let local = || self.ways_in.iter().find_map(|&way| Some(socket_to(way)?.local_addr().ok()?.ip()));
        let ip = found.or(given.map(|it| it.ip())).or_else(local);
        let ip = ip.context("this machine has no route to any of [[intakes]], so give its `address`")?;
        self.address = (ip, given.map_or(EDGE_UDP_PORT, |it| it.port())).into();
        self.bind = self.bind.or(self.nat.then(|| (any_ip_like(self.address), self.address.port()).into()));
        Ok(())
    }

    /// The names are looked up side by side, so that a dead DNS server costs one timeout.
    fn resolve_intakes(&mut self) -> Result<()> {
        let (own, is_intake) = (self.address, S::SECTION == "intake");
        let failures: Vec<_> = std::thread::scope(|scope| {
            let mut lookups = Vec::new();
            let entries = self.intakes.iter_mut().zip(0..MAX_INTAKES as u8);
            for (entry, index) in entries.filter(|(entry, _)| entry.name.is_some()) {
                if is_intake && entry.city == self.city {
                    // A replacement must be able to start before its name has moved to it.
                    entry.address = own;
                } else {
                    lookups.push(scope.spawn(move || entry.resolve(index, own)));
                }
            }
            lookups
                .into_iter()
                .filter_map(|lookup| lookup.join().expect("a lookup does not panic").err())
                .collect()
        });
        // Names are not looked up again, so a node that could reach too few must fail and be restarted.
        let needed = if is_intake && self.index.is_none() { self.intakes.len() / 2 + 1 } else { 1 };
        let has_enough = self.intakes.len() - failures.len() >= needed || !self.seeds.is_empty();
        for failure in failures {
            if !has_enough {
                return Err(failure.context("too few of [[intakes]] have an address"));
            }
            self.warnings
                .push(format!("{failure:#}, so that intake's address must be learned from other nodes"));
        }
        Ok(())
    }

    pub fn to_toml(&self) -> Result<String> {
        let role = std::collections::BTreeMap::from([(S::SECTION, &self.role)]);
        Ok(format!("{}\n{}", toml::to_string(self)?, toml::to_string(&role)?))
    }

    /// Its `index`, or else the place in `intakes` of this city's intake. A loaded intake config always has one.
    pub fn intake_index(&self) -> Option<u8> {
        self.index.or(self
            .intakes
            .iter()
            .position(|intake| intake.city == self.city)
            .map(|index| index as u8))
    }

    pub fn http_threads(&self) -> Result<usize> {
        Ok(self.threads.map_or_else(|| std::thread::available_parallelism().map(NonZeroUsize::get), Ok)?)
    }

    pub fn check(&self) -> Result<()> {
        check_city(&self.city)?;
        ensure!(
            self.threads.is_none_or(|threads| (1..=1024).contains(&threads)),
            "`threads` must be from 1 to 1024"
        );
        if let Some((latitude, longitude)) = self.location {
            ensure!(
                latitude.abs() <= 90.0 && longitude.abs() <= 180.0,
                "`location` must be [latitude, longitude], within ±90 and ±180"
            );
        }
        let intakes =
            self.intakes.iter().filter(|intake| !intake.is_unresolved()).map(|intake| &intake.address);
        for address in [&self.address].into_iter().chain(intakes).chain(&self.seeds) {
            ensure!(
                !address.ip().is_unspecified() && address.port() != 0,
                "other nodes cannot send to {address}: give a real address and port, and use `bind` for a wildcard"
            );
            ensure!(
                address.is_ipv4() == self.bind.unwrap_or(self.address).is_ipv4(),
                "a network is all IPv4 or all IPv6, and {address} is not of this node's kind"
            );
        }
        self.check_intakes()
    }

    fn check_intakes(&self) -> Result<()> {
        ensure!((1..=MAX_INTAKES).contains(&self.intakes.len()), "list from 1 to {MAX_INTAKES} [[intakes]]");
        for (index, IntakeEntry { city, address, .. }) in self.intakes.iter().enumerate() {
            check_city(city)?;
            for earlier in &self.intakes[..index] {
                ensure!(
                    earlier.city.to_lowercase() != city.to_lowercase(),
                    "two intakes are in {city:?}: each needs a city of its own"
                );
                ensure!(earlier.address != *address, "two intakes have the address {address}");
            }
        }
        let listed = self.intakes.iter().find(|intake| intake.address == self.address);
        if let Some(index) = self.index {
            ensure!(S::SECTION == "intake", "only an intake has an `index`");
            ensure!(usize::from(index) < MAX_INTAKES, "`index` must be below {MAX_INTAKES}");
        }
        match (S::SECTION, listed) {
            // Its list only leads it into the network, and may name a removed intake at this address.
            ("intake", _) if self.index.is_some() => Ok(()),
            ("intake", Some(entry)) if entry.city == self.city => Ok(()),
            ("intake", _) => {
                bail!(
                    "[[intakes]] must list this intake, with city {:?} and address {}, unless it has the `index` \
                     that `larkspur intakes add` gave it",
                    self.city,
                    self.address
                )
            }
            (_, Some(entry)) => bail!("`address` {} belongs to the intake in {:?}", self.address, entry.city),
            (_, None) => Ok(()),
        }
    }
}

pub fn check_city(name: &str) -> Result<()> {
    ensure!(
        (1..=MAX_CITY_NAME_BYTES).contains(&name.len())
            && name.trim() == name
            && !name.contains(char::is_control),
        "the city {name:?} must have 1 to {MAX_CITY_NAME_BYTES} bytes, no control characters and no spaces round it"
    );
    Ok(())
}
