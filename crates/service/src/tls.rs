//! TLS towards readers and publishers, and towards origins.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_runtime::boot_time;
use larkspur_types::Time;
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
pub use tokio_rustls::TlsAcceptor;
use tokio_rustls::TlsConnector;

use crate::files::{FileWatch, read_text};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How often the certificates of hosts that nobody asks for are read.
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);

/// A listener's PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The chain, with the server's own certificate first.
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// A folder of further certificates, chosen by the name that the client asks for. `www.a.example.pem`,
    /// or else `_.a.example.pem`, holds both a chain and its key.
    pub hosts: Option<PathBuf>,
}

impl TlsFiles {
    pub fn resolve(&mut self, folder: &Path) {
        for path in [&mut self.certificate, &mut self.key].into_iter().chain(&mut self.hosts) {
            *path = folder.join(&path);
        }
    }

    /// It takes up new and renewed certificates without a restart, which would cost an edge its cache.
    pub fn acceptor(&self) -> Result<TlsAcceptor> {
        let mut default = TlsIdentity::new([&*self.certificate, &self.key]);
        default.load(read_identity)?;
        let identities = Arc::new(Identities {
            default: default.into(),
            folder: self.hosts.clone(),
            hosts: Mutex::default(),
        });
        if self.hosts.is_some() {
            identities.survey()?;
            let followed = Arc::downgrade(&identities);
            thread::Builder::new().name("certificates".into()).spawn(move || keep_surveying(&followed))?;
        }
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(identities);
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Arc::new(config).into())
    }
}

/// What was last loaded from some files, which it follows.
#[derive(Debug)]
struct Followed<T> {
    files: Vec<FileWatch>,
    loaded: Option<T>,
    /// Until a load succeeds, since a failure may be passing.
    behind: bool,
    next_look: Time,
}

impl<T: Clone> Followed<T> {
    fn new<'a>(paths: impl IntoIterator<Item = &'a Path>) -> Self {
        let files = paths.into_iter().map(FileWatch::new).collect();
        Self { files, loaded: None, behind: true, next_look: Time::ZERO }
    }

    fn load(&mut self, read: impl FnOnce(&[FileWatch]) -> Result<T>) -> Result<()> {
        (self.loaded, self.behind) = (Some(read(&self.files)?), false);
        Ok(())
    }

    /// The last good one.
    fn current(&mut self, read: impl FnOnce(&[FileWatch]) -> Result<T>) -> Option<T> {
        let now = boot_time();
        if now >= self.next_look {
            self.next_look = now + RENEWAL_INTERVAL;
            for file in &mut self.files {
                self.behind |= file.changed();
            }
            if self.behind
                && let Err(error) = self.load(read)
            {
                tracing::error!(error = format!("{error:#}"), "cannot load a certificate");
            }
        }
        self.loaded.clone()
    }
}

/// Follows a certificate's file and its key's, in that order.
type TlsIdentity = Followed<Arc<CertifiedKey>>;

fn read_identity(files: &[FileWatch]) -> Result<Arc<CertifiedKey>> {
    let (certificate, key) = (&files[0].path, &files[1].path);
    // The parser's own message can quote a line of the key.
    let secret = PrivateKeyDer::from_pem_slice(read_text(key)?.as_bytes())
        .ok()
        .with_context(|| format!("{} holds no unencrypted PEM private key", key.display()))?;
    let identity = CertifiedKey::from_der(certificates(certificate)?, secret, &provider())
        .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    Ok(Arc::new(identity))
}

#[derive(Debug)]
struct Identities {
    default: Mutex<TlsIdentity>,
    folder: Option<PathBuf>,
    /// Only files have entries, so clients cannot grow it by making up names.
    hosts: Mutex<HashMap<PathBuf, TlsIdentity>>,
}

impl Identities {
    /// rustls has checked that `name` is a DNS name, so it has no slash, and put it in lower case.
    fn for_host(&self, name: &str) -> Option<Arc<CertifiedKey>> {
        let (folder, name) = (self.folder.as_ref()?, name.trim_end_matches('.'));
        let wildcard = name.split_once('.').map(|(_, parent)| format!("_.{parent}.pem"));
        let files = [format!("{name}.pem")].into_iter().chain(wildcard);
        files.map(|file| folder.join(file)).filter(|path| path.is_file()).find_map(|path| self.in_file(path))
    }

    /// Loads every host's file, so that a broken renewal finds a good certificate in use even if nobody has asked for it.
    fn survey(&self) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let listed = folder.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
        let paths: HashSet<_> = listed.with_context(|| format!("cannot read {}", folder.display()))?;
        for path in paths.iter().filter(|path| path.extension() == Some("pem".as_ref()) && path.is_file()) {
            self.in_file(path.clone());
        }
        self.hosts.lock().retain(|path, _| paths.contains(path) || path.is_file());
        Ok(())
    }

    fn in_file(&self, path: PathBuf) -> Option<Arc<CertifiedKey>> {
        self.hosts
            .lock()
            .entry(path)
            .or_insert_with_key(|path| TlsIdentity::new([&**path; 2]))
            .current(read_identity)
    }
}

fn keep_surveying(identities: &Weak<Identities>) {
    loop {
        thread::sleep(SURVEY_INTERVAL);
        let Some(identities) = identities.upgrade() else { return };
        if let Err(error) = identities.survey() {
            tracing::error!(error = format!("{error:#}"), "cannot look for renewed certificates");
        }
    }
}

impl ResolvesServerCert for Identities {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        hello
            .server_name()
            .and_then(|name| self.for_host(name))
            .or_else(|| self.default.lock().current(read_identity))
    }
}

/// Whom a daemon trusts as a client: the system's authorities, and those in a file that it follows.
pub struct Authorities {
    /// Read at the start, since later there may be no descriptor for it.
    system: RootCertStore,
    config: Mutex<Followed<Arc<ClientConfig>>>,
}

impl Authorities {
    pub fn load(extra_ca: Option<&Path>) -> Result<Self> {
        let authorities = Self { system: system_roots(), config: Followed::new(extra_ca).into() };
        authorities.config.lock().load(|files| authorities.read(files))?;
        Ok(authorities)
    }

    pub fn connector(&self) -> TlsConnector {
        self.config.lock().current(|files| self.read(files)).expect("it was loaded at the start").into()
    }

    fn read(&self, files: &[FileWatch]) -> Result<Arc<ClientConfig>> {
        trusting(self.system.clone(), files.first().map(|file| &*file.path)).map(Arc::new)
    }
}

/// Trusts the system's authorities, and those in `extra_ca`.
pub fn client_config(extra_ca: Option<&Path>) -> Result<ClientConfig> {
    trusting(system_roots(), extra_ca)
}

fn system_roots() -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
}

fn trusting(mut roots: RootCertStore, extra_ca: Option<&Path>) -> Result<ClientConfig> {
    if let Some(path) = extra_ca {
        for certificate in certificates(path)? {
            roots.add(certificate).with_context(|| format!("cannot trust {}", path.display()))?;
        }
    }
    Ok(ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth())
}

fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let chain: Vec<_> = CertificateDer::pem_slice_iter(read_text(path)?.as_bytes())
        .collect::<Result<_, _>>()
        .ok()
        .with_context(|| format!("{} is not valid PEM", path.display()))?;
    ensure!(!chain.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(chain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wildcard_serves_a_host_whose_own_certificate_has_never_loaded() {
        let folder = tempfile::tempdir().unwrap();
        let made = rcgen::generate_simple_self_signed(["*.a.example".into()]).unwrap();
        let text = made.cert.pem() + &made.signing_key.serialize_pem();
        std::fs::write(folder.path().join("_.a.example.pem"), &text).unwrap();
        std::fs::write(folder.path().join("www.a.example.pem"), &text[..100]).unwrap();
        let identities = Identities {
            default: TlsIdentity::new([]).into(),
            folder: Some(folder.path().into()),
            hosts: Mutex::default(),
        };
        assert_eq!(identities.for_host("www.a.example").unwrap().cert, [made.cert.der().clone()]);
    }
}
