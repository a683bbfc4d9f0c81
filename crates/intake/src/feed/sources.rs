//! What the feed is made from: the log, how far that is saved, and the records.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_history::feed::{FeedCursor, LoggedFrame, RecordPage, RecordSet, StreamPlace};
use larkspur_history::witness::{Assembler, WitnessMessage};
use larkspur_history::{PurgeRecord, Recorder};
use larkspur_log::LogReader;
use larkspur_protocol::{
    Frame, LogProgress, MAX_INTAKES, PeerStatus, Position, Positions, Read, RepeatMemo, Span, Standing,
};
use larkspur_runtime::Clock;
use larkspur_types::Time;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{broadcast, watch};
use tokio::time::sleep;

use crate::history::RECORDS_PURPOSE;
use crate::id::IdKey;
use crate::machine::IntakeCommand;
use crate::peers::{OtherIntakes, PeerQuestion};
use crate::unsettled::Overheard;

const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// A minute of looks, which is longer than the feed waits for any record.
const KEPT_LOOKS: usize = 3000;
const LISTEN_INTERVAL: Duration = Duration::from_millis(250);
/// An intake that no majority has confirmed for this long ends its feeds, so that followers turn to another.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);
/// A record is needed a fraction of a second after it comes.
const RECORD_BYTES: usize = 64 << 20;
const PATIENCE: Duration = Duration::from_secs(3);

/// The parts of the intake that the feed uses.
pub struct FeedParts {
    pub log: LogReader,
    pub peers: OtherIntakes,
    pub recorder: Recorder,
    pub ids: IdKey,
    pub clock: Clock,
    pub overheard: broadcast::Sender<Overheard>,
}

/// It exists only while the intake has followers.
pub struct FeedSources {
    pub parts: Arc<FeedParts>,
    pub progress: watch::Sender<LogProgress>,
    /// Oldest first, each with its time.
    looks: Mutex<VecDeque<(Time, LogProgress)>>,
    pub records: Mutex<RecordSet>,
}

/// The log no longer has the frames that follow a place.
#[derive(Debug)]
pub struct FramesGone;

/// Who gave all that they have of what was asked. The first is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turnout {
    Everyone,
    AllInTouch,
    Fewer,
}

impl FeedParts {
    fn frames_at(&self, stream: u8, position: Position) -> Vec<Frame> {
        self.log.read(Read { stream, span: Span::at(position) })
    }

    /// The cursor of all that is saved. It waits for the disk.
    pub fn end_of(&self, progress: &LogProgress) -> FeedCursor {
        let place = |(stream, &position)| {
            StreamPlace::at(position, &self.frames_at(stream, position), progress.copied_tip(stream))
        };
        FeedCursor::new(progress.network, (0..).zip(progress.saved.iter()).map(place))
    }
}

impl FeedSources {
    pub fn new(parts: Arc<FeedParts>, progress: LogProgress) -> Self {
        let looks = VecDeque::from([(parts.clock.now(), progress.clone())]).into();
        let records = RecordSet::new(RECORD_BYTES).into();
        Self { parts, progress: watch::Sender::new(progress), looks, records }
    }

    /// Ends if the intake joins another network.
    pub async fn keep_current(&self) {
        tokio::select! {
            () = self.keep_looking() => {}
            () = self.keep_listening() => {}
            () = self.take_overheard() => {}
        }
    }

    async fn keep_looking(&self) {
        loop {
            sleep(LOOK_INTERVAL).await;
            let look = self.parts.peers.protocol.call(|it, now| (now, it.core().log_progress(now)));
            let Some((now, mut progress)) = look.await else { continue };
            if progress.network != self.progress.borrow().network {
                return;
            }
            // A vote that is voided unsaves nothing.
            progress.saved.raise_to(&self.progress.borrow().saved);
            let mut looks = self.looks.lock();
            if looks.len() == KEPT_LOOKS {
                looks.pop_front();
            }
            looks.push_back((now, progress.clone()));
            self.progress.send_replace(progress);
        }
    }

    async fn keep_listening(&self) {
        let OtherIntakes { protocol, own, .. } = &self.parts.peers;
        let message = WitnessMessage::Listen { listener: *own }.encode();
        loop {
            let others = (0..self.progress.borrow().saved.len() as u8).filter(|index| index != own);
            protocol.send(IntakeCommand::AnswerForRecords(others.map(|to| (to, message.clone())).collect()));
            sleep(LISTEN_INTERVAL).await;
        }
    }

    async fn take_overheard(&self) {
        let (mut overheard, mut assembler) = (self.parts.overheard.subscribe(), Assembler::default());
        let mut assemble = |piece: &[u8]| {
            let (_, sealed) = assembler.add(std::time::Instant::now(), &WitnessMessage::decode(piece)?)?;
            self.parts.peers.questions.intake_cipher()?.open(RECORDS_PURPOSE, &sealed)
        };
        loop {
            // What overflows the queue is fetched later, like what the network loses.
            let data = match overheard.recv().await {
                Ok(Overheard::Piece(piece)) => assemble(&piece).map(Into::into),
                Ok(Overheard::Batch(data)) => Some(data),
                Err(_) => None,
            };
            let mut records = self.records.lock();
            data.iter().flat_map(|data| PurgeRecord::all_in(data)).for_each(|it| records.insert(it.into()));
        }
    }

    pub fn is_cut_off(&self) -> bool {
        self.progress.borrow().confirmed_as_of.is_none_or(|at| self.parts.clock.now() - at > CUT_OFF_AFTER)
    }

    /// A time by which the frame was saved.
    pub fn saved_by(&self, stream: u8, position: Position) -> Time {
        let looks = self.looks.lock();
        let first = looks.partition_point(|(_, it)| it.saved[usize::from(stream)] < position);
        looks.get(first).map_or_else(|| self.parts.clock.now(), |&(at, _)| at)
    }

    /// Every purge that was acknowledged before this time lies within `sent`.
    pub fn complete_as_of(&self, sent: &Positions) -> Option<Time> {
        let looks = self.looks.lock();
        let covered = looks.partition_point(|(_, it)| sent.covers(&it.synced));
        looks.get(covered.checked_sub(1)?)?.1.confirmed_as_of
    }

    /// Whether the log has the same past as the cursor, and the frames that follow. It waits for the disk.
    pub fn continues(&self, cursor: &FeedCursor) -> bool {
        (0..MAX_INTAKES as u8).all(|stream| {
            let (place, copied) = (cursor.place(stream), self.progress.borrow().copied_tip(stream));
            place.is_among(&self.parts.log.read(Read { stream, span: place.surroundings() }), copied)
                && self.read_after(stream, place, 1).is_ok()
        })
    }

    /// The next of the saved frames after `place`, if any. It waits for the disk.
    pub fn read_after(
        &self,
        stream: u8,
        mut place: StreamPlace,
        most: u64,
    ) -> Result<Vec<LoggedFrame>, FramesGone> {
        let (after, saved) = (place.position(), self.progress.borrow().saved[usize::from(stream)]);
        let through = saved.min(Position(after.0.saturating_add(most)));
        let mut stored = self.parts.log.read(Read { stream, span: Span { after, through } });
        // A frame that covers others comes before them, and replaces them.
        stored.sort_by_key(|frame| (frame.span().after, std::cmp::Reverse(frame.position)));
        let is_being_covered = stored.iter().any(|frame| frame.position > saved);
        let (mut frames, mut requests) = (Vec::new(), FxHashMap::default());
        for frame in stored {
            if frame.position <= saved && place.leads_to(&frame) {
                place = StreamPlace::of(&frame);
                frames.push(LoggedFrame { memos: self.memos_in(&frame, &mut requests), frame });
            }
        }
        if frames.is_empty() && after < saved && !is_being_covered { Err(FramesGone) } else { Ok(frames) }
    }

    /// The memo of a repeat lacks the purges, which are in that of its request. `requests` has the frames read so far.
    fn memos_in(
        &self,
        frame: &Frame,
        requests: &mut FxHashMap<(u8, Position), Vec<RepeatMemo>>,
    ) -> Vec<RepeatMemo> {
        let mut memos = RepeatMemo::all_in(frame);
        for RepeatMemo { part, purges, .. } in memos.iter_mut().filter(|memo| memo.is_repeat) {
            let beside = requests.entry((part.stream, part.position)).or_insert_with(|| {
                self.parts.frames_at(part.stream, part.position).iter().flat_map(RepeatMemo::all_in).collect()
            });
            purges.extend(beside.iter().filter(|it| it.part == *part).flat_map(|it| &it.purges));
        }
        memos
    }

    /// Asks the stream's own intake for a page of a span's records, or all intakes if that is down. One that `is_thorough`
    /// asks all for every page.
    pub async fn fetch(&self, read: Read, is_thorough: bool) -> (Vec<Arc<PurgeRecord>>, Turnout) {
        let peers = &self.parts.peers;
        let Ok(intakes) = peers.statuses().await else { return (Vec::new(), Turnout::Fewer) };
        let present = || (0..).zip(&intakes).filter(|(_, it)| it.standing != Standing::Removed);
        let widely =
            is_thorough || !present().any(|(index, it)| index == read.stream && peers.is_up(index, it));
        let ask = async |(index, intake): (u8, &PeerStatus)| match peers.is_up(index, intake) {
            false => (Vec::new(), Turnout::AllInTouch),
            true if widely || index == read.stream => self.fetch_from(intake, read, is_thorough).await,
            true => (Vec::new(), Turnout::Fewer),
        };
        let (records, turnouts): (Vec<_>, Vec<_>) = join_all(present().map(ask)).await.into_iter().unzip();
        (records.concat(), turnouts.into_iter().max().unwrap_or(Turnout::Fewer))
    }

    async fn fetch_from(
        &self,
        intake: &PeerStatus,
        read: Read,
        is_thorough: bool,
    ) -> (Vec<Arc<PurgeRecord>>, Turnout) {
        let (Read { stream, mut span }, network, mut records) =
            (read, self.progress.borrow().network, Vec::new());
        while !span.is_empty() {
            let question = PeerQuestion::Records { network, stream, span };
            let Some(RecordPage { through, data }) =
                self.parts.peers.ask(intake.address, &question, PATIENCE).await
            else {
                return (records, Turnout::Fewer);
            };
            // Other followers are often at the same place.
            let mut shared = self.records.lock();
            records
                .extend(PurgeRecord::all_in(&data).map(Arc::new).inspect(|it| shared.insert(Arc::clone(it))));
            span.after = if is_thorough { through } else { span.through };
        }
        (records, Turnout::Everyone)
    }
}
