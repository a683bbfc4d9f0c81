//! The list of servers, for the operators' API and the live page.

use larkspur_protocol::{ServerState, ServerStatus};
use larkspur_runtime::{Machine, Protocol};
use larkspur_types::autoscaler_of;
use serde::{Deserialize, Serialize};

/// The items on a page of any list.
pub const MAX_LISTED: usize = 10_000;
const USUALLY_LISTED: usize = 1000;

pub fn page_size(limit: Option<usize>) -> Result<usize, String> {
    match limit.unwrap_or(USUALLY_LISTED) {
        limit @ 1..=MAX_LISTED => Ok(limit),
        _ => Err(format!("`limit` must be from 1 to {MAX_LISTED}")),
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerQuery {
    pub limit: Option<usize>,
    pub cursor: Option<String>,
    /// Any part of it, or the server's whole address.
    pub name: Option<String>,
    pub city: Option<String>,
    pub state: Option<ServerState>,
    pub draining: Option<bool>,
    pub version: Option<String>,
    pub key_behind: Option<bool>,
    /// Only those that the autoscaler with this token ID has joined.
    #[serde(skip)]
    pub autoscaler: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct ServerPage {
    pub servers: Vec<ServerStatus>,
    /// How many match, on all pages.
    pub total: usize,
    pub next: Option<String>,
    /// The newest that this intake has, by which it judges `key_behind`. Only the operators' API gives it, and not
    /// to an autoscaler.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub intake_key: Option<String>,
}

impl ServerQuery {
    /// The listed servers and the `unlisted`, by name. `None` if the protocol thread does not answer.
    pub async fn run<M: Machine>(
        &self,
        protocol: &Protocol<M>,
        size: usize,
        unlisted: Vec<ServerStatus>,
    ) -> Option<ServerPage> {
        let [name, city] = [&self.name, &self.city].map(|text| text.as_deref().map(str::to_lowercase));
        let matches = |server: &ServerStatus| {
            self.state.is_none_or(|state| {
                state == server.state || state == ServerState::Observing && server.observes
            }) && self.version.as_ref().is_none_or(|version| *version == server.version)
                && self.autoscaler.as_deref().is_none_or(|id| autoscaler_of(&server.name) == Some(id))
                && self.draining.is_none_or(|draining| draining == server.draining)
                && self.key_behind.is_none_or(|is_behind| is_behind == server.key_behind)
                && city.as_ref().is_none_or(|city| server.city.to_lowercase() == *city)
                && name.as_ref().is_none_or(|it| {
                    server.name.to_lowercase().contains(it) || server.address.to_string() == *it
                })
        };
        let (mut servers, mut last_city) =
            (Vec::from_iter(unlisted.into_iter().filter(matches)), None::<String>);
        loop {
            let some = protocol.call(move |it, now| it.servers_after(now, last_city.as_deref())).await?;
            let Some(first) = some.first() else { break };
            last_city = Some(first.city.clone());
            servers.extend(some.into_iter().filter(matches));
        }
        let total = servers.len();
        servers.retain(|server| Some(&server.name) > self.cursor.as_ref());
        servers.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        let next = (servers.len() > size).then(|| servers[size - 1].name.clone());
        servers.truncate(size);
        Some(ServerPage { servers, total, next, intake_key: None })
    }
}
