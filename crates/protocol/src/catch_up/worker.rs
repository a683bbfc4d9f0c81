//! Fetches the chunks that a node lacks, and sends others theirs.
//!
//! [`Sources`] says whom to ask for each, and [`Orders`] how far that has come. A source says when it has the chunk, and
//! the reader then fetches it at its own pace. It keeps the chunk on its [`Shelf`] for the readers behind it, so
//! none of them has to keep up.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_types::Time;

use super::brief::{Brief, Delivery, FromWorker, Note, Tally, ToWorker, View};
use super::chunk::{Chunk, LIMITS};
use super::orders::{FEW_CHUNKS, MOST_ORDERS, Orders};
use super::shelf::{MEMORY_BYTES, Shelf};
use super::sources::Sources;
use super::waiters::Waiters;
use crate::bulk::{Blob, Downloads, Received, Uploads};
use crate::config::Config;
use crate::datagram::Network;
use crate::disk::SpoolJob;
use crate::frame::{FrameRef, PayloadPool};
use crate::span::Span;
use crate::streams::{Dates, Run};
use crate::timing::{CHUNKS_KEPT_FOR, SOURCE_SILENT_AFTER};
use crate::wire::{
    Body, ChunkName, ChunkOffer, ChunkOrder, MAX_TRANSIT_CITIES, Message, NAMES_IN_A_MESSAGE, Outbox,
    Reading, Undecodable,
};

/// A state machine beside a node's own, which its host can run at a lower priority.
///
/// The host gives it each [`Brief`] of the node's, and each message that [`crate::is_bulk`]. After any input it calls
/// [`Self::deliver`] and [`Self::poll`], and then takes the [`Note`]s and the spool's jobs.
pub struct ChunkWorker {
    config: Config,
    view: View,
    next_view: Option<View>,
    /// While it is idle its view is old, so these wait for the next.
    parked: Vec<(Time, Vec<u8>)>,
    is_busy: bool,
    sources: Sources,
    orders: Orders,
    downloads: Downloads<ChunkName>,
    shelf: Shelf,
    waiters: Waiters,
    uploads: Uploads<ChunkName>,
    /// Chunks that have come, for those that waited.
    news: BTreeMap<SocketAddr, Vec<ChunkName>>,
    undelivered: Vec<Chunk>,
    /// Each delivery since the last tally, which the next view may not show.
    delivered: Vec<(u8, Span)>,
    delivered_bytes: usize,
    notes: VecDeque<Note>,
    tally: Tally,
    /// How many chunks this node lacked at the start of the round.
    lacking: u32,
    /// Since it began to read.
    rounds: u32,
    /// When it last wanted a chunk, when it last wanted or sent one, and when a peer last spoke.
    last_read: Option<Time>,
    last_used: Option<Time>,
    last_heard: Option<Time>,
    outbox: Outbox,
    pool: Option<Arc<dyn PayloadPool>>,
}

impl ChunkWorker {
    pub fn new(config: &Config) -> Self {
        let (tuning, has_log) = (&config.tuning, config.credentials.intake().is_some());
        let sending_mbit_s = if has_log { tuning.catch_up_root_mbit_s } else { tuning.catch_up_mbit_s };
        Self {
            config: config.clone(),
            view: View::default(),
            next_view: None,
            parked: Vec::new(),
            is_busy: false,
            sources: Sources::new(config.address, has_log),
            orders: Orders::default(),
            downloads: Downloads::new(LIMITS, tuning.catch_up_mbit_s, config.incarnation),
            shelf: Shelf::new(!has_log),
            waiters: Waiters::default(),
            uploads: Uploads::new(LIMITS.piece_bytes, sending_mbit_s),
            news: BTreeMap::new(),
            undelivered: Vec::new(),
            delivered: Vec::new(),
            delivered_bytes: 0,
            notes: VecDeque::new(),
            tally: Tally::default(),
            lacking: 0,
            rounds: 0,
            last_read: None,
            last_used: None,
            last_heard: None,
            outbox: Outbox::new(config.address),
            pool: None,
        }
    }

    pub fn sharing_chunks(self, pool: Arc<dyn PayloadPool>) -> Self {
        Self { pool: Some(pool), ..self }
    }

    pub fn take_note(&mut self) -> Option<Note> {
        self.notes.pop_front()
    }

    /// Only an edge has a spool.
    pub fn take_spool_job(&mut self) -> Option<SpoolJob> {
        self.shelf.spool_jobs.pop_front()
    }

    /// Ends a [`SpoolJob::Read`].
    pub fn handle_spool_read(&mut self, offset: u64, bytes: Bytes) {
        self.shelf.handle_spool_read(offset, bytes);
    }

    pub fn handle_brief(&mut self, now: Time, brief: Brief) {
        match brief.0 {
            ToWorker::View(view) => self.next_view = Some(*view),
            ToWorker::Frames(name, frames) => {
                if !self.shelf.handle_read(now, name, frames, &self.view) && self.view.is_in_log(name) {
                    self.note(FromWorker::Unreadable(name));
                }
            }
        }
    }

    fn note(&mut self, note: FromWorker) {
        self.notes.push_back(Note(note, self.view.era.network()));
    }

    /// Takes an authenticated message, which reached the machine at about `came`.
    pub fn handle_message(&mut self, came: Time, message: &[u8], network: &mut impl Network) {
        self.last_heard = Some(came);
        if !self.is_busy {
            if self.parked.is_empty() {
                self.note(FromWorker::Woken);
            }
            self.parked.extend((self.parked.len() < MOST_ORDERS).then(|| (came, message.to_vec())));
            return;
        }
        match Message::decode(message, self.view.streams.len()) {
            Ok((message, era)) if self.view.era.admits(era) => self.take(came, message, network),
            Err(Undecodable::Malformed) => self.tally.malformed_messages += 1,
            // The node itself learns of a later era or roster from its peers.
            Ok(_) | Err(Undecodable::UnknownKind | Undecodable::OtherRoster(_)) => {}
        }
    }

    fn take(&mut self, came: Time, Message { from, body, tail }: Message, network: &mut impl Network) {
        match body {
            Body::Reading(reading) => {
                self.sources.hear_reading(came, from, reading);
                if reading.wants_neighbours && self.sources.is_site() {
                    for sources in self.sources.for_member(from) {
                        self.outbox.send(from, &Body::ChunkSources(Box::new(sources)), network);
                    }
                }
            }
            Body::ChunkSources(sources) => self.sources.hear_sources(came, from, *sources),
            Body::ChunkOrder(order) => {
                let offer = self.answer(came, from, &order);
                self.outbox.send(from, &Body::ChunkOffer(Box::new(offer)), network);
            }
            Body::ChunkOffer(offer) => {
                self.orders.handle_offer(came, from, &offer, &self.waiters);
                // An intake goes by the other logs' own reports.
                if let Some(gone) = offer.gone.filter(|_| !self.has_log() && self.sources.is_intake(from)) {
                    self.tally.gone.get_or_insert_with(|| gone.clone()).raise_to(&gone);
                }
            }
            Body::ChunkFetch(fetch) => {
                self.last_used = Some(came);
                // A read of the disk can begin while the request waits its turn.
                self.shelf.find(fetch.name, &self.view);
                self.shelf.set_owed(fetch.name, from, false);
                self.uploads.handle_fetch(came, from, *fetch);
            }
            Body::ChunkPiece(header) => {
                if let Some((name, blob)) =
                    self.downloads.handle_piece(Received { came, from, header, bytes: tail })
                {
                    self.handle_download(name, blob);
                }
            }
            _ => {}
        }
    }

    fn has_log(&self) -> bool {
        self.view.key.is_some()
    }

    fn answer(&mut self, now: Time, from: SocketAddr, order: &ChunkOrder) -> ChunkOffer {
        let mut offer = ChunkOffer { ordered: Some(order.sent), ..ChunkOffer::default() };
        // This node would hold that reader back.
        let is_behind = self.lacking > order.lacking.saturating_add(order.lacking / 4 + FEW_CHUNKS as u32);
        // Nodes that relay for each other would otherwise keep an order alive for ever.
        let relays = order.relays.filter(|&relays| usize::from(relays) <= MAX_TRANSIT_CITIES);
        for &name in &order.names {
            let is_lacking = !self.view.holds(name);
            let is_ahead = self.sources.outranks(name, from, order.standing) || self.orders.is_fetching(name);
            // Neighbours learn of a goal at about the same time, so one that has yet to is given a moment.
            let is_wanted =
                self.view.wants(name) || self.waiters.waited(now, name, from) < SOURCE_SILENT_AFTER;
            let is_coming = is_lacking && is_wanted && is_ahead && !is_behind;
            // Logs that all lack a frame would otherwise set each other looking for it for ever.
            let is_futile =
                order.lacking == 0 && order.relays.is_none_or(|it| it == 0) && self.shelf.is_suspect(name);
            if is_futile {
                offer.declined.push(name);
            } else if self.shelf.has(name, &self.view) {
                self.shelf.set_owed(name, from, true);
                offer.ready.push(name);
            } else if self.has_log() && self.view.is_gone(name) {
                offer.gone = Some(self.view.streams.iter().map(|stream| stream.gone).collect());
                offer.declined.push(name);
            } else if is_coming || relays.is_some() {
                self.waiters.add(now, name, from, relays);
                offer.awaited.push(name);
            } else {
                offer.declined.push(name);
            }
        }
        offer
    }

    fn handle_download(&mut self, name: ChunkName, blob: Option<Blob>) {
        let has_come = blob.is_some();
        let is_taken = |chunk: &Chunk| self.view.key.as_ref().is_none_or(|key| chunk.is_authentic(key));
        let Some(mut chunk) = blob.and_then(|blob| Chunk::received(name, blob)).filter(is_taken) else {
            self.tally.malformed_messages += u64::from(has_come);
            self.orders.pass(name);
            return;
        };
        if let Some(pool) = &self.pool {
            chunk.blob.bytes = pool.share_chunk(chunk.blob.bytes);
        }
        self.orders.fulfil(name, &chunk);
        self.shelf.keep(&chunk);
        for (reader, name) in self.waiters.take(&chunk) {
            self.shelf.set_owed(name, reader, true);
            self.news.entry(reader).or_default().push(name);
        }
        self.undelivered.push(chunk);
    }

    /// Hands over the chunks that have come. On an edge it first calls `apply` for most of their frames, which must do
    /// as [`crate::EdgeHost::apply`] does. This is the bulk of the work, so read the clock again afterwards.
    pub fn deliver(&mut self, now: Time, mut apply: impl FnMut(FrameRef<'_>, Dates)) {
        for chunk in std::mem::take(&mut self.undelivered) {
            let stream = &mut self.view.streams[usize::from(chunk.stream)];
            let (mut runs, mut has_rest) = (Vec::new(), false);
            for frame in chunk.frames().filter(|frame| !stream.held.contains(frame.span())) {
                match stream.dater.as_ref().and_then(|dater| dater.date(now, frame)) {
                    Some(dates) => {
                        apply(frame, dates);
                        Run::append(&mut runs, frame);
                    }
                    None => has_rest = true,
                }
            }
            stream.held.insert(chunk.span);
            self.delivered.push((chunk.stream, chunk.span));
            self.delivered_bytes += chunk.blob.bytes.len();
            let mends_log =
                self.has_log() && self.shelf.unreadable().any(|name| chunk.names().contains(&name));
            self.note(FromWorker::Delivery(Delivery { chunk, runs, has_rest, mends_log }));
        }
    }

    /// Asks and sends what is due. Returns when to call again.
    pub fn poll(&mut self, now: Time, network: &mut impl Network) -> Time {
        if let Some(view) = self.next_view.take() {
            self.take_view(now, view, network);
            self.begin_round(now, network);
            self.send_tally(now);
        }
        let due = if self.last_used.is_some() { self.transfer(now, network) } else { Time::NEVER };
        self.notes.extend(
            self.shelf.reads.drain(..).map(|name| Note(FromWorker::Read(name), self.view.era.network())),
        );
        due
    }

    fn take_view(&mut self, now: Time, mut view: View, network: &mut impl Network) {
        if view.era.network() != self.view.era.network() {
            self.start_over();
        }
        for (stream, span) in self.delivered.drain(..) {
            view.streams[usize::from(stream)].held.insert(span);
        }
        self.sources.review(now, std::mem::take(&mut view.around));
        self.shelf.spools_all = self.sources.is_site();
        // Any chunk that a peer has sent may be the false one, and its other readers may have it too.
        if view.is_wary && !self.view.is_wary {
            self.shelf.clear();
        }
        self.uploads.make_way(view.pushed_bytes_per_s);
        (self.outbox.era, self.view, self.delivered_bytes, self.is_busy) = (view.era, view, 0, true);
        for (came, message) in std::mem::take(&mut self.parked) {
            self.handle_message(came, &message, network);
        }
    }

    /// Another network has other chunks under the same names.
    fn start_over(&mut self) {
        self.shelf.clear();
        let former = std::mem::replace(self, Self::new(&self.config));
        (self.parked, self.pool, self.shelf.spool_jobs) =
            (former.parked, former.pool, former.shelf.spool_jobs);
    }

    fn begin_round(&mut self, now: Time, network: &mut impl Network) {
        self.lacking = self.view.lacking().take(32 * MOST_ORDERS).count() as u32;
        if self.orders.begin_round(self.downloads.pieces_come(|_| true), &self.sources) {
            self.waiters.expire(now);
            self.shelf.expire(now);
            self.renew_orders();
        }
        if !self.orders.is_empty() {
            (self.last_read, self.last_used) = (Some(now), Some(now));
        }
        // Publishers may be waiting for an intake, and a few chunks cost the other logs nothing.
        self.sources.prefers_logs = self.view.is_wary
            || self.sources.is_recovering()
            || self.has_log() && self.lacking < FEW_CHUNKS as u32;
        if self.last_used.take_if(|used| now - *used > CHUNKS_KEPT_FOR).is_some() {
            self.shelf.clear();
        }
        self.last_read.take_if(|read| now - *read > CHUNKS_KEPT_FOR / 2);
        self.rounds = if self.last_read.is_some() { self.rounds + 1 } else { 0 };
        self.announce(network);
        // A member that had not yet heard of its neighbours and its logs would turn to the wrong sources.
        if self.sources.is_site() || self.sources.knows_logs() || self.rounds > 4 {
            self.send_orders(now, true, network);
        }
        self.downloads.retain(|&name| self.orders.is_fetching(name));
    }

    fn send_tally(&mut self, now: Time) {
        self.last_heard.take_if(|heard| now - *heard > 2 * SOURCE_SILENT_AFTER);
        self.is_busy = self.last_used.is_some() || self.last_heard.is_some();
        let tally = Tally {
            is_busy: self.is_busy,
            state_bytes: self.shelf.bytes() + self.downloads.bytes(),
            pieces_come: self.downloads.pieces_come(|&name| !self.view.holds(name)),
            link_bytes_per_s: self.downloads.link_bytes_per_s(),
            ..std::mem::take(&mut self.tally)
        };
        self.note(FromWorker::Tally(tally));
    }

    fn renew_orders(&mut self) {
        let unreadable =
            self.shelf.unreadable().filter(|&name| self.view.is_in_log(name)).map(|name| (name, 0));
        let for_others =
            self.waiters.to_relay().chain(unreadable).filter(|&(it, _)| !self.shelf.has(it, &self.view));
        let own = self.view.lacking().map(|name| (name, 0));
        self.orders.renew(own.take(MOST_ORDERS).chain(for_others.take(MOST_ORDERS)));
    }

    /// Only one feeder is asked for the list of readers, since that is long, and only in every other round.
    fn announce(&mut self, network: &mut impl Network) {
        if self.last_read.is_none() {
            return;
        }
        let (audience, standing, is_done) =
            (self.sources.audience(), self.sources.standing(), self.lacking == 0);
        for (number, &to) in audience.iter().enumerate() {
            let is_turn =
                !self.sources.knows_logs() || self.rounds as usize % (2 * audience.len()) == 2 * number;
            let reading = Reading {
                is_done,
                standing,
                wants_neighbours: !self.sources.is_site() && !is_done && is_turn,
            };
            self.outbox.send(to, &Body::Reading(reading), network);
        }
    }

    fn send_orders(&mut self, now: Time, is_new_round: bool, network: &mut impl Network) {
        for batch in self.orders.place(is_new_round, &self.sources, &self.waiters) {
            // An empty order asks whether a silent source is back.
            for names in
                batch.names.chunks(NAMES_IN_A_MESSAGE).chain(batch.names.is_empty().then_some(&[][..]))
            {
                let order = ChunkOrder {
                    names: names.to_vec(),
                    lacking: self.lacking,
                    standing: self.sources.standing(),
                    relays: batch.relays,
                    sent: now,
                };
                let message = self.outbox.encode(&Body::ChunkOrder(order), &[]);
                for _ in 0..batch.copies {
                    network.send(&[batch.source], message);
                }
            }
        }
    }

    fn transfer(&mut self, now: Time, network: &mut impl Network) -> Time {
        for (reader, names) in std::mem::take(&mut self.news) {
            for ready in names.chunks(NAMES_IN_A_MESSAGE) {
                let offer = ChunkOffer { ready: ready.to_vec(), ..ChunkOffer::default() };
                // Nothing else would show its loss for several rounds.
                network.send(&[reader; 2], self.outbox.encode(&Body::ChunkOffer(Box::new(offer)), &[]));
            }
        }
        let downloads_due = self.download(now, network);
        let uploads_due = self.uploads.poll(
            now,
            |&name| self.shelf.find(name, &self.view),
            |to, _, piece, bytes| {
                let sent = self.outbox.send_with_tail(to, &Body::ChunkPiece(piece), bytes, network);
                self.tally.bytes_sent += sent as u64;
            },
        );
        downloads_due.min(uploads_due)
    }

    fn download(&mut self, now: Time, network: &mut impl Network) -> Time {
        let due = loop {
            let due = self.downloads.poll(now, |to, fetch| {
                self.outbox.send(to, &Body::ChunkFetch(Box::new(fetch.clone())), network);
            });
            // Deliveries that the node has yet to take should be ones that the shelf holds anyway.
            if self.delivered_bytes > MEMORY_BYTES
                || !self.orders.begin_downloads(now, &self.sources, &mut self.downloads)
            {
                break due;
            }
        };
        while let Some(name) = self.downloads.take_given_up() {
            self.orders.give_up(name, &self.sources);
        }
        if self.orders.has_unplaced() {
            self.send_orders(now, false, network);
        }
        due
    }
}
