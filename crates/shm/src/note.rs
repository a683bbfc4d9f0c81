//! A short text in the shared file. A reader may see it half written, so it is only ever shown.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

const BYTES: usize = 160;

/// Printable ASCII, and then zeros. It is in words, because every hit copies the edge's name.
#[repr(C)]
pub struct ShortText([AtomicU64; BYTES / 8]);

impl ShortText {
    pub fn set(&self, text: &[u8]) {
        let mut bytes = [0; BYTES];
        let printable = text.iter().take_while(|byte| (b' '..=b'~').contains(byte));
        bytes.iter_mut().zip(printable).for_each(|(place, &byte)| *place = byte);
        for (place, &word) in self.0.iter().zip(bytes.as_chunks().0) {
            place.store(u64::from_le_bytes(word), Relaxed);
        }
    }

    /// Copies as many whole words as fit, and returns the length of the text in them.
    pub fn copy_to(&self, buffer: &mut [u8]) -> usize {
        let mut length = 0;
        for (place, word) in buffer.as_chunks_mut().0.iter_mut().zip(&self.0) {
            let word = word.load(Relaxed);
            *place = word.to_le_bytes();
            length += place.len() - word.leading_zeros() as usize / 8;
            if !length.is_multiple_of(place.len()) || word == 0 {
                break;
            }
        }
        length
    }
}

impl fmt::Display for ShortText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = [0; BYTES];
        let length = self.copy_to(&mut bytes);
        String::from_utf8_lossy(&bytes[..length]).fmt(formatter)
    }
}
