//! The commands work from elsewhere with an operator's token, and the record of changes is the same at every intake.

use std::fs;

use serde_json::{Value, json};

use crate::common::client;
use crate::machines::Machines;
use crate::site::NODES;

fn remotely(machines: &Machines, machine: usize, token: &str, command: &str) -> Value {
    let line = format!("{command} --json --file none {}", machines.site.remotely(machine, token));
    serde_json::from_str(&machines.site.ok(&line)).unwrap()
}

fn token(made: Value) -> String {
    assert_eq!(made["in_force"], true);
    made["token"].as_str().unwrap().into()
}

#[test]
fn a_lost_token_is_replaced_beside_an_intake_and_the_record_outlives_that_intakes_disk() {
    let mut machines = Machines::start();
    fs::remove_file(machines.site.path().join("secrets.toml")).unwrap();
    let lost = machines.run(0, "operator add --role administrator --label first");
    let manager = token(remotely(&machines, 0, &lost, "operator add --role manager --label portal"));
    let narrow = token(remotely(&machines, 1, &manager, "token add a --kinds urls --prefix a.example/blog"));
    let child = token(remotely(&machines, 2, &narrow, "token add a --expires-in-s 3600"));
    assert_eq!(machines.site.purge(0, &child), 403);
    assert_eq!(
        remotely(&machines, 0, &child, "token list a")["tokens"][0]["prefixes"],
        json!(["a.example/blog"])
    );
    assert_eq!(remotely(&machines, 1, &manager, "publisher list")["publishers"][0]["token_count"], 3);
    assert_eq!(remotely(&machines, 1, &manager, "intakes list")["intakes"][1]["city"], "tokyo");
    let beyond = format!("node revoke lima-1 {}", machines.site.remotely(1, &manager));
    assert!(machines.site.refused(&beyond).contains("the role administrator"));

    let new = machines.run(0, "operator add --role administrator");
    remotely(&machines, 0, &new, &format!("operator revoke {lost}"));
    assert!(
        machines.site.refused(&format!("audit {}", machines.site.remotely(2, &lost))).contains("revoked")
    );
    let record = remotely(&machines, 0, &new, "audit --limit 6");
    let authors = record["entries"].as_array().unwrap().iter().map(|entry| entry["label"].clone());
    assert_eq!(Value::from_iter(authors), json!([null, "london", null, "portal", "first", "london"]));

    machines.daemons[..3].fill_with(|| None);
    fs::remove_dir_all(machines.site.path().join(NODES[0]).join("data")).unwrap();
    machines.restart(&[0, 1, 2]);
    (0..3).for_each(|machine| assert_eq!(remotely(&machines, machine, &new, "audit --limit 6"), record));
}

#[test]
fn of_many_requests_at_once_at_every_intake_each_is_made_once_and_none_that_was_refused() {
    let machines = &Machines::start();
    let (operator, client) = (&machines.run(0, "operator add --role manager"), &client());
    // Three publishers want each host, at different intakes.
    let put = |number: usize| {
        let url = format!("http://{}:7402/v1/publishers/c{number:03}", machines.site.ip(number % 3));
        let record = json!({"hosts": [format!("h{}.example", number / 3)], "origin": machines.origin});
        let send = || client.put(&url).bearer_auth(operator).json(&record).send().unwrap().status().as_u16();
        std::iter::repeat_with(send).find(|&status| status != 503).unwrap()
    };
    let statuses: Vec<_> = std::thread::scope(|scope| {
        let senders = Vec::from_iter((0..150).map(|number| scope.spawn(move || put(number))));
        senders.into_iter().map(|sender| sender.join().unwrap()).collect()
    });
    assert!(statuses.chunks(3).all(|rivals| rivals.iter().sum::<u16>() == 200 + 2 * 409), "{statuses:?}");
    assert!((0..50).all(|host| machines.read(&format!("h{host}.example")).is_ok()));

    let record = remotely(machines, 1, operator, "audit --limit 1000");
    let entries = record["entries"].as_array().unwrap().iter().filter(|entry| entry["by"] == "operator");
    let mut added = Vec::from_iter(entries.map(|entry| entry["publisher"].as_str().unwrap()));
    added.sort_unstable();
    assert_eq!(
        added,
        Vec::from_iter((0..150).filter(|&it| statuses[it] == 200).map(|it| format!("c{it:03}")))
    );
}

#[test]
fn an_operators_token_needs_tls_from_another_machine_unless_the_config_allows_it() {
    // The intake ends with the namespace of processes.
    const SCRIPT: &str = r#"
        PATH=$PATH:/usr/sbin
        ip link set lo up && ip address add 192.0.2.1/32 dev lo || exit
        "$0" intake --config intake-london.toml &
        until "$0" publisher approve --new --no-wait; do sleep 0.1; done
        list() { "$0" publisher list --token-file token --intake "http://$1:7402"; }
        until list 127.0.0.1; do sleep 0.1; done
        for address in 127.0.0.1 192.0.2.1; do
            curl --silent --noproxy '*' --header 'X-Amz-Security-Token: a' --output "cloudfront-$address" \
                "http://$address:7402/2020-05-31/distribution/shop/invalidation"
        done
        list 192.0.2.1"#;
    for is_allowed in [false, true] {
        let site = crate::site::Site::empty();
        site.ok("init --dir . --one-disk-trial --intake london=127.0.0.1");
        site.edit("intake-london.toml", "127.0.0.1:7402", "0.0.0.0:7402");
        let setting = if is_allowed { "plain_operators = true" } else { "" };
        site.edit("intake-london.toml", "plain_operators = false", setting);
        site.remotely(0, &site.ok("operator add --role read-only"));
        let mut command = std::process::Command::new("timeout");
        command.args([
            "-sKILL",
            "90",
            "unshare",
            "-rnp",
            "--kill-child",
            "sh",
            "-c",
            SCRIPT,
            crate::common::LARKSPUR,
        ]);
        let said = command.current_dir(site.path()).output().unwrap();
        let is_refused = String::from_utf8_lossy(&said.stderr).contains("needs HTTPS");
        assert_eq!((said.status.success(), is_refused), (is_allowed, !is_allowed), "{said:?}");
        // No config lets a token of CloudFront's clients come so.
        for (address, is_refused) in [("127.0.0.1", false), ("192.0.2.1", true)] {
            let reply = std::fs::read_to_string(site.path().join(format!("cloudfront-{address}"))).unwrap();
            assert_eq!(reply.contains("needs HTTPS"), is_refused, "{reply}");
        }
    }
}
