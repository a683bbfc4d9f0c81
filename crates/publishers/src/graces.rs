//! Notes each version that lowers `serve_stale_s` for a host, or gives it another publisher or origin. An edge that is
//! cut off goes by the former value, and so must the receipts of whoever has the host now.

use std::sync::Arc;

use crate::{Change, FormerGrace, Publishers};

impl FormerGrace {
    fn includes(self, other: Self) -> bool {
        self.version >= other.version && self.seconds >= other.seconds
    }

    /// Keeps only the graces that no other includes.
    pub(crate) fn add_to(self, graces: &mut Vec<Self>) {
        if !graces.iter().any(|known| known.includes(self)) {
            graces.retain(|&known| !self.includes(known));
            graces.push(self);
        }
    }
}

impl Publishers {
    pub fn former_graces(&self, id: &str) -> &[FormerGrace] {
        self.former_graces.get(id).map_or(&[], Vec::as_slice)
    }

    /// The publishers that serve stale or have former graces, perhaps with repeats.
    pub fn with_graces(&self) -> impl Iterator<Item = &String> {
        self.serving_stale.iter().map(|entry| &entry.publisher.id).chain(self.former_graces.keys())
    }

    /// `change` has made this version out of `old`.
    pub(crate) fn note_lower_graces(&mut self, old: &Self, change: &Change) {
        for (id, graces) in &change.former_graces {
            graces
                .iter()
                .for_each(|&grace| self.note_grace(id, FormerGrace { version: self.version, ..grace }));
        }
        for (id, new) in &change.updates {
            let Some(was) = old.by_id(id) else { continue };
            if new.as_ref().is_none_or(|new| {
                new.serve_stale_s < was.serve_stale_s
                    || new.origin != was.origin
                    || old
                        .host_edit(id, Some(new))
                        .removed
                        .iter()
                        .any(|host| self.listed(host).is_none_or(|site| site.publisher.id != *id))
            }) {
                self.note_grace(
                    id,
                    FormerGrace { version: self.version, seconds: was.serve_stale_s.unwrap_or(0) },
                );
            }
        }
    }

    /// Each with the present owner of `host`. The former one may have given it up before `old`.
    pub(crate) fn graces_passed_on(
        &self,
        old: &Self,
        host: &str,
        former_owner: &str,
    ) -> Vec<(String, FormerGrace)> {
        let owner = self.by_host(host).map(|site| &site.publisher.id).filter(|&id| id != former_owner);
        let seconds = old.by_host(host).and_then(|site| site.publisher.serve_stale_s);
        let last = seconds.map(|seconds| FormerGrace { version: self.version, seconds });
        let graces = self.former_graces(former_owner).iter().copied().chain(last);
        graces.filter_map(|grace| Some((owner?.clone(), grace))).collect()
    }

    pub(crate) fn note_grace(&mut self, id: &str, grace: FormerGrace) {
        if grace.seconds > 0 && !self.former_graces(id).iter().any(|known| known.includes(grace)) {
            grace.add_to(Arc::make_mut(&mut self.former_graces).entry(id.into()).or_default());
        }
    }
}
