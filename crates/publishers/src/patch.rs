//! One record of a publisher, given as its difference from another. Intakes store them, so the format is fixed.

use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{Publisher, TokenHash, record};

/// With no patch, there is no such publisher.
pub(crate) type Patches = Vec<(String, Option<Box<Patch>>)>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Patch {
    hosts: Splice<String>,
    tokens: Splice<[u8; 32]>,
    purge_from: Splice<IpNet>,
    #[serde(deserialize_with = "record::shared_origin")]
    origin: Arc<Url>,
    purges_per_s: Option<u32>,
    staleness_bound_s: Option<u32>,
    www_alias: bool,
}

/// Keeps so many items at each end of a list, and replaces those between.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Splice<T> {
    head: usize,
    middle: Vec<T>,
    tail: usize,
}

impl<T> Splice<T> {
    fn new<U: PartialEq>(from: &[U], to: &[U], stored: impl Fn(&U) -> T) -> Self {
        let (head, tail) = common_ends(from, to);
        Self { head, middle: to[head..to.len() - tail].iter().map(stored).collect(), tail }
    }

    fn apply<U>(&self, list: &mut Vec<U>, item: impl Fn(&T) -> U) {
        let head = self.head.min(list.len());
        list.splice(head..list.len().saturating_sub(self.tail).max(head), self.middle.iter().map(item));
    }
}

/// How many items two lists share at the front, and how many more at the back.
pub(crate) fn common_ends<T: PartialEq>(one: &[T], other: &[T]) -> (usize, usize) {
    let is_same = |(one, other): &(&T, &T)| one == other;
    let head = one.iter().zip(other).take_while(is_same).count();
    (head, one[head..].iter().rev().zip(other[head..].iter().rev()).take_while(is_same).count())
}

impl Patch {
    pub fn between(from: Option<&Publisher>, to: &Publisher) -> Box<Self> {
        Box::new(Self {
            hosts: Splice::new(from.map_or(&[], |from| &from.hosts), &to.hosts, String::clone),
            tokens: Splice::new(from.map_or(&[], |from| &from.tokens), &to.tokens, |token| token.0),
            purge_from: Splice::new(from.map_or(&[], |from| &from.purge_from), &to.purge_from, IpNet::clone),
            origin: Arc::clone(&to.origin),
            purges_per_s: to.purges_per_s,
            staleness_bound_s: to.staleness_bound_s,
            www_alias: to.www_alias,
        })
    }

    /// Turns the record that it was made from into the other.
    pub fn apply(patch: Option<&Self>, id: &str, record: &mut Option<Arc<Publisher>>) {
        let Some(patch) = patch else { return *record = None };
        let blank = || Arc::new(Publisher::new(id, Vec::new(), Url::clone(&patch.origin)));
        let publisher = Arc::make_mut(record.get_or_insert_with(blank));
        patch.hosts.apply(&mut publisher.hosts, String::clone);
        patch.tokens.apply(&mut publisher.tokens, |&hash| TokenHash(hash));
        patch.purge_from.apply(&mut publisher.purge_from, IpNet::clone);
        publisher.origin = Arc::clone(&patch.origin);
        publisher.purges_per_s = patch.purges_per_s;
        publisher.staleness_bound_s = patch.staleness_bound_s;
        publisher.www_alias = patch.www_alias;
    }

    /// Among them is every host that the record it was made from lacks, with the origin that it had.
    pub fn routes(&self) -> impl Iterator<Item = (&String, &Url)> {
        self.hosts.middle.iter().map(|host| (host, &*self.origin))
    }

    /// Among them is every token that the record it was made from lacks.
    pub fn tokens(&self) -> impl Iterator<Item = TokenHash> {
        self.tokens.middle.iter().copied().map(TokenHash)
    }
}

/// About what they take in memory, and more than they take when stored.
pub(crate) fn weight(patches: &Patches) -> usize {
    let of_patch = |patch: &Patch| {
        let hosts: usize = patch.hosts.middle.iter().map(|host| size_of::<String>() + host.len()).sum();
        let lists = size_of_val(&*patch.tokens.middle) + size_of_val(&*patch.purge_from.middle);
        size_of::<Patch>() + patch.origin.as_str().len() + hosts + lists
    };
    patches.iter().map(|(id, patch)| size_of_val(id) + id.len() + patch.as_deref().map_or(0, of_patch)).sum()
}
