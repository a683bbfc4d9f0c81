use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use larkspur_harness::{Manifest, Testbed};
use reqwest::blocking::{Client, RequestBuilder, Response};
use serde_json::{Value, json};

use crate::common::{LARKSPUR, client};

/// A cluster whose origin gives every page the same version. A reader's `X-Reply-NAME` headers come back
/// from the origin as `NAME`, so a test can choose a page's tags.
pub struct Site {
    pub testbed: Testbed,
    pub manifest: Manifest,
    pub client: Client,
    version: Arc<AtomicU32>,
}

#[derive(Clone, Debug)]
pub struct Page {
    pub host: &'static str,
    pub path: String,
    pub headers: Vec<(&'static str, String)>,
}

pub fn page(path: &str) -> Page {
    Page { host: "p0.example", path: path.into(), headers: Vec::new() }
}

impl Page {
    pub fn on(self, host: &'static str) -> Self {
        Self { host, ..self }
    }

    pub fn with(mut self, name: &'static str, value: &str) -> Self {
        self.headers.push((name, value.into()));
        self
    }
}

impl Site {
    pub fn start() -> Self {
        Self::with_servers("6")
    }

    pub fn with_servers(servers: &str) -> Self {
        let (origin, version) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicU32>::default());
        let (url, served) = (format!("http://{}", origin.local_addr().unwrap()), Arc::clone(&version));
        std::thread::spawn(move || origin.incoming().flatten().for_each(|stream| answer(&stream, &served)));
        let options = ["--servers", servers, "--intakes", "london,frankfurt,chicago", "--origin", &url];
        let testbed = Testbed::start(LARKSPUR, &options).unwrap();
        Self { manifest: testbed.manifest().unwrap(), testbed, client: client(), version }
    }

    pub fn intake(&self, index: usize) -> &str {
        &self.manifest.intakes().nth(index).unwrap().http
    }

    pub fn token(&self) -> &str {
        &self.manifest.publishers[0].token
    }

    /// Runs `larkspur publisher set`, which waits until the change is in force.
    #[track_caller]
    pub fn set(&self, arguments: &str) {
        let file = self.testbed.dir().join("nodes/publishers.jsonl");
        let mut command = std::process::Command::new(LARKSPUR);
        command.args(["publisher", "set", "--wait", "--file"]).arg(file).args(arguments.split(' '));
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    pub fn send(&self, request: RequestBuilder) -> (u16, Value) {
        let reply = request.bearer_auth(self.token()).send().unwrap();
        (reply.status().as_u16(), reply.json().unwrap())
    }

    pub fn post(&self, query: &str, body: &Value) -> (u16, Value) {
        self.send(self.client.post(format!("{}/v1/purges?{query}", self.intake(0))).json(body))
    }

    pub fn get(&self, edge: &str, page: &Page) -> Response {
        let request = self.client.get(format!("{edge}{}", page.path)).header("host", page.host);
        let request = page
            .headers
            .iter()
            .fold(request, |request, (name, value)| request.header(*name, value.as_bytes()));
        request.send().unwrap()
    }

    /// The versions that the edges serve, without repeats.
    pub fn read(&self, page: &Page) -> Vec<u32> {
        let read = |edge: &str| self.get(edge, page).text().unwrap().parse().unwrap();
        let mut versions: Vec<_> = self.manifest.edges().map(|edge| read(&edge.http)).collect();
        versions.dedup();
        versions
    }

    /// Caches the pages and changes them. As soon as `purge` returns, exactly `purged` must be new.
    #[track_caller]
    pub fn check(&self, purged: &[Page], kept: &[Page], purge: impl FnOnce()) {
        let before: Vec<_> = purged.iter().chain(kept).map(|page| self.read(page)).collect();
        let new = self.version.fetch_add(1, Ordering::SeqCst) + 1;
        for (page, before) in purged.iter().zip(&before) {
            assert_eq!(&self.read(page), before, "{page:?} was not cached");
        }
        purge();
        for page in purged {
            assert_eq!(self.read(page), [new], "{page:?} was not purged");
        }
        for (page, before) in kept.iter().zip(&before[purged.len()..]) {
            assert_eq!(&self.read(page), before, "{page:?} was purged");
        }
    }

    #[track_caller]
    pub fn check_purge(&self, body: Value, purged: &[Page], kept: &[Page]) {
        self.check(purged, kept, || {
            let (status, receipt) = self.post("wait=applied", &body);
            assert_eq!((status, &receipt["done"]), (200, &json!(true)), "{receipt}");
        });
    }
}

fn answer(mut stream: &TcpStream, version: &AtomicU32) {
    let lines = BufReader::new(stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let chosen = lines.filter(|line| line.to_lowercase().starts_with("x-reply-"));
    let headers: String = chosen.map(|line| format!("{}\r\n", &line["x-reply-".len()..])).collect();
    let body = version.load(Ordering::SeqCst).to_string();
    let reply = format!(
        "HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nConnection: close\r\n{headers}Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    _ = stream.write_all(reply.as_bytes());
}
