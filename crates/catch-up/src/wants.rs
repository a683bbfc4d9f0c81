//! The chunks that a node wants, what its peers have said of each, and the one rule for when it may fetch one.
//!
//! A node may fetch a chunk from a peer that offers it, once it has waited out its *place*. That counts the nearer peers
//! that should spare it the trouble: those that have the chunk, are fetching it, or want it and have an earlier turn.
//! A place is finite, and no peer can restart the wait more than twice for each tier. So nothing that a peer does or
//! says holds a chunk back for long.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, Positions};
use larkspur_types::span::Span;
use serde::Serialize;

use crate::chunk::{Chunk, ChunkName};
use crate::messages::Offer;
use crate::peers::{Mask, PeerGroup, SwarmPeers, Tier, slots};
use crate::rank::{mix, rank};
use crate::spans::{PackedSpans, StreamSets};
use crate::timing::FAILURE_COUNTS_FOR;

/// So many chunks are wanted at once. They must cover the time that one takes from the logs to the last reader.
pub(crate) const MOST_WANTS: usize = 2048;

const MOST_SOURCES: u32 = 5;
/// Of each stream, a reader that goes in order brings only the oldest so many into its city.
const IN_ORDER_CHUNKS: u16 = 6;
/// A wary server takes only the newest so many from its peers. If those drop the signatures, each chunk waits for the one
/// after it. About twelve can wait whole, and any others must be fetched again.
pub(crate) const CHUNKS_IN_DOUBT: usize = 10;
/// It fetches no second copy of a chunk that a nearer reader has been fetching for less.
const CROSSES_A_THIN_LINK_WITHIN: Duration = Duration::from_secs(4);
/// So many chunks take a reader a tenth of a second at full speed.
const PLENTY: usize = 48;

/// What one nearer peer adds to a place, in head starts. One that has an earlier turn, or is a slow source, adds one.
const COMING: u32 = 2;
/// A backlog at a peer that has the chunk usually means that this node is the slow one.
const READY: u32 = 8;
/// The same on this node's host. Fetching from elsewhere would take the processor and the link that both are short of.
const READY_ON_HOST: u32 = 40;
/// A further log sends no second copy. It only takes longer.
const LOG: u32 = 2;
/// For those whose turn it is, if this node does not know them. They may not exist or not want the chunk, and
/// waiting only saves copies. So a catch-up of under [`PLENTY`] chunks counts its share of this, rounded down.
const UNSEEN: u32 = 4;

/// Among equally rare chunks, each reader takes so many neighbouring ones in an order of its own. Readers of one source
/// then have something to trade, and the lists of spans stay short.
const SHUFFLED_CHUNKS: usize = 64;

struct WantedChunk {
    name: ChunkName,
    /// How many nodes have relayed the ask, or zero if this node lacks the chunk itself.
    relays: u8,
    /// By each peer's last offer.
    ready: Mask,
    coming: Mask,
    declined: Mask,
    /// Those that have failed to supply it, and when the last did.
    failed: Mask,
    failed_at: Time,
    outranking: Mask,
    /// The nearest tier that has offered it, and when the wait began.
    nearest: Tier,
    since: Option<Time>,
    /// A nearer reader has been seen to fetch it. The wait began again then, since its turn may have come late.
    is_claimed: bool,
    is_fetching: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Download {
    pub source: SocketAddr,
    pub tier: Tier,
    pub began: Time,
    /// Zero if the source is no longer a peer.
    pub mask: Mask,
    /// How often it has moved to another source. Each time it is given twice as long.
    moves: u32,
}

/// The peers, as one plan sees them.
pub(crate) struct Outlook {
    pub groups: Vec<PeerGroup>,
    pub live: Mask,
    pub slow: Mask,
    pub on_host: Mask,
    pub logs: Mask,
    /// The logs whose reports stand for offers. Only an intake gets those.
    pub reporting: Mask,
    /// On a member: the feeders on which it relies. Until all have declined a chunk, it leaves the logs alone.
    pub feeders: Mask,
    /// Those may not know yet that they lack the same chunks.
    pub is_early: bool,
    pub is_newest_first: bool,
    /// It may need each chunk to prove the one before, so it goes strictly backwards.
    pub is_wary: bool,
    /// A thin link may take longer than a lease lasts. Each of the oldest chunks then renews that.
    pub is_in_order: bool,
    /// Chunks before this one are taken only from the logs, unless they are for others.
    pub oldest_from_peers: Option<ChunkName>,
}

/// A chunk that may be fetched now from any of these sources.
#[derive(Clone, Copy)]
struct Choice {
    name: ChunkName,
    sources: Mask,
    is_out_of_turn: bool,
    is_move: bool,
}

/// How a catch-up is going, for those who must explain a slow one. The counts are since it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CatchUpReport {
    /// Chunks that are wanted now, how many of those some peer offers, and how many are being fetched.
    pub wanted: u32,
    pub offered: u32,
    pub fetching: u32,
    /// The source of the oldest download, and its age.
    pub slowest: Option<SocketAddr>,
    pub slowest_ms: u32,
    /// From members on the same host, other members, feeders, the region, the logs and far sites.
    pub bytes: [u64; 6],
    /// Downloads that began because another reader's turn had passed, that moved to another source, and that failed.
    pub out_of_turn: u32,
    pub moved: u32,
    pub failed: u32,
}

pub(crate) struct WantedChunks {
    own_hash: u64,
    /// In order, and one for each chunk. Those that have come since the last renewal leave a hole.
    all: Vec<(ChunkName, Option<WantedChunk>)>,
    count: usize,
    /// The highest count since it was last zero.
    peak_count: usize,
    /// The whole chunks of all of them, and of those that are not only relayed.
    pub asked: StreamSets,
    pub own: StreamSets,
    fetching: Vec<(ChunkName, Download)>,
    /// In each class of tiers. Chunks that are fetched in order should not be many at once.
    most_sources: u32,
    /// The best last.
    choices: Vec<Choice>,
    /// At least the sources that some choice names.
    offering: Mask,
    /// Some choice may be a move.
    has_moves: bool,
    /// The peers that offer any of them.
    pub useful: Mask,
    /// At least those that have declined any.
    declining: Mask,
    /// Whether some chunk is not to be had from the feeders, and whether one is not to be had from the logs either.
    pub needs_logs: bool,
    pub needs_relay: bool,
    account: CatchUpReport,
}

impl WantedChunk {
    fn place(&self, group: &PeerGroup, outlook: &Outlook, unseen: u32) -> u32 {
        let nearer = group.nearer & outlook.live & !self.failed;
        let (logs, readers) = (nearer & outlook.logs & !self.declined, nearer & !outlook.logs);
        let (quick, slow) = (readers & self.ready & !outlook.slow, readers & self.ready & outlook.slow);
        let ready = if quick & outlook.on_host != 0 { READY_ON_HOST } else { READY };
        let for_holders = LOG * logs.count_ones() + ready * quick.count_ones() + slow.count_ones();
        // A download that has begun has had its turn, and a relay's reader has waited already.
        if self.is_fetching || self.relays > 0 {
            return for_holders;
        }
        let wanting = readers & !(self.ready | self.coming | self.declined);
        let earlier = wanting & (group.seniors | group.rivals & self.outranking);
        let unseen = if group.is_for_others && wanting != 0 { unseen } else { 0 };
        for_holders
            + COMING * (readers & self.coming & !self.ready).count_ones()
            + earlier.count_ones()
            + unseen
    }

    fn needs_logs(&self, outlook: &Outlook) -> bool {
        !outlook.is_early && outlook.feeders & !(self.declined | self.failed) == 0
    }

    fn needs_relay(&self, outlook: &Outlook) -> bool {
        let sources = self.ready | outlook.logs & !self.declined;
        sources & outlook.live & !self.failed == 0 && self.needs_logs(outlook)
    }
}

impl WantedChunks {
    pub fn new(own_hash: u64) -> Self {
        Self {
            own_hash,
            all: Vec::new(),
            count: 0,
            peak_count: 0,
            asked: StreamSets::default(),
            own: StreamSets::default(),
            fetching: Vec::new(),
            most_sources: MOST_SOURCES,
            choices: Vec::new(),
            offering: 0,
            has_moves: false,
            useful: 0,
            declining: 0,
            needs_logs: false,
            needs_relay: false,
            account: CatchUpReport::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn bytes(&self) -> usize {
        self.all.len() * size_of::<(ChunkName, WantedChunk)>()
    }

    /// Whether it has enough to fetch until it next plans.
    pub fn has_plenty(&self) -> bool {
        self.choices.len() > PLENTY
    }

    /// Whether it wants more than a moment's work.
    pub fn is_long(&self) -> bool {
        self.count > PLENTY
    }

    pub fn is_fetching(&self, name: ChunkName) -> bool {
        self.fetching.iter().any(|&(other, _)| other == name)
    }

    pub fn downloads(&self) -> impl Iterator<Item = (ChunkName, Download)> {
        self.fetching.iter().copied()
    }

    pub fn coming(&self) -> StreamSets {
        self.downloads().map(|(name, _)| (name.stream, name.whole())).collect()
    }

    /// The sources of the downloads that are under way.
    pub fn in_use(&self) -> Mask {
        self.downloads().fold(0, |mask, (_, download)| mask | download.mask)
    }

    pub fn account(&self, now: Time) -> CatchUpReport {
        let slowest = self.downloads().map(|(_, download)| download).min_by_key(|download| download.began);
        CatchUpReport {
            wanted: self.count as u32,
            offered: each(&self.all).filter(|want| want.ready != 0).count() as u32,
            fetching: self.fetching.len() as u32,
            slowest: slowest.map(|download| download.source),
            slowest_ms: slowest.map_or(0, |download| (now - download.began).as_millis() as u32),
            ..self.account
        }
    }

    /// `wanted` are all the names that are wanted now, each with how many have relayed it. A chunk's first name counts.
    pub fn renew(&mut self, wanted: impl Iterator<Item = (ChunkName, u8)>, peers: &SwarmPeers) {
        let (everyone, mut wanted) = (peers.mask(|_| true), Vec::from_iter(wanted));
        wanted.sort_by_key(|(name, _)| name.first());
        wanted.dedup_by_key(|(name, _)| name.first());
        if self.count == 0 && !wanted.is_empty() {
            (self.account, self.peak_count) = (CatchUpReport::default(), 0);
        }
        let mut former = std::mem::take(&mut self.all).into_iter().peekable();
        self.all = Vec::from_iter(wanted.into_iter().map(|(name, relays)| {
            let first = name.first();
            while former.next_if(|(it, _)| *it < first).is_some() {}
            let want = match former.next_if(|(it, _)| *it == first).and_then(|(_, want)| want) {
                // Repair may fill a chunk's first hole again and again. Its sources most likely have the next one too.
                Some(want) => {
                    WantedChunk { name: if want.is_fetching { want.name } else { name }, relays, ..want }
                }
                None => WantedChunk {
                    name,
                    relays,
                    ready: 0,
                    coming: 0,
                    declined: 0,
                    failed: 0,
                    failed_at: Time::ZERO,
                    outranking: outranking(name, self.own_hash, everyone, peers),
                    nearest: Tier::Far,
                    since: None,
                    is_claimed: false,
                    is_fetching: false,
                },
            };
            (first, Some(want))
        }));
        self.count = self.all.len();
        self.peak_count = self.peak_count.max(self.count);
        self.fetching.retain(|(name, _)| self.all.binary_search_by_key(&name.first(), |it| it.0).is_ok());
        let whole = |want: &WantedChunk| (want.name.stream, want.name.whole());
        self.asked = each(&self.all).map(whole).collect();
        self.own = each(&self.all).filter(|want| want.relays == 0).map(whole).collect();
    }

    fn index(&self, name: ChunkName) -> Option<usize> {
        self.all.binary_search_by_key(&name.first(), |&(first, _)| first).ok()
    }

    /// These slots have been freed, or have other peers.
    pub fn forget(&mut self, changed: Mask, peers: &SwarmPeers) {
        let newcomers = changed & peers.mask(|_| true);
        for want in each_mut(&mut self.all) {
            for mask in [
                &mut want.ready,
                &mut want.coming,
                &mut want.declined,
                &mut want.failed,
                &mut want.outranking,
            ] {
                *mask &= !changed;
            }
            want.outranking |= outranking(want.name, self.own_hash, newcomers, peers);
        }
        self.fetching.iter_mut().for_each(|(_, download)| download.mask &= !changed);
        (self.choices, self.offering, self.useful) = (Vec::new(), 0, self.useful & !changed);
    }

    pub fn hear_offer(&mut self, slot: usize, offer: &Offer) {
        self.declining = self.declining & !(1 << slot) | Mask::from(!offer.declined.is_empty()) << slot;
        let [mut is_ready, mut is_coming, mut is_declined] =
            [&offer.ready, &offer.coming, &offer.declined].map(PackedSpans::tester);
        let set = |mask: &mut Mask, is_set: bool| *mask = *mask & !(1 << slot) | Mask::from(is_set) << slot;
        for want in each_mut(&mut self.all) {
            set(&mut want.ready, is_ready(want.name));
            set(&mut want.coming, is_coming(want.name));
            set(&mut want.declined, is_declined(want.name));
        }
    }

    /// Another intake's report stands for an offer, which saves a round trip.
    pub fn hear_report(&mut self, slot: usize, reach: &Positions) {
        for want in each_mut(&mut self.all).filter(|it| it.name.position <= reach[it.name.stream.into()]) {
            want.ready |= 1 << slot & !want.declined;
        }
    }

    /// A peer that had declined these has begun to read them.
    pub fn hear_wanted(&mut self, slot: usize, wanted: &PackedSpans) {
        if self.declining & 1 << slot == 0 {
            return;
        }
        let mut is_wanted = wanted.tester();
        for want in each_mut(&mut self.all).filter(|want| want.declined & 1 << slot != 0) {
            want.declined &= !(Mask::from(is_wanted(want.name)) << slot);
        }
    }

    /// Decides from which peers each chunk may be fetched now, and in what order.
    pub fn plan(&mut self, now: Time, outlook: &Outlook) {
        let (mut choices, mut held_back, in_use) = (Vec::new(), Vec::new(), self.in_use());
        let is_long = self.is_long();
        let is_in_order = outlook.is_in_order && self.peak_count <= 4 * PLENTY;
        let unseen = UNSEEN * self.peak_count.min(PLENTY) as u32 / PLENTY as u32;
        (self.useful, self.needs_logs, self.needs_relay) = (0, false, false);
        let mut older = [0_u16; MAX_INTAKES];
        self.most_sources = if is_in_order { 2 } else { MOST_SOURCES };
        for (index, want) in each_mut(&mut self.all).enumerate() {
            let older = &mut older[usize::from(want.name.stream)];
            *older += u16::from(is_in_order);
            if want.failed != 0 && now - want.failed_at > FAILURE_COUNTS_FOR {
                want.failed = 0;
            }
            let may_read_logs = want.needs_logs(outlook);
            self.needs_logs |= may_read_logs;
            self.needs_relay |= want.needs_relay(outlook);
            self.useful |= want.ready;
            let usable = want.ready & !want.failed & if may_read_logs { Mask::MAX } else { !outlook.logs };
            let is_too_old = want.relays == 0 && Some(want.name.first()) < outlook.oldest_from_peers;
            let usable = if is_too_old { usable & outlook.logs } else { usable };
            // A log's reports may come round a cut link, which its chunks do not cross.
            let answering = usable & (outlook.live | !outlook.reporting);
            let usable = if answering != 0 { answering } else { usable };
            if usable == 0 {
                continue;
            }
            let mut groups = outlook.groups.iter().filter(|group| group.members & usable != 0).peekable();
            let Some(&nearest) = groups.peek() else { continue };
            if *older > IN_ORDER_CHUNKS && nearest.tier > Tier::Feeder {
                continue;
            }
            if nearest.tier < want.nearest {
                (want.nearest, want.since, want.is_claimed) = (nearest.tier, None, false);
            }
            if want.coming & nearest.nearer != 0 && !std::mem::replace(&mut want.is_claimed, true) {
                want.since = want.since.map(|_| now);
            }
            let find = || self.fetching.iter().find(|(name, _)| *name == want.name);
            let download = want.is_fetching.then(find).flatten().map(|&(_, download)| download);
            let waited = download.map(|it| it.began).or(want.since).map_or(Duration::ZERO, |it| now - it);
            // Moving is for a download that takes several times as long as its tier's usually do. The last few have
            // the links to themselves, so there is no excuse for them.
            let is_patient = |it: Download| {
                let group =
                    outlook.groups.iter().find(|group| group.members & it.mask != 0).unwrap_or(nearest);
                waited
                    < if is_long || is_in_order { 2 * group.head_start } else { group.least_head_start }
                        * (1 << it.moves.min(8))
            };
            let is_coming =
                is_in_order && want.coming & nearest.nearer & outlook.live != 0 && !want.is_fetching;
            if download.is_some_and(is_patient) || is_coming && waited < CROSSES_A_THIN_LINK_WITHIN {
                continue;
            }
            let (mut sources, mut least_place) = (0, u32::MAX);
            for group in groups {
                let place = want.place(group, outlook, unseen);
                least_place = least_place.min(place);
                sources |= if waited >= nearest.head_start * place { group.members & usable } else { 0 };
            }
            sources &= !download.map_or(0, |it| it.mask);
            if sources != 0 {
                want.since.get_or_insert(now);
                let [high, low] = (mix(rank(want.name, self.own_hash)) as u16).to_be_bytes();
                let (holders, stretch) = (usable.count_ones() as u8, (index / SHUFFLED_CHUNKS) as u8);
                let stretch = if outlook.is_newest_first { !stretch } else { stretch };
                let [later, late] = if outlook.is_wary { !(index as u16) } else { *older }.to_be_bytes();
                let order = u64::from_be_bytes([
                    later,
                    late,
                    want.is_fetching.into(),
                    (least_place > 0).into(),
                    holders,
                    stretch,
                    high,
                    low,
                ]);
                choices.push((
                    order,
                    Choice {
                        name: want.name,
                        sources,
                        is_out_of_turn: least_place > 0,
                        is_move: want.is_fetching,
                    },
                ));
            } else if want.since.is_none() {
                held_back.push((&mut want.since, nearest.members & usable));
            }
        }
        self.offering = choices.iter().fold(0, |mask, (_, choice)| mask | choice.sources);
        self.has_moves = choices.iter().any(|(_, choice)| choice.is_move);
        // While this node is busy with its own turns at a source, the others may well be busy with theirs.
        let busy = self.offering | in_use;
        let is_busy = |sources| {
            outlook.groups.iter().any(|group| group.members & sources != 0 && group.members & busy != 0)
        };
        for (since, _) in held_back.into_iter().filter(|&(_, sources)| !is_busy(sources)) {
            *since = Some(now);
        }
        choices.sort_unstable_by_key(|&(order, _)| std::cmp::Reverse(order));
        self.choices = choices.into_iter().map(|(_, choice)| choice).collect();
    }

    /// The peers from which a download could begin, if they were idle.
    pub fn candidates(&self, peers: &SwarmPeers) -> Mask {
        if self.has_moves || self.offering == 0 {
            self.offering
        } else {
            self.offering & peers.within_limit(self.in_use(), self.most_sources)
        }
    }

    /// Begins the best choice that one of the `idle` peers can supply, and returns it with that peer's slot. Only a
    /// download that moves may add a source beyond the limit.
    pub fn begin(&mut self, now: Time, idle: Mask, peers: &SwarmPeers) -> Option<(ChunkName, usize)> {
        let open = idle & peers.within_limit(self.in_use(), self.most_sources);
        let sources = |choice: &Choice| choice.sources & if choice.is_move { idle } else { open };
        while let Some(place) = self.choices.iter().rposition(|choice| sources(choice) != 0) {
            let choice = self.choices.remove(place);
            let (Choice { name, is_out_of_turn, .. }, sources) = (choice, sources(&choice));
            let Some(want) = self.index(name).and_then(|index| self.all[index].1.as_mut()) else { continue };
            let nearness =
                |&slot: &usize| (peers.get(slot).tier, rank(name, peers.get(slot).hash ^ self.own_hash));
            let Some(slot) = slots(sources & want.ready & !want.failed).min_by_key(nearness) else {
                continue;
            };
            let former = self.fetching.extract_if(.., |(other, _)| *other == want.name).next();
            let (peer, moves) = (peers.get(slot), former.map_or(0, |(_, it)| it.moves + 1));
            let download =
                Download { source: peer.address, tier: peer.tier, began: now, mask: 1 << slot, moves };
            self.fetching.push((want.name, download));
            want.is_fetching = true;
            self.account.moved += u32::from(moves > 0);
            self.account.out_of_turn += u32::from((is_out_of_turn || peer.tier > want.nearest) && moves == 0);
            return Some((want.name, slot));
        }
        (self.offering, self.has_moves) = (self.offering & !open, false);
        None
    }

    fn end_download(&mut self, name: ChunkName) -> Option<(&mut WantedChunk, Download)> {
        let (_, download) =
            self.fetching.extract_if(.., |(other, _)| other.first() == name.first()).next()?;
        let index = self.index(name)?;
        let want = self.all[index].1.as_mut()?;
        want.is_fetching = false;
        Some((want, download))
    }

    /// The source lacks the chunk after all, or has sent nonsense.
    pub fn fail(&mut self, now: Time, name: ChunkName) {
        self.account.failed += 1;
        if let Some((want, download)) = self.end_download(name) {
            (want.failed, want.failed_at, want.ready) =
                (want.failed | download.mask, now, want.ready & !download.mask);
        }
    }

    /// The source has fallen silent, so none of its offers stands. Returns that source.
    pub fn give_up(&mut self, name: ChunkName) -> Mask {
        self.account.failed += 1;
        let source = self.end_download(name).map_or(0, |(_, download)| download.mask);
        for want in each_mut(&mut self.all) {
            (want.ready, want.coming) = (want.ready & !source, want.coming & !source);
        }
        source
    }

    /// If the chunk leaves some of its positions lacking, the next renewal wants those.
    pub fn fulfil(&mut self, name: ChunkName, chunk: &Chunk) -> Option<Download> {
        let (_, download) = self.end_download(name)?;
        let index = self.index(name)?;
        (self.all[index].1, self.count) = (None, self.count - 1);
        self.asked.get_mut(name.stream).remove(name.whole());
        self.own.get_mut(name.stream).remove(name.whole());
        let column = match download.tier {
            Tier::Host => 0,
            Tier::City => 1,
            Tier::FeederOnHost | Tier::Feeder => 2,
            Tier::Region => 3,
            Tier::Log => 4,
            Tier::Far => 5,
        };
        self.account.bytes[column] += chunk.blob.bytes.len() as u64;
        Some(download)
    }

    /// What to ask a relay for, by how many have relayed it already. Each span begins at the first position that is
    /// lacking, since no log may have those before it.
    pub fn for_relay(&self, outlook: &Outlook) -> BTreeMap<u8, StreamSets> {
        let mut asks = BTreeMap::<_, StreamSets>::new();
        for WantedChunk { name, relays, .. } in each(&self.all).filter(|want| want.needs_relay(outlook)) {
            let span = Span { after: name.position.previous(), ..name.whole() };
            asks.entry(*relays).or_default().get_mut(name.stream).insert(span);
        }
        asks
    }
}

fn each(all: &[(ChunkName, Option<WantedChunk>)]) -> impl Iterator<Item = &WantedChunk> {
    all.iter().filter_map(|(_, want)| want.as_ref())
}

fn each_mut(all: &mut [(ChunkName, Option<WantedChunk>)]) -> impl Iterator<Item = &mut WantedChunk> {
    all.iter_mut().filter_map(|(_, want)| want.as_mut())
}

fn outranking(name: ChunkName, own_hash: u64, among: Mask, peers: &SwarmPeers) -> Mask {
    let own = rank(name, own_hash);
    slots(among).filter(|&slot| rank(name, peers.get(slot).hash) > own).map(|slot| 1 << slot).sum()
}
