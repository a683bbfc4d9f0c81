use std::fmt;

use aws_lc_rs::{constant_time, hmac};
use larkspur_types::work::Work;
use serde::{Deserialize, Serialize};

use crate::{Secret, statement};

/// HMAC-SHA256, cut to 128 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mac(pub [u8; 16]);

/// Makes and checks MACs, and is the parent of further keys.
#[derive(Clone)]
pub struct MacKey {
    key: Box<hmac::Key>,
    /// While the intake key is being replaced: a key that is accepted too, and proves nothing here.
    other: Option<Box<Self>>,
}

impl MacKey {
    pub fn new(secret: &Secret) -> Self {
        Self { key: Box::new(hmac::Key::new(hmac::HMAC_SHA256, secret)), other: None }
    }

    pub fn also_accepting(self, other: Option<&Secret>) -> Self {
        Self { other: other.map(|other| Box::new(Self::new(other))), ..self }
    }

    /// Each key whose MACs count, beginning with this one.
    pub fn accepted(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.other.as_deref())
    }

    /// A key that is [derived](Self::derive) from each accepted one.
    pub fn child(&self, purpose: &str, value: &(impl Serialize + ?Sized)) -> Self {
        let other = self.other.as_ref().map(|other| other.derive(purpose, value));
        Self::new(&self.derive(purpose, value)).also_accepting(other.as_ref())
    }

    pub fn mac(&self, purpose: &str, value: &(impl Serialize + ?Sized)) -> Mac {
        Mac(*self.derive(purpose, value).first_chunk().expect("a MAC is shorter than a key"))
    }

    pub fn verify(&self, purpose: &str, value: &(impl Serialize + ?Sized), mac: &Mac) -> bool {
        self.accepted()
            .any(|key| constant_time::verify_slices_are_equal(&key.mac(purpose, value).0, &mac.0).is_ok())
    }

    /// As [`Self::mac`], and quicker for long runs of bytes.
    pub fn mac_bytes(&self, purpose: &str, bytes: &[u8]) -> Mac {
        self.mac(purpose, serde_bytes::Bytes::new(bytes))
    }

    pub fn verify_bytes(&self, purpose: &str, bytes: &[u8], mac: &Mac) -> bool {
        self.verify(purpose, serde_bytes::Bytes::new(bytes), mac)
    }

    /// A secret that reveals neither this key nor its other children. No MAC may have the same purpose.
    pub fn derive(&self, purpose: &str, value: &(impl Serialize + ?Sized)) -> Secret {
        let (_timer, statement) = (Work::Hash.time(), statement(purpose, value));
        Work::HashedByte.count(statement.len());
        hmac::sign(&self.key, &statement).as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }
}

impl fmt::Debug for MacKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}
