//! Reads the copies of the table that servers have set aside, and saves what the table lacks of them.
//!
//! [`Publishers::plan_adoption`] says what that is. A copy counts only by the intakes' own signatures and seals, so the
//! server that shows it need not be honest.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use larkspur_history::wall_ms;
use larkspur_protocol::{CopyLabel, IntakeKeys, MAX_COPY_BYTES, open_copy};
use larkspur_publishers::{Author, Credential, Publishers};
use larkspur_service::copies::{CopyQuestion, MAX_COPIES, PART_BYTES};
use larkspur_service::{apply_entries, random_u64};
use larkspur_types::Time;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{EditError, TableEditor};
use crate::peers::OtherIntakes;

const INTERVAL: Duration = Duration::from_millis(500);
/// Servers that are in reach have joined a restored network by then, or told of their copies once they have its table.
pub const SERVERS_HEARD_WITHIN: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(3);
/// A server whose copy has not come in this time, or is false, is asked nothing for as long again.
const READ_WITHIN: Duration = Duration::from_secs(60);
const ASKED_AT_ONCE: usize = 256;
/// Those of a few copies. Forgetting one only has that copy read again.
const MAX_SEEN: usize = 1 << 18;

pub struct Adopter {
    editor: Arc<TableEditor>,
    peers: OtherIntakes,
    keys: IntakeKeys,
    city: String,
    /// The revisions of the copies that it has read, and of their ancestors.
    seen: FxHashSet<u64>,
    shunned_until: FxHashMap<SocketAddr, Time>,
}

impl Adopter {
    pub fn new(editor: Arc<TableEditor>, peers: OtherIntakes, keys: IntakeKeys, city: String) -> Self {
        Self { editor, peers, keys, city, seen: Default::default(), shunned_until: Default::default() }
    }

    pub async fn run(mut self) {
        let mut expected_since = None;
        loop {
            let began = self.editor.clock.now();
            let table = self.editor.table();
            // A server sets its copy aside only once it has fetched the new table, which takes long if that is large.
            let (version, may_adopt) = (table.resumed_at(), table.may_adopt());
            let has_spread = table.expects_copies()
                && self.peers.protocol.call(move |it, now| it.core().has_spread(now, version)).await
                    == Some(true);
            expected_since = has_spread.then(|| expected_since.unwrap_or(began));
            drop(table);
            if let Ok(holders) = self.take_copies().await {
                let has_heard_all = match expected_since {
                    Some(since) => began - since >= SERVERS_HEARD_WITHIN,
                    None => !self.editor.table().expects_copies(),
                };
                if has_heard_all {
                    *self.editor.copies_taken_for.lock() = may_adopt.then_some(version);
                    self.editor.copies_taken_as_of.send_replace(began);
                }
                self.release(holders).await;
            }
            _ = timeout(INTERVAL, self.editor.awaits_copies.notified()).await;
        }
    }

    /// Returns the copies that have nothing more to give, with the servers that hold each.
    async fn take_copies(&mut self) -> Result<BTreeMap<CopyLabel, Vec<SocketAddr>>, EditError> {
        let mut holders = self.list().await?;
        if holders.is_empty() {
            return Ok(holders);
        }
        let known = FxHashSet::from_iter(self.editor.latest().await?.ancestors());
        // The latest come first, so that no abandoned line is adopted even for a moment.
        for (&label, servers) in holders.iter().rev().filter(|(label, _)| !known.contains(&label.revision.id))
        {
            // Readers of a large copy spread over its holders.
            for &server in
                servers.iter().cycle().skip(random_u64() as usize % servers.len()).take(servers.len())
            {
                if self.seen.contains(&label.revision.id) || self.shunned_until.contains_key(&server) {
                    continue;
                }
                match self.take_copy(server, label).await {
                    Err(error @ EditError::Refused(_)) => {
                        tracing::warn!(%server, %error, "cannot take a server's copy of the publishers");
                        self.shunned_until.insert(server, self.editor.clock.now() + READ_WITHIN);
                    }
                    outcome => outcome?,
                }
            }
        }
        holders.retain(|label, _| [&known, &self.seen].iter().any(|ids| ids.contains(&label.revision.id)));
        Ok(holders)
    }

    async fn list(&mut self) -> Result<BTreeMap<CopyLabel, Vec<SocketAddr>>, EditError> {
        let now = self.editor.clock.now();
        self.shunned_until.retain(|_, until| now < *until);
        let servers = self.peers.protocol.call(|machine, now| machine.core().servers_with_copies(now)).await;
        let mut servers = servers.ok_or(EditError::Unavailable)?;
        servers.retain(|server| !self.shunned_until.contains_key(server));
        let (mut holders, this) = (BTreeMap::<_, Vec<_>>::new(), &*self);
        let ask = |server| async move { (server, this.ask(server, CopyQuestion::List).await) };
        let mut answers = stream::iter(servers).map(ask).buffer_unordered(ASKED_AT_ONCE);
        while let Some((server, answer)) = answers.next().await {
            let labels: BTreeSet<CopyLabel> =
                answer.and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default();
            labels
                .into_iter()
                .take(MAX_COPIES)
                .for_each(|label| holders.entry(label).or_default().push(server));
        }
        Ok(holders)
    }

    async fn take_copy(&mut self, server: SocketAddr, label: CopyLabel) -> Result<(), EditError> {
        let refusal = |cause| Err(EditError::Refused(Arc::new(anyhow::Error::msg(cause))));
        let bytes = match timeout(READ_WITHIN, self.download(server, label)).await.ok().flatten() {
            // Another intake has had it released meanwhile.
            Some(bytes) if bytes.is_empty() => return Ok(()),
            Some(bytes) => bytes,
            None => return refusal("it did not arrive"),
        };
        let keys = self.keys.clone();
        let open = move || apply_entries(Publishers::default(), &open_copy(bytes.into(), label, &keys)?).ok();
        let Some(copy) = spawn_blocking(open).await.ok().flatten().map(Arc::new) else {
            self.ask(server, CopyQuestion::Release { label, version: 0 }).await;
            return refusal("it is damaged, false, or under a former intake key");
        };
        let author = Author { credential: Credential::File(self.city.clone()), from: None, at_ms: wall_ms() };
        let (request, planned) = (random_u64(), Arc::clone(&copy));
        let plan = move |table: &Publishers| table.plan_adoption(request, &planned, label.network.0);
        let table = self.editor.commit(author, self.editor.clock.now(), request, plan).await?;
        if let Some(version) = table.version_made_by(request) {
            tracing::warn!(%server, version, "saved lost changes from a server's copy of the publishers");
        }
        if self.seen.len() > MAX_SEEN {
            self.seen.clear();
        }
        self.seen.extend(copy.ancestors());
        Ok(())
    }

    async fn download(&self, server: SocketAddr, label: CopyLabel) -> Option<Vec<u8>> {
        let mut copy = Vec::new();
        while copy.len() <= MAX_COPY_BYTES {
            let part = self.ask(server, CopyQuestion::Read { label, offset: copy.len() as u64 }).await?;
            copy.extend_from_slice(&part);
            if part.len() < PART_BYTES {
                break;
            }
        }
        Some(copy)
    }

    async fn release(&self, holders: BTreeMap<CopyLabel, Vec<SocketAddr>>) {
        let version = self.editor.table().version();
        let all =
            holders.into_iter().flat_map(|(label, servers)| servers.into_iter().map(move |it| (it, label)));
        let release =
            async |(server, label)| _ = self.ask(server, CopyQuestion::Release { label, version }).await;
        stream::iter(Vec::from_iter(all)).for_each_concurrent(ASKED_AT_ONCE, release).await;
    }

    async fn ask(&self, server: SocketAddr, question: CopyQuestion) -> Option<Vec<u8>> {
        // A server that sends its answer slowly must not hold up the rest.
        let patience = if matches!(question, CopyQuestion::Read { .. }) { READ_WITHIN } else { PATIENCE };
        let question = serde_json::to_vec(&question).ok()?;
        timeout(patience, self.peers.questions.ask_edge(server, &question, PATIENCE)).await.ok()?
    }
}
