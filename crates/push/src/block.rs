//! A Reed-Solomon code for a block of up to 256 pieces of one length. Any of them, as many as the originals, give the rest.
//!
//! It costs only what the lost pieces do. The library that was tried has a fixed cost that is far too high for
//! a thousand small blocks a second, as `journal/witnesses.md` shows.

use std::collections::BTreeMap;

use crate::code::factor;
use crate::field::{add_multiple, inverse, scale};

/// The piece with this index, which is at least the number of originals.
pub fn spare(index: u8, originals: std::slice::Chunks<u8>) -> Vec<u8> {
    let mut sum = vec![0; originals.clone().next().map_or(0, <[u8]>::len)];
    (0..)
        .zip(originals)
        .for_each(|(known, bytes)| add_multiple(&mut sum, bytes, factor(index.into(), known)));
    sum
}

/// The originals end to end, from exactly as many pieces by their indexes.
pub fn restore(mut pieces: BTreeMap<u8, Vec<u8>>) -> Vec<u8> {
    let originals = pieces.len() as u8;
    let spares = pieces.split_off(&originals);
    let lost = Vec::from_iter((0..originals).filter(|index| !pieces.contains_key(index)));
    // Each equation is the factors of the lost pieces, and then what they add up to.
    let equation = |(index, mut sum): (u8, Vec<u8>)| {
        pieces
            .iter()
            .for_each(|(&known, bytes)| add_multiple(&mut sum, bytes, factor(index.into(), known.into())));
        Vec::from_iter(lost.iter().map(|&unknown| factor(index.into(), unknown.into())).chain(sum))
    };
    let mut equations = Vec::from_iter(spares.into_iter().map(equation));
    for place in 0..lost.len() {
        // Every square part of a Cauchy matrix has an inverse, so no pivot is zero.
        let mut pivot = equations.remove(place);
        let reciprocal = inverse(pivot[place]);
        scale(&mut pivot, reciprocal);
        for other in &mut equations {
            let times = other[place];
            add_multiple(other, &pivot, times);
        }
        equations.insert(place, pivot);
    }
    pieces
        .extend(lost.iter().zip(equations).map(|(&index, mut solved)| (index, solved.split_off(lost.len()))));
    Vec::from_iter(pieces.into_values()).concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_pieces_that_are_as_many_as_the_originals_restore_them() {
        let mut rng = fastrand::Rng::with_seed(1);
        for originals in (1..=200).step_by(7) {
            let bytes = Vec::from_iter((0..usize::from(originals) * 37).map(|_| rng.u8(..)));
            let spares = (originals..=u8::MAX).map(|index| spare(index, bytes.chunks(37)));
            let mut pieces = Vec::from_iter((0..=u8::MAX).zip(bytes.chunks(37).map(Vec::from).chain(spares)));
            rng.shuffle(&mut pieces);
            assert_eq!(restore(pieces.into_iter().take(originals.into()).collect()), bytes);
        }
    }
}
