//! For a cache such as nginx, which keeps each copy in a file, with the headers as they first came.

use larkspur_policy::note::FileNote;
use larkspur_policy::{Joint, Likeness, Occasion, Refill, SharedGate, changes, unkept, vary};

use crate::handles::{CRequest, Header, Lines, Pool, Text};
use crate::visit::{CVisit, Ruling};

/// What a cache with files keeps at the end of each one's head.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct CNote {
    stamp: Text,
    /// What 304s have made of the stored headers.
    changes: Text,
    /// For both together.
    room: usize,
}

impl CNote {
    fn of(FileNote { stamp, changes, room }: FileNote<'_>) -> Self {
        Self { stamp: Text::of(stamp), changes: Text::of(changes), room }
    }

    pub(crate) unsafe fn get<'a>(self) -> FileNote<'a> {
        // SAFETY: the caller keeps both texts valid for `'a`.
        unsafe { FileNote { stamp: self.stamp.bytes(), changes: self.changes.bytes(), room: self.room } }
    }
}

/// It points into `head`. It is empty if it is missing or torn, and that reads as purged.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_note_read(head: Text) -> CNote {
    // SAFETY: C keeps `head` valid for as long as it uses the note, which points into it.
    CNote::of(FileNote::read(unsafe { head.bytes() }).unwrap_or_default())
}

/// Their length goes by the room alone. It is 0 if the note does not fit.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_note_bytes(note: CNote, pool: Pool) -> Text {
    // SAFETY: C keeps the note's texts valid until this call returns.
    pool.keep(&unsafe { note.get() }.to_bytes().unwrap_or_default())
}

/// As larkspur_judge, for the note that was read from `head`. It clears a stamp that an earlier release got wrong.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_judge_file(
    visit: &mut CVisit,
    gate: &SharedGate,
    request: &CRequest,
    note: &mut CNote,
    head: Text,
) -> Ruling {
    // SAFETY: C keeps the note's texts valid until this call returns.
    let mut judged = unsafe { note.get() };
    // SAFETY: C keeps the request and `head` valid until this call returns.
    unsafe { request.lend(|request| judged.judge(visit.get(), gate, request, head.bytes())) };
    *note = CNote::of(judged);
    Ruling::of(visit.get())
}

/// Whether a copy that is in doubt may be served all the same, because its publisher has chosen that. Here `head` begins
/// with the stored headers. `ttl_left_s` is negative once the copy has expired.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_stands_in(
    visit: &mut CVisit,
    gate: &SharedGate,
    request: &CRequest,
    head: Text,
    ttl_left_s: f64,
    occasion: Occasion,
) -> bool {
    // SAFETY: C keeps `head` valid until this call returns.
    let note = FileNote::read(unsafe { head.bytes() }).unwrap_or_default();
    // SAFETY: C keeps `head` valid until this call returns.
    let lines = note.current_lines(unsafe { head.bytes() });
    let head = Vec::from_iter(lines.flat_map(|line| [line.name, b":", line.value, b"\n"].concat()));
    // SAFETY: C keeps the request valid until this call returns.
    unsafe {
        request.lend(|request| visit.get().stands_in(gate, request, note.stamp, &head, ttl_left_s, occasion))
    }
}

/// Call it for each hit, with such a `head`, so that `larkspur explain` can see the copy.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_show(
    visit: &mut CVisit,
    gate: &SharedGate,
    request: &CRequest,
    head: Text,
    status: u16,
) {
    if visit.get().is_watched() {
        // SAFETY: C keeps `head` valid until this call returns.
        let note = FileNote::read(unsafe { head.bytes() }).unwrap_or_default();
        // SAFETY: C keeps `head` valid until this call returns.
        let copy = || (note.stamp, status, note.current_lines(unsafe { head.bytes() }));
        // SAFETY: C keeps the request valid until this call returns.
        unsafe { request.lend(|request| visit.get().show(gate, request, copy)) }
    }
}

/// Adds a 304 to the `changes` of a copy. If it returns false, serve the copy to this reader and drop it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_add_changes(
    changes: &mut Text,
    stored: Lines,
    renewal: Lines,
    pool: Pool,
) -> bool {
    // SAFETY: C keeps both lists and `changes` valid until this call returns.
    let (stored, earlier, renewal) = unsafe { (stored.to_vec(), changes.bytes(), renewal.to_vec()) };
    *changes = pool.keep(&changes::after(&stored, earlier, &renewal));
    !changes::has_new_vary(&stored, &renewal)
}

/// A reader gets the stored lines of which this is false, and then the changes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_changed(changes: Text, name: Text) -> bool {
    // SAFETY: C keeps both texts valid until this call returns.
    unsafe { changes::names(changes.bytes(), name.bytes()) }
}

/// Takes the first line off them, if there is one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_next_change(changes: &mut Text, line: &mut Header) -> bool {
    // SAFETY: C keeps `changes` valid for as long as it uses `line`, which points into it.
    let mut rest = unsafe { changes.bytes() };
    let Some(next) = changes::next(&mut rest) else { return false };
    (*changes, *line) = (Text::of(rest), Header { name: Text::of(next.name), value: Text::of(next.value) });
    true
}

/// All the Vary lines of a reply, as one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_vary(reply: Lines, pool: Pool) -> Text {
    // SAFETY: C keeps the reply's lines valid until this call returns.
    pool.keep(&vary::of(unsafe { reply.to_vec() }))
}

/// Call it at the start of each refill, with the cache key that the page's variants share.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_name_page(refill: &mut Refill, key: Text) {
    // SAFETY: C keeps `key` valid until this call returns.
    refill.name_page(unsafe { key.bytes() });
}

/// The reply is a variant that the copy under that key can hide.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_be_variant(refill: &mut Refill) {
    refill.be_variant();
}

/// Or else it replaces that copy, and the variants which that has hidden must not come back.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_uncover_variants(refill: &Refill, old_vary: Text, new_vary: Text) {
    // SAFETY: C keeps both texts valid until this call returns.
    unsafe { refill.uncover_variants(old_vary.bytes(), new_vary.bytes()) }
}

/// The same, for a reply that is stored under that key although no copy there was judged. `old_vary` is NULL if that copy
/// has gone. `is_page_known` if the cache remembers an earlier request for the page.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_uncover_unjudged(
    refill: &Refill,
    old_vary: Option<&Text>,
    new_vary: Text,
    is_page_known: bool,
) {
    // SAFETY: C keeps both texts valid until this call returns.
    unsafe { refill.uncover_unjudged(old_vary.map(|it| it.bytes()), new_vary.bytes(), is_page_known) }
}

/// Call it for each reply whose fate is to replace the page, with a hash of that one's cache key.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_note_keeping(hash: u64, may_store: bool) {
    unkept::note(hash, may_store);
}

/// If so, the page's readers have no fetch to share, and must not wait for each other.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_is_unkept(hash: u64) -> bool {
    unkept::contains(hash)
}

/// For a file that is stored in slices. Give the stamps of a download's first slice and of its next, if that has one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_check_joint(
    gate: &SharedGate,
    request: &CRequest,
    first: Text,
    next: Text,
    likeness: Likeness,
) -> Joint {
    // SAFETY: C keeps the request and both texts valid until this call returns.
    unsafe { request.lend(|request| gate.check_joint(request, [first.bytes(), next.bytes()], likeness)) }
}
