//! A token is shown once, and kept nowhere.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::common::{client, eventually};
use crate::machines::Machines;
use crate::site::{Daemon, NODES, Site};

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn a_token_is_stored_only_as_its_hash() {
    let site = Site::init();
    let start = |node: &str| {
        let mut command = site.command(&format!("{} --config {node}.toml", node.split('-').next().unwrap()));
        let log = File::create(site.path().join(format!("{node}.log"))).unwrap();
        Daemon(command.env("LARKSPUR_LOG", "trace").stderr(log).spawn().unwrap())
    };
    // One token reaches the table through the file, and one through a running intake.
    let first = site.add_publisher();
    let daemons = NODES.map(start);
    (0..4).for_each(|machine| site.await_status(machine, |status| status["ready"] == true));
    let tokens = [first, site.ok("token add news")];
    for token in &tokens {
        assert_eq!([site.purge(0, token), site.purge(0, &format!("{token}x"))], [200, 401]);
    }
    site.ok(&format!("token revoke {}", tokens[0]));
    assert_eq!(site.purge(1, &tokens[0]), 401);
    drop(daemons);

    let files = files_under(site.path());
    let holders = |text: &str| -> Vec<_> {
        let holds = |path: &&PathBuf| String::from_utf8_lossy(&fs::read(path).unwrap()).contains(text);
        files.iter().filter(holds).map(|path| path.strip_prefix(site.path()).unwrap()).collect()
    };
    // The search does reach the file, the table's store and the logs.
    let with_host = holders("news.example");
    assert!(with_host.contains(&Path::new("publishers.jsonl")));
    assert!(with_host.iter().any(|path| path.starts_with("data/intake-london")), "{with_host:?}");
    assert!(holders("epoch").contains(&Path::new("intake-london.log")));
    for token in &tokens {
        assert_eq!(holders(&token[token.len() - 16..]), [""; 0].map(Path::new));
    }
}

#[test]
fn a_token_in_the_wrong_field_is_not_quoted() {
    let site = Site::init();
    let token = site.add_publisher();
    let log = site.path().join("log");
    let mut london = site.command("intake --config intake-london.toml");
    let _daemons = [
        Daemon(london.stderr(File::create(&log).unwrap()).spawn().unwrap()),
        site.start(NODES[1]),
        site.start(NODES[2]),
    ];
    site.await_status(0, |status| status["ready"] == true);
    site.edit("publishers.jsonl", r#""id":"news""#, &format!(r#""id":"news","purges_per_s":"{token}""#));
    site.await_status(0, |status| status["reload_errors"][0].is_string());
    let misplaced = site.refused(&format!("token revoke {token} {token}"));
    assert!(
        misplaced.contains("unexpected argument") && !misplaced.contains(&token[token.len() - 16..]),
        "{misplaced}"
    );
    eventually("the error is logged", || fs::read_to_string(&log).unwrap().contains("invalid type"));
    let refusal = site.refused("check --config intake-london.toml");
    for text in [site.status(0).to_string(), fs::read_to_string(&log).unwrap(), refusal] {
        assert!(text.contains("invalid type") && !text.contains(&token[token.len() - 16..]), "{text}");
    }
}

#[test]
fn a_command_whose_output_is_closed_or_full_still_says_what_it_did() {
    let site = Site::init();
    site.add_publisher();
    let closed = || Stdio::from(std::io::pipe().unwrap().1);
    let full = || Stdio::from(File::create("/dev/full").unwrap());
    for output in [closed, full] {
        let status = |line| site.command(line).stdout(output()).stderr(output()).status().unwrap().code();
        assert_eq!(status("check --config intake-london.toml"), Some(0));
        assert_eq!(status("publisher remove nobody"), Some(2));
        let unseen = site.command("token add news").stdout(output()).output().unwrap();
        assert_eq!(unseen.status.code(), Some(2));
        assert!(String::from_utf8(unseen.stderr).unwrap().contains("larkspur token revoke"));
    }
    let _daemons = site.start_all();
    for (options, machine) in [("--json ", 0), ("", 3)] {
        let mut command = site.command(&format!("status {options}{}", site.admin(machine)));
        assert_eq!(command.stdout(full()).status().unwrap().code(), Some(2), "a lost status is no success");
        assert_ne!(command.stdout(closed()).status().unwrap().code(), Some(2));
    }
}

#[test]
fn one_wrong_wall_clock_neither_prolongs_a_token_nor_shortens_one() {
    for shift_s in [-86_400, 86_400] {
        let mut machines = Machines::start();
        let library = machines.site.build_library("operate/wrong_date.c", &format!("SHIFT_S={shift_s}"));
        let [brief, lasting] = [1, 3600].map(|life| {
            let line = machines.on(0, &format!("token add a --no-wait --expires-in-s {life}"));
            let made = machines.site.command(&line).env("LD_PRELOAD", &library).output().unwrap();
            assert!(made.status.success(), "{made:?}");
            String::from_utf8(made.stdout).unwrap().trim().to_owned()
        });
        machines.daemons[2] = None;
        let mut command = machines.site.command(&format!("intake --config {0}/{0}.toml", NODES[2]));
        machines.daemons[2] = Some(Daemon(command.env("LD_PRELOAD", library).spawn().unwrap()));
        machines.site.await_status(2, |status| status["ready"] == true);
        eventually("it goes by the others' clocks", || {
            [&brief, &lasting].map(|token| machines.site.purge(2, token)) == [401, 200]
        });
        eventually("the others go by theirs", || {
            [&brief, &lasting].map(|token| machines.site.purge(0, token)) == [401, 200]
        });
    }
}

/// With the third intake down, nothing outvotes the clock that is behind.
#[test]
fn an_intake_that_starts_on_a_clock_that_is_behind_takes_no_expired_token_and_misdates_no_purge() {
    let mut machines = Machines::start();
    let library = machines.site.build_library("operate/wrong_date.c", "SHIFT_S=-86400");
    let brief = machines.run(0, "token add a --no-wait --expires-in-s 1");
    // Tokyo's purge is copied to the intake that will restart, and shows it that its clock is behind.
    machines.purge(1, &machines.tokens[0], "a.example");
    eventually("the token has expired", || machines.site.purge(0, brief.trim()) == 401);
    machines.daemons[1..3].fill_with(|| None);
    let mut command = machines.site.command(&format!("intake --config {0}/{0}.toml", NODES[2]));
    machines.daemons[2] = Some(Daemon(command.env("LD_PRELOAD", library).spawn().unwrap()));
    let url = format!("http://{}:7402/v1/purges", machines.site.ip(2));
    let purge = |token: &str| {
        let reply = client().post(&url).bearer_auth(token).json(&json!({"tags": ["dated"]})).send();
        reply.is_ok_and(|reply| reply.status() == 200)
    };
    eventually("a token with no expiry works", || {
        assert!(!purge(brief.trim()), "an expired token works");
        purge(&machines.tokens[0])
    });
    assert!(!purge(brief.trim()), "an expired token works");
    let search = format!("http://{}:7402/v1/purges?tag=dated&since=1h", machines.site.ip(0));
    eventually("the purge is dated today", || {
        let listing = client().get(&search).bearer_auth(&machines.tokens[0]).send().unwrap();
        listing.json::<Value>().unwrap()["purges"][0]["understood"]["tags"] == json!(["dated"])
    });
}
