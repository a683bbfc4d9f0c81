//! The history, as intakes die, leave and are replaced.

use std::fs;
use std::process::Command;
use std::time::Duration;

use larkspur_harness::Signal;
use serde_json::{Value, json};

use crate::common::{client, eventually, send_signal};
use crate::machines::Machines;
use crate::packet_keys::await_count;
use crate::reroutes::stop_edge;
use crate::revocation::add_edge;
use crate::site::{Daemon, NODES, Site};

impl Site {
    fn take(&self, machine: usize, token: &str, body: Value) -> String {
        let url = format!("http://{}:7402/v1/purges", self.ip(machine));
        let reply: Value = client().post(url).bearer_auth(token).json(&body).send().unwrap().json().unwrap();
        reply["id"].as_str().unwrap_or_else(|| panic!("{reply}")).into()
    }

    /// Five of these requests take about a second to copy.
    fn take_bulk(&self, machine: usize, token: &str, requests: usize) -> Vec<String> {
        let tags =
            || Vec::from_iter((0..2_500).map(|_| String::from_iter((0..64).map(|_| fastrand::lowercase()))));
        (0..requests).map(|_| self.take(machine, token, json!({"tags": tags()}))).collect()
    }

    fn look_up(&self, machine: usize, token: &str, id: &str) -> u16 {
        let url = format!("http://{}:7402/v1/purges?id={id}", self.ip(machine));
        client().get(url).bearer_auth(token).send().unwrap().status().as_u16()
    }

    /// The exit status of `larkspur history`, and all that it printed.
    fn history(&self, arguments: &str) -> (Option<i32>, String) {
        let output = self.run(&format!("history {arguments}"));
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    fn await_refill(&self, machine: usize) {
        eventually("status exits 0", || {
            self.run(&format!("status {}", self.admin(machine))).status.success()
        });
    }

    fn await_copy_in_london(&self, key: &str) {
        let copy = self.path().join("data/intake-london/history/history.sqlite-wal");
        // An intake can be ready before it has made the file.
        eventually("London has a copy", || {
            fs::read(&copy).is_ok_and(|it| String::from_utf8_lossy(&it).contains(key))
        });
    }

    /// Starts on empty disks but for London's history. The daemons must have stopped.
    fn restore_with_history(&self) -> Vec<Daemon> {
        let (history, backup) = (self.path().join("data/intake-london/history"), self.path().join("backup"));
        fs::rename(&history, &backup).unwrap();
        (0..3).for_each(|machine| self.wipe(machine));
        fs::create_dir_all(&history).unwrap();
        fs::rename(&backup, &history).unwrap();
        self.restore()
    }

    /// The guide's last steps.
    fn restore(&self) -> Vec<Daemon> {
        let daemons = NODES.map(|name| self.start(name)).into();
        eventually("it is approved", || self.run("publisher approve --no-wait").status.success());
        (0..4).for_each(|machine| self.await_status(machine, |status| status["ready"] == true));
        (0..3).for_each(|machine| self.await_refill(machine));
        daemons
    }

    /// Puts a file where the intake will want the folder of its spool.
    fn break_spool(&self, machine: usize) {
        let history = self.path().join("data").join(NODES[machine]).join("history");
        fs::create_dir_all(&history).unwrap();
        fs::write(history.join("spool"), "").unwrap();
    }

    fn wipe(&self, machine: usize) {
        fs::remove_dir_all(self.path().join("data").join(NODES[machine])).unwrap();
    }
}

#[test]
fn removing_a_dead_intake_leaves_a_warning_about_its_time_only() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    site.take(2, &token, json!({"tags": ["farewell"]}));
    site.await_copy_in_london("farewell");
    drop(daemons.remove(2));
    site.ok("intakes remove chicago");
    eventually("it is no longer listed", || !site.ok("intakes list").contains("chicago"));
    let (status, text) = site.history("--since 1h");
    assert!(status == Some(1) && text.contains("chicago was removed"), "{text}");
    eventually("a later time is complete", || site.history("--since 1s").0 == Some(0));
}

#[test]
fn a_clean_replacement_of_an_intake_leaves_no_warning_at_any_step() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    let id = site.take(2, &token, json!({"tags": ["farewell"]}));
    let assert_complete = |step: &str| {
        let (status, text) = site.history("--since 1h");
        assert!(status == Some(0) && text.contains(&id), "once it is {step}: {text}");
    };
    site.ok("intakes remove chicago");
    eventually("Chicago has stopped", || daemons[2].0.try_wait().unwrap().is_some());
    eventually("it is no longer listed", || !site.ok("intakes list").contains("chicago"));
    assert_complete("removed");
    let add = format!("intakes add oslo={}:7400", site.ip(4));
    site.write_oslos_config(&site.ok(&format!("{add} --no-wait")));
    assert_complete("to have an heir");
    daemons.push(site.start("intake-oslo"));
    site.ok(&add);
    site.await_refill(4);
    assert_complete("replaced");

    site.wipe(2);
    let add = format!("intakes add chicago={}:7400", site.ip(2));
    site.ok(&format!("{add} --no-wait"));
    assert_complete("added again");
    daemons.push(site.start(NODES[2]));
    site.ok(&add);
    site.await_refill(2);
    assert_complete("started");
}

/// Chicago takes a purge, gets the signal, and comes back on a new disk. Returns what a search for that purge gives.
fn search_after_a_new_disk(signal: Signal, is_keeper_paused: bool) -> (Option<i32>, String) {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    site.take(2, &token, json!({"tags": ["early"]}));
    site.await_copy_in_london("early");
    if is_keeper_paused {
        send_signal(daemons[0].0.id(), Signal::STOP);
        // London's open question gets this one.
        site.take(2, &token, json!({"tags": ["early"]}));
        site.look_up(2, &token, &site.take(2, &token, json!({"tags": ["early"]})));
        std::thread::sleep(Duration::from_secs(3));
    }
    site.take(2, &token, json!({"tags": ["farewell"]}));
    send_signal(daemons[2].0.id(), signal);
    daemons[2].0.wait().unwrap();
    send_signal(daemons[0].0.id(), Signal::CONT);
    site.wipe(2);
    daemons.push(site.start(NODES[2]));
    (0..3).for_each(|machine| site.await_refill(machine));
    site.history("--tag farewell")
}

#[test]
fn an_intake_that_is_stopped_for_a_new_disk_leaves_no_gap() {
    let (status, text) = search_after_a_new_disk(Signal::TERM, false);
    assert!(status == Some(0) && text.matches("tag farewell").count() == 1, "{text}");
}

#[test]
fn a_stop_waits_for_a_keeper_whose_disk_is_slow() {
    let site = Site::init();
    let token = site.add_publisher();
    let library = site.build_library("disk/slow_journal.c", r#"HUNG_FILES="history.sqlite""#);
    let mut london = site.command("intake --config intake-london.toml");
    let mut daemons = vec![Daemon(london.env("LD_PRELOAD", library).spawn().unwrap())];
    daemons.extend(NODES[1..].iter().map(|name| site.start(name)));
    (0..3).for_each(|machine| site.await_status(machine, |status| status["ready"] == true));
    (0..3).for_each(|machine| site.await_refill(machine));
    let hang = site.path().join("hang-writes");
    fs::write(&hang, "").unwrap();
    // London's open question gets this one, and it asks for no more until that is written.
    site.look_up(2, &token, &site.take(2, &token, json!({"tags": ["early"]})));
    site.take(2, &token, json!({"tags": ["farewell"]}));
    send_signal(daemons[2].0.id(), Signal::TERM);
    // This is how slow the disk is.
    std::thread::sleep(Duration::from_secs(3));
    fs::remove_file(hang).unwrap();
    daemons[2].0.wait().unwrap();
    site.wipe(2);
    daemons.push(site.start(NODES[2]));
    (0..3).for_each(|machine| site.await_refill(machine));
    eventually("the record is found, and nothing is missing", || {
        let (status, text) = site.history("--tag farewell");
        status == Some(0) && text.contains("tag farewell")
    });
}

#[test]
fn a_record_that_its_keeper_has_yet_to_copy_outlives_its_disk() {
    let (status, text) = search_after_a_new_disk(Signal::KILL, true);
    // A request that was never acknowledged may still be missing.
    assert!(status == Some(1) && text.contains("chicago failed"), "the crash is not owned up to: {text}");
    assert!(text.matches("tag farewell").count() == 1, "the record is lost: {text}");
}

#[test]
fn every_acknowledged_record_outlives_a_power_cut_that_costs_its_intake_the_disk() {
    let site = Site::init();
    let token = site.add_publisher();
    let daemons = site.start_all();
    let mut ids = site.take_bulk(2, &token, 3);
    ids.extend((0..50).map(|number| site.take(2, &token, json!({"tags": [number.to_string()]}))));
    daemons.iter().for_each(|daemon| send_signal(daemon.0.id(), Signal::KILL));
    drop(daemons);
    site.wipe(2);
    let _daemons = NODES.map(|name| site.start(name));
    let url = format!("http://{}:7402/v1/purges?since=1h", site.ip(0));
    eventually("each is listed as acknowledged", || {
        let listing = client().get(&url).bearer_auth(&token).send().and_then(|it| it.json::<Value>());
        let purges = listing.ok().and_then(|it| it["purges"].as_array().cloned()).unwrap_or_default();
        ids.iter().all(|id| purges.iter().any(|it| it["id"] == **id && it["acknowledged"] == true))
    });
    eventually("the last is found by its ID", || site.look_up(2, &token, &ids[ids.len() - 1]) == 200);
}

#[test]
fn a_record_outlives_its_intakes_disk_and_then_its_only_witnesss_if_status_has_exited_0_between() {
    let site = Site::init();
    let token = site.add_publisher();
    // Chicago can neither witness London's purges nor copy the rows that Tokyo makes of them.
    site.break_spool(2);
    fs::create_dir(site.path().join("data/intake-chicago/history/history.sqlite")).unwrap();
    let mut daemons = site.start_all();
    site.await_refill(0);
    let ids =
        Vec::from_iter((0..20).map(|number| site.take(0, &token, json!({"tags": [number.to_string()]}))));
    for machine in [0, 1] {
        send_signal(daemons[machine].0.id(), Signal::KILL);
        daemons[machine].0.wait().unwrap();
        site.wipe(machine);
        daemons[machine] = site.start(NODES[machine]);
        site.await_refill(machine);
    }
    eventually("each is found", || ids.iter().all(|id| site.look_up(0, &token, id) == 200));
}

#[test]
fn purges_go_on_without_a_witness_if_every_other_intake_says_that_it_cannot_be_one() {
    let site = Site::init();
    let token = site.add_publisher();
    (1..3).for_each(|machine| site.break_spool(machine));
    let _daemons = site.start_all();
    let id = site.take(0, &token, json!({"tags": ["unwitnessed"]}));
    eventually("it is found", || site.look_up(0, &token, &id) == 200);
}

#[test]
fn a_request_in_several_parts_has_a_record_though_its_sender_hangs_up() {
    let site = Site::init();
    let token = site.add_publisher();
    let daemons = site.start_all();
    let url = format!("http://{}:7402/v1/purges", site.ip(0));
    // Each has four readings.
    let urls = Vec::from_iter((0..10_000).map(|page| format!("news.example/{page}?a&b")));
    fs::write(site.path().join("body.json"), json!({"urls": urls}).to_string()).unwrap();
    let unsaved = || site.status(0)["intake"]["unsaved_purges"].as_u64().unwrap();
    // An intake that has already noticed the pause takes nothing.
    eventually("its sender hangs up while a part is being saved", || {
        site.await_status(0, |status| status["ready"] == true);
        daemons[1..3].iter().for_each(|it| send_signal(it.0.id(), Signal::STOP));
        // Only HTTP/2 ends a request's handler when its client hangs up.
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--http2-prior-knowledge", "--max-time", "0.5"]);
        curl.args(["--oauth2-bearer", &token, "--data-binary", "@body.json", &url]).current_dir(site.path());
        let has_hung_up = !curl.output().unwrap().status.success() && unsaved() > 0;
        daemons[1..3].iter().for_each(|it| send_signal(it.0.id(), Signal::CONT));
        has_hung_up
    });
    eventually("it is listed", || site.history("--since 1h").1.contains("news.example/0?"));
}

#[test]
fn a_run_that_could_not_open_its_history_is_owned_up_to_and_its_witnesses_keep_its_records() {
    let site = Site::init();
    let token = site.add_publisher();
    let file = site.path().join("data/intake-tokyo/history/history.sqlite");
    fs::create_dir_all(&file).unwrap();
    let mut daemons = site.start_all();
    let id = site.take(1, &token, json!({"tags": ["unrecorded"]}));
    eventually("a witness has adopted it", || {
        let status = site.look_up(0, &token, &id);
        assert_ne!(status, 404);
        status == 200
    });
    drop(daemons.remove(1));
    fs::remove_dir(&file).unwrap();
    daemons.push(site.start(NODES[1]));
    site.await_refill(1);
    let (status, text) = site.history("--tag unrecorded");
    assert!(status == Some(1) && text.contains("what the one in tokyo took"), "{text}");
    assert_eq!(site.look_up(0, &token, &id), 200);
}

#[test]
fn refused_requests_are_found_by_ids_that_no_restart_repeats() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    let mut ids = Vec::new();
    for tag in ["before", "after"] {
        let url = format!("http://{}:7402/v1/purges", site.ip(0));
        // An intake that has already noticed the pause refuses the purge outright, and lists nothing.
        eventually("a refusal is listed", || {
            site.await_status(0, |status| status["ready"] == true);
            daemons[1..3].iter().for_each(|it| send_signal(it.0.id(), Signal::STOP));
            client().post(&url).bearer_auth(&token).json(&json!({"tags": [tag]})).send().unwrap();
            daemons[1..3].iter().for_each(|it| send_signal(it.0.id(), Signal::CONT));
            let listing = client().get(format!("{url}?tag={tag}")).bearer_auth(&token).send().unwrap();
            let listed = listing.json::<Value>().unwrap()["purges"][0].clone();
            ids.extend(listed["id"].as_str().filter(|_| listed["acknowledged"] == false).map(String::from));
            listed["acknowledged"] == false
        });
        daemons[0].0.kill().unwrap();
        daemons[0].0.wait().unwrap();
        daemons[0] = site.start(NODES[0]);
    }
    assert_ne!(ids[0], ids[1]);
    site.await_status(0, |status| status["ready"] == true);
    for (id, tag) in ids.iter().zip(["tag before", "tag after"]) {
        eventually("its publisher finds it", || site.look_up(0, &token, id) == 200);
        eventually("so does an operator", || site.history(&format!("--id {id}")).1.contains(tag));
        let receipt = client().get(format!("http://{}:7402/v1/purges/{id}", site.ip(0))).bearer_auth(&token);
        assert_eq!(receipt.send().unwrap().status(), 404);
    }
}

#[test]
fn an_operator_finds_a_removed_publishers_purge_by_its_id() {
    let site = Site::init();
    let token = site.add_publisher();
    let _daemons = site.start_all();
    let id = site.take(0, &token, json!({"tags": ["farewell"]}));
    site.ok("publisher remove news --wait");
    let (status, text) = site.history(&format!("--id {id}"));
    assert!(status == Some(0) && text.contains("farewell"), "{text}");
}

#[test]
fn an_answer_by_id_or_for_a_moved_host_is_whole_or_says_that_it_is_not() {
    let site = Site::init();
    let token = site.add_publisher();
    let _daemons = site.start_all();
    let long = (0..10_000).map(|number| format!("news.example/{number}/{}", "x".repeat(150)));
    let id = site.take(0, &token, json!({"urls": Vec::from_iter(long)}));
    let (status, text) = site.history(&format!("--id {id}"));
    assert!(status == Some(1) && text.contains("too long to keep whole"), "{status:?}");

    let id = site.take(0, &token, json!({"urls": ["news.example/a"]}));
    site.ok("publisher set news --host other.example");
    site.ok("publisher add shop --host news.example --origin http://127.0.0.1:9 --wait");
    let unrelated = site.take(0, &token, json!({"all": true}));
    let (_, text) = site.history("--url news.example/a");
    assert!(text.contains(&id) && !text.contains(&unrelated), "{text}");
    for arguments in ["--url news.example/a", "--url news.example/a --publisher news"] {
        let (status, text) = site.history(arguments);
        assert!(status == Some(1) && text.contains("news may have had this host"), "{text}");
    }
}

#[test]
fn a_search_owns_up_to_the_tags_and_purges_of_everything_of_a_hosts_former_owner() {
    let site = Site::init();
    let token = site.add_publisher();
    let _daemons = site.start_all();
    site.ok("publisher set news --host news.example --host *.news.example --host a.example --wait");
    let search = |arguments, purge| {
        site.take(0, &token, purge);
        let (status, text) = site.history(arguments);
        assert!(status == Some(1) && text.contains("news may have had this host"), "{text}");
    };
    site.ok("publisher set news --host news.example --host *.news.example");
    site.ok(
        "publisher add shop --host shop.news.example --host a.example --origin http://127.0.0.1:9 --wait",
    );
    search("--url a.example/a --tag sale", json!({"tags": ["sale"]}));
    search("--url shop.news.example/a", json!({"all": true}));
}

#[test]
fn a_restore_keeps_a_hosts_former_owner_and_so_its_purge_of_everything() {
    let site = Site::init();
    let token = site.add_publisher();
    let daemons = site.start_all();
    let id = site.take(0, &token, json!({"all": true}));
    assert!(site.history("--url news.example/a").1.contains(&id));
    site.ok("publisher set news --host other.example");
    site.ok("publisher add shop --host news.example --origin http://127.0.0.1:9 --wait");
    drop(daemons);

    let _daemons = site.restore_with_history();
    assert!(site.history("--since 1h").1.contains(&id));
    let (_, text) = site.history("--url news.example/a");
    assert!(
        text.contains(&id) || text.contains("may have had this host"),
        "the purge is left out unsaid: {text}"
    );
}

#[test]
fn intakes_that_are_replaced_as_soon_as_status_exits_0_lose_no_history() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = Vec::from_iter(site.start_all().into_iter().map(Some));
    let ids = site.take_bulk(0, &token, 30);
    let is_listed = |text: &str| ids.iter().all(|id| text.contains(id));
    assert!(is_listed(&site.history("--since 1h").1));
    for machine in [1, 0, 1] {
        daemons[machine] = None;
        site.wipe(machine);
        daemons[machine] = Some(site.start(NODES[machine]));
        site.await_refill(machine);
    }
    let (_, text) = site.history("--since 1h");
    assert!(is_listed(&text), "{text}");
}

#[test]
fn an_intake_that_leaves_waits_for_both_keepers() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    let ids = site.take_bulk(1, &token, 50);
    // After a restart, `status` tells when Chicago's copy is whole. London has none so far.
    drop(daemons.remove(2));
    daemons.push(site.start(NODES[2]));
    site.await_refill(2);
    site.ok("intakes remove tokyo");
    eventually("Tokyo has stopped", || daemons[1].0.try_wait().unwrap().is_some_and(|it| it.success()));
    daemons.pop();
    site.wipe(2);
    daemons.push(site.start(NODES[2]));
    [0, 2].into_iter().for_each(|machine| site.await_refill(machine));
    let lost = ids.iter().filter(|id| site.look_up(0, &token, id) != 200);
    assert_eq!(lost.count(), 0);
}

#[test]
fn an_intake_that_leaves_hands_over_the_records_that_it_holds_as_a_witness() {
    let site = Site::init();
    let token = site.add_publisher();
    // Tokyo is Chicago's only witness, and Chicago will write no rows for London to copy.
    site.break_spool(0);
    let library = site.build_library("disk/slow_journal.c", r#"HUNG_FILES="history.sqlite""#);
    let mut chicago = site.command("intake --config intake-chicago.toml");
    let _chicago = Daemon(chicago.env("LD_PRELOAD", library).spawn().unwrap());
    let _daemons = [0, 1, 3].map(|machine| site.start(NODES[machine]));
    (0..3).for_each(|machine| site.await_status(machine, |status| status["ready"] == true));
    (0..3).for_each(|machine| site.await_refill(machine));
    fs::write(site.path().join("hang-writes"), "").unwrap();
    site.take(2, &token, json!({"tags": ["witnessed"]}));
    // The command does not return while Chicago's history hangs.
    let _removal = Daemon(site.command("intakes remove tokyo").spawn().unwrap());
    site.await_copy_in_london("witnessed");
}

#[test]
fn disks_that_are_briefly_full_at_both_keepers_cost_no_record() {
    let site = Site::init();
    let token = site.add_publisher();
    let library = site.build_library("disk/read_only.c", "REFUSAL=ENOSPC");
    let start = |name| {
        let mut command = site.command(&format!("intake --config {name}.toml"));
        Daemon(command.env("LD_PRELOAD", &library).spawn().unwrap())
    };
    let _daemons = [start(NODES[0]), start(NODES[1]), site.start(NODES[2]), site.start(NODES[3])];
    (0..3).for_each(|machine| site.await_status(machine, |status| status["ready"] == true));
    (0..3).for_each(|machine| site.await_refill(machine));
    let await_metric = |machine, name: &str, least: u64| {
        eventually(name, || {
            let text = client()
                .get(format!("http://{}/metrics", site.admin(machine)))
                .send()
                .unwrap()
                .text()
                .unwrap();
            text.lines()
                .filter_map(|line| line.strip_prefix(name)?.trim().parse().ok())
                .any(|it: u64| it >= least)
        })
    };
    let mut ids = site.take_bulk(0, &token, 15);
    (0..2).for_each(|machine| await_metric(machine, "larkspur_intake_history_bytes", 2 << 20));
    let flags =
        [0, 1].map(|it| site.path().join(format!("data/{}/history/history.sqlite-wal.read-only", NODES[it])));
    flags.iter().for_each(|flag| fs::write(flag, "").unwrap());
    ids.extend([0, 1].map(|machine| site.take(machine, &token, json!({"tags": ["meanwhile"]}))));
    (0..2).for_each(|machine| await_metric(machine, "larkspur_intake_history_failures", 1));
    flags.iter().for_each(|flag| fs::remove_file(flag).unwrap());
    eventually("each is found", || ids.iter().all(|id| site.look_up(2, &token, id) == 200));
    eventually("nothing is missing", || site.history("--tag meanwhile").0 == Some(0));
}

/// Searches and the feed could otherwise not have its records until there is room.
#[test]
fn witnesses_adopt_the_records_that_wait_for_room_at_their_intake() {
    let site = Site::init();
    let token = site.add_publisher();
    let library = site.build_library("disk/read_only.c", "REFUSAL=ENOSPC");
    let mut london = site.command("intake --config intake-london.toml");
    let _london = Daemon(london.env("LD_PRELOAD", library).spawn().unwrap());
    let _daemons = [1, 2, 3].map(|machine| site.start(NODES[machine]));
    (0..3).for_each(|machine| site.await_status(machine, |status| status["ready"] == true));
    (0..3).for_each(|machine| site.await_refill(machine));
    fs::write(site.path().join("data/intake-london/history/history.sqlite-wal.read-only"), "").unwrap();
    for tag in ["first", "second"] {
        let id = site.take(0, &token, json!({"tags": [tag]}));
        eventually("it is found", || site.look_up(2, &token, &id) == 200);
    }
}

#[test]
fn history_comes_back_from_an_intake_that_is_no_longer_its_keeper() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    let id = site.take(2, &token, json!({"tags": ["stranded"]}));
    site.await_copy_in_london("stranded");
    drop(daemons.remove(2));
    site.wipe(2);

    let index = site.ok(&format!("intakes add oslo={}:7400 --no-wait", site.ip(4)));
    site.write_oslos_config(&index);
    daemons.push(site.start("intake-oslo"));
    site.ok(&format!("intakes add oslo={}:7400", site.ip(4)));
    daemons.push(site.start(NODES[2]));
    site.await_refill(2);
    drop(daemons.remove(0));
    assert_eq!(site.look_up(2, &token, &id), 200);
}

#[test]
fn ids_from_before_and_after_a_restore_with_the_history_are_both_found() {
    let site = Site::init();
    let token = site.add_publisher();
    let take = || Vec::from_iter((0..10).map(|_| site.take(0, &token, json!({"tags": ["sale"]}))));
    let daemons = site.start_all();
    let old = take();
    // A search has them written.
    assert!(site.history("--since 1h").1.contains(&old[9]));
    drop(daemons);
    let _daemons = site.restore_with_history();
    let new = take();
    // All but the last ten digits are the purge's place.
    assert!(old.iter().any(|old| new.iter().any(|new| old[..22] == new[..22])), "{old:?} {new:?}");
    for id in new.iter().chain(&old) {
        assert_eq!([2, 1, 0].map(|machine| site.look_up(machine, &token, id)), [200; 3], "{id}");
    }
}

/// Loses every intake's folder after one purge, and leaves them stopped.
fn lose_the_history(site: &Site, back_up: impl Fn()) {
    let token = site.add_publisher();
    let daemons = site.start_all();
    let id = site.take(0, &token, json!({"tags": ["lost"]}));
    eventually("it is listed", || site.history("--since 1h").1.contains(&id));
    back_up();
    drop(daemons);
    (0..3).for_each(|machine| site.wipe(machine));
}

#[test]
fn a_search_of_the_time_before_a_restore_without_the_history_is_not_complete() {
    let site = Site::init();
    lose_the_history(&site, || drop(site.ok("publisher pull")));
    let _daemons = site.restore();
    let (status, text) = site.history("--since 1h");
    assert!(status == Some(1) && text.contains("restored from a backup"), "{text}");
    eventually("a search of the time since then is complete", || site.history("--since 1s").0 == Some(0));
}

#[test]
fn an_edge_shows_a_restore_from_a_file_that_was_never_pulled() {
    let site = Site::init();
    let [file, memory] =
        ["publishers.jsonl", "data/edge-lima-1/edge-memory.json"].map(|it| site.path().join(it));
    lose_the_history(&site, || {
        let first = fs::read(&file).unwrap();
        site.ok("token add news");
        eventually("the edge remembers a table", || {
            let text = fs::read(&memory).unwrap_or_default();
            serde_json::from_slice::<Value>(&text).is_ok_and(|memory| memory["table"].is_object())
        });
        fs::write(&file, first).unwrap();
    });
    let _daemons = NODES.map(|name| site.start(name));
    let is_incomplete =
        || matches!(site.history("--since 1h"), (Some(1), text) if text.contains("restored from a backup"));
    eventually("the search is incomplete", is_incomplete);
    site.await_status(0, |status| status["publishers_await_approval"] == true);
    site.ok("publisher approve");
    assert!(is_incomplete(), "once the loss is settled");
}

#[test]
fn so_does_the_operators_approval() {
    let site = Site::init();
    lose_the_history(&site, || ());
    let _daemons = site.restore();
    let (status, text) = site.history("--since 1h");
    assert!(status == Some(1) && text.contains("restored from a backup"), "{text}");
}

/// The exit status of `larkspur explain`, and all that it printed.
fn explain(machines: &Machines) -> (Option<i32>, String) {
    let output = machines.site.run(&format!("explain a.example/ --json --admin {}", machines.site.admin(0)));
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn explain_owns_up_to_a_silent_edge_though_another_has_joined_its_city() {
    let mut machines = Machines::start();
    stop_edge(&mut machines, Signal::KILL);
    eventually("it is missed", || explain(&machines).1.contains("cannot reach the edges in lima"));
    let (_daemon, newcomer) = (add_edge(&machines, "lima-2"), machines.site.ip(4));
    eventually("the newcomer answers", || explain(&machines).1.contains(&newcomer));
    let (status, text) = explain(&machines);
    assert!(status == Some(1) && text.contains("cannot reach 1 of the 2 edges"), "{text}");
}

#[test]
fn explain_does_not_miss_an_edge_that_has_said_goodbye() {
    let mut machines = Machines::start();
    let (_daemon, second) = (add_edge(&machines, "lima-2"), machines.site.ip(4));
    await_count(&machines, 2);
    stop_edge(&mut machines, Signal::TERM);
    eventually(
        "the answer is whole",
        || matches!(explain(&machines), (Some(0), text) if text.contains(&second)),
    );
}

#[test]
fn a_former_publishers_purge_has_no_receipt_even_with_no_record() {
    let mut machines = Machines::start();
    let id = machines.purge(0, &machines.tokens[1], "b.example")["id"].as_str().unwrap().to_owned();
    machines.run(0, "publisher remove b");
    machines.run(0, &format!("publisher add b --host b.example --origin {}", machines.origin));
    let token = machines.run(0, "token add b");
    machines.daemons[..3].fill_with(|| None);
    for name in &NODES[..3] {
        for suffix in ["", "-wal", "-shm"] {
            let file =
                machines.site.path().join(format!("{name}/data/{name}/history/history.sqlite{suffix}"));
            assert!(!file.exists() || fs::remove_file(file).is_ok());
        }
        let spool = machines.site.path().join(format!("{name}/data/{name}/history/spool"));
        assert!(!spool.exists() || fs::remove_dir_all(spool).is_ok());
    }
    machines.restart(&[0, 1, 2]);
    let (url, mut status) = (format!("http://{}:7402/v1/purges/{id}", machines.site.ip(0)), 503);
    eventually("it answers", || {
        status = client().get(&url).bearer_auth(&token).send().unwrap().status().as_u16();
        status != 503
    });
    assert!(status != 200, "it gets a receipt");
    assert_eq!(status, 404);
}
