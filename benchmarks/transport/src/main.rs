//! Prints a row for each case and transport. An argument keeps only the rows whose names contain it.

use larkspur_transport_bench::{Case, Transport, run};

fn cases() -> Vec<(&'static str, Case)> {
    let (ocean, machine) = (Case::default(), Case::shared_machine());
    vec![
        ("An ocean, no loss", Case { loss_percent: 0.0, ..ocean.clone() }),
        ("An ocean", ocean.clone()),
        ("An ocean, 30% loss", Case { loss_percent: 30.0, ..ocean.clone() }),
        ("An ocean, 20 ms of jitter", Case { jitter_ms: 20.0, ..ocean.clone() }),
        ("An ocean, 150 ms longer than known", Case { detour_ms: 150.0, ..ocean.clone() }),
        ("An ocean, hosts frozen 30%", Case { stalls_percent: 30.0, ..ocean.clone() }),
        ("An ocean, after a flood", Case { flood_s: 1.0..4.0, ..ocean.clone() }),
        ("200 Mbit/s", Case { mbit_s: 200.0, ..ocean.clone() }),
        ("200 Mbit/s, hosts frozen 30%", Case { mbit_s: 200.0, stalls_percent: 30.0, ..ocean.clone() }),
        ("200 Mbit/s, after a flood", Case { mbit_s: 200.0, flood_s: 1.0..4.0, ..ocean.clone() }),
        ("A shared machine", machine.clone()),
        ("A shared machine, 20 readers", Case { readers: 20, ..machine.clone() }),
        ("A shared machine, hosts frozen 30%", Case { stalls_percent: 30.0, ..machine.clone() }),
        ("A shared machine, hosts frozen 80%", Case { stalls_percent: 80.0, ..machine.clone() }),
        ("A shared machine, after a flood", Case { flood_s: 1.0..4.0, queue_ms: 60.0, ..machine }),
        ("20 Mbit/s, 2 s of queue, 12 readers", Case { readers: 12, ..Case::thin_city(20.0, 2000.0) }),
        ("20 Mbit/s, 2 s of queue", Case::thin_city(20.0, 2000.0)),
        ("20 Mbit/s, 2 ms of queue", Case::thin_city(20.0, 2.0)),
        ("1 Mbit/s, 1 s of queue", Case::thin_city(1.0, 1000.0)),
    ]
}

fn main() {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    println!("| Case | Used, % | Slowest, % | Queue p95 / most, ms | Back after, ms | CPU, ns a byte |");
    println!("|---|---|---|---|---|---|");
    for (name, case) in cases() {
        for transport in [Transport::Larkspur, Transport::QuicBbr, Transport::QuicCubic] {
            let name = format!("{name}: {transport:?}");
            if name.contains(&wanted) {
                let outcome = run(transport, &case);
                println!(
                    "| {name} | {:.0} | {:.0} | {} / {} | {} | {:.1} |",
                    outcome.used * 100.0,
                    outcome.slowest * 100.0,
                    outcome.queue_p95.as_millis(),
                    outcome.longest_queue.as_millis(),
                    outcome.recovery.map_or("-".into(), |time| time.as_millis().to_string()),
                    outcome.cpu_ns_per_byte,
                );
            }
        }
    }
}
