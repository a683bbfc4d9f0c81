//! Reads a copy again that was stored under another release's rules.

use http::{HeaderMap, HeaderName, StatusCode};
use larkspur_keys::{PublisherKeys, Url};
use larkspur_tier::marks;

use crate::cache::Object;
use crate::rules::vary::Variant;
use crate::rules::{fields, freshness, tags};

/// Whether this release would have stored the copy under no further key, for as many readers, and for as long.
pub fn reads_alike(object: &Object, keys: &PublisherKeys, url: &Url, default_ttl_s: u64) -> bool {
    let mut reply = object.headers.clone();
    reply.extend(object.hidden.clone());
    let Some(tags) = tags::fingerprints(&reply, keys) else { return false };
    let groups = tags::groups(&reply, "cache-groups", keys, url.host());
    // The copy's own request is gone, and this reader's credentials say nothing of it.
    let request = HeaderMap::new();
    // A shield keeps its children's slices as pages.
    let status = if object.status == StatusCode::PARTIAL_CONTENT { StatusCode::OK } else { object.status };
    let may_store = freshness::storable(status, &reply, &request, default_ttl_s).is_some_and(|it| {
        it.freshness.lasts_as_long_as(&object.freshness)
            && (!it.is_for_guests || object.variant.is_for_guests())
            && it.unshared_fields.iter().all(|name| !object.headers.contains_key(name))
    });
    let is_selected_by = |name: &HeaderName| object.variant.names().any(|own| own == name);
    may_store
        && Variant::of(&reply, &request).is_some_and(|variant| variant.names().all(is_selected_by))
        && !fields::has_mark(&reply, marks::is_from_another_cache)
        && tags.into_iter().chain(groups).chain(keys.implicit(url)).all(|key| object.stamp.carries(key))
}
