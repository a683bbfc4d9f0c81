use std::path::Path;
use std::time::{Duration, Instant};

use clap::{Args, FromArgMatches};
use larkspur_client::purge;
use larkspur_intake::publishers::messages::ListPage;
use larkspur_intake::{Daemon, IntakeLimits, IntakeSettings};
use larkspur_log::{Log, LogOptions, MemoryDisk};
use larkspur_protocol::PeerStatus;
use larkspur_service::{NodeConfig, TlsFiles};
use larkspur_types::Time;
use serde_json::json;

use crate::fixture::{Fixture, eventually, hard, issue_token, tags};
use crate::wire::{Wire, request};

#[test]
fn an_intake_without_its_peers_refuses_and_says_why() {
    let intake = Fixture::launch(IntakeSettings::default(), 3, false);
    let refusal = intake.purge(0, json!({"all": true})).expect(503, "recovering");
    assert_eq!(refusal.headers["retry-after"], "1");
    intake.admin("/readyz").expect(503, "too few intakes");
    intake.admin("/healthz").expect(200, "");
}

#[test]
fn a_starting_intake_does_not_hold_a_request_that_another_could_take() {
    let intake = Fixture::launch(IntakeSettings::default(), 3, false);
    // A held request takes 500 ms at least, so one quicker refusal is proof, however busy the machine is.
    eventually("a refusal comes at once", || {
        let sent = Instant::now();
        intake.purge(0, json!({"all": true})).expect(503, "recovering");
        sent.elapsed() < Duration::from_millis(400)
    });
}

/// If every intake lost that time, earlier purges would seem later by as much, and drop bodies from after them.
#[test]
fn a_streams_clock_runs_on_through_a_slow_start() {
    const DELAY: Duration = Duration::from_secs(3);
    let mut intake = Fixture::start();
    let clock = |intake: &Fixture| {
        Log::open(intake.disk.snapshot(), LogOptions::new(0, 1, 1), Time::ZERO).unwrap().1.marks.clocks[0]
    };
    eventually("the clock is on disk", || clock(&intake).epoch == 1);
    intake.stop();
    let before = clock(&intake);

    // The stopped intake's threads live on in this process, and must not finish a write into the next one's folder.
    let history = intake.folder.path().join("history");
    std::fs::rename(&history, history.with_extension("old")).unwrap();
    std::fs::create_dir(&history).unwrap();
    // It reads this file after the log, and a pipe keeps it waiting as a slow disk would.
    let slow = history.join("origin-leases");
    assert!(std::process::Command::new("mkfifo").arg(&slow).status().unwrap().success());
    std::thread::spawn(move || {
        let _pipe = std::fs::File::options().write(true).open(&slow).unwrap();
        std::thread::sleep(DELAY);
        std::fs::remove_file(slow).unwrap();
    });
    intake.start_again();
    eventually("it is on disk again", || clock(&intake) != before);
    assert!(Duration::from_micros(clock(&intake).micros - before.micros) >= DELAY);
}

#[test]
fn with_the_override_two_of_three_accept_but_one_alone_does_not() {
    let first = Fixture::launch(IntakeSettings::default(), 3, true);
    first.purge(0, json!({"all": true})).expect(503, "recovering");
    let mut config = first.config.clone();
    (config.address, config.city) = (config.intakes[1].address, config.intakes[1].city.clone());
    config.admin.set_port(0);
    let disk = MemoryDisk::default();
    let second = first
        .runtime
        .block_on(async {
            Daemon::start(&config, Default::default(), disk.clone(), MemoryDisk::default(), true)
        })
        .unwrap();
    // The two share a folder, whose local token is now the second's.
    let commands = larkspur_client::publishers::Intakes::local([IntakeSettings {
        listen: second.address,
        ..config.role.clone()
    }])
    .unwrap();
    eventually("it is approved", || {
        commands.change(vec![larkspur_publishers::Operation::ApproveNew {}], 0).is_ok()
    });
    eventually("a purge is saved", || first.purge(0, json!({"all": true})).status == 200);
    disk.set_syncs_fail(true);
    first.purge(0, json!({"all": true})).expect(503, "majority");
    second.shutdown.cancel();
    first.runtime.block_on(second.stopped()).unwrap();
}

#[test]
fn the_purge_command_speaks_tls_only_to_an_intake_that_it_trusts_and_a_plain_port_serves_beside_it() {
    let folder = tempfile::tempdir().unwrap();
    let [certificate, key] = ["certificate", "key"].map(|name| folder.path().join(name));
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let tls = Some(TlsFiles { certificate: certificate.clone(), key, hosts: Default::default() });
    let plain_listen = std::net::TcpListener::bind("127.0.0.2:0").unwrap().local_addr().ok();
    let intake = Fixture::launch(IntakeSettings { tls, plain_listen, ..IntakeSettings::default() }, 1, false);
    intake.approve();
    let token = intake.folder.path().join("token");
    std::fs::write(&token, &intake.tokens[0]).unwrap();
    let purge = |option: String| {
        let (url, token) = (format!("https://{}", intake.address), token.to_str().unwrap());
        let line = ["purge", "--all", "--intake", &url, "--token-file", token, &option];
        let matches = purge::PurgeArgs::augment_args(clap::Command::new("purge")).get_matches_from(line);
        purge::run(purge::PurgeArgs::from_arg_matches(&matches).unwrap())
    };
    purge(format!("--ca={}", certificate.display())).unwrap();
    let error = purge("--timeout=1".into()).unwrap_err().to_string();
    assert!(error.contains("certificate"), "{error}");

    let plain = |headers| Wire::open(plain_listen.unwrap()).send(request("PURGE /a", headers, "")).reply();
    let bearer = intake.bearer(0);
    let headers = ["Host: p0.example", &bearer];
    plain(&headers[..1]).expect(403, "needs a token");
    plain(&headers).expect(200, "ok");
    assert_eq!(intake.saved(), hard([intake.keys(0).everything(), intake.url(0, "p0.example/a")]));
}

#[test]
fn a_failed_disk_ends_acknowledgements_for_good() {
    let intake = Fixture::start();
    intake.disk.set_syncs_fail(true);
    intake.purge(0, json!({"all": true})).expect(503, "disk has failed");
    intake.disk.set_syncs_fail(false);
    intake.purge(1, json!({"all": true})).expect(503, "disk has failed");
    intake.admin("/readyz").expect(503, "disk has failed");
    intake.admin("/status").expect(200, "the log's disk failed");
}

#[test]
fn a_full_disk_ends_acknowledgements_until_there_is_room() {
    let intake = Fixture::start();
    intake.disk.set_capacity(Some(0));
    assert_eq!(intake.purge(0, json!({"all": true})).status, 503);
    intake.purge(1, json!({"all": true})).expect(503, "is full");
    intake.admin("/readyz").expect(503, "is full");
    intake.admin("/status").expect(200, "the disk is full");

    intake.disk.set_capacity(None);
    eventually("the intake is ready", || intake.admin("/readyz").status == 200);
    intake.purge(1, json!({"all": true})).expect(200, "id");
    intake.admin("/status").expect(200, r#""disk_failure":null"#);
}

#[test]
fn an_intake_whose_disk_hangs_is_not_ready_until_it_answers() {
    let intake = Fixture::start();
    intake.disk.set_syncs_hang(true);
    eventually("the disk is blamed", || intake.admin("/readyz").text.contains("disk_failed"));
    intake.admin("/readyz").expect(503, "disk has failed");
    intake.admin("/status").expect(200, "the disk does not answer");
    intake.admin("/metrics").expect(200, r#"larkspur_intake_up{city="city-0"} 0"#);
    intake.purge(0, json!({"all": true})).expect(503, "disk has failed");
    let listed: ListPage<PeerStatus> = intake.commands().get("/v1/intakes", &()).unwrap().unwrap();
    assert!(!listed.items[0].is_up(), "`intakes list` calls it up");

    intake.disk.set_syncs_hang(false);
    eventually("the intake is ready", || intake.admin("/readyz").status == 200);
    intake.purge(1, json!({"all": true})).expect(200, "id");
    intake.admin("/status").expect(200, r#""disk_failure":null"#);
}

#[test]
fn an_intake_whose_purges_time_out_is_not_ready_before_its_disk_counts_as_hung() {
    let intake = Fixture::start();
    intake.disk.set_syncs_hang(true);
    assert_eq!(intake.purge(0, json!({"all": true})).status, 503);
    let status = intake.admin("/readyz").status;
    intake.disk.set_syncs_hang(false);
    assert_eq!(status, 503, "it is ready though purges fail");
    eventually("the intake is ready", || intake.admin("/readyz").status == 200);
}

#[test]
fn a_shutdown_answers_the_requests_in_progress() {
    let mut intake =
        Fixture::with_limits(IntakeLimits { longest_delay_ms: 60_000, ..IntakeLimits::default() });
    intake.purge(2, json!({"tags": tags(6_000)})).expect(200, "id");
    let idle = intake.wire();
    let mut slowed = intake.wire().send(request("POST /v1/purges", &[&intake.bearer(2)], r#"{"all": true}"#));
    eventually("the reply is held back", || intake.metric("requests_slowed_total") == 1);
    intake.stop();
    slowed.reply().expect(200, "id");
    idle.expect_closed();
    assert_eq!(intake.saved().len(), 6_001);
}

#[test]
fn tokens_are_added_and_revoked_without_a_restart() {
    let mut intake = Fixture::start();
    intake.publishers[0].tokens.clear();
    let new = format!("Authorization: Bearer {}", issue_token(&mut intake.publishers[0]));
    intake.push_publishers();
    eventually("the old token is refused", || intake.purge(0, json!({"all": true})).status == 401);
    intake.call("POST /v1/purges", &[&new], r#"{"all": true}"#).expect(200, "id");
}

#[test]
fn a_request_whose_token_is_revoked_while_its_body_arrives_purges_nothing() {
    let mut intake = Fixture::start();
    let whole = request("POST /v1/purges", &[&intake.bearer(0), "Expect: 100-continue"], r#"{"all": true}"#);
    let (head, body) = whole.split_at(whole.len() - r#"{"all": true}"#.len());
    let mut wire = intake.wire().send(head);
    assert_eq!(wire.reply().status, 100);
    intake.publishers[0].tokens.clear();
    intake.push_publishers();
    eventually("the token is refused", || intake.purge(0, json!({})).status == 401);
    wire.send(body).reply().expect(503, "tokens changed");
    intake.assert_nothing_was_purged();
}

#[test]
fn a_broken_config_names_its_fault() {
    let common = "address = '127.0.0.1:1'\ncity = 'a'\nintakes = [{city = 'a', address = '127.0.0.1:1'}]\n";
    let parse = |section| {
        NodeConfig::<IntakeSettings>::parse(&format!("{common}[intake]\n{section}"), Path::new("/etc"))
    };
    assert_eq!(parse("").unwrap().role.data, Path::new("/etc/data"));
    for (section, words) in [
        ("listen = 'nowhere'", "socket address"),
        ("retention = 5", "unknown field `retention`"),
        ("limits.publisher_purges_per_s = 0", "`limits.publisher_purges_per_s` must be from 1"),
    ] {
        let message = format!("{:#}", parse(section).unwrap_err());
        assert!(message.contains(words), "{message}");
    }
}
