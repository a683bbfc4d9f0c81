//! An offer can say that no log has some frames any longer, and a server that lacks those then empties its cache. So the
//! server believes it only with an intake's signature, which is appended to the offer.

use larkspur_catch_up::Offer;
use larkspur_frame::signature::{Signature, Signer};
use larkspur_types::position::{Position, Positions};
use larkspur_wire::Message;

const PURPOSE: &str = "gone from the logs";

fn claim(offer: &Offer) -> Option<&Positions> {
    offer.gone.as_ref().filter(|gone| gone.iter().any(|&position| position > Position(0)))
}

pub(super) fn sign(offer: &Offer, signer: Signer<'_>) -> Option<Signature> {
    Some(signer.credentials.intake()?.sign(PURPOSE, &(signer.network, claim(offer)?)))
}

/// Takes the claim out of an offer, unless the `message` that brought it has a true signature.
pub(super) fn drop_unless_signed(offer: &mut Offer, message: &[u8], signer: Signer<'_>) {
    let key = signer.credentials.intakes_public_key();
    let is_signed =
        |gone| Message::appended(message).is_some_and(|it| key.verify(PURPOSE, &(signer.network, gone), &it));
    if !claim(offer).is_some_and(is_signed) {
        offer.gone = None;
    }
}
