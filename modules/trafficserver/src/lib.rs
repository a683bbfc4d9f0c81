//! Makes Apache Traffic Server obey a Larkspur agent. This file has the functions by which it loads the plugin.
//!
//! `larkspur-policy` makes every decision. `journal/traffic-server.md` says what each hook promises.
#![expect(clippy::missing_safety_doc, reason = "only Traffic Server calls these, as its headers say")]

mod arriving;
mod background;
mod bypass;
mod conditions;
mod entry;
mod esi;
mod exchange;
mod fallback;
mod fetch;
mod head;
mod hidden;
mod hooks;
mod names;
mod own_purge;
mod parts;
mod relay;
mod retry;
mod route;
mod settings;
mod slices;
mod stand_in;
mod stored;
mod sys;
mod trailers;
mod transaction;
mod write_lock;

use std::ffi::{CStr, CString, c_char, c_int};
use std::sync::Arc;

use crate::route::RuleShields;
use crate::settings::PluginSettings;
use crate::sys::*;

unsafe fn words(count: c_int, first: *const *const c_char) -> Vec<String> {
    // SAFETY: the caller has `count` C strings at `first`.
    let word = |place| unsafe { CStr::from_ptr(*first.add(place)) }.to_string_lossy().into_owned();
    (0..count as usize).map(word).collect()
}

fn message(error: &str) -> CString {
    CString::new(format!("larkspur: {error}")).unwrap_or_default()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn TSPluginInit(count: c_int, arguments: *const *const c_char) {
    let name = c"larkspur".as_ptr();
    // So that a rule of remap.config gets this very library, and not a copy with statics of its own.
    TSPluginDSOReloadEnable(0);
    // SAFETY: Traffic Server passes `count` arguments, and copies the registration's texts.
    unsafe {
        TSPluginRegister(&Registration { name, vendor: name, contact: name });
        if let Err(error) = PluginSettings::read(&words(count, arguments)).and_then(hooks::install) {
            TSEmergency(c"%s".as_ptr(), message(&error).as_ptr());
        }
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn TSRemapInit(_: Handle, _: *mut c_char, _: c_int) -> c_int {
    TS_SUCCESS
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn TSRemapNewInstance(
    count: c_int,
    arguments: *const *const c_char,
    instance: *mut Box<Arc<RuleShields>>,
    error_text: *mut c_char,
    room: c_int,
) -> c_int {
    // SAFETY: Traffic Server passes `count` arguments, a place for the instance, and `room` bytes for an error.
    unsafe {
        // The first two are the rule's URLs.
        match hooks::check_installed().and_then(|()| RuleShields::read(&words(count, arguments)[2..])) {
            Ok(shields) => instance.write(Box::new(Arc::new(shields))),
            Err(error) => {
                libc::snprintf(error_text, room as usize, c"%s".as_ptr(), message(&error).as_ptr());
                return TS_ERROR;
            }
        }
    }
    TS_SUCCESS
}

#[unsafe(no_mangle)]
pub extern "C" fn TSRemapDeleteInstance(_: Option<Box<Arc<RuleShields>>>) {}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn TSRemapDoRemap(shields: &Arc<RuleShields>, transaction: Handle, _: Handle) -> c_int {
    // SAFETY: the transaction is the one being remapped.
    unsafe { hooks::offer_shields(transaction, shields) };
    TSREMAP_NO_REMAP
}
