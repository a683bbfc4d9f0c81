use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use larkspur_types::work::Work;
use serde::{Deserialize, Serialize};

use crate::{Secret, statement, verifier};

/// Ed25519. It is deterministic, so all intakes sign one statement alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_bytes")] pub [u8; 64]);

/// A key, and while the intake key is being replaced another that is accepted too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey(pub [u8; 32], pub Option<[u8; 32]>);

impl PublicKey {
    pub fn accepted(self) -> impl Iterator<Item = [u8; 32]> {
        [self.0].into_iter().chain(self.1)
    }

    /// Costs as much as dozens of MACs, and the first use of a key a hundred times more.
    pub fn verify(&self, purpose: &str, value: &(impl Serialize + ?Sized), signature: &Signature) -> bool {
        let (_timer, statement) = (Work::SignatureCheck.time(), statement(purpose, value));
        self.accepted().any(|key| verifier::verify(key, &statement, &signature.0))
    }
}

pub(crate) struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    pub fn new(seed: &Secret) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes"), None)
    }

    pub fn sign(&self, purpose: &str, value: &(impl Serialize + ?Sized)) -> Signature {
        let _timer = Work::Signing.time();
        Signature(self.0.sign(&statement(purpose, value)).as_ref().try_into().expect("it has 64 bytes"))
    }
}
