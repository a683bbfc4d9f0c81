//! `/v1/publishers/ID/tokens` and `/v1/operators`.

use http::StatusCode;
use larkspur_history::wall_ms;
use larkspur_publishers::{Operation, OperatorRole, OperatorToken, Token};
use serde_json::json;

use super::visit::{Visit, changed_reply, denied};
use crate::api::common::{Reply, json_reply};
use crate::body::Body;
use crate::failure::Failure;
use crate::publishers::messages::{NewToken, ShownToken};

pub async fn list(visit: &Visit<'_>, id: &str) -> Result<Reply, Failure> {
    visit.require_unless_own(OperatorRole::ReadOnly, id)?;
    let (table, whole) = (visit.table().await?, Token::from(visit.token));
    let publisher = table.require(id).map_err(|error| denied(&error))?;
    let own = if visit.publisher.is_some() { publisher.token(&visit.token) } else { Some(&whole) };
    let tokens = publisher.tokens_under(own.ok_or(Failure::WrongToken)?);
    Ok(listed(tokens.map(|token| ShownToken::new(token, Some(id), None))))
}

pub async fn list_operators(visit: &Visit<'_>) -> Result<Reply, Failure> {
    visit.require(OperatorRole::ReadOnly)?;
    Ok(listed(visit.table().await?.operators().map(ShownToken::from)))
}

fn listed(tokens: impl Iterator<Item = ShownToken>) -> Reply {
    json_reply(StatusCode::OK, &json!({"tokens": Vec::from_iter(tokens)}))
}

/// For a publisher, or else for an operator.
pub async fn add(visit: &Visit<'_>, body: &mut Body, id: Option<&str>) -> Result<Reply, Failure> {
    match id {
        Some(id) => visit.require_unless_own(OperatorRole::Manager, id)?,
        None => visit.require(OperatorRole::Administrator)?,
    }
    let wanted: NewToken = visit.json(body).await?;
    let role = wanted.role;
    let (text, token) = wanted.make(wall_ms()).map_err(|error| denied(&error))?;
    let operation = match (id, role) {
        (Some(id), None) => Operation::AddToken { id: id.into(), token: token.clone() },
        (None, Some(role)) => Operation::AddOperator(OperatorToken { token: token.clone(), role }),
        _ => {
            return Err(Failure::BadRequest(
                "an operator's token needs a `role`, and a publisher's has none".into(),
            ));
        }
    };
    let (changed, table) = visit.change(vec![operation]).await?;
    // It may have taken terms from its maker.
    let mut shown =
        json!(ShownToken::new(table.token(&token.hash).map_or(&token, |saved| saved.1), id, role));
    shown["token"] = text.into();
    Ok(changed_reply(&changed, shown))
}
