//! A node says what happened to it, and why.

use larkspur_protocol::{Event, EventCursor, HeadCause, IntakeState, RouteCause};

use crate::network::{Net, NodeId, address, kind, ms, secs};

/// What `node` emits while the script runs.
fn events(net: &mut Net, node: NodeId, script: impl FnOnce(&mut Net)) -> Vec<Event> {
    let mut cursor = EventCursor::default();
    let mut read = |net: &Net| {
        let machine = &net[node];
        let events =
            machine.server().map(|server| server.events()).or(machine.intake().map(|intake| intake.events()));
        events.unwrap().read(&mut cursor).1.map(|(_, event)| event).collect()
    };
    read(net);
    script(net);
    read(net)
}

#[track_caller]
fn assert_in_order(events: &[Event], expected: &[Event]) {
    let mut rest = events.iter();
    assert!(expected.iter().all(|expected| rest.any(|event| event == expected)), "{events:#?}");
}

fn head(node: NodeId, cause: HeadCause) -> Event {
    Event::HeadChanged { head: Some(address(node)), cause }
}

fn route(parent: NodeId, cause: RouteCause) -> Event {
    Event::RouteChanged { stream: 0, parent: Some(address(parent)), cause }
}

#[test]
fn a_network_that_only_carries_purges_has_nothing_to_say() {
    let mut net = Net::new(3);
    net.add_city::<2>("north");
    net.run(secs(3));
    for node in net.ids() {
        assert_eq!(events(&mut net, node, |net| drop(net.run_with_purges(secs(1), 0, ms(10)))), []);
    }
}

#[test]
fn a_server_says_whom_it_joined_and_that_it_took_over_from_a_silent_head() {
    let mut net = Net::new(1);
    let [first] = net.add_city("north");
    let second = net.add_server("north");
    let told = events(&mut net, second, |net| {
        net.run(secs(2));
        net.crash(first);
        net.run(secs(2));
    });
    let joined = [
        Event::NetworkEntered { network: net.status(0).network, has_drawn: false },
        head(first, HeadCause::Joined),
        Event::FeederChanged { is_feeder: true },
        route(0, RouteCause::Found),
    ];
    let took_over = [Event::LeaseGained, head(second, HeadCause::HeadSilent)];
    let told = Vec::from_iter(told.into_iter().filter(|event| !matches!(event, Event::IntakeChosen { .. })));
    assert_eq!(told, [&joined[..], &took_over].concat());
}

#[test]
fn a_head_says_why_it_stepped_down() {
    for (is_cut_from_city, cause) in [(false, HeadCause::Unfit), (true, HeadCause::Outranked)] {
        let mut net = Net::new(1);
        let [first, second] = net.add_city("north");
        let told = events(&mut net, first, |net| {
            net.cut(first, if is_cut_from_city { second } else { 0 });
            net.run(secs(5));
            net.heal();
            net.run(secs(5));
        });
        assert_in_order(&told, &[head(second, cause)]);
    }
}

#[test]
fn a_head_says_why_its_route_changed() {
    let mut net = Net::new(1);
    let ([near], [far]) = (net.add_city("near"), net.add_city("far"));
    net.run(secs(3));
    let mut change = |script: &dyn Fn(&mut Net), expected| {
        let told = events(&mut net, far, |net| {
            script(net);
            net.run(secs(3));
        });
        assert_in_order(&told, &[expected]);
    };
    change(&|net| net.set_delay(0, far, ms(30)), route(near, RouteCause::Faster));
    change(&|net| net.cut(near, far), route(0, RouteCause::ParentGone));
    change(&|net| net.heal(), route(near, RouteCause::Faster));
    change(&|net| net.cut(0, near), route(0, RouteCause::Withdrawn));
}

#[test]
fn a_server_that_was_cut_off_tells_of_its_lease_and_of_catching_up() {
    for can_read_chunks in [true, false] {
        let mut net = Net::new(1);
        let [server] = net.add_city("north");
        let told = events(&mut net, server, |net| {
            net.isolate(&[server]);
            net.run_with_purges(secs(4), 0, ms(2));
            net.run(secs(5));
            net.heal();
            net.drop_if(move |packet| !can_read_chunks && packet.kind() == kind::CHUNK_PIECE);
            if !can_read_chunks {
                net.run_while(secs(40), |net| !net.is_serving(server));
                net.heal();
            }
            net.run_until(secs(30), |net| net.is_serving(server));
            net.run(ms(100));
        });
        assert_in_order(&told, &[Event::LeaseLost, Event::CatchUpBegan, Event::LeaseGained]);
        assert!(told.iter().any(|event| matches!(event, Event::CatchUpEnded { is_complete: true, .. })));
        assert!(!told.iter().any(|event| matches!(event, Event::LastResort { .. })));
    }
}

#[test]
fn an_intake_tells_of_its_epoch_its_state_and_its_table() {
    let mut net = Net::new(3);
    let told = events(&mut net, 0, |net| {
        net.crash(0);
        net.restart(0);
        net.run(secs(3));
        net.acknowledged_change(0, b"a publisher");
        net.isolate(&[0]);
        net.run(secs(2));
    });
    let state = |state| Event::IntakeStateChanged { state };
    let opened =
        [state(IntakeState::AwaitingPeers), Event::EpochOpened { epoch: 2 }, state(IntakeState::Accepting)];
    assert_in_order(
        &told,
        &[&opened[..], &[Event::TableInstalled { version: 1 }, state(IntakeState::NoMajority)]].concat(),
    );
}

#[test]
fn a_server_names_the_intake_whose_clock_disagrees() {
    let mut net = Net::new(1);
    let [server] = net.add_city("north");
    let told = events(&mut net, server, |net| {
        net[0].jump_clock(secs(1));
        net.run(secs(1));
    });
    assert!(
        matches!(told[..], [Event::ClocksDisagree { peer, gained_ms: 900..=1000 }] if peer == address(0)),
        "{told:?}"
    );
}

#[test]
fn a_head_does_not_keep_returning_to_a_near_intake_that_loses_half_its_datagrams() {
    let mut net = Net::new(3);
    let [head] = net.add_city("north");
    [1, 2].into_iter().for_each(|intake| net.set_delay(head, intake, ms(80)));
    let mut random = fastrand::Rng::with_seed(1);
    net.drop_if(move |packet| packet.involves(0) && random.bool());
    net.run(secs(5));
    let told = events(&mut net, head, |net| net.run(secs(10)));
    assert!(!told.contains(&Event::IntakeChosen { index: 0 }), "{told:?}");
}
