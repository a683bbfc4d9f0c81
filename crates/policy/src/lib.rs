//! What a guarded cache does at each step of a request. A cache's module translates its hooks into these calls, and
//! decides nothing itself. No call waits, or touches a socket.
//!
//! | Step | Calls |
//! |---|---|
//! | Request | [`own_answer`], [`is_purge_method`], [`is_blank_body`], [`sender`], [`Visit::arrive`], [`Visit::name_host`] |
//! | Lookup | [`Visit::judge`], or [`Visit::choose`] where a lookup meets several copies; [`Visit::stands_in`] |
//! | Fetch | [`Refill::begin`], [`Refill::replaces`], [`Refill::ask_shield`] |
//! | Reply | [`Refill::hear_shield`], [`Refill::hear`], [`Refill::fate`], [`Refill::stamp`] |
//! | Delivery | [`is_tag_header`], [`reader_has_date`], [`Visit::cache_status`], [`Visit::show`], [`Visit::count_hit`] |
//!
//! ```
//! use larkspur_policy::{SharedGate, HeaderLine, Refill, CacheRequest, Spelling, Visit};
//!
//! let gate = SharedGate::new("/nowhere/gate".into());
//! let request = CacheRequest { urls: &[Spelling { host: b"news.example", target: b"/a" }], ..CacheRequest::default() };
//!
//! let mut refill = Refill::begin(&gate, &request);
//! refill.hear([HeaderLine { name: b"Cache-Tag", value: b"sport" }]);
//! let stamp = refill.stamp().to_owned();
//!
//! // With no agent, every later reader goes to the origin.
//! assert!(!Visit::arrive().judge(&gate, &request, stamp.as_bytes()));
//! ```
#![forbid(unsafe_code)]

pub mod changes;
mod delivery;
mod directives;
mod displace;
pub mod head;
mod inherited;
pub mod note;
mod observing;
mod refill;
mod request;
pub mod stacked;
mod stale;
mod status;
pub mod syntax;
mod trailers;
pub mod unkept;
pub mod vary;
mod visit;

pub use delivery::{is_tag_header, reader_has_date};
pub use directives::Directives;
pub use displace::{CopyStanding, displaces};
pub use larkspur_gate::validators::Usable;
pub use larkspur_keys::{MAX_BLANK_BODY_BYTES, is_blank_body, is_purge_method};
pub use larkspur_shm::{CacheRequest, HeaderLine, Joint, Likeness, SharedGate, Spelling, Wishes};
pub use refill::{Fate, OldCopy, Refill, Sent, StoragePlan};
pub use request::{
    ATTEND_INTERVAL, DEFAULT_GATE, NAME_BYTES, OwnAnswer, TOKEN_HEADERS, WITHHELD_TOKEN, is_health_check,
    own_answer, sender, settles_purge,
};
pub use stale::Occasion;
pub use status::{Forward, Reason, is_failure};
pub use trailers::{BodyEnding, BodyTail};
pub use visit::{Candidate, Pick, Served, Visit};
