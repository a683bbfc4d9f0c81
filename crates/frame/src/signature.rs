//! The signature by which a server knows at once that an intake made a frame.
//!
//! It travels beside its frame, and no log stores it, since any intake can make it again. A frame names the one before
//! it, so one signature serves a whole run.

use larkspur_credentials::Credentials;
pub use larkspur_credentials::Signature;

use crate::trailer::Tip;

const PURPOSE: &str = "frame";

/// Makes and checks the signatures of one network's frames.
#[derive(Clone, Copy)]
pub struct Signer<'a> {
    /// A restored network has the same keys and uses the same positions again, so its identity is signed too.
    pub network: u64,
    pub credentials: &'a Credentials,
}

impl Signer<'_> {
    /// `None` on a server.
    pub fn sign(self, stream: u8, tip: Tip) -> Option<Signature> {
        Some(self.credentials.intake()?.sign(PURPOSE, &(self.network, stream, tip)))
    }

    pub fn verify(self, stream: u8, tip: Tip, signature: &Signature) -> bool {
        self.credentials.intakes_public_key().verify(PURPOSE, &(self.network, stream, tip), signature)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_credentials::{IntakeKeys, ServerId};
    use larkspur_types::position::Position;

    use super::*;
    use crate::trailer::Link;

    #[test]
    fn a_signature_holds_for_one_frame_of_one_network() {
        let keys = IntakeKeys::new(&[1; 32]);
        let server = Signer { network: 5, credentials: &Credentials::Server(keys.enrol(ServerId(1))) };
        let intake = Signer { credentials: &Credentials::Intake(keys), ..server };
        let tip = Tip { position: Position(9), link: Link([3; _]) };
        let signature = intake.sign(1, tip).unwrap();
        assert!(server.verify(1, tip, &signature) && server.sign(1, tip).is_none());
        assert!(!Signer { network: 6, ..server }.verify(1, tip, &signature));
        assert!(!server.verify(2, tip, &signature));
        assert!(!server.verify(1, Tip { position: Position(10), ..tip }, &signature));
        assert!(!server.verify(1, Tip { link: Link([4; _]), ..tip }, &signature));
    }
}
