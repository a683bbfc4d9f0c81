use larkspur_frame::trailer::Link;

/// As much of a link as a bookmark has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witness(pub(crate) u64);

impl Witness {
    pub(crate) const BITS: u32 = 40;

    pub(crate) fn of(link: Link) -> Self {
        Self(u64::from_le_bytes(*link.0.first_chunk().expect("a link is longer")) % (1 << Self::BITS))
    }
}
