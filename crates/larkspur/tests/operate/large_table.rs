//! What a large table of publishers costs real servers.

use std::fs;

use serde_json::json;

use crate::common::eventually;
use crate::site::{Daemon, NODES, Site};

const PUBLISHERS: u64 = 100_000;

fn private_bytes(Daemon(process): &Daemon) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", process.id())).unwrap();
    let kib = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<u64>().unwrap() << 10
}

/// Unpacked, a publisher takes 700 bytes. At this size the limit must also cover the shards themselves.
#[test]
fn an_edge_and_an_agent_keep_a_publisher_in_under_250_bytes() {
    let site = Site::empty();
    site.ok(&format!("{} --agent Quito={}", site.init_command(), site.ip(4)));
    site.edit("agent-quito-1.toml", "/run/larkspur/", "");
    site.edit("agent-quito-1.toml", "/var/lib/larkspur/", "");
    let _intakes = Vec::from_iter(NODES[..3].iter().map(|name| site.start(name)));
    let servers = ["edge --config edge-lima-1.toml", "agent --config agent-quito-1.toml"].map(|line| {
        // The allocator would otherwise give memory back late, and in huge pages.
        let settings = [("MIMALLOC_PURGE_DELAY", "0"), ("MIMALLOC_ALLOW_THP", "0")];
        Daemon(site.command(line).envs(settings).spawn().unwrap())
    });
    let await_publishers = |count: u64| {
        for machine in [3, 4] {
            eventually("the server has the table", || {
                let shown = site.run(&format!("status --json {}:7411", site.ip(machine))).stdout;
                let status: serde_json::Value = serde_json::from_slice(&shown).unwrap_or_default();
                status["publishers"] == count && status["edge"]["confirmation_age_ms"].is_u64()
            });
        }
    };
    await_publishers(0);
    let before = servers.each_ref().map(private_bytes);

    let line = |number| {
        let (id, host) = (format!("publisher-{number}"), format!("publisher-{number}.example"));
        let origin = format!("https://origin.{host}");
        format!("{}\n", json!({"id": id, "hosts": [host, format!("www.{host}")], "origin": origin}))
    };
    fs::write(site.path().join("large.jsonl"), String::from_iter((0..PUBLISHERS).map(line))).unwrap();
    site.ok(&format!("publisher push --force --file large.jsonl --timeout-s 300 --admin {}", site.admin(0)));
    await_publishers(PUBLISHERS);
    for (server, before) in servers.iter().zip(before) {
        eventually("the server holds little more", || {
            let each = private_bytes(server).saturating_sub(before) / PUBLISHERS;
            println!("{each} bytes for each publisher");
            each < 250
        });
    }
}
