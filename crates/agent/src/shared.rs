//! Writes to the gate in shared memory.

use std::sync::Arc;

use larkspur_keys::{Fingerprinter, Host};
use larkspur_protocol::FrameRef;
use larkspur_publishers::Publishers;
use larkspur_service::CancellationToken;
use larkspur_shm::Writer;
use larkspur_types::Time;
use parking_lot::Mutex;

use crate::sink::Sink;

pub struct Shared {
    /// The lock is among the agent's own threads. No cache ever takes it.
    pub writer: Mutex<Writer>,
    /// Fires if a host does not fit.
    pub overflow: CancellationToken,
}

impl Sink for Shared {
    fn apply(&self, frame: &FrameRef<'_>, issued_by: Time) {
        self.writer.lock().apply(frame.purges(), issued_by);
    }

    fn invalidate_all(&self) {
        self.writer.lock().invalidate_all();
    }

    fn confirm(&self, as_of: Time) {
        self.writer.lock().confirm(as_of);
    }

    fn prepare(&self, fingerprinter: &Fingerprinter, old: &Publishers, new: &Publishers, now: Time) {
        let parse = |name: &str| Host::parse_pattern(name).expect("the table holds only valid hosts");
        for name in old.iter().flat_map(|publisher| &publisher.hosts) {
            if new.listed(name).is_none() {
                self.writer.lock().remove_host(&parse(name));
            }
        }
        for publisher in new.iter() {
            let bound_since =
                |table: &Publishers| table.entry(&publisher.id).map_or(0, |entry| entry.bound_since);
            let has_new_bound = bound_since(old) != bound_since(new);
            for name in &publisher.hosts {
                let tenure = |table: &Publishers| {
                    table.listed(name).map(|site| (site.generation, Arc::clone(site.publisher)))
                };
                let has_moved =
                    tenure(old).zip(tenure(new)).is_none_or(|(was, is)| was.0 != is.0 || was.1.id != is.1.id);
                if has_moved
                    && !self.writer.lock().set_owner(&parse(name), fingerprinter.publisher(&publisher.id))
                {
                    return self.overflow.cancel();
                }
                if has_new_bound || has_moved && bound_since(new) > 0 {
                    self.writer.lock().set_bound(&parse(name), publisher.staleness_bound(), now);
                }
            }
        }
    }
}
