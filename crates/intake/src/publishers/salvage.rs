//! Revokes again the tokens whose revocations were lost with the intakes' disks, as far as edges remember them.
//!
//! An edge is never sent the hash of a token that works, so one that names a hash has seen it revoked.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_publishers::{Operation, TokenHash};
use larkspur_service::{Questions, RevokedTokens, random_u64};
use tokio::time::sleep;

use super::Editor;

const INTERVAL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(2);
const EDGES_AT_ONCE: usize = 16;
/// Edges hold the same list unless they have restarted, so a few of a city speak for it.
const EDGES_PER_CITY: usize = 3;
/// No edge can keep an intake asking for ever.
const MAX_PAGES: usize = 2048;

pub async fn salvage_revocations(editor: Arc<Editor>, questions: Questions) {
    let (mut asked, mut found, mut loss) = (HashSet::new(), Vec::new(), None);
    loop {
        sleep(INTERVAL).await;
        let table = editor.table();
        let latest = table.lost_after().map(|version| (table.id(), version));
        if std::mem::replace(&mut loss, latest) != latest {
            asked.clear();
        }
        if loss.is_some() {
            let edges = some_edges(&editor).await.into_iter().filter(|edge| !asked.contains(edge));
            let ask = async |edge| Some((edge, working_tokens_known_to(edge, &editor, &questions).await?));
            for (edge, tokens) in join_all(edges.take(EDGES_AT_ONCE).map(ask)).await.into_iter().flatten() {
                asked.insert(edge);
                found.extend(tokens);
            }
        }
        if !found.is_empty() && revoke(&editor, found.clone()).await {
            found.clear();
        }
    }
}

/// In a new order each time, so that silent ones keep no others from being asked.
async fn some_edges(editor: &Editor) -> Vec<SocketAddr> {
    let edges = editor.protocol.call(|machine, now| {
        let of_city = |name: String| machine.core().edges_in(now, &name).into_iter().take(EDGES_PER_CITY);
        Vec::from_iter(machine.core().status(now).cities.into_iter().flat_map(|city| of_city(city.name)))
    });
    let mut edges = edges.await.unwrap_or_default();
    edges.sort_by_cached_key(|_| random_u64());
    edges
}

/// `None` if it did not answer. One of an earlier release knows of none.
async fn working_tokens_known_to(
    edge: SocketAddr,
    editor: &Editor,
    questions: &Questions,
) -> Option<Vec<TokenHash>> {
    let (mut working, mut after) = (Vec::new(), None);
    for _ in 0..MAX_PAGES {
        let question = serde_json::to_vec(&RevokedTokens { after }).ok()?;
        let answer = questions.ask_edge(edge, &question, PATIENCE).await?;
        let (page, table) =
            (serde_json::from_slice::<Vec<TokenHash>>(&answer).unwrap_or_default(), editor.table());
        working.extend(page.iter().filter(|token| table.by_token_hash(token).is_some()));
        after = page.last().copied();
        if after.is_none() {
            break;
        }
    }
    Some(working)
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
        tracing::warn!(version, "revoked tokens again that edges had seen revoked before changes were lost");
    }
    true
}
