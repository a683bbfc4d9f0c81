//! How a batch reaches an intake that its courier cannot, and how the answer comes back.

use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_types::Time;
use larkspur_wire::{AskBatch, Body, Context, GrantBatch};

use super::paths::IntakePath;
use crate::multicast::{Membership, Overlay};

/// A detour goes up the route of the intake's own stream, which only feeders know.
pub(super) fn first_hop(
    now: Time,
    path: IntakePath,
    city: &Membership,
    cx: &mut Context,
) -> Option<SocketAddr> {
    let address = cx.roster().has(path.intake).then(|| intake_address(path.intake, city.overlay(), cx))?;
    match city.overlay() {
        _ if !path.is_detour => Some(address),
        Some(overlay) => overlay.upstream(now, path.intake).filter(|&next| next != address),
        None => cx.rng.choice(city.feeders()).copied().filter(|_| city.is_courier()),
    }
}

/// Only those who talk to other cities learn the new address of an intake that was replaced.
pub fn intake_address(intake: u8, overlay: Option<&Overlay>, cx: &Context) -> SocketAddr {
    overlay.map_or(cx.config().intakes[usize::from(intake)], |overlay| overlay.intake_address(intake))
}

/// Passes another courier's batch one hop along its detour. The trail's size ends any loop.
pub fn pass_up(
    now: Time,
    from: SocketAddr,
    mut batch: Box<AskBatch>,
    overlay: Option<&Overlay>,
    cx: &mut Context,
    network: &mut impl Network,
) {
    let next = overlay.and_then(|overlay| overlay.upstream(now, batch.intake));
    let next = next.unwrap_or(intake_address(batch.intake, overlay, cx));
    if batch.trail.try_push(from).is_ok() {
        cx.outbox.send(next, &Body::LeaseAsks(batch), network);
    }
}

/// Passes an answer one hop back along its trail, or returns it if it has arrived.
pub fn pass_down(
    mut batch: Box<GrantBatch>,
    cx: &mut Context,
    network: &mut impl Network,
) -> Option<GrantBatch> {
    let Some(next) = batch.trail.pop() else { return Some(*batch) };
    cx.outbox.send(next, &Body::LeaseGrants(batch), network);
    None
}
