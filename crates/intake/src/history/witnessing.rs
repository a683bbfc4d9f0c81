//! The threads and tasks behind [`larkspur_history::witness`], for this intake's records and as a witness of others'.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use larkspur_history::witness::{
    Assembler, Pieces, RecordBatch, RecordSpool, Series, SpooledBatch, WitnessMessage,
};
use larkspur_history::{PurgeRecord, Recorder};
use larkspur_protocol::PurgeId;
use parking_lot::Mutex;
use tokio::sync::broadcast;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::keeping::HistoryKeeper;
use crate::machine::IntakeCommand;
use crate::peers::OtherIntakes;
use crate::unsettled::{Overheard, WitnessQueues};

pub const RECORDS_PURPOSE: &str = "records";
const INTERVAL: Duration = Duration::from_millis(500);
/// About 16 MiB. Pieces beyond it are dropped, as the network might drop them.
const MAX_QUEUED_PIECES: usize = 16 << 10;
/// Beyond this, or the history's own cap, the spool's oldest records are adopted though their intakes are well.
const SPOOL_BYTES: u64 = 256 << 20;
/// The spool takes nothing more once it is this far over, since adoption then cannot keep up.
const SPOOL_SLACK_BYTES: u64 = 64 << 20;
/// How long a leaver waits to learn whether the purges of its last records were saved. A save takes 2 s at most.
const LEAVERS_PATIENCE: Duration = Duration::from_secs(5);

pub struct Witnessing {
    recorder: Recorder,
    keeping: Arc<HistoryKeeper>,
    peers: OtherIntakes,
    spool: Mutex<RecordSpool>,
    adopting: tokio::sync::Mutex<()>,
    /// It takes no more records, and adopts all that it has.
    is_leaving: AtomicBool,
    overheard: broadcast::Sender<Overheard>,
}

impl Witnessing {
    pub fn start(
        folder: PathBuf,
        recorder: Recorder,
        keeping: Arc<HistoryKeeper>,
        peers: OtherIntakes,
    ) -> Result<(Arc<Self>, WitnessQueues)> {
        let (spool, adopting, is_leaving) = (RecordSpool::new(folder).into(), ().into(), false.into());
        let overheard = broadcast::Sender::new(MAX_QUEUED_PIECES);
        let this = Arc::new(Self {
            recorder,
            keeping,
            peers,
            spool,
            adopting,
            is_leaving,
            overheard: overheard.clone(),
        });
        let ((batches, to_cut), (pieces, to_spool)) =
            (mpsc::channel(), mpsc::sync_channel(MAX_QUEUED_PIECES));
        let (cutter, spooler) = (Arc::clone(&this), Arc::clone(&this));
        thread::Builder::new().name("records-out".into()).spawn(move || cutter.cut_batches(to_cut))?;
        thread::Builder::new().name("records-in".into()).spawn(move || spooler.spool_batches(&to_spool))?;
        let (stopped, tasks) = (this.peers.protocol.stopped(), Arc::clone(&this));
        let work = async move { tokio::join!(tasks.keep_releasing(), tasks.keep_adopting()) };
        tokio::spawn(stopped.run_until_cancelled_owned(work));
        Ok((this, WitnessQueues { batches, pieces, overheard }))
    }

    fn cut_batches(&self, batches: mpsc::Receiver<RecordBatch>) {
        for batch in batches {
            let cipher = self.peers.questions.intake_cipher().expect("an intake has the intake key");
            let data = batch.compressed();
            let pieces = Pieces::cut(batch.name, cipher.seal(RECORDS_PURPOSE, &data));
            self.peers.protocol.send(IntakeCommand::SendRecords(pieces));
            _ = self.overheard.send(Overheard::Batch(data.into()));
        }
    }

    /// One sync serves all the batches that arrived during the last.
    fn spool_batches(&self, pieces: &mpsc::Receiver<Vec<u8>>) {
        let (mut assembler, mut is_failing) = (Assembler::default(), false);
        while let Ok(first) = pieces.recv() {
            let (now, mut batches) = (Instant::now(), Vec::new());
            for piece in [first].into_iter().chain(pieces.try_iter().take(MAX_QUEUED_PIECES)) {
                let whole = WitnessMessage::decode(&piece).and_then(|piece| assembler.add(now, &piece));
                batches.extend(whole.and_then(|(name, sealed)| {
                    let data = self.peers.questions.intake_cipher()?.open(RECORDS_PURPOSE, &sealed)?;
                    Some(SpooledBatch { name, data })
                }));
            }
            if let Some(outcome) = self.append(&batches) {
                batches.iter().for_each(|it| assembler.answer(Instant::now(), it.name, outcome.is_ok()));
                if !std::mem::replace(&mut is_failing, outcome.is_err())
                    && let Err(error) = outcome
                {
                    tracing::error!(%error, "cannot save other intakes' records of purges");
                }
            }
            let answers = assembler.take_answers(self.peers.own);
            if !answers.is_empty() {
                self.peers.protocol.send(IntakeCommand::AnswerForRecords(answers));
            }
        }
    }

    fn most_bytes(&self) -> u64 {
        SPOOL_BYTES.min(self.recorder.cap_bytes())
    }

    /// Shows the outcome to the other intakes, whose questions must not wait for this disk.
    fn change_spool<T>(&self, change: impl FnOnce(&mut RecordSpool) -> T) -> T {
        let mut spool = self.spool.lock();
        let outcome = change(&mut spool);
        self.recorder.note_spooled(spool.series());
        outcome
    }

    /// `None` leaves the batches unanswered, so that their senders turn elsewhere.
    fn append(&self, batches: &[SpooledBatch]) -> Option<Result<()>> {
        batches.first()?;
        self.change_spool(|spool| match spool.bytes() > self.most_bytes() + SPOOL_SLACK_BYTES {
            _ if self.is_leaving.load(Ordering::Relaxed) => None,
            _ if self.recorder.awaits_room() => Some(Err(anyhow::anyhow!("the disk is all but full"))),
            true => self.recorder.is_failing().then(|| Err(anyhow::anyhow!("the spool is full"))),
            false => Some(spool.append(batches).map_err(Into::into)),
        })
    }

    /// A batch is released a round later than its rows have a copy. That copy can have passed over tails which had
    /// just been filed, and the next round includes the rows that they were filed in.
    async fn keep_releasing(&self) {
        let (mut copied, mut released) = Default::default();
        loop {
            sleep(INTERVAL).await;
            let series = self.recorder.series();
            let Some(through) = self.peers.protocol.call(|it, _| it.recorded_through()).await else {
                continue;
            };
            if released == (series, through) || self.recorder.flush().await.is_err() {
                continue;
            }
            let held = self.recorder.inventory();
            // A release of a series that has ended is not passed on.
            while !self.keeping.has_copy(&held) && self.recorder.series() == series {
                sleep(INTERVAL / 2).await;
            }
            released = std::mem::replace(&mut copied, (series, through));
            self.recorder.release(released.0, released.1);
        }
    }

    async fn keep_adopting(self: &Arc<Self>) {
        loop {
            // The threads that write log their own failures.
            _ = self.adopt_orphans().await;
            sleep(INTERVAL).await;
        }
    }

    /// Moves the records of intakes that have failed from the spool into the history.
    pub async fn adopt_orphans(self: &Arc<Self>) -> Result<()> {
        // In a task of its own, since a caller that is dropped must not take records with it.
        tokio::spawn(Arc::clone(self).adopt_all()).await?
    }

    /// Moves the whole spool into the history, which an intake that leaves then hands over. The spool may have the only
    /// second copy of whatever its intakes' keepers have yet to fetch.
    pub async fn adopt_for_leaving(self: &Arc<Self>) {
        self.is_leaving.store(true, Ordering::Relaxed);
        let mut first_pass = None;
        loop {
            let (outcome, this) = (self.adopt_orphans().await, Arc::clone(self));
            let left = spawn_blocking(move || this.spool.lock().series()).await.ok().flatten();
            if outcome.is_ok() && left.is_some_and(|series| series.is_empty()) {
                return;
            }
            if first_pass.get_or_insert_with(Instant::now).elapsed() >= LEAVERS_PATIENCE {
                return tracing::warn!("some of other intakes' records could not be handed over");
            }
            sleep(INTERVAL).await;
        }
    }

    async fn adopt_all(self: Arc<Self>) -> Result<()> {
        let _turn = self.adopting.lock().await;
        let mut start = 0;
        while let Some((place, mut orphans)) = self.take_orphans(start).await? {
            let outcome = self.adopt(&mut orphans).await;
            let this = Arc::clone(&self);
            start = place + usize::from(!orphans.is_empty());
            spawn_blocking(move || this.change_spool(|spool| spool.give_back(place, orphans))).await?;
            outcome?;
        }
        Ok(())
    }

    async fn take_orphans(self: &Arc<Self>, start: usize) -> Result<Option<(usize, Vec<PurgeRecord>)>> {
        let (this, releases) = (Arc::clone(self), self.keeping.releases());
        let intakes = self.peers.statuses().await?;
        let take = move || {
            let has_ended = |series: Series, epoch| {
                let has_lost = |it: Series| it.process == series.process && it.losses > series.losses;
                this.is_leaving.load(Ordering::Relaxed)
                    || releases.iter().any(|&(latest, _)| has_lost(latest))
                    || intakes
                        .get(usize::from(series.stream))
                        .is_none_or(|it| !it.is_heard() || it.epoch > epoch)
            };
            let taken = this.change_spool(|spool| {
                releases.iter().for_each(|&(series, through)| spool.release(series, through));
                spool.take_orphans(start, this.most_bytes(), has_ended)
            });
            // Nobody should wait for a spool that cannot be read.
            taken.inspect_err(|_| this.recorder.note_spooled(Some(Vec::new())))
        };
        Ok(spawn_blocking(take).await??)
    }

    /// A record is sent before its purge is saved, and a listed ID must never say `done` of a purge that was lost. So it
    /// adopts those that a majority has saved, drops those that none ever will, and leaves the rest in `orphans`.
    async fn adopt(&self, orphans: &mut Vec<PurgeRecord>) -> Result<()> {
        let frame =
            |PurgeRecord { spot, .. }: &_| (spot.network, PurgeId { frames: 1, index: 0, ..spot.id() });
        let frames = BTreeSet::from_iter(orphans.iter().map(frame));
        let look = self.peers.protocol.call(|machine, now| machine.core().saved_among(now, frames));
        let is_saved = look.await.context("the protocol thread is busy")?;
        let saved = Vec::from_iter(orphans.iter().filter(|it| is_saved.get(&frame(it)) == Some(&true)));
        if !saved.is_empty() {
            self.recorder.adopt(&saved).await?;
        }
        orphans.retain(|orphan| !is_saved.contains_key(&frame(orphan)));
        Ok(())
    }
}
