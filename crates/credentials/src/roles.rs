//! What an intake holds, and what a server holds.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::signature::SigningKey;
use crate::{Cipher, HeldKeys, KeyTag, MacKey, PublicKey, Secret, Signature, digest};

/// Stands for the name under which a server was enrolled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(#[serde(with = "postcard::fixint::le")] pub u64);

impl ServerId {
    /// Case does not matter, as in a host's name.
    pub fn named(name: &str) -> Self {
        let hash = digest(&[name.to_lowercase().as_bytes()]);
        Self(u64::from_le_bytes(*hash.first_chunk().expect("an ID is shorter than a hash")))
    }
}

#[derive(Clone, Debug)]
pub enum Credentials {
    Intake(IntakeKeys),
    Server(EdgeKeys),
}

impl Credentials {
    pub fn intake(&self) -> Option<&IntakeKeys> {
        if let Self::Intake(keys) = self { Some(keys) } else { None }
    }

    pub fn server(&self) -> Option<&EdgeKeys> {
        if let Self::Server(keys) = self { Some(keys) } else { None }
    }

    /// Checks what any intake has signed.
    pub fn intakes_public_key(&self) -> PublicKey {
        match self {
            Self::Intake(keys) => keys.public_key(),
            Self::Server(keys) => keys.intakes,
        }
    }
}

#[derive(Clone, Debug)]
pub struct EdgeKeys {
    pub id: ServerId,
    /// What the ID was made from, if anything.
    pub name: String,
    /// The name that it had before, until it has seen that this is not drained. New keys must not end a drain.
    pub former_name: Option<String>,
    /// Known to this server and the intakes.
    pub key: MacKey,
    pub intakes: PublicKey,
}

impl EdgeKeys {
    /// Its name, and any former one.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        [self.name.as_str()].into_iter().chain(self.former_name.as_deref())
    }

    /// The name by which to revoke the former intake key, while this server accepts one.
    pub fn former_key_name(&self) -> Option<String> {
        self.intakes.1.map(key_name)
    }
}

/// An intake key is retired by revoking this name, as if it were a server's. That also replaces the packet key.
fn key_name(public_key: [u8; 32]) -> String {
    format!("intake-key-{:016x}", u64::from_be_bytes(*public_key.first_chunk().expect("a key is longer")))
}

/// One intake key. An intake has two while one replaces the other.
pub struct KeyGeneration {
    /// By which it is revoked.
    pub id: ServerId,
    pub public_key: [u8; 32],
    root: MacKey,
}

impl KeyGeneration {
    fn new(key: &Secret) -> Self {
        let public_key = signing_key(key).public_key().0;
        Self { id: ServerId::named(&key_name(public_key)), public_key, root: MacKey::new(key) }
    }

    /// What goes into the server's file.
    pub fn server_secret(&self, id: ServerId) -> Secret {
        self.root.derive("edge key", &id)
    }

    fn tag(&self) -> KeyTag {
        KeyTag::of(self.public_key)
    }
}

fn signing_key(intake_key: &Secret) -> SigningKey {
    SigningKey::new(&MacKey::new(intake_key).derive("signing key", &()))
}

/// The same on every intake. A clone is cheap.
#[derive(Clone)]
pub struct IntakeKeys(Arc<Derived>);

struct Derived {
    root: MacKey,
    shared: MacKey,
    cipher: Cipher,
    signing: SigningKey,
    public_key: PublicKey,
    former: Option<KeyGeneration>,
    present: KeyGeneration,
    next: Option<KeyGeneration>,
}

impl IntakeKeys {
    pub fn new(intake_key: &Secret) -> Self {
        Self::between(None, intake_key, None)
    }

    /// They prove with `intake_key`, and accept the `former` one or the `next` too.
    pub fn between(former: Option<&Secret>, intake_key: &Secret, next: Option<&Secret>) -> Self {
        let root = MacKey::new(intake_key).also_accepting(former.or(next));
        let shared = root.child("key between intakes", &());
        let (former, present, next) =
            (former.map(KeyGeneration::new), KeyGeneration::new(intake_key), next.map(KeyGeneration::new));
        Self(Arc::new(Derived {
            cipher: Cipher::new(&shared),
            root,
            shared,
            signing: signing_key(intake_key),
            public_key: PublicKey(
                present.public_key,
                former.as_ref().or(next.as_ref()).map(|it| it.public_key),
            ),
            former,
            present,
            next,
        }))
    }

    /// The former key, the one in use, and the next.
    pub fn generations(&self) -> [Option<&KeyGeneration>; 3] {
        [self.0.former.as_ref(), Some(&self.0.present), self.0.next.as_ref()]
    }

    pub fn newest(&self) -> KeyTag {
        self.0.next.as_ref().unwrap_or(&self.0.present).tag()
    }

    /// Whether a server with those keys has come as far as these.
    pub fn is_abreast(&self, held: HeldKeys) -> bool {
        held.has(self.newest()) && (held.uses(self.0.present.tag()) || held.uses(self.newest()))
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

    /// For what servers pass to each other.
    pub fn sign(&self, purpose: &str, value: &(impl Serialize + ?Sized)) -> Signature {
        self.0.signing.sign(purpose, value)
    }

    pub fn public_key(&self) -> PublicKey {
        self.0.public_key
    }

    /// The keys that the server holds, whether or not it has been revoked.
    pub fn enrol(&self, id: ServerId) -> EdgeKeys {
        EdgeKeys {
            id,
            name: String::new(),
            former_name: None,
            key: self.0.root.child("edge key", &id),
            intakes: self.public_key(),
        }
    }

    /// The key of every node's datagrams while just these servers are revoked. It follows from the oldest key that is not.
    pub fn packet_key(&self, revoked: &std::collections::BTreeSet<ServerId>) -> Secret {
        let all = || self.generations().into_iter().flatten();
        let key = all().find(|key| !revoked.contains(&key.id)).or(all().last()).expect("one is in use");
        key.root.derive("packet key", revoked)
    }
}

impl fmt::Debug for IntakeKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}
