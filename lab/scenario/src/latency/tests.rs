use super::{Histogram, Ledger, Meter, frames_of};
use super::{LastTimes, Tally};
use crate::story::{Story, us};
use crate::{Micros, NodeCost, Outcome, PUBLISHERS, Record, SECOND, SavedId};

const INTAKE: &str = "washington-intake";

#[test]
fn a_request_is_spread_over_its_frames() {
    let places =
        frames_of(SavedId { stream: 1, position: 9, frames: 3, index: 121 }, 200).map(|(_, places)| places);
    assert_eq!(places.collect::<Vec<_>>(), [121..128, 0..128, 0..65]);
}

/// Two shards that learn of acknowledgements late, against a list of every pair.
#[test]
fn counting_by_frame_agrees_with_counting_every_pair() {
    let mut story = Story::new(&[]);
    let mut random = fastrand::Rng::with_seed(5);
    let mut expected = Histogram::default();
    for frame in 0..2000 {
        let mut arrivals = Vec::new();
        for index in 0..random.u8(1..6) {
            let attempt = story.purge(INTAKE, f64::from(frame) * 0.01 + f64::from(index) * 0.0004);
            let id = SavedId { stream: 0, position: frame as u64, frames: 1, index: index * 20 };
            attempt.purges = random.u32(1..20);
            attempt.ended_us = attempt.sent_us + random.i64(1000..2 * SECOND);
            attempt.outcome = Outcome::Refused;
            if random.u8(..10) > 0 {
                attempt.outcome = Outcome::Saved { id, arrived_us: attempt.sent_us, synced_copies: None };
                arrivals.push((attempt.sent_us, u64::from(attempt.purges)));
            }
        }
        for server in story.plan.servers() {
            let delay_us =
                if random.u8(..50) == 0 { random.i64(0..9 * SECOND) } else { random.i64(0..150_000) };
            let at_us = i64::from(frame) * 10_000 + 2000 + delay_us;
            let id = SavedId { stream: 0, position: frame as u64, frames: 1, index: 0 };
            if random.u16(..2000) == 0 {
                arrivals.iter().for_each(|&(_, purges)| expected.add_never(purges));
            } else {
                arrivals.iter().for_each(|&(arrived_us, purges)| expected.add(at_us - arrived_us, purges));
                story.applied.extend([(server, id, at_us), (server, id, at_us + 5000)]);
            }
        }
    }
    story.applied.sort_by_key(|&(.., at_us)| at_us);

    let mut ledger = Ledger::new(&story.plan);
    let mut meters =
        [0, 1].map(|half| Meter::new(&story.plan, story.plan.servers().filter(|it| it % 2 == half)));
    for now_us in (0..30 * SECOND).step_by(100_000) {
        let is_new = |at_us: Micros| (now_us - 100_000..now_us).contains(&at_us);
        story.record.attempts.iter().filter(|it| is_new(it.ended_us)).for_each(|it| ledger.enter(it));
        for &(server, id, at_us) in story.applied.iter().filter(|it| is_new(it.2)) {
            meters[server % 2].applied(server, id.stream, id.position, at_us);
        }
        meters.iter_mut().for_each(|meter| meter.settle(&ledger, now_us));
    }
    let ledger: Ledger = postcard::from_bytes(&postcard::to_stdvec(&ledger).unwrap()).unwrap();
    let mut whole = Record::default();
    for meter in meters {
        let part = Record { tally: meter.finish(&ledger), ..story.record.clone() };
        whole.merge(serde_json::from_str(&serde_json::to_string(&part).unwrap()).unwrap());
    }
    assert!(expected.never() > 0);
    assert_eq!(whole.tally.slice(0..100, |_| true), expected);
    assert_eq!(whole.tally.servers.values().map(|server| &server.fair).sum::<Histogram>(), expected);
}

#[test]
fn a_purge_that_never_arrives_is_infinite() {
    let mut story = Story::new(&[]);
    story.purge(INTAKE, 1.0);
    story.apply("all", 1.101);
    story.applied.pop();
    let report = story.report();
    assert_eq!(report.latency.pairs_never_arrived, 1);
    assert_eq!(
        report.to_json()["latency_ms"],
        serde_json::json!({"p50": 100.0, "p95": "infinite", "p99.9": "infinite"})
    );
    assert_eq!(report.latency.to_last_server_ms.p50.0, f64::INFINITY);
}

#[test]
fn retries_count_from_the_first_send_only() {
    let mut story = Story::new(&[]);
    story.purge(INTAKE, 3.0).due_us = us(2.95);
    story.apply("frankfurt-0", 3.081);
    story.apply("all", 3.041);
    let latency = story.report().latency;
    assert_eq!((latency.latency_ms.p50.0, latency.from_first_send_ms.p50.0), (40.0, 91.0));
    assert_eq!(latency.to_last_server_ms.p50.0, 80.0);
    assert_eq!(latency.cities[0].city, "frankfurt");
    assert!((latency.worst_server_over_floor_ms.p95.0 - 40.0).abs() < 0.2, "Washington's own servers");
}

#[test]
fn the_worst_server_is_never_better_than_the_pool() {
    let mut story = Story::new(&["for_ms = 9000, fault = 'loss', where = 'as', percent = 20"]);
    story.purge(INTAKE, 1.0);
    story.apply("as", 3.1);
    story.apply("all", 1.1);
    let latency = story.report().latency;
    assert!(latency.pairs_excused > 0 && latency.worst_promised_ms.p95.0 < 150.0, "{latency:?}");
    assert!(latency.worst_server_ms.p95.0 >= latency.latency_ms.p95.0 && latency.latency_ms.p95.0 > 2000.0);
}

#[test]
fn the_worst_ten_seconds_are_not_diluted() {
    let mut story = Story::new(&[]);
    for second in 0..90 {
        story.purge(INTAKE, f64::from(second));
        story.apply("all", f64::from(second) + if second == 47 { 0.201 } else { 0.011 });
    }
    let latency = story.report().latency;
    assert_eq!((latency.latency_ms.p95.0, latency.worst_10s_ms.p95.0), (10.0, 200.0));
}

#[test]
fn a_phase_measures_the_other_publishers_apart_from_the_heavy_ones() {
    let settings = "seconds = 5\nload = [{purges_per_s = 1, publishers = 1}]\nphase = [{name = 'all', from_s = 0, to_s = 5}]";
    let mut story = Story::with_load(settings, &[]);
    story.purge(INTAKE, 1.0);
    story.apply("all", 1.101);
    story.purge(INTAKE, 2.0).publisher = PUBLISHERS;
    story.apply("all", 2.201);
    let phase = &story.report().phases["all"];
    assert_eq!((phase.other_publishers.unwrap().p95.0, phase.all.latency.p95.0), (100.0, 200.0));
}

#[test]
fn the_busiest_sender_is_the_node_with_the_fullest_second() {
    let mut story = Story::new(&[]);
    for (name, samples) in
        [(INTAKE, [(1_000_000, 1.0), (900_000, 0.1)]), ("frankfurt-0", [(2_500_000, 2.0), (1, 1.0)])]
    {
        let mut cost = NodeCost { node: story.node(name), ..NodeCost::default() };
        samples.into_iter().for_each(|(bytes, seconds)| cost.note_sent(bytes, seconds));
        story.record.nodes.push(cost);
    }
    let report = story.report();
    assert_eq!(
        (report.busiest_sender.as_deref(), report.busiest_sender_mbit_s.0),
        (Some("frankfurt-0"), 10.0)
    );
}

#[test]
fn a_fresh_start_is_believed_only_after_a_scheduled_restart() {
    let mut story = Story::new(&["fault='kill', where='frankfurt-0', at_ms=5000, for_ms=1000"]);
    let (restarted, other) = (story.node("frankfurt-0"), story.node("washington-0"));
    story.fresh_starts = vec![(restarted, us(6.2)), (other, us(6.2)), (restarted, us(21.0))];
    for at_s in [5.5, 20.0] {
        story.purge(INTAKE, at_s);
        story.apply("all", at_s + 0.1);
    }
    story.applied.retain(|&(server, ..)| server != restarted && server != other);
    let report = story.report();
    assert_eq!((report.latency.pairs_while_absent, report.latency.pairs_never_arrived), (1, 3));
    assert_eq!(report.catch_up_s.0, 0.0);
}

#[test]
fn the_pooled_figures_have_every_pair_that_a_servers_own_have() {
    // Such a delay leaves its servers to catch up, but still within the limit on the tail.
    let mut story = Story::new(&["fault='delay', where='sa', ms=800, at_ms=5000, for_ms=4000"]);
    for tenth in 30..100 {
        let at_s = f64::from(tenth) / 10.0;
        for intake in [INTAKE, "frankfurt-intake"] {
            story.purge(intake, at_s);
            story.apply("all", at_s + 0.1);
        }
    }
    let pooled = story.report().latency.pairs_measured;
    assert_eq!(pooled, story.record.tally.servers.values().map(|it| it.measured().total()).sum::<u64>());
}

#[test]
fn the_floor_is_of_the_pairs_that_were_measured() {
    let farthest_ms = |faults: &[&str]| {
        let mut story = Story::new(faults);
        story.purge(INTAKE, 5.0);
        story.report().latency.floor_ms.p99_9.0
    };
    assert!(farthest_ms(&[]) > 100.0);
    assert!(farthest_ms(&["fault='partition', sides=[['na'], ['rest']]"]) < 35.0);
}

#[test]
fn a_bookmark_is_believed_only_for_frames_from_before_a_scheduled_stop() {
    let kill = "fault='kill', where='frankfurt-0', at_ms=5000, for_ms=5000";
    for (faults, purged_s, is_believed) in
        [(&[kill][..], 4.9, true), (&[kill], 6.1, false), (&[], 4.9, false)]
    {
        let mut story = Story::new(faults);
        story.purge(INTAKE, 1.0).outcome = crate::Outcome::Refused;
        let (id, _) = story.purge(INTAKE, purged_s).saved().unwrap();
        let (server, ledger) = (story.node("frankfurt-0"), story.ledger());
        let mut meter = Meter::new(&story.plan, [server]);
        meter.resumed(&ledger, server, id.stream, larkspur_protocol::Position(id.position + 1), us(10.1));
        let tally = &meter.finish(&ledger).servers[&server];
        let is_lacking = tally.overdue > 0 || tally.fair.quantile_ms(0.5).is_infinite();
        assert_eq!(!is_lacking, is_believed, "{faults:?} {purged_s}");
    }
}

#[test]
fn the_last_server_is_also_given_without_starved_machines() {
    let tally = |at_us| Tally { last: LastTimes([(0, vec![at_us])].into()), ..Tally::default() };
    let (mut sound, starved) = (tally(100), tally(300));
    sound.call_sound();
    sound.merge(starved);
    assert_eq!((sound.last.0[&0][0], sound.last_sound.0[&0][0]), (300, 100));
}
