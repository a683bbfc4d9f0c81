//! Splits of every shape. The side with a majority carries on, and the rest stop trusting their copies.

use crate::trial::Trial;

#[test]
fn two_intake_cities_are_cut_off_together() {
    let run = Trial::lasting(28).lossy(0.0..28.0).cut_off(2.0..20.0, &["eu"]).run();
    run.recovers().passes(&["catch-up"]).refuses(2.0..19.0, &["eu"]).revalidates(12.1..20.0, &["eu"]);
    run.acknowledges(4.0..19.0, &["chicago", "osaka"]).hits(0.0..28.0, &["na", "as", "sa", "oc", "af"]);
    run.acknowledges(24.0..28.0, &["all"]).hits(25.0..28.0, &["eu"]);
    run.passes(&["accepts-in-split", "refuses", "receipt-time"]);
}

#[test]
fn a_one_way_split_is_a_split_whichever_way_it_runs() {
    for sides in ["[['eu'], ['rest']]", "[['rest'], ['eu']]"] {
        let run = Trial::lasting(28)
            .fault("partition", 2.0..20.0, &format!("sides = {sides}, one_way = true"))
            .run();
        run.recovers().refuses(2.0..19.0, &["eu"]).revalidates(12.1..20.0, &["eu"]);
        run.acknowledges(4.0..19.0, &["chicago"]).hits(0.0..28.0, &["na", "as"]).hits(25.0..28.0, &["eu"]);
    }
}

#[test]
fn a_partial_split_is_routed_around() {
    let run = Trial::lasting(25).fault("partition", 2.0..25.0, "sides = [['eu'], ['na']]").run();
    run.recovers().hits(0.0..25.0, &["all"]).acknowledges(6.0..25.0, &["london", "chicago"]);
}

#[test]
fn intakes_that_no_other_intake_reaches_save_through_other_cities() {
    let sides = "sides = [['na'], ['eu'], ['as']]";
    let run = Trial::lasting(25).fault("partition", 2.0..25.0, sides).run();
    run.recovers().hits(0.0..25.0, &["all"]).acknowledges(8.0..25.0, &["london", "chicago"]);
}

#[test]
fn a_city_that_reaches_the_intakes_only_through_six_others_goes_on_serving() {
    let chain = ["na", "london", "frankfurt", "johannesburg", "sao-paulo", "sydney", "tokyo", "osaka"];
    let intakes = ["washington", "chicago", "san-jose"].map(String::from);
    let trial = (0..6).fold(Trial::lasting(25).args(|args| args.intakes = intakes.into()), |trial, link| {
        trial.fault(
            "partition",
            2.0..25.0,
            &format!("sides = [['{}'], {:?}]", chain[link], &chain[link + 2..]),
        )
    });
    trial.run().recovers().hits(0.0..25.0, &chain);
}

#[test]
fn a_three_way_split_with_a_majority() {
    let sides = "sides = [['eu'], ['tokyo', 'oc'], ['rest']]";
    let run = Trial::lasting(26).fault("partition", 2.0..20.0, sides).run();
    run.recovers().revalidates(12.1..20.0, &["eu", "oc"]).hits(0.0..26.0, &["na", "sa"]);
    run.acknowledges(4.0..19.0, &["chicago"]).acknowledges(24.0..26.0, &["all"]);
}

#[test]
fn a_three_way_split_with_no_majority() {
    let run = Trial::lasting(26).fault("partition", 2.0..20.0, "sides = [['eu'], ['as'], ['rest']]").run();
    run.recovers().refuses(2.0..19.0, &["all"]).revalidates(12.1..20.0, &["all"]);
    run.acknowledges(24.0..26.0, &["all"]).hits(25.0..26.0, &["all"]);
}

#[test]
fn a_split_flaps() {
    for (cut_s, period_s) in [(0.25, 0.5), (2.0, 3.0), (11.0, 11.5)] {
        let starts = (0..).map(|flap| 2.0 + f64::from(flap) * period_s).take_while(|&at_s| at_s < 24.0);
        let trial = starts.fold(Trial::lasting(30), |trial, at_s| trial.cut_off(at_s..at_s + cut_s, &["eu"]));
        trial.run().recovers().hits(0.0..30.0, &["na", "as"]).hits(29.0..30.0, &["eu"]);
    }
}

#[test]
fn very_late_packets_confirm_nothing() {
    let run =
        Trial::lasting(50).fault("delay", 2.0..30.0, "where = 'eu', ms = 12000, jitter_ms = 8000").run();
    run.recovers().revalidates(12.1..30.0, &["eu"]).hits(0.0..50.0, &["na", "as"]).hits(40.0..50.0, &["eu"]);
}

#[test]
fn a_link_too_slow_for_confirmations_costs_no_copies() {
    let trial = Trial::lasting(70).args(|args| args.servers = Some(24));
    let trial = trial.fault("delay", 2.0..62.0, "where = 'sa', ms = 4000, jitter_ms = 10");
    let trial = trial.fault("delay", 2.0..62.0, "where = 'af', ms = 1500, jitter_ms = 3000");
    let trial = trial.fault("delay", 2.0..62.0, "where = 'oc', ms = 7000");
    trial.fault("loss", 2.0..62.0, "where = 'as', percent = 70").run().recovers();
}

#[test]
fn packets_from_before_a_wipe_arrive_after_it() {
    let trial = Trial::lasting(30).fault("delay", 2.0..4.0, "where = 'london', ms = 1500, jitter_ms = 15000");
    let run = trial.intakes("wipe", 4.0..4.5, &["london"]).intakes("kill", 8.0..9.0, &["frankfurt"]).run();
    run.recovers().acknowledges(22.0..30.0, &["all"]);
}

#[test]
fn a_city_is_cut_off_from_its_own_intake_and_a_server_from_its_city() {
    let trial =
        Trial::lasting(26).cut_off(2.0..20.0, &["london-intake"]).cut_off(2.0..20.0, &["washington-0"]);
    let run = trial.run();
    run.recovers().revalidates(12.1..20.0, &["washington-0"]).hits(0.0..26.0, &["eu", "washington-1"]);
}

/// Its refused frames must be saved before its next, and are older than any other frame in a history.
#[test]
fn an_intake_acknowledges_in_time_after_a_split_that_outlasts_the_history() {
    let trial = Trial::lasting(75).args(|args| (args.servers, args.settle) = (Some(6), Some(0.0)));
    let trial = trial.and_load("purges_per_s = 1000, batch = 2, from = 'tokyo', distinct = true");
    trial.cut_off(2.0..72.0, &["as"]).run().passes(&["accepts"]).acknowledges(73.0..75.0, &["tokyo"]);
}
