use larkspur_publishers::{Fields, Operation};

use crate::{Network, remove, set, set_hosts};

fn serve_stale(id: &str, seconds: u32) -> Operation {
    set(id, Fields { serve_stale_s: Some(seconds), ..Fields::default() })
}

/// Each operation makes a version, from 2 on.
fn former_graces(id: &str, operations: impl IntoIterator<Item = Operation>) -> Vec<(u64, u32)> {
    let mut network = Network::with(&["a", "b", "c"]);
    for operation in operations {
        network.run(&[operation]).unwrap();
        network.reload();
    }
    network.intake.former_graces(id).iter().map(|it| (it.version, it.seconds)).collect()
}

#[test]
fn each_fall_is_kept_until_a_later_one_includes_it() {
    let after = |values: &[u32]| former_graces("a", values.iter().map(|&it| serve_stale("a", it)));
    assert_eq!(after(&[10, 600]), []);
    assert_eq!(after(&[600, 20, 0]), [(3, 600), (4, 20)]);
    assert_eq!(after(&[600, 20, 0, 30, 5]), [(3, 600), (6, 30)]);
}

#[test]
fn a_host_takes_its_former_owners_setting_along() {
    let moved =
        |operations: Vec<Operation>| former_graces("b", [vec![serve_stale("a", 60)], operations].concat());
    assert_eq!(moved(vec![set_hosts("a", &["x.example"]), set_hosts("b", &["a.example"])]), [(3, 60)]);
    assert_eq!(moved(vec![remove("a"), set_hosts("b", &["*.example"])]), [(3, 60)]);
    assert_eq!(moved(vec![set_hosts("a", &["*.x.example"]), set_hosts("b", &["w.x.example"])]), [(4, 60)]);
    let through_c =
        vec![remove("a"), set_hosts("c", &["a.example"]), remove("c"), set_hosts("b", &["a.example"])];
    assert_eq!(moved(through_c), [(3, 60)]);
    assert_eq!(moved(vec![remove("a"), set_hosts("b", &["y.example"])]), []);
}

#[test]
fn gaining_a_host_that_nobody_had_ends_no_grace() {
    let gain = set_hosts("a", &["new.example", "a.example"]);
    assert_eq!(former_graces("a", [serve_stale("a", 60), gain]), []);
}
