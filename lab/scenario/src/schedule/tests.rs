use crate::seconds;
use crate::story::{Story, us};

fn absences(faults: &[&str], node: &str) -> Vec<(f64, f64)> {
    let story = Story::new(faults);
    let absences = story.plan.schedule.standing(story.node(node)).absences();
    absences.map(|span| (seconds(span.start), seconds(span.end))).collect()
}

fn partition(sides: &str) -> String {
    format!("fault='partition', sides={sides}, at_ms=10000, for_ms=20000")
}

#[test]
fn only_the_side_with_a_majority_of_intakes_is_connected() {
    for sides in
        ["[['eu'], ['rest']]", "[['eu'], ['rest']], one_way=true", "[['rest'], ['eu']], one_way=true"]
    {
        assert_eq!(absences(&[&partition(sides)], "frankfurt-0"), [(10.0, 30.0)]);
        assert_eq!(absences(&[&partition(sides)], "washington-0"), []);
    }
    assert_eq!(absences(&[&partition("[['eu'], ['chicago'], ['rest']]")], "washington-0"), [(10.0, 30.0)]);
}

#[test]
fn a_route_through_a_third_place_counts_while_it_is_up() {
    let partial = partition("[['eu'], ['na']]");
    assert_eq!(absences(&[&partial], "frankfurt-0"), []);
    let pause = |place| format!("fault='pause', where='{place}', at_ms=15000, for_ms=5000");
    let pauses = ["as", "sa", "oc", "af"].map(pause);
    let faults: Vec<&str> = pauses.iter().chain([&partial]).map(String::as_str).collect();
    assert_eq!(absences(&faults, "frankfurt-0"), [(15.0, 20.0)]);
}

#[test]
fn one_node_can_be_cut_off_from_its_city() {
    let cut = partition("[['washington-0'], ['rest']]");
    assert_eq!(absences(&[&cut], "washington-0"), [(10.0, 30.0)]);
    assert_eq!(absences(&[&cut], "washington-intake"), []);
}

#[test]
fn a_restarted_edge_counts_once_it_has_been_able_to_reach_an_intake_itself() {
    let restart = "fault='kill', where='sydney-0', at_ms=12000, for_ms=1000";
    assert_eq!(absences(&[restart], "sydney-0"), [(12.0, 15.0)]);
    let [from_most, from_all] = ["[['oc'], ['na']]", "[['oc'], ['na', 'eu']]"].map(partition);
    assert_eq!(absences(&[restart, &from_most], "sydney-0"), [(12.0, 15.0)]);
    assert_eq!(absences(&[restart, &from_all], "sydney-0"), [(12.0, 32.0)]);
    assert_eq!(absences(&[&from_all], "sydney-0"), []);
}

/// A simulated edge needs only half a second, so `fast` would not notice if joining became four times as slow.
#[test]
#[should_panic(expected = "a slow join is excused")]
fn known_issue_an_edge_that_starts_in_a_split_is_excused_for_longer_than_it_needs() {
    let restart = "fault='kill', where='sydney-0', at_ms=12000, for_ms=1000";
    let split = partition("[['oc'], ['na', 'eu']]");
    assert_eq!(absences(&[restart, &split], "sydney-0"), [(12.0, 30.5)], "a slow join is excused");
}

#[test]
fn a_restarted_intake_counts_once_it_has_been_able_to_recover() {
    let restart = "fault='kill', where='chicago-intake', at_ms=12000, for_ms=1000";
    assert_eq!(absences(&[restart], "chicago-intake"), [(12.0, 16.0)]);
    assert_eq!(absences(&[restart], "washington-0"), []);
    // Of three intakes it first waits for both others, and Frankfurt is away.
    assert_eq!(absences(&[restart, &partition("[['eu'], ['rest']]")], "washington-0"), [(12.0, 20.0)]);
    let blackout = "fault='kill', where='all', role='intake', at_ms=12000, for_ms=1000";
    assert_eq!(absences(&[blackout], "washington-0"), [(12.0, 16.0)]);
}

#[test]
fn a_bare_majority_has_seven_seconds_to_recover_unless_it_needs_a_bad_disk() {
    let stop =
        |kind, city, for_s| format!("fault='{kind}', where='{city}-intake', at_ms=10000, for_ms={for_s}000");
    let away = stop("kill", "frankfurt", 60);
    assert_eq!(absences(&[&away, &stop("kill", "chicago", 1)], "washington-0"), [(10.0, 18.0)]);
    for kind in ["crash", "leave"] {
        assert_eq!(absences(&[&away, &stop(kind, "chicago", 1)], "washington-0"), [(10.0, 14.0)]);
    }
    for kind in ["wipe", "rollback", "replace"] {
        assert_eq!(absences(&[&away, &stop(kind, "chicago", 1)], "washington-0"), [(10.0, 73.0)]);
    }
    let earlier = "fault='replace', where='chicago-intake', at_ms=1000, for_ms=1000";
    assert_eq!(absences(&[earlier, &away, &stop("kill", "chicago", 1)], "washington-0"), [(10.0, 18.0)]);
}

#[test]
fn a_slow_disk_is_felt_until_its_last_slow_sync_can_have_ended() {
    let slow = "fault='slow_disk', where='chicago-intake', ms=2000, at_ms=10000, for_ms=1000";
    assert_eq!(absences(&[slow], "chicago-intake"), [(10.0, 13.0)]);
}

#[test]
fn a_wiped_disk_is_bad_until_well_after_its_intake_could_recover() {
    let wipe =
        |city, at_s| format!("fault='wipe', where='{city}', role='intake', at_ms={at_s}000, for_ms=1000");
    let schedule = |faults: &[&str]| Story::new(faults).plan.schedule;
    let (first, second, split) =
        (wipe("frankfurt", 11), wipe("chicago", 35), partition("[['eu'], ['rest']]"));
    assert_eq!([10.0, 24.0, 26.0].map(|at_s| schedule(&[&first]).bad_disks(us(at_s))), [0, 1, 0]);
    assert!(!schedule(&[&first, &second]).spoils_too_many_disks());
    assert!(schedule(&[&first, &second, &split]).spoils_too_many_disks());
}
