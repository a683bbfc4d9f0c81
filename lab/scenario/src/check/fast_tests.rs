//! What physics excuses from the speed promise, and what it does not.

use crate::story::Story;

const INTAKE: &str = "washington-intake";
const NEAR: &str = "washington-0";
const FAR: &str = "frankfurt-0";

#[test]
fn each_server_is_held_to_its_own_figures() {
    let mut story = Story::new(&[]);
    story.purge(INTAKE, 1.0).purges = 94;
    story.apply("all", 1.151);
    assert_eq!(story.verdict("fast"), (12, 0));
    story.purge(INTAKE, 2.0).purges = 6;
    story.apply(FAR, 2.152);
    story.apply("all", 2.1);
    assert_eq!(story.verdict("fast"), (12, 1));
    assert_eq!(story.report().latency.latency_ms.p95.0, 150.0);
}

#[test]
fn speed_is_promised_only_up_to_10_percent_loss() {
    for (percent, expected) in [(10, (12, 12)), (11, (0, 0))] {
        let mut story = Story::new(&[&format!("fault='loss', where='all', percent={percent}")]);
        story.purge(INTAKE, 1.0);
        story.apply("all", 1.501);
        assert_eq!(story.verdict("fast"), expected);
        assert!(story.report().latency.latency_ms.p95.0 >= 500.0);
    }
}

/// The verdict of `fast` on one server that applies a purge after `latency_ms`, while the others are prompt.
fn speed_of(server: &str, latency_ms: f64, faults: &[&str]) -> u64 {
    let mut story = Story::new(faults);
    story.purge(INTAKE, 1.0);
    story.apply(server, 1.001 + latency_ms / 1e3);
    story.apply("all", 1.101);
    story.verdict("fast").1
}

#[test]
fn a_delay_excuses_only_the_limits_that_the_fastest_path_exceeds() {
    // Frankfurt is 52 ms from Washington.
    for (added_ms, latency_ms, misses) in [
        (1, 151.0, 1),
        (90, 151.0, 1),
        (110, 990.0, 0),
        (110, 1010.0, 1),
        (400, 1010.0, 1),
        (1000, 5000.0, 0),
    ] {
        let delay = format!("fault='delay', where='eu', ms={added_ms}");
        assert_eq!(speed_of(FAR, latency_ms, &[&delay]), misses, "{added_ms} ms added");
    }
}

#[test]
fn a_limit_that_follows_the_floor_leaves_out_no_purge_for_its_distance() {
    // Frankfurt is 52 ms from Washington.
    for (added_ms, latency_ms, misses) in
        [(1, 149.0, 0), (1, 151.0, 1), (95, 156.0, 0), (95, 158.0, 1), (200, 260.0, 0), (200, 264.0, 1)]
    {
        let mut story =
            Story::with("over_floor_ms = 10", &[&format!("fault='delay', where='eu', ms={added_ms}")]);
        story.purge(INTAKE, 1.0);
        story.apply(FAR, 1.001 + latency_ms / 1e3);
        story.apply("all", 1.101);
        assert_eq!(story.verdict("fast").1, misses, "{latency_ms} ms, with {added_ms} added");
        let site = story.report().latency.cities.into_iter().find(|it| it.city == "frankfurt").unwrap();
        assert!(
            (site.over_own_floor_ms.0 - (latency_ms - 52.0 - f64::from(added_ms))).abs() < 1.5,
            "{site:?}"
        );
    }
}

#[test]
fn a_cap_excuses_only_if_it_cannot_carry_twice_the_purges() {
    // 20,000 purges a second are 1.28 Mbit/s.
    for (place, mbit_s, server, misses) in [
        ("washington", 150.0, FAR, 1),
        ("washington", 2.8, FAR, 1),
        ("washington", 2.3, FAR, 0),
        ("washington", 2.3, NEAR, 1),
        ("frankfurt", 2.8, FAR, 1),
        ("frankfurt", 2.3, FAR, 0),
    ] {
        let mut story = Story::with_load(
            "seconds = 3\nload = [{purges_per_s = 20000, from = 'washington'}]",
            &[&format!("fault='bandwidth', where='{place}', mbit_s={mbit_s}")],
        );
        story.purge(INTAKE, 1.0);
        story.apply(server, 1.2);
        story.apply("all", 1.1);
        assert_eq!(story.verdict("fast").1, misses, "{place} at {mbit_s} Mbit/s, {server}");
    }
}

#[test]
fn a_slow_server_is_excused_and_no_other_is() {
    let slow = "fault='slow_cpu', where='frankfurt-0', mbit_s=4";
    assert_eq!([FAR, "frankfurt-1", NEAR].map(|server| speed_of(server, 200.0, &[slow])), [0, 1, 1]);
}

#[test]
fn a_detour_round_a_partition_excuses_only_if_it_is_too_long() {
    let cut = |side| format!("fault='partition', sides=[['eu'], {side}]");
    assert_eq!(speed_of(FAR, 200.0, &[&cut("['washington']")]), 1);
    assert_eq!(speed_of(FAR, 200.0, &[&cut("['na', 'sa', 'af']")]), 0);
}

#[test]
fn a_fault_that_begins_on_the_way_excuses_only_a_purge_that_no_path_has_carried_past_it() {
    // The purge reaches its intake at 1,001 ms. Frankfurt is 52 ms away, and over 150 ms through Asia.
    let detour = "fault='partition', sides=[['eu'], ['na', 'sa', 'af']]";
    for (at_ms, others, misses) in
        [(1000, &[][..], 0), (1002, &[], 1), (1040, &[detour], 0), (1400, &[detour], 1)]
    {
        let delay = format!("fault='delay', where='eu', ms=5000, at_ms={at_ms}");
        assert_eq!(speed_of(FAR, 5100.0, &[others, &[&delay]].concat()), misses, "{at_ms} {others:?}");
    }
}

#[test]
fn a_purge_on_a_long_way_is_excused_if_its_last_link_fails_first() {
    let faults = ["fault='partition', sides=[['eu'], ['na']]", "fault='delay', where='na', ms=300"];
    for (at_ms, misses) in [(1250, 0), (1900, 1)] {
        let delay = format!("fault='delay', where='eu', ms=5000, at_ms={at_ms}");
        assert_eq!(speed_of(FAR, 5500.0, &[&faults[..], &[&delay]].concat()), misses, "{at_ms}");
    }
}

#[test]
fn a_brief_cut_excuses_only_a_purge_that_had_not_left() {
    for (at_ms, misses) in [(1000, 0), (1002, 1)] {
        let cut = format!("fault='partition', sides=[['{INTAKE}'], ['rest']], at_ms={at_ms}, for_ms=500");
        let far = format!("fault='partition', sides=[['{INTAKE}'], ['na', 'sa', 'as', 'oc', 'af']]");
        assert_eq!(speed_of(FAR, 1100.0, &[&cut, &far]), misses, "{at_ms}");
    }
}

#[test]
fn a_spell_of_loss_excuses_only_while_it_closes_every_path() {
    // The first of these worlds is cut down to one link.
    let loss = "fault='loss', where='all', percent=10, burst_ms=300";
    let rest = "fault='partition', sides=[['frankfurt', 'washington-intake'], ['rest']]";
    let settings = "seconds = 100\nload = [{purges_per_s = 1}]";
    for (faults, is_excused) in [(&[loss, rest][..], true), (&[loss], false)] {
        let mut story = Story::with_intakes(&["washington"], settings, faults);
        let (intake, server, links) =
            (story.node(INTAKE), story.node(FAR), story.plan.schedule.links.clone());
        let is_lost = |at_ms: u64| links.is_in_spell(intake, server, at_ms * 1_000_000);
        let lost_ms = (0..90_000).find(|&at_ms| (at_ms..at_ms + 150).all(is_lost)).unwrap();
        let clear_ms = (0..90_000).find(|&at_ms| !(at_ms..at_ms + 150).any(is_lost)).unwrap();
        for (at_ms, misses) in [(lost_ms, u64::from(!is_excused)), (clear_ms, 1)] {
            let at_s = at_ms as f64 / 1e3;
            story.purge(INTAKE, at_s);
            story.apply(FAR, at_s + 0.9);
            story.apply("all", at_s + 0.1);
            assert_eq!(story.verdict("fast").1, misses, "{faults:?} at {at_s}");
        }
    }
}

#[test]
fn an_intake_is_excused_only_while_it_cannot_send() {
    for (fault, misses) in [
        ("fault='pause', where='washington-intake', at_ms=900, for_ms=300", 0),
        ("fault='slow_cpu', where='washington-intake', mbit_s=1", 0),
        ("fault='kill', where='washington-intake', at_ms=0, for_ms=500", 1),
        ("fault='leave', where='washington-intake', at_ms=900", 1),
        ("fault='slow_disk', where='all', ms=900", 1),
        ("fault='clock_rate', where='washington-intake', ppm=1000000", 1),
    ] {
        assert_eq!(speed_of(FAR, 400.0, &[fault]), misses, "{fault}");
    }
}

#[test]
fn a_pause_excuses_only_its_own_length_on_its_own_server() {
    // The purge reaches its intake at 1,001 ms, and could be in Frankfurt 52 ms later.
    for (place, at_ms, for_ms, latency_ms, misses) in [
        (FAR, 1100, 1, 400.0, 1),
        ("all", 1100, 1, 400.0, 1),
        (FAR, 1100, 100, 245.0, 0),
        (FAR, 1100, 100, 255.0, 1),
        (FAR, 1100, 600, 745.0, 0),
        (FAR, 1100, 600, 755.0, 1),
        (FAR, 1900, 5000, 400.0, 1),
        (FAR, 950, 100, 160.0, 1),
        (FAR, 900, 5000, 6000.0, 0),
        (FAR, 1100, 5000, 9000.0, 0),
        ("frankfurt-1", 1100, 100, 245.0, 1),
        (INTAKE, 951, 100, 195.0, 0),
        (INTAKE, 951, 100, 205.0, 1),
    ] {
        let pause = format!("fault='pause', where='{place}', at_ms={at_ms}, for_ms={for_ms}");
        assert_eq!(speed_of(FAR, latency_ms, &[&pause]), misses, "{pause}, {latency_ms} ms");
    }
}

#[test]
fn stalls_excuse_only_their_own_lengths() {
    let stalls = format!("fault='stalls', where='{FAR}', percent=30");
    let story = Story::new(&[&stalls]);
    let frozen_ms = story.plan.schedule.freezes(story.node(FAR)).within(1_053_000..3_001_000) / 1000;
    assert!((200..1500).contains(&frozen_ms), "{frozen_ms}");
    let mut story = Story::new(&[&stalls]);
    story.purge(INTAKE, 1.0);
    story.apply(FAR, 3.001);
    story.apply("all", 1.101);
    let report = story.report();
    assert_eq!(report.servers_missing_promise, 1);
    assert!((report.latency.worst_server_ms.p95.0 - (2000 - frozen_ms) as f64).abs() < 20.0);
}

#[test]
fn a_fault_does_not_excuse_a_purge_that_was_late_before_it_began() {
    for fault in
        ["'partition', sides=[['eu'], ['rest']]", "'loss', where='eu', percent=11", "'kill', where='eu'"]
    {
        for (at_ms, misses) in [(1140, 0), (1160, 1), (1900, 1)] {
            let fault = format!("fault={fault}, at_ms={at_ms}, for_ms=1");
            assert_eq!(speed_of(FAR, 400.0, &[&fault]), misses, "{fault}");
        }
    }
}

#[test]
fn a_starved_machine_is_excused_and_one_that_stalls_unannounced_is_not() {
    let stalls = |fields| format!("fault='stalls', where='{FAR}', percent=99, {fields}");
    assert_eq!(speed_of(FAR, 400.0, &[&stalls("excused=true")]), 0);
    assert_eq!(speed_of(FAR, 400.0, &[&stalls("excused=false")]), 1);
    assert_eq!(speed_of(FAR, 400.0, &[&stalls("excused=false, cores=0.5")]), 0);
    assert_eq!(speed_of("frankfurt-1", 400.0, &[&stalls("cores=0.5")]), 1);
}

#[test]
fn a_miss_names_the_fault_that_last_changed() {
    let mut story = Story::new(&[
        "fault='mtu', where='eu', bytes=800, at_ms=200, for_ms=700",
        "fault='loss', where='eu', percent=1, at_ms=500",
        "fault='delay', where='as', ms=1, at_ms=1300",
    ]);
    story.purge(INTAKE, 1.0);
    story.apply(FAR, 1.4);
    story.apply("all", 1.1);
    assert_eq!(story.report().missing_by_lead, [("mtu ended".to_owned(), 1)].into());
}
