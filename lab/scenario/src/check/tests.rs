use crate::Served::{Fetched, Hit, Revalidated, Unconfirmed};
use crate::story::{BYSTANDER, PAGE, Story, us};
use crate::{Args, Attempt, Copies, Meter, NodeCost, Outcome, Plan, Receipt};

const INTAKE: &str = "washington-intake";
const NEAR: &str = "washington-0";
const FAR: &str = "frankfurt-0";
const SPLIT: &str = "fault='partition', sides=[['eu'], ['rest']], at_ms=10000, for_ms=40000";

fn set_copies(attempt: &mut Attempt, synced: u8, voters: u8) {
    let Outcome::Saved { synced_copies, .. } = &mut attempt.outcome else { unreachable!() };
    *synced_copies = Some(Copies { synced, voters });
}

/// One intake can restart during `SPLIT` beside a working majority, so no sweep excuses a dropped body.
fn story_without_sweeps(faults: &[&str]) -> Story {
    let cities = ["washington", "chicago", "frankfurt", "san-jose", "tokyo"];
    Story::with_intakes(&cities, "seconds = 100\nload = [{purges_per_s = 1}]", faults)
}

/// A sweep would excuse any dropped body, and so hide the excuse that a story is about.
#[track_caller]
fn assert_no_sweep(story: &Story) {
    assert_eq!(story.plan.schedule.sweep_spans(story.node(FAR)).next(), None);
}

#[test]
fn an_empty_record_passes_nothing() {
    let report = Story::new(&[]).report();
    assert_eq!(report.checks.len(), 12);
    assert!(report.checks.values().all(|verdict| !verdict.passed()));
}

#[test]
fn saved_needs_a_majority_of_synced_disks() {
    let mut story = Story::new(&[]);
    set_copies(story.purge(INTAKE, 1.0), 2, 3);
    assert_eq!(story.verdict("saved"), (1, 0));
    set_copies(story.purge(INTAKE, 2.0), 1, 3);
    assert_eq!(story.verdict("saved"), (2, 1));
    assert!(!story.report().is_safe());
}

#[test]
fn saved_counts_a_disk_that_was_wiped_only_if_it_had_synced() {
    let mut story = Story::new(&["fault='wipe', where='chicago-intake', at_ms=5010, for_ms=1000"]);
    set_copies(story.purge(INTAKE, 5.0), 1, 3);
    assert_eq!(story.verdict("saved"), (1, 1));
}

#[test]
fn saved_needs_a_majority_of_the_voters_of_the_time() {
    let removal = |city| format!("fault='remove', where='{city}', role='intake', at_ms=1000, for_ms=10000");
    let mut story = Story::new(&[&removal("chicago"), &removal("frankfurt")]);
    set_copies(story.purge(INTAKE, 9.0), 1, 1);
    assert_eq!(story.verdict("saved"), (1, 0));
    set_copies(story.purge(INTAKE, 60.0), 1, 3);
    assert_eq!(story.verdict("saved"), (2, 1));
    set_copies(story.purge(INTAKE, 0.5), 1, 1);
    assert_eq!(story.verdict("saved").1, 2, "nobody had been removed by then");
}

#[test]
fn an_intake_that_is_cut_off_must_refuse() {
    let mut story = Story::new(&[SPLIT]);
    story.purge(INTAKE, 19.0);
    story.purge("frankfurt-intake", 20.0).outcome = Outcome::Refused;
    assert_eq!(story.verdict("saved"), (1, 0));
    story.purge("frankfurt-intake", 21.0);
    assert_eq!(story.verdict("saved"), (2, 1));
}

#[test]
fn a_route_can_exist_leg_by_leg() {
    let outward = "fault='partition', sides=[['rest'], ['eu']], one_way=true, at_ms=10000, for_ms=10000";
    let inward = "fault='partition', sides=[['eu'], ['rest']], one_way=true, at_ms=20000, for_ms=10000";
    let mut story = Story::new(&[outward, inward]);
    story.purge("frankfurt-intake", 19.98);
    assert_eq!(story.verdict("saved"), (0, 0));
}

#[test]
fn a_purge_acknowledged_just_before_a_power_cut_must_take_effect() {
    let mut story = Story::new(&["fault='kill', where='all', role='intake', at_ms=5100, for_ms=1000"]);
    story.purge(INTAKE, 5.0);
    story.fetch(NEAR, PAGE, 40.0);
    assert_eq!(story.verdict("saved"), (1, 0));
    story.read(FAR, PAGE, 40.0, Hit, 1.0);
    assert_eq!(story.verdict("saved"), (2, 1));
}

#[test]
fn two_requests_cannot_share_a_place() {
    let mut story = Story::new(&[]);
    let first = story.purge(INTAKE, 1.0).outcome;
    story.purge(INTAKE, 2.0).outcome = first;
    assert_eq!(story.verdict("saved"), (1, 1));
}

#[test]
fn never_lost_judges_reads_from_30_s_after_the_faults() {
    let mut story = Story::new(&[SPLIT]);
    story.purge(INTAKE, 20.0);
    story.read(FAR, PAGE, 79.0, Hit, 1.0);
    story.fetch(NEAR, PAGE, 81.0);
    assert_eq!(story.verdict("never-lost"), (1, 0));
    story.read(FAR, PAGE, 81.0, Hit, 1.0);
    assert_eq!(story.verdict("never-lost"), (2, 1));
}

#[test]
fn staleness_ends_10_s_after_the_acknowledgement_even_in_a_split() {
    let mut story = Story::new(&[SPLIT]);
    story.purge(INTAKE, 20.0);
    story.read(FAR, PAGE, 30.04, Hit, 1.0);
    story.read(NEAR, PAGE, 31.0, Hit, 21.0);
    assert_eq!(story.verdict("bounded-staleness"), (1, 0));
    story.read(FAR, PAGE, 30.06, Hit, 1.0);
    assert_eq!(story.verdict("bounded-staleness"), (2, 1));
    story.record.clock_error_us = us(0.02);
    assert_eq!(story.verdict("bounded-staleness"), (1, 0));
}

#[test]
fn a_refused_purge_promises_nothing_and_a_later_one_covers_it() {
    let mut story = Story::new(&[]);
    story.purge(INTAKE, 1.0).outcome = Outcome::Refused;
    story.read(NEAR, PAGE, 20.0, Hit, 0.0);
    assert_eq!(story.verdict("bounded-staleness"), (0, 0));
    story.purge(INTAKE, 30.0);
    story.read(NEAR, PAGE, 50.0, Hit, 25.0);
    assert_eq!(story.verdict("bounded-staleness"), (1, 1));
}

#[test]
fn a_receipt_binds_every_server() {
    let mut story = Story::new(&[]);
    let request = story.purge(INTAKE, 1.0).request;
    story.record.receipts.push(Receipt { request, done_us: Some(us(1.5)) });
    story.read(FAR, PAGE, 1.4, Hit, 0.0);
    story.fetch(NEAR, PAGE, 1.6);
    assert_eq!(story.verdict("receipt"), (1, 0));
    story.read(FAR, PAGE, 1.6, Hit, 0.0);
    assert_eq!(story.verdict("receipt"), (2, 1));
}

#[test]
fn a_server_that_has_applied_a_purge_never_gives_an_earlier_fetch() {
    let mut story = Story::new(&[]);
    story.purge(INTAKE, 5.0);
    story.apply(NEAR, 5.01);
    story.read(FAR, PAGE, 5.5, Hit, 0.0);
    story.read(NEAR, PAGE, 5.005, Hit, 0.0);
    story.fetch(NEAR, PAGE, 5.1);
    assert_eq!(story.verdict("no-going-back"), (1, 0));
    story.read(NEAR, PAGE, 7.0, Hit, 4.7);
    assert_eq!(story.verdict("no-going-back"), (2, 1));
    // This one has the new version, but it too began before the purge.
    story.read(NEAR, PAGE, 8.0, Hit, 4.99);
    assert_eq!(story.verdict("no-going-back"), (3, 2));
}

#[test]
fn a_bystander_must_be_kept() {
    for lost in [Fetched, Revalidated] {
        let mut story = Story::new(&[SPLIT]);
        story.fetch(FAR, BYSTANDER, 1.0);
        story.read(FAR, BYSTANDER, 2.0, Hit, 1.0);
        story.read(FAR, BYSTANDER, 30.0, Unconfirmed, 30.0);
        assert_eq!(story.verdict("no-over-purge"), (1, 0));
        assert_eq!(story.report().bystanders_kept_ratio.0, 1.0);
        assert_eq!(story.report().bystander_hit_ratio.0, 0.5, "a cut-off server's reads count too");
        story.read(FAR, BYSTANDER, 55.0, lost, 55.0);
        story.record.nodes.push(NodeCost { node: story.node(FAR), last_resorts: 1, ..NodeCost::default() });
        assert_eq!(story.verdict("no-over-purge"), (2, 1), "nothing forced that last resort");
        assert_eq!(story.report().bystanders_kept_ratio.0, if lost == Fetched { 0.0 } else { 1.0 });
    }
}

#[test]
fn an_emptied_disk_counts_as_full_only_if_the_others_have_been_full_when_it_copies() {
    let fault = |kind, city, at_s: u32| {
        format!("fault='{kind}', where='{city}-intake', at_ms={}, for_ms=1000", 1000 * at_s)
    };
    let split = "fault='partition', sides=[['eu'], ['rest']], at_ms=40000, for_ms=10000";
    for (chicago, tokyo, violations) in [
        (("disk_full", 52), ("wipe", 62), 0),
        (("disk_full", 52), ("replace", 62), 0),
        (("disk_full", 52), ("kill", 62), 1),
        (("disk_full", 72), ("wipe", 62), 1),
        (("disk_full", 52), ("wipe", 85), 1),
        (("wipe", 52), ("wipe", 62), 1),
    ] {
        let faults = [
            split,
            &fault("disk_full", "washington", 42),
            &fault(chicago.0, "chicago", chicago.1),
            &fault(tokyo.0, "tokyo", tokyo.1),
        ];
        let settings = "seconds = 100\nload = [{purges_per_s = 1}]";
        let mut story = Story::with_intakes(&["washington", "chicago", "tokyo"], settings, &faults);
        story.fetch(FAR, BYSTANDER, 39.0);
        story.fetch(FAR, BYSTANDER, 90.0);
        assert_no_sweep(&story);
        story.record.nodes.push(NodeCost { node: story.node(FAR), last_resorts: 1, ..NodeCost::default() });
        assert_eq!(story.verdict("no-over-purge").1, violations, "{chicago:?} {tokyo:?}");
    }
}

#[test]
fn a_last_resort_needs_every_disk_full_while_the_server_is_behind() {
    let cities = ["washington", "chicago", "tokyo"];
    // The disks fill in turn, since all at once would allow a sweep.
    let full = |count, from_ms: u32| {
        let fill =
            |(city, at_ms)| format!("fault='disk_full', where='{city}-intake', at_ms={at_ms}, for_ms=1000");
        Vec::from_iter(cities.iter().zip((from_ms..).step_by(10_000)).take(count).map(fill))
    };
    let thin = |place, mbit_s, at_ms, for_ms| {
        vec![format!("fault='bandwidth', where='{place}', mbit_s={mbit_s}, at_ms={at_ms}, for_ms={for_ms}")]
    };
    let split = "fault='partition', sides=[['eu'], ['rest']], at_ms=40000, for_ms=10000";
    for (faults, fetched_s, expected) in [
        (full(3, 45_000), 39.0, (0, 0)),
        (full(2, 45_000), 39.0, (1, 1)),
        (full(3, 1000), 39.0, (1, 1)),
        (full(3, 45_000), 85.0, (1, 1)),
        (thin("frankfurt", 0.05, 51_000, 25_000), 39.0, (1, 1)),
        (thin("frankfurt", 0.05, 51_000, 24_000), 39.0, (1, 1)),
        (thin("frankfurt", 1.0, 51_000, 25_000), 39.0, (1, 1)),
        (thin("frankfurt", 0.05, 1000, 25_000), 85.0, (1, 1)),
        (thin("oc", 0.05, 51_000, 25_000), 39.0, (1, 1)),
    ] {
        let settings = "seconds = 100\nload = [{purges_per_s = 1}]";
        let faults = Vec::from_iter(faults.iter().map(String::as_str).chain([split]));
        let mut story = Story::with_intakes(&cities, settings, &faults);
        story.fetch(FAR, BYSTANDER, fetched_s);
        story.fetch(FAR, BYSTANDER, 90.0);
        assert_no_sweep(&story);
        story.record.nodes.push(NodeCost { node: story.node(FAR), last_resorts: 1, ..NodeCost::default() });
        assert_eq!(story.verdict("no-over-purge"), expected, "{faults:?}, fetched at {fetched_s}");
    }
}

#[test]
fn only_a_sweep_that_could_be_made_excuses_a_dropped_body_and_none_excuses_a_check() {
    let fault =
        |kind: &str, at_s: u32, for_s: u32| format!("{kind}, at_ms={}, for_ms={}", at_s * 1000, for_s * 1000);
    let stop =
        |kind, city, at_s, for_s| fault(&format!("fault='{kind}', where='{city}-intake'"), at_s, for_s);
    let all = |kind| fault(&format!("fault='{kind}', where='all', role='intake'"), 10, 1);
    let cut_off = || fault("fault='partition', sides=[['frankfurt'], ['rest']]", 5, 45);
    let away = |for_s| stop("kill", "chicago", 10, for_s);
    let cities = ["washington", "chicago", "frankfurt", "london", "tokyo"];
    for (case, intakes, faults, is_excused) in [
        ("one is dead", 5, vec![all("kill"), away(40)], true),
        ("one is cut off", 5, vec![all("kill"), cut_off()], true),
        ("it returns in time", 5, vec![all("kill"), away(2)], false),
        ("only processes crashed", 5, vec![all("crash"), away(40)], false),
        ("or were upgraded", 5, vec![all("leave"), away(40)], false),
        ("half are left", 4, vec![all("kill"), away(40), cut_off()], false),
        ("an isolated one restarts", 5, vec![cut_off(), stop("kill", "frankfurt", 10, 1)], false),
    ] {
        let faults: Vec<&str> = faults.iter().map(String::as_str).collect();
        for served in [Revalidated, Fetched] {
            let settings = "seconds = 100\nload = [{purges_per_s = 1}]";
            let mut story = Story::with_intakes(&cities[..intakes], settings, &faults);
            story.fetch(FAR, BYSTANDER, 1.0);
            story.read(FAR, BYSTANDER, 55.0, served, 55.0);
            let violations = u64::from(!is_excused || served == Revalidated);
            assert_eq!(story.verdict("no-over-purge").1, violations, "{case}, {served:?}");
        }
    }
}

#[test]
fn a_sweep_excuses_nothing_once_it_must_have_reached_the_server() {
    let faults = [
        "fault='kill', where='all', role='intake', at_ms=10000, for_ms=1000",
        "fault='kill', where='chicago-intake', at_ms=10000, for_ms=25000",
        "fault='partition', sides=[['eu'], ['rest']], at_ms=80000, for_ms=15000",
    ];
    for (fetched_s, violations) in [(40.0, 0), (75.0, 1)] {
        let mut story = Story::new(&faults);
        story.fetch(FAR, BYSTANDER, fetched_s);
        story.fetch(FAR, BYSTANDER, 99.0);
        assert_eq!(story.verdict("no-over-purge").1, violations, "fetched at {fetched_s}");
    }

    let mut story = Story::new(&faults);
    story.purge(INTAKE, 85.0);
    let mut meter = Meter::new(&story.plan, [story.node(FAR)]);
    meter.swept(story.node(FAR), us(96.0));
    assert_eq!(meter.finish(&story.ledger()).servers[&story.node(FAR)].overdue, 1);
}

#[test]
fn a_late_purge_may_drop_a_later_copy_only_if_its_own_intake_restarted_while_it_was_kept_away() {
    for (city, at_s, for_s, fetched_s, violations) in [
        ("washington", 25, 1, 40.0, 0),
        ("washington", 12, 1, 40.0, 1),
        ("washington", 25, 70, 40.0, 1),
        ("washington", 25, 1, 80.0, 1),
        ("chicago", 25, 1, 40.0, 1),
    ] {
        let times = format!("at_ms={}, for_ms={}", at_s * 1000, for_s * 1000);
        let mut story = Story::new(&[SPLIT, &format!("fault='crash', where='{city}-intake', {times}")]);
        story.purge(INTAKE, 20.0);
        story.fetch(FAR, PAGE, fetched_s);
        story.fetch(FAR, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations, "{city}, {times}, fetched at {fetched_s}");
    }
}

#[test]
fn while_its_intake_is_down_it_may_only_if_every_other_has_restarted_since_and_only_until_it_is_applied() {
    let crash = |city, at_s, for_s| {
        format!("fault='crash', where='{city}-intake', at_ms={at_s}000, for_ms={for_s}000")
    };
    for (case, [own_s, chicago_s, tokyo_s], fetched_s, is_soft, violations) in [
        ("all have stopped", [48, 25, 35], 40.0, false, 0),
        ("its own intake still runs", [60, 25, 35], 40.0, false, 1),
        ("another still runs", [48, 25, 96], 40.0, false, 1),
        ("another restarted before the purge", [48, 12, 35], 40.0, false, 1),
        ("the fetch follows the purge's arrival", [48, 25, 35], 53.0, false, 1),
        ("the purge is soft", [48, 25, 35], 40.0, true, 1),
    ] {
        let (own, chicago, tokyo) =
            (crash("washington", own_s, 30), crash("chicago", chicago_s, 1), crash("tokyo", tokyo_s, 1));
        let settings = "seconds = 100\nload = [{purges_per_s = 1}]";
        let mut story = Story::with_intakes(
            &["washington", "chicago", "tokyo"],
            settings,
            &[SPLIT, &own, &chicago, &tokyo],
        );
        let request = story.purge(INTAKE, 20.0).request;
        story.plan.readers.soft.extend(is_soft.then_some(request));
        story.apply(FAR, 51.0);
        story.fetch(FAR, PAGE, fetched_s);
        story.fetch(FAR, PAGE, 55.0);
        assert_no_sweep(&story);
        assert_eq!(story.verdict("no-over-purge").1, violations, "{case}");
    }
}

#[test]
fn a_late_purge_spares_a_copy_fetched_after_it_but_not_one_in_doubt() {
    for (fetched_s, expected) in [(19.0, (0, 0)), (21.0, (0, 0)), (23.0, (1, 1))] {
        let mut story = Story::new(&[SPLIT]);
        story.purge(INTAKE, 20.0);
        story.fetch(FAR, PAGE, fetched_s);
        story.fetch(FAR, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge"), expected, "fetched at {fetched_s}");
    }
}

#[test]
fn a_server_that_started_while_the_intake_was_silent_may_date_its_late_purges_later_by_that_silence() {
    let silence = format!("fault='kill', where='{INTAKE}', at_ms=1000, for_ms=12000");
    let restart = format!("fault='kill', where='{FAR}', at_ms=6000, for_ms=1000");
    for (fetched_s, expected) in [(26.0, (0, 0)), (29.0, (1, 1))] {
        let mut story = story_without_sweeps(&[SPLIT, &silence, &restart]);
        story.read(FAR, BYSTANDER, 9.5, Hit, 9.0);
        story.purge(INTAKE, 20.0);
        story.fetch(FAR, PAGE, fetched_s);
        story.fetch(FAR, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge"), expected, "fetched at {fetched_s}");
    }
}

#[test]
fn behind_a_shield_only_a_purge_that_a_split_kept_away_counts_from_its_arrival() {
    for (faults, purged_s, violations) in [(&[SPLIT][..], 20.0, 0), (&[], 20.0, 1), (&[SPLIT], 60.0, 1)] {
        let mut story = Story::new(faults);
        story.record.children = story.plan.world.select(FAR).unwrap();
        story.purge(INTAKE, purged_s);
        story.fetch(FAR, PAGE, purged_s + 3.0);
        story.fetch(FAR, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations);
    }
}

#[test]
fn a_late_purge_may_remove_a_body_that_was_only_revalidated_after_it() {
    for (fetched_s, expected) in [(19.0, (1, 1)), (20.001, (0, 0))] {
        let mut story = Story::new(&[SPLIT]);
        story.purge(INTAKE, 20.0);
        story.fetch(FAR, PAGE, fetched_s);
        // The first of these finds a newer version, and the second the same one.
        story.read(FAR, PAGE, 40.0, Unconfirmed, 40.0);
        story.fetch(FAR, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge"), expected, "fetched at {fetched_s}");
    }
}

/// The body's fetch is within the doubt of a purge, and a 304 renews it long after.
fn renewed_after_a_purge(faults: &[&str], is_soft: bool) -> Story {
    let mut story = Story::new(faults);
    let request = story.purge(INTAKE, 20.0).request;
    story.plan.readers.soft.extend(is_soft.then_some(request));
    story.fetch(FAR, PAGE, 20.001);
    story.read(FAR, PAGE, 60.0, Unconfirmed, 60.0);
    story
}

#[test]
fn past_a_304_only_a_hard_purge_excuses_a_loss_and_only_a_full_fetch() {
    for (is_soft, lost, violations) in
        [(false, Fetched, 0), (false, Revalidated, 1), (true, Fetched, 1), (true, Revalidated, 1)]
    {
        let mut story = renewed_after_a_purge(&[SPLIT], is_soft);
        story.read(FAR, PAGE, 85.0, lost, 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations, "soft: {is_soft}, {lost:?}");
    }
}

#[test]
fn an_older_hard_purge_does_not_make_a_soft_one_hard() {
    let mut story = Story::new(&[SPLIT]);
    story.purge(INTAKE, 12.0);
    let request = story.purge(INTAKE, 20.0).request;
    story.plan.readers.soft.insert(request);
    story.fetch(FAR, PAGE, 20.001);
    story.read(FAR, PAGE, 40.0, Unconfirmed, 40.0);
    story.fetch(FAR, PAGE, 85.0);
    assert_eq!(story.verdict("no-over-purge"), (1, 1));
}

#[test]
fn a_body_is_no_older_than_its_process() {
    let kill = "fault='kill', where='frankfurt-0', at_ms=30000, for_ms=1000";
    let mut story = renewed_after_a_purge(&[SPLIT, kill], false);
    story.read(FAR, PAGE, 55.0, Hit, 40.0);
    story.read(FAR, PAGE, 60.0, Unconfirmed, 60.0);
    story.fetch(FAR, PAGE, 85.0);
    assert_eq!(story.verdict("no-over-purge"), (1, 1));
}

#[test]
fn the_plan_knows_which_purges_are_soft() {
    let args = Args { scenario: Some("sparse".into()), servers: Some(12), ..Args::default() };
    let plan = Plan::new(&args).unwrap();
    let requests = plan.requests(|_| true).unwrap().map(Result::unwrap);
    let watched: Vec<_> = requests.filter(|request| plan.readers.is_watched(request.id)).collect();
    assert!(watched.iter().any(|request| request.soft));
    assert!(watched.iter().all(|request| request.soft == plan.readers.soft.contains(&request.id)));
}

#[test]
fn the_outage_of_every_intake_adds_to_the_doubt() {
    for (victims, violations) in [("all", 0), ("chicago", 1)] {
        let kill = format!("fault='kill', where='{victims}', role='intake', at_ms=21000, for_ms=20000");
        let mut story = story_without_sweeps(&[SPLIT, &kill]);
        story.purge(INTAKE, 20.0);
        story.fetch(FAR, PAGE, 35.0);
        story.fetch(FAR, PAGE, 85.0);
        assert_eq!(story.verdict("no-over-purge").1, violations);
    }
}

#[test]
fn a_pause_or_a_delay_before_a_purge_adds_no_doubt_while_the_intakes_are_connected() {
    let away = "fault='kill', where='chicago-intake', at_ms=10000, for_ms=20000";
    for kind in ["fault='pause', for_ms=5000", "fault='delay', ms=800, for_ms=1000"] {
        for (at_ms, others, violations) in [(19_900, &[][..], 0), (5000, &[], 1), (5000, &[away], 0)] {
            let fault = format!("{kind}, where='{FAR}', at_ms={at_ms}");
            let mut story = Story::new(&[others, &[&fault]].concat());
            story.purge(INTAKE, 20.0);
            story.fetch(FAR, PAGE, 25.0);
            story.fetch(FAR, PAGE, 85.0);
            assert_eq!(story.verdict("no-over-purge").1, violations, "{fault} {others:?}");
        }
    }
}

#[test]
fn a_restart_empties_the_cache_once() {
    let mut story = Story::new(&["fault='kill', where='frankfurt-0', at_ms=5000, for_ms=1000"]);
    story.fetch(FAR, BYSTANDER, 1.0);
    story.fetch(FAR, BYSTANDER, 6.1);
    story.fetch(FAR, BYSTANDER, 7.0);
    story.read(FAR, BYSTANDER, 8.0, Hit, 7.0);
    story.fetch(FAR, PAGE, 9.0);
    assert_eq!(story.verdict("no-over-purge").1, 0);
    story.fetch(FAR, PAGE, 10.0);
    assert_eq!(story.verdict("no-over-purge"), (1, 1));
}

#[test]
fn only_a_server_that_is_cut_off_may_hide() {
    let mut story = Story::new(&[SPLIT]);
    for server in [NEAR, FAR] {
        story.fetch(server, BYSTANDER, 0.0);
    }
    story.read(FAR, BYSTANDER, 30.0, Unconfirmed, 30.0);
    (0..1000).for_each(|step| story.read(NEAR, BYSTANDER, 1.0 + f64::from(step) / 100.0, Hit, 0.0));
    story.read(NEAR, BYSTANDER, 30.0, Unconfirmed, 30.0);
    assert_eq!(story.verdict("not-hiding"), (1001, 0));
    story.read(NEAR, BYSTANDER, 31.0, Hit, 30.0);
    story.record.reads.last_mut().unwrap().reply = None;
    assert_eq!(story.verdict("not-hiding"), (1002, 2));
    assert_eq!(story.report().servers_unconfirmed, 1);
}

#[test]
fn catching_up_is_timed_from_the_schedules_heal() {
    for (applied_s, violates, catch_up_s) in
        [(Some(57.0), 0, 7.0), (Some(81.0), 1, 31.0), (None, 1, f64::INFINITY)]
    {
        let mut story = Story::new(&[SPLIT]);
        story.purge(INTAKE, 20.0);
        applied_s.into_iter().for_each(|at_s| story.apply("eu", at_s));
        let cut_off = story.plan.world.select("eu").unwrap().len() as u64 - 1;
        assert_eq!(story.verdict("catch-up"), (cut_off, violates * cut_off));
        assert_eq!(story.report().catch_up_s.0, catch_up_s);
    }
}

#[test]
fn bystanders_are_hits_again_30_s_after_a_heal() {
    let mut story = Story::new(&[SPLIT]);
    story.fetch(FAR, BYSTANDER, 0.0);
    story.read(FAR, BYSTANDER, 79.0, Unconfirmed, 79.0);
    story.read(FAR, BYSTANDER, 81.0, Hit, 79.0);
    assert_eq!(story.verdict("catch-up"), (1, 0));
    story.read(FAR, BYSTANDER, 82.0, Unconfirmed, 82.0);
    assert_eq!(story.verdict("catch-up"), (2, 1));
}

#[test]
fn a_live_intake_acknowledges_within_a_second_unless_flooded_or_split() {
    let mut story = Story::new(&[SPLIT]);
    story.purge(INTAKE, 1.0).purges = 100;
    story.purge("frankfurt-intake", 20.0).outcome = Outcome::Refused;
    let flood = story.purge(INTAKE, 60.0);
    (flood.publisher, flood.purges, flood.outcome) = (7, 50_000, Outcome::Refused);
    assert_eq!(story.verdict("accepts"), (100, 0));
    story.purge(INTAKE, 60.5).ended_us = us(61.6);
    assert_eq!(story.verdict("accepts"), (101, 1));
    story.purge(INTAKE, 61.0).outcome = Outcome::Unsent;
    assert_eq!(story.verdict("accepts"), (102, 2));
}

#[test]
fn the_majoritys_side_of_a_split_acknowledges_within_a_second() {
    let mut story = Story::new(&[SPLIT]);
    story.purge(INTAKE, 20.0);
    story.purge("frankfurt-intake", 20.0).outcome = Outcome::Refused;
    // This publisher is on the other side.
    let frankfurt = story.plan.world.intakes()[story.node("frankfurt-intake")];
    let stranded = story.purge(INTAKE, 21.0);
    (stranded.city, stranded.outcome) = (frankfurt, Outcome::Unreachable);
    assert_eq!(story.verdict("accepts-in-split"), (1, 0));
    story.purge(INTAKE, 30.0).ended_us = us(31.1);
    assert_eq!([story.verdict("accepts-in-split"), story.verdict("accepts")], [(2, 1), (0, 0)]);
    assert!(story.report().is_safe());
}

#[test]
fn an_intake_that_is_back_may_not_refuse_while_it_checks_its_tokens() {
    let mut story = Story::new(&["fault='pause', where='frankfurt-intake', at_ms=8000, for_ms=12000"]);
    story.purge("frankfurt-intake", 20.01).outcome = Outcome::Refused;
    assert_eq!(story.verdict("accepts"), (1, 1));
}

#[test]
fn slow_disks_excuse_an_acknowledgement_only_if_every_majority_has_one() {
    for (count, expected) in [(1, (1, 1)), (2, (0, 0))] {
        let mut story =
            Story::new(&[&format!("fault='slow_disk', where='all', role='intake', count={count}, ms=400")]);
        story.purge(INTAKE, 1.0).ended_us = us(2.1);
        assert_eq!(story.verdict("accepts"), expected);
    }
}

#[test]
fn an_intake_without_a_majority_must_answer_unless_it_is_paused() {
    let mut story = Story::new(&[SPLIT, "fault='pause', where='frankfurt-intake', at_ms=30000, for_ms=5000"]);
    story.purge("frankfurt-intake", 20.0).outcome = Outcome::Refused;
    story.purge("frankfurt-intake", 29.0).outcome = Outcome::TimedOut;
    assert_eq!(story.verdict("refuses"), (1, 0));
    story.purge("frankfurt-intake", 12.9).outcome = Outcome::TimedOut;
    story.purge("frankfurt-intake", 13.1).outcome = Outcome::TimedOut;
    assert_eq!(story.verdict("refuses"), (2, 1));
}

#[test]
fn an_intake_that_hears_a_majority_in_turns_may_take_its_time_to_refuse() {
    let away = |city, at_s| format!("fault='pause', where='{city}-intake', at_ms={at_s}000, for_ms=10000");
    let faults = [away("chicago", 10), away("frankfurt", 10), away("frankfurt", 20), away("london", 19)];
    let (cities, settings) =
        (["washington", "chicago", "frankfurt", "london"], "seconds = 100\nload = [{purges_per_s = 1}]");
    for (sent_s, violations) in [(19.5, 0), (23.1, 1)] {
        let mut story = Story::with_intakes(&cities, settings, &faults.each_ref().map(String::as_str));
        story.purge(INTAKE, 14.0).outcome = Outcome::Refused;
        story.purge(INTAKE, sent_s).outcome = Outcome::TimedOut;
        assert_eq!(story.verdict("refuses").1, violations, "{sent_s}");
    }
}

#[test]
fn a_heal_that_brings_no_majority_excuses_no_silence() {
    let elsewhere = "fault='partition', sides=[['as'], ['rest']], at_ms=15000, for_ms=4000";
    let mut story = Story::new(&[SPLIT, elsewhere]);
    story.purge("frankfurt-intake", 20.0).outcome = Outcome::TimedOut;
    assert_eq!(story.verdict("refuses"), (1, 1));
}

#[test]
fn a_receipt_takes_no_longer_than_the_default_bound_at_a_connected_intake() {
    for (intake, done_s, violations) in
        [(INTAKE, 30.04, 0), (INTAKE, 30.06, 1), ("frankfurt-intake", 51.0, 0)]
    {
        let mut story = Story::new(&[SPLIT]);
        for (intake, sent_s, done_s) in
            [(INTAKE, 1.0, 1.5), (intake, if intake == INTAKE { 20.0 } else { 9.0 }, done_s)]
        {
            let request = story.purge(intake, sent_s).request;
            story.record.receipts.push(Receipt { request, done_us: Some(us(done_s)) });
        }
        assert_eq!(story.verdict("receipt-time").1, violations, "{intake} {done_s}");
    }
}

#[test]
fn digests_and_memory_are_bounded() {
    let mut story = Story::new(&[]);
    let cost = NodeCost {
        node: story.node(NEAR),
        largest_digest_bytes: 1232,
        peak_state_bytes: 64 << 20,
        ..NodeCost::default()
    };
    story.record.nodes.push(cost);
    assert_eq!(story.verdict("bounded-cost"), (1, 0));
    story.record.nodes.push(NodeCost { largest_digest_bytes: 1233, ..cost });
    story.record.nodes.push(NodeCost { peak_state_bytes: 65 << 20, ..cost });
    assert_eq!(story.verdict("bounded-cost"), (3, 2));
}

#[test]
fn the_json_report_names_every_check_that_examined_nothing() {
    let mut story = Story::new(&[]);
    story.purge(INTAKE, 1.0);
    story.apply("all", 1.1);
    let report = story.report().to_json();
    let is_named = |check: &str| report["checks_not_judged"].as_array().unwrap().contains(&check.into());
    assert!(report["checks"]["fast"]["examined"].as_u64() > Some(0) && !is_named("fast"));
    assert!(report["checks"].get("catch-up").is_none() && is_named("catch-up"));
    assert!(report["checks"]["receipt"]["examined"] == 0 && is_named("receipt"));
}

#[test]
fn loss_in_one_region_must_not_slow_another() {
    for (elsewhere_s, violations) in [(0.1, 0), (0.11, 1)] {
        let mut story = Story::new(&["fault='loss', where='eu', percent=30, at_ms=10000"]);
        story.purge(INTAKE, 1.0);
        story.apply("all", 1.1);
        story.purge(INTAKE, 11.0);
        story.apply("eu", 11.9);
        story.apply("all", 11.0 + elsewhere_s);
        assert_eq!(story.verdict("bounded-cost"), (1, violations));
    }
}
