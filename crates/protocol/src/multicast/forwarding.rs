//! Gets a message to an intake that does not answer directly, by going up its stream's route.

use larkspur_types::Time;

use super::overlay::Overlay;
use crate::datagram::Network;
use crate::wire::{Body, MAX_TRANSIT_CITIES, Outbox};

/// Sends directly, and through other cities as well if the direct path does not answer.
pub(crate) fn send_to_intake(
    now: Time,
    overlay: &Overlay,
    intake: u8,
    (body, tail): (&Body, &[u8]),
    outbox: &mut Outbox,
    network: &mut impl Network,
) {
    let address = overlay.intake_address(intake);
    let message = outbox.encode(body, tail);
    network.send(&[address], message);
    if overlay.reach(now, address).is_none() {
        let message = message.to_vec();
        forward(overlay, (intake, MAX_TRANSIT_CITIES as u8), &message, outbox, network);
    }
}

/// Passes a whole message one hop nearer to the intake.
pub(crate) fn forward(
    overlay: &Overlay,
    (intake, hops_left): (u8, u8),
    message: &[u8],
    outbox: &mut Outbox,
    network: &mut impl Network,
) {
    let address = overlay.intake_address(intake);
    match overlay.parents(intake).first().zip(hops_left.checked_sub(1)) {
        Some((&next, hops_left)) if next != address => {
            outbox.send_with_tail(next, &Body::Forward { intake, hops_left }, message, network);
        }
        _ => network.send(&[address], message),
    }
}
