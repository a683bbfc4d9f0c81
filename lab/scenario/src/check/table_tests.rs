//! Each check of the table passes a sound record, and fails one with the flaw that it is there to find.

use crate::Served::{Hit, Unconfirmed};
use crate::story::{BYSTANDER, PAGE, Story, us};
use crate::{ChangeRecord, Content, Ownership, Receipt, Save, Sighting, TokenTry};

const INTAKE: &str = "washington-intake";
const NEAR: &str = "washington-0";
const FAR: &str = "frankfurt-0";
const SPLIT: &str = "fault='partition', sides=[['eu'], ['rest']], at_ms=10000, for_ms=40000";
const MOVE: &str = "change='move_host'";
const REVOKE: &str = "change='revoke_token'";

/// Each change is `p0`'s. It is sent at the first time, saved 0.1 s later and confirmed at the second.
/// The first makes version 2.
fn changing(bound_s: u32, changes: &[(&str, f64, f64)], faults: &[&str]) -> Story {
    let wish =
        |(fields, at_s, _): &(&str, f64, f64)| format!("{{{fields}, publisher=0, at_ms={}}}", at_s * 1e3);
    let wishes: Vec<_> = changes.iter().map(wish).collect();
    let mut story =
        Story::with(&format!("staleness_bounds_s = [{bound_s}]\nchange = [{}]", wishes.join(",")), faults);
    for (change, &(_, at_s, done_s)) in changes.iter().enumerate() {
        let saved =
            Some(Save { intake: 0, sent_us: us(at_s), at_us: us(at_s + 0.1), version: change as u64 + 2 });
        story.record.changes.push(ChangeRecord {
            routes_done_us: None,
            change,
            sent_us: us(at_s),
            saved,
            done_us: Some(us(done_s)),
        });
    }
    story
}

impl Story {
    fn install(&mut self, place: &str, at_s: f64, version: u64, content: Option<Content>) {
        for node in self.plan.world.select(place).unwrap() {
            self.record.sightings.push(Sighting { node, at_us: us(at_s), version, content: content.clone() });
        }
    }

    fn violations(&mut self, check: &str) -> u64 {
        self.verdict(check).1
    }
}

fn content(ownership: Ownership, generation: u64, live_tokens: &[usize]) -> Option<Content> {
    Some(Content { sites: vec![Some((ownership, generation))], live_tokens: live_tokens.into() })
}

#[test]
fn a_version_holds_just_the_changes_acknowledged_up_to_it() {
    let sound = || {
        let mut story = changing(10, &[(MOVE, 5.0, 6.0), (REVOKE, 7.0, 8.0)], &[]);
        let moved = story.plan.table.changes[0].ownership.unwrap();
        story.install(INTAKE, 5.1, 2, content(moved, 2, &[1]));
        story.install("all", 7.2, 3, content(moved, 2, &[]));
        (story.plan.table.first_ownership(0), moved, story)
    };
    let (first, moved, mut story) = sound();
    assert_eq!(story.verdict("table"), (31, 0));
    assert!(story.report().is_safe());
    for (flaw, node, version, seen) in [
        ("the move is lost", INTAKE, 4, content(first, 1, &[])),
        ("the revocation is lost", INTAKE, 4, content(moved, 2, &[1])),
        ("the move comes early", NEAR, 1, content(moved, 2, &[])),
        ("another generation", NEAR, 3, content(moved, 3, &[])),
        ("an edge holds a token", NEAR, 2, content(moved, 2, &[1])),
    ] {
        let mut story = sound().2;
        story.install(node, 7.15, version, seen);
        assert_eq!(story.violations("table"), 1, "{flaw}");
        assert!(!story.report().is_safe());
    }
}

#[test]
fn every_node_ends_with_every_change() {
    let mut story = changing(10, &[(MOVE, 5.0, 6.0)], &[]);
    story.install("all", 5.2, 2, None);
    assert_eq!(story.verdict("table"), (15, 0));
    story.install(FAR, 50.0, 1, None);
    assert_eq!(story.verdict("table"), (15, 1));
}

#[test]
fn a_confirmed_move_ends_older_copies_even_if_the_host_moves_back() {
    for (read_s, stamp_s, violations) in [(20.9, 1.0, 0), (21.1, 20.05, 0), (21.1, 1.0, 1), (60.0, 1.0, 2)] {
        let mut story = changing(10, &[(MOVE, 20.0, 21.0), (MOVE, 25.0, 26.0)], &[]);
        story.install("all", 25.2, 3, None);
        story.read(FAR, BYSTANDER, read_s, Hit, stamp_s);
        assert_eq!(story.violations("table"), violations, "read at {read_s}");
    }
}

#[test]
fn a_move_excuses_the_loss_of_a_copy_and_a_new_bound_does_not() {
    for (change, fetched_s, violations) in
        [(MOVE, 1.0, 0), (MOVE, 30.0, 1), ("change='set_bound', seconds=5", 1.0, 1)]
    {
        let mut story = changing(10, &[(change, 20.0, 21.0)], &[]);
        story.fetch(FAR, BYSTANDER, fetched_s);
        story.fetch(FAR, BYSTANDER, 60.0);
        assert_eq!(story.violations("no-over-purge"), violations, "{change} {fetched_s}");
    }
}

#[test]
fn the_new_owners_receipt_binds_a_server_that_missed_the_move() {
    // The first purge is sent while nobody knows who owns the host.
    for (purged_s, violations) in [(20.05, 0), (20.2, 1)] {
        let mut story = changing(10, &[(MOVE, 20.0, 30.0)], &[SPLIT]);
        let request = story.purge(INTAKE, purged_s).request;
        story.record.receipts.push(Receipt { request, done_us: Some(us(21.0)) });
        story.read(FAR, PAGE, 22.0, Hit, 1.0);
        assert_eq!(story.violations("receipt"), violations);
    }
}

#[test]
fn a_new_owners_purge_is_applied_once_the_server_has_the_move_or_must_have_it() {
    let stop = |node, for_s: u32| {
        format!("fault='clock_rate', where='{node}', ppm=-1000000, at_ms=19000, for_ms={}", for_s * 1000)
    };
    // The move is confirmed at 30 s.
    for (stopped, installed_s, read_s, violations) in [
        (stop(FAR, 30), 41.0, 40.0, [0, 0]),
        (stop(FAR, 30), 39.0, 40.0, [1, 1]),
        (stop(FAR, 3), 41.0, 40.0, [1, 1]),
        (stop(NEAR, 30), 41.0, 40.0, [1, 1]),
        (stop(NEAR, 30), 27.0, 26.0, [0, 0]),
        (stop(NEAR, 30), 25.5, 26.0, [1, 0]),
    ] {
        let mut story = changing(10, &[(MOVE, 20.0, 30.0)], &[&stopped]);
        story.install(FAR, 1.0, 1, None);
        story.purge(INTAKE, 25.0);
        story.apply(FAR, 25.1);
        story.install(FAR, installed_s, 2, None);
        story.read(FAR, PAGE, read_s, Hit, 1.0);
        let found = ["no-going-back", "bounded-staleness"].map(|check| story.violations(check));
        assert_eq!(found, violations, "{stopped} {installed_s} {read_s}");
    }
}

#[test]
fn a_revoked_token_works_nowhere_once_that_is_confirmed_or_10_s_old() {
    for (done_s, taken_s, violations) in [(21.0, 20.9, 0), (21.0, 21.1, 1), (50.0, 30.0, 0), (50.0, 30.2, 1)]
    {
        let mut story = changing(10, &[(REVOKE, 20.0, done_s)], &[SPLIT]);
        for (at_s, was_taken) in [(taken_s, true), (60.0, false)] {
            let (started_us, ended_us) = (us(at_s), us(at_s));
            story.record.token_tries.push(TokenTry { change: 0, intake: 2, started_us, ended_us, was_taken });
        }
        assert_eq!(story.verdict("revocation"), (1 + violations, violations), "taken at {taken_s}");
    }
}

#[test]
fn a_publishers_own_bound_counts_from_its_confirmation_and_raising_it_revives_nothing() {
    let (lower, raise) = ("change='set_bound', seconds=2", "change='set_bound', seconds=10");
    for (bound_s, changes, due_s) in [
        (2, &[][..], 22.05),
        (10, &[(lower, 5.0, 6.0)], 22.05),
        (10, &[(lower, 15.0, 24.0)], 24.0),
        (10, &[(lower, 15.0, 60.0)], 25.1),
        (2, &[(raise, 21.0, 31.0)], 30.05),
        (2, &[(raise, 23.0, 33.0)], 22.05),
        // The heir has no bound of its own.
        (2, &[(MOVE, 5.0, 6.0)], 30.05),
    ] {
        let mut story = changing(bound_s, changes, &[SPLIT]);
        story.purge(INTAKE, 20.0);
        [-0.01, 0.01].into_iter().for_each(|after_s| story.read(FAR, PAGE, due_s + after_s, Hit, 9.0));
        assert_eq!(story.verdict("bounded-staleness"), (1, 1), "{bound_s} {changes:?}");
    }
}

#[test]
fn receipts_under_a_bound_finish_within_it_during_a_split() {
    for (done_s, violations) in [(Some(22.0), 0), (Some(22.1), 1), (None, 1)] {
        let mut story = changing(2, &[], &[SPLIT]);
        let request = story.purge(INTAKE, 20.0).request;
        story.record.receipts.push(Receipt { request, done_us: done_s.map(us) });
        assert_eq!(story.verdict("receipt-time"), (1, violations));
    }
}

#[test]
fn a_change_of_origin_excuses_a_late_receipt_only_until_it_is_done() {
    for (done_s, violations) in [(Some(18.0), Some(1)), (Some(25.0), None), (None, None)] {
        let mut story = changing(2, &[("change='set_origin'", 5.0, 6.0)], &[SPLIT]);
        story.record.changes[0].routes_done_us = done_s.map(us);
        let request = story.purge(INTAKE, 20.0).request;
        story.record.receipts.push(Receipt { request, done_us: Some(us(26.0)) });
        assert_eq!(story.report().checks.get("receipt-time").map(|it| it.violations), violations);
    }
}

#[test]
fn a_change_is_in_force_within_a_second_on_each_connected_node() {
    for (at_s, violations) in [(21.05, 0), (21.2, 1)] {
        let mut story = changing(10, &[(MOVE, 20.0, 30.0)], &[SPLIT]);
        story.install("all", 20.3, 2, None);
        let (near, away) = (story.node(NEAR), story.plan.world.select("eu").unwrap());
        story.record.sightings.retain(|it| it.node != near && !away.contains(&it.node));
        story.install(NEAR, at_s, 2, None);
        assert_eq!(story.verdict("in-force"), (15 - away.len() as u64, violations));
    }
    let mut story = changing(10, &[(MOVE, 20.0, 30.0)], &[]);
    story.install("all", 21.05, 2, None);
    assert_eq!(story.verdict("in-force"), (15, 15), "with no fault, the save counts too");
}

#[test]
fn a_tight_bound_is_promised_hits_at_up_to_10_percent_loss() {
    for (percent, violations) in [(10, 1), (30, 0)] {
        let mut story = changing(2, &[], &[&format!("fault='loss', where='all', percent={percent}")]);
        story.fetch(FAR, BYSTANDER, 1.0);
        story.read(FAR, BYSTANDER, 20.0, Unconfirmed, 20.0);
        assert_eq!(story.violations("not-hiding"), violations);
    }
}
