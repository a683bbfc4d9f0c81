//! Records in memory, by their places in the log.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use larkspur_protocol::{NetworkId, Position, PurgeId};

use crate::record::PurgeRecord;

type Key = (NetworkId, PurgeId);

/// It forgets those that came first, once it is over its size.
pub struct RecordSet {
    records: BTreeMap<Key, Arc<PurgeRecord>>,
    arrivals: VecDeque<Key>,
    bytes: usize,
    most_bytes: usize,
}

impl RecordSet {
    pub fn new(most_bytes: usize) -> Self {
        Self { records: BTreeMap::new(), arrivals: VecDeque::new(), bytes: 0, most_bytes }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn insert(&mut self, record: Arc<PurgeRecord>) {
        let key = (record.spot.network, record.spot.id());
        self.bytes += record.memory_bytes();
        match self.records.insert(key, record) {
            Some(same) => self.bytes -= same.memory_bytes(),
            None => self.arrivals.push_back(key),
        }
        while let Some(oldest) = self.arrivals.pop_front_if(|_| self.bytes > self.most_bytes) {
            self.bytes -= self.records.remove(&oldest).map_or(0, |record| record.memory_bytes());
        }
    }

    /// Keeps only the records of that stream beyond that position.
    pub fn keep_beyond(&mut self, stream: u8, position: Position) {
        let is_kept = |(_, id): &Key| id.stream == stream && id.position > position;
        self.arrivals.retain(is_kept);
        self.bytes -= self
            .records
            .extract_if(.., |key, _| !is_kept(key))
            .map(|(_, it)| it.memory_bytes())
            .sum::<usize>();
    }

    /// Those of a stream whose last frame is at `position` or later, in order.
    pub(super) fn from(
        &self,
        network: NetworkId,
        stream: u8,
        position: Position,
    ) -> impl Iterator<Item = (PurgeId, &Arc<PurgeRecord>)> {
        let at = |stream, position| (network, PurgeId { stream, position, ..PurgeId::default() });
        let range = at(stream, position)..at(stream + 1, Position(0));
        self.records.range(range).map(|(&(_, id), record)| (id, record))
    }
}
