//! An intake's side of origin leases: it notes them, waits for them, and works out which changes of origin are done.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{
    INTAKE_DOWN_AFTER, ORIGIN_PROGRESS_INTERVAL, ORIGIN_ROUND_TIMEOUT, ORIGIN_STEP, ORIGIN_WRITE_SPACING,
};
use larkspur_base::{NetworkId, Voters};
use larkspur_types::position::{MAX_INTAKES, Progress};
use larkspur_types::{Time, grace_wait, least_by_another_clock, most_by_another_clock};
use larkspur_wire::{
    ANY_TABLE, BUCKETS_S, Buckets, Departure, GraceReport, Knowledge, LeaseholderId, OriginGrant,
    OriginLeaseholder, OriginMessage, OriginTopic, ServerName,
};

use super::copying::{self, Copying};
use super::holders::Holders;
use super::outlook::QuorumView;
use super::own::{length, overdue_after, renewal_interval};
use super::rounds::Rounds;
use super::stored::StoredOriginLeases;
use crate::graces::Graces;
use crate::peer_clocks::PeerClocks;

/// Notes that wait for the disk. Further ones are dropped, and their senders repeat them.
const MAX_UNANSWERED: usize = 4096;
/// The file is written at least this often, so that the next process does not wait again for what has passed.
const STEPS_BETWEEN_WRITES: u64 = 8;
/// About a minute, in which a voter that is only rebooting comes back.
const COPYING_STEPS: u64 = 8;
/// One file may be on disk, and the next on its way there. Skipping both numbers keeps either from passing for proven
/// at the next start.
const NUMBERS_TO_OUTDATE_FILES: u64 = 2;

/// What one authentic ask says of a server.
pub struct OriginAsk {
    pub id: LeaseholderId,
    pub address: SocketAddr,
    /// When the ask was sent, on the server's clock. A goodbye has `Time::NEVER`, since no ask can follow it.
    pub sent: Time,
    pub table: u64,
    /// Whether the process chooses origins by the table. An agent does not, and its cache outlives its goodbye.
    pub asks_origins: bool,
    /// An earlier process that it knows to have ended.
    pub predecessor: Option<u64>,
}

/// What a version of the file is known to hold.
#[derive(Clone, Copy, Default)]
struct FileContents {
    has_present_voters: bool,
    has_every_lease: bool,
}

pub struct OriginLeases {
    index: u8,
    incarnation: u64,
    term: Duration,
    /// The longest term of any lease that may have been granted without this intake's knowledge.
    unknown_term: Duration,
    network: NetworkId,
    voters: Voters,
    /// Whether the table has ever shown a restore or a loss of changes.
    is_restored: bool,
    /// The first version after the latest of those.
    resumed_at: u64,
    knowledge: Knowledge,
    holders: Holders,
    /// When the present step began. `Time::NEVER` until this process has recovered, so that no step ends before.
    step_began: Time,
    /// When this intake learned of a restore. It then waits before it copies leases, until the others have learned too.
    restore_noticed: Time,
    /// The step by which every lease that it does not know of had been granted. Until a majority has confirmed it under the
    /// present voters, earlier ones may still grant such leases.
    unknown_since: Option<u64>,
    copying: Option<Copying>,
    /// A copy that nothing waits for. It shows which of the file's leases ended while this intake was off, and which
    /// were retired while it was cut off.
    review: Option<Copying>,
    /// What an operator has vouched for since it began to copy.
    trusts_files: bool,
    trusts_list: bool,
    /// The intakes that it has lately heard, and those that said that they know every lease, each with the time.
    heard: BTreeMap<u8, Time>,
    known_by: BTreeMap<u8, Time>,
    /// The processes whose last word, under these voters, was that they have nothing more to copy.
    copied_by: BTreeMap<u8, Option<u64>>,
    /// The step until which a change of voters waits for this intake to read the other voters' leases.
    copies_until: u64,
    on_disk: FileContents,
    being_written: FileContents,
    /// The number of the file that this process started with.
    written: u64,
    /// The highest number that any file has had. A file with a lower one is an old copy.
    last_write: u64,
    rounds: Rounds,
    /// Notes that are answered once they are on disk, by the sender's index and the round.
    unanswered: BTreeMap<(u8, u64), Vec<(OriginLeaseholder, Time)>>,
    /// Each intake's word, under these voters, that no lease which it has noted or will note covers an earlier version.
    released: BTreeMap<u8, u64>,
    /// The version that a majority has released. It only rises.
    done: u64,
    next_progress: Time,
    /// The same words for graces, and what they add up to.
    graces_released: BTreeMap<u8, Buckets>,
    pub graces: Graces,
    /// Whether any publisher has had a grace. Until then no report of graces is sent.
    pub has_graces: bool,
    next_grace_report: Time,
    has_news_for_disk: bool,
    /// When the next write may begin. `Time::NEVER` while one is under way, so that writes do not overlap.
    next_write: Time,
    rng: fastrand::Rng,
    outgoing: Vec<(u8, OriginMessage)>,
}

impl OriginLeases {
    pub fn new(index: u8, incarnation: u64, term: Duration) -> Self {
        Self {
            index,
            incarnation,
            term,
            unknown_term: term,
            network: NetworkId::default(),
            voters: Voters::default(),
            is_restored: false,
            resumed_at: 0,
            knowledge: Knowledge::default(),
            holders: Holders::default(),
            step_began: Time::NEVER,
            restore_noticed: Time::ZERO,
            unknown_since: None,
            copying: None,
            review: None,
            trusts_files: false,
            trusts_list: false,
            heard: BTreeMap::new(),
            known_by: BTreeMap::new(),
            copied_by: BTreeMap::new(),
            copies_until: 0,
            on_disk: FileContents::default(),
            being_written: FileContents::default(),
            written: 0,
            last_write: 0,
            rounds: Rounds::default(),
            unanswered: BTreeMap::new(),
            released: BTreeMap::new(),
            done: 0,
            next_progress: Time::ZERO,
            graces_released: BTreeMap::new(),
            graces: Graces::default(),
            has_graces: false,
            next_grace_report: Time::ZERO,
            has_news_for_disk: false,
            next_write: Time::ZERO,
            rng: fastrand::Rng::with_seed(incarnation),
            outgoing: Vec::new(),
        }
    }

    /// Call it before [`Self::recover`].
    pub fn recall(&mut self, stored: StoredOriginLeases) {
        let StoredOriginLeases { network, voters, knowledge, done, writes, .. } = stored;
        self.is_restored = stored.is_restored;
        (self.network, self.voters, self.knowledge, self.done) = (network, voters, knowledge, done);
        (self.written, self.last_write) = (writes, self.last_write.max(writes));
        self.review = (!stored.holders.is_empty()).then(Copying::default);
        stored.holders.into_iter().for_each(|holder| self.holders.recall(holder));
    }

    /// Takes the count from the last process's record of votes.
    pub fn recall_writes(&mut self, writes: u64) {
        self.last_write = self.last_write.max(writes);
    }

    /// For the record of votes. No answer rests on a later write.
    pub fn synced_writes(&self) -> u64 {
        self.last_write - u64::from(self.next_write == Time::NEVER)
    }

    fn full_steps(&self) -> u32 {
        steps_to_outlast(self.term)
    }

    /// How long it waits for a server that has fallen silent.
    pub fn full_wait(&self) -> Duration {
        ORIGIN_STEP * self.full_steps()
    }

    /// How many more steps a lease that it does not know of may last.
    fn unknown_steps(&self) -> u32 {
        let passed = self.unknown_since.map_or(0, |since| self.holders.step - since);
        u64::from(steps_to_outlast(self.unknown_term)).saturating_sub(passed) as u32
    }

    /// Other processes may have granted leases on this term.
    pub fn allow_for_term(&mut self, term: Duration) {
        self.unknown_term = self.unknown_term.max(term);
    }

    /// A term that is as long as any lease which it knows or suspects.
    pub fn longest_term(&self) -> Duration {
        let longer =
            self.holders.all().map(|it| it.steps).filter(|&it| it > steps_to_outlast(self.unknown_term));
        longer.max().map_or(self.unknown_term, |steps| least_by_another_clock(ORIGIN_STEP * steps))
    }

    /// Another process may have noted leases in this index until now, unless this one follows it on a proven disk and file.
    pub fn recover(&mut self, now: Time, network: NetworkId, voters: Voters, is_proven: bool) {
        if !is_proven || self.written < self.last_write {
            self.knowledge = self.knowledge.unproven();
            self.last_write += NUMBERS_TO_OUTDATE_FILES;
        }
        if network != self.network {
            // Even with the same table nothing stays done, since a network in between may have leased out a former origin.
            (self.done, self.graces, self.unknown_term) = (0, Graces::default(), self.longest_term());
            (self.network, self.knowledge, self.holders) =
                (network, Knowledge::default(), Holders::default());
        }
        self.step_began = now;
        self.follow_voters(voters);
    }

    fn follow_voters(&mut self, voters: Voters) {
        let old = std::mem::replace(&mut self.voters, voters);
        self.begin_copying(self.knowledge.under(self.index, old, voters));
    }

    /// Whether it knows every lease that it must wait for.
    pub fn knows_all(&self) -> bool {
        self.knowledge.is_whole(self.voters)
    }

    fn begin_copying(&mut self, knowledge: Knowledge) {
        (self.knowledge, self.copying, self.rounds) = (knowledge, None, Rounds::default());
        (self.unknown_since, self.copies_until) = (None, self.holders.step + COPYING_STEPS);
        (self.trusts_files, self.trusts_list) = (false, false);
        self.review = self.review.take().map(|_| Copying::default());
        self.unanswered.clear();
        self.released.clear();
        self.graces_released.clear();
        self.copied_by.clear();
        self.has_news_for_disk = true;
        self.on_disk.has_present_voters = false;
        self.being_written.has_present_voters = false;
    }

    /// Changes from before this version are lost, and the leases that covered them may be lost too. That may show only
    /// after a while. Once the version is done, no such lease matters.
    pub fn notice_loss(&mut self, now: Time, resumed_at: u64) {
        self.is_restored |= resumed_at > 0;
        if std::mem::replace(&mut self.resumed_at, resumed_at) != resumed_at && self.done < resumed_at {
            self.restore_noticed = now;
            self.begin_copying(Knowledge::default());
        }
    }

    /// While a server may go by a change that is lost: a version that is not done, and that all receipts wait for.
    pub fn restore_awaits(&self) -> Option<u64> {
        (self.done < self.resumed_at).then_some(self.resumed_at)
    }

    /// Takes an operator's word that no intake which is left has an old file.
    pub fn trust_files(&mut self) {
        self.trusts_files = true;
    }

    /// Takes an operator's word that no server runs but those `listed`. Each of them may hold a lease that it does not
    /// know of. Returns whether its file now has every lease.
    pub fn trust_list(&mut self, listed: impl Iterator<Item = OriginLeaseholder>) -> bool {
        if !self.knows_all() {
            let steps = self.unknown_steps().max(1);
            listed.for_each(|holder| self.holders.merge(OriginLeaseholder { steps, ..holder }));
            self.trusts_list = true;
        }
        self.knows_all() && self.on_disk.has_every_lease
    }

    /// This index has had no earlier process, the voters are the first, and the disks were blank.
    pub fn notice_bootstrap(&mut self) {
        if !self.is_restored {
            self.know_all();
        }
    }

    /// No lease can be in use but those that it knows of.
    fn know_all(&mut self) {
        if !self.knows_all() {
            (self.knowledge, self.copying, self.has_news_for_disk) =
                (self.knowledge.whole(self.voters), None, true);
        }
    }

    /// Takes an ask that came to any intake, and as much of its progress as that intake has checked.
    pub fn hear_server(&mut self, ask: &OriginAsk, applied: &Progress) {
        let has_left = ask.sent == Time::NEVER && ask.asks_origins;
        self.has_news_for_disk |= self.holders.advance(ask.id, ask.sent, ask.table, applied);
        for ended in ask.predecessor.into_iter().chain(has_left.then_some(ask.id.1)) {
            self.has_news_for_disk |= self.holders.leave((ask.id.0, ended), ask.address);
        }
    }

    /// That process has given up its lease, and can get no other.
    pub fn end_lease(&mut self, id: LeaseholderId) {
        self.has_news_for_disk |= self.holders.leave_if_known(id);
    }

    /// Takes an operator's word that the process was off `after` its ask of that date. `Time::NEVER` means now.
    pub fn retire(&mut self, id: LeaseholderId, after: Time) {
        self.has_news_for_disk |= self.holders.retire(id, after);
    }

    pub fn departure(&self, id: LeaseholderId) -> Option<Departure> {
        self.holders.departure(id)
    }

    /// Those whose leases have not ended.
    pub fn processes_of(&self, name: ServerName) -> Vec<LeaseholderId> {
        self.holders.processes_of(name)
    }

    /// Takes an ask that this intake answers.
    pub fn hear_request(&mut self, now: Time, ask: &OriginAsk, wants_lease: bool) {
        let OriginAsk { id, address, sent, .. } = *ask;
        let table = if ask.asks_origins { ask.table } else { ANY_TABLE };
        if wants_lease {
            self.rounds.request(
                now,
                OriginLeaseholder { id, address, table, steps: self.full_steps() },
                sent,
            );
        } else {
            self.rounds.withdraw(id, sent);
        }
    }

    pub fn grant(&self, id: LeaseholderId) -> Option<OriginGrant> {
        self.rounds.noted(id).map(|date| OriginGrant { date, term_s: self.term.as_secs() as u32 })
    }

    /// Takes a message from the recovered process that holds its index.
    pub fn hear(&mut self, now: Time, message: OriginMessage) {
        let OriginMessage { index, incarnation, voters, knowledge, topic } = message;
        if voters != self.voters {
            return;
        }
        self.heard.insert(index, now);
        self.known_by.extend(knowledge.is_whole(voters).then_some((index, now)));
        let copying = if self.knows_all() { &mut self.review } else { &mut self.copying };
        if let Some(copying) = copying.as_mut().filter(|_| index != self.index) {
            copying.meet(index, (incarnation, knowledge), &mut self.rng);
        }
        match topic {
            OriginTopic::Note { round, holders } => self.note(now, index, round, holders),
            OriginTopic::Noted { round } => self.rounds.hear_noted(now, round, index, incarnation),
            OriginTopic::Fetch { pass, first } => {
                self.send(now, index, copying::page(&self.holders, pass, first))
            }
            OriginTopic::Page { pass, first, holders, next } => {
                let mut copies = self.copying.iter_mut().chain(&mut self.review);
                if copies.any(|copying| copying.take_page(index, pass, first, next)) {
                    let has_new_voters = self.knowledge.complete_to != Some(voters.since);
                    let take = if has_new_voters { Holders::inherit } else { Holders::merge };
                    holders.into_iter().for_each(|holder| take(&mut self.holders, holder));
                }
            }
            OriginTopic::Progress { released, done, is_copying } => {
                self.copied_by.insert(index, (!is_copying).then_some(incarnation));
                let known = self.released.entry(index).or_default();
                *known = released.max(*known);
                self.count_releases(done);
            }
            OriginTopic::Graces(report) => self.hear_of_graces(index, *report),
        }
    }

    fn note(&mut self, now: Time, from: u8, round: u64, holders: Vec<(OriginLeaseholder, Time)>) {
        if holders
            .iter()
            .fold(true, |are_stored, &(holder, date)| self.holders.note(holder, date) & are_stored)
        {
            self.send(now, from, OriginTopic::Noted { round });
        } else if self.unanswered.len() < MAX_UNANSWERED {
            self.unanswered.insert((from, round), holders);
            self.has_news_for_disk = true;
        }
    }

    fn send(&mut self, now: Time, to: u8, topic: OriginTopic) {
        let Self { index, incarnation, voters, knowledge, .. } = *self;
        let message = OriginMessage { index, incarnation, voters, knowledge, topic };
        if to == index { self.hear(now, message) } else { self.outgoing.push((to, message)) }
    }

    /// With the index that each is for.
    pub fn take_messages(&mut self) -> Vec<(u8, OriginMessage)> {
        std::mem::take(&mut self.outgoing)
    }

    /// Call it only while the intake is recovered.
    pub fn tick(&mut self, now: Time, outlook: &QuorumView) {
        if outlook.voters != self.voters {
            self.follow_voters(outlook.voters);
        }
        if self.step_began < outlook.step_horizon {
            self.step_began = now;
            self.holders.end_step();
            self.has_news_for_disk |= self.holders.step.is_multiple_of(STEPS_BETWEEN_WRITES);
            if self.review.is_none() && self.holders.doubt_retired(steps_in(ORIGIN_ROUND_TIMEOUT).into()) {
                self.review = Some(Copying::default());
            }
        }
        if outlook.confirmed_as_of.is_some() {
            self.unknown_since.get_or_insert(self.holders.step);
        }
        let mut topics = self.rounds.tick(now, outlook, &mut self.rng);
        self.heard.retain(|_, heard| now - *heard < INTAKE_DOWN_AFTER);
        self.known_by.retain(|_, heard| now - *heard < INTAKE_DOWN_AFTER);
        let may_copy = self.restore_noticed == Time::ZERO || self.restore_noticed < outlook.lease_horizon;
        if !self.knows_all() && may_copy {
            let copying = self.copying.get_or_insert_default();
            topics.extend(copying.take_fetches(now));
            // An operator's word stands in only for what cannot be read.
            let has_read_all = self.voters.are_most(self.heard.keys().copied())
                && self.heard.keys().all(|&it| it == self.index || copying.has_read(it));
            if copying.suffices(self.voters, (self.index, self.knowledge), self.trusts_files && has_read_all)
                || self.trusts_list && has_read_all
                || self.unknown_steps() == 0
            {
                self.know_all();
            }
        }
        if self.knows_all()
            && self.restore_awaits().is_none()
            && let Some(review) = &mut self.review
        {
            topics.extend(review.take_fetches(now));
            if review.has_read_most(self.voters) {
                self.holders.drop_recalled();
                (self.review, self.has_news_for_disk) = (None, true);
            }
        }
        if self.release(outlook.table_done) || self.next_progress <= now {
            self.next_progress = now + ORIGIN_PROGRESS_INTERVAL;
            let others = (0..MAX_INTAKES as u8).filter(|&it| self.voters.contains(it) && it != self.index);
            let is_copying = !self.on_disk.has_present_voters
                || self.holders.step < self.copies_until && self.is_copying(others);
            let progress =
                OriginTopic::Progress { released: self.own_release(), done: self.done, is_copying };
            topics.extend(outlook.processes.keys().map(|&index| (index, progress.clone())));
        }
        topics.into_iter().for_each(|(to, topic)| self.send(now, to, topic));
    }

    fn own_release(&self) -> u64 {
        self.released.get(&self.index).copied().unwrap_or(0)
    }

    /// Returns whether it has released a later version. A lease that is noted afterwards is adopted by a confirmed server,
    /// which has every version that is done.
    fn release(&mut self, table_done: u64) -> bool {
        let before = self.own_release();
        assert!(before == 0 || self.knows_all(), "a version was released while leases were unknown");
        let least =
            |least: u64, holder: OriginLeaseholder| Some(least.min(holder.table)).filter(|&it| it > before);
        let may_rise = self.knows_all() && table_done > before;
        let mut holders = self.holders.holding_up(self.restore_awaits());
        let released = may_rise.then(move || holders.try_fold(table_done, least)).flatten();
        self.released.extend(released.map(|version| (self.index, version)));
        released.is_some()
    }

    /// `by_others` is what another intake has found to be done.
    fn count_releases(&mut self, by_others: u64) {
        let done = agreed(self.voters, self.released.iter().map(|it| (*it.0, *it.1)), by_others);
        self.has_news_for_disk |= done > self.done;
        self.done = self.done.max(done);
    }

    /// Call it after each tick.
    pub fn report_graces(&mut self, now: Time, outlook: &QuorumView, done: &Progress, clocks: &PeerClocks) {
        if !self.has_graces || now < self.next_grace_report {
            return;
        }
        self.next_grace_report = now + ORIGIN_PROGRESS_INTERVAL;
        let release = |seconds| {
            let steps = steps_in(most_by_another_clock(overdue_after(self.term)) + grace_wait(seconds));
            if self.knows_all() {
                self.holders.applied(done.clone(), steps, self.full_steps())
            } else {
                Progress::default()
            }
        };
        let outwaited = BUCKETS_S.map(|seconds| self.graces.outwaited(now, seconds, clocks));
        let topic =
            OriginTopic::Graces(Box::new(GraceReport { released: BUCKETS_S.map(release), outwaited }));
        outlook.processes.keys().for_each(|&index| self.send(now, index, topic.clone()));
    }

    fn hear_of_graces(&mut self, from: u8, report: GraceReport) {
        self.graces_released.insert(from, report.released);
        for (bucket, outwaited) in report.outwaited.iter().enumerate() {
            self.graces.outwaited[bucket].raise_to(outwaited);
            let words = || self.graces_released.iter().map(|(&index, buckets)| (index, &buckets[bucket]));
            let released = &mut self.graces.released[bucket];
            released.table = agreed(self.voters, words().map(|it| (it.0, it.1.table)), released.table);
            for stream in 0..self.graces_released[&from][bucket].positions.len() {
                let words = words().map(|it| (it.0, it.1.positions[stream]));
                released.positions[stream] = agreed(self.voters, words, released.positions[stream]);
            }
        }
    }

    /// No server asks an origin by an earlier version of the table, or ever will again.
    pub fn done(&self) -> u64 {
        self.done
    }

    /// Those that this intake waits for before it releases the version.
    pub fn lacking(&self, version: u64) -> impl Iterator<Item = OriginLeaseholder> {
        self.holders.holding_up(self.restore_awaits()).filter(move |holder| holder.table < version)
    }

    /// Whether it has yet to read the leases of one of these intakes, and needs to.
    pub fn is_copying(&self, mut others: impl Iterator<Item = u8>) -> bool {
        self.copying.as_ref().is_some_and(|copying| others.any(|index| !copying.has_read(index)))
    }

    /// Whether that process has read all that it can, and has these voters in its file.
    pub(crate) fn has_copied(&self, index: u8, incarnation: u64) -> bool {
        self.copied_by.get(&index) == Some(&Some(incarnation))
    }

    /// About how long the version can take to be done. Others that lack leases are taken to have the whole wait before them.
    pub fn longest_wait(&self, version: u64) -> Duration {
        let unknown = match self.knows_all() {
            true if self.voters.are_most(self.known_by.keys().copied()) => 0,
            true => self.full_steps(),
            false => self.unknown_steps(),
        };
        ORIGIN_STEP * self.lacking(version).map(|holder| holder.steps).fold(unknown, u32::max)
    }

    /// What to write in place of the file, if that is due. Call [`Self::handle_written`] once it is synced.
    pub fn take_write(&mut self, now: Time) -> Option<StoredOriginLeases> {
        if !self.has_news_for_disk || now < self.next_write || self.step_began == Time::NEVER {
            return None;
        }
        (self.has_news_for_disk, self.next_write) = (false, Time::NEVER);
        self.last_write += 1;
        self.being_written = FileContents { has_present_voters: true, has_every_lease: self.knows_all() };
        let recent = steps_in(2 * renewal_interval(self.term)).into();
        let holders = self.holders.begin_write(recent, self.full_steps());
        let Self { network, voters, is_restored, knowledge, done, last_write: writes, .. } = *self;
        Some(StoredOriginLeases { network, voters, is_restored, knowledge, done, holders, writes })
    }

    pub fn handle_written(&mut self, now: Time) {
        assert_eq!(self.next_write, Time::NEVER, "no write was under way");
        self.next_write = now + ORIGIN_WRITE_SPACING * self.holders.count() as u32;
        self.on_disk = self.being_written;
        self.holders.end_write();
        for ((from, round), holders) in std::mem::take(&mut self.unanswered) {
            self.note(now, from, round, holders);
        }
    }
}

/// The most that a majority has reached by these words, or else `least`.
fn agreed<T: Ord + Copy>(voters: Voters, words: impl Iterator<Item = (u8, T)> + Clone, least: T) -> T {
    let reaching = |value| words.clone().filter(move |it| it.1 >= value).map(|it| it.0);
    words.clone().map(|it| it.1).filter(|&value| voters.are_most(reaching(value))).fold(least, T::max)
}

/// How many steps surely outlast a lease, if the server's clock is a tenth slow and the intakes' are a tenth fast.
fn steps_to_outlast(term: Duration) -> u32 {
    steps_in(most_by_another_clock(length(term))) + 1
}

fn steps_in(time: Duration) -> u32 {
    time.as_millis().div_ceil(ORIGIN_STEP.as_millis()) as u32
}
