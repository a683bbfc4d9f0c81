//! Whom `history` and `explain` ask: the API with a publisher's token, or else an admin port as an operator.

use std::path::PathBuf;

use anyhow::{Context, Result};
use larkspur_client::Connection;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::network::find_intakes;

pub const HELP: &str = "With --intake or LARKSPUR_INTAKES it asks as a publisher, whose token comes from --token-file or \
    LARKSPUR_TOKEN. Otherwise it asks as an operator, beside a running intake or through --admin.\n\
    Exit status: 0 with a whole answer, 1 if something may be missing from it, 2 on an error.";

#[derive(clap::Args)]
pub struct Operator {
    /// As an operator: the publishers file, beside which the intakes' configs are found
    #[arg(long, env = "LARKSPUR_PUBLISHERS", default_value = "publishers.jsonl")]
    file: PathBuf,
    /// As an operator: an intake's admin port, such as the near end of an SSH tunnel
    #[arg(long, value_name = "ADDRESS")]
    admin: Option<String>,
    /// The secrets that go with --admin [default: secrets.toml beside the file]
    #[arg(long, value_name = "FILE", requires = "admin")]
    secrets: Option<PathBuf>,
    /// As an operator: ask the cluster that `larkspur up` runs in this folder
    #[arg(long, value_name = "FOLDER", conflicts_with = "admin", hide = !cfg!(feature = "lab"))]
    pub dir: Option<PathBuf>,
}

impl Operator {
    /// `None` if no intake answered.
    pub fn ask<T: DeserializeOwned>(&self, path: &str, question: &impl Serialize) -> Result<Option<T>> {
        let file = self.dir.as_ref().map_or(self.file.clone(), |dir| dir.join("nodes/publishers.jsonl"));
        find_intakes(&file, self.admin.as_deref(), self.secrets.as_deref())?.ask(path, question)
    }
}

#[derive(clap::Args)]
pub struct Asker {
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    operator: Operator,
    /// Print the intake's JSON
    #[arg(long)]
    json: bool,
}

impl Asker {
    pub fn ask<T: DeserializeOwned>(
        &self,
        api_path: &str,
        admin_path: &str,
        question: &impl Serialize,
    ) -> Result<T> {
        if !self.connection.intakes.is_empty() && self.operator.admin.is_none() && self.operator.dir.is_none()
        {
            return self.connection.open()?.get(api_path, question);
        }
        self.operator.ask(admin_path, question)?.context(
            "no intake answered: give --intake and a token, run this beside a running intake, or give --admin",
        )
    }

    /// `lines` must be printable.
    pub fn print(&self, answer: &impl Serialize, lines: Vec<String>) -> Result<()> {
        let lines = if self.json { vec![serde_json::to_string_pretty(answer)?] } else { lines };
        lines.iter().for_each(|line| println!("{line}"));
        crate::output::ensure_written()
    }
}
