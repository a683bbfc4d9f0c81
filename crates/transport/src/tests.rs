use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::*;

const LIMITS: TransferLimits = TransferLimits { piece_bytes: 1000, blob_bytes: 8 << 20 };
const STEP: Duration = Duration::from_micros(250);

enum Packet {
    Fetch(PieceRequest<u64>),
    Piece(Piece, Vec<u8>),
}

/// A reader and a source, 20 ms apart each way. The way back takes `piece_time` for each piece, and queues for 50 ms.
struct Pair {
    now: Time,
    loss_percent: u8,
    piece_time: Duration,
    blob: Option<Blob>,
    random: fastrand::Rng,
    downloads: Downloads<u64>,
    uploads: Uploads<u64>,
    packets: BTreeMap<(Time, usize), Packet>,
    link_free: Time,
    /// What would have queued passes at once, as it does through a policer.
    is_policed: bool,
    /// Each end is frozen for a fifth of the time, in turn.
    stalls: bool,
    pieces_sent: usize,
    pieces_carried: usize,
    fetches_sent: usize,
    ended: Option<Option<Blob>>,
}

fn source() -> SocketAddr {
    ([192, 0, 2, 1], 1).into()
}

fn blob(length: usize, seed: u64) -> Blob {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    Blob::new(bytes.into())
}

impl Pair {
    fn new(length: usize, loss_percent: u8) -> Self {
        let mut downloads = Downloads::new(LIMITS, 1000, u64::from(u32::MAX));
        downloads.begin(Time::ZERO, 7, source(), Duration::from_millis(40), 20_000);
        Self {
            now: Time::ZERO,
            loss_percent,
            piece_time: Duration::from_micros(8),
            blob: Some(blob(length, 1)),
            random: fastrand::Rng::with_seed(1),
            downloads,
            uploads: Uploads::new(LIMITS.piece_bytes, 1000),
            packets: BTreeMap::new(),
            link_free: Time::ZERO,
            is_policed: false,
            stalls: false,
            pieces_sent: 0,
            pieces_carried: 0,
            fetches_sent: 0,
            ended: None,
        }
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        let (now, delay) = (self.now, Duration::from_millis(20));
        while let Some(due) = self.packets.first_entry().filter(|entry| entry.key().0 <= now) {
            let came = due.key().0;
            match due.remove() {
                _ if self.random.u8(..100) < self.loss_percent => {}
                Packet::Fetch(fetch) => self.uploads.handle_fetch(came, source(), fetch),
                Packet::Piece(piece, bytes) => {
                    if let Some((_, blob)) = self.downloads.handle_piece(Received {
                        came,
                        from: source(),
                        header: piece,
                        bytes: &bytes,
                    }) {
                        self.ended = Some(blob);
                    }
                }
            }
        }
        let phase = (now - Time::ZERO).as_millis() / 40 % 5;
        if !self.stalls || phase != 0 {
            self.poll_reader(now, delay);
        }
        if !self.stalls || phase != 2 {
            self.poll_source(now, delay);
        }
    }

    fn poll_reader(&mut self, now: Time, delay: Duration) {
        self.downloads.poll(now, |_, fetch| {
            self.fetches_sent += 1;
            self.packets
                .insert((now + delay, usize::MAX / 2 + self.fetches_sent), Packet::Fetch(fetch.clone()));
        });
    }

    fn poll_source(&mut self, now: Time, delay: Duration) {
        let find = |_: &u64| {
            self.blob.clone().map_or(Availability::Missing, |blob| Availability::Ready(blob.into()))
        };
        self.uploads.poll(now, find, |_, _, piece, bytes| {
            self.pieces_sent += 1;
            if self.link_free - now < Duration::from_millis(50) {
                self.pieces_carried += 1;
                self.link_free = self.link_free.max(now) + self.piece_time;
                let leaves = if self.is_policed { now } else { self.link_free };
                self.packets.insert((leaves + delay, self.pieces_sent), Packet::Piece(piece, bytes.into()));
            }
        });
    }

    fn finish(&mut self) -> Option<Blob> {
        loop {
            assert!(self.now - Time::ZERO < Duration::from_secs(60), "the transfer never ends");
            self.step();
            if let Some(blob) = self.ended.take().or(self.downloads.take_given_up().map(|_| None)) {
                return blob;
            }
        }
    }
}

#[test]
fn blobs_of_any_length_arrive_whole_and_little_is_sent_twice() {
    for length in [0, 1, 999, 1000, 1001, 44_000, 5_000_000] {
        let mut pair = Pair::new(length, 10);
        assert_eq!(pair.finish().unwrap().bytes, blob(length, 1).bytes);
        assert!(pair.pieces_sent <= 8 + length / 1000 * 5 / 4, "{} pieces for {length}", pair.pieces_sent);
    }
}

#[test]
fn a_blob_arrives_although_most_is_lost() {
    assert!(Pair::new(200_000, 70).finish().is_some());
}

#[test]
fn a_download_goes_on_as_soon_as_a_low_limit_is_raised() {
    for raised in [None, Some(1_000_000)] {
        let mut pair = Pair::new(200_000, 0);
        pair.downloads.limit_far(pair.now, Some(100));
        while pair.now - Time::ZERO < Duration::from_secs(1) {
            pair.step();
        }
        assert!((1..=8).contains(&pair.pieces_sent), "{} pieces", pair.pieces_sent);
        pair.downloads.limit_far(pair.now, raised);
        assert!(pair.finish().is_some());
        assert!(pair.now - Time::ZERO < Duration::from_secs(2), "{:?}", pair.now);
    }
}

#[test]
fn a_thin_link_is_used_but_not_flooded() {
    let mut pair = Pair { piece_time: Duration::from_millis(1), ..Pair::new(5_000_000, 0) };
    assert!(pair.finish().is_some());
    assert!(pair.now - Time::ZERO < Duration::from_secs(7), "{:?}", pair.now);
    assert!(pair.pieces_sent < 6000, "{} pieces", pair.pieces_sent);
}

/// The share of the link that it fills over ten seconds, and how much it offers for each piece that the link carries.
fn load_on(mut pair: Pair, piece_time: Duration) -> (f32, f32) {
    let run = |pair: &mut Pair, seconds| {
        let end = pair.now + Duration::from_secs(seconds);
        while pair.now < end {
            if pair.downloads.is_idle(source()) {
                pair.downloads.begin(
                    pair.now,
                    pair.now.as_nanos(),
                    source(),
                    Duration::from_millis(40),
                    200_000,
                );
            }
            pair.step();
        }
    };
    run(&mut pair, 1);
    pair.piece_time = piece_time;
    run(&mut pair, 2);
    (pair.pieces_sent, pair.pieces_carried) = (0, 0);
    run(&mut pair, 10);
    let carried = pair.pieces_carried as f32;
    (carried * piece_time.as_secs_f32() / 10.0, pair.pieces_sent as f32 / carried)
}

#[test]
#[should_panic(expected = "a policer is flooded")]
fn known_issue_a_download_floods_a_policer() {
    for (piece_us, loss_percent) in [(400, 0), (2000, 0), (2000, 10)] {
        let pair = Pair { is_policed: true, ..Pair::new(200_000, loss_percent) };
        let (used, offered) = load_on(pair, Duration::from_micros(piece_us));
        assert!(offered < 2.0, "a policer is flooded: {piece_us} µs, used {used}, offered {offered}");
    }
}

#[test]
fn a_link_that_thins_midway_is_used_but_not_flooded_at_any_rate_and_with_loss() {
    for (piece_us, loss_percent) in [(100, 0), (100, 10), (400, 10), (2000, 0), (2000, 10), (10_000, 10)] {
        let (used, offered) = load_on(Pair::new(200_000, loss_percent), Duration::from_micros(piece_us));
        assert!(
            used > 0.6 && offered < 1.25,
            "{piece_us} µs, {loss_percent}%: used {used}, offered {offered}"
        );
    }
}

#[test]
fn hosts_that_stall_cost_little_more_than_their_stalls() {
    let used = |stalls| {
        let pair = Pair { stalls, downloads: Downloads::new(LIMITS, 80, 0), ..Pair::new(200_000, 10) };
        let piece_time = pair.piece_time;
        load_on(pair, piece_time).0
    };
    let (steady, stalling) = (used(false), used(true));
    assert!(stalling > steady / 2.0, "{stalling} against {steady}");
}

#[test]
fn a_transfer_fails_if_its_source_lacks_the_blob_changes_it_or_dies() {
    let troubles: [fn(&mut Pair); 3] = [
        |pair| pair.blob = None,
        |pair| pair.blob = Some(blob(5_000_000, 2)),
        |pair| pair.loss_percent = 100,
    ];
    for trouble in troubles {
        let mut pair = Pair::new(5_000_000, 0);
        while pair.pieces_sent < 100 {
            pair.step();
        }
        trouble(&mut pair);
        assert!(pair.finish().is_none() && pair.now - Time::ZERO < Duration::from_secs(2));
    }
}

#[test]
fn another_source_finishes_a_transfer_if_it_has_the_same_content_and_begins_again_if_not() {
    for (seed, pieces) in [(1, 1500..2100), (2, 5000..7100)] {
        let mut pair = Pair::new(5_000_000, 0);
        while pair.downloads.pieces_come(|_| true) < 3000 {
            pair.step();
        }
        pair.loss_percent = 100;
        assert!(pair.finish().is_none());
        (pair.loss_percent, pair.pieces_sent, pair.blob) = (0, 0, Some(blob(5_000_000, seed)));
        pair.packets.clear();
        pair.downloads.begin(pair.now, 7, source(), Duration::from_millis(40), 20_000);
        assert_eq!(pair.finish().unwrap().bytes, blob(5_000_000, seed).bytes);
        assert!(pieces.contains(&pair.pieces_sent), "{} pieces", pair.pieces_sent);
    }
}

#[test]
fn a_transfer_begins_again_if_the_next_sources_content_ends_before_the_pieces_that_it_lacks() {
    let mut pair = Pair::new(5_000_000, 0);
    while pair.downloads.pieces_come(|_| true) < 3000 {
        pair.step();
    }
    pair.loss_percent = 100;
    assert!(pair.finish().is_none());
    (pair.loss_percent, pair.blob) = (0, Some(blob(100_000, 2)));
    pair.packets.clear();
    pair.downloads.begin(pair.now, 7, source(), Duration::from_millis(40), 20_000);
    assert_eq!(pair.finish().map(|it| it.label), Some(blob(100_000, 2).label));
}

#[test]
fn a_blob_that_is_too_long_or_is_not_what_its_label_says_is_refused() {
    assert!(Pair::new(LIMITS.blob_bytes + 1, 0).finish().is_none());
    let mislabelled = Blob { bytes: blob(3000, 2).bytes, ..blob(3000, 1) };
    assert!(Pair { blob: Some(mislabelled), ..Pair::new(0, 0) }.finish().is_none());
}

#[test]
fn a_reader_that_was_paused_does_not_blame_its_source() {
    let mut pair = Pair::new(5_000_000, 0);
    while pair.pieces_sent < 100 {
        pair.step();
    }
    pair.packets.clear();
    pair.now = pair.now + Duration::from_secs(30);
    assert!(pair.finish().is_some());
}

#[test]
fn the_push_slows_uploads_but_cannot_stop_them() {
    let mut pair = Pair::new(1_000_000, 0);
    while pair.ended.is_none() {
        assert!(pair.now - Time::ZERO < Duration::from_secs(20));
        pair.uploads.make_way(u64::MAX);
        pair.step();
    }
}

#[test]
fn content_in_parts_has_the_pieces_of_the_whole() {
    let whole = blob(100, 1);
    let content = BlobParts::new([0..0, 0..7, 7..8, 8..8, 8..100].map(|part| whole.bytes.slice(part)).into());
    assert_eq!(content.label, whole.label);
    for place in [0..0, 0..7, 3..8, 6..50, 8..100, 0..100] {
        assert_eq!(*content.piece(place.clone()), whole.bytes[place]);
    }
}

/// The source's link carries 200 Mbit/s, and its readers are 40 ms away.
#[test]
fn many_readers_keep_no_long_queue_on_their_sources_link() {
    let (content, piece_time, delay) =
        (blob(200_000, 1), Duration::from_micros(40), Duration::from_millis(40));
    let mut readers = Vec::from_iter((0..40).map(|seed| Downloads::<u64>::new(LIMITS, 1000, seed)));
    let (mut uploads, mut link_free) = (Uploads::new(LIMITS.piece_bytes, 500), Time::ZERO);
    let mut fetches = VecDeque::<(Time, u16, PieceRequest<u64>)>::new();
    let mut pieces = VecDeque::<(Time, u16, Piece, Vec<u8>)>::new();
    let (mut queues, mut carried) = (Vec::new(), 0);
    for step in 1..=6000 {
        let now = Time::ZERO + Duration::from_millis(step);
        while let Some((came, port, fetch)) = fetches.pop_front_if(|(came, ..)| *came <= now) {
            uploads.handle_fetch(came, ([192, 0, 2, 2], port).into(), fetch);
        }
        while let Some((came, port, header, bytes)) = pieces.pop_front_if(|(came, ..)| *came <= now) {
            readers[usize::from(port)].handle_piece(Received { came, from: source(), header, bytes: &bytes });
        }
        for (port, reader) in (0..).zip(&mut readers) {
            if reader.is_idle(source()) {
                reader.begin(now, step, source(), 2 * delay, 200_000);
            }
            reader.poll(now, |_, fetch| fetches.push_back((now + delay, port, fetch.clone())));
        }
        let find = |_: &u64| Availability::Ready(content.clone().into());
        uploads.poll(now, find, |to, _, piece, bytes| {
            link_free = link_free.max(now) + piece_time;
            carried += u32::from(step > 2000);
            pieces.push_back((link_free + delay, to.port(), piece, bytes.into()));
        });
        queues.extend((step > 2000).then(|| link_free - now));
    }
    queues.sort();
    let (queue, busy) = (queues[queues.len() * 9 / 10], piece_time * carried);
    assert!(queue < Duration::from_millis(25) && busy > Duration::from_millis(2400), "{queue:?}, {busy:?}");
}
