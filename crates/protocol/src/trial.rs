//! Rival designs, here only to be measured. `--tune trial=NAME` picks one.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::Network;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trial {
    #[default]
    None,
    /// Each push datagram goes twice, back to back.
    Twice,
    /// An XOR parity datagram after every two, or four.
    Parity2,
    Parity4,
    /// Frames and datagrams leave on a fixed tick, even from an idle link.
    FixedTick,
    /// Every edge pulls its gaps from the intake, and again each round until they are filled.
    FlatRepair,
    /// Every head reads chunks straight from its sponsor's log.
    HeadsReadLogs,
    /// Every edge keeps the whole minute.
    AllKeepMinute,
}

/// The last bytes of a coded push's header: sequence, how many datagrams a parity covers, and length.
pub(crate) type Code = [u8; 5];

#[derive(Default)]
pub(crate) struct Encoder {
    next: u16,
    covered: u8,
    header: Vec<u8>,
    sum: Vec<u8>,
    lengths: u16,
}

pub(crate) struct Coding<'a, N> {
    pub trial: Trial,
    pub header_bytes: usize,
    pub encoder: &'a mut Encoder,
    pub network: &'a mut N,
}

fn xor(sum: &mut Vec<u8>, bytes: &[u8]) {
    sum.resize(sum.len().max(bytes.len()), 0);
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

impl Encoder {
    fn message(&self, sequence: u16, covers: u8, length: u16, tail: &[u8]) -> Vec<u8> {
        [&self.header[..], &sequence.to_le_bytes(), &[covers], &length.to_le_bytes(), tail].concat()
    }

    pub fn flush(&mut self, to: &[SocketAddr], network: &mut impl Network) {
        if self.covered > 0 {
            let first = self.next.wrapping_sub(self.covered.into());
            network.send(to, &self.message(first, self.covered, self.lengths, &self.sum));
            (self.covered, self.lengths, self.sum) = (0, 0, Vec::new());
        }
    }
}

impl<N: Network> Network for Coding<'_, N> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        let block = match self.trial {
            Trial::Parity2 => 2,
            Trial::Parity4 => 4,
            trial => {
                let copies = 1 + usize::from(trial == Trial::Twice);
                return (0..copies).for_each(|_| self.network.send(to, message));
            }
        };
        let (encoder, tail) = (&mut *self.encoder, &message[self.header_bytes..]);
        encoder.header = message[..self.header_bytes - size_of::<Code>()].to_vec();
        self.network.send(to, &encoder.message(encoder.next, 0, 0, tail));
        xor(&mut encoder.sum, tail);
        encoder.lengths ^= tail.len() as u16;
        (encoder.next, encoder.covered) = (encoder.next.wrapping_add(1), encoder.covered + 1);
        if encoder.covered == block {
            encoder.flush(to, self.network);
        }
    }
}

#[derive(Default)]
pub(crate) struct Decoder(BTreeMap<SocketAddr, VecDeque<(u16, Vec<u8>)>>);

impl Decoder {
    /// The frames that this datagram carries or restores.
    pub fn decode(&mut self, from: SocketAddr, code: Code, tail: &[u8]) -> Vec<u8> {
        let (first, covers) = (u16::from_le_bytes([code[0], code[1]]), u16::from(code[2]));
        let recent = self.0.entry(from).or_default();
        if covers == 0 {
            recent.push_front((first, tail.to_vec()));
            recent.truncate(4);
            return tail.to_vec();
        }
        let (mut sum, mut length, mut found) = (tail.to_vec(), u16::from_le_bytes([code[3], code[4]]), 0);
        for (_, bytes) in recent.drain(..).filter(|(sequence, _)| sequence.wrapping_sub(first) < covers) {
            xor(&mut sum, &bytes);
            (length, found) = (length ^ bytes.len() as u16, found + 1);
        }
        sum.truncate(if found + 1 == covers { length.into() } else { 0 });
        sum
    }
}
