//! How a server holds most publishers: as [records](crate::record) laid end to end in shards, with an index of hosts.
//!
//! Both kinds of shard are sorted lists of words, which begin with hashes. A host's word ends in the hash of its
//! publisher's ID, which no change to other publishers alters. A change writes anew just the shards that it touches.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::grid::{SHARDS, ShardGrid};
use crate::items::origin_from;
use crate::record::{PackedRecord, PlainPublisher};
use crate::request::taken;
use crate::{Publisher, PublisherEntry};

#[derive(Clone, Default)]
pub(crate) struct PackedPublishers {
    records: ShardGrid<RecordShard>,
    hosts: ShardGrid<[ShardWord]>,
    pub len: usize,
    pub host_count: usize,
}

#[derive(Default)]
struct RecordShard {
    number: usize,
    /// The hash of each record's ID, and where the record ends.
    words: Box<[ShardWord]>,
    text: Box<str>,
    /// For callers that want a whole [`Publisher`]. Servers ask for few.
    unpacked: OnceLock<Box<[OnceLock<Box<PublisherEntry>>]>>,
}

/// One publisher, where it lies.
#[derive(Clone, Copy)]
pub(crate) struct PackedEntry<'a>(&'a RecordShard, usize);

/// The part of a hash that the shard's number leaves, and a value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(2))]
struct ShardWord(u16, u32);

/// A whole hash and a value, which sort as one number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct HashedValue(u64);

impl HashedValue {
    fn new(hash: u32, value: u32) -> Self {
        Self(u64::from(hash) << 32 | u64::from(value))
    }

    fn shard(self) -> usize {
        shard_of((self.0 >> 32) as u32)
    }

    fn word(self) -> ShardWord {
        ShardWord((self.0 >> 32) as u16, self.0 as u32)
    }
}

#[inline(always)]
fn hash_of(name: &str) -> u32 {
    let hash = FxBuildHasher.hash_one(name);
    (hash >> 32 ^ hash) as u32 % ((SHARDS as u32) << u16::BITS)
}

#[inline(always)]
fn shard_of(hash: u32) -> usize {
    (hash >> u16::BITS) as usize
}

fn hash_in(shard: usize, word: ShardWord) -> u32 {
    (shard as u32) << u16::BITS | u32::from(word.0)
}

/// Where a shard has this hash. Hashes are spread evenly, so the first guess is seldom a cache line off.
#[inline(always)]
fn places(words: &[ShardWord], hash: u32) -> Range<usize> {
    let (tag, tag_at) = (hash as u16, |place: usize| words.get(place).map(|word| word.0));
    let mut start = (usize::from(tag) * words.len()) >> u16::BITS;
    while start > 0 && tag_at(start - 1) >= Some(tag) {
        start -= 1;
    }
    while tag_at(start).is_some_and(|it| it < tag) {
        start += 1;
    }
    start..start + words[start..].iter().take_while(|word| word.0 == tag).count()
}

impl RecordShard {
    fn entries(&self) -> impl Iterator<Item = PackedEntry<'_>> {
        (0..self.words.len()).map(|place| PackedEntry(self, place))
    }

    #[inline(always)]
    fn with_hash(&self, hash: u32) -> impl Iterator<Item = PackedEntry<'_>> {
        places(&self.words, hash).map(|place| PackedEntry(self, place))
    }
}

impl<'a> PackedEntry<'a> {
    fn hash(self) -> u32 {
        hash_in(self.0.number, self.0.words[self.1])
    }

    #[inline(always)]
    fn text(self) -> &'a str {
        let end = |place: usize| self.0.words[place].1 as usize;
        &self.0.text[self.1.checked_sub(1).map_or(0, end)..end(self.1)]
    }

    #[inline(always)]
    pub fn record(self) -> PackedRecord<'a> {
        PackedRecord::read(self.text())
    }

    /// The result takes ten times the record's memory, until its shard is next written.
    pub fn unpacked(self) -> &'a PublisherEntry {
        let cells = self.0.unpacked.get_or_init(|| self.0.words.iter().map(|_| OnceLock::new()).collect());
        cells[self.1].get_or_init(|| {
            let record = self.record();
            let publisher = Publisher::new(record.id, record.host_lists().0, origin_from(&record.origin()));
            let (publisher, since, place) = (Arc::new(publisher), record.since, record.place);
            Box::new(PublisherEntry { publisher, since, bound_since: 0, place, least_generation: 0 })
        })
    }
}

impl PackedPublishers {
    #[inline(always)]
    fn with_hash(&self, hash: u32) -> impl Iterator<Item = PackedEntry<'_>> {
        self.records.get(shard_of(hash)).with_hash(hash)
    }

    /// The hashes of the IDs of those who list a host with this hash.
    #[inline(always)]
    fn listers(&self, hash: u32) -> impl Iterator<Item = u32> {
        let words = self.hosts.get(shard_of(hash));
        places(words, hash).map(|place| words[place].1)
    }

    pub fn get(&self, id: &str) -> Option<PackedEntry<'_>> {
        (self.len > 0).then(|| self.with_hash(hash_of(id)).find(|it| it.record().id == id))?
    }

    /// Who lists exactly this name, and the name's generation.
    #[inline(always)]
    pub fn lister(&self, host: &str) -> Option<(PackedEntry<'_>, PackedRecord<'_>, u64)> {
        if self.len == 0 {
            return None;
        }
        for hash in self.listers(hash_of(host)) {
            for entry in self.with_hash(hash) {
                let record = entry.record();
                if let Some(generation) = record.generation_of(host) {
                    return Some((entry, record, generation));
                }
            }
        }
        None
    }

    pub fn iter(&self) -> impl Iterator<Item = PackedEntry<'_>> {
        self.records.iter().take_while(|_| self.len > 0).flat_map(RecordShard::entries)
    }

    /// Every record that `other` lacks.
    pub fn unshared<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = PackedEntry<'a>> {
        self.records.unshared(&other.records).take_while(|_| self.len > 0).flat_map(|(own, other)| {
            own.entries().filter(|entry| !other.with_hash(entry.hash()).any(|it| it.text() == entry.text()))
        })
    }

    /// It fails if two publishers would share a host.
    pub fn edit(&mut self, mut packer: RecordPacker<'_>) -> Result<()> {
        self.len = self.len + packer.added.len() - packer.removed.len();
        self.host_count = self.host_count + packer.added_hosts.len() - packer.removed_hosts.len();
        let removed =
            Vec::from_iter(packer.removed.iter().map(|it| HashedValue::new(it.hash(), it.1 as u32)));
        by_shard(std::mem::take(&mut packer.added), removed, |number, added, removed| {
            let old = self.records.get(number).entries();
            let kept = old.filter(|entry| removed.iter().all(|it| it.word().1 as usize != entry.1));
            let new = added.iter().map(|it| it.word()).map(|word| (word.0, packer.record(word.1)));
            let mut records = Vec::from_iter(kept.map(|it| (it.hash() as u16, it.text())).chain(new));
            records.sort_by_key(|it| it.0);
            let mut text = String::with_capacity(records.iter().map(|it| it.1.len()).sum());
            let lay = |&(tag, record): &(u16, &str)| {
                text.push_str(record);
                ShardWord(tag, text.len() as u32)
            };
            let words = records.iter().map(lay).collect();
            let shard = RecordShard { number, words, text: text.into(), unpacked: OnceLock::new() };
            *self.records.get_mut(number) = Arc::new(shard);
        });
        let mut shared_hashes = Vec::new();
        by_shard(packer.added_hosts, packer.removed_hosts, |number, added, removed| {
            let old = self.hosts.get(number).iter().copied();
            let mut words = Vec::from_iter(old.chain(added.iter().map(|it| it.word())));
            for gone in removed {
                words.remove(
                    words.iter().position(|it| *it == gone.word()).expect("every packed host has a word"),
                );
            }
            words.sort();
            let pairs = words.windows(2).filter(|pair| pair[0].0 == pair[1].0);
            shared_hashes.extend(pairs.map(|pair| hash_in(number, pair[0])));
            *self.hosts.get_mut(number) = words.into();
        });
        shared_hashes.dedup();
        shared_hashes.into_iter().try_for_each(|hash| self.require_distinct(hash))
    }

    /// Of the hosts that have this hash.
    fn require_distinct(&self, hash: u32) -> Result<()> {
        let (mut listers, mut owners) = (Vec::from_iter(self.listers(hash)), FxHashMap::default());
        listers.dedup();
        for record in listers.into_iter().flat_map(|it| self.with_hash(it)).map(PackedEntry::record) {
            for (name, _) in record.hosts() {
                if let Some(owner) = owners.insert(name.joined(), record.id) {
                    bail!(taken("host", &name.joined(), owner));
                }
            }
        }
        Ok(())
    }
}

/// Calls `write` once for each shard that either list has words of, with those words.
fn by_shard(
    mut added: Vec<HashedValue>,
    mut removed: Vec<HashedValue>,
    mut write: impl FnMut(usize, &[HashedValue], &[HashedValue]),
) {
    added.sort_unstable();
    removed.sort_unstable();
    let mut lists = [&added[..], &removed[..]];
    while let Some(number) = lists.iter().flat_map(|list| list.first()).map(|it| it.shard()).min() {
        let parts =
            lists.map(|list| list.split_at(list.iter().take_while(|it| it.shard() == number).count()));
        write(number, parts[0].0, parts[1].0);
        lists = parts.map(|(_, rest)| rest);
    }
}

/// Gathers an edit, so that each shard is written once however many publishers come.
#[derive(Default)]
pub(crate) struct RecordPacker<'a> {
    /// The new records, and where each ends.
    text: String,
    ends: Vec<u32>,
    /// The hash of each one's ID, and its number.
    added: Vec<HashedValue>,
    added_hosts: Vec<HashedValue>,
    removed: Vec<PackedEntry<'a>>,
    removed_hosts: Vec<HashedValue>,
}

impl<'a> RecordPacker<'a> {
    /// Returns false if the publisher cannot be packed.
    pub fn add(
        &mut self,
        publisher: &PlainPublisher,
        generations: impl Iterator<Item = u64> + Clone,
    ) -> bool {
        if publisher.write(&mut self.text, generations).is_none() {
            return false;
        }
        let id = hash_of(publisher.id);
        self.added.push(HashedValue::new(id, self.ends.len() as u32));
        self.ends.push(self.text.len() as u32);
        self.added_hosts.extend(publisher.hosts.iter().map(|host| HashedValue::new(hash_of(host), id)));
        true
    }

    pub fn host_count(&self) -> usize {
        self.added_hosts.len()
    }

    /// The entry must be of the version that is to be edited.
    pub fn remove(&mut self, entry: PackedEntry<'a>) {
        let hosts = entry.record().hosts();
        self.removed_hosts
            .extend(hosts.map(|(name, _)| HashedValue::new(hash_of(&name.joined()), entry.hash())));
        self.removed.push(entry);
    }

    fn record(&self, number: u32) -> &str {
        let end = |number: u32| self.ends[number as usize] as usize;
        &self.text[number.checked_sub(1).map_or(0, end)..end(number)]
    }
}
