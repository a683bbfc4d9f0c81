//! Gives the protocol thread of a node on which others wait more of a crowded machine.
//!
//! A feeder needs several times a leaf's processor time, but gets an equal share, and each of its waits is added to
//! every purge of all whom it feeds (journal/feeders-go-first.md).

use larkspur_protocol::Role;
use rustix::process::{getpriority_process, setpriority_process};

/// Linux keeps a niceness for each thread, so only the thread that made it may use it.
pub(crate) struct ThreadPriority {
    /// What the process was started with.
    usual: i32,
    niceness: i32,
}

impl ThreadPriority {
    pub fn of_this_thread() -> Self {
        let usual = getpriority_process(None).unwrap_or(0);
        Self { usual, niceness: usual }
    }

    pub fn follow(&mut self, role: Role) {
        let niceness = self.usual
            - match role {
                Role::Intake | Role::Feeder => 10,
                Role::Relay => 5,
                Role::Leaf | Role::Joining => 0,
            };
        if std::mem::replace(&mut self.niceness, niceness) != niceness {
            // A process that may not lower its niceness keeps what it has.
            _ = setpriority_process(None, niceness);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_goes_first_while_it_feeds_others_if_it_may() {
        let niceness = || getpriority_process(None).unwrap();
        let usual = niceness();
        let may = std::thread::spawn(move || setpriority_process(None, usual - 10).is_ok()).join().unwrap();
        let mut priority = ThreadPriority::of_this_thread();
        for (role, lead) in [(Role::Feeder, 10), (Role::Relay, 5), (Role::Leaf, 0)] {
            priority.follow(role);
            assert_eq!(niceness(), if may { (usual - lead).max(-20) } else { usual });
        }
    }
}
