//! Servers keep sealed copies of the table, from which intakes take back what a restore or old disks lack.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use larkspur_harness::Signal;

use crate::common::eventually;
use crate::machines::{EDGE, Machines};
use crate::site::{NODES, forget_votes};

const NEW_ORIGIN: &str = "http://127.0.0.2:9";

fn folder(machines: &Machines) -> PathBuf {
    machines.site.path().join(NODES[EDGE]).join("data/edge-lima-1/edge-table")
}

fn copies(machines: &Machines) -> Vec<Vec<u8>> {
    let paths = fs::read_dir(folder(machines)).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "table")).flat_map(fs::read).collect()
}

fn holds(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

fn pull(machines: &Machines) -> String {
    machines.run(0, "publisher pull");
    machines.file(0)
}

/// Moves `a` to this origin, and waits until the edge's disk has that.
fn move_to(machines: &Machines, origin: &str) {
    let change = machines.on(0, &format!("publisher set a --origin {origin}"));
    eventually("it is in force", || machines.site.run(&change).status.success());
    eventually("the edge has kept it", || copies(machines).iter().any(|it| holds(it, origin.as_bytes())));
}

/// Revokes the first token, makes another, and changes an origin. Returns the new token.
fn make_changes(machines: &Machines) -> String {
    machines.run(0, &format!("token revoke {}", machines.tokens[0]));
    let token = machines.run(0, "token add b");
    move_to(machines, NEW_ORIGIN);
    token
}

fn lose_the_intakes(machines: &mut Machines, backup: &str) {
    machines.daemons[..EDGE].fill_with(|| None);
    for (intake, name) in NODES[..EDGE].iter().enumerate() {
        fs::remove_dir_all(machines.site.path().join(name).join("data")).unwrap();
        machines.put_file(intake, backup);
    }
}

fn start_edge(machines: &mut Machines) {
    machines.daemons[EDGE] = Some(machines.site.start(&format!("{0}/{0}", NODES[EDGE])));
}

fn await_origin(machines: &Machines, origin: &str) {
    let pull = machines.on(0, "publisher pull");
    eventually("the change is back", || {
        machines.site.run(&pull).status.success() && machines.file(0).contains(origin)
    });
}

fn assert_nothing_is_lost(machines: &Machines, token: &str) {
    assert!(pull(machines).contains(NEW_ORIGIN), "the change is lost");
    assert_eq!(machines.site.purge(0, &machines.tokens[0]), 401);
    machines.purge(0, token, "b.example");
    eventually("the edge drops what it had set aside", || copies(machines).len() == 1);
}

#[test]
fn a_restore_that_is_approved_at_once_loses_no_change_that_an_edge_holds() {
    let mut machines = Machines::start();
    let backup = pull(&machines);
    let token = make_changes(&machines);
    let hash = larkspur_publishers::TokenHash::of(token.as_bytes()).id();
    let hash = larkspur_publishers::TokenHash::parse_id(&hash).unwrap();
    assert!(copies(&machines).iter().all(|copy| !holds(copy, &hash)), "an edge can read a hash");
    lose_the_intakes(&mut machines, &backup);
    machines.start_intakes();
    machines.approve();
    assert_nothing_is_lost(&machines, &token);
    assert!(machines.run(0, "audit").contains("take_copy"));
}

#[track_caller]
fn assert_approval_is_refused(machines: &Machines, cause: &str) {
    machines.site.await_status(0, |status| status["intake"]["awaits_approval"] == true);
    eventually("it is refused for want of servers", || {
        let said = machines.site.refused(&machines.on(0, "publisher approve --no-wait"));
        said.contains(cause) && said.contains("approve --force")
    });
}

#[test]
fn a_backup_that_lists_no_servers_is_not_approved_before_one_is_heard() {
    let mut machines = Machines::start();
    let backup = pull(&machines);
    let token = make_changes(&machines);
    machines.daemons[EDGE] = None;
    lose_the_intakes(&mut machines, &backup);
    machines.start_intakes();
    assert_approval_is_refused(&machines, "no server has been heard");
    start_edge(&mut machines);
    machines.approve();
    assert_nothing_is_lost(&machines, &token);
}

#[test]
fn a_new_server_does_not_stand_in_for_those_that_the_backup_lists() {
    let mut machines = Machines::start();
    let folder = machines.site.path().join(format!("{0}/data/{0}/backups", NODES[0]));
    let mut backup = None;
    eventually("a backup lists the edge", || {
        let paths = fs::read_dir(&folder).into_iter().flatten().flatten().map(|entry| entry.path());
        backup = paths
            .flat_map(fs::read_to_string)
            .find(|it| it.contains("known_servers") && it.contains("checksum"));
        backup.is_some()
    });
    let token = make_changes(&machines);
    machines.daemons[EDGE] = None;
    lose_the_intakes(&mut machines, &backup.unwrap());
    machines.start_intakes();
    let _new = machines.start_second_edge("lima");
    machines.site.await_status(4, |status| status["ready"] == true);
    assert_approval_is_refused(&machines, "0 of the 1 former servers");
    start_edge(&mut machines);
    machines.approve();
    assert_nothing_is_lost(&machines, &token);
}

#[test]
fn an_edges_disk_stands_in_for_a_first_file_or_for_none_and_the_approval_stays_due() {
    for has_file in [true, false] {
        let mut machines = Machines::start();
        let first_file = if has_file { machines.file(0) } else { "\n".into() };
        let token = make_changes(&machines);
        machines.daemons[EDGE] = None;
        lose_the_intakes(&mut machines, &first_file);
        start_edge(&mut machines);
        machines.start_intakes();
        await_origin(&machines, NEW_ORIGIN);
        assert_eq!(machines.site.purge(0, &token), 503);
        machines.approve();
        assert_nothing_is_lost(&machines, &token);
    }
}

#[test]
fn an_edge_that_returns_after_the_approval_gives_only_its_revocations() {
    let mut machines = Machines::start();
    let backup = pull(&machines);
    let token = make_changes(&machines);
    machines.daemons[EDGE] = None;
    lose_the_intakes(&mut machines, &backup);
    machines.start_intakes();
    machines.approve_publishers();
    start_edge(&mut machines);
    eventually("the token is revoked again", || machines.site.purge(0, &machines.tokens[0]) == 401);
    assert!(!pull(&machines).contains(NEW_ORIGIN) && machines.site.purge(0, &token) == 401);
}

/// The intakes hear and hold just what they would if nothing had changed since the backup.
#[test]
#[should_panic(expected = "the change is lost")]
fn known_issue_a_restore_loses_the_changes_that_no_server_gives_back() {
    let mut machines = Machines::start();
    let backup = pull(&machines);
    let token = make_changes(&machines);
    machines.daemons[EDGE] = None;
    lose_the_intakes(&mut machines, &backup);
    machines.start_intakes();
    machines.approve_publishers();
    assert_nothing_is_lost(&machines, &token);
}

#[test]
fn a_copy_with_one_changed_byte_gives_nothing() {
    let mut machines = Machines::start();
    let backup = pull(&machines);
    make_changes(&machines);
    machines.daemons[EDGE] = None;
    let path = fs::read_dir(folder(&machines)).unwrap().next().unwrap().unwrap().path();
    let mut copy = fs::read(&path).unwrap();
    let place = copy.windows(NEW_ORIGIN.len()).rposition(|it| it == NEW_ORIGIN.as_bytes()).unwrap();
    copy[place + NEW_ORIGIN.len() - 1] = b'8';
    fs::write(&path, copy).unwrap();
    lose_the_intakes(&mut machines, &backup);
    start_edge(&mut machines);
    machines.start_intakes();
    eventually("the edge is told to drop it", || !path.exists());
    assert!(!pull(&machines).contains("127.0.0.2:"));
}

#[test]
fn a_copy_is_sealed_again_when_the_intake_key_is_replaced() {
    let mut machines = Machines::start();
    let backup = pull(&machines);
    let token = make_changes(&machines);
    let (site, before) = (machines.site.path().to_owned(), copies(&machines));
    machines.daemons.fill_with(|| None);
    machines.site.ok("rekey secrets.toml next.toml");
    machines.site.ok("node enrol lima-1 --out edge.toml --secrets next.toml");
    fs::rename(site.join("edge.toml"), site.join(NODES[EDGE]).join("lima-1.secrets.toml")).unwrap();
    for name in &NODES[..EDGE] {
        fs::copy(site.join("next.toml"), site.join(name).join("secrets.toml")).unwrap();
    }
    machines.restart(&[0, 1, 2, EDGE]);
    eventually(
        "it is written again",
        || matches!(&copies(&machines)[..], [copy] if !copy.starts_with(&before[0])),
    );
    lose_the_intakes(&mut machines, &backup);
    machines.start_intakes();
    await_origin(&machines, NEW_ORIGIN);
    machines.approve();
    assert_nothing_is_lost(&machines, &token);
}

/// Every intake has rebooted on a folder from before the changes, and the edge is off. Returns the new token.
fn reboot_on_old_folders() -> (Machines, String) {
    let mut machines = Machines::start();
    let (file, site) = (machines.file(0), machines.site.path().to_owned());
    let data = |intake: usize, name| site.join(NODES[intake]).join(name);
    for (intake, name) in NODES[..EDGE].iter().enumerate() {
        let list = data(intake, "data").join(name).join("history/fleet");
        eventually("it has listed the edge", || fs::read(&list).is_ok_and(|list| holds(&list, b"lima-1")));
        machines.signal(intake, Signal::STOP);
        let copy = Command::new("cp").arg("-a").args([data(intake, "data"), data(intake, "copy")]).status();
        assert!(copy.unwrap().success());
        machines.signal(intake, Signal::CONT);
    }
    let token = make_changes(&machines);
    machines.daemons[EDGE] = None;
    lose_the_intakes(&mut machines, &file);
    (0..EDGE).for_each(|intake| fs::rename(data(intake, "copy"), data(intake, "data")).unwrap());
    forget_votes(&site);
    machines.start_intakes();
    for intake in 0..EDGE {
        machines.site.await_status(intake, |status| status["intake"]["awaits_servers"] == true);
        assert_eq!(machines.site.purge(intake, &machines.tokens[0]), 503);
    }
    (machines, token)
}

#[test]
fn intakes_that_have_rebooted_on_old_folders_wait_for_the_edge_and_take_its_changes() {
    let (mut machines, token) = reboot_on_old_folders();
    start_edge(&mut machines);
    await_origin(&machines, NEW_ORIGIN);
    machines.approve();
    assert_nothing_is_lost(&machines, &token);
}

#[test]
fn an_operators_word_ends_the_wait_for_servers() {
    let (machines, _) = reboot_on_old_folders();
    machines.run(0, "intakes give-up");
    (0..EDGE)
        .for_each(|it| eventually("it takes tokens", || machines.site.purge(it, &machines.tokens[1]) == 200));
}

/// Intake 0 misses two changes, the first of which is an edit of intake 1's file. The other two then lose their disks,
/// and all three start. Returns that file.
fn lose_an_edit_of_a_file_and_a_later_change(machines: &mut Machines) -> String {
    machines.run(1, "publisher pull");
    machines.daemons[0] = None;
    let line = serde_json::json!({"id": "blog", "hosts": ["blog.example"], "origin": machines.origin});
    let edited = format!("{}{line}\n", machines.file(1));
    machines.put_file(1, &edited);
    eventually("the edit is taken", || machines.read("blog.example").is_ok());
    machines.run(2, &format!("publisher set a --origin {NEW_ORIGIN} --no-wait"));
    eventually("the edge has kept it", || copies(machines).iter().any(|it| holds(it, NEW_ORIGIN.as_bytes())));
    machines.daemons.fill_with(|| None);
    for name in &NODES[1..EDGE] {
        fs::remove_dir_all(machines.site.path().join(name).join("data")).unwrap();
    }
    machines.start_intakes();
    edited
}

#[test]
fn an_old_edit_of_an_intakes_file_does_not_keep_a_late_edge_from_giving_changes_back() {
    let mut machines = Machines::start();
    let edited = lose_an_edit_of_a_file_and_a_later_change(&mut machines);
    assert_eq!(machines.file(1), edited);
    machines.await_file_error(1, "waits for the approval");
    start_edge(&mut machines);
    await_origin(&machines, NEW_ORIGIN);
    assert!(machines.file(0).contains("blog.example"));
}

/// Intakes give servers 3 s to be heard.
#[test]
fn a_file_that_is_pushed_right_after_a_restore_waits_until_servers_have_been_asked() {
    let mut machines = Machines::start();
    let backup = pull(&machines);
    machines.daemons[EDGE] = None;
    lose_the_intakes(&mut machines, &backup);
    let line = serde_json::json!({"id": "blog", "hosts": ["blog.example"], "origin": machines.origin});
    fs::write(machines.site.path().join("edited.jsonl"), format!("{backup}{line}\n")).unwrap();
    let began = std::time::Instant::now();
    machines.start_intakes();
    machines.site.await_status(0, |status| status["intake"]["awaits_approval"] == true);
    await_origin(&machines, &machines.origin);
    let push =
        format!("publisher push --force --no-wait --file edited.jsonl --admin {}", machines.site.admin(0));
    eventually("the file is saved", || machines.site.run(&push).status.success());
    assert!(began.elapsed().as_secs() >= 3 && pull(&machines).contains("blog.example"));
}
