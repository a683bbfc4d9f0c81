use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};

use crate::{Cipher, MacKey, Secret};

/// One side of an X25519 exchange. It is never stored, so no key that leaks later opens what it has hidden.
pub struct KeyExchange(PrivateKey);

impl KeyExchange {
    pub fn new(random: &Secret) -> Self {
        Self(PrivateKey::from_private_key(&X25519, random).expect("any 32 bytes are a key"))
    }

    pub fn public(&self) -> [u8; 32] {
        let public = self.0.compute_public_key().expect("every key has a public half");
        public.as_ref().try_into().expect("a public key has 32 bytes")
    }

    /// The same on both sides. The caller must know whose key `theirs` is.
    pub fn cipher(&self, theirs: &[u8; 32]) -> Option<Cipher> {
        let cipher = |shared: &[u8]| Ok(Cipher::new(&MacKey::new(shared.try_into().map_err(drop)?)));
        agree(&self.0, UnparsedPublicKey::new(&X25519, theirs), (), cipher).ok()
    }
}
