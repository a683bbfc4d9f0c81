//! The checker must catch each deliberately broken build. The switch is the whole process's, so there is
//! one test here, and only a build with debug assertions has it.
#![cfg(debug_assertions)]

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "simulated/trial.rs"]
mod trial;

use larkspur_types::sabotage::Sabotage;
use trial::Trial;

fn trial_for(sabotage: Sabotage) -> (Trial, &'static str) {
    let trial = Trial::lasting(30).args(|args| args.servers = Some(16));
    match sabotage {
        Sabotage::AcknowledgeBeforeSync => {
            let trial =
                trial.fault("slow_disk", 2.0..6.0, "where = 'all', ms = 400").cut_off(1.0..9.0, &["oc"]);
            (trial.intakes("kill", 5.0..6.0, &["all"]), "saved")
        }
        Sabotage::ReuseFrameNumbers => {
            let trial = trial.fault("slow_disk", 3.0..6.0, "where = 'all', ms = 1500");
            (trial.intakes("kill", 5.5..6.5, &["all"]), "never-lost")
        }
        Sabotage::TrustDelayedConfirmation => {
            (trial.fault("delay", 2.0..30.0, "where = 'oc', ms = 13000"), "bounded-staleness")
        }
        Sabotage::IgnoreFetchInFlight => (trial, "no-going-back"),
        Sabotage::FlushOnHeal => (trial.cut_off(2.0..25.0, &["eu"]), "no-over-purge"),
        Sabotage::AlwaysRevalidate => (trial, "not-hiding"),
    }
}

#[test]
fn each_broken_build_fails_a_trial_that_the_sound_build_passes() {
    use Sabotage::*;
    let mut uncaught = Vec::new();
    for sabotage in [
        AcknowledgeBeforeSync,
        ReuseFrameNumbers,
        TrustDelayedConfirmation,
        IgnoreFetchInFlight,
        FlushOnHeal,
        AlwaysRevalidate,
    ] {
        let (trial, check) = trial_for(sabotage);
        trial.run().is_safe().passes(&[check]);

        Sabotage::set(Some(sabotage));
        let report = trial_for(sabotage).0.run().report;
        Sabotage::set(None);
        if sabotage == TrustDelayedConfirmation {
            assert!(report.checks[larkspur_sim::AUDIT].violations > 0, "the audit must bite too:\n{report}");
        }
        if report.checks[check].violations == 0 {
            uncaught.push(format!("{check} did not catch {sabotage:?}:\n{report}"));
        }
    }
    assert!(uncaught.is_empty(), "{}", uncaught.join("\n"));
}
