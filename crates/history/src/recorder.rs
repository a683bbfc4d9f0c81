//! What an intake tells its history, and asks of it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Thread;

use anyhow::{Context, Result};
use larkspur_protocol::{MAX_INTAKES, NetworkId, Position, PurgeId, Span};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;

use crate::clock::Moment;
use crate::feed::RecordPage;
use crate::inventory::HistoryInventory;
use crate::keys::BRIEF_KEY_BYTES;
use crate::ledger::Claim;
use crate::marks::{Exceptions, Mark};
use crate::parcel::RowParcel;
use crate::recent::RecentRequests;
use crate::record::{PurgeRecord, RecordedRequest, Spot};
use crate::records::Records;
use crate::row::{CopyLane, Range, RowSource, SourceCursor, Wanted};
use crate::search::{Findings, FoundRecord, Query};
use crate::store::HistoryStore;
use crate::witness::Series;
use crate::writer::{self, BATCH_BYTES, HistoryOptions, MEMORY_BYTES, WriteQueue, WriterShared, is_damage};

/// Clones share the file and its thread.
#[derive(Clone)]
pub struct Recorder {
    shared: Arc<WriterShared>,
    writer: Thread,
    stand_in: Arc<Mutex<Option<u8>>>,
    /// The intakes that last said that they cannot write.
    unwritable: Arc<Mutex<[bool; MAX_INTAKES]>>,
    recent: Arc<Mutex<RecentRequests>>,
    network: Arc<AtomicU64>,
    refusals: Arc<AtomicU64>,
    released: Arc<Mutex<(Series, u64)>>,
    spooled: Arc<Mutex<Option<Vec<Series>>>>,
    is_handed_over: watch::Sender<bool>,
}

impl Recorder {
    pub fn start(options: HistoryOptions) -> Result<Self> {
        let (shared, writer) = writer::start(options)?;
        let (stand_in, unwritable, recent, network, refusals, released, spooled, is_handed_over) =
            Default::default();
        Ok(Self {
            shared,
            writer,
            stand_in,
            unwritable,
            recent,
            network,
            refusals,
            released,
            spooled,
            is_handed_over,
        })
    }

    /// The network that purges are saved in. Call it before the first is.
    pub fn set_network(&self, network: NetworkId) {
        self.network.store(network.0, Relaxed);
    }

    pub fn network(&self) -> NetworkId {
        NetworkId(self.network.load(Relaxed))
    }

    /// The date that a record would get now, in milliseconds since 1970.
    pub fn now_ms(&self) -> u64 {
        self.shared.now_ms()
    }

    /// As [`Self::now_ms`], for a purge's own record. Searches will say so if that date is in doubt.
    pub fn date_purge_ms(&self) -> u64 {
        self.shared.clock.lock().date_purge_ms(Moment::now())
    }

    /// Where a request that gets its ID now belongs in the history.
    pub fn spot(&self, id: PurgeId) -> Spot {
        Spot::new(self.date_purge_ms(), id).within(self.network())
    }

    /// Takes requests that have just been saved or refused. It never waits for the disk.
    pub fn record<'a>(&self, saved: impl IntoIterator<Item = (Spot, &'a RecordedRequest)>) {
        let (mut queue, mut recent) = (self.shared.queue.lock(), self.recent.lock());
        for (spot, request) in saved {
            recent.push(spot, request);
            if queue.records.bytes() <= MEMORY_BYTES {
                queue.records.push(spot, request);
            } else {
                queue.lose(Range::at(spot.at_ms));
                self.shared.losses.fetch_add(1, Relaxed);
            }
        }
        if std::mem::take(&mut queue.is_idle) || queue.records.bytes() >= BATCH_BYTES {
            drop((queue, recent));
            self.writer.unpark();
        }
    }

    /// Returns once these records of other intakes are synced.
    pub async fn adopt(&self, orphans: &[&PurgeRecord]) -> Result<()> {
        let mut records = Records::default();
        orphans.iter().for_each(|orphan| records.push(orphan.spot, &orphan.request));
        self.write(|queue| {
            queue.adopted.push(records);
            queue.is_urgent = true;
        })
        .await
    }

    /// The series in which a batch is sent to witnesses now.
    pub fn series(&self) -> Series {
        let HistoryOptions { stream, random: process, .. } = self.shared.options;
        Series { stream, process, losses: self.shared.losses.load(Relaxed) }
    }

    /// Tells the witnesses that two histories hold the batches of this series so far.
    pub fn release(&self, series: Series, through: u64) {
        *self.released.lock() = (series, through);
    }

    /// Takes [`crate::witness::RecordSpool::series`], whenever that may have changed.
    pub fn note_spooled(&self, series: Option<Vec<Series>>) {
        *self.spooled.lock() = series;
    }

    /// The most that the file may take now.
    pub fn cap_bytes(&self) -> u64 {
        self.shared.cap.load(Relaxed)
    }

    pub fn is_failing(&self) -> bool {
        self.shared.is_failing.load(Relaxed)
    }

    /// Whether the disk is so full that what is left must stay for the log.
    pub fn awaits_room(&self) -> bool {
        self.shared.awaits_room.load(Relaxed)
    }

    /// For a request that was refused before it had a place in the stream. No purge has such an ID, since none has no frames.
    pub fn id_for_refusal(&self) -> PurgeId {
        // Each process counts on from a random one of 2^48 numbers, since its disk may not recall the last.
        let number = self.shared.options.random.wrapping_add(self.refusals.fetch_add(1, Relaxed));
        // Release 0.5.0 calls any record done once its position is. SQLite's integers go no higher than this epoch.
        let position = Position::new(Position::LAST_EPOCH / 2, Position(number >> u8::BITS).sequence());
        PurgeId { stream: self.shared.options.stream, position, index: number as u8, ..PurgeId::default() }
    }

    /// Takes how far each stream is done, whenever that rises. The purges of `except` get no time from it.
    pub fn note_done(&self, positions: &[Position], except: &Exceptions) {
        let own = positions.get(usize::from(self.shared.options.stream));
        self.shared.done.lock().extend(own.map(|own| Mark {
            at_ms: self.now_ms(),
            network: self.network(),
            position: own.0,
            except: Arc::clone(except),
        }));
    }

    /// Takes the intake's epoch, before it saves a purge in it.
    pub fn note_claim(&self, claim: Claim) {
        self.shared.note_claim(claim);
    }

    pub fn note_removal(&self, stream: u8, city: &str, last: Claim) {
        let now_ms = self.now_ms();
        self.shared.ledger.lock().note_removal(now_ms, stream, city, last);
    }

    /// Call it while the roster lists this intake. If that is out of date, the others note the removal again.
    pub fn outlive_removal(&self) {
        self.shared.ledger.lock().outlive_removal(RowSource(self.run()));
    }

    pub fn knows_of_removal(&self, stream: u8) -> bool {
        self.shared.ledger.lock().is_removed(stream)
    }

    /// Whether an added intake has yet to start. It claims an epoch before it takes a purge, and `epoch` is its latest.
    pub fn awaits_first_run(&self, stream: u8, epoch: u32) -> bool {
        self.shared.ledger.lock().is_unused(stream, epoch)
    }

    /// The city of the stream's last run, unless a removal has followed that.
    pub fn unremoved_city(&self, stream: u8) -> Option<String> {
        let ledger = self.shared.ledger.lock();
        let (_, last) = ledger.of(stream).next_back()?;
        (!last.is_removal).then(|| last.city.clone())
    }

    /// Where the stream's intake was at that time.
    pub fn city(&self, stream: u8, at_ms: u64) -> Option<String> {
        self.shared.ledger.lock().city(stream, at_ms).map(Into::into)
    }

    /// It changes when the file is begun again.
    pub fn run(&self) -> u64 {
        self.shared.run.load(Relaxed)
    }

    pub fn name_stand_in(&self, intake: Option<u8>) {
        *self.stand_in.lock() = intake;
    }

    /// The intake that copies this one's stream, unless it has said that it cannot write.
    pub fn working_stand_in(&self) -> Option<u8> {
        let stand_in = *self.stand_in.lock();
        stand_in.filter(|&it| self.unwritable.lock().get(usize::from(it)) == Some(&false))
    }

    /// It never waits for the disk.
    pub fn inventory(&self) -> HistoryInventory {
        // Before the cursors, so that a record which is being adopted shows in one or the other.
        let spooled = self.spooled.lock().clone();
        let mut cursors = self.shared.written.borrow().clone();
        let expired_ms = self.shared.expired_ms.load(Relaxed);
        let is_writable = !self.shared.is_failing.load(Relaxed) && !self.shared.queue.lock().is_ending;
        // The first write begins this run's sources.
        let is_opening = is_writable && cursors.is_empty();
        cursors.retain(|cursor| cursor.last_ms >= expired_ms);
        let (ledger, stand_in) = (self.shared.ledger.lock().clone(), *self.stand_in.lock());
        let series = self.series();
        let released = Some(*self.released.lock()).filter(|it| it.0 == series).unwrap_or((series, 0));
        HistoryInventory { cursors, ledger, expired_ms, is_opening, is_writable, stand_in, released, spooled }
    }

    /// Takes note of the runs that another intake knows of.
    pub fn learn(&self, inventory: &HistoryInventory) {
        self.shared.ledger.lock().learn(&inventory.ledger);
        if let Some(is_unwritable) = self.unwritable.lock().get_mut(usize::from(inventory.released.0.stream))
        {
            *is_unwritable = !inventory.is_writable;
        }
    }

    /// Takes each other voter's index, with what its wall clock shows now if it has lately said.
    pub fn learn_clocks(&self, others: &[(u8, Option<u64>)]) {
        self.shared.clock.lock().learn(Moment::now(), others);
    }

    /// Has tokens go by those clocks. Call it when a majority has answered.
    pub fn publish_clocks(&self) {
        self.shared.clock.lock().publish(Moment::now());
    }

    /// The file's size, and how many writes have failed.
    pub fn usage(&self) -> (u64, u64) {
        (self.shared.disk_bytes.load(Relaxed), self.shared.failures.load(Relaxed))
    }

    pub fn reach(&self) -> crate::HistoryReach {
        *self.shared.reach.lock()
    }

    /// Sees all that was recorded before the call.
    pub async fn search(&self, mut query: Query) -> Result<Findings> {
        // A file that cannot be written lacks records, so it gives no answer.
        self.flush().await?;
        let (run, expired_ms) =
            (RowSource(self.shared.run.load(Relaxed)), self.shared.expired_ms.load(Relaxed));
        query.since_ms = query.since_ms.max(expired_ms);
        let findings = self.read(move |store| store.search(&query, run, expired_ms)).await?;
        Ok(Findings { ledger: self.shared.ledger.lock().clone(), ..findings })
    }

    /// One purge, with all its keys. Of the networks that have had one in that place, it is the latest's `before` that.
    pub async fn find(
        &self,
        publisher: String,
        id: PurgeId,
        before: Option<NetworkId>,
    ) -> Result<Option<FoundRecord>> {
        self.flush().await?;
        let is_wanted = move |network| before.is_none_or(|before| network < before);
        self.read(move |store| store.find(&publisher, id, is_wanted, usize::MAX)).await
    }

    /// The written records that end within the span.
    pub async fn records_within(&self, network: NetworkId, stream: u8, span: Span) -> Result<RecordPage> {
        self.read(move |store| store.records_within(network, stream, span)).await
    }

    /// It keeps no record from before this.
    pub fn expired_ms(&self) -> u64 {
        self.shared.expired_ms.load(Relaxed)
    }

    /// As [`Self::brief`], if this run has recorded it lately.
    pub fn recent(&self, publisher: &str, id: PurgeId) -> Option<RecordedRequest> {
        let is_own = id.stream == self.shared.options.stream;
        is_own.then(|| self.recent.lock().find(id))?.filter(|request| request.publisher == publisher)
    }

    /// One request, with [`BRIEF_KEY_BYTES`] of its keys. It is for those that are too old to be [`Self::recent`].
    pub async fn brief(&self, publisher: String, id: PurgeId) -> Result<Option<RecordedRequest>> {
        let network = self.network();
        let find =
            move |store: &HistoryStore| store.find(&publisher, id, |it| it == network, BRIEF_KEY_BYTES);
        let mut found = self.read(find.clone()).await;
        if !matches!(found, Ok(Some(_))) && id.stream == self.shared.options.stream {
            self.flush().await?;
            found = self.read(find).await;
        }
        Ok(found?.map(|found| found.record.request))
    }

    /// What to ask of another intake that holds the stream.
    pub async fn wanted(&self, stream: u8, lane: CopyLane) -> Result<Wanted> {
        let run = self.run();
        let mut held = self.shared.written.subscribe().wait_for(|held| !held.is_empty()).await?.clone();
        held.retain(|cursor| (cursor.source.stream(), cursor.source.lane()) == (stream, lane));
        Ok(Wanted { stream, lane, held, run })
    }

    /// Waits until there are some.
    pub async fn rows_for(&self, wanted: Wanted) -> Result<RowParcel> {
        let (wanted, mut written) = (Arc::new(wanted), self.shared.written.subscribe());
        loop {
            let has_ended = {
                let is_due =
                    |cursor: &SourceCursor| wanted.after(cursor).is_some() || self.is_own_end(cursor);
                let cursors = written.wait_for(|cursors| cursors.iter().any(is_due)).await?;
                cursors.iter().any(|cursor| self.is_own_end(cursor))
            };
            let (asked, expired_ms) = (Arc::clone(&wanted), self.shared.expired_ms.load(Relaxed));
            let rows = self.read(move |store| store.rows_for(&asked, expired_ms)).await?;
            if !rows.is_empty() {
                let runs = self.shared.ledger.lock().part_for(rows.rows.iter().map(|row| row.source));
                return Ok(RowParcel::new(rows, runs));
            }
            if has_ended {
                let lane = (wanted.stream, wanted.lane);
                self.shared
                    .copied
                    .send_modify(|copied| copied.extend((!copied.contains(&lane)).then_some(lane)));
            }
            written.changed().await?;
        }
    }

    fn is_own_end(&self, cursor: &SourceCursor) -> bool {
        cursor.has_ended && cursor.source.run().0 == self.shared.run.load(Relaxed)
    }

    /// Takes whether every keeper that can copy has all of `held`. That counts only if `held` has this run's end.
    pub fn note_hand_over(&self, held: &HistoryInventory, have_all: bool) {
        self.is_handed_over.send_replace(have_all && held.cursors.iter().any(|it| self.is_own_end(it)));
    }

    /// Call it after [`Self::end`]. Waits until some other intake holds each row, and for [`Self::note_hand_over`].
    /// Beyond the roster's `streams`, they ask only for the lanes in which [`Self::inventory`] shows rows.
    pub async fn copied(&self, streams: usize) {
        let lane = |cursor: &SourceCursor| (cursor.source.stream(), cursor.source.lane());
        let mut lanes = Vec::from_iter(self.shared.written.borrow().iter().map(lane));
        let held = self.inventory();
        lanes.retain(|&(stream, lane)| usize::from(stream) < streams || held.has_rows(stream, lane));
        self.lanes_copied(&lanes).await;
        _ = self.is_handed_over.subscribe().wait_for(|&it| it).await;
    }

    /// Call it after [`Self::end`]. Waits until another intake has all of this one's own stream.
    pub async fn own_stream_copied(&self) {
        let lanes = [CopyLane::Quiet, CopyLane::Bulk].map(|lane| (self.shared.options.stream, lane));
        self.lanes_copied(&lanes).await;
    }

    async fn lanes_copied(&self, lanes: &[(u8, CopyLane)]) {
        let mut copied = self.shared.copied.subscribe();
        // The sender lives as long as this does.
        _ = copied.wait_for(|copied| lanes.iter().all(|it| copied.contains(it))).await;
    }

    /// Keeps another intake's reply to [`Self::wanted`].
    pub async fn keep(&self, wanted: &Wanted, RowParcel { rows, runs }: RowParcel) -> Result<()> {
        self.shared.ledger.lock().learn(&runs);
        self.write(|queue| queue.copied.push((wanted.run, rows))).await
    }

    /// Writes the rest, and marks this run as whole.
    pub async fn end(&self) -> Result<()> {
        self.write(|queue| queue.is_ending = true).await
    }

    /// Returns once all that was recorded before the call is synced.
    pub async fn flush(&self) -> Result<()> {
        self.write(|queue| queue.is_urgent = true).await
    }

    async fn write(&self, add: impl FnOnce(&mut WriteQueue)) -> Result<()> {
        let (waiter, written) = oneshot::channel();
        {
            let mut queue = self.shared.queue.lock();
            anyhow::ensure!(!queue.is_ending, "the history is closed");
            add(&mut queue);
            queue.waiters.push(waiter);
            // Copied rows wait for the next commit. One of their own would be copied in turn, and so on round the intakes.
            if queue.is_urgent || queue.is_ending || queue.is_idle {
                self.writer.unpark();
            }
        }
        written.await.context("the history cannot be written")
    }

    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&HistoryStore) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = Arc::clone(&self.shared);
        let outcome = spawn_blocking(move || {
            let (run, idle) = (shared.run.load(Relaxed), shared.readers.lock().pop());
            let store = idle.map_or_else(|| HistoryStore::open_to_read(&shared.options.folder), Ok)?;
            let answer = store.snapshot(read)?;
            let mut readers = shared.readers.lock();
            readers.extend((shared.run.load(Relaxed) == run).then_some(store));
            Ok(answer)
        });
        let outcome = outcome.await?;
        outcome.inspect_err(|error| self.shared.queue.lock().saw_damage |= is_damage(error))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Api, KeyList, wall_ms};

    #[tokio::test]
    async fn a_purge_is_dated_by_the_other_intakes_if_the_wall_clock_is_a_month_behind_theirs() {
        let temporary = tempfile::tempdir().unwrap();
        let (folder, retention) = (temporary.path().into(), Duration::from_secs(7 * 86_400));
        let options = HistoryOptions {
            folder,
            stream: 0,
            city: "lima".into(),
            random: 0,
            retention,
            max_disk_bytes: 1 << 30,
        };
        let (recorder, true_ms) = (Recorder::start(options).unwrap(), wall_ms() + 30 * 86_400_000);
        recorder.learn_clocks(&[1, 2].map(|stream| (stream, Some(true_ms))));
        let id = PurgeId { stream: 0, position: Position(1), frames: 1, index: 0, branch: 0 };
        let (from, keys) = ([192, 0, 2, 1].into(), KeyList::default());
        let request = RecordedRequest {
            publisher: "p0".into(),
            token: None,
            from,
            api: Api::Larkspur,
            soft: false,
            keys,
        };
        recorder.record([(recorder.spot(id), &request)]);
        let found = recorder.find("p0".into(), id, None).await.unwrap().unwrap();
        assert!(found.record.spot.at_ms >= true_ms);
    }

    #[test]
    fn an_intake_does_not_lack_what_only_a_longer_retention_keeps() {
        let old = SourceCursor {
            source: RowSource::new(1, 0, 0, CopyLane::Quiet),
            number: 3,
            last_ms: 5,
            has_ended: true,
        };
        let longer = HistoryInventory { cursors: vec![old], ..HistoryInventory::default() };
        let lacked = |expired_ms| {
            longer.rows_beyond(
                &[&HistoryInventory { expired_ms, ..HistoryInventory::default() }],
                0,
                CopyLane::Quiet,
            )
        };
        assert_eq!([5, 6].map(lacked), [3, 0]);
    }
}
