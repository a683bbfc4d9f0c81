//! What all of a cache's requests share.

use std::sync::Arc;

use anyhow::Result;
use ipnet::IpNet;
use larkspur_agent::{Guard, OriginLease};
use larkspur_gate::{Fetch, Gate};
use larkspur_keys::Fingerprinter;
use larkspur_runtime::{Clock, FreezeWatch};
use larkspur_service::http::ConnectionBudget;
use larkspur_service::{LivePublishers, PerPublisher};
use larkspur_tier::AppliedSet;
use larkspur_types::Time;

use crate::EdgeSettings;
use crate::cache::{MemoryBudget, MemoryCache, Object};
use crate::disk::DiskCache;
use crate::flight::Flights;
use crate::forwarders::Forwarders;
use crate::metrics::ProxyMetrics;
use crate::origin::OriginClient;
use crate::read::ReaderRequest;
use crate::shares::Shares;
use crate::shields::Shields;
use crate::slow_readers::SlowReaders;
use crate::throttles::Throttles;
use crate::waiting::Waiting;

/// The cache and its HTTP side. Whoever holds a clone of the gate feeds it purges and confirmations.
pub struct Proxy {
    pub(crate) gate: Gate,
    pub(crate) clock: Clock,
    pub(crate) freezes: FreezeWatch,
    pub(crate) store: MemoryCache,
    pub(crate) budget: MemoryBudget,
    pub(crate) shares: Shares,
    pub(crate) readers: Arc<ConnectionBudget>,
    pub(crate) waiting: Waiting,
    pub(crate) slow_readers: Arc<SlowReaders>,
    pub(crate) flights: Flights,
    pub(crate) origins: Arc<OriginClient>,
    pub(crate) throttles: Throttles,
    pub(crate) shields: Shields,
    pub(crate) forwarders: Forwarders,
    pub(crate) keys: Arc<parking_lot::RwLock<larkspur_service::CacheKeys>>,
    pub(crate) applied_set: Arc<AppliedSet>,
    pub(crate) metrics: ProxyMetrics,
    /// Requests and hits.
    pub(crate) per_publisher: PerPublisher<2>,
    pub(crate) name: larkspur_service::ReplyName,
    pub(crate) default_ttl_s: u64,
    pub(crate) trusted_proxies: Vec<IpNet>,
    pub(crate) purge_intakes: Vec<url::Url>,
    pub(crate) publishers: LivePublishers,
    pub(crate) origin_lease: OriginLease,
    pub(crate) started: Time,
    pub(crate) draining: Arc<std::sync::atomic::AtomicBool>,
    pub(crate) fingerprinter: Fingerprinter,
}

impl Proxy {
    pub fn new(settings: &EdgeSettings, guard: Guard) -> Result<Arc<Self>> {
        let Guard { gate, clock, publishers, origin_lease, fingerprinter, applied_set, keys, name, draining } =
            guard;
        let shares = Shares::of(settings.memory_mib);
        if settings.disk_mib == 0 {
            gate.tables().set_quota(shares.memory_gate);
        }
        let origins = Arc::new(OriginClient::new(settings, shares, clock.clone())?);
        let metrics = ProxyMetrics::default();
        let disk = DiskCache::open(settings, shares.disk_transfers, &gate, &clock, &metrics.disk)?;
        Ok(Arc::new(Self {
            // A quarter more than the largest body leaves room for its headers and keys.
            store: MemoryCache::new(shares.copies, shares.largest_body + shares.largest_body / 4, disk),
            budget: MemoryBudget::new(shares),
            shares,
            readers: ConnectionBudget::new(shares.reader_files, shares.readers),
            waiting: Waiting::new(shares),
            slow_readers: SlowReaders::new(shares.readers, settings.max_fetches.min(shares.fetch_files)),
            freezes: FreezeWatch::new(clock.clone()),
            flights: Flights::default(),
            shields: Shields::new(&settings.shields, &origins),
            forwarders: Forwarders::new(&settings.called_at, settings.called_at_checked.clone())?,
            throttles: Throttles::new(settings, shares.throttles, clock.clone()),
            keys,
            origins,
            applied_set,
            metrics,
            per_publisher: PerPublisher::new([
                ("publisher_requests", "Requests, for the busiest publishers"),
                ("publisher_hits", "Reads served at once from a fresh copy, for the busiest publishers"),
            ]),
            name,
            default_ttl_s: settings.default_ttl_s,
            trusted_proxies: settings.trusted_proxies.clone(),
            purge_intakes: settings.purge_intakes.clone(),
            started: clock.now(),
            gate,
            clock,
            publishers,
            origin_lease,
            draining,
            fingerprinter,
        }))
    }

    pub(crate) fn begin_fetch(&self, read: &ReaderRequest, now: Time) -> Fetch {
        self.gate.begin_fetch(now, read.publisher.implicit(&read.url))
    }

    /// The copy that a read would be given, were it fresh. Looking does not count as reading it.
    pub(crate) fn held(&self, read: &ReaderRequest) -> Option<Arc<Object>> {
        let resource = self.store.peek(&read.key)?;
        resource.select(&read.headers).filter(|held| read.allows_body(held)).cloned()
    }

    /// The copy that a read gets if the origin fails, and why. A child gets the failure, and goes by its own rules.
    pub(crate) fn fallback(&self, read: &ReaderRequest, now: Time) -> Option<(&'static str, Arc<Object>)> {
        let resource = self.store.peek(&read.key).filter(|_| read.child.is_none())?;
        let held = resource.select_ready(&read.headers)?;
        Some((held.serves_stale(now, true)?, Arc::clone(held)))
    }
}
