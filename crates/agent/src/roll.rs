//! The instances of Varnish and nginx that have attended the gate. One of them that serves without attending has lost
//! the module, wherever it listens.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use crate::instances;
use crate::list_file::ListFile;

const INTERVAL: Duration = Duration::from_secs(1);
/// A process that starts or stops is without its lock for a moment, so it must be found twice.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(500);
/// A process that has just come may not have its title yet.
const LOOKS_AFTER_A_CHANGE: u8 = 3;

pub struct Roll {
    /// Has `known`.
    file: ListFile,
    known: BTreeSet<String>,
    gate_inode: u64,
    next_look: Instant,
    looks_for_newcomers: u8,
    /// The processes of known instances that did not attend at the last look.
    suspects: BTreeSet<u32>,
    truant: Option<String>,
}

impl Roll {
    pub fn open(file: PathBuf, gate_inode: u64) -> io::Result<Self> {
        let file = ListFile::open(file, "which caches it has")?;
        let known = file.read().lines().map(String::from).collect();
        let (next_look, suspects) = (Instant::now(), BTreeSet::new());
        Ok(Self { file, known, gate_inode, next_look, looks_for_newcomers: 0, suspects, truant: None })
    }

    /// A cache has come or gone.
    pub fn notice_change(&mut self) {
        (self.next_look, self.looks_for_newcomers) = (Instant::now(), LOOKS_AFTER_A_CHANGE);
    }

    /// How long it will take to know, if a process has been found just once.
    pub fn doubt(&self) -> Option<Duration> {
        (self.truant.is_none() && !self.suspects.is_empty()).then_some(SECOND_LOOK_AFTER)
    }

    /// Why the server is unguarded, if one of them serves without the module.
    pub fn call(&mut self, is_attended: bool) -> io::Result<Option<String>> {
        if self.next_look <= Instant::now() {
            self.look(is_attended)?;
            self.next_look =
                Instant::now() + if self.suspects.is_empty() { INTERVAL } else { SECOND_LOOK_AFTER };
        }
        Ok(self.truant.as_ref().map(|instance| {
            let file = self.file.path.display();
            format!(
                "`{instance}` had the module, and runs without it. If it is no longer a cache, delete {file} and restart the agent"
            )
        }))
    }

    fn look(&mut self, is_attended: bool) -> io::Result<()> {
        // Reading the kernel's tables is not free, and nearly every agent has one cache, which attends.
        let may_be_shared = is_attended && (self.looks_for_newcomers > 0 || self.known.len() > 1);
        let attending = if may_be_shared { instances::attending(self.gate_inode)? } else { BTreeSet::new() };
        let present: BTreeSet<_> = attending.iter().filter_map(|&pid| instances::of(pid)).collect();
        self.looks_for_newcomers = self.looks_for_newcomers.saturating_sub(1);
        self.enrol(&present);

        let all_attend = self.known.is_subset(&present) || is_attended && !may_be_shared;
        let mut absent = if all_attend { Default::default() } else { instances::serving()? };
        absent.retain(|instance, _| self.known.contains(instance) && !present.contains(instance));
        let is_found_again = |pids: &[u32]| pids.iter().any(|pid| self.suspects.contains(pid));
        let was_truant = |instance| self.truant.as_ref() == Some(instance);
        let truant = absent.iter().find(|(instance, pids)| was_truant(instance) || is_found_again(pids));
        self.truant = truant.map(|(instance, _)| instance.clone());
        self.suspects = absent.into_values().flatten().collect();
        Ok(())
    }

    fn enrol(&mut self, present: &BTreeSet<String>) {
        if !present.is_subset(&self.known) {
            self.known.extend(present.iter().cloned());
            self.file.save(&self.known);
        }
    }
}
