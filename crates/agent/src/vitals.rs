//! Looks for what keeps readers from being served although the protocol does its part.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use larkspur_protocol::{Server, Symptom};
use larkspur_publishers::Publishers;
use larkspur_service::{LivePublishers, Stopwatch};
use larkspur_types::{STALENESS_BOUND, Time, lease_term};
use parking_lot::Mutex;

use crate::sink::Sink;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A bound is missed in spells between confirmations, which must not look like recoveries.
const MISS_SHOWN_FOR: Duration = Duration::from_secs(15);
/// A shortfall is shown for long, since the old copies that reveal it are seldom read.
const SHORTFALL_SHOWN_FOR: Duration = Duration::from_secs(300);
const LATENESS_JUDGED_OVER: Duration = Duration::from_secs(15);

/// The publishers' own bounds. The installer's thread keeps them current.
#[derive(Default)]
pub struct OwnBounds {
    own: HashMap<String, Duration>,
    tightest: Option<Duration>,
}

impl OwnBounds {
    pub fn follow(shared: &Mutex<Self>, old: &Publishers, new: &Publishers) {
        let changed = new.bounds_since(old);
        let mut bounds = shared.lock();
        for (id, entry) in changed {
            match entry {
                Some(entry) => bounds.own.insert(id.into(), entry.publisher.staleness_bound()),
                None => bounds.own.remove(id),
            };
        }
        bounds.tightest = bounds.own.values().copied().min();
    }
}

#[derive(Default)]
pub struct Vitals {
    pub bounds: Arc<Mutex<OwnBounds>>,
    /// Whether any copy of the table is set aside.
    pub has_copies: Arc<AtomicBool>,
    publishers: LivePublishers,
    city: String,
    draining: Arc<AtomicBool>,
    next_check: Time,
    shows_miss_until: Time,
    shortfalls: u64,
    shows_shortfall_until: Time,
    /// The stopwatch's counts at each recent check.
    timed: VecDeque<(Time, (u64, u64))>,
}

impl Vitals {
    pub fn new(publishers: LivePublishers, city: String, draining: Arc<AtomicBool>) -> Self {
        Self { publishers, city, draining, ..Self::default() }
    }

    /// Call it before the protocol hears that a table is installed, and so before that confirms the cache.
    pub fn follow_drains(&self, edge: &Server, gate: &dyn Sink) {
        // Until it has a table, a cache goes by what the last agent told it.
        if let Some(table) = Some(self.publishers.current()).filter(|table| table.version() > 0) {
            let is_draining = table.drains.cover(edge.keys().names(), &self.city);
            self.draining.store(is_draining, Ordering::Relaxed);
            gate.set_draining(is_draining);
        }
    }

    pub fn check(&mut self, now: Time, edge: &mut Server, gate: &dyn Sink, stopwatch: &Stopwatch) {
        if now < self.next_check {
            return;
        }
        self.next_check = now + CHECK_INTERVAL;
        // New keys bring another name.
        self.follow_drains(edge, gate);
        let tightest = self.bounds.lock().tightest;
        // Once the default lease has ended too, the edge is reported as unconfirmed instead.
        if let Some(bound) = tightest
            && let Some(age) = edge.status(now).confirmation_age_ms.map(Duration::from_millis)
            && (lease_term(bound)..lease_term(STALENESS_BOUND)).contains(&age)
        {
            self.shows_miss_until = now + MISS_SHOWN_FOR;
        }
        let missed = (now < self.shows_miss_until).then_some(Symptom::BoundMissed);
        let shortfalls = gate.occupancy().shortfalls;
        if std::mem::replace(&mut self.shortfalls, shortfalls) < shortfalls {
            self.shows_shortfall_until = now + SHORTFALL_SHOWN_FOR;
        }
        let short = (now < self.shows_shortfall_until).then_some(Symptom::GateShort);
        edge.set_symptoms(gate.cache_symptoms().into_iter().chain(missed).chain(short));
        edge.offer_copies(self.has_copies.load(Ordering::Relaxed));
        edge.set_purges_late(self.are_purges_late(now, stopwatch));
    }

    /// The promise is of the 95th percentile.
    fn are_purges_late(&mut self, now: Time, stopwatch: &Stopwatch) -> bool {
        let (late, all) = stopwatch.late_and_all();
        self.timed.retain(|&(at, _)| now - at < LATENESS_JUDGED_OVER);
        self.timed.push_back((now, (late, all)));
        let (late_before, all_before) = self.timed[0].1;
        20 * (late - late_before) > all - all_before
    }
}
