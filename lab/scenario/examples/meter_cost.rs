//! Times the latency measure alone: `cargo run --release -p larkspur-scenario --example meter_cost [SCENARIO]`.

use std::time::Instant;

use larkspur_scenario::{Args, Attempt, Ledger, MILLISECOND, Meter, Micros, Outcome, Plan, SavedId};

const SERVERS: usize = 125;
const FRAME_US: Micros = 2 * MILLISECOND;

fn main() -> anyhow::Result<()> {
    let name = std::env::args().nth(1).unwrap_or("burst".to_owned());
    let started = Instant::now();
    let plan = Plan::new(&Args::scenario(&name))?;
    println!(
        "planned {} purges and {} reads in {:.2?}",
        plan.purges,
        plan.readers.reads.len(),
        started.elapsed()
    );

    let (mut ledger, mut frames) = (Ledger::new(&plan), Vec::new());
    let mut open = vec![(0, Micros::MIN); plan.world.intakes().len()];
    for request in plan.requests(|_| true)? {
        let request = request?;
        let intake = plan.intakes_by_distance(request.city)[0];
        let (position, sealed_us) = &mut open[intake];
        if request.at_us > *sealed_us {
            (*position, *sealed_us) = (*position + 1, request.at_us + FRAME_US);
            frames.push((intake as u8, *position, *sealed_us));
        }
        let id = SavedId { stream: intake as u8, position: *position, frames: 1, index: 0 };
        let outcome = Outcome::Saved { id, arrived_us: request.at_us, synced_copies: None };
        ledger.enter(&Attempt::new(&request, intake, request.at_us, request.at_us, outcome));
    }

    let servers = plan.world.intakes().len()..plan.world.intakes().len() + SERVERS;
    let (mut meter, mut random) = (Meter::new(&plan, servers.clone()), fastrand::Rng::with_seed(1));
    let started = Instant::now();
    for batch in frames.chunks(200) {
        for &(stream, position, sealed_us) in batch {
            let landing_us = sealed_us + Micros::from(stream) * 15 * MILLISECOND;
            servers
                .clone()
                .for_each(|server| meter.applied(server, stream, position, landing_us + random.i64(0..4000)));
        }
        meter.settle(&ledger, batch[0].2);
    }
    std::hint::black_box(meter.finish(&ledger));
    let each_ns = started.elapsed().as_nanos() as f64 / (frames.len() * SERVERS) as f64;
    println!("{} frames on {SERVERS} servers: {each_ns:.1} ns for each frame and server", frames.len());
    Ok(())
}
