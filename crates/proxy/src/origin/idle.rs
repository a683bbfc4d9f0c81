//! Origin connections that wait for their next request.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_service::pool::{FairPool, PoolShare};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::route::{OriginConnection, OriginRoute};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub struct IdleConnections {
    state: Mutex<IdleState>,
    memory: FairPool<OriginRoute>,
}

#[derive(Default)]
struct IdleState {
    /// The most recently used last.
    by_route: HashMap<OriginRoute, Vec<Parked>>,
    is_swept: bool,
}

struct Parked {
    connection: OriginConnection,
    until: Instant,
    _memory: PoolShare<OriginRoute>,
}

impl Parked {
    fn is_usable(&self) -> bool {
        !self.connection.sender.is_closed() && Instant::now() < self.until
    }
}

impl IdleConnections {
    pub fn new(bytes: usize) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), memory: FairPool::new(bytes) })
    }

    /// Takes an idle connection. Any that lead to an address which the origin no longer has are closed on the way.
    pub fn take(&self, route: &OriginRoute, addresses: &[IpAddr]) -> Option<OriginConnection> {
        let mut state = self.state.lock();
        let parked = state.by_route.get_mut(route)?;
        std::iter::from_fn(|| parked.pop())
            .find(|parked| parked.is_usable() && addresses.contains(&parked.connection.address))
            .map(|parked| parked.connection)
    }

    /// Whatever killed one connection, such as a firewall or a restart, has probably killed the older ones.
    pub fn close_all(&self, route: &OriginRoute) {
        self.state.lock().by_route.remove(route);
    }

    /// Keeps the connection once its reply has been read to the end.
    pub async fn park(self: Arc<Self>, route: OriginRoute, mut connection: OriginConnection) {
        if connection.sender.ready().await.is_err() {
            return;
        }
        let Some(memory) = self.memory.lease(route.clone(), route.connection_bytes()) else { return };
        let parked = Parked { connection, until: Instant::now() + route.idle_timeout(), _memory: memory };
        let mut state = self.state.lock();
        state.by_route.entry(route).or_default().push(parked);
        if !std::mem::replace(&mut state.is_swept, true) {
            tokio::spawn(Arc::clone(&self).sweep());
        }
    }

    async fn sweep(self: Arc<Self>) {
        loop {
            sleep(SWEEP_INTERVAL).await;
            let mut state = self.state.lock();
            state.by_route.retain(|_, parked| {
                parked.retain(Parked::is_usable);
                !parked.is_empty()
            });
            if state.by_route.is_empty() {
                state.is_swept = false;
                return;
            }
        }
    }
}
