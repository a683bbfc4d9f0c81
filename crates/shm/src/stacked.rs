//! Whether purges reach a reader through a guarded cache behind the one that the reader asked.

use larkspur_clock::boot_time;
use larkspur_keys::Host;
use larkspur_tier::marks;

use crate::gate::SharedGate;
use crate::request::{CacheRequest, HeaderLine, Spelling};

impl HeaderLine<'_> {
    /// Whether this line of a reply shows that another Larkspur cache had a part in it.
    pub fn is_from_cache(self) -> bool {
        let mut buffer = [0; 32];
        // No such line has a longer name.
        let Some(name) = buffer.get_mut(..self.name.len()) else { return false };
        name.copy_from_slice(self.name);
        name.make_ascii_lowercase();
        marks::is_from_another_cache(name, self.value)
    }
}

impl SharedGate {
    /// Whether a cache that gets the request `sent` obeys every purge of the `reader`'s URLs, and of their publishers' tags.
    pub fn covers(&self, sent: &CacheRequest<'_>, reader: &CacheRequest<'_>) -> bool {
        let now = boot_time();
        if let Some(region) = self.region(now).as_deref() {
            let wanted = reader.keys(region).keys;
            if !wanted.is_empty() || !region.confirmed_for(now).is_zero() {
                let obeyed = sent.keys(region).keys;
                return wanted.iter().all(|key| obeyed.contains(key));
            }
        }
        // The host may have a publisher of which the gate has not heard.
        let is_sent = |wanted: &Spelling<'_>| {
            let is_its = |host: &[u8]| Host::parse(host.trim_ascii()).ok() == Host::parse(wanted.host).ok();
            sent.urls.iter().any(|url| {
                url.target == wanted.target && (is_its(url.host) || sent.front_hosts().any(is_its))
            })
        };
        reader.urls.iter().all(is_sent)
    }
}
