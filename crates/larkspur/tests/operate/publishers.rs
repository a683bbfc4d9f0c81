//! The table of publishers is the same on every node, whatever happens to the files.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use larkspur_harness::{Signal, Testbed};

use crate::common::{LARKSPUR, client, eventually};
use crate::machines::{EDGE, Machines};
use crate::site::{NODES, Site};

fn stderr(machines: &Machines, machine: usize, command: &str) -> (Option<i32>, String) {
    let output = machines.site.run(&machines.on(machine, command));
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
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

/// Every node dies, and the intakes start from a backup that lacks a revocation. The edge stays off.
fn restore_from_before_a_revocation() -> Machines {
    let mut machines = Machines::start();
    let backup = machines.file(0);
    machines.run(0, &format!("token revoke {}", machines.tokens[0]));
    let data = machines.site.path().join(NODES[EDGE]).join("data").join(NODES[EDGE]);
    eventually("the edge has kept the revocation and its version", || {
        let memory = fs::read(data.join("edge-memory.json")).unwrap_or_default();
        let memory: serde_json::Value = serde_json::from_slice(&memory).unwrap_or_default();
        !memory["table"].is_null() && data.join("edge-revoked-tokens.json").exists()
    });
    machines.daemons.fill_with(|| None);
    for name in &NODES[..3] {
        fs::remove_dir_all(machines.site.path().join(name).join("data")).unwrap();
    }
    machines.put_file(0, &backup);
    machines.restart(&[0, 1, 2]);
    machines
}

#[test]
fn a_revocation_outlasts_a_restore_from_an_older_backup_with_every_edge_restarted() {
    let mut machines = restore_from_before_a_revocation();
    machines.restart(&[EDGE]);
    machines.purge(0, &machines.tokens[1], "b.example");
    eventually("the token is refused", || machines.site.purge(0, &machines.tokens[0]) == 401);
}

#[test]
fn an_edge_that_returns_after_the_restored_table_has_passed_its_version_still_brings_the_revocation() {
    let mut machines = restore_from_before_a_revocation();
    for rate in 5..8 {
        machines.run(1, &format!("publisher set b --purges-per-s {rate} --no-wait"));
    }
    machines.restart(&[EDGE]);
    eventually("the token is refused", || machines.site.purge(0, &machines.tokens[0]) == 401);
}

#[test]
#[should_panic(expected = "the revoked token works again")]
fn known_issue_a_restore_from_an_older_backup_revives_a_token_until_an_edge_is_reached() {
    let machines = restore_from_before_a_revocation();
    machines.purge(0, &machines.tokens[1], "b.example");
    assert_eq!(machines.site.purge(0, &machines.tokens[0]), 401, "the revoked token works again");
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
    machines.await_file_error(0, "old");
    machines.daemons[1] = None;
    fs::remove_dir_all(machines.site.path().join(NODES[1]).join("data")).unwrap();
    machines.restart(&[0, 1, 2]);
    assert_eq!(statuses(&machines), [401; 3]);
    machines.run(0, "publisher push --force");
    assert_eq!(statuses(&machines), [401; 3]);
}

#[test]
fn a_file_cut_short_drops_nobody_until_the_operator_insists() {
    let machines = Machines::start();
    let short: String = machines.file(0).split_inclusive('\n').take(10).collect();
    (0..4).for_each(|machine| machines.put_file(machine, &short));
    machines
        .site
        .await_status(0, |status| status["publishers"] == 10 || status["reload_errors"][0].is_string());
    machines.site.await_status(EDGE, |status| status["publishers"] == 22);
    machines.await_file_error(0, "remove 12 publishers");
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
    assert_eq!(machines.file(1).lines().filter(|line| !line.contains("revoked_token")).count(), 22);
    machines.site.await_status(1, |status| status["reload_errors"][0].is_null());

    assert!(machines.site.refused(&machines.on(0, "publisher push")).contains("--force"));
    assert!(machines.read("p19.example").is_ok());
    machines.run(0, "publisher push --force");
    assert_eq!(machines.read("p19.example"), Err(421));
    machines.site.await_status(0, |status| status["reload_errors"][0].is_null());
}

#[test]
fn a_file_that_is_refused_still_revokes() {
    let machines = Machines::start();
    let site = &machines.site;
    machines.run(1, "publisher set b --purges-per-s 5");
    site.ok("publisher set b --purges-per-s 6 --file-only");
    site.ok(&format!("token revoke {} --file-only", machines.tokens[0]));
    machines.put_file(0, &fs::read_to_string(site.path().join("publishers.jsonl")).unwrap());
    machines.await_file_error(0, "conflicts");
    eventually("the token is refused", || site.purge(0, &machines.tokens[0]) == 401);
    machines.run(2, "publisher pull");
    assert!(machines.file(2).contains(r#""purges_per_s":5"#));
}

#[test]
fn so_does_one_that_is_cut_short_or_cannot_be_read() {
    let mut machines = Machines::start();
    let master = machines.site.path().join("publishers.jsonl");
    let revoked = |machines: &Machines, token: usize| {
        machines.site.ok(&format!("token revoke {} --file-only", machines.tokens[token]));
        fs::read_to_string(&master).unwrap()
    };
    machines.put_file(0, revoked(&machines, 0).trim_end().rsplit_once('\n').unwrap().0);
    machines.await_file_error(0, "cut short");
    eventually("the token is refused", || machines.site.purge(0, &machines.tokens[0]) == 401);

    // This one is cut inside a line, and is found at a start.
    machines.daemons[0] = None;
    let text = revoked(&machines, 1);
    machines.put_file(0, &text[..text.len() - 20]);
    machines.restart(&[0]);
    machines.await_file_error(0, "EOF");
    eventually("the token is refused", || machines.site.purge(0, &machines.tokens[1]) == 401);
    assert!(machines.run(1, "publisher list").contains("p19.example"));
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
    let whole = machines.file(0);
    machines.put_file(0, &whole.split_inclusive('\n').take(21).collect::<String>());
    machines.await_file_error(0, "cut short");
    assert!(machines.read("p19.example").is_ok());

    machines.put_file(0, &whole.split_inclusive('\n').skip(2).collect::<String>());
    eventually("the publishers are gone", || machines.read("a.example") == Err(421));
    machines.run(1, &format!("token revoke {}", machines.tokens[1]));
    machines.put_file(0, &whole);
    machines.run(0, "publisher push --force");
    assert_eq!(machines.tokens.each_ref().map(|token| machines.site.purge(0, token)), [200, 401]);
}

#[test]
fn a_revocation_that_reaches_only_the_file_is_no_success_unless_that_was_asked_for() {
    let mut machines = Machines::start();
    machines.daemons[0] = None;
    let [first, second] = machines.tokens.clone();
    for command in [&format!("token revoke {first}"), "publisher remove p0 --no-wait"] {
        let (code, said) = stderr(&machines, 0, command);
        assert!(code == Some(1) && said.contains("still takes"), "{said}");
    }
    assert_eq!(machines.site.run(&format!("token revoke {second}")).status.code(), Some(1));
    machines.site.ok("publisher remove p1 --file-only");
    assert!(!machines.site.ok("publisher list").contains("p1.example"));
    assert_eq!(machines.site.purge(1, &first), 200);

    machines.restart(&[0]);
    eventually("the file's edit is in force", || machines.site.purge(1, &first) == 401);
}

#[test]
fn intakes_that_lost_a_revocation_say_so_until_the_operator_has_checked() {
    let mut machines = Machines::start();
    let (old, revoke) = (machines.file(0), format!("token revoke {}", machines.tokens[0]));
    machines.run(0, &revoke);
    let shows_loss = |machines: &Machines| {
        let admin = machines.site.admin(1);
        let metrics = client().get(format!("http://{admin}/metrics")).send().unwrap().text().unwrap();
        let status = String::from_utf8(machines.site.run(&format!("status {admin}")).stdout).unwrap();
        [metrics.contains("\nlarkspur_publishers_changes_lost 1"), status.contains("CHANGES LOST")]
    };
    assert_eq!(shows_loss(&machines), [false; 2]);
    for (machine, name) in NODES[..3].iter().enumerate() {
        machines.daemons[machine] = None;
        fs::remove_dir_all(machines.site.path().join(name).join("data")).unwrap();
    }
    machines.put_file(0, &old);
    machines.restart(&[0, 1, 2]);
    eventually("the loss is shown", || shows_loss(&machines) == [true; 2]);
    eventually("the edge's word revokes it again", || machines.site.purge(1, &machines.tokens[0]) == 401);
    assert_eq!(machines.site.purge(1, &machines.tokens[1]), 200);

    machines.run(0, &revoke);
    machines.restart(&[1]);
    assert_eq!(shows_loss(&machines), [true; 2]);
    machines.run(0, "publisher pull");
    machines.run(0, "publisher push");
    assert_eq!(shows_loss(&machines), [false; 2]);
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
    machines.await_file_error(0, "older copy");
    assert!(machines.read("edited.example").is_ok());
}

#[test]
fn a_file_that_loses_its_revision_and_a_token_just_after_a_pull_is_reported_through_a_restart() {
    let mut machines = Machines::start();
    let before = machines.file(0);
    let token = machines.run(1, "token add a");
    let id = larkspur_publishers::TokenHash::of(token.as_bytes()).id();
    let mut file = larkspur_publishers::PublishersFile::parse(before.as_bytes()).unwrap();
    file.revision = None;
    let text = String::from_utf8(file.to_text()).unwrap().replace("p1.example", "edited.example");
    // The intake has had a file of that kind, so this one is not refused.
    machines.put_file(0, &text.replace("edited.example", "earlier.example"));
    eventually("the first edit is in force", || machines.read("earlier.example").is_ok());
    machines.run(0, "publisher pull");
    machines.put_file(0, &text);
    machines.await_file_error(0, &id);
    eventually("its own edit is in force", || machines.read("edited.example").is_ok());
    machines.restart(&[0]);
    machines.await_file_error(0, &id);
    machines.run(1, &format!("token revoke {id}"));
    machines.site.await_status(0, |status| !status["reload_errors"].to_string().contains("publishers.jsonl"));
}

#[test]
fn a_refused_file_stays_refused_through_a_restart_even_once_its_cause_has_passed() {
    let mut machines = Machines::start();
    machines.run(0, "token add a");
    fs::write(machines.site.path().join("publishers.jsonl"), machines.file(0)).unwrap();
    machines.run(0, "token add a");
    machines.run(0, "publisher list");
    machines.site.ok("publisher set b --host edited.example");
    machines.put_file(0, &fs::read_to_string(machines.site.path().join("publishers.jsonl")).unwrap());
    machines.await_file_error(0, "older copy");

    machines.run(2, "publisher set p0 --purges-per-s 5");
    machines.put_file(1, &machines.file(1).replace(r#""id":"p0""#, r#""id":"p0","purges_per_s":6"#));
    machines.await_file_error(1, "conflicts");
    machines.run(2, "publisher set p0 --purges-per-s 0");

    let table = machines.run(2, "publisher list");
    machines.restart(&[0, 1]);
    machines.await_file_error(0, "older copy");
    machines.await_file_error(1, "conflicts");
    assert_eq!(machines.run(2, "publisher list"), table);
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
fn changes_made_at_once_on_every_intake_and_by_hand_are_all_kept() {
    let machines = &Machines::start();
    let tokens: Vec<_> = std::thread::scope(|scope| {
        let adders: Vec<_> =
            (0..6).map(|n| scope.spawn(move || machines.run(n % 2, "token add a"))).collect();
        let line =
            format!("{{\"id\":\"new\",\"hosts\":[\"new.example\"],\"origin\":\"{}\"}}\n", machines.origin);
        machines.put_file(2, &(machines.file(2) + &line));
        let by_hand = machines.run(2, "token add new");
        adders.into_iter().map(|adder| adder.join().unwrap()).chain([by_hand]).collect()
    });
    for (index, token) in tokens.iter().enumerate() {
        assert_eq!(machines.site.purge(index % 3, token), 200);
    }
    assert_eq!(machines.run(0, "token list a").lines().skip(1).count(), 7);
    assert!(machines.read("new.example").is_ok());
    (0..3).for_each(|machine| {
        machines.site.await_status(machine, |status| status["reload_errors"][0].is_null())
    });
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
fn a_master_copy_can_still_be_edited_and_copied_to_one_intake_or_all() {
    let mut machines = Machines::start();
    let copy = |machines: &Machines, to| {
        machines.put_file(to, &fs::read_to_string(machines.site.path().join("publishers.jsonl")).unwrap());
    };
    let output = machines.site.run("publisher set b --host b.example,new.example");
    assert!(String::from_utf8_lossy(&output.stderr).contains("only publishers.jsonl has changed"));
    assert!(machines.site.refused("publisher remove b --wait").contains("no running intake"));
    copy(&machines, 0);
    eventually("the host is served", || machines.read("new.example").is_ok());

    // An edit that an intake finds when it starts counts too.
    machines.site.ok("publisher set b --host b.example");
    machines.daemons[0] = None;
    copy(&machines, 0);
    machines.restart(&[0]);
    eventually("the host is gone", || machines.read("new.example") == Err(421));
    [1, 2].into_iter().for_each(|machine| copy(&machines, machine));

    machines.site.ok(&format!("publisher remove p0 --admin {}", machines.site.admin(1)));
    assert_eq!(machines.read("p0.example"), Err(421));
    (0..3).for_each(|machine| {
        machines.site.await_status(machine, |status| status["reload_errors"][0].is_null())
    });
}

#[test]
fn an_edit_can_be_undone_after_a_crash_that_came_just_after_it_was_saved() {
    let mut machines = Machines::start();
    // Listing has the intake take up its file now.
    machines.run(0, "publisher list");
    // A folder in its place leaves the intake's note of the file as such a crash would.
    let note = machines.site.path().join(NODES[0]).join("data").join(NODES[0]).join("table/last-file");
    let noted = fs::read(&note).unwrap();
    fs::remove_file(&note).unwrap();
    fs::create_dir(&note).unwrap();
    machines.site.ok("publisher set b --host b.example,new.example");
    let master = machines.site.path().join("publishers.jsonl");
    machines.put_file(0, &fs::read_to_string(&master).unwrap());
    eventually("the host is served", || machines.read("new.example").is_ok());
    machines.daemons[0] = None;
    fs::remove_dir(&note).unwrap();
    fs::write(&note, noted).unwrap();

    machines.site.ok("publisher set b --host b.example");
    machines.put_file(0, &fs::read_to_string(&master).unwrap());
    machines.restart(&[0]);
    eventually("the host is gone", || machines.read("new.example") == Err(421));
}

#[test]
fn an_edge_needs_no_file_but_goes_by_one_while_it_has_heard_from_nobody() {
    let mut machines = Machines::start();
    crate::reroutes::stop_edge(&mut machines, Signal::KILL);
    machines.daemons.fill_with(|| None);
    machines.daemons[EDGE] = Some(machines.site.start(&format!("{0}/{0}", NODES[EDGE])));
    machines.site.await_status(EDGE, |status| status["ready"] == false);
    assert_eq!(machines.read("a.example").as_deref(), Ok("0"));
    let new = machines.change_pages();
    assert_eq!(machines.read("a.example"), Ok(new.clone()));

    fs::remove_file(machines.site.path().join(NODES[EDGE]).join("publishers.jsonl")).unwrap();
    assert!(
        machines.site.ok(&format!("check --config {0}/{0}.toml", NODES[EDGE])).contains("from the network")
    );
    machines.restart(&[0, 1, 2, EDGE]);
    assert_eq!(machines.read("a.example"), Ok(new));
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
fn a_change_needs_the_secrets_and_a_majority() {
    let mut machines = Machines::start();
    let before = machines.file(0);
    let unsigned =
        client().post(format!("http://{}/publishers/read", machines.site.admin(0))).send().unwrap();
    assert_eq!(unsigned.status(), 401);
    let other = Site::init();
    let error = other.refused(&format!("publisher remove a --admin {}", machines.site.admin(0)));
    assert!(error.contains("not signed with this intake's secrets"), "{error}");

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
