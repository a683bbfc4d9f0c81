//! The calls that are under way, at either end. A caller repeats its question until it has the answer.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::Network;
use larkspur_protocol::bulk::{Availability, Blob, Downloads, Received, Uploads};
use larkspur_types::Time;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::packet::{CallBody, CallPacket, CallPayload, LIMITS};
use crate::random_u64;

/// The history of a burst takes 15 Mbit/s with short URLs, and its copy is fetched only for a part of the time. On a
/// thinner link the transport slows down by itself, as it does in catch-up.
pub const MBIT_S: u32 = 100;
const RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// An answer is kept for this long after its caller was last heard.
const FORGET_AFTER: Duration = Duration::from_secs(3);
const MAX_SERVED: usize = 4096;

struct Asking {
    callee: SocketAddr,
    question: Blob,
    next_try: Time,
    patience: Duration,
    /// When the callee last sent anything of use.
    heard: Time,
    answer: oneshot::Sender<Vec<u8>>,
}

struct Serving {
    caller: SocketAddr,
    heard: Time,
    stage: CallStage,
}

enum CallStage {
    FetchingQuestion,
    /// Dropping it ends the work.
    Working {
        _guard: DropGuard,
    },
    Answered {
        answer: Blob,
        is_due: bool,
    },
}

/// A question that has come whole.
pub struct IncomingCall {
    pub call: u64,
    pub bytes: Vec<u8>,
    /// Fires when the caller has stopped asking.
    pub abandoned: CancellationToken,
}

pub struct Switchboard {
    address: SocketAddr,
    asking: FxHashMap<u64, Asking>,
    serving: FxHashMap<u64, Serving>,
    fetching: Vec<CallPayload>,
    downloads: Downloads<CallPayload>,
    uploads: Uploads<CallPayload>,
}

impl Switchboard {
    pub fn new(address: SocketAddr) -> Self {
        let (asking, serving, fetching) = Default::default();
        let (downloads, uploads) =
            (Downloads::new(LIMITS, MBIT_S, random_u64()), Uploads::new(LIMITS.piece_bytes, MBIT_S));
        Self { address, asking, serving, fetching, downloads, uploads }
    }

    pub fn ask(
        &mut self,
        now: Time,
        callee: SocketAddr,
        question: Bytes,
        patience: Duration,
    ) -> oneshot::Receiver<Vec<u8>> {
        let ((answer, receiver), question) = (oneshot::channel(), Blob::new(question));
        self.asking
            .insert(random_u64(), Asking { callee, question, next_try: now, patience, heard: now, answer });
        receiver
    }

    pub fn answer(&mut self, call: u64, answer: Bytes) {
        if let Some(serving) = self.serving.get_mut(&call) {
            serving.stage = CallStage::Answered { answer: Blob::new(answer), is_due: true };
        }
    }

    pub fn handle_packet(
        &mut self,
        now: Time,
        CallPacket { from, body }: CallPacket,
        tail: &[u8],
    ) -> Option<IncomingCall> {
        match body {
            CallBody::Short(text) if self.is_wanted(now, from, text) => {
                return self.take_text(text, tail.to_vec());
            }
            CallBody::Long { length, .. } if length as usize > LIMITS.blob_bytes => {}
            CallBody::Long { text, length }
                if self.is_wanted(now, from, text) && !self.fetching.contains(&text) =>
            {
                if let CallPayload::Answer(call) = text {
                    self.asking.entry(call).and_modify(|asking| asking.heard = now);
                }
                self.fetching.push(text);
                self.downloads.begin(now, text, from, RETRY_INTERVAL, length as usize);
            }
            CallBody::Short(_) | CallBody::Long { .. } => {}
            CallBody::Fetch(fetch) => {
                if let CallPayload::Question(call) = fetch.name
                    && let Some(asking) = self.asking.get_mut(&call)
                {
                    asking.heard = now;
                }
                self.uploads.handle_fetch(now, from, *fetch);
            }
            CallBody::Piece(piece) => {
                for (&call, asking) in self.asking.iter_mut().filter(|(_, asking)| asking.callee == from) {
                    if piece.label.is_some() && self.fetching.contains(&CallPayload::Answer(call)) {
                        asking.heard = now;
                    }
                }
                let (text, blob) =
                    self.downloads.handle_piece(Received { came: now, from, header: piece, bytes: tail })?;
                self.fetching.retain(|&other| other != text);
                return self.take_text(text, blob?.bytes.into());
            }
        }
        None
    }

    /// Notes that a text is on offer, and returns whether this node has yet to read it.
    fn is_wanted(&mut self, now: Time, from: SocketAddr, text: CallPayload) -> bool {
        match text {
            CallPayload::Answer(call) => self.asking.contains_key(&call),
            CallPayload::Question(call)
                if self.serving.len() >= MAX_SERVED && !self.serving.contains_key(&call) =>
            {
                false
            }
            CallPayload::Question(call) => {
                let new = Serving { caller: from, heard: now, stage: CallStage::FetchingQuestion };
                let serving = self.serving.entry(call).or_insert(new);
                serving.heard = now;
                if let CallStage::Answered { is_due, .. } = &mut serving.stage {
                    *is_due = true;
                }
                matches!(serving.stage, CallStage::FetchingQuestion)
            }
        }
    }

    fn take_text(&mut self, text: CallPayload, bytes: Vec<u8>) -> Option<IncomingCall> {
        match text {
            CallPayload::Answer(call) => {
                _ = self.asking.remove(&call)?.answer.send(bytes);
                None
            }
            CallPayload::Question(call) => {
                let abandoned = CancellationToken::new();
                self.serving.get_mut(&call)?.stage =
                    CallStage::Working { _guard: abandoned.clone().drop_guard() };
                Some(IncomingCall { call, bytes, abandoned })
            }
        }
    }

    /// Sends what is due, and returns when to call again.
    pub fn poll(&mut self, now: Time, network: &mut impl Network) -> Time {
        self.forget(now);
        let from = self.address;
        let mut offer = |to, text, blob: &Blob| match blob.bytes.len() <= LIMITS.piece_bytes {
            true => CallPacket { from, body: CallBody::Short(text) }.send(to, &blob.bytes, network),
            false => CallPacket { from, body: CallBody::Long { text, length: blob.label.length } }.send(
                to,
                &[],
                network,
            ),
        };
        for (&call, asking) in self.asking.iter_mut().filter(|(_, asking)| asking.next_try <= now) {
            asking.next_try = now + RETRY_INTERVAL;
            offer(asking.callee, CallPayload::Question(call), &asking.question);
        }
        for (&call, serving) in &mut self.serving {
            if let CallStage::Answered { answer, is_due } = &mut serving.stage
                && std::mem::take(is_due)
            {
                offer(serving.caller, CallPayload::Answer(call), answer);
            }
        }
        let transfers_due = self.transfer(now, network);
        self.asking.values().map(|asking| asking.next_try).fold(transfers_due, Time::min)
    }

    fn forget(&mut self, now: Time) {
        self.asking.retain(|_, asking| now - asking.heard < asking.patience && !asking.answer.is_closed());
        self.serving.retain(|_, serving| now - serving.heard < FORGET_AFTER);
        self.fetching.retain(|text| match text {
            CallPayload::Question(call) => self.serving.contains_key(call),
            CallPayload::Answer(call) => self.asking.contains_key(call),
        });
        self.downloads.retain(|text| self.fetching.contains(text));
    }

    fn transfer(&mut self, now: Time, network: &mut impl Network) -> Time {
        let from = self.address;
        let downloads_due = self.downloads.poll(now, |to, fetch| {
            CallPacket { from, body: CallBody::Fetch(Box::new(fetch.clone())) }.send(to, &[], network);
        });
        while let Some(text) = self.downloads.take_given_up() {
            self.fetching.retain(|&other| other != text);
        }
        let find = |text: &CallPayload| {
            let blob = match text {
                CallPayload::Question(call) => self.asking.get(call).map(|asking| &asking.question),
                CallPayload::Answer(call) => match self.serving.get(call).map(|serving| &serving.stage) {
                    Some(CallStage::Answered { answer, .. }) => Some(answer),
                    _ => None,
                },
            };
            blob.map_or(Availability::Missing, |blob| Availability::Ready(blob.clone().into()))
        };
        let send = |to, _: &CallPayload, piece, bytes: &[u8]| {
            CallPacket { from, body: CallBody::Piece(piece) }.send(to, bytes, network)
        };
        downloads_due.min(self.uploads.poll(now, find, send))
    }
}
