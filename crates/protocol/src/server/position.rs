//! Where a server stands in the streams: where it starts or resumes, and when it gives up on a gap.

use larkspur_base::{Event, Skip};
use larkspur_frame::FrameRef;
use larkspur_push::LONG_GAP_FRAMES;
use larkspur_streams::{AppliedRuns, Bookmark, HeldPrefixes, MAX_UNSAVED_KEPT, Resumption, Start, Stream};
use larkspur_table::Replica;
use larkspur_types::Time;
use larkspur_types::position::{Position, Positions};
use larkspur_wire::{Digest, OverlayRole, Profile, StreamDigest};

use super::Server;
use crate::host::ServerHost;

const _: () =
    assert!(MAX_UNSAVED_KEPT <= LONG_GAP_FRAMES, "no intake would pull the frames that servers keep");

impl Server {
    pub(super) fn review_bookmark(
        &mut self,
        now: Time,
        held: &Positions,
        is_goal: bool,
        host: &mut impl ServerHost,
    ) {
        match self.start.review_bookmark(now, self.node.network(), held, is_goal) {
            Some(Resumption::From(bookmark)) => {
                self.node.streams.resume(&bookmark.landmark, &bookmark.witnesses);
                self.started = Some(now);
            }
            Some(Resumption::Refused) => self.take_last_resort(now, Skip::UnknownBookmark, host),
            None => {}
        }
    }

    /// Applies the frames that have come, but for those that the cache has from an earlier process.
    pub(super) fn apply_arrivals(&mut self, host: &mut impl ServerHost) {
        for stream in self.node.arriving() {
            host.expect(stream, self.knows_inventories().then(|| self.holding(stream)));
        }
        let arrivals = self.node.take_arrivals();
        for alike in arrivals.as_slice().chunk_by(|one, next| one.dates == next.dates) {
            let frames = alike.iter().map(|arrival| arrival.frame.borrowed());
            let is_new = |frame: &FrameRef| frame.position > self.inherited[usize::from(frame.stream)];
            let frames = Vec::from_iter(frames.filter(is_new));
            if !frames.is_empty() {
                host.apply_all(&frames, alike[0].dates);
            }
        }
    }

    /// Begins again if the server may hold frames of a timeline that the intakes do not have. It goes on as a new process,
    /// since intakes have noted its old positions as progress. It keeps its copies only if it can read on
    /// from its landmark.
    pub(super) fn leave_fork(&mut self, now: Time, host: &mut impl ServerHost) {
        if !self.node.streams.may_have_forked()
            || self.node.table.is_installing()
            || self.leaves_by != Time::NEVER
        {
            return;
        }
        let (mut config, network) = (self.node.cx.config().clone(), self.network());
        config.incarnation = self.node.cx.rng.u64(..);
        host.withdraw_confirmation();
        self.end_origin_lease();
        self.void_origin_lease(now, host);
        host.change_incarnation(config.incarnation, self.node.table.installed());
        let reads_on =
            self.landmark.passed.as_ref().is_some_and(|it| self.node.streams.may_read_on_from(&it.positions));
        let Some(mut bookmark) = self.bookmark().filter(|_| reads_on) else {
            self.past.table = self.table_claim();
            self.take_last_resort(now, Skip::UnknownBookmark, host);
            self.begin_again(now, config, true);
            self.node.set_network(network);
            return host.enter_network(network, true);
        };
        bookmark.positions.raise_to(&self.inherited);
        self.start = Start::new(now, self.node.streams.count(), Some(bookmark));
        // A new table would end every copy, since its versions would say nothing of what has changed.
        let table = std::mem::replace(&mut self.node.table, Replica::new(&config));
        self.begin_again(now, config, true);
        self.node.table = table;
        self.node.set_network(network);
    }

    /// Starts a new server from the first digest that shows where the streams stand. A peer that has heard nothing itself
    /// shows nothing, and a recovering intake does not count, since its log may have lost frames.
    pub(super) fn hear_first_word(
        &mut self,
        now: Time,
        digest: &Digest,
        profile: Option<&Profile>,
        host: &mut impl ServerHost,
    ) {
        let is_recovering = profile.is_some_and(|it| matches!(it.role, OverlayRole::Intake { epoch: 0, .. }));
        // A peer that has yet to resume holds nothing, but repeats what it was told.
        let reach = |it: &StreamDigest| it.start.map_or(it.prefix, |tip| tip.position.max(it.prefix));
        if matches!(self.start, Start::Unheard { .. })
            && !is_recovering
            && digest.iter().any(|stream| reach(stream) > Position(0))
            && digest.iter().all(|stream| stream.prefix == Position(0) || stream.start.is_some())
        {
            let tips = Vec::from_iter(digest.iter().map(|stream| stream.start));
            self.node.streams.presume(now, &tips);
            self.start_afresh(now, Start::Heard { emptied: now, tips }, host);
        }
    }

    /// Settles where to start at the server's first grant. It reads on from the first digest that it heard, unless that
    /// was far behind or there was none.
    pub(super) fn start_from(&mut self, now: Time, start: &Positions, host: &mut impl ServerHost) {
        if !self.start.is_near(start, LONG_GAP_FRAMES) {
            self.start_afresh(now, Start::Settled, host);
            self.node.streams.skip_to(start);
        }
        self.settle(now);
    }

    fn settle(&mut self, now: Time) {
        self.start = Start::Settled;
        self.started = Some(now);
    }

    fn start_afresh(&mut self, now: Time, next: Start, host: &mut impl ServerHost) {
        host.invalidate_all(Skip::FreshStart);
        (self.landmark, self.inherited) = Default::default();
        if self.start.move_to(now, next) {
            self.count_late_start(now);
        }
    }

    fn count_late_start(&mut self, now: Time) {
        self.node.cx.counters.late_starts += 1;
        self.node.cx.events.emit(now, Event::StartedLate);
    }

    /// A server that gets no grant is on the wrong side of a split, and its readers fill its cache meanwhile.
    pub(super) fn settle_start(&mut self, now: Time) {
        if self.start.is_overdue(now) {
            self.settle(now);
        }
    }

    pub(super) fn review_backlog(&mut self, now: Time, host: &mut impl ServerHost) {
        let node = &mut self.node;
        node.catch_up.notice_fetched(node.cx.counters.frames_caught_up);
        node.catch_up.review(now, &node.streams, &mut node.cx.events);
        if let Some(target) = node.catch_up.last_resort(&node.streams).or_else(|| node.streams.unprovable()) {
            // A new server's first word can come from a node that is behind the logs, and was then no start at all.
            if !self.landmark.exists() {
                host.invalidate_all(Skip::FreshStart);
                self.count_late_start(now);
            } else {
                self.take_last_resort(now, Skip::PastRetention, host);
            }
            self.node.streams.skip_to(&target);
            self.node.catch_up.review(now, &self.node.streams, &mut self.node.cx.events);
        }
    }

    /// Empties the cache, which makes up for any purges that the server cannot get.
    pub(super) fn take_last_resort(&mut self, now: Time, cause: Skip, host: &mut impl ServerHost) {
        host.invalidate_all(cause);
        self.inherited = Positions::default();
        self.landmark.forget();
        self.node.cx.counters.last_resorts += 1;
        self.node.cx.events.emit(now, Event::LastResort { cause });
    }

    /// What it has applied or skipped of each stream, once it knows where to start.
    pub fn held(&self) -> Option<impl Iterator<Item = (u8, AppliedRuns<'_>)>> {
        let holding = |(stream, _)| (stream, self.holding(stream));
        self.knows_inventories().then(|| self.node.streams.iter().map(holding))
    }

    /// Until then [`Self::held`] may lack purges that an earlier process applied.
    pub fn has_been_confirmed(&self, now: Time) -> bool {
        self.node.lease.age(now).is_some()
    }

    fn knows_inventories(&self) -> bool {
        let has_read_again = |(index, stream): (u8, &Stream)| {
            stream.proof.proven().prefix() >= self.inherited[usize::from(index)]
        };
        // The last of them may have died with their intake.
        let was_confirmed = self.node.lease.dated() > Time::ZERO;
        self.started.is_some() && (was_confirmed || self.node.streams.iter().all(has_read_again))
    }

    /// What the chunk worker may apply shows here before the brief that allows it is taken.
    fn holding(&self, stream: u8) -> AppliedRuns<'_> {
        let holding = self.node.streams.holding(stream, self.node.catch_up.applying(stream));
        let lease = self.node.lease.last();
        lease.map_or(holding, |it| holding.leased(it.branches, it.demand.positions[usize::from(stream)]))
    }

    /// Where a later process may resume, for a cache that keeps all that it has been told so far.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let is_known = matches!(self.start, Start::Settled);
        is_known.then(|| {
            let positions = self.node.streams.prefixes();
            let HeldPrefixes { positions: landmark, witnesses } =
                self.landmark.passed.clone().unwrap_or_else(|| HeldPrefixes::of(&self.node.streams));
            Bookmark { network: self.network(), positions, landmark, witnesses }
        })
    }
}
