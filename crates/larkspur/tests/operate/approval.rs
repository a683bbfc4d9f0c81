//! Intakes come back without a revocation. They take no purge until an operator has approved their table.

use std::fs;
use std::process::Command;
use std::time::Duration;

use larkspur_harness::Signal;

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::site::NODES;

/// Revokes the first token, and leaves every intake stopped, with an empty disk and this file.
fn lose_a_revocation(machines: &mut Machines, backup: &str) {
    machines.run(0, &format!("token revoke {}", machines.tokens[0]));
    machines.daemons[..EDGE].fill_with(|| None);
    for (intake, name) in NODES[..EDGE].iter().enumerate() {
        fs::remove_dir_all(machines.site.path().join(name).join("data")).unwrap();
        machines.put_file(intake, backup);
    }
}

/// From before the intakes listen, without a pause.
fn try_the_revoked_token_until_it_is_held(machines: &Machines) {
    for intake in 0..EDGE {
        let (url, client) = (format!("http://{}:7402/v1/purges", machines.site.ip(intake)), client());
        eventually("the refusal says what to do", || {
            let request =
                || client.post(&url).bearer_auth(&machines.tokens[0]).body(r#"{"all": true}"#).send();
            let replies = Vec::from_iter((0..20).flat_map(|_| request()));
            assert!(replies.iter().all(|reply| reply.status() == 503), "the revoked token works again");
            replies.into_iter().any(|reply| reply.text().is_ok_and(|text| text.contains("restored")))
        });
    }
}

fn await_the_alarm(machines: &Machines, heading: &str) {
    (0..EDGE)
        .for_each(|intake| machines.site.await_status(intake, |it| it["publishers_await_approval"] == true));
    let admin = machines.site.admin(1);
    let metrics = client().get(format!("http://{admin}/metrics")).send().unwrap().text().unwrap();
    assert!(metrics.contains("\nlarkspur_publishers_await_approval 1"));
    let status = machines.site.run(&format!("status {admin}"));
    assert!(status.status.code() == Some(1) && String::from_utf8_lossy(&status.stdout).contains(heading));
}

fn repeat_the_revocation_and_approve(machines: &Machines) {
    machines.run(0, &format!("token revoke {} --no-wait", machines.tokens[0]));
    assert_eq!(machines.site.purge(0, &machines.tokens[1]), 503);
    machines.approve();
    // A disk that is left may remember the edge, and the guide then has it retired by name.
    if machines.daemons[EDGE].is_none() && machines.run(1, "status --servers").contains("lima-1") {
        machines.run(1, "node retire lima-1");
    }
    machines.purge(1, &machines.tokens[1], "b.example");
    assert_eq!(machines.site.purge(1, &machines.tokens[0]), 401);
}

#[test]
fn a_token_that_was_revoked_after_the_backup_never_works_though_no_edge_is_left() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    lose_a_revocation(&mut machines, &backup);
    machines.daemons[EDGE] = None;
    machines.start_intakes();
    try_the_revoked_token_until_it_is_held(&machines);
    await_the_alarm(&machines, "RESTORED");
    machines.daemons.fill_with(|| None);
    machines.start_intakes();
    await_the_alarm(&machines, "RESTORED");
    repeat_the_revocation_and_approve(&machines);

    // An edge of the lost network shows a change that the operator has already made up for.
    machines.restart(&[EDGE]);
    machines.site.await_status(0, |status| status["publishers_lost_after"].is_u64());
    machines.purge(0, &machines.tokens[1], "b.example");
}

#[test]
fn a_file_that_was_never_pulled_is_held_once_an_edge_has_shown_the_loss() {
    let mut machines = Machines::start();
    let first = machines.file(0);
    lose_a_revocation(&mut machines, &first);
    machines.start_intakes();
    await_the_alarm(&machines, "CHANGES LOST");
    repeat_the_revocation_and_approve(&machines);
    assert!(machines.site.status(1)["publishers_lost_after"].is_null());
}

/// Leaves new machines with the file that the lost ones were installed with, and no edge in reach.
fn lose_every_machine() -> Machines {
    let mut machines = Machines::start();
    let first = machines.file(0);
    lose_a_revocation(&mut machines, &first);
    machines.daemons[EDGE] = None;
    machines
}

#[test]
fn a_file_that_was_never_pulled_is_held_on_new_machines_even_on_the_first_day() {
    let mut machines = lose_every_machine();
    machines.start_intakes();
    try_the_revoked_token_until_it_is_held(&machines);
    await_the_alarm(&machines, "RESTORED");
    repeat_the_revocation_and_approve(&machines);
}

#[test]
fn a_first_file_that_is_approved_without_new_waits_for_lost_leases() {
    let mut machines = lose_every_machine();
    machines.start_intakes();
    machines.approve_publishers();
    machines.site.await_status(0, |status| status["intake"]["awaits_lost_leases"] == true);
}

#[test]
fn a_new_network_waits_for_nothing_but_its_approval() {
    let mut machines = Machines::prepare();
    machines.start_intakes();
    await_the_alarm(&machines, "RESTORED");
    machines.run(0, "publisher approve --new");
    // A script that sets machines up may run again.
    machines.run(1, "publisher approve --new");
    (0..EDGE).for_each(|intake| _ = machines.purge(intake, &machines.tokens[0], "a.example"));
}

#[test]
fn an_approval_ends_no_wait_for_lost_leases_once_an_edge_has_shown_an_earlier_table() {
    let mut machines = lose_every_machine();
    machines.start_intakes();
    await_the_alarm(&machines, "RESTORED");
    let held = machines.site.status(0)["intake"]["node"]["table_version"].as_u64().unwrap();
    machines.daemons[EDGE] = Some(machines.site.start(&format!("{0}/{0}", NODES[EDGE])));
    (0..EDGE).for_each(|intake| {
        machines
            .site
            .await_status(intake, |it| it["intake"]["node"]["table_version"].as_u64() > Some(held + 1))
    });
    machines.approve_publishers();
    let url = format!("http://{}:7402/v1/purges?wait=applied&timeout_s=15", machines.site.ip(0));
    eventually("a purge is saved", || {
        let request = client().post(&url).bearer_auth(&machines.tokens[1]).body(r#"{"all": true}"#);
        let status = request.timeout(Duration::from_secs(60)).send().unwrap().status();
        assert_ne!(status, 200, "it is done, though an unknown edge may still have its lease");
        status == 202
    });
}

/// The intakes are stopped, and their folders are copies from before a revocation.
fn with_every_folder_put_back() -> Machines {
    let mut machines = Machines::start();
    let (file, site) = (machines.file(0), machines.site.path().to_owned());
    let data = |intake: usize, name| site.join(NODES[intake]).join(name);
    for intake in 0..EDGE {
        machines.signal(intake, Signal::STOP);
        let copy = Command::new("cp").arg("-a").args([data(intake, "data"), data(intake, "copy")]).status();
        assert!(copy.unwrap().success());
        machines.signal(intake, Signal::CONT);
    }
    lose_a_revocation(&mut machines, &file);
    (0..EDGE).for_each(|intake| fs::rename(data(intake, "copy"), data(intake, "data")).unwrap());
    machines
}

/// The intakes' records of votes tell them that every folder is old.
#[test]
fn folders_that_are_all_put_back_never_take_a_revoked_token_though_no_edge_is_left() {
    let mut machines = with_every_folder_put_back();
    machines.daemons[EDGE] = None;
    machines.start_intakes();
    try_the_revoked_token_until_it_is_held(&machines);
}

#[test]
fn folders_that_are_all_put_back_from_copies_are_held_once_an_edge_has_shown_the_loss() {
    let mut machines = with_every_folder_put_back();
    machines.start_intakes();
    await_the_alarm(&machines, "CHANGES LOST");
    repeat_the_revocation_and_approve(&machines);
}

#[test]
fn two_empty_disks_of_three_are_held_though_no_node_knows_of_a_later_change() {
    let mut machines = Machines::start();
    machines.daemons[2..].fill_with(|| None);
    machines.run(0, &format!("token revoke {} --no-wait", machines.tokens[0]));
    machines.daemons.fill_with(|| None);
    for name in &NODES[..2] {
        fs::remove_dir_all(machines.site.path().join(name).join("data")).unwrap();
    }
    machines.put_file(0, &machines.file(2));
    machines.start_intakes();
    try_the_revoked_token_until_it_is_held(&machines);
    await_the_alarm(&machines, "CHANGES LOST");
    repeat_the_revocation_and_approve(&machines);
}

#[test]
fn an_empty_disk_beside_one_that_is_given_up_is_held_and_the_newer_backup_is_kept() {
    let mut machines = Machines::start();
    machines.daemons[2..].fill_with(|| None);
    machines.run(0, &format!("token revoke {} --no-wait", machines.tokens[0]));
    let (backup, site) = (machines.file(0), machines.site.path().to_owned());
    fs::write(site.join("publishers.jsonl"), &backup).unwrap();
    machines.daemons.fill_with(|| None);
    fs::remove_dir_all(site.join(NODES[1]).join("data")).unwrap();
    for intake in [1, 2] {
        machines.daemons[intake] = Some(machines.site.start(&format!("{0}/{0}", NODES[intake])));
    }
    let admin = format!("--admin {}", machines.site.admin(2));
    eventually("it is given up", || machines.site.run(&format!("intakes give-up {admin}")).status.success());
    assert_eq!(machines.site.purge(2, &machines.tokens[0]), 503, "the revoked token works again");
    machines.site.await_status(2, |it| it["publishers_await_approval"] == true);

    for command in ["token add b --no-wait", "publisher pull"] {
        fs::write(site.join("publishers.jsonl"), &backup).unwrap();
        let output = machines.site.run(&format!("{command} {admin}"));
        let mut files = fs::read_dir(&site).unwrap().map(|entry| entry.unwrap().path());
        let kept = files.find(|it| fs::read_to_string(it).is_ok_and(|text| text == backup));
        let kept = kept.expect("the only record of the revocation is gone");
        let name = kept.file_name().unwrap().to_str().unwrap();
        assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains(name));
        fs::remove_file(kept).unwrap();
    }
}

#[test]
fn a_pull_after_a_restore_from_an_older_backup_keeps_the_newer_one() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    let older = machines.file(0);
    machines.run(0, "token add b");
    let (newer, site) = (machines.file(0), machines.site.path().to_owned());
    lose_a_revocation(&mut machines, &older);
    // It would give the later changes back.
    machines.daemons[EDGE] = None;
    machines.start_intakes();
    machines.approve_publishers();
    for (backup, is_kept) in [(older, false), (newer, true)] {
        fs::write(site.join("publishers.jsonl"), &backup).unwrap();
        machines.site.ok(&format!("publisher pull --admin {}", machines.site.admin(0)));
        let mut files = fs::read_dir(&site).unwrap().map(|entry| entry.unwrap().path());
        assert_eq!(files.any(|it| fs::read_to_string(it).is_ok_and(|text| text == backup)), is_kept);
    }
}

#[test]
fn tables_that_outlive_their_logs_are_held_even_in_a_network_that_was_once_restored() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    lose_a_revocation(&mut machines, &backup);
    machines.restore();
    machines.daemons.fill_with(|| None);
    for name in &NODES[..EDGE] {
        let entries = fs::read_dir(machines.site.path().join(name).join("data").join(name)).unwrap();
        let files = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
        files.for_each(|file| fs::remove_file(file).unwrap());
    }
    machines.start_intakes();
    try_the_revoked_token_until_it_is_held(&machines);
}

#[test]
fn a_first_file_is_a_backup_if_changes_are_repeated_before_its_approval() {
    let mut machines = Machines::prepare();
    machines.start_intakes();
    await_the_alarm(&machines, "RESTORED");
    machines.run(0, &format!("token revoke {}", machines.tokens[0]));
    assert!(machines.site.refused(&machines.on(0, "publisher approve --new")).contains("may not be new"));
    machines.approve_publishers();
    machines.run(0, "token add b");
    assert_eq!(machines.site.status(0)["intake"]["awaits_lost_leases"], true);
}

#[test]
fn an_intakes_own_backup_has_a_revocation_that_no_command_pulled_and_is_refused_once_edited() {
    let mut machines = Machines::start();
    let revocation =
        format!("token revoke {} --file none.jsonl --admin {}", machines.tokens[1], machines.site.admin(0));
    machines.site.ok(&revocation);
    let folder = machines.site.path().join(NODES[2]).join("data").join(NODES[2]).join("backups");
    let mut backup = None;
    eventually("it is backed up", || {
        let mut texts = fs::read_dir(&folder)
            .into_iter()
            .flatten()
            .flatten()
            .flat_map(|it| fs::read_to_string(it.path()));
        backup = texts.find(|text| text.contains("revoked_token") && text.contains("checksum"));
        backup.is_some()
    });
    let backup = backup.unwrap();
    lose_a_revocation(&mut machines, &backup.replace("p7.example", "p77.example"));
    machines.daemons[EDGE] = None;
    machines.start_intakes();
    machines.await_file_error(0, "does not match its checksum");
    machines.put_file(0, &backup);
    await_the_alarm(&machines, "RESTORED");
    machines.approve();
    machines.purge(0, &machines.tokens[0], "a.example");
    assert_eq!(machines.site.purge(0, &machines.tokens[1]), 401);
}

#[test]
fn an_edited_backup_is_restored_as_its_refusal_says() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    let edited = machines.file(0).replace("p7.example", "p77.example");
    lose_a_revocation(&mut machines, &edited);
    machines.daemons[EDGE] = None;
    machines.start_intakes();
    machines.await_file_error(0, "move it away");
    let folder = machines.site.path().join(NODES[0]);
    fs::rename(folder.join("publishers.jsonl"), folder.join("edited")).unwrap();
    let push = format!(
        "publisher push --force --no-wait --file {}/edited --admin {}",
        NODES[0],
        machines.site.admin(0)
    );
    eventually("it is taken", || machines.site.run(&push).status.success());
    await_the_alarm(&machines, "RESTORED");
    assert!(machines.run(0, "publisher list").contains("p77.example"));
}
