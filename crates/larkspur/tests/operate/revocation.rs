//! Enrolling and revoking edges on a running network.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use larkspur_keys::Fingerprinter;
use larkspur_tier::{AppliedSet, CopyTerms};
use reqwest::Method;

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::site::{Daemon, NODES};
use crate::thief::Thief;

const SECOND_EDGE: usize = 4;

pub fn add_edge(machines: &Machines, name: &str) -> Daemon {
    let daemon = start_edge(machines, name);
    machines.site.await_status(SECOND_EDGE, |status| status["ready"] == true);
    daemon
}

/// Enrols an edge in the first one's city, as the guide says, and starts it.
fn start_edge(machines: &Machines, name: &str) -> Daemon {
    let site = &machines.site;
    site.ok(&format!("node enrol {name}"));
    let config = fs::read_to_string(site.path().join("edge-lima-1/edge-lima-1.toml")).unwrap();
    let config = config.replace(&site.ip(EDGE), &site.ip(SECOND_EDGE)).replace("lima-1", name);
    fs::write(site.path().join(format!("edge-{name}.toml")), config.replace(":7411", ":7401")).unwrap();
    site.start(&format!("edge-{name}"))
}

fn revoke(machines: &Machines, name: &str) {
    machines.site.ok(&format!("node revoke {name} --admin {}", machines.site.admin(0)));
}

fn is_hit(machines: &Machines, edge: usize) -> bool {
    let request =
        client().get(format!("http://{}:8080/", machines.site.ip(edge))).header("host", "a.example");
    request
        .send()
        .unwrap()
        .headers()
        .get("cache-status")
        .is_some_and(|it| it.to_str().unwrap().contains("hit"))
}

/// Reads a cached page from the edge for as long as `act` takes.
fn loses_no_hit(machines: &Machines, edge: usize, act: impl FnOnce() + Send) {
    eventually("the page is cached", || is_hit(machines, edge));
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let acting = scope.spawn(|| {
            act();
            // Any lease from before the old packet key was dropped has then run out.
            std::thread::sleep(Duration::from_secs(5));
            is_over.store(true, Ordering::SeqCst);
        });
        while !is_over.load(Ordering::SeqCst) && !acting.is_finished() {
            assert!(is_hit(machines, edge), "a hit was lost");
            std::thread::sleep(Duration::from_millis(20));
        }
    });
}

/// The statuses of a purge that the thief passes on for 192.0.2.7, and of a demand that it makes of an edge.
fn use_cache_keys(machines: &Machines, thief: &Thief, edge: usize) -> [u16; 2] {
    let (site, keys) = (&machines.site, thief.cache_keys());
    let owner = Fingerprinter::new(thief.secrets.fingerprint_key.0).publisher("b");
    let purge =
        client().request(Method::from_bytes(b"PURGE").unwrap(), format!("http://{}:7402/", site.ip(1)));
    let purge = purge.header("larkspur-sender", keys.sender.vouch(&owner, [192, 0, 2, 7].into()));
    let demand = keys.tier.demand(&AppliedSet::default(), Default::default(), CopyTerms::default);
    let read =
        client().get(format!("http://{}:8080/", site.ip(edge))).header("larkspur-demand", demand.to_text());
    [purge, read].map(|request| request.header("host", "b.example").send().unwrap().status().as_u16())
}

#[test]
fn a_revoked_edge_is_barred_for_good_and_no_other_loses_a_hit() {
    let mut machines = Machines::start();
    machines.run(0, "publisher set b --purge-from 192.0.2.7 --purge-at-edges");
    let mut second = Some(add_edge(&machines, "lima-2"));
    let thief = Thief::with(&machines, "lima-1.secrets.toml");
    let intake = format!("{}:7400", machines.site.ip(0)).parse().unwrap();
    let is_heard = |patience_s| thief.call(intake, Vec::new(), Duration::from_secs(patience_s)).is_some();
    // A shield that takes the demand's signature goes on to find that it cannot be met.
    assert_eq!(use_cache_keys(&machines, &thief, SECOND_EDGE), [200, 503]);
    assert!(is_heard(30));
    eventually("the page is cached", || is_hit(&machines, EDGE));

    let error = machines.site.refused(&format!("node revoke lima-9 --admin {}", machines.site.admin(0)));
    assert!(error.contains("--unlisted"), "{error}");
    loses_no_hit(&machines, SECOND_EDGE, || {
        revoke(&machines, "lima-1");
        assert!(!is_hit(&machines, EDGE));
        assert_eq!(use_cache_keys(&machines, &thief, SECOND_EDGE), [403, 403]);
        assert!(!is_heard(1) && thief.knows_it_is_revoked());
    });
    machines.await_file_error(EDGE, "revoked");
    machines.purge(2, &machines.tokens[0], "a.example");
    assert!(machines.site.refused("node enrol Lima-1 --out new.toml").contains("has been revoked"));

    // No intake's file has the packet key, and a new network has only the publishers file to go by.
    for wipes in [false, true] {
        second.take();
        (0..3).for_each(|machine| machines.daemons[machine] = None);
        for machine in (0..3).filter(|_| wipes) {
            fs::remove_dir_all(machines.site.path().join(NODES[machine]).join("data")).unwrap();
            machines.put_file(
                machine,
                &fs::read_to_string(machines.site.path().join("publishers.jsonl")).unwrap(),
            );
        }
        match wipes {
            true => {
                machines.start_intakes();
                // The only edge that runs is the revoked one.
                machines.approve_by("publisher approve --force");
                machines.release_receipts();
            }
            false => machines.restart(&[0, 1, 2]),
        }
        second = Some(add_edge(&machines, &format!("lima-{wipes}")));
        eventually("the first key is dropped again", || !is_heard(1));
        machines.site.await_status(EDGE, |status| status["ready"] == false);
    }
}

#[test]
fn an_edge_that_is_enrolled_after_a_revocation_starts_with_the_present_packet_key() {
    let mut machines = Machines::start();
    let first_keys = machines.site.status(0)["packet_keys"].take();
    revoke(&machines, "lima-1");
    let keys = machines.site.status(0)["packet_keys"].take();
    assert_ne!(keys, first_keys);

    // No intake is left to tell it.
    machines.daemons.fill_with(|| None);
    let _second = start_edge(&machines, "lima-2");
    machines.site.await_status(SECOND_EDGE, |_| true);
    assert_eq!(machines.site.status(SECOND_EDGE)["packet_keys"], keys);
}

#[test]
fn an_edges_keys_are_all_replaced_while_it_serves_although_it_must_ask_through_another() {
    let mut machines = Machines::start();
    let _second = add_edge(&machines, "lima-2");
    let (site, config) = (&machines.site, "edge-lima-1/edge-lima-1.toml");
    // The addresses that it is given for the intakes are sockets of this test, which answer nothing.
    let silent = [0, 1, 2].map(|_| std::net::UdpSocket::bind((site.ip(5), 0)).unwrap());
    for (machine, socket) in silent.iter().enumerate() {
        site.edit(config, &format!("{}:7400", site.ip(machine)), &socket.local_addr().unwrap().to_string());
    }
    let seeds = format!("seeds = [\"{}:7410\"]\n", site.ip(SECOND_EDGE));
    site.edit(config, "city = \"lima\"", &format!("{seeds}city = \"lima\""));
    machines.restart(&[EDGE]);

    let (site, old_keys) = (&machines.site, machines.site.status(EDGE)["packet_keys"].take());
    loses_no_hit(&machines, EDGE, || {
        site.ok("node enrol lima-1b");
        let path = site.path();
        fs::rename(path.join("lima-1b.secrets.toml"), path.join("edge-lima-1/lima-1.secrets.toml")).unwrap();
        site.await_status(EDGE, |status| status["enrolled_as"] == "lima-1b");
        revoke(&machines, "lima-1");
    });
    let keys = site.status(EDGE)["packet_keys"].take();
    assert!(keys != old_keys && keys == site.status(0)["packet_keys"]);
    machines.purge(0, &machines.tokens[0], "a.example");

    // Its config now names nobody who answers, so it joins through those that it remembers.
    site.edit(config, &seeds, "");
    machines.restart(&[EDGE]);
}
