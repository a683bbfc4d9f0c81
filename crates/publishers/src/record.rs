//! The public part of one publisher in about 45 bytes, which a lookup reads where they lie. They are never stored.
//!
//! A publisher's names are much alike. So its first host is spelled out, and the rest refer to that where they can.
//! Numbers are written in ASCII too, so that a record is text, and reading a name needs no check.
//!
//! A record has flags; the first host; the ID; the origin's authority; `since`; the place in the order of addition; and the
//! other hosts. If any host's generation is not `since`, each host is followed by the difference.
//!
//! Reading is always inlined. With calls between the steps, a lookup took over twice as long.

use crate::route::{HostRoute, SplicedName};

/// A lookup goes through a record's hosts in turn.
const MAX_PACKED_HOSTS: usize = 32;
const IS_HTTPS: u64 = 1;
const HAS_AGES: u64 = 2;
/// The ID is a part of the first host.
const ID_IS_WITHIN: u64 = 4;
/// A number's digits are below this, and each but the last has it added.
const BASE: u64 = 64;

/// A publisher that has no terms of its own.
pub(crate) struct PlainPublisher<'a> {
    pub id: &'a str,
    pub hosts: &'a [String],
    pub origin: &'a str,
    pub since: u64,
    pub place: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct PackedRecord<'a> {
    first: &'a str,
    pub id: &'a str,
    flags: u64,
    first_age: u64,
    authority: SplicedName<'a>,
    pub since: u64,
    pub place: u64,
    hosts: RecordReader<'a>,
}

impl PlainPublisher<'_> {
    /// Appends its record, or writes nothing if it cannot have one.
    pub fn write(&self, text: &mut String, generations: impl Iterator<Item = u64> + Clone) -> Option<()> {
        let Self { id, hosts, origin, since, place } = *self;
        let first = hosts.first().filter(|host| hosts.len() <= MAX_PACKED_HOSTS && host.is_ascii())?;
        let secure = origin.strip_prefix("https://");
        let authority = secure.or_else(|| origin.strip_prefix("http://"))?.strip_suffix('/')?;
        let mut ages = generations.take(hosts.len()).map(|generation| since.wrapping_sub(generation));
        let has_ages = ages.clone().any(|age| age > 0);
        let mut write_age =
            |text: &mut _| ages.next().filter(|_| has_ages).map(|age| write_number(text, age));
        let start = first.starts_with(id).then_some(0).or_else(|| first.find(id));
        let flags = [(secure.is_some(), IS_HTTPS), (has_ages, HAS_AGES), (start.is_some(), ID_IS_WITHIN)];
        write_number(text, flags.iter().filter(|it| it.0).map(|it| it.1).sum());
        write_text(text, first);
        write_age(text);
        match start {
            Some(start) => [start, id.len()].into_iter().for_each(|it| write_number(text, it as u64)),
            None => write_text(text, id),
        }
        write_name(text, authority, first);
        write_number(text, since);
        write_number(text, place);
        for host in &hosts[1..] {
            write_name(text, host, first);
            write_age(text);
        }
        Some(())
    }
}

fn write_number(text: &mut String, mut number: u64) {
    while number >= BASE {
        text.push(char::from((BASE + number % BASE) as u8));
        number /= BASE;
    }
    text.push(char::from(number as u8));
}

fn write_text(text: &mut String, part: &str) {
    write_number(text, part.len() as u64);
    text.push_str(part);
}

/// Its own start, and unless the whole of the first host follows that, how many bytes of that one's end do.
fn write_name(text: &mut String, name: &str, first: &str) {
    let is_below = name.ends_with(first);
    let shared = match is_below {
        true => first.len(),
        false => name.bytes().rev().zip(first.bytes().rev()).take_while(|(one, other)| one == other).count(),
    };
    let start = &name[..name.len() - shared];
    write_number(text, 2 * start.len() as u64 + u64::from(is_below));
    text.push_str(start);
    if !is_below {
        write_number(text, shared as u64);
    }
}

#[derive(Clone, Copy)]
struct RecordReader<'a> {
    text: &'a str,
    at: usize,
}

impl<'a> RecordReader<'a> {
    #[inline(always)]
    fn take(&mut self, length: usize) -> &'a str {
        self.at += length;
        &self.text[self.at - length..self.at]
    }

    #[inline(always)]
    fn number(&mut self) -> u64 {
        let (mut number, mut shift) = (0, 0);
        loop {
            let digit = u64::from(self.text.as_bytes()[self.at]);
            self.at += 1;
            number |= (digit % BASE) << shift;
            if digit < BASE {
                return number;
            }
            shift += BASE.ilog2();
        }
    }

    #[inline(always)]
    fn text(&mut self) -> &'a str {
        let length = self.number();
        self.take(length as usize)
    }

    #[inline(always)]
    fn name(&mut self, first: &'a str) -> SplicedName<'a> {
        let code = self.number() as usize;
        let start = self.take(code / 2);
        SplicedName(start, if code % 2 == 1 { first } else { &first[first.len() - self.number() as usize..] })
    }

    #[inline(always)]
    fn age(&mut self, flags: u64) -> u64 {
        if flags & HAS_AGES == 0 { 0 } else { self.number() }
    }
}

impl<'a> PackedRecord<'a> {
    #[inline(always)]
    pub fn read(text: &'a str) -> Self {
        let mut reader = RecordReader { text, at: 0 };
        let (flags, first) = (reader.number(), reader.text());
        let first_age = reader.age(flags);
        let id = match flags & ID_IS_WITHIN {
            0 => reader.text(),
            _ => &first[reader.number() as usize..][..reader.number() as usize],
        };
        let (authority, since, place) = (reader.name(first), reader.number(), reader.number());
        Self { first, id, flags, first_age, authority, since, place, hosts: reader }
    }

    /// Each with its generation.
    #[inline(always)]
    pub fn hosts(self) -> impl Iterator<Item = (SplicedName<'a>, u64)> + Clone {
        let Self { first, flags, first_age, since, mut hosts, .. } = self;
        let others = std::iter::from_fn(move || {
            (hosts.at < hosts.text.len()).then(|| (hosts.name(first), hosts.age(flags)))
        });
        let all = std::iter::once((SplicedName("", first), first_age)).chain(others);
        all.map(move |(name, age)| (name, since.wrapping_sub(age)))
    }

    /// As a search of [`Self::hosts`], but quicker.
    #[inline(always)]
    pub fn generation_of(&self, host: &str) -> Option<u64> {
        let (mut hosts, mut is_found, mut age) = (self.hosts, self.first == host, self.first_age);
        while !is_found && hosts.at < hosts.text.len() {
            (is_found, age) = (hosts.name(self.first).is(host), hosts.age(self.flags));
        }
        is_found.then_some(self.since.wrapping_sub(age))
    }

    #[inline(always)]
    pub fn route(&self, generation: u64, generation_epoch: u64) -> HostRoute<'a> {
        let scheme = if self.flags & IS_HTTPS == 0 { "http" } else { "https" };
        HostRoute { id: self.id, generation, generation_epoch, scheme, authority: self.authority }
    }

    pub fn origin(&self) -> String {
        self.route(0, 0).origin()
    }

    /// Its hosts, and their generations.
    pub fn host_lists(self) -> (Vec<String>, Vec<u64>) {
        self.hosts().map(|(name, generation)| (name.joined().into_owned(), generation)).unzip()
    }
}
