//! `node join`: a new server gets its own keys and config.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use larkspur_client::Access;
use larkspur_client::publishers::Method;
use larkspur_intake::publishers::messages::{JoinedServer, NewServer};
use larkspur_service::{
    EDGE_UDP_PORT, EdgeSecrets, NodeConfig, RoleSettings, check_city, city_in_name, files,
};

use super::init::STATE_FOLDER;

const INTAKE_CA_FILE: &str = "intake-ca.pem";

#[derive(clap::Args)]
pub struct JoinArgs {
    /// Spelt as its neighbours' configs spell it
    #[arg(long, env = "LARKSPUR_CITY")]
    city: String,
    /// The start of its name, to which the intake adds a random ending [default: the city]
    #[arg(long)]
    prefix: Option<String>,
    /// Where to write edge.toml and edge.secrets.toml
    #[arg(long, value_name = "FOLDER", default_value = "/etc/larkspur")]
    dir: PathBuf,
    /// Write agent.toml and agent.secrets.toml, for your own Varnish, nginx or Traffic Server
    #[arg(long)]
    agent: bool,
    /// It is behind one-to-one NAT, so it must ask the intakes for its address
    #[arg(long)]
    nat: bool,
    #[command(flatten)]
    access: Access,
}

impl JoinArgs {
    pub fn run(&self) -> Result<()> {
        if self.agent {
            return self.join(|_| Ok(larkspur_agent::AgentSettings::default()));
        }
        self.join(|any| {
            let mut role = larkspur_proxy::EdgeSettings::default();
            role.listen.set_ip(any);
            role.data = Some(format!("{STATE_FOLDER}/edge").into());
            role.purge_intakes.clone_from(&self.access.intakes);
            if let Some(ca) = &self.access.ca {
                ensure!(
                    ca.is_file(),
                    "{} is no plain file, so it cannot be kept: save it first",
                    ca.display()
                );
                // The service may be unable to read the given file, and a key beside the certificates must stay there.
                files::replace(
                    &self.dir.join(INTAKE_CA_FILE),
                    certificates_in(&files::read_text(ca)?).as_bytes(),
                    files::PUBLIC,
                )?;
                role.intake_ca = Some(INTAKE_CA_FILE.into());
            }
            Ok(role)
        })
    }

    /// `role` is given the wildcard address of the network's family.
    fn join<S: RoleSettings>(&self, role: impl FnOnce(IpAddr) -> Result<S>) -> Result<()> {
        let secrets_name = format!("{}.secrets.toml", S::SECTION);
        let [secrets_file, config_file] =
            [&secrets_name, &format!("{}.toml", S::SECTION)].map(|it| self.dir.join(it));
        if secrets_file.exists() {
            println!("This server has already joined, as {}.", EdgeSecrets::load(&secrets_file)?.name);
            return Ok(());
        }
        check_city(&self.city)?;
        std::fs::create_dir_all(&self.dir).with_context(|| format!("cannot make {}", self.dir.display()))?;
        let prefix = self.prefix.clone().unwrap_or_else(|| city_in_name(&self.city));
        let reply = self.access.intakes()?.ask(
            Method::POST,
            "/v1/servers?",
            serde_json::to_vec(&NewServer { prefix })?,
            0,
        )?;
        let JoinedServer { secrets, intakes, seen_at } = reply.context("no intake has answered")?;
        if !config_file.exists() {
            let is_v4 = intakes.iter().all(|intake| intake.address.is_ipv4());
            let any = if is_v4 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
            let mut config =
                NodeConfig::new((Ipv4Addr::UNSPECIFIED, 0).into(), &self.city, intakes, role(any)?);
            config.nat = self.nat;
            // The request may have gone by the other family than the network's.
            if self.nat && seen_at.is_ipv4() == is_v4 {
                config.address = (seen_at, EDGE_UDP_PORT).into();
            }
            config.location =
                larkspur_cities::location(&self.city).map(|(lat, lon)| (lat as f32, lon as f32));
            config.secrets = secrets_name.into();
            files::replace(&config_file, config.to_toml()?.as_bytes(), files::PUBLIC)?;
        }
        // The keys come last, since they say that the joining is complete.
        secrets.write(&secrets_file)?;
        println!("Joined as {}. Its keys are in {}.", secrets.name, secrets_file.display());
        Ok(())
    }
}

fn certificates_in(pem: &str) -> String {
    let blocks = pem.split_inclusive("-----END CERTIFICATE-----");
    let certificates = blocks.filter_map(|block| block.get(block.rfind("-----BEGIN CERTIFICATE-----")?..));
    certificates.flat_map(|certificate| [certificate, "\n"]).collect()
}
