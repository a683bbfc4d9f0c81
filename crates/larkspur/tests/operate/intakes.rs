//! What a change to the intakes must not lose.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use crate::common::{client, eventually};
use crate::site::Site;

#[test]
fn an_intake_that_leaves_hands_over_history_of_which_it_has_the_only_copy() {
    let site = Site::init();
    // Tokyo is next in the list, and can keep no copy.
    fs::create_dir_all(site.path().join("data/intake-tokyo/history/history.sqlite")).unwrap();
    let mut daemons = site.start_all();
    let token = site.add_publisher();
    assert_eq!(site.purge(0, &token), 200);
    site.ok("intakes remove london");
    eventually("London has stopped", || daemons[0].0.try_wait().unwrap().is_some_and(|it| it.success()));
    let listing = String::from_utf8(site.run("history --tag front").stdout).unwrap();
    assert!(listing.contains("tag front"), "{listing}");
}

#[test]
fn an_intake_that_began_alone_starts_no_second_network_on_an_empty_disk() {
    let site = Site::empty();
    site.ok(&format!("init --dir . --one-disk-trial --intake london={}", site.ip(0)));
    let config = fs::read_to_string(site.path().join("intake-london.toml")).unwrap();
    let london = site.start("intake-london");
    site.await_status(0, |status| status["ready"] == true);
    let token = site.add_publisher();
    site.ok("publisher pull");

    let add = format!("intakes add oslo={}:7400", site.ip(1));
    assert!(site.refused(&format!("{add} --no-wait")).contains("put `index = 0` at the top"));
    fs::write(site.path().join("intake-london.toml"), format!("index = 0\n{config}")).unwrap();
    let index = site.ok(&format!("{add} --no-wait"));
    let (own, intakes) = config.split_once("[[intakes]]").unwrap();
    let (intakes, role) = intakes.split_once("[intake]").unwrap();
    let [own, role] =
        [own, role].map(|text| text.replace("london", "oslo").replace(&site.ip(0), &site.ip(1)));
    let config = format!("{index}\n{own}[[intakes]]{intakes}[intake]{role}");
    fs::write(site.path().join("intake-oslo.toml"), config).unwrap();
    let oslo = site.start("intake-oslo");
    site.ok(&add);

    drop((london, oslo));
    fs::remove_dir_all(site.path().join("data/intake-london")).unwrap();
    let _london = site.start("intake-london");
    site.await_status(0, |_| true);
    sleep(Duration::from_secs(3));
    assert_eq!(site.purge(0, &token), 503);
    let _oslo = site.start("intake-oslo");
    eventually("London takes purges again", || site.purge(0, &token) == 200);
}

#[test]
fn no_reply_rests_on_one_disk_unless_that_was_asked_for() {
    let site = Site::empty();
    let init = format!("init --dir . --intake london={}", site.ip(0));
    assert!(site.refused(&init).contains("--one-disk-trial"));
    site.ok(&format!("{init} --intake tokyo={}", site.ip(1)));
    let start = || {
        let daemons = ["intake-london", "intake-tokyo"].map(|name| site.start(name));
        (0..2).for_each(|machine| site.await_status(machine, |status| status["ready"] == true));
        daemons
    };
    let daemons = start();
    let token = site.add_publisher();
    assert!(site.refused("intakes remove tokyo").contains("would leave one intake"));
    drop(daemons);

    let trial = "[intake]\none_disk_trial = true";
    ["intake-london.toml", "intake-tokyo.toml"].iter().for_each(|name| site.edit(name, "[intake]", trial));
    let daemons = start();
    site.ok("intakes remove tokyo");
    let purge = client().post(format!("http://{}:7402/v1/purges", site.ip(0))).bearer_auth(token);
    assert_eq!(purge.body(r#"{"all": true}"#).send().unwrap().status(), 200);
    drop(daemons);

    // Its config still lists two, as after a removal by an earlier release.
    site.edit("intake-london.toml", trial, "[intake]");
    assert!(site.refused("intake --config intake-london.toml").contains("only intake"));
    site.edit(
        "intake-london.toml",
        &format!("[[intakes]]\ncity = \"tokyo\"\naddress = \"{}:7400\"", site.ip(1)),
        "",
    );
    assert!(site.refused("check --config intake-london.toml").contains("only intake"));
}

#[test]
fn the_metric_of_the_majority_counts_only_voters_that_are_up() {
    let site = Site::init();
    let mut daemons = site.start_all();
    site.ok(&format!("intakes add oslo={}:7400 --no-wait", site.ip(4)));
    drop(daemons.remove(2));
    eventually("two of three voters are up", || {
        let text = client().get(format!("http://{}/metrics", site.admin(0))).send().unwrap().text().unwrap();
        let has = |name: &str, value| {
            text.lines()
                .any(|line| line.split_once(' ').is_some_and(|it| it.0 == name && it.1.parse() == Ok(value)))
        };
        has("larkspur_voting_intakes_up", 2.0) && has("larkspur_intakes", 3.0)
    });
}

#[test]
fn an_intake_that_leaves_does_not_wait_for_a_dead_keeper() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    let add = format!("intakes add oslo={}:7400", site.ip(4));
    site.write_oslos_config(&site.ok(&format!("{add} --no-wait")));
    daemons.push(site.start("intake-oslo"));
    site.ok(&add);
    drop(daemons.remove(2));
    eventually("Tokyo takes a purge", || site.purge(1, &token) == 200);
    site.ok(&format!("intakes remove tokyo --admin {}", site.admin(0)));
    eventually("Tokyo has stopped", || daemons[1].0.try_wait().unwrap().is_some_and(|it| it.success()));
    let listing = String::from_utf8(site.run("history --tag front").stdout).unwrap();
    assert!(listing.contains("tag front"), "{listing}");
}

#[test]
fn an_added_intake_may_have_a_removed_ones_address() {
    let site = Site::init();
    // It is Chicago's config, changed as the guide says for an intake that is added on the same machine.
    let config = fs::read_to_string(site.path().join("intake-chicago.toml")).unwrap();
    let config = config.replacen(r#"city = "chicago""#, r#"city = "oslo""#, 1);
    fs::write(site.path().join("intake-oslo.toml"), format!("index = 3\n{config}")).unwrap();
    assert!(site.ok("check --config intake-oslo.toml").starts_with("ok: intake in oslo"));
}
