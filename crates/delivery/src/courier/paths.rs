//! Which intake a courier takes asks to, and by which path.
//!
//! Each path is a [`Contact`] whose pulse is the intake's confirmation. So one test finds a cut path, and an intake that
//! has died, lost its majority, cannot sync or has a stopped clock.

use std::time::Duration;

use larkspur_base::timing::{
    Cadence, EXCHANGE_WAIT, FAR_PROBE_INTERVAL, LEASE_OVERDUE_AFTER, LEASE_RENEWAL_INTERVAL, LEASE_RETRY,
    PROBE_INTERVAL, TICK,
};
use larkspur_types::Time;
use larkspur_wire::GrantBatch;

use crate::contact::Contact;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct IntakePath {
    pub intake: u8,
    /// It leads through other cities.
    pub is_detour: bool,
}

struct Trial {
    path: IntakePath,
    contact: Contact,
    is_poor: bool,
    /// Its round trip with no queue. It rises only slowly, in case the path has grown longer.
    unqueued: Duration,
}

impl Trial {
    /// A node that was stalled itself has made too few tries to say so.
    fn is_overdue(&self, now: Time) -> bool {
        self.contact.is_doubtful() && self.contact.is_overdue(now, LEASE_OVERDUE_AFTER)
    }
}

pub(super) struct IntakePaths {
    /// Each intake's direct path, and then its detour.
    trials: Vec<[Trial; 2]>,
    chosen: Option<IntakePath>,
    chosen_at: Time,
    /// When a queue last stood on the chosen path, unless that is long ago.
    crowded: Option<Time>,
    /// How long answers wait for this server to read them.
    queue: Duration,
}

impl IntakePaths {
    pub fn new(intakes: usize) -> Self {
        // A path's first hop is looked up for each batch.
        let nowhere = (std::net::Ipv4Addr::UNSPECIFIED, 0).into();
        let trial =
            |path| Trial { path, contact: Contact::new(nowhere), is_poor: false, unqueued: Duration::MAX };
        let both = |intake| [false, true].map(|is_detour| trial(IntakePath { intake, is_detour }));
        Self {
            trials: (0..intakes as u8).map(both).collect(),
            chosen: None,
            chosen_at: Time::ZERO,
            crowded: None,
            queue: Duration::ZERO,
        }
    }

    pub fn chosen(&self) -> Option<IntakePath> {
        self.chosen
    }

    /// Of the chosen path.
    pub fn round_trip(&self) -> Duration {
        self.chosen.map_or(Duration::ZERO, |path| self.trial(path).contact.round_trip())
    }

    /// Whether a queue has lately stood on the chosen path. It is most likely on the city's own link, so a change of path
    /// does not end it.
    pub fn is_crowded(&self) -> bool {
        self.crowded.is_some()
    }

    /// An intake that may soon be needed. It can date its first grants by copies of the asks.
    pub fn copied(&self, now: Time) -> Option<IntakePath> {
        let late = self.chosen.filter(|&path| self.is_late(now, path))?;
        self.best(now, |path| path.intake != late.intake)
    }

    /// A queue explains that, and looking round would only add to it.
    fn is_late(&self, now: Time, path: IntakePath) -> bool {
        self.trial(path).contact.is_overdue(now, LEASE_RETRY) && !self.is_crowded()
    }

    fn trial(&self, path: IntakePath) -> &Trial {
        &self.trials[usize::from(path.intake)][usize::from(path.is_detour)]
    }

    /// The nearest good path of those that are allowed.
    fn best(&self, now: Time, is_allowed: impl Fn(IntakePath) -> bool) -> Option<IntakePath> {
        let rank = |trial: &&Trial| {
            let is_chosen = Some(trial.path) == self.chosen;
            let distance = match is_chosen {
                // The others only seem nearer, since they were measured before the queue.
                true if self.is_crowded() => Duration::ZERO,
                true => trial.unqueued,
                false => trial.contact.round_trip() + EXCHANGE_WAIT,
            };
            (trial.is_overdue(now), trial.is_poor, trial.path.is_detour, distance)
        };
        let is_usable = |trial: &&Trial| {
            trial.contact.has_answered() && !trial.contact.is_lost(now) && is_allowed(trial.path)
        };
        self.trials.iter().flatten().filter(is_usable).min_by_key(rank).map(|trial| trial.path)
    }

    /// Batches are probes too. Those in quick succession count as one try.
    pub fn note_batch(&mut self, now: Time, path: IntakePath) {
        let trial = &mut self.trials[usize::from(path.intake)][usize::from(path.is_detour)];
        trial.contact.take_turn(now, Cadence { interval: LEASE_RETRY, retry: LEASE_RETRY }, self.queue);
    }

    pub fn hear(&mut self, now: Time, batch: &GrantBatch) {
        let Some(trials) = self.trials.get_mut(usize::from(batch.probe.intake)) else { return };
        let trial = &mut trials[usize::from(batch.probe.is_detour)];
        trial.contact.answered(now, batch.probe.nonce.sent, Duration::ZERO, batch.pulse);
        trial.is_poor = batch.is_poor;
    }

    /// Chooses afresh. Call it at each tick.
    pub fn review(&mut self, now: Time, queue: Duration) -> Option<IntakePath> {
        self.queue = queue;
        for trial in self.trials.iter_mut().flatten().filter(|trial| trial.contact.has_answered()) {
            trial.unqueued = trial.contact.round_trip().min(trial.unqueued.saturating_add(TICK / 20));
        }
        let has_queue = |path| self.round_trip().saturating_sub(self.trial(path).unqueued) > EXCHANGE_WAIT;
        let earlier = self.crowded.filter(|&seen| now - seen < PROBE_INTERVAL);
        self.crowded = self.chosen.is_some_and(has_queue).then_some(now).or(earlier);
        let best = self.best(now, |_| true);
        if std::mem::replace(&mut self.chosen, best) != best {
            self.chosen_at = now;
        }
        best
    }

    /// The paths that need an empty batch. A detour is tried only while the direct path is overdue.
    pub fn take_probes(&mut self, now: Time, is_appointed: bool) -> Vec<IntakePath> {
        let chosen = self.chosen;
        // After a fault, the first path to answer need not be the best.
        let is_calm =
            chosen.is_some_and(|path| !self.is_late(now, path)) && now - self.chosen_at > PROBE_INTERVAL;
        let next = chosen.and_then(|chosen| self.best(now, |path| path.intake != chosen.intake));
        let cadence = |path| match is_calm {
            // There may be thousands of such couriers at once.
            _ if !is_appointed => Cadence { interval: PROBE_INTERVAL, retry: PROBE_INTERVAL },
            true if Some(path) == chosen => Cadence { interval: PROBE_INTERVAL, retry: LEASE_RETRY },
            true if Some(path) == next => Cadence { interval: PROBE_INTERVAL, retry: LEASE_OVERDUE_AFTER },
            true => Cadence { interval: FAR_PROBE_INTERVAL, retry: LEASE_OVERDUE_AFTER },
            false => Cadence { interval: LEASE_RENEWAL_INTERVAL, retry: LEASE_RETRY },
        };
        let mut due = Vec::new();
        for [direct, detour] in &mut self.trials {
            let needs_detour = chosen == Some(detour.path) || direct.is_overdue(now);
            for trial in [direct].into_iter().chain(needs_detour.then_some(detour)) {
                if trial.contact.take_turn(now, cadence(trial.path), self.queue) {
                    due.push(trial.path);
                }
            }
        }
        due
    }
}
