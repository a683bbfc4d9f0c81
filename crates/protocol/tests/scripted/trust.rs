//! A node that has a server's keys, and so can send datagrams, has none of an intake's powers.

mod backlogs;
mod unsigned;

use larkspur_catch_up::SwarmMessage;
use larkspur_protocol::{
    Credentials, EdgeKeys, Frame, IntakeKeys, Payload, Position, ServerId, Signer, Symptom,
};
use larkspur_push::batch::Batches;
use larkspur_types::STALENESS_BOUND;
use larkspur_wire::{Body, Message, Outbox};

use crate::catch_up::miss_a_minute;
use crate::network::{Net, NodeId, Packet, intake_keys, kind, ms, secs};

/// The same three intakes and two servers at the same addresses and in the same network, under the best key that a server has.
fn impostors() -> Net {
    let keys = IntakeKeys::new(&intake_keys().generations()[1].unwrap().server_secret(ServerId(3)));
    let mut net = Net::new(3);
    let servers = [net.add_server("north"), net.add_server("north")];
    for node in net.ids() {
        net[node].config.credentials = match servers.contains(&node) {
            true => Credentials::Server(keys.enrol(ServerId(node as u64))),
            false => Credentials::Intake(keys.clone()),
        };
        net.restart(node);
    }
    net.settle();
    assert_eq!(net.status(0).network, Net::new(3).status(0).network);
    net
}

fn honest() -> (Net, [NodeId; 2]) {
    let mut net = Net::new(3);
    let servers = net.add_city("north");
    (net, servers)
}

/// Returns how many messages the nodes took for forged.
fn replay(net: &mut Net, packets: &[Packet], kinds: &[u8]) -> u64 {
    for packet in packets.iter().filter(|packet| kinds.contains(&packet.kind())) {
        net.inject(packet.to, &packet.bytes);
    }
    net.run(secs(2));
    net.ids().map(|node| net.status(node).counters.forged_messages).sum()
}

#[test]
fn a_server_can_neither_vote_on_the_publishers_nor_hand_out_a_table() {
    let forged = impostors().record(|net| {
        net.acknowledged_change(0, b"a new origin");
        net.acknowledged_change(1, b"a new token");
        net.run(secs(1));
    });
    let (mut net, _) = honest();
    assert!(replay(&mut net, &forged, &[kind::REPORT, kind::TABLE_PARCEL]) > 10);
    assert!(net.ids().all(|node| net.table(node).version == 0));

    assert_eq!(net.acknowledged_change(0, b"true"), 1);
    net.run_until(secs(1), |net| net.all_have(1));
}

#[test]
fn a_relay_can_change_no_byte_of_a_table() {
    let (mut net, [_, member]) = honest();
    net.acknowledged_change(0, b"first");
    net.run(secs(1));
    net.drop_if(move |packet| packet.to == member && packet.kind() == kind::TABLE_PARCEL);
    let sent = net.record(|net| {
        net.acknowledged_change(0, b"second");
        net.run(ms(200));
    });
    let piece =
        sent.iter().find(|packet| packet.to == member && packet.kind() == kind::TABLE_PARCEL).unwrap();
    // The entry ends the message: its header, its content, its proof and its sealed part.
    for place in piece.bytes.len() - (41 + 6 + 120 + 34)..piece.bytes.len() {
        let mut changed = piece.bytes.clone();
        changed[place] ^= 1;
        net.inject(member, &changed);
        net.advance();
        assert_eq!(net.table(member).version, 1, "byte {place}");
    }
    net.inject(member, &piece.bytes);
    net.advance();
    assert_eq!(net.table(member).public, b"firstsecond");
}

#[test]
fn a_server_cannot_use_up_the_tables_versions() {
    let mut impostors = impostors();
    (0..5).for_each(|_| _ = impostors.acknowledged_change(0, b"x"));
    impostors.run(secs(1));
    let mut claims = impostors.record(|net| net.run(secs(2)));
    claims.retain(|packet| packet.from >= 3 && packet.to < 3 && packet.kind() == kind::ASK);
    assert!(!claims.is_empty());

    let (mut net, _) = honest();
    net.checks_promises = false;
    replay(&mut net, &claims, &[kind::ASK]);
    assert_eq!(net.acknowledged_change(0, b"true"), 1);
}

#[test]
fn a_server_that_asks_for_the_secrets_gets_no_answer() {
    let large = vec![b's'; 200_000];
    let mut requests = impostors().record(|net| _ = net.acknowledged_change(0, &large));
    requests.retain(|packet| packet.from < 3);
    for asked in [kind::TABLE_REQUEST, kind::TABLE_FETCH] {
        let (mut net, _) = honest();
        net.acknowledged_change(0, &large);
        net.run(secs(1));
        let sent = net.record(|net| assert!(replay(net, &requests, &[asked]) > 0));
        assert!(sent.iter().all(|packet| !matches!(packet.kind(), kind::TABLE_PARCEL | kind::TABLE_PIECE)));
    }
}

#[test]
fn servers_bound_their_history_with_the_intakes_snapshots() {
    let (mut net, [head, member]) = honest();
    for _ in 0..5000 {
        net.acknowledged_change(0, b"x");
    }
    net.run(secs(61));
    let late = net.add_server("north");
    net.run_until(secs(2), |net| net.all_have(5000));
    for server in [head, member, late] {
        assert!(net.status(server).state_bytes < 250_000, "{} bytes", net.status(server).state_bytes);
        assert_eq!(net.table(server).snapshots_installed, 1);
    }
}

#[test]
fn a_server_cannot_draw_an_intakes_traffic_by_claiming_its_place() {
    let (mut later, [head, thief]) = honest();
    let mut claims = later.record(|net| {
        net.restart(0);
        net.run(secs(5));
    });
    claims.retain(|packet| (packet.from, packet.to, packet.kind()) == (0, head, kind::ASK));
    // The sender's port is the last byte before the network.
    claims.iter_mut().for_each(|packet| packet.bytes[6] = 1 + thief as u8);

    assert!(!claims.is_empty());

    let (mut net, _) = honest();
    let sent = net.record(|net| {
        replay(net, &claims, &[kind::ASK]);
        net.run(secs(3));
    });
    assert!(!sent.iter().any(|packet| (packet.to, packet.kind()) == (thief, kind::LEASE_ASKS)));
}

#[test]
fn frames_from_before_the_intake_key_was_replaced_raise_no_alarm() {
    let mut net = Net::new(3);
    net.run_with_purges(ms(100), 0, ms(10));
    net.isolate(&[2]);
    let old = net.record(|net| _ = net.run_with_purges(ms(100), 0, ms(10)));
    net.heal();
    for intake in 0..3 {
        let keys = larkspur_protocol::IntakeKeys::new(&[8; 32]);
        net[intake].config.credentials = larkspur_protocol::Credentials::Intake(keys);
        net.restart(intake);
    }
    old.iter().filter(|packet| packet.carries_frames()).for_each(|packet| net.inject(2, &packet.bytes));
    net.settle();
    assert_eq!([0, 1, 2].map(|intake| net.status(intake).counters.false_frames), [0; 3]);
}

/// With the fingerprint key, a false purge could be of all that a publisher has.
#[test]
fn a_stolen_server_cannot_empty_other_caches_with_false_purges() {
    let forged = impostors().record(|net| {
        net.acknowledged_purge(0);
        net.run(ms(100));
    });
    let (mut net, [_, member]) = honest();
    let pushes = forged.iter().filter(|it| it.to == member && it.carries_frames());
    pushes.for_each(|packet| net.inject(member, &packet.bytes));
    net.run(secs(10));
    assert!(net.status(member).counters.false_frames > 0, "the script has missed its aim");
    let has_purges = net[member].host.applied().any(|frame| frame.purges().len() > 0);
    assert!(!has_purges, "an edge has applied a purge that no intake made");
}

/// Six servers under loss, one of which has just been sent twenty frames that no log holds, so far `ahead` of the stream.
fn with_stray_frames(ahead: u64, are_signed: bool) -> (Net, Vec<NodeId>) {
    let (mut net, [head, member]) = honest();
    let servers = [[head, member], net.add_city("south"), net.add_city("east")].concat();
    let (mut random, mut batches) = (fastrand::Rng::with_seed(ahead), Batches::new(1000));
    (net.checks_promises, net.step) = (!are_signed, ms(5));
    net.drop_if(move |_| random.u8(..10) == 0);
    let of_liar = net.record(|net| net.run(secs(1))).into_iter().find(|it| it.from == member).unwrap();
    let last = net[head].server().unwrap().bookmark().unwrap().positions[0];
    let signer =
        Signer { network: net.status(0).network.0, credentials: &Credentials::Intake(intake_keys()) };
    for position in (0..20).map(|number| Position(last.0 + ahead + number)) {
        let frame = Frame { stream: 0, position, skipped: 0, stamp_us: 0, payload: Payload(&[9; 8]) };
        batches.add_whole(frame, |tip| signer.sign(0, tip).filter(|_| are_signed));
    }
    let before = net.status(head).state_bytes;
    for batch in batches.finish() {
        net.inject(head, &[of_liar.header(), &[kind::REPAIR, 0], &batch].concat());
    }
    assert!(net.status(head).state_bytes > before, "the script has missed its aim");
    (net, servers)
}

/// How often servers have applied those frames, and intakes have refused them.
fn effects(net: &Net, servers: &[NodeId]) -> (usize, u64) {
    let applied = servers.iter().flat_map(|&server| net[server].host.applied());
    let refused = (0..3).map(|intake| net.status(intake).counters.false_frames).sum();
    (applied.filter(|frame| *frame.payload == [9; 8]).count(), refused)
}

fn assert_purges_arrive(net: &mut Net, servers: &[NodeId]) {
    let purge = net.submit(0, 1);
    net.run_until(secs(2), |net| servers.iter().all(|&server| net.has_applied(server, purge)));
}

#[test]
fn a_forged_frame_with_no_signature_is_neither_applied_nor_passed_on() {
    for ahead in [2, 1 << 30] {
        let (mut net, servers) = with_stray_frames(ahead, false);
        net.run_with_purges(secs(150), 1, ms(20));
        assert_eq!(effects(&net, &servers), (0, 0), "{ahead} ahead");
        assert_purges_arrive(&mut net, &servers);
    }
}

/// No vouch ever reaches them, so each server forgets them after a minute, and must not then get them back from another.
#[test]
fn signed_frames_that_were_never_saved_die_out() {
    for ahead in [2, 1 << 30] {
        let (mut net, servers) = with_stray_frames(ahead, true);
        net.run_with_purges(secs(20), 1, ms(20));
        let early = effects(&net, &servers);
        assert!(early.0 > 20, "the script has missed its aim");
        net.run_with_purges(secs(130), 1, ms(20));
        assert_eq!(effects(&net, &servers), early, "{ahead} ahead");
        assert_purges_arrive(&mut net, &servers);
    }
}

/// A feeder tells its members where the logs are, so a stolen one can answer in their place.
#[test]
fn a_server_cannot_empty_a_returning_ones_cache_by_saying_that_the_logs_lack_its_backlog() {
    let (mut net, [_, member]) = honest();
    miss_a_minute(&mut net, &[member]);
    net.drop_if(move |packet| packet.to == member && packet.is_catch_up());
    let mut lies = 0;
    for _ in 0..50 {
        for packet in net.record(|net| net.run(ms(100))).into_iter().filter(|it| it.to == member) {
            let (Message { from, mut body, .. }, network) = Message::decode(&packet.bytes, 3).unwrap();
            let Body::CatchUp(SwarmMessage::Offer(offer)) = &mut body else { continue };
            let Some(gone) = &mut offer.gone else { continue };
            gone.fill(Position(u64::MAX / 2));
            let mut outbox = Outbox::new(from);
            outbox.network = network;
            net.inject(member, outbox.encode(&body, &[]));
            lies += 1;
        }
    }
    assert!(lies > 0, "the script has missed its aim");
    net.heal();
    net.run_until(secs(10), |net| net.is_serving(member));
    assert_eq!(net[member].host.last_resorts(), []);
}

/// A server that has no cache at all calls it unguarded. Returns its honest neighbour.
fn with_a_false_claim() -> (Net, NodeId) {
    let (mut net, [neighbour, thief]) = honest();
    let id = ServerId::named("stolen");
    net[thief].config.credentials =
        Credentials::Server(EdgeKeys { name: "stolen".into(), ..intake_keys().enrol(id) });
    net.restart(thief);
    net[thief].server_mut().unwrap().set_symptoms([Symptom::CacheUnguarded]);
    net.run(secs(1));
    (net, neighbour)
}

fn revoke_the_thief(net: &mut Net) {
    for intake in 0..3 {
        net.with_intake(intake, |intake, _, _| intake.set_revoked([ServerId::named("stolen")].into()));
    }
}

fn is_done_beside_a_false_claim(is_revoked: bool) -> bool {
    let (mut net, _) = with_a_false_claim();
    if is_revoked {
        revoke_the_thief(&mut net);
    }
    let purge = net.acknowledged_purge(0);
    let purge = net.outcome(purge).unwrap().unwrap();
    net.run(secs(15));
    net.with_intake(0, |intake, now, _| intake.receipt(now, purge, None, 0).done)
}

#[test]
#[should_panic(expected = "one edge's word holds up a receipt")]
fn known_issue_a_stolen_server_can_hold_up_every_receipt() {
    assert!(is_done_beside_a_false_claim(false), "one edge's word holds up a receipt");
}

#[test]
fn a_false_claim_delays_no_purge_or_change_and_each_receipt_names_whom_to_revoke() {
    let (mut net, neighbour) = with_a_false_claim();
    // The process from before the theft has a lease too, which changes wait for.
    net.run(STALENESS_BOUND);
    let purge = net.acknowledged_purge(0);
    let purge = net.outcome(purge).unwrap().unwrap();
    let receipts = |net: &mut Net| {
        [0, 1, 2].map(|at| net.with_intake(at, |intake, now, _| intake.receipt(now, purge, None, 0)))
    };
    for round in 0..15 {
        let fresh = net.submit(round % 3, 1);
        net.run_until(ms(150), |net| net.has_applied(neighbour, fresh));
        let version = net.acknowledged_change(round % 3, b"a revoked token");
        net.run_until(secs(1), |net| net.table_done() >= version);
        net.run_while(secs(2), |net| net.is_serving(neighbour));
    }
    for receipt in receipts(&mut net) {
        assert_eq!((receipt.applied, receipt.pending, receipt.held_by.as_deref()), (1, 1, Some("stolen")));
    }
    revoke_the_thief(&mut net);
    net.run(STALENESS_BOUND);
    assert!(receipts(&mut net).iter().all(|receipt| receipt.done));
}

#[test]
fn a_revoked_server_holds_up_no_receipt() {
    assert!(is_done_beside_a_false_claim(true));
}

#[test]
fn a_server_that_is_off_the_list_is_behind_once_an_intake_has_a_next_key() {
    let mut net = Net::new(3);
    let [agent] = net.add_city("north");
    net[agent].uses_origins = false;
    net.restart(agent);
    net.run(secs(3));
    net.leave(agent);
    net.run(secs(5));
    let (kept, _) = net.with_intake(2, |intake, now, _| intake.kept_servers_after(now, None));
    let behind = |net: &mut Net, intake| {
        let servers = net.with_intake(intake, |intake, now, _| intake.missing_servers(now))?;
        Some(Vec::from_iter(servers.iter().map(|server| server.key_behind)))
    };
    net[2].config.credentials = Credentials::Intake(IntakeKeys::between(None, &[7; 32], Some(&[8; 32])));
    net.restart(2);
    net.with_intake(2, |intake, now, _| intake.remember_servers(now, kept, secs(5)));
    net.run(secs(5));
    assert_eq!(behind(&mut net, 2), None, "the others may know of more");
    for intake in [1, 2] {
        net.with_intake(intake, |intake, now, _| intake.settle_servers(now, false));
    }
    assert_eq!([1, 2].map(|intake| behind(&mut net, intake)), [Some(vec![false]), Some(vec![true])]);
}
