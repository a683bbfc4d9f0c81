//! `larkspur audit`: who changed what.

use anyhow::{Context, Result};
use larkspur_publishers::AuditEntry;
use serde_json::json;

use super::asker::Operator;
use super::table::{self, joined, time, word};

#[derive(clap::Args)]
pub struct AuditArgs {
    /// Only changes to this publisher and its tokens
    #[arg(long, value_name = "ID")]
    publisher: Option<String>,
    /// How many entries to list, newest first
    #[arg(long, default_value_t = 50)]
    limit: usize,
    #[command(flatten)]
    operator: Operator,
}

pub fn run(AuditArgs { publisher, limit, operator }: AuditArgs) -> Result<()> {
    let entries =
        operator.intakes()?.list("/v1/audit", publisher, limit)?.with_context(|| operator.no_intake())?;
    if operator.print_json(&json!({"entries": entries}))? {
        return Ok(());
    }
    let row = |AuditEntry { at_ms, by, token_id, label, from, action, publisher, detail, .. }| {
        let author = Vec::from_iter([word(by)].into_iter().chain(token_id).chain(label)).join(" ");
        [time(at_ms), author, joined(from), word(action), joined(publisher), detail]
    };
    table::print(["TIME", "BY", "FROM", "ACTION", "PUBLISHER", "DETAIL"], entries.into_iter().map(row))
}
