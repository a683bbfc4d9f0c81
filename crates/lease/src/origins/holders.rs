//! The processes whose origin leases an intake waits for. An entry only moves forward until it runs out, so copies from
//! different intakes merge in any order.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_credentials::ServerId;
use larkspur_types::Time;
use larkspur_types::position::Progress;
use larkspur_wire::{ANY_TABLE, Departure, LeaseholderId, OriginLeaseholder, ServerName};

/// A goodbye is kept for so long even if its process is unknown, since it may have overtaken the note.
const GOODBYE_STEPS: u32 = 3;

/// Another intake's word that a process was retired, which no date can settle since either side lacks one.
#[derive(Clone, Copy, PartialEq)]
enum UndatedWord {
    Unheard,
    Heard,
    /// Only once, since each copy can add a step to every lease.
    Reviewed,
}

struct NotedLease {
    address: SocketAddr,
    table: u64,
    /// The step at which the lease has surely run out.
    ends: u64,
    /// The same by all but the file, which counts no time while the intake was off.
    ends_by_others: u64,
    /// The step at which this process last noted it.
    noted: Option<u64>,
    /// The steps that the next process would wait for it, at the least, and what the file being written says.
    stored: u32,
    writing: u32,
    /// The step at which this process last heard that it has a lease, and what it has applied since. Neither is stored.
    raised: u64,
    applied: Progress,
    /// By an operator. It is then neither waited for nor copied, until its process is heard again.
    is_retired: bool,
    /// The date of its process's latest ask. A copy or a file has none, and then only the next note gives one.
    last_ask: Option<Time>,
    /// Since its process was last heard.
    undated_word: UndatedWord,
}

#[derive(Default)]
pub(super) struct Holders {
    entries: BTreeMap<LeaseholderId, NotedLease>,
    /// How many steps have ended.
    pub step: u64,
}

impl Holders {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn end_step(&mut self) {
        self.step += 1;
        self.entries.retain(|_, entry| entry.ends > self.step);
    }

    pub fn merge(&mut self, holder: OriginLeaseholder) {
        self.raise(holder).last_ask = None;
    }

    /// As [`Self::merge`], under new voters. The copy's intake may have heard the process since it was retired, and may
    /// be the last of that majority.
    pub fn inherit(&mut self, holder: OriginLeaseholder) {
        let entry = self.raise(holder);
        (entry.last_ask, entry.is_retired) = (None, false);
    }

    /// Takes an entry of the file.
    pub fn recall(&mut self, holder: OriginLeaseholder) {
        let entry = self.raise(holder);
        entry.is_retired = holder.steps == 0;
        entry.ends_by_others = 0;
    }

    /// Treats as the file's the leases that others have called retired with no date. Those that it has noted in the last
    /// `recent` steps wait, since a grant may yet rest on that. Returns whether there were any.
    pub fn doubt_retired(&mut self, recent: u64) -> bool {
        let mut has_doubts = false;
        for entry in self.entries.values_mut().filter(|entry| entry.undated_word == UndatedWord::Heard) {
            if entry.departure().is_none() && entry.noted.is_none_or(|noted| self.step - noted > recent) {
                (entry.ends_by_others, entry.undated_word, has_doubts) = (0, UndatedWord::Reviewed, true);
            }
        }
        has_doubts
    }

    /// Stops waiting on the file's word. Call it only once the copies would do for an intake with no file.
    pub fn drop_recalled(&mut self) {
        let awaited = self.entries.values_mut().filter(|entry| entry.departure().is_none());
        awaited.for_each(|entry| entry.ends = entry.ends_by_others);
        self.entries.retain(|_, entry| entry.ends > self.step);
    }

    fn raise(
        &mut self,
        OriginLeaseholder { id, address, table, steps }: OriginLeaseholder,
    ) -> &mut NotedLease {
        let new = NotedLease {
            address,
            table,
            ends: 0,
            ends_by_others: 0,
            noted: None,
            stored: 0,
            writing: 0,
            raised: 0,
            applied: Progress::default(),
            is_retired: false,
            last_ask: None,
            undated_word: UndatedWord::Unheard,
        };
        let entry = self.entries.entry(id).or_insert(new);
        entry.raised = self.step;
        entry.ends_by_others = entry.ends_by_others.max(self.step + u64::from(steps));
        (entry.table, entry.ends) = (entry.table.max(table), entry.ends.max(self.step + u64::from(steps)));
        entry
    }

    /// Starts or renews a lease. Returns whether the disk already covers that.
    pub fn note(&mut self, holder: OriginLeaseholder, date: Time) -> bool {
        let step = self.step;
        let entry = self.raise(holder);
        (entry.noted, entry.is_retired, entry.last_ask) = (Some(step), false, entry.last_ask.max(Some(date)));
        entry.undated_word = UndatedWord::Unheard;
        entry.stored >= holder.steps
    }

    /// The process has this version. It speaks for no other, since two machines can have the same keys and address.
    /// Returns whether it had been retired.
    pub fn advance(&mut self, id: LeaseholderId, sent: Time, table: u64, applied: &Progress) -> bool {
        self.entries.get_mut(&id).is_some_and(|entry| {
            entry.table = entry.table.max(table);
            entry.applied.raise_to(applied);
            entry.last_ask = entry.last_ask.map(|last| last.max(sent));
            entry.undated_word = UndatedWord::Unheard;
            std::mem::take(&mut entry.is_retired)
        })
    }

    /// Lowers `progress` to what all have applied whose leases were renewed in the last `steps`. A lease that outlasts
    /// `full` steps is from an intake with a longer term, and counts as that much newer.
    pub fn applied(&self, mut progress: Progress, steps: u32, full: u32) -> Progress {
        let renewed = |entry: &NotedLease| entry.raised.max(entry.ends.saturating_sub(full.into()));
        let is_recent = |entry: &&NotedLease| self.step <= renewed(entry) + u64::from(steps);
        let staying = self.entries.values().filter(|entry| entry.departure().is_none());
        staying.filter(is_recent).for_each(|entry| progress.lower_to(&entry.applied));
        progress
    }

    /// A goodbye may come late, so it speaks only for its own process. Returns whether that had a lease.
    pub fn leave(&mut self, id: LeaseholderId, address: SocketAddr) -> bool {
        let had_lease = self.entries.get(&id).is_some_and(|entry| entry.table != u64::MAX);
        self.raise(OriginLeaseholder { id, address, table: u64::MAX, steps: GOODBYE_STEPS });
        had_lease
    }

    /// As [`Self::leave`], but only for a known process, so that a revoked server can add no entry.
    pub fn leave_if_known(&mut self, id: LeaseholderId) -> bool {
        self.entries
            .get_mut(&id)
            .is_some_and(|entry| std::mem::replace(&mut entry.table, u64::MAX) != u64::MAX)
    }

    /// Takes word that the process was off `after` its ask of that date. Returns whether that ends a wait.
    pub fn retire(&mut self, id: LeaseholderId, after: Time) -> bool {
        let Some(entry) = self.entries.get_mut(&id).filter(|it| it.departure().is_none()) else {
            return false;
        };
        entry.is_retired = entry.last_ask.unwrap_or(Time::NEVER) <= after;
        let is_undated = entry.last_ask.is_none() || after == Time::ZERO;
        if is_undated && !entry.is_retired && entry.undated_word == UndatedWord::Unheard {
            entry.undated_word = UndatedWord::Heard;
        }
        entry.is_retired
    }

    pub fn departure(&self, id: LeaseholderId) -> Option<Departure> {
        self.entries.get(&id)?.departure()
    }

    /// Those that are retired are included, so that the operator's request can be repeated.
    pub fn processes_of(&self, name: ServerName) -> Vec<LeaseholderId> {
        let ids = match name {
            ServerName::Enrolled(server) => (server, 0)..=(server, u64::MAX),
            ServerName::Address(_) => LeaseholderId::default()..=(ServerId(u64::MAX), u64::MAX),
        };
        let named = self.entries.range(ids).filter(|(id, entry)| name.matches(id.0, entry.address));
        named.filter(|(_, entry)| entry.table != u64::MAX).map(|(&id, _)| id).collect()
    }

    /// In the order of their IDs.
    pub fn from(&self, first: LeaseholderId) -> impl Iterator<Item = OriginLeaseholder> {
        self.entries
            .range(first..)
            .filter(|(_, entry)| !entry.is_retired)
            .map(|(&id, entry)| entry.holder(id, self.step))
    }

    pub fn all(&self) -> impl Iterator<Item = OriginLeaseholder> {
        self.from(LeaseholderId::default())
    }

    /// As [`Self::all`], with the version that each holds up. An agent holds up none, unless it may lack `resumed_at`, and
    /// so go by a grace that was lost.
    pub fn holding_up(&self, resumed_at: Option<u64>) -> impl Iterator<Item = OriginLeaseholder> {
        self.entries.iter().filter(|(_, entry)| !entry.is_retired).map(move |(&id, entry)| {
            let is_behind = entry.table == ANY_TABLE && Some(entry.applied.table) < resumed_at;
            let table = if is_behind { entry.applied.table } else { entry.table };
            OriginLeaseholder { table, ..entry.holder(id, self.step) }
        })
    }

    /// What to store. A lease that was noted in the last `recent` steps is stored with `full` ones, which the next process
    /// counts from its own start. So renewals need no write.
    ///
    /// One that is retired comes a second time with no steps, since the file has no field for that.
    pub fn begin_write(&mut self, recent: u64, full: u32) -> Vec<OriginLeaseholder> {
        let step = self.step;
        let store = |(&id, entry): (&LeaseholderId, &mut NotedLease)| {
            let mut holder = entry.holder(id, step);
            if entry.noted.is_some_and(|noted| step - noted <= recent) {
                holder.steps = holder.steps.max(full);
            }
            entry.writing = if entry.is_retired { 0 } else { holder.steps };
            entry.stored = entry.stored.min(entry.writing);
            std::iter::once(holder)
                .chain(entry.is_retired.then_some(OriginLeaseholder { steps: 0, ..holder }))
        };
        self.entries.iter_mut().flat_map(store).collect()
    }

    pub fn end_write(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.stored = entry.writing);
    }
}

impl NotedLease {
    fn departure(&self) -> Option<Departure> {
        (self.table == u64::MAX)
            .then_some(Departure::Ended)
            .or(self.is_retired.then_some(Departure::OffAfter(self.last_ask.unwrap_or(Time::ZERO))))
    }

    fn holder(&self, id: LeaseholderId, step: u64) -> OriginLeaseholder {
        OriginLeaseholder { id, address: self.address, table: self.table, steps: (self.ends - step) as u32 }
    }
}
