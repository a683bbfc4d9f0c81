//! The sliding-window code of one link. Each sum is an equation, whose unknowns are the batches that were lost.

use std::collections::VecDeque;

use crate::field::{add_multiple, inverse, scale};
use crate::packet::{PushPacket, Sum};

/// How many packets a decoder remembers. It is more than any sum reaches back, so packets may be reordered.
const SLOTS: usize = 32;
/// How far back a sum reaches. Each seven packets take a byte to name, so a short sum reaches less far.
const SHORT_WINDOW: u32 = 7;
const LONG_WINDOW: u32 = 21;
const SHORT_SUM_BYTES: usize = 128;

/// The factor of a batch in a later packet's sum. They make a Cauchy matrix, in which no equation repeats others.
pub(crate) fn factor(sum: u32, batch: u32) -> u8 {
    inverse((sum ^ batch) as u8)
}

pub(crate) struct SumEncoder {
    /// The number of the next packet.
    number: u32,
    /// Recent batches with their packets' numbers, oldest first.
    window: VecDeque<(u32, Vec<u8>)>,
    /// The longest batch that no sum covers yet, or else the longest that the last sum did.
    longest: usize,
    is_covered: bool,
}

impl SumEncoder {
    pub fn new(number: u32) -> Self {
        Self { number, window: VecDeque::new(), longest: 0, is_covered: true }
    }

    /// The batches that the next sum covers. A sum is as long as its longest batch, so much longer old ones are left
    /// out.
    fn covered(&self) -> impl Iterator<Item = &(u32, Vec<u8>)> {
        let reach = if self.longest < SHORT_SUM_BYTES { SHORT_WINDOW } else { LONG_WINDOW };
        self.window.iter().filter(move |(number, batch)| {
            self.number.wrapping_sub(*number) <= reach && batch.len() <= self.longest + self.longest / 4
        })
    }

    /// How long a sum in the next packet would be. It is zero if there is nothing to cover.
    pub fn sum_bytes(&self) -> usize {
        self.covered().map(|(_, batch)| batch.len()).max().unwrap_or(0)
    }

    pub fn packet(&mut self, next_ms: u8, has_sum: bool, batch: Vec<u8>) -> Vec<u8> {
        let (number, mut covers, mut bytes) = (self.number, 0, Vec::new());
        if has_sum {
            bytes.resize(self.sum_bytes(), 0);
            for (earlier, batch) in self.covered() {
                covers |= 1 << (number.wrapping_sub(*earlier) - 1);
                add_multiple(&mut bytes, batch, factor(number, *earlier));
            }
            (self.longest, self.is_covered) = (bytes.len(), true);
        }
        let sum = (covers != 0).then_some(Sum { covers, bytes: &bytes });
        let packet = PushPacket { number, next_ms, sum, batch: &batch }.encode();
        if !batch.is_empty() {
            let uncovered = if std::mem::take(&mut self.is_covered) { 0 } else { self.longest };
            self.longest = uncovered.max(batch.len());
            self.window.push_back((number, batch));
        }
        self.number = number.wrapping_add(1);
        self.window.pop_front_if(|(oldest, _)| self.number.wrapping_sub(*oldest) > LONG_WINDOW);
        packet
    }

    /// No later sum covers what has been sent so far.
    pub fn forget(&mut self) {
        *self = Self::new(self.number);
    }
}

struct Equation {
    /// The factors of the unknown batches, by slot.
    factors: [u8; SLOTS],
    /// The slot of the oldest unknown batch, whose factor is one.
    pivot: usize,
    bytes: Vec<u8>,
}

impl Equation {
    /// Removes the pivot of `other`.
    fn eliminate(&mut self, other: &Self) {
        let factor = self.factors[other.pivot];
        if factor != 0 {
            add_multiple(&mut self.factors, &other.factors, factor);
            self.bytes.resize(self.bytes.len().max(other.bytes.len()), 0);
            add_multiple(&mut self.bytes, &other.bytes, factor);
        }
    }

    fn is_solved(&self) -> bool {
        self.factors.iter().filter(|&&factor| factor != 0).count() == 1
    }
}

/// Rebuilds lost batches from sums.
///
/// The equations stay in reduced form: none has a factor for a known batch, or for another equation's pivot. So there
/// are no more equations than slots.
#[derive(Default)]
pub(crate) struct Decoder {
    /// The slots stand for this packet and those just before.
    newest: u32,
    batches: [Vec<u8>; SLOTS],
    is_known: [bool; SLOTS],
    equations: Vec<Equation>,
}

fn slot(number: u32) -> usize {
    number as usize % SLOTS
}

impl Decoder {
    /// Takes a packet, and hands each batch that can now be rebuilt to `rebuilt`. Returns how far the link's packet
    /// number has advanced, or `None` for a duplicate or a packet far from the last.
    pub fn take(&mut self, packet: &PushPacket, mut rebuilt: impl FnMut(&[u8])) -> Option<u32> {
        let step = packet.number.wrapping_sub(self.newest) as i32;
        let is_near = step.unsigned_abs() < SLOTS as u32;
        if !is_near {
            (self.newest, self.is_known) = (packet.number, [false; _]);
            self.equations.clear();
        }
        while (packet.number.wrapping_sub(self.newest) as i32) > 0 {
            self.newest = self.newest.wrapping_add(1);
            let reused = slot(self.newest);
            self.is_known[reused] = false;
            self.equations.retain(|equation| equation.factors[reused] == 0);
        }
        let own = slot(packet.number);
        let is_copy = std::mem::replace(&mut self.is_known[own], true);
        packet.batch.clone_into(&mut self.batches[own]);

        let overtook = Vec::from_iter(self.equations.extract_if(.., |equation| equation.factors[own] != 0));
        let new = packet.sum.and_then(|sum| self.equation(packet.number, sum));
        overtook.into_iter().chain(new).for_each(|equation| self.add(equation));
        for Equation { pivot, bytes, .. } in self.equations.extract_if(.., |equation| equation.is_solved()) {
            rebuilt(&bytes);
            (self.batches[pivot], self.is_known[pivot]) = (bytes, true);
        }
        (is_near && !is_copy).then_some(step.max(0) as u32)
    }

    /// Most sums cover nothing that was lost, and cost no arithmetic.
    fn equation(&self, number: u32, Sum { covers, bytes }: Sum) -> Option<Equation> {
        let reach = u32::BITS - covers.leading_zeros();
        let covered = (1..=reach).filter(|back| covers >> (back - 1) & 1 == 1);
        let covered = covered.map(|back| number.wrapping_sub(back));
        let is_remembered = self.newest.wrapping_sub(number) + reach < SLOTS as u32;
        (is_remembered && covered.clone().any(|batch| !self.is_known[slot(batch)])).then(|| {
            let mut factors = [0; SLOTS];
            covered.for_each(|batch| factors[slot(batch)] = factor(number, batch));
            Equation { factors, pivot: 0, bytes: bytes.to_vec() }
        })
    }

    /// A step of Gauss-Jordan elimination.
    fn add(&mut self, mut new: Equation) {
        for (slot, factor) in new.factors.iter_mut().enumerate() {
            if *factor != 0 && self.is_known[slot] {
                add_multiple(&mut new.bytes, &self.batches[slot], std::mem::take(factor));
            }
        }
        self.equations.iter().for_each(|equation| new.eliminate(equation));
        let mut oldest_first = (1..=SLOTS as u32).map(|ahead| slot(self.newest.wrapping_add(ahead)));
        let Some(pivot) = oldest_first.find(|&slot| new.factors[slot] != 0) else { return };
        let factor = inverse(new.factors[pivot]);
        scale(&mut new.factors, factor);
        scale(&mut new.bytes, factor);
        new.pivot = pivot;
        self.equations.iter_mut().for_each(|equation| equation.eliminate(&new));
        self.equations.push(new);
        debug_assert!(self.equations.len() <= SLOTS, "two equations have one pivot");
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The share of batches that never arrive at 10% loss, with a sum after every `every`.
    fn residual_loss(every: u32, is_shuffled: bool) -> f64 {
        let (mut encoder, mut random) = (SumEncoder::new(u32::MAX - 99), fastrand::Rng::with_seed(1));
        let (mut sent, mut packets) = (BTreeSet::new(), Vec::new());
        for count in 1..=20_000 {
            let batch = Vec::from_iter((0..random.usize(200..240)).map(|_| random.u8(1..)));
            sent.insert(batch.clone());
            packets.push(encoder.packet(0, false, batch));
            packets.extend((count % every == 0).then(|| encoder.packet(0, true, Vec::new())));
        }
        packets.retain(|_| random.u8(..10) > 0);
        if is_shuffled {
            packets.chunks_mut(5).for_each(|packets| random.shuffle(packets));
        }
        let (mut decoder, mut arrived) = (Decoder::default(), BTreeSet::new());
        for packet in packets.iter().map(|bytes| PushPacket::decode(bytes).unwrap()) {
            let mut take = |batch: &[u8]| {
                let batch = Vec::from_iter(batch.iter().copied().filter(|&byte| byte != 0));
                assert!(batch.is_empty() || sent.contains(&batch), "a batch was made up");
                arrived.insert(batch);
            };
            decoder.take(&packet, &mut take);
            take(packet.batch);
        }
        sent.difference(&arrived).count() as f64 / sent.len() as f64
    }

    #[test]
    fn more_sums_leave_less_loss_in_any_order() {
        for is_shuffled in [false, true] {
            let [half, third, none] = [2, 3, u32::MAX].map(|every| residual_loss(every, is_shuffled));
            assert!(half < 0.0005 && third < 0.003 && none > 0.09, "{half}, {third} and {none}");
        }
    }
}
