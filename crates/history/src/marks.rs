//! When an intake's own stream was done how far. A row has pairs of a position and a time.
//!
//! Pairs with position 0 come first, and name the publishers for whom none of that row's positions was done yet. No purge
//! has that position, so earlier releases pass them over.

use std::sync::Arc;

use larkspur_protocol::NetworkId;

use crate::row::Items;

const EXCEPTION: u64 = 0;

/// Publishers whose receipts are held while everyone else's are done.
pub type Exceptions = Arc<[String]>;

pub(crate) struct Mark {
    pub at_ms: u64,
    pub network: NetworkId,
    pub position: u64,
    pub except: Exceptions,
}

impl Mark {
    pub fn encode(&self, is_first_in_row: bool) -> Vec<u8> {
        let except = self.except.iter().filter(|_| is_first_in_row).map(|publisher| exception(publisher));
        let add = |bytes, pair| postcard::to_extend(&pair, bytes).expect("a Vec takes any write");
        except.chain([(self.position, self.at_ms)]).fold(Vec::new(), add)
    }
}

/// A publisher that shares another's checksum only loses its times for a while.
fn exception(publisher: &str) -> (u64, u64) {
    (EXCEPTION, crc32fast::hash(publisher.as_bytes()).into())
}

/// When the row shows the publisher's purge at `position` to have been done.
pub(crate) fn done_ms(row: Items<(u64, u64)>, publisher: &str, position: u64) -> Option<u64> {
    let exception = exception(publisher);
    let mut marks = row.flatten().take_while(|&pair| pair != exception);
    marks.find(|&(through, _)| through >= position).map(|(_, at_ms)| at_ms)
}
