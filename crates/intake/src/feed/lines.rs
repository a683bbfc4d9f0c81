//! The feed's lines. Each is written once, and shared by all the followers that may see it whole.

use std::ops::Range;

use bytes::Bytes;
use jiff::Timestamp;
use larkspur_history::feed::{FeedCursor, FeedItem, FeedKeys, FlushCause, StreamPlace};
use larkspur_history::{PurgeRecord, ReadScope};
use larkspur_protocol::{Position, Positions};
use serde::{Deserialize, Serialize};

use super::sources::FeedParts;
use crate::history::timestamp;
use crate::id::IdHolder;

#[derive(Serialize)]
struct PurgeLine<'a> {
    cursor: &'a str,
    id: &'a str,
    publisher: &'a str,
    soft: bool,
    #[serde(flatten)]
    keys: FeedKeys,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    repeat: bool,
}

#[derive(Serialize)]
struct FlushLine<'a> {
    cursor: &'a str,
    flush: bool,
    cause: FlushCause,
}

/// Its first field tells it from other lines, without parsing them.
#[derive(Serialize, Deserialize)]
pub struct HeartbeatLine {
    pub heartbeat: bool,
    pub cursor: String,
    /// Every purge that was acknowledged before this has been sent.
    pub complete_until: Option<Timestamp>,
    /// The same time, counted from the request. It needs no agreement between wall clocks.
    pub complete_until_ms: Option<i64>,
}

impl HeartbeatLine {
    pub const START: &[u8] = b"{\"heartbeat\"";

    /// `ages_ms` are those of the request and of the time until which the feed is complete.
    pub(super) fn render(cursor: &FeedCursor, now_ms: u64, ages_ms: Option<[u64; 2]>) -> Bytes {
        let line = Self {
            heartbeat: true,
            cursor: FeedCursor::issued_at(cursor.clone(), now_ms).encode(),
            complete_until: ages_ms.map(|[_, complete]| timestamp(now_ms.saturating_sub(complete))),
            complete_until_ms: ages_ms.map(|[request, complete]| request as i64 - complete as i64),
        };
        let mut text = Vec::new();
        write_line(&mut text, &line);
        text.into()
    }
}

/// Whose purges a follower gets.
#[derive(Clone, Default, PartialEq)]
pub struct FeedAudience {
    /// With the first ownership whose purges it may see. `None` is every publisher.
    pub publisher: Option<(String, u64)>,
    pub scope: Option<ReadScope>,
}

/// What some consecutive frames of one stream come to.
pub struct StreamRun {
    pub stream: u8,
    /// Each with the place before its frame, and that frame's position.
    pub items: Vec<(StreamPlace, Position, FeedItem)>,
    pub end: StreamPlace,
}

struct RenderedLine {
    stream: u8,
    position: Position,
    item: FeedItem,
    text: Range<usize>,
}

/// All the lines between two cursors.
pub struct FeedBatch {
    pub from: Positions,
    pub to: FeedCursor,
    text: Bytes,
    lines: Vec<RenderedLine>,
    /// With the records that it holds.
    pub memory_bytes: usize,
}

fn write_line(text: &mut Vec<u8>, line: &impl Serialize) {
    serde_json::to_writer(&mut *text, line).expect("it has only strings as keys");
    text.push(b'\n');
}

fn write_purge(
    text: &mut Vec<u8>,
    [cursor, id]: [&str; 2],
    record: &PurgeRecord,
    keys: FeedKeys,
    repeat: bool,
) {
    let (publisher, soft) = (&record.request.publisher, record.request.soft);
    write_line(text, &PurgeLine { cursor, id, publisher, soft, keys, repeat });
}

impl FeedBatch {
    /// Moves `cursor` past the runs.
    pub fn render(parts: &FeedParts, cursor: &mut FeedCursor, runs: Vec<StreamRun>) -> Self {
        let (from, mut text, mut lines, mut held) = (cursor.positions(), Vec::new(), Vec::new(), 0);
        *cursor = cursor.clone().issued_at(parts.recorder.now_ms());
        for StreamRun { stream, items, end } in runs {
            let mut items = items.into_iter().peekable();
            while let Some((_, position, item)) = items.next() {
                // A line's cursor stops short of the next line's frame.
                cursor.advance(stream, items.peek().map_or(end, |&(before, ..)| before));
                let (start, cursor) = (text.len(), &cursor.encode());
                match &item {
                    &FeedItem::Flush(cause) => {
                        write_line(&mut text, &FlushLine { cursor, flush: true, cause })
                    }
                    FeedItem::Purge { record, is_repeat } => {
                        let PurgeRecord { spot, request } = &**record;
                        let (publisher, ownership) = (&request.publisher, request.keys.ownership_in_id());
                        let id = parts
                            .ids
                            .issue(IdHolder { network: spot.network, publisher, ownership }, spot.id());
                        write_purge(
                            &mut text,
                            [cursor, &id],
                            record,
                            FeedKeys::of(&request.keys, None),
                            *is_repeat,
                        );
                        held += record.memory_bytes();
                    }
                }
                lines.push(RenderedLine { stream, position, item, text: start..text.len() });
            }
            cursor.advance(stream, end);
        }
        let memory_bytes = size_of::<Self>() + held + text.capacity() + size_of_val(&lines[..]);
        Self { from, to: cursor.clone(), text: text.into(), lines, memory_bytes }
    }

    /// The lines beyond `sent` that the audience may see. `flushed` is what was saved when it was last told to flush, and
    /// `saved` what is now.
    pub fn text_for(
        &self,
        audience: &FeedAudience,
        sent: &Positions,
        flushed: &mut Positions,
        saved: &Positions,
    ) -> Bytes {
        let is_flush = |line: &RenderedLine| matches!(line.item, FeedItem::Flush(_));
        if audience.publisher.is_none() && self.from.covers(sent) && !self.lines.iter().any(is_flush) {
            return self.text.clone();
        }
        let mut text = Vec::new();
        for line in self.lines.iter().filter(|line| line.position > sent[line.stream.into()]) {
            let whole = &self.text[line.text.clone()];
            let names = || serde_json::from_slice::<LineNames>(whole).expect("it was written here");
            let mut flush = |cause| {
                if line.position > flushed[line.stream.into()] {
                    flushed.clone_from(saved);
                    write_line(&mut text, &FlushLine { cursor: names().cursor, flush: true, cause });
                }
            };
            match (&line.item, &audience.publisher, &audience.scope) {
                (&FeedItem::Flush(cause), ..) => flush(cause),
                (FeedItem::Purge { record, .. }, Some((id, _)), _) if record.request.publisher != *id => {}
                // The keys of an earlier holder of the ID are secret, but its pages may be in the follower's cache.
                (FeedItem::Purge { record, .. }, Some((_, ownership)), _)
                    if record.request.keys.ownership() < *ownership =>
                {
                    flush(FlushCause::RecordsMissing)
                }
                (FeedItem::Purge { record, is_repeat }, _, Some(scope)) => {
                    let keys = FeedKeys::of(&record.request.keys, Some(scope));
                    if keys != FeedKeys::default() {
                        let LineNames { cursor, id } = names();
                        write_purge(&mut text, [cursor, id], record, keys, *is_repeat);
                    }
                }
                _ => text.extend_from_slice(whole),
            }
        }
        text.into()
    }
}

#[derive(Deserialize)]
struct LineNames<'a> {
    cursor: &'a str,
    #[serde(default)]
    id: &'a str,
}
