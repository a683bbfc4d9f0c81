use larkspur_world::{Links, Queue, World};

const MS: u64 = 1_000_000;

struct Network {
    world: World,
    links: Links,
    random: fastrand::Rng,
}

impl Network {
    /// With one fault, from the first millisecond for 1,000 s.
    fn with(fields: &str) -> Self {
        Self::of(World::built_in(), fields)
    }

    fn of(world: World, fields: &str) -> Self {
        let mut links = Links::new(&world, 7);
        links.add(&format!(r#"{{"at_ms": 1, "for_ms": 1e6, "fault": {fields}}}"#).parse().unwrap()).unwrap();
        Self { world, links, random: fastrand::Rng::with_seed(1) }
    }

    fn node(&self, name: &str) -> usize {
        self.world.select(name).unwrap()[0]
    }

    fn transit(&mut self, from: &str, to: &str, now_ms: u64) -> Option<u64> {
        self.links.transit(self.node(from), self.node(to), 100, now_ms * MS, &mut self.random)
    }

    /// Whether a datagram is lost, in each of 400,000 milliseconds.
    fn losses(&mut self, from: &str, to: &str) -> Vec<bool> {
        let (from, to) = (self.node(from), self.node(to));
        (1..=400_000)
            .map(|ms| self.links.transit(from, to, 100, ms * MS, &mut self.random).is_none())
            .collect()
    }
}

fn share(losses: &[bool]) -> f64 {
    losses.iter().filter(|&&lost| lost).count() as f64 / losses.len() as f64
}

#[test]
fn loss_strikes_either_end_and_nobody_else() {
    let mut network = Network::with(r#""loss", "where": "as", "percent": 8"#);
    for (from, to) in [("tokyo-0", "london-0"), ("london-0", "tokyo-0"), ("tokyo-0", "tokyo-1")] {
        assert!((share(&network.losses(from, to)) - 0.08).abs() < 0.003);
    }
    assert_eq!(share(&network.losses("london-0", "paris-0")), 0.0);
}

#[test]
fn a_small_mtu_drops_only_larger_packets_with_an_end_behind_it() {
    let mut network = Network::with(r#""mtu", "where": "tokyo", "bytes": 1280"#);
    let mut passes = |from, to, bytes| {
        let (from, to) = (network.node(from), network.node(to));
        network.links.transit(from, to, bytes, MS, &mut network.random).is_some()
    };
    for (from, to) in [("tokyo-0", "london-0"), ("london-0", "tokyo-0"), ("tokyo-0", "tokyo-1")] {
        assert!(passes(from, to, 1280) && !passes(from, to, 1281), "{from} to {to}");
    }
    assert!(passes("london-0", "paris-0", 1500));
}

#[test]
fn spells_have_the_stated_length_and_belong_to_a_pair() {
    let mut network = Network::with(r#""loss", "where": "all", "percent": 10, "burst_ms": 20"#);
    let losses = network.losses("tokyo-0", "london-0");
    assert!((share(&losses) - 0.1).abs() < 0.01);
    let spells = losses.windows(2).filter(|pair| pair == &[false, true]).count();
    assert!((share(&losses) * losses.len() as f64 / spells as f64 - 20.0).abs() < 1.5);
    assert_eq!(losses, network.losses("london-5", "tokyo-9"));
    assert_ne!(losses, network.losses("tokyo-0", "paris-0"));
    assert_ne!(network.losses("tokyo-0", "tokyo-1"), network.losses("tokyo-0", "tokyo-2"));
}

#[test]
fn a_partition_cuts_only_between_its_sides_and_only_while_it_lasts() {
    let mut network = Network::with(r#""partition", "sides": [["eu"], ["as", "dublin"]], "one_way": true"#);
    assert!(network.transit("london-0", "tokyo-0", 1).is_none());
    assert!(network.transit("london-0", "dublin-0", 1).is_none());
    for (from, to, ms) in [
        ("tokyo-0", "london-0", 1),
        ("london-0", "paris-0", 1),
        ("london-0", "dallas-0", 1),
        ("london-0", "tokyo-0", 0),
        ("london-0", "tokyo-0", 1_000_001),
    ] {
        assert!(network.transit(from, to, ms).is_some(), "{from} to {to} at {ms}");
    }
    let paris = network.world.find_city("paris").unwrap();
    assert!(!network.links.client_reaches(paris, network.node("tokyo-intake"), MS));
    assert!(network.links.client_reaches(paris, network.node("london-intake"), MS));
}

#[test]
fn delay_is_added_at_the_border() {
    let mut network = Network::with(r#""delay", "where": "eu", "ms": 1000, "jitter_ms": 10"#);
    assert!(network.transit("dallas-0", "london-0", 1).unwrap() > 1000 * MS);
    assert!(network.transit("paris-0", "london-0", 1).unwrap() < 10 * MS);
}

#[test]
fn a_queue_sends_at_its_rate_and_drops_when_full() {
    let network = Network::with(r#""bandwidth", "where": "tokyo", "mbit_s": 8"#);
    let mbit_s = network.links.wide_area_mbit_s(network.world.find_city("tokyo").unwrap(), MS);
    let mut queue = Queue::default();
    let sent: Vec<u64> = (0..100).filter_map(|_| queue.admit(0, 972, mbit_s)).collect();
    assert_eq!(sent, (1..=51).map(|ms| ms * MS).collect::<Vec<_>>());
}

#[test]
fn a_delay_between_two_places_leaves_every_other_path_alone() {
    let network = Network::with(r#""delay", "where": "as", "to": "eu", "ms": 40"#);
    let added_ms = |[from, to]: [&str; 2]| {
        let delay_ms =
            |at_ns| network.links.quality(network.node(from), network.node(to), 100, at_ns).delay_ms;
        (delay_ms(MS) - delay_ms(0)).round()
    };
    let paths =
        [["tokyo", "paris"], ["paris", "tokyo"], ["tokyo", "dallas"], ["cairo", "paris"], ["tokyo", "osaka"]];
    assert_eq!(paths.map(added_ms), [40.0, 40.0, 0.0, 0.0, 0.0]);
}

#[test]
fn a_bursty_site_loses_as_much_as_any_other_but_in_spells() {
    let world = World::built_in().uneven(400, None, 1).unwrap();
    let (site, burst_ms) = world.cities().iter().find_map(|it| Some((it.id.clone(), it.burst_ms?))).unwrap();
    let losses = Network::of(world, r#""loss", "where": "all", "percent": 10"#).losses("tokyo", &site);
    let spells = losses.windows(2).filter(|pair| pair == &[false, true]).count();
    assert!((share(&losses) - 0.1).abs() < 0.015);
    assert!((share(&losses) * losses.len() as f64 / spells as f64 / burst_ms - 1.0).abs() < 0.15);
}
