//! The commands' side of the operators' API: find an intake that can answer, and ask it.

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
pub use http::Method;
use http::StatusCode;
use larkspur_intake::IntakeSettings;
use larkspur_intake::publishers::messages::{
    CHOSEN_TOKEN, Changed, FileQuery, IN_DOUBT, LOCAL_TOKEN_FILE, ListPage, ListQuery, Operations,
};
use larkspur_publishers::{Operation, PublishersFile};
use larkspur_service::servers::MAX_LISTED;
use larkspur_service::{files, random_u64};
use reqwest::blocking::{Client, ClientBuilder};
use reqwest::redirect::Policy;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::text::printable;

const PROBE_PATIENCE: Duration = Duration::from_secs(3);
/// Enough to take over a very large file first.
const REQUEST_PATIENCE: Duration = Duration::from_secs(60);
/// How long it goes on trying intakes that run but have no majority.
const RETRY_TIME: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

enum Bearer {
    Given(String),
    /// An intake writes a new one at each start, so it is read for each try.
    Local(PathBuf),
}

pub struct Intakes {
    /// Each with its base URL.
    endpoints: Vec<(String, Bearer, Client)>,
}

/// Intakes run, but none could do what was asked. A later try may succeed.
#[derive(Debug, thiserror::Error)]
#[error("no intake that can reach a majority has answered: see `larkspur status`{0}")]
pub struct Unanswered(String);

/// The intake takes no token that a publisher has drawn itself.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ChosenToken(String);

impl Intakes {
    pub fn at(client: ClientBuilder, urls: impl IntoIterator<Item = String>, token: &str) -> Result<Self> {
        let http = client.redirect(Policy::none()).build()?;
        let endpoint =
            |url: String| (url.trim_end_matches('/').to_owned(), Bearer::Given(token.into()), http.clone());
        Ok(Self { endpoints: urls.into_iter().map(endpoint).collect() })
    }

    /// Those with these settings that have run on this machine.
    pub fn local(settings: impl IntoIterator<Item = IntakeSettings>) -> Result<Self> {
        let endpoint = |IntakeSettings { listen, tls, data, .. }| {
            // The unspecified address, which a config may give, leads to this machine too.
            let url = format!("http{}://{listen}", if tls.is_some() { "s" } else { "" });
            let token = data.join(LOCAL_TOKEN_FILE);
            // The intake knows its machine by that address, and the kernel might send from another.
            let client = Self::local_client().local_address(listen.ip()).redirect(Policy::none());
            token.try_exists().unwrap_or(true).then(|| Ok((url, Bearer::Local(token), client.build()?)))
        };
        Ok(Self { endpoints: settings.into_iter().filter_map(endpoint).collect::<Result<_>>()? })
    }

    /// It checks no certificate. A local token is good only for the process that holds the port, so any other that
    /// answers there learns nothing. A minimal machine has no authorities to load, either.
    pub fn local_client() -> ClientBuilder {
        Client::builder().tls_certs_only([]).tls_danger_accept_invalid_certs(true).no_proxy()
    }

    pub fn is_empty(&self) -> bool {
        self.endpoints.is_empty()
    }

    /// The latest table with its version. Here and below, `None` means that no intake runs on this machine.
    pub fn read(&self) -> Result<Option<(u64, PublishersFile)>> {
        self.pull(false)
    }

    /// Likewise. `watched` says that it will be written over the file that these intakes watch.
    pub fn pull(&self, watched: bool) -> Result<Option<(u64, PublishersFile)>> {
        let Some(text) = self.text(&FileQuery { watched, ..FileQuery::default() })? else { return Ok(None) };
        let file = PublishersFile::parse(&text)?;
        Ok(Some((file.revision.context("the reply is cut short")?.version, file)))
    }

    pub fn text(&self, query: &FileQuery) -> Result<Option<Vec<u8>>> {
        self.send(Method::GET, &format!("/v1/table?{}", serde_urlencoded::to_string(query)?), Vec::new(), 0)
    }

    /// Saves a change on a majority, and then waits so long for it to be in force.
    pub fn change(&self, operations: Vec<Operation>, wait_s: u32) -> Result<Option<Changed>> {
        self.ask(Method::POST, "/v1/changes?", serde_json::to_vec(&Operations { operations })?, wait_s)
    }

    /// Likewise for a file. `force` is the version that it replaces whatever it was made from.
    pub fn push(&self, file: &PublishersFile, force: Option<u64>, wait_s: u32) -> Result<Option<Changed>> {
        let force = force.map(|version| format!("force={version}&")).unwrap_or_default();
        self.ask(Method::PUT, &format!("/v1/table?{force}"), file.to_text().into(), wait_s)
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<Option<T>> {
        parsed(self.send(
            Method::GET,
            &format!("{path}?{}", serde_urlencoded::to_string(query)?),
            Vec::new(),
            0,
        )?)
    }

    /// Reads pages until it has so many items, or all.
    pub fn list<T: DeserializeOwned>(
        &self,
        path: &str,
        publisher: Option<String>,
        most: usize,
    ) -> Result<Option<Vec<T>>> {
        let (mut items, mut query) = (Vec::new(), ListQuery { publisher, ..ListQuery::default() });
        loop {
            query.limit = Some(MAX_LISTED.min(most - items.len()));
            let Some(page) = self.get::<ListPage<T>>(path, &query)? else { return Ok(None) };
            items.extend(page.items);
            query.cursor = page.next;
            if query.cursor.is_none() || items.len() >= most {
                return Ok(Some(items));
            }
        }
    }

    /// `target` ends where another parameter can follow.
    pub fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        target: &str,
        body: Vec<u8>,
        wait_s: u32,
    ) -> Result<Option<T>> {
        parsed(self.send(method, &format!("{target}timeout_s={wait_s}"), body, wait_s)?)
    }

    /// Whether each answers at all, in the order of their answers. Nobody joins the threads, so that a frozen intake
    /// holds up nothing.
    fn probe_all(&self) -> mpsc::Receiver<(usize, reqwest::Result<()>)> {
        let (sender, probes) = mpsc::channel();
        for (index, (url, _, http)) in self.endpoints.iter().enumerate() {
            let (sender, probe) = (sender.clone(), http.get(format!("{url}/readyz")).timeout(PROBE_PATIENCE));
            thread::spawn(move || _ = sender.send((index, probe.send().map(drop))));
        }
        probes
    }

    fn send(&self, method: Method, target: &str, body: Vec<u8>, wait_s: u32) -> Result<Option<Vec<u8>>> {
        // A second more for each MiB.
        let patience = REQUEST_PATIENCE + Duration::from_secs(u64::from(wait_s) + (body.len() >> 20) as u64);
        let (key, mut first_failure, mut is_in_doubt) = (random_u64(), None, false);
        loop {
            let (mut causes, mut untrusted) = (String::new(), 0);
            for (index, probe) in self.probe_all() {
                let (url, bearer, http) = &self.endpoints[index];
                let token = match (probe, bearer) {
                    (Err(error), Bearer::Local(_)) if error.is_connect() && !error.is_timeout() => continue,
                    (Err(error), _) => {
                        let cause = root_cause(error);
                        // The TLS library's error is hidden inside I/O errors, which give no source.
                        untrusted += usize::from(cause.starts_with("invalid peer certificate"));
                        causes += &format!("\n  {url}: {cause}");
                        continue;
                    }
                    (_, Bearer::Given(token)) => token.clone(),
                    (_, Bearer::Local(path)) => {
                        files::read_text(path).context("run this as root or as the intake's user")?
                    }
                };
                let request = http.request(method.clone(), format!("{url}{target}")).timeout(patience);
                let reply =
                    request.bearer_auth(token).header("idempotency-key", key).body(body.clone()).send();
                let (cause, may_be_made) = match reply.and_then(|reply| Ok((reply.status(), reply.bytes()?)))
                {
                    Ok((StatusCode::OK, bytes)) => return Ok(Some(bytes.into())),
                    Ok((status, bytes)) => {
                        let said: Value = serde_json::from_slice(&bytes).unwrap_or_default();
                        match said["error"].as_str().map(printable) {
                            // It is saved, and the reply says what it waits for.
                            Some(_) if status == StatusCode::GATEWAY_TIMEOUT => {
                                return Ok(Some(bytes.into()));
                            }
                            Some(error) if said["code"] == CHOSEN_TOKEN => bail!(ChosenToken(error)),
                            Some(error) if status.is_client_error() => bail!(error),
                            Some(error) => (error, said["code"] == IN_DOUBT),
                            None => (format!("{status}, and the reply is not an intake's"), true),
                        }
                    }
                    Err(error) => (root_cause(error), true),
                };
                causes += &format!("\n  {url}: {cause}");
                is_in_doubt |= may_be_made && method != Method::GET;
            }
            if causes.is_empty() && !is_in_doubt {
                return Ok(None);
            }
            if untrusted == self.endpoints.len() && !is_in_doubt {
                bail!(
                    "the intake's certificate is not trusted: check its name and dates, or give its authority with --ca{causes}"
                );
            }
            if first_failure.get_or_insert_with(Instant::now).elapsed() > RETRY_TIME {
                bail!(Unanswered(if is_in_doubt {
                    format!(". The change may still take effect{causes}")
                } else {
                    causes
                }));
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }
}

fn parsed<T: DeserializeOwned>(reply: Option<Vec<u8>>) -> Result<Option<T>> {
    reply.map(|reply| serde_json::from_slice(&reply)).transpose().context("the reply is not an intake's")
}

fn root_cause(error: reqwest::Error) -> String {
    anyhow::Error::from(error).root_cause().to_string()
}
