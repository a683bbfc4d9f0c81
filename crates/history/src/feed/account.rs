//! Matches each purge in a run of frames with the record that has its text.
//!
//! A record's ID and its count of keys say which purges are its own. A request with a repeat is named by its memo, which
//! follows its purges, and another memo follows each repeat. Those purges are matched with the memos by fingerprint, and
//! their lines stand where the memos do.

use std::sync::Arc;

use larkspur_protocol::{Frame, LogProgress, MAX_FRAME_PURGES, MAX_REQUEST_PURGES, PurgeId, RepeatMemo};
use larkspur_types::Purge;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::record_set::RecordSet;
use crate::record::PurgeRecord;

pub struct LoggedFrame {
    pub frame: Frame,
    /// Each with its request's purges, unless the log has lost those.
    pub memos: Vec<RepeatMemo>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FeedItem {
    Purge { record: Arc<PurgeRecord>, is_repeat: bool },
    Flush(FlushCause),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FlushCause {
    Sweep,
    RecordsMissing,
}

#[derive(Debug, Default, PartialEq)]
pub struct FrameAccount {
    /// A request's line belongs to the frame in which it begins.
    pub items: Vec<FeedItem>,
    /// Whether any of its purges is matched with nothing.
    pub has_strays: bool,
    /// The requests that its memos name, and whose records are lacking.
    pub lacked: Vec<PurgeId>,
}

impl FrameAccount {
    pub fn is_whole(&self) -> bool {
        !self.has_strays && self.lacked.is_empty()
    }
}

/// `frames` follow each other in one stream, and there is at least one. A request counts only if it ends among them.
pub fn account_for(frames: &[LoggedFrame], sets: &[&RecordSet], log: &LogProgress) -> Vec<FrameAccount> {
    let mut accounts = Vec::from_iter(frames.iter().map(|_| FrameAccount::default()));
    // The purges are numbered through all frames. These are each frame's first, and then their count.
    let mut starts = vec![0];
    frames.iter().for_each(|it| starts.push(starts[starts.len() - 1] + it.frame.purges().len()));
    let (mut is_matched, mut begun) = (vec![false; starts[frames.len()]], Vec::new());
    let (first, last) = (&frames[0].frame, &frames[frames.len() - 1].frame);
    let from_first = sets.iter().map(|set| set.from(log.network, first.stream, first.position));
    for (id, record) in from_first.flat_map(|it| it.take_while(|(id, _)| id.position <= last.position)) {
        let Ok(place) = frames.binary_search_by_key(&id.position, |it| it.frame.position) else { continue };
        // Of a request in parts, the ID tells where the last begins. The others lie just before it.
        let count = record.request.keys.count();
        let in_last_part = usize::from(id.index) + count.min(MAX_REQUEST_PURGES);
        let end = starts[place] + in_last_part.saturating_sub(1) % MAX_FRAME_PURGES + 1;
        if !id.has_repeat() && !log.is_abandoned(id) && end <= starts[place + 1] {
            is_matched[end.saturating_sub(count)..end].fill(true);
            begun.extend(end.checked_sub(count).map(|start| (start, record)));
        }
    }
    begun.sort_by_key(|&(start, _)| start);
    begun.dedup_by_key(|&mut (start, _)| start);
    for (start, record) in begun {
        let items = &mut accounts[starts.partition_point(|&it| it <= start) - 1].items;
        items.push(FeedItem::Purge { record: Arc::clone(record), is_repeat: false });
    }

    // For each purge, how many more the later memos account for, and the frames that rest on those memos.
    let mut claims = FxHashMap::<Purge, (usize, Vec<usize>)>::default();
    for (place, LoggedFrame { frame, memos }) in frames.iter().enumerate().rev() {
        for (purge, _) in frame.purges().zip(&is_matched[starts[place]..]).filter(|(_, it)| !**it) {
            match claims.get_mut(&purge) {
                _ if purge == Purge::SWEEP => accounts[place].items.push(FeedItem::Flush(FlushCause::Sweep)),
                Some((left, places)) if *left > 0 => {
                    *left -= 1;
                    places.push(place);
                }
                // One of them is another request's, and only its record can tell which.
                Some((_, places)) => {
                    places.drain(..).chain([place]).for_each(|it| accounts[it].has_strays = true)
                }
                None => accounts[place].has_strays = true,
            }
        }
        for memo in memos {
            memo.purges.iter().for_each(|&purge| claims.entry(purge).or_default().0 += 1);
            account_for_memo(memo, sets, log, &mut accounts[place]);
        }
    }
    accounts
}

fn account_for_memo(memo: &RepeatMemo, sets: &[&RecordSet], log: &LogProgress, account: &mut FrameAccount) {
    let &RepeatMemo { part, is_repeat, .. } = memo;
    // A request's memos fill consecutive frames, and its ID has the last.
    let later = sets.iter().map(|set| set.from(log.network, part.stream, part.position));
    let mut candidates = later.flat_map(|it| it.take_while(|(id, _)| id.has_repeat()));
    let Some((id, record)) = candidates.find(|(id, _)| id.parts().any(|it| it == part)) else {
        return account.lacked.push(part);
    };
    // The parts of a repeat may go apart, and each must have a line after it.
    let item = FeedItem::Purge { record: Arc::clone(record), is_repeat };
    if (is_repeat || id.parts().next() == Some(part)) && account.items.last() != Some(&item) {
        account.items.push(item);
    }
}
