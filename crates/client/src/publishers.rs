//! The commands' side of the admin port: find an intake that can save a change, and follow the change.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use http::StatusCode;
use http::header::AUTHORIZATION;
pub use larkspur_intake::publishers::messages::{Action, FileState, Saved};
use larkspur_intake::publishers::messages::{
    CHALLENGE_PATH, CHANGE_PATH, Challenge, ChangeRequest, READ_PATH, Standing,
};
use larkspur_protocol::IntakeStatus;
use larkspur_publishers::PublishersFile;
use larkspur_runtime::Report;
use larkspur_service::{Secrets, Status, random_u64, sign};
use reqwest::blocking::Client;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::text::printable;

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// Enough to take over a very large file first.
const REQUEST_PATIENCE: Duration = Duration::from_secs(60);
/// How long it goes on trying intakes that run but have no majority.
const RETRY_TIME: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone)]
pub struct Endpoint {
    /// Such as `http://127.0.0.1:7401`.
    pub admin: String,
    pub secrets: Secrets,
}

pub struct Intakes {
    endpoints: Vec<Endpoint>,
    http: Client,
}

/// How far a version has spread.
pub struct Outcome {
    pub is_everywhere: bool,
    /// The last that any intake reported.
    pub status: Option<IntakeStatus>,
}

enum Probe {
    Answered(Challenge),
    /// Nothing listens, or a release that has no table.
    Absent,
    Silent,
}

impl Intakes {
    pub fn new(endpoints: Vec<Endpoint>) -> Result<Self> {
        // Admin ports have no TLS, and a minimal machine has no authorities to load.
        Ok(Self { endpoints, http: Client::builder().tls_certs_only([]).no_proxy().build()? })
    }

    /// The latest table with its version, or `None` if no network is running.
    pub fn read(&self) -> Result<Option<(u64, PublishersFile)>> {
        self.pull(false)
    }

    /// Likewise. `is_watched` says that it will be written over the file that these intakes watch.
    pub fn pull(&self, is_watched: bool) -> Result<Option<(u64, PublishersFile)>> {
        let Some(text) = self.send(READ_PATH, serde_json::to_vec(&is_watched)?)? else { return Ok(None) };
        let file = PublishersFile::parse(&text)?;
        Ok(Some((file.revision.context("the reply is cut short")?.version, file)))
    }

    /// Saves a change on a majority. `None` means that no network is running, and nothing was sent.
    pub fn change(&self, action: Action, file: Option<FileState>) -> Result<Option<Saved>> {
        let body = serde_json::to_vec(&ChangeRequest { request: random_u64(), action, file })?;
        Ok(self.send(CHANGE_PATH, body)?.map(|reply| serde_json::from_slice(&reply)).transpose()?)
    }

    /// Puts a question to the first intake that answers, with or without a majority.
    pub fn ask<T: DeserializeOwned>(&self, path: &str, question: &impl Serialize) -> Result<Option<T>> {
        let body = serde_json::to_vec(question)?;
        for (index, probe) in self.probe_all() {
            if let Probe::Answered(Challenge { challenge, .. }) = probe
                && let Some(reply) = self.post(&self.endpoints[index], path, &challenge, &body)?
            {
                return Ok(Some(serde_json::from_slice(&reply)?));
            }
        }
        Ok(None)
    }

    /// Waits until no node can serve a copy or take a token without `version`.
    pub fn await_version(&self, version: u64, patience: Duration) -> Outcome {
        self.await_status(patience, |status| status.table_done >= version)
    }

    /// Also waits for each edge that is out of touch, and would go on asking a former origin.
    pub fn await_saved(&self, saved: &Saved, patience: Duration) -> Outcome {
        let is_everywhere = |status: &IntakeStatus| {
            status.table_done >= saved.version && status.routes_done >= saved.rerouted_at
        };
        self.await_status(patience, is_everywhere)
    }

    fn await_status(&self, patience: Duration, is_everywhere: impl Fn(&IntakeStatus) -> bool) -> Outcome {
        let deadline = Instant::now() + patience;
        let (sender, reports) = mpsc::channel();
        self.for_each_endpoint(move |http, _, admin| {
            while sender.send(intake_status(&http, &admin)).is_ok() {
                thread::sleep(STATUS_INTERVAL);
            }
        });
        let mut status = None;
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            status = reports.recv_timeout(left).ok().flatten().or(status);
            if status.as_ref().is_some_and(&is_everywhere) {
                return Outcome { is_everywhere: true, status };
            }
        }
        Outcome { is_everywhere: false, status }
    }

    /// Each in a thread that nobody joins, so that a frozen intake holds up nothing.
    fn for_each_endpoint(&self, work: impl Fn(Client, usize, String) + Clone + Send + 'static) {
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            let (work, http, admin) = (work.clone(), self.http.clone(), endpoint.admin.clone());
            thread::spawn(move || work(http, index, admin));
        }
    }

    fn probe_all(&self) -> mpsc::Receiver<(usize, Probe)> {
        let (sender, probes) = mpsc::channel();
        self.for_each_endpoint(move |http, index, admin| _ = sender.send((index, probe(&http, &admin))));
        probes
    }

    fn send(&self, path: &str, body: Vec<u8>) -> Result<Option<Vec<u8>>> {
        let (began, mut was_sent) = (Instant::now(), false);
        loop {
            let mut is_running = was_sent;
            for (index, probe) in self.probe_all() {
                match probe {
                    Probe::Answered(Challenge { challenge, standing: Standing::Ready }) => {
                        (was_sent, is_running) = (true, true);
                        if let Some(reply) = self.post(&self.endpoints[index], path, &challenge, &body)? {
                            return Ok(Some(reply));
                        }
                    }
                    Probe::Answered(_) | Probe::Silent => is_running = true,
                    Probe::Absent => {}
                }
            }
            if !is_running {
                return Ok(None);
            }
            if began.elapsed() > RETRY_TIME {
                let doubt =
                    if was_sent && path == CHANGE_PATH { ". The change may still take effect" } else { "" };
                bail!("no intake here can reach a majority of intakes: see `larkspur status`{doubt}");
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }

    /// `None` if another try may succeed.
    fn post(&self, endpoint: &Endpoint, path: &str, challenge: &str, body: &[u8]) -> Result<Option<Vec<u8>>> {
        let request = (self.http.post(format!("{}{path}", endpoint.admin)))
            .header(AUTHORIZATION, sign(&endpoint.secrets, challenge, path, body))
            .timeout(REQUEST_PATIENCE);
        let reply =
            request.body(body.to_owned()).send().and_then(|reply| Ok((reply.status(), reply.bytes()?)));
        match reply {
            Ok((StatusCode::OK, bytes)) => Ok(Some(bytes.into())),
            Ok((StatusCode::SERVICE_UNAVAILABLE, _)) | Err(_) => Ok(None),
            Ok((StatusCode::CONFLICT, reason)) => Err(anyhow!("{}", String::from_utf8_lossy(&reason))),
            Ok((status, reason)) => {
                let mismatch =
                    (status == StatusCode::UNAUTHORIZED).then(|| other_release(&self.http, &endpoint.admin));
                let reason = mismatch.flatten().unwrap_or_else(|| String::from_utf8_lossy(&reason).into());
                Err(anyhow!("{}: {reason}", endpoint.admin))
            }
        }
    }
}

fn probe(http: &Client, admin: &str) -> Probe {
    match http.get(format!("{admin}{CHALLENGE_PATH}")).timeout(PROBE_PATIENCE).send() {
        Ok(reply) if reply.status() == StatusCode::NOT_FOUND => Probe::Absent,
        Ok(reply) => reply.json().map_or(Probe::Silent, Probe::Answered),
        Err(error) if error.is_connect() && !error.is_timeout() => Probe::Absent,
        Err(_) => Probe::Silent,
    }
}

/// Releases may sign in different ways, and an intake cannot tell that from a wrong key.
fn other_release(http: &Client, admin: &str) -> Option<String> {
    let status: serde_json::Value =
        http.get(format!("{admin}/status")).timeout(PROBE_PATIENCE).send().ok()?.json().ok()?;
    let theirs = printable(status["version"].as_str().filter(|&theirs| theirs != RELEASE)?);
    Some(format!(
        "the intake refused the signature. It is of release {theirs}, and this command of {RELEASE}: use a command \
         of its release, or upgrade it. If that does not help, check the secrets"
    ))
}

fn intake_status(http: &Client, admin: &str) -> Option<IntakeStatus> {
    let status: Status =
        http.get(format!("{admin}/status")).timeout(PROBE_PATIENCE).send().ok()?.json().ok()?;
    if let Report::Intake(intake) = status.report { Some(intake) } else { None }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    /// What a command says of an intake of this release that refuses its signature.
    fn refusal(release: &'static str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let admin = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            let status = format!(r#"{{"version": "{release}"}}"#);
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head: String = lines.take_while(|line| !line.is_empty()).collect();
                let (code, body) = match head.split(' ').nth(1) {
                    Some(CHALLENGE_PATH) => (200, r#"{"challenge": "1", "standing": "ready"}"#),
                    Some("/status") => (200, &*status),
                    _ => (401, "wrong secrets"),
                };
                _ = write!(stream, "HTTP/1.1 {code} X\r\nConnection: close\r\n\r\n{body}");
            }
        });
        let intakes = Intakes::new(vec![Endpoint { admin, secrets: Secrets::generate() }]).unwrap();
        intakes.read().err().unwrap().to_string()
    }

    #[test]
    fn a_refused_signature_is_put_down_to_the_release_if_that_differs() {
        assert!(refusal("0.3.0").contains("of release 0.3.0"));
        assert!(refusal(RELEASE).ends_with("wrong secrets"));
    }
}
