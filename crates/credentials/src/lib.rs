//! The keys by which a node proves who it is. docs/operators/security.md says what each is good for.
//!
//! All follow from the *intake key*, which no server holds. So an intake can work out any server's key from its ID,
//! and nobody keeps a list of servers.
//!
//! Every proof names its *purpose*, and is worthless for any other.

mod cipher;
mod exchange;
mod key_tag;
mod mac;
mod roles;
mod short_mac;
mod signature;
mod verifier;

pub use cipher::Cipher;
pub use exchange::KeyExchange;
pub use key_tag::{HeldKeys, KeyTag};
pub use mac::{Mac, MacKey};
pub use roles::{Credentials, EdgeKeys, IntakeKeys, KeyGeneration, ServerId};
pub use short_mac::{ShortKey, ShortMac, Subject};
pub use signature::{PublicKey, Signature};

use larkspur_types::work::Work;

pub type Secret = [u8; 32];

/// The SHA-256 of the parts, end to end.
pub fn digest(parts: &[&[u8]]) -> [u8; 32] {
    let _timer = Work::Hash.time();
    Work::HashedByte.count(parts.iter().map(|part| part.len()).sum());
    hash(&aws_lc_rs::digest::SHA256, parts).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// The library's incremental form allocates and wipes a context, which costs more than copying a frame does.
fn hash(algorithm: &'static aws_lc_rs::digest::Algorithm, parts: &[&[u8]]) -> aws_lc_rs::digest::Digest {
    if let [whole] = parts {
        return aws_lc_rs::digest::digest(algorithm, whole);
    }
    let mut joined = smallvec::SmallVec::<[u8; 1536]>::new();
    parts.iter().for_each(|part| joined.extend_from_slice(part));
    aws_lc_rs::digest::digest(algorithm, &joined)
}

/// The BLAKE3 of many kilobytes, for which it is several times as fast as [`digest`].
pub fn long_digest(bytes: &[u8]) -> [u8; 32] {
    let _timer = Work::Hash.time();
    Work::HashedByte.count(bytes.len());
    blake3::hash(bytes).into()
}

/// The bytes that a proof covers. The purpose goes with its length, so that none is the start of another.
fn statement(purpose: &str, value: &(impl serde::Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_extend(&(purpose, value), Vec::with_capacity(1024)).expect("a Vec takes any write")
}
