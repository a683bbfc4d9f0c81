//! The keys that every node shares, kept apart from the config so that configs can be public.

use std::fmt;
use std::path::Path;

use anyhow::{Result, anyhow};
use aws_lc_rs::hmac;
use larkspur_publishers::TokenHash;
use larkspur_runtime::Keyring;
use serde::{Deserialize, Serialize};

use crate::files;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(#[serde(with = "hex")] pub [u8; 32]);

impl Key {
    pub fn generate() -> Self {
        Self(random_bytes())
    }
}

/// A publisher's token, and the hash that is kept of it.
pub fn new_token() -> (String, TokenHash) {
    let token = format!("lk_{}", hex::encode(random_bytes::<32>()));
    let hash = TokenHash::of(token.as_bytes());
    (token, hash)
}

pub fn random_u64() -> u64 {
    u64::from_le_bytes(random_bytes())
}

pub(crate) fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    // Straight from the kernel: AWS-LC's generator first spends tens of milliseconds gathering jitter.
    getrandom::fill(&mut bytes).expect("the kernel supplies random bytes");
    bytes
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    /// Makes fingerprints. Logs and caches depend on it, so it lasts as long as the network.
    pub fingerprint_key: Key,
    /// Seals and opens datagrams.
    pub packet_key: Key,
    /// Also opens datagrams, during a rotation.
    pub next_packet_key: Option<Key>,
    /// Also opens datagrams, during a rotation.
    pub previous_packet_key: Option<Key>,
}

impl Secrets {
    pub fn generate() -> Self {
        Self {
            fingerprint_key: Key::generate(),
            packet_key: Key::generate(),
            next_packet_key: None,
            previous_packet_key: None,
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        // The parser's own message would quote the line, and so the key.
        toml::from_str(&text).map_err(|error| {
            let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
            anyhow!(
                "in {}, near line {}: expected `fingerprint_key` and `packet_key`, perhaps `next_packet_key` \
                 or `previous_packet_key`, each once, as 64 hexadecimal digits in quotes",
                path.display(),
                before.iter().filter(|&&byte| byte == b'\n').count() + 1
            )
        })
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        files::replace(path, toml::to_string(self)?.as_bytes(), files::PRIVATE)
    }

    /// Takes one step of three: accept a new key, seal with it, forget the old one. Nodes that
    /// are one step apart understand each other.
    pub fn rotate(&mut self) {
        if let Some(next) = self.next_packet_key.take() {
            self.previous_packet_key = Some(std::mem::replace(&mut self.packet_key, next));
        } else if self.previous_packet_key.take().is_none() {
            self.next_packet_key = Some(Key::generate());
        }
    }

    /// A node with another fingerprint key would miss every purge, and one with another list of
    /// intakes would miscount majorities. Both go into the packet keys, so such a node hears nobody.
    /// Addresses stay out, since an intake can move.
    pub(crate) fn keyring(&self, intake_cities: &[String]) -> Keyring {
        let derive = |key: &Key| {
            let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &key.0));
            context.update(b"larkspur packet key 1");
            context.update(&self.fingerprint_key.0);
            for city in intake_cities {
                context.update(&[city.len() as u8]);
                context.update(city.as_bytes());
            }
            <[u8; 32]>::try_from(context.sign().as_ref()).expect("SHA-256 gives 32 bytes")
        };
        let others = self.next_packet_key.iter().chain(&self.previous_packet_key);
        Keyring::new(&derive(&self.packet_key), others.map(derive))
    }

    /// For signed requests to the admin port. The first signs. They follow a rotation of the packet key.
    pub(crate) fn admin_keys(&self) -> Vec<hmac::Key> {
        let keys =
            [&self.packet_key].into_iter().chain(&self.next_packet_key).chain(&self.previous_packet_key);
        let derive =
            |key: &Key| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key.0), b"larkspur admin key 1");
        keys.map(|key| hmac::Key::new(hmac::HMAC_SHA256, derive(key).as_ref())).collect()
    }

    /// Names the packet keys without revealing them, to show how far a rotation has come.
    pub fn packet_keys_id(&self) -> String {
        let keys = [Some(self.packet_key), self.next_packet_key, self.previous_packet_key];
        let bytes: Vec<u8> = keys.iter().flat_map(|key| key.map_or([0; 32], |key| key.0)).collect();
        hex::encode(&aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &bytes).as_ref()[..4])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hears(listener: &Keyring, speaker: &Keyring) -> bool {
        let mut datagram = Vec::new();
        speaker.seal(b"hello", &mut datagram);
        listener.open(&datagram).is_some()
    }

    #[test]
    fn nodes_one_step_of_a_rotation_apart_hear_each_other_and_the_old_key_ends_useless() {
        let mut secrets = Secrets::generate();
        let first = secrets.keyring(&[]);
        for _ in 0..3 {
            let (before, id) = (secrets.keyring(&[]), secrets.packet_keys_id());
            secrets.rotate();
            let after = secrets.keyring(&[]);
            assert!(hears(&before, &after) && hears(&after, &before));
            assert_ne!(id, secrets.packet_keys_id());
        }
        assert!(!hears(&secrets.keyring(&[]), &first));
    }

    #[test]
    fn another_fingerprint_key_or_intake_list_is_not_heard() {
        let ring = |secrets: &Secrets, cities: [&str; 2]| secrets.keyring(&cities.map(String::from));
        let secrets = Secrets::generate();
        let other = Secrets { fingerprint_key: Key::generate(), ..secrets.clone() };
        let listener = ring(&secrets, ["ab", "c"]);
        assert!(hears(&listener, &ring(&secrets, ["ab", "c"])));
        assert!(!hears(&listener, &ring(&other, ["ab", "c"])));
        assert!(!hears(&listener, &ring(&secrets, ["c", "ab"])));
        assert!(!hears(&listener, &ring(&secrets, ["a", "bc"])));
    }

    #[test]
    fn a_broken_file_is_reported_without_its_keys() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("secrets.toml");
        let secrets = Secrets::generate();
        secrets.write(&path).unwrap();
        assert_eq!(Secrets::load(&path).unwrap(), secrets);
        let key = hex::encode(secrets.packet_key.0);
        std::fs::write(&path, files::read_text(&path).unwrap().replace(&key, &key[..63])).unwrap();
        let message = format!("{:?}", Secrets::load(&path).unwrap_err());
        assert!(message.contains("line 2") && !message.contains(&key[..8]), "{message}");
    }
}
