//! The inputs that wait while a process is busy or paused.

use std::collections::VecDeque;

use larkspur_protocol::TAG_BYTES;
use larkspur_runtime::WANTED_BUFFER_BYTES;

use crate::event::Input;

/// Each input is numbered in order of arrival.
#[derive(Default)]
pub struct Backlog {
    datagrams: VecDeque<(u64, Input)>,
    socket_bytes: usize,
    others: Vec<(u64, Input)>,
    arrivals: u64,
}

impl Backlog {
    /// Returns false for a datagram that the socket has no room for.
    #[inline]
    pub fn push(&mut self, input: Input) -> bool {
        self.arrivals += 1;
        match socket_bytes(&input) {
            0 => self.others.push((self.arrivals, input)),
            bytes if self.socket_bytes + bytes > WANTED_BUFFER_BYTES => return false,
            bytes => {
                self.socket_bytes += bytes;
                self.datagrams.push_back((self.arrivals, input));
            }
        }
        true
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty() && self.others.is_empty()
    }

    /// What one turn of the real loop takes: up to so many datagrams, and everything else.
    #[inline]
    pub fn take_turn(&mut self, most: usize, turn: &mut Vec<Input>) {
        for (_, datagram) in self.datagrams.drain(..most.min(self.datagrams.len())) {
            self.socket_bytes -= socket_bytes(&datagram);
            turn.push(datagram);
        }
        turn.extend(self.others.drain(..).map(|(_, input)| input));
    }

    /// In order of arrival.
    pub fn take_all(&mut self) -> Vec<Input> {
        let Self { datagrams, mut others, .. } = std::mem::take(self);
        others.extend(datagrams);
        others.sort_by_key(|&(number, _)| number);
        others.into_iter().map(|(_, input)| input).collect()
    }
}

/// Zero for an input that is not a datagram.
#[inline]
pub fn socket_bytes(input: &Input) -> usize {
    if let Input::Message(message, ..) = input { message.len() + TAG_BYTES } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_socket_drops_datagrams_and_delays_nothing_else() {
        let (mut backlog, mut turn) = (Backlog::default(), Vec::new());
        let datagram = || Input::Message([0; 1024 - TAG_BYTES].into(), Default::default(), 0);
        assert_eq!((0..5000).filter(|_| backlog.push(datagram())).count(), 4096);
        assert!(backlog.push(Input::Synced));
        backlog.take_turn(32, &mut turn);
        assert!(matches!(turn[32..], [Input::Synced]) && backlog.push(datagram()));
    }
}
