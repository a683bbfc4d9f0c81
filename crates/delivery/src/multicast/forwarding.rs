//! Gets a message to an intake that does not answer directly, by going up its stream's route.

use larkspur_base::Network;
use larkspur_base::timing::PATIENT_ROUND_TRIP;
use larkspur_types::Time;
use larkspur_wire::{Body, MAX_TRANSIT_CITIES, Outbox};

use super::overlay::Overlay;

/// Sends directly, and through other cities as well if the direct path is slower or does not answer. On a long path the
/// message is patient.
pub fn send_to_intake(
    now: Time,
    overlay: &Overlay,
    intake: u8,
    body: &Body,
    tail: &[u8],
    outbox: &mut Outbox,
    network: &mut impl Network,
) {
    let address = overlay.intake_address(intake);
    let round_trip = overlay.source(now, address).map(|source| source.round_trip);
    let message = outbox.encode_as(round_trip >= Some(PATIENT_ROUND_TRIP), body, tail);
    network.send(&[address], message);
    if round_trip.is_none_or(|round_trip| overlay.has_shortcut(intake, round_trip)) {
        let message = message.to_vec();
        forward(now, overlay, intake, MAX_TRANSIT_CITIES as u8, &message, outbox, network);
    }
}

/// Passes a whole message one hop nearer to the intake.
pub fn forward(
    now: Time,
    overlay: &Overlay,
    intake: u8,
    hops_left: u8,
    message: &[u8],
    outbox: &mut Outbox,
    network: &mut impl Network,
) {
    let address = overlay.intake_address(intake);
    match overlay.upstream(now, intake).zip(hops_left.checked_sub(1)) {
        Some((next, hops_left)) if next != address => {
            outbox.send_with_tail(next, &Body::Forward { intake, hops_left }, message, network);
        }
        _ => network.send(&[address], message),
    }
}
