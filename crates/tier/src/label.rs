//! What a shield says of its reply, in the one header that it adds.

use std::time::Duration;

use larkspur_gate::validators::Trust;
use larkspur_types::{Fingerprint, Time};

use crate::{Demand, ShieldAddress, words};

pub const LABEL_HEADER: &str = "larkspur-label";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShieldLabel {
    /// The origin made the reply for this very request, so the child takes it as it would with no shield.
    Own,
    /// It is a copy. A child whose own rules forbid storing it must not use it, since it may be another reader's page.
    Shared(CopyProvenance),
}

/// Why a reply must not be used at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadLabel {
    /// No shield has signed it for this demand.
    Unsigned,
    /// A shield has, but not one at the address that the child connected to.
    FromElsewhere,
}

/// What a child needs to know of a shield's copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyProvenance {
    /// The copy is clean of every demanded purge of these keys.
    pub keys: Vec<Fingerprint>,
    /// From [`Demand::age_of`]. Any other key that was purged within this time may have been purged since the fetch.
    pub body_age: Duration,
    /// Since the origin last sent or confirmed it. The child's copy has that much less to live.
    pub held: Duration,
    /// The child cannot judge that alone, since a 304 may have changed `Date`.
    pub trust: Trust,
    /// A digest of its headers, less those that only tell the time. It is odd.
    pub headers: u64,
}

impl CopyProvenance {
    /// A time no later than the origin was asked for the body, on the clock of a child whose fetch `began` then.
    pub fn at_origin(&self, began: Time) -> Time {
        began - self.body_age
    }
}

impl ShieldLabel {
    /// `None` for the child's own reply.
    pub fn into_copy(self) -> Option<CopyProvenance> {
        match self {
            Self::Own => None,
            Self::Shared(copy) => Some(copy),
        }
    }

    /// It is signed with the demand's key, which a revoked shield lacks. The signature covers the demand's, so a label
    /// that some cache in between has stored answers no other demand.
    ///
    /// `called_at` has each address that a child may have connected to in order to reach this shield. So a machine at
    /// any other address gains nothing by passing a demand on to this shield.
    pub fn to_text(&self, demand: &Demand, called_at: &[impl Into<ShieldAddress> + Copy]) -> String {
        let mut words = vec![called_at.len() as u64];
        words.extend(called_at.iter().map(|&address| address.into().0));
        if let Self::Shared(CopyProvenance { keys, body_age, held, trust, headers }) = self {
            words.extend([words::nanos(*body_age), words::nanos(*held), *trust as u64, *headers]);
            words.extend(keys.iter().map(|key| key.to_bits()));
        }
        words::to_text([demand.sign_label(&words)].into_iter().chain(words))
    }

    /// Takes only the label of a shield that has met this demand at `called`, the far end of the reply's connection.
    pub fn parse(text: &[u8], demand: &Demand, called: impl Into<ShieldAddress>) -> Result<Self, BadLabel> {
        let ShieldAddress(called) = called.into();
        let words = words::parse(text).ok_or(BadLabel::Unsigned)?;
        let (called_at, rest) = match words[..] {
            [signature, count, ref rest @ ..] if signature == demand.sign_label(&words[1..]) => {
                rest.split_at_checked(count as usize).ok_or(BadLabel::Unsigned)?
            }
            _ => return Err(BadLabel::Unsigned),
        };
        match *rest {
            _ if !called_at.contains(&called) => Err(BadLabel::FromElsewhere),
            [] => Ok(Self::Own),
            [body_age_ns, held_ns, trust, headers, ref keys @ ..] => Ok(Self::Shared(CopyProvenance {
                keys: words::fingerprints(keys),
                body_age: Duration::from_nanos(body_age_ns),
                held: Duration::from_nanos(held_ns),
                trust: Trust::from_number(trust),
                headers,
            })),
            _ => Err(BadLabel::Unsigned),
        }
    }
}
