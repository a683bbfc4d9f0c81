//! A client of the operators' API that retries as the manual says, and sends old requests again as a slow proxy might.

use std::time::{Duration, Instant};

use fastrand::Rng;
use reqwest::blocking::Client;
use serde_json::{Value, json};

use crate::common::{client, eventually};
use crate::machines::EDGE;

#[derive(Clone, Debug)]
pub struct Request {
    /// The method and the target.
    pub line: String,
    pub body: String,
    pub token: String,
    pub if_match: Option<String>,
    key: u64,
}

#[derive(Debug, Default)]
pub struct Reply {
    /// Zero if none came.
    pub status: u16,
    pub etag: Option<String>,
    pub text: String,
}

impl Reply {
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap_or_default()
    }

    pub fn field(&self, name: &str) -> String {
        self.json()[name].as_str().unwrap_or_else(|| panic!("no {name} in {self:?}")).into()
    }

    fn is_final(&self) -> bool {
        ![0, 202, 429, 503, 504].contains(&self.status)
    }
}

pub struct Operator {
    ips: [String; 4],
    token: String,
    pub random: Rng,
    until: Instant,
    client: Client,
    made: Vec<Request>,
}

impl Operator {
    pub fn new(ips: [String; 4], token: String, random: Rng, until: Instant) -> Self {
        Self { ips, token, random, until, client: client(), made: Vec::new() }
    }

    /// At least once, and then for as long as the faults last.
    pub fn take_rounds(&mut self, mut round: impl FnMut(&mut Self)) {
        round(self);
        while Instant::now() < self.until {
            std::thread::sleep(Duration::from_millis(self.random.u64(..400)));
            round(self);
        }
    }

    pub fn request(&mut self, line: &str, body: impl ToString) -> Request {
        let (token, key) = (self.token.clone(), self.random.u64(..));
        Request { line: line.into(), body: body.to_string(), token, if_match: None, key }
    }

    pub fn request_as(&mut self, token: &str, line: &str, body: impl ToString) -> Request {
        Request { token: token.into(), ..self.request(line, body) }
    }

    fn send_to(&mut self, intake: usize, request: &Request) -> Reply {
        let (method, target) = request.line.split_once(' ').unwrap();
        // Some senders hang up while the intake is still at work.
        let patience_ms =
            if target.contains("retire") { 20_000 } else { self.random.choice([5, 1000, 12_000]).unwrap() };
        let url = format!("http://{}:7402/v1/{target}", self.ips[intake]);
        let sent = self.client.request(method.parse().unwrap(), url).bearer_auth(&request.token);
        let sent = request.if_match.iter().fold(sent, |sent, etag| sent.header("if-match", etag));
        let sent = sent.header("idempotency-key", request.key).body(request.body.clone());
        let reply = sent.timeout(Duration::from_millis(patience_ms)).send().and_then(|reply| {
            let etag = reply.headers().get("etag").map(|etag| etag.to_str().unwrap().into());
            Ok(Reply { status: reply.status().as_u16(), etag, text: reply.text()? })
        });
        reply.unwrap_or_default()
    }

    /// Tries intakes at random until one gives a final answer, which must be one of these.
    #[track_caller]
    pub fn settle(&mut self, request: &Request, statuses: &[u16]) -> Reply {
        let mut reply = Reply::default();
        eventually(&request.line, || {
            let intake = self.random.usize(..EDGE);
            reply = self.send_to(intake, request);
            eprintln!("{} at {intake}: {} {:.300}", request.line, reply.status, reply.text.trim());
            reply.is_final()
        });
        assert!(statuses.contains(&reply.status), "{request:?} got {reply:?}");
        reply
    }

    #[track_caller]
    pub fn ask(&mut self, line: &str, body: impl ToString) -> Reply {
        let request = self.request(line, body);
        self.settle(&request, &[200])
    }

    /// Makes a change that may be [repeated](Self::repeat_one) at any later time.
    #[track_caller]
    pub fn change(&mut self, line: &str, body: impl ToString) -> Reply {
        let request = self.request(line, body);
        self.make(request)
    }

    #[track_caller]
    pub fn make(&mut self, request: Request) -> Reply {
        let reply = self.settle(&request, &[200]);
        self.made.push(request);
        reply
    }

    pub fn repeat_one(&mut self) {
        if let Some(request) = self.random.choice(&self.made).cloned() {
            self.settle(&request, &[200]);
        }
    }

    /// An intake may fail to answer, but none may answer otherwise.
    #[track_caller]
    pub fn assert_everywhere(&mut self, request: &Request, holds: impl Fn(&Reply) -> bool) {
        for intake in 0..EDGE {
            let reply = self.send_to(intake, request);
            assert!(!reply.is_final() || holds(&reply), "{request:?} got {reply:?} at {intake}");
        }
    }

    pub fn purge(&mut self, token: &str, query: &str, host: &str) -> Request {
        self.request_as(token, &format!("POST purges{query}"), json!({"urls": [format!("http://{host}/")]}))
    }

    pub fn read(&self, host: &str, path: &str) -> (u16, String) {
        let url = format!("http://{}:8080{path}", self.ips[EDGE]);
        let reply = self.client.get(url).header("host", host).send().unwrap();
        (reply.status().as_u16(), reply.text().unwrap())
    }

    /// Nothing listens there.
    pub fn spare_address(&self) -> String {
        format!("{}:7499", self.ips[EDGE])
    }

    pub fn readiness(&self) -> (u16, String) {
        self.read(&self.ips[EDGE], "/readyz")
    }
}
