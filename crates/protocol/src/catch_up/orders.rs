//! The chunks that a node wants, and whom it has asked for each.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use super::chunk::{Chunk, LIMITS};
use super::sources::Sources;
use super::waiters::Waiters;
use crate::bulk::{Downloads, PIECES_IN_A_FETCH};
use crate::position::MAX_INTAKES;
use crate::timing::{LONGEST_ROUND_TRIP_ALLOWANCE, ORDER_INTERVAL, SOURCE_SILENT_AFTER, WORD_TRUSTED_FOR};
use crate::wire::{ChunkName, ChunkOffer};

/// So many chunks are on order at once. Each comes by a route of its own, so they must cover the slowest route's delay.
pub(super) const MOST_ORDERS: usize = 2048;

/// So many take a moment to fetch. While more are on order, one that is late holds nothing up.
pub(super) const FEW_CHUNKS: usize = 32;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unplaced,
    Placed(SocketAddr),
    /// The source will say when it has it.
    Awaited(SocketAddr),
    /// The source has it, and the download waits its turn.
    Offered(SocketAddr),
    Fetching(SocketAddr),
    /// Until the orders are renewed.
    Fulfilled,
}

struct Order {
    name: ChunkName,
    stage: Stage,
    /// Those that have declined or failed, since it last went round all sources, each with `insists` as it then was.
    passed: Vec<(SocketAddr, bool)>,
    /// Its source is a relay, which is asked to fetch it for this node's sake.
    insists: bool,
    /// How many others have passed the order on, if any relies on this node for it.
    relays: u8,
}

#[derive(Default)]
struct Supplier {
    round_trip: Option<Duration>,
    /// Rounds of orders are counted and not timed, so that a reader that was paused blames nobody.
    unanswered: u32,
}

impl Supplier {
    fn overdue(&self) -> Duration {
        (ORDER_INTERVAL * self.unanswered).saturating_sub(self.round_trip.unwrap_or_default())
    }

    fn is_silent(&self) -> bool {
        self.overdue() > SOURCE_SILENT_AFTER
    }
}

/// The names to order from one source.
pub(super) struct Batch {
    pub source: SocketAddr,
    pub relays: Option<u8>,
    pub names: Vec<ChunkName>,
    /// More than one if it has not been answering, since heavy loss may be the cause.
    pub copies: u32,
}

#[derive(Default)]
pub(super) struct Orders {
    /// By the first name of each chunk.
    all: BTreeMap<ChunkName, Order>,
    /// Those to place at once.
    unplaced: Vec<ChunkName>,
    /// For each source, those that it has offered. The ones that others wait for come first.
    offered: BTreeMap<SocketAddr, BTreeSet<(bool, ChunkName)>>,
    suppliers: BTreeMap<SocketAddr, Supplier>,
    /// The size of each stream's last chunk.
    likely_bytes: [Option<usize>; MAX_INTAKES],
    rounds: u32,
    /// [`Sources::changes`] when it last chose them all.
    sources_seen: u32,
    /// Rounds since a chunk last came, or more of the unfinished ones than ever since then.
    idle_rounds: u32,
    most_pieces: usize,
    /// It has given up waiting for some source since then.
    is_stuck: bool,
}

impl Orders {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_fetching(&self, name: ChunkName) -> bool {
        self.all
            .get(&name.first())
            .is_some_and(|it| it.name == name && matches!(it.stage, Stage::Fetching(_)))
    }

    /// Returns whether to [`Self::renew`] the orders in this one.
    pub fn begin_round(&mut self, pieces_come: usize, sources: &Sources) -> bool {
        // On a slow link the first chunks take long. Those that others fetch are then no faster than its own.
        if pieces_come > self.most_pieces {
            (self.most_pieces, self.idle_rounds) = (pieces_come, 0);
        }
        self.rounds += 1;
        self.idle_rounds += 1;
        if ORDER_INTERVAL * self.idle_rounds > WORD_TRUSTED_FOR {
            self.stop_waiting(sources);
        }
        self.all.len() <= FEW_CHUNKS || self.reminds()
    }

    /// The word that a chunk has come can be lost, and so can its source, so every order is reviewed now and then.
    fn reminds(&self) -> bool {
        self.rounds.is_multiple_of(if self.all.len() <= FEW_CHUNKS { 4 } else { 8 })
    }

    /// `wanted` are all the names that are wanted now, each with how many have relayed the order.
    pub fn renew(&mut self, wanted: impl Iterator<Item = (ChunkName, u8)>) {
        let mut before = std::mem::take(&mut self.all);
        for (name, relays) in wanted {
            let order = self.all.entry(name.first()).or_insert_with(|| match before.remove(&name.first()) {
                Some(order) if order.name == name && order.stage == Stage::Fulfilled => {
                    Order { stage: Stage::Unplaced, relays, ..order }
                }
                Some(order) if order.name == name || matches!(order.stage, Stage::Fetching(_)) => {
                    Order { relays, ..order }
                }
                _ => Order { name, stage: Stage::Unplaced, passed: Vec::new(), insists: false, relays },
            });
            order.relays = order.relays.max(relays);
        }
        if self.all.is_empty() {
            *self = Self::default();
        }
    }

    /// A source can answer for ever that it awaits a chunk, and never get it. Sites that relay for each other all
    /// do, so the way up to the logs has another turn after each.
    fn stop_waiting(&mut self, sources: &Sources) {
        (self.idle_rounds, self.is_stuck) = (0, true);
        for order in self.all.values_mut() {
            if let Stage::Placed(source) | Stage::Awaited(source) = order.stage {
                if !sources.is_upstream(source) {
                    order.passed.retain(|&(passed, _)| !sources.is_upstream(passed));
                }
                order.passed.push((source, order.insists));
            }
        }
    }

    /// Neighbours begin to read moments apart, and until they hear of each other all fetch the same first chunks.
    fn yield_to_neighbours(&mut self, sources: &Sources) {
        for order in self.all.values_mut().filter(|order| order.passed.is_empty() && order.relays == 0) {
            if matches!(order.stage, Stage::Fetching(source) if sources.is_intake(source))
                && sources.is_outranked(order.name)
            {
                order.stage = Stage::Unplaced;
            }
        }
    }

    /// Chooses sources, and returns the orders to send. At the start of a round it repeats those without an answer.
    pub fn place(&mut self, is_new_round: bool, sources: &Sources, waiters: &Waiters) -> Vec<Batch> {
        let mut batches = BTreeMap::<_, Vec<ChunkName>>::new();
        let reminds = self.reminds();
        let silent =
            Vec::from_iter(self.suppliers.iter().filter(|(_, it)| it.is_silent()).map(|(&it, _)| it));
        if is_new_round {
            let has_changes = std::mem::replace(&mut self.sources_seen, sources.changes) != sources.changes;
            if has_changes {
                self.yield_to_neighbours(sources);
            }
            let reviews_all = reminds || has_changes;
            let is_due = |order: &Order| match order.stage {
                Stage::Unplaced | Stage::Placed(_) => true,
                Stage::Awaited(source) | Stage::Offered(source) => {
                    reviews_all || silent.contains(&source) || order.passed.contains(&(source, order.insists))
                }
                Stage::Fetching(_) | Stage::Fulfilled => false,
            };
            self.unplaced = self.all.iter().filter(|(_, order)| is_due(order)).map(|(&key, _)| key).collect();
            batches.extend(silent.iter().map(|&source| ((source, None), Vec::new())));
        }
        for key in std::mem::take(&mut self.unplaced) {
            let Some(order) = self
                .all
                .get_mut(&key)
                .filter(|it| !matches!(it.stage, Stage::Fetching(_) | Stage::Fulfilled))
            else {
                continue;
            };
            let is_passed = |source, insists| {
                order.passed.contains(&(source, insists))
                    || silent.contains(&source) && !sources.is_only_hope(source, order.name)
                    || waiters.includes(key, source, insists)
            };
            // The readers nearby may all be waiting for the one that this node relays for.
            let reader =
                (order.relays == 0).then(|| sources.choose_reader(order.name, |it| is_passed(it, false)));
            let plain =
                reader.flatten().or_else(|| sources.choose_further(order.name, |it| is_passed(it, false)));
            let source = plain.or_else(|| sources.choose_relay(order.name, |it| is_passed(it, true)));
            order.insists = plain.is_none();
            match source {
                Some(source) if order.stage == Stage::Offered(source) => {
                    if waiters.awaits(key) {
                        self.offered.entry(source).or_default().insert((false, key));
                    }
                }
                Some(source) if order.stage == Stage::Awaited(source) && !reminds => {}
                Some(source) => {
                    order.stage = Stage::Placed(source);
                    self.suppliers.entry(source).or_default();
                    batches
                        .entry((source, order.insists.then_some(order.relays)))
                        .or_default()
                        .push(order.name);
                }
                None => (order.stage, order.passed) = (Stage::Unplaced, Vec::new()),
            }
        }
        if is_new_round {
            for source in BTreeSet::from_iter(batches.keys().map(|&(source, _)| source)) {
                self.suppliers.entry(source).or_default().unanswered += 1;
            }
        }
        let batch = |((source, relays), names)| {
            let overdue = self.suppliers.get(&source).map_or(Duration::ZERO, Supplier::overdue);
            let copies = (overdue.div_duration_f32(ORDER_INTERVAL) as u32).clamp(1, 4);
            Batch { source, relays, names, copies }
        };
        batches.into_iter().map(batch).collect()
    }

    pub fn has_unplaced(&self) -> bool {
        !self.unplaced.is_empty()
    }

    pub fn handle_offer(&mut self, now: Time, from: SocketAddr, offer: &ChunkOffer, waiters: &Waiters) {
        if let Some(supplier) = self.suppliers.get_mut(&from) {
            supplier.unanswered = 0;
            if let Some(ordered) = offer.ordered {
                supplier.round_trip = Some((now - ordered).min(LONGEST_ROUND_TRIP_ALLOWANCE));
            }
        }
        for &name in &offer.ready {
            if let Some(order) = self.placed_with(from, name) {
                order.stage = Stage::Offered(from);
                self.offered.entry(from).or_default().insert((!waiters.awaits(name), name.first()));
            }
        }
        for &name in &offer.awaited {
            if let Some(order) = self.placed_with(from, name) {
                order.stage = Stage::Awaited(from);
            }
        }
        for &name in &offer.declined {
            if self.placed_with(from, name).is_some() {
                self.pass(name);
            }
        }
    }

    fn placed_with(&mut self, source: SocketAddr, name: ChunkName) -> Option<&mut Order> {
        self.all.get_mut(&name.first()).filter(|it| {
            it.name == name && [Stage::Placed(source), Stage::Awaited(source)].contains(&it.stage)
        })
    }

    /// Turns to the next source.
    pub fn pass(&mut self, name: ChunkName) {
        if let Some(order) = self.all.get_mut(&name.first())
            && let Stage::Placed(source) | Stage::Awaited(source) | Stage::Fetching(source) = order.stage
        {
            order.stage = Stage::Unplaced;
            order.passed.push((source, order.insists));
            self.unplaced.push(name.first());
        }
    }

    /// Its source has fallen silent midway.
    pub fn give_up(&mut self, name: ChunkName, sources: &Sources) {
        match self.all.get_mut(&name.first()) {
            Some(order) if matches!(order.stage, Stage::Fetching(it) if sources.is_only_hope(it, name)) => {
                order.stage = Stage::Unplaced;
                self.unplaced.push(name.first());
            }
            _ => self.pass(name),
        }
    }

    /// Begins one download from each source that has room, and returns whether there was any.
    pub fn begin_downloads(
        &mut self,
        now: Time,
        sources: &Sources,
        downloads: &mut Downloads<ChunkName>,
    ) -> bool {
        let (mut has_begun, mut has_memory) = (false, None);
        self.offered.retain(|_, line| !line.is_empty());
        for (&source, line) in &mut self.offered {
            while !line.is_empty()
                && downloads.is_idle(source)
                && *has_memory.get_or_insert_with(|| downloads.spare_bytes() > 0)
                && let Some((_, key)) = line.pop_first()
            {
                if let Some(order) = self.all.get_mut(&key).filter(|it| it.stage == Stage::Offered(source)) {
                    order.stage = Stage::Fetching(source);
                    let measured = self.suppliers.get(&source).and_then(|it| it.round_trip);
                    let round_trip = measured.into_iter().chain(sources.round_trip(source)).min();
                    let round_trip = round_trip.unwrap_or(LONGEST_ROUND_TRIP_ALLOWANCE);
                    let likely_bytes = self.likely_bytes[usize::from(key.stream)]
                        .unwrap_or(PIECES_IN_A_FETCH * LIMITS.piece_bytes);
                    downloads.begin(now, order.name, source, round_trip, likely_bytes);
                    if sources.is_unsaved(order.name) {
                        downloads.hurry(source);
                    }
                    (has_begun, has_memory) = (true, None);
                }
            }
        }
        has_begun
    }

    pub fn fulfil(&mut self, name: ChunkName, chunk: &Chunk) {
        // Renewal drops the order, unless the chunk had a false frame there, or one that writes it off.
        if let Some(order) = self.all.get_mut(&name.first())
            && let Stage::Fetching(source) = std::mem::replace(&mut order.stage, Stage::Fulfilled)
        {
            order.passed.push((source, order.insists));
        }
        self.likely_bytes[usize::from(name.stream)] = Some(chunk.blob.bytes.len() * 9 / 8);
        (self.idle_rounds, self.most_pieces) = (0, 0);
        // While nothing came, every reader has worked its way towards the same few sources.
        if std::mem::take(&mut self.is_stuck) {
            for order in self.all.values_mut() {
                order.passed.clear();
            }
        }
    }
}
