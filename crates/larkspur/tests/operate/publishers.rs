//! The table of publishers is the same on every node, whatever happens to the files.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use larkspur_harness::{Signal, Testbed};
use larkspur_publishers::TokenHash;

use crate::common::{LARKSPUR, client, eventually};
use crate::machines::{EDGE, Machines};
use crate::site::{NODES, Site};

fn stderr(machines: &Machines, machine: usize, command: &str) -> (Option<i32>, String) {
    let output = machines.site.run(&machines.on(machine, command));
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

fn without_hash_of(token: &str, text: &str) -> String {
    let hash = serde_json::to_string(&TokenHash::of(token.as_bytes())).unwrap();
    text.replace(&format!(",{hash}"), "").replace(&hash, "")
}

fn await_no_file_error(machines: &Machines, machine: usize) {
    machines.site.await_status(machine, |status| status["reload_errors"][0].is_null());
}

#[test]
fn a_moved_host_is_purged_on_an_edge_that_never_got_the_file() {
    let machines = Machines::start();
    assert_eq!(machines.read("moving.example").as_deref(), Ok("0"));
    machines.run(0, "publisher set a --host a.example");
    machines.run(0, "publisher set b --host b.example,moving.example");
    let new = machines.change_pages();
    assert_eq!(machines.purge(0, &machines.tokens[1], "moving.example")["servers"]["applied"], 1);
    assert_eq!(machines.read("moving.example"), Ok(new));
}

#[test]
fn a_frozen_edge_drops_the_copies_of_a_host_that_moved_and_moved_back() {
    let machines = Machines::start();
    assert_eq!(machines.read("moving.example").as_deref(), Ok("0"));
    machines.signal(EDGE, Signal::STOP);
    machines.run(0, "publisher set a --host a.example");
    machines.run(0, "publisher set b --host b.example,moving.example");
    let new = machines.change_pages();
    machines.purge(0, &machines.tokens[1], "moving.example");
    machines.run(0, "publisher set b --host b.example");
    machines.run(0, "publisher set a --host a.example,moving.example");
    machines.signal(EDGE, Signal::CONT);
    machines.site.await_status(EDGE, |status| status["ready"] == true);
    assert_eq!(machines.read("moving.example"), Ok(new));
}

#[test]
fn no_receipt_is_done_while_an_edge_may_ask_a_former_origin() {
    let machines = Machines::start();
    machines.purge(0, &machines.tokens[0], "a.example");
    machines.signal(EDGE, Signal::STOP);
    machines.run(0, "publisher set a --purges-per-s 1000");
    machines.run(0, "publisher set a --origin http://127.0.0.1:9 --no-wait");
    let (code, said) = stderr(&machines, 0, "publisher set a --origin http://127.0.0.1:9 --timeout-s 2");
    assert!(code == Some(1) && said.contains("may go on asking the old origin"), "{said}");

    let url = format!("http://{}:7402/v1/purges", machines.site.ip(0));
    let ask = |request: reqwest::blocking::RequestBuilder| -> serde_json::Value {
        request.bearer_auth(&machines.tokens[0]).send().unwrap().json().unwrap()
    };
    let id = ask(client().post(&url).body(r#"{"all": true}"#))["id"].as_str().unwrap().to_owned();
    // Another publisher's later purge is done.
    machines.purge(0, &machines.tokens[1], "b.example");
    let receipt = || ask(client().get(format!("{url}/{id}")));
    assert_eq!((&receipt()["done"], &receipt()["lagging"][0]), (&false.into(), &"lima".into()));
    machines.signal(EDGE, Signal::CONT);
    eventually("it is done once the edge has heard", || receipt()["done"] == true);
    machines.run(0, "publisher set a --origin http://127.0.0.1:9");
}

#[test]
fn a_command_beside_an_empty_intake_with_no_majority_changes_nothing() {
    let mut machines = Machines::prepare();
    machines.daemons[0] = Some(machines.site.start(&format!("{0}/{0}", NODES[0])));
    machines.site.await_status(0, |_| true);
    let before = machines.file(0);
    assert!(machines.site.refused(&machines.on(0, "publisher set a --purges-per-s 5")).contains("majority"));
    assert_eq!(machines.file(0), before);
}

#[test]
fn a_revoked_token_works_nowhere_and_an_old_file_does_not_bring_it_back() {
    let mut machines = Machines::start();
    let (old, token) = (machines.file(0), machines.tokens[0].clone());
    machines.run(0, &format!("token revoke {token}"));
    let statuses = |machines: &Machines| [0, 1, 2].map(|machine| machines.site.purge(machine, &token));
    eventually("the first intake refuses it", || statuses(&machines)[0] == 401);
    assert_eq!(statuses(&machines), [401; 3]);

    // Listing also has the intake read its file now, so the old one that follows is news to it.
    assert_eq!(machines.run(0, "token list a").lines().count(), 1);
    machines.put_file(0, &old);
    machines.await_file_error(0, "revoked for good");
    machines.daemons[1] = None;
    fs::remove_dir_all(machines.site.path().join(NODES[1]).join("data")).unwrap();
    machines.restart(&[0, 1, 2]);
    assert_eq!(statuses(&machines), [401; 3]);
    machines.run(0, "publisher push --force");
    assert_eq!(statuses(&machines), [401; 3]);
}

#[test]
fn a_file_cut_short_drops_nobody() {
    let machines = Machines::start();
    machines.run(0, "publisher pull");
    let short: String = machines.file(0).split_inclusive('\n').take(11).collect();
    (0..4).for_each(|machine| machines.put_file(machine, &short));
    machines.await_file_error(0, "cut short");
    assert!(machines.read("p19.example").is_ok());

    // A command still works, and leaves the file for the operator to judge.
    let (code, said) = stderr(&machines, 0, &format!("token revoke {}", machines.tokens[0]));
    assert!(
        code == Some(0) && said.contains("left as it was") && said.contains("in force everywhere"),
        "{said}"
    );
    assert_eq!(machines.file(0), short);

    machines.run(1, "publisher pull");
    assert_eq!(machines.file(1).lines().filter(|line| line.contains("hosts")).count(), 22);
    machines.site.await_status(1, |status| status["reload_errors"][0].is_null());

    assert!(machines.site.refused(&machines.on(0, "publisher push --force")).contains("cut short"));
    assert!(machines.read("p19.example").is_ok());
}

#[test]
fn an_edit_that_takes_out_a_token_is_refused_loudly_if_the_table_has_moved_on() {
    let machines = Machines::start();
    let (site, token) = (&machines.site, &machines.tokens[0]);
    machines.run(0, "publisher pull");
    machines.run(1, "publisher set b --purges-per-s 5");
    machines.put_file(0, &without_hash_of(token, &machines.file(0)).replace("p1.example", "edited.example"));
    let warning =
        format!("STILL WORK until `larkspur token revoke`: {}", TokenHash::of(token.as_bytes()).id());
    machines.await_file_error(0, &warning);
    let metrics = client().get(format!("http://{}/metrics", site.admin(0))).send().unwrap().text().unwrap();
    assert!(metrics.contains("\nlarkspur_broken_files 1"));
    assert!(site.refused(&machines.on(0, "publisher push")).contains(&warning));
    assert!(machines.run(0, "publisher push --dry-run").contains("revoke"));
    assert_eq!((site.purge(0, token), machines.read("edited.example")), (200, Err(421)));

    assert!(stderr(&machines, 0, "publisher pull").1.contains(&warning));
    await_no_file_error(&machines, 0);
    machines.put_file(0, &without_hash_of(token, &machines.file(0)));
    eventually("the token is refused", || site.purge(1, token) == 401);
    assert!(machines.run(2, "publisher list").contains(" 5 "));
}

#[test]
fn a_generators_file_is_refused_until_it_is_pushed_with_force() {
    let machines = Machines::start();
    let (generated, token) = (machines.file(0), machines.run(1, "token add a"));
    // The same bytes again, from a program that never knew of the token or one that took it out.
    for machine in [0, 2] {
        machines.run(machine, "publisher list");
        machines.put_file(machine, &generated);
        machines.await_file_error(machine, &TokenHash::of(token.as_bytes()).id());
    }
    assert!(machines.site.refused(&machines.on(0, "publisher push")).contains("--force"));
    machines.run(0, "publisher push --force");
    assert_eq!([&token, &machines.tokens[0]].map(|token| machines.site.purge(1, token)), [401, 200]);
    await_no_file_error(&machines, 0);
}

#[test]
fn an_old_copy_is_reported_by_an_intake_that_has_never_had_a_file() {
    let mut machines = Machines::prepare();
    fs::remove_file(machines.site.path().join(NODES[2]).join("publishers.jsonl")).unwrap();
    machines.restart(&[0, 1, 2, EDGE]);
    machines.run(0, "publisher pull");
    let (old, token) = (machines.file(0), machines.run(0, "token add a"));
    machines.run(2, "publisher list");
    machines.run(2, "publisher list");
    machines.put_file(2, &old);
    machines.await_file_error(2, &TokenHash::of(token.as_bytes()).id());
}

#[test]
fn a_file_that_is_left_alone_is_never_reported() {
    let mut machines = Machines::start();
    machines.run(1, "publisher pull");
    for rate in 5..8 {
        machines.run(0, &format!("publisher set b --purges-per-s {rate}"));
    }
    for machine in [1, 2] {
        for is_wiped in [false, true] {
            machines.daemons[machine] = None;
            if is_wiped {
                fs::remove_dir_all(machines.site.path().join(NODES[machine]).join("data")).unwrap();
            }
            machines.restart(&[machine]);
            // Listing has the intake look at its file now.
            machines.run(machine, "publisher list");
            assert!(machines.site.status(machine)["reload_errors"][0].is_null());
        }
    }
}

#[test]
fn a_file_with_no_bytes_is_refused_and_changes_nothing() {
    let mut machines = Machines::start();
    let table = machines.run(1, "publisher list");
    machines.put_file(0, "");
    machines.await_file_error(0, "has no bytes");
    assert!(machines.site.refused(&machines.on(0, "publisher push --force")).contains("has no bytes"));
    machines.restart(&[0]);
    machines.await_file_error(0, "has no bytes");
    assert_eq!(machines.site.purge(0, &machines.tokens[0]), 200);
    assert_eq!(machines.run(1, "publisher list"), table);
    assert!(machines.read("p19.example").is_ok());
    assert_eq!(machines.file(0), "");
}

#[test]
fn a_token_outlives_its_lines_absence_from_the_file_unless_it_is_revoked_meanwhile() {
    let machines = Machines::start();
    machines.run(0, "publisher pull");
    let whole = machines.file(0);
    machines.put_file(0, &String::from_iter(whole.split_inclusive('\n').filter(|it| !it.contains("tokens"))));
    eventually("the publishers are gone", || machines.read("a.example") == Err(421));
    machines.run(1, &format!("token revoke {}", machines.tokens[1]));
    machines.put_file(0, &whole);
    machines.run(0, "publisher push --force");
    assert_eq!(machines.tokens.each_ref().map(|token| machines.site.purge(0, token)), [200, 401]);
}

#[test]
fn a_revocation_that_reaches_only_the_file_is_no_success_unless_that_was_asked_for() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    machines.daemons[0] = None;
    let [first, second] = machines.tokens.clone();
    let revoke = machines.on(0, &format!("token revoke {first}"));
    assert!(machines.site.refused(&revoke).contains("nothing has changed"));
    assert_eq!(machines.site.run(&format!("token revoke {second}")).status.code(), Some(1));
    machines.site.ok(&format!("{revoke} --file-only"));
    assert_eq!(machines.site.purge(1, &first), 200);

    machines.restart(&[0]);
    eventually("the file's edit is in force", || machines.site.purge(1, &first) == 401);
}

#[test]
fn an_older_file_that_a_command_wrote_is_reported_and_undoes_nothing() {
    let machines = Machines::start();
    machines.run(0, "publisher remove p0");
    let old = machines.file(0);
    machines.put_file(0, &old.replace("p1.example", "edited.example"));
    eventually("the edit is in force", || machines.read("edited.example").is_ok());
    machines.run(0, "publisher list");
    machines.put_file(0, &old);
    machines.await_file_error(0, "has changed since");
    assert!(machines.read("edited.example").is_ok());
}

#[test]
fn a_refused_file_stays_refused_through_a_restart_even_once_its_cause_has_passed() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    machines.run(2, "publisher set p0 --purges-per-s 5");
    machines.put_file(0, &machines.file(0).replace("p1.example", "edited.example"));
    machines.await_file_error(0, "has changed since");
    machines.run(2, "publisher set p0 --purges-per-s 0");
    machines.restart(&[0]);
    machines.await_file_error(0, "has changed since");
    assert_eq!(machines.read("edited.example"), Err(421));
}

#[test]
fn a_confirmed_revocation_holds_at_an_intake_that_was_frozen_meanwhile() {
    let machines = Machines::start();
    let token = &machines.tokens[0];
    let id = machines.purge(2, token, "a.example")["id"].as_str().unwrap().to_owned();
    machines.signal(2, Signal::STOP);
    let (code, said) = stderr(&machines, 0, &format!("token revoke {token} --timeout-s 1"));
    assert!(code == Some(1) && said.contains(&format!("the intake at {}", machines.site.ip(2))), "{said}");
    assert!(stderr(&machines, 0, &format!("token revoke {token}")).1.contains("is in force everywhere"));
    [0, 1].into_iter().for_each(|machine| machines.signal(machine, Signal::STOP));
    machines.signal(2, Signal::CONT);
    let look_up =
        client().get(format!("http://{}:7402/v1/purges/{id}", machines.site.ip(2))).bearer_auth(token);
    assert_ne!(look_up.send().unwrap().status(), 200);
}

#[test]
fn changes_made_at_once_on_every_intake_just_after_one_by_hand_are_all_kept() {
    let machines = &Machines::start();
    machines.run(2, "publisher pull");
    let line = format!("{{\"id\":\"new\",\"hosts\":[\"new.example\"],\"origin\":\"{}\"}}\n", machines.origin);
    machines.put_file(2, &(machines.file(2) + &line));
    let first = machines.run(2, "token add new");
    let tokens: Vec<_> = std::thread::scope(|scope| {
        let adders: Vec<_> =
            (0..6).map(|n| scope.spawn(move || machines.run(n % 2, "token add a"))).collect();
        adders.into_iter().map(|adder| adder.join().unwrap()).chain([first]).collect()
    });
    for (index, token) in tokens.iter().enumerate() {
        assert_eq!(machines.site.purge(index % 3, token), 200);
    }
    assert_eq!(machines.run(0, "token list a").lines().skip(1).count(), 7);
    assert!(machines.read("new.example").is_ok());
    (0..3).for_each(|machine| await_no_file_error(machines, machine));
}

#[test]
fn of_commands_given_at_once_every_revocation_holds_and_one_gets_the_host() {
    let machines = &Machines::start();
    let tokens = [0, 1, 2].map(|machine| machines.run(machine, "token add a"));
    let claims: Vec<_> = std::thread::scope(|scope| {
        for (machine, token) in tokens.iter().enumerate() {
            scope.spawn(move || machines.run(machine, &format!("token revoke {token}")));
        }
        let claim = |n| stderr(machines, n, &format!("publisher set p{n} --host wanted.example"));
        [0, 1, 2].map(|n| scope.spawn(move || claim(n))).map(|claim| claim.join().unwrap()).into()
    });
    let winners: Vec<_> = (0..3).filter(|&n| claims[n].0 == Some(0)).collect();
    assert_eq!(winners.len(), 1, "{claims:?}");
    for n in 0..3 {
        assert_eq!(machines.site.purge(n, &tokens[n]), 401);
        assert_eq!(claims[n].1.contains("already belongs"), n != winners[0], "{claims:?}");
    }
    let list = machines.run(0, "publisher list");
    let owner = list.lines().find(|line| line.contains("wanted.example")).unwrap();
    assert_eq!(owner.split_whitespace().next(), Some(&*format!("p{}", winners[0])));
}

#[test]
fn a_master_copy_is_pulled_edited_and_then_pushed_or_copied_to_every_intake() {
    let machines = Machines::start();
    let (site, admin) = (&machines.site, format!("--admin {}", machines.site.admin(1)));
    assert!(site.refused("publisher remove b --wait").contains("no running intake"));
    site.ok(&format!("publisher pull {admin}"));
    site.ok("publisher set b --host b.example,new.example --file-only");
    site.ok(&format!("publisher push {admin}"));
    assert!(machines.read("new.example").is_ok());

    site.ok("publisher set b --host b.example --file-only");
    let text = fs::read_to_string(site.path().join("publishers.jsonl")).unwrap();
    (0..3).for_each(|machine| machines.put_file(machine, &text));
    eventually("the host is gone", || machines.read("new.example") == Err(421));
    site.ok(&format!("publisher remove p0 {admin}"));
    assert!(!site.ok("publisher list --file-only").contains("p0.example"));
    for machine in 0..3 {
        machines.run(machine, "publisher list");
        assert!(site.status(machine)["reload_errors"][0].is_null());
    }
}

#[test]
fn an_edge_needs_no_file() {
    let mut machines = Machines::prepare();
    fs::remove_file(machines.site.path().join(NODES[EDGE]).join("publishers.jsonl")).unwrap();
    assert!(
        machines.site.ok(&format!("check --config {0}/{0}.toml", NODES[EDGE])).contains("from the network")
    );
    machines.restart(&[0, 1, 2, EDGE]);
    assert_eq!(machines.read("a.example").as_deref(), Ok("0"));
    machines.run(1, "publisher remove a");
    let version = machines.site.status(1)["intake"]["node"]["table_version"].clone();
    assert_eq!(machines.site.status(EDGE)["edge"]["table_version"], version);
    assert!(
        machines
            .site
            .ok(&format!("status {}", machines.site.admin(EDGE)))
            .contains(&format!("at version {version}"))
    );
}

#[test]
fn a_publishers_own_bound_ends_its_hits_before_anyone_elses() {
    let machines = Machines::start();
    assert!(
        machines
            .site
            .refused(&machines.on(0, "publisher set a --staleness-bound-s 1"))
            .contains("from 2 to 10")
    );
    assert!(machines.read("a.example").is_ok());
    machines.run(0, "publisher set a --staleness-bound-s 2");
    (0..3).for_each(|machine| machines.signal(machine, Signal::STOP));
    let new = machines.change_pages();
    sleep(Duration::from_secs(2));
    assert_eq!(machines.read("a.example"), Ok(new));
}

#[test]
fn a_publishers_own_bound_ends_its_receipts_before_anyone_elses() {
    let machines = Machines::start();
    machines.run(0, "publisher set a --staleness-bound-s 2");
    machines.signal(EDGE, Signal::STOP);
    let url = format!("http://{}:7402/v1/purges", machines.site.ip(1));
    let earlier =
        client().post(&url).bearer_auth(&machines.tokens[1]).body(r#"{"all": true}"#).send().unwrap();
    let earlier = format!("{url}/{}", earlier.json::<serde_json::Value>().unwrap()["id"].as_str().unwrap());
    assert_eq!(machines.purge(1, &machines.tokens[0], "a.example")["servers"]["barred"], 1);
    let receipt = client().get(earlier).bearer_auth(&machines.tokens[1]).send().unwrap();
    assert_eq!(receipt.json::<serde_json::Value>().unwrap()["done"], false);
}

#[test]
fn a_change_needs_a_token_and_a_majority() {
    let mut machines = Machines::start();
    let before = machines.file(0);
    let bare = client().get(format!("http://{}:7402/v1/table", machines.site.ip(0))).send().unwrap();
    assert_eq!(bare.status(), 401);
    // Another network's administrator, and another intake's local token.
    let neighbours =
        fs::read_to_string(machines.site.path().join("intake-tokyo/data/intake-tokyo/local-token"));
    for token in [Site::init().ok("operator add --role administrator"), neighbours.unwrap()] {
        let error =
            machines.site.refused(&format!("publisher remove a {}", machines.site.remotely(0, &token)));
        assert!(error.contains("the token is wrong"), "{error}");
    }

    (machines.daemons[1], machines.daemons[2]) = (None, None);
    assert!(machines.site.refused(&machines.on(0, "token add a")).contains("majority"));
    assert_eq!(machines.file(0), before);
}

#[test]
fn commands_work_when_the_data_folder_holds_the_files() {
    let site = Site::init();
    site.edit("intake-london.toml", "data/intake-london", ".");
    let _daemons = site.start_all();
    let token = site.add_publisher();
    assert_eq!(site.purge(0, &token), 200);
}

#[test]
fn commands_change_a_cluster_from_up_during_a_split_and_a_later_run_keeps_the_changes() {
    let options = ["--servers", "4", "--intakes", "london,paris,chicago"];
    let mut testbed = Testbed::start(LARKSPUR, &options).unwrap();
    let (file, first) = (testbed.dir().join("nodes/publishers.jsonl"), testbed.manifest().unwrap());
    testbed.fault(r#"{"fault": "partition", "sides": [["chicago"], ["rest"]], "for_ms": 3000}"#).unwrap();
    for command in [["token", "revoke", &first.publishers[0].token], ["publisher", "remove", "p1"]] {
        let output = Command::new(LARKSPUR).args(command).arg("--file").arg(&file).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("is in force everywhere"), "{output:?}");
    }

    testbed.restart(&[&options[..], &["--publishers", "5"]].concat()).unwrap();
    let cluster = testbed.manifest().unwrap();
    for (publisher, status) in cluster.publishers.iter().zip([401, 401, 200, 200, 200]) {
        for intake in cluster.intakes() {
            let purge = client().post(format!("{}/v1/purges", intake.http)).body(r#"{"all": true}"#);
            assert_eq!(purge.bearer_auth(&publisher.token).send().unwrap().status(), status);
        }
        // The built-in origin has a new port.
        for edge in cluster.edges() {
            assert_eq!(
                client().get(&edge.http).header("host", &publisher.host).send().unwrap().status(),
                200
            );
        }
    }
}

#[test]
fn beside_a_stopped_intake_no_command_passes_the_file_off_as_the_table() {
    let mut machines = Machines::start();
    machines.run(1, "publisher set a --purges-per-s 5");
    machines.daemons[0] = None;
    let back = machines.on(0, "publisher set a --purges-per-s 0");
    assert!(machines.site.refused(&back).contains("nothing has changed"));
    machines.site.ok(&format!("{back} --file-only"));
    for list in ["token list", "publisher list"] {
        let said = machines.site.run(&machines.on(0, list));
        assert!(
            said.status.success() && String::from_utf8_lossy(&said.stderr).contains("may be out of date")
        );
    }
}

#[test]
fn a_file_that_a_command_wrote_through_another_intake_is_not_taken_for_an_outdated_edit() {
    let machines = Machines::start();
    machines.run(1, "token add a");
    machines.signal(1, Signal::STOP);
    machines.run(0, "token add b");
    // As if the two intakes shared the file.
    machines.put_file(1, &machines.file(0));
    machines.run(0, "token add b");
    let version = machines.site.status(0)["intake"]["node"]["table_version"].take();
    machines.signal(1, Signal::CONT);
    machines.site.await_status(1, |status| status["intake"]["node"]["table_version"] == version);
    for _ in 0..20 {
        assert_eq!(machines.site.status(1)["reload_errors"], serde_json::json!([]));
        sleep(Duration::from_millis(100));
    }
}
