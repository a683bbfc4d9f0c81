//! The feed, beside an intake whose disk hangs.

use std::fs;
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::common::{client, eventually};
use crate::site::{Daemon, NODES, Site};

/// The feed waits 30 s for a record, which is several of a follower's turns.
#[test]
fn a_follower_gets_past_the_purges_of_an_intake_whose_history_hangs() {
    let site = Site::init();
    let token = site.add_publisher();
    let library = site.build_library("disk/slow_journal.c", r#"HUNG_FILES="history.sqlite""#);
    let mut london = site.command("intake --config intake-london.toml");
    let mut daemons = vec![Daemon(london.env("LD_PRELOAD", library).spawn().unwrap())];
    daemons.extend(NODES[1..].iter().map(|name| site.start(name)));
    (0..3).for_each(|machine| site.await_status(machine, |status| status["ready"] == true));
    let feed = |machine, query: &str| {
        let url = format!("http://{}:7402/v1/feed?{query}", site.ip(machine));
        let reply = client().get(url).bearer_auth(&token).send().and_then(|it| it.error_for_status());
        let lines = reply.into_iter().flat_map(|reply| BufReader::new(reply).lines().map_while(Result::ok));
        lines.map(|line| serde_json::from_str::<Value>(&line).unwrap())
    };
    let mut cursor = None;
    eventually("the feed has a cursor", || {
        cursor = feed(1, "").next().map(|line| format!("after={}", line["cursor"].as_str().unwrap()));
        cursor.is_some()
    });
    fs::write(site.path().join("hang-writes"), "").unwrap();
    eventually("London takes a purge", || site.purge(0, &token) == 200);
    // The third intake has had no follower, and so has overheard no record.
    let began = Instant::now();
    eventually("the purge or a flush comes", || {
        let mut lines =
            feed(2, cursor.as_ref().unwrap()).take_while(|_| began.elapsed() < Duration::from_secs(90));
        lines.any(|line| line["heartbeat"] != true)
    });
}
