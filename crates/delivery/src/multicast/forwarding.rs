//! Gets a message to an intake that does not answer directly, by going up its stream's route.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::Network;
use larkspur_base::timing::PATIENT_ROUND_TRIP;
use larkspur_types::Time;
use larkspur_types::position::PerIntake;
use larkspur_types::work::Work;
use larkspur_wire::{Body, MAX_TRANSIT_CITIES, Outbox};

use super::overlay::Overlay;

/// As [`Overlay::send_to_intakes`], for one.
pub fn send_to_intake(
    now: Time,
    overlay: &Overlay,
    intake: u8,
    body: &Body,
    tail: &[u8],
    outbox: &mut Outbox,
    network: &mut impl Network,
) {
    overlay.send_to_intakes(now, [intake], body, tail, outbox, network);
}

impl Overlay {
    /// Sends directly, and through other cities as well where the direct path is slower or does not answer. If any path
    /// is long the message is patient, unless an acknowledgement waits for it.
    pub fn send_to_intakes(
        &self,
        now: Time,
        intakes: impl IntoIterator<Item = u8>,
        body: &Body,
        tail: &[u8],
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        let (mut addresses, mut detoured, mut is_far) = (PerIntake::new(), PerIntake::new(), false);
        for intake in intakes {
            let round_trip = self.source(now, self.intake_address(intake)).map(|source| source.round_trip);
            addresses.push(self.intake_address(intake));
            detoured.extend(self.needs_detour(intake, round_trip).then_some(intake));
            is_far |= round_trip >= Some(PATIENT_ROUND_TRIP);
        }
        let message = outbox.encode_as(is_far && !matches!(body, Body::Report(_)), body, tail);
        Work::IntakeMessage.count(if body.is_between_intakes() { addresses.len() } else { 0 });
        network.send(&addresses, message);
        let message = if detoured.is_empty() { Vec::new() } else { message.to_vec() };
        for intake in detoured {
            forward(now, self, intake, MAX_TRANSIT_CITIES as u8, &message, outbox, network);
        }
    }

    /// The same for whole messages between intakes, which leave one after another.
    pub fn send_train(
        &self,
        now: Time,
        intake: u8,
        messages: &[Vec<u8>],
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) {
        let address = self.intake_address(intake);
        Work::IntakeMessage.count(messages.len());
        messages.iter().for_each(|message| network.send(&[address], message));
        if self.needs_detour(intake, self.source(now, address).map(|source| source.round_trip)) {
            for message in messages {
                forward(now, self, intake, MAX_TRANSIT_CITIES as u8, message, outbox, network);
            }
        }
    }

    fn needs_detour(&self, intake: u8, round_trip: Option<Duration>) -> bool {
        round_trip.is_none_or(|it| self.has_shortcut(intake, it))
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
