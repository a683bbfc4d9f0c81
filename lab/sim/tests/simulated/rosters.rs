//! Intakes are removed and added under load.

use larkspur_protocol::IntakeState;
use larkspur_scenario::Outcome;

use crate::trial::Trial;

/// In the world's order, so the last can be new to the network.
const FIVE: [&str; 5] = ["washington", "chicago", "london", "frankfurt", "tokyo"];

fn five(seconds: u32) -> Trial {
    Trial::lasting(seconds)
        .args(|args| (args.servers, args.intakes) = (Some(16), FIVE.map(String::from).into()))
}

#[test]
fn an_intake_joins_and_another_leaves_and_returns_at_no_cost_to_anyone() {
    let trial = five(50).lossy(0.0..50.0).intakes("remove", 0.0..3.0, &["tokyo"]);
    let run = trial.intakes("remove", 6.0..20.0, &["london"]).run();
    run.is_safe().passes(&["accepts", "not-hiding", "receipt-time"]).hits(0.0..50.0, &["all"]);
    run.acknowledges(8.0..50.0, &["tokyo"]).acknowledges(26.0..50.0, &["london"]);
    assert_eq!(run.plan.schedule.founders(), 4);
    let last = run.outcome.record.attempts.iter().rev().find_map(|attempt| match attempt.outcome {
        Outcome::Saved { synced_copies, .. } => synced_copies,
        _ => None,
    });
    assert_eq!(last.map(|copies| copies.voters), Some(5), "`saved` asks for a majority of all five again");
    assert_eq!(run.outcome.intake_states, [Some(IntakeState::Accepting); 5]);
}

#[test]
fn the_shortest_lease_outlasts_a_change_of_voters() {
    let trial = five(25).bounds_s(&[2, 2, 2]).intakes("remove", 0.0..3.0, &["tokyo"]);
    let run = trial.intakes("remove", 6.0..25.0, &["washington"]).run();
    run.is_safe().passes(&["fast", "not-hiding", "receipt-time"]).hits(0.0..25.0, &["all"]);
}

#[test]
fn two_of_the_three_that_remain_are_a_majority() {
    let trial = five(40).intakes("remove", 1.0..40.0, &["london", "tokyo"]).intakes(
        "kill",
        15.0..35.0,
        &["frankfurt"],
    );
    trial.run().is_safe().acknowledges(0.0..40.0, &["washington"]).hits(0.0..40.0, &["all"]);
}
