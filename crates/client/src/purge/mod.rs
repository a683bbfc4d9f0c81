//! `larkspur purge`: sends purges to the first intake that takes them.

mod glue;
mod key;
mod list;
mod output;
mod sheet;
mod stream;

use std::io::{Write, stderr, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use larkspur_intake::{Covers, MAX_AGAIN_AFTER_S, MAX_REASON_BYTES, SavedBody};
use serde_json::json;

use self::key::{GivenKey, GivenKind};
use self::output::Output;
use crate::ConnectionArgs;
use crate::sender::ApiClient;

#[derive(clap::Args)]
#[command(after_help = "The token comes from --token-file, or else from LARKSPUR_TOKEN.\n\
    Exit status: 0 if saved (with --wait: applied), 1 if saved but not known to be applied in time, 2 on an error or a refused line.")]
pub struct PurgeArgs {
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
    /// Read a list, one key a line, or a spreadsheet's .csv, from this file, which may be a .gz. With -, send the lines of standard input as they come
    #[arg(long, short, value_name = "FILE")]
    file: Vec<PathBuf>,
    /// What the lines of a list are [default: url, or as a spreadsheet's heading says]
    #[arg(long, value_enum, requires = "file")]
    kind: Option<GivenKind>,
    /// Keep the copies, so that edges can revalidate them
    #[arg(long)]
    soft: bool,
    /// Purge again after so many seconds, for an origin whose replicas lag
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u16).range(..=i64::from(MAX_AGAIN_AFTER_S)))]
    again_after_s: Option<u16>,
    /// Why, for the history
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
    /// Whose pages they are, if the token is an operator's
    #[arg(long, value_name = "ID")]
    publisher: Option<String>,
    /// Return only when no server can serve an old copy, or with =connected, when those in touch have applied it
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "applied", value_parser = ["applied", "connected"])]
    wait: Option<String>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run(args: PurgeArgs) -> Result<ExitCode> {
    let mut sender = args.connection.open()?;
    sender.publisher = args.publisher;
    ensure!(
        args.reason.as_ref().is_none_or(|reason| reason.len() <= MAX_REASON_BYTES),
        "the reason is over the limit of {MAX_REASON_BYTES} bytes"
    );
    let mut manner = json!({"soft": args.soft.then_some(true), "again_after_s": args.again_after_s, "reason": args.reason});
    manner.as_object_mut().expect("it is an object").retain(|_, value| !value.is_null());
    let given = [
        (GivenKind::Url, args.urls),
        (GivenKind::Tag, args.tags),
        (GivenKind::Prefix, args.prefixes),
        (GivenKind::Host, args.hosts),
    ];
    let mut keys = Vec::new();
    for (kind, texts) in given {
        for text in texts {
            keys.push(GivenKey::checked(kind, &text)?);
        }
    }
    let typed = keys.len();
    ensure!(
        args.all || typed > 0 || !args.file.is_empty(),
        "there is nothing to purge: give URLs, --tag, --prefix, --host, --all or a list"
    );
    for path in args.file.iter().filter(|path| *path != "-") {
        list::read(path, args.kind, &mut keys)?;
    }
    glue::add_parts(&mut keys, typed, &mut Default::default())?;

    let total = keys.len() + usize::from(args.all);
    let mut output = Output { ids: args.wait.as_ref().map(|_| Vec::new()), keys: 0 };
    // `all` goes with the first batch, and counts as a key.
    let next_batch = |saved: usize, bytes| {
        list::batches(&keys[saved.saturating_sub(args.all.into())..], args.all && saved == 0, &manner, bytes)
            .next()
    };
    while let Some((body, size)) = next_batch(output.keys, sender.batch_bytes) {
        let outcome = sender.save(&body).map_err(|error| match output.keys {
            0 => error,
            saved => error.context(format!(
                "only the first {saved} of {total} keys were saved; it is safe to send all again"
            )),
        })?;
        if let Some(SavedBody { id, understood, .. }) = outcome {
            output.saved(&id, size, understood.iter());
        }
    }
    let has_stream = args.file.iter().any(|path| path == "-");
    let kind = args.kind.unwrap_or(GivenKind::Url);
    let refused = if has_stream { stream::send(kind, manner, &mut sender, &mut output)? } else { 0 };
    // It is no error, since a deploy may have changed no file.
    if output.keys == 0 {
        _ = writeln!(
            stderr(),
            "nothing was purged: the list has no keys{}",
            if refused > 0 { " that are valid" } else { "" }
        );
    }
    let is_done = output.ids.zip(args.wait).is_none_or(|(ids, until)| wait(&mut sender, &ids, &until));
    ensure!(refused == 0, "{refused} of the lines were not purged, and any others were");
    Ok(if is_done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns whether each came as far as was asked.
fn wait(sender: &mut ApiClient, ids: &[String], until: &str) -> bool {
    let mut all_done = true;
    for id in ids {
        let progress = match sender.wait(id, until) {
            Ok(progress) => progress,
            Err(error) => {
                _ = writeln!(stderr(), "{id} is saved, but no intake gave its receipt: {error:#}");
                return false;
            }
        };
        let servers = &progress.servers;
        let observing =
            servers.observing.map_or_else(String::new, |count| format!(", {count} only observing"));
        let counts = format!(
            "{} applied, {} barred, {} pending{observing}",
            servers.applied, servers.barred, servers.pending
        );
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
        let repeat =
            if progress.covers == Some(Covers::First) { "; the second purge is still to come" } else { "" };
        _ = writeln!(stdout(), "{state} {id}: {counts}{lagging}{repeat}");
        all_done &= progress.done || is_connected;
    }
    all_done
}
