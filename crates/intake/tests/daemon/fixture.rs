use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use larkspur_client::publishers::Intakes;
use larkspur_intake::{Daemon, IntakeLimits, IntakeSettings};
use larkspur_keys::{Fingerprinter, Prefix, PublisherKeys, Tag, Url};
use larkspur_log::{Log, LogOptions, MemoryDisk, VoteFile};
use larkspur_protocol::{Position, Read, Span};
use larkspur_publishers::{Publisher, Publishers, PublishersFile};
use larkspur_runtime::Seams;
use larkspur_service::{IntakeEntry, NodeConfig, Secrets, new_token, publishers_file};
use larkspur_types::{Fingerprint, Purge, Time};
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::wire::{PATIENCE, Reply, Wire, request};

/// p0 also owns `bücher.example`. p1 takes `PURGE` from loopback. p2 may send 100 purges a second.
pub struct Fixture {
    pub address: SocketAddr,
    pub disk: MemoryDisk,
    table_disk: MemoryDisk,
    pub tokens: Vec<String>,
    pub publishers: Vec<Publisher>,
    pub config: NodeConfig<IntakeSettings>,
    fingerprinter: Fingerprinter,
    daemon: Option<Daemon>,
    pub runtime: Runtime,
    pub folder: TempDir,
}

impl Fixture {
    pub fn start() -> Self {
        Self::with_limits(IntakeLimits::default())
    }

    pub fn with_limits(limits: IntakeLimits) -> Self {
        let fixture = Self::launch(IntakeSettings { limits, ..IntakeSettings::default() }, 1, false);
        fixture.approve();
        // An intake is ready before it has opened its history, which can outlast a search's patience.
        let search = || fixture.call("GET /v1/purges?since=1h", &[&fixture.bearer(0)], "");
        eventually("the history is open", || search().json()["complete"] == true);
        fixture
    }

    /// Approves the first file, and waits until the intake is ready.
    pub fn approve(&self) {
        let approval = vec![larkspur_publishers::Operation::ApproveNew {}];
        eventually("it is approved", || self.commands().change(approval.clone(), 0).is_ok());
        eventually("the intake is ready", || self.admin("/readyz").status == 200);
    }

    /// Starts only the first of `intakes`.
    pub fn launch(settings: IntakeSettings, intakes: u16, trust_disks: bool) -> Self {
        Self::launch_with(settings, intakes, trust_disks, Seams::default())
    }

    pub fn launch_with(settings: IntakeSettings, intakes: u16, trust_disks: bool, seams: Seams) -> Self {
        static NEXT: AtomicU8 = AtomicU8::new(1);
        // A loopback address of its own spares each test a race for ports.
        let [.., high, low] = std::process::id().to_be_bytes();
        let ip = Ipv4Addr::new(127, NEXT.fetch_add(1, Ordering::Relaxed), high, low);
        let entries = (0..intakes).map(|n| IntakeEntry::new(format!("city-{n}"), (ip, 6400 + n)));
        let folder = tempfile::tempdir().unwrap();
        let settings = IntakeSettings {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            data: folder.path().into(),
            ..settings
        };
        let settings = IntakeSettings { one_disk_trial: intakes == 1, ..settings };
        let mut config = NodeConfig::new((ip, 6400).into(), "city-0", entries.collect(), settings);
        (config.admin, config.threads) = ((ip, 6401).into(), Some(2));
        (config.secrets, config.publishers) =
            (folder.path().join("secrets"), folder.path().join("publishers"));

        let origin = url::Url::parse("http://127.0.0.1:9").unwrap();
        let mut publishers: Vec<_> = (0..3)
            .map(|n| Publisher::new(format!("p{n}"), vec![format!("p{n}.example")], origin.clone()))
            .collect();
        publishers[0].hosts.push("bücher.example".into());
        publishers[0].purge_from.push(Publisher::parse_network("192.0.2.0/24").unwrap());
        publishers[1].purge_from.push(Publisher::parse_network("127.0.0.0/8").unwrap());
        publishers[2].purges_per_s = Some(100);
        let tokens = publishers.iter_mut().map(issue_token).collect();
        publishers_file::generate(&config.publishers, publishers.clone()).unwrap();
        let secrets = Secrets::generate();
        secrets.write(&config.secrets).unwrap();

        let (runtime, disk) = (
            Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap(),
            MemoryDisk::default(),
        );
        let table_disk = MemoryDisk::default();
        let daemon = runtime
            .block_on(async { Daemon::start(&config, seams, disk.clone(), table_disk.clone(), trust_disks) })
            .unwrap();
        let fingerprinter = Fingerprinter::new(secrets.fingerprint_key.0);
        let address = daemon.address;
        Self {
            address,
            disk,
            table_disk,
            tokens,
            publishers,
            config,
            fingerprinter,
            daemon: Some(daemon),
            runtime,
            folder,
        }
    }

    pub fn stop(&mut self) {
        if let Some(daemon) = self.daemon.take() {
            daemon.shutdown.cancel();
            self.runtime.block_on(daemon.stopped()).unwrap();
        }
    }

    /// After [`Self::stop`], on new ports.
    pub fn start_again(&mut self) {
        self.config.address.set_port(6410);
        self.config.intakes[0].address = self.config.address;
        self.config.admin.set_port(6411);
        let (disk, table_disk) = (self.disk.clone(), self.table_disk.clone());
        let start = async { Daemon::start(&self.config, Seams::default(), disk, table_disk, false) };
        self.address = self.daemon.insert(self.runtime.block_on(start).unwrap()).address;
    }

    pub fn wire(&self) -> Wire {
        Wire::open(self.address)
    }

    pub fn call(&self, start: impl AsRef<[u8]>, headers: &[&str], body: impl AsRef<[u8]>) -> Reply {
        self.wire().send(request(start, headers, body)).reply()
    }

    /// Makes [`Self::publishers`] the table.
    pub fn push_publishers(&self) {
        let (commands, file) =
            (self.commands(), PublishersFile::new(Publishers::new(self.publishers.clone()).unwrap()));
        commands.push(&file, Some(commands.read().unwrap().unwrap().0), 0).unwrap();
    }

    pub fn commands(&self) -> Intakes {
        Intakes::local([IntakeSettings { listen: self.address, ..self.config.role.clone() }]).unwrap()
    }

    pub fn local_token(&self) -> String {
        std::fs::read_to_string(self.config.role.data.join("local-token")).unwrap()
    }

    pub fn bearer(&self, publisher: usize) -> String {
        format!("Authorization: Bearer {}", self.tokens[publisher])
    }

    pub fn purge(&self, publisher: usize, body: Value) -> Reply {
        self.call("POST /v1/purges", &[&self.bearer(publisher)], body.to_string())
    }

    pub fn admin(&self, path: &str) -> Reply {
        Wire::open(self.config.admin).send(request(format!("GET {path}"), &[], "")).reply()
    }

    pub fn metric(&self, name: &str) -> u64 {
        let (text, name) = (self.admin("/metrics").text, format!("larkspur_intake_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&name)).map_or(0, |value| value.parse().unwrap())
    }

    /// Every purge that a power cut at this moment would leave on the disk, in order.
    pub fn saved(&self) -> Vec<Purge> {
        let disk = self.disk.snapshot();
        disk.lose_power(0);
        let (log, _) = Log::open(disk, LogOptions::new(0, self.config.intakes.len(), 1), Time::ZERO).unwrap();
        let span = Span { after: Position(0), through: Position(u64::MAX) };
        let mut frames = log.reader().read(Read { stream: 0, span });
        frames.sort_by_key(|frame| frame.position);
        frames.dedup();
        frames.iter().flat_map(|frame| frame.purges()).collect()
    }

    /// Sends one more purge, which would be saved behind any that had slipped through.
    #[track_caller]
    pub fn assert_nothing_was_purged(&self) {
        self.purge(1, serde_json::json!({"all": true})).expect(200, "id");
        assert_eq!(self.saved(), hard([self.keys(1).everything()]));
    }

    /// The request must be saved as exactly these hard purges of p0's, in any order. Each is `url:KEY`,
    /// `queries:KEY`, `tag:KEY`, `prefix:KEY` or `all`.
    #[track_caller]
    pub fn assert_purges(&self, request: &[u8], wanted: &[&str]) {
        let (before, keys) = (self.saved().len(), self.keys(0));
        let reply = self.wire().send(request).reply();
        let wanted = wanted.iter().map(|key| match key.split_once(':') {
            Some(("url", url)) => self.url(0, url),
            Some(("queries", url)) => keys.queries(&Url::parse(url).unwrap()),
            Some(("tag", tag)) => self.tag(0, tag),
            Some(("prefix", prefix)) => keys.prefix(&Prefix::parse(prefix).unwrap()),
            None if *key == "all" => keys.everything(),
            _ => panic!("{key} is of no kind"),
        });
        let (saved, wanted) = (&self.saved()[before..], hard(wanted));
        let is_same =
            saved.iter().all(|one| wanted.contains(one)) && wanted.iter().all(|one| saved.contains(one));
        assert!(reply.status == 200 && is_same, "{} saved {saved:?}: {reply:?}", request.escape_ascii());
    }

    pub fn keys(&self, publisher: usize) -> PublisherKeys {
        self.fingerprinter.publisher(&self.publishers[publisher].id)
    }

    pub fn url(&self, publisher: usize, url: &str) -> Fingerprint {
        self.keys(publisher).url(&Url::parse(url).unwrap())
    }

    pub fn tag(&self, publisher: usize, tag: &str) -> Fingerprint {
        self.keys(publisher).tag(&Tag::parse(tag).unwrap())
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.stop();
        _ = VoteFile::path_for(&self.config.role.data).and_then(std::fs::remove_file);
    }
}

pub fn issue_token(publisher: &mut Publisher) -> String {
    let (token, hash) = new_token();
    publisher.tokens.push(hash.into());
    token
}

pub fn hard(fingerprints: impl IntoIterator<Item = Fingerprint>) -> Vec<Purge> {
    fingerprints.into_iter().map(|fingerprint| Purge::new(fingerprint, false)).collect()
}

pub fn tags(count: usize) -> Vec<String> {
    (0..count).map(|n| format!("tag-{n}")).collect()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
