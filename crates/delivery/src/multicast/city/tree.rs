//! A head's list of its city's servers, which is also the city's tree.
//!
//! Each vertex of the tree is a *team* of one server for each way, and every server of a team feeds all the team's
//! children. The first team is the feeders. With a fan-out of four, the places are:
//!
//! ```text
//!                [0 1]
//!                [2 3]
//!        [4 5]           [6 7]
//!    [8 9] [10 11]  [12 13] [14 15]
//! ```
//!
//! Servers that share a machine need its frames to cross the network only once for each way. So just one team of them,
//! the *hosts*, has places in that tree, and feeds the rest, the *guests*.
//!
//! A machine lags as much as the slowest of its servers, since they share its cores. So duties leave a starved machine
//! together, on the first report, and never go to another server on it.
//!
//! The head's work must not grow with its city. So most members of a large one *rest* between their asks, and each
//! watches its own parents. The head *summons* a member whose view has changed or whose child suspects it, and then
//! expects an ask as soon as from any other.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_base::Tuning;
use larkspur_base::timing::{
    ASK_IN_CITY, HEAD_ASKED_PER_MEMBER, HEAD_ASKED_WITHIN, LAG_ALLOWANCE, LAG_LIMITS, MEMBER_SILENT_AFTER,
    SUCCESSOR_KEPT_FOR, TICK,
};
use larkspur_wire::{Following, LINE, MemberReport, WAYS, Way};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// A city with more servers must be run as two. Further members get no place, and no answer but a digest.
const MAX_MEMBERS: usize = 8192;
/// So many servers share a courier. Their short asks fit one datagram, and so do their grants.
const SQUAD: usize = 48;
pub(super) const HEAD: usize = 0;
/// The lag of a server that asks to be spared all duties.
const SPARED: u8 = u8::MAX;
/// A head that is behind with its reading waits for so many more asks, since its socket may be dropping most.
const ASKS_AWAITED_IN_A_QUEUE: u32 = 10;

struct TreeMember {
    address: SocketAddr,
    report: MemberReport,
    /// Its machine's lag, unless it asks to be spared.
    lag_ms: u8,
    /// The review from which its silence counts. Counting reviews excuses the head's own stalls.
    awaited_from: u64,
    /// While it rests, the hash of what it was told. It is zero once it has been summoned.
    told: Option<u64>,
}

pub(super) struct CityTree {
    fan_out: usize,
    /// The head stays on the way that it served before it took over, since other cities rely on that.
    heads_way: usize,
    /// The tree, and then the guests.
    entries: Vec<TreeMember>,
    tree_len: usize,
    places: FxHashMap<SocketAddr, usize>,
    reviews: u64,
    /// A server that lags more is unfit to feed others.
    most_lag_ms: u8,
    /// Only a server that lags no more than this relieves another. It is well below the former, so that no duty goes to
    /// and fro, and none moves while all are slow.
    relief_lag_ms: u8,
    machine_lags_ms: FxHashMap<u64, u8>,
    /// The last review that found each unfit, if that was lately. One may have recovered only because it lost its duties.
    unfit_machines: FxHashMap<u64, u64>,
}

impl CityTree {
    pub fn new(head: SocketAddr, machine: u64, tuning: &Tuning, heads_way: u8) -> Self {
        let mut tree = Self {
            fan_out: usize::from(tuning.fan_out).max(2).next_multiple_of(WAYS),
            heads_way: heads_way.into(),
            entries: Vec::new(),
            tree_len: 0,
            places: FxHashMap::default(),
            reviews: 0,
            most_lag_ms: SPARED - 1,
            relief_lag_ms: 0,
            machine_lags_ms: FxHashMap::default(),
            unfit_machines: FxHashMap::default(),
        };
        tree.hear(head, MemberReport { machine, ..MemberReport::default() });
        tree
    }

    /// Returns the member's place. A newcomer is a guest, or the last leaf.
    pub fn hear(&mut self, address: SocketAddr, report: MemberReport) -> Option<usize> {
        let lag_ms = report.lag_ms.max(self.machine_lags_ms.get(&report.machine).copied().unwrap_or(0));
        let entry = TreeMember { address, report, lag_ms, awaited_from: self.reviews, told: None };
        if let Some(&place) = self.places.get(&address) {
            self.entries[place] = entry;
        } else if self.entries.len() < MAX_MEMBERS {
            self.places.insert(address, self.entries.len());
            self.entries.push(entry);
            self.fill_hosts(report.machine);
        }
        debug_assert_eq!(self.places.len(), self.entries.len());
        if let Some(&suspect) = report.suspect.and_then(|suspect| self.places.get(&suspect)) {
            self.entries[suspect].told.iter_mut().for_each(|told| *told = 0);
        }
        let place = *self.places.get(&address)?;
        if let Some(rest) = self.rest(place) {
            self.entries[place].told = Some(self.view_hash(place));
            self.entries[place].awaited_from += rest.div_duration_f32(TICK) as u64;
        }
        Some(place)
    }

    /// How long the member may wait before it asks again, if longer than usual.
    pub fn rest(&self, place: usize) -> Option<Duration> {
        let rest = HEAD_ASKED_WITHIN.min(HEAD_ASKED_PER_MEMBER * self.entries.len() as u32);
        (place >= SQUAD && rest > ASK_IN_CITY.interval).then_some(rest)
    }

    /// Of the parts of a view that a member must learn of at once.
    fn view_hash(&self, place: usize) -> u64 {
        FxBuildHasher.hash_one((self.parents(place), self.couriers(place), self.couriers(HEAD), place % WAYS))
    }

    /// A large list is gone through only at every few ticks.
    fn is_review_due(&self) -> bool {
        self.reviews.is_multiple_of((1 + self.entries.len() as u64 / 256).min(6))
    }

    /// The resting members that should ask now.
    pub fn summon(&mut self) -> Vec<SocketAddr> {
        let places = (0..self.entries.len()).take_while(|_| self.is_review_due());
        let is_stale =
            |&place: &usize| self.entries[place].told.is_some_and(|it| it != self.view_hash(place));
        let stale = Vec::from_iter(places.filter(is_stale));
        let summon = |place: usize| {
            let entry = &mut self.entries[place];
            (entry.told, entry.awaited_from) = (Some(0), entry.awaited_from.min(self.reviews));
            entry.address
        };
        stale.into_iter().map(summon).collect()
    }

    /// The last leaf takes the place, so that nobody else's changes.
    pub fn remove(&mut self, address: SocketAddr) {
        if let Some(&place) = self.places.get(&address).filter(|&&place| place != HEAD) {
            let mut place = place;
            if place < self.tree_len {
                self.tree_len -= 1;
                self.swap(place, self.tree_len);
                place = self.tree_len;
            }
            self.swap(place, self.entries.len() - 1);
            self.entries.pop();
            self.places.remove(&address);
            self.mend();
        }
    }

    fn swap(&mut self, a: usize, b: usize) {
        self.entries.swap(a, b);
        self.places.extend([a, b].map(|place| (self.entries[place].address, place)));
    }

    /// Drops silent members, and moves unfit ones to where nobody depends on them. It is called on every tick, with
    /// how long datagrams wait for the head.
    pub fn review(&mut self, queue: Duration) {
        self.reviews += 1;
        if !self.is_review_due() {
            return;
        }
        self.weigh_lags();
        let is_silent = |entry: &&TreeMember| {
            TICK * self.reviews.saturating_sub(entry.awaited_from) as u32
                > MEMBER_SILENT_AFTER + ASKS_AWAITED_IN_A_QUEUE * queue
        };
        for address in Vec::from_iter(self.entries.iter().filter(is_silent).map(|entry| entry.address)) {
            self.remove(address);
        }
        self.mend();
    }

    fn weigh_lags(&mut self) {
        self.machine_lags_ms.clear();
        for TreeMember { report, .. } in self.entries.iter().filter(|entry| entry.report.lag_ms < SPARED) {
            let lag_ms = self.machine_lags_ms.entry(report.machine).or_default();
            *lag_ms = report.lag_ms.max(*lag_ms);
        }
        for TreeMember { report, lag_ms, .. } in &mut self.entries {
            *lag_ms = report.lag_ms.max(self.machine_lags_ms.get(&report.machine).copied().unwrap_or(0));
        }
        let mut lags_ms = Vec::from_iter(self.machine_lags_ms.values().copied());
        lags_ms.sort_unstable();
        let usual_ms = lags_ms.get(lags_ms.len().saturating_sub(1) / 3).copied().unwrap_or(0);
        let [allowance_ms, relief_ms, most_ms] =
            [LAG_ALLOWANCE, LAG_LIMITS[0], LAG_LIMITS[1]].map(|it| it.as_millis() as u8);
        self.most_lag_ms = usual_ms.saturating_mul(3).saturating_add(allowance_ms).min(most_ms);
        self.relief_lag_ms = relief_ms.min(self.most_lag_ms / 2);
        let unfit = self.machine_lags_ms.iter().filter(|&(_, &lag_ms)| lag_ms > self.most_lag_ms);
        self.unfit_machines.extend(unfit.map(|(&machine, _)| (machine, self.reviews)));
        self.unfit_machines.retain(|_, review| TICK * (self.reviews - *review) as u32 <= SUCCESSOR_KEPT_FOR);
    }

    fn mend(&mut self) {
        self.fill_teams();
        let guests = &self.entries[self.tree_len..];
        for machine in BTreeSet::from_iter(guests.iter().map(|guest| guest.report.machine)) {
            self.fill_hosts(machine);
        }
    }

    /// Moves guests into the tree until their machine has enough hosts for the rest.
    fn fill_hosts(&mut self, machine: u64) {
        loop {
            let guests = Vec::from_iter(self.on_machine(machine, self.tree_len..self.entries.len()));
            // Sending within a machine takes no room on its link, so a team has twice as many guests as children.
            let teams = guests.len().div_ceil(2 * self.fan_out);
            if self.hosts(machine).count() >= teams * WAYS {
                return;
            }
            self.swap(guests[0], self.tree_len);
            self.tree_len += 1;
        }
    }

    /// The places of this machine's hosts. A feeder is never one, since it has enough to do.
    fn hosts(&self, machine: u64) -> impl Iterator<Item = usize> {
        self.on_machine(machine, WAYS..self.tree_len)
    }

    fn on_machine(&self, machine: u64, places: Range<usize>) -> impl Iterator<Item = usize> {
        places.filter(move |&place| self.entries[place].report.machine == machine)
    }

    /// Changes a feeder or a relay for a server below it wherever that mends a flaw. A recovery alone changes nothing.
    fn fill_teams(&mut self) {
        let leaves = self.leaves();
        for place in HEAD + 1..leaves.start {
            let flaws = self.flaws(place, place);
            if flaws == (false, false) || !self.has_heard_city() && self.entries[place].lag_ms < SPARED {
                continue;
            }
            // A prompt machine may have no leaf to spare.
            let below = if self.is_fit(place) {
                leaves.clone()
            } else {
                self.team(place / WAYS).end..self.entries.len()
            };
            let rank = |&other: &usize| {
                (self.flaws(other, place), !leaves.contains(&other), self.entries[other].lag_ms)
            };
            let candidates = below.filter(|&other| self.may_relieve(other, place));
            if let Some(best) = candidates.min_by_key(rank)
                && (self.flaws(best, place) < flaws || self.entries[place].lag_ms == SPARED)
            {
                self.swap(place, best);
            }
        }
    }

    /// Whether the server now at `candidate` is unfit, and whether at `place` it would share a machine with its team.
    fn flaws(&self, candidate: usize, place: usize) -> (bool, bool) {
        let machine = self.entries[candidate].report.machine;
        let mut mates = self.team(place / WAYS).filter(|&mate| mate != place);
        (!self.is_fit(candidate), mates.any(|mate| self.entries[mate].report.machine == machine))
    }

    /// A new head that chose among the first few to ask would soon choose again.
    fn has_heard_city(&self) -> bool {
        TICK * self.reviews.min(u16::MAX.into()) as u32 >= 2 * ASK_IN_CITY.interval
    }

    fn is_fit(&self, place: usize) -> bool {
        self.entries[place].lag_ms <= self.most_lag_ms
    }

    /// Any server does better than one that asks to be spared. Otherwise it must be prompt, both lately and just now.
    fn may_relieve(&self, candidate: usize, place: usize) -> bool {
        let TreeMember { report, lag_ms, .. } = &self.entries[candidate];
        match self.entries[place].lag_ms {
            SPARED => *lag_ms < SPARED,
            _ if self.is_fit(place) && self.unfit_machines.contains_key(&report.machine) => false,
            theirs_ms => {
                *lag_ms <= self.relief_lag_ms && report.queue_ms <= self.relief_lag_ms.max(theirs_ms / 2)
            }
        }
    }

    /// The places of those who feed nobody in the tree.
    fn leaves(&self) -> Range<usize> {
        self.team(self.parent_team(self.tree_len.saturating_sub(1))).end..self.tree_len
    }

    /// The number of the team that feeds a place in the tree. The feeders have other cities to feed too, and so take
    /// half as many children.
    fn parent_team(&self, place: usize) -> usize {
        let fed_by_feeders = WAYS + (self.fan_out / 2).next_multiple_of(WAYS);
        place.checked_sub(fed_by_feeders).map_or(0, |rank| 1 + rank / self.fan_out)
    }

    fn team(&self, number: usize) -> Range<usize> {
        number * WAYS..self.tree_len.min((number + 1) * WAYS)
    }

    /// The feeder to hand over to, if the head is unfit and that one could do better.
    pub fn better_head(&self) -> Option<SocketAddr> {
        let place = self.team(0).nth(1)?;
        let deputy = &self.entries[place];
        let is_time = self.has_heard_city() || self.entries[HEAD].lag_ms == SPARED;
        (is_time && !self.is_fit(HEAD) && self.may_relieve(place, HEAD) && deputy.report.is_connected)
            .then_some(deputy.address)
    }

    pub fn is_fed_by_relays(&self, place: usize) -> bool {
        place >= self.tree_len || self.parent_team(place) > 0
    }

    /// Who pushes to the server at this place, in the order of their ways.
    pub fn parents(&self, place: usize) -> ArrayVec<SocketAddr, WAYS> {
        if let Some(hosts) = self.hosts_of(place) {
            return hosts;
        }
        let team = self.team(if place < self.tree_len { self.parent_team(place) } else { 0 });
        let mut parents = ArrayVec::from_iter(self.entries[team].iter().map(|entry| entry.address));
        let turn = self.heads_way % parents.len();
        parents.rotate_right(turn);
        parents
    }

    /// The team that feeds a guest. It is chosen by address, so that changes of place in the tree move no guest.
    fn hosts_of(&self, place: usize) -> Option<ArrayVec<SocketAddr, WAYS>> {
        let guest = self.entries.get(place).filter(|_| place >= self.tree_len)?;
        let mut hosts =
            Vec::from_iter(self.hosts(guest.report.machine).map(|host| self.entries[host].address));
        hosts.sort_unstable();
        let team = FxBuildHasher.hash_one(guest.address).checked_rem((hosts.len() / WAYS) as u64)?;
        Some(hosts.chunks(WAYS).nth(team as usize)?.iter().copied().collect())
    }

    pub fn way(&self, place: usize) -> Way {
        let ways = self.team(0).len();
        Way::new((place + self.heads_way) % ways, ways)
    }

    /// Who carries this server's asks for leases. The first squad's couriers are the feeders. Any other's are its first
    /// fit members, on two machines if it has them.
    pub fn couriers(&self, place: usize) -> ArrayVec<SocketAddr, WAYS> {
        let start = place - place % SQUAD;
        if start == HEAD {
            return self.entries[self.team(0)].iter().map(|entry| entry.address).collect();
        }
        let squad = start..self.entries.len().min(start + SQUAD);
        let machine = |place: usize| self.entries[place].report.machine;
        let first = squad.clone().find(|&place| self.is_fit(place)).unwrap_or(start);
        let flaws = |&place: &usize| (!self.is_fit(place), machine(place) == machine(first));
        let second = squad.filter(|&place| place != first).min_by_key(flaws);
        [first].into_iter().chain(second).map(|place| self.entries[place].address).collect()
    }

    /// The order in which servers take over as head.
    pub fn line(&self) -> ArrayVec<SocketAddr, LINE> {
        self.addresses().take(LINE.min(self.tree_len)).collect()
    }

    /// A server in another part of the tree. Each is the peer of just one.
    pub fn peer(&self, place: usize) -> SocketAddr {
        let count = self.entries.len();
        self.entries[(place + count / 2) % count].address
    }

    /// The head's first.
    pub fn addresses(&self) -> impl ExactSizeIterator<Item = SocketAddr> {
        self.entries.iter().map(|entry| entry.address)
    }

    pub fn following(&self) -> Following {
        match &self.entries[..] {
            [head, rest @ ..] if rest.iter().any(|it| it.report.machine != head.report.machine) => {
                Following::OtherMachines
            }
            [_] => Following::Nobody,
            _ => Following::ItsMachine,
        }
    }

    pub fn has_feeders_on_one_machine(&self) -> bool {
        self.entries[self.team(0)]
            .iter()
            .all(|entry| entry.report.machine == self.entries[HEAD].report.machine)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn address(number: u16) -> SocketAddr {
        ([192, 0, 2, 1], number).into()
    }

    /// Server number `n` is on machine `n / per_machine`. The head is number 0.
    fn city(servers: u16, per_machine: u16, leavers: &[u16]) -> CityTree {
        let mut tree = CityTree::new(address(0), 0, &Tuning::default(), 0);
        for number in 1..servers {
            tree.hear(
                address(number),
                MemberReport { machine: (number / per_machine).into(), ..Default::default() },
            );
        }
        leavers.iter().for_each(|&leaver| tree.remove(address(leaver)));
        (0..30).for_each(|_| tree.review(Duration::ZERO));
        tree
    }

    proptest! {
        #[test]
        fn no_server_or_machine_is_the_only_way_to_another(
            servers in 2..200u16,
            per_machine in prop_oneof![Just(1u16), 2..40u16],
            leavers in prop::collection::vec(0..200u16, 0..30),
        ) {
            let tree = city(servers, per_machine, &leavers);
            let machine = |address: SocketAddr| address.port() / per_machine;
            let is_spread = tree.addresses().any(|it| machine(it) != 0);
            for (place, server) in tree.addresses().enumerate().skip(2) {
                let [a, b] = tree.parents(place)[..] else { panic!("{server} has not two parents") };
                prop_assert!(a != b && tree.places[&a] < place && tree.places[&b] < place);
                prop_assert!(machine(a) != machine(b) || machine(a) == machine(server), "{server}: {a} {b}");
            }
            prop_assert_eq!(tree.has_feeders_on_one_machine(), !is_spread);
        }
    }

    #[test]
    fn a_frame_enters_a_machine_a_few_times_however_many_servers_it_runs() {
        let tree = city(160, 20, &[]);
        let crossings = tree.addresses().enumerate().map(|(place, server)| {
            tree.parents(place).iter().filter(|parent| parent.port() / 20 != server.port() / 20).count()
        });
        assert!(crossings.sum::<usize>() <= 8 * 4);
    }
}
