//! What each request waits for. Every answer is read from a table that already has the change, as for a repeat.

use larkspur_publishers::{Fields, FormerGrace, FormerTerms, Operation};

use crate::{Network, remove, revoke, set, set_bound, set_hosts};

fn reroute(id: &str) -> Operation {
    set(id, Fields { origin: "http://new.example".parse().ok(), ..Fields::default() })
}

fn serve_stale(id: &str, seconds: u32) -> Operation {
    set(id, Fields { serve_stale_s: Some(seconds), ..Fields::default() })
}

#[test]
fn whoever_gave_up_a_host_waits_for_the_wildcard_that_got_it() {
    for operation in [remove("a"), set_hosts("a", &["elsewhere.test"])] {
        let (mut network, request) = (Network::with(&["a", "b", "c"]), [operation]);
        network.run(&[set_hosts("b", &["*.example"]), reroute("b")]).unwrap();
        network.run(&request).unwrap();
        network.run(&[revoke("c")]).unwrap();
        network.reload();
        let table = &network.intake;
        assert_eq!(table.former_terms_of(&request, 2).rerouted_at, 3);
        assert_eq!(table.former_terms_of(&[set_hosts("c", &["c.example"])], 2).rerouted_at, 0);
        assert_eq!([3, 4].map(|version| table.former_terms_ended_by(version).rerouted_at), [3, 0]);
        assert_eq!(table.all_former_terms().rerouted_at, 3);
    }
}

#[test]
fn a_change_waits_for_the_grace_of_the_copies_that_it_rules_out() {
    let moved = vec![set_hosts("a", &["x.example"]), set_hosts("b", &["a.example"])];
    for request in [moved, vec![reroute("a")], vec![remove("a")], vec![serve_stale("a", 5)]] {
        let mut network = Network::with(&["a", "b", "c"]);
        network.run(&[serve_stale("a", 60)]).unwrap();
        assert_eq!(network.intake.all_former_terms(), FormerTerms::default());
        network.run(&request).unwrap();
        network.reload();
        let table = &network.intake;
        for terms in
            [table.former_terms_of(&request, 0), table.former_terms_ended_by(3), table.all_former_terms()]
        {
            assert_eq!(terms.graces, [FormerGrace { version: 3, seconds: 60 }], "{request:?}");
        }
        let others = [revoke("a"), set_bound("b", 5), set_hosts("c", &["c.example"])];
        assert_eq!(table.former_terms_of(&others, 0), FormerTerms::default());
    }
}
