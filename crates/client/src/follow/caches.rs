//! Passes the feed on to caches that know nothing of Larkspur: URLs as `PURGE` requests, and the rest to a command.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::{Command, Stdio};
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use reqwest::blocking::{Client, ClientBuilder};
use reqwest::header::HOST;
use serde::Deserialize;
use url::Url;

/// To each cache.
const CONNECTIONS: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(5);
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
    client: Client,
    caches: Vec<Url>,
    /// The lines that `PURGE` requests have not dealt with in full.
    unmet: Vec<u8>,
}

impl StockCaches {
    pub fn new(caches: &[Url], client: ClientBuilder) -> Result<Self> {
        let client =
            client.no_proxy().timeout(TIMEOUT).redirect(reqwest::redirect::Policy::none()).build()?;
        Ok(Self { client, caches: caches.into(), unmet: Vec::new() })
    }

    /// Returns once every cache has answered for every URL, however long that takes.
    pub fn purge(&mut self, lines: &[u8]) -> Result<()> {
        let (mut urls, mut unmet) = (Vec::new(), BTreeSet::new());
        for line in lines.split_inclusive(|&byte| byte == b'\n') {
            let read: ReadLine = serde_json::from_slice(line)?;
            let has_wider = [&read.tags, &read.prefixes, &read.hosts].iter().any(|keys| !keys.is_empty());
            if has_wider || read.all || read.flush || read.urls.iter().any(|url| url.ends_with('*')) {
                unmet.insert(line);
            }
            urls.extend(read.urls.into_iter().filter(|url| !url.ends_with('*')).map(|url| (url, line)));
        }
        let (this, shares) = (&*self, urls.chunks(urls.len().div_ceil(CONNECTIONS).max(1)));
        scope(|threads| {
            let jobs = this.caches.iter().flat_map(|cache| shares.clone().map(move |share| (cache, share)));
            let senders = Vec::from_iter(jobs.map(|(cache, share)| {
                threads.spawn(move || Vec::from_iter(share.iter().filter(|(url, _)| !this.send(cache, url))))
            }));
            let refused =
                senders.into_iter().flat_map(|sender| sender.join().expect("a sender does not panic"));
            unmet.extend(refused.map(|&(_, line)| line));
        });
        unmet.into_iter().for_each(|line| self.unmet.extend_from_slice(line));
        Ok(())
    }

    /// Returns false if this URL cannot be sent as it is, which must not hold up the others for good.
    fn send(&self, cache: &Url, url: &str) -> bool {
        let rest = url.trim_start_matches("https://");
        let (host, target) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        let address = format!("{}{target}", cache.as_str().trim_end_matches('/'));
        // The client escapes signs such as `'` and `^`, which readers may have sent bare.
        let is_as_written = !target.bytes().all(|byte| byte.is_ascii_graphic())
            || Url::parse(&address).is_ok_and(|sent| sent.as_str().ends_with(target));
        let method = Method::from_bytes(b"PURGE").expect("it is a token");
        loop {
            let reply = self.client.request(method.clone(), &address).header(HOST, host).send();
            // The body is read so that the connection can be used again.
            let error = match reply.map(|reply| (reply.status().as_u16(), reply.bytes())) {
                // Squid and nginx's purge module answer 404 or 412 if they have no copy.
                Ok((200..300 | 404 | 412, _)) => return is_as_written,
                Ok((400 | 414 | 431, _)) => return false,
                Err(error) if error.is_builder() => return false,
                Ok((status, _)) => format!("it answered {status}"),
                Err(error) => format!("{:#}", anyhow::Error::from(error.without_url())),
            };
            tracing::warn!(%cache, error, "cannot purge the cache, and will try again");
            sleep(RETRY_PAUSE);
        }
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

fn run(command: &str, input: &[u8]) -> Result<()> {
    let mut child = Command::new("sh").args(["-c", command]).stdin(Stdio::piped()).spawn()?;
    // A command that empties the whole cache need not read its input.
    _ = child.stdin.take().expect("it is piped").write_all(input);
    let status = child.wait()?;
    anyhow::ensure!(status.success(), "{status}");
    Ok(())
}
