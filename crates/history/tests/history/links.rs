//! One sender of records and its peers, in simulated time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Instant;

use larkspur_history::witness::{Assembler, Pieces, Series, WitnessMessage, WitnessSender};
use larkspur_types::Time;

use super::*;

pub const SERIES: Series = Series { stream: 0, process: 7, losses: 0 };
pub const MS: Duration = Duration::from_millis(1);
const DATAGRAM_BYTES: u32 = 1200;

#[derive(Clone, Debug)]
pub struct Links {
    /// Of peers 1, 2 and so on. All seem to be in touch.
    pub round_trips_ms: Vec<u32>,
    /// How long the first few take to sync, or `None` if they fail at once.
    pub disks_ms: Vec<Option<u32>>,
    pub silent: Vec<u8>,
    /// Then none is in touch after all.
    pub is_cut_off: bool,
    pub loss: f32,
    /// What the sender's link carries, behind a queue of 50 ms.
    pub pieces_per_s: u32,
    /// Whether the sender is told that.
    pub is_measured: bool,
}

pub struct Request {
    bytes: usize,
    pub at_ms: u32,
    is_admitted: bool,
    witnessed_ms: Option<u32>,
}

impl Request {
    /// In milliseconds, or the most if it was refused.
    pub fn wait(&self) -> u32 {
        self.witnessed_ms.map_or(u32::MAX, |ms| ms - self.at_ms)
    }
}

impl Links {
    pub fn across_an_ocean() -> Self {
        Self {
            round_trips_ms: vec![150, 150, 160, 170],
            disks_ms: Vec::new(),
            silent: Vec::new(),
            is_cut_off: false,
            loss: 0.1,
            pieces_per_s: 100_000,
            is_measured: false,
        }
    }

    /// Each millisecond of `seconds`, `offer` gives the sizes of the requests. Returns, by size, each admitted one's wait.
    pub fn run(&self, seconds: u32, offer: impl Fn(u32) -> Vec<usize>) -> BTreeMap<usize, Vec<u32>> {
        let mut waits = BTreeMap::<_, Vec<_>>::new();
        for request in Self::run_changing(|_| self, seconds, offer).iter().filter(|it| it.is_admitted) {
            waits.entry(request.bytes).or_default().push(request.wait());
        }
        waits.values_mut().for_each(|waits| waits.sort_unstable());
        waits
    }

    /// `links` gives their state in each millisecond. Requests of over a kilobyte are a heavy publisher's, and are refused
    /// while the backlog is as long as an intake allows.
    pub fn run_changing<'a>(
        links: impl Fn(u32) -> &'a Self,
        seconds: u32,
        offer: impl Fn(u32) -> Vec<usize>,
    ) -> Vec<Request> {
        let (mut sender, mut rng, origin) =
            (WitnessSender::new(SERIES.process), fastrand::Rng::with_seed(1), Instant::now());
        let mut witnesses =
            Vec::from_iter(links(0).round_trips_ms.iter().map(|_| (Assembler::default(), VecDeque::new())));
        let (mut texts, mut requests, mut settled) = (BTreeMap::new(), Vec::<Request>::new(), 0);
        let (mut under_way, mut link_free) = (BinaryHeap::<Reverse<(u32, u8, Vec<u8>)>>::new(), Time::ZERO);
        for ms in 0..(seconds + 3) * 1000 {
            let (now, links) = (Time::ZERO + ms * MS, links(ms));
            let one_way_ms = |peer: u8| links.round_trips_ms[usize::from(peer) - 1] / 2;
            while under_way.peek().is_some_and(|next| next.0.0 <= ms) {
                let Reverse((_, to, bytes)) = under_way.pop().unwrap();
                let message = WitnessMessage::decode(&bytes).unwrap();
                sender.handle_answer(now, &message);
                if let Some((assembler, unsynced)) =
                    to.checked_sub(1).map(|it| &mut witnesses[usize::from(it)])
                    && let Some((name, data)) = assembler.add(origin + ms * MS, &message)
                {
                    assert!(lz4_flex::decompress_size_prepended(&data).is_ok());
                    unsynced.push_back((ms, name));
                }
            }
            for (peer, (assembler, unsynced)) in (1..).zip(&mut witnesses) {
                let disk_ms = links.disks_ms.get(usize::from(peer) - 1).copied().unwrap_or(Some(0));
                while let Some((_, name)) =
                    unsynced.pop_front_if(|(came, _)| *came + disk_ms.unwrap_or(0) <= ms)
                {
                    assembler.answer(origin + ms * MS, name, disk_ms.is_some());
                }
                for (_, answer) in
                    assembler.take_answers(peer).into_iter().filter(|_| rng.f32() >= links.loss)
                {
                    under_way.push(Reverse((ms + one_way_ms(peer), 0, answer)));
                }
            }
            for (place, bytes) in
                if ms < seconds * 1000 { offer(ms) } else { Vec::new() }.into_iter().enumerate()
            {
                let is_admitted = bytes <= 1 << 10 || sender.backlog() <= 200 * MS;
                if is_admitted {
                    let text = texts.entry((bytes, ms % 2, place)).or_insert_with(|| noise("p0", bytes));
                    sender.add(requests.len() as u64, Spot::default(), text);
                }
                requests.push(Request { bytes, at_ms: ms, is_admitted, witnessed_ms: None });
            }
            sender.set_link(links.is_measured.then_some(links.pieces_per_s * DATAGRAM_BYTES));
            for batch in sender.take_batches(now, SERIES, 1) {
                sender.handle_pieces(Pieces::cut(batch.name, batch.compressed()));
            }
            if sender.due() <= now {
                let in_touch = (1..)
                    .zip(links.round_trips_ms.iter().map(|&it| it * MS))
                    .filter(|_| !links.is_cut_off)
                    .collect();
                sender.poll(now, in_touch, |witnesses, train| {
                    for (to, piece) in witnesses.iter().flat_map(|&to| train.iter().map(move |it| (to, it))) {
                        if link_free - now < 50 * MS {
                            link_free = link_free.max(now) + Duration::from_secs(1) / links.pieces_per_s;
                            let arrives = ms + (link_free - now).as_millis() as u32 + one_way_ms(to);
                            let is_lost = links.silent.contains(&to) || rng.f32() < links.loss;
                            under_way.extend((!is_lost).then(|| Reverse((arrives, to, piece.clone()))));
                        }
                    }
                });
            }
            for (ticket, is_witnessed) in sender.take_outcomes() {
                (requests[ticket as usize].witnessed_ms, settled) = (is_witnessed.then_some(ms), settled + 1);
            }
        }
        assert_eq!(settled, requests.iter().filter(|it| it.is_admitted).count());
        requests
    }
}
