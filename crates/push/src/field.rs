//! Arithmetic in GF(256), in which each byte is a number and adding is XOR.

use larkspur_types::work::Work;

/// It has no branch and no table, so that the compiler does a whole vector of bytes at once.
#[inline(always)]
const fn multiply(byte: u8, factor: u8) -> u8 {
    let (mut product, mut bit) = (0u8, 8);
    while bit > 0 {
        bit -= 1;
        let doubled = (product << 1) ^ ((product as i8 >> 7) as u8 & 0x1d);
        product = doubled ^ (byte & ((factor >> bit) & 1).wrapping_neg());
    }
    product
}

const INVERSES: [u8; 256] = {
    // The powers of 2 are all the numbers but zero, and 0x8e is a half.
    let (mut inverses, mut power, mut inverse) = ([0; 256], 1, 1);
    while inverses[power as usize] == 0 {
        inverses[power as usize] = inverse;
        (power, inverse) = (multiply(power, 2), multiply(inverse, 0x8e));
    }
    inverses
};

pub(crate) fn inverse(byte: u8) -> u8 {
    INVERSES[usize::from(byte)]
}

pub(crate) fn scale(bytes: &mut [u8], factor: u8) {
    let _timer = Work::Summand.time();
    Work::SummedByte.count(bytes.len());
    // Adding `factor + 1` times a number to itself leaves `factor` times it.
    for part in bytes.chunks_mut(256) {
        let mut copy = [0; 256];
        copy[..part.len()].copy_from_slice(part);
        add_uncounted(part, &copy, factor ^ 1);
    }
}

/// Adds as much of `bytes` as `sum` has room for.
pub(crate) fn add_multiple(sum: &mut [u8], bytes: &[u8], factor: u8) {
    let _timer = Work::Summand.time();
    Work::SummedByte.count(bytes.len().min(sum.len()));
    add_uncounted(sum, bytes, factor);
}

fn add_uncounted(sum: &mut [u8], bytes: &[u8], factor: u8) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has the feature.
        return unsafe { add_multiple_by_tables(sum, bytes, factor) };
    }
    add_multiple_by_bits(sum, bytes, factor);
}

fn add_multiple_by_bits(sum: &mut [u8], bytes: &[u8], factor: u8) {
    sum.iter_mut().zip(bytes).for_each(|(sum, &byte)| *sum ^= multiply(byte, factor));
}

/// One shuffle looks up the products of 32 half bytes.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn add_multiple_by_tables(sum: &mut [u8], bytes: &[u8], factor: u8) {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    // SAFETY: any 32 bytes are a vector.
    let vector = |bytes: [u8; 32]| unsafe { transmute::<[u8; 32], __m256i>(bytes) };
    let [lows, highs] = &PRODUCTS[usize::from(factor)];
    let (low, high) = (vector(*lows), vector(*highs));
    let (length, mask) = (sum.len().min(bytes.len()), vector([0x0f; _]));
    let ((sums, last_sums), (chunks, last_bytes)) =
        (sum[..length].as_chunks_mut(), bytes[..length].as_chunks());
    for (sum, &chunk) in sums.iter_mut().zip(chunks) {
        let low = _mm256_shuffle_epi8(low, _mm256_and_si256(vector(chunk), mask));
        let high = _mm256_shuffle_epi8(high, _mm256_and_si256(_mm256_srli_epi16(vector(chunk), 4), mask));
        // SAFETY: any vector is 32 bytes.
        *sum = unsafe {
            transmute::<__m256i, [u8; 32]>(_mm256_xor_si256(vector(*sum), _mm256_xor_si256(low, high)))
        };
    }
    // Most batches are shorter than a vector.
    for (sum, &byte) in last_sums.iter_mut().zip(last_bytes) {
        *sum ^= lows[usize::from(byte & 0x0f)] ^ highs[usize::from(byte >> 4)];
    }
}

/// For each factor, its products with each low and each high half of a byte, twice over.
#[cfg(target_arch = "x86_64")]
static PRODUCTS: std::sync::LazyLock<[[[u8; 32]; 2]; 256]> = std::sync::LazyLock::new(|| {
    use std::array::from_fn;
    from_fn(|factor| [0, 4].map(|shift| from_fn(|half| multiply((half as u8 & 0x0f) << shift, factor as u8))))
});

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_number_but_zero_has_an_inverse() {
        assert!((1..=u8::MAX).all(|byte| multiply(byte, inverse(byte)) == 1));
    }

    #[test]
    fn scaling_multiplies_each_byte() {
        for factor in 0..=u8::MAX {
            let mut bytes = Vec::from_iter((0..600).map(|it| it as u8));
            scale(&mut bytes, factor);
            assert!(bytes.into_iter().eq((0..600).map(|it| multiply(it as u8, factor))));
        }
    }

    #[test]
    fn every_processor_makes_the_same_sums() {
        let bytes = Vec::from_iter((0..300).map(|it| it as u8));
        for factor in 0..=u8::MAX {
            let [mut fast, mut plain] = [(); 2].map(|()| vec![7; 2 * usize::from(factor)]);
            add_multiple(&mut fast, &bytes, factor);
            add_multiple_by_bits(&mut plain, &bytes, factor);
            assert_eq!(fast, plain);
        }
    }
}
