//! Refuses the builds of `esi.so` that never initialise their options, and so crash or mangle pages at random.

use std::ffi::CStr;
use std::path::Path;
use std::{env, fs};

use crate::settings::uses_of;
use crate::sys::*;

/// With these, `malloc` returns zeros, which are the options' defaults.
const ZEROED_MEMORY: &str = "glibc.malloc.tcache_count=0:glibc.malloc.perturb=255";
/// The flaw came with this option in 9.2.11, which Debian has put into builds with an earlier number.
const MARK: &[u8] = b"max-inclusion-depth";
const MENDED_IN_PATCH: i32 = 12;

pub fn check(config_folder: &str) -> Result<(), String> {
    let tunables = env::var("GLIBC_TUNABLES").unwrap_or_default();
    let is_zeroed = ZEROED_MEMORY.split(':').all(|wanted| tunables.split(':').any(|it| it == wanted));
    if is_zeroed || TSTrafficServerVersionGetPatch() >= MENDED_IN_PATCH {
        return Ok(());
    }
    // SAFETY: the text lasts as long as the process.
    let plugins = unsafe { CStr::from_ptr(TSPluginDirGet()) }.to_string_lossy();
    // Traffic Server itself reports a file that it needs and cannot read.
    let read = |file: &str| fs::read(Path::new(&*plugins).join(file)).unwrap_or_default();
    for (config, file) in uses_of("esi.so", config_folder) {
        if memchr::memmem::find(&read(&file), MARK).is_some() {
            return Err(format!(
                "{config} loads an esi.so that never initialises its options: \
                 use Traffic Server 9.2.{MENDED_IN_PATCH} or later, or set GLIBC_TUNABLES={ZEROED_MEMORY}"
            ));
        }
    }
    Ok(())
}
