//! `larkspur purge`: sends purges to the first intake that takes them.

mod glue;
mod key;
mod list;
mod sheet;

use std::io::{Write, stderr, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use larkspur_intake::Saved;

use self::key::{Key, Kind};
use crate::Connection;
use crate::text::key_lines;

const KEYS_SHOWN: usize = 20;

#[derive(clap::Args)]
#[command(after_help = "The token comes from --token-file, or else from LARKSPUR_TOKEN.\n\
    Exit status: 0 if saved (with --wait: applied), 1 if saved but not known to be applied in time, 2 on an error.")]
pub struct Args {
    /// URLs to purge, such as https://example.com/page
    #[arg(value_name = "URL")]
    urls: Vec<String>,
    /// Purge every page with this tag
    #[arg(long = "tag", value_name = "TAG")]
    tags: Vec<String>,
    /// Purge every page under this path, such as example.com/news
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// Purge every page of this host
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// Purge everything that the publisher has
    #[arg(long)]
    all: bool,
    /// Read a list, one key a line, or a spreadsheet's .csv, from this file; - is standard input
    #[arg(long, short, value_name = "FILE")]
    file: Vec<PathBuf>,
    /// What the lines of a list are
    #[arg(long, value_enum, default_value = "url", requires = "file")]
    kind: Kind,
    /// Keep the copies, so that edges can revalidate them
    #[arg(long)]
    soft: bool,
    /// Return only when no server can serve an old copy, or with =connected, when those in touch have applied it
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "applied", value_parser = ["applied", "connected"])]
    wait: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut sender = args.connection.open()?;
    let given = [
        (Kind::Url, args.urls),
        (Kind::Tag, args.tags),
        (Kind::Prefix, args.prefixes),
        (Kind::Host, args.hosts),
    ];
    let mut keys = Vec::new();
    for (kind, texts) in given {
        for text in texts {
            keys.push(Key::checked(kind, &text)?);
        }
    }
    let typed = keys.len();
    for path in &args.file {
        list::read(path, args.kind, &mut keys)?;
    }
    glue::add_parts(&mut keys, typed)?;
    let cause = if args.file.is_empty() {
        "give URLs, --tag, --prefix, --host, --all or a list"
    } else {
        "the list is empty"
    };
    ensure!(args.all || !keys.is_empty(), "there is nothing to purge: {cause}");

    let (batches, total) = (list::batches(&keys, args.all, args.soft), keys.len() + usize::from(args.all));
    let (mut ids, mut saved) = (Vec::new(), 0);
    for (body, size) in batches {
        let Saved { id, understood } = sender.save(&body).map_err(|error| match saved {
            0 => error,
            _ => error.context(format!(
                "only the first {saved} of {total} keys were saved; it is safe to send all again"
            )),
        })?;
        // A closed pipe must not stop the rest of the list.
        _ = writeln!(stdout(), "saved {id}: {size} {}", if size == 1 { "key" } else { "keys" });
        for line in understood.iter().flat_map(|understood| key_lines(understood, KEYS_SHOWN)) {
            _ = writeln!(stderr(), "    {line}");
        }
        saved += size;
        ids.push(id);
    }
    let mut all_done = true;
    for (id, until) in ids.iter().zip(args.wait.iter().cycle()) {
        let progress = match sender.wait(id, until) {
            Ok(progress) => progress,
            Err(error) => {
                _ = writeln!(stderr(), "{id} is saved, but no intake gave its receipt: {error:#}");
                return Ok(ExitCode::FAILURE);
            }
        };
        let servers = &progress.servers;
        let counts =
            format!("{} applied, {} barred, {} pending", servers.applied, servers.barred, servers.pending);
        let lagging = if progress.lagging.is_empty() {
            String::new()
        } else {
            format!("; behind: {}", progress.lagging.join(", "))
        };
        let is_connected = progress.connected && until == "connected";
        let state = if progress.done {
            "done"
        } else if is_connected {
            "connected"
        } else {
            "not done"
        };
        _ = writeln!(stdout(), "{state} {id}: {counts}{lagging}");
        all_done &= progress.done || is_connected;
    }
    Ok(if all_done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
