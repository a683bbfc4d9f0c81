//! Sends each request's record to two other intakes, as the daemon does, and holds its reply until one has synced it.
//!
//! These datagrams are paced, delayed and lost as real ones are, but they take no room on any link.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use larkspur_history::witness::{Assembler, BatchName, Pieces, Series, WitnessMessage, WitnessSender};
use larkspur_history::{Api, KeyList, RecordedRequest, Spot};
use larkspur_intake::Backlog;
use larkspur_keys::Tag;
use larkspur_protocol::{Intake, Network, PurgeId};
use larkspur_types::{Purge, Time};
use rustc_hash::FxHashMap;

use crate::cpu::forget_counts;
use crate::disk::Disk;
use crate::environment::{Environment, Host};

/// The nonce and tag of a batch's encryption.
const CIPHER_BYTES: usize = 28;

pub const KEY_LETTERS: usize = 7;

#[derive(Default)]
struct Unsettled {
    saved: Option<PurgeId>,
    is_witnessed: bool,
}

pub struct Witnesses {
    series: Series,
    /// The requests that have yet to get their places in the stream, by ticket.
    unplaced: FxHashMap<u64, RecordedRequest>,
    unsettled: FxHashMap<u64, Unsettled>,
    replies: Vec<(u64, Option<PurgeId>)>,
    sender: WitnessSender,
    assembler: Assembler,
    /// Whole batches that await the next sync, with their bytes.
    unwritten: VecDeque<(BatchName, usize)>,
    /// When the present sync ends, and how many of those it serves.
    sync: Option<(Time, usize)>,
    /// It stands for the zero of the machine's clock, since the assembler takes no other kind of time.
    zero: Instant,
}

impl Witnesses {
    pub fn new(stream: u8, process: u64) -> Self {
        Self {
            series: Series { stream, process, losses: 0 },
            unplaced: FxHashMap::default(),
            unsettled: FxHashMap::default(),
            replies: Vec::new(),
            sender: WitnessSender::new(process),
            assembler: Assembler::default(),
            unwritten: VecDeque::new(),
            sync: None,
            zero: Instant::now(),
        }
    }

    /// Each key's text is about as long as one of the lab's URLs is when compressed.
    pub fn submit(&mut self, ticket: u64, purges: &[Purge]) {
        let mut keys = KeyList::default();
        for purge in purges {
            let letters = purge.to_bytes().map(|byte| b'a' + byte % 26);
            keys.push_tag(&Tag::parse(&letters[..KEY_LETTERS]).expect("letters make a tag"));
        }
        let (publisher, from) = (String::new(), Ipv4Addr::LOCALHOST.into());
        let request = RecordedRequest { publisher, token: None, from, api: Api::Larkspur, soft: false, keys };
        self.unplaced.insert(ticket, request);
        self.unsettled.insert(ticket, Unsettled::default());
    }

    /// Takes the protocol's outcome. A request that is refused may never get a place.
    pub fn settle(&mut self, ticket: u64, id: Option<PurgeId>) {
        if id.is_some() {
            self.advance(ticket, |request| request.saved = id);
        } else if self.unsettled.remove(&ticket).is_some() {
            self.unplaced.remove(&ticket);
            self.replies.push((ticket, None));
        }
    }

    fn advance(&mut self, ticket: u64, note: impl FnOnce(&mut Unsettled)) {
        let Some(request) = self.unsettled.get_mut(&ticket) else { return };
        note(request);
        if let Some(id) = request.saved.filter(|_| request.is_witnessed) {
            self.unsettled.remove(&ticket);
            self.replies.push((ticket, Some(id)));
        }
    }

    /// The requests that have been acknowledged or refused since the last call.
    pub fn take_replies(&mut self) -> Vec<(u64, Option<PurgeId>)> {
        std::mem::take(&mut self.replies)
    }

    pub fn backlog(&self, intake: &Intake) -> Backlog {
        Backlog::of(intake, &self.sender)
    }

    pub fn hear(&mut self, now: Time, message: &[u8], host: &mut Host) {
        let Some(message) = WitnessMessage::decode(message) else { return };
        self.sender.handle_answer(now, &message);
        let now = self.instant(now);
        let whole = on_another_thread(host, || self.assembler.add(now, &message));
        self.unwritten.extend(whole.map(|(batch, bytes)| (batch, bytes.len())));
    }

    fn instant(&self, now: Time) -> Instant {
        self.zero + Duration::from_nanos(now.as_nanos())
    }

    /// One sync serves all the batches that arrived during the last. Returns when it ends.
    fn spool(&mut self, now: Time, disk: &Disk, host: &mut Host) -> Time {
        if let Some((_, batches)) = self.sync.take_if(|(ends, _)| *ends <= now) {
            let now = self.instant(now);
            for (batch, _) in self.unwritten.drain(..batches) {
                self.assembler.answer(now, batch, !disk.is_full && !disk.fails_syncs);
            }
        }
        if self.sync.is_none() && !self.unwritten.is_empty() {
            let sync_ns =
                disk.sync_ns(self.unwritten.iter().map(|(_, bytes)| bytes).sum(), &mut host.env.random);
            self.sync = Some((now + Duration::from_nanos(sync_ns), self.unwritten.len()));
        }
        self.sync.map_or(Time::NEVER, |(ends, _)| ends)
    }

    /// Call it after each of the intake's polls. Returns when to call again.
    pub fn poll(&mut self, now: Time, intake: &mut Intake, disk: &Disk, host: &mut Host) -> Time {
        let (is_alone, synced) = (intake.is_only_voter(), self.spool(now, disk, host));
        for (ticket, id) in intake.take_placed() {
            match self.unplaced.remove(&ticket) {
                Some(request) if !is_alone => _ = self.sender.add(ticket, Spot::new(0, id), &request),
                _ => self.advance(ticket, |request| request.is_witnessed = true),
            }
        }
        for batch in self.sender.take_batches(now, self.series, intake.epoch()) {
            let sealed = [batch.compressed(), vec![0; CIPHER_BYTES]].concat();
            self.sender.handle_pieces(on_another_thread(host, || Pieces::cut(batch.name, sealed)));
        }
        let network = &mut PastTheQueues(host);
        for (to, answer) in self.assembler.take_answers(self.series.stream) {
            intake.send_to_witnesses(now, &[to], &[answer], network);
        }
        if self.sender.due() <= now {
            let in_touch = intake.voters_in_touch(now);
            self.sender.set_link(intake.witnesses_link_bytes_per_s());
            self.sender.poll(now, in_touch, |to, train| intake.send_to_witnesses(now, to, train, network));
        }
        for (ticket, is_witnessed) in self.sender.take_outcomes() {
            match is_witnessed {
                true => self.advance(ticket, |request| request.is_witnessed = true),
                false => self.settle(ticket, None),
            }
        }
        self.sender.due().min(synced)
    }
}

fn on_another_thread<T>(host: &mut Host, work: impl FnOnce() -> T) -> T {
    host.charge_counts();
    let result = work();
    forget_counts();
    result
}

struct PastTheQueues<'a, 'host, 'run>(&'a mut Host<'host, 'run>);

impl Network for PastTheQueues<'_, '_, '_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        let Environment { now_ns, network, events, shared, .. } = self.0.env;
        let intakes = shared.plan.world.intakes().len();
        network.send_past_queues(*now_ns, (self.0.nic, self.0.cpu), to, intakes, message, events);
    }
}
