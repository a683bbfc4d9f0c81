//! Checks what a server tells its cache against true time.
//!
//! The checker sees only the purges that readers watch, at the moments when they read. This sees every
//! acknowledged purge, and finds a broken promise even if no reader happened to come by.

use std::time::Duration;

use larkspur_protocol::{Dates, FrameRef, MAX_INTAKES, Position, Positions, PurgeId, Span, SpanSet};
use larkspur_scenario::Micros;
use larkspur_types::{STALENESS_BOUND, Time, lease_term};

use crate::environment::Host;

const BOUND_US: Micros = STALENESS_BOUND.as_micros() as Micros;
/// The harness's clock counts whole microseconds, and turning a reading into true time rounds too.
const ROUNDING_NS: u64 = 2000;

/// The frames that hold acknowledged purges, for each stream in order.
pub struct AcknowledgedFrames {
    streams: Vec<Vec<Entry>>,
    /// How many of each stream's entries some intake has called done.
    done: Vec<usize>,
}

struct Entry {
    position: Position,
    /// When the last of the frame's requests reached the intake.
    arrived_ns: u64,
    acknowledged_ns: u64,
    done_ns: u64,
}

impl AcknowledgedFrames {
    pub fn new(intakes: usize) -> Self {
        Self { streams: (0..intakes).map(|_| Vec::new()).collect(), done: vec![0; intakes] }
    }

    pub fn add(&mut self, id: PurgeId, arrived_ns: u64, acknowledged_ns: u64) {
        let entries = &mut self.streams[usize::from(id.stream)];
        for before_last in (0..u64::from(id.frames)).rev() {
            let position = Position(id.position.0.saturating_sub(before_last));
            match entries.last_mut() {
                Some(last) if last.position == position => last.arrived_ns = last.arrived_ns.max(arrived_ns),
                // A position used twice is a fault that the `saved` check reports.
                Some(last) if last.position > position => {}
                _ => entries.push(Entry { position, arrived_ns, acknowledged_ns, done_ns: u64::MAX }),
            }
        }
    }

    /// Records that a receipt would now say `done` for every frame up to these positions.
    pub fn mark_done(&mut self, positions: &Positions, now_ns: u64) {
        for ((entries, done), &through) in self.streams.iter_mut().zip(&mut self.done).zip(positions.iter()) {
            for entry in entries[*done..].iter_mut().take_while(|entry| entry.position <= through) {
                entry.done_ns = now_ns;
                *done += 1;
            }
        }
    }

    fn find(&self, frame: &FrameRef) -> Option<&Entry> {
        let entries = &self.streams[usize::from(frame.stream)];
        entries.last().filter(|last| last.position >= frame.position)?;
        entries
            .binary_search_by_key(&frame.position, |entry| entry.position)
            .ok()
            .map(|place| &entries[place])
    }
}

/// What one cache has been told so far.
#[derive(Default)]
pub struct CacheAudit {
    /// When the cache was last emptied, in true time.
    pub emptied_ns: u64,
    /// Its latest confirmation, on its own clock.
    pub confirmed_as_of: Time,
    /// For each stream. A server that has been lied to may apply a frame again, and so may a chunk worker that has yet
    /// to hear that repair has brought it.
    pub applied: [SpanSet; MAX_INTAKES],
}

impl CacheAudit {
    /// Checks a frame as it is applied. Only one that is already acknowledged can show a broken promise.
    pub fn judge(&mut self, frame: &FrameRef, dates: Dates, Host { env, nic, clock, .. }: &mut Host) {
        let applied = &mut self.applied[usize::from(frame.stream)];
        let is_repeat = applied.contains(Span::at(frame.position));
        if env.shared.has_liars && is_repeat {
            return;
        }
        applied.insert(Span::at(frame.position));
        let (plan, frames, timebase, now_ns) =
            (env.shared.plan, env.shared.acknowledged.read(), env.timebase, env.now_ns);
        let Some(entry) = frames.find(frame).filter(|entry| entry.arrived_ns > self.emptied_ns) else {
            return;
        };
        let (server, arrived_us) = (nic.node, timebase.harness_us(entry.arrived_ns));

        let arrived = clock.read(entry.arrived_ns - ROUNDING_NS);
        let misdated = arrived - dates.heard_by;
        // For a copy fetched between `drop_by` and the arrival, a hard purge acts as a soft one.
        let mut softened = arrived - dates.drop_by;
        if !softened.is_zero() {
            let late = arrived_us..timebase.harness_us(now_ns);
            let error_us = plan.schedule.dating_error_us(server, frame.stream.into(), late);
            softened = softened.saturating_sub(Duration::from_micros(error_us as u64));
        }
        let overconfirmed = self.confirmed_as_of - clock.read(entry.acknowledged_ns + ROUNDING_NS);
        let served_until_ns = match self.confirmed_as_of {
            Time::ZERO => 0,
            as_of => clock.reaches(as_of + lease_term(STALENESS_BOUND)),
        };
        let overrun_ns =
            served_until_ns.min(now_ns).saturating_sub(entry.done_ns.saturating_add(ROUNDING_NS));
        let overrun = Duration::from_nanos(overrun_ns);

        let overrun_us = || {
            plan.schedule.lease_overrun_us(server, timebase.harness_us(served_until_ns.min(now_ns)), BOUND_US)
                + plan
                    .schedule
                    .haste_us(arrived_us - BOUND_US..timebase.harness_us(entry.done_ns), Some(server))
        };
        let rules: [(Duration, &dyn Fn() -> Micros, &str); 4] = [
            (misdated, &|| 0, "it dated the frame before a request in it arrived"),
            (softened, &|| 0, "it dropped bodies only up to an earlier time than clocks explain"),
            (overconfirmed, &|| 0, "it was confirmed past the frame's acknowledgement"),
            (overrun, &overrun_us, "it could serve unchecked after the frame was called done"),
        ];
        // A frame that comes again has dates of its own, but shows nothing of when the cache first had it.
        let rules = if is_repeat { &rules[..2] } else { &rules[..] };
        let mut broken = rules.iter().filter(|(by, ..)| !by.is_zero()).peekable();
        let is_kept = broken.peek().is_none();
        let unexcused = broken.find(|(by, excuse_us, _)| by.as_nanos() > excuse_us() as u128 * 1000);
        env.audit.judge(is_kept, || unexcused.is_none(), || {
            let (by, what) = unexcused.map_or((0.0, ""), |(by, _, what)| (by.as_secs_f64() * 1e3, what));
            let (at_s, name) = (timebase.harness_us(now_ns) as f64 / 1e6, &plan.world.nodes()[server].name);
            let (epoch, sequence) = (frame.position.epoch(), frame.position.sequence());
            format!(
                "at {at_s:.3} s, {name} applied frame {sequence} of stream {}, epoch {epoch}: {what}, by {by:.3} ms",
                frame.stream
            )
        });
    }
}
