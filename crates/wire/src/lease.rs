//! Leases on the wire. A server and an intake authenticate what they say to each other. A *courier* is a server that
//! carries those messages for its neighbours in batches, and cannot alter them.
//!
//! ```text
//! server --Consignment--> courier --AskBatch----> intake
//! server <--Handout------ courier <--GrantBatch-- intake
//! ```

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use larkspur_base::{City, MAX_CITY_NAME_BYTES, MAX_WHOLE_BYTES, NetworkId};
use larkspur_credentials::{HeldKeys, Mac, MacKey, ServerId, ShortKey, Subject};
use larkspur_types::Time;
use larkspur_types::position::Progress;
use serde::{Deserialize, Serialize};

use crate::exchange::{Nonce, Pulse};
use crate::origins::OriginGrant;
use crate::overlay::MAX_TRANSIT_CITIES;
use crate::short_lease::{Alias, ShortAsk, ShortGrant};
use crate::symptom::Symptom;
use crate::vouch::{AppliedMark, Vouch};

/// The nodes that a batch has passed, apart from the last. Its answer retraces them.
pub type Trail = ArrayVec<SocketAddr, { MAX_TRANSIT_CITIES + 2 }>;

/// A server's request for a lease, which also tells the intake how far it has applied each stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseAsk {
    pub server: ServerId,
    pub nonce: Nonce,
    /// The network in which `progress` is counted.
    pub network: NetworkId,
    /// Its proven prefixes, and its table.
    pub progress: Progress,
    /// How far it has come beyond those. A server with no lease leaves it out, since no receipt waits for that.
    pub mark: Option<AppliedMark>,
    /// The [name of the streams' branches](crate::Fence::branches) in its last lease. Its positions count only at an
    /// intake that has the same.
    pub branches: u32,
    /// The date of the server's lease. It will never take one that is dated earlier.
    pub dated: Time,
    pub wants: Wants,
    /// In a network with only one intake: that one's clock, from a confirmation that came before this ask.
    pub echo: Option<Nonce>,
    pub about: Option<Box<About>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wants {
    /// It is saying goodbye.
    Nothing,
    /// It is too far behind to use a lease, and receipts would wait for one to run out.
    Goal,
    Lease,
}

/// What every intake is told of every server, for status pages and receipts' counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct About {
    pub address: SocketAddr,
    pub city: City,
    pub is_confirmed: bool,
    /// The newest version of the table that it has had in force for longer than any lease.
    pub aged_table: u64,
    /// Only those that talk to other cities know.
    pub loss_percent: Option<f32>,
    pub repaired_frames_per_s: u32,
    /// A bit for each [`Symptom`] that it has.
    pub health: u16,
    /// The name that it was enrolled under.
    pub name: String,
    /// Its major, minor and patch numbers.
    pub release: [u16; 3],
    pub wants_origin_lease: bool,
    /// Whether its cache asks the origins in the table, and stops when it does.
    pub asks_origins: bool,
    /// An earlier process at this address, as named by the last origin lease. This counts as its goodbye.
    pub predecessor: Option<u64>,
    /// An earlier process of this server, which this one has proven to serve no more.
    pub ended: Option<u64>,
    /// The files of earlier releases lack these two.
    #[serde(default)]
    pub intake_keys: HeldKeys,
    /// A name under which it may have been drained.
    #[serde(default)]
    pub former_name: Option<String>,
}

impl About {
    /// Its name, if that is the one that its keys were made for.
    pub fn true_name(&self, server: ServerId) -> Option<&str> {
        Some(self.name.as_str()).filter(|name| ServerId::named(name) == server)
    }

    /// The claim stalls every receipt, so a thief must give the name that revokes it. All else that it says could be false.
    pub fn is_unguarded(&self, server: ServerId) -> bool {
        Symptom::CacheUnguarded.is_in(self.health) && self.true_name(server).is_some()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedAsk {
    pub ask: LeaseAsk,
    mac: Mac,
}

impl SignedAsk {
    const PURPOSE: &str = "lease ask";

    pub fn new(ask: LeaseAsk, key: &MacKey) -> Self {
        Self { mac: key.mac(Self::PURPOSE, &ask), ask }
    }

    pub fn is_authentic(&self, key: &MacKey) -> bool {
        key.verify(Self::PURPOSE, &self.ask, &self.mac)
    }

    /// A server that has stopped serving for good will take no lease of any date.
    pub fn is_goodbye(&self) -> bool {
        self.ask.dated == Time::NEVER
    }

    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.ask.progress.positions.len() == intakes
            && self.ask.mark.as_ref().is_none_or(|mark| mark.len() == intakes)
            && self.ask.about.as_ref().is_none_or(|about| about.city.name.len() <= MAX_CITY_NAME_BYTES)
    }
}

/// An intake's statement of what a server must hold, its *demand*. Whoever has met the demand has every purge and every
/// version of the table that was acknowledged before the date of its [`Grant`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirmation {
    pub intake: u8,
    /// Where the intake is.
    pub address: SocketAddr,
    /// Its process, and its clock as it answered.
    pub clock: Nonce,
    pub network: NetworkId,
    /// The demand: positions in the streams, and a version of the table.
    pub vouch: Vouch,
    pub table: u64,
    /// Names the branches on which those positions lie.
    pub branches: u32,
}

/// The answer to one ask.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub answers: Nonce,
    /// When the server sent an ask that reached the intake before the confirmation began. Without it there is no
    /// lease, and the demand is only a goal.
    pub date: Option<Time>,
    pub origins: Option<OriginGrant>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedGrant {
    pub grant: Grant,
    mac: Mac,
}

impl SignedGrant {
    const PURPOSE: &str = "lease grant";

    pub fn new(grant: Grant, confirmation: &Confirmation, key: &MacKey) -> Self {
        Self { grant, mac: key.mac(Self::PURPOSE, &(grant, confirmation)) }
    }

    fn is_authentic(&self, confirmation: &Confirmation, key: &MacKey) -> bool {
        key.verify(Self::PURPOSE, &(self.grant, confirmation), &self.mac)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CarriedAsk {
    Full(Box<SignedAsk>),
    /// It answers the roll call of this round. Unless it `has_reached` the mark, it wants only a goal.
    Short {
        round: u8,
        has_reached: bool,
        ask: ShortAsk,
    },
}

impl CarriedAsk {
    pub fn alias(&self) -> Alias {
        match self {
            Self::Full(signed) => Alias::of(signed.ask.nonce.incarnation),
            Self::Short { ask, .. } => ask.alias,
        }
    }

    pub fn is_goodbye(&self) -> bool {
        matches!(self, Self::Full(signed) if signed.is_goodbye())
    }

    pub fn has_about(&self) -> bool {
        matches!(self, Self::Full(signed) if signed.ask.about.is_some())
    }

    /// Whether it would tell the intake nothing more than `other`.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Full(one), Self::Full(other)) => one.mac == other.mac,
            (Self::Short { round, ask, .. }, Self::Short { round: theirs, ask: other, .. }) => {
                (round, ask.alias) == (theirs, other.alias)
            }
            _ => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CarriedGrant {
    Full(Box<SignedGrant>),
    Short(ShortGrant),
}

impl CarriedGrant {
    pub fn alias(&self) -> Alias {
        match self {
            Self::Full(signed) => Alias::of(signed.grant.answers.incarnation),
            Self::Short(grant) => grant.alias,
        }
    }

    /// What it says to the process that would now make the nonce `present`, if an intake has said that.
    pub fn open(&self, confirmation: &Confirmation, present: Nonce, key: &MacKey) -> Option<Grant> {
        match self {
            Self::Full(signed) => signed.is_authentic(confirmation, key).then_some(signed.grant),
            Self::Short(short) => {
                let answers = Nonce { sent: short.answers.near(present.sent), ..present };
                let grant = Grant { answers, date: short.date(answers.sent), origins: None };
                short.is_authentic(&confirmation.subject(), answers, &ShortKey::of(key)).then_some(grant)
            }
        }
    }
}

/// How far a courier has come as it begins a round. Its members answer once they are as far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollCall {
    pub round: u8,
    pub mark: AppliedMark,
    /// From the last lease of the courier, and of each member that gives the mark as its own.
    pub branches: u32,
    pub table: u64,
    /// Otherwise the round only reports progress.
    pub wants_grants: bool,
}

impl RollCall {
    /// What the short asks of this round say.
    pub fn subject(&self, network: NetworkId, has_reached: bool) -> Subject {
        Subject::new("short ask", &(network, has_reached.then_some((&self.mark, self.branches)), self.table))
    }
}

/// A courier wants an ask.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub call: RollCall,
    /// It changes whenever the courier turns to another intake.
    pub moves: u8,
    /// An earlier poll of this round has had no answer.
    pub is_repeat: bool,
    /// The courier heard this server in the last round.
    pub was_heard: bool,
    /// Some intake does not know this server, which should say who it is.
    pub is_stranger: bool,
}

impl Poll {
    pub fn new(call: &RollCall, moves: u8, is_repeat: bool) -> Self {
        Self { call: call.clone(), moves, is_repeat, was_heard: false, is_stranger: false }
    }
}

/// What a server gives a courier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CourierRequest {
    pub ask: CarriedAsk,
    /// It answers a poll, so its grant can wait for the next.
    pub is_polled: bool,
}

impl CourierRequest {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        !matches!(&self.ask, CarriedAsk::Full(signed) if !signed.fits(intakes))
    }
}

/// What a courier gives a server.
#[derive(Debug, Serialize, Deserialize)]
pub struct CourierReply {
    pub grant: Option<(Confirmation, CarriedGrant)>,
    pub poll: Option<Poll>,
}

/// Lets a courier judge one of its ways to one intake.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CourierProbe {
    pub nonce: Nonce,
    pub intake: u8,
    pub is_detour: bool,
    /// Names the datagram, whose asks need no repeat once it is answered.
    pub number: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GrantBatch {
    pub trail: Trail,
    pub probe: CourierProbe,
    /// When the intake's confirmation began.
    pub pulse: Pulse,
    /// The intake lags, loses much or is stopping, and another would serve better.
    pub is_poor: bool,
    pub grants: Option<(Confirmation, Vec<CarriedGrant>)>,
    /// Those who should say who they are.
    pub strangers: Vec<Alias>,
}

impl Confirmation {
    /// What the short grants of one batch say.
    pub fn subject(&self) -> Subject {
        Subject::new("short grant", self)
    }

    pub(super) fn fits(&self, intakes: usize) -> bool {
        usize::from(self.intake) < intakes && self.vouch.0.len() == intakes
    }
}

impl CourierReply {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.grant.as_ref().is_none_or(|(confirmation, _)| confirmation.fits(intakes))
            && self.poll.as_ref().is_none_or(|poll| poll.call.mark.len() == intakes)
    }
}

impl GrantBatch {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.grants.as_ref().is_none_or(|(confirmation, _)| confirmation.fits(intakes))
    }
}

/// Cuts the entries of a batch into runs that each fit a datagram beside `shared`. There is always at least one.
pub fn in_datagrams<T: Serialize>(
    entries: impl IntoIterator<Item = T>,
    shared: &impl Serialize,
) -> Vec<Vec<T>> {
    let room = room_beside(shared);
    let (mut runs, mut run, mut bytes) = (Vec::new(), Vec::new(), 0);
    for entry in entries {
        let size = encoded_bytes(&entry);
        if bytes + size > room && !run.is_empty() {
            runs.push(std::mem::take(&mut run));
            bytes = 0;
        }
        bytes += size;
        run.push(entry);
    }
    runs.push(run);
    runs
}

/// The bytes that a datagram has for a batch's entries.
pub(super) fn room_beside(shared: &impl Serialize) -> usize {
    /// The envelope, a probe, and a seal between intakes.
    const HEADER_BYTES: usize = 100;
    MAX_WHOLE_BYTES.saturating_sub(HEADER_BYTES + encoded_bytes(shared))
}

pub(super) fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting takes any write")
}
