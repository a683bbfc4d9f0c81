//! What a cache, the *child*, and its shield say to each other. The README argues why it is safe. This crate has
//! no clock or IO.
//!
//! ```
//! use larkspur_tier::{AppliedSet, ShieldAddress, ShieldLabel, HeldStream, CopyTerms, TierKeys};
//! use larkspur_types::Time;
//!
//! let (keys, at_child, at_shield) = (TierKeys::new([7]), AppliedSet::default(), AppliedSet::default());
//! at_child.hold_through(HeldStream::Stream(0), 5);
//! at_child.settle();
//!
//! let sent = keys.demand(&at_child, Time::ZERO, CopyTerms::default);
//! let received = keys.admit(sent.to_text().as_bytes(), Time::ZERO).unwrap();
//! assert!(!received.is_met_by(&at_shield));
//! at_shield.hold_through(HeldStream::Stream(0), 5);
//! assert!(received.is_met_by(&at_shield));
//!
//! let shield = ShieldAddress::parse("192.0.2.1:80").unwrap();
//! let label = ShieldLabel::Own.to_text(&received, &[shield]);
//! assert_eq!(ShieldLabel::parse(label.as_bytes(), &sent, shield), Ok(ShieldLabel::Own));
//! ```

mod address;
mod applied_set;
mod backend;
mod demand;
mod label;
pub mod marks;
mod reading;
pub mod vcl;
mod words;

pub use address::ShieldAddress;
pub use applied_set::{AppliedSet, FrameChain, HeldStream, MAX_RUNS, MAX_STREAMS};
pub use backend::backend_key;
pub use demand::{CopyTerms, DEMAND_HEADER, Demand, DemandStatus, POLL_INTERVAL, TierKeys};
pub use label::{BadLabel, CopyProvenance, LABEL_HEADER, ShieldLabel};
pub use reading::READING_RULES;
