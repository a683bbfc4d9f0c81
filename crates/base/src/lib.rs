//! What every part of the protocol shares: a node's [`Config`], the [`Roster`] of intakes, the [`NetworkId`], the
//! [`timing`] constants, and the [`Events`] and [`Counters`] that a node shows to people.
//!
//! It has no state machine. `larkspur_protocol` says how the parts fit together.

mod config;
mod counters;
mod datagram;
mod event;
mod input;
mod network_id;
mod roster;
pub mod timing;

pub use larkspur_push::PullSource;

pub use config::{City, Config, IntakeConfig, MAX_CITY_NAME_BYTES, Tuning};
pub use counters::Counters;
pub use datagram::{
    BULK_MARKS, MAX_DATAGRAM_BYTES, MAX_WHOLE_BYTES, Network, PATIENT_MARK, TAG_BYTES, is_bulk, is_patient,
};
pub use event::{Event, EventCursor, Events, HeadCause, IntakeState, RouteCause, Skip};
pub use input::InputCursor;
pub use network_id::{InNetwork, NetworkId};
pub use roster::{Member, Roster, RosterChange, RosterProof, RosterRefusal, SignedRoster, Standing, Voters};
