//! The way that an ask for the packet key takes. Each node's protocol reports only what the test sets.

use std::path::Path;
use std::time::Duration;

use larkspur_protocol::NodeStatus;
use larkspur_publishers::{Operation, Publishers};
use larkspur_runtime::CoreReport;
use larkspur_service::{IntakeEntry, NodeConfig, RoleSettings, Secrets};
use serde::{Deserialize, Serialize};

use crate::fixture::{Files, PATIENCE, Running, free_address};

#[derive(Debug, Default, Serialize, Deserialize)]
struct IntakeSettings {}

impl RoleSettings for IntakeSettings {
    const SECTION: &'static str = "intake";

    fn resolve(&mut self, _: &Path) -> anyhow::Result<()> {
        Ok(())
    }
}

fn intake_config(files: &Files) -> NodeConfig<IntakeSettings> {
    let address = free_address();
    NodeConfig {
        admin: free_address(),
        secrets: files.0.path().join("intake.secrets.toml"),
        ..NodeConfig::new(address, "oslo", vec![IntakeEntry::new("oslo", address)], IntakeSettings {})
    }
}

/// Its table has a revoked edge, so its packet key is not the one in the edges' file.
async fn intake(files: &Files) -> Running {
    let (secrets, config) = (Secrets::generate(), intake_config(files));
    secrets.enrol("lima-1").unwrap().write(&files.config().secrets).unwrap();
    secrets.write(&config.secrets).unwrap();
    let intake = Running::start_confirmed(&config);
    let mut keys = intake.node.keys.clone();
    let first_key = keys.borrow().packet_keys[0];
    let table = Publishers::default();
    let change = table.plan(1, &[Operation::RevokeEdges { names: vec!["rome-1".into()] }]).unwrap();
    intake.node.publishers.replace(table.after(1, &change).unwrap());
    keys.wait_for(|keys| !keys.packet_keys.contains(&first_key)).await.unwrap();
    intake
}

async fn set(node: &Running, change: impl FnOnce(&mut NodeStatus) + Send + 'static) {
    let set = node.protocol.call_driver(|driver| {
        if let CoreReport::Edge(status) = &mut driver.machine.report {
            change(status);
        }
    });
    set.await.unwrap();
}

/// The only intake that it reaches, which is itself, has an earlier key and answers at once.
#[tokio::test]
async fn an_intake_that_has_missed_a_revocation_gets_the_key_through_an_edge() {
    let files = Files::new();
    let (current, edge) = (intake(&files).await, Running::start(&files.config()));
    let (upstream, first) = (current.address, Publishers::clone(&current.node.publishers.current()));
    set(&edge, move |status| (status.acquaintances, status.upstreams) = (vec![upstream], vec![upstream]))
        .await;
    let mut keys = current.node.keys.clone();
    let first_key = keys.borrow().packet_keys[0];
    let change = first.plan(2, &[Operation::RevokeEdges { names: vec!["rome-2".into()] }]).unwrap();
    current.node.publishers.replace(first.after(2, &change).unwrap());
    let keys_id =
        keys.wait_for(|keys| !keys.packet_keys.contains(&first_key)).await.unwrap().packet_keys_id();
    edge.status_when(|status| status.packet_keys == keys_id).await;

    let late = Running::start(&NodeConfig { seeds: vec![edge.address], ..intake_config(&files) });
    late.node.publishers.replace(first);
    late.status_when(|status| status.packet_keys == keys_id).await;
}

#[tokio::test]
async fn an_edge_gets_the_key_through_several_nodes_none_of_which_lists_a_running_intake() {
    let files = Files::new();
    let mut chain = vec![intake(&files).await];
    let keys_id = chain[0].node.keys.borrow().packet_keys_id();
    for _ in 0..4 {
        let (edge, upstream) = (Running::start(&files.config()), chain[chain.len() - 1].address);
        set(&edge, move |status| (status.acquaintances, status.upstreams) = (vec![upstream], vec![upstream]))
            .await;
        chain.push(edge);
    }
    chain[4].status_when(|status| status.packet_keys == keys_id).await;
}

/// The second intake is unconfirmed, and its table ends before the revocation.
#[tokio::test]
async fn an_intake_that_has_missed_a_revocation_does_not_tell_the_edge_that_it_is_free() {
    let files = Files::new();
    let current = intake(&files).await;
    let secrets = Secrets::load(&intake_config(&files).secrets).unwrap();
    secrets.enrol("rome-1").unwrap().write(&files.config().secrets).unwrap();
    let (late, table) = (Running::start(&intake_config(&files)), Publishers::default());
    let change = table.plan(1, &[Operation::RevokeEdges { names: vec!["rome-2".into()] }]).unwrap();
    let mut keys = late.node.keys.clone();
    let first_key = keys.borrow().packet_keys[0];
    late.node.publishers.replace(table.after(1, &change).unwrap());
    keys.wait_for(|keys| !keys.packet_keys.contains(&first_key)).await.unwrap();

    let intakes = vec![IntakeEntry::new("oslo", current.address), IntakeEntry::new("lima", late.address)];
    let edge = Running::start(&NodeConfig { intakes, ..files.config() });
    let mut keys = edge.node.keys.clone();
    keys.wait_for(|keys| keys.is_revoked).await.unwrap();
    let freed = tokio::time::timeout(Duration::from_secs(5), keys.wait_for(|keys| !keys.is_revoked)).await;
    assert!(freed.is_err(), "the edge has forgotten that it is revoked");
}

/// Its file has the first packet key, and nothing but an intake can tell it of a later one.
#[tokio::test]
async fn an_edge_that_missed_a_revocation_hears_the_revoked_one_until_it_has_reached_an_intake() {
    let files = Files::new();
    let intake = intake(&files).await;
    let (revoked, mut new) = (Running::start_confirmed(&files.config()), Running::start(&files.config()));
    revoked.say(&new, b"a false purge");
    new.hear().await;

    let (upstream, keys_id) = (intake.address, intake.node.keys.borrow().packet_keys_id());
    set(&new, move |status| (status.acquaintances, status.upstreams) = (vec![upstream], vec![upstream]))
        .await;
    new.status_when(|status| status.packet_keys == keys_id).await;
    revoked.say(&new, b"another");
    assert!(tokio::time::timeout(Duration::from_secs(2), new.hear()).await.is_err(), "it still hears it");
}

/// With one answer in each turn, the edges' repeated asks would queue for longer than the test waits.
#[tokio::test]
async fn a_starved_intake_gives_many_edges_the_key_in_a_few_turns() {
    let files = Files::new();
    let intake = intake(&files).await;
    let (intakes, keys_id) =
        (vec![IntakeEntry::new("oslo", intake.address)], intake.node.keys.borrow().packet_keys_id());
    intake.protocol.call(|relay, _| relay.turn = Duration::from_millis(500)).await.unwrap();
    let edges = Vec::from_iter(
        (0..40).map(|_| Running::start(&NodeConfig { intakes: intakes.clone(), ..files.config() })),
    );
    let all_have_it = async {
        for edge in &edges {
            edge.node.keys.clone().wait_for(|keys| keys.packet_keys_id() == keys_id).await.unwrap();
        }
    };
    tokio::time::timeout(PATIENCE, all_have_it).await.expect("some edge lacks the key");
}
