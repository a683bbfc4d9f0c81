//! Publishers with so many hosts that a change must not index them all again.

use std::collections::BTreeMap;

use larkspur_publishers::{Fields, Operation};

use crate::{Network, add_token, set, set_bound};

fn names(numbers: impl Iterator<Item = usize>) -> Vec<String> {
    numbers.map(|number| format!("shop{number}.example")).collect()
}

fn list(id: &str, hosts: Vec<String>) -> Operation {
    set(id, Fields { hosts: Some(hosts), ..Fields::default() })
}

#[test]
fn a_token_a_setting_or_a_host_leaves_the_other_hosts_entries_alone() {
    let mut network = Network::with(&["a"]);
    network.run(&[list("a", names(0..20_000))]).unwrap();
    network.reload();
    for operation in [add_token("a", "second"), set_bound("a", 5), list("a", names(1..20_001))] {
        let before = [network.intake.clone(), network.edge.clone()];
        network.run(&[operation]).unwrap();
        for (new, old) in [&network.intake, &network.edge].into_iter().zip(&before) {
            assert!(new.hosts_unshared_with(old).count() <= 2);
            assert_eq!(Some(new.by_host("shop7.example").unwrap().publisher), new.by_id("a"));
        }
    }
}

#[test]
fn a_host_of_a_long_list_cannot_be_claimed_twice() {
    let mut network = Network::with(&["a", "b"]);
    network.run(&[list("a", names(0..2000))]).unwrap();
    for operations in [
        vec![list("a", names((0..2000).chain([7])))],
        vec![list("b", names(7..8))],
        vec![add_token("a", "second"), list("b", names(7..8))],
    ] {
        assert_eq!(network.run(&operations).unwrap_err(), "the host shop7.example already belongs to a");
    }
}

/// The lists grow and shrink across the length from which they count as long.
#[test]
fn each_host_has_the_owner_and_generation_that_random_edits_give_it() {
    let (mut network, mut random) = (Network::with(&["a", "b"]), fastrand::Rng::with_seed(1));
    let (mut lists, mut origins) = ([names(0..1030), names(2000..3020), names(4000..4200)], [0, 0]);
    let mut expected = BTreeMap::<String, ((usize, u32), u64)>::new();
    for step in 0..300 {
        for _ in 0..random.usize(..12) {
            let (from, to) = (random.usize(..3), random.usize(..3));
            if from != to || step % 10 == 0 {
                let host = lists[from].remove(random.usize(..lists[from].len()));
                lists[to].insert(random.usize(..=lists[to].len()), host);
            }
        }
        origins[step % 2] += u32::from(step % 25 == 0);
        let record = |owner: usize| {
            let origin = format!("http://origin{owner}-{}.example", origins[owner]).parse().ok();
            set(["a", "b"][owner], Fields { hosts: Some(lists[owner].clone()), origin, ..Fields::default() })
        };
        let before = network.edge.clone();
        network.run(&[record(0), record(1), add_token("a", &format!("token {step}"))]).unwrap();
        if step % 40 == 0 {
            network.reload();
        }
        assert!(!network.edge.rewinds(&before));
        for host in &lists[2] {
            expected.remove(host);
            assert!(network.intake.by_host(host).is_none() && network.edge.by_host(host).is_none());
        }
        for (owner, host) in (0..2).flat_map(|owner| lists[owner].iter().map(move |host| (owner, host))) {
            let new = ((owner, origins[owner]), network.intake.version());
            let known = expected.entry(host.clone()).or_insert(new);
            if known.0 != new.0 {
                *known = new;
                assert_eq!(network.intake.rerouted_at(["a", "b"][owner]), new.1);
            }
            for table in [&network.intake, &network.edge] {
                let site = table.by_host(host).unwrap();
                assert!(std::sync::Arc::ptr_eq(site.publisher, table.by_id(["a", "b"][owner]).unwrap()));
                assert_eq!(site.generation, known.1, "{host} at step {step}");
            }
        }
    }
}
