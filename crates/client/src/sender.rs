//! Talks to intakes, moving on to the next when one fails. Sending a purge twice is harmless.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use larkspur_intake::{LineResult, MAX_BODY_BYTES, ReceiptBody, SavedBody};
use reqwest::StatusCode;
use reqwest::blocking::{Client, ClientBuilder, RequestBuilder};
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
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

/// A body this short passes any link in time, so its size is not why it failed.
const SHORT_BODY_BYTES: usize = 16 << 10;

pub struct ApiClient {
    client: Client,
    /// The first is the one that answered last.
    intakes: Vec<Url>,
    token: String,
    /// Whom an operator purges for.
    pub publisher: Option<String>,
    patience: Duration,
    waiting_until: Option<Instant>,
    /// How much text to put in one request. It falls when a long one does not get through in time, and rises when
    /// one does with time to spare.
    pub batch_bytes: usize,
    /// Whether purges have been saved since the last pause that an intake asked for.
    has_advanced: bool,
}

/// Tells the caller to send less at once.
#[derive(Debug, thiserror::Error)]
#[error("the request is too long for the link")]
struct TooLong;

type Parse<T> = fn(&[u8]) -> serde_json::Result<T>;

enum Attempt<T> {
    Answered(T),
    Slower(Duration, String),
    Elsewhere(anyhow::Error),
    /// The request broke off or ran out of time on its way.
    Unfinished(anyhow::Error),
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
            batch_bytes: MAX_BODY_BYTES,
            has_advanced: false,
        })
    }

    /// `None` if it must be sent again in parts of [`Self::batch_bytes`].
    pub fn save(&mut self, body: &Value) -> Result<Option<SavedBody>> {
        self.post("purges", "application/json", &body.to_string(), |reply| serde_json::from_slice(reply))
    }

    pub fn save_lines(&mut self, mut lines: &str) -> Result<Vec<LineResult>> {
        let parse: Parse<Vec<_>> = |reply| serde_json::Deserializer::from_slice(reply).into_iter().collect();
        let mut results = Vec::new();
        while !lines.is_empty() {
            let past_limit = lines.bytes().skip(self.batch_bytes).position(|byte| byte == b'\n');
            let (part, rest) =
                lines.split_at(past_limit.map_or(lines.len(), |more| self.batch_bytes + more + 1));
            if let Some(saved) = self.post("purges/lines", "application/x-ndjson", part, parse)? {
                results.extend(saved);
                lines = rest;
            }
        }
        Ok(results)
    }

    fn post<T>(&mut self, path: &str, media_type: &str, body: &str, parse: Parse<T>) -> Result<Option<T>> {
        let query = self.query()?;
        let request = |client: &Client, base: &str| {
            client
                .post(format!("{base}/v1/{path}?{query}"))
                .header(CONTENT_TYPE, media_type)
                .body(body.to_owned())
        };
        let began = Instant::now();
        let saved = match self.ask_for(body.len(), request, parse) {
            Err(error) if error.is::<TooLong>() => return Ok(None),
            outcome => outcome?,
        };
        self.has_advanced = true;
        // An intake that dies breaks off a request too, on a link that is sound.
        if body.len() > self.batch_bytes / 2 && began.elapsed() < REPLY_TIMEOUT / 4 {
            self.batch_bytes = (2 * body.len()).min(MAX_BODY_BYTES);
        }
        Ok(Some(saved))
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
        self.ask_for(0, request, |reply| serde_json::from_slice(reply))
    }

    /// Tries every intake at least once, however short the patience. `bytes` is the length of a body that could be split.
    fn ask_for<T>(
        &mut self,
        bytes: usize,
        request: impl Fn(&Client, &str) -> RequestBuilder,
        parse: Parse<T>,
    ) -> Result<T> {
        let mut deadline = Instant::now() + self.patience;
        let mut failures = Vec::new();
        loop {
            let base = self.intakes[0].as_str().trim_end_matches('/');
            match attempt(request(&self.client, base).bearer_auth(&self.token), parse)? {
                Attempt::Answered(answer) => return Ok(answer),
                // The wait that earlier batches have earned is no failure of this one.
                Attempt::Slower(pause, _) if bytes > 0 && std::mem::take(&mut self.has_advanced) => {
                    deadline += pause;
                    sleep(pause);
                }
                Attempt::Slower(pause, _) if Instant::now() + pause <= deadline => sleep(pause),
                Attempt::Slower(pause, cause) => {
                    bail!("{cause}; try again in {} s", pause.as_secs())
                }
                Attempt::Unfinished(_) if bytes.min(self.batch_bytes) > SHORT_BODY_BYTES => {
                    self.batch_bytes = bytes.min(self.batch_bytes) / 4;
                    self.intakes.rotate_left(1);
                    bail!(TooLong);
                }
                Attempt::Elsewhere(error) | Attempt::Unfinished(error) => {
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
        Err(error) => {
            let outcome = if error.is_connect() { Attempt::Elsewhere } else { Attempt::Unfinished };
            return Ok(outcome(anyhow!("{}", anyhow::Error::from(error).root_cause())));
        }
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
        Some(message) if status == StatusCode::REQUEST_TIMEOUT => {
            Ok(Attempt::Unfinished(anyhow!("{message}")))
        }
        Some(message) if status.is_client_error() => bail!("{message} ({status})"),
        Some(message) => Ok(Attempt::Elsewhere(anyhow!("{message}"))),
        None => Ok(Attempt::Elsewhere(anyhow!("{status}, and the reply is not an intake's"))),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn batches_grow_again_after_a_request_has_broken_off() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        let (note, lengths) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for (number, stream) in listener.incoming().enumerate() {
                let mut reader = BufReader::new(stream.unwrap());
                let head = (&mut reader).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
                let length: usize = head
                    .filter_map(|line| line.strip_prefix("content-length: ")?.parse::<usize>().ok())
                    .sum();
                reader.read_exact(&mut vec![0; length]).unwrap();
                note.send(length).unwrap();
                if number > 0 {
                    let reply = b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
                    reader.get_mut().write_all(reply).unwrap();
                }
            }
        });
        let builder = Client::builder().tls_certs_only([]).no_proxy();
        let mut client = ApiClient::new(builder, vec![url], "token", Duration::ZERO).unwrap();
        let lines = "{}\n".repeat(40_000);
        for _ in 0..5 {
            client.save_lines(&lines).unwrap();
        }
        let lengths = Vec::from_iter(lengths.try_iter());
        assert!(lengths[1] < lines.len() / 3 && lengths.last() == Some(&lines.len()), "{lengths:?}");
    }
}
