//! A server's cache in miniature: the production gate, with a version number for a body.

use std::time::Duration;

use larkspur_gate::validators::{Trust, Usable};
use larkspur_gate::{Delivery, Doubt, Fetch, FetchState, Gate, ReaderStep, Stamp, Verdict, WaitingReader};
use larkspur_protocol::{Dates, FrameRef, Position};
use larkspur_publishers::Publishers;
use larkspur_scenario::{Owner, Reply, Served};
use larkspur_types::{STALENESS_BOUND, Time};
use rustc_hash::FxHashMap;

use crate::Bug;
use crate::audit::CacheAudit;
use crate::environment::Host;
use crate::event::Input;

/// The delay to the origin, each way. It is small, so that a stale copy cannot hide behind a slow origin.
const ORIGIN_NS: u64 = 1_000_000;

#[derive(Default)]
pub struct Cache {
    gate: Gate,
    /// The end of its origin lease. `None` for an agent's cache, which needs none.
    pub origins_until: Option<Time>,
    readers_wait_until: Time,
    audit: CacheAudit,
    copies: FxHashMap<Key, Copy>,
    /// In the order in which they began.
    flights: Vec<Flight>,
    next_fetch: u64,
    gathering: Vec<Waiter>,
    /// Only under [`Bug::ReuseFrameNumbers`]: the furthest frame applied of each stream.
    furthest: FxHashMap<u8, Position>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    object: usize,
    /// Rises when the object's host moves to another publisher.
    generation: u64,
}

struct Copy {
    stamp: Stamp,
    reply: Reply,
}

struct Flight {
    number: u64,
    key: Key,
    is_heirs: bool,
    may_be_joined: bool,
    fetch: Fetch,
    /// What the origin has said, or will say.
    reply: Reply,
    /// The version that a conditional request named.
    validator: Option<u32>,
    waiting: Vec<Waiter>,
}

struct Waiter {
    read: u32,
    reader: WaitingReader,
    key: Key,
    /// Whether a `move_host` had given the host to its heir when the read came.
    is_heirs: bool,
}

impl Cache {
    pub fn new(now_ns: u64) -> Self {
        Self { audit: CacheAudit { emptied_ns: now_ns, ..CacheAudit::default() }, ..Self::default() }
    }

    /// What is left for the next process: the copies, unconfirmed.
    pub fn outlive_process(mut self) -> Self {
        self.withdraw_confirmation();
        // What the next process applies again is judged in full.
        self.audit.applied = Default::default();
        Self { flights: Vec::new(), gathering: Vec::new(), ..self }
    }

    pub fn withdraw_confirmation(&mut self) {
        self.gate.withdraw_confirmation();
        self.audit.confirmed_as_of = Time::ZERO;
    }

    pub fn apply(&mut self, frame: &FrameRef, mut dates: Dates, host: &mut Host) {
        if host.has_bug(Bug::ReuseFrameNumbers) && self.mistakes_for_duplicate(frame) {
            return;
        }
        let is_late = dates.drop_by < dates.heard_by;
        if is_late && host.has_bug(Bug::DropBodiesEarly) {
            dates.drop_by = dates.drop_by - Duration::from_millis(500);
        }
        let is_misdated = is_late && host.has_bug(Bug::DatePurgesEarly);
        let error = if is_misdated { Duration::from_secs(5) } else { Duration::ZERO };
        self.gate.apply_late(frame.purges(), dates.drop_by - error, dates.heard_by - error);
        self.audit.judge(frame, dates, host);
    }

    fn mistakes_for_duplicate(&mut self, frame: &FrameRef) -> bool {
        let furthest = self.furthest.entry(frame.stream).or_insert(frame.position);
        let is_reused =
            frame.position.epoch() > furthest.epoch() && frame.position.sequence() <= furthest.sequence();
        if !is_reused {
            *furthest = frame.position.max(*furthest);
        }
        is_reused
    }

    pub fn invalidate_all(&mut self, host: &Host) {
        self.gate.invalidate_all();
        self.audit.emptied_ns = host.env.now_ns;
    }

    pub fn confirm(&mut self, as_of: Time, host: &Host) {
        let as_of = if host.has_bug(Bug::TrustDelayedConfirmation) { host.now() } else { as_of };
        if host.has_bug(Bug::FlushOnHeal) && !self.gate.is_confirmed(host.now()) {
            self.invalidate_all(host);
        }
        if !host.has_bug(Bug::AlwaysRevalidate) {
            self.gate.confirm(as_of);
        }
        self.audit.confirmed_as_of = as_of.max(self.audit.confirmed_as_of);
    }

    pub fn follow_table(&self, now: Time, old: &Publishers, new: &Publishers, host: &Host) {
        for (id, entry) in new.bounds_since(old) {
            let bound = entry.map_or(STALENESS_BOUND, |entry| entry.publisher.staleness_bound());
            self.gate.set_bound(host.env.shared.fingerprinter.publisher(id).everything(), bound, now);
        }
    }

    pub fn lease_origins(&mut self, now: Time, until: Time) {
        if self.origins_until.replace(until) > Some(Time::ZERO) && until == Time::ZERO {
            self.readers_wait_until = now + larkspur_types::RECONFIRMATION_WAIT;
        }
    }

    /// A site that the plan leaves out of the table is taken to be there, unchanged.
    pub fn read(&mut self, now: Time, read: u32, table: &Publishers, host: &mut Host) {
        let plan = host.env.shared.plan;
        let has_run_out = |until| until <= now && !host.has_bug(Bug::OutstayOriginLease);
        let lacks_lease = self.origins_until.is_some_and(has_run_out) && !self.gate.is_confirmed(now);
        if lacks_lease && now < self.readers_wait_until {
            return host.complete(10_000_000, Input::Read(read));
        }
        if lacks_lease || table.version() == 0 && !plan.table.is_empty() {
            return host.env.end_read(read, None);
        }
        let object = plan.readers.reads[read as usize].object;
        let first = Owner { site: plan.readers.objects[object].publisher, is_heir: false };
        let site = table.by_host(&first.host());
        let key = Key { object, generation: site.map_or(0, |site| site.generation) };
        let is_heirs = site.is_some_and(|site| site.publisher.id != first.id());
        self.serve(now, Waiter { read, reader: self.gate.reader(now), key, is_heirs }, host);
    }

    fn serve(&mut self, now: Time, mut waiter: Waiter, host: &mut Host) {
        let shared = host.env.shared;
        let planned = &shared.plan.readers.reads[waiter.read as usize];
        let (key, object) = (waiter.key, planned.object);
        let (served, validator) = match self.copies.get(&key).map(|copy| (copy.stamp.check(now), copy.reply))
        {
            Some((Verdict::Serve, reply)) => {
                return host.env.end_read(waiter.read, Some(Reply { served: Served::Hit, ..reply }));
            }
            Some((Verdict::Revalidate(Doubt::SoftPurged), reply)) => {
                let usable = self.copies[&key].stamp.usable(Trust::Strong, now);
                (Served::Revalidated, (usable != Usable::None).then_some(reply.version))
            }
            Some((Verdict::Revalidate(Doubt::Unconfirmed), _)) => (Served::Unconfirmed, None),
            Some((Verdict::Refetch, _)) | None => (Served::Fetched, None),
        };
        let newest = self.flights.iter_mut().rfind(|flight| flight.key == key && flight.may_be_joined);
        let step = waiter.reader.next_step(now, newest.as_ref().map(|it| (&it.fetch, FetchState::InFlight)));
        match (step, newest) {
            (ReaderStep::Join, Some(flight)) => return flight.waiting.push(waiter),
            (ReaderStep::Gather(time), _) => {
                host.complete(time.as_nanos() as u64, Input::Gathered { read: waiter.read });
                return self.gathering.push(waiter);
            }
            _ => {}
        }

        let keys = &shared.object_keys[object][usize::from(waiter.is_heirs)];
        let fetch = self.gate.begin_fetch(now, keys.implicit.iter().copied());
        let stamp_us = host.env.timebase.harness_us(host.env.now_ns + ORIGIN_NS);
        let version = shared.plan.readers.objects[object].version_at(stamp_us);
        let served = if validator.is_some_and(|it| it != version) { Served::Fetched } else { served };
        let number = self.next_fetch;
        self.next_fetch += 1;
        let reply = Reply { version, stamp_us, served };
        self.flights.push(Flight {
            number,
            key,
            is_heirs: waiter.is_heirs,
            may_be_joined: step == ReaderStep::Lead,
            fetch,
            reply,
            validator,
            waiting: vec![waiter],
        });
        host.complete(
            2 * ORIGIN_NS + planned.origin_delay_us as u64 * 1000,
            Input::OriginReply { fetch: number },
        );
    }

    pub fn handle_gathered(&mut self, now: Time, read: u32, host: &mut Host) {
        if let Some(place) = self.gathering.iter().position(|waiter| waiter.read == read) {
            let waiter = self.gathering.swap_remove(place);
            self.serve(now, waiter, host);
        }
    }

    pub fn handle_reply(&mut self, now: Time, number: u64, host: &mut Host) {
        let Some(place) = self.flights.iter().position(|flight| flight.number == number) else { return };
        let Flight { key, is_heirs, mut fetch, reply, validator, waiting, .. } = self.flights.remove(place);
        let keys = &host.env.shared.object_keys[key.object][usize::from(is_heirs)];
        if host.has_bug(Bug::IgnoreFetchInFlight) {
            fetch = self.gate.begin_fetch(now, keys.implicit.iter().copied());
        }
        let stored = self.copies.get(&key);
        let renewed =
            stored.filter(|copy| validator == Some(reply.version) && copy.reply.version == reply.version);
        let stamp = fetch.finish(keys.tag, renewed.map(|copy| &copy.stamp));

        let mut unserved = Vec::new();
        for mut waiter in waiting {
            match waiter.reader.offer(&stamp) {
                Delivery::Deliver => host.env.end_read(waiter.read, Some(reply)),
                Delivery::FetchAgain => unserved.push(waiter),
            }
        }
        if stamp.may_store() && stored.is_none_or(|copy| stamp.may_replace(&copy.stamp)) {
            self.copies.insert(key, Copy { stamp, reply });
        }
        unserved.into_iter().for_each(|waiter| self.serve(now, waiter, host));
    }

    /// The reads that wait for the origin.
    pub fn open_reads(&self) -> impl Iterator<Item = u32> {
        self.flights
            .iter()
            .flat_map(|flight| &flight.waiting)
            .chain(&self.gathering)
            .map(|waiter| waiter.read)
    }
}
