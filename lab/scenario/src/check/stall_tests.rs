//! What a real machine's stalls excuse, and what they do not.

use crate::MachineStalls;
use crate::Served::{self, Fetched, Revalidated};
use crate::story::{BYSTANDER, PAGE, Story, us};

const INTAKE: &str = "washington-intake";
const FAR: &str = "frankfurt-0";
const SPLIT: &str = "fault='partition', sides=[['eu'], ['rest']], at_ms=10000, for_ms=40000";

fn stall(story: &mut Story, node: &str, spans_s: &[(f64, f64)]) {
    let spans_us = spans_s.iter().map(|&(from_s, to_s)| us(from_s)..us(to_s)).collect();
    story.record.stalls.push(MachineStalls { nodes: vec![story.node(node)], spans_us });
}

/// The violations, if a copy from this time is later no hit.
fn violations(mut story: Story, object: usize, fetched_s: f64, lost: Served) -> u64 {
    story.fetch(FAR, object, fetched_s);
    story.read(FAR, object, 85.0, lost, 85.0);
    story.verdict("no-over-purge").1
}

/// A purge that a split keeps away until 50 s. Its intake next acknowledges one at 50.55 s, so it is named by 51.55 s.
fn healed(applied_s: f64) -> Story {
    let mut story = Story::new(&[SPLIT]);
    story.purge(INTAKE, 20.0);
    story.apply(FAR, applied_s);
    story.purge(INTAKE, 50.5);
    story.plan.readers.objects[PAGE].purges.pop();
    story
}

#[test]
fn a_stall_lengthens_the_wait_for_a_late_purge_by_its_own_length() {
    for (case, node, spans_s, fetched_s, expected) in [
        ("there is none", FAR, &[][..], 52.0, 1),
        ("the server stalls", FAR, &[(51.0, 53.0)], 53.5, 0),
        ("an intake stalls", "chicago-intake", &[(51.0, 53.0)], 53.5, 0),
        ("the fetch is later still", FAR, &[(51.0, 53.0)], 53.7, 1),
        ("two add up", FAR, &[(51.0, 53.0), (53.2, 54.2)], 54.5, 0),
        ("two cores stall at once", FAR, &[(51.0, 53.0), (51.0, 53.0)], 53.7, 1),
        ("it is over before the wait", FAR, &[(48.0, 50.5)], 52.0, 1),
        ("it begins after the wait", FAR, &[(51.6, 53.0)], 52.0, 1),
        ("another city stalls", "washington-0", &[(51.0, 53.0)], 53.5, 1),
    ] {
        let mut story = healed(60.0);
        stall(&mut story, node, spans_s);
        assert_eq!(violations(story, PAGE, fetched_s, Revalidated), expected, "{case}");
    }
}

#[test]
fn a_stall_excuses_no_lost_body_no_bystander_and_nothing_after_the_purge_is_applied() {
    for (object, applied_s, lost) in
        [(PAGE, 60.0, Fetched), (BYSTANDER, 60.0, Revalidated), (PAGE, 53.1, Revalidated)]
    {
        let mut story = healed(applied_s);
        stall(&mut story, FAR, &[(51.0, 53.0)]);
        assert_eq!(violations(story, object, 53.5, lost), 1, "{object} {applied_s} {lost:?}");
    }
}

#[test]
fn a_stall_holds_up_a_prompt_purge_too_and_may_carry_it_into_a_split() {
    for (faults, fetched_s, lost, expected) in [
        (&[][..], 10.4, Revalidated, 0),
        (&[], 10.4, Fetched, 1),
        (&[], 11.0, Revalidated, 1),
        (&[SPLIT], 40.0, Revalidated, 0),
    ] {
        let mut story = Story::new(faults);
        story.purge(INTAKE, 8.0);
        stall(&mut story, FAR, &[(8.06, 10.06)]);
        assert_eq!(violations(story, PAGE, fetched_s, lost), expected, "{faults:?} {fetched_s} {lost:?}");
    }
}
