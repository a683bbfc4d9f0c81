//! The checker must catch each deliberate bug.

use larkspur_sim::Bug;

use crate::trial::Trial;

fn restarting_agents(trial: Trial) -> Trial {
    trial.agents().fault("kill", 4.0..16.0, "where = 'all', role = 'edge', percent = 50")
}

fn trial_for(bug: Bug) -> (Trial, &'static str) {
    let trial = Trial::lasting(30).args(|args| args.servers = Some(16));
    match bug {
        Bug::AcknowledgeBeforeSync => {
            let trial =
                trial.fault("slow_disk", 2.0..6.0, "where = 'all', ms = 400").cut_off(1.0..9.0, &["oc"]);
            (trial.intakes("kill", 5.0..6.0, &["all"]), "saved")
        }
        Bug::ReuseFrameNumbers => {
            let trial = trial.fault("slow_disk", 3.0..6.0, "where = 'all', ms = 1500");
            (trial.intakes("kill", 5.5..6.5, &["all"]), "never-lost")
        }
        Bug::TrustDelayedConfirmation => {
            // The first delay has many asks under way when the second begins, and their grants come 13 s late.
            let trial = Trial::lasting(60).args(|args| args.servers = Some(16));
            let trial = trial.fault("delay", 1.0..2.0, "where = 'oc', ms = 400");
            (trial.fault("delay", 2.0..60.0, "where = 'oc', ms = 13000"), "bounded-staleness")
        }
        Bug::IgnoreFetchInFlight => (trial, "no-going-back"),
        Bug::DatePurgesEarly => {
            // No clock excuses it, however wrong they all are and however late the purge.
            let bend = |trial: Trial, (during, fields)| trial.fault("clock_rate", during, fields);
            let clocks = [
                (0.0..10.0, "where = 'all', role = 'edge', ppm = 90000"),
                (10.0..30.0, "where = 'all', role = 'intake', ppm = 90000"),
            ];
            (clocks.into_iter().fold(trial.cut_off(2.0..25.0, &["eu"]), bend), "no-going-back")
        }
        // The origin gives no wrong 304, so no reader can see it.
        Bug::DropBodiesEarly => (trial.cut_off(2.0..25.0, &["eu"]), larkspur_sim::AUDIT),
        Bug::FlushOnHeal => (trial.cut_off(2.0..25.0, &["eu"]), "no-over-purge"),
        Bug::AlwaysRevalidate => (trial, "not-hiding"),
        Bug::BookmarkAhead => (restarting_agents(trial), "never-lost"),
        Bug::ForgetBookmark => (restarting_agents(trial), "no-over-purge"),
        Bug::OutstayOriginLease => {
            let trial = Trial::lasting(60).args(|args| args.servers = Some(16)).origin_lease_s(10);
            (trial.cut_off(2.0..58.0, &["eu"]).change("set_origin", 3.0, "publisher = 0"), "receipt")
        }
    }
}

#[test]
fn each_broken_build_fails_a_trial_that_the_sound_build_passes() {
    use Bug::*;
    let mut uncaught = Vec::new();
    for bug in [
        AcknowledgeBeforeSync,
        ReuseFrameNumbers,
        TrustDelayedConfirmation,
        IgnoreFetchInFlight,
        DatePurgesEarly,
        DropBodiesEarly,
        FlushOnHeal,
        AlwaysRevalidate,
        BookmarkAhead,
        ForgetBookmark,
        OutstayOriginLease,
    ] {
        let (trial, check) = trial_for(bug);
        trial.run().is_safe().passes(&[check]);

        let report = trial_for(bug).0.with_bug(bug).run().report;
        if bug == TrustDelayedConfirmation {
            assert!(report.checks[larkspur_sim::AUDIT].violations > 0, "the audit must bite too:\n{report}");
        }
        if report.checks[check].violations == 0 {
            uncaught.push(format!("{check} did not catch {bug:?}:\n{report}"));
        }
    }
    assert!(uncaught.is_empty(), "{}", uncaught.join("\n"));
}
