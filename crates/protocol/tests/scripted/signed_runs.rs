//! A server checks one signature for a run of frames, and a lying relay gains nothing by that.

use larkspur_frame::signature::Signature;
use larkspur_protocol::{Credentials, Frame, Position, Signer};
use larkspur_push::PushPacket;
use larkspur_push::batch::Batches;
use larkspur_types::work::{self, Work};
use larkspur_wire::Message;

use crate::network::{Net, NodeId, intake_keys, kind, ms, secs};

const FALSE: [Signature; 2] = [Signature([0; _]), Signature([0xff; _])];

/// A city has missed a run of full frames, and a relay is about to give them to its head.
struct MissedRun {
    net: Net,
    head: NodeId,
    member: NodeId,
    header: Vec<u8>,
    frames: Vec<Frame>,
    checked: u64,
}

impl MissedRun {
    fn new() -> Self {
        let mut net = Net::new(3);
        let ([head, member], [relay]) = (net.add_city("north"), net.add_city("south"));
        let of_relay = net.record(|net| net.run(secs(1))).into_iter().find(|it| it.from == relay).unwrap();
        net.drop_if(move |packet| packet.to == head || packet.to == member);
        let before = net[relay].host.applied().count();
        let purges = net.submit(0, 12 * 128);
        net.run_until(ms(100), |net| net.has_applied(relay, purges));
        net.run(ms(5));
        let frames = Vec::from_iter(net[relay].host.applied().skip(before).cloned());
        assert!(frames.len() == 12 && frames.iter().all(|it| !it.borrowed().tip().ends_chunk()));
        let checked = net.status(head).counters.signatures_checked;
        Self { net, head, member, header: of_relay.header().to_vec(), frames, checked }
    }

    fn signature(&self, frame: &Frame) -> Signature {
        let (network, credentials) = (self.net.status(0).network.0, &Credentials::Intake(intake_keys()));
        Signer { network, credentials }.sign(frame.stream, frame.borrowed().tip()).unwrap()
    }

    /// One datagram, which the head reads without ending its turn.
    fn give(&mut self, frame: &Frame, signature: Option<Signature>) {
        self.give_to(self.head, frame, signature);
    }

    fn give_to(&mut self, server: NodeId, frame: &Frame, signature: Option<Signature>) {
        let mut batches = Batches::new(usize::MAX);
        batches.add_whole(frame.borrowed(), |_| signature);
        let batch = batches.finish().next().unwrap();
        self.net.inject(server, &[&self.header[..], &[kind::REPAIR, 0], &batch].concat());
    }

    fn give_truly_signed(&mut self) {
        for frame in self.frames.clone() {
            self.give(&frame, Some(self.signature(&frame)));
        }
    }

    /// False frames that go on from the true ones, each naming the one before.
    fn sequel(&self, length: usize) -> Vec<Frame> {
        let next = |last: &Frame| {
            let payload = [9; 1024 + 8].into_iter().chain(last.borrowed().tip().link.0).collect();
            Some(Frame { position: Position(last.position.0 + 1), ..last.with(payload) })
        };
        std::iter::successors(self.frames.last().cloned(), next).skip(1).take(length).collect()
    }

    fn has_exactly_the_run(&self, server: NodeId) -> bool {
        let first = self.frames[0].position;
        let is_since = |it: &&Frame| it.stream == 0 && it.position >= first;
        let mut applied = Vec::from_iter(self.net[server].host.applied().filter(is_since).cloned());
        applied.sort_by_key(|it| it.position);
        applied == self.frames
    }

    /// Ends the head's turn, in which it must apply the true frames and no other. Returns how many checks it has made.
    fn end_turn(&mut self) -> u64 {
        self.net.advance();
        assert!(self.has_exactly_the_run(self.head));
        self.net.status(self.head).counters.signatures_checked - self.checked
    }
}

#[test]
fn a_run_costs_one_check_however_many_datagrams_and_copies_bring_it() {
    let mut run = MissedRun::new();
    (0..2).for_each(|_| run.give_truly_signed());
    assert_eq!(run.end_turn(), 1);
    run.give_truly_signed();
    assert_eq!(run.end_turn(), 1);
}

#[test]
fn false_newer_frames_hide_no_true_run_and_cost_one_check_each() {
    let mut run = MissedRun::new();
    run.give_truly_signed();
    let stolen = run.signature(&run.frames[11]);
    for frame in run.sequel(5) {
        (0..3).for_each(|_| run.give(&frame, Some(stolen)));
    }
    assert_eq!(run.end_turn(), 5 + 1);
    assert_eq!(run.end_turn(), 5 + 1);
}

#[test]
fn a_false_signature_on_a_true_frame_hides_no_true_one() {
    for is_lie_first in [true, false] {
        let mut run = MissedRun::new();
        let lie = |run: &mut MissedRun| FALSE.map(|it| run.give(&run.frames[11].clone(), Some(it)));
        is_lie_first.then(|| lie(&mut run));
        run.give_truly_signed();
        lie(&mut run);
        assert!(run.end_turn() <= 3);
    }
}

#[test]
fn a_flood_in_the_same_turn_pushes_no_true_run_out_of_quarantine() {
    let mut run = MissedRun::new();
    run.give_truly_signed();
    run.sequel(5000).iter().for_each(|frame| run.give(frame, None));
    assert_eq!(run.end_turn(), 1);
}

/// The member loses the datagram with the one signature that the head has checked, and every sum that could rebuild it.
#[test]
fn a_server_passes_on_no_signature_that_it_has_not_checked_and_can_still_prove_its_run() {
    let mut run = MissedRun::new();
    for (place, frame) in run.frames.clone().iter().enumerate() {
        run.give(frame, Some(if place == 11 { run.signature(frame) } else { FALSE[0] }));
    }
    let (head, member, mut pushes) = (run.head, run.member, 0);
    run.net.heal();
    run.net.drop_if(move |packet| {
        let is_push = (packet.from, packet.to, packet.kind()) == (head, member, kind::PUSH);
        pushes += usize::from(is_push);
        let is_local = [packet.from, packet.to].iter().all(|node| [head, member].contains(node));
        !is_local || is_push && pushes > 8
    });
    assert_eq!(run.end_turn(), 1);
    let sent = run.net.record(|net| net.run(ms(100)));
    assert!(
        sent.iter().any(|it| (it.to, it.kind()) == (member, kind::REPAIR)),
        "the script has missed its aim"
    );
    assert!(run.has_exactly_the_run(member));
    assert_eq!(run.net.status(member).counters.false_frames, 0);
}

/// The member gets the head's run, which has one signature, less the datagram of the tenth frame, all sums and
/// all digests.
#[test]
fn a_server_that_loses_one_frame_of_a_run_pulls_no_other() {
    for is_lied_to in [false, true] {
        let mut run = MissedRun::new();
        run.give_truly_signed();
        let (head, member, lost) = (run.head, run.member, run.frames[9].clone());
        run.net.heal();
        run.net.drop_if(move |packet| {
            let Message { tail, .. } = Message::decode(&packet.bytes, 3).unwrap().0;
            let has_lost = tail.windows(lost.payload.len()).any(|bytes| *bytes == *lost.payload);
            let is_local = [packet.from, packet.to].iter().all(|node| [head, member].contains(node));
            !is_local
                || matches!(packet.kind(), kind::ASK | kind::ANSWER)
                || packet.kind() == kind::PUSH
                    && (has_lost || PushPacket::decode(tail).unwrap().sum.is_some())
        });
        // A false frame in the hole must not pass for the rest of the run.
        if is_lied_to {
            run.give_to(member, &Frame { stamp_us: 0, ..run.frames[9].clone() }, None);
        }
        let repaired = run.net.status(head).counters.repair_bytes_sent;
        // The stream's spacing decides how long the member waits for another way. Its first pull must then be enough.
        let pulls = |net: &Net| net.status(member).counters.repair_requests_sent;
        let before = pulls(&run.net);
        run.net.run_until(ms(20), |net| pulls(net) > before);
        run.net.run(ms(3));
        assert!(run.has_exactly_the_run(member));
        let frames = (run.net.status(head).counters.repair_bytes_sent - repaired) / 1024;
        assert!(frames == 1 || is_lied_to, "{frames} frames were sent again");
    }
}

/// Both ways bring each run, and the second copy must cost less than its frames would.
#[test]
fn a_copy_of_a_run_is_dropped_unread() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    let sent = net.record(|net| _ = net.run_with_purges(ms(300), 0, ms(1)));
    net.run(ms(50));
    let duplicated = net.status(server).counters.frames_duplicated;
    work::drain(|_, _| {});
    for packet in sent.iter().filter(|it| (it.to, it.kind()) == (server, kind::PUSH)) {
        net.inject(server, &packet.bytes);
    }
    let (copies, mut read) = (net.status(server).counters.frames_duplicated - duplicated, 0);
    work::drain(|kind, count| read += count * u64::from(kind == Work::OfferedFrame));
    assert!(copies > 100 && read < copies * 2 / 3, "{read} of {copies} were read");
}

/// The only signed frame of a seal is lost everywhere, and its intake dies. The frames before it may be saved.
#[test]
fn a_run_whose_signed_frame_dies_with_its_intake_still_arrives() {
    let mut net = Net::new(3);
    let ([head, member], [far]) = (net.add_city("north"), net.add_city("south"));
    net.run(secs(1));
    net.hold_if(|packet| packet.from == 0);
    let first = net.submit(0, 128);
    let last = net.submit(0, 3 * 128);
    let sent = net.record(|net| net.run(ms(4)));
    net.crash(0);
    net.heal();
    let mut served = std::collections::BTreeSet::new();
    for packet in sent.iter().filter(|it| (it.from, it.kind()) == (0, kind::PUSH) && it.bytes.len() > 1024) {
        served.insert(packet.to).then(|| net.inject(packet.to, &packet.bytes));
    }
    net.run(ms(3));
    assert!(served.contains(&head) && !net.has_applied(head, first), "the script has missed its aim");
    let servers = [head, member, far];
    net.run_until(ms(150), |net| servers.iter().all(|&it| net.has_applied(it, first)));
    net.run(secs(12));
    assert!(!net.has_applied(head, last), "the signed frame has outlived its intake");
    assert!(servers.iter().all(|&it| net.is_serving(it) && net[it].host.last_resorts().is_empty()));
}

/// A liar mixes true and false frames and signatures, while grants come and honest peers bring no frame.
#[test]
fn no_mixture_of_lies_within_turns_applies_a_false_frame_or_loses_a_true_one() {
    for seed in 0..20 {
        let (mut run, mut random) = (MissedRun::new(), fastrand::Rng::with_seed(seed));
        let (servers, sequel) = ([run.head, run.member], run.sequel(3));
        run.net.heal();
        run.net.drop_if(move |packet| {
            servers.contains(&packet.to)
                && !servers.contains(&packet.from)
                && (packet.carries_frames() || packet.is_catch_up())
        });
        let odds = random.u8(2..30);
        for _ in 0..300 {
            let of = |random: &mut fastrand::Rng| run.frames[random.usize(..12)].clone();
            let (real, other) = (of(&mut random), of(&mut random));
            let signature = match random.u8(..odds) {
                0 => Some(run.signature(&real)),
                1 => Some(run.signature(&other)),
                _ => random.choice([None, Some(FALSE[0]), Some(FALSE[1])]).unwrap(),
            };
            let frame = match random.u8(..6) {
                0 => Frame { stamp_us: real.stamp_us + random.u64(1..9), ..real },
                1 => Frame { skipped: random.u64(1..4), ..real },
                2 => Frame { position: other.position, ..real },
                3 => sequel[random.usize(..3)].clone(),
                _ => real,
            };
            run.give_to(servers[random.usize(..2)], &frame, signature);
            if random.u8(..8) == 0 {
                run.net.run(ms(random.u64(1..40)));
            }
        }
        run.net.heal();
        run.net.run(secs(2));
        assert!(
            servers.iter().all(|&it| run.has_exactly_the_run(it) && run.net.is_serving(it)),
            "seed {seed}"
        );
    }
}
