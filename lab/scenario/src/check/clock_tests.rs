//! What erring clocks excuse, and what they do not.

use crate::Served::{Fetched, Hit, Revalidated, Unconfirmed};
use crate::story::{BYSTANDER, PAGE, Story, us};
use crate::{ChangeRecord, Outcome, Receipt};

const INTAKE: &str = "washington-intake";
const NEAR: &str = "washington-0";
const FAR: &str = "frankfurt-0";
const SPLIT: &str = "fault='partition', sides=[['eu'], ['rest']], at_ms=10000, for_ms=40000";
const SLEW: i32 = 83_333;
const STOPPED: i32 = -1_000_000;

fn rate(node: &str, ppm: i32, from_s: u32, to_s: u32) -> String {
    format!(
        "fault='clock_rate', where='{node}', ppm={ppm}, at_ms={}, for_ms={}",
        from_s * 1000,
        (to_s - from_s) * 1000
    )
}

fn split_with(clocks: &[String]) -> Story {
    Story::new(&clocks.iter().map(String::as_str).chain([SPLIT]).collect::<Vec<_>>())
}

#[test]
fn only_its_own_wildly_slow_clock_lets_a_server_be_stale_and_only_for_the_time_lost() {
    for (node, ppm, read_s, violations) in [
        (FAR, STOPPED, 33.0, 0),
        (FAR, STOPPED, 33.1, 1),
        (FAR, -100_000, 30.1, 1),
        (FAR, 5_000_000, 30.1, 1),
        (NEAR, STOPPED, 30.1, 1),
        (INTAKE, STOPPED, 30.1, 1),
    ] {
        let mut story = split_with(&[rate(node, ppm, 25, 28)]);
        story.purge(INTAKE, 20.0);
        story.read(FAR, PAGE, read_s, Hit, 1.0);
        let verdict = &story.report().checks["bounded-staleness"];
        assert_eq!(
            (verdict.violations, verdict.excused),
            (violations, 1 - violations),
            "{node} {ppm} {read_s}"
        );
    }
}

#[test]
fn a_stop_excuses_nothing_once_its_lease_is_over_or_the_purge_is_applied() {
    let mut story = split_with(&[rate(FAR, STOPPED, 11, 15)]);
    story.purge(INTAKE, 20.0);
    story.read(FAR, PAGE, 30.1, Hit, 1.0);
    assert_eq!(story.verdict("bounded-staleness"), (1, 1));

    let mut story = Story::new(&[&rate(FAR, STOPPED, 10, 40)]);
    story.purge(INTAKE, 20.0);
    story.apply(FAR, 20.1);
    story.read(FAR, PAGE, 31.0, Hit, 1.0);
    assert_eq!([story.verdict("bounded-staleness"), story.verdict("no-going-back")], [(1, 1); 2]);
}

#[test]
fn a_receipt_may_be_early_only_with_two_wildly_fast_clocks_at_once() {
    let fast = |node, from_s| rate(node, 2_000_000, from_s, from_s + 1);
    for (clocks, violations) in [
        (vec![fast(INTAKE, 21)], 1),
        (vec![fast(INTAKE, 21), fast(NEAR, 22)], 1),
        (vec![fast(INTAKE, 21), rate(NEAR, SLEW, 0, 30)], 1),
        (vec![fast(INTAKE, 21), fast(FAR, 21)], 1),
        (vec![fast(INTAKE, 21), fast(NEAR, 21)], 0),
    ] {
        let mut story = split_with(&clocks);
        let request = story.purge(INTAKE, 20.0).request;
        story.record.receipts.push(Receipt { request, done_us: Some(us(24.0)) });
        story.read(FAR, PAGE, 25.0, Hit, 1.0);
        assert_eq!(story.verdict("receipt").1, violations, "{clocks:?}");
        story.apply(FAR, 24.5);
        assert_eq!(story.verdict("receipt"), (1, 1), "nothing excuses a purge that was applied");
    }
}

#[test]
fn no_clocks_excuse_an_old_copy_on_a_server_that_has_applied_the_purge() {
    let kill = format!("fault='kill', where='{INTAKE}', at_ms=30000, for_ms=10000");
    for faults in [
        vec![rate(FAR, SLEW, 14, 20), rate(INTAKE, SLEW, 20, 40)],
        vec![rate(INTAKE, STOPPED, 14, 16), rate(FAR, STOPPED, 25, 27)],
        vec![rate(FAR, SLEW, 14, 20), rate(NEAR, SLEW, 30, 40), kill],
    ] {
        let mut story = split_with(&faults);
        story.purge(INTAKE, 20.0);
        story.apply(FAR, 51.0);
        story.read(FAR, PAGE, 90.0, Hit, 19.9);
        for check in ["never-lost", "no-going-back", "bounded-staleness"] {
            assert_eq!(story.verdict(check), (1, 1), "{check} {faults:?}");
        }
    }
}

#[test]
fn a_copy_that_was_fetched_while_a_purge_was_kept_away_may_be_checked_once_but_not_dropped() {
    for (server, served, violations) in [
        (FAR, &[Revalidated, Hit], 0),
        (FAR, &[Revalidated, Revalidated], 1),
        (FAR, &[Fetched, Hit], 1),
        (NEAR, &[Revalidated, Hit], 1),
    ] {
        let mut story = split_with(&[]);
        story.purge(INTAKE, 20.0);
        story.apply(server, if server == FAR { 51.0 } else { 20.1 });
        story.fetch(server, PAGE, 40.0);
        story.read(server, PAGE, 85.0, served[0], 85.0);
        story.read(server, PAGE, 90.0, served[1], 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations, "{server} {served:?}");
    }
}

#[test]
fn a_purge_is_kept_away_until_its_intake_acknowledges_again_and_for_30_s_at_most() {
    for (acknowledged_s, fetched_s, violations) in
        [(52.0, 55.0, 1), (60.0, 55.0, 0), (99.0, 80.0, 0), (99.0, 83.0, 1)]
    {
        let mut story = split_with(&[]);
        story.purge(INTAKE, 20.0).outcome = Outcome::Refused;
        story.purge(INTAKE, acknowledged_s);
        story.plan.readers.objects[PAGE].purges.pop();
        story.fetch(FAR, PAGE, fetched_s);
        story.read(FAR, PAGE, 85.0, Revalidated, 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations, "{acknowledged_s} {fetched_s}");
    }
}

#[test]
fn only_a_real_step_forward_excuses_hiding_and_then_only_for_want_of_a_lease() {
    for (ms, served, violations) in [(300, Unconfirmed, 0), (200, Unconfirmed, 1), (300, Fetched, 1)] {
        let mut story = Story::new(&[&format!("fault='clock_step', where='{FAR}', ms={ms}, at_ms=20000")]);
        story.fetch(FAR, BYSTANDER, 10.0);
        story.read(FAR, BYSTANDER, 20.5, served, 20.5);
        assert_eq!(story.verdict("not-hiding").1, violations, "{ms} {served:?}");
    }
}

#[test]
fn only_a_late_purge_kills_more_and_only_for_its_own_two_clocks() {
    for (bent, server, fetched_s, violations) in [
        (FAR, FAR, 25.0, 0),
        (INTAKE, FAR, 25.0, 0),
        (INTAKE, FAR, 30.0, 1),
        (NEAR, FAR, 25.0, 1),
        (INTAKE, NEAR, 23.0, 1),
    ] {
        let mut story = split_with(&[rate(bent, SLEW, 15, 45)]);
        story.purge(INTAKE, 20.0);
        story.fetch(server, PAGE, fetched_s);
        story.fetch(server, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations, "{bent} {server} {fetched_s}");
    }
}

#[test]
fn a_server_is_held_to_the_speed_promise_unless_its_clock_is_wildly_slow() {
    for (ppm, judged) in [(SLEW, 12), (-SLEW, 12), (200_000, 12), (STOPPED, 11)] {
        let mut story = Story::new(&[&rate(FAR, ppm, 0, 5)]);
        story.purge(INTAKE, 1.0);
        story.apply("all", 1.1);
        assert_eq!(story.verdict("fast"), (judged, 0));
    }
}

#[test]
fn the_only_intakes_racing_clock_never_excuses_an_early_receipt() {
    let alone = |at_ms, for_ms| {
        format!("fault='partition', sides=[['{INTAKE}'], ['rest']], at_ms={at_ms}, for_ms={for_ms}")
    };
    let others = |fault| format!("{fault}, where='all', at_ms=21000, for_ms=9000");
    for faults in [
        vec![alone(21_000, 450)],
        vec![others("fault='pause', role='edge'")],
        vec![SPLIT.into()],
        vec![SPLIT.into(), others("fault='loss', percent=90")],
    ] {
        let (settings, racing) =
            ("seconds = 100\nload = [{purges_per_s = 1}]", rate(INTAKE, 9_000_000, 21, 22));
        let faults: Vec<&str> = faults.iter().chain([&racing]).map(String::as_str).collect();
        let mut story = Story::with_intakes(&["washington"], settings, &faults);
        let request = story.purge(INTAKE, 20.0).request;
        story.record.receipts.push(Receipt { request, done_us: Some(us(24.0)) });
        story.read(FAR, PAGE, 25.0, Hit, 1.0);
        assert_eq!(story.verdict("receipt").1, 1, "{faults:?}");
    }
}

#[test]
fn the_only_intake_owes_a_prompt_receipt_for_as_long_as_it_hears_any_server() {
    for (away, done_s, violations) in [("eu", 42.0, 1), ("all", 50.0, 0), ("all", 52.0, 1)] {
        let pause = format!("fault='pause', role='edge', where='{away}', at_ms=21000, for_ms=20000");
        let settings = "seconds = 100\nload = [{purges_per_s = 1}]";
        let mut story = Story::with_intakes(&["washington"], settings, &[&pause]);
        let request = story.purge(INTAKE, 20.0).request;
        story.record.receipts.push(Receipt { request, done_us: Some(us(done_s)) });
        assert_eq!(story.verdict("receipt-time").1, violations, "{away}");
    }
}

#[test]
fn its_time_begins_again_from_the_last_goodbye_and_only_with_the_first_ask_after_it() {
    let leave = "fault='leave', role='edge', where='all', at_ms=21000, for_ms=20000";
    let raise = "change = [{change='set_bound', publisher=0, seconds=5, at_ms=42000}]";
    for (change, done_s, violations) in [("", 43.3, 0), ("", 43.6, 1), (raise, 51.3, 0), (raise, 51.6, 1)] {
        let settings =
            format!("seconds = 100\nload = [{{purges_per_s = 1}}]\nstaleness_bounds_s = [2]\n{change}");
        let mut story = Story::with_intakes(&["washington"], &settings, &[leave]);
        let sent =
            ChangeRecord { change: 0, sent_us: us(42.0), saved: None, done_us: None, routes_done_us: None };
        story.record.changes.extend((!change.is_empty()).then_some(sent));
        let request = story.purge(INTAKE, 20.0).request;
        story.record.receipts.push(Receipt { request, done_us: Some(us(done_s)) });
        assert_eq!(story.verdict("receipt-time"), (1, violations), "{done_s}");
    }
}

#[test]
fn a_third_clock_makes_a_late_purge_kill_more_only_by_what_it_lost_wildly() {
    for (ppm, fetched_s, violations) in [(STOPPED, 26.0, 0), (STOPPED, 28.0, 1), (-SLEW, 23.0, 1)] {
        let mut story = split_with(&[rate(NEAR, ppm, 30, 35)]);
        story.purge(INTAKE, 20.0);
        story.fetch(FAR, PAGE, fetched_s);
        story.fetch(FAR, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations, "{ppm} {fetched_s}");
    }
}

#[test]
fn a_third_clock_counts_only_while_the_purge_is_late_and_can_pass_its_node() {
    let aside =
        |for_ms| format!("fault='partition', sides=[['{NEAR}'], ['rest']], at_ms=5000, for_ms={for_ms}");
    for (faults, violations) in [
        (vec![rate(NEAR, STOPPED, 30, 35), aside(35_000)], 0),
        (vec![rate(NEAR, STOPPED, 30, 35), aside(60_000)], 1),
        (vec![rate(NEAR, STOPPED, 12, 17)], 1),
    ] {
        let mut story = split_with(&faults);
        story.purge(INTAKE, 20.0);
        story.fetch(FAR, PAGE, 26.0);
        story.fetch(FAR, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations, "{faults:?}");
    }
}
