//! What Fastly's plugins ask before they purge. A token sees one service: its publisher.

use http::StatusCode;
use larkspur_publishers::TokenHash;
use serde_json::json;

use super::common::{Reply, json_reply, parameter, require_method, require_own_id, split_once};
use super::fastly::KEY_HEADER;
use crate::failure::Failure;
use crate::head::Head;
use crate::service::Service;

pub enum Lookup<'a> {
    Token,
    Customer,
    Services { query: &'a [u8] },
    Search { query: &'a [u8] },
    Service { id: &'a [u8] },
    Details { id: &'a [u8] },
}

impl<'a> Lookup<'a> {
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

    pub async fn answer(self, service: &Service, head: &Head) -> Result<Reply, Failure> {
        require_method(head, "GET")?;
        let token = head.header(KEY_HEADER);
        let publisher = service.authenticate(head, token, KEY_HEADER)?;
        service.admit_question(&publisher).await?;
        let id = &publisher.id;
        // Plugins look for an active version of the service's VCL.
        let version = json!({"number": 1, "active": true, "locked": true, "service_id": id});
        let mut own = json!({"id": id, "name": id, "customer_id": id, "type": "vcl", "versions": [version]});
        let body = match self {
            Self::Token => json!({
                "id": token.map(|token| TokenHash::of(token).id()),
                // The Python SDK allows only one here. Drupal needs both below, in this order.
                "scope": "purge_all",
                "scopes": ["purge_all", "purge_select"],
                "services": [id],
            }),
            Self::Customer => json!({"id": id, "name": id}),
            Self::Services { query } if parameter(query, "page").is_some_and(|page| page != b"1") => {
                json!([])
            }
            Self::Services { .. } => json!([own]),
            Self::Search { query } if parameter(query, "name").is_some_and(|name| name == id.as_bytes()) => {
                own
            }
            Self::Search { .. } => return Err(Failure::NotFound("a service's name is its publisher's ID")),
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
