//! Revokes again the tokens whose revocations were lost with the intakes' disks, as far as edges or this
//! intake remember them.
//!
//! An edge is never sent the hash of a token that works, so one that names a hash has seen it revoked.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_publishers::{Operation, TokenHash};
use larkspur_service::{Questions, RevokedTokens, random_u64};
use larkspur_types::VERSIONS_IN_AN_ERA;
use tokio::time::{Instant, sleep};

use super::Editor;

const INTERVAL: Duration = Duration::from_millis(100);
/// Once every edge has answered.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);
/// The edges in reach of a restored network have joined it after this.
const JOINED_AFTER: Duration = Duration::from_secs(2);
/// Neither a large fleet nor an edge that answers slowly keeps tokens out for longer.
const LONGEST_QUARANTINE: Duration = Duration::from_secs(5);
const EDGES_AT_ONCE: usize = 16;
const LISTS_REMEMBERED: usize = 16;
/// No edge can keep an intake asking for ever.
const MAX_PAGES: usize = 2048;
/// Nor fill its memory.
const TOKENS_REMEMBERED: usize = 200_000;

pub async fn salvage_revocations(editor: Arc<Editor>, questions: Questions) {
    while editor.confirmation.as_of().is_none() || editor.table().version() == 0 {
        sleep(INTERVAL).await;
    }
    let end_quarantine = async {
        sleep(LONGEST_QUARANTINE).await;
        editor.confirmation.quarantine.lift();
    };
    tokio::join!(ask_edges(&editor, &questions), end_quarantine);
}

/// Every edge is asked once, since a loss need not show in the versions. Nearly all have a list that is known
/// already, and say so in one datagram.
async fn ask_edges(editor: &Editor, questions: &Questions) {
    let (began, quarantine) = (Instant::now(), &editor.confirmation.quarantine);
    let (mut asked, mut known, mut found, mut lineage) = (HashSet::new(), Vec::new(), Vec::new(), None);
    let (mut named, mut checked) = (HashSet::<TokenHash>::new(), None);
    loop {
        let table = editor.table();
        let works = |token: &TokenHash| table.by_token_hash(token).is_some();
        // A revocation can have been lost only if one of these has changed.
        let latest = (table.id(), table.is_empty(), table.version() / VERSIONS_IN_AN_ERA, table.lost_after());
        if lineage.replace(latest) != Some(latest) {
            asked.clear();
            known.clear();
            named.extend(editor.publishers.all_revoked_tokens());
        }
        // Its token can come back in any later version, as with a backup that is put in place late.
        if checked.replace((latest, table.version())) != Some((latest, table.version())) {
            found.extend(named.iter().copied().filter(works));
        }
        let live = live_edges(editor).await;
        let have_joined = live.is_some() && began.elapsed() >= JOINED_AFTER;
        let mut edges = live.unwrap_or_default();
        edges.retain(|edge| !asked.contains(edge) && !table.is_empty());
        // Silent ones must keep no others from being asked.
        edges.sort_by_cached_key(|_| random_u64());
        if !edges.is_empty() {
            let own = RevokedTokens::digest(&editor.publishers.all_revoked_tokens());
            let unless = Vec::from_iter(known.iter().copied().rev().take(LISTS_REMEMBERED).chain([own]));
            let ask = async |&edge| Some((edge, revoked_tokens_at(edge, &unless, questions).await?));
            for (edge, tokens) in
                join_all(edges.iter().take(EDGES_AT_ONCE).map(ask)).await.into_iter().flatten()
            {
                asked.insert(edge);
                known.extend(Some(RevokedTokens::digest(&tokens)).filter(|digest| !known.contains(digest)));
                named.extend(tokens.iter().take(TOKENS_REMEMBERED.saturating_sub(named.len())));
                found.extend(tokens.into_iter().filter(works));
            }
        }
        if !found.is_empty() && revoke(editor, found.clone()).await {
            found.clear();
        }
        if have_joined && edges.is_empty() && found.is_empty() {
            quarantine.lift();
        }
        let is_idle = edges.is_empty() && table.lost_after().is_none() && !quarantine.holds(&table);
        sleep(if is_idle { IDLE_INTERVAL } else { INTERVAL }).await;
    }
}

async fn live_edges(editor: &Editor) -> Option<Vec<SocketAddr>> {
    let edges = editor.protocol.call(|machine, now| {
        let cities = machine.core().status(now).cities;
        Vec::from_iter(cities.into_iter().flat_map(|city| machine.core().edges_in(now, &city.name)))
    });
    edges.await
}

/// `None` if it did not answer. One of an earlier release knows of none.
async fn revoked_tokens_at(
    edge: SocketAddr,
    unless: &[u64],
    questions: &Questions,
) -> Option<Vec<TokenHash>> {
    let mut tokens = Vec::new();
    for _ in 0..MAX_PAGES {
        let question = RevokedTokens { after: tokens.last().copied(), unless: unless.into() };
        let answer = questions.ask_edge(edge, &serde_json::to_vec(&question).ok()?, PATIENCE).await?;
        let page = serde_json::from_slice::<Vec<TokenHash>>(&answer).unwrap_or_default();
        if page.is_empty() {
            break;
        }
        tokens.extend(page.into_iter().take(RevokedTokens::PAGE));
    }
    Some(tokens)
}

async fn revoke(editor: &Editor, tokens: Vec<TokenHash>) -> bool {
    let request = random_u64();
    let operations: Vec<_> =
        tokens.iter().map(|token| Operation::RevokeToken { token_id: token.id() }).collect();
    let Ok(table) =
        editor.commit(request, move |table| table.plan_among(request, &operations, Some(&tokens))).await
    else {
        return false;
    };
    if let Some(version) = table.version_made_by(request) {
        tracing::warn!(version, "revoked tokens again that had been revoked before changes were lost");
    }
    true
}
