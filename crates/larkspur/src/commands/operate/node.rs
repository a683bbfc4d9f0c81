//! `node`: gives an edge its keys, and takes them away.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use larkspur_client::publishers::Method;
use larkspur_protocol::ServerId;
use larkspur_publishers::{Operation, check_edge_name};
use larkspur_service::{Secrets, city_in_name, files, publishers_file};

use super::init::secrets_file_name;
use super::network::EditOptions;
use super::servers::{DrainArgs, RetireArgs};

#[derive(clap::Subcommand)]
pub enum NodeAction {
    /// Write the file of keys for one edge. No other node needs to be told
    #[command(alias = "enroll")]
    Enrol {
        /// What to revoke it by, such as its host name. Give each edge its own
        name: String,
        /// The intakes' secrets
        #[arg(long, value_name = "FILE", default_value = "secrets.toml")]
        secrets: PathBuf,
        /// The file to write [default: NAME.secrets.toml beside the intakes' secrets]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// On a new server: get its keys from an intake with a join token, and write its config. It keeps files that exist
    Join(super::join::JoinArgs),
    /// Bar edges for good, and replace the packet key. It waits until they can serve nothing from cache and are not heard
    Revoke(Revoke),
    /// Take a server or a city out of service: its /readyz gives 503, and it raises no alert. It is still purged
    Drain(DrainArgs),
    /// Put it back in service
    Undrain(DrainArgs),
    /// Stop waiting for servers that are off, and listing them. One that is only cut off can then serve old pages after receipts say done
    Retire(RetireArgs),
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The names under which they were enrolled
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    /// Take names whose NAME.secrets.toml is not beside the publishers file. Nothing can then catch a misspelling
    #[arg(long)]
    unlisted: bool,
    #[command(flatten)]
    network: EditOptions,
}

impl NodeAction {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Enrol { name, secrets, out } => enrol(&name, &secrets, out).map(|()| ExitCode::SUCCESS),
            Self::Join(args) => args.run().map(|()| ExitCode::SUCCESS),
            Self::Revoke(revoke) => revoke.run(),
            Self::Drain(args) => args.send(Method::PUT),
            Self::Undrain(args) => args.send(Method::DELETE),
            Self::Retire(args) => args.send(),
        }
    }
}

fn enrol(name: &str, intake_secrets: &Path, out: Option<PathBuf>) -> Result<()> {
    let folder = files::folder_of(intake_secrets);
    let revoked = revoked_edges(&folder.join("publishers.jsonl"));
    let secrets = Secrets::load(intake_secrets)?.enrol_after(name, &revoked)?;
    ensure!(
        !revoked.contains(&ServerId::named(name)),
        "{name} has been revoked, which is for good: choose a new name"
    );
    let out = out.unwrap_or_else(|| folder.join(secrets_file_name(name)));
    ensure!(!out.exists(), "{} exists: give each edge a name and a file of its own", out.display());
    secrets.write(&out)?;
    println!("Wrote {}. Copy it to that edge alone, as the `secrets` of its config.", out.display());
    Ok(())
}

/// As far as a publishers file knows, if there is one.
pub(super) fn revoked_edges(file: &Path) -> BTreeSet<ServerId> {
    publishers_file::read(file).map(|file| file.publishers.revoked_edges().ids()).unwrap_or_default()
}

impl Revoke {
    fn run(mut self) -> Result<ExitCode> {
        if self.network.operator.dir.is_some() {
            self.names = self.names.iter().map(|name| city_in_name(name)).collect();
        }
        self.names.iter().try_for_each(|name| self.check(name))?;
        let made = self.network.apply(Operation::RevokeEdges { names: self.names.clone() })?;
        let code = self.network.conclude(&made, serde_json::json!({}));
        if made.is_in_force() {
            eprintln!("Barred {}: no lease is left, and the packet key is replaced.", self.names.join(", "));
            eprintln!("If any shield has `called_at`, check those addresses now, as its log will say.");
        }
        code
    }

    /// No node knows every name that was enrolled, so revoking a misspelt name would succeed and leave the thief in place.
    fn check(&self, name: &str) -> Result<()> {
        check_edge_name(name)?;
        let file = self.network.operator.file();
        let folder = files::folder_of(&file);
        ensure!(
            self.unlisted
                || folder.join(secrets_file_name(name)).exists()
                || revoked_edges(&file).contains(&ServerId::named(name)),
            "{} has no {}, so no edge may have been enrolled as {name}. `larkspur status` on an edge shows its name. \
             If this one is right, add --unlisted",
            folder.display(),
            secrets_file_name(name)
        );
        Ok(())
    }
}
