use std::net::IpAddr;
use std::ops::Deref;
use std::sync::Arc;

use larkspur_publishers::{Publisher, TokenHash};

/// The publisher that a request acts for, and what showed that it may.
pub struct Caller {
    pub publisher: Arc<Publisher>,
    /// A sender in `purge_from` has none.
    pub token: Option<TokenHash>,
    pub address: IpAddr,
}

impl Deref for Caller {
    type Target = Publisher;

    fn deref(&self) -> &Publisher {
        &self.publisher
    }
}
