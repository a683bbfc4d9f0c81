use std::io::{BufRead, BufReader, Lines};
use std::time::{Duration, Instant};

use larkspur_harness::{Manifest, Testbed};
use reqwest::blocking::Response;
use serde_json::Value;

use crate::common::{LARKSPUR, client, eventually};

pub const THREE: [&str; 3] = ["london", "paris", "washington"];

pub struct Network {
    pub testbed: Testbed,
    pub cluster: Manifest,
}

pub struct Feed(Lines<BufReader<Response>>);

impl Network {
    pub fn start(intakes: &[&str]) -> Self {
        let testbed = Testbed::start(LARKSPUR, &["--servers", "1", "--intakes", &intakes.join(",")]).unwrap();
        Self { cluster: testbed.manifest().unwrap(), testbed }
    }

    pub fn url(&self, city: &str) -> &str {
        &self.cluster.intakes().find(|intake| intake.city == city).unwrap().http
    }

    pub fn token(&self, publisher: usize) -> &str {
        &self.cluster.publishers[publisher].token
    }

    pub fn operator(&self) -> &str {
        &self.cluster.operator_token
    }

    /// Sends it until it succeeds, and returns the reply.
    pub fn post(&self, city: &str, path: &str, token: &str, body: &Value) -> Value {
        let mut answer = None;
        eventually(&format!("{path} succeeds"), || {
            let reply =
                client().post(format!("{}{path}", self.url(city))).bearer_auth(token).json(body).send();
            let reply = reply.ok().inspect(|it| assert!(!it.status().is_client_error(), "{it:?}"));
            answer = reply.filter(|it| it.status().is_success()).and_then(|it| it.json().ok());
            answer.is_some()
        });
        answer.unwrap()
    }

    /// Returns its ID.
    pub fn purge(&self, city: &str, publisher: usize, body: Value) -> Value {
        self.post(city, "/v1/purges", self.token(publisher), &body)["id"].take()
    }

    /// The first answer that is not 503.
    pub fn ask(&self, city: &str, token: &str, query: &str) -> Response {
        let mut answer = None;
        eventually("the intake answers", || {
            let reply = client().get(format!("{}/v1/feed?{query}", self.url(city))).bearer_auth(token).send();
            answer = reply.ok().filter(|reply| reply.status() != 503);
            answer.is_some()
        });
        answer.unwrap()
    }

    /// Follows from now, and returns the cursor of that.
    pub fn cursor(&self, city: &str) -> String {
        let mut first = None;
        eventually("a heartbeat comes", || {
            first = self.feed(city, self.operator(), "").next();
            first.is_some()
        });
        first.unwrap()["cursor"].as_str().unwrap().into()
    }

    pub fn feed(&self, city: &str, token: &str, query: &str) -> Feed {
        let reply = self.ask(city, token, query);
        assert_eq!(reply.status(), 200);
        Feed(BufReader::new(reply).lines())
    }

    /// All but the heartbeats after the cursor, until one says that the feed is complete as of this call.
    pub fn lines_after(&self, city: &str, token: &str, cursor: &str) -> Vec<Value> {
        let began = Instant::now();
        loop {
            let mut lines = Vec::new();
            for line in self.feed(city, token, &format!("after={cursor}")) {
                assert!(began.elapsed() < Duration::from_secs(90), "the feed is never complete: {line}");
                match line["complete_until_ms"].as_i64() {
                    Some(1..) => return lines,
                    _ => lines.extend((line["heartbeat"] != true).then_some(line)),
                }
            }
        }
    }

    pub fn strike(&self, mut fault: Value) {
        if fault["fault"] != "partition" {
            fault["role"] = "intake".into();
        }
        self.testbed.fault(&fault.to_string()).unwrap();
    }
}

impl Iterator for Feed {
    type Item = Value;

    fn next(&mut self) -> Option<Value> {
        Some(serde_json::from_str(&self.0.next()?.ok()?).unwrap())
    }
}

pub fn field<'a>(lines: &'a [Value], name: &str) -> Vec<&'a Value> {
    lines.iter().map(|line| &line[name]).collect()
}
