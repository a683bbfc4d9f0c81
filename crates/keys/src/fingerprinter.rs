//! Hashes a publisher's URLs, tags, prefixes and hosts to fingerprints, under a secret key.

use std::hash::Hasher;

use arrayvec::ArrayVec;
use larkspur_types::Fingerprint;
use siphasher::sip::SipHasher13;
use siphasher::sip128::{self, Hasher128};

use crate::{Host, MAX_PREFIX_DEPTH, Prefix, Tag, Url};

/// Holds the cluster's fingerprint key. Without it nobody can aim a collision at another publisher.
#[derive(Clone)]
pub struct Fingerprinter([u8; 32]);

impl Fingerprinter {
    pub const fn new(key: [u8; 32]) -> Self {
        Self(key)
    }

    /// Derives one publisher's own key. It takes some tens of nanoseconds.
    pub fn publisher(&self, id: &str) -> PublisherKeys {
        let mut hasher = sip128::SipHasher24::new_with_key(&std::array::from_fn(|index| self.0[index]));
        hasher.write(&self.0[16..]);
        hasher.write(id.as_bytes());
        PublisherKeys(hasher.finish128().as_bytes())
    }
}

/// Fingerprints one publisher's keys. The values are part of the wire and disk formats.
#[derive(Clone, Copy)]
pub struct PublisherKeys([u8; 16]);

#[derive(Clone, Copy)]
enum HashDomain {
    Url = 1,
    Tag = 2,
    /// A host is the prefix with no segments.
    Prefix = 3,
    Everything = 4,
    Queries = 5,
    Digest = 7,
    Group = 8,
}

impl PublisherKeys {
    /// For handing to a cache in another process. They are as secret as the cluster's key.
    pub const fn to_bits(self) -> u128 {
        u128::from_le_bytes(self.0)
    }

    pub const fn from_bits(bits: u128) -> Self {
        Self(bits.to_le_bytes())
    }

    pub fn url(&self, url: &Url) -> Fingerprint {
        self.of_page(HashDomain::Url, url.host(), url.target())
    }

    /// Matches the URL's path with any query, but not with none.
    pub fn queries(&self, url: &Url) -> Fingerprint {
        self.of_page(HashDomain::Queries, url.host(), url.path())
    }

    pub fn tag(&self, tag: &Tag) -> Fingerprint {
        finish(&self.start(HashDomain::Tag, &tag.0))
    }

    /// A cache group of RFC 9875, which unlike a tag belongs to one host and is compared byte for byte.
    pub fn group(&self, host: &Host, name: &[u8]) -> Fingerprint {
        self.of_page(HashDomain::Group, host, &[b"/", name].concat())
    }

    pub fn prefix(&self, prefix: &Prefix) -> Fingerprint {
        self.prefixes(&prefix.0).last().unwrap_or_else(|| self.host(prefix.host()))
    }

    pub fn host(&self, host: &Host) -> Fingerprint {
        finish(&self.start(HashDomain::Prefix, host.as_bytes()))
    }

    pub fn everything(&self) -> Fingerprint {
        finish(&self.start(HashDomain::Everything, b""))
    }

    /// Every key that a copy of `url` carries besides its tags: the URL itself first, then
    /// everything, its host, each of its prefixes, [`Self::queries`] if it has a query, and last
    /// those two of [`Url::with_bare_question_marks`].
    pub fn implicit(&self, url: &Url) -> impl Iterator<Item = Fingerprint> {
        let fixed = [self.url(url), self.everything(), self.host(url.host())];
        let queries = url.has_query().then(|| self.queries(url));
        let bare = url.with_bare_question_marks().map(|bare| [self.url(&bare), self.queries(&bare)]);
        fixed.into_iter().chain(self.prefixes(url)).chain(queries).chain(bare.into_iter().flatten())
    }

    /// Tells one list of texts from another, byte for byte. No purge names it.
    #[inline]
    pub fn digest(&self) -> TextDigest {
        self.gather(HashDomain::Digest)
    }

    fn of_page(&self, kind: HashDomain, host: &Host, rest: &[u8]) -> Fingerprint {
        let mut digest = self.gather(kind);
        digest.write(host.as_bytes());
        digest.write(rest);
        Fingerprint::from_hash(digest.finish())
    }

    #[inline]
    fn gather(&self, kind: HashDomain) -> TextDigest {
        let mut digest = TextDigest { hasher: SipHasher13::new_with_key(&self.0), gathered: ArrayVec::new() };
        digest.gathered.push(kind as u8);
        digest
    }

    fn prefixes(&self, url: &Url) -> impl Iterator<Item = Fingerprint> {
        let mut hasher = self.start(HashDomain::Prefix, url.host().as_bytes());
        url.segments().take(MAX_PREFIX_DEPTH).map(move |segment| {
            hasher.write(b"/");
            hasher.write(segment);
            finish(&hasher)
        })
    }

    fn start(&self, kind: HashDomain, bytes: &[u8]) -> SipHasher13 {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        hasher.write(&[kind as u8]);
        hasher.write(bytes);
        hasher
    }
}

fn finish(hasher: &SipHasher13) -> Fingerprint {
    Fingerprint::from_hash(hasher.finish())
}

/// Gathers short texts before it hashes them, since each write to the hasher costs as much as 30 bytes.
pub struct TextDigest {
    hasher: SipHasher13,
    gathered: ArrayVec<u8, 256>,
}

impl TextDigest {
    #[inline]
    pub fn add(&mut self, text: &[u8]) {
        self.write(&(text.len() as u32).to_le_bytes());
        self.write(text);
    }

    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        if self.gathered.try_extend_from_slice(bytes).is_err() {
            self.hasher.write(&self.gathered.take());
            self.hasher.write(bytes);
        }
    }

    #[inline]
    pub fn finish(&mut self) -> u64 {
        self.hasher.write(&self.gathered);
        self.hasher.finish()
    }
}
