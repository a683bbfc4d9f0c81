//! Keeps each stream's history on two intakes, its *keepers*. Every second the intakes compare what they hold, and a
//! keeper copies from whoever has more. Another intake stands in for a keeper that is out of reach.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use larkspur_history::witness::Series;
use larkspur_history::{Claim, CopyLane, HistoryInventory, Recorder, RowParcel};
use larkspur_protocol::{IntakeState, MAX_INTAKES, PeerStatus, Roster, Standing};
use larkspur_service::CancellationToken;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::peers::{OtherIntakes, PeerQuestion};

const INTERVAL: Duration = Duration::from_secs(1);
/// Between surveys of an intake that is opening its file or adopting this one's records, which takes moments.
const OPENING_INTERVAL: Duration = Duration::from_millis(100);
/// After this, an intake asks afresh, since the other may have moved.
const PATIENCE: Duration = Duration::from_secs(2);
/// Longer than a restart takes, since a stand-in copies the whole stream.
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(10);
/// A copy that is less far behind its source than this has caught up. A survey, a commit and a look take some of it.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(3);
/// A copy that had caught up and is then this far behind begins a new backlog, which the status shows.
const FALLEN_BEHIND_AFTER: Duration = Duration::from_secs(10);
/// Not only the roster's: a restored history can hold the streams of a network that had more intakes.
const STREAMS: Range<u8> = 0..MAX_INTAKES as u8;
const LANES: [CopyLane; 2] = [CopyLane::Quiet, CopyLane::Bulk];

pub struct HistoryKeeper {
    recorder: Recorder,
    peers: OtherIntakes,
    started: Instant,
    view: Mutex<PeerInventories>,
}

/// What this intake knows of the others.
#[derive(Default)]
struct PeerInventories {
    roster: Roster,
    others: HashMap<u8, Other>,
    /// Since when each has been silent to the protocol, while this one had a majority.
    silent_since: HashMap<u8, Instant>,
    /// What this intake held when the roster last changed, until its own rows among that have a copy. An intake that was
    /// removed while dead may have been their witness.
    uncopied: Option<HistoryInventory>,
}

struct Other {
    inventory: HistoryInventory,
    heard: Instant,
    /// When it last said that it can write.
    worked: Instant,
    /// This intake's run of the history and the roster's version. A change of either begins a backlog.
    duty: [u64; 2],
    /// What the other intake held, and when. It is kept until this intake has copied that much.
    backlog: Option<(HistoryInventory, Instant)>,
    /// While there is no backlog: what it held lately, and when.
    sample: Option<(HistoryInventory, Instant)>,
    /// The backlog is copied, but the other intake has not been heard since, as when the copying fills the link.
    is_overdue: bool,
    /// The streams that this intake kept when it last heard the other.
    kept: Vec<u8>,
    second_copy: SecondCopy,
}

/// Of another intake's own rows. This one's former disk may have had the only other copy of a record among them, as its
/// source or as a witness.
#[derive(Default)]
enum SecondCopy {
    /// It has yet to adopt the records that this intake left with it.
    #[default]
    Unknown,
    /// Of what it held then.
    Awaited(Box<HistoryInventory>),
    Made,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum KeepingJob {
    Survey(u8),
    Copy { stream: u8, lane: CopyLane, holder: u8 },
}

/// The stream's own intake, unless it is leaving, and then the voters after it. The list is a ring.
fn candidates(roster: &Roster, stream: u8) -> impl Iterator<Item = u8> {
    let ring = roster.with_indexes().cycle().skip(stream.into()).take(roster.members.len());
    ring.filter(move |&(index, member)| {
        member.standing == Standing::Voting || index == stream && member.standing == Standing::Joining
    })
    .map(|(index, _)| index)
}

pub fn keepers(roster: &Roster, stream: u8) -> Vec<u8> {
    candidates(roster, stream).take(2).collect()
}

fn kept_by(roster: &Roster, intake: u8) -> Vec<u8> {
    STREAMS.filter(|&stream| keepers(roster, stream).contains(&intake)).collect()
}

impl PeerInventories {
    /// Without a majority, silence says nothing of the others.
    fn note_silence(&mut self, intakes: &[PeerStatus], has_majority: bool) {
        for (index, intake) in (0..).zip(intakes) {
            let is_silent = !intake.is_heard() && !intake.is_up();
            if has_majority && is_silent {
                self.silent_since.entry(index).or_insert_with(Instant::now);
            } else {
                self.silent_since.remove(&index);
            }
        }
    }

    fn is_awaited(&self, intake: u8) -> bool {
        self.silent_since.get(&intake).is_none_or(|since| since.elapsed() < OUT_OF_REACH_AFTER)
    }

    /// Whether another intake has yet to say what it holds, since this one began, was last given a stream to keep, or
    /// copied a backlog that was too old to show that it has caught up.
    fn is_asking(&self, own: u8) -> bool {
        let kept = kept_by(&self.roster, own);
        let has_said = |index| {
            let other = self.others.get(&index).filter(|other| !other.is_overdue);
            other.is_some_and(|other| kept.iter().all(|stream| other.kept.contains(stream)))
        };
        let mut others = self.roster.with_indexes().map(|(index, _)| index).filter(|&index| index != own);
        others.any(|index| self.roster.has(index) && !has_said(index) && self.is_awaited(index))
    }

    /// Counts the rows that await a [`SecondCopy`], whoever is to make it. `None` while that is unknown.
    fn await_second_copies(&mut self, held: &HistoryInventory) -> Option<u64> {
        let mut total = Some(0);
        for index in STREAMS {
            let has_keeper = keepers(&self.roster, index).iter().any(|&keeper| keeper != index);
            let Some(last) = self.inventory(index).filter(|_| has_keeper) else { continue };
            let then = match &self.others[&index].second_copy {
                SecondCopy::Unknown if last.is_adopting_before(held.released.0) => {
                    total = None;
                    continue;
                }
                SecondCopy::Unknown => last,
                SecondCopy::Awaited(then) => then,
                SecondCopy::Made => continue,
            };
            let rest = STREAMS.filter(|&it| it != index).filter_map(|it| self.inventory(it));
            let rest = Vec::from_iter(rest.chain([held]));
            // It may have lost some since, or they may have expired.
            let lacked =
                |lane| then.rows_beyond(&rest, index, lane).min(last.rows_beyond(&rest, index, lane));
            let rows: u64 = LANES.map(lacked).iter().sum();
            let next = if rows == 0 { SecondCopy::Made } else { SecondCopy::Awaited(then.clone().into()) };
            self.others.entry(index).and_modify(|other| other.second_copy = next);
            total = total.map(|total| total + rows);
        }
        total
    }

    fn set_roster(&mut self, roster: Roster, held: &HistoryInventory) {
        if !self.roster.is_unknown() && self.roster.version != roster.version {
            self.uncopied = Some(held.clone());
        }
        self.roster = roster;
    }

    /// Counts the rows of [`Self::uncopied`] that no other intake has yet.
    fn await_own_copy(&mut self, own: u8, held: &HistoryInventory) -> u64 {
        let others = Vec::from_iter(STREAMS.filter_map(|it| self.inventory(it)));
        let Some(then) = self.uncopied.as_ref().filter(|_| !others.is_empty()) else { return 0 };
        // It may have lost some since, or they may have expired.
        let lacked = |lane| then.rows_beyond(&others, own, lane).min(held.rows_beyond(&others, own, lane));
        let rows = LANES.map(lacked).iter().sum();
        self.uncopied.take_if(|_| rows == 0);
        rows
    }

    /// Whether each keeper has all of its streams that a leaver holds, unless it is down or cannot write.
    fn has_handed_over(&self, held: &HistoryInventory) -> bool {
        let has_all = |keeper, stream| match self.inventory(keeper) {
            Some(theirs) => {
                let other = &self.others[&keeper];
                other.heard - other.worked >= OUT_OF_REACH_AFTER
                    || LANES.iter().all(|&lane| held.rows_beyond(&[theirs], stream, lane) == 0)
            }
            None => !self.is_awaited(keeper),
        };
        STREAMS
            .into_iter()
            .all(|stream| keepers(&self.roster, stream).into_iter().all(|keeper| has_all(keeper, stream)))
    }

    fn inventory(&self, intake: u8) -> Option<&HistoryInventory> {
        let other = self.others.get(&intake).filter(|_| self.roster.has(intake))?;
        (other.heard.elapsed() < OUT_OF_REACH_AFTER).then_some(&other.inventory)
    }

    /// A stream's keepers copy it from each other, which also brings back what a disk has lost. A leaver waits to be
    /// asked. Anyone else is asked only for what the keepers lack.
    fn jobs(&self, own: u8, held: &HistoryInventory) -> HashSet<KeepingJob> {
        let others = self.roster.with_indexes().filter(|&(index, _)| index != own && self.roster.has(index));
        let mut jobs: HashSet<_> = others.clone().map(|(index, _)| KeepingJob::Survey(index)).collect();
        for stream in STREAMS {
            let keepers = keepers(&self.roster, stream);
            if !keepers.contains(&own) && self.inventory(stream).is_none_or(|it| it.stand_in != Some(own)) {
                continue;
            }
            let at_hand = Vec::from_iter(keepers.iter().filter_map(|&it| self.inventory(it)).chain([held]));
            for (lane, (holder, member)) in
                LANES.into_iter().flat_map(|lane| others.clone().map(move |it| (lane, it)))
            {
                // A stream beyond the roster gets no new rows, so there are none to wait for.
                let has_rows = self.inventory(holder).is_some_and(|it| it.has_rows(stream, lane));
                if usize::from(stream) >= self.roster.members.len() && !has_rows {
                    continue;
                }
                let has_more =
                    self.inventory(holder).is_some_and(|it| it.rows_beyond(&at_hand, stream, lane) > 0);
                if keepers.contains(&holder) || member.standing == Standing::Leaving || has_more {
                    jobs.insert(KeepingJob::Copy { stream, lane, holder });
                }
            }
        }
        jobs
    }

    /// Counts the rows that remain to be copied. Rows that came while a long backlog was copied become the next
    /// backlog.
    fn refill(&mut self, now: Instant, own: u8, held: &HistoryInventory) -> u64 {
        let kept = kept_by(&self.roster, own).into_iter();
        let mut lanes = Vec::from_iter(kept.flat_map(|stream| LANES.map(|lane| (stream, lane, 0))));
        for (_, other) in self.others.iter_mut().filter(|(index, _)| self.roster.has(**index)) {
            if other.backlog.is_none() {
                let is_lacked = |(sample, _): &(HistoryInventory, Instant)| {
                    let lacks =
                        |it: &HistoryInventory, stream, lane| it.rows_beyond(&[held], stream, lane) > 0;
                    lanes.iter().any(|&(stream, lane, _)| {
                        lacks(sample, stream, lane) && lacks(&other.inventory, stream, lane)
                    })
                };
                // It must have been heard that much later, since nothing can be copied from an intake that is down.
                let due = other.sample.take_if(|(_, taken)| other.heard - *taken >= FALLEN_BEHIND_AFTER);
                other.backlog = due.filter(is_lacked);
                if other.backlog.is_none() {
                    other.sample.get_or_insert_with(|| (other.inventory.clone(), other.heard));
                }
            }
            while let Some((backlog, taken)) = &other.backlog {
                let mut is_copied = true;
                for (stream, lane, most) in &mut lanes {
                    // It may have lost some since, or they may have expired.
                    let [then, last] =
                        [backlog, &other.inventory].map(|it| it.rows_beyond(&[held], *stream, *lane));
                    is_copied &= then.min(last) == 0;
                    *most = then.min(last).max(*most);
                }
                let is_behind = now - *taken >= CAUGHT_UP_WITHIN;
                other.is_overdue = is_copied && is_behind && other.heard == *taken;
                if !is_copied || other.is_overdue {
                    break;
                }
                other.backlog = is_behind.then(|| (other.inventory.clone(), other.heard));
            }
        }
        lanes.iter().map(|(.., rows)| rows).sum()
    }
}

impl HistoryKeeper {
    pub fn start(recorder: Recorder, peers: OtherIntakes) -> Arc<Self> {
        let stopped = peers.protocol.stopped();
        let keeping = Arc::new(Self { recorder, peers, started: Instant::now(), view: Mutex::default() });
        tokio::spawn(stopped.run_until_cancelled_owned(Arc::clone(&keeping).run()));
        keeping
    }

    async fn run(self: Arc<Self>) {
        let mut running = HashMap::new();
        loop {
            let look = self.peers.protocol.call(|machine, now| {
                (
                    machine.core().roster().clone(),
                    machine.core().brief_status(now),
                    machine.core().detours(now),
                )
            });
            if let Some((roster, status, detours)) = look.await {
                self.peers.questions.set_detours(detours);
                if roster.has(self.peers.own) {
                    self.recorder.outlive_removal();
                }
                self.note_removals(&roster).await;
                let (mut view, held) = (self.view.lock(), self.recorder.inventory());
                view.set_roster(roster, &held);
                // A leaver accepts nothing, but still hears who is there.
                let heard = (0..).zip(&status.intakes).filter(|(_, it)| it.is_up()).map(|(index, _)| index);
                let has_majority = match status.intakes.get(usize::from(self.peers.own)) {
                    Some(own) if own.standing == Standing::Leaving => view.roster.voters().are_most(heard),
                    _ => status.state == IntakeState::Accepting,
                };
                view.note_silence(&status.intakes, has_majority);
                self.recorder.name_stand_in(self.stand_in(&view));
                self.recorder.note_hand_over(&held, view.has_handed_over(&held));
                view.refill(Instant::now(), self.peers.own, &held);
                view.await_second_copies(&held);
                view.await_own_copy(self.peers.own, &held);
                let jobs = view.jobs(self.peers.own, &held);
                running.retain(|job, _| jobs.contains(job));
                for job in jobs {
                    running.entry(job).or_insert_with(|| {
                        let (token, keeping) = (CancellationToken::new(), Arc::clone(&self));
                        let work = match job {
                            KeepingJob::Survey(other) => keeping.survey(other).boxed(),
                            KeepingJob::Copy { stream, lane, holder } => {
                                keeping.copy(stream, lane, holder).boxed()
                            }
                        };
                        tokio::spawn(token.clone().run_until_cancelled_owned(work));
                        token.drop_guard()
                    });
                }
            }
            sleep(INTERVAL).await;
        }
    }

    /// A removal ends the time in which that intake can have taken purges. Until this one has recovered, its roster may be old.
    /// A restore removes those that its roster lacks.
    pub async fn note_removals(&self, roster: &Roster) {
        let is_news = |index| !roster.has(index) && !self.recorder.knows_of_removal(index);
        let beyond = |listed: usize| {
            STREAMS.skip(listed).filter_map(|stream| Some((stream, self.recorder.unremoved_city(stream)?)))
        };
        if !roster.with_indexes().any(|(index, _)| is_news(index))
            && beyond(roster.members.len()).next().is_none()
        {
            return;
        }
        let look = self
            .peers
            .protocol
            .call(|machine, now| (machine.core().brief_status(now).intakes, machine.claim()));
        let Some((intakes, own)) = look.await else { return };
        if intakes.get(usize::from(self.peers.own)).is_some_and(|own| own.recovered) {
            for (index, intake) in (0..).zip(&intakes).filter(|(_, it)| it.standing == Standing::Removed) {
                self.recorder.note_removal(index, &intake.city, Claim { epoch: intake.epoch, ..own });
            }
            for (stream, city) in beyond(intakes.len()) {
                self.recorder.note_removal(stream, &city, Claim::default());
            }
        }
    }

    /// Whether another voter has all the rows of this intake's stream that are in `held`.
    pub fn has_copy(&self, held: &HistoryInventory) -> bool {
        let (view, own) = (self.view.lock(), self.peers.own);
        let mut others = candidates(&view.roster, own).filter_map(|index| view.inventory(index));
        others.any(|theirs| LANES.iter().all(|&lane| held.rows_beyond(&[theirs], own, lane) == 0))
    }

    /// As each other intake last gave it in [`HistoryInventory::released`].
    pub fn releases(&self) -> Vec<(Series, u64)> {
        self.view.lock().others.values().map(|other| other.inventory.released).collect()
    }

    /// The first voter after this intake that it can reach, and that can write.
    fn stand_in(&self, view: &PeerInventories) -> Option<u8> {
        let worked = |index| view.others.get(&index).map_or(self.started, |other| other.worked);
        let own = self.peers.own;
        candidates(&view.roster, own)
            .find(|&index| index != own && worked(index).elapsed() < OUT_OF_REACH_AFTER)
    }

    /// How many rows have yet to be copied, by this intake to catch up or by others to make up for its former disk, since it
    /// began or the roster last changed. `None` until the others have said.
    pub fn rows_to_refill(&self, roster: &Roster) -> Option<u64> {
        let mut view = self.view.lock();
        // The view is up to a second old, and a command may just have changed the roster.
        if view.roster.is_unknown() || view.roster.version != roster.version {
            return None;
        }
        let held = self.recorder.inventory();
        let rows = view.refill(Instant::now(), self.peers.own, &held).max(view.await_second_copies(&held)?);
        let rows = rows.max(view.await_own_copy(self.peers.own, &held));
        (!view.is_asking(self.peers.own)).then_some(rows)
    }

    async fn survey(self: Arc<Self>, index: u8) {
        let step = async || {
            let address = self.peers.address(index).await.ok()?;
            let question = postcard::to_stdvec(&PeerQuestion::AppliedSet).ok()?;
            let answer = self.peers.questions.ask_intake(address, &question, PATIENCE).await?;
            let inventory: HistoryInventory = postcard::from_bytes(&answer).ok()?;
            self.recorder.learn(&inventory);
            if inventory.is_opening {
                return Some(OPENING_INTERVAL);
            }
            let (now, mut view) = (Instant::now(), self.view.lock());
            let duty = [self.recorder.run(), view.roster.version];
            let known = view.others.remove(&index);
            let worked = known.as_ref().map_or(self.started, |known| known.worked);
            let mut known = known.filter(|known| known.duty == duty);
            let second_copy =
                known.as_mut().map(|it| std::mem::take(&mut it.second_copy)).unwrap_or_default();
            let is_adopting = inventory.is_adopting_before(self.recorder.series());
            let (backlog, sample) = known.map(|known| (known.backlog, known.sample)).unzip();
            let other = Other {
                kept: kept_by(&view.roster, self.peers.own),
                heard: now,
                worked: if inventory.is_writable { now } else { worked },
                duty,
                is_overdue: false,
                sample: sample.flatten(),
                second_copy,
                backlog: backlog.unwrap_or_else(|| Some((inventory.clone(), now))),
                inventory,
            };
            view.others.insert(index, other);
            is_adopting.then_some(OPENING_INTERVAL)
        };
        loop {
            let began = Instant::now();
            sleep_until(began + step().await.unwrap_or(INTERVAL)).await;
        }
    }

    async fn copy(self: Arc<Self>, stream: u8, lane: CopyLane, holder: u8) {
        let step = async || {
            let wanted = self.recorder.wanted(stream, lane).await?;
            let question = postcard::to_stdvec(&PeerQuestion::Rows(wanted.clone()))?;
            let address = self.peers.address(holder).await?;
            match self.peers.questions.ask_intake(address, &question, PATIENCE).await {
                Some(answer) => self.recorder.keep(&wanted, RowParcel::decode(&answer)?).await,
                None => Ok(()),
            }
        };
        loop {
            if step().await.is_err() {
                sleep(INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_history::{Api, HistoryOptions, KeyList, RecordedRequest};
    use larkspur_protocol::{Position, PurgeId};

    use super::*;

    #[tokio::test]
    async fn a_long_refill_goes_on_to_what_came_meanwhile_and_ends_once_it_has_caught_up() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, keeper] = [0, 1].map(|stream| {
            let (folder, retention) =
                (folders[usize::from(stream)].path().into(), Duration::from_secs(3_600));
            let options = HistoryOptions {
                folder,
                stream,
                city: "lima".into(),
                random: 0,
                retention,
                max_disk_bytes: 1 << 30,
            };
            Recorder::start(options).unwrap()
        });
        let take = async |position| {
            let id = PurgeId { stream: 0, position: Position(position), frames: 1, index: 0, branch: 0 };
            let (from, keys) = ([192, 0, 2, 1].into(), KeyList::default());
            let request = RecordedRequest {
                publisher: "p0".into(),
                token: None,
                from,
                api: Api::Larkspur,
                soft: false,
                keys,
            };
            source.record([(source.spot(id), &request)]);
            // That has it written.
            source.find("p0".into(), id, None).await.unwrap();
            source.inventory()
        };
        let copy = async || {
            for lane in LANES {
                while source.inventory().rows_beyond(&[&keeper.inventory()], 0, lane) > 0 {
                    let wanted = keeper.wanted(0, lane).await.unwrap();
                    keeper.keep(&wanted, source.rows_for(wanted.clone()).await.unwrap()).await.unwrap();
                }
            }
        };
        let roster =
            Roster::founding((0..3).map(|n| (format!("city-{n}"), ([127, 0, 0, 1], 7400 + n).into())));
        let (now, inventory) = (Instant::now(), take(1).await);
        let backlog = Some((inventory.clone(), now));
        let other = Other {
            inventory,
            heard: now,
            worked: now,
            duty: [0; 2],
            backlog,
            sample: None,
            is_overdue: false,
            kept: STREAMS.collect(),
            second_copy: SecondCopy::Made,
        };
        let mut view = PeerInventories { roster, others: [(0, other)].into(), ..PeerInventories::default() };
        view.silent_since.insert(2, now - OUT_OF_REACH_AFTER);
        copy().await;
        assert_eq!(view.refill(now + CAUGHT_UP_WITHIN, 1, &keeper.inventory()), 0);
        assert!(view.is_asking(1), "no survey got through while it copied");
        for (position, copy_took_s, is_refilled) in
            [(2, 60, false), (3, 10, false), (4, 1, true), (5, 60, true)]
        {
            copy().await;
            let other = view.others.get_mut(&0).unwrap();
            other.inventory = take(position).await;
            other.heard += Duration::from_secs(copy_took_s);
            let now = other.heard;
            assert_eq!(view.refill(now, 1, &keeper.inventory()) == 0, is_refilled, "at purge {position}");
            assert!(!view.is_asking(1));
        }

        // It had caught up, and now falls behind.
        let other = view.others.get_mut(&0).unwrap();
        other.heard += FALLEN_BEHIND_AFTER;
        let now = other.heard;
        assert!(view.refill(now, 1, &keeper.inventory()) > 0);
        copy().await;
        assert_eq!((view.refill(now, 1, &keeper.inventory()), view.is_asking(1)), (0, false));

        // The source waits too, once an intake that may have been its witness is removed.
        let (held, mut roster) = (take(6).await, view.roster.clone());
        let other = Other { inventory: keeper.inventory(), ..view.others.remove(&0).unwrap() };
        view.others.insert(1, other);
        assert_eq!(view.await_own_copy(0, &held), 0);
        (roster.members[2].standing, roster.version) = (Standing::Removed, roster.version + 1);
        view.set_roster(roster, &held);
        assert!(view.await_own_copy(0, &held) > 0);
        copy().await;
        view.others.get_mut(&1).unwrap().inventory = keeper.inventory();
        assert_eq!(view.await_own_copy(0, &take(7).await), 0);
    }

    #[test]
    fn an_intake_that_is_given_a_stream_to_keep_waits_for_those_that_it_hears_to_answer_again() {
        let roster =
            Roster::founding((0..4).map(|n| (format!("city-{n}"), ([127, 0, 0, 1], 7400 + n).into())));
        let mut view = PeerInventories { roster, ..PeerInventories::default() };
        let survey = |view: &mut PeerInventories, index| {
            let (now, kept, (inventory, duty, backlog)) =
                (Instant::now(), kept_by(&view.roster, 0), Default::default());
            view.others.insert(
                index,
                Other {
                    inventory,
                    heard: now,
                    worked: now,
                    duty,
                    backlog,
                    sample: None,
                    is_overdue: false,
                    kept,
                    second_copy: SecondCopy::Made,
                },
            );
        };
        (1..4).for_each(|index| survey(&mut view, index));
        assert!(!view.is_asking(0));

        // Stream 2 passes from the leaver to this intake, whose link to that stream's own has been cut.
        view.roster.members[3].standing = Standing::Removed;
        survey(&mut view, 1);
        assert!(view.is_asking(0));
        survey(&mut view, 2);
        assert!(!view.is_asking(0));
    }

    #[tokio::test(start_paused = true)]
    async fn an_intake_that_was_cut_off_from_its_start_does_not_take_the_others_for_dead() {
        let roster =
            Roster::founding((0..3).map(|n| (format!("city-{n}"), ([127, 0, 0, 1], 7400 + n).into())));
        let silent = |member: &larkspur_protocol::Member| PeerStatus {
            city: member.city.clone(),
            standing: member.standing,
            address: member.address,
            epoch: 0,
            recovered: false,
            table_version: 0,
            silent_ms: None,
            lacks_majority: false,
            disk_failed: false,
        };
        let intakes = Vec::from_iter(roster.members.iter().map(silent));
        let mut view = PeerInventories { roster, ..PeerInventories::default() };
        for has_majority in [false, true] {
            view.note_silence(&intakes, has_majority);
            sleep(OUT_OF_REACH_AFTER).await;
            assert_eq!(view.is_asking(0), !has_majority);
        }
    }
}
