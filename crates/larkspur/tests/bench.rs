//! Real processes under load and faults, judged by the checker.

use std::net::{TcpListener, UdpSocket};
use std::process::{Child, Command, Stdio};

use serde_json::Value;

const LARKSPUR: &str = env!("CARGO_BIN_EXE_larkspur");
/// Each is safe however slow the machine is, so they alone decide a test.
const ALWAYS_JUDGED: [&str; 4] = ["no-going-back", "no-over-purge", "receipt", "bounded-staleness"];

fn bench(args: &[&str]) -> Child {
    let mut command = Command::new(LARKSPUR);
    command.args(["bench", "--json", "--servers", "10", "--intakes", "5"]).args(args);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// The report of a run that ended well, with each of these checks judged and passed.
fn judged(run: Child, checks: &[&str]) -> Value {
    let output = run.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("no report: {}", String::from_utf8_lossy(&output.stderr)));
    assert_eq!(report["safety_violations"], 0, "{:#}", report["checks"]);
    assert_eq!(output.status.code(), Some(i32::from(report["checks_failed"] != 0)));
    assert_eq!(report["failed_nodes"], 0, "{}", report["warnings"]);
    for check in ALWAYS_JUDGED.iter().chain(checks) {
        let verdict = &report["checks"][check];
        assert!(verdict["examined"].as_u64() > Some(0) && verdict["violations"] == 0, "{check}: {verdict}");
    }
    report
}

/// Runs 16 s of load at 10% loss, with these faults too, and waits for the last check.
fn survives(faults: &[&str]) -> Value {
    let mut scenario =
        "about = 'A test.'\nseconds = 16\n[[load]]\npurges_per_s = 600\nbatch = 4\n".to_owned();
    for fault in ["fault = 'loss', where = 'all', percent = 10"].iter().chain(faults) {
        scenario += &format!("[[fault]]\n{}\n", fault.replace(", ", "\n"));
    }
    let file = tempfile::Builder::new().suffix(".toml").tempfile().unwrap();
    std::fs::write(&file, scenario).unwrap();
    judged(bench(&[file.path().to_str().unwrap()]), &["never-lost", "catch-up"])
}

#[test]
fn nothing_is_lost_when_every_intake_and_some_edges_are_killed() {
    survives(&[
        "fault = 'kill', where = 'all', role = 'intake', at_ms = 4000, for_ms = 2000",
        "fault = 'kill', where = 'all', role = 'edge', count = 4, at_ms = 8000, for_ms = 3000",
    ]);
}

#[test]
fn nothing_is_lost_when_disks_are_wiped_and_rolled_back_while_edges_are_cut_off() {
    survives(&[
        "fault = 'partition', sides = [['oc','sa'],['rest']], at_ms = 1000, for_ms = 14000",
        "fault = 'wipe', where = 'washington', role = 'intake', at_ms = 4000, for_ms = 1000",
        "fault = 'rollback', where = 'eu', role = 'intake', count = 1, at_ms = 10000, for_ms = 1000",
    ]);
}

#[test]
fn paused_nodes_wake_to_serve_nothing_stale() {
    survives(&[
        "fault = 'pause', where = 'all', role = 'edge', count = 5, at_ms = 2000, for_ms = 13000",
        "fault = 'pause', where = 'all', role = 'intake', count = 1, at_ms = 3000, for_ms = 5000",
    ]);
}

#[test]
fn stalled_nodes_serve_nothing_stale() {
    let run = bench(&["stalls", "--stalls", "30", "--rate", "300", "--seconds", "5", "--settle", "12"]);
    let report = judged(run, &[]);
    assert_eq!(report["checks"]["fast"]["examined"], 10);
    assert!(report["lag_ms"]["waking"]["p99"].as_f64() > Some(20.0), "nothing froze: {}", report["lag_ms"]);
}

#[test]
fn a_continent_that_is_cut_off_acknowledges_nothing_and_catches_up() {
    let report = survives(&["fault = 'partition', sides = [['eu'],['rest']], at_ms = 2000, for_ms = 13000"]);
    assert!(report["checks"]["saved"]["examined"].as_u64() > Some(0), "{}", report["checks"]);
    assert!(report["purges_acknowledged"].as_u64() < report["purges_offered"].as_u64());
}

/// Each part has a loopback address of its own, on which the ports after the first are free too.
fn part_addresses(count: u8) -> String {
    let [.., high, low] = std::process::id().to_be_bytes();
    let address = |part| format!("127.{high}.{low}.{}:9000", part + 2);
    let is_free = |address: &String| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok();
    (0..count).map(address).inspect(|address| assert!(is_free(address))).collect::<Vec<_>>().join(",")
}

#[test]
fn parts_share_a_run_and_one_of_them_reports_on_all() {
    let addresses = part_addresses(6);
    let part = |number: u8| {
        let place =
            ["--parts", &addresses, "--part", &number.to_string(), "--key", "sixteen-or-more-letters"];
        bench(&[&["lossy", "--rate", "300", "--seconds", "5", "--settle", "12"], &place[..]].concat())
    };
    let others: Vec<Child> = (1..6).map(part).collect();
    let report = judged(part(0), &[]);
    assert_eq!((&report["machines"], &report["processes"]), (&6.into(), &15.into()));
    assert_eq!(report["checks"]["fast"]["examined"], 10);
    assert!(report["clock_error_ms"].as_f64() > Some(0.0));
    assert!(report["latency_ms"]["p50"].as_f64() >= Some(report["floor_ms"]["p50"].as_f64().unwrap() * 0.9));
    assert!(report["lag_ms"]["transit_between_cities"]["datagrams"].as_u64() > Some(0));
    let seconds = report["role_seconds"].as_array().unwrap();
    let intakes =
        seconds.iter().find(|it| it["role"] == "intake" && it["nodes"] == 5).expect("all were measured");
    assert!(intakes["threads"]["protocol"]["cpu_percent"].as_f64() > Some(0.0), "{intakes}");
    assert_eq!(intakes["drops"].as_object().unwrap().len(), 3, "{intakes}");
    assert!(report["roles"]["intake"]["per_node_s"]["protocol.signing_ns"].as_f64() > Some(0.0));
    for other in others {
        let output = other.wait_with_output().unwrap();
        assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
    }
}
