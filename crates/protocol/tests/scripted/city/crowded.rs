//! Servers that share machines, some of which run short of processor time.

use larkspur_protocol::Role;

use super::*;

/// Three machines of four servers. The head is on the first, and the other feeder on the second.
fn crowded_city() -> (Net, Vec<NodeId>) {
    let mut net = deep_network();
    let city = Vec::from_iter((0..12).map(|number| {
        let server = net.add_server("north");
        net[server].config.machine = number / 4;
        net.restart(server);
        net.run_until(secs(5), |net| net.is_serving(server));
        server
    }));
    net.run(secs(3));
    assert_eq!(feeders_by_machine(&net, &city), [1, 1, 0]);
    (net, city)
}

fn feeders_by_machine(net: &Net, city: &[NodeId]) -> Vec<usize> {
    let is_feeder = |server: &&NodeId| net.status(**server).role == Role::Feeder;
    city.chunks(4).map(|machine| machine.iter().filter(is_feeder).count()).collect()
}

fn starve(net: &mut Net, servers: &[NodeId], queue: Duration) {
    servers.iter().for_each(|&server| net[server].reads_after = queue);
}

#[test]
fn a_feeder_leaves_a_starved_machine_promptly_and_once() {
    for (starved, feeders) in [(0, [0, 1, 1]), (1, [1, 0, 1])] {
        let (mut net, city) = crowded_city();
        let before = role_changes(&net, &city);
        starve(&mut net, &city[4 * starved..][..4], ms(100));
        net.run_with_purges(secs(2), 0, ms(4));
        assert_eq!(feeders_by_machine(&net, &city), feeders);
        net.run_with_purges(secs(3), 0, ms(4));
        starve(&mut net, &city, ms(0));
        net.run(secs(10));
        assert_eq!(feeders_by_machine(&net, &city), feeders);
        assert_eq!(role_changes(&net, &city) - before, 2, "one steps down, and one takes over");
    }
}

#[test]
fn both_feeders_go_to_the_one_prompt_machine_and_stay_when_the_others_recover() {
    let (mut net, city) = crowded_city();
    net.crash(city[6]);
    net.crash(city[7]);
    let crowded = [&city[..4], &city[8..]].concat();
    starve(&mut net, &crowded, ms(45));
    net.run_with_purges(secs(6), 0, ms(4));
    starve(&mut net, &crowded, ms(0));
    for _ in 0..30 {
        assert!(city[4..6].iter().all(|&server| net.status(server).role == Role::Feeder));
        net.run(secs(1));
    }
}

#[test]
fn a_head_that_reads_late_is_not_handed_its_place_back_by_its_successors_old_asks() {
    let (mut net, city) = crowded_city();
    starve(&mut net, &city[..4], ms(250));
    net.run_until(secs(3), |net| !net.is_head(city[0]));
    net.run_while(secs(3), |net| !net.is_head(city[0]));
}

#[test]
fn no_role_moves_while_every_machine_is_behind_and_drops_most_datagrams() {
    let (mut net, city) = crowded_city();
    for step in 1..=100 {
        city.chunks(4)
            .zip([9, 2, 4])
            .for_each(|(machine, gain_ms)| starve(&mut net, machine, ms(step * gain_ms)));
        net.run_with_purges(ms(20), 0, ms(4));
    }
    // The first head fell behind before the others did, and reads late that it has been relieved.
    net.run_until(secs(1), |net| feeders_by_machine(net, &city) == [0, 1, 1]);
    let (before, mut random) = (role_changes(&net, &city), fastrand::Rng::with_seed(1));
    net.drop_if(move |packet| packet.to >= 3 && random.f32() < 0.4);
    net.run_with_purges(secs(10), 0, ms(4));
    assert_eq!(role_changes(&net, &city), before);
}

#[test]
fn a_machine_that_loses_touch_with_its_city_deposes_no_head() {
    let (mut net, city) = crowded_city();
    let (others, stalled) = city.split_at(8);
    stalled.iter().for_each(|&server| others.iter().for_each(|&other| net.cut(server, other)));
    net.run_with_purges(secs(3), 0, ms(4));
    net.heal();
    net.run_while(secs(5), |net| net.is_head(city[0]));
    assert_eq!(feeders_by_machine(&net, &city), [1, 1, 0]);
}
