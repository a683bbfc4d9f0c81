//! The files of keys, kept apart from the configs so that those can be public.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use larkspur_credentials::{EdgeKeys, IntakeKeys, KeyGeneration, MacKey, PublicKey, ServerId};
use larkspur_publishers::{TokenHash, check_edge_name};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretKey(#[serde(with = "hex")] pub [u8; 32]);

impl SecretKey {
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

/// Whether [`new_token`] could have made it.
pub fn has_token_form(text: &[u8]) -> bool {
    text.strip_prefix(b"lk_").is_some_and(|rest| rest.len() == 64 && rest.iter().all(u8::is_ascii_hexdigit))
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

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

/// The file that intakes and operators hold, and no edge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    /// Makes fingerprints. Logs and caches depend on it, so it lasts as long as the network.
    pub fingerprint_key: SecretKey,
    /// Every other key follows from it.
    pub intake_key: SecretKey,
    /// While the key is being replaced, one of these is accepted too.
    pub next_intake_key: Option<SecretKey>,
    pub former_intake_key: Option<SecretKey>,
    /// Release 0.5.1 wrote it, and nothing reads it.
    #[serde(skip_serializing)]
    pub created: Option<u64>,
}

/// The file that one edge holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EdgeSecrets {
    /// What it is revoked by.
    pub name: String,
    pub edge_key: SecretKey,
    pub intakes_public_key: SecretKey,
    pub fingerprint_key: SecretKey,
    /// The network's when it was enrolled. Once another edge is revoked, this one asks the intakes for the next.
    pub packet_key: SecretKey,
    /// While the intake key is being replaced, one of these is accepted too.
    pub former: Option<EdgeShare>,
    pub next: Option<EdgeShare>,
}

/// What an edge has of one intake key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EdgeShare {
    pub(crate) edge_key: SecretKey,
    pub(crate) intakes_public_key: SecretKey,
}

/// An edge's share of each key that an intake has.
#[derive(Serialize, Deserialize)]
pub(crate) struct EdgeRing {
    former: Option<EdgeShare>,
    present: EdgeShare,
    next: Option<EdgeShare>,
}

impl EdgeRing {
    pub fn new(keys: &IntakeKeys, edge: ServerId, is_revoked: impl Fn(ServerId) -> bool) -> Self {
        let share = |key: &KeyGeneration| EdgeShare {
            edge_key: SecretKey(key.server_secret(edge)),
            intakes_public_key: SecretKey(key.public_key),
        };
        let [former, present, next] = keys.generations();
        let [former, next] = [former, next].map(|key| key.filter(|key| !is_revoked(key.id)).map(share));
        Self { former, present: share(present.expect("one is in use")), next }
    }
}

impl Secrets {
    pub fn generate() -> Self {
        Self::new(SecretKey::generate(), SecretKey::generate())
    }

    pub fn new(fingerprint_key: SecretKey, intake_key: SecretKey) -> Self {
        Self { fingerprint_key, intake_key, next_intake_key: None, former_intake_key: None, created: None }
    }

    /// The next of three steps: a new intake key is accepted, then used, and then alone. Nodes that are one step apart
    /// hear each other.
    pub fn next_step(&self) -> Self {
        let with = |key| Self::new(self.fingerprint_key, key);
        match (self.former_intake_key, self.next_intake_key) {
            (None, None) => Self { next_intake_key: Some(SecretKey::generate()), ..with(self.intake_key) },
            (_, Some(next)) => Self { former_intake_key: Some(self.intake_key), ..with(next) },
            (Some(_), None) => with(self.intake_key),
        }
    }

    /// A new intake key, with the fingerprint key of a file from any release.
    pub fn replacing(old: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Lasting {
            fingerprint_key: SecretKey,
        }
        let Lasting { fingerprint_key } = SecretsFile::read(old)?.parse("`fingerprint_key`")?;
        Ok(Self::new(fingerprint_key, SecretKey::generate()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let file = SecretsFile::read(path)?;
        ensure!(
            !file.has("edge_key"),
            "{} holds an edge's keys, and this takes the intakes' secrets.toml",
            path.display()
        );
        file.refuse_shared_keys()?;
        let secrets: Self = file.parse("`fingerprint_key` and `intake_key`")?;
        ensure!(
            secrets.next_intake_key.is_none() || secrets.former_intake_key.is_none(),
            "{} has both `next_intake_key` and `former_intake_key`: finish one change of key before the next",
            path.display()
        );
        Ok(secrets)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        write(self, path)
    }

    pub fn keys(&self) -> IntakeKeys {
        let [former, next] =
            [&self.former_intake_key, &self.next_intake_key].map(|key| key.as_ref().map(|it| &it.0));
        IntakeKeys::between(former, &self.intake_key.0, next)
    }

    /// For a network that has revoked no edge.
    pub fn enrol(&self, name: &str) -> Result<EdgeSecrets> {
        self.enrol_after(name, &BTreeSet::new())
    }

    /// The file uses the newest key at once, so it lasts through a change even where the edge can keep no other.
    pub fn enrol_after(&self, name: &str, revoked: &BTreeSet<ServerId>) -> Result<EdgeSecrets> {
        let ahead = if self.next_intake_key.is_some() { self.next_step() } else { self.clone() };
        EdgeSecrets::new(name, &ahead.keys(), self.fingerprint_key, revoked)
    }
}

impl EdgeSecrets {
    /// At the same step as `keys`, and with a packet key that none of the `revoked` has.
    pub fn new(
        name: &str,
        keys: &IntakeKeys,
        fingerprint_key: SecretKey,
        revoked: &BTreeSet<ServerId>,
    ) -> Result<Self> {
        check_edge_name(name)?;
        let EdgeRing { former, present: EdgeShare { edge_key, intakes_public_key }, next } =
            EdgeRing::new(keys, ServerId::named(name), |id| revoked.contains(&id));
        let packet_key = SecretKey(keys.packet_key(revoked));
        Ok(Self {
            name: name.into(),
            edge_key,
            intakes_public_key,
            fingerprint_key,
            packet_key,
            former,
            next,
        })
    }

    pub(crate) fn with(self, EdgeRing { former, present, next }: EdgeRing) -> Self {
        Self {
            edge_key: present.edge_key,
            intakes_public_key: present.intakes_public_key,
            former,
            next,
            ..self
        }
    }

    /// The key in use, and any next one. A former key may have leaked since, so nothing is traded under it.
    pub(crate) fn trading_keys(&self) -> Vec<MacKey> {
        let keys = [self.edge_key].into_iter().chain(self.next.map(|next| next.edge_key));
        keys.map(|key| MacKey::new(&key.0)).collect()
    }

    pub fn load(path: &Path) -> Result<Self> {
        let file = SecretsFile::read(path)?;
        ensure!(
            !file.has("intake_key"),
            "{} holds the intake key, which no edge may have: give this edge a file from `larkspur node enrol`",
            path.display()
        );
        file.refuse_shared_keys()?;
        let secrets: Self =
            file.parse("`name`, then `edge_key`, `intakes_public_key`, `fingerprint_key` and `packet_key`")?;
        check_edge_name(&secrets.name).with_context(|| format!("in {}", path.display()))?;
        Ok(secrets)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        write(self, path)
    }

    pub fn keys(&self) -> EdgeKeys {
        let other = self.former.as_ref().or(self.next.as_ref());
        EdgeKeys {
            id: ServerId::named(&self.name),
            name: self.name.clone(),
            former_name: None,
            key: MacKey::new(&self.edge_key.0).also_accepting(other.map(|it| &it.edge_key.0)),
            intakes: PublicKey(self.intakes_public_key.0, other.map(|it| it.intakes_public_key.0)),
        }
    }
}

fn write(secrets: &impl Serialize, path: &Path) -> Result<()> {
    files::replace(path, toml::to_string(secrets)?.as_bytes(), files::PRIVATE)
}

pub(crate) struct SecretsFile<'a> {
    path: &'a Path,
    text: String,
}

impl<'a> SecretsFile<'a> {
    pub fn read(path: &'a Path) -> Result<Self> {
        Ok(Self { path, text: files::read_text(path)? })
    }

    fn has(&self, field: &str) -> bool {
        self.text.parse::<toml::Table>().is_ok_and(|table| table.contains_key(field))
    }

    fn refuse_shared_keys(&self) -> Result<()> {
        if self.has("packet_key") && !["name", "edge_key", "intake_key"].iter().any(|field| self.has(field)) {
            bail!(
                "{} is from a release in which all nodes shared their keys: `larkspur rekey` makes the intakes' \
                 new file from it, and `larkspur node enrol` then makes each edge's",
                self.path.display()
            );
        }
        Ok(())
    }

    pub fn parse<T: DeserializeOwned>(&self, fields: &str) -> Result<T> {
        // The parser's own message would quote the line, and so the key.
        toml::from_str(&self.text).map_err(|error| {
            let before = &self.text.as_bytes()[..error.span().map_or(0, |span| span.start)];
            anyhow!(
                "in {}, near line {}: expected {fields}, each once, as 64 hexadecimal digits in quotes",
                self.path.display(),
                before.iter().filter(|&&byte| byte == b'\n').count() + 1
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broken_file_is_reported_without_its_keys() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("secrets.toml");
        let secrets = Secrets::generate();
        secrets.write(&path).unwrap();
        assert_eq!(Secrets::load(&path).unwrap(), secrets);
        let key = hex::encode(secrets.intake_key.0);
        std::fs::write(&path, files::read_text(&path).unwrap().replace(&key, &key[..63])).unwrap();
        let message = format!("{:?}", Secrets::load(&path).unwrap_err());
        assert!(message.contains("line 2") && !message.contains(&key[..8]), "{message}");
    }
}
