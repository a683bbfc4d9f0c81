//! What an intake holds, and what an edge holds.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::signature::SigningKey;
use crate::{Cipher, MacKey, PublicKey, Secret, Signature, digest};

/// Stands for the name under which an edge was enrolled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EdgeId(#[serde(with = "postcard::fixint::le")] pub u64);

impl EdgeId {
    /// Case does not matter, as in a host's name.
    pub fn named(name: &str) -> Self {
        let hash = digest(&[name.to_lowercase().as_bytes()]);
        Self(u64::from_le_bytes(*hash.first_chunk().expect("an ID is shorter than a hash")))
    }
}

#[derive(Clone, Debug)]
pub enum Credentials {
    Intake(IntakeKeys),
    Edge(EdgeKeys),
}

impl Credentials {
    pub fn intake(&self) -> Option<&IntakeKeys> {
        if let Self::Intake(keys) = self { Some(keys) } else { None }
    }

    pub fn edge(&self) -> Option<&EdgeKeys> {
        if let Self::Edge(keys) = self { Some(keys) } else { None }
    }

    /// Checks what any intake has signed.
    pub fn intakes_public_key(&self) -> PublicKey {
        match self {
            Self::Intake(keys) => keys.public_key(),
            Self::Edge(keys) => keys.intakes,
        }
    }
}

#[derive(Clone, Debug)]
pub struct EdgeKeys {
    pub id: EdgeId,
    /// What the ID was made from, if anything.
    pub name: String,
    /// Known to this edge and the intakes.
    pub key: MacKey,
    pub intakes: PublicKey,
}

/// The same on every intake. A clone is cheap.
#[derive(Clone)]
pub struct IntakeKeys(Arc<Derived>);

struct Derived {
    root: MacKey,
    shared: MacKey,
    cipher: Cipher,
    signing: SigningKey,
}

impl IntakeKeys {
    pub fn new(intake_key: &Secret) -> Self {
        let root = MacKey::new(intake_key);
        let shared = MacKey::new(&root.derive("key between intakes", &()));
        let signing = SigningKey::new(&root.derive("signing key", &()));
        Self(Arc::new(Derived { cipher: Cipher::new(&shared), root, shared, signing }))
    }

    /// For what only intakes make and only intakes check.
    pub fn shared(&self) -> &MacKey {
        &self.0.shared
    }

    /// For what only intakes may write or read.
    pub fn seal(&self, purpose: &str, text: &[u8]) -> Vec<u8> {
        self.0.cipher.seal(purpose, text)
    }

    pub fn open(&self, purpose: &str, sealed: &[u8]) -> Option<Vec<u8>> {
        self.0.cipher.open(purpose, sealed)
    }

    /// For what edges pass to each other.
    pub fn sign(&self, purpose: &str, value: &(impl Serialize + ?Sized)) -> Signature {
        self.0.signing.sign(purpose, value)
    }

    pub fn public_key(&self) -> PublicKey {
        self.0.signing.public_key()
    }

    /// What goes into the edge's file.
    pub fn edge_secret(&self, id: EdgeId) -> Secret {
        self.0.root.derive("edge key", &id)
    }

    /// The keys that the edge holds, whether or not it has been revoked.
    pub fn enrol(&self, id: EdgeId) -> EdgeKeys {
        EdgeKeys {
            id,
            name: String::new(),
            key: MacKey::new(&self.edge_secret(id)),
            intakes: self.public_key(),
        }
    }

    /// The key of every node's datagrams while just these edges are revoked.
    pub fn packet_key(&self, revoked: &std::collections::BTreeSet<EdgeId>) -> Secret {
        self.0.root.derive("packet key", revoked)
    }
}

impl fmt::Debug for IntakeKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}
