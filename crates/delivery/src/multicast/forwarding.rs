//! Gets a message to an intake that does not answer directly, by going up its stream's route.

use std::net::SocketAddr;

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

/// Lets a thread that has no overlay reach an intake which does not answer directly.
pub struct Detour {
    intake: SocketAddr,
    next: SocketAddr,
    /// An encoded [`Body::Forward`], which takes the message as its tail.
    head: Vec<u8>,
}

impl Detour {
    /// `None` if the intake answers, or no route leads to it.
    pub fn to(now: Time, overlay: &Overlay, index: u8, outbox: &mut Outbox) -> Option<Self> {
        let intake = overlay.intake_address(index);
        let next = overlay
            .upstream(now, index)
            .filter(|&next| next != intake && overlay.source(now, intake).is_none())?;
        let body = Body::Forward { intake: index, hops_left: MAX_TRANSIT_CITIES as u8 - 1 };
        Some(Self { intake, next, head: outbox.encode(&body, &[]).to_vec() })
    }

    /// Does nothing unless the message is for its intake.
    pub fn send(&self, to: &[SocketAddr], message: &[u8], network: &mut impl Network) {
        if to.contains(&self.intake) {
            network.send(&[self.next], &[&self.head, message].concat());
        }
    }
}
