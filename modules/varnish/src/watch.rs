//! Tells the agent whether this Varnish consults the gate. VCL that skips the include runs none of the module, so that
//! has to be seen from outside.
//!
//! A guarded lookup salts its hash, and only its fetch is stamped. So any other lookup can find nothing but a stray: an
//! object that entered the cache with no stamp. Varnish reports each object that enters.
//!
//! A Varnish that begins by observing must find the objects that it had, so it has no salt until it restarts. VCL that
//! skips the include then gets hits, and need store nothing. So there the fault lasts for as long as a request can reach one.

use std::ffi::{CString, c_char, c_void};
use std::ptr::null_mut;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Once};
use std::thread;

use larkspur_policy::{ATTEND_INTERVAL, SharedGate};
use larkspur_tier::vcl::VclInputs;
use parking_lot::Mutex;

use crate::object::StoredObject;
use crate::sys::*;
use crate::task::some;

const FAULT: &[u8] =
    b"Varnish caches pages without the gate: include larkspur.vcl above all other subroutines of each VCL";

/// It is never cleared, since the objects under the salted hash would come back.
static KEEPS_STOCK_HASH: AtomicBool = AtomicBool::new(false);

pub fn keeps_stock_hash() -> bool {
    KEEPS_STOCK_HASH.load(Relaxed)
}

fn choose_hash(gate: &SharedGate) {
    if !keeps_stock_hash() && gate.has_never_enforced_some() {
        KEEPS_STOCK_HASH.store(true, Relaxed);
    }
}

/// Whether a VCL has guarded a lookup since the last report.
#[derive(Default)]
pub struct Lookups(AtomicBool);

impl Lookups {
    pub fn note(&self) {
        // A write for each would have all cores contend.
        if !self.0.load(Relaxed) {
            self.0.store(true, Relaxed);
            // The next report would do this too, but its ban would cost the pages fetched meanwhile.
            if let Some(mut strays) = STRAYS.try_lock().filter(|strays| strays.oldest.is_some()) {
                strays.follow_labels();
                strays.start_afresh();
            }
        }
    }
}

struct WarmVcl {
    address: usize,
    gate: Arc<SharedGate>,
    lookups: Arc<Lookups>,
    /// It has had readers since the latest culprit's first stray.
    is_in_use: bool,
    /// Its source has the include, and it has stored no stray.
    is_sound: bool,
    /// Those to which it may pass a request. Each is zero if Varnish knows it by another spelling.
    labels: Vec<usize>,
}

/// A VCL is named by its address, which is only ever compared.
struct Strays {
    warm: Vec<WarmVcl>,
    /// When the origin sent the oldest. It is zero if some may have come unseen.
    oldest: Option<f64>,
    /// A VCL has been made active, or loaded, or has come into use, since they were last banned.
    is_vcl_new: bool,
    /// When that was last found to be so.
    fresh_start: f64,
    /// The active VCL as it was last seen, and the one before.
    active: usize,
    former: usize,
    /// The VCLs that have fetched any since one with the module was last loaded.
    culprits: Vec<usize>,
}

static STRAYS: Mutex<Strays> = Mutex::new(Strays {
    warm: Vec::new(),
    oldest: None,
    is_vcl_new: false,
    fresh_start: 0.0,
    active: 0,
    former: 0,
    culprits: Vec::new(),
});

// Varnish exports these, but installs no header for them.
unsafe extern "C" {
    static mut vcl_active: *mut vcl;
    fn vcl_find(name: *const c_char) -> *mut vcl;
    fn VCL_Update(held: *mut *mut vcl, label: *mut vcl);
}

/// The VCL that a label names now. Ask only while a warm VCL names that label, which Varnish then keeps.
fn labelled(label: usize) -> Option<usize> {
    let (label, mut held) = (some(std::ptr::with_exposed_provenance_mut(label))?, null_mut());
    // SAFETY: the label is kept, and so is warm.
    unsafe { VCL_Update(&mut held, label.0) };
    let present = held.addr();
    // SAFETY: this gives back the reference that was just taken.
    unsafe { VCL_Rel(&mut held) };
    Some(present)
}

/// The one that a request would get, even through a label. It is zero until the first VCL is in use.
fn vcl_in_use() -> usize {
    // SAFETY: the pointer is only compared. The read is volatile because another thread sets it.
    if unsafe { (&raw const vcl_active).read_volatile() }.is_null() {
        return 0;
    }
    let mut held = null_mut();
    // SAFETY: a VCL is active, as that call demands.
    unsafe { VCL_Refresh(&mut held) };
    let present = held.addr();
    // SAFETY: this gives back the reference that was just taken.
    unsafe { VCL_Rel(&mut held) };
    present
}

impl Strays {
    /// Varnish has no event for `vcl.use` or `vcl.label`.
    fn follow_active(&mut self) {
        let present = vcl_in_use();
        if present != self.active {
            (self.former, self.active, self.is_vcl_new) = (self.active, present, true);
        }
    }

    /// Nor does it show where a label points. But a VCL that has been given one begins to have readers.
    fn follow_labels(&mut self) {
        for vcl in self.warm.iter_mut().filter(|vcl| vcl.lookups.0.swap(false, Relaxed)) {
            let is_labelled = vcl.address != self.active && !self.culprits.contains(&vcl.address);
            self.is_vcl_new |= !std::mem::replace(&mut vcl.is_in_use, true) && is_labelled;
        }
    }

    /// A ban cannot ask for a missing header, so it goes by age.
    fn ban(&mut self) {
        // With no salt, a guarded lookup meets the strays, and judges them.
        self.oldest.take_if(|_| keeps_stock_hash());
        let Some(oldest) = self.oldest else { return };
        // SAFETY: every text ends in a zero, and the ban is committed or abandoned once.
        unsafe {
            let Some(ban) = some(BAN_Build()) else { return };
            let age = format!("{:.0}s\0", VTIM_real() - oldest + 2.0);
            let error = BAN_AddTest(ban.0, c"obj.age".as_ptr(), c"<".as_ptr(), age.as_ptr().cast());
            if error.is_null() && BAN_Commit(ban.0).is_null() {
                self.oldest = None
            } else {
                BAN_Abandon(ban.0)
            }
        }
    }

    /// A new VCL gets a fresh start. If it skips the gate too, its first object will show that.
    fn start_afresh(&mut self) {
        if std::mem::take(&mut self.is_vcl_new) && self.warm.iter().any(|vcl| vcl.address == self.active) {
            // SAFETY: it only reads the clock.
            self.fresh_start = unsafe { VTIM_real() };
            self.ban();
        }
    }

    /// Whether the active VCL, and each that it may pass a request to, consults the gate.
    fn are_routes_sound(&self) -> bool {
        let sound = |address| self.warm.iter().find(|vcl| vcl.address == address && vcl.is_sound);
        sound(self.active)
            .is_some_and(|vcl| vcl.labels.iter().all(|&it| labelled(it).and_then(sound).is_some()))
    }

    fn report(&mut self) {
        self.follow_active();
        self.follow_labels();
        let in_force =
            self.warm.iter().find(|vcl| vcl.address == self.active).map(|vcl| Arc::clone(&vcl.gate));
        in_force.iter().for_each(|gate| choose_hash(gate));
        let has_open_route = keeps_stock_hash() && in_force.is_some() && !self.are_routes_sound();
        let fault = (self.oldest.is_some() || has_open_route).then_some(FAULT);
        self.start_afresh();
        // First, so that the agent sees no gap at a reload.
        in_force.iter().for_each(|gate| gate.attend(fault));
        for WarmVcl { gate, .. } in self.warm.iter().filter(|vcl| vcl.address != self.active) {
            if in_force.is_none() && fault.is_some() { gate.attend(fault) } else { gate.leave() }
        }
    }
}

extern "C" fn note_object(worker: *mut worker, _: *mut c_void, core: *mut objcore, _: u32) {
    let is_stray =
        |it: &StoredObject| !it.is_any(OC_F_PRIVATE | OC_F_HFM | OC_F_HFP) && it.stamp().is_empty();
    let Some(stray) = StoredObject::new(worker, core).filter(is_stray) else { return };
    let mut strays = STRAYS.lock();
    strays.oldest = Some(stray.core.t_origin.min(strays.oldest.unwrap_or(f64::INFINITY)));
    strays.follow_active();
    // SAFETY: it only reads this thread's own slot.
    let Some(bo) = some(unsafe { THR_GetBusyobj() }) else { return };
    // A fetch can outlast its VCL, and then says nothing against the new one.
    if bo.vcl.addr() == strays.former || bo.t_first < strays.fresh_start {
        strays.is_vcl_new = true;
    } else if !strays.culprits.contains(&bo.vcl.addr()) {
        strays.culprits.push(bo.vcl.addr());
        for vcl in &mut strays.warm {
            vcl.lookups.0.store(false, Relaxed);
            vcl.is_in_use = false;
            vcl.is_sound &= vcl.address != bo.vcl.addr();
        }
    }
}

/// For the event that warms it.
pub fn add(vcl: *mut vcl, gate: Arc<SharedGate>, lookups: Arc<Lookups>, reading: &VclInputs) {
    // The module is never unloaded, so the watch need never end.
    static START: Once = Once::new();
    START.call_once(|| {
        // A Varnish that is starting has no objects yet.
        STRAYS.lock().oldest = (vcl_in_use() != 0).then_some(0.0);
        // SAFETY: the module is never unloaded, so the callback stays valid.
        unsafe { ObjSubscribeEvents(Some(note_object), null_mut(), OEV_INSERT) };
        thread::spawn(|| {
            loop {
                STRAYS.lock().report();
                thread::sleep(ATTEND_INTERVAL);
            }
        });
    });
    choose_hash(&gate);
    let find = |name: &Vec<u8>| {
        // SAFETY: events come on the thread of Varnish's command line, as that call demands.
        CString::new(name.clone()).map_or(0, |name| unsafe { vcl_find(name.as_ptr()) }.expose_provenance())
    };
    let (is_sound, labels) = (reading.guards_lookups, reading.labels.iter().map(find).collect());
    let mut strays = STRAYS.lock();
    strays.culprits.clear();
    strays.warm.push(WarmVcl { address: vcl.addr(), gate, lookups, is_in_use: false, is_sound, labels });
    strays.is_vcl_new = true;
}

pub fn remove(vcl: *mut vcl) {
    STRAYS.lock().warm.extract_if(.., |warm| warm.address == vcl.addr()).for_each(|warm| warm.gate.leave());
}
