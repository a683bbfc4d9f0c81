use std::borrow::Cow;
use std::net::IpAddr;
use std::ops::Deref;
use std::sync::Arc;

use larkspur_history::{Api, KeyList, Request};
use larkspur_publishers::{Publisher, Publishers, TokenHash};

/// The publisher that a request acts for, and what showed that it may.
pub struct Caller {
    pub publisher: Arc<Publisher>,
    /// A sender in `purge_from` has none.
    pub token: Option<TokenHash>,
    pub address: IpAddr,
    /// Only an edge has seen that address, and the edge may be stolen.
    pub is_vouched_for: bool,
    /// Tells it from other publishers that have had its ID.
    pub tenure: u64,
    /// The version and digest of the table that showed it.
    table: (u64, u64),
}

impl Caller {
    pub fn new(
        table: &Publishers,
        publisher: &Arc<Publisher>,
        token: Option<TokenHash>,
        address: IpAddr,
    ) -> Self {
        Self {
            publisher: Arc::clone(publisher),
            token,
            address,
            is_vouched_for: false,
            tenure: table.tenure_began_ms(&publisher.id),
            table: (table.version(), table.digest()),
        }
    }

    /// What its requests are charged to. Those on an edge's word must not use up the rate that the others need.
    pub fn account(&self) -> Cow<'_, str> {
        if self.is_vouched_for { format!("{}\nvouched for", self.id).into() } else { self.id.as_str().into() }
    }

    /// What the history keeps of one of its requests.
    pub fn request(&self, api: Api, soft: bool, keys: KeyList) -> Request {
        let token = self.token.map(|token| token.id_bytes());
        let keys = keys.in_tenure(self.tenure);
        Request { publisher: self.id.clone(), token, from: self.address, api, soft, keys }
    }

    /// Whether `table` still gives it every token and network that it had.
    pub fn keeps_its_rights(&self, table: &Publishers) -> bool {
        self.table == (table.version(), table.digest())
            || table.by_id(&self.id).is_some_and(|now| {
                self.tokens.iter().all(|token| now.tokens.contains(token))
                    && self.purge_from.iter().all(|network| now.purge_from.contains(network))
                    && (now.purge_at_edges || !self.is_vouched_for)
            })
    }
}

impl Deref for Caller {
    type Target = Publisher;

    fn deref(&self) -> &Publisher {
        &self.publisher
    }
}
