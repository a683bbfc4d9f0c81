//! What the gate in shared memory can tell of a page. The cache never says what it has stored or evicted.

use larkspur_keys::{Host, Url};
use larkspur_service::inquiry::{Holding, Page};
use larkspur_shm::{Attendance, Writer};

use crate::agent::Guard;

pub fn look(gate: &Writer, guard: &Guard, page @ Page { authority, target, .. }: &Page) -> Holding {
    let (publishers, Ok(host)) = (guard.publishers.current(), Host::parse(authority)) else {
        return Holding::UnknownHost;
    };
    let Some(site) = page.site(&publishers, host.as_str()) else { return Holding::UnknownHost };
    let (keys, url) = (guard.fingerprinter.publisher(&site.publisher.id), Url::from_request(host, target));
    if gate.attendance() != Attendance::Guarded {
        return Holding::Unguarded;
    }
    Holding::Gate {
        was_fetched: keys.implicit(&url).all(|key| gate.may_be_carried(key)),
        is_confirmed: gate.usage().is_confirmed,
        purged_ms_ago: keys
            .implicit(&url)
            .filter_map(|key| gate.since_purge(key))
            .min()
            .map(|age| age.as_millis() as u64),
    }
}
