//! What the gate in shared memory can tell of a page. The cache shows a copy only as it serves it.

use std::thread;
use std::time::Duration;

use larkspur_keys::{Host, Url};
use larkspur_service::inquiry::{CopyView, PageState, RequestedPage};
use larkspur_shm::{Attendance, JudgedServedCopy};

use crate::agent::Guard;
use crate::shared::SharedGateOwner;

/// How long to wait for a read of the page, so that a popular page needs no second question.
const PATIENCE: Duration = Duration::from_millis(200);

pub fn look(
    SharedGateOwner { writer: gate, observer, .. }: &SharedGateOwner,
    guard: &Guard,
    page @ RequestedPage { authority, target, .. }: &RequestedPage,
) -> PageState {
    let (publishers, Ok(host)) = (guard.publishers.current(), Host::parse(authority)) else {
        return PageState::UnknownHost;
    };
    let Some(site) = page.site(&publishers, host.as_str()) else { return PageState::UnknownHost };
    let (keys, url) = (guard.fingerprinter.publisher(site.id), Url::from_request(host, target));
    if observer.is_wanted_for(url.host()) || gate.lock().attendance() != Attendance::Guarded {
        return PageState::Unguarded;
    }
    let watch = || gate.lock().watch_for(keys.url(&url), target.as_bytes());
    if watch().is_none() {
        thread::sleep(PATIENCE);
    }
    if let Some(JudgedServedCopy { copy, verdict, since_fetch }) = watch() {
        let headers = copy.headers.iter().map(|(name, value)| (name.as_str(), value.as_slice()));
        let mut view = CopyView::new(copy.status, verdict, since_fetch, headers);
        view.variant.insert(0, "its last reader".into());
        return PageState::Copies(vec![view]);
    }
    let gate = gate.lock();
    PageState::Gate {
        was_fetched: keys.implicit(&url).all(|key| gate.may_be_carried(key)),
        is_confirmed: gate.usage().is_confirmed,
        purged_ms_ago: keys
            .implicit(&url)
            .filter_map(|key| gate.since_purge(key))
            .min()
            .map(|age| age.as_millis() as u64),
    }
}
