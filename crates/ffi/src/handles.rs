//! What C holds.

use larkspur_tier::Demand;

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Text {
    data: *const u8,
    length: usize,
}

impl Text {
    pub(crate) fn of(text: &str) -> Self {
        Self { data: text.as_ptr(), length: text.len() }
    }

    pub(crate) unsafe fn bytes<'a>(self) -> &'a [u8] {
        // SAFETY: the caller's bytes outlive the call that it passed them to.
        if self.length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(self.data, self.length) } }
    }
}

pub struct Fetch {
    pub(crate) fetch: larkspur_shm::Fetch,
    pub(crate) stamp: String,
    /// What a shield has been asked, as text too.
    pub(crate) demand: Option<(String, Demand)>,
    pub(crate) is_for_child: bool,
}
