//! The proof that ends each message which only an intake may send. Heads can pass such a message on, but not change it.

use larkspur_credentials::{IntakeKeys, Mac};

const PURPOSE: &str = "message between intakes";

/// The first byte is left out, since it only says how patient the message is.
pub(super) fn prove(message: &mut Vec<u8>, keys: &IntakeKeys) {
    let mac = keys.shared().mac_bytes(PURPOSE, &message[1..]);
    message.extend_from_slice(&mac.0);
}

/// The message's tail without the proof, if that holds.
pub fn proven_tail<'a>(message: &[u8], tail: &'a [u8], keys: &IntakeKeys) -> Option<&'a [u8]> {
    let (tail, &mac) = tail.split_last_chunk()?;
    keys.shared().verify_bytes(PURPOSE, &message[1..message.len() - mac.len()], &Mac(mac)).then_some(tail)
}
