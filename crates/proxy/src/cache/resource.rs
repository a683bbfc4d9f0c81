//! The variants of one URL, and which of them a request selects.

use std::sync::Arc;

use http::HeaderMap;
use larkspur_gate::Stamp;
use larkspur_types::Time;
use smallvec::SmallVec;

use super::Object;
use crate::rules::credentials;
use crate::rules::freshness::is_failure;

/// Newest first.
pub type Objects = SmallVec<[Arc<Object>; 1]>;

/// All that is held for one URL.
#[derive(Clone, Default)]
pub struct Resource {
    pub(super) objects: Objects,
    /// Copies whose bodies are arriving, each with the one to put back if its body breaks off.
    pub(super) displaced: Vec<(Arc<Object>, Arc<Object>)>,
    pub(super) unshared: Option<Arc<Unshared>>,
    /// The origin has told a child that its copy is current, and no reply has been stored since.
    pub(super) is_missing: bool,
    /// The disk lacks nothing that is worth writing.
    pub(super) is_saved: bool,
}

/// For a time, or until a purge, replies are expected to be of no use to other readers.
pub struct Unshared {
    pub until: Time,
    pub stamp: Stamp,
    /// A reply to credentials tells nothing of what guests will get.
    pub had_credentials: bool,
    /// It may have been for one reader, so others still ask for the whole page. They only do not wait for each other.
    pub is_refusal: bool,
}

fn hides(newer: &Object, older: &Object) -> bool {
    newer.variant.overlaps(&older.variant)
        && (!newer.stamp.may_store() || newer.content().is_some() && !is_failure(newer.status))
}

impl Resource {
    pub fn select(&self, request: &HeaderMap) -> Option<&Arc<Object>> {
        self.objects.iter().find(|object| object.variant.matches(request))
    }

    /// As [`Self::select`], but while that copy awaits trailers it is the one before, which may be served stale. That one
    /// may lack a key that was purged, so it counts only while no purge has named the new one.
    pub fn select_ready(&self, request: &HeaderMap) -> Option<&Arc<Object>> {
        let newest = self.select(request)?;
        let earlier =
            self.displaced_by(newest).filter(|_| newest.awaits_trailers() && newest.stamp.may_store());
        earlier.filter(|old| old.variant.matches(request)).or(Some(newest))
    }

    pub(super) fn displaced_by(&self, object: &Arc<Object>) -> Option<&Arc<Object>> {
        self.displaced.iter().find(|(new, _)| Arc::ptr_eq(new, object)).map(|(_, old)| old)
    }

    /// Drops each older variant that shares readers with a whole or purged copy. Those readers would go back to it once
    /// that copy had gone.
    pub(super) fn drop_hidden(&mut self) {
        let mut newer = Objects::new();
        self.objects.retain(|object| {
            let is_hidden = newer.iter().any(|newer| hides(newer, object));
            newer.push(Arc::clone(object));
            !is_hidden
        });
    }

    /// Puts `new` in place of the copies that `request` selects. Older variants that those hid go too, if `new` is for
    /// other readers and so would not hide them.
    pub(super) fn replace(&mut self, request: &HeaderMap, new: &Arc<Object>) {
        let mut unlike = Objects::new();
        self.objects.retain(|held| {
            let is_replaced = held.variant.matches(request);
            unlike.extend((is_replaced && held.variant != new.variant).then(|| Arc::clone(held)));
            !is_replaced && !unlike.iter().any(|newer| newer.variant.overlaps(&held.variant))
        });
        self.objects.insert(0, Arc::clone(new));
    }

    pub(super) fn is_arriving(&self) -> bool {
        self.objects.iter().any(|object| object.content().is_none())
    }

    pub fn objects(&self) -> &[Arc<Object>] {
        &self.objects
    }

    pub fn newest(&self) -> Option<&Arc<Object>> {
        self.objects.first()
    }

    /// Whether a shield should fetch the page whole. Even an old mark shows that this may be in vain.
    pub fn lacks_page(&self) -> bool {
        self.is_missing && self.unshared.as_ref().is_none_or(|mark| mark.is_refusal)
    }

    /// The mark, if it holds for this request.
    pub fn unshared(&self, request: &HeaderMap, now: Time) -> Option<&Unshared> {
        self.unshared.as_deref().filter(|mark| {
            now < mark.until
                && mark.stamp.may_store()
                && (!mark.had_credentials || credentials::are_in(request))
        })
    }
}
