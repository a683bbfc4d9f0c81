use std::net::SocketAddr;

use bytes::Bytes;
use larkspur_base::PullSource;
use larkspur_transport::{Downloads, MOST_PROBES, Piece, Received, patience};
use larkspur_types::Time;

use crate::parcel::{LIMITS, Parcel, TableMessage, TableParcel, TableRequest};
use crate::rules::RevisionId;
use crate::slices::Slices;

/// A node that has said that it holds more.
#[derive(Clone, Copy)]
struct Supplier {
    source: PullSource,
    version: u64,
}

enum FetchStage {
    Due,
    Asked(Time),
    Fetching(TableParcel),
}

struct FetchSession {
    lead: Supplier,
    stage: FetchStage,
    silences: u8,
}

impl FetchSession {
    fn new(lead: Supplier) -> Self {
        Self { lead, stage: FetchStage::Due, silences: 0 }
    }

    fn gives_up_at(&self) -> Time {
        let FetchStage::Asked(asked) = self.stage else { return Time::NEVER };
        // The source may have to sign or gather the parcel first.
        asked + patience(self.lead.source.round_trip, self.silences + 2)
    }
}

/// Reads what a node lacks of the table, one parcel and one source at a time.
pub(super) struct Fetcher {
    wants_secrets: bool,
    wants_snapshot: bool,
    pub wants_sealed: bool,
    session: Option<FetchSession>,
    /// Whom to turn to if the source is silent.
    spare: Option<Supplier>,
    downloads: Downloads<Parcel>,
    slices: Slices,
}

impl Fetcher {
    pub fn new(wants_secrets: bool, mbit_s: u32, seed: u64) -> Self {
        let downloads = Downloads::new(LIMITS, mbit_s, seed);
        Self {
            wants_secrets,
            wants_snapshot: false,
            wants_sealed: false,
            session: None,
            spare: None,
            downloads,
            slices: Slices::default(),
        }
    }

    pub fn for_snapshots(mbit_s: u32, seed: u64) -> Self {
        Self { wants_snapshot: true, ..Self::new(false, mbit_s, seed) }
    }

    pub fn bytes(&self) -> usize {
        self.downloads.bytes()
    }

    pub fn follow(&mut self, source: PullSource, version: u64) {
        let lead = Supplier { source, version };
        match &mut self.session {
            None => self.session = Some(FetchSession::new(lead)),
            Some(session) if session.lead.source.address == source.address => session.lead = lead,
            // One that cannot hear this node shows a round trip as long as its deafness, and would be waited for
            // accordingly. So until a source answers, any that is sure to answer sooner takes its place.
            Some(session)
                if !matches!(session.stage, FetchStage::Fetching(_))
                    && 2 * source.round_trip < session.lead.source.round_trip =>
            {
                *session = FetchSession::new(lead)
            }
            Some(_) => self.spare = Some(lead),
        }
    }

    /// Names a node that may hold `version`, to turn to if none other is known to.
    pub fn suggest(&mut self, source: PullSource, version: u64) {
        self.spare.get_or_insert(Supplier { source, version });
    }

    /// Stops asking those who are known to hold no more than `version`.
    pub fn reached(&mut self, version: u64) {
        self.session.take_if(|session| session.lead.version <= version);
        self.spare.take_if(|spare| spare.version <= version);
    }

    /// Turns away from a source that has sent what no intake signed.
    pub fn distrust(&mut self, source: SocketAddr) {
        if self.session_with(source).is_some() {
            self.session = self.spare.take().map(FetchSession::new);
        }
    }

    fn session_with(&mut self, source: SocketAddr) -> Option<&mut FetchSession> {
        self.session.as_mut().filter(|session| session.lead.source.address == source)
    }

    /// Returns the bytes of a parcel that is small or sliced, which may come from anyone, unasked. Begins to fetch any other.
    pub fn handle_parcel(&mut self, received: Received<TableParcel>, held: RevisionId) -> Option<Bytes> {
        let Received { came, from, header: announced, bytes } = received;
        let parcel = announced.parcel;
        if parcel.has_secrets != self.wants_secrets || !parcel.is_of_use(held) {
            return None;
        }
        if !parcel.is_small() && !bytes.is_empty() {
            return self.slices.take(parcel, bytes);
        }
        let session =
            self.session_with(from).filter(|session| !matches!(session.stage, FetchStage::Fetching(_)));
        if parcel.is_small() {
            if let Some(session) = session {
                session.stage = FetchStage::Due;
            }
            return Some(Bytes::copy_from_slice(bytes));
        }
        let session = session?;
        session.stage = FetchStage::Fetching(announced);
        let round_trip = session.lead.source.round_trip;
        self.downloads.retain(|&unfinished| unfinished == parcel);
        self.downloads.begin(came, parcel, from, round_trip, (parcel.bytes as usize).min(LIMITS.blob_bytes));
        None
    }

    /// Returns the parcel that this piece completes.
    pub fn handle_piece(&mut self, piece: Received<Piece>) -> Option<(TableParcel, Bytes)> {
        let (_, blob) = self.downloads.handle_piece(piece)?;
        let session = self.session_with(piece.from)?;
        let FetchStage::Fetching(announced) = std::mem::replace(&mut session.stage, FetchStage::Due) else {
            return None;
        };
        match blob {
            Some(_) => session.silences = 0,
            None => self.handle_silence(),
        }
        Some((announced, blob?.bytes))
    }

    /// Sends what is due, and returns when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        held: RevisionId,
        send: &mut impl FnMut(SocketAddr, TableMessage),
    ) -> Time {
        if let Some(session) = &mut self.session
            && matches!(session.stage, FetchStage::Fetching(announced) if !announced.parcel.is_of_use(held))
        {
            session.stage = FetchStage::Due;
        }
        self.downloads.retain(|parcel| self.session.is_some() && parcel.is_of_use(held));
        let downloads_due = self.downloads.poll(now, |to, fetch| send(to, TableMessage::Fetch(fetch)));
        let is_overdue = self.session.as_ref().is_some_and(|session| session.gives_up_at() <= now);
        if self.downloads.take_given_up().is_some() || is_overdue {
            self.handle_silence();
        }
        let Some(session) = &mut self.session else { return downloads_due };
        if matches!(session.stage, FetchStage::Due) {
            session.stage = FetchStage::Asked(now);
            let Self { wants_secrets, wants_snapshot, wants_sealed, .. } = *self;
            let request = TableRequest { held, wants_secrets, wants_snapshot, wants_sealed };
            send(session.lead.source.address, TableMessage::Request(request));
        }
        downloads_due.min(session.gives_up_at())
    }

    fn handle_silence(&mut self) {
        if let Some(spare) = self.spare.take() {
            self.session = Some(FetchSession::new(spare));
        } else if let Some(session) = &mut self.session {
            session.stage = FetchStage::Due;
            session.silences += 1;
            self.session.take_if(|session| session.silences >= MOST_PROBES);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_lost_request_is_soon_repeated_although_a_freeze_made_the_round_trip_look_long() {
        let asks_at = |fetcher: &mut Fetcher, ms| {
            let mut has_asked = false;
            fetcher.poll(Time::ZERO + Duration::from_millis(ms), RevisionId::default(), &mut |_, _| {
                has_asked = true
            });
            has_asked
        };
        let mut fetcher = Fetcher::new(false, 100, 0);
        let source = PullSource { address: ([127, 0, 0, 1], 1).into(), round_trip: Duration::from_secs(40) };
        fetcher.follow(source, 1);
        assert!(asks_at(&mut fetcher, 0) && asks_at(&mut fetcher, 3000));

        fetcher.follow(PullSource { round_trip: Duration::from_millis(100), ..source }, 1);
        assert!(asks_at(&mut fetcher, 3200));
    }
}
