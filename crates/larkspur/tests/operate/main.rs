//! The operator's guide, followed on loopback: no emulator, and only the commands that it names.

mod approval;
mod autoscaled;
#[path = "../common/mod.rs"]
mod common;
mod configs;
mod copies;
mod departures;
mod followers;
mod history;
mod intake_key;
mod intakes;
mod interleaved;
mod large_table;
mod machines;
mod names;
#[path = "../../../protocol/tests/network/mod.rs"]
mod network;
mod operators;
mod packet_keys;
mod publishers;
mod recovery;
mod reroutes;
mod restore;
mod retention;
mod revocation;
mod servers;
mod site;
mod stolen_edge;
mod thief;
mod tokens;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use common::{client, eventually};
use site::{NODES, Site};

#[test]
fn init_keeps_secrets_private_and_never_overwrites() {
    let site = Site::init();
    let secrets = site.path().join("secrets.toml");
    assert_eq!(fs::metadata(&secrets).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(site.ok("check --config edge-lima-1.toml").starts_with("ok: edge in lima"));
    let before = fs::read(&secrets).unwrap();
    assert!(site.refused(&site.init_command()).contains("not empty"));
    assert_eq!(fs::read(&secrets).unwrap(), before);

    site.ok("init --dir mixed --one-disk-trial --intake oslo=192.0.2.1 --edge lima=192.0.2.2 --agent lima=192.0.2.3");
    let checked = site.ok("check --config mixed/agent-lima-2.toml");
    assert!(checked.starts_with("ok: agent in lima") && checked.ends_with("enrolled as lima-2"), "{checked}");
    let edge = fs::read_to_string(site.path().join("mixed/edge-lima-1.toml")).unwrap();
    assert!(edge.contains(r#"data = "/var/lib/larkspur/edge""#), "{edge}");

    let error = site.refused("init --dir new --intake oslo=192.0.2.1 --intake Oslo=192.0.2.2");
    assert!(error.contains("a city of its own") && !site.path().join("new").exists());
}

#[test]
fn edits_at_the_same_time_are_all_kept_and_a_refused_one_changes_nothing() {
    let site = Site::init();
    site.add_publisher();
    std::thread::scope(|scope| (0..12).for_each(|_| _ = scope.spawn(|| site.ok("token add news"))));
    assert_eq!(site.ok("token list news").lines().skip(1).count(), 13);

    let listed = site.ok("publisher list");
    assert!(
        site.refused("publisher add rival --host NEWS.example --origin http://o").contains("belongs to news")
    );
    assert!(site.refused("publisher remove rival").contains("no publisher"));
    assert!(site.refused("token revoke 0123456789ab").contains("no publisher has"));
    assert_eq!(site.ok("publisher list"), listed);

    site.ok("publisher set news --purges-per-s 77 --purge-from 192.0.2.0/24");
    assert!(site.ok("publisher list").ends_with("13      77        192.0.2.0/24  10 s   no"));
    site.ok("publisher set news --purges-per-s 0 --purge-from");
    assert_eq!(site.ok("publisher list"), listed);
}

#[test]
fn tokens_change_without_a_restart() {
    let site = Site::init();
    let _daemons = site.start_all();
    let token = site.add_publisher();
    eventually("the token is taken", || site.purge(0, &token) == 200);
    let second = site.ok("token add news");
    let first_id = site.ok("token list").lines().nth(1).unwrap()[..12].to_owned();
    site.ok(&format!("token revoke {first_id}"));
    eventually("the token is refused", || site.purge(0, &token) == 401);
    assert_eq!(site.purge(0, &second), 200);
}

#[test]
fn explain_takes_the_name_that_an_edge_was_enrolled_under() {
    let site = Site::init();
    let _daemons = site.start_all();
    site.add_publisher();
    let explain = |name| site.run(&format!("explain news.example/ --edge {name} --admin {}", site.admin(0)));
    eventually("the edge answers", || explain("lima-1").status.success());
    assert!(String::from_utf8_lossy(&explain("lima-2").stderr).contains("no edge named"));
}

#[test]
fn an_intake_is_replaced_by_an_empty_machine_at_a_new_address() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    assert_eq!(site.purge(0, &token), 200);
    drop(daemons.remove(0));
    fs::remove_dir_all(site.path().join("data/intake-london")).unwrap();
    site.edit("intake-london.toml", &format!("{}:", site.ip(0)), &format!("{}:", site.ip(4)));
    daemons.push(site.start("intake-london"));
    site.await_status(4, |status| status["ready"] == true);
    assert_eq!(site.purge(4, &token), 200);
    eventually("the new address is known", || {
        // It exits 1 until the history's survey has been answered.
        let output = site.run(&format!("status {}", site.admin(1)));
        output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains(&format!("{}:7400", site.ip(4)))
    });
}

#[test]
fn an_intake_is_added_by_hand_and_one_that_is_removed_stops() {
    let site = Site::init();
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    let oslo = format!("oslo={}:7400", site.ip(4));
    for (line, cause) in [
        ("add oslo".to_owned(), "CITY=ADDRESS"),
        ("add oslo=0.0.0.0:7400".to_owned(), "cannot send"),
        ("add oslo=[::1]:7400".to_owned(), "all IPv4"),
        (format!("add ={}:7400", site.ip(4)), "must have 1 to"),
        (format!("add Tokyo={}:7400", site.ip(4)), "already"),
        (format!("add oslo={}:7400", site.ip(0)), "already"),
        (format!("move atlantis {oslo}"), "no intake in"),
        ("remove atlantis".to_owned(), "no intake in"),
    ] {
        assert!(site.refused(&format!("intakes {line}")).contains(cause), "{line}");
    }
    let index = site.ok(&format!("intakes add {oslo} --no-wait"));
    assert!(site.ok("intakes list").contains("joining"));
    assert_eq!(site.run(&format!("intakes add {oslo} --timeout-s 1")).status.code(), Some(1));
    site.write_oslos_config(&index);
    daemons.push(site.start("intake-oslo"));

    site.ok(&format!("intakes move london {oslo}"));
    eventually("the old intake stops", || daemons[0].0.try_wait().unwrap().is_some_and(|it| it.success()));
    assert_eq!(site.purge(4, &token), 200);
    eventually("it is no longer listed", || !site.ok("intakes list").contains("london"));
}

#[test]
fn an_edge_with_another_list_of_intakes_goes_by_the_networks() {
    let site = Site::init();
    site.edit("edge-lima-1.toml", "tokyo", "osaka");
    let _daemons = site.start_all();
    assert_eq!(site.status(3)["intake_cities"], site.status(0)["intake_cities"]);
}

#[test]
fn an_intake_with_another_list_of_intakes_has_no_vote() {
    let site = Site::init();
    site.edit("intake-london.toml", "tokyo", "osaka");
    let _daemons = NODES.map(|name| site.start(name));
    site.await_status(0, |status| status["uptime_s"].as_u64() >= Some(3));
    for intake in 0..3 {
        let status = site.status(intake);
        let heard =
            status["intake"]["intakes"].as_array().unwrap().iter().map(|peer| !peer["silent_ms"].is_null());
        assert!(heard.eq([intake == 0, intake != 0, intake != 0]) && status["ready"] == false, "{status}");
    }
}

#[test]
fn the_example_alerts_and_the_guide_name_only_real_metrics() {
    let site = Site::init();
    let token = site.add_publisher();
    let _daemons = site.start_all();
    // Series with labels appear at their first count.
    assert_eq!([site.purge(0, &token), site.purge(0, "wrong")], [200, 401]);
    site.await_status(0, |status| status["intake"]["cities"].to_string().contains("lima"));
    let scrape = |machine| client().get(format!("http://{}/metrics", site.admin(machine))).send()?.text();
    let metrics = scrape(0).unwrap() + &scrape(3).unwrap();
    let exported: Vec<_> = metrics.lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    for (file, least) in [
        ("deploy/alerts.yml", 6),
        ("deploy/dashboard.json", 6),
        ("docs/operators/monitoring.md", 6),
        ("docs/operators/runbooks.md", 1),
    ] {
        let text =
            fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(file)).unwrap();
        let words = text.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
        let named: Vec<_> = words.filter(|word| word.starts_with("larkspur_")).collect();
        assert!(named.len() >= least, "{file}");
        named.iter().for_each(|name| assert!(exported.contains(name), "{file} names {name}"));
    }
}

#[test]
fn intakes_are_found_by_name_or_else_through_other_nodes() {
    let site = Site::init();
    // The system's resolver reads a hexadecimal name as an address, so no DNS server is needed.
    let name = |machine| format!("{:#x}", site.ip(machine).parse::<std::net::Ipv4Addr>().unwrap().to_bits());
    let by_name =
        (0..3).fold(site.init_command(), |line, machine| line.replace(&site.ip(machine), &name(machine)));
    site.ok(&by_name.replace("--dir .", "--dir named"));
    for node in NODES {
        fs::rename(site.path().join(format!("named/{node}.toml")), site.path().join(format!("{node}.toml")))
            .unwrap();
    }
    // No label may be this long, so the lookup fails without a query.
    let unknown = format!("{}.invalid:7400", "x".repeat(64));
    for config in ["edge-lima-1.toml", "intake-tokyo.toml"] {
        site.edit(config, &format!("{}:7400", name(0)), &unknown);
        assert!(
            String::from_utf8_lossy(&site.run(&format!("check --config {config}")).stderr)
                .contains("cannot look up")
        );
    }
    let token = site.add_publisher();
    let _daemons = site.start_all();
    (0..3).for_each(|machine| assert_eq!(site.purge(machine, &token), 200));
}

#[test]
fn a_tls_edges_address_is_only_where_the_guide_says_to_change_it() {
    let site = Site::init();
    site.ok("init --dir tls --tls --one-disk-trial --intake oslo=192.0.2.1 --edge lima=192.0.2.11");
    let config = fs::read_to_string(site.path().join("tls/edge-lima-1.toml")).unwrap();
    let keys =
        config.lines().filter(|line| line.contains("192.0.2.11")).filter_map(|line| line.split(' ').next());
    assert_eq!(keys.collect::<Vec<_>>(), ["address", "listen"]);
}

#[test]
fn intakes_that_have_moved_are_remembered_so_that_a_restart_of_all_empties_no_cache() {
    let mut machines = machines::Machines::start();
    let (site, new_machines) = (&machines.site, [4, 5, 6]);
    let start = |node: usize| Some(site.start(&format!("{0}/{0}", NODES[node])));
    for (intake, new) in new_machines.into_iter().enumerate() {
        machines.daemons[intake] = None;
        let name = NODES[intake];
        fs::remove_dir_all(site.path().join(name).join("data")).unwrap();
        site.edit(
            &format!("{name}/{name}.toml"),
            &format!("{}:", site.ip(intake)),
            &format!("{}:", site.ip(new)),
        );
        // A new machine must be given one address that works.
        if intake == 2 {
            site.edit(
                &format!("{name}/{name}.toml"),
                &format!("{}:", site.ip(0)),
                &format!("{}:", site.ip(4)),
            );
        }
        machines.daemons[intake] = start(intake);
        site.await_status(new, |status| status["ready"] == true);
    }
    let remembered = |node: usize, role| {
        let file = site.path().join(format!("{0}/data/{0}/{role}-memory.json", NODES[node]));
        let text = fs::read_to_string(file).unwrap_or_default();
        new_machines.iter().filter(|&&machine| text.contains(&format!("{}:", site.ip(machine)))).count()
    };
    eventually("the moves are written down", || {
        (0..3).all(|intake| remembered(intake, "intake") == 3) && remembered(machines::EDGE, "edge") > 0
    });

    machines.daemons.fill_with(|| None);
    let _daemons = [0, 1, 2, machines::EDGE].map(start);
    for machine in new_machines {
        site.await_status(machine, |status| status["ready"] == true);
        assert_eq!(site.status(machine)["intake"]["node"]["counters"]["sweeps"], 0);
    }
    site.await_status(machines::EDGE, |status| status["ready"] == true);
}
