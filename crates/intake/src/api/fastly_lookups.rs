//! What Fastly's plugins ask before they purge. A token sees one service: its publisher.

use std::collections::BTreeSet;

use http::StatusCode;
use larkspur_publishers::{ScopeKind, Token};
use serde_json::{Value, json};

use super::common::{ApiReply, json_reply, parameter, require_method, require_own_id, split_once};
use super::fastly::KEY_HEADER;
use crate::failure::ApiError;
use crate::head::RequestHead;
use crate::history::timestamp;
use crate::service::Service;

pub enum FastlyLookup<'a> {
    Token,
    Customer,
    Services { query: &'a [u8] },
    Search { query: &'a [u8] },
    Service { id: &'a [u8] },
    Details { id: &'a [u8] },
}

impl<'a> FastlyLookup<'a> {
    pub fn of(target: &'a [u8]) -> Option<Self> {
        let (path, query) = split_once(target, b'?');
        Some(match path.strip_suffix(b"/").unwrap_or(path) {
            b"/tokens/self" => Self::Token,
            b"/current_customer" => Self::Customer,
            b"/service" => Self::Services { query },
            b"/service/search" if !query.is_empty() => Self::Search { query },
            path => match split_once(path.strip_prefix(b"/service/")?, b'/') {
                (id, b"") => Self::Service { id },
                (id, b"details") => Self::Details { id },
                _ => return None,
            },
        })
    }

    pub async fn answer(self, service: &Service, head: &RequestHead) -> Result<ApiReply, ApiError> {
        require_method(head, "GET")?;
        let publisher = service.authenticate(head, head.header(KEY_HEADER), KEY_HEADER)?;
        service.admit_question(&publisher).await?;
        let id = &publisher.id;
        // Plugins look for an active version of the service's VCL.
        let version = json!({"number": 1, "active": true, "locked": true, "service_id": id});
        let mut own = json!({"id": id, "name": id, "customer_id": id, "type": "vcl", "versions": [version]});
        let body = match self {
            Self::Token => publisher.token.as_ref().map(|token| describe(token, id)).into(),
            Self::Customer => json!({"id": id, "name": id}),
            Self::Services { query } if parameter(query, "page").is_some_and(|page| page != b"1") => {
                json!([])
            }
            Self::Services { .. } => json!([own]),
            Self::Search { query } if parameter(query, "name").is_some_and(|name| name == id.as_bytes()) => {
                own
            }
            Self::Search { .. } => return Err(ApiError::NotFound("a service's name is its publisher's ID")),
            Self::Service { id } => require_own_id(&publisher, "service ID", id).map(|()| own)?,
            Self::Details { id } => {
                require_own_id(&publisher, "service ID", id)?;
                (own["version"], own["active_version"]) = (version.clone(), version);
                own
            }
        };
        Ok(json_reply(StatusCode::OK, &body))
    }
}

/// Fastly's scopes are coarser than a token's, so `larkspur_scope` has the whole of that.
fn describe(token: &Token, service: &str) -> Value {
    let name = |kind| if kind == ScopeKind::All { "purge_all" } else { "purge_select" };
    // Drupal needs both, in this order. The Python SDK allows only one in `scope`.
    let scopes = BTreeSet::from_iter(token.scope.effective_kinds().map(name));
    let mut described = json!({"id": token.hash.id(), "scope": scopes.first(), "scopes": scopes, "services": [service],
        "name": token.label, "expires_at": token.expires_at_ms.map(timestamp), "larkspur_scope": token.scope});
    // That SDK takes no null for a text either.
    described.as_object_mut().expect("it is an object").retain(|_, value| !value.is_null());
    described
}
