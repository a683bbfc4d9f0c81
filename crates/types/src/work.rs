//! Counts the operations that take a thread's time, where they are done.
//!
//! The simulator charges for these counts, and `bench` reports them beside the time that real threads took. The prices
//! come from that, so code that does fewer operations is cheaper in both.

use std::cell::Cell;
use std::sync::OnceLock;

macro_rules! kinds {
    ($($(#[$doc:meta])* $kind:ident $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Work { $($(#[$doc])* $kind,)* }

        impl Work {
            pub const ALL: [Self; KINDS] = [$(Self::$kind,)*];

            pub fn name(self) -> &'static str {
                [$($name,)*][self as usize]
            }
        }

        pub const KINDS: usize = [$($name,)*].len();
    };
}

kinds! {
    /// One turn of a thread's loop, with its sleep and wake-up.
    Turn "turn",
    ReceiveCall "receive_call",
    ReceivedDatagram "received_datagram",
    ReceivedByte "received_byte",
    SendCall "send_call",
    /// A datagram that is sealed once, however many peers it is for.
    SealedDatagram "sealed_datagram",
    /// A run of datagrams for one peer, which goes down the network stack once.
    SentTrain "sent_train",
    SentDatagram "sent_datagram",
    SentByte "sent_byte",
    Signing "signing",
    SignatureCheck "signature_check",
    /// A hash or a MAC by SHA-256.
    Hash "hash",
    HashedByte "hashed_byte",
    /// A batch that is added to a sum of the erasure code, or taken out of one.
    Summand "summand",
    SummedByte "summed_byte",
    /// Each copy of a frame that is read from a datagram.
    OfferedFrame "offered_frame",
    AcceptedFrame "accepted_frame",
    AcceptedPurge "accepted_purge",
    /// One call into the gate, with frames that have the same dates.
    AppliedFrame "applied_frame",
    AppliedPurge "applied_purge",
    Request "request",
    /// A report, a record or another message between intakes, counted for each receiver at both ends.
    IntakeMessage "intake_message",
    LeaseAsk "lease_ask",
    /// The short asks that one courier has gathered.
    AskTally "ask_tally",
    ShortLeaseAsk "short_lease_ask",
}

/// Reading a thread's CPU time is a system call, so only one operation in this many is timed.
const TIMED_ONE_IN: u64 = 31;
/// The same for hashes and summands, each of which takes less than the readings do.
const BRIEF_TIMED_ONE_IN: u64 = 509;

static THREAD_CPU_NS: OnceLock<fn() -> u64> = OnceLock::new();

struct Counts {
    /// A bit for each kind whose count is not zero.
    counted: Cell<u32>,
    units: [Cell<u64>; KINDS],
    timed_ns: [Cell<u64>; KINDS],
    /// While a timer runs: how much of its time has gone to operations inside its own.
    inner_ns: Cell<Option<u64>>,
}

thread_local! {
    static COUNTS: Counts = const {
        Counts {
            counted: Cell::new(0),
            units: [const { Cell::new(0) }; KINDS],
            timed_ns: [const { Cell::new(0) }; KINDS],
            inner_ns: Cell::new(None),
        }
    };
}

impl Work {
    /// Returns this thread's count so far.
    #[inline]
    pub fn count(self, units: usize) -> u64 {
        COUNTS.with(|counts| {
            counts.counted.update(|bits| bits | 1 << self as u32);
            counts.units[self as usize].update(|total| total + units as u64);
            counts.units[self as usize].get()
        })
    }

    #[inline]
    fn timed_one_in(self) -> u64 {
        if matches!(self, Self::Hash | Self::Summand) { BRIEF_TIMED_ONE_IN } else { TIMED_ONE_IN }
    }

    /// Counts one operation, which lasts until the timer is dropped. What is timed inside it is left out of its time.
    #[inline]
    #[must_use]
    pub fn time(self) -> Option<Timer> {
        let (is_sampled, cpu_ns) = (self.count(1).is_multiple_of(self.timed_one_in()), *THREAD_CPU_NS.get()?);
        let outer = COUNTS
            .with(|it| (is_sampled || it.inner_ns.get().is_some()).then(|| it.inner_ns.replace(Some(0))))?;
        let (first_ns, began_ns) = (cpu_ns(), cpu_ns());
        Some(Timer {
            work: is_sampled.then_some(self),
            cpu_ns,
            began_ns,
            reading_ns: began_ns - first_ns,
            outer,
        })
    }
}

pub struct Timer {
    /// There is none if it runs only for the sake of an outer timer.
    work: Option<Work>,
    cpu_ns: fn() -> u64,
    began_ns: u64,
    /// What one reading of the clock takes.
    reading_ns: u64,
    outer: Option<u64>,
}

impl Drop for Timer {
    fn drop(&mut self) {
        let ns = (self.cpu_ns)() - self.began_ns;
        COUNTS.with(|counts| {
            let inner_ns = counts.inner_ns.replace(self.outer.map(|it| it + ns + 2 * self.reading_ns));
            if let Some(work) = self.work {
                let own_ns = ns.saturating_sub(self.reading_ns + inner_ns.unwrap_or(0));
                counts.timed_ns[work as usize].update(|total| total + own_ns * work.timed_one_in());
            }
        });
    }
}

/// Has this process time its work, by a clock of the calling thread's CPU time. Only the lab does.
pub fn time_by(thread_cpu_ns: fn() -> u64) {
    THREAD_CPU_NS.get_or_init(|| thread_cpu_ns);
}

/// Hands over what this thread has counted, and begins again from zero.
#[inline]
pub fn drain(mut take: impl FnMut(Work, u64)) {
    COUNTS.with(|counts| {
        let mut bits = counts.counted.take();
        while bits != 0 {
            let index = bits.trailing_zeros() as usize;
            take(Work::ALL[index], counts.units[index].take());
            bits &= bits - 1;
        }
    });
}

/// One thread's totals.
#[derive(Clone, Copy)]
pub struct Totals {
    cpu_ns: u64,
    units: [u64; KINDS],
    timed_ns: [u64; KINDS],
}

impl Totals {
    /// The calling thread's, if the process times its work.
    pub fn read() -> Option<Self> {
        let cpu_ns = THREAD_CPU_NS.get()?();
        let copy = |cells: &[Cell<u64>; KINDS]| cells.each_ref().map(Cell::get);
        Some(COUNTS.with(|it| Self { cpu_ns, units: copy(&it.units), timed_ns: copy(&it.timed_ns) }))
    }

    /// As `THREAD.cpu_ns`, `THREAD.KIND` and `THREAD.KIND_ns`.
    pub fn named(self, thread: &str) -> impl Iterator<Item = (String, u64)> {
        let kinds = Work::ALL.into_iter().flat_map(move |work| {
            let (name, index) = (format!("{thread}.{}", work.name()), work as usize);
            [(format!("{name}_ns"), self.timed_ns[index]), (name, self.units[index])]
        });
        kinds.filter(|&(_, total)| total > 0).chain([(format!("{thread}.cpu_ns"), self.cpu_ns)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_of_timings_stands_for_all_and_leaves_out_the_clock_and_inner_work() {
        thread_local!(static NOW_NS: Cell<u64> = const { Cell::new(0) });
        time_by(|| NOW_NS.replace(NOW_NS.get() + 7));
        for _ in 0..TIMED_ONE_IN * BRIEF_TIMED_ONE_IN {
            let _timer = Work::Signing.time();
            NOW_NS.set(NOW_NS.get() + 100);
            for _ in 0..2 {
                let _timer = Work::Hash.time();
                NOW_NS.set(NOW_NS.get() + 20);
            }
        }
        let totals = Vec::from_iter(Totals::read().unwrap().named("it"));
        let expected = [
            ("it.signing_ns", 1_577_900),
            ("it.signing", 15_779),
            ("it.hash_ns", 631_160),
            ("it.hash", 31_558),
        ];
        assert_eq!(totals[..4], expected.map(|(name, total)| (name.to_owned(), total)));
    }

    #[test]
    fn each_count_is_drained_once() {
        _ = [Work::ShortLeaseAsk.count(2), Work::Turn.count(1), Work::ShortLeaseAsk.count(3)];
        let mut drained = Vec::new();
        (0..2).for_each(|_| drain(|work, units| drained.push((work, units))));
        assert_eq!(drained, [(Work::Turn, 1), (Work::ShortLeaseAsk, 5)]);
    }
}
