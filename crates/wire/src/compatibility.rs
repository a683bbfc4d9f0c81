//! Holds the wire to its golden bytes, and to the rule by which later releases add to it.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::{City, Roster, RosterProof, SignedRoster, Voters};
use larkspur_catch_up::{self as catch_up, ChunkName, LogSource, Neighbours, Offer, PackedSpans};
use larkspur_credentials::{IntakeKeys, MacKey, ServerId, ShortKey};
use larkspur_frame::trailer::Link;
use larkspur_frame::{Frame, FrameRef, Payload};
use larkspur_push::batch::Batches;
use larkspur_push::{Feed, PushPacket, Spacing, Subscription, Sum};
use larkspur_table::{
    Ballot, Base, Parcel, Proposal, Registers, RevisionId, TableParcel, TablePiece, TableRequest,
};
use larkspur_transport::{BlobLabel, Piece, PieceRequest, RequestNumbers};
use larkspur_types::Time;
use larkspur_types::position::{Position, Positions, Progress};
use larkspur_types::span::{Span, SpanSet};
use serde::{Deserialize, Serialize};

use crate::ask_batch::{AskBatch, PackedAsks};
use crate::city::{CityId, CityView, Join, MemberReport, Placement};
use crate::digest::{Digest, StreamDigest};
use crate::envelope::{Envelope, Undecodable};
use crate::exchange::{GossipAnswer, GossipAsk, Nonce, Pulse};
use crate::fence::Fence;
use crate::heartbeats::{BareHeartbeat, FleetNews, Heartbeat, Heartbeats};
use crate::last_address::LastAddress;
use crate::lease::{
    About, CarriedAsk, CarriedGrant, Confirmation, CourierProbe, CourierReply, CourierRequest, Grant,
    GrantBatch, LeaseAsk, Poll, RollCall, SignedAsk, SignedGrant, Wants,
};
use crate::message::{Body, Message, Pull};
use crate::outbox::Outbox;
use crate::overlay::{OverlayMessage, OverlayRole, Profile, Rank, Route};
use crate::report::{AppliedReport, DiskStanding, RecoveryReport, Report};
use crate::short_lease::{Alias, ShortAsk, ShortGrant};
use crate::subscription::Way;
use crate::vouch::{AppliedMark, ClockReading, StreamTime, StreamVouch, Vouch};

/// One message on each line, for a network of two intakes. Once released, lines are only ever added.
const GOLDEN: &str = include_str!("golden.txt");
const INTAKES: usize = 2;

const NONCE: Nonce = Nonce { incarnation: 0x1122_3344_5566_7788, sent: Time::from_nanos(1_000_001) };
const ECHO: Nonce = Nonce { incarnation: 0x0102_0304_0506_0708, sent: Time::from_nanos(2_000_002) };
const SPAN: Span = Span { after: Position::new(1, 300), through: Position::new(1, 310) };
const READING: ClockReading = ClockReading { epoch: 3, micros: 4_000_000 };
const TIME: StreamTime = StreamTime { estimate: READING, is_from_disk: true };
const LINK: Link = Link(*b"twelve bytes");
const BALLOT: Ballot = Ballot { round: 9, intake: 1, epoch: 4 };
const REVISION: RevisionId = RevisionId { version: 21, id: 0xa1a2 };
const NEXT_REVISION: RevisionId = RevisionId { version: 22, id: 0xb1b2 };
const FRAME: FrameRef = Frame {
    stream: 1,
    position: SPAN.through,
    skipped: 2,
    stamp_us: 5_000_000,
    payload: Payload(b"a purge!"),
};

fn address(host: u8) -> SocketAddr {
    ([192, 0, 2, host], 7400).into()
}

fn positions(first: u64) -> Positions {
    [Position(first), Position(first + 1)].into_iter().collect()
}

fn progress(first: u64) -> Progress {
    Progress { positions: positions(first), table: first + 2 }
}

fn city() -> City {
    City { name: "oslo".into(), location: Some((59.5, 10.75)) }
}

/// Has one window of each form.
fn digest() -> Digest {
    let stream = |after| {
        let mut held = SpanSet::through(Position(50));
        held.insert(Span { after: Position(after), through: Position(after + 2) });
        StreamDigest::new(&held, Position(10))
    };
    [stream(52), stream(900)].into_iter().collect()
}

fn profile(role: OverlayRole) -> Option<Profile> {
    let route = Route {
        cost_us: 40_000,
        transit: [[1, 2], [3, 4]].into_iter().collect(),
        children: 5,
        places_x8: 48,
        weight: 300,
        is_borrowed: true,
        is_dry: false,
        is_shaky: true,
    };
    Some(Profile {
        city: CityId::of(&city()),
        role,
        routes: [Some(route), None].into_iter().collect(),
        link_bytes_per_s: Some(3_000_000),
        is_lossy: true,
        is_one_machine: false,
        lag_ms: 9,
    })
}

fn spacing() -> Spacing {
    Spacing::new(Duration::from_millis(9))
}

fn ask() -> Body {
    Body::Ask(Box::new(GossipAsk {
        roster: 6,
        nonce: NONCE,
        digest: digest(),
        table: 21,
        table_voucher: Some(larkspur_credentials::Mac([5; 16])),
        subscribe: Some(Subscription {
            feeds: [None, Some(Feed { spacing: spacing(), is_second: true, may_announce: true })]
                .into_iter()
                .collect(),
            link_bytes_per_s: Some(3_000_000),
            limit_bytes_per_s: Some(3_100_000),
            has_backlog: true,
            loss_percent: 9,
        }),
        profile: profile(OverlayRole::Feeder {
            way: Way::new(0, 2),
            rank: Some(Rank { following: crate::Following::OtherMachines, term: 6, incarnation: 7 }),
        }),
        wants_peers: true,
        member: Some(MemberReport {
            machine: 12,
            lag_ms: 9,
            queue_ms: 2,
            suspect: Some(address(2)),
            is_connected: true,
        }),
    }))
}

fn answer(placement: Placement) -> Body {
    Body::Answer(Box::new(GossipAnswer {
        nonce: ECHO,
        pulse: Pulse::at(NONCE.sent),
        waited_us: 300,
        digest: digest(),
        table: 21,
        profile: profile(OverlayRole::Intake { index: 1, epoch: 4 }),
        placement: Some(placement),
    }))
}

fn view() -> Placement {
    Placement::View(Box::new(CityView {
        term: 6,
        parents: [2, 3].map(address).into_iter().collect(),
        way: Way::new(1, 2),
        spacings: [spacing(), Spacing::NONE].into_iter().collect(),
        rest_ms: Some(800),
        couriers: [address(8)].into_iter().collect(),
        line: [address(6)].into_iter().collect(),
        is_one_machine: true,
        peer: address(5),
        neighbours: [address(7)].into_iter().collect(),
        stand_ins: [None, Some(address(9))].into_iter().collect(),
        stub_link_bytes_per_s: Some(3_000_000),
    }))
}

fn report(recovered: bool, is_held: bool) -> Body {
    let accepted = Some(Proposal { ballot: Ballot { round: 8, ..BALLOT }, revision: NEXT_REVISION });
    Body::Report(Box::new(Report {
        roster: 5,
        is_stuck: !recovered,
        abstains: !recovered,
        greeting: is_held.then_some(NONCE),
        wall_ms: 1_800_000_000_000,
        index: 1,
        receiver: 0,
        epoch: 4,
        recovered,
        voters: Voters::new(7, 3, 0..2),
        is_caught_up: recovered,
        nonce: NONCE,
        echo: Some(ECHO),
        has_majority: recovered,
        recovery: RecoveryReport {
            disk: DiskStanding {
                is_outdated: !recovered,
                is_proven: false,
                is_verified: recovered,
                trusts_receiver: true,
            },
            jumps: 2,
            shown_version: 7,
            write_count: Position(8),
            receivers_write_count: Position(9),
            last_addresses: [LastAddress::default(), LastAddress::IN_DOUBT].into_iter().collect(),
            holder: is_held.then(|| ([10, 0, 0, 9], 7000).into()),
            lacks_frames: false,
        },
        fences: [
            Fence { epoch: 3, claimant: None, branch: crate::fence::Branch { since: 2, name: 6, parent: 7 } },
            Fence { epoch: 4, claimant: Some(5), ..Fence::default() },
        ]
        .into_iter()
        .collect(),
        synced: positions(10),
        discarded: positions(20),
        table: Registers { promised: BALLOT, committed: REVISION, accepted },
        clocks: [TIME, StreamTime::default()].into_iter().collect(),
        applied: AppliedReport {
            progress: progress(30),
            settled: progress(40),
            in_touch: Some(progress(50)),
            circle: recovered.then_some(77),
        },
        has_heard_servers: recovered,
    }))
}

fn edge_key() -> MacKey {
    IntakeKeys::new(&[7; 32]).enrol(ServerId(5)).key
}

fn mark() -> AppliedMark {
    [(Position(33), Some(LINK)), (Position(31), None)].into_iter().collect()
}

fn lease_ask(wants: Wants) -> SignedAsk {
    let about = About {
        address: address(3),
        city: city(),
        is_confirmed: true,
        aged_table: 19,
        loss_percent: Some(1.5),
        repaired_frames_per_s: 12,
        wants_origin_lease: true,
        asks_origins: true,
        predecessor: Some(8),
        ended: Some(9),
        health: 3,
        name: "oslo-1".into(),
        release: [0, 5, 1],
        intake_keys: larkspur_credentials::HeldKeys(0xa1a2_a3a4),
        former_name: Some("oslo-0".into()),
    };
    let ask = LeaseAsk {
        server: ServerId(5),
        nonce: NONCE,
        network: Default::default(),
        progress: progress(30),
        mark: Some(mark()),
        branches: 6,
        dated: Time::from_nanos(999),
        wants,
        echo: Some(ECHO),
        about: (wants == Wants::Lease).then(|| Box::new(about)),
    };
    SignedAsk::new(ask, &edge_key())
}

fn lease_messages() -> [(&'static str, Body); 6] {
    let probe = CourierProbe { nonce: ECHO, intake: 1, is_detour: true, number: 300 };
    let trail = || [address(2)].into_iter().collect();
    let (call, key) = (
        RollCall { round: 9, mark: mark(), branches: 6, table: 21, wants_grants: true },
        ShortKey::of(&edge_key()),
    );
    let full = |wants| CarriedAsk::Full(Box::new(lease_ask(wants)));
    let ask = ShortAsk::new(&call.subject(Default::default(), true), NONCE, -1, &key);
    let asks =
        [full(Wants::Nothing), full(Wants::Goal), CarriedAsk::Short { round: 9, has_reached: true, ask }];
    let (asks, _) = PackedAsks::fill(&asks, std::slice::from_ref(&call));
    let confirmation = Confirmation {
        intake: 1,
        address: address(4),
        clock: ECHO,
        network: Default::default(),
        vouch: Vouch(
            positions(40)
                .iter()
                .map(|&position| StreamVouch {
                    position,
                    link: Some(LINK),
                    unsaved: 3,
                    clock: READING,
                    is_from_disk: false,
                    guessed_ms: Some(20),
                })
                .collect(),
        ),
        table: 21,
        branches: 6,
    };
    let origins = Some(crate::origins::OriginGrant { date: Time::from_nanos(998), term_s: 3600 });
    let grant = Grant { answers: NONCE, date: Some(Time::from_nanos(999)), origins };
    let grant = CarriedGrant::Full(Box::new(SignedGrant::new(grant, &confirmation, &edge_key())));
    let short = CarriedGrant::Short(ShortGrant::new(&confirmation.subject(), ECHO, Some(Time::ZERO), &key));
    let grants = Some((confirmation.clone(), vec![grant.clone(), short]));
    let news = vec![
        FleetNews::Heartbeat(Box::new(Heartbeat::of(&lease_ask(Wants::Lease).ask).unwrap())),
        FleetNews::BareHeartbeats(Box::new(progress(30)), 2, vec![BareHeartbeat::new(ServerId(5), NONCE)]),
        FleetNews::Stranger(Alias::of(7)),
    ];
    [
        ("origins", Body::Origins(Box::new(crate::origins::OriginMessage::example(address(3))))),
        ("heartbeats", Body::Heartbeats(Heartbeats { sound_servers: 40, branches: 6, news })),
        ("lease_ask", Body::LeaseAsk(Box::new(CourierRequest { ask: full(Wants::Lease), is_polled: true }))),
        (
            "lease_asks",
            Body::LeaseAsks(Box::new(AskBatch { intake: 1, trail: trail(), probe: Some(probe), asks })),
        ),
        (
            "lease_grants",
            Body::LeaseGrants(Box::new(GrantBatch {
                trail: trail(),
                probe,
                pulse: Pulse::at(NONCE.sent),
                is_poor: true,
                grants,
                strangers: vec![Alias::of(7)],
            })),
        ),
        (
            "lease_grant",
            Body::LeaseGrant(Box::new(CourierReply {
                grant: Some((confirmation, grant)),
                poll: Some(Poll::new(&call, 3, true)),
            })),
        ),
    ]
}

fn encoded(value: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).unwrap()
}

fn debt_messages() -> [(&'static str, Body); 4] {
    use crate::{HandedOffFrame, HandoffMessage, RepeatInquiry};
    let (stream, position) = (1, SPAN.through);
    let frame = HandedOffFrame { stream, position, stamp_us: 4_000_000 };
    let answer = Some((6, [SPAN.after, SPAN.through].into_iter().collect()));
    let inquiry = RepeatInquiry { stream, position, frames: 0x82, index: 3, branch: 700, answer };
    [
        ("handoff_offer", Body::Handoff(HandoffMessage::Offer { frame, is_recent: true })),
        ("handoff_known", Body::Handoff(HandoffMessage::Known(frame))),
        ("handoff_saved", Body::Handoff(HandoffMessage::Saved(frame))),
        ("repeat_inquiry", Body::RepeatInquiry(Box::new(inquiry))),
    ]
}

fn departure_messages() -> [(&'static str, Body); 8] {
    use crate::{Departure, DepartureMessage, DepartureTopic, Goodbye, OperatorsWord};
    let (id, voters) = ((ServerId(5), 6), Voters::new(3, 4, 0..3));
    let goodbye: Goodbye = postcard::from_bytes(&[&[5, 2, 6, 7][..], &[9; 32]].concat()).unwrap();
    let of = |topic| Body::Departures(Box::new(DepartureMessage { index: 1, voters, topic }));
    let word = |word| of(DepartureTopic::Word { number: 7, incarnation: 8, word });
    let departures = [
        Departure::Stopped,
        Departure::OffAfter(Time::ZERO + Duration::from_nanos(7)),
        Departure::Ended,
        Departure::Retired(Duration::from_secs(8)),
    ];
    [
        ("goodbye", Body::Goodbye(Box::new(goodbye.clone()))),
        ("goodbye_heard", Body::GoodbyeHeard { intake: 1, mac: goodbye.mac }),
        ("silent", of(DepartureTopic::Silent(vec![id]))),
        ("departed", of(DepartureTopic::Departed(departures.map(|it| (id, it)).into()))),
        ("word_are_off", word(OperatorsWord::AreOff(vec![id]))),
        ("word_unlisted_are_off", word(OperatorsWord::UnlistedAreOff)),
        ("word_files_are_current", word(OperatorsWord::FilesAreCurrent)),
        ("heeded", of(DepartureTopic::Heeded { number: 7 })),
    ]
}

/// With so many entries in each list, all of them this one.
fn endings_messages(entries: usize, (number, span): (u64, Span)) -> [(&'static str, Body); 4] {
    use crate::{Endings, EndingsAnswer, EndingsMessage, EndingsPart, MAX_STREAM_ENDINGS, StreamEndings};
    let (tip, from) = (larkspur_frame::trailer::Tip { position: span.through, link: LINK }, ServerId(number));
    let of = |part, endings: Option<Endings>| {
        let answer = endings.map(|endings| EndingsAnswer {
            voters: Voters::new(3, 4, 0..2),
            endings,
            rest: Some(part),
        });
        Body::Endings(Box::new(EndingsMessage { index: 1, asked: NONCE, part, answer }))
    };
    let few = entries.min(MAX_STREAM_ENDINGS);
    let (last_shared, repeated) = (vec![(number as u32, tip); few], vec![(number, span); few]);
    let endings = StreamEndings { last: Some(tip), last_shared, repeated };
    let bound =
        std::iter::repeat_n(span.through, entries.min(larkspur_types::position::MAX_INTAKES)).collect();
    let word = Nonce { incarnation: number, sent: Time::from_nanos(number) };
    let retirements = Endings::Retirements(vec![(from, Duration::from_nanos(number)); entries]);
    [
        ("endings_ask", of(EndingsPart::Stream(1), None)),
        (
            "endings_of_stream",
            of(EndingsPart::Stream(1), Some(Endings::Stream { endings, branches: 6, bound })),
        ),
        (
            "endings_of_holds",
            of(EndingsPart::Holds { from }, Some(Endings::Holds(vec![(from, word); entries]))),
        ),
        ("endings_of_servers", of(EndingsPart::Retirements { from }, Some(retirements))),
    ]
}

#[test]
fn the_longest_endings_fit_a_datagram() {
    let span = Span { after: Position(u64::MAX - 1), through: Position(u64::MAX) };
    let from = (std::net::Ipv6Addr::LOCALHOST, u16::MAX).into();
    let mut outbox = Outbox::new(from).proving_with(Some(IntakeKeys::new(&[7; 32])));
    for (name, body) in endings_messages(crate::ENDINGS_IN_A_MESSAGE, (u64::MAX, span)) {
        // A detour wraps it in another message.
        let tail = outbox.encode(&body, &[]).to_vec();
        let bytes = outbox.encode(&Body::Forward { intake: 1, hops_left: 0 }, &tail).len();
        assert!(bytes <= larkspur_base::MAX_WHOLE_BYTES, "{name} has {bytes} bytes");
    }
}

/// Every kind with its tail, and every variant of the types inside them.
fn messages() -> Vec<(&'static str, Body, Vec<u8>)> {
    let mut batches = Batches::new(usize::MAX);
    batches.add_whole(FRAME, |_| None);
    let (entry, frame) = (batches.finish().next().unwrap(), encoded(FRAME));
    let packet =
        PushPacket { number: 7, next_ms: 5, sum: Some(Sum { covers: 3, bytes: b"sum" }), batch: &entry };
    let name = ChunkName { stream: 1, position: SPAN.through };
    let ticket = RequestNumbers { transfer: 4, request: 300 };
    let piece =
        Piece { ticket, label: Some(BlobLabel { length: 3000, checksum: 9 }), index: 2, waited_us: 55 };
    let bundles = [("chunk_piece", Body::CatchUp(catch_up::SwarmMessage::Piece(piece)), frame)];
    let logs = [LogSource { address: address(0), round_trip_ms: 80 }].into_iter().collect();
    let spans = || PackedSpans::new([(1, SPAN)]);
    let neighbours = Neighbours {
        host: vec![address(2)],
        city: vec![address(3)],
        seeders: vec![address(4)],
        logs,
        region: vec![address(5)],
    };
    let chunk_ask = catch_up::OfferRequest {
        wanted: spans(),
        sent: Time::ZERO,
        copies: 2,
        wants_neighbours: true,
        relays: Some(1),
    };
    let gone = Some(Positions::zero(INTAKES));
    let offer = Offer { asked: Time::ZERO, ready: spans(), coming: spans(), declined: spans(), gone };
    let fetch =
        PieceRequest { name, ticket, copies: 2, met_queue: true, indexes: [2, 200].into_iter().collect() };
    let parcel = |base| Parcel { base, through: NEXT_REVISION, has_secrets: true, bytes: 3000 };
    let table_request =
        TableRequest { held: REVISION, wants_secrets: false, wants_snapshot: true, wants_sealed: true };
    let table_parcel = TableParcel { parcel: parcel(Base::Revision(REVISION)), ballot: Some(BALLOT) };
    let table_fetch = PieceRequest {
        name: parcel(Base::Nothing { edition: 6 }),
        ticket,
        copies: 1,
        met_queue: false,
        indexes: fetch.indexes.clone(),
    };
    let ipv6 = (std::net::Ipv6Addr::LOCALHOST, 7400).into();

    let signature = larkspur_credentials::Signature([6; 64]);
    let plain = [
        ("pull", Body::Pull(Pull { wanted: vec![(1, SPAN)] })),
        ("ask", ask()),
        ("answer_with_view", answer(view())),
        ("answer_with_redirect", answer(Placement::Redirect(address(2)))),
        ("join", Body::Join(Join { city: CityId::of(&city()), dead_head: Some(address(2)) })),
        ("welcome", Body::Welcome(address(2))),
        ("leave", Body::Leave { incarnation: 7 }),
        ("peers", Body::Overlay(OverlayMessage::Peers(vec![address(2), ipv6]))),
        ("report", report(true, false)),
        ("report_to_a_rival", report(false, true)),
        ("chunk_ask", Body::CatchUp(catch_up::SwarmMessage::Ask(Box::new(chunk_ask)))),
        ("chunk_offer", Body::CatchUp(catch_up::SwarmMessage::Offer(Box::new(offer)))),
        ("chunk_neighbours", Body::CatchUp(catch_up::SwarmMessage::Neighbours(Box::new(neighbours)))),
        ("chunk_fetch", Body::CatchUp(catch_up::SwarmMessage::Fetch(Box::new(fetch)))),
        ("table_request", Body::TableRequest(Box::new(table_request))),
        ("witness", Body::Witness),
        ("intake_leave", Body::IntakeLeave { incarnation: 7 }),
        (
            "roster",
            Body::Roster(RosterProof(Some(Box::new(SignedRoster {
                roster: Roster::founding([("oslo".into(), address(2))]),
                signature,
            })))),
        ),
        (
            "introduction",
            Body::Introduction(super::Introduction {
                roster: RosterProof(None),
                is_confirmed: true,
                is_intake: false,
                is_reply: true,
            }),
        ),
        (
            "blank",
            Body::Blank(super::Blank {
                index: 1,
                receiver: 0,
                voters: larkspur_base::Voters::new(7, 0, 0..2),
                table: Some(larkspur_base::NetworkId(8)),
                latest: larkspur_base::NetworkId(9),
                nonce: NONCE,
            }),
        ),
        (
            "former_table",
            Body::FormerTable(super::FormerTable { version: 5, voucher: larkspur_credentials::Mac([3; _]) }),
        ),
        ("address_proof_wanted", Body::AddressProofWanted),
        (
            "address_proof",
            Body::AddressProof(Box::new(crate::addresses::AddressProof { index: 1, epoch: 4, signature })),
        ),
        ("rival", Body::Overlay(OverlayMessage::Rival(address(2)))),
        ("train_wanted", Body::Overlay(OverlayMessage::TrainWanted { cars: 20 })),
        ("car", Body::Overlay(OverlayMessage::Car)),
        ("queueing", Body::Queueing(crate::Queueing { delay_us: 4_500, is_behind: true })),
    ];
    let with_tails = [
        ("push", Body::Push, packet.encode()),
        ("repair", Body::Repair, entry),
        ("forward", Body::Forward { intake: 1, hops_left: 6 }, b"a message".to_vec()),
        ("table_parcel", Body::TableParcel(table_parcel), b"entries".to_vec()),
        ("table_fetch", Body::TableFetch(Box::new(table_fetch)), Vec::new()),
        ("table_piece", Body::TablePiece(TablePiece { has_secrets: true, piece }), b"entries".to_vec()),
        ("table_offer", Body::TableOffer, b"edit".to_vec()),
    ];
    plain
        .into_iter()
        .chain(lease_messages())
        .map(|(name, body)| (name, body, Vec::new()))
        .chain(with_tails)
        .chain(bundles)
        .chain(debt_messages().map(|(name, body)| (name, body, Vec::new())))
        .chain(departure_messages().map(|(name, body)| (name, body, Vec::new())))
        .chain(endings_messages(1, (5, SPAN)).map(|(name, body)| (name, body, Vec::new())))
        .chain([(
            "capacity",
            Body::Capacity(crate::CityCapacity { purges_per_s: 150_000, servers: 44 }),
            Vec::new(),
        )])
        .collect()
}

fn message(body: impl Serialize, appended: &[u8], tail: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Envelope { from: address(1), network: Default::default(), body, appended, tail }.encode(&mut bytes);
    bytes
}

/// What this release makes of a message, written out again.
fn understood(bytes: &[u8]) -> Result<Vec<u8>, Undecodable> {
    let (Message { from, body, tail }, _) = Message::decode(bytes, INTAKES)?;
    Ok(Outbox::new(from).encode_as(false, &body, tail).to_vec())
}

fn kind(body: &Body) -> u8 {
    encoded(body)[0]
}

#[test]
fn every_message_has_its_golden_bytes() {
    let mut lines = String::new();
    for (name, body, tail) in messages() {
        let bytes = Outbox::new(address(1)).encode_as(false, &body, &tail).to_vec();
        let patient = [&[larkspur_base::PATIENT_MARK], &bytes[1..]].concat();
        assert_eq!(understood(&patient).as_ref(), Ok(&bytes), "{name}");
        lines += &format!("{name} {}\n", bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>());
        assert_eq!(understood(&bytes), Ok(bytes), "{name}");
    }
    assert!(lines.lines().eq(GOLDEN.lines()), "the messages are now:\n{lines}");
}

#[test]
fn a_kind_without_golden_bytes_is_a_later_releases_and_not_malformed() {
    let known: Vec<_> = messages().iter().map(|(_, body, _)| u32::from(kind(body))).collect();
    for kind in (0..300).filter(|kind| !known.contains(kind)) {
        let newer = message((kind, u64::MAX, "a field"), &[], b"a tail");
        assert_eq!(understood(&newer), Err(Undecodable::UnknownKind), "kind {kind}");
    }
}

#[test]
fn fields_that_a_later_release_appends_leave_every_message_as_it_was() {
    for (name, body, tail) in messages() {
        for appended in [encoded(7u8), encoded((u64::MAX, vec![NONCE; 20]))] {
            let plain = Outbox::new(address(1)).encode_as(false, &body, &tail).to_vec();
            assert_eq!(understood(&message(&body, &appended, &tail)), Ok(plain), "{name}");
        }
    }
}

#[test]
fn a_later_release_reads_its_own_fields_and_does_without_them_from_this_one() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Newer {
        Push,
    }
    let read = |bytes: &[u8]| {
        let Envelope::<Newer> { body, appended, tail, .. } = Envelope::decode(bytes, |_| true).unwrap();
        (body, postcard::from_bytes::<u32>(appended).ok(), tail.to_vec())
    };
    let push = || Newer::Push;
    let older = message(Body::Push, &[], b"frames");
    assert_eq!(read(&older), (push(), None, b"frames".to_vec()));
    assert_eq!(read(&message(push(), &encoded(500u32), b"frames")), (push(), Some(500), b"frames".to_vec()));
}

#[test]
fn a_message_that_is_cut_short_or_of_another_version_is_malformed() {
    for (name, body, _) in messages() {
        let mut bytes = message(&body, b"appended", &[]);
        for length in 0..bytes.len() {
            assert_eq!(understood(&bytes[..length]), Err(Undecodable::Malformed), "{name} at {length}");
        }
        bytes[0] += 1;
        assert_eq!(understood(&bytes), Err(Undecodable::Malformed), "{name}");
    }
}
