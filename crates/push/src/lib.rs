//! The push: what a node sends to those who subscribe to its frames, and how they read it. It has no IO.
//!
//! No promise of safety rests on it. It may lose a frame or make a false one, as any relay may.
//!
//! A [`PushSender`] gathers frames into *batches*, one to a datagram, and numbers the datagrams of each link. Among
//! them it sends *sums* of the last few batches, which are a sliding-window erasure code: a [`Receiver`] rebuilds as
//! many lost batches as it gets sums. How many are sent follows the loss that the receiver measures, and the room on
//! the links. The [`Puller`] asks for whatever is still missing.
//!
//! A node's *parents* are those that it subscribes to. It gets each stream by a first *way*, and by a second from
//! another parent if there is room. A link is *far* if it joins two cities, and *thin* if its capacity is known to be
//! low.

pub mod batch;
pub mod block;
mod code;
mod direct;
mod field;
mod loss;
mod overflow;
mod pacer;
mod packet;
mod pull;
mod queue;
mod receiver;
mod room;
mod sender;
mod stock;
mod subscription;
#[cfg(test)]
mod tests;
pub mod timing;

pub use direct::Direct;
pub use overflow::Overflow;
pub use pacer::{Pacer, Precedence};
pub use packet::{PushPacket, Sum};
pub use pull::{CatchUpState, PullReason, PullSource, Puller, Pulls};
pub use receiver::{FrameConsumer, Receiver};
pub use sender::{Outgoing, PushSender, Subscriber, SubscriberKind};
pub use stock::{FrameStock, LONG_GAP_FRAMES, SHORT_GAP_FRAMES};
pub use subscription::{Feed, Spacing, Subscription};
