use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};

use crate::MacKey;

/// AES-256-GCM-SIV. The nonce is a MAC of the text, so it takes no generator and no counter that a restored disk
/// could repeat. An onlooker learns only the length, and whether two texts are the same.
pub struct Cipher {
    /// The first seals, and any opens.
    keys: Vec<LessSafeKey>,
    nonces: MacKey,
}

impl Cipher {
    /// How much longer a text is once it is sealed.
    pub const OVERHEAD_BYTES: usize = NONCE_LEN + MAX_TAG_LEN;

    /// For secrets between the holders of `parent`.
    pub fn new(parent: &MacKey) -> Self {
        let key = |parent: &MacKey| {
            let secret = parent.derive("encryption key", &());
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &secret).expect("a secret has 256 bits"))
        };
        Self {
            keys: parent.accepted().map(key).collect(),
            nonces: MacKey::new(&parent.derive("nonce key", &())),
        }
    }

    pub fn seal(&self, purpose: &str, text: &[u8]) -> Vec<u8> {
        let nonce = *self.nonces.mac_bytes(purpose, text).0.first_chunk().expect("a MAC outlasts a nonce");
        let mut sealed = Vec::with_capacity(text.len() + Self::OVERHEAD_BYTES);
        sealed.extend_from_slice(text);
        self.keys[0]
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(purpose), &mut sealed)
            .expect("no text is 64 GiB long");
        sealed.extend_from_slice(&nonce);
        sealed
    }

    /// The text, if it was sealed with this key for this purpose.
    pub fn open(&self, purpose: &str, sealed: &[u8]) -> Option<Vec<u8>> {
        let (sealed, &nonce) = sealed.split_last_chunk()?;
        self.keys.iter().find_map(|key| {
            let mut text = sealed.to_vec();
            let nonce = Nonce::assume_unique_for_key(nonce);
            let length = key.open_in_place(nonce, Aad::from(purpose), &mut text).ok()?.len();
            text.truncate(length);
            Some(text)
        })
    }
}
