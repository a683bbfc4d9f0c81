//! Sends each request's record to two other intakes, as the daemon does, so that protocol threads pay for that.
//!
//! Only the processor time is modelled. These datagrams take no room on any link, and no reply waits for them.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use larkspur_history::witness::{Assembler, Pieces, Series, WitnessMessage, WitnessSender};
use larkspur_history::{Api, KeyList, RecordedRequest, Spot};
use larkspur_keys::Tag;
use larkspur_protocol::{Intake, Network};
use larkspur_types::{Purge, Time};
use rustc_hash::FxHashMap;

use crate::cpu::forget_counts;
use crate::environment::{Environment, Host};

/// The nonce and tag of a batch's encryption.
const CIPHER_BYTES: usize = 28;

pub struct Witnesses {
    series: Series,
    /// The requests that have yet to get their places in the stream, by ticket.
    unplaced: FxHashMap<u64, RecordedRequest>,
    sender: WitnessSender,
    assembler: Assembler,
    /// It stands for the zero of the machine's clock, since the assembler takes no other kind of time.
    zero: Instant,
}

impl Witnesses {
    pub fn new(stream: u8, process: u64) -> Self {
        Self {
            series: Series { stream, process, losses: 0 },
            unplaced: FxHashMap::default(),
            sender: WitnessSender::new(process),
            assembler: Assembler::default(),
            zero: Instant::now(),
        }
    }

    /// Each key's text is about as long as one of the lab's URLs is when compressed.
    pub fn submit(&mut self, ticket: u64, purges: &[Purge]) {
        let mut keys = KeyList::default();
        for purge in purges {
            let letters = purge.to_bytes().map(|byte| b'a' + byte % 26);
            keys.push_tag(&Tag::parse(&letters[..7]).expect("letters make a tag"));
        }
        let (publisher, from) = (String::new(), Ipv4Addr::LOCALHOST.into());
        let request = RecordedRequest { publisher, token: None, from, api: Api::Larkspur, soft: false, keys };
        self.unplaced.insert(ticket, request);
    }

    /// A request that is refused may never get a place.
    pub fn forget(&mut self, ticket: u64) {
        self.unplaced.remove(&ticket);
    }

    pub fn hear(&mut self, now: Time, message: &[u8], host: &mut Host) {
        let Some(message) = WitnessMessage::decode(message) else { return };
        self.sender.handle_answer(now, &message);
        let now = self.zero + Duration::from_nanos(now.as_nanos());
        if let Some((batch, _)) = on_another_thread(host, || self.assembler.add(now, &message)) {
            self.assembler.answer(now, batch, true);
        }
    }

    /// Call it after each of the intake's polls. Returns when to call again.
    pub fn poll(&mut self, now: Time, intake: &mut Intake, host: &mut Host) -> Time {
        let is_alone = intake.is_only_voter();
        for (ticket, id) in intake.take_placed() {
            if let Some(request) = self.unplaced.remove(&ticket).filter(|_| !is_alone) {
                self.sender.add(ticket, Spot::new(0, id), &request);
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
            self.sender.poll(now, in_touch, |to, train| intake.send_to_witnesses(now, to, train, network));
        }
        self.sender.take_outcomes();
        self.sender.due()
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
