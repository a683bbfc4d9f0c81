//! A server packs most publishers, and an intake none. The two must agree in all that a server asks.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use larkspur_publishers::{Fields, HostRoute, Operation, Publisher, Publishers};

use crate::{Network, publisher, remove, set, set_bound, set_hosts};

thread_local! {
    /// The bytes that this thread holds, and the most that it has held.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn count(bytes: isize) {
    let (now, most) = HELD.get();
    HELD.set((now + bytes, most.max(now + bytes)));
}

// SAFETY: it passes each call on.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's terms are the system's.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn typical(number: usize) -> Publisher {
    let id = format!("publisher-{number:06}");
    let hosts = vec![format!("{id}.example"), format!("www.{id}.example")];
    Publisher::new(&id, hosts, format!("https://origin.{id}.example").parse().unwrap())
}

#[test]
fn a_server_holds_a_publisher_in_under_100_bytes_however_it_came_and_whatever_is_read() {
    const COUNT: usize = 100_000;
    const SHARD_BYTES: isize = 2 << 20;
    let (none, intake) = (Publishers::default(), Publishers::new((0..COUNT).map(typical)).unwrap());
    let (snapshot, change) = (intake.snapshot().public, none.plan_replacement(1, &intake).unwrap().encode());
    for is_snapshot in [true, false] {
        HELD.set((0, 0));
        let mut edge = Publishers::default();
        match is_snapshot {
            true => edge = Publishers::from_snapshot(1, &snapshot, &[]).unwrap(),
            false => edge.apply(1, &change.public, &[]).unwrap(),
        }
        assert!(!edge.rewinds(&none) && edge.bounds_since(&none).is_empty());
        assert_eq!(edge.hosts_unshared_with(&none).count(), 2 * COUNT);
        assert_eq!(none.unlisted_since(&edge, 0).count(), 2 * COUNT);
        assert_eq!(edge.snapshot().public, snapshot);
        for Publisher { id, hosts, origin, .. } in (0..COUNT).map(typical) {
            let route = edge.route(&hosts[1]).unwrap();
            assert_eq!((route.id, route.origin()), (&*id, origin.to_string()));
        }
        let each = <[isize; 2]>::from(HELD.get()).map(|bytes| (bytes - SHARD_BYTES) / COUNT as isize);
        assert!(each[0] < 100 && each[1] < 250, "{each:?} bytes for each publisher, now and at most");
    }
}

#[test]
fn a_server_refuses_a_change_that_gives_a_host_two_owners() {
    let claim = |id: &str, host: &str, bound| {
        let new = Publisher { hosts: vec![host.into()], staleness_bound_s: bound, ..publisher(id) };
        Publishers::default().plan(1, &[Operation::Add(new)]).unwrap().encode().public
    };
    for (first, second) in [(None, None), (None, Some(5)), (Some(5), None), (Some(5), Some(5))] {
        for others in 0..3 {
            let mut edge = Publishers::default();
            for id in ["x", "y"].into_iter().take(others) {
                edge.apply(edge.version() + 1, &claim(id, &format!("{id}.example"), Some(5)), &[]).unwrap();
            }
            edge.apply(5, &claim("a", "one.example", first), &[]).unwrap();
            let error = edge.apply(6, &claim("b", "one.example", second), &[]).unwrap_err().to_string();
            assert!(error.contains("one.example already belongs to"), "{error}");
            assert_eq!(edge.route("one.example").unwrap().id, "a");
        }
    }
}

type RouteFacts = (String, String, u64);

fn facts(route: HostRoute) -> RouteFacts {
    (route.id.into(), route.origin(), route.generation)
}

fn random_operation(random: &mut fastrand::Rng, names: &[String]) -> Operation {
    let id = random.choice(["a", "b", "c", "d", "shop"]).unwrap();
    let origins =
        ["http://o.shop.example:81", "https://[::1]", "https://xn--bcher-kva.example", "http://example"];
    let mut hosts =
        Vec::from_iter((0..random.usize(1..4)).map(|_| names[random.usize(..names.len())].clone()));
    hosts.extend((0..random.choice([0, 0, 0, 29, 40]).unwrap()).map(|number| format!("n{number}.{id}.test")));
    match random.usize(..12) {
        0..3 => Operation::Add(Publisher { hosts, tokens: Vec::new(), ..publisher(id) }),
        3..5 => remove(id),
        5..9 => set_hosts(id, &Vec::from_iter(hosts.iter().map(String::as_str))),
        9 => set_bound(id, random.u32(9..=10)),
        _ => set(id, Fields { origin: random.choice(origins).unwrap().parse().ok(), ..Fields::default() }),
    }
}

/// The follower skips versions, as an agent's gate does, and learns only from the differences.
#[test]
fn a_server_routes_as_an_intake_does_and_its_differences_lead_a_follower_there() {
    let ends = ["shop.example", "eu.shop.example", "news.test"];
    let names =
        Vec::from_iter(["", "*.", "www.", "x."].iter().flat_map(|it| ends.map(|end| [it, end].concat())));
    let (mut network, mut random) = (Network::with(&["a"]), fastrand::Rng::with_seed(1));
    let (mut followed, mut routes, mut bounded) = (Publishers::default(), BTreeMap::new(), BTreeSet::new());
    for _ in 0..4000 {
        let operations =
            Vec::from_iter((0..random.usize(1..4)).map(|_| random_operation(&mut random, &names)));
        if network.run(&operations).is_err() {
            continue;
        }
        let Network { intake, edge } = &mut network;
        let snapshot = intake.snapshot().public;
        assert_eq!(edge.snapshot().public, snapshot);
        if random.usize(..10) == 0 {
            *edge = Publishers::from_snapshot(intake.version(), &snapshot, &[]).unwrap();
        }
        assert_eq!((edge.len(), edge.host_count()), (intake.len(), intake.host_count()));
        for name in &names {
            assert_eq!(
                edge.route(name).map(facts),
                intake.by_host(name).map(|it| facts(it.into())),
                "{name}"
            );
        }
        if random.bool() {
            continue;
        }
        assert!(!edge.rewinds(&followed));
        edge.unlisted_since(&followed, followed.version()).for_each(|name| _ = routes.remove(&*name));
        routes.extend(edge.hosts_unshared_with(&followed).map(|(name, it)| (name.into_owned(), facts(it))));
        for (id, entry) in edge.bounds_since(&followed) {
            match entry.and_then(|it| it.publisher.staleness_bound_s) {
                Some(_) => bounded.insert(id.to_owned()),
                None => bounded.remove(id),
            };
        }
        let listed = |name: &String| (name.clone(), facts(intake.listed(name).unwrap().into()));
        assert_eq!(routes, intake.iter().flat_map(|it| &it.hosts).map(listed).collect());
        assert_eq!(
            bounded,
            intake.iter().filter(|it| it.staleness_bound_s.is_some()).map(|it| it.id.clone()).collect()
        );
        followed = edge.clone();
    }
    assert!(network.intake.version() > 500, "only {} changes were made", network.intake.version());
}
