//! Which hosts a cache only observes, since when, and what it has counted. `larkspur_policy` says what follows from that.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use larkspur_keys::Host;
use larkspur_types::Time;

/// Each request scans the list.
pub const MOST_OBSERVED_HOSTS: usize = 1000;
/// The upper bounds by which stale hits are counted.
pub const LATENESS_BOUNDS_S: [f64; 9] = [0.15, 1.0, 3.0, 10.0, 30.0, 60.0, 300.0, 3600.0, 86400.0];
/// In a word that is otherwise one more than the gate's time at which observing began.
const ENFORCED: u64 = 0;

/// The default is none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostChoice {
    pub has_all: bool,
    pub listed: BTreeSet<String>,
}

impl HostChoice {
    pub const ALL: Self = Self { has_all: true, listed: BTreeSet::new() };

    pub fn is_empty(&self) -> bool {
        !self.has_all && self.listed.is_empty()
    }

    pub fn shared_with(&self, other: &Self) -> Self {
        match (self.has_all, other.has_all) {
            (true, _) => other.clone(),
            (_, true) => self.clone(),
            _ => Self { has_all: false, listed: &self.listed & &other.listed },
        }
    }

    pub(crate) fn hosts(&self) -> impl Iterator<Item = Host> {
        self.listed.iter().flat_map(Host::parse)
    }
}

/// A gate of zeros enforces every host.
#[repr(C, align(64))]
pub struct ObservedSpells {
    /// For the hosts that have no entry.
    others: AtomicU64,
    /// How many entries have ever been in use.
    used: AtomicU64,
}

/// A host's ownership key, and its spell. No entry moves, so readers need no lock.
pub(crate) type SpellEntry = [AtomicU64; 2];

#[derive(Clone, Copy)]
pub(crate) struct Spells<'a>(pub &'a ObservedSpells, pub &'a [SpellEntry]);

impl<'a> Spells<'a> {
    pub fn none() -> Self {
        static NONE: ObservedSpells =
            ObservedSpells { others: AtomicU64::new(ENFORCED), used: AtomicU64::new(0) };
        Self(&NONE, &[])
    }

    fn live(self) -> impl Iterator<Item = &'a SpellEntry> {
        self.1
            .iter()
            .take(self.0.used.load(SeqCst) as usize)
            .filter(|[_, spell]| spell.load(SeqCst) != ENFORCED)
    }

    fn own(self, host: u64) -> Option<u64> {
        let spell = |[key, spell]: &SpellEntry| Some(spell.load(SeqCst)).filter(|_| key.load(SeqCst) == host);
        // The key is read on both sides of the spell, since the agent may give the entry to another host.
        self.live().filter(|[key, _]| key.load(SeqCst) == host).find_map(spell)
    }

    /// `host` is called only if any is listed.
    pub fn since(self, host: impl FnOnce() -> Option<u64>) -> Option<Time> {
        // First, since the agent gives each host its entry before it clears this.
        let others = self.0.others.load(SeqCst);
        let own = self.live().next().and_then(|_| self.own(host()?));
        own.unwrap_or(others).checked_sub(1).map(Time::from_nanos)
    }

    pub fn has_entries(self) -> bool {
        self.live().next().is_some()
    }

    pub fn has_all(self) -> bool {
        self.0.others.load(SeqCst) != ENFORCED
    }

    pub fn has_never_enforced_any(self) -> bool {
        self.0.others.load(SeqCst) == 1
    }

    pub fn has_never_enforced_some(self) -> bool {
        self.live().map(|[_, spell]| spell).chain([&self.0.others]).any(|spell| spell.load(SeqCst) == 1)
    }

    fn add(self, hosts: &BTreeSet<u64>, spell: u64) -> io::Result<()> {
        for &host in hosts.iter().filter(|&&host| self.own(host).is_none()) {
            let place = self.1.iter().position(|[_, spell]| spell.load(SeqCst) == ENFORCED);
            let place = place.ok_or(io::ErrorKind::StorageFull)?;
            self.1[place][0].store(host, SeqCst);
            self.1[place][1].store(spell, SeqCst);
            self.0.used.fetch_max(place as u64 + 1, SeqCst);
        }
        Ok(())
    }

    /// Enforces every other host. These keep the spells that they have.
    pub fn keep_only(self, hosts: &BTreeSet<u64>) -> io::Result<()> {
        for [key, spell] in self.live() {
            (!hosts.contains(&key.load(SeqCst))).then(|| spell.store(ENFORCED, SeqCst));
        }
        let added = if self.has_all() { self.add(hosts, self.0.others.load(SeqCst)) } else { Ok(()) };
        self.0.others.store(ENFORCED, SeqCst);
        added
    }

    /// For those that have no spell yet. `None` stands for all hosts.
    pub fn begin(self, hosts: Option<&BTreeSet<u64>>, since: Time) -> io::Result<()> {
        match hosts {
            _ if self.has_all() => {}
            Some(hosts) => self.add(hosts, since.as_nanos() + 1)?,
            None => self.0.others.store(since.as_nanos() + 1, SeqCst),
        }
        Ok(())
    }
}

/// What enforcement would have made of an observed hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObservedHit {
    Clean,
    /// A purge from so long ago would have stopped it.
    Stale(Duration),
    /// Its copy has no stamp that counts, and would have been fetched again.
    Unstamped,
}

#[repr(C, align(64))]
pub struct ObservedCounters {
    clean: AtomicU64,
    unstamped: AtomicU64,
    /// By [`LATENESS_BOUNDS_S`], and then the rest.
    stale: [AtomicU64; LATENESS_BOUNDS_S.len() + 1],
    late_ms: AtomicU64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ObservedTally {
    pub clean: u64,
    pub unstamped: u64,
    /// Each count with its upper bound, in seconds.
    pub stale: Vec<(f64, u64)>,
    pub late_s: f64,
}

impl ObservedCounters {
    pub fn count(&self, hit: ObservedHit) {
        let counter = match hit {
            ObservedHit::Clean => &self.clean,
            ObservedHit::Unstamped => &self.unstamped,
            ObservedHit::Stale(late) => {
                self.late_ms.fetch_add(late.as_millis() as u64, Relaxed);
                &self.stale[LATENESS_BOUNDS_S.partition_point(|&bound| bound < late.as_secs_f64())]
            }
        };
        counter.fetch_add(1, Relaxed);
    }

    pub fn tally(&self) -> ObservedTally {
        let bounds = LATENESS_BOUNDS_S.into_iter().chain([f64::MAX]);
        ObservedTally {
            clean: self.clean.load(Relaxed),
            unstamped: self.unstamped.load(Relaxed),
            stale: bounds.zip(self.stale.iter().map(|count| count.load(Relaxed))).collect(),
            late_s: self.late_ms.load(Relaxed) as f64 / 1000.0,
        }
    }
}
