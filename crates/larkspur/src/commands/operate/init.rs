use std::fs::{DirBuilder, File};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use larkspur_service::{
    EDGE_UDP_PORT, IntakeEntry, NodeConfig, RoleSettings, Secrets, TlsFiles, files, is_dns_name,
    publishers_file,
};
use url::Url;

const INTAKE_UDP_PORT: u16 = 7400;
const EDGE_TLS_PORT: u16 = 8443;
/// Where the systemd unit gives a node its disk. Each role has a folder below it, since they may share a machine.
pub const STATE_FOLDER: &str = "/var/lib/larkspur";

#[derive(clap::Args)]
pub struct InitArgs {
    /// The folder to write, which must be new or empty
    #[arg(long, value_name = "FOLDER")]
    dir: PathBuf,
    /// An intake's city and its IP address or DNS name, once for each. Seven ride out three failures, five two, three one
    #[arg(long = "intake", value_name = "CITY=IP", value_parser = PlannedNode::parse, required = true)]
    intakes: Vec<PlannedNode>,
    /// An edge's city and machine, once for each. More can be added at any time
    #[arg(long = "edge", value_name = "CITY=IP", value_parser = PlannedNode::parse)]
    edges: Vec<PlannedNode>,
    /// The same for an edge whose cache is your own Varnish, nginx or Traffic Server
    #[arg(long = "agent", value_name = "CITY=IP", value_parser = PlannedNode::parse)]
    agents: Vec<PlannedNode>,
    /// Serve HTTPS with certificate.pem and key.pem, which you put beside each config.
    /// Without it, intakes take tokens on loopback only
    #[arg(long)]
    tls: bool,
    /// Allow a single intake, for a trial. Its replies then rest on one disk in one city
    #[arg(long)]
    one_disk_trial: bool,
}

#[derive(Clone)]
struct PlannedNode {
    city: String,
    ip: IpAddr,
    /// If it was given by DNS name.
    name: Option<String>,
}

impl PlannedNode {
    fn parse(text: &str) -> Result<Self> {
        let (city, machine) = text.split_once('=').context("write it like frankfurt=192.0.2.1")?;
        let city = city.split_whitespace().collect::<Vec<_>>().join("-").to_lowercase();
        ensure!(
            city.chars().all(|letter| letter.is_alphanumeric() || "-_".contains(letter)),
            "name the city with letters, digits, '-' and '_', since it names a file too"
        );
        let machine = machine.trim();
        if let Ok(ip) = machine.parse() {
            return Ok(Self { city, ip, name: None });
        }
        ensure!(is_dns_name(machine), "after the '=' comes an IP address or a DNS name, with no port");
        // IPv4 sorts first.
        let found = (machine, 0).to_socket_addrs().ok().and_then(Iterator::min);
        let ip = found.with_context(|| format!("cannot look up {machine}"))?.ip();
        Ok(Self { city, ip, name: Some(machine.into()) })
    }

    /// Nodes that are tried out on one machine each have their own.
    fn data_folder(&self, role: &str, name: &str) -> PathBuf {
        if self.ip.is_loopback() {
            format!("data/{role}-{name}").into()
        } else {
            format!("{STATE_FOLDER}/{role}").into()
        }
    }

    /// Keeps a port on loopback. Nodes that are tried out on one machine each have their own address there.
    fn private(&self, default: SocketAddr) -> SocketAddr {
        if self.ip.is_loopback() { (self.ip, default.port()).into() } else { default }
    }
}

pub fn secrets_file_name(edge: &str) -> String {
    format!("{edge}.secrets.toml")
}

pub fn run(args: InitArgs) -> Result<()> {
    let secrets = Secrets::generate();
    let configs = args.configs()?;
    let edges: Vec<_> = args.edge_names().iter().map(|name| secrets.enrol(name)).collect::<Result<_>>()?;
    let dir = &args.dir;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(dir)
        .with_context(|| format!("cannot make {}", dir.display()))?;
    let folder = File::open(dir)?;
    ensure!(
        folder.try_lock().is_ok() && dir.read_dir()?.next().is_none(),
        "{} is not empty, and new keys would cut off any nodes that use the old ones: choose a new folder",
        dir.display()
    );
    secrets.write(&dir.join("secrets.toml"))?;
    publishers_file::generate(&dir.join("publishers.jsonl"), [])?;
    println!(
        "Wrote to {}:\n  secrets.toml      for the intakes, and never for an edge; keep it secret",
        dir.display()
    );
    println!("  publishers.jsonl  for the intakes; fill it with `larkspur publisher add`");
    for (name, text) in configs {
        files::replace(&dir.join(&name), text.as_bytes(), files::PUBLIC)?;
        println!("  {name}");
    }
    for edge in edges {
        let file = secrets_file_name(&edge.name);
        edge.write(&dir.join(&file))?;
        println!("  {file}  for that edge alone");
    }
    Ok(())
}

impl InitArgs {
    /// Each file's name and text, all checked before any is written.
    fn configs(&self) -> Result<Vec<(String, String)>> {
        let tls = self.tls.then(|| TlsFiles {
            certificate: "certificate.pem".into(),
            key: "key.pem".into(),
            hosts: None,
        });
        ensure!(
            self.intakes.len() > 1 || self.one_disk_trial,
            "a purge must be saved in two cities, so give more than one --intake, or for a trial --one-disk-trial"
        );
        let mut configs = Vec::new();
        for place in &self.intakes {
            let name = format!("intake-{}", place.city);
            let mut role = larkspur_intake::IntakeSettings { tls: tls.clone(), ..Default::default() };
            role.one_disk_trial = self.one_disk_trial;
            role.names.extend(place.name.clone());
            role.listen =
                if self.tls { (place.ip, role.listen.port()).into() } else { place.private(role.listen) };
            role.data = place.data_folder("intake", &place.city);
            configs.push((name + ".toml", self.config(place, INTAKE_UDP_PORT, role)?.to_toml()?));
        }
        let servers = self.servers();
        for ((index, place), name) in servers.iter().enumerate().zip(self.edge_names()) {
            let earlier = &servers[..index];
            ensure!(
                earlier.iter().all(|other| other.ip != place.ip),
                "two edges have the address {}",
                place.ip
            );
            configs.push(match index < self.edges.len() {
                true => {
                    let data = Some(place.data_folder("edge", &name));
                    let role =
                        larkspur_proxy::EdgeSettings { data, ..self.proxy_settings(place, tls.clone()) };
                    self.edge_config(place, &name, role)?
                }
                false => self.edge_config(place, &name, larkspur_agent::AgentSettings::default())?,
            });
        }
        Ok(configs)
    }

    fn proxy_settings(&self, place: &PlannedNode, tls: Option<TlsFiles>) -> larkspur_proxy::EdgeSettings {
        let mut role = larkspur_proxy::EdgeSettings { tls, ..Default::default() };
        role.listen.set_ip(place.ip);
        role.purge_intakes = self.intakes.iter().filter_map(|intake| self.api_url(intake)).collect();
        if self.tls {
            role.plain_listen = Some(larkspur_proxy::Listen::Port(role.listen.port()));
            role.listen.set_port(EDGE_TLS_PORT);
        }
        role
    }

    fn edge_config<S: RoleSettings>(
        &self,
        place: &PlannedNode,
        name: &str,
        role: S,
    ) -> Result<(String, String)> {
        let mut config = self.config(place, EDGE_UDP_PORT, role)?;
        config.secrets = secrets_file_name(name).into();
        Ok((format!("{}-{name}.toml", S::SECTION), config.to_toml()?))
    }

    /// The built-in edges, and then the agents.
    fn servers(&self) -> Vec<&PlannedNode> {
        self.edges.iter().chain(&self.agents).collect()
    }

    /// Each server's city, and its number there.
    fn edge_names(&self) -> Vec<String> {
        let servers = self.servers();
        let name = |(index, place): (usize, &&PlannedNode)| {
            let number = 1 + servers[..index].iter().filter(|other| other.city == place.city).count();
            format!("{}-{number}", place.city)
        };
        servers.iter().enumerate().map(name).collect()
    }

    /// Where an edge can reach the intake's API. Over TLS that takes a name, for the certificate.
    fn api_url(&self, intake: &PlannedNode) -> Option<Url> {
        let port = larkspur_intake::IntakeSettings::default().listen.port();
        let url = match (self.tls, &intake.name) {
            (true, Some(name)) => format!("https://{name}:{port}"),
            (false, _) if intake.ip.is_loopback() => format!("http://{}", SocketAddr::new(intake.ip, port)),
            _ => return None,
        };
        url.parse().ok()
    }

    fn config<S: RoleSettings>(&self, place: &PlannedNode, port: u16, role: S) -> Result<NodeConfig<S>> {
        let entry = |intake: &PlannedNode| IntakeEntry {
            city: intake.city.clone(),
            address: (intake.ip, INTAKE_UDP_PORT).into(),
            name: intake.name.as_ref().map(|name| format!("{name}:{INTAKE_UDP_PORT}")),
        };
        let mut config = NodeConfig::new(
            (place.ip, port).into(),
            &place.city,
            self.intakes.iter().map(entry).collect(),
            role,
        );
        config.admin = place.private(config.admin);
        config.location = larkspur_cities::location(&place.city).map(|(lat, lon)| (lat as f32, lon as f32));
        config.check()?;
        Ok(config)
    }
}
