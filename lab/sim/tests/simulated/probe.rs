//! The probe names the queue that a fault has filled, and accounts for every byte.

use larkspur_scenario::{Args, Plan, Report, Scenario};
use larkspur_sim::{Cause, Options, Probe};

/// A burst of two seconds, with one fault.
fn run(fault: &str, probe: bool) -> (Report, Option<Probe>) {
    let load = "{purges_per_s = 20000, batch = 10, from = 'washington', distinct = true}";
    let scenario = Scenario::parse("probed", &format!("seconds = 2\nload = [{load}]\nfault = [{{{fault}}}]"));
    let args = Args { servers: Some(32), settle: Some(0.0), ..Args::default() };
    let plan = Plan::of_scenario(scenario.unwrap(), &args).unwrap();
    let mut outcome = larkspur_sim::run(&plan, &Options { probe, ..Options::default() }).unwrap();
    let probe = outcome.probe.take();
    (outcome.report(&plan), probe)
}

#[test]
fn it_changes_nothing_and_blames_the_thread_of_a_server_that_stalls() {
    let fault = "fault = 'stalls', where = 'london-0', percent = 60, excused = false";
    let [(plain, _), (report, probe)] = [false, true].map(|probe| run(fault, probe));
    assert!(plain.to_json() == report.to_json());
    let probe = probe.unwrap();
    assert_eq!(probe.servers.len() as u64, report.servers_missing_promise);
    let stalled = probe.servers.iter().find(|it| it.server == "london-0").expect("it misses");
    let worst = &stalled.hops[0];
    assert_eq!((&*worst.to, worst.cause), ("london-0", Cause::Rest), "{probe}");
    // London is under 50 ms from Washington, so a purge that is late there is over 100 ms past its floor.
    assert!((100.0..1000.0).contains(&stalled.causes_ms.values().sum::<f64>()), "{probe}");
}

#[test]
fn it_finds_the_link_that_drops_and_its_bytes_are_the_reports() {
    let (report, probe) = run("fault = 'bandwidth', where = 'london', mbit_s = 4", true);
    let probe = probe.unwrap();
    let (fullest, bytes) = (&probe.phases[0].links[0], &probe.phases[0].bytes_per_purge_per_city);
    assert!(fullest.city == "london" && fullest.drops > 0, "{probe}");
    let share = bytes.values().sum::<f64>() / report.wide_area_bytes_per_purge_per_city.0;
    assert!((0.99..1.05).contains(&share), "{share}\n{probe}");
    // Each city but the purges' own needs one copy, of eight bytes.
    assert!(
        bytes["push_purges"] > 7.0 && bytes["push_signatures"] > 0.0 && bytes["headers"] > 0.0,
        "{probe}"
    );
}
