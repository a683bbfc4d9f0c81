//! During an upgrade of its binary, two nginx masters share their sockets and their cache, and each has workers. The new
//! master is a child of the old. A worker's word for a socket then holds only if the other master's workers consult the
//! gate too.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use crate::handles::Text;

/// What one worker knows of the masters before and after its own.
pub struct OtherMasters {
    gate: PathBuf,
    master: u32,
    /// The one that started this worker's, until it ends.
    elder: Option<u32>,
    /// Those children of this worker's master that are no master, and will not become one.
    siblings: BTreeSet<u32>,
    /// Other masters' workers that have been seen to have the gate. Those of 0.6.0 give it up just before they end.
    guarded: BTreeSet<u32>,
}

/// It is empty once the process has ended.
fn read(process: u32, file: &str) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{process}/{file}")).unwrap_or_default()).into_owned()
}

/// A child has its master's title until it is ready for readers.
fn has_role(process: u32, role: &str) -> bool {
    read(process, "cmdline").split_once(": ").is_some_and(|(_, title)| title.starts_with(role))
}

fn children(master: u32) -> BTreeSet<u32> {
    read(master, &format!("task/{master}/children")).split_whitespace().flat_map(str::parse).collect()
}

fn parent(process: u32) -> Option<u32> {
    read(process, "stat").rsplit(')').next()?.split_whitespace().nth(1)?.parse().ok()
}

impl OtherMasters {
    fn masters(&mut self) -> Vec<u32> {
        let (children, known) = (children(self.master), &self.siblings);
        let is_sibling =
            |&child: &u32| known.contains(&child) || has_role(child, "worker") || has_role(child, "cache");
        let masters: BTreeSet<_>;
        (self.siblings, masters) = children.into_iter().partition(is_sibling);
        self.elder.take_if(|&mut elder| !has_role(elder, "master"));
        masters.into_iter().chain(self.elder).collect()
    }

    /// A worker of any release maps the gate before it takes a reader, and no master does. Another user's worker hides
    /// its mappings, and so counts as unguarded.
    fn find_unguarded(&mut self) -> Option<u32> {
        let processes = BTreeSet::from_iter(self.masters().into_iter().flat_map(children));
        self.guarded.retain(|worker| processes.contains(worker));
        processes.into_iter().find(|&worker| {
            if self.guarded.contains(&worker) || !has_role(worker, "worker") {
                return false;
            }
            // With no gate, there is no agent to tell.
            let Ok(gate) = self.gate.canonicalize() else { return false };
            let is_gate =
                |line: &str| line.trim_end_matches(" (deleted)").ends_with(&*gate.to_string_lossy());
            let has_gate = read(worker, "maps").lines().any(is_gate);
            self.guarded.extend(has_gate.then_some(worker));
            // One that has just ended has no mappings either.
            !has_gate && has_role(worker, "worker")
        })
    }
}

/// For a worker of nginx. `gate` is the path that was given to larkspur_open. The result lasts as long as the process.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_watch_other_masters(gate: Text, master: u32) -> Box<OtherMasters> {
    Box::new(OtherMasters {
        // SAFETY: C keeps `gate` valid until this call returns, and it is copied.
        gate: OsStr::from_bytes(unsafe { gate.bytes() }).into(),
        master,
        elder: parent(master),
        siblings: BTreeSet::new(),
        guarded: BTreeSet::new(),
    })
}

/// The process id of another master's worker that does not consult the gate, or 0.
#[unsafe(no_mangle)]
pub extern "C" fn larkspur_find_unguarded_worker(masters: &mut OtherMasters) -> u32 {
    masters.find_unguarded().unwrap_or(0)
}
