//! An operator can learn why a head, a route or a lease changed.

mod common;
#[path = "operate/site.rs"]
#[allow(dead_code, reason = "this only starts and stops daemons")]
mod site;

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use common::eventually;
use serde_json::{Value, json};
use site::{Daemon, NODES, Site};

#[test]
fn both_daemons_log_their_events() {
    let site = Site::init();
    let log = |node: usize| site.path().join(format!("{node}.log"));
    let start = |node: usize| {
        let role = NODES[node].split('-').next().unwrap();
        let mut command = site.command(&format!("{role} --config {}.toml", NODES[node]));
        Daemon(command.env("LARKSPUR_LOG", "info").stderr(File::create(log(node)).unwrap()).spawn().unwrap())
    };
    let await_line = |node: usize, fields: Value| {
        let is_it =
            |line: Value| fields.as_object().unwrap().iter().all(|(name, value)| line[name] == *value);
        let text = || fs::read_to_string(log(node)).unwrap();
        eventually(&fields.to_string(), || text().lines().flat_map(serde_json::from_str).any(is_it));
    };

    let (intakes, _edge) = ([0, 1, 2].map(start), start(3));
    await_line(0, json!({"topic": "epoch", "epoch": 1}));
    await_line(3, json!({"topic": "head", "cause": "Joined"}));
    await_line(3, json!({"topic": "lease", "level": "INFO"}));
    let joined = format!(r#""edge":"{}:7410""#, site.ip(3));
    eventually("an intake names the edge", || {
        (0..3).any(|node| fs::read_to_string(log(node)).unwrap().contains(&joined))
    });
    drop(intakes);
    await_line(3, json!({"topic": "route", "stream": 2, "parent": null}));
    await_line(3, json!({"topic": "lease", "level": "WARN"}));
}

#[test]
fn a_log_that_nobody_reads_stops_no_node() {
    let site = Site::init();
    let (_unread, full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while (&full).write(b"\n").is_ok() {}
    full.set_nonblocking(false).unwrap();
    let mut daemons = NODES.map(|node| {
        let mut command = site.command(&format!("{} --config {node}.toml", node.split('-').next().unwrap()));
        let log = OwnedFd::from(full.try_clone().unwrap());
        Daemon(command.env("LARKSPUR_LOG", "info").stderr(log).spawn().unwrap())
    });
    (0..4).for_each(|machine| site.await_status(machine, |status| status["ready"] == true));
    assert_eq!(site.purge(0, &site.add_publisher()), 200);
    for Daemon(daemon) in &mut daemons {
        assert!(Command::new("kill").arg(daemon.id().to_string()).status().unwrap().success());
        eventually("SIGTERM ends the node", || daemon.try_wait().unwrap().is_some());
    }
}

#[test]
#[cfg(feature = "lab")]
fn the_simulator_prints_the_events_of_the_nodes_that_are_watched() {
    let line = "sim steady --servers 60 --seconds 1 --rate 50 --settle 1 --threads 1 --watch tokyo-0";
    let output = Command::new(common::LARKSPUR).args(line.split(' ')).output().unwrap();
    let printed = String::from_utf8(output.stderr).unwrap();
    for event in ["cause=joined", "ago lease_gained"] {
        assert_eq!(printed.lines().filter(|line| line.contains(event)).count(), 1, "{event} in {printed}");
    }
}
