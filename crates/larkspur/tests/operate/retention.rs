//! What an operator is told of how far the log and the history reach.

use std::fs;

use serde_json::json;

use crate::common::{client, eventually};
use crate::site::Site;

#[test]
fn status_and_metrics_say_when_a_cap_cuts_the_log_or_the_history_short() {
    let site = Site::init();
    let token = site.add_publisher();
    assert!(!fs::read_to_string(site.path().join("intake-tokyo.toml")).unwrap().contains("max_disk_mib"));
    site.edit("intake-london.toml", "[intake]\n", "[intake]\nmax_disk_mib = 1\nhistory.max_disk_mib = 1\n");
    let _daemons = site.start_all();
    let shown =
        |machine| String::from_utf8(site.run(&format!("status {}", site.admin(machine))).stdout).unwrap();
    let has_metric = |machine, line: &str| {
        let metrics = client().get(format!("http://{}/metrics", site.admin(machine))).send().unwrap();
        metrics.text().unwrap().contains(&format!("\nlarkspur_intake_{line}\n"))
    };
    assert!(!shown(0).contains("retention_short"));

    let mut random = fastrand::Rng::with_seed(1);
    for name in ["log", "history"] {
        eventually("the cap is reached", || {
            for _ in 0..4 {
                let tags = Vec::from_iter((0..10_000).map(|_| format!("{:x}", random.u64(..))));
                let request = client().post(format!("http://{}:7402/v1/purges", site.ip(0)));
                request.bearer_auth(&token).json(&json!({"tags": tags})).send().unwrap();
            }
            has_metric(0, &format!("{name}_short 1"))
        });
        assert!(shown(0).contains(&format!("retention_short: the {name} reaches back only")), "{}", shown(0));
        assert!(has_metric(0, &format!("{name}_cap_bytes 1048576")));
    }

    // The others have the same purges, and caps that their disk has set.
    assert!(has_metric(1, "log_short 0") && shown(1).contains("\nthe log reaches back"));
    let log = &site.status(1)["details"]["log"];
    assert!(log["cap_bytes"].as_u64() >= Some(128 << 20) && log["segments_dropped_early"] == 0, "{log}");
}
