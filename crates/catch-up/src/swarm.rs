//! One node's part in the swarm, as a reader and as a source.

use std::net::SocketAddr;
use std::ops::ControlFlow::Break;

use bytes::Bytes;
use larkspur_transport::{
    Blob, Downloads, PIECES_IN_A_FETCH, Piece, PieceRequest, Received, SOURCE_SILENT_AFTER, TransferLimits,
    Uploads,
};
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, Positions};
use larkspur_types::span::{Span, SpanSet};

use crate::chunk::{CHUNK_FRAMES, Chunk, ChunkName};
use crate::messages::{MOST_COPIES, Neighbours, Offer, OfferRequest, SPANS_IN_A_MESSAGE, SwarmMessage};
use crate::peers::{Mask, SwarmPeers, Tier, slots};
use crate::rank::hash;
use crate::relays::Relays;
use crate::shelf::{ChunkShelf, MEMORY_BYTES, MOST_READS, SpoolJob};
use crate::spans::PackedSpans;
use crate::timing::{
    ALL_READ_WITHIN, ASK_INTERVAL, CHUNKS_KEPT_FOR, CITY_STALLED_AFTER, PLAN_INTERVAL, RARE_ASK_INTERVAL,
    RELAY_TRIED_FOR, SPARING_ASK_INTERVAL,
};
use crate::tracker::Tracker;
use crate::view::NodeView;
use crate::wants::{CHUNKS_IN_DOUBT, CatchUpReport, MOST_WANTS, Outlook, WantedChunks};

/// Two feeders fill a slower link by themselves, however busy they are. More readers would only lengthen its queue.
const AMPLE_BYTES_PER_S: u64 = 15_000_000;

#[derive(Clone, Copy)]
pub struct SwarmSettings {
    pub address: SocketAddr,
    /// An intake has a log, and a server a spool.
    pub is_intake: bool,
    pub limits: TransferLimits,
    pub fetching_mbit_s: u32,
    pub sending_mbit_s: u32,
    /// Random, and new for each process.
    pub seed: u64,
}

pub trait Outlet {
    /// The bytes follow the message in its datagram.
    fn send(&mut self, to: SocketAddr, message: SwarmMessage, bytes: &[u8]);
}

fn fetch_through(outlet: &mut impl Outlet) -> impl FnMut(SocketAddr, &PieceRequest<ChunkName>) {
    |to, fetch| outlet.send(to, SwarmMessage::Fetch(Box::new(fetch.clone())), &[])
}

/// After any input, call [`Self::poll`], and then take its reads and the spool's jobs.
///
/// Invariant: every download of the transport's belongs to a want, and the other way round.
pub struct Swarm {
    settings: SwarmSettings,
    view: NodeView,
    /// The chunks that the node has been given since the last view, which the next may not show.
    delivered: Vec<(u8, Span)>,
    delivered_bytes: usize,
    peers: SwarmPeers,
    tracker: Tracker,
    relays: Relays,
    wants: WantedChunks,
    shelf: ChunkShelf,
    downloads: Downloads<ChunkName>,
    uploads: Uploads<ChunkName>,
    /// The size of each stream's last chunk.
    likely_bytes: [Option<usize>; MAX_INTAKES],
    /// Present while it wants a chunk.
    reading: Option<SwarmDownload>,
    /// When it last wanted a chunk or sent one.
    last_used: Option<Time>,
    gone: Option<Positions>,
}

struct SwarmDownload {
    began: Time,
    /// On a member: its feeders' last list.
    neighbours: Neighbours,
    next_asks: Time,
    next_list: Time,
    last_plan: Time,
    has_news: bool,
    /// When a chunk last came from anywhere but a log.
    last_shared: Time,
    /// On a member: its feeders bring nothing, so it may read the logs.
    is_stalled: bool,
    /// Since when some chunk has needed a relay, and none has come.
    stranded: Option<Time>,
    next_relay_ask: Time,
    /// Counts the relays that have brought nothing.
    relays_tried: usize,
}

impl Swarm {
    pub fn new(settings: SwarmSettings) -> Self {
        let SwarmSettings { address, is_intake, limits, .. } = settings;
        Self {
            settings,
            view: NodeView::default(),
            delivered: Vec::new(),
            delivered_bytes: 0,
            peers: SwarmPeers::new(address, is_intake),
            tracker: Tracker::default(),
            relays: Relays::default(),
            wants: WantedChunks::new(hash(address)),
            shelf: ChunkShelf::new(!is_intake),
            downloads: Downloads::new(limits, settings.fetching_mbit_s, settings.seed),
            uploads: Uploads::new(limits.piece_bytes, settings.sending_mbit_s),
            likely_bytes: Default::default(),
            reading: None,
            last_used: None,
            gone: None,
        }
    }

    /// Another network has other chunks under the same names.
    pub fn start_over(&mut self) {
        self.shelf.clear();
        let former = std::mem::replace(self, Self::new(self.settings));
        self.shelf.spool_jobs = former.shelf.spool_jobs;
    }

    /// Whether it wants chunks or keeps any, and so needs a view every [`crate::VIEW_INTERVAL`].
    pub fn is_busy(&self) -> bool {
        self.last_used.is_some()
    }

    pub fn bytes(&self) -> usize {
        self.shelf.bytes() + self.downloads.bytes() + self.wants.bytes()
    }

    pub fn downloads(&self) -> &Downloads<ChunkName> {
        &self.downloads
    }

    pub fn account(&self, now: Time) -> CatchUpReport {
        self.wants.account(now)
    }

    /// An intake has said that no log has any frame up to here, and this node wants one of those.
    pub fn take_gone(&mut self) -> Option<Positions> {
        self.gone.take()
    }

    /// A chunk to cut from the frame buffer or the log, for [`Self::handle_read`].
    pub fn take_read(&mut self) -> Option<ChunkName> {
        self.shelf.reads.pop_front()
    }

    /// Returns whether the log is damaged, since it should have held the chunk and did not.
    pub fn handle_read(&mut self, now: Time, name: ChunkName, chunk: Option<&Chunk>) -> bool {
        self.shelf.handle_read(now, name, chunk);
        chunk.is_none() && self.view.is_in_log(name)
    }

    /// Whether it replaces what the log could not read.
    pub fn mends_log(&self, chunk: &Chunk) -> bool {
        self.settings.is_intake && self.shelf.unreadable().any(|name| chunk.names().contains(&name))
    }

    pub fn take_spool_job(&mut self) -> Option<SpoolJob> {
        self.shelf.spool_jobs.pop_front()
    }

    /// Ends a [`SpoolJob::Read`].
    pub fn handle_spool_read(&mut self, now: Time, offset: u64, bytes: Bytes) {
        self.shelf.handle_spool_read(now, offset, bytes);
    }

    /// What the node holds, with the chunks that it has been given.
    pub fn held(&self, stream: u8) -> &SpanSet {
        &self.view.streams[usize::from(stream)].held
    }

    /// Call it for each chunk that has come, before the next view.
    pub fn note_delivery(&mut self, chunk: &Chunk) {
        self.view.streams[usize::from(chunk.stream)].held.insert(chunk.span);
        self.delivered.push((chunk.stream, chunk.span));
        self.delivered_bytes += chunk.blob.bytes.len();
    }

    /// The view shows all chunks that were delivered before the last one was set.
    pub fn set_view(&mut self, now: Time, mut view: NodeView) {
        for (stream, span) in self.delivered.drain(..) {
            view.streams[usize::from(stream)].held.insert(span);
        }
        // Any chunk that a peer has sent may be the false one, and its other readers may have it too.
        if view.is_wary && !self.view.is_wary
            || self.last_used.take_if(|it| now - *it > CHUNKS_KEPT_FOR).is_some()
        {
            self.shelf.clear();
        }
        (self.view, self.delivered_bytes) = (view, 0);
        self.uploads.make_way(self.view.pushed_bytes_per_s);
        self.downloads.limit_far(now, self.view.spare_bytes_per_s);
        self.peers.note_round_trips(&self.view.around);
        self.tracker.review(now, self.view.around.feeders.iter().copied().chain([self.settings.address]));
        self.relays.expire(now);
        self.shelf.review(now, &self.view);
        self.renew_wants(now);
        self.follow_wants(now);
    }

    fn renew_wants(&mut self, now: Time) {
        let Self { view, shelf, .. } = self;
        let is_sought = |&name: &ChunkName| {
            view.is_in_log(name) && (shelf.has_just_failed(now, name) || self.wants.is_fetching(name))
        };
        let damaged = Vec::from_iter(shelf.unreadable().filter(is_sought).map(|name| (name, 0)));
        let for_others = damaged.into_iter().chain(self.relays.names(MOST_WANTS));
        let for_others = for_others
            .filter(|&(name, _)| usize::from(name.stream) < view.streams.len() && !shelf.has(name, view));
        // A log counts only up to its first gap. A server proves each frame by the next, and can keep few in doubt.
        let own: &mut dyn Iterator<Item = _> =
            if self.settings.is_intake { &mut view.lacking() } else { &mut view.lacking_newest_first() };
        let own = own.take(MOST_WANTS).map(|name| (name, 0));
        self.wants.renew(own.chain(for_others.take(MOST_WANTS)), &self.peers);
    }

    fn follow_wants(&mut self, now: Time) {
        self.downloads.retain(|&name| self.wants.is_fetching(name));
        if self.wants.is_empty() {
            self.reading = None;
            self.peers.clear();
            self.wants.forget(Mask::MAX, &self.peers);
            return;
        }
        self.last_used = Some(now);
        self.reading.get_or_insert_with(|| SwarmDownload {
            began: now,
            neighbours: Neighbours::default(),
            next_asks: now,
            next_list: now,
            last_plan: Time::ZERO,
            has_news: false,
            last_shared: now,
            is_stalled: false,
            stranded: None,
            next_relay_ask: now,
            relays_tried: 0,
        });
        self.choose_peers();
        for (log, reach) in &self.view.around.synced {
            self.peers.find(*log).into_iter().for_each(|slot| self.wants.hear_report(slot, reach));
        }
    }

    fn choose_peers(&mut self) {
        let Some(reading) = &mut self.reading else { return };
        if self.view.around.sites.is_some() {
            reading.neighbours = self.tracker.neighbours(self.settings.address, true);
        }
        let changed = self.peers.choose(&self.view.around, &reading.neighbours, self.wants.useful);
        if changed != 0 {
            self.wants.forget(changed, &self.peers);
            reading.has_news = true;
        }
    }

    /// Returns the chunk that a piece completes. `check` makes that of a blob, if it is sound and holds the name.
    pub fn handle_message(
        &mut self,
        Received { came, from, header, bytes }: Received<SwarmMessage>,
        check: impl FnOnce(ChunkName, Blob) -> Option<Chunk>,
        outlet: &mut impl Outlet,
    ) -> Option<Chunk> {
        match header {
            SwarmMessage::Ask(ask) => self.handle_ask(came, from, &ask, outlet),
            SwarmMessage::Offer(offer) => self.handle_offer(came, from, &offer),
            SwarmMessage::Neighbours(neighbours) => {
                if let Some(reading) =
                    self.reading.as_mut().filter(|_| self.view.around.feeders.contains(&from))
                {
                    reading.neighbours = *neighbours;
                    self.choose_peers();
                }
            }
            SwarmMessage::Fetch(fetch) => {
                self.last_used = Some(came);
                self.uploads.handle_fetch(came, from, *fetch);
            }
            SwarmMessage::Piece(header) => {
                return self.handle_piece(Received { came, from, header, bytes }, check);
            }
        }
        None
    }

    fn handle_ask(&mut self, now: Time, from: SocketAddr, ask: &OfferRequest, outlet: &mut impl Outlet) {
        if ask.wants_neighbours && self.view.around.sites.is_some() {
            self.tracker.hear(now, from);
            let logs = self.peers.logs(&self.view.around);
            let mut neighbours = Neighbours { logs, ..self.tracker.neighbours(from, false) };
            if !neighbours.seeders.is_empty() && self.downloads.link_bytes_per_s() > Some(AMPLE_BYTES_PER_S) {
                neighbours.region = self.peers.region_for(from, self.wants.useful);
            }
            outlet.send(from, SwarmMessage::Neighbours(Box::new(neighbours)), &[]);
        }
        if let Some(relays) = ask.relays {
            // The ask for everything else has its own answer.
            return self.relays.hear(now, from, relays, &ask.wanted);
        }
        if let Some(slot) = self.peers.find(from).filter(|&slot| self.peers.get(slot).tier != Tier::Log) {
            self.wants.hear_wanted(slot, &ask.wanted);
        }
        let offer = SwarmMessage::Offer(Box::new(self.offer(ask)));
        for offer in std::iter::repeat_n(offer, ask.copies.clamp(1, MOST_COPIES).into()) {
            outlet.send(from, offer, &[]);
        }
    }

    fn offer(&self, ask: &OfferRequest) -> Offer {
        let (coming, nothing) = (self.wants.coming(), SpanSet::default());
        let (mut ready, mut fetched, mut declined) = (Vec::new(), Vec::new(), Vec::new());
        for (stream, asked) in ask.wanted.spans().take(SPANS_IN_A_MESSAGE) {
            // An intake takes no turns, since it has better things to do than to pass chunks on.
            let own = if self.settings.is_intake { &nothing } else { self.wants.own.get(stream) };
            let (offered, tag) = (self.shelf.offered.get(stream), |span| (stream, span));
            ready.extend(offered.within(asked).take(SPANS_IN_A_MESSAGE.saturating_sub(ready.len())).map(tag));
            fetched.extend(coming.get(stream).within(asked).map(tag));
            let unwanted = offered.gaps(asked).take(SPANS_IN_A_MESSAGE).flat_map(|gap| own.gaps(gap));
            declined.extend(unwanted.take(SPANS_IN_A_MESSAGE.saturating_sub(declined.len())).map(tag));
        }
        // The two short lists keep an eighth of the room each, however long the first is.
        let eighth = SPANS_IN_A_MESSAGE / 8;
        fetched.truncate(eighth);
        declined.truncate(eighth.max(SPANS_IN_A_MESSAGE.saturating_sub(ready.len() + fetched.len())));
        ready.truncate(SPANS_IN_A_MESSAGE - fetched.len() - declined.len());
        let gone =
            self.settings.is_intake.then(|| self.view.streams.iter().map(|stream| stream.gone).collect());
        let [ready, coming, declined] = [ready, fetched, declined].map(PackedSpans::new);
        Offer { asked: ask.sent, ready, coming, declined, gone }
    }

    fn handle_offer(&mut self, now: Time, from: SocketAddr, offer: &Offer) {
        let Some((slot, reading)) = self.peers.find(from).zip(self.reading.as_mut()) else { return };
        if self.peers.hear_offer(now, slot, offer.asked) {
            self.wants.hear_offer(slot, offer);
            reading.has_news |= !self.wants.has_plenty();
        }
        // An intake goes by the other logs' own reports.
        if let Some(gone) = offer.gone.as_ref().filter(|gone| gone.len() <= self.view.streams.len())
            && self.peers.get(slot).tier == Tier::Log
            && !self.settings.is_intake
            && self.view.lacks_any_through(gone)
        {
            self.gone.get_or_insert_default().raise_to(gone);
        }
    }

    fn handle_piece(
        &mut self,
        piece: Received<Piece>,
        check: impl FnOnce(ChunkName, Blob) -> Option<Chunk>,
    ) -> Option<Chunk> {
        let (name, blob) = self.downloads.handle_piece(piece)?;
        let (now, reading) = (piece.came, self.reading.as_mut()?);
        let Some(chunk) = blob.and_then(|blob| check(name, blob)) else {
            self.wants.fail(now, name);
            reading.has_news = true;
            return None;
        };
        let download = self.wants.fulfil(name, &chunk)?;
        slots(download.mask).for_each(|slot| self.peers.note_chunk(slot, now - download.began));
        if download.tier != Tier::Log {
            reading.last_shared = now;
        }
        reading.is_stalled &= !download.tier.is_feeder();
        self.likely_bytes[usize::from(name.stream)] = Some(chunk.blob.bytes.len() * 9 / 8);
        self.shelf.keep(now, &chunk, self.peers.is_keeper(download.tier));
        Some(chunk)
    }

    /// Asks, fetches and sends what is due. Returns when to call again.
    ///
    /// `flush` makes all that has been sent leave, and reads the clock. A thread that loses its core between reading
    /// the clock and sending makes the path look congested, so little is done between two calls.
    pub fn poll<O: Outlet>(&mut self, now: Time, outlet: &mut O, flush: impl Fn(&mut O) -> Time) -> Time {
        if self.last_used.is_none() {
            return Time::NEVER;
        }
        let reading_due = self.read(now, outlet, &flush);
        loop {
            let step = self.uploads.answer_next(
                flush(outlet),
                |&name| self.shelf.find(name, &self.view),
                |to, _, piece, bytes| outlet.send(to, SwarmMessage::Piece(piece), bytes),
            );
            if let Break(sending_due) = step {
                // Reads of the disk can begin while their requests wait their turns.
                self.uploads
                    .next_names(4 * MOST_READS)
                    .for_each(|&name| _ = self.shelf.find(name, &self.view));
                return sending_due.min(reading_due);
            }
        }
    }

    fn read<O: Outlet>(&mut self, now: Time, outlet: &mut O, flush: impl Fn(&mut O) -> Time) -> Time {
        let Some(mut reading) = self.reading.take() else { return Time::NEVER };
        self.downloads.review(now, fetch_through(outlet));
        while let Some(name) = self.downloads.take_given_up() {
            slots(self.wants.give_up(name)).for_each(|slot| self.peers.note_silence(now, slot));
            reading.has_news = true;
        }
        let is_round = now >= reading.next_asks;
        if is_round || reading.has_news && now >= reading.last_plan + PLAN_INTERVAL {
            let outlook = self.outlook(now, &mut reading);
            self.wants.plan(now, &outlook);
            (reading.last_plan, reading.has_news) = (if is_round { reading.last_plan } else { now }, false);
            if is_round {
                reading.next_asks =
                    now + if self.wants.has_plenty() { SPARING_ASK_INTERVAL } else { ASK_INTERVAL };
                self.ask(now, &mut reading, &outlook, outlet);
                self.ask_relay(now, &mut reading, &outlook, outlet);
            }
        }
        let downloads_due = loop {
            let now = flush(outlet);
            let due = self.downloads.ask(now, fetch_through(outlet));
            if !self.begin_downloads(now) {
                break due;
            }
        };
        let plan_due =
            if reading.has_news { (reading.last_plan + PLAN_INTERVAL).max(now) } else { Time::NEVER };
        downloads_due.min(plan_due).min(self.reading.insert(reading).next_asks)
    }

    fn outlook(&mut self, now: Time, reading: &mut SwarmDownload) -> Outlook {
        for (_, download) in self.wants.downloads() {
            slots(download.mask).for_each(|slot| self.peers.note_wait(slot, now - download.began));
        }
        // Once seeders read the logs, chunks come again. They must go on until those come from a feeder.
        let stays_stalled = reading.is_stalled
            && (!reading.neighbours.seeders.is_empty() || reading.neighbours.city.is_empty());
        reading.is_stalled = stays_stalled || now - reading.last_shared > CITY_STALLED_AFTER;
        let relies_on_feeders = !self.peers.is_site() && !self.view.is_wary && !reading.is_stalled;
        Outlook {
            groups: self.peers.groups(self.view.is_wary),
            live: self.peers.live(now),
            is_in_order: self.view.spare_bytes_per_s.is_some(),
            is_newest_first: !self.settings.is_intake,
            is_wary: self.view.is_wary,
            oldest_from_peers: (self.view.is_wary)
                .then(|| self.view.lacking_newest_first().nth(CHUNKS_IN_DOUBT - 1))
                .flatten()
                .map(ChunkName::first),
            slow: self.peers.slow(),
            on_host: self.peers.mask(|peer| peer.tier.is_on_host()),
            is_early: relies_on_feeders && self.wants.is_long() && now - reading.began < ALL_READ_WITHIN,
            logs: self.peers.mask(|peer| peer.tier == Tier::Log),
            reporting: self.peers.mask(|peer| peer.tier == Tier::Log && self.settings.is_intake),
            feeders: self.peers.mask(|it| relies_on_feeders && it.tier.is_feeder()),
        }
    }

    fn ask(&mut self, now: Time, reading: &mut SwarmDownload, outlook: &Outlook, outlet: &mut impl Outlet) {
        let open = self.peers.mask(|peer| match peer.tier {
            Tier::Log => self.wants.needs_logs,
            Tier::Far => reading.stranded.is_some(),
            _ => true,
        });
        let mut due = self.peers.due(now, open | self.wants.useful & !outlook.logs, self.wants.in_use());
        let feeders = self.peers.mask(|peer| peer.tier.is_feeder());
        let wants_list = !self.peers.is_site() && now >= reading.next_list;
        if wants_list {
            // Members begin to read moments apart, so the first lists are short.
            reading.next_list = now + (ASK_INTERVAL + (now - reading.began) / 2).min(RARE_ASK_INTERVAL);
            due |= feeders;
        }
        let wanted = PackedSpans::new(self.wants.asked.spans().take(SPANS_IN_A_MESSAGE));
        for slot in slots(due).filter(|_| !wanted.is_empty()) {
            let (copies, wants_neighbours) =
                (self.peers.note_ask(now, slot), wants_list && feeders & 1 << slot != 0);
            let ask =
                OfferRequest { wanted: wanted.clone(), sent: now, copies, wants_neighbours, relays: None };
            for ask in std::iter::repeat_n(SwarmMessage::Ask(Box::new(ask)), copies.into()) {
                outlet.send(self.peers.get(slot).address, ask, &[]);
            }
        }
    }

    /// A reader that no log will supply asks a node on its way to the intakes to fetch the chunks for it.
    fn ask_relay(
        &mut self,
        now: Time,
        reading: &mut SwarmDownload,
        outlook: &Outlook,
        outlet: &mut impl Outlet,
    ) {
        if !self.wants.needs_relay {
            reading.stranded = None;
            return;
        }
        let stranded = reading.stranded.get_or_insert(now);
        if now - reading.last_shared.max(*stranded) > RELAY_TRIED_FOR {
            (*stranded, reading.relays_tried) = (now, reading.relays_tried + 1);
        }
        let around = &self.view.around;
        let mut ways = if self.peers.is_site() { around.upstreams.to_vec() } else { around.feeders.clone() };
        ways.dedup();
        if now >= reading.next_relay_ask && !ways.is_empty() {
            reading.next_relay_ask = now + SOURCE_SILENT_AFTER / 4;
            for (relays, spans) in self.wants.for_relay(outlook) {
                let wanted = PackedSpans::new(spans.spans().take(SPANS_IN_A_MESSAGE));
                let ask = OfferRequest {
                    wanted,
                    sent: now,
                    copies: 0,
                    wants_neighbours: false,
                    relays: Some(relays),
                };
                outlet.send(ways[reading.relays_tried % ways.len()], SwarmMessage::Ask(Box::new(ask)), &[]);
            }
        }
    }

    /// Begins one download from each source that has room, and returns whether there was any.
    fn begin_downloads(&mut self, now: Time) -> bool {
        let is_idle = |&slot: &usize| self.downloads.is_idle(self.peers.get(slot).address);
        let all_idle: Mask =
            slots(self.wants.candidates(&self.peers)).filter(is_idle).map(|slot| 1 << slot).sum();
        let mut idle = all_idle;
        // Deliveries that the node has yet to take should be ones that the shelf holds anyway.
        while idle != 0
            && self.delivered_bytes <= MEMORY_BYTES
            && self.downloads.spare_bytes() > 0
            && let Some((name, slot)) = self.wants.begin(now, idle, &self.peers)
        {
            // A guess that is too small costs a round trip, and one that is too large only some of the window.
            let is_unsaved = self.view.is_urgent && self.view.is_unsaved(name);
            let pieces =
                if is_unsaved && !self.wants.is_long() { CHUNK_FRAMES as usize } else { PIECES_IN_A_FETCH };
            let likely_bytes = self.likely_bytes[usize::from(name.stream)]
                .unwrap_or(pieces * self.settings.limits.piece_bytes);
            let peer = self.peers.get(slot);
            self.downloads.begin(now, name, peer.address, peer.round_trip, likely_bytes);
            if is_unsaved {
                self.downloads.hurry(peer.address);
            }
            idle &= !(1 << slot);
        }
        idle != all_idle
    }
}
