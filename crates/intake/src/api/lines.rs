//! `POST /v1/purges/lines`: a purge in each line, and a result for each. A bad line stops no other.

use futures_util::{StreamExt, TryStreamExt, stream};
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use larkspur_history::{Api, Understood};
use larkspur_protocol::MAX_REQUEST_PURGES;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

use super::common::ApiReply;
use super::questions::leased_reply;
use super::request::translate;
use crate::admission::RateDecision;
use crate::body::RequestBody;
use crate::caller::Caller;
use crate::failure::ApiError;
use crate::meaning::{MAX_READINGS, MAX_READINGS_BYTES};
use crate::order::{Manner, Purges, WidenedTo};
use crate::service::{FEW_KEY_BYTES, Service};
use crate::settings::MAX_BODY_BYTES;

/// Lines with different reasons or waits are saved apart, and the protocol's queue is for every publisher.
const SAVES_AT_ONCE: usize = 1000;
const LINES_PER_TURN: usize = 64;
/// About what a line's result takes beside its keys.
const RESULT_BYTES: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct LineResult {
    /// From 1. A blank line counts, but has no result.
    pub line: usize,
    #[serde(flatten)]
    pub outcome: LineOutcome,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum LineOutcome {
    Saved {
        id: String,
        understood: Understood,
        #[serde(default, skip_serializing_if = "WidenedTo::is_empty")]
        widened_to: WidenedTo,
    },
    Refused {
        code: String,
        error: String,
    },
}

/// Lines of one manner are saved as one purge, so that they cost little more than a list does.
#[derive(Default)]
struct Merger {
    purges: Vec<Purges>,
    latest: HashMap<Manner, usize>,
    /// Each with the purge that it went into.
    results: Vec<(LineResult, usize)>,
}

impl Merger {
    fn add(&mut self, line: usize, purges: Result<Purges, ApiError>) {
        let (outcome, index) = match purges {
            Ok(mut purges) => {
                let understood = purges.text.understood(purges.manner.soft, FEW_KEY_BYTES);
                let widened_to = std::mem::take(&mut purges.widened_to);
                (LineOutcome::Saved { id: String::new(), understood, widened_to }, self.merge(purges))
            }
            Err(failure) => {
                (LineOutcome::Refused { code: failure.code().into(), error: failure.to_string() }, 0)
            }
        };
        self.results.push((LineResult { line, outcome }, index));
    }

    fn merge(&mut self, new: Purges) -> usize {
        if let Some(&index) = self.latest.get(&new.manner)
            && let old = &mut self.purges[index]
            && old.fingerprints.len() + new.fingerprints.len() <= MAX_REQUEST_PURGES
            && old.text.has_room_for(&new.text)
        {
            old.fingerprints.extend(new.fingerprints);
            old.text.extend(&new.text);
            return index;
        }
        self.latest.insert(new.manner.clone(), self.purges.len());
        self.purges.push(new);
        self.purges.len() - 1
    }
}

pub async fn answer(
    service: &Service,
    caller: &Caller,
    body: &mut RequestBody,
) -> Result<ApiReply, ApiError> {
    let mut tally = service.metrics.tally(&caller.id);
    let _place = service.screen(caller, body).await?;
    let (text, memory) = service.read(caller, body).await?;
    let (Merger { purges, results, .. }, verdict) = admit(service, caller, &text).await?;
    let (count, admitted) = (purges.iter().map(|it| it.fingerprints.len()).sum(), service.clock.now());
    // Nothing is refused for lack of room once anything has been purged.
    let reply_bytes = (text.len() + RESULT_BYTES * results.len()).min(MAX_BODY_BYTES);
    drop((text, memory));
    let memory = service.admission.reserve_body(caller, reply_bytes)?;
    let rooms: Vec<_> =
        purges.iter().map(|it| service.admission.reserve_repeat(caller, it)).collect::<Result<_, _>>()?;
    let window = service.admission.await_turn(caller, &purges).await?;
    let commit = |(purges, room)| service.commit(caller, Api::Larkspur, purges, room, &verdict);
    let saves = stream::iter(purges.into_iter().zip(rooms)).map(commit).buffered(SAVES_AT_ONCE);
    let ids: Vec<_> = saves.map_ok(|saved| saved.text).try_collect().await?;
    drop(window);
    tally.saved = count;
    let mut json = Vec::with_capacity(reply_bytes);
    for (mut result, index) in results {
        if let LineOutcome::Saved { id, .. } = &mut result.outcome {
            id.clone_from(&ids[index]);
        }
        serde_json::to_writer(&mut json, &result).expect("it has only strings as keys");
        json.push(b'\n');
    }
    service.hold_back(admitted, &verdict).await;
    let mut reply = leased_reply(json, Some(memory));
    // Generators of clients take any text, but few of them know `application/jsonl`.
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/jsonl"));
    Ok(reply)
}

/// The lines together have the limits of one request.
async fn admit(service: &Service, caller: &Caller, text: &[u8]) -> Result<(Merger, RateDecision), ApiError> {
    let lines = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).split(|&byte| byte == b'\n');
    let (mut orders, mut excess) = (Vec::new(), None);
    let (mut keys, mut cost, mut key_bytes) = (0, 0, 0);
    for (number, line) in (1..).zip(lines).filter(|(_, line)| !line.trim_ascii().is_empty()) {
        let order = translate(line);
        keys += order.as_ref().map_or(1, |order| order.written.max(1));
        cost += order.as_ref().map_or(1, |order| order.cost(caller));
        key_bytes += order.as_ref().map_or(0, |order| order.text_bytes());
        orders.push((number, order));
        let is_overfull = cost > 4 * MAX_READINGS || key_bytes > MAX_READINGS_BYTES;
        excess = (keys > MAX_REQUEST_PURGES)
            .then_some(ApiError::TooManyKeys { limit: MAX_REQUEST_PURGES })
            .or(is_overfull.then_some(ApiError::TooManyReadings));
        if excess.is_some() {
            break;
        }
        give_way(orders.len()).await;
    }
    let verdict = service.charge(caller, cost.max(1), text.len().max(key_bytes))?;
    excess.map_or(Ok(()), Err)?;
    let (keys, table) = (service.fingerprinter.publisher(&caller.id), service.publishers.current());
    let mut merger = Merger::default();
    for (number, order) in orders {
        merger.add(number, async { order?.checked()?.purges(caller, &table, keys).await }.await);
        give_way(merger.results.len()).await;
    }
    Ok((merger, verdict))
}

async fn give_way(lines: usize) {
    if lines.is_multiple_of(LINES_PER_TURN) {
        tokio::task::yield_now().await;
    }
}
