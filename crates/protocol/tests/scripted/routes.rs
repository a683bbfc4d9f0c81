//! Routes between cities. Each script shows what one of their rules gains.

use std::time::Duration;

use larkspur_protocol::{Event, EventCursor, Tuning};

use crate::network::{Fate, Net, NodeId, Packet, address, kind, ms, secs};

/// The fastest way from the one intake to each of the far cities is through the hub, and the next through the bypass.
struct World {
    net: Net,
    hub: NodeId,
    bypass: NodeId,
    far: Vec<NodeId>,
}

impl World {
    fn new(parents: u8) -> Self {
        Self::tuned(Tuning { parents, ..Tuning::default() })
    }

    fn tuned(tuning: Tuning) -> Self {
        let mut net = Net::starting(1, tuning);
        // They would cost more than all the rest of a burst, and no promise rests on routes.
        net.checks_promises = false;
        let (hub, bypass, far) = (1, 2, Vec::from_iter(3..8));
        net.set_delay(0, hub, ms(10));
        net.set_delay(0, bypass, ms(15));
        net.set_delay(hub, bypass, ms(8));
        for &head in &far {
            for (other, delay) in [(0, 60), (hub, 10), (bypass, 10)] {
                net.set_delay(head, other, ms(delay));
            }
            far.iter().for_each(|&other| net.set_delay(head, other, ms(15)));
        }
        (1..8).for_each(|head| assert_eq!(net.add_server(&format!("city-{head}")), head));
        net.run(secs(10));
        Self { net, hub, bypass, far }
    }

    fn fed_by(&self, parent: NodeId) -> usize {
        self.far.iter().filter(|&&head| self.net.status(head).parents.contains(&address(parent))).count()
    }

    /// 2.6 Mbit/s of purges. Returns the first of each request.
    fn burst(&mut self, duration: Duration) -> Vec<u64> {
        let mut submit = |_| {
            let ticket = self.net.submit(0, 80);
            self.net.run(ms(2));
            ticket
        };
        (0..duration.as_millis() / 2).map(&mut submit).collect()
    }

    fn record_burst(&mut self, duration: Duration) -> Vec<Packet> {
        self.net.record(|net| {
            for _ in 0..duration.as_millis() / 2 {
                net.submit(0, 80);
                net.run(ms(2));
            }
        })
    }

    #[track_caller]
    fn burst_until(&mut self, is_met: impl Fn(&Self) -> bool) -> Duration {
        let began = self.net.now();
        while !is_met(self) {
            assert!(self.net.now() - began < secs(3), "the condition is met in time");
            self.burst(ms(2));
        }
        self.net.now() - began
    }
}

pub fn measured_kbit_s(net: &Net, server: NodeId) -> Option<u32> {
    let events = net[server].server().unwrap().events().read(&mut EventCursor::default()).1;
    events.fold(None, |last, (_, it)| if let Event::LinkChanged { kbit_s } = it { kbit_s } else { last })
}

#[test]
fn a_lossy_transit_city_is_avoided_until_it_mends() {
    let mut world = World::new(1);
    let World { hub, bypass, .. } = world;
    assert_eq!(world.fed_by(hub), 5);
    let mut random = fastrand::Rng::with_seed(1);
    world.net.drop_if(move |packet| packet.involves(hub) && random.u8(..100) < 35);
    world.net.run_with_purges(secs(5), 0, ms(10));
    assert_eq!((world.fed_by(hub), world.fed_by(bypass)), (0, 5));
    world.net.heal();
    world.net.run_with_purges(secs(8), 0, ms(10));
    assert_eq!(world.fed_by(hub), 5);
}

#[test]
fn a_transit_city_that_falls_behind_is_left_within_a_second_and_not_tried_again_soon() {
    let mut world = World::new(1);
    let World { hub, bypass, .. } = world;
    world.net[hub].reads_after = ms(200);
    world.burst(secs(1));
    assert_eq!(world.fed_by(bypass), 5);
    world.burst(secs(1));
    world.net[hub].reads_after = ms(0);
    world.burst(secs(4));
    assert_eq!(world.fed_by(hub), 0);
}

#[test]
fn no_route_goes_round_a_streams_own_intake_when_that_falls_behind() {
    let mut world = World::new(1);
    let changes = |net: &Net| (1..8).map(|server| net.status(server).counters.route_changes).sum::<u64>();
    let before = changes(&world.net);
    for step in 0..300 {
        world.net[0].reads_after = ms(step.min(80));
        world.burst(ms(10));
    }
    assert_eq!(changes(&world.net), before);
}

#[test]
fn no_route_changes_and_no_link_seems_thin_while_every_feeder_is_behind() {
    let mut world = World::new(1);
    let changes = |net: &Net| (1..8).map(|server| net.status(server).counters.route_changes).sum::<u64>();
    let (before, mut random) = (changes(&world.net), fastrand::Rng::with_seed(1));
    for step in 0..500 {
        (1..8).for_each(|server| {
            world.net[server].reads_after =
                ms((step * (8 - server as u64) / 2).min(400 - step / 2).max(step.min(20) * 4))
        });
        world.burst(ms(10));
        if step == 100 {
            let mut random = random.fork();
            world.net.drop_if(move |packet| packet.to > 0 && random.f32() < 0.4);
        }
    }
    assert!((1..8).all(|server| measured_kbit_s(&world.net, server).is_none()));
    assert_eq!(changes(&world.net), before);
}

#[test]
fn a_jittery_transit_city_delays_nobody() {
    let World { mut net, hub, far, .. } = World::new(2);
    let mut random = fastrand::Rng::with_seed(1);
    net.filter(move |packet| match packet.involves(hub) && random.u8(..5) < 2 {
        true => Fate::Delay(ms(random.u64(20..200))),
        false => Fate::Deliver,
    });
    for _ in 0..100 {
        let purge = net.submit(0, 1);
        net.run(ms(50));
        assert!(far.iter().all(|&head| !net.lacks(head, purge)));
    }
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    let World { mut net, far, .. } = World::new(2);
    let (head, mut random) = (far[0], fastrand::Rng::with_seed(1));
    net.filter(move |packet| Fate::Delay(ms(if packet.to == head { random.u64(..250) } else { 0 })));
    let took = net.time_until(secs(3), |net| measured_kbit_s(net, head).is_some());
    assert_eq!(took, None, "the link counts as thin");
}

#[test]
fn loss_everywhere_changes_no_route() {
    let mut world = World::new(1);
    let hub = world.hub;
    let mut random = fastrand::Rng::with_seed(1);
    world.net.drop_if(move |_| random.u8(..100) < 30);
    world.net.run_with_purges(secs(8), 0, ms(10));
    assert_eq!(world.fed_by(hub), 5);
}

#[test]
fn a_longer_path_is_not_taken_for_a_queue() {
    let World { mut net, far, .. } = World::new(2);
    net.ids().for_each(|other| net.set_delay(far[0], other, ms(90)));
    net.run_while(secs(3), |net| {
        net.status(far[0]).parents.len() >= 2 && measured_kbit_s(net, far[0]).is_none()
    });
}

#[test]
fn a_far_longer_path_is_not_taken_for_a_queue_even_with_loss() {
    let World { mut net, far, .. } = World::new(2);
    let mut random = fastrand::Rng::with_seed(1);
    net.filter(move |_| if random.u8(..10) == 0 { Fate::Drop } else { Fate::Delay(ms(200)) });
    net.run(secs(3));
    for head in far {
        let mut events = net[head].server().unwrap().events().read(&mut EventCursor::default()).1;
        assert!(!events.any(|(_, it)| matches!(it, Event::LinkChanged { .. })));
    }
}

#[test]
fn a_thin_transit_city_is_soon_rid_of_its_children() {
    let mut world = World::new(2);
    let hub = world.hub;
    world.burst(ms(500));
    world.net.throttle(hub, 3.5);
    world.burst_until(|world| measured_kbit_s(&world.net, hub).is_some());
    let took = world.burst_until(|world| world.net.status(hub).subscribers == 0);
    assert!(took < secs(1), "{took:?}");
}

#[test]
fn a_thin_city_feeds_others_only_while_nobody_else_can() {
    let mut world = World::new(1);
    let World { hub, bypass, .. } = world;
    world.net.throttle(hub, 3.0);
    world.net.run_until(secs(20), |net| measured_kbit_s(net, hub).is_some());
    world.net.run(ms(300));
    assert_eq!((world.fed_by(hub), world.fed_by(bypass)), (0, 5));
    for head in world.far.clone() {
        [0, bypass].into_iter().for_each(|node| world.net.cut(head, node));
    }
    world.net.run_with_purges(secs(3), 0, ms(10));
    assert!(world.fed_by(hub) > 0);
}

/// Each stream is fastest straight from its own intake.
#[test]
fn a_thin_city_takes_all_streams_from_its_nearest_hub_and_their_second_ways_from_another_city() {
    let mut net = Net::starting(3, Tuning::default());
    let ([first, second], standby, stub) =
        (net.add_city("hub"), net.add_server("standby"), net.add_server("stub"));
    for intake in 0..3 {
        net.set_delay(intake, stub, ms(20));
        [first, second, standby].into_iter().for_each(|node| net.set_delay(intake, node, ms(25)));
    }
    net.set_delay(stub, standby, ms(4));
    net.throttle(stub, 3.0);
    net.run_until(secs(20), |net| {
        let parents = net.status(stub).parents;
        parents.len() == 2
            && parents.contains(&address(standby))
            && [first, second].iter().any(|&hub| parents.contains(&address(hub)))
    });
}

/// The stream is too late for the hub, so the thin city takes it from its intake.
#[test]
fn a_thin_city_pulls_from_a_near_city_and_not_from_its_far_parent() {
    let mut net = Net::starting(1, Tuning { parents: 1, ..Tuning::default() });
    let [hub, stub] = ["hub", "stub"].map(|city| net.add_server(city));
    [(0, stub, 100), (0, hub, 110), (hub, stub, 5)]
        .into_iter()
        .for_each(|(a, b, it)| net.set_delay(a, b, ms(it)));
    net.throttle(stub, 3.0);
    net.run_until(secs(20), |net| {
        measured_kbit_s(net, stub).is_some() && net.status(stub).parents == [address(0)]
    });
    net.run_with_purges(secs(2), 0, ms(5));
    // The packets that get through show the gaps, and come before a probe is due.
    let mut pushes = 0;
    net.drop_if(move |it| {
        (it.kind(), it.from, it.to) == (kind::PUSH, 0, stub) && {
            pushes += 1;
            pushes % 40 < 3
        }
    });
    let sent = net.record(|net| drop(net.run_with_purges(secs(2), 0, ms(5))));
    let pulls = |to| sent.iter().filter(|it| (it.kind(), it.from, it.to) == (kind::PULL, stub, to)).count();
    assert!(pulls(hub) > 0 && pulls(0) == 0, "{} and {}", pulls(hub), pulls(0));
}

/// Its last answer is fresh, and offers the fastest route.
#[test]
fn a_city_does_not_return_to_a_parent_from_which_it_has_just_been_cut() {
    let mut world = World::tuned(Tuning { parents: 1, city_spacing_us: 1000, ..Tuning::default() });
    let (hub, far) = (world.hub, world.far.clone());
    [0, hub].into_iter().for_each(|node| world.net.set_delay(node, world.bypass, ms(30)));
    world.net.run(secs(10));
    world.burst(secs(1));
    world.net.drop_if(|packet| packet.kind() == kind::PULL);
    // Each city asks its peers when the push pauses.
    world.net.hold_if(move |it| (it.kind(), it.from) == (kind::PUSH, hub));
    let is_answer = |it: &Packet| it.from == hub && far.contains(&it.to) && it.kind() == kind::ANSWER;
    let mut answers = 0;
    while answers < far.len() {
        answers += world.record_burst(ms(2)).iter().filter(|it| is_answer(it)).count();
    }
    world.net.heal();
    world.net.release();
    world.burst(ms(20));
    world.net.drop_if(|packet| packet.kind() == kind::PULL);
    far.iter().for_each(|&head| world.net.cut(hub, head));
    // The new parent is slow to start, and meanwhile the cities keep looking.
    let bypass = world.bypass;
    world
        .net
        .filter(move |it| Fate::Delay(ms(if (it.kind(), it.from) == (kind::PUSH, bypass) { 80 } else { 0 })));
    let returns = |net: &Net| {
        let events =
            |&head: &NodeId| net[head].server().unwrap().events().read(&mut EventCursor::default()).1;
        let is_to_hub =
            |it: &Event| matches!(it, Event::RouteChanged { parent, .. } if *parent == Some(address(hub)));
        far.iter().flat_map(events).filter(|(_, it)| is_to_hub(it)).count()
    };
    let before = returns(&world.net);
    world.burst(secs(1));
    assert_eq!((returns(&world.net), world.fed_by(bypass)), (before, 5));
}

/// The stream needs over four fifths of the link, so its parent leaves it to the city's cursor.
#[test]
fn a_city_that_has_room_only_for_the_purges_keeps_up() {
    let mut world = World::new(2);
    let thin = world.far[0];
    world.net.throttle(thin, 3.4);
    world.burst(secs(2));
    for _ in 0..26 {
        let purges = world.burst(secs(1));
        assert!(purges[..250].iter().all(|&purge| !world.net.lacks(thin, purge)), "the city falls behind");
    }
}

/// The link carries just over half of the burst, which leaves a backlog of over a thousand frames.
#[test]
fn a_burst_that_outruns_a_link_starts_no_catch_up_and_costs_no_lease() {
    let mut net = Net::new(3);
    let city = net.add_city::<4>("thin");
    city.iter().for_each(|&server| (0..3).for_each(|intake| net.set_delay(server, intake, ms(10))));
    net.checks_promises = false;
    crate::catch_up_sources::share_link(&mut net, 4.4, ms(50));
    net.run(secs(8));
    let (mut tickets, mut most_behind) = (Vec::new(), 0);
    for step in 0..8500 {
        tickets.extend((step < 3000 || step % 10 == 0).then(|| net.submit(0, 110)));
        net.run(ms(1));
        if step % 100 == 0 {
            assert!(
                city.iter().all(|&server| net.is_serving(server) && !net.status(server).catching_up),
                "at {step} ms"
            );
            most_behind = most_behind.max(tickets.iter().filter(|&&it| net.lacks(city[3], it)).count());
        }
    }
    net.run(ms(200));
    assert!(most_behind > 1024, "the script has missed its aim");
    assert!(city.iter().all(|&server| tickets.iter().all(|&it| !net.lacks(server, it))));
}

#[test]
fn a_city_without_room_even_for_the_purges_adds_nothing_to_its_trouble() {
    let mut world = World::new(2);
    let thin = world.far[0];
    world.net.throttle(thin, 1.8);
    world.burst(secs(2));
    let sent = world.record_burst(secs(5));
    let bytes =
        |kind| sent.iter().filter(move |it| it.to == thin && it.kind() == kind).map(|it| it.bytes.len());
    let [pushed, repaired] = [kind::PUSH, kind::REPAIR].map(|kind| bytes(kind).sum::<usize>());
    assert!(pushed < 5 * 320_000 * 3 / 2 && repaired < pushed, "{pushed} and {repaired} bytes");
}

#[test]
fn an_intake_on_a_thin_link_feeds_fewer_cities() {
    let mut net = Net::starting(1, Tuning::default());
    let far = Vec::from_iter((0..9).map(|city| net.add_city::<1>(&format!("city-{city}"))[0]));
    net.run(secs(3));
    let mut world = World { net, hub: far[0], bypass: far[1], far };
    assert!(world.fed_by(0) >= 6);
    // The cars of a train are 260 µs apart on this link, which whole milliseconds would hide.
    world.net.step = Duration::from_micros(100);
    world.net.throttle(0, 16.0);
    let feeds_few = |world: &World| (1..=3).contains(&world.fed_by(0));
    world.burst_until(feeds_few);
    world.burst(ms(200));
    assert!(feeds_few(&world));
}

#[test]
fn a_link_is_measured_when_it_shrinks_and_when_it_grows() {
    let mut world = World::new(2);
    let thin = world.far[0];
    let measured = |net: &Net| measured_kbit_s(net, thin);
    world.net.throttle(thin, 4.5);
    world.burst(ms(1000));
    assert!(matches!(measured(&world.net), Some(3000..7000)), "{:?}", measured(&world.net));
    world.net.heal();
    world.net.run_until(secs(6), |net| measured(net).is_none());
}

#[test]
fn the_death_of_a_transit_city_delays_nothing() {
    let mut world = World::new(2);
    let hub = world.hub;
    world.net.run_with_purges(ms(500), 0, ms(2));
    world.net.crash(hub);
    world.net.drop_if(|packet| packet.kind() == kind::PULL);
    let purges = world.net.run_with_purges(ms(100), 0, ms(2));
    assert!(world.far.iter().all(|&head| purges[..25].iter().all(|&purge| !world.net.lacks(head, purge))));
}

#[test]
fn no_citys_death_cuts_another_off_from_the_push() {
    for dead in 1..8 {
        let World { mut net, .. } = World::new(2);
        net.run_with_purges(ms(500), 0, ms(2));
        net.crash(dead);
        net.drop_if(|packet| packet.kind() == kind::PULL);
        let purges = net.run_with_purges(ms(150), 0, ms(2));
        for head in (1..8).filter(|&head| head != dead) {
            assert!(purges[..25].iter().all(|&purge| !net.lacks(head, purge)), "{head} needs {dead}");
        }
    }
}

/// Without a toll every city would take the intake, which is the fastest. It has places for each of the two ways.
#[test]
fn among_equally_near_cities_no_parent_feeds_many_more_than_it_has_places_for() {
    let (mut net, places) =
        (Net::starting(1, Tuning::default()), usize::from(Tuning::default().wide_fan_out));
    let heads = Vec::from_iter((0..60).map(|city| net.add_server(&format!("city-{city}"))));
    net.run(secs(8));
    net.run_with_purges(secs(4), 0, ms(10));
    let parents = Vec::from_iter(heads.iter().flat_map(|&head| net.status(head).parents));
    let children =
        Vec::from_iter((0..=60).map(|node| parents.iter().filter(|&&it| it == address(node)).count()));
    assert!(
        parents.len() >= heads.len() && children.iter().all(|&count| count <= 3 * places),
        "{children:?}"
    );
}

#[test]
fn a_lone_parent_that_falls_silent_is_stood_in_for_at_once_and_soon_replaced() {
    let mut world = World::new(1);
    let World { hub, bypass, .. } = world;
    world.burst(ms(500));
    world.net.crash(hub);
    let purges = world.burst(ms(300));
    assert!(world.far.iter().all(|&head| purges[..100].iter().all(|&purge| !world.net.lacks(head, purge))));
    let took = world.burst_until(|world| world.fed_by(bypass) == 5);
    assert!(took < ms(400), "{took:?}");
}

#[test]
fn a_parent_that_stalls_for_long_is_stood_in_for_until_it_is_back() {
    let mut world = World::new(1);
    let World { hub, bypass, .. } = world;
    world.burst(ms(500));
    world.net[hub].is_paused = true;
    world.burst(ms(200));
    assert_eq!(world.fed_by(bypass), 0, "a common stall changes nothing");
    world.burst(ms(120));
    assert_eq!((world.fed_by(hub), world.fed_by(bypass)), (5, 5));
    world.net[hub].is_paused = false;
    world.burst_until(|world| world.fed_by(bypass) == 0);
    assert_eq!(world.fed_by(hub), 5);
}

#[test]
fn sparse_traffic_needs_no_pull_after_the_loss_of_both_usual_parents() {
    let World { mut net, hub, bypass, far } = World::new(2);
    [hub, bypass].into_iter().for_each(|parent| net.cut(parent, far[0]));
    net.drop_if(|packet| packet.kind() == kind::PULL);
    let purge = net.submit(0, 1);
    net.time_until(ms(70), |net| !net.lacks(far[0], purge)).expect("the purge waits for a pull");
}

#[test]
fn a_small_stream_pays_a_sudden_delay_once() {
    let World { mut net, far, .. } = World::new(2);
    net.filter(|_| Fate::Delay(ms(600)));
    let purge = net.submit(0, 1);
    let took = net.time_until(ms(700), |net| far.iter().all(|&head| !net.lacks(head, purge)));
    took.expect("the delay is paid twice");
}

/// Such a stream has no direct push, which would cost 25 bytes a purge.
#[test]
#[should_panic(expected = "the delay is paid twice")]
fn known_issue_a_busy_stream_pays_a_sudden_delay_on_each_hop() {
    let World { mut net, far, .. } = World::new(2);
    net.run_with_purges(secs(1), 0, ms(5));
    net.filter(|_| Fate::Delay(ms(600)));
    let purge = net.submit(0, 1);
    net.run_with_purges(ms(700), 0, ms(5));
    assert!(far.iter().all(|&head| !net.lacks(head, purge)), "the delay is paid twice");
}

#[test]
fn a_large_stream_goes_only_down_the_tree() {
    let mut world = World::tuned(Tuning::default());
    let sent = world.net.record(|net| {
        for _ in 0..500 {
            net.submit(0, 160);
            net.run(ms(2));
        }
    });
    let sent = &sent[sent.len() / 2..];
    assert!(!sent.iter().any(|it| it.from == 0 && world.far.contains(&it.to) && it.carries_frames()));
}

#[test]
fn a_city_tells_all_its_children_at_once_when_its_route_changes() {
    let World { mut net, hub, far, .. } = World::new(1);
    net.cut(0, hub);
    let changes = |net: &Net| net.status(hub).counters.route_changes;
    let before = changes(&net);
    let sent = net.record(|net| {
        net.run_until(secs(2), |net| changes(net) > before);
    });
    let asks = sent.iter().filter(|it| it.from == hub && it.kind() == kind::ASK && it.sent == net.now());
    assert_eq!(asks.filter(|ask| far.contains(&ask.to)).count(), far.len());
}

/// How many asks a head sends in two seconds.
fn asks(cities: usize) -> usize {
    let mut net = Net::starting(3, Tuning::default());
    let heads = Vec::from_iter((0..cities).map(|city| net.add_server(&format!("city-{city}"))));
    net.run(secs(8));
    let sent = net.record(|net| drop(net.run_with_purges(secs(2), 0, ms(10))));
    sent.iter().filter(|it| heads.contains(&it.from) && it.kind() == kind::ASK).count() / cities
}

#[test]
#[should_panic(expected = "gossip grows")]
fn known_issue_a_heads_gossip_grows_with_the_first_few_dozen_cities() {
    let (few, many) = (asks(15), asks(60));
    assert!(many <= few * 11 / 10, "gossip grows: {few} and {many} asks");
}

#[test]
fn a_heads_gossip_does_not_grow_with_the_number_of_cities() {
    let (few, many) = (asks(40), asks(160));
    assert!(many <= few * 11 / 10, "{few} and {many} asks");
}

#[test]
fn a_silent_parent_is_probed_at_once() {
    let World { mut net, hub, far, .. } = World::new(1);
    net.run_with_purges(secs(1), 0, ms(2));
    net.drop_if(|packet| matches!(packet.kind(), kind::ASK | kind::ANSWER));
    net.crash(hub);
    let sent = net.record(|net| drop(net.run_with_purges(ms(80), 0, ms(2))));
    assert!(far.iter().all(|&head| sent.iter().any(|it| it.from == head && it.kind() == kind::PULL)));
}

#[test]
fn a_city_that_is_cut_from_a_whole_region_does_not_try_its_cities_one_by_one() {
    let World { mut net, hub, bypass, far } = World::new(1);
    let (head, way_round) = (far[0], far[4]);
    net.set_delay(head, way_round, ms(25));
    net.run_with_purges(secs(4), 0, ms(10));
    for node in net.ids().filter(|&node| node != head && node != way_round) {
        net.cut(head, node);
    }
    let is_mended = |net: &Net| net.status(head).parents.contains(&address(way_round));
    assert!([hub, bypass].iter().any(|&parent| net.status(head).parents == [address(parent)]));
    net.run_until(ms(900), is_mended);
}

#[test]
fn a_busy_stream_is_found_again_in_a_fifth_of_a_second_after_a_cut_further_up() {
    let mut world = World::new(1);
    let World { hub, bypass, .. } = world;
    world.burst(secs(1));
    [0, bypass].into_iter().for_each(|node| world.net.cut(hub, node));
    world.net.drop_if(|packet| packet.kind() == kind::PULL);
    let took = world.burst_until(|world| world.fed_by(bypass) == 5);
    assert!(took < ms(200), "{took:?}");
}

#[test]
fn a_stream_that_pauses_changes_no_route() {
    let mut world = World::new(2);
    world.burst(secs(2));
    let changes = |net: &Net| net.ids().map(|node| net.status(node).counters.route_changes).sum::<u64>();
    let before = changes(&world.net);
    for pause in [70, 300, 2000] {
        world.net.run_with_purges(ms(pause), 0, ms(70));
        world.burst(secs(1));
    }
    assert_eq!(changes(&world.net), before);
}
