//! A server's own address, where its config leaves that open. It is found at each start, and again while the server is
//! not confirmed. Every other node knows a process by its address, so at a new one the daemon starts again.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use larkspur_credentials::{IntakeKeys, Mac, MacKey, ServerId};
use larkspur_runtime::{Machine, Protocol};
use tokio_util::sync::CancellationToken;

use super::contacts::present_in;
use super::messages::{RekeyMessage, SEEN_AT, WHERE_AM_I};
use crate::intake_entry::socket_to;
use crate::memory::Memory;
use crate::{NodeConfig, NodeKeys, RoleSettings, random_u64};

const INTERVAL: Duration = Duration::from_secs(4);
/// Longer than the round trip to the furthest intake.
const PATIENCE: Duration = Duration::from_millis(700);

#[derive(Clone)]
pub(crate) struct Whereabouts {
    own: IpAddr,
    is_behind_nat: bool,
    /// Of both families, if the intakes' names have both.
    intakes: Vec<SocketAddr>,
    has_moved: Arc<AtomicBool>,
}

/// The server's address, if that is not the one which loading its config has guessed.
pub fn find_address<S: RoleSettings>(config: &NodeConfig<S>) -> Result<Option<IpAddr>> {
    let keys = NodeKeys::of(config)?;
    Ok(Whereabouts::of(config, &Memory::open(config, &keys)).and_then(|it| it.find_other(&keys)))
}

impl Whereabouts {
    /// `None` if the address is fixed.
    pub fn of<S>(config: &NodeConfig<S>, memory: &Memory) -> Option<Self> {
        let mut intakes = Some(config.ways_in.clone()).filter(|ways| !ways.is_empty())?;
        let remembered = memory.roster().map(|signed| present_in(&signed.roster)).unwrap_or_default();
        intakes.extend(remembered.into_iter().filter(|address| !config.ways_in.contains(address)));
        let has_moved = Arc::clone(&config.has_moved);
        Some(Self { own: config.address.ip(), is_behind_nat: config.nat, intakes, has_moved })
    }

    /// One way that still gives its own address is enough to stay.
    fn find_other(&self, keys: &NodeKeys) -> Option<IpAddr> {
        let edge = &keys.edge.as_ref()?.secrets;
        let (id, keys) = (ServerId::named(&edge.name), &edge.trading_keys());
        let is_own_family = |intake: &&SocketAddr| intake.is_ipv4() == self.own.is_ipv4();
        let mut found = Vec::new();
        // Only an intake can tell the address beyond NAT, and which family the network has.
        if self.is_behind_nat || !self.intakes.iter().all(|intake| is_own_family(&intake)) {
            std::thread::scope(|scope| {
                let ask = |&intake| scope.spawn(move || self.ask(intake, id, keys));
                let asks = Vec::from_iter(self.intakes.iter().map(ask));
                found.extend(asks.into_iter().filter_map(|ask| ask.join().expect("an ask does not panic")));
            });
        }
        if found.is_empty() && !self.is_behind_nat {
            let sockets = self.intakes.iter().filter(is_own_family).filter_map(|&intake| socket_to(intake));
            found.extend(sockets.filter_map(|socket| Some(socket.local_addr().ok()?.ip())));
        }
        found.first().copied().filter(|_| !found.contains(&self.own))
    }

    /// This server's address on the way to that intake, if it answers.
    fn ask(&self, intake: SocketAddr, edge: ServerId, keys: &[MacKey]) -> Option<IpAddr> {
        let (socket, nonce, mut reply) = (socket_to(intake)?, random_u64(), [0; 64]);
        socket.set_read_timeout(Some(PATIENCE)).ok()?;
        for key in keys {
            socket.send(&RekeyMessage::WhereAmI(edge, nonce, key.mac(WHERE_AM_I, &nonce)).encode()).ok()?;
        }
        let length = socket.recv(&mut reply).ok()?;
        let RekeyMessage::SeenAt(seen, mac) = RekeyMessage::decode(&reply[..length])? else { return None };
        let own = if self.is_behind_nat { seen } else { socket.local_addr().ok()?.ip() };
        keys.iter().any(|key| key.verify(SEEN_AT, &(nonce, seen), &mac)).then_some(own)
    }

    /// A confirmed server stays as it is, since a new process has lost the pages in its memory.
    pub async fn watch<M: Machine>(
        self,
        protocol: Protocol<M>,
        keys: impl Fn() -> NodeKeys,
        shutdown: CancellationToken,
    ) {
        let address = loop {
            tokio::time::sleep(INTERVAL).await;
            let age_ms =
                protocol.call(|machine, now| machine.brief_report(now).node().confirmation_age_ms).await;
            if age_ms.is_some_and(|age| age.is_none_or(|ms| Duration::from_millis(ms) > INTERVAL / 2)) {
                let (this, keys) = (self.clone(), keys());
                if let Ok(Some(address)) = tokio::task::spawn_blocking(move || this.find_other(&keys)).await {
                    break address;
                }
            }
        };
        if !shutdown.is_cancelled() {
            tracing::warn!(%address, "this server's address has changed, so it starts again");
            self.has_moved.store(true, Ordering::Relaxed);
            shutdown.cancel();
        }
    }
}

/// An intake's answer to a server whose question came from `source`.
pub fn seen_at(
    source: IpAddr,
    (edge, nonce, mac): (ServerId, u64, Mac),
    keys: &IntakeKeys,
) -> Option<RekeyMessage> {
    let mut own = keys.generations().into_iter().flatten().map(|key| MacKey::new(&key.server_secret(edge)));
    let key = own.find(|key| key.verify(WHERE_AM_I, &nonce, &mac))?;
    Some(RekeyMessage::SeenAt(source, key.mac(SEEN_AT, &(nonce, source))))
}
