//! What an edge, the *child*, and its shield say to each other, whichever caches they are. `docs/shields.md` argues
//! why it is safe. This crate has no clock or IO.
//!
//! ```
//! use larkspur_tier::{Holdings, Label, Member, Source, Spellings, TierKeys};
//! use larkspur_types::Time;
//!
//! let keys = TierKeys::new([7]);
//! let (child, shield) = (Member { keys, id: 1 }, Member { keys, id: 2 });
//! let (at_child, at_shield) = (Holdings::default(), Holdings::default());
//! at_child.hold_through(Source::Stream(0), 5);
//! at_child.settle();
//!
//! let sent = child.demand(&at_child, Time::ZERO, &[], Spellings::default);
//! let received = shield.admit(sent.to_text().as_bytes(), Time::ZERO).unwrap();
//! assert!(!received.is_met_by(&at_shield));
//! at_shield.hold_through(Source::Stream(0), 5);
//! assert!(received.is_met_by(&at_shield));
//!
//! let label = Label::Unknown;
//! assert_eq!(sent.read_label(received.label_text(&label).as_bytes()), Some(label));
//! ```

mod demand;
mod holdings;
pub mod key_list;
mod partition;
mod rules;
mod sharing;
pub mod template;
pub mod vcl;
mod words;

pub use demand::{
    Assembly, DEMAND_HEADER, Demand, LABEL_HEADER, Label, Life, Member, POLL_INTERVAL, Provenance, Refusal,
    Spellings, Standing, TierKeys, names_larkspur,
};
pub use holdings::{Holdings, MAX_RUNS, MAX_STREAMS, Run, Source};
pub use partition::Partition;
pub use rules::Rules;
pub use sharing::Sharing;

/// The `Surrogate-Capability` of the built-in edge, which assembles nothing.
pub const OWN_CAPABILITY: &str = "larkspur=\"Surrogate/1.0\"";

/// On a reply from which Varnish or nginx has removed tags. No purge of those could reach a copy of it.
pub const HIDDEN_TAGS_HEADER: &str = "larkspur-tags";
