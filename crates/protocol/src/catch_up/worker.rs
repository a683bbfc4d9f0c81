//! Runs a node's [`Swarm`] beside it: carries its messages, cuts and checks its chunks, and applies their frames.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_base::timing::{BACKLOG_DATED_WITHIN, QUARANTINED_FOR, SOURCE_SILENT_AFTER};
use larkspur_base::{Config, Network};
use larkspur_catch_up::{Outlet, SpoolJob, Swarm, SwarmMessage, SwarmSettings};
use larkspur_credentials::{Credentials, IntakeKeys};
use larkspur_frame::FrameRef;
use larkspur_frame::signature::Signer;
use larkspur_streams::{AppliedRun, Dater, Dates, PayloadPool};
use larkspur_transport::{BlobLabel, Received};
use larkspur_types::Time;
use larkspur_wire::{Body, Message, Outbox, PieceDecoder, Undecodable};

use super::brief::{ArrivedChunk, Brief, FromWorker, Note, ToWorker, WorkerRound, WorkerTally};
use super::chunk::{self, CheckedChunk, DecodedChunk, LIMITS};
use super::retention;
use super::signatures::{ChunkSignatures, Evidence, SignatureStore, walk_back};

/// Further messages for an idle worker are ignored, like lost ones.
const MOST_PARKED: usize = 2048;
/// Chunks with no true signature wait in the node's quarantine, which has room for twice this. After so many bytes of
/// them, a server fetches from the logs, which sign every chunk.
const MOST_UNSIGNED_BYTES: usize = 2 << 20;

/// A state machine beside a node's own, which its host can run at a lower priority.
///
/// The host gives it each [`Brief`] of the node's, and each message that [`crate::is_bulk`]. After any input it calls
/// [`Self::deliver`] and [`Self::poll`], and then takes the [`Note`]s and the spool's jobs.
pub struct ChunkWorker {
    swarm: Swarm,
    /// As in the last round.
    daters: Vec<Option<Dater>>,
    incarnation: u64,
    credentials: Credentials,
    signatures: SignatureStore,
    /// The bytes of the unsigned chunks since the last pause in them, and when the last came.
    unsigned: (usize, Time),
    next_round: Option<WorkerRound>,
    /// While it is idle its view is old, so these wait for the next.
    parked: Vec<(Time, Vec<u8>)>,
    is_busy: bool,
    last_heard: Option<Time>,
    undelivered: Vec<CheckedChunk>,
    notes: VecDeque<Note>,
    tally: WorkerTally,
    outbox: Outbox,
    decoder: PieceDecoder,
    pool: Option<Arc<dyn PayloadPool>>,
}

struct WorkerOutlet<'a, N> {
    outbox: &'a mut Outbox,
    network: &'a mut N,
    signer: Signer<'a>,
    signatures: &'a SignatureStore,
    piece_bytes: &'a mut u64,
}

impl<N: Network> Outlet for WorkerOutlet<'_, N> {
    fn send(&mut self, to: SocketAddr, message: SwarmMessage, bytes: &[u8]) {
        let appended = match &message {
            SwarmMessage::Offer(offer) => retention::sign(offer, self.signer).map(|signature| {
                let mut bytes = Vec::new();
                larkspur_wire::append(&signature, &mut bytes);
                bytes
            }),
            message => chunk_ended_by(message).map(|label| self.signatures.get(label).encode()),
        };
        let message = match (message, appended) {
            (SwarmMessage::Piece(piece), None) => self.outbox.encode_piece(piece, bytes),
            (message, appended) => {
                let appended = appended.unwrap_or_default();
                self.outbox.encode_appending(false, &Body::CatchUp(message), &appended, bytes)
            }
        };
        self.network.send(&[to], message);
        *self.piece_bytes += if bytes.is_empty() { 0 } else { message.len() as u64 };
    }
}

/// The chunk's label, if the message is its last piece.
fn chunk_ended_by(message: &SwarmMessage) -> Option<BlobLabel> {
    let SwarmMessage::Piece(piece) = message else { return None };
    piece.label.filter(|label| (piece.index as usize + 1) * LIMITS.piece_bytes >= label.length as usize)
}

/// `None` if an intake finds the chunk false. A server cannot: a signature that fails may be under a former key.
fn authenticate(
    chunk: DecodedChunk,
    signatures: &ChunkSignatures,
    signer: Signer<'_>,
    pool: Option<&dyn PayloadPool>,
) -> Option<CheckedChunk> {
    let frames = Vec::from_iter(chunk.frames());
    if let Some(keys) = signer.credentials.intake() {
        let evidence =
            Vec::from_iter(frames.iter().map(|frame| Evidence { tip: frame.tip(), is_true: true }));
        // The intake pushes on those frames that are still fresh, and the last one's signature covers them all.
        return chunk::is_authentic(&chunk, keys.shared()).then(|| CheckedChunk {
            signature: evidence.last().and_then(|last| signer.sign(chunk.stream, last.tip)),
            chunk,
            evidence,
        });
    }
    if let Some(evidence) = signatures.evidence_of_whole(&chunk, &frames, signer) {
        return Some(CheckedChunk { signature: signatures.get(chunk.span.through), chunk, evidence });
    }
    let mut last_signature = None;
    let evidence = walk_back(&frames, |tip| {
        let signature = signatures.get(tip.position).filter(|signature| match pool {
            Some(pool) => pool.verify(signer, chunk.stream, tip, signature),
            None => signer.verify(chunk.stream, tip, signature),
        });
        if tip.position == chunk.span.through {
            last_signature = signature;
        }
        signature.is_some()
    });
    Some(CheckedChunk { signature: last_signature, chunk, evidence })
}

/// Most frames have only a few purges, and a gate takes many at once far faster. A batch has the latest date of its
/// frames, which is always safe.
fn apply_in_batches(
    mut frames: &[FrameRef<'_>],
    mut dates: &[Dates],
    mut apply: impl FnMut(&[FrameRef<'_>], Dates),
) {
    while let Some(&Dates { drop_by: first, heard_by }) = dates.first() {
        let is_near = |it: &&Dates| {
            it.heard_by == heard_by && (first..first + BACKLOG_DATED_WITHIN).contains(&it.drop_by)
        };
        let (count, drop_by) = dates
            .iter()
            .take_while(is_near)
            .fold((0, first), |(count, last), it| (count + 1, it.drop_by.max(last)));
        apply(&frames[..count], Dates { drop_by, heard_by });
        (frames, dates) = (&frames[count..], &dates[count..]);
    }
}

impl ChunkWorker {
    pub fn new(config: &Config) -> Self {
        let (tuning, is_intake) = (&config.tuning, config.credentials.intake().is_some());
        let settings = SwarmSettings {
            address: config.address,
            is_intake,
            limits: LIMITS,
            fetching_mbit_s: tuning.catch_up_mbit_s,
            sending_mbit_s: if is_intake { tuning.catch_up_root_mbit_s } else { tuning.catch_up_mbit_s },
            seed: config.incarnation,
        };
        Self {
            swarm: Swarm::new(settings),
            daters: Vec::new(),
            incarnation: config.incarnation,
            credentials: config.credentials.clone(),
            signatures: SignatureStore::default(),
            unsigned: (0, Time::ZERO),
            next_round: None,
            parked: Vec::new(),
            is_busy: false,
            last_heard: None,
            undelivered: Vec::new(),
            notes: VecDeque::new(),
            tally: WorkerTally::default(),
            outbox: Outbox::new(config.address),
            decoder: PieceDecoder::default(),
            pool: None,
        }
    }

    pub fn sharing_chunks(self, pool: Arc<dyn PayloadPool>) -> Self {
        Self { pool: Some(pool), ..self }
    }

    pub fn take_note(&mut self) -> Option<Note> {
        self.notes.pop_front()
    }

    /// Only a server has a spool.
    pub fn take_spool_job(&mut self) -> Option<SpoolJob> {
        self.swarm.take_spool_job()
    }

    /// Ends a [`SpoolJob::Read`].
    pub fn handle_spool_read(&mut self, offset: u64, bytes: Bytes) {
        self.swarm.handle_spool_read(self.last_heard.unwrap_or(Time::ZERO), offset, bytes);
    }

    pub fn handle_brief(&mut self, now: Time, brief: Brief) {
        match brief.0 {
            ToWorker::Round(round) => self.next_round = Some(*round),
            ToWorker::Frames(name, mut frames, signed) => {
                frames.sort_by_key(|frame| frame.position);
                let chunk = chunk::cut(name, &frames, self.credentials.intake().map(IntakeKeys::shared));
                if let Some(chunk) = &chunk {
                    let signer = Signer { network: self.outbox.network.0, credentials: &self.credentials };
                    let mut signatures =
                        ChunkSignatures::gather(&Vec::from_iter(chunk::frames(chunk)), |tip| {
                            let kept = signed.iter().find(|&&(signed, _)| signed == tip);
                            kept.map(|&(_, signature)| signature).or_else(|| signer.sign(name.stream, tip))
                        });
                    signatures.sign_whole(chunk, signer);
                    self.signatures.insert(chunk.blob.label, signatures);
                }
                if self.swarm.handle_read(now, name, chunk.as_ref()) {
                    self.note(FromWorker::Unreadable(name));
                }
            }
        }
    }

    fn note(&mut self, note: FromWorker) {
        self.notes.push_back(Note(note, (self.outbox.network, self.incarnation)));
    }

    /// Takes an authenticated message, which reached the machine at about `came`.
    pub fn handle_message(&mut self, came: Time, message: &[u8], network: &mut impl Network) {
        self.last_heard = Some(came);
        if !self.is_busy {
            if self.parked.is_empty() {
                self.note(FromWorker::Woken);
            }
            self.parked.extend((self.parked.len() < MOST_PARKED).then(|| (came, message.to_vec())));
            return;
        }
        match self.decoder.decode(message, self.daters.len()) {
            Ok((Message { from, body: Body::CatchUp(mut header), tail }, theirs))
                if theirs == self.outbox.network =>
            {
                if let Some(label) = chunk_ended_by(&header)
                    && let Some(signatures) = ChunkSignatures::appended_to(message)
                {
                    self.signatures.insert(label, signatures);
                }
                if let SwarmMessage::Offer(offer) = &mut header {
                    let signer = Signer { network: theirs.0, credentials: &self.credentials };
                    retention::drop_unless_signed(offer, message, signer);
                }
                self.take(Received { came, from, header, bytes: tail }, network);
            }
            Err(Undecodable::Malformed) => self.tally.malformed_messages += 1,
            // The node itself learns of another network or roster from its peers.
            Ok(_) | Err(Undecodable::UnknownKind | Undecodable::OtherRoster(_)) => {}
        }
    }

    fn take(&mut self, message: Received<SwarmMessage>, network: &mut impl Network) {
        let WorkerTally { malformed_messages, bytes_sent, .. } = &mut self.tally;
        let signer = Signer { network: self.outbox.network.0, credentials: &self.credentials };
        let (signatures, pool, mut checked) = (&self.signatures, self.pool.as_deref(), None);
        let check = |name, blob| {
            checked = chunk::received(name, blob).and_then(|mut chunk| {
                if let Some(pool) = pool {
                    let bytes = &mut chunk.chunk.blob.bytes;
                    *bytes = pool.share_chunk(std::mem::take(bytes));
                }
                let signatures = signatures.get(chunk.blob.label);
                authenticate(chunk, &signatures, signer, pool)
            });
            *malformed_messages += u64::from(checked.is_none());
            checked.as_ref().map(|checked| checked.chunk.chunk.clone())
        };
        let mut sender =
            WorkerOutlet { outbox: &mut self.outbox, network, signer, signatures, piece_bytes: bytes_sent };
        if self.swarm.handle_message(message, check, &mut sender).is_some() {
            self.undelivered.extend(checked);
        }
    }

    /// Whether [`Self::deliver`] has anything to do.
    #[inline]
    pub fn has_chunks(&self) -> bool {
        !self.undelivered.is_empty()
    }

    /// Hands over the chunks that have come. On a server it first calls `apply` for most of their frames, which must do
    /// as [`crate::ServerHost::apply_all`] does. This is the bulk of the work, so read the clock again afterwards.
    pub fn deliver(&mut self, now: Time, mut apply: impl FnMut(&[FrameRef<'_>], Dates)) {
        for chunk in std::mem::take(&mut self.undelivered) {
            let (dater, held) = (&self.daters[usize::from(chunk.stream)], self.swarm.held(chunk.stream));
            let (frames, mut runs, mut has_rest) = (chunk.frames().zip(&chunk.evidence), Vec::new(), false);
            let (mut late, mut all_dates) =
                (Vec::with_capacity(chunk.evidence.len()), Vec::with_capacity(chunk.evidence.len()));
            for (frame, &Evidence { tip, is_true }) in frames.filter(|(it, _)| !held.contains(it.span())) {
                match dater.as_ref().filter(|_| is_true).and_then(|dater| dater.date(now, frame)) {
                    Some(dates) => {
                        AppliedRun::append(&mut runs, frame, tip);
                        late.push(frame);
                        all_dates.push(dates);
                    }
                    None => has_rest = true,
                }
            }
            apply_in_batches(&late, &all_dates, &mut apply);
            if !chunk.evidence.iter().any(|it| it.is_true) {
                self.unsigned = (self.unsigned.0 + chunk.blob.bytes.len(), now);
            }
            self.swarm.note_delivery(&chunk);
            let mends_log = self.swarm.mends_log(&chunk);
            self.note(FromWorker::Delivery(ArrivedChunk { chunk, runs, has_rest, mends_log }));
        }
    }

    /// Asks and sends what is due. Returns when to call again. `flush` is as in [`Swarm::poll`].
    pub fn poll<N: Network>(&mut self, now: Time, network: &mut N, flush: impl Fn(&mut N) -> Time) -> Time {
        if let Some(round) = self.next_round.take() {
            self.begin_round(now, round, network);
        }
        let id = self.outbox.network.0;
        let mut sender = WorkerOutlet {
            outbox: &mut self.outbox,
            network,
            signer: Signer { network: id, credentials: &self.credentials },
            signatures: &self.signatures,
            piece_bytes: &mut self.tally.bytes_sent,
        };
        let due = self.swarm.poll(now, &mut sender, |sender| flush(sender.network));
        while let Some(name) = self.swarm.take_read() {
            self.note(FromWorker::Read(name));
        }
        due
    }

    fn begin_round(
        &mut self,
        now: Time,
        WorkerRound { network: id, incarnation, mut view, daters, credentials }: WorkerRound,
        network: &mut impl Network,
    ) {
        if (id, incarnation) != (self.outbox.network, self.incarnation) {
            self.incarnation = incarnation;
            self.swarm.start_over();
            self.undelivered.clear();
        }
        if now - self.unsigned.1 > QUARANTINED_FOR {
            self.unsigned.0 = 0;
        }
        view.is_wary |= self.unsigned.0 > MOST_UNSIGNED_BYTES;
        self.swarm.set_view(now, view);
        (self.outbox.network, self.daters, self.credentials, self.is_busy) = (id, daters, credentials, true);
        self.last_heard.take_if(|heard| now - *heard > 2 * SOURCE_SILENT_AFTER);
        let tally = WorkerTally {
            is_busy: self.swarm.is_busy() || self.last_heard.is_some() || !self.parked.is_empty(),
            state_bytes: self.swarm.bytes() + self.signatures.bytes(),
            gone: self.swarm.take_gone(),
            account: self.swarm.account(now),
            ..std::mem::take(&mut self.tally)
        };
        for (came, message) in std::mem::take(&mut self.parked) {
            self.handle_message(came, &message, network);
        }
        self.is_busy = tally.is_busy;
        if !self.is_busy {
            self.signatures = SignatureStore::default();
        }
        self.note(FromWorker::Tally(tally));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use larkspur_frame::{Frame, Payload};
    use larkspur_types::position::Position;

    use super::*;

    #[test]
    fn no_batch_dates_a_frame_earlier_or_much_later_than_its_own_dates() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let dates = [(0, 900), (99, 900), (50, 900), (100, 900), (90, 900), (95, 901)]
            .map(|(drop_by, heard_by)| Dates { drop_by: at(drop_by), heard_by: at(heard_by) });
        let frame =
            Frame { stream: 0, position: Position(1), skipped: 0, stamp_us: 0, payload: Payload(&[]) };
        let mut batches = Vec::new();
        apply_in_batches(&[frame; 6], &dates, |frames, dates| batches.push((frames.len(), dates)));
        assert_eq!(batches, [(3, dates[1]), (1, dates[3]), (1, dates[4]), (1, dates[5])]);
    }
}
