//! Tells the agent whether this Varnish consults the gate. VCL that skips the include runs none of the module, so that
//! has to be seen from outside.
//!
//! A guarded lookup salts its hash, and only its fetch is stamped. So any other lookup can find nothing but a stray: an
//! object that entered the cache with no stamp. Varnish reports each object that enters.

use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::{Arc, Once};
use std::thread;

use larkspur_policy::{ATTEND_INTERVAL, SharedGate};
use parking_lot::Mutex;

use crate::object::StoredObject;
use crate::sys::*;
use crate::task::some;

const FAULT: &[u8] =
    b"Varnish caches pages without the gate: include larkspur.vcl above all other subroutines of each VCL";

/// A VCL is named by its address, which is only ever compared.
struct Strays {
    warm: Vec<(usize, Arc<SharedGate>)>,
    /// When the origin sent the oldest. It is zero if some may have come unseen.
    oldest: Option<f64>,
    /// A VCL has been made active, or loaded for a label, since they were last banned.
    is_vcl_new: bool,
    /// The active VCL as it was last seen, and the one before.
    active: usize,
    former: usize,
}

static STRAYS: Mutex<Strays> =
    Mutex::new(Strays { warm: Vec::new(), oldest: None, is_vcl_new: false, active: 0, former: 0 });

/// The one that a request would get, even through a label. It is zero until the first VCL is in use.
fn vcl_in_use() -> usize {
    unsafe extern "C" {
        /// Varnish exports it, but installs no header for it.
        static mut vcl_active: *mut vcl;
    }
    if unsafe { (&raw const vcl_active).read_volatile() }.is_null() {
        return 0;
    }
    let mut held = null_mut();
    unsafe { VCL_Refresh(&mut held) };
    let present = held.addr();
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

    /// A ban cannot ask for a missing header, so it goes by age.
    fn ban(&mut self) {
        let Some(oldest) = self.oldest else { return };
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

    fn report(&mut self) {
        self.follow_active();
        let in_force =
            self.warm.iter().find(|(vcl, _)| *vcl == self.active).map(|(_, gate)| Arc::clone(gate));
        let fault = self.oldest.map(|_| FAULT);
        // A new VCL gets a fresh start. If it skips the gate too, its first object will show that.
        if std::mem::take(&mut self.is_vcl_new) && in_force.is_some() {
            self.ban();
        }
        // First, so that the agent sees no gap at a reload.
        in_force.iter().for_each(|gate| gate.attend(fault));
        for (_, gate) in self.warm.iter().filter(|(vcl, _)| *vcl != self.active) {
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
    // A fetch can outlast its VCL, and then says nothing against the new one.
    strays.is_vcl_new |= some(unsafe { THR_GetBusyobj() }).is_some_and(|bo| bo.vcl.addr() == strays.former);
}

pub fn add(vcl: *mut vcl, gate: Arc<SharedGate>) {
    // The module is never unloaded, so the watch need never end.
    static START: Once = Once::new();
    START.call_once(|| {
        // A Varnish that is starting has no objects yet.
        STRAYS.lock().oldest = (vcl_in_use() != 0).then_some(0.0);
        unsafe { ObjSubscribeEvents(Some(note_object), null_mut(), OEV_INSERT) };
        thread::spawn(|| {
            loop {
                STRAYS.lock().report();
                thread::sleep(ATTEND_INTERVAL);
            }
        });
    });
    let mut strays = STRAYS.lock();
    strays.warm.push((vcl.addr(), gate));
    strays.is_vcl_new = true;
}

pub fn remove(vcl: *mut vcl) {
    STRAYS.lock().warm.extract_if(.., |(warm, _)| *warm == vcl.addr()).for_each(|(_, gate)| gate.leave());
}
