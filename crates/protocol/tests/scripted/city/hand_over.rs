use super::*;
use crate::network::kind;

/// Stops `leaver` under load. No purge at `watched` and no receipt may be later than without that.
fn assert_unnoticed(net: &mut Net, leaver: NodeId, watched: &[NodeId]) {
    let (mut receipts, mut slowest_receipt, mut left_after_ms) = (Vec::new(), Duration::ZERO, None);
    let usual = slowest(net, ms(500), watched, |_, _| {});
    let took = slowest(net, secs(3), watched, |net, elapsed_ms| {
        if elapsed_ms == 0 {
            net.hand_over(leaver);
        } else if net.has_handed_over(leaver) {
            net.leave(leaver);
            left_after_ms = Some(elapsed_ms);
        }
        if elapsed_ms % 50 == 0 {
            receipts.push((net.submit(0, 1), net.now()));
        }
        receipts.retain(|&(purge, _)| !net.is_done(purge));
        slowest_receipt =
            receipts.first().map_or(slowest_receipt, |it| slowest_receipt.max(net.now() - it.1));
    });
    assert!(left_after_ms.is_some_and(|elapsed_ms| elapsed_ms < 1500), "{leaver} {left_after_ms:?}");
    assert!(took < usual + ms(10), "{took:?} against {usual:?}");
    assert!(slowest_receipt < 2 * usual + ms(550), "{slowest_receipt:?}");
}

#[test]
fn every_server_of_a_city_can_be_restarted_in_turn_unnoticed() {
    let (mut net, city) = deep_city::<6>();
    for leaver in city {
        assert_unnoticed(&mut net, leaver, &without(&city, &[leaver]));
        net.restart(leaver);
        net.settle();
    }
}

#[test]
fn a_head_that_hands_over_to_another_leaver_delays_no_receipt() {
    let (mut net, [head, root, ..]) = deep_city::<5>();
    // Far enough that both hand-overs come before the first release.
    (3..8).for_each(|server| (0..3).for_each(|intake| net.set_delay(server, intake, ms(60))));
    net.run(secs(3));
    net.hand_over(head);
    net.run_with_purges(ms(130), 0, ms(10));
    assert!(net.is_head(root));
    net.hand_over(root);
    for _ in 0..150 {
        net.run_with_purges(ms(10), 0, ms(10));
        [head, root]
            .into_iter()
            .for_each(|leaver| _ = net.has_handed_over(leaver).then(|| net.leave(leaver)));
    }
    assert!(!net[head].is_running() && !net[root].is_running());
    let purge = net.acknowledged_purge(0);
    net.run_until(ms(600), |net| net.is_done(purge));
}

#[test]
fn a_far_transit_citys_head_stops_unnoticed_by_the_cities_behind_it() {
    let (mut net, _, [head, root, member], [east, west]) = transit_city(1, [ms(110), ms(160)]);
    net.set_delay(root, east, ms(3));
    net.run(secs(5));
    assert!(net.status(east).parents.contains(&address(head)), "the script has missed its aim");
    assert_unnoticed(&mut net, head, &[root, member, east, west]);
}

#[test]
fn a_former_head_is_fed_until_its_successor_is() {
    // Its report to its grantor, which would end the subscription, may come before the successor's first ask.
    for (tick_ms, report_ms) in [0, 10].into_iter().flat_map(|tick| [0, 20, 40, 60, 80].map(|it| (tick, it)))
    {
        let mut net = Net::starting(1, Tuning { parents: 1, ..Tuning::default() });
        let city @ [head, root] = net.add_city("north");
        city.iter().for_each(|&server| net.set_delay(server, 0, ms(60)));
        net[root].jump_clock(ms(tick_ms));
        net.run(ms(3000 + report_ms));
        assert_unnoticed(&mut net, head, &[root]);
    }
}

#[test]
fn a_lone_head_sends_its_leaseholders_elsewhere_before_it_stops() {
    let mut net = Net::new(3);
    let [[first], [second], [behind]] = ["first", "second", "behind"].map(|city| net.add_city(city));
    (0..3).for_each(|intake| net.cut(behind, intake));
    net.set_delay(behind, second, ms(6));
    net.run(secs(12));
    assert_unnoticed(&mut net, first, &[behind]);
}

#[test]
fn a_lone_head_sends_the_cities_behind_it_elsewhere_before_it_stops() {
    let mut net = Net::starting(3, Tuning { parents: 1, ..Tuning::default() });
    let [[first], [second], [behind]] = ["first", "second", "behind"].map(|city| net.add_city(city));
    (0..3).for_each(|intake| net.set_delay(behind, intake, ms(60)));
    net.set_delay(behind, second, ms(4));
    net.run(secs(12));
    assert_eq!(net.status(behind).parents.iter().filter(|&&parent| parent == address(first)).count(), 1);
    assert_unnoticed(&mut net, first, &[behind]);
}

#[test]
fn a_city_that_stops_as_a_whole_is_soon_gone_and_delays_no_receipt() {
    let (mut net, city) = deep_city::<8>();
    city.iter().for_each(|&server| net.hand_over(server));
    for _ in 0..1000 {
        city.iter().for_each(|&server| _ = net.has_handed_over(server).then(|| net.leave(server)));
        net.advance();
    }
    assert!(city.iter().all(|&server| !net[server].is_running()));
    let purge = net.acknowledged_purge(0);
    net.run_until(ms(600), |net| net.is_done(purge));
}

#[test]
fn a_member_that_misses_the_hand_over_is_still_waited_for() {
    let (mut net, [head, _, member]) = deep_city();
    net.isolate(&[member]);
    net.hand_over(head);
    net.run_until(secs(3), |net| net.has_handed_over(head));
    net.leave(head);
    let purge = net.acknowledged_purge(0);
    assert!(net.is_serving(member));
    net.run_until(secs(11), |net| net.is_done(purge));
    assert!(!net.is_serving(member));
}

#[test]
fn an_ask_that_a_goodbye_overtakes_delays_no_receipt() {
    let (mut net, city) = deep_city::<2>();
    for leaver in city.into_iter().rev() {
        net.hold_if(move |packet| packet.from == leaver && packet.kind() == kind::ASK);
        net.run(ms(110));
        net.leave(leaver);
        net.run(ms(50));
        net.release();
        let purge = net.acknowledged_purge(0);
        net.run_until(ms(600), |net| net.is_done(purge));
    }
}

/// At 10% loss, one in 250 restarts of 4,000 servers has a stop that is as unlucky.
#[test]
fn a_goodbye_that_is_lost_six_times_delays_no_receipt() {
    let (mut net, [head, _, member]) = deep_city();
    let mut copies = 0;
    net.drop_if(move |packet| {
        let is_goodbye = packet.to == head && packet.kind() == kind::LEAVE;
        copies += usize::from(is_goodbye);
        is_goodbye && copies <= 6
    });
    net.leave(member);
    let purge = net.acknowledged_purge(0);
    net.run_until(ms(600), |net| net.is_done(purge));
}
