//! The memos in a frame. They are stored, in postcard, so only new variants may be added, and integers widened.

use std::ops::RangeInclusive;

use larkspur_base::Voters;
use larkspur_frame::{Frame, MAX_FRAME_PURGES, MEMOS_MARK};
use larkspur_types::Purge;
use larkspur_types::position::{Position, Positions};
use larkspur_types::span::Span;
use serde::{Deserialize, Serialize};

use crate::request::PurgeId;

/// So many fit a frame, beside its mark and the head of a [`Memo::Copied`].
pub(super) const MAX_MEMO_PURGES: usize = MAX_FRAME_PURGES - 5;

/// Each but a request states a fact, and so holds even if its frame is never saved.
#[derive(Serialize, Deserialize)]
pub(super) enum Memo {
    Padding,
    /// A publisher wants these purges again, so long after this frame.
    Again {
        branch: u64,
        after_s: u16,
        purges: Vec<[u8; Purge::BYTES]>,
    },
    /// That request's purges have been sent again, and a majority has saved them, by this position of this stream.
    Repeated {
        request: RequestId,
        at: Position,
    },
    /// So much time has passed since this branch's requests up to this position of this stream, beyond what its other
    /// memos count.
    Waited {
        branch: u64,
        since: Position,
        seconds: u16,
    },
    /// A request that still waits, and that a log may lose.
    Copied {
        request: RequestId,
        after_s: u16,
        purges: Vec<[u8; Purge::BYTES]>,
    },
    /// As `Waited`, for the requests of another stream and branch up to this one. Two streams' memos may count the same time.
    Watched {
        last: RequestId,
        seconds: u16,
    },
    /// This stream's intake knows of no loss from its log, and has passed on every request that it held at this sweep.
    Intact {
        sweep: RequestId,
        voters: Voters,
    },
}

/// Where a memo lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct MemoId {
    pub stream: u8,
    pub position: Position,
    pub index: u8,
}

/// Where a request was first written. After a fork, another branch may have a request in the same place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RequestId {
    /// As in [`PurgeId`].
    pub branch: u64,
    pub memo: MemoId,
}

impl RequestId {
    pub fn all_through(branch: u64, stream: u8, position: Position) -> RangeInclusive<Self> {
        let at = |position, index| Self { branch, memo: MemoId { stream, position, index } };
        at(Position(0), 0)..=at(position, u8::MAX)
    }

    /// The frame that opens an epoch holds no memos.
    pub fn is_of_sweep(&self) -> bool {
        self.memo.position.sequence() == 0
    }

    /// Each memo of a request but the first begins a frame.
    pub fn all_of(id: PurgeId) -> impl Iterator<Item = Self> {
        let PurgeId { stream, position, index, branch, frames } = id;
        let earlier = (frames & !PurgeId::TWICE).saturating_sub(1);
        let positions = (position.0.saturating_sub(earlier.into())..=position.0).map(Position);
        let indexes = [index].into_iter().chain(std::iter::repeat(0));
        positions
            .zip(indexes)
            .map(move |(position, index)| Self { branch, memo: MemoId { stream, position, index } })
    }
}

impl MemoId {
    pub fn is_within(&self, positions: &Positions) -> bool {
        self.position <= positions[usize::from(self.stream)]
    }

    pub fn is_among(&self, spans: &[(u8, Span)]) -> bool {
        let own = Span::at(self.position);
        spans.iter().any(|&(stream, span)| stream == self.stream && span.intersection(own).is_some())
    }
}

impl Memo {
    pub fn all_in(frame: &Frame) -> impl Iterator<Item = (MemoId, Self)> {
        let mut rest = frame.memos().unwrap_or_default();
        (0..u8::MAX).map_while(move |index| {
            let memo;
            (memo, rest) = postcard::take_from_bytes(rest).ok()?;
            Some((MemoId { stream: frame.stream, position: frame.position, index }, memo))
        })
    }
}

/// A request for a repeat, or word that it has been sent, for a reader of the log who must account for each purge.
pub struct RepeatMemo {
    /// One of the request's [`PurgeId::parts`].
    pub part: PurgeId,
    pub is_repeat: bool,
    /// Only a request has them.
    pub purges: Vec<Purge>,
}

impl RepeatMemo {
    pub fn all_in(frame: &Frame) -> Vec<Self> {
        let read = |(place, memo)| match memo {
            Memo::Again { branch, purges, .. } => {
                let purges = purges.into_iter().map(Purge::from_bytes).collect();
                Some(Self { part: RequestId { branch, memo: place }.into(), is_repeat: false, purges })
            }
            Memo::Repeated { request, .. } if !request.is_of_sweep() => {
                Some(Self { part: request.into(), is_repeat: true, purges: Vec::new() })
            }
            _ => None,
        };
        Memo::all_in(frame).filter_map(read).collect()
    }
}

impl From<RequestId> for PurgeId {
    fn from(RequestId { branch, memo: MemoId { stream, position, index } }: RequestId) -> Self {
        Self { stream, position, frames: 1 | Self::TWICE, index, branch }
    }
}

impl PurgeId {
    /// For a request with a repeat: the ID that each of its memos would have alone.
    pub fn parts(self) -> impl Iterator<Item = Self> {
        RequestId::all_of(self).map(Self::from)
    }
}

/// The payloads of frames of memos that have yet to be sealed.
#[derive(Default)]
pub(super) struct Memos {
    payloads: Vec<Vec<u8>>,
    in_last: u8,
}

impl Memos {
    /// Returns which of the frames it is in, and its index there.
    pub fn push(&mut self, memo: &Memo) -> (u64, u8) {
        let bytes = postcard::to_extend(memo, Vec::new()).expect("a Vec takes any write");
        if self.payloads.last().is_none_or(|last| last.len() + bytes.len() > MAX_FRAME_PURGES * Purge::BYTES)
        {
            self.payloads.push(MEMOS_MARK.into());
            self.in_last = 0;
        }
        let last = self.payloads.len() - 1;
        self.payloads[last].extend(bytes);
        self.in_last += 1;
        (last as u64, self.in_last - 1)
    }

    pub fn end_frame(&mut self) {
        if let Some(last) = self.payloads.last_mut() {
            // The copy of a request that an earlier release took can be longer than a frame is now.
            last.resize(last.len().max(MAX_FRAME_PURGES * Purge::BYTES), 0);
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = Vec<u8>> {
        self.payloads.drain(..).map(|mut payload| {
            payload.resize(payload.len().next_multiple_of(Purge::BYTES), 0);
            payload
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_with_an_earlier_releases_short_name_of_a_branch_still_parses() {
        let stored =
            postcard::to_extend(&(1u32, u16::MAX, 60u16, &[[7u8; Purge::BYTES]][..]), Vec::new()).unwrap();
        let memo = postcard::from_bytes(&stored).unwrap();
        assert!(
            matches!(memo, Memo::Again { branch: 0xffff, after_s: 60, purges } if purges == [[7; Purge::BYTES]])
        );
    }

    #[test]
    fn the_longest_copy_of_a_request_fits_a_frame() {
        let memo = MemoId { stream: u8::MAX, position: Position(u64::MAX), index: u8::MAX };
        let (request, purges) =
            (RequestId { branch: u64::MAX, memo }, vec![[7; Purge::BYTES]; MAX_MEMO_PURGES]);
        let mut memos = Memos::default();
        memos.push(&Memo::Copied { request, after_s: u16::MAX, purges });
        assert!(memos.take().all(|payload| payload.len() <= MAX_FRAME_PURGES * Purge::BYTES));
    }
}
