//! `larkspur purge`: sends purges to the first intake that takes them.

mod list;
mod sender;

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_service::{files, tls};
use url::Url;

use self::list::{Key, Kind};
use self::sender::Sender;

const TOKEN_VARIABLE: &str = "LARKSPUR_TOKEN";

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
    /// Read a list, one key a line, from this file; - is standard input
    #[arg(long, short, value_name = "FILE")]
    file: Vec<PathBuf>,
    /// What the lines of a list are
    #[arg(long, value_enum, default_value = "url", requires = "file")]
    kind: Kind,
    /// Keep the copies, so that edges can revalidate them
    #[arg(long)]
    soft: bool,
    /// Return only when no server can serve an old copy
    #[arg(long)]
    wait: bool,
    /// An intake's base URL. Give several, nearest first, to fail over
    #[arg(long = "intake", value_name = "URL", env = "LARKSPUR_INTAKES", value_delimiter = ',', required = true, value_parser = intake_url)]
    intakes: Vec<Url>,
    /// A file that holds the publisher's token
    #[arg(long, value_name = "FILE", env = "LARKSPUR_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Also trust the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// How long to keep trying each request, and how long to wait
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let token = token(&args)?;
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
    for path in &args.file {
        list::read(path, args.kind, &mut keys)?;
    }
    let cause = if args.file.is_empty() {
        "give URLs, --tag, --prefix, --host, --all or a list"
    } else {
        "the list is empty"
    };
    ensure!(args.all || !keys.is_empty(), "there is nothing to purge: {cause}");

    let patience = Duration::from_secs(args.timeout.into());
    let client = reqwest::blocking::Client::builder()
        .tls_backend_preconfigured(tls::client_config(args.ca.as_deref())?);
    let mut sender = Sender::new(client, args.intakes, &token, patience)?;
    let (batches, total) = (list::batches(&keys, args.all, args.soft), keys.len() + usize::from(args.all));
    let (mut ids, mut saved) = (Vec::new(), 0);
    for (body, size) in batches {
        let id = sender.save(&body).map_err(|error| match saved {
            0 => error,
            _ => error.context(format!(
                "only the first {saved} of {total} keys were saved; it is safe to send all again"
            )),
        })?;
        // A closed pipe must not stop the rest of the list.
        _ = writeln!(stdout(), "saved {id}: {size} {}", if size == 1 { "key" } else { "keys" });
        saved += size;
        ids.push(id);
    }
    let mut all_done = true;
    for id in ids.iter().filter(|_| args.wait) {
        let progress =
            sender.wait(id).with_context(|| format!("{id} is saved, but no intake gave its receipt"))?;
        let servers = &progress.servers;
        let counts =
            format!("{} applied, {} barred, {} pending", servers.applied, servers.barred, servers.pending);
        let lagging = if progress.lagging.is_empty() {
            String::new()
        } else {
            format!("; behind: {}", progress.lagging.join(", "))
        };
        _ = writeln!(stdout(), "{} {id}: {counts}{lagging}", if progress.done { "done" } else { "not done" });
        all_done &= progress.done;
    }
    Ok(if all_done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// There is no option for the token itself, since other users can read a command line.
fn token(args: &Args) -> Result<String> {
    let text = match &args.token_file {
        Some(path) => files::read_text(path)?,
        None => std::env::var(TOKEN_VARIABLE).unwrap_or_default(),
    };
    let token = text.trim_start_matches('\u{feff}').trim();
    ensure!(!token.is_empty(), "there is no token: set {TOKEN_VARIABLE}, or give --token-file");
    ensure!(
        token.bytes().all(|byte| byte.is_ascii_graphic()),
        "the token must be one word, with nothing else beside it"
    );
    Ok(token.to_owned())
}

fn intake_url(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or("write it as https://host:port or http://host:port")
}
