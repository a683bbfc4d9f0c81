//! Draws changes to the table of publishers, aimed at the faults and at each other.

use fastrand::Rng;
use larkspur_world::{Fault, World};

use super::Scenario;
use super::chaos_faults::{between, pick};
use crate::{Edit, Wish};

/// The busiest publishers, so that the load purges their sites often. Bystanders of the next are left in peace.
const SITES: [u32; 6] = [0, 0, 0, 1, 1, 2];
const BOUNDS_S: [u32; 7] = [2, 2, 2, 3, 5, 10, 10];

pub(super) fn draw(random: &mut Rng, scenario: &mut Scenario, world: &World, faults: &[Fault], count: u8) {
    scenario.staleness_bounds_s = (0..3).map(|_| *pick(random, &BOUNDS_S)).collect();
    let load_ms = scenario.seconds * 1e3;
    for _ in 0..count {
        let edits = [Edit::MoveHost, Edit::MoveHost, Edit::SetBound, Edit::SetBound, Edit::RevokeToken];
        let (mut change, mut publisher) = (*pick(random, &edits), *pick(random, &SITES));
        if scenario.origin_lease_s.is_some() && random.bool() {
            change = Edit::SetOrigin;
        }
        let (previous, fault) = (scenario.changes.last(), random.choice(faults));
        let at_ms = match (random.u8(..6), previous, fault) {
            (0, Some(previous), _) => previous.at_ms,
            (1, Some(previous), _) => {
                // A move back, or a bound that is soon changed again.
                (change, publisher) = (previous.change, previous.publisher);
                previous.at_ms + between(random, 50.0, 12e3)
            }
            (2, _, Some(fault)) => (fault.at_ms - between(random, 1.0, 500.0)).max(0.0),
            (3, _, Some(fault)) => fault.at_ms + random.f64() * fault.for_ms,
            (4, _, Some(fault)) => fault.at_ms + fault.for_ms + between(random, 1.0, 3e3),
            _ => random.f64() * load_ms,
        };
        scenario.changes.push(Wish {
            change,
            at_ms: (at_ms % load_ms).round(),
            publisher,
            seconds: (change == Edit::SetBound).then(|| *pick(random, &BOUNDS_S)),
            from: Some(world.cities()[*pick(random, world.intakes())].id.clone()),
        });
    }
}
