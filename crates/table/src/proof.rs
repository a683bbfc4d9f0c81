//! What shows a server that an entry is the intakes', whichever node it came from.

use larkspur_base::NetworkId;
use larkspur_credentials::{IntakeKeys, Mac, MacKey, PublicKey, Signature};

const ENTRY: &str = "table entry";
const VERSION: &str = "table version";
const VERSION_IN_LINE: &str = "table version in a line";
const LINE_BYTES: usize = 3;

/// The intakes' signature on an entry. They make it again after each start, so it is never on their disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct EntryProof {
    /// Lets a server show an intake that has lost its disk how far the versions had come. It begins with the
    /// network's line, unless that is zero, as in release 0.3.0.
    pub voucher: Mac,
    pub network: NetworkId,
    /// Of the sealed secret part, which a large snapshot may travel without.
    pub sealed_digest: [u8; 32],
    signature: Signature,
}

impl EntryProof {
    pub const BYTES: usize = size_of::<Mac>() + size_of::<NetworkId>() + 32 + size_of::<Signature>();

    /// The digests are of the entry's header and public part, and of its sealed part.
    pub fn new(version: u64, network: NetworkId, digests: [[u8; 32]; 2], keys: &IntakeKeys) -> Self {
        let line = network.line();
        let voucher = match line {
            0 => keys.shared().mac(VERSION, &version),
            _ => beginning_with(&line.to_le_bytes(), keys.shared().mac(VERSION_IN_LINE, &(version, line))),
        };
        Self {
            voucher,
            network,
            sealed_digest: digests[1],
            signature: keys.sign(ENTRY, &(digests, voucher, network)),
        }
    }

    pub fn covers(&self, digest: [u8; 32], intakes: PublicKey) -> bool {
        intakes.verify(ENTRY, &([digest, self.sealed_digest], self.voucher, self.network), &self.signature)
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [&self.voucher.0[..], &self.network.0.to_le_bytes(), &self.sealed_digest, &self.signature.0].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&voucher, rest) = bytes.split_first_chunk()?;
        let (&network, rest) = rest.split_first_chunk()?;
        let (&sealed_digest, signature) = rest.split_first_chunk()?;
        let network = NetworkId(u64::from_le_bytes(network));
        Some(Self {
            voucher: Mac(voucher),
            network,
            sealed_digest,
            signature: Signature(signature.try_into().ok()?),
        })
    }
}

fn beginning_with(bytes: &[u8], mut mac: Mac) -> Mac {
    mac.0[..LINE_BYTES].copy_from_slice(&bytes[..LINE_BYTES]);
    mac
}

fn line_of(voucher: &Mac) -> u64 {
    voucher.0[..LINE_BYTES].iter().rfold(0, |line, &byte| line << 8 | u64::from(byte))
}

/// Whether the voucher is for a version of another table than that of this line.
pub(super) fn is_foreign(voucher: &Mac, line: u64) -> bool {
    line != 0 && line_of(voucher) != line
}

/// Whether an intake has ever released this version, in the line that the voucher names.
pub fn is_vouched_for(version: u64, voucher: &Mac, keys: &IntakeKeys) -> bool {
    let (key, statement) = (keys.shared(), (version, line_of(voucher)));
    let whole = |key: &MacKey| beginning_with(&key.mac(VERSION_IN_LINE, &statement).0, *voucher);
    key.accepted().any(|it| it.verify(VERSION_IN_LINE, &statement, &whole(it)))
        || key.verify(VERSION, &version, voucher)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voucher_cannot_be_passed_off_as_another_lines() {
        let (keys, line) = (IntakeKeys::new(&[7; 32]), 0x2a_0b0c);
        let [unnamed, own, other] =
            [0, line, line + 1].map(|line| EntryProof::new(5, NetworkId(line), [[0; 32]; 2], &keys).voucher);
        assert_eq!([unnamed, own, other].map(|it| is_foreign(&it, line)), [true, false, true]);
        for voucher in [unnamed, own, other] {
            assert!(is_vouched_for(5, &voucher, &keys) && !is_vouched_for(6, &voucher, &keys));
        }
        assert!(!is_vouched_for(5, &beginning_with(&other.0, own), &keys));
    }
}
