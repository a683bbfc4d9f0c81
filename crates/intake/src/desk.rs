//! What the operators' API needs beside the purge service. All HTTP threads share it.

use std::fs::File;
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use http::StatusCode;
use larkspur_publishers::TokenHash;
use larkspur_service::{NodeConfig, files, new_token};
use larkspur_types::Time;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::IntakeSettings;
use crate::failure::ApiError;
use crate::head::RequestHead;
use crate::publishers::messages::LOCAL_TOKEN_FILE;
use crate::publishers::{TableEditor, Watcher};
use crate::roster::RosterRules;

/// The operations that may wait to be saved: all operators' together, and each publisher's.
const MAX_WAITING: usize = 20_000;
pub const MAX_OWN_WAITING: usize = 100;
/// Each revoked token stays in the table for good, so a publisher must not make them without bound.
const OWN_TOKENS_AN_HOUR: usize = 300;
const HOUR: Duration = Duration::from_secs(3600);

pub struct OperatorDesk {
    pub editor: Arc<TableEditor>,
    pub watcher: Arc<Watcher>,
    pub roster: RosterRules,
    pub city: String,
    /// For servers that join.
    pub fingerprint_key: larkspur_service::SecretKey,
    /// Lists read the whole table, and so take one core at most.
    pub listing: tokio::sync::Mutex<()>,
    /// A version of the table, and a time by which every confirmed server had installed it.
    pub installed_by: Mutex<(u64, Time)>,
    local_token: TokenHash,
    own_address: IpAddr,
    plain_operators: bool,
    waiting: Arc<Semaphore>,
    /// When the current hour began, and what each publisher has used in it.
    own: Mutex<(Time, FxHashMap<String, OwnUse>)>,
}

/// A publisher's room in the queue, and the tokens that it has asked for in this hour.
type OwnUse = (Arc<Semaphore>, usize);

impl OperatorDesk {
    /// The watcher keeps its note of the publishers file in `folder`.
    pub fn open(
        config: &NodeConfig<IntakeSettings>,
        index: u8,
        fingerprint_key: [u8; 32],
        editor: Arc<TableEditor>,
        folder: PathBuf,
    ) -> Arc<Self> {
        let (token, local_token) = new_token();
        let path = config.role.data.join(LOCAL_TOKEN_FILE);
        // A token file from an earlier run may have looser permissions. A failure is not fatal, as the disk may be
        // full.
        _ = std::fs::remove_file(&path);
        let file = File::options().write(true).create_new(true).mode(files::PRIVATE).open(path);
        if let Err(error) = file.and_then(|mut file| file.write_all(token.as_bytes())) {
            tracing::warn!(%error, "commands on this machine will need an operator's token");
        }
        Arc::new(Self {
            watcher: Arc::new(Watcher::new(Arc::clone(&editor), index, config, folder)),
            editor,
            roster: RosterRules::of(config),
            city: config.city.clone(),
            fingerprint_key: larkspur_service::SecretKey(fingerprint_key),
            listing: ().into(),
            installed_by: Mutex::default(),
            local_token,
            own_address: config.role.listen.ip(),
            plain_operators: config.role.plain_operators,
            waiting: Semaphore::new(MAX_WAITING).into(),
            own: Mutex::default(),
        })
    }

    pub fn is_local(&self, token: &TokenHash, peer: IpAddr) -> bool {
        *token == self.local_token && self.is_own_machine(peer)
    }

    fn is_own_machine(&self, peer: IpAddr) -> bool {
        peer.to_canonical().is_loopback() || peer == self.own_address
    }

    /// Only TLS keeps those who see an operator's request from sending it again, or others with its token.
    pub fn takes_operators_from(&self, head: &RequestHead) -> bool {
        head.is_tls || self.plain_operators || self.is_own_machine(head.peer)
    }

    /// Reserves room in the queue for `operations`, of which `tokens` make tokens. `publisher` is the account to
    /// charge, or `None` for an operator.
    pub fn admit(
        &self,
        publisher: Option<&str>,
        operations: usize,
        tokens: usize,
    ) -> Result<OwnedSemaphorePermit, ApiError> {
        let refusal = |text| ApiError::Other(StatusCode::TOO_MANY_REQUESTS, "rate_limited", text);
        let enter = |room: &Arc<Semaphore>, limit| {
            let text =
                |_| refusal(format!("this intake lets up to {limit} of your operations wait to be saved"));
            Arc::clone(room).try_acquire_many_owned(operations.max(1) as u32).map_err(text)
        };
        let Some(publisher) = publisher else { return enter(&self.waiting, MAX_WAITING) };
        let (now, (began, uses)) = (self.editor.clock.now(), &mut *self.own.lock());
        if uses.is_empty() || now - *began > HOUR {
            (*began, *uses) = (now, FxHashMap::default());
        }
        let (room, made) =
            uses.entry(publisher.into()).or_insert_with(|| (Semaphore::new(MAX_OWN_WAITING).into(), 0));
        if *made + tokens > OWN_TOKENS_AN_HOUR {
            let minutes = (*began + HOUR - now).as_secs().div_ceil(60);
            return Err(refusal(format!(
                "a publisher can ask for {OWN_TOKENS_AN_HOUR} tokens an hour, and a join token for as many servers: \
                 try again in {minutes} minutes"
            )));
        }
        enter(room, MAX_OWN_WAITING).inspect(|_| *made += tokens)
    }
}
