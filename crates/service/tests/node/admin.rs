use larkspur_runtime::CoreReport;
use larkspur_service::servers::ServerPage;
use serde_json::json;

use crate::fixture::{Files, Running, node_status};

#[tokio::test]
async fn pages_give_each_of_twenty_thousand_servers_once() {
    let node = Running::start(&Files::new().config());
    let server = |number: u32| {
        let state = if number.is_multiple_of(7) { "down" } else { "serving" };
        let fields = json!({
            "name": format!("s{number:05}"), "city": format!("c{:03}", number % 200), "state": state,
            "address": "192.0.2.1:7410", "draining": false, "version": "0.5.0", "silent_ms": 0,
        });
        serde_json::from_value(fields).unwrap()
    };
    let servers = Vec::from_iter((0..200).map(|city| (city..20_000).step_by(200).map(server).collect()));
    node.protocol.call(move |relay, _| relay.servers = servers).await.unwrap();
    for (filter, step) in [("version=0.5.0", 1), ("state=down", 7), ("city=C000", 200)] {
        let (mut names, mut next) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = next {
            let text = node.get(&format!("/servers?limit=2500&{filter}&cursor={cursor}")).await.1;
            let page: ServerPage = serde_json::from_str(&text).unwrap();
            assert!(page.servers.len() <= 2500 && page.total == 20_000_usize.div_ceil(step));
            names.extend(page.servers.into_iter().map(|server| server.name));
            next = page.next;
        }
        assert!(
            names.into_iter().eq((0..20_000).step_by(step).map(|number| format!("s{number:05}"))),
            "{filter}"
        );
    }
}

#[tokio::test]
async fn an_edge_is_ready_only_while_it_is_confirmed_and_not_shutting_down() {
    let node = Running::start(&Files::new().config());
    for (age_ms, code) in [(None, 503), (Some(9_990), 503), (Some(60_000), 503), (Some(200), 200)] {
        node.protocol
            .call(move |relay, _| relay.report = CoreReport::Edge(node_status(age_ms)))
            .await
            .unwrap();
        assert_eq!(node.get("/readyz").await.0, code, "{age_ms:?}");
        assert_eq!(node.get("/healthz").await.0, 200);
    }
    node.node.shutdown.cancel();
    assert_eq!(node.get("/readyz").await, (503, "shutting down\n".into()));
}

#[tokio::test]
async fn a_new_edge_is_not_ready_before_its_origin_lease_unless_none_comes() {
    let began = std::time::Instant::now();
    let node = Running::start(&Files::new().config());
    let status = larkspur_protocol::NodeStatus { awaits_origin_lease: true, ..node_status(Some(200)) };
    node.protocol.call(move |relay, _| relay.report = CoreReport::Edge(status)).await.unwrap();
    while node.get("/readyz").await.0 != 200 {
        assert!(began.elapsed() < 6 * larkspur_service::ORIGIN_LEASE_PATIENCE, "it stays out of service");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    assert!(began.elapsed() >= larkspur_service::ORIGIN_LEASE_PATIENCE, "it was ready at once");
}

#[tokio::test]
async fn a_citys_name_stays_one_label_value() {
    let node = Running::start(&Files::new().config());
    let city = json!({
        "name": "a\"} 1\nforged\\", "servers": 3, "confirmed": 3, "barred": 0, "lag_ms": 0, "loss_percent": 0,
        "repaired_frames_per_s": 0, "silent_ms": 0,
    });
    let status = json!({
        "node": node_status(None), "state": "accepting", "epoch": 1, "unsaved_purges": 0, "intakes": [],
        "cities": [city],
    });
    let report = CoreReport::Intake(serde_json::from_value(status).unwrap());
    node.protocol.call(move |relay, _| relay.report = report).await.unwrap();
    let metrics = node.get("/metrics").await.1;
    assert!(metrics.contains(r#"larkspur_city_servers{city="a\"} 1\nforged\\"} 3"#), "{metrics}");
    for comment in ["HELP", "TYPE"] {
        assert!(metrics.contains(&format!("\n# {comment} larkspur_datagrams_rejected_total ")), "{metrics}");
    }
    assert!(metrics.contains("\nlarkspur_datagrams_rejected_total 0") && metrics.ends_with("# EOF\n"));
}
