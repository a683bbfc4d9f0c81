#[path = "../../../crates/service/tests/node/fixture.rs"]
#[allow(dead_code, reason = "the service's own tests use the rest")]
mod fixture;

use std::time::{Duration, SystemTime};

use larkspur_emulator::{ClockFault, Faults, LabConfig, Map};
use larkspur_runtime::boot_time;
use larkspur_world::World;

use crate::fixture::{Files, Running, free_address};

/// The built-in world, of which a test starts a few nodes.
struct Lab {
    files: Files,
    config: LabConfig,
    map: Map,
}

impl Lab {
    fn new() -> Self {
        let files = Files::new();
        let folder = files.0.path();
        let config = LabConfig {
            map: Some(folder.join("map")),
            faults: folder.join("faults"),
            seed: 1,
            ..LabConfig::default()
        };
        let world = World::open(None, Some(300)).unwrap();
        let map = Map { addresses: world.nodes().iter().map(|_| free_address()).collect(), world };
        map.write(&folder.join("map")).unwrap();
        Self { files, config, map }
    }

    fn start(&self, node: usize) -> Running {
        let mut config = self.files.config();
        (config.address, config.lab) = (self.map.addresses[node], Some(self.config.to_section().unwrap()));
        Running::start_confirmed_with(&config, larkspur_emulator::seams(&config).unwrap())
    }

    fn schedule(&self, fault: &str) {
        let links = vec![fault.parse().unwrap()];
        Faults { zero: boot_time(), links, ..Faults::default() }.write(&self.config.faults).unwrap();
    }

    fn one_way(&self, from: usize, to: usize) -> Duration {
        let world = &self.map.world;
        Duration::from_secs_f64(world.one_way_ms(world.nodes()[from].city, world.nodes()[to].city) / 1e3)
    }
}

#[tokio::test]
async fn a_datagram_takes_its_links_time_and_outlives_its_sender() {
    let lab = Lab::new();
    let nodes = lab.map.world.nodes();
    let neighbour = (1..nodes.len()).find(|&node| nodes[node].city == nodes[0].city).unwrap();
    let farthest = (1..nodes.len()).max_by_key(|&node| lab.one_way(0, node)).unwrap();
    let [sender, mut near, mut far] = [0, neighbour, farthest].map(|node| lab.start(node));

    let sent = boot_time();
    sender.protocol.send((vec![near.address, far.address], b"hello".to_vec()));
    assert!(near.hear_at().await.0 >= sent + lab.one_way(0, neighbour));
    sender.protocol.stop().await;
    assert!(far.hear_at().await.0 >= sent + lab.one_way(0, farthest));
}

#[tokio::test]
async fn a_node_is_born_into_a_partition_and_follows_the_schedule() {
    let lab = Lab::new();
    let name = &lab.map.world.nodes()[0].name;
    lab.schedule(&format!(r#"{{"fault": "partition", "sides": [["{name}"], ["rest"]], "for_ms": 1e9}}"#));
    let [sender, mut receiver] = [0, 1].map(|node| lab.start(node));
    sender.say(&receiver, b"lost");
    sender.status_when(|status| status.traffic.datagrams_sent == 1).await;

    let step = ClockFault { nodes: vec![0], at_ms: 0.0, for_ms: 1e9, ppm: 0.0, step_ms: 7.2e6 };
    Faults { zero: boot_time(), clocks: vec![step], ..Faults::default() }.write(&lab.config.faults).unwrap();
    let ahead = |node: &Running| node.node.clock.wall() > SystemTime::now() + Duration::from_secs(3600);
    // The clock and the links each read the file again within this time, but not together.
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert!(ahead(&sender));
    sender.say(&receiver, b"healed");
    assert_eq!(receiver.hear().await, b"healed");
    assert!(!ahead(&receiver));
}

#[tokio::test]
async fn a_bandwidth_cap_paces_what_enters_a_city() {
    let lab = Lab::new();
    let city = &lab.map.world.cities()[lab.map.world.nodes()[1].city].id;
    lab.schedule(&format!(r#"{{"fault": "bandwidth", "where": "{city}", "mbit_s": 1, "for_ms": 1e9}}"#));
    let [sender, mut receiver] = [0, 1].map(|node| lab.start(node));
    let sent = boot_time();
    (0..10).for_each(|_| sender.say(&receiver, &[0; 500]));
    for count in 1..=10 {
        assert!(receiver.hear_at().await.0 >= sent + lab.one_way(0, 1) + count * Duration::from_millis(4));
    }
}

/// Two nodes of a city capped at 1 Mbit/s each exchange five datagrams of 4 ms with a node elsewhere.
#[tokio::test]
async fn the_nodes_of_a_city_share_its_link_each_way() {
    for is_outward in [true, false] {
        let lab = Lab::new();
        let nodes = lab.map.world.nodes();
        let neighbour = (1..nodes.len()).find(|&node| nodes[node].city == nodes[0].city).unwrap();
        let city = &lab.map.world.cities()[nodes[0].city].id;
        lab.schedule(&format!(r#"{{"fault": "bandwidth", "where": "{city}", "mbit_s": 1, "for_ms": 1e9}}"#));
        let (mut inside, mut outside) = ([0, neighbour].map(|node| lab.start(node)), lab.start(1));
        let sent = boot_time();
        for node in &inside {
            let (from, to) = if is_outward { (node, &outside) } else { (&outside, node) };
            (0..5).for_each(|_| from.say(to, &[0; 500]));
        }
        let mut last = sent;
        for count in 0..10 {
            let receiver = if is_outward { &mut outside } else { &mut inside[count % 2] };
            last = last.max(receiver.hear_at().await.0);
        }
        assert!(last >= sent + lab.one_way(0, 1) + Duration::from_millis(40), "outward: {is_outward}");
    }
}

#[test]
fn the_sections_paths_are_relative_to_the_config_and_a_mistake_in_it_is_named() {
    let files = Files::new();
    let mut config = files.config();
    config.lab = Some(toml::toml! { faults = "faults.json" });
    assert_eq!(LabConfig::of(&config).unwrap().unwrap().faults, files.0.path().join("faults.json"));
    config.lab = Some(toml::toml! { falts = "faults.json" });
    let error = format!("{:#}", LabConfig::of(&config).unwrap_err());
    assert!(error.contains("in [lab]") && error.contains("unknown field `falts`"), "{error}");
}
