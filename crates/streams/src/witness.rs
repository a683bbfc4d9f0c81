use larkspur_frame::trailer::Link;

/// The first bits of a frame's hash, which are all that a bookmark has room for. They let a restarted server check that
/// the frame at its bookmark is still the one that it applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witness(pub(crate) u64);

impl Witness {
    pub(crate) const BITS: u32 = 40;

    pub(crate) fn of(link: Link) -> Self {
        Self(u64::from_le_bytes(*link.0.first_chunk().expect("a link is longer")) % (1 << Self::BITS))
    }
}
