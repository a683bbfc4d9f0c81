//! The public part of one publisher in about 50 bytes, which a lookup reads where they lie. They are never stored.
//!
//! A publisher's names are much alike. So its first host is spelled out, and the rest refer to that where they can.

use serde::{Deserialize, Serialize};

use crate::checksum::append;
use crate::route::{HostRoute, SplicedName};

/// A lookup goes through a record's hosts in turn.
const MAX_PACKED_HOSTS: usize = 32;
const SCHEMES: [&str; 2] = ["http", "https"];
const WRITTEN_HERE: &str = "this process wrote the record";

/// A publisher that has no terms of its own.
pub(crate) struct PlainPublisher<'a> {
    pub id: &'a str,
    pub hosts: &'a [String],
    pub origin: &'a str,
    pub since: u64,
    pub place: u64,
}

/// The start of a name, and how many bytes at the end of the first host follow that.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct NameStart<'a>(&'a str, u8);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum RecordId<'a> {
    InFirstHost { start: u8, length: u8 },
    Text(&'a str),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct RecordHead<'a> {
    first: &'a str,
    id: RecordId<'a>,
    scheme: u8,
    authority: NameStart<'a>,
    since: u64,
    place: u64,
}

/// Each host follows the head, with how far its generation is below `since`.
#[derive(Clone, Copy)]
pub(crate) struct PackedRecord<'a> {
    head: RecordHead<'a>,
    hosts: &'a [u8],
}

impl PlainPublisher<'_> {
    /// Appends its record, or returns false if it cannot have one.
    pub fn write(&self, bytes: &mut Vec<u8>, generations: impl Iterator<Item = u64>) -> bool {
        let Some(head) = self.head() else { return false };
        let ages = generations.map(|generation| self.since.wrapping_sub(generation));
        let hosts = self.hosts.iter().map(|host| start_of(host, head.first)).zip(ages);
        *bytes = hosts.fold(append(std::mem::take(bytes), &head), |bytes, host| append(bytes, &host));
        true
    }

    fn head(&self) -> Option<RecordHead<'_>> {
        let Self { id, hosts, since, place, .. } = *self;
        let fits = |host: &&String| hosts.len() <= MAX_PACKED_HOSTS && host.is_ascii() && host.len() < 256;
        let first = hosts.first().filter(fits)?;
        let (scheme, authority) = self.origin.strip_suffix('/')?.split_once(':')?;
        let scheme = SCHEMES.iter().position(|it| *it == scheme)? as u8;
        let authority = start_of(authority.strip_prefix("//")?, first);
        let id = match first.starts_with(id).then_some(0).or_else(|| first.find(id)) {
            Some(start) => RecordId::InFirstHost { start: start as u8, length: id.len() as u8 },
            None => RecordId::Text(id),
        };
        Some(RecordHead { first, id, scheme, authority, since, place })
    }
}

fn start_of<'a>(name: &'a str, first: &str) -> NameStart<'a> {
    let shared = match name.ends_with(first) {
        true => first.len(),
        false => name.bytes().rev().zip(first.bytes().rev()).take_while(|(one, other)| one == other).count(),
    };
    NameStart(&name[..name.len() - shared], shared as u8)
}

impl<'a> PackedRecord<'a> {
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Self {
        let (head, hosts) = postcard::take_from_bytes(bytes).expect(WRITTEN_HERE);
        Self { head, hosts }
    }

    #[inline]
    pub fn id(&self) -> &'a str {
        match self.head.id {
            RecordId::InFirstHost { start, length } => &self.head.first[start.into()..][..length.into()],
            RecordId::Text(id) => id,
        }
    }

    pub fn since(&self) -> u64 {
        self.head.since
    }

    pub fn place(&self) -> u64 {
        self.head.place
    }

    #[inline]
    fn name(&self, NameStart(start, shared): NameStart<'a>) -> SplicedName<'a> {
        SplicedName(start, &self.head.first[self.head.first.len() - usize::from(shared)..])
    }

    /// Each with its generation.
    #[inline]
    pub fn hosts(mut self) -> impl Iterator<Item = (SplicedName<'a>, u64)> {
        std::iter::from_fn(move || {
            let (start, age);
            ((start, age), self.hosts) = (!self.hosts.is_empty())
                .then(|| postcard::take_from_bytes(self.hosts).expect(WRITTEN_HERE))?;
            Some((self.name(start), self.head.since.wrapping_sub(age)))
        })
    }

    #[inline]
    pub fn route(&self, generation: u64, lineage: u64) -> HostRoute<'a> {
        let (scheme, authority) = (SCHEMES[usize::from(self.head.scheme)], self.name(self.head.authority));
        HostRoute { id: self.id(), generation, lineage, scheme, authority }
    }

    pub fn origin(&self) -> String {
        self.route(0, 0).origin()
    }

    /// Its hosts, and their generations.
    pub fn host_lists(self) -> (Vec<String>, Vec<u64>) {
        self.hosts().map(|(name, generation)| (name.joined().into_owned(), generation)).unzip()
    }
}
