//! Who sent a request, and what that sender may purge or see.

use std::borrow::Cow;
use std::net::IpAddr;
use std::ops::Deref;
use std::sync::Arc;

use larkspur_history::{Api, KeyList, ReadScope, RecordedRequest, SearchSubject, time_bounds_ms};
use larkspur_publishers::{Publisher, Publishers, Token};

use crate::failure::{ApiError, quote};

/// The publisher that a request acts for, and what showed that it may.
pub struct Caller {
    pub publisher: Arc<Publisher>,
    /// `None` for a sender that is trusted by its address, through `purge_from`.
    pub token: Option<Token>,
    pub address: IpAddr,
    pub authority: Authority,
    /// When this publisher got its ID, which tells it from earlier publishers with the same ID.
    pub ownership: u64,
    /// The version and digest of the table that authenticated the request.
    table: (u64, u64),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Authority {
    Own,
    /// A main token that is managing the publisher's other tokens, which must not be able to delay their own
    /// revocation.
    Main,
    /// Only an edge has seen the address, and the edge may be stolen.
    Edge,
    /// An operator acting for the publisher. An intake's local token is not in the table.
    Operator {
        is_in_table: bool,
    },
}

impl Caller {
    pub fn new(
        table: &Publishers,
        publisher: &Arc<Publisher>,
        token: Option<Token>,
        address: IpAddr,
    ) -> Self {
        Self {
            publisher: Arc::clone(publisher),
            token,
            address,
            authority: Authority::Own,
            ownership: table.ownership_began_ms(&publisher.id),
            table: (table.version(), table.digest()),
        }
    }

    /// The account that the caller's requests are charged to. Each authority has its own, so none uses up another's
    /// rate.
    pub fn account(&self) -> Cow<'_, str> {
        match self.authority {
            Authority::Own => self.id.as_str().into(),
            Authority::Main => format!("{}\nmain", self.id).into(),
            Authority::Edge => format!("{}\nvouched for", self.id).into(),
            Authority::Operator { .. } => format!("{}\noperator", self.id).into(),
        }
    }

    /// What the history keeps of one of its requests.
    pub fn request(&self, api: Api, soft: bool, keys: KeyList) -> RecordedRequest {
        let token = self.token.as_ref().map(|token| token.hash.id_bytes());
        let keys = keys.in_ownership(self.ownership);
        RecordedRequest { publisher: self.id.clone(), token, from: self.address, api, soft, keys }
    }

    /// The token's scope, or `None` if the caller may purge anything of its publisher's.
    pub fn scope(&self) -> Option<ReadScope> {
        let token = self.token.as_ref().filter(|token| !token.scope.allows_everything())?;
        Some(ReadScope { scope: token.scope.clone(), www_alias: self.www_alias })
    }

    /// The keys of a purge that the caller may see. A former publisher's purge under the same ID is none of its own.
    pub fn shown(&self, keys: KeyList) -> Result<KeyList, ApiError> {
        if keys.ownership() < self.ownership {
            return Err(ApiError::NO_SUCH_PURGE);
        }
        let Some(scope) = self.scope() else { return Ok(keys) };
        scope.part_of(&keys).ok_or_else(|| ApiError::OutOfScope("that purge".into()))
    }

    /// Refuses a question about a page or a tag that the caller could not purge. `text` is for the error message.
    pub fn require_reach(&self, subject: &SearchSubject, text: &str) -> Result<(), ApiError> {
        let is_reached = self.scope().is_none_or(|scope| scope.part_of(subject.keys()).is_some());
        if is_reached { Ok(()) } else { Err(ApiError::OutOfScope(quote(text))) }
    }

    /// Whether `table` would still authenticate the caller.
    pub fn keeps_its_rights(&self, table: &Publishers) -> bool {
        let is_let_in = |now: &Publisher| match (&self.token, self.authority) {
            (Some(token), Authority::Operator { is_in_table }) => {
                !is_in_table || table.operator(&token.hash).is_some()
            }
            (Some(token), _) => now.token(&token.hash).is_some_and(|it| now.limited(it) == *token),
            (None, _) => {
                now.purge_from.iter().any(|network| network.contains(&self.address))
                    && (now.purge_at_edges || self.authority == Authority::Own)
            }
        };
        self.token.as_ref().is_none_or(|token| require_unexpired(token).is_ok())
            && (self.table == (table.version(), table.digest())
                || table.by_id(&self.id).is_some_and(|it| is_let_in(it)))
    }
}

/// Most tokens never expire, and are spared a look at the clock.
pub fn require_unexpired(token: &Token) -> Result<(), ApiError> {
    match token.expires_at_ms.map(|_| time_bounds_ms().map(|bound| token.is_expired(bound))) {
        Some([true, _]) => Err(ApiError::ExpiredToken),
        Some([false, true]) => Err(ApiError::clocks_disagree()),
        _ => Ok(()),
    }
}

impl Deref for Caller {
    type Target = Publisher;

    fn deref(&self) -> &Publisher {
        &self.publisher
    }
}
