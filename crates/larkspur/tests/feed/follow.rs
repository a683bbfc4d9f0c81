//! `larkspur follow`.

use std::collections::HashSet;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::common::{LARKSPUR, client, eventually};
use crate::rig::{Network, THREE, field};

struct Follower(Child);

impl Follower {
    /// It adds to the file `out`, and returns once it has a cursor.
    fn start(network: &Network, cities: &[&str], folder: &Path) -> Self {
        let mut command = command(network, cities, folder);
        let out = File::options().append(true).create(true).open(folder.join("out")).unwrap();
        let follower = Self(command.stdout(out).stderr(Stdio::null()).spawn().unwrap());
        eventually("it has a cursor", || folder.join("cursor").exists());
        follower
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn command(network: &Network, cities: &[&str], folder: &Path) -> Command {
    let mut command = Command::new(LARKSPUR);
    command.args(["follow", "--intake", &Vec::from_iter(cities.iter().map(|it| network.url(it))).join(",")]);
    command.arg("--cursor-file").arg(folder.join("cursor")).env("LARKSPUR_TOKEN", network.operator());
    command
}

/// A follower that is killed may leave part of a line, just before the next one's first heartbeat.
fn printed(folder: &Path) -> Vec<Value> {
    fs::read_to_string(folder.join("out")).unwrap().lines().flat_map(serde_json::from_str).collect()
}

#[test]
fn it_misses_nothing_acknowledged_while_intakes_are_killed_wiped_and_cut_off_and_it_is_killed() {
    let cities = ["london", "paris", "frankfurt", "amsterdam", "washington"];
    let (network, folder) = (Network::start(&cities), tempfile::tempdir().unwrap());
    let (folder, acknowledged, is_over) = (folder.path(), Mutex::new(Vec::new()), AtomicBool::new(false));
    let mut follower = Follower::start(&network, &cities, folder);
    let publish = |city: &str| {
        for page in (0..).take_while(|_| !is_over.load(Relaxed)) {
            let urls = json!([format!("https://p0.example/{city}/{page}")]);
            let request =
                client().post(format!("{}/v1/purges", network.url(city))).bearer_auth(network.token(0));
            match request.json(&json!({"urls": urls})).send() {
                Ok(reply) if reply.status() == 200 => acknowledged.lock().push(urls),
                _ => std::thread::sleep(Duration::from_millis(50)),
            }
        }
    };
    let await_purges = |city: &str| {
        let (before, part) = (acknowledged.lock().len(), format!("/{city}/"));
        let is_its = |urls: &&Value| urls[0].as_str().unwrap().contains(&part);
        eventually("it takes purges", || acknowledged.lock()[before..].iter().filter(is_its).count() > 5);
    };
    std::thread::scope(|threads| {
        cities.into_iter().for_each(|city| _ = threads.spawn(move || publish(city)));
        let story = threads.spawn(|| {
            for (city, fault) in [
                ("london", json!({"fault": "kill", "where": "london", "for_ms": 1000})),
                ("paris", json!({"fault": "wipe", "where": "paris", "for_ms": 1000})),
                ("london", json!({"fault": "partition", "sides": [["london"], ["rest"]], "for_ms": 3000})),
            ] {
                await_purges(city);
                network.strike(fault);
                await_purges("washington");
                _ = follower.0.kill();
                _ = follower.0.wait();
                await_purges(city);
                follower = Follower::start(&network, &cities, folder);
            }
        });
        let outcome = story.join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
    eventually("it has printed each", || {
        let lines = printed(folder);
        let urls = HashSet::<_>::from_iter(field(&lines, "urls"));
        acknowledged.lock().iter().all(|it| urls.contains(it))
    });
}

#[test]
fn a_cursor_of_another_network_gets_410_and_then_a_flush_and_no_two_share_a_file() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, former) = (folder.path(), Network::start(&THREE).cursor("paris"));
    let network = Network::start(&THREE);
    assert_eq!(network.ask("paris", network.operator(), &format!("after={former}")).status(), 410);
    fs::write(folder.join("cursor"), json!({"cursor": former, "owes_flush": false}).to_string()).unwrap();

    let _follower = Follower::start(&network, &THREE, folder);
    eventually("it says to flush", || field(&printed(folder), "flush").contains(&&json!(true)));
    let id = network.purge("london", 0, json!({"tags": ["t"]}));
    eventually("it goes on", || field(&printed(folder), "id").contains(&&id));
    let second = command(&network, &THREE, folder).output().unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("another follower is using"), "{second:?}");
}

#[test]
fn it_refuses_a_damaged_cursor_file_and_leaves_it_as_it_is() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("cursor");
    for text in ["", r#"{"cursor": "AAAA", "owes_fl"#, r#"{"owes_flush": false}"#, r#"{"cursor": null}"#] {
        fs::write(&file, text).unwrap();
        let mut command = Command::new(LARKSPUR);
        command.args(["follow", "--intake", "http://127.0.0.1:9", "--cursor-file"]).arg(&file);
        let mut follower =
            Follower(command.env("LARKSPUR_TOKEN", "t").stderr(Stdio::piped()).spawn().unwrap());
        eventually("it ends", || follower.0.try_wait().unwrap().is_some());
        let error = std::io::read_to_string(follower.0.stderr.take().unwrap()).unwrap();
        assert!(!follower.0.wait().unwrap().success() && error.contains("is damaged"), "{text}: {error}");
        assert_eq!(fs::read_to_string(&file).unwrap(), text);
    }
}

#[test]
fn a_start_brings_a_flush_after_lines_went_into_a_pipe_and_not_after_they_went_into_a_file() {
    let network = Network::start(&THREE);
    for is_piped in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let (folder, mut command) = (folder.path(), command(&network, &THREE, folder.path()));
        let follower = match is_piped {
            true => Follower(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()),
            false => Follower::start(&network, &THREE, folder),
        };
        let saved = || serde_json::from_slice::<Value>(&fs::read(folder.join("cursor")).unwrap()).unwrap();
        eventually("it has a cursor", || folder.join("cursor").exists());
        let id = network.purge("london", 0, json!({"tags": ["unread"]}));
        eventually("the cursor has passed the purge", || {
            let rest = network.lines_after("london", network.operator(), saved()["cursor"].as_str().unwrap());
            !field(&rest, "id").contains(&&id)
        });
        drop(follower);

        let _follower = Follower::start(&network, &THREE, folder);
        let later = network.purge("london", 0, json!({"tags": ["later"]}));
        eventually("it goes on", || field(&printed(folder), "id").contains(&&later));
        assert_eq!(field(&printed(folder), "cause").contains(&&json!("purges_missed")), is_piped);
    }
}
