//! Holds what an edge tells its cache against true time.
//!
//! The checker sees only the purges that readers watch, at the moments when they read. This sees every
//! acknowledged purge, and finds a broken promise even if no reader happened to come by.

use larkspur_lab::Verdict;
use larkspur_protocol::{FrameRef, Position, Positions, PurgeId};

const MAX_EXAMPLES: usize = 3;
/// The harness's clock counts whole microseconds, and turning a reading into true time rounds too.
const ROUNDING_NS: u64 = 2000;

/// The frames that hold acknowledged purges, for each stream in order.
pub struct Book {
    streams: Vec<Vec<Entry>>,
    /// How many of each stream's entries some intake has called done.
    done: Vec<usize>,
}

struct Entry {
    position: Position,
    /// Of its last request to arrive.
    arrived_ns: u64,
    acknowledged_ns: u64,
    done_ns: u64,
}

impl Book {
    pub fn new(intakes: usize) -> Self {
        Self { streams: (0..intakes).map(|_| Vec::new()).collect(), done: vec![0; intakes] }
    }

    pub fn enter(&mut self, id: PurgeId, arrived_ns: u64, acknowledged_ns: u64) {
        let entries = &mut self.streams[usize::from(id.stream)];
        for before_last in (0..u64::from(id.frames)).rev() {
            let position = Position(id.position.0.saturating_sub(before_last));
            match entries.last_mut() {
                Some(last) if last.position == position => last.arrived_ns = last.arrived_ns.max(arrived_ns),
                // Numbers used twice are the checker's to find.
                Some(last) if last.position > position => {}
                _ => entries.push(Entry { position, arrived_ns, acknowledged_ns, done_ns: u64::MAX }),
            }
        }
    }

    /// An intake would say now that everything up to these positions is done.
    pub fn mark_done(&mut self, positions: &Positions, now_ns: u64) {
        for ((entries, done), &through) in self.streams.iter_mut().zip(&mut self.done).zip(positions.iter()) {
            for entry in entries[*done..].iter_mut().take_while(|entry| entry.position <= through) {
                entry.done_ns = now_ns;
                *done += 1;
            }
        }
    }

    fn find(&self, frame: &FrameRef) -> Option<&Entry> {
        let entries = &self.streams[usize::from(frame.stream)];
        entries.last().filter(|last| last.position >= frame.position)?;
        entries
            .binary_search_by_key(&frame.position, |entry| entry.position)
            .ok()
            .map(|place| &entries[place])
    }
}

/// What one cache has been told so far, in true time.
#[derive(Default)]
pub struct Beliefs {
    /// It has no copy from before this.
    pub emptied_ns: u64,
    pub confirmed_as_of_ns: u64,
    pub confirmed_until_ns: u64,
}

impl Beliefs {
    /// Judges a frame that is applied only now. It shows nothing unless it is acknowledged already.
    pub fn judge(&self, book: &Book, frame: &FrameRef, issued_by_ns: u64) -> Option<Result<(), String>> {
        let entry = book.find(frame).filter(|entry| entry.arrived_ns > self.emptied_ns)?;
        let rules = [
            (issued_by_ns, entry.arrived_ns, "it dated the frame before a request in it arrived"),
            (
                entry.acknowledged_ns,
                self.confirmed_as_of_ns,
                "it was confirmed past the frame's acknowledgement",
            ),
            (
                entry.done_ns,
                self.confirmed_until_ns,
                "it could serve unchecked after the frame was called done",
            ),
        ];
        let broken = rules
            .into_iter()
            .find(|&(later_ns, earlier_ns, _)| later_ns < earlier_ns.saturating_sub(ROUNDING_NS));
        Some(broken.map_or(Ok(()), |(later_ns, earlier_ns, what)| {
            let (epoch, sequence) = (frame.position.epoch(), frame.position.sequence());
            let by_ms = (earlier_ns - later_ns) as f64 / 1e6;
            Err(format!(
                "applied frame {sequence} of stream {}, epoch {epoch}: {what}, by {by_ms:.3} ms",
                frame.stream
            ))
        }))
    }
}

pub fn add(total: &mut Verdict, examined: u64, violations: u64, examples: impl IntoIterator<Item = String>) {
    total.examined += examined;
    total.violations += violations;
    total.examples.extend(examples.into_iter().take(MAX_EXAMPLES - total.examples.len()));
}
