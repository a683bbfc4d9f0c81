//! Judges a copy that may have been stored under another release's rules.

use larkspur_shm::{CacheRequest, HeaderLine, SharedGate};

use crate::visit::Visit;

impl Visit {
    /// As [`Self::judge`], for a cache whose copies outlive its module. Another release may have stored a reply that this
    /// one would not, or under fewer tags. Such a copy loses its `stamp`. `stored` gives the lines that the origin sent.
    pub fn judge_stored<'a, Lines: Iterator<Item = HeaderLine<'a>>>(
        &mut self,
        gate: &SharedGate,
        request: &CacheRequest<'_>,
        stamp: &mut &[u8],
        stored: impl FnOnce() -> Lines,
    ) -> bool {
        let is_allowed = self.judge(gate, request, stamp);
        if self.found.is_some_and(|found| found.is_inherited && !found.may_be_hidden)
            && !gate.reads_alike(stamp, stored())
        {
            *stamp = &[];
            return self.judge(gate, request, stamp);
        }
        is_allowed
    }
}
