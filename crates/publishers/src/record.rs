//! One publisher as bytes, in a public part and a secret one. Intakes store them, so the format is fixed.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest;
use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize};
use url::Url;

use crate::Publisher;

const FORMAT: u8 = 1;
/// The most that a version or a length takes.
const NUMBER_BYTES: usize = 10;
/// No name under `.invalid` ever resolves.
const UNREADABLE_ORIGIN: &str = "http://unreadable.invalid/";

#[derive(Serialize, Deserialize)]
pub struct Public<'a> {
    pub hosts: Cow<'a, [String]>,
    pub origin: &'a str,
    pub staleness_bound_s: Option<u32>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Secret<'a> {
    pub tokens: Vec<[u8; 32]>,
    pub purges_per_s: Option<u32>,
    pub purge_from: Cow<'a, [IpNet]>,
    pub www_alias: bool,
}

pub fn public(publisher: &Publisher) -> Public<'_> {
    let Publisher { hosts, origin, staleness_bound_s, .. } = publisher;
    Public { hosts: hosts.into(), origin: origin.as_str(), staleness_bound_s: *staleness_bound_s }
}

pub fn secret(publisher: &Publisher) -> Secret<'_> {
    let Publisher { tokens, purges_per_s, purge_from, .. } = publisher;
    let tokens = tokens.iter().map(|token| token.0).collect();
    Secret {
        tokens,
        purges_per_s: *purges_per_s,
        purge_from: purge_from.into(),
        www_alias: publisher.www_alias,
    }
}

pub fn write(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("memory takes any value")
}

pub fn read<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    take(bytes).map(|(value, _)| value)
}

/// Also returns the bytes that follow the value.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    ensure!(
        bytes.first() == Some(&FORMAT),
        "the publishers are in a later release's format: upgrade this node"
    );
    postcard::take_from_bytes(&bytes[1..]).context("the encoded publishers are damaged")
}

/// Part of the value's SHA-256, and its length when stored.
pub fn checksum(value: &impl Serialize) -> (u64, usize) {
    let bytes = write(value);
    let hash = digest::digest(&digest::SHA256, &bytes);
    (u64::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 gives 32 bytes")), bytes.len())
}

/// One publisher's share of [`crate::Publishers::digest`], and the most that it takes in a snapshot.
pub fn measure(publisher: &Publisher) -> (u64, usize) {
    let (digest, bytes) = checksum(&(&publisher.id, public(publisher), secret(publisher)));
    (digest, bytes + NUMBER_BYTES * (publisher.hosts.len() + 3))
}

/// Earlier releases could save an origin that cannot be read back. That must cost its publisher alone.
pub fn origin(text: &str) -> Arc<Url> {
    Arc::new(text.parse().unwrap_or_else(|_| UNREADABLE_ORIGIN.parse().expect("it is a URL")))
}

pub fn shared_origin<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<Url>, D::Error> {
    <&str>::deserialize(deserializer).map(origin)
}
