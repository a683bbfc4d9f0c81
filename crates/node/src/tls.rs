//! TLS towards readers and publishers, and towards origins.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_purge::Time;
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
pub use tokio_rustls::TlsAcceptor;

use crate::boot_time;
use crate::files::{Watch, read_text};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// A listener's PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The chain, with the server's own certificate first.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    pub fn resolve(&mut self, folder: &Path) {
        self.certificate = folder.join(&self.certificate);
        self.key = folder.join(&self.key);
    }

    /// It takes up a renewed certificate without a restart, which would cost an edge its cache.
    pub fn acceptor(&self) -> Result<TlsAcceptor> {
        let watches = [&self.certificate, &self.key].map(|path| Watch::new(path));
        let state = RenewingState { watches, current: self.load()?, next_look: Time::ZERO };
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(Renewing { files: self.clone(), state: Mutex::new(state) }));
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        Ok(Arc::new(config).into())
    }

    fn load(&self) -> Result<Arc<CertifiedKey>> {
        // The parser's own message can quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(read_text(&self.key)?.as_bytes())
            .ok()
            .with_context(|| format!("{} holds no unencrypted PEM private key", self.key.display()))?;
        CertifiedKey::from_der(certificates(&self.certificate)?, key, &provider())
            .map(Arc::new)
            .with_context(|| format!("cannot use {} with {}", self.certificate.display(), self.key.display()))
    }
}

#[derive(Debug)]
struct Renewing {
    files: TlsFiles,
    state: Mutex<RenewingState>,
}

#[derive(Debug)]
struct RenewingState {
    watches: [Watch; 2],
    current: Arc<CertifiedKey>,
    next_look: Time,
}

impl ResolvesServerCert for Renewing {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (mut state, now) = (self.state.lock(), boot_time());
        if now >= state.next_look {
            state.next_look = now + RENEWAL_INTERVAL;
            if state.watches.each_mut().map(Watch::changed).contains(&true) {
                match self.files.load() {
                    Ok(renewed) => state.current = renewed,
                    Err(error) => {
                        tracing::error!(error = format!("{error:#}"), "keeping the old certificate")
                    }
                }
            }
        }
        Some(Arc::clone(&state.current))
    }
}

/// Trusts the system's authorities, and those in `extra_ca`.
pub fn client_config(extra_ca: Option<&Path>) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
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
    let chain: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(!chain.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(chain)
}
