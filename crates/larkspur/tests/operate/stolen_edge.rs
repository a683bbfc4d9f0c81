//! One edge's files, tried against running nodes for each power that is the intakes' alone.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_credentials::{Cipher, Credentials, IntakeKeys, MacKey};
use larkspur_protocol::{IntakeState, NetworkId, NodeStatus, Position};
use larkspur_service::Secrets;
use serde_json::Value;

use crate::common::eventually;
use crate::machines::{EDGE, Machines};
use crate::network::{Net, Packet, kind, secs};
use crate::thief::Thief;

const PATIENCE: Duration = Duration::from_secs(30);

fn udp(machines: &Machines, machine: usize) -> SocketAddr {
    serde_json::from_value(machines.site.status(machine)["address"].take()).unwrap()
}

fn report(machines: &Machines, machine: usize) -> Value {
    let mut status = machines.site.status(machine);
    if machine == EDGE { status["edge"].take() } else { status["intake"].take() }
}

fn forged_messages(machines: &Machines, machine: usize) -> u64 {
    let report = report(machines, machine);
    report.get("node").unwrap_or(&report)["counters"]["forged_messages"].as_u64().unwrap()
}

/// All that three intakes and an edge say while they vote on changes, fetch them, and recover, if they take the
/// stolen key for the intake key. They run in virtual time.
fn forgeries(thief: &Thief, network: NetworkId) -> Vec<Packet> {
    let keys = IntakeKeys::new(&thief.secrets.edge_key.0);
    let mut net = Net::starting(3, Default::default());
    let edge = net.add_server("lima");
    for node in net.ids() {
        net[node].config.credentials = match node == edge {
            true => Credentials::Server(keys.enrol(Default::default())),
            false => Credentials::Intake(keys.clone()),
        };
        // Disks that have been in use in the real network, so that no forgery is dropped as another's.
        let marks = &mut net[node].host.disk.marks;
        (marks.network.id, marks.write_counts.counts[node]) = (network, Position(1));
        net.restart(node);
    }
    net.settle();
    net.record(|net| {
        // The edge misses some versions, and so is sent a whole table that is newer than the real one.
        net.isolate(&[edge]);
        for bytes in [10, 10, 10] {
            net.acknowledged_change(0, &vec![b'x'; bytes]);
        }
        net.heal();
        net.run_until(secs(5), |net| net.all_have(3));
        net.acknowledged_change(0, &vec![b'x'; 200_000]);
        net.crash(2);
        net.restart(0);
        net.run_until(secs(25), |net| net.state(0) == IntakeState::Accepting);
        net.run(secs(1));
    })
}

/// Every reply then goes to the thief.
fn as_sent_by(thief: &Thief, packet: &Packet) -> Vec<u8> {
    let (version, rest) = packet.bytes.split_at(1);
    let (_, rest) = postcard::take_from_bytes::<SocketAddr>(rest).unwrap();
    [version, &postcard::to_stdvec(&thief.address).unwrap(), rest].concat()
}

#[test]
fn it_can_neither_vote_nor_change_or_fetch_the_table() {
    let machines = Machines::start();
    let thief = Thief::with(&machines, "lima-1.secrets.toml");
    let status: NodeStatus = serde_json::from_value(report(&machines, EDGE)).unwrap();
    let (forgeries, listed) = (forgeries(&thief, status.network), machines.run(0, "publisher list"));
    let (epoch, page) = (report(&machines, 0)["epoch"].take(), machines.read("a.example"));
    machines.change_pages();

    let refuses = |power: &str, machine: usize, is_tried: &dyn Fn(&Packet) -> bool| {
        let (before, to) = (forged_messages(&machines, machine), udp(&machines, machine));
        let tried = forgeries.iter().filter(|packet| is_tried(packet)).take(100);
        tried.for_each(|packet| thief.say(to, as_sent_by(&thief, packet)));
        eventually(power, || forged_messages(&machines, machine) > before);
    };
    let is = |wanted: u8, to: usize| move |packet: &Packet| packet.kind() == wanted && packet.to == to;
    refuses("a vote", 1, &is(kind::REPORT, 1));
    refuses("a proposal", 1, &is(kind::TABLE_PARCEL, 1));
    refuses("a request for token hashes", 0, &|packet| packet.from < 3 && is(kind::TABLE_REQUEST, 0)(packet));
    refuses("a table at an edge", EDGE, &is(kind::TABLE_PARCEL, EDGE));

    assert!(thief.heard().iter().all(|message| message.len() < 100), "it was sent more than a short word");
    assert_eq!(machines.run(0, "publisher list"), listed);
    assert_eq!((report(&machines, 0)["epoch"].take(), machines.read("a.example")), (epoch, page));
    machines.purge(1, &machines.tokens[0], "a.example");
    assert_eq!(machines.read("a.example"), Ok("1".into()));
}

#[test]
fn it_can_neither_read_the_history_nor_make_admin_requests_nor_start_an_intake() {
    let machines = Machines::start();
    let (site, thief) = (&machines.site, Thief::with(&machines, "lima-1.secrets.toml"));
    let secrets = Secrets::load(&site.path().join("secrets.toml")).unwrap();
    let stolen = [thief.secrets.edge_key, thief.secrets.packet_key, thief.secrets.fingerprint_key];

    // The shortest question that has an answer, after its nonce.
    let holdings = [&[0; 16][..], &[5]].concat();
    let ask = |question| thief.call(udp(&machines, 0), question, PATIENCE).unwrap();
    assert!(!ask(secrets.keys().seal("question", &holdings)).is_empty());
    assert_eq!((ask(holdings.clone()), ask(vec![5])), (vec![], vec![]));
    for key in stolen {
        assert!(ask(Cipher::new(&MacKey::new(&key.0)).seal("question", &holdings)).is_empty());
        assert!(ask(IntakeKeys::new(&key.0).seal("question", &holdings)).is_empty());
    }

    let commands = ["publisher list", "token add a", "history", "node revoke lima-1"];
    for (command, key) in commands.into_iter().flat_map(|command| stolen.map(|key| (command, key))) {
        let token = format!("lk_{}", key.0.map(|byte| format!("{byte:02x}")).concat());
        let error = site.refused(&format!("{command} {}", site.remotely(0, &token)));
        assert!(error.contains("the token is wrong"), "{command}: {error}");
    }
    assert!(site.refused("node enrol other --secrets lima-1.secrets.toml").contains("holds an edge's keys"));
    site.edit("intake-tokyo/intake-tokyo.toml", "\"secrets.toml", "\"../lima-1.secrets.toml");
    assert!(site.refused("check --config intake-tokyo/intake-tokyo.toml").contains("holds an edge's keys"));
    site.edit("edge-lima-1/edge-lima-1.toml", "lima-1.secrets.toml", "../secrets.toml");
    assert!(site.refused("check --config edge-lima-1/edge-lima-1.toml").contains("no edge may have"));
}
