//! Passes the feed on to caches that know nothing of Larkspur: URLs as `PURGE` requests, and the rest to a command.
//!
//! Invariant: a line is dealt with only if every cache has confirmed each of its URLs, or the command has taken it.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rustls::ClientConfig;
use serde::Deserialize;
use url::Url;

use super::cache::{Page, StockCache};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default, Deserialize)]
#[serde(default)]
struct ReadLine {
    urls: Vec<String>,
    tags: Vec<String>,
    prefixes: Vec<String>,
    hosts: Vec<String>,
    all: bool,
    flush: bool,
}

pub struct StockCaches {
    /// Nearest the origin first.
    caches: Vec<StockCache>,
    /// The lines that `PURGE` requests have not dealt with in full.
    unmet: Vec<u8>,
    /// Why a cache may have kept a URL, the last time that one did.
    pub doubt: Option<String>,
}

impl StockCaches {
    pub fn new(caches: &[Url], tls: ClientConfig) -> Self {
        let tls = Arc::new(tls);
        let caches = caches.iter().map(|url| StockCache::new(url.clone(), &tls)).collect();
        Self { caches, unmet: Vec::new(), doubt: None }
    }

    /// Finishes each cache before the next, which might otherwise fetch an old page from it again.
    pub fn purge(&mut self, text: &[u8]) -> Result<()> {
        let lines = Vec::from_iter(text.split_inclusive(|&byte| byte == b'\n'));
        let (mut pages, mut line_of_page, mut unmet) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (number, line) in lines.iter().enumerate() {
            let read: ReadLine = serde_json::from_slice(line)?;
            let (wide, exact): (Vec<_>, Vec<_>) =
                read.urls.iter().flat_map(|url| Page::spellings_of(url)).partition(Page::is_for_any_query);
            let has_wider = [&read.tags, &read.prefixes, &read.hosts].iter().any(|keys| !keys.is_empty());
            if has_wider || read.all || read.flush || !wide.is_empty() {
                unmet.insert(number);
            }
            pages.extend(exact);
            line_of_page.resize(pages.len(), number);
        }
        for cache in &mut self.caches {
            let kept = cache.purge(&pages);
            unmet.extend(kept.iter().map(|&(place, _)| line_of_page[place]));
            if let Some((_, reason)) = kept.first() {
                let doubt = format!("{} may have kept a purged URL: {reason}", cache.url);
                if self.doubt.as_ref() != Some(&doubt) {
                    tracing::warn!("{doubt}. Such purges need --flush-with");
                }
                self.doubt = Some(doubt);
            }
        }
        unmet.into_iter().for_each(|number| self.unmet.extend_from_slice(lines[number]));
        Ok(())
    }

    /// Gives `owed` and the lines that are unmet to the command, until it succeeds. Returns false if it needed one.
    pub fn flush(&mut self, command: Option<&str>, owed: &[u8]) -> bool {
        let lines = [owed, &std::mem::take(&mut self.unmet)].concat();
        let Some(command) = command.filter(|_| !lines.is_empty()) else { return lines.is_empty() };
        while let Err(error) = run(command, &lines) {
            tracing::error!(%error, "the command of --flush-with has failed, and will be run again");
            sleep(RETRY_PAUSE);
        }
        true
    }
}

/// Refuses what a shell would run with success, though it names no program.
pub fn flush_command(text: &str) -> Result<String, &'static str> {
    let is_blank = |word: &str| match word.trim_matches(['"', '\'', ';']).strip_prefix('$') {
        Some(name) => {
            let name = name.trim_start_matches('{').trim_end_matches('}');
            name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
                && std::env::var_os(name).is_none_or(|value| value.to_string_lossy().trim().is_empty())
        }
        None => word.trim_matches(['"', '\'', ';']).is_empty(),
    };
    let mut words =
        text.lines().flat_map(|line| line.split_whitespace().take_while(|it| !it.starts_with('#')));
    if words.all(is_blank) { Err("it names no command, and so would flush nothing") } else { Ok(text.into()) }
}

fn run(command: &str, input: &[u8]) -> Result<()> {
    // A step that fails, or a variable that is not set, must not pass for a flush.
    let mut child = Command::new("sh").args(["-euc", command]).stdin(Stdio::piped()).spawn()?;
    // A command that empties the whole cache need not read its input.
    _ = child.stdin.take().expect("it is piped").write_all(input);
    let status = child.wait()?;
    anyhow::ensure!(status.success(), "{status}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_must_name_something_to_run() {
        for text in
            ["", " \t\n", "# flush", "\n # a\n#b", "$NEVER_SET_HERE", "\"${NEVER_SET_HERE}\" # a", "''"]
        {
            assert!(flush_command(text).is_err(), "{text:?}");
        }
        for text in ["flush", "# a\nflush", "$PATH", "$(cat command)", "$NEVER_SET_HERE/flush"] {
            assert!(flush_command(text).is_ok(), "{text:?}");
        }
    }

    #[test]
    fn a_command_fails_with_any_of_its_steps_or_variables() {
        assert!(run("true", b"").is_ok());
        assert!(run("false; true", b"").is_err() && run("true $NEVER_SET_HERE", b"").is_err());
    }
}
