//! Intakes that lose power or their disks. Oceania is often cut off meanwhile: it keeps its old copies,
//! so an acknowledged purge that the intakes lost would show there.

use larkspur_scenario::Served;

use crate::trial::Trial;

const THREE: [&str; 3] = ["washington", "frankfurt", "tokyo"];
const OTHER_THREE: [&str; 3] = ["chicago", "london", "osaka"];
const OTHER_FOUR: [&str; 4] = ["san-jose", "chicago", "london", "osaka"];

#[test]
fn one_intake_loses_power() {
    let run = Trial::lasting(15).lossy(0.0..15.0).intakes("kill", 3.0..6.0, &["washington"]).run();
    run.recovers()
        .acknowledges(0.0..15.0, &OTHER_FOUR)
        .acknowledges(9.0..15.0, &["all"])
        .hits(0.0..15.0, &["all"]);
    assert_eq!(run.report.purges_acknowledged, run.report.purges_offered);
}

#[test]
fn every_intake_loses_power() {
    for intakes in ["1", "3", "7"] {
        let trial = Trial::lasting(28).args(|args| args.intakes = vec![intakes.to_owned()]);
        let run = trial.cut_off(1.0..22.0, &["oc"]).intakes("kill", 4.0..19.0, &["all"]).run();
        run.recovers().revalidates(14.0..19.0, &["all"]).acknowledges(23.0..28.0, &["all"]);
        run.hits(26.0..28.0, &["all"]);
    }
}

#[test]
fn every_intake_loses_power_and_three_their_disks() {
    for kind in ["wipe", "rollback", "corrupt"] {
        let trial = Trial::lasting(15).lossy(0.0..15.0).cut_off(1.0..14.0, &["oc"]);
        let run = trial.intakes(kind, 5.0..7.0, &THREE).intakes("kill", 5.0..7.0, &OTHER_FOUR).run();
        run.recovers().passes(&["catch-up"]).acknowledges(11.0..15.0, &["eu", "na"]);
    }
}

#[test]
fn three_of_seven_are_down() {
    let run = Trial::lasting(25).lossy(0.0..25.0).intakes("kill", 2.0..20.0, &THREE).run();
    run.recovers().acknowledges(4.0..25.0, &OTHER_FOUR).hits(0.0..25.0, &["all"]);
}

#[test]
fn three_are_down_and_the_other_four_processes_restart() {
    for kind in ["crash", "leave"] {
        let run =
            Trial::lasting(16).intakes("kill", 1.0..16.0, &THREE).intakes(kind, 5.0..6.0, &OTHER_FOUR).run();
        run.recovers().acknowledges(8.0..16.0, &OTHER_FOUR).hits(0.0..16.0, &["all"]);
    }
}

#[test]
fn every_intake_loses_power_and_four_return() {
    let trial = Trial::lasting(22).lossy(0.0..22.0).intakes("kill", 3.0..22.0, &THREE);
    let run = trial.intakes("kill", 3.0..8.0, &OTHER_FOUR).run();
    run.recovers().refuses(15.0..21.0, &OTHER_FOUR).hits(18.0..22.0, &["all"]);
}

/// No intake can tell a new network from a restored one, whose servers may still have leases of the default bound.
#[test]
fn a_new_networks_first_receipts_are_true_under_a_short_bound() {
    let run = Trial::lasting(6).may_be_restored().bounds_s(&[2, 2, 2]).run();
    for receipt in &run.is_safe().passes(&["receipt"]).outcome.record.receipts {
        assert!(receipt.done_us.is_some_and(|done_us| done_us <= 10_000_000), "{receipt:?}");
    }
}

#[test]
fn four_of_seven_are_down() {
    let run = Trial::lasting(25).intakes("kill", 2.0..16.0, &OTHER_FOUR).run();
    run.recovers()
        .refuses(2.0..15.0, &THREE)
        .revalidates(12.1..16.0, &["all"])
        .acknowledges(20.0..25.0, &["all"]);
}

#[test]
fn three_of_seven_come_back_with_empty_old_or_corrupt_disks() {
    for kind in ["wipe", "rollback", "corrupt"] {
        let run = Trial::lasting(45).cut_off(20.0..44.0, &["oc"]).intakes(kind, 35.0..37.0, &THREE).run();
        run.recovers()
            .acknowledges(37.0..44.0, &["london", "chicago"])
            .acknowledges(41.0..45.0, &["eu", "na"]);
        run.hits(0.0..45.0, &["eu", "na", "as"]);
    }
}

#[test]
fn lost_copies_are_made_again() {
    let trial = Trial::lasting(80).cut_off(1.0..78.0, &["oc"]).intakes("wipe", 10.0..11.0, &THREE);
    let run =
        trial.intakes("wipe", 30.0..31.0, &OTHER_THREE).intakes("wipe", 50.0..51.0, &["san-jose"]).run();
    run.recovers().passes(&["catch-up"]);
}

#[test]
fn torn_writes_lose_nothing() {
    let mut trial = Trial::lasting(30).burst(2000).cut_off(1.0..29.0, &["oc"]);
    trial = trial.fault("slow_disk", 0.0..30.0, "where = 'all', ms = 50");
    for at_s in [3.0, 8.0, 13.0, 18.0, 23.0] {
        trial = trial.intakes("kill", at_s..at_s + 0.5, &["all"]);
    }
    trial.run().recovers().passes(&["catch-up"]).acknowledges(27.0..30.0, &["washington"]);
}

#[test]
fn a_full_disk_or_a_failed_sync_ends_voting() {
    for kind in ["disk_full", "sync_failure"] {
        let run = Trial::lasting(20).intakes(kind, 2.0..14.0, &THREE).run();
        run.recovers().refuses(2.5..13.0, &THREE).acknowledges(4.0..20.0, &OTHER_FOUR);
        run.acknowledges(18.0..20.0, &["all"]).hits(0.0..20.0, &["all"]);

        let run = Trial::lasting(15).intakes(kind, 2.0..8.0, &OTHER_FOUR).run();
        run.recovers().refuses(2.5..6.0, &["all"]).acknowledges(12.0..15.0, &["all"]);
    }
}

#[test]
fn logs_that_heavy_loss_has_left_full_of_gaps_are_copied_within_three_seconds() {
    for seed in 1..=3 {
        let trial = Trial::lasting(27).args(|args| (args.servers, args.seed) = (Some(10), seed));
        let trial = trial.and_load("purges_per_s = 1000, batch = 3");
        let trial = trial.fault("loss", 1.0..18.6, "where = 'all', percent = 90, burst_ms = 44");
        trial.intakes("kill", 19.0..22.0, &["all"]).run().is_safe().acknowledges(25.0..27.0, &["all"]);
    }
}

#[test]
fn intakes_crash_again_at_each_step_of_recovery() {
    for victims in [&THREE[..], &["all"]] {
        let mut trial = Trial::lasting(20).lossy(0.0..20.0).cut_off(1.0..19.0, &["oc"]);
        let mut at_s = 3.0;
        for up_s in [0.002, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.7, 1.0, 0.0] {
            trial = trial.intakes("kill", at_s..at_s + 0.25, victims);
            at_s += 0.25 + up_s;
        }
        trial.run().recovers().passes(&["catch-up"]).acknowledges(14.0..20.0, &["eu", "na"]);
    }
}

#[test]
fn new_machines_at_new_addresses_take_over() {
    let trial =
        Trial::lasting(40).intakes("replace", 2.0..5.0, &THREE).intakes("kill", 20.0..38.0, &OTHER_THREE);
    // The restarted servers know only the old addresses.
    let run = trial.fault("kill", 24.0..25.0, "where = 'sa', role = 'edge'").run();
    run.recovers().acknowledges(10.0..20.0, &THREE).acknowledges(22.0..38.0, &THREE);
    run.hits(0.0..40.0, &["eu", "na", "as"]).hits(31.0..40.0, &["sa"]);
}

#[test]
fn a_paused_intake_wakes_to_a_changed_world() {
    let trial = Trial::lasting(28).intakes("pause", 2.0..22.0, &["washington"]);
    trial.intakes("wipe", 4.0..6.0, &["chicago"]).run().recovers().acknowledges(25.0..28.0, &["all"]);
}

// The next two go beyond the stated faults, so the harness warns, and `is_safe` does not apply.

#[test]
fn with_every_disk_wiped_later_purges_still_reach_running_servers() {
    let run = Trial::lasting(40).intakes("wipe", 15.0..16.0, &["all"]).run();
    run.acknowledges(22.0..40.0, &["all"]).passes(&["never-lost", "bounded-staleness", "receipt"]);
}

#[test]
fn damage_in_different_places_on_every_disk_loses_nothing() {
    for seed in 0..6 {
        let trial = Trial::lasting(110)
            .args(|args| (args.servers, args.intakes, args.seed) = (Some(16), vec!["3".to_owned()], seed));
        let run = trial.cut_off(1.0..109.0, &["oc"]).intakes("corrupt", 100.0..101.0, &["all"]).run();
        run.passes(&["never-lost", "bounded-staleness"]);
    }
}

#[test]
fn six_of_seven_wait_for_the_last_copy_of_some_purges() {
    let (voters, wiped) = (&OTHER_FOUR, &OTHER_FOUR[1..]);
    let trial = Trial::lasting(50).cut_off(2.0..5.5, voters);
    let run = trial.intakes("kill", 5.0..40.0, &voters[..1]).intakes("wipe", 5.0..6.0, wiped).run();
    run.is_safe().refuses(9.0..37.0, &THREE).acknowledges(46.0..50.0, &["all"]);
    assert_eq!(run.report.last_resorts, 0, "{}", run.report);
}

#[test]
fn four_of_seven_serve_again_once_three_of_them_have_restarted() {
    let trial = Trial::lasting(75).lossy(0.0..75.0).cut_off(1.0..35.0, &["oc"]);
    let run = trial.intakes("kill", 5.0..70.0, &THREE).intakes("kill", 5.0..7.0, &OTHER_THREE).run();
    run.is_safe().passes(&["accepts", "not-hiding", "catch-up"]).refuses(14.0..69.0, &OTHER_FOUR);
    run.acknowledges(73.0..75.0, &OTHER_FOUR);
    assert_eq!(run.hits(40.0..75.0, &["all"]).report.last_resorts, 0);
}

/// They are agents with empty caches. A built-in edge that starts in a split answers 503, and so has no copies to keep.
#[test]
fn servers_that_start_in_a_split_keep_their_copies() {
    let trial = Trial::lasting(35).agents().cut_off(2.0..28.0, &["eu"]);
    let run = trial.fault("wipe", 13.0..14.0, "where = 'eu', role = 'edge'").run();
    run.recovers().passes(&["kept"]).revalidates(20.0..28.0, &["eu"]).hits(30.0..35.0, &["eu"]);
}

#[test]
fn built_in_edges_that_start_in_a_split_fetch_each_page_once_after_it() {
    let trial = Trial::lasting(35).cut_off(2.0..28.0, &["eu"]);
    let run = trial.fault("kill", 13.0..14.0, "where = 'eu', role = 'edge'").run();
    let europe = run.recovers().plan.world.select("eu").unwrap();
    let mut fetched = std::collections::HashSet::new();
    let reads = run
        .outcome
        .record
        .reads
        .iter()
        .filter(|read| read.started_us >= 14_000_000 && europe.contains(&read.server));
    for read in reads.filter(|read| run.plan.readers.objects[read.object].path.contains("bystander")) {
        match read.reply.map(|reply| reply.served) {
            Some(Served::Fetched) => assert!(fetched.insert((read.server, read.object)), "{read:?}"),
            served => assert!(served == Some(Served::Hit) || read.started_us < 30_000_000, "{read:?}"),
        }
    }
    assert!(!fetched.is_empty());
}
