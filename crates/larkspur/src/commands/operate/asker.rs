//! Whom a command asks: intakes anywhere with a token, or those on this machine with their local tokens.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use larkspur_client::Access;
use larkspur_client::publishers::Intakes;
use larkspur_intake::IntakeSettings;
use larkspur_service::{NodeConfig, files};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const HELP: &str = "With --intake or LARKSPUR_INTAKES it asks with a publisher's or an operator's token, from \
    --token-file or LARKSPUR_TOKEN. Otherwise it asks as an operator, beside a running intake.\n\
    Exit status: 0 with a whole answer, 1 if something may be missing from it, 2 on an error.";

#[derive(clap::Args)]
pub struct Operator {
    #[command(flatten)]
    access: Access,
    /// The publishers file. The intakes on this machine are found by their configs, in its folder or one below
    #[arg(long, global = true, env = "LARKSPUR_PUBLISHERS", default_value = "publishers.jsonl")]
    file: PathBuf,
    /// Of the intakes on this machine, use the one that has this admin port, whichever file it names
    #[arg(long, global = true, value_name = "ADDRESS")]
    admin: Option<String>,
    /// Look for that intake's config beside its secrets, and not beside the publishers file
    #[arg(long, global = true, value_name = "FILE", requires = "admin")]
    secrets: Option<PathBuf>,
    /// Act on the cluster that `larkspur up` runs in this folder
    #[arg(long, global = true, value_name = "FOLDER", hide = !cfg!(feature = "lab"))]
    pub dir: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Operator {
    pub fn file(&self) -> PathBuf {
        self.dir.as_ref().map_or(self.file.clone(), |dir| dir.join("nodes/publishers.jsonl"))
    }

    /// The environment may be set up for purging, so it does not lead away from intakes on this machine.
    pub fn intakes(&self) -> Result<Intakes> {
        let local = self.local_intakes()?;
        let is_remote = self.access.is_on_command_line() || local.is_empty() && self.may_be_remote();
        if is_remote { self.access.intakes() } else { Ok(local) }
    }

    fn may_be_remote(&self) -> bool {
        self.access.is_given() && self.admin.is_none() && self.dir.is_none()
    }

    fn local_intakes(&self) -> Result<Intakes> {
        let Some(admin) = &self.admin else {
            return Intakes::local(self.watchers().map(|config| config.role));
        };
        let mut configs = configs_near(&self.secrets.clone().unwrap_or(self.file()));
        Intakes::local(
            configs.find(|config| admin_url(&config.admin.to_string()) == admin_url(admin)).map(|it| it.role),
        )
    }

    /// The configs that name the publishers file.
    pub fn watchers(&self) -> impl Iterator<Item = NodeConfig<IntakeSettings>> {
        configs_near(&self.file()).filter(|config| real_path(&config.publishers) == real_path(&self.file()))
    }

    pub fn names_intakes(&self) -> bool {
        self.admin.is_some() || self.access.is_on_command_line()
    }

    pub fn no_intake(&self) -> String {
        let sought = match &self.admin {
            Some(admin) => format!("on this machine has the admin port {admin}"),
            None => format!("has its config beside {}", self.file().display()),
        };
        format!("no running intake {sought}: run this on an intake's machine, or give --intake and a token")
    }

    /// Returns whether it was asked for.
    pub fn print_json(&self, answer: &impl Serialize) -> Result<bool> {
        if self.json {
            println!("{}", serde_json::to_string_pretty(answer)?);
        }
        crate::output::ensure_written().map(|()| self.json)
    }
}

pub fn admin_url(address: &str) -> String {
    format!("http://{}", address.trim_start_matches("http://").trim_end_matches('/'))
}

fn configs_near(file: &Path) -> impl Iterator<Item = NodeConfig<IntakeSettings>> + use<> {
    let entries = |folder: &Path| folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    entries(files::folder_of(file))
        .flat_map(move |path| entries(&path).chain([path]))
        .filter(|path| path.extension().is_some_and(|extension| extension == "toml"))
        .filter_map(|path| NodeConfig::<IntakeSettings>::load(&path).ok())
}

/// The file itself need not exist.
fn real_path(path: &Path) -> Option<PathBuf> {
    let in_real_folder = || Some(files::folder_of(path).canonicalize().ok()?.join(path.file_name()?));
    path.canonicalize().ok().or_else(in_real_folder)
}

/// For the questions that publishers may ask too.
#[derive(clap::Args)]
pub struct Inquirer {
    #[command(flatten)]
    operator: Operator,
    /// With --intake, how long to keep trying
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
}

impl Inquirer {
    pub fn ask<T: DeserializeOwned>(&self, path: &str, question: &impl Serialize) -> Result<T> {
        if self.operator.may_be_remote() {
            return self.operator.access.sender(self.timeout)?.get(path, question);
        }
        self.operator.local_intakes()?.get(path, question)?.with_context(|| self.operator.no_intake())
    }

    /// `lines` must be printable.
    pub fn print(&self, answer: &impl Serialize, lines: Vec<String>) -> Result<()> {
        if !self.operator.print_json(answer)? {
            lines.iter().for_each(|line| println!("{line}"));
        }
        crate::output::ensure_written()
    }
}
