//! Fetches in progress, where other readers can find them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use http::{HeaderValue, StatusCode};
use larkspur_gate::{Fetch, FetchState};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::SetOnce;

use crate::cache::{Fill, Key, Object};
use crate::origin::Failure;
use crate::rules::freshness;
use crate::rules::vary::Variant;

pub type FlightKey = (Key, Variant);

/// The newest fetch for each variant. The limit on origin requests bounds it.
#[derive(Default)]
pub struct Flights(Mutex<HashMap<FlightKey, Arc<Flight>>>);

impl Flights {
    pub fn lock(&self) -> MutexGuard<'_, HashMap<FlightKey, Arc<Flight>>> {
        self.0.lock()
    }

    pub fn remove(&self, key: &FlightKey, flight: &Arc<Flight>) {
        let mut flights = self.lock();
        if flights.get(key).is_some_and(|listed| Arc::ptr_eq(listed, flight)) {
            flights.remove(key);
        }
    }
}

/// A fetch as its readers see it.
pub struct Flight {
    pub fetch: Fetch,
    /// Set when the reply's headers have been judged.
    pub outcome: SetOnce<Outcome>,
    is_joined: AtomicBool,
}

pub enum Outcome {
    /// Each reader must still ask the gate. The fill is held so that they can open it.
    Shared {
        object: Arc<Object>,
        origin_status: StatusCode,
        stored: bool,
        _fill: Option<Arc<Fill>>,
    },
    /// Only for the reader who began the fetch.
    Unshared {
        origin_status: StatusCode,
        had_credentials: bool,
    },
    /// The origin is failing or shedding load. Its reply may name the reader, so others learn only this of it.
    Declined {
        origin_status: StatusCode,
        retry_after: Option<HeaderValue>,
    },
    /// A 304 for a copy that can no longer be served. Its readers start over.
    Void,
    Failed {
        failure: Failure,
        had_credentials: bool,
    },
}

impl Outcome {
    pub fn is_failure(&self) -> bool {
        match self {
            Self::Shared { origin_status, .. } => freshness::is_failure(*origin_status),
            Self::Unshared { .. } | Self::Void => false,
            Self::Declined { .. } => true,
            Self::Failed { failure, .. } => *failure != Failure::Overloaded,
        }
    }

    pub fn serves_others(&self) -> bool {
        matches!(self, Self::Shared { object, .. } if !object.freshness.is_single_use())
    }
}

impl Flight {
    pub fn new(fetch: Fetch) -> Arc<Self> {
        Arc::new(Self { fetch, outcome: SetOnce::new(), is_joined: AtomicBool::new(false) })
    }

    pub fn join(self: &Arc<Self>) -> Arc<Self> {
        self.is_joined.store(true, Ordering::Relaxed);
        Arc::clone(self)
    }

    pub fn is_joined(&self) -> bool {
        self.is_joined.load(Ordering::Relaxed)
    }

    pub fn state(&self) -> FetchState {
        match self.outcome.get() {
            None => FetchState::InFlight,
            Some(outcome) if outcome.is_failure() => FetchState::Failed,
            Some(_) => FetchState::Answered,
        }
    }
}
