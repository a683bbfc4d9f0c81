//! Compares the product's controller with the two usual ones, on simulated fleets.
//!
//! `cargo run -p larkspur-throttle --example controllers [SEED]`

#[path = "../tests/fleet/model.rs"]
mod model;

use std::time::Duration;

use larkspur_throttle::{Feedback, Throttle, Traits};
use larkspur_types::Time;
use model::{Controller, Fleet, Origin};

const TROUBLE_S: usize = 60;

/// A limit on requests in flight, with additive increase and multiplicative decrease, as in TCP.
#[derive(Default)]
struct Window {
    limit: Option<f64>,
    in_flight: f64,
    last_cut: Time,
}

impl Controller for Window {
    type Turn = Time;

    fn ask(&mut self, now: Time, _: Traits) -> Option<Time> {
        self.limit.is_none_or(|limit| self.in_flight + 1.0 <= limit).then(|| {
            self.in_flight += 1.0;
            now
        })
    }

    fn settle(&mut self, now: Time, sent: Time, feedback: Feedback) {
        if feedback == Feedback::Served && now - sent < Duration::from_secs(1) {
            self.limit = self.limit.map(|limit| limit + 1.0 / limit);
        } else if sent > self.last_cut {
            (self.limit, self.last_cut) = (Some((0.7 * self.in_flight).max(1.0)), now);
        }
        self.in_flight -= 1.0;
    }
}

/// Drops requests at random, so as to send 1.3 times what was served in the last ten seconds or so.
#[derive(Default)]
struct Ratio {
    wanted: f64,
    served: f64,
    as_of: Time,
}

impl Controller for Ratio {
    type Turn = ();

    fn ask(&mut self, now: Time, traits: Traits) -> Option<()> {
        let kept = (-(now - self.as_of).as_secs_f64() / 10.0).exp();
        *self = Self { wanted: self.wanted * kept + 1.0, served: self.served * kept, as_of: now };
        (traits.page as f64 / (u64::MAX as f64) < (1.3 * self.served + 1.0) / self.wanted).then_some(())
    }

    fn settle(&mut self, _: Time, (): (), feedback: Feedback) {
        self.served += f64::from(feedback == Feedback::Served);
    }
}

fn row<C: Controller>(name: &str, fleet: Fleet, seed: u64) {
    let run = fleet.run::<C>(seed);
    print!("{:8} {:5} {:6} {name:7}", format!("{:?}", fleet.origin), fleet.edges, fleet.demand);
    for seconds in [2..5, 5..10, 10..20, 20..40, 40..TROUBLE_S] {
        let rates = run.mean(seconds);
        print!(" | {:5.0} {:5.0}", rates.offered, rates.served);
    }
    println!(" | {}", run.recovery_s(TROUBLE_S).map_or("over 60".into(), |time| time.to_string()));
}

fn main() {
    use Origin::{Down, Flaky, Limits, Queues, Refuses, Silent, Slow, Uneven};
    let seed = std::env::args().nth(1).map_or(1, |seed| seed.parse().expect("the seed is a number"));
    println!(
        "Origin, edges, demand, controller | offered and served in seconds 2-5 | 5-10 | 10-20 | 20-40 | 40-60 | recovery, s"
    );
    for origin in [Refuses, Limits, Queues, Down, Silent, Slow, Uneven, Flaky] {
        for (edges, demand) in [(1, 3000.0), (5, 3000.0), (100, 3000.0), (4000, 3000.0)] {
            let fleet =
                Fleet { edges, demand, addresses: u64::MAX, is_zipf: false, origin, trouble_s: TROUBLE_S };
            row::<Throttle<()>>("pace", fleet, seed);
            row::<Window>("window", fleet, seed);
            row::<Ratio>("ratio", fleet, seed);
        }
    }
}
