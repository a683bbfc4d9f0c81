//! A quick set of chaos seeds. `larkspur sim chaos --seed S` replays any of them.

use larkspur_lab::{Args, SAFETY_CHECKS};
use larkspur_sim::Sweep;

#[test]
fn a_quick_set_of_seeds_is_safe() {
    let sweep = Sweep::run(&Args::scenario("chaos"), 0..24, None).unwrap();
    assert!(sweep.is_safe(), "{sweep}");
    assert!(SAFETY_CHECKS.iter().all(|check| sweep.checks[check].examined > 0), "{sweep}");
}
