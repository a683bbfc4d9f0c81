//! A table that may lack a revocation takes no purge until an operator has approved it.

use larkspur_publishers::{Fields, FormerGrace, Operation, Publishers, PublishersFile};
use larkspur_types::version_past_replaced;

use crate::{Network, publisher, revoke, saved, set, set_bound};

fn first_file() -> PublishersFile {
    PublishersFile::new(Publishers::new(["a", "b"].map(publisher)).unwrap())
}

impl Network {
    /// The sign that an edge has shown a version which the intakes have lost.
    fn skip_versions(&mut self) {
        self.intake.apply(self.intake.version() + 5, &[], &[]).unwrap();
        self.reload();
    }

    /// The sign that an edge has shown a version of a table that a restore replaced.
    fn pass_a_replaced_table(&mut self) {
        self.intake.apply(version_past_replaced(self.intake.version(), 5, 0).unwrap(), &[], &[]).unwrap();
        self.reload();
    }
}

#[test]
fn a_backup_waits_for_an_approval_and_nothing_else_stands_in_for_one() {
    let mut network = Network::founded_on(&Network::with(&["a", "b"]).pull());
    network.run(&[revoke("a")]).unwrap();
    network.push(&first_file(), true).unwrap();
    network.reload();
    assert!(network.intake.awaits_approval() && network.intake.is_restored());
    network.run(&[Operation::Approve {}]).unwrap();
    network.reload();
    assert!(!network.intake.awaits_approval() && network.intake.is_restored());
    assert!(network.intake.plan(1, &[Operation::Approve {}]).unwrap().is_empty());

    // An edge of the lost network returns.
    network.pass_a_replaced_table();
    assert!(!network.intake.awaits_approval() && network.intake.lost_after().is_some());
}

#[test]
fn no_approval_stands_for_a_later_loss_of_the_tables_own_changes() {
    let restored = Network::founded_on(&Network::with(&["a"]).pull());
    let mut lost_its_first_edit = Network::founded_on(&first_file());
    lost_its_first_edit.skip_versions();
    for mut network in [restored, lost_its_first_edit] {
        for _ in 0..2 {
            network.run(&[Operation::Approve {}]).unwrap();
            network.pass_a_replaced_table();
            assert!(!network.intake.awaits_approval());
            network.skip_versions();
            network.pass_a_replaced_table();
            assert!(network.intake.awaits_approval());
        }
    }
}

#[test]
fn so_does_one_that_comes_after_the_intakes_began_with_no_file() {
    let mut network = Network::founded_on(&PublishersFile::default());
    assert!(!network.intake.awaits_approval());
    network.push(&Network::with(&["a"]).pull(), false).unwrap();
    assert!(network.intake.awaits_approval());
}

#[test]
fn a_first_file_waits_for_an_approval_if_it_lets_anyone_in_whenever_it_comes() {
    let line = r#"{"id": "a", "hosts": ["a.example"], "origin": "http://192.0.2.1""#;
    let hash = "ab".repeat(32);
    for (text, waits) in [
        (format!("{line}}}"), false),
        (format!(r#"{line}, "tokens": ["{hash}"]}}"#), true),
        (format!(r#"{line}, "purge_from": ["192.0.2.0/24"]}}"#), true),
        (format!(r#"{{"operator_token": "{hash}", "role": "manager"}}"#), true),
    ] {
        let file = PublishersFile::parse(text.as_bytes()).unwrap();
        let mut late = Network::founded_on(&PublishersFile::default());
        late.push(&file, false).unwrap();
        for mut network in [Network::founded_on(&file), late] {
            network.reload();
            assert_eq!(network.intake.awaits_approval(), waits, "{text}");
            (0..2).for_each(|_| network.run(&[Operation::ApproveNew {}]).unwrap());
            assert!(!network.intake.awaits_approval() && network.intake.resumed_at() == 0);
        }
    }
}

#[test]
fn a_first_file_is_a_backup_once_it_is_edited_or_an_edge_shows_an_earlier_table() {
    let [mut edited, mut shown] = [(); 2].map(|()| Network::founded_on(&first_file()));
    edited.run(&[revoke("a")]).unwrap();
    shown.skip_versions();
    for mut network in [edited, shown, Network::founded_on(&Network::with(&["a"]).pull())] {
        assert!(network.run(&[Operation::ApproveNew {}]).unwrap_err().contains("may not be new"));
        assert!(network.intake.awaits_approval() && network.intake.resumed_at() > 0);
    }
}

#[test]
fn an_approval_says_that_a_file_which_was_never_pulled_was_a_backup() {
    let mut network = Network::founded_on(&first_file());
    network.run(&[Operation::Approve {}]).unwrap();
    assert!(!network.intake.awaits_approval() && network.intake.resumed_at() == network.intake.version());
    network.skip_versions();
    assert!(network.intake.awaits_approval());
}

#[test]
fn an_approval_that_nothing_asked_for_declares_a_restore() {
    let mut network = Network::founded_on(&first_file());
    network.run(&[Operation::ApproveNew {}]).unwrap();
    assert!(!network.intake.awaits_approval() && !network.intake.is_restored());
    network.run(&[Operation::Approve {}]).unwrap();
    assert!(network.intake.is_restored());
    // One that was given by mistake must not stand for a later loss.
    network.skip_versions();
    assert!(network.intake.awaits_approval());
}

#[test]
fn each_loss_of_changes_waits_for_an_approval() {
    let mut network = Network::with(&["a"]);
    for seconds in [2, 3] {
        let version = network.intake.version();
        network.skip_versions();
        network.run(&[set_bound("a", seconds)]).unwrap();
        assert_eq!((network.intake.lost_after(), network.intake.awaits_approval()), (Some(version), true));
        network.run(&[Operation::Approve {}]).unwrap();
        assert_eq!((network.intake.lost_after(), network.intake.awaits_approval()), (None, false));
    }
    assert!(!network.intake.is_restored());
}

#[test]
fn a_restore_waits_for_just_the_changes_of_origin_that_its_backup_lists() {
    let mut lost = Network::with(&["a", "b"]);
    let origin = "http://new.example".parse().ok();
    lost.run(&["a", "b"].map(|id| set(id, Fields { origin: origin.clone(), ..Fields::default() }))).unwrap();
    let restored = Network::founded_on(&saved(&PublishersFile { rerouted: vec!["b".into()], ..lost.pull() }));
    assert_eq!(["a", "b"].map(|id| restored.intake.rerouted_at(id)), [0, 1]);
}

#[test]
fn a_restore_waits_for_each_origin_that_an_edit_of_its_backup_may_have_changed() {
    let backup = Network::with(&["a", "b", "c"]).pull();
    let waits = |file: &PublishersFile| {
        let restored = Network::founded_on(&saved(file));
        ["a", "b", "c"].map(|id| restored.intake.rerouted_at(id) > 0)
    };
    let reroute = |id| set(id, Fields { origin: "http://new.example".parse().ok(), ..Fields::default() });
    let by_command = |file: &PublishersFile, operation| saved(&file.edited(operation, 1).unwrap());
    assert_eq!(waits(&by_command(&backup, set_bound("a", 5))), [false; 3]);
    assert_eq!(
        waits(&by_command(&by_command(&backup, reroute("b")), set_bound("a", 5))),
        [false, true, false]
    );

    let publishers = by_command(&backup, reroute("b")).publishers;
    // Only an earlier release's backup, which has no checksum of its lines, is restored after such an edit.
    let by_hand = PublishersFile { publishers, integrity: Default::default(), ..backup };
    assert_eq!([waits(&by_hand), waits(&by_command(&by_hand, set_bound("a", 5)))], [[true; 3]; 2]);
}

#[test]
fn a_backup_tells_every_later_restore_what_servers_may_still_go_by() {
    let mut network = Network::with(&["a", "b", "c"]);
    for seconds in [600, 20, 0] {
        network.run(&[set("a", Fields { serve_stale_s: Some(seconds), ..Fields::default() })]).unwrap();
    }
    network
        .run(&[set("b", Fields { origin: "http://new.example".parse().ok(), ..Fields::default() })])
        .unwrap();
    network.intake.former_origin_lease_s = Some(86_400);
    for _ in 0..2 {
        network = Network::founded_on(&network.pull());
        network.reload();
        let table = &network.intake;
        assert_eq!(table.former_graces("a"), [FormerGrace { version: 1, seconds: 600 }]);
        assert_eq!(["a", "b", "c"].map(|id| table.rerouted_at(id)), [0, 1, 0]);
        assert_eq!(table.former_origin_lease_s, Some(86_400));
    }
}

#[test]
fn a_forced_backup_brings_what_servers_may_still_go_by() {
    let mut lost = Network::with(&["a", "b"]);
    let origin = "http://new.example".parse().ok();
    lost.run(&[set("b", Fields { serve_stale_s: Some(600), ..Fields::default() })]).unwrap();
    lost.run(&[set("b", Fields { origin, serve_stale_s: Some(0), ..Fields::default() })]).unwrap();
    let (mut network, backup) = (Network::with(&["a"]), lost.pull());
    network.push(&backup, true).unwrap();
    let version = network.intake.version();
    // What the table knows already begins no new wait.
    for _ in 0..2 {
        network.reload();
        assert_eq!(network.intake.rerouted_at("b"), version, "the change of origin is forgotten");
        assert_eq!(network.intake.former_graces("b"), [FormerGrace { version, seconds: 600 }]);
        network.run(&[set("a", Fields { purges_per_s: Some(5), ..Fields::default() })]).unwrap();
        network.push(&backup, true).unwrap();
    }
}

#[test]
fn the_version_after_each_loss_outlasts_its_approval_and_a_snapshot() {
    let new = Network::with(&["a"]);
    let restored = Network::founded_on(&new.pull());
    assert_eq!([new.intake.resumed_at(), restored.intake.resumed_at()], [0, 1]);
    for mut network in [new, restored] {
        for _ in 0..2 {
            network.skip_versions();
            let version = network.intake.version();
            network.run(&[Operation::Approve {}]).unwrap();
            network.reload();
            if network.intake.is_restored() {
                network.pass_a_replaced_table();
            }
            assert_eq!(network.intake.resumed_at(), version);
        }
    }
}

#[test]
fn a_backup_that_has_lost_or_gained_any_line_is_restored_only_by_force() {
    let mut lost = Network::with(&["a", "b", "c"]);
    lost.run(&[revoke("a"), crate::remove("c")]).unwrap();
    let text = lost.pull().to_text();
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let without = (1..lines.len() - 1).map(|index| text.replace(lines[index], ""));
    let appended = format!("{text}{}", serde_json::to_string(&publisher("d")).unwrap());
    for text in without.chain([appended]) {
        let file = PublishersFile::parse(text.as_bytes()).unwrap();
        // No command vouches for it by writing it again.
        for file in [saved(&file), crate::edited(&file, Operation::Add(publisher("e"))), file] {
            let mut network = Network::default();
            assert!(network.push(&file, false).unwrap_err().contains("checksum"), "{text}");
            network.push(&file, true).unwrap();
            assert!(network.intake.awaits_approval() && network.intake.is_restored());
        }
    }
}

#[test]
fn a_backup_is_restored_however_an_editor_has_saved_it() {
    let text = Network::with(&["a", "b"]).pull().to_text();
    for text in [format!("\u{feff}{}", text.replace('\n', " \r\n\r\n")), text.trim_end().into()] {
        assert_eq!(Network::founded_on(&PublishersFile::parse(text.as_bytes()).unwrap()).intake.len(), 2);
    }
}

#[test]
fn a_newer_backup_may_outdo_the_table_even_if_it_was_edited() {
    let mut network = Network::with(&["a", "b"]);
    let older = network.pull();
    network.run(&[set_bound("a", 3)]).unwrap();
    let reedited = crate::edited(&network.pull(), set_bound("b", 3));
    assert!(reedited.may_outdo(&older) && crate::edited(&older, revoke("a")).may_outdo(&network.pull()));
    assert!(!older.may_outdo(&network.pull()) && !reedited.may_outdo(&network.pull()));
}
