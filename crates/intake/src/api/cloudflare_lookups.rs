//! What Cloudflare's plugins ask before they purge. Each of a publisher's domains is a zone with the publisher's ID.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use larkspur_keys::Host;
use larkspur_publishers::{Publisher, Publishers};
use serde_json::{Value, json};

use super::common::{parameter, require_own_id};
use crate::caller::Caller;
use crate::failure::{ApiError, quote};
use crate::history::timestamp;

const ZONES_PER_PAGE: usize = 20;

pub enum CloudflareLookup<'a> {
    Token,
    Zones,
    Zone(&'a [u8]),
    PageRules(&'a [u8]),
    AlwaysUseHttps(&'a [u8]),
}

impl<'a> CloudflareLookup<'a> {
    pub fn of(segments: &[&'a [u8]]) -> Option<Self> {
        Some(match *segments {
            [b"user", b"tokens", b"verify"] | [b"accounts", _, b"tokens", b"verify"] => Self::Token,
            [b"zones"] => Self::Zones,
            [b"zones", id] => Self::Zone(id),
            [b"zones", id, b"pagerules"] => Self::PageRules(id),
            [b"zones", id, b"settings", b"always_use_https"] => Self::AlwaysUseHttps(id),
            _ => return None,
        })
    }

    pub fn result(
        &self,
        publisher: &Caller,
        publishers: &Publishers,
        query: &[u8],
    ) -> Result<Value, ApiError> {
        if let Self::Zone(id) | Self::PageRules(id) | Self::AlwaysUseHttps(id) = self {
            require_own_id(publisher, "zone", id)?;
        }
        let zone = |name: &str| {
            json!({"id": publisher.id, "name": name, "status": "active", "paused": false, "type": "full",
                   "plan": {"id": "enterprise", "legacy_id": "enterprise", "name": "Larkspur"}})
        };
        Ok(match self {
            Self::Token => {
                let token = publisher.token.as_ref();
                let mut result = json!({"id": token.map(|token| token.hash.id()), "status": "active"});
                if let Some(at_ms) = token.and_then(|token| token.expires_at_ms) {
                    result["expires_on"] = json!(timestamp(at_ms));
                }
                result
            }
            Self::Zones => match parameter(query, "name") {
                None => domains(publisher).collect::<BTreeSet<_>>().into_iter().map(zone).collect(),
                Some(name) => {
                    let name = Host::parse(&name).map_err(|cause| {
                        ApiError::BadRequest(format!("cannot look up the zone {}: {cause}", quote(&name)))
                    })?;
                    has_zone(publisher, publishers, &name).then(|| zone(name.as_str())).into_iter().collect()
                }
            },
            Self::Zone(_) => zone(domains(publisher).next().unwrap_or_default()),
            // Without this rule the WordPress plugin takes pages to be uncached, and silently leaves them out.
            Self::PageRules(_) => json!([{
                "id": publisher.id, "status": "active", "priority": 1,
                "targets": [{"target": "url", "constraint": {"operator": "matches", "value": "*"}}],
                "actions": [{"id": "cache_level", "value": "cache_everything"}],
            }]),
            // With it on, the plugin leaves out `http:` URLs.
            Self::AlwaysUseHttps(_) => json!({"id": "always_use_https", "value": "off", "editable": false}),
        })
    }
}

/// Leaves the page of zones that the query asks for, and returns its `result_info`.
pub fn keep_page(zones: &mut Vec<Value>, query: &[u8]) -> Result<Value, ApiError> {
    let number = |name, default| {
        let Some(text) = parameter(query, name) else { return Ok(default) };
        let number = String::from_utf8_lossy(&text).parse().map(NonZeroUsize::get);
        number.map_err(|_| ApiError::BadRequest(format!("{name} must be a whole number from 1 up")))
    };
    let (page, per_page, total) = (number("page", 1)?, number("per_page", ZONES_PER_PAGE)?, zones.len());
    *zones = zones.chunks(per_page).nth(page - 1).unwrap_or_default().to_vec();
    Ok(json!({"page": page, "per_page": per_page, "count": zones.len(),
              "total_count": total, "total_pages": total.div_ceil(per_page)}))
}

fn domains(publisher: &Publisher) -> impl Iterator<Item = &str> {
    let hosts = publisher.hosts.iter();
    hosts.map(|host| host.strip_prefix("*.").or_else(|| host.strip_prefix("www.")).unwrap_or(host))
}

/// Plugins ask for the site's host or for its registered domain.
fn has_zone(publisher: &Publisher, publishers: &Publishers, name: &Host) -> bool {
    let suffix = format!(".{name}");
    publishers.is_owner(publisher, name) || publisher.hosts.iter().any(|host| host.ends_with(&suffix))
}
