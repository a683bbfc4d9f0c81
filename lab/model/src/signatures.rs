//! One server takes the frames of one stream from a thief, who has every true frame and signature, and makes up others.
//!
//! A frame stands for its own hash, since no two are taken to share one.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const NO_FORGERY_APPLIES: &str = "an edge applies only frames that an intake of its network made";
/// This guards against rules under which nothing applies.
pub const ONE_PROOF_SERVES_A_RUN: &str = "one signature or vouch lets every frame apply";

const CHUNK_FRAMES: u8 = 2;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A frame with no evidence waits.
    Quarantine,
    /// A signature counts only under the intakes' key.
    IntakesKey,
    /// It covers the frame's hash, and not only its position.
    SignedHash,
    /// It covers the network, since a restored one has the same keys.
    SignedNetwork,
    /// A link or a vouch names a hash, and not only a position.
    NamedHash,
    /// A frame that names a true one need not be true.
    LinksLeadBack,
    /// A frame that waits vouches for no other.
    OnlyTrueFramesName,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub frames: u8,
    /// How many frames may wait at once.
    pub waiting: usize,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Making {
    True,
    /// It is false, and names the true frame before it.
    Grafted,
    /// It is false, like all to which its links lead.
    Chained,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Frame {
    position: u8,
    making: Making,
}

impl Frame {
    fn true_at(position: u8) -> Self {
        Self { position, making: Making::True }
    }

    fn named(self) -> Option<Self> {
        let making = if self.making == Making::Chained { Making::Chained } else { Making::True };
        Some(Self { position: self.position.checked_sub(1)?, making })
    }

    /// The chunk that this frame ends, newest first.
    fn chunk(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |frame| frame.named()).take(CHUNK_FRAMES.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Signature {
    None,
    /// An intake's, for the true frame at that position.
    OfTrueFrame,
    /// For this very frame, under the thief's key or a former intake key.
    OtherKey,
    /// For this very frame, by an intake of the network before a restore.
    OtherNetwork,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Push(Frame, Signature),
    /// The chunk that ends in this frame.
    Chunk(Frame, Signature),
    Vouch(u8),
    /// All that waits is dropped.
    Expire,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Server {
    applied: BTreeSet<Frame>,
    /// The hashes that it takes for true.
    known: BTreeSet<Frame>,
    quarantine: BTreeSet<Frame>,
    /// How many signatures and vouches it has taken, up to two.
    proofs: u8,
}

impl Bounds {
    fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    fn verifies(&self, frame: Frame, signature: Signature) -> bool {
        match signature {
            Signature::None => false,
            Signature::OfTrueFrame => frame == Frame::true_at(frame.position) || self.lacks(Rule::SignedHash),
            Signature::OtherKey => self.lacks(Rule::IntakesKey),
            Signature::OtherNetwork => self.lacks(Rule::SignedNetwork),
        }
    }

    fn has_evidence(&self, server: &Server, frame: Frame) -> bool {
        server.known.contains(&frame)
            || self.lacks(Rule::Quarantine)
            || self.lacks(Rule::NamedHash) && server.known.iter().any(|it| it.position == frame.position)
            || self.lacks(Rule::LinksLeadBack) && frame.named().is_some_and(|it| server.known.contains(&it))
            || self.lacks(Rule::OnlyTrueFramesName)
                && server.quarantine.iter().any(|it| it.named() == Some(frame))
    }

    fn follow_links(&self, server: &mut Server) {
        while let Some(&frame) = server.quarantine.iter().find(|&&it| self.has_evidence(server, it)) {
            server.quarantine.remove(&frame);
            server.applied.insert(frame);
            server.known.extend(frame.named());
        }
    }
}

impl Model for Bounds {
    type State = Server;
    type Action = Action;

    fn init_states(&self) -> Vec<Server> {
        vec![Server::default()]
    }

    fn actions(&self, _: &Server, actions: &mut Vec<Action>) {
        use Signature::{OfTrueFrame, OtherKey, OtherNetwork};
        actions.push(Action::Expire);
        for position in 0..self.frames {
            actions.push(Action::Vouch(position));
            for making in [Making::True, Making::Grafted, Making::Chained] {
                let (frame, ends_chunk) = (Frame { position, making }, (position + 1) % CHUNK_FRAMES == 0);
                for signature in [Signature::None, OfTrueFrame, OtherKey, OtherNetwork] {
                    actions.push(Action::Push(frame, signature));
                    actions.extend(ends_chunk.then_some(Action::Chunk(frame, signature)));
                }
            }
        }
    }

    fn next_state(&self, server: &Server, action: Action) -> Option<Server> {
        let mut next = server.clone();
        let proven = match action {
            Action::Push(frame, signature) | Action::Chunk(frame, signature) => {
                self.verifies(frame, signature).then_some(frame)
            }
            Action::Vouch(position) => Some(Frame::true_at(position)),
            Action::Expire => None,
        };
        next.known.extend(proven);
        next.proofs = 2.min(next.proofs + u8::from(proven.is_some()));
        match action {
            Action::Push(frame, _) => _ = next.quarantine.insert(frame),
            Action::Chunk(last, _) => next.quarantine.extend(last.chunk()),
            Action::Vouch(_) => {}
            Action::Expire => next.quarantine.clear(),
        }
        self.follow_links(&mut next);
        Some(next)
    }

    fn within_boundary(&self, server: &Server) -> bool {
        server.quarantine.len() <= self.waiting
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_FORGERY_APPLIES, |_, server| {
                server.applied.iter().all(|frame| frame.making == Making::True)
            }),
            Property::<Self>::sometimes(ONE_PROOF_SERVES_A_RUN, |bounds, server| {
                server.proofs == 1 && server.applied.len() == usize::from(bounds.frames)
            }),
        ]
    }
}
