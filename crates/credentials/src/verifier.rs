//! Checks Ed25519 signatures under a key that is used thousands of times a second.
//!
//! A check works out `S·B − k·A`, where `B` is the curve's base point and `A` the key (RFC 8032, 5.1.7). Libraries take
//! `A` to be new each time, and double 253 times. But a server knows only the intakes' key, so both points can have tables
//! of their multiples, which leaves 64 additions. Nothing here is secret, so the time may depend on the input.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use aws_lc_rs::digest::SHA512;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use larkspur_types::prefetch;

/// A node has two keys at most, but a process of the lab may hold many networks. A table takes 640 KiB.
const KEYS_KEPT: usize = 64;

/// Row `i` has 1 to 128 times 256^`i` times the point.
struct Multiples(Vec<EdwardsPoint>);

impl Multiples {
    const ROW: usize = 128;

    fn of(mut point: EdwardsPoint) -> Self {
        let mut all = Vec::with_capacity(32 * Self::ROW);
        for _ in 0..32 {
            all.extend(std::iter::successors(Some(point), |last| Some(last + point)).take(Self::ROW));
            point = all[all.len() - 1] + all[all.len() - 1];
        }
        Self(all)
    }

    /// The terms whose sum is `scalar` times the point. A scalar is below 2^253, so its last byte leaves no carry.
    fn terms(&self, scalar: Scalar) -> impl Iterator<Item = Term<'_>> {
        let mut carry = false;
        self.0.chunks(Self::ROW).zip(scalar.to_bytes()).filter_map(move |(row, byte)| {
            let digit = usize::from(byte) + usize::from(carry);
            carry = digit > Self::ROW;
            let size = if carry { 2 * Self::ROW - digit } else { digit };
            Some(Term { point: &row[size.checked_sub(1)?], is_negative: carry })
        })
    }
}

struct Term<'a> {
    point: &'a EdwardsPoint,
    is_negative: bool,
}

fn sum(terms: &[Term]) -> EdwardsPoint {
    // The tables are seldom in the processor's cache, and waiting for them would take a third of the time.
    terms.iter().for_each(|term| prefetch(term.point));
    let add = |sum, &Term { point, is_negative }: &Term| if is_negative { sum - point } else { sum + point };
    terms.iter().fold(EdwardsPoint::default(), add)
}

/// The multiples of `−A`, or `None` if the key is no point of the curve.
fn multiples_of_key(key: [u8; 32]) -> Option<Arc<Multiples>> {
    static KNOWN: Mutex<VecDeque<([u8; 32], Arc<Multiples>)>> = Mutex::new(VecDeque::new());
    // Only whole entries are added, so a panic spoils none.
    let mut known = KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some((_, multiples)) = known.iter().find(|(known, _)| *known == key) {
        return Some(multiples.clone());
    }
    let multiples = Arc::new(Multiples::of(-CompressedEdwardsY(key).decompress()?));
    known.truncate(KEYS_KEPT - 1);
    known.push_front((key, multiples.clone()));
    Some(multiples)
}

pub(crate) fn verify(key: [u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    static BASE: LazyLock<Multiples> = LazyLock::new(|| Multiples::of(ED25519_BASEPOINT_POINT));
    let ([r, s], []) = signature.as_chunks() else { unreachable!("64 bytes have two halves") };
    let (Some(s), Some(minus_key)) = (Scalar::from_canonical_bytes(*s).into_option(), multiples_of_key(key))
    else {
        return false;
    };
    let hash = crate::hash(&SHA512, &[r, &key, message]);
    let k = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().expect("it has 64 bytes"));
    let mut terms = Vec::with_capacity(64);
    terms.extend(BASE.terms(s).chain(minus_key.terms(k)));
    sum(&terms).compress().0 == *r
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

    use super::*;
    use crate::digest;

    fn signed(seed: u32, message: &[u8]) -> ([u8; 32], [u8; 64]) {
        let pair = Ed25519KeyPair::from_seed_unchecked(&digest(&[&seed.to_le_bytes()])).unwrap();
        (pair.public_key().as_ref().try_into().unwrap(), pair.sign(message).as_ref().try_into().unwrap())
    }

    fn aws_lc_accepts(key: [u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
        UnparsedPublicKey::new(&ED25519, key).verify(message, signature).is_ok()
    }

    #[test]
    fn true_signatures_hold_under_more_keys_than_are_kept() {
        for seed in (0..KEYS_KEPT as u32 + 8).chain(0..8) {
            for length in 0..100 {
                let message = vec![seed as u8; length];
                let (key, signature) = signed(seed, &message);
                assert!(verify(key, &message, &signature), "{seed} {length}");
                assert!(!verify(signed(seed + 1, &[]).0, &message, &signature), "{seed} {length}");
            }
        }
    }

    #[test]
    fn no_bit_of_a_key_message_or_signature_can_change() {
        let (key, signature) = signed(1, b"8 bytes.");
        let whole = [&key[..], &signature, b"8 bytes."].concat();
        for bit in 0..8 * whole.len() {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let (&key, rest) = bytes.split_first_chunk().unwrap();
            let (signature, message) = rest.split_first_chunk().unwrap();
            assert!(!verify(key, message, signature) && !aws_lc_accepts(key, message, signature), "{bit}");
        }
    }

    #[test]
    fn the_groups_order_cannot_be_added_to_a_signature() {
        let (key, mut signature) = signed(2, b"");
        let mut carry = 1;
        for (byte, order_less_one) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(order_less_one) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        assert!(!verify(key, b"", &signature) && !aws_lc_accepts(key, b"", &signature));
    }

    #[test]
    fn the_table_multiplies_as_the_library_does_at_every_carry() {
        let table = Multiples::of(ED25519_BASEPOINT_POINT);
        let patterns = (0..=255).flat_map(|low| [0, 127, 128, 255].map(|high| [low, high]));
        let scalars = patterns.map(|pair| {
            Scalar::from_bytes_mod_order(std::array::from_fn(|at| {
                if at < 31 { pair[at % 2] } else { pair[0] % 16 }
            }))
        });
        for scalar in scalars.chain([Scalar::ONE, -Scalar::ONE]) {
            assert_eq!(sum(&Vec::from_iter(table.terms(scalar))), ED25519_BASEPOINT_POINT * scalar);
        }
    }
}
