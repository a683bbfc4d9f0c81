//! The addresses of origins, from the system's resolver.
//!
//! A name has one lookup at a time, so one whose servers are dead holds one thread and delays no other.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout_at};

/// The resolver does not tell a record's lifetime, so it is asked often, and its own cache obeys that.
const REFRESH_AFTER: Duration = Duration::from_secs(1);
/// How long a lookup may delay requests that could use the last addresses.
const PATIENCE: Duration = Duration::from_millis(250);
/// How long addresses outlive their name's servers. In time they may become a stranger's.
const KEEP_FOR: Duration = Duration::from_secs(3600);

pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync>;

pub struct DnsCache {
    resolver: Resolver,
    /// Only operators name origins, so readers cannot grow it.
    names: Mutex<HashMap<Box<str>, Arc<Mutex<DnsEntry>>>>,
}

#[derive(Default)]
struct DnsEntry {
    found: Option<(Instant, Vec<IpAddr>)>,
    lookup: Option<Arc<DnsLookup>>,
}

struct DnsLookup {
    began: Instant,
    ended: SetOnce<Instant>,
}

impl DnsEntry {
    fn addresses(&self) -> Option<&Vec<IpAddr>> {
        self.found.as_ref().filter(|(at, _)| at.elapsed() < KEEP_FOR).map(|(_, addresses)| addresses)
    }
}

pub fn system_resolver() -> Resolver {
    Arc::new(|host| Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect()))
}

impl DnsCache {
    pub fn new(resolver: Resolver) -> Self {
        Self { resolver, names: Mutex::default() }
    }

    /// In the order in which to try them.
    pub async fn addresses(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(vec![address]);
        }
        let name = Arc::clone(self.names.lock().entry(host.into()).or_default());
        let (lookup, has_fallback) = {
            let mut state = name.lock();
            state.lookup.take_if(|last| last.ended.get().is_some_and(|at| at.elapsed() >= REFRESH_AFTER));
            let lookup = Arc::clone(state.lookup.get_or_insert_with(|| self.look_up(host, &name)));
            (lookup, state.addresses().is_some())
        };
        if has_fallback {
            let _ = timeout_at(lookup.began + PATIENCE, lookup.ended.wait()).await;
        } else {
            lookup.ended.wait().await;
        }
        name.lock().addresses().cloned().ok_or_else(|| io::Error::other("the name has no address"))
    }

    /// Puts first an address that has answered, so that a silent one delays only the first connection.
    pub fn prefer(&self, host: &str, address: IpAddr) {
        if let Some(name) = self.names.lock().get(host)
            && let Some((_, addresses)) = &mut name.lock().found
        {
            addresses.sort_by_key(|&other| other != address);
        }
    }

    fn look_up(&self, host: &str, name: &Arc<Mutex<DnsEntry>>) -> Arc<DnsLookup> {
        let lookup = Arc::new(DnsLookup { began: Instant::now(), ended: SetOnce::new() });
        let (resolver, host) = (Arc::clone(&self.resolver), host.to_owned());
        let (name, running) = (Arc::clone(name), Arc::clone(&lookup));
        tokio::task::spawn_blocking(move || {
            match resolver(&host) {
                Ok(mut addresses) => {
                    let mut name = name.lock();
                    let preferred = name.addresses().and_then(|old| old.first().copied());
                    addresses.sort_by_key(|&address| Some(address) != preferred);
                    name.found = Some((Instant::now(), addresses));
                }
                Err(error) => tracing::debug!(host, %error, "cannot look up an origin"),
            }
            let _ = running.ended.set(Instant::now());
        });
        lookup
    }
}
