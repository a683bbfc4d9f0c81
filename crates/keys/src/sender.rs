//! How an edge tells an intake who sent a purge that it passes on.

use std::hash::Hasher;
use std::net::IpAddr;

use siphasher::sip::SipHasher24;

use crate::PublisherKeys;

/// Holds the sender's address, the edge's ID, and that edge's proof.
pub const SENDER_HEADER: &str = "larkspur-sender";

/// One server's key for vouching. It is derived from the server's own key and does not reveal that, so a cache in
/// another process may have it.
#[derive(Clone, Copy)]
pub struct SenderKey {
    pub edge: u64,
    pub key: u128,
}

impl SenderKey {
    /// The value of [`SENDER_HEADER`], for a purge of one of `owner`'s hosts.
    pub fn vouch(self, owner: &PublisherKeys, sender: IpAddr) -> String {
        let address = sender.to_string();
        format!("{address} {:016x} {:016x}", self.edge, self.proof(owner, &address))
    }

    /// The address, if [`Self::vouch`] made the text with the key that `key_of` gives for its edge.
    pub fn vouched(
        text: &[u8],
        owner: &PublisherKeys,
        key_of: impl FnOnce(u64) -> Option<Self>,
    ) -> Option<IpAddr> {
        let (address, rest) = str::from_utf8(text).ok()?.split_once(' ')?;
        let (edge, proof) = rest.split_once(' ')?;
        let key = key_of(u64::from_str_radix(edge, 16).ok()?)?;
        // As numbers, the two are compared in constant time.
        let is_valid = u64::from_str_radix(proof, 16).ok()? == key.proof(owner, address);
        address.parse().ok().filter(|_| is_valid)
    }

    fn proof(self, owner: &PublisherKeys, address: &str) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.key.to_le_bytes());
        hasher.write(&owner.to_bits().to_le_bytes());
        hasher.write(address.as_bytes());
        hasher.finish()
    }
}
