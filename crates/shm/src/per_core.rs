//! A value that is read on every hit and almost never replaced.
//!
//! Each core has a copy, so readers share no cache line. State for each thread would do that too, but Varnish has
//! hundreds, and finding theirs takes three cache misses in a row.

use std::sync::{PoisonError, RwLock, RwLockReadGuard};

const COPIES: usize = 64;

#[derive(Default)]
#[repr(align(64))]
struct CoreCell<T>(RwLock<T>);

pub struct PerCore<T>([CoreCell<T>; COPIES]);

impl<T: Default> Default for PerCore<T> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| CoreCell::default()))
    }
}

impl<T> CoreCell<T> {
    fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T: Clone> PerCore<T> {
    /// Drop the guard before any other call, which could otherwise deadlock with `replace`.
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0[rustix::thread::sched_getcpu() % COPIES].read()
    }

    pub fn all(&self, holds: impl Fn(&T) -> bool) -> bool {
        self.0.iter().all(|place| holds(&place.read()))
    }

    /// Two calls at once can leave the copies mixed.
    pub fn replace(&self, value: &T) {
        for place in &self.0 {
            *place.0.write().unwrap_or_else(PoisonError::into_inner) = value.clone();
        }
    }
}
