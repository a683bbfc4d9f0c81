//! The newest requests in brief. Nearly every receipt is for one of them, and so needs no disk.

use std::collections::VecDeque;

use larkspur_protocol::PurgeId;

use crate::keys::BRIEF_KEY_BYTES;
use crate::record::{RecordedRequest, Spot};
use crate::records::Records;

/// A look-up reads the list of pages, and then one or two of them.
const PAGE_BYTES: usize = 60 << 10;
/// About 120,000 requests of one URL.
const PAGES: usize = 256;

/// The newest page is first.
#[derive(Default)]
pub(crate) struct RecentRequests(VecDeque<Records>);

impl RecentRequests {
    pub fn push(&mut self, spot: Spot, request: &RecordedRequest) {
        if self.0.front().is_none_or(|page| page.bytes() >= PAGE_BYTES) {
            let mut page = self.0.drain(self.0.len().min(PAGES - 1)..).next().unwrap_or_default();
            page.clear(2 * PAGE_BYTES);
            self.0.push_front(page);
        }
        if request.keys.bytes() <= BRIEF_KEY_BYTES {
            self.0[0].push(spot, request);
        } else {
            let (publisher, keys) = (request.publisher.clone(), request.keys.shortened(BRIEF_KEY_BYTES));
            self.0[0].push(spot, &RecordedRequest { publisher, keys, ..*request });
        }
    }

    pub fn find(&self, id: PurgeId) -> Option<RecordedRequest> {
        self.0.iter().find_map(|page| page.find(id))
    }
}
