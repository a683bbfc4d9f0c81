//! Arithmetic in GF(256), in which each byte is a number and adding is XOR.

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
    bytes.iter_mut().for_each(|byte| *byte = multiply(*byte, factor));
}

/// Adds as much of `bytes` as `sum` has room for.
pub(crate) fn add_multiple(sum: &mut [u8], bytes: &[u8], factor: u8) {
    sum.iter_mut().zip(bytes).for_each(|(sum, &byte)| *sum ^= multiply(byte, factor));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_number_but_zero_has_an_inverse() {
        assert!((1..=u8::MAX).all(|byte| multiply(byte, inverse(byte)) == 1));
    }
}
