//! Talks to intakes, moving on to the next when one fails. Sending a purge twice is harmless.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use larkspur_intake::{LineResult, ReceiptBody, SavedBody};
use reqwest::StatusCode;
use reqwest::blocking::{Client, ClientBuilder, RequestBuilder};
use reqwest::header::RETRY_AFTER;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use url::Url;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// An intake answers within about three seconds of having a request.
const REPLY_TIMEOUT: Duration = Duration::from_secs(8);
/// A question may wait for its turn, and then for edges and intakes that do not answer.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(30);
/// Waits are short, so that an intake which is itself cut off is soon passed over.
const WAIT_S: u64 = 3;
const ROUND_PAUSE: Duration = Duration::from_millis(500);

pub struct ApiClient {
    client: Client,
    /// The first is the one that answered last.
    intakes: Vec<Url>,
    token: String,
    /// Whom an operator purges for.
    pub publisher: Option<String>,
    patience: Duration,
    waiting_until: Option<Instant>,
}

type Parse<T> = fn(&[u8]) -> serde_json::Result<T>;

enum Attempt<T> {
    Answered(T),
    Slower(Duration, String),
    Elsewhere(anyhow::Error),
}

impl ApiClient {
    pub fn new(client: ClientBuilder, intakes: Vec<Url>, token: &str, patience: Duration) -> Result<Self> {
        // A redirect would turn the POST into a GET.
        let client = client
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(REPLY_TIMEOUT)
            .redirect(reqwest::redirect::Policy::none());
        Ok(Self {
            client: client.build()?,
            intakes,
            token: token.into(),
            publisher: None,
            patience,
            waiting_until: None,
        })
    }

    pub fn save(&mut self, body: &Value) -> Result<SavedBody> {
        let query = self.query()?;
        self.ask(|client, base| client.post(format!("{base}/v1/purges?{query}")).json(body))
    }

    pub fn save_lines(&mut self, lines: &str) -> Result<Vec<LineResult>> {
        let query = self.query()?;
        self.ask_for(
            |client, base| client.post(format!("{base}/v1/purges/lines?{query}")).body(lines.to_owned()),
            |reply| serde_json::Deserializer::from_slice(reply).into_iter().collect(),
        )
    }

    fn query(&self) -> Result<String> {
        Ok(serde_urlencoded::to_string([("publisher", &self.publisher)])?)
    }

    pub fn get<T: DeserializeOwned>(&mut self, path: &str, parameters: &impl Serialize) -> Result<T> {
        let query = serde_urlencoded::to_string(parameters)?;
        self.ask(|client, base| client.get(format!("{base}{path}?{query}")).timeout(QUESTION_TIMEOUT))
    }

    /// `until` is a value of the API's `wait`. All waits share one deadline. After it, this returns what is known.
    pub fn wait(&mut self, id: &str, until: &str) -> Result<ReceiptBody> {
        let deadline = *self.waiting_until.get_or_insert_with(|| Instant::now() + self.patience);
        loop {
            let (began, query) = (Instant::now(), self.query()?);
            let seconds = (deadline - began).as_secs().min(WAIT_S);
            let progress: ReceiptBody = self.ask(|client, base| {
                client.get(format!("{base}/v1/purges/{id}?wait={until}&timeout_s={seconds}&{query}"))
            })?;
            if progress.done || progress.connected && until == "connected" || Instant::now() >= deadline {
                return Ok(progress);
            }
            self.intakes.rotate_left(1);
            sleep(ROUND_PAUSE.saturating_sub(began.elapsed()));
        }
    }

    fn ask<T: DeserializeOwned>(&mut self, request: impl Fn(&Client, &str) -> RequestBuilder) -> Result<T> {
        self.ask_for(request, |reply| serde_json::from_slice(reply))
    }

    /// Tries every intake at least once, however short the patience.
    fn ask_for<T>(
        &mut self,
        request: impl Fn(&Client, &str) -> RequestBuilder,
        parse: Parse<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + self.patience;
        let mut failures = Vec::new();
        loop {
            let base = self.intakes[0].as_str().trim_end_matches('/');
            match attempt(request(&self.client, base).bearer_auth(&self.token), parse)? {
                Attempt::Answered(answer) => return Ok(answer),
                Attempt::Slower(pause, _) if Instant::now() + pause <= deadline => sleep(pause),
                Attempt::Slower(pause, cause) => {
                    bail!("{cause}; try again in {} s", pause.as_secs())
                }
                Attempt::Elsewhere(error) => {
                    failures.push(format!("\n  {base}: {error}"));
                    self.intakes.rotate_left(1);
                }
            }
            if failures.len() == self.intakes.len() {
                if Instant::now() + ROUND_PAUSE > deadline {
                    bail!("no intake took the request:{}", failures.concat());
                }
                failures.clear();
                sleep(ROUND_PAUSE);
            }
        }
    }
}

/// Fails outright only on a refusal that every intake would give.
fn attempt<T>(request: RequestBuilder, parse: Parse<T>) -> Result<Attempt<T>> {
    let reply = match request.send() {
        Ok(reply) => reply,
        Err(error) => return Ok(Attempt::Elsewhere(anyhow!("{}", anyhow::Error::from(error).root_cause()))),
    };
    let status = reply.status();
    if status.is_success() {
        return Ok(reply
            .bytes()
            .ok()
            .and_then(|bytes| parse(&bytes).ok())
            .map_or_else(|| Attempt::Elsewhere(anyhow!("the reply is not an intake's")), Attempt::Answered));
    }
    let seconds = reply.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
    let body: Value = reply.json().unwrap_or_default();
    match body["error"].as_str() {
        message if status == StatusCode::TOO_MANY_REQUESTS => Ok(Attempt::Slower(
            Duration::from_secs(seconds.unwrap_or(1).max(1).into()),
            message.unwrap_or("this publisher is over its rate limit").into(),
        )),
        Some(message) if status.is_client_error() && status != StatusCode::REQUEST_TIMEOUT => {
            bail!("{message} ({status})")
        }
        Some(message) => Ok(Attempt::Elsewhere(anyhow!("{message}"))),
        None => Ok(Attempt::Elsewhere(anyhow!("{status}, and the reply is not an intake's"))),
    }
}
