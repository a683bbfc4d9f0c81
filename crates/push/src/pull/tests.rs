use super::backoff::MAX_STEPS;
use super::round::MAX_SPANS_IN_A_PULL;
use super::*;
use crate::timing::{BEAT, LATE_AFTER};

impl FrameStock for SpanSet {
    fn streams(&self) -> usize {
        2
    }

    fn held(&self, _: u8) -> &SpanSet {
        self
    }

    fn mean_frame_bytes(&self, _: u8) -> usize {
        16
    }
}

fn confirmed() -> Puller {
    Puller { state: CatchUpState { is_confirmed: true, is_catching_up: false }, ..Puller::default() }
}

#[test]
fn one_parents_packets_do_not_put_off_the_probe_of_anothers_stream() {
    let [silent, busy, neighbour] = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let (stock, mut puller) = (SpanSet::default(), Puller { is_in_overlay: true, ..Puller::default() });
    let at = |ms| Time::ZERO + Duration::from_millis(ms);
    for (ms, parent, stream) in [(0, silent, 0), (0, busy, 1), (11, busy, 1)] {
        puller.hear_pushed(at(ms), parent, stream, Span { after: Position(0), through: Position(0) }, &stock);
        puller.hear_packet(at(ms), parent, 8, &stock);
    }
    let pulls =
        puller.take_due(at(12), &stock, |_, _| Some(PullSource { address: neighbour, round_trip: BEAT }));
    assert!(matches!(pulls[&neighbour][..], [(0, _)]));
}

#[test]
fn a_short_backlog_does_not_wait_for_a_long_one() {
    let (now, stock) = (Time::ZERO + LONGEST_QUEUE, SpanSet::through(Position(1)));
    let hub = PullSource { address: ([127, 0, 0, 1], 1).into(), round_trip: LATE_AFTER };
    let mut puller = confirmed();
    puller.set_link(Some(100_000), Duration::ZERO);
    let spans = [1000, 3].map(|through| Span { after: Position(1), through: Position(through) });
    (0..).zip(spans).for_each(|(stream, span)| puller.hear_offer(now, hub, stream, span, &stock));
    assert!(puller.take_due(now, &stock, |_, _| Some(hub))[&hub.address].contains(&(1, spans[1])));
}

#[test]
fn a_backlog_is_read_from_its_start_in_pulls_that_fit_a_datagram_whatever_is_offered() {
    let (now, mut stock) = (Time::ZERO + LONGEST_QUEUE, SpanSet::through(Position(1)));
    (3..500).step_by(2).for_each(|position| stock.insert(Span::at(Position(position))));
    let hub = PullSource { address: ([127, 0, 0, 1], 1).into(), round_trip: LATE_AFTER };
    let mut puller = confirmed();
    puller.set_link(Some(10_000_000), Duration::ZERO);
    puller.hear_offer(now, hub, 0, Span::at(Position(1 << 40)), &stock);
    let pulled = &puller.take_due(now, &stock, |_, _| Some(hub))[&hub.address];
    assert_eq!(pulled.len(), MAX_SPANS_IN_A_PULL);
    assert_eq!(puller.cursors[0].reach(now, &stock).after, Position(1));
}

#[test]
fn a_loss_is_pulled_while_a_long_gap_is_on_order() {
    let (now, streams) = (Time::ZERO, SpanSet::default());
    let holder = Some(PullSource { address: ([127, 0, 0, 1], 1).into(), round_trip: Duration::from_secs(1) });
    let mut puller =
        Puller { backoff: Backoff { steps: MAX_STEPS, ..Backoff::default() }, ..Puller::default() };
    for (after, through) in [(0, 1000), (1001, 1002)] {
        puller.notice(now, 0, Span { after: Position(after), through: Position(through) }, holder, &streams);
        let due = now + puller.backoff.loss_delay();
        assert_eq!(puller.take_due(due, &streams, |_, _| None).len(), 1);
    }
}

#[test]
fn a_parent_that_is_often_a_little_late_is_seldom_probed() {
    let (parent, stock) = (SocketAddr::from(([127, 0, 0, 1], 1)), SpanSet::default());
    let (at, mut puller) = (|ms| Time::ZERO + Duration::from_millis(ms), Puller::default());
    let mut probes = |during: std::ops::Range<u64>, every| -> usize {
        let turn = |ms| {
            if ms % every == 0 {
                puller.hear_packet(at(ms), parent, 8, &stock);
            }
            if ms % 250 == 0 {
                puller.review();
            }
            puller
                .take_due(at(ms), &stock, |_, _| Some(PullSource { address: parent, round_trip: BEAT }))
                .len()
        };
        during.map(turn).sum()
    };
    assert!(probes(0..4000, 20) < 20);
    assert_eq!(probes(4000..8000, 8), 0);
    assert_eq!(probes(8000..8012, 1000), 1, "it still hesitates long after the parent was last late");
}

#[test]
fn short_spells_of_loss_do_not_put_off_later_probes() {
    let (parent, stock) = (SocketAddr::from(([127, 0, 0, 1], 1)), SpanSet::default());
    let (at, mut puller) = (|ms| Time::ZERO + Duration::from_millis(ms), Puller::default());
    for ms in (0..400).step_by(20) {
        puller.hear_loss(parent);
        puller.hear_packet(at(ms), parent, 8, &stock);
        let source = |_, _| Some(PullSource { address: parent, round_trip: BEAT });
        assert_eq!(puller.take_due(at(ms + 11), &stock, source).len(), 1, "at {ms} ms");
    }
}

#[test]
fn nothing_is_pulled_while_the_frames_may_lie_unread() {
    let (parent, stock) = (SocketAddr::from(([127, 0, 0, 1], 1)), SpanSet::default());
    let (at, mut puller) = (|ms| Time::ZERO + Duration::from_millis(ms), Puller::default());
    puller.hear_pushed(at(100), parent, 0, Span { after: Position(0), through: Position(1) }, &stock);
    puller.hear_packet(at(100), parent, 8, &stock);
    let mut spans = |now, read_through| {
        let source = |_, _| Some(PullSource { address: parent, round_trip: BEAT });
        puller.unread = at(now) - at(read_through);
        puller.take_due(at(now), &stock, source).into_values().flatten().count()
    };
    // The gap is due first. Its retry then waits for the answer to be read, while the two probes go.
    assert_eq!([spans(200, 100), spans(205, 105), spans(250, 150), spans(300, 200)], [0, 1, 2, 0]);
}

#[test]
fn a_member_that_wakes_pulls_only_the_newest_frames_and_soon_tries_again() {
    let (at, stock) = (|ms| Time::ZERO + Duration::from_millis(ms), SpanSet::through(Position(10)));
    let parent = PullSource { address: ([127, 0, 0, 1], 1).into(), round_trip: LEAST_SPACING };
    let mut puller = Puller::default();
    // Its socket shows a loss from before the pause, and then a digest shows how far the stream has come.
    puller.hear_pushed(at(0), parent.address, 0, Span { after: Position(10), through: Position(20) }, &stock);
    puller.hear_offer(at(100), parent, 0, Span { after: Position(9_000), through: Position(10_000) }, &stock);
    for ms in [110, 200] {
        let pulls = puller.take_due(at(ms), &stock, |_, _| Some(parent));
        let spans = &pulls[&parent.address];
        assert!(spans.iter().all(|(_, span)| span.after >= Position(9_000)), "{spans:?}");
    }
}
