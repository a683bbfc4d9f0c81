use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::thread;

use larkspur_harness::{Manifest, Testbed};
use parking_lot::Mutex;
use reqwest::blocking::{Client, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::common::{LARKSPUR, client, eventually};

const CITIES: &str = "city,continent,lat,lon,servers,intake\nlondon,eu,51.5,0,1,1\nparis,eu,48.9,2.4,1,0\n";

/// It serves `/BYTES/NAME`, tagged `NAME-VERSION`. The body repeats the path, the version and the reader's language.
#[derive(Default)]
pub struct Origin {
    pub versions: HashMap<String, u32>,
    /// In place of a day's lifetime.
    pub cache_control: HashMap<String, &'static str>,
    pub requests: usize,
    /// How many of those had a validator.
    pub conditional_requests: usize,
}

fn body(path: &str, version: u32, language: &str) -> Vec<u8> {
    let bytes = path.split('/').nth(1).unwrap().parse().unwrap();
    format!("{path} {version} {language}\n").bytes().cycle().take(bytes).collect()
}

fn answer(mut stream: &TcpStream, origin: &Mutex<Origin>) -> Option<()> {
    let head: Vec<_> =
        BufReader::new(stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
    let path = head.first()?.split(' ').nth(1)?;
    let language = head.iter().find_map(|line| line.strip_prefix("accept-language: ")).unwrap_or_default();
    let mut origin = origin.lock();
    origin.requests += 1;
    origin.conditional_requests += usize::from(head.iter().any(|line| line.starts_with("if-none-match")));
    let version = origin.versions.get(path).copied().unwrap_or(1);
    let control = origin.cache_control.get(path).copied().unwrap_or("max-age=86400");
    drop(origin);
    let (name, body) = (path.rsplit('/').next()?, body(path, version, language));
    let head = format!(
        "HTTP/1.1 200 OK\r\nCache-Control: {control}\r\nETag: \"{version}\"\r\nVary: Accept-Language\r\n\
        Surrogate-Key: {name}-{version}\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(&[head.as_bytes(), &body].concat()).ok()
}

/// An intake, a child with no disk, and its shield, which the test starts and stops itself.
pub struct Rig {
    pub origin: Arc<Mutex<Origin>>,
    /// A shell command that ends by running its arguments.
    pub launcher: String,
    process: Option<Child>,
    client: Client,
    manifest: Manifest,
    pub testbed: Testbed,
}

impl Rig {
    pub fn new(disk_mib: u32) -> Self {
        Self::with_options(disk_mib, &[])
    }

    /// The options are for `larkspur up`.
    pub fn with_options(disk_mib: u32, options: &[&str]) -> Self {
        let (listener, origin) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
        let (url, served) = (format!("http://{}", listener.local_addr().unwrap()), Arc::clone(&origin));
        thread::spawn(move || {
            for (stream, origin) in listener.incoming().flatten().zip(std::iter::repeat(served)) {
                thread::spawn(move || while answer(&stream, &origin).is_some() {});
            }
        });
        let world = tempfile::tempdir().unwrap();
        fs::write(world.path().join("cities.csv"), CITIES).unwrap();
        let args = ["--world", world.path().to_str().unwrap(), "--shield", "london", "--origin", &url];
        let testbed = Testbed::start(LARKSPUR, &[&args, options].concat()).unwrap();
        let (manifest, launcher) = (testbed.manifest().unwrap(), r#"exec "$@""#.into());
        let mut rig = Self { origin, launcher, process: None, client: client(), manifest, testbed };
        rig.testbed
            .fault(&json!({"fault": "kill", "where": rig.edge(true).0, "for_ms": 3_600_000}).to_string())
            .unwrap();
        eventually("the edge stops", || {
            rig.testbed.manifest().unwrap().edges().any(|edge| edge.pid.is_none())
        });
        rig.configure(&format!("memory_mib = 16\ndisk = \"disk\"\ndisk_mib = {disk_mib}"));
        rig.start();
        // The very first checkpoint has no bookmark, and the next would take five seconds to come.
        rig.stop(Signal::TERM);
        rig.start();
        rig
    }

    /// Its name, its readers' URL and its admin URL.
    fn edge(&self, is_shield: bool) -> (&str, &str, &str) {
        let edge = self.manifest.edges().find(|edge| edge.shields.is_empty() == is_shield).unwrap();
        (&edge.name, &edge.http, &edge.admin)
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.testbed.dir().join("nodes").join(self.edge(true).0).join(name)
    }

    pub fn configure(&self, lines: &str) {
        let usual = fs::read_to_string(self.file("config.toml")).unwrap();
        fs::write(self.file("own.toml"), usual.replace("memory_mib = 1024", lines)).unwrap();
    }

    pub fn start(&mut self) {
        let mut command = Command::new("sh");
        command.args(["-c", &self.launcher, "sh", LARKSPUR, "edge", "--config", "own.toml"]);
        let log = fs::File::options().append(true).open(self.file("output.log")).unwrap();
        self.process = Some(command.current_dir(self.file("")).stderr(log).spawn().unwrap());
        self.until_ready(true);
    }

    pub fn until_ready(&self, is_shield: bool) {
        let readyz = format!("{}/readyz", self.edge(is_shield).1);
        eventually("it is ready", || self.client.get(&readyz).send().is_ok_and(|it| it.status() == 200));
    }

    pub fn stop(&mut self, signal: Signal) {
        if let Some(mut process) = self.process.take() {
            kill_process(Pid::from_child(&process), signal).unwrap();
            process.wait().unwrap();
        }
    }

    pub fn crash_and_start(&mut self) {
        self.stop(Signal::KILL);
        self.start();
    }

    /// Checks the whole body, and returns its version and its `Age`.
    pub fn read_as(&self, is_shield: bool, language: &str, path: &str) -> (u32, u32) {
        let request = self.client.get(format!("{}{path}", self.edge(is_shield).1));
        let reply = request.header("host", "p0.example").header("accept-language", language).send().unwrap();
        assert_eq!(reply.status(), 200, "{path}");
        let number = |name| {
            reply.headers().get(name).map_or(0, |it| it.to_str().unwrap().trim_matches('"').parse().unwrap())
        };
        let (version, age) = (number("etag"), number("age"));
        assert!(reply.bytes().unwrap() == body(path, version, language), "{path} has a wrong body");
        (version, age)
    }

    pub fn read(&self, path: &str) -> u32 {
        self.read_as(true, "en", path).0
    }

    /// Sends a request, and leaves the reply unread.
    pub fn begin_download(&self, path: &str) -> TcpStream {
        let mut reader = TcpStream::connect(self.edge(true).1.trim_start_matches("http://")).unwrap();
        reader
            .write_all(
                format!("GET {path} HTTP/1.1\r\nHost: p0.example\r\nAccept-Language: en\r\n\r\n").as_bytes(),
            )
            .unwrap();
        reader
    }

    pub fn status_at(&self, host: &str, path: &str) -> u16 {
        let reply =
            self.client.get(format!("{}{path}", self.edge(true).1)).header("host", host).send().unwrap();
        let status = reply.status().as_u16();
        reply.bytes().unwrap();
        status
    }

    /// A size from one of the kernel's files on the shield.
    fn size_mib(&self, file: &str, field: &str) -> Option<usize> {
        let text = fs::read_to_string(format!("/proc/{}/{file}", self.process.as_ref()?.id())).ok()?;
        Some(text.split_once(field)?.1.split_whitespace().next()?.parse::<usize>().ok()? >> 10)
    }

    /// The most that the shield has had resident.
    pub fn peak_mib(&self) -> usize {
        self.size_mib("status", "VmHWM:").unwrap()
    }

    pub fn huge_pages_mib(&self) -> usize {
        self.size_mib("smaps_rollup", "AnonHugePages:").unwrap()
    }

    pub fn fetches(&self, reads: impl FnOnce()) -> usize {
        let before = self.origin.lock().requests;
        reads();
        self.origin.lock().requests - before
    }

    /// Reads so many pages of 100 kB, of which memory holds about 120. Returns how many the origin sent.
    pub fn scan(&self, pages: std::ops::Range<usize>) -> usize {
        self.fetches(|| pages.for_each(|page| _ = self.read(&format!("/100000/{page}"))))
    }

    /// The same, at the pace of the disk, so that no write is skipped.
    pub fn fill(&self, pages: std::ops::Range<usize>) {
        for page in pages.step_by(10) {
            let written = self.metric("disk_writes") + self.scan(page..page + 10) as u64;
            self.until_written(written);
        }
    }

    pub fn until_written(&self, records: u64) {
        eventually("the records are written", || self.metric("disk_writes") >= records);
    }

    pub fn change(&self, path: &str) {
        *self.origin.lock().versions.entry(path.into()).or_insert(1) += 1;
    }

    pub fn set_cache_control(&self, path: &str, value: &'static str) {
        self.origin.lock().cache_control.insert(path.into(), value);
    }

    pub fn post(&self, is_shield: bool, path: &str) {
        let request = self.client.post(format!("{}{path}", self.edge(is_shield).1));
        assert_eq!(request.header("host", "p0.example").send().unwrap().status(), 200);
    }

    fn call(&self, request: impl FnOnce(&str) -> RequestBuilder) -> Value {
        let request = request(&self.manifest.intakes().next().unwrap().http);
        let reply = request.bearer_auth(&self.manifest.publishers[0].token).send().unwrap();
        reply.error_for_status().unwrap().json().unwrap()
    }

    pub fn purge(&self, tag: &str) {
        let wait = if self.process.is_some() { "?wait=applied" } else { "" };
        self.call(|intake| {
            self.client.post(format!("{intake}/v1/purges{wait}")).json(&json!({"tags": [tag]}))
        });
    }

    /// An intake refuses a heavy publisher with 429 while its push is behind.
    pub fn purge_many(&self, tags: &[String]) {
        let url = format!("{}/v1/purges", self.manifest.intakes().next().unwrap().http);
        eventually("the purges are taken", || {
            let request = self.client.post(&url).bearer_auth(&self.manifest.publishers[0].token);
            let reply = request.json(&json!({"tags": tags})).send().unwrap();
            reply.status() != 429 && reply.error_for_status().unwrap().bytes().is_ok()
        });
    }

    /// What `explain` finds on the shield.
    pub fn explain(&self, path: &str) -> Value {
        let query = format!("url=p0.example{path}&edge={}", self.edge(true).0);
        self.call(|intake| self.client.get(format!("{intake}/v1/explain?{query}")))["edges"][0]["findings"]
            .take()
    }

    pub fn set_publisher(&self, arguments: &str) {
        let mut command = Command::new(LARKSPUR);
        command.args(["publisher", "set", "--wait", "--file"]).arg(self.file("../publishers.jsonl"));
        let output = command.args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    pub fn metric(&self, name: &str) -> u64 {
        self.details()[name].as_u64().unwrap()
    }

    pub fn details(&self) -> Value {
        let mut status: Value =
            self.client.get(format!("{}/status", self.edge(true).2)).send().unwrap().json().unwrap();
        status["details"].take()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        // An edge that is near its limit stores less, and logs nothing of that.
        let sizes = ["VmRSS:", "RssFile:", "VmHWM:"].map(|field| (field, self.size_mib("status", field)));
        self.stop(Signal::KILL);
        if thread::panicking() {
            eprintln!("The shield's sizes in MiB: {sizes:?}");
            eprintln!("{}", fs::read_to_string(self.file("output.log")).unwrap_or_default());
        }
    }
}
