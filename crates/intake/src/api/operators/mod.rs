//! The operators' API, and the part of it by which publishers look after their own tokens.

mod approval;
mod in_force;
mod intakes;
mod publishers;
mod retire;
mod servers;
mod table;
mod tokens;
mod visit;

use http::header::{IF_MATCH, IF_NONE_MATCH};
use larkspur_publishers::{Operation, OperatorRole};
use larkspur_types::DrainKind;
use percent_encoding::percent_decode;

use self::visit::OperatorRequest;
use super::common::{ApiReply, split_once};
use crate::body::RequestBody;
use crate::failure::ApiError;
use crate::head::RequestHead;
use crate::publishers::messages::Retirement;
use crate::service::Service;

const ROOTS: [&[u8]; 9] = [
    b"publishers",
    b"tokens",
    b"operators",
    b"changes",
    b"table",
    b"audit",
    b"intakes",
    b"servers",
    b"drains",
];

const UNCONDITIONAL: &str =
    "only /v1/publishers/ID takes If-Match or If-None-Match. In /v1/changes, use the operation `expect`";

pub fn has_path(path: &[u8]) -> bool {
    let root = path.strip_prefix(b"/v1/").and_then(|rest| rest.split(|byte| b"/?".contains(byte)).next());
    root.is_some_and(|root| ROOTS.contains(&root))
}

pub async fn answer(
    service: &Service,
    head: &RequestHead,
    body: &mut RequestBody,
    path: &[u8],
) -> Result<ApiReply, ApiError> {
    let (path, query) = split_once(path, b'?');
    let parts = path.strip_suffix(b"/").unwrap_or(path).split(|&byte| byte == b'/').skip(2);
    let parts = Vec::from_iter(parts.map(|part| percent_decode(part).decode_utf8_lossy()));
    let least = match &*parts[0] {
        "servers" if head.method == "POST" && parts.len() == 1 => OperatorRole::Join,
        "servers" | "drains" | "operators" | "changes" => OperatorRole::Autoscaler,
        _ => OperatorRole::ReadOnly,
    };
    let visit = &OperatorRequest::begin(service, head, query, least).await?;
    let is_conditional = head.headers.contains_key(IF_MATCH) || head.headers.contains_key(IF_NONE_MATCH);
    if is_conditional && head.method != "GET" && !matches!(&parts[..], [root, _] if root == "publishers") {
        return Err(ApiError::BadRequest(UNCONDITIONAL.into()));
    }
    let only = |allow| Err(ApiError::WrongMethod { allow });
    match (head.method.as_str(), &Vec::from_iter(parts.iter().map(|part| &**part))[..]) {
        ("GET", ["publishers"]) => publishers::list(visit).await,
        ("GET", ["publishers", id]) => publishers::read(visit, id).await,
        ("PUT" | "PATCH" | "DELETE", ["publishers", id]) => publishers::change(visit, body, id).await,
        (_, ["publishers", _]) => only("GET, PUT, PATCH, DELETE"),
        ("GET", ["publishers", id, "tokens"]) => tokens::list(visit, id).await,
        ("POST", ["publishers", id, "tokens"]) => tokens::add(visit, body, Some(id)).await,
        ("DELETE", &["publishers", id, "tokens", token_id]) => {
            visit
                .answer(vec![Operation::RevokeToken { id: Some(id.into()), token_id: token_id.into() }])
                .await
        }
        ("GET", ["tokens"]) => publishers::list_tokens(visit).await,
        ("GET", ["operators"]) => tokens::list_operators(visit).await,
        ("POST", ["operators"]) => tokens::add(visit, body, None).await,
        ("DELETE", &["operators", id]) => {
            visit.answer(vec![Operation::RevokeOperator { token_id: id.into() }]).await
        }
        (_, ["publishers", _, "tokens"] | ["operators"]) => only("GET, POST"),
        (_, ["publishers", _, "tokens", _] | ["operators", _]) => only("DELETE"),
        ("POST", ["changes"]) => table::change(visit, body).await,
        (_, ["changes"]) => only("POST"),
        ("GET", ["table"]) => table::pull(visit).await,
        ("PUT", ["table"]) => table::push(visit, body).await,
        (_, ["table"]) => only("GET, PUT"),
        ("GET", ["audit"]) => table::audit(visit).await,
        ("GET", ["intakes"]) => intakes::list(visit).await,
        ("POST", ["intakes", "give-up"]) => intakes::give_up(visit).await,
        ("PUT" | "DELETE", ["intakes", city]) => intakes::change(visit, body, city).await,
        (_, ["intakes", _]) => only("PUT, DELETE"),
        ("GET", ["servers"]) => servers::list(visit).await,
        ("POST", ["servers"]) => servers::join(visit, body).await,
        ("POST", ["servers", "retire"]) => retire::retire(visit, visit.json(body).await?).await,
        ("DELETE", ["servers", names]) => {
            let servers = names.split(',').map(String::from).collect();
            retire::retire(visit, Retirement { servers, unlisted: false, force: false }).await
        }
        (_, ["servers", "retire"]) => only("POST, DELETE"),
        (_, ["servers", _]) => only("DELETE"),
        (_, ["servers"]) => only("GET, POST"),
        ("GET", ["drains"]) => servers::list_drains(visit).await,
        ("PUT" | "DELETE", ["drains", "servers", name]) => {
            servers::drain(visit, DrainKind::Server, name).await
        }
        ("PUT" | "DELETE", ["drains", "cities", name]) => servers::drain(visit, DrainKind::City, name).await,
        (_, ["drains", "servers" | "cities", _]) => only("PUT, DELETE"),
        (_, [_]) => only("GET"),
        _ => Err(ApiError::NotFound("no such path; see /v1/openapi.json")),
    }
}
