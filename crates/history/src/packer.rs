//! Packs records into rows. A row for each request would cost the intake more than the purge does.
//!
//! Records go to disk within moments, all publishers together, as a tail. Once a minute, or sooner under load, they are filed again, in
//! a row for each publisher, and the tails are dropped. A publisher that sends a great deal gets its own rows instead.

use std::time::Duration;

use larkspur_protocol::NetworkId;
use larkspur_types::{Time, TokenBucket};
use rustc_hash::FxHashMap;

use crate::marks::{Exceptions, Mark};
use crate::record::Spot;
use crate::records::Records;
use crate::row::{CopyLane, MAX_SPAN_MS, Range, Row, RowSource, owner};

/// About 200 requests a second. Beyond it a publisher's records take the bulk lane.
const QUIET_BYTES_PER_S: u64 = 16 << 10;
const QUIET_BURST: Duration = Duration::from_secs(16);
const FULL_ROW_BYTES: usize = 256 << 10;
/// Each row of a publisher's own rewrites pages of two indexes, which costs more than its data does.
const BULK_INTERVAL_MS: u64 = 500;
const DONE_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
struct Block {
    bytes: Vec<u8>,
    times_ms: Range,
    positions: Range,
}

struct PublisherAllowance {
    allowance: TokenBucket,
    unfiled: Block,
}

pub(crate) struct Packer {
    out: Sealer,
    accounts: FxHashMap<String, PublisherAllowance>,
    bulk: FxHashMap<String, Block>,
    bulk_sealed_ms: u64,
    tail: Block,
    done: Block,
    done_network: NetworkId,
    done_through: u64,
    done_except: Exceptions,
    done_sealed_ms: u64,
    filed_ms: u64,
    unfiled_bytes: usize,
}

struct Sealer {
    /// With the last number used, by lane.
    sources: [(RowSource, u64); 2],
    rows: Vec<Row>,
    /// Reused, since fresh pages cost more than compressing does.
    compressed: Vec<u8>,
}

impl Block {
    fn add(&mut self, at_ms: u64, position: u64, item: &[u8]) {
        (self.times_ms, self.positions) = match self.bytes.is_empty() {
            true => (Range::at(at_ms), Range::at(position)),
            false => (self.times_ms.including(at_ms), self.positions.including(position)),
        };
        self.bytes.extend_from_slice(item);
    }
}

impl Sealer {
    fn seal(&mut self, lane: CopyLane, owner: &str, block: &mut Block) {
        if !block.bytes.is_empty() {
            let room = lz4_flex::block::get_maximum_output_size(block.bytes.len());
            self.compressed.resize(room.max(self.compressed.len()), 0);
            let length = lz4_flex::compress_into(&block.bytes, &mut self.compressed).expect("there is room");
            let data = [&(block.bytes.len() as u32).to_le_bytes(), &self.compressed[..length]].concat();
            block.bytes.clear();
            self.push(lane, owner, block.times_ms, block.positions, data);
        }
    }

    fn mark(&mut self, lane: CopyLane, owner: &str, now_ms: u64) {
        self.push(lane, owner, Range::at(now_ms), Range::default(), Vec::new());
    }

    fn push(&mut self, lane: CopyLane, owner: &str, times_ms: Range, positions: Range, data: Vec<u8>) {
        let (source, number) = &mut self.sources[lane as usize];
        *number += 1;
        self.rows.push(Row {
            source: *source,
            number: *number,
            stream: source.stream(),
            owner: owner.into(),
            times_ms,
            positions,
            data,
        });
    }
}

impl Packer {
    pub fn new(now_ms: u64, random: u64, stream: u8) -> Self {
        let lanes = [CopyLane::Quiet, CopyLane::Bulk];
        let sources = lanes.map(|lane| (RowSource::new(now_ms, random, stream, lane), 0));
        let mut out = Sealer { sources, rows: Vec::new(), compressed: Vec::new() };
        lanes.into_iter().for_each(|lane| out.mark(lane, owner::START, now_ms));
        let (accounts, bulk, tail, done) = Default::default();
        let (done_through, done_sealed_ms, unfiled_bytes) = (0, 0, 0);
        Self {
            out,
            accounts,
            bulk,
            bulk_sealed_ms: 0,
            tail,
            done,
            done_network: NetworkId::default(),
            done_through,
            done_except: Exceptions::default(),
            done_sealed_ms,
            filed_ms: now_ms,
            unfiled_bytes,
        }
    }

    pub fn run(&self) -> RowSource {
        self.out.sources[0].0
    }

    pub fn add(&mut self, spot: Spot, publisher: &str, encoded: &[u8]) {
        let (at_ms, position) = (spot.at_ms, spot.id().position.0);
        self.file_if_due(at_ms, usize::MAX);
        let now = Time::from_nanos(at_ms * 1_000_000);
        let account = match self.accounts.get_mut(publisher) {
            Some(account) => account,
            None => self.accounts.entry(publisher.into()).or_insert(PublisherAllowance {
                allowance: TokenBucket::new(QUIET_BYTES_PER_S, QUIET_BURST),
                unfiled: Block::default(),
            }),
        };
        let (lane, owner, block) = if account.allowance.is_ready(now) {
            account.allowance.spend(now, encoded.len());
            account.unfiled.add(at_ms, position, encoded);
            self.unfiled_bytes += encoded.len();
            (CopyLane::Quiet, owner::TAIL, &mut self.tail)
        } else {
            (CopyLane::Bulk, publisher, self.bulk.entry(publisher.into()).or_default())
        };
        block.add(at_ms, position, encoded);
        if block.bytes.len() >= FULL_ROW_BYTES {
            self.out.seal(lane, owner, block);
        }
    }

    /// Seals other intakes' records at once, in the bulk lane.
    pub fn adopt(&mut self, records: &Records) {
        let mut records = Vec::from_iter(records.iter());
        let row_of =
            |&(spot, publisher, _): &(Spot, _, _)| (spot.id().stream, publisher, spot.at_ms / MAX_SPAN_MS);
        records.sort_by_key(row_of);
        for alike in records.chunk_by(|one, next| row_of(one) == row_of(next)) {
            let ((stream, publisher, _), first) = (row_of(&alike[0]), self.out.rows.len());
            let mut block = Block::default();
            for (spot, _, encoded) in alike {
                block.add(spot.at_ms, spot.id().position.0, encoded);
                if block.bytes.len() >= FULL_ROW_BYTES {
                    self.out.seal(CopyLane::Bulk, publisher, &mut block);
                }
            }
            self.out.seal(CopyLane::Bulk, publisher, &mut block);
            self.out.rows[first..].iter_mut().for_each(|row| row.stream = stream);
        }
    }

    pub fn add_done(&mut self, mark: Mark) {
        if mark.network != self.done_network {
            self.seal_done();
            (self.done_network, self.done_through) = (mark.network, 0);
        }
        if mark.position > self.done_through {
            if mark.except != self.done_except {
                self.seal_done();
            }
            self.done.add(mark.at_ms, mark.position, &mark.encode(self.done.bytes.is_empty()));
            (self.done_through, self.done_except) = (mark.position, mark.except);
        }
    }

    /// Rows for every quiet record so far. With `is_urgent`, they have every record and every time of being done.
    pub fn take_rows(&mut self, now_ms: u64, most_unfiled_bytes: usize, is_urgent: bool) -> Vec<Row> {
        self.file_if_due(now_ms, most_unfiled_bytes);
        self.out.seal(CopyLane::Quiet, owner::TAIL, &mut self.tail);
        // All at once, so that whatever a crash loses is newer than the last row.
        let has_full_row = self.out.rows.iter().any(|row| row.source.lane() == CopyLane::Bulk);
        if is_urgent || has_full_row || now_ms.abs_diff(self.bulk_sealed_ms) >= BULK_INTERVAL_MS {
            self.seal_bulk(now_ms);
        }
        if !self.done.bytes.is_empty()
            && (is_urgent || now_ms.abs_diff(self.done_sealed_ms) >= DONE_INTERVAL_MS)
        {
            self.done_sealed_ms = now_ms;
            self.seal_done();
        }
        std::mem::take(&mut self.out.rows)
    }

    /// For rows that could not be written, and are to be tried again.
    pub fn put_back(&mut self, rows: impl Iterator<Item = Row>) {
        self.out.rows.extend(rows);
    }

    /// The last rows of this run.
    pub fn end(&mut self, now_ms: u64) -> Vec<Row> {
        self.out.rows = self.take_rows(now_ms, 0, true);
        [CopyLane::Quiet, CopyLane::Bulk]
            .into_iter()
            .for_each(|lane| self.out.mark(lane, owner::END, now_ms));
        std::mem::take(&mut self.out.rows)
    }

    fn seal_done(&mut self) {
        self.out.seal(CopyLane::Quiet, &owner::done(self.done_network), &mut self.done);
    }

    fn seal_bulk(&mut self, now_ms: u64) {
        self.bulk_sealed_ms = now_ms;
        self.bulk.iter_mut().for_each(|(publisher, block)| self.out.seal(CopyLane::Bulk, publisher, block));
    }

    /// The wall clock can step either way.
    fn file_if_due(&mut self, now_ms: u64, most_unfiled_bytes: usize) {
        if now_ms.abs_diff(self.filed_ms) < MAX_SPAN_MS / 2 && self.unfiled_bytes <= most_unfiled_bytes {
            return;
        }
        self.filed_ms = now_ms;
        self.tail.bytes.clear();
        self.seal_bulk(now_ms);
        self.bulk.clear();
        // In the order of the indexes, so that each of their pages is written once.
        let mut accounts: Vec<_> = self.accounts.iter_mut().collect();
        accounts.sort_unstable_by_key(|(publisher, _)| *publisher);
        for (publisher, account) in accounts {
            self.out.seal(CopyLane::Quiet, publisher, &mut std::mem::take(&mut account.unfiled));
        }
        if std::mem::take(&mut self.unfiled_bytes) > 0 {
            self.out.mark(CopyLane::Quiet, owner::FILED, now_ms);
        }
        self.accounts.retain(|_, account| !account.allowance.is_unused(Time::from_nanos(now_ms * 1_000_000)));
    }
}
