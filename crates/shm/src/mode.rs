//! Whether a request is only observed. That goes by the same hosts as its keys.

use larkspur_keys::Host;
use larkspur_types::Time;

use crate::region::Region;
use crate::request::CacheRequest;

impl CacheRequest<'_> {
    /// See [`crate::SharedGate::observed_since`].
    #[inline]
    pub(crate) fn observed_since(&self, region: &Region) -> Option<Time> {
        let spells = region.spells();
        // First, since the agent gives each host its entry before it clears this.
        let of_others = spells.since(|| None);
        if spells.has_entries() { self.listed_since(region) } else { of_others }
    }

    fn listed_since(&self, region: &Region) -> Option<Time> {
        let since =
            |host: Option<&Host>| region.spells().since(|| Some(region.ownership_key(host?).to_bits()));
        let is_owned =
            |host: &Host| region.ownership_keys(host).any(|key| region.hosts().find(key).is_some());
        // A target that is a whole URL names a second host.
        let sent = self.urls.first().filter(|url| url.target.starts_with(b"/"));
        let Some(sent) = sent.and_then(|url| Host::parse(url.host).ok()) else { return since(None) };
        if let own @ Some(_) = since(Some(&sent)) {
            return own;
        }
        if is_owned(&sent) {
            return None;
        }
        let named = Vec::from_iter(self.urls.iter().flat_map(|url| Host::parse(url.host)));
        let fronts = Vec::from_iter(self.front_hosts().flat_map(Host::parse));
        let twins = named.iter().chain(fronts.first()).map(Host::www_twin).collect();
        let owned = [named, fronts, twins].map(|hosts| Vec::from_iter(hosts.into_iter().filter(is_owned)));
        let hosts = owned.into_iter().find(|hosts| !hosts.is_empty())?;
        hosts.iter().try_fold(Time::ZERO, |latest, host| Some(latest.max(since(Some(host))?)))
    }
}
