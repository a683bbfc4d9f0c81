//! The main job, on real processes: a purge over HTTP reaches every edge, and touches nothing else.

mod common;

use std::path::Path;
use std::process::Command;

use common::{LARKSPUR, await_ready, client, eventually};
use larkspur_harness::{Manifest, NodeEntry, Signal, Testbed};
use reqwest::blocking::Client;
use serde_json::{Value, json};

const LOSS: &str = r#"{"fault": "loss", "where": "all", "percent": 10, "for_ms": 600000}"#;
const SMALL: &[&str] = &["--servers", "6", "--intakes", "london,tokyo,chicago"];

struct Site {
    cluster: Manifest,
    client: Client,
}

impl Site {
    fn new(testbed: &Testbed) -> Self {
        Self { cluster: testbed.manifest().unwrap(), client: client() }
    }

    /// The page's text, and its `Cache-Status`.
    fn read(&self, edge: &NodeEntry, path: &str) -> (String, String) {
        let reply =
            self.client.get(format!("{}{path}", edge.http)).header("host", "p0.example").send().unwrap();
        assert_eq!(reply.status(), 200);
        let status = reply.headers()["cache-status"].to_str().unwrap().to_owned();
        (reply.text().unwrap(), status)
    }

    fn expect_hits(&self, path: &str, text: &str) {
        for edge in self.cluster.edges() {
            eventually(&format!("{} serves {text:?} from cache", edge.name), || {
                await_ready(&self.client, &edge.admin);
                let (served, status) = self.read(edge, path);
                served == text && status.contains("hit")
            });
        }
    }

    fn change(&self, path: &str, text: &'static str) {
        self.client
            .post(format!("{}{path}", self.cluster.origin))
            .body(text)
            .send()
            .unwrap()
            .error_for_status()
            .unwrap();
    }

    fn purge(&self, order: &Value) {
        let (intake, token) = (&self.cluster.nodes[0].http, &self.cluster.publishers[0].token);
        eventually("the purge is saved", || {
            let reply = self.client.post(format!("{intake}/v1/purges")).bearer_auth(token).json(order).send();
            reply.is_ok_and(|reply| reply.status() == 200)
        });
    }
}

fn purge_reaches_every_edge_and_spares_other_pages(args: &[&str]) {
    let testbed = Testbed::start(LARKSPUR, args).unwrap();
    let site = Site::new(&testbed);
    assert_eq!(site.cluster.edges().count().to_string(), args[1]);
    testbed.fault(LOSS).unwrap();
    for path in ["/news", "/shop/hat", "/logo"] {
        site.change(path, "old");
        site.expect_hits(path, "old");
        // From here on, a copy that is removed shows: its next read gets the new text.
        site.change(path, "new");
    }
    site.expect_hits("/news", "old");

    site.purge(&json!({"urls": ["https://p0.example/news"]}));
    site.expect_hits("/news", "new");
    site.expect_hits("/shop/hat", "old");
    site.purge(&json!({"tags": ["shop"]}));
    site.expect_hits("/shop/hat", "new");
    site.expect_hits("/logo", "old");
}

#[test]
fn a_purge_reaches_120_edges_at_ten_percent_loss() {
    purge_reaches_every_edge_and_spares_other_pages(&["--servers", "120"]);
}

#[test]
fn gossip_alone_delivers_a_purge() {
    purge_reaches_every_edge_and_spares_other_pages(&["--servers", "120", "--tune", "push=false"]);
}

#[test]
fn full_frames_cross_paths_that_drop_large_packets_and_the_status_names_those_paths() {
    let testbed = Testbed::start(LARKSPUR, SMALL).unwrap();
    let site = Site::new(&testbed);
    for path in ["/news", "/logo"] {
        site.change(path, "old");
        site.expect_hits(path, "old");
        site.change(path, "new");
    }
    testbed.fault(r#"{"fault": "mtu", "where": "all", "bytes": 576, "for_ms": 600000}"#).unwrap();
    let urls = |first: &str| -> Value {
        let others = (1..200).map(|number| format!("https://p0.example/page/{number}"));
        json!({"urls": std::iter::once(format!("https://p0.example/{first}")).chain(others).collect::<Vec<_>>()})
    };
    eventually("the intake finds its paths small", || {
        site.purge(&urls("other"));
        let status = site.client.get(format!("{}/status", site.cluster.nodes[0].admin)).send().unwrap();
        status.json::<Value>().unwrap()["small_mtu_peers"].as_array().unwrap().len() >= 2
    });
    site.purge(&urls("news"));
    site.expect_hits("/news", "new");
    site.expect_hits("/logo", "old");
}

fn is_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

#[test]
fn faults_are_undone_and_the_manifest_follows() {
    let testbed = Testbed::start(LARKSPUR, SMALL).unwrap();
    let site = Site::new(&testbed);
    let intake = || testbed.manifest().unwrap().nodes.swap_remove(0);
    site.change("/news", "old");
    site.expect_hits("/news", "old");
    for kind in ["kill", "wipe", "rollback", "corrupt", "leave", "replace"] {
        let before = intake();
        let said =
            testbed.fault(&json!({"fault": kind, "where": before.name, "for_ms": 300}).to_string()).unwrap();
        assert!(said.contains(&before.name), "{said}");
        eventually("a new process runs", || intake().pid.is_some_and(|pid| Some(pid) != before.pid));
        assert!(!is_running(before.pid.unwrap()));
        assert_eq!((intake().http, intake().admin), (before.http, before.admin));
        site.change("/news", kind);
        site.purge(&json!({"urls": ["https://p0.example/news"]}));
        site.expect_hits("/news", kind);
    }
}

#[test]
fn mistakes_get_a_reason_and_stop_nothing() {
    let testbed = Testbed::start(LARKSPUR, SMALL).unwrap();
    for (fault, reason) in [
        ("loss", "JSON object"),
        (r#"{"fault": "loss", "where": "atlantis", "percent": 1, "for_ms": 1}"#, "atlantis"),
        (r#"{"fault": "kill", "where": "sa", "role": "intake", "for_ms": 1}"#, "no node"),
        (r#"{"fault": "disk_full", "where": "all", "for_ms": 1}"#, "only the simulator"),
    ] {
        let error = testbed.fault(fault).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
    let complaint = |dir: &Path, args: &[&str]| {
        let output = Command::new(LARKSPUR).args(args).arg("--dir").arg(dir).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(complaint(testbed.dir(), &["up"]).contains("already running"));
    assert!(complaint(&testbed.dir().join("none"), &["fault", LOSS]).contains("no cluster is running"));
    Site::new(&testbed).expect_hits("/news", "/news, version 1\n");
}

#[test]
fn no_node_outlives_up() {
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let mut testbed = Testbed::start(LARKSPUR, SMALL).unwrap();
        let pids: Vec<u32> = testbed.manifest().unwrap().nodes.iter().filter_map(|node| node.pid).collect();
        assert_eq!(pids.iter().filter(|&&pid| is_running(pid)).count(), 9);
        testbed.fault(r#"{"fault": "pause", "where": "all", "count": 2, "for_ms": 600000}"#).unwrap();
        assert_eq!(testbed.stop(signal).unwrap().success(), signal != Signal::KILL);
        eventually("every node has ended", || !pids.iter().any(|&pid| is_running(pid)));
    }
}

#[test]
fn the_demo_runs_to_its_end_and_leaves_no_files() {
    let temporary = tempfile::tempdir().unwrap();
    let output = Command::new(LARKSPUR).arg("demo").env("TMPDIR", temporary.path()).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{said}\n{}", String::from_utf8_lossy(&output.stderr));
    assert!(said.contains("Tokyo") && said.contains("all 24 edges serve version 3"), "{said}");
    assert_eq!(std::fs::read_dir(temporary.path()).unwrap().count(), 0);
}
