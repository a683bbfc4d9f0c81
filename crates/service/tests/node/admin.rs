use larkspur_runtime::Report;
use serde_json::json;

use crate::fixture::{Files, Running, node_status};

#[tokio::test]
async fn an_edge_is_ready_only_while_it_is_confirmed_and_not_shutting_down() {
    let node = Running::start(&Files::new().config());
    for (age_ms, code) in [(None, 503), (Some(9_990), 503), (Some(60_000), 503), (Some(200), 200)] {
        node.protocol.call(move |relay, _| relay.report = Report::Edge(node_status(age_ms))).await.unwrap();
        assert_eq!(node.get("/readyz").await.0, code, "{age_ms:?}");
        assert_eq!(node.get("/healthz").await.0, 200);
    }
    node.node.shutdown.cancel();
    assert_eq!(node.get("/readyz").await, (503, "shutting down\n".into()));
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
    let report = Report::Intake(serde_json::from_value(status).unwrap());
    node.protocol.call(move |relay, _| relay.report = report).await.unwrap();
    let metrics = node.get("/metrics").await.1;
    assert!(metrics.contains(r#"larkspur_city_servers{city="a\"} 1\nforged\\"} 3"#), "{metrics}");
    for comment in ["HELP", "TYPE"] {
        assert!(metrics.contains(&format!("\n# {comment} larkspur_datagrams_rejected_total ")), "{metrics}");
    }
    assert!(metrics.contains("\nlarkspur_datagrams_rejected_total 0") && metrics.ends_with("# EOF\n"));
}
