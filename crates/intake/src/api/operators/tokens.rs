//! `/v1/publishers/ID/tokens` and `/v1/operators`.

use http::StatusCode;
use larkspur_history::{TOKENS_TOLERANCE_MS, agreed_ms, time_bounds_ms};
use larkspur_publishers::{Operation, OperatorRole, OperatorToken, Token};
use serde_json::json;

use super::visit::{OperatorRequest, changed_reply, denied};
use crate::api::common::{ApiReply, json_reply};
use crate::body::RequestBody;
use crate::failure::ApiError;
use crate::publishers::messages::{NewToken, ShownToken};

pub async fn list(visit: &OperatorRequest<'_>, id: &str) -> Result<ApiReply, ApiError> {
    visit.require_unless_own(OperatorRole::ReadOnly, id)?;
    let (table, whole) = (visit.table().await?, Token::from(visit.token));
    let publisher = table.require(id).map_err(|error| denied(&error))?;
    let own = if visit.publisher.is_some() { publisher.token(&visit.token) } else { Some(&whole) };
    let tokens = publisher.tokens_under(own.ok_or(ApiError::WrongToken)?);
    Ok(listed(tokens.map(|token| ShownToken::new(&publisher.limited(token), Some(id), None))))
}

pub async fn list_operators(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    visit.require_unless_autoscaler(OperatorRole::ReadOnly)?;
    let (table, own) = (visit.table().await?, visit.autoscaler());
    let working = table.operators().filter(|it| table.working_operator(&it.token.hash).is_some());
    Ok(listed(working.filter(|it| own.is_none() || it.autoscaler() == own).map(ShownToken::from)))
}

fn listed(tokens: impl Iterator<Item = ShownToken>) -> ApiReply {
    json_reply(StatusCode::OK, &json!({"tokens": Vec::from_iter(tokens), "now_ms": agreed_ms()}))
}

/// For a publisher, or else for an operator.
pub async fn add(
    visit: &OperatorRequest<'_>,
    body: &mut RequestBody,
    id: Option<&str>,
) -> Result<ApiReply, ApiError> {
    match id {
        Some(id) => visit.require_unless_own(OperatorRole::Manager, id)?,
        None => visit.require_unless_autoscaler(OperatorRole::Administrator)?,
    }
    let wanted: NewToken = visit.json(body).await?;
    let role = wanted.role;
    // A majority's answers bring the other intakes' clocks.
    visit.require_majority()?;
    let [earliest_ms, latest_ms] = time_bounds_ms();
    let (text, token) = wanted.make(earliest_ms).map_err(|error| denied(&error))?;
    if token.expires_at_ms.is_some() && latest_ms - earliest_ms > 2 * TOKENS_TOLERANCE_MS {
        return Err(ApiError::clocks_disagree());
    }
    let operation = match (id, role) {
        (Some(id), None) => Operation::AddToken { id: id.into(), token: token.clone() },
        (None, Some(role)) => Operation::AddOperator(OperatorToken { token: token.clone(), role }),
        _ => {
            return Err(ApiError::BadRequest(
                "an operator's token needs a `role`, and a publisher's has none".into(),
            ));
        }
    };
    let (changed, table) = visit.change(vec![operation]).await?;
    // It may have taken terms from its maker.
    let saved = table.token(&token.hash).map(|it| it.1).or(table.operator(&token.hash).map(|it| &it.token));
    let mut shown = json!(ShownToken::new(saved.unwrap_or(&token), id, role));
    shown["token"] = text.into();
    Ok(changed_reply(&changed, shown))
}
