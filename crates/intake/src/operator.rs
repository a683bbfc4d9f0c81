//! Tells whether a request is an operator's.
//!
//! Beside the tokens in the table, each process takes one of its own as an administrator's. It writes that to its data
//! folder, and takes it only from its own machine. The local token makes the first of the others, and works when no
//! majority can vouch for those.

use larkspur_publishers::{OperatorRole, OperatorToken, TokenHash};

use crate::caller::require_unexpired;
use crate::failure::ApiError;
use crate::head::RequestHead;
use crate::service::Service;

const NEEDS_TLS: &str = "an operator's token needs HTTPS from another machine, and this one may now have been seen. If \
                         the network is private, set `plain_operators = true` under [intake]";

impl Service {
    /// `None` if the token is no operator's. One whose role is less than `least` is refused.
    pub fn operator(
        &self,
        head: &RequestHead,
        hash: &TokenHash,
        least: OperatorRole,
    ) -> Result<Option<OperatorToken>, ApiError> {
        if self.desk.is_local(hash, head.peer) {
            return Ok(Some(OperatorToken { token: (*hash).into(), role: OperatorRole::Administrator }));
        }
        match self.publishers()?.working_operator(hash) {
            Some(_) if !self.desk.takes_operators_from(head) => Err(ApiError::Forbidden(NEEDS_TLS.into())),
            Some(operator) if let Err(refusal) = require_unexpired(&operator.token) => Err(refusal),
            Some(operator) if operator.role < least => Err(ApiError::Forbidden(least.is_needed())),
            found => Ok(found.cloned()),
        }
    }
}
