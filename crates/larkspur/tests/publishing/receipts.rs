use serde_json::json;

use crate::site::{Site, page};

#[test]
fn a_receipt_waits_for_a_cut_off_city_until_it_is_barred() {
    let site = Site::start();
    let far = &site.manifest.edges().find(|edge| edge.continent.to_string() == "oc").unwrap().city;
    site.check(&[page("/a")], &[], || {
        site.testbed
            .fault(&json!({"fault": "partition", "sides": [[far], ["rest"]], "for_ms": 600_000}).to_string())
            .unwrap();
        let (status, early) = site.post("wait=applied&timeout_s=0", &json!({"urls": ["p0.example/a"]}));
        assert_eq!((status, &early["done"]), (202, &json!(false)), "{early}");
        assert!(early["message"].as_str().unwrap().contains("is saved"));

        let elsewhere = format!(
            "{}/v1/purges/{}?wait=applied&timeout_s=60",
            site.intake(2),
            early["id"].as_str().unwrap()
        );
        let (status, late) = site.send(site.client.get(elsewhere));
        assert_eq!(
            (status, &late["done"], &late["servers"]["pending"]),
            (200, &json!(true), &json!(0)),
            "{late}"
        );
        assert!(late["servers"]["barred"].as_u64() >= Some(1) && late["lagging"] == json!([far]), "{late}");
    });
}
