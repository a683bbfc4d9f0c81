//! What the cache holds of a page, for `larkspur explain`. Looking does not count as a read.

use std::time::Duration;

use larkspur_keys::Host;
use larkspur_service::inquiry::{CopyState, CopyView, PageState, RequestedPage};
use larkspur_types::Time;

use crate::Proxy;
use crate::cache::Object;
use crate::read::store_key;
use crate::rules::partition::Partition;

impl Proxy {
    /// With a disk, it blocks.
    pub fn look(&self, page @ RequestedPage { authority, target, .. }: &RequestedPage) -> PageState {
        let publishers = self.publishers.current();
        let Some(site) = Host::parse(authority).ok().and_then(|host| page.site(&publishers, host.as_str()))
        else {
            return PageState::UnknownHost;
        };
        let mut copies = Vec::new();
        let ways = [(true, false), (false, false), (true, true), (false, true)];
        for (spelling, (is_https, is_authorised)) in
            spellings(authority).flat_map(|it| ways.map(|way| (it.clone(), way)))
        {
            let key = store_key(spelling.as_bytes(), is_https, is_authorised, site, target);
            let stem = [&key, Partition::MARK.as_bytes()].concat();
            let own = (&key[..], Vec::from_iter(self.store.peek(&key)), false);
            for (key, resources, is_childs) in [own, (&stem, self.store.peek_partitions(&stem), true)] {
                let on_disk = resources.is_empty().then(|| self.look_on_disk(key, site)).flatten();
                for object in resources.iter().flat_map(|it| it.objects()).chain(on_disk.iter().flatten()) {
                    let mut variant = vec![
                        if is_childs {
                            "children"
                        } else if is_https {
                            "https"
                        } else {
                            "http"
                        }
                        .to_owned(),
                    ];
                    variant.extend((spelling != *authority).then(|| format!("host {spelling}")));
                    variant.extend(is_authorised.then(|| "authorization".into()));
                    variant.extend(object.variant.names().map(ToString::to_string));
                    copies.push(view(object, variant, self.clock.now()));
                }
            }
        }
        PageState::Copies(copies)
    }
}

/// Copies are stored by `Host` as it was sent, and a question comes without a final dot or a usual port.
fn spellings(authority: &str) -> impl Iterator<Item = String> {
    let (host, ports) = match authority.rfind(':') {
        Some(colon) => (&authority[..colon], vec![&authority[colon..]]),
        None => (authority, vec!["", ":80", ":443"]),
    };
    ports.into_iter().flat_map(move |port| ["", "."].map(|dot| format!("{host}{dot}{port}")))
}

fn view(object: &Object, variant: Vec<String>, now: Time) -> CopyView {
    let elapsed = object.elapsed(now);
    let headers =
        object.headers.iter().chain(&object.hidden).map(|(name, value)| (name.as_str(), value.as_bytes()));
    let view = CopyView::new(object.status.as_u16(), object.stamp.check(now), elapsed, headers);
    let is_expired =
        view.state == CopyState::Served && object.freshness.stale_window(elapsed, false).is_none();
    let state = if is_expired { CopyState::Expired } else { view.state };
    CopyView { variant, state, origin_age_s: object.freshness.age(Duration::ZERO), ..view }
}
