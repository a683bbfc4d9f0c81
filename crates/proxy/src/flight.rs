//! Fetches in progress, listed so that other readers of the page can join them.
//!
//! A flight's gate fetch always begins before its request is sent. Its outcome is set once, after any copy is stored.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use http::{HeaderValue, StatusCode};
use larkspur_gate::{Fetch, FetchState, ReaderStep, Stamp, WaitingReader};
use larkspur_types::Time;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{SetOnce, watch};

use crate::cache::{CacheKey, Fill, Object};
use crate::origin::OriginFailure;
use crate::rules::vary::Variant;

pub type FlightKey = (CacheKey, Variant);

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
    progress: Mutex<(FlightStage, Arc<Fetch>)>,
    /// Set when the reply's headers have been judged.
    pub outcome: SetOnce<FlightOutcome>,
    /// Each reader holds a clone while it waits.
    readers: Arc<()>,
    /// Is set whenever a reader leaves.
    was_left: watch::Sender<bool>,
    is_joined: AtomicBool,
}

/// Counts a reader as waiting for a flight.
pub struct Presence<'a>(&'a Flight, Option<Arc<()>>);

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        drop(self.1.take());
        self.0.was_left.send_replace(true);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum FlightStage {
    Begun,
    /// Waiting for the throttle. The gate fetch will begin anew when it leaves, so even unconfirmed readers may join.
    Held,
    AtOrigin,
    /// The origin may never answer, so no further reader joins.
    GivenUp,
}

pub enum FlightOutcome {
    /// A reply that others may have, once each has asked the gate. The fill is kept alive so that they can open the
    /// body.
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
    /// A page that could have been stored, but was fetched for one reader, who must still ask the gate.
    Aside {
        origin_status: StatusCode,
        stamp: Stamp,
    },
    /// The origin is failing or shedding load. Its reply may name the first reader, so others get only these fields.
    Declined {
        origin_status: StatusCode,
        retry_after: Option<HeaderValue>,
    },
    /// A 304 for a copy that can no longer be served, or that only a child has. That child gets it, and other
    /// readers start over.
    Void,
    Failed {
        failure: OriginFailure,
        had_credentials: bool,
    },
}

impl FlightOutcome {
    pub fn serves_others(&self) -> bool {
        matches!(self, Self::Shared { object, .. } if !object.freshness.is_single_use())
    }
}

impl Flight {
    pub fn new(fetch: Fetch) -> Arc<Self> {
        Arc::new(Self {
            progress: Mutex::new((FlightStage::Begun, Arc::new(fetch))),
            outcome: SetOnce::new(),
            readers: Arc::default(),
            was_left: watch::Sender::new(false),
            is_joined: AtomicBool::new(false),
        })
    }

    pub fn attend(&self) -> Presence<'_> {
        Presence(self, Some(Arc::clone(&self.readers)))
    }

    /// Ends when its last reader has left, and so never if it has had none.
    pub async fn deserted(&self) {
        let is_deserted = |&was_left: &bool| was_left && Arc::strong_count(&self.readers) == 1;
        self.was_left.subscribe().wait_for(is_deserted).await.expect("the flight holds the sender");
    }

    pub fn fetch(&self) -> Arc<Fetch> {
        Arc::clone(&self.progress.lock().1)
    }

    /// Marks the flight as waiting for the throttle, and returns a handle that counts its readers.
    pub fn hold(&self) -> Weak<()> {
        self.progress.lock().0 = FlightStage::Held;
        Arc::downgrade(&self.readers)
    }

    pub fn leave_for_origin(&self, begin: impl FnOnce() -> Fetch) {
        let (stage, fetch) = &mut *self.progress.lock();
        if std::mem::replace(stage, FlightStage::AtOrigin) == FlightStage::Held {
            *fetch = Arc::new(begin());
        }
    }

    pub fn is_at_origin(&self) -> bool {
        matches!(self.progress.lock().0, FlightStage::AtOrigin | FlightStage::GivenUp)
    }

    pub fn give_up(&self) {
        self.progress.lock().0 = FlightStage::GivenUp;
    }

    /// What a reader does who finds this flight listed.
    pub fn step_for(&self, reader: &mut WaitingReader, now: Time) -> ReaderStep {
        let (stage, fetch) = &*self.progress.lock();
        if *stage == FlightStage::Held && reader.clone().next_step(now, None) == ReaderStep::Lead {
            return ReaderStep::Join;
        }
        let state = if self.outcome.initialized() { FetchState::Answered } else { FetchState::InFlight };
        reader.next_step(now, (*stage != FlightStage::GivenUp).then_some((fetch, state)))
    }

    pub fn join(self: &Arc<Self>) -> Arc<Self> {
        self.is_joined.store(true, Ordering::Relaxed);
        Arc::clone(self)
    }

    pub fn is_joined(&self) -> bool {
        self.is_joined.load(Ordering::Relaxed)
    }
}
