//! `larkspur follow`: prints the feed of purges, or sends it on to caches that have no agent.
//!
//! Invariant: a cursor is saved, and a heartbeat counts towards `/readyz`, only once every line before it has been
//! dealt with. If any of those may yet be lost, the cursor is saved with a flush owed.

mod cache;
mod caches;
mod printer;
mod purge_request;
mod readiness;

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use larkspur_intake::HeartbeatLine;
use larkspur_service::{LogGuard, files, tls};
use reqwest::StatusCode;
use reqwest::blocking::{Client, Response};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use url::Url;

use self::cache::cache_url;
use self::caches::{StockCaches, flush_command};
use self::printer::FeedPrinter;
use self::readiness::FollowerReadiness;
use crate::connection::Access;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// For a reply's head, and then for each read. Heartbeats come four times a second.
const SILENCE: Duration = Duration::from_secs(3);
const ROUND_PAUSE: Duration = Duration::from_millis(200);
/// Heartbeats count time from the request, and two machines' clocks drift apart.
const LONGEST_REPLY: Duration = Duration::from_secs(600);
/// A cursor ages even if no purge comes.
const IDLE_SAVE_INTERVAL: Duration = Duration::from_secs(60);
const BUFFER_BYTES: usize = 256 << 10;
const NEEDS_FLUSH: &str = "the caches may hold purged pages, since the feed has had a purge that no PURGE has done, or has said to flush";

#[derive(clap::Args)]
pub struct FollowArgs {
    #[command(flatten)]
    access: Access,
    /// Keep the cursor in this file, and go on from it. The first start follows from now
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// With an operator's token, follow only this publisher
    #[arg(long, value_name = "ID")]
    publisher: Option<String>,
    /// Send a PURGE for each URL to this cache, in place of printing. Give it once for each, nearest the origin first
    #[arg(long, value_name = "URL", value_parser = cache_url, requires = "cursor_file")]
    purge_to: Vec<Url>,
    /// A shell command that empties the caches, for what no PURGE has surely done. It gets those lines as its input
    #[arg(long, value_name = "COMMAND", value_parser = flush_command, requires = "purge_to")]
    flush_with: Option<String>,
    /// Serve /readyz at this address
    #[arg(long, value_name = "ADDRESS")]
    admin: Option<SocketAddr>,
    /// Fail /readyz unless every purge that is older than this has been passed on
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    max_lag: u32,
}

/// This is the format of the cursor's file.
#[derive(Default, Serialize, Deserialize)]
struct FollowerState {
    /// It may be null, but a file that lacks it is damaged.
    #[serde(deserialize_with = "Option::deserialize")]
    cursor: Option<String>,
    /// Some purges before the cursor may not have been passed on.
    owes_flush: bool,
}

struct FeedClient {
    args: FollowArgs,
    client: Client,
    token: String,
    state: FollowerState,
    /// When the state was saved, unless lines have come since.
    saved: Option<Instant>,
    /// Whether this run has printed a line that the program behind it could lose.
    has_lines_at_risk: bool,
    outlet: FeedOutlet,
    readiness: FollowerReadiness,
}

enum FeedOutlet {
    Caches(StockCaches),
    Printer(FeedPrinter),
}

enum FeedBreak {
    /// That intake cannot go on from the cursor.
    Gone,
    Elsewhere(anyhow::Error),
    Ended,
}

pub fn run(args: FollowArgs) -> Result<ExitCode> {
    let _log = LogGuard::start()?;
    let client = args.access.client()?.connect_timeout(CONNECT_TIMEOUT).timeout(SILENCE);
    let (client, token) = (client.redirect(reqwest::redirect::Policy::none()).build()?, args.access.token()?);
    let (_lock, state) = args.cursor_file.as_deref().map(load).transpose()?.unzip();
    let readiness = FollowerReadiness::start(args.admin, Duration::from_secs(args.max_lag.into()))?;
    let outlet = match &args.purge_to[..] {
        [] => FeedOutlet::Printer(FeedPrinter::new()?),
        caches => {
            FeedOutlet::Caches(StockCaches::new(caches, tls::client_config(args.access.ca.as_deref())?))
        }
    };
    let (is_lasting, state) = (state.is_some(), state.unwrap_or_default());
    match (FeedClient {
        args,
        client,
        token,
        state,
        saved: None,
        has_lines_at_risk: false,
        outlet,
        readiness,
    })
    .follow()
    {
        // A reader that has left, such as `head`, has all that it wants, unless it was meant to miss nothing.
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => {
            ensure!(!is_lasting, "the program that reads the feed has ended");
            Ok(ExitCode::SUCCESS)
        }
        outcome => outcome,
    }
}

/// With a lock, since two followers that shared a cursor would each skip what the other had passed on.
fn load(path: &Path) -> Result<(File, FollowerState)> {
    let lock_path = path.with_added_extension("lock");
    let lock = File::create(&lock_path).with_context(|| format!("cannot write {}", lock_path.display()))?;
    lock.try_lock().map_err(|_| anyhow!("another follower is using {}", path.display()))?;
    if !path.try_exists()? {
        return Ok((lock, FollowerState::default()));
    }
    let advice =
        || format!("{} is damaged: delete it, start again, and then flush the caches", path.display());
    Ok((lock, serde_json::from_slice(&files::read(path)?).with_context(advice)?))
}

impl FeedClient {
    fn follow(mut self) -> Result<ExitCode> {
        // The attempts since an intake last gave the feed, or since the first said `Gone`. Another may have the cursor.
        let (intakes, mut failures, mut is_gone) = (self.args.access.intakes.clone(), 0, false);
        loop {
            for intake in &intakes {
                match self.follow_at(intake)? {
                    FeedBreak::Ended => (failures, is_gone) = (0, false),
                    FeedBreak::Gone => (failures, is_gone) = (if is_gone { failures + 1 } else { 1 }, true),
                    FeedBreak::Elsewhere(error) => {
                        if failures < intakes.len() {
                            tracing::warn!(%intake, error = format!("{error:#}"), "cannot follow the feed there");
                        }
                        failures += 1;
                    }
                }
                if is_gone && failures >= intakes.len() {
                    tracing::warn!("the cursor is too old, so the caches must be flushed");
                    (self.state, is_gone) = (FollowerState { cursor: None, owes_flush: true }, false);
                }
            }
            sleep(ROUND_PAUSE);
        }
    }

    fn follow_at(&mut self, intake: &Url) -> Result<FeedBreak> {
        loop {
            let query = [("after", &self.state.cursor), ("publisher", &self.args.publisher)];
            let url = format!(
                "{}/v1/feed?{}",
                intake.as_str().trim_end_matches('/'),
                serde_urlencoded::to_string(query)?
            );
            let asked = Instant::now();
            let reply = match self.client.get(url).bearer_auth(&self.token).send() {
                Ok(reply) => reply,
                Err(error) => return Ok(FeedBreak::Elsewhere(error.without_url().into())),
            };
            let status = reply.status();
            if status != StatusCode::OK {
                let error = anyhow!(
                    "{status}: {}",
                    reply.json::<Value>().unwrap_or_default()["error"].as_str().unwrap_or("")
                );
                return match status.as_u16() {
                    410 => Ok(FeedBreak::Gone),
                    400 | 401 | 403 | 404 => bail!("{intake} refuses the feed with {error}"),
                    _ => Ok(FeedBreak::Elsewhere(error)),
                };
            }
            tracing::info!(%intake, "following the feed");
            self.read(reply, asked)?;
            if asked.elapsed() < LONGEST_REPLY {
                return Ok(FeedBreak::Ended);
            }
        }
    }

    fn read(&mut self, reply: Response, asked: Instant) -> Result<()> {
        let (mut reply, mut lines) = (BufReader::with_capacity(BUFFER_BYTES, reply), Vec::new());
        loop {
            let start = lines.len();
            // A line that is cut short comes again, like any that no heartbeat has followed.
            if !matches!(reply.read_until(b'\n', &mut lines), Ok(1..)) || !lines.ends_with(b"\n") {
                return Ok(());
            }
            let is_heartbeat = lines[start..].starts_with(HeartbeatLine::START);
            let heartbeat = is_heartbeat.then(|| serde_json::from_slice(&lines[start..])).transpose()?;
            if !is_heartbeat {
                self.note_line();
            }
            if is_heartbeat || reply.buffer().is_empty() || lines.len() >= BUFFER_BYTES {
                match &mut self.outlet {
                    FeedOutlet::Caches(caches) => caches.purge(&lines)?,
                    FeedOutlet::Printer(printer) => printer.print(&lines)?,
                }
                lines.clear();
            }
            if let Some(heartbeat) = heartbeat {
                self.take_heartbeat(heartbeat, asked)?;
                if asked.elapsed() >= LONGEST_REPLY {
                    return Ok(());
                }
            }
        }
    }

    fn note_line(&mut self) {
        self.saved = None;
        self.has_lines_at_risk |=
            matches!(&self.outlet, FeedOutlet::Printer(printer) if printer.can_lose_lines());
    }

    /// A flush that is owed comes only now, so that the feed has every purge after it.
    fn take_heartbeat(&mut self, heartbeat: HeartbeatLine, asked: Instant) -> Result<()> {
        let HeartbeatLine { cursor, complete_until_ms, .. } = heartbeat;
        let owed =
            self.state.owes_flush.then(|| json!({"cursor": cursor, "flush": true, "cause": "purges_missed"}));
        let owed = owed.map_or_else(String::new, |line| format!("{line}\n"));
        let complete = complete_until_ms.and_then(|ms| match Duration::from_millis(ms.unsigned_abs()) {
            later if ms >= 0 => asked.checked_add(later),
            earlier => asked.checked_sub(earlier),
        });
        let (complete, debt) = match &mut self.outlet {
            FeedOutlet::Caches(caches) => {
                let is_flushed = caches.flush(self.args.flush_with.as_deref(), owed.as_bytes());
                let cause = caches.doubt.as_deref().unwrap_or(NEEDS_FLUSH);
                (
                    complete,
                    (!is_flushed).then(|| format!("{cause}. Start again with a --flush-with that works")),
                )
            }
            FeedOutlet::Printer(printer) => {
                printer.print(owed.as_bytes())?;
                (printer.taken_until(complete)?, None)
            }
        };
        if self.state.owes_flush != debt.is_some() {
            debt.iter().for_each(|debt| tracing::error!("{debt}"));
            self.note_line();
        }
        self.state = FollowerState { cursor: Some(cursor), owes_flush: debt.is_some() };
        if self.saved.is_none_or(|at| at.elapsed() >= IDLE_SAVE_INTERVAL) {
            self.save()?;
        }
        self.readiness.note(complete, debt);
        Ok(())
    }

    fn save(&mut self) -> Result<()> {
        let Some(path) = &self.args.cursor_file else { return Ok(()) };
        if let FeedOutlet::Printer(printer) = &self.outlet {
            printer.sync()?;
        }
        let owes_flush = self.state.owes_flush || self.has_lines_at_risk;
        let state = FollowerState { cursor: self.state.cursor.clone(), owes_flush };
        files::replace(path, &serde_json::to_vec(&state)?, files::PRIVATE)?;
        self.saved = Some(Instant::now());
        Ok(())
    }
}
