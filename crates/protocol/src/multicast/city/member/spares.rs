//! How a member goes round a parent that is failing. A wrong guess only costs traffic, so it waits for no verdict.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use super::{Member, Spare};
use crate::contact::Source;
use crate::multicast::city::parents::Parents;
use crate::timing::{MEMBER_SILENT_AFTER, SUSPECT_AFTER};
use crate::wire::{STANDBYS, StreamMask, Subscription};

impl Member {
    /// Wants the parent, and one spare after another while all before it are failing: the view's spare, the head
    /// and the standbys. At its own place in that line, or at the end, it turns to other cities.
    pub fn want_parents(&mut self, now: Time, is_sparse: bool, own: SocketAddr, parents: &mut Parents) {
        let Some(view) = &self.view else { return };
        // A head that hears no other city names no parent for the root.
        let parent = *view.parents.first().unwrap_or(&self.head.address);
        let all = Subscription { streams: StreamMask::MAX, slack: view.slack, ..Subscription::default() };
        parents.want(now, parent, all, false);
        let mut line = ArrayVec::<SocketAddr, { STANDBYS + 4 }>::from_iter([parent]);
        for &next in view.parents.iter().chain([&self.head.address]).chain(&view.standbys).chain([&own]) {
            if !line.contains(&next) {
                line.push(next);
            }
        }
        let mut spare = None;
        for (&last, &next) in line.iter().zip(&line[1..]).filter(|_| !self.health.is_overloaded()) {
            if !self.is_failing(now, last, parents) {
                break;
            } else if next == own {
                spare = Some(Spare::OtherCities);
                self.want_far_parents(now, parents);
                break;
            }
            spare = Some(Spare::Near(next));
            parents.want(now, next, all, false);
        }
        self.spare = spare;
        if let Some(&idle) = view.parents.get(1).filter(|_| is_sparse && spare.is_none()) {
            parents.want(now, idle, Subscription { spare: StreamMask::MAX, ..all }, false);
        }
    }

    fn is_failing(&self, now: Time, parent: SocketAddr, parents: &mut Parents) -> bool {
        // While pushes come, they say more than a few lost answers do. But a full queue pushes too, and drops most asks.
        let patience = if parents.expects_push(now) { 2 * SUSPECT_AFTER } else { SUSPECT_AFTER };
        let doubts_head = self.health.doubts_head() || self.head.is_overdue(now, patience);
        let is_doubted = match parent == self.head.address {
            true => doubts_head || self.is_head_alone_cut_off(now),
            false => {
                (doubts_head && self.standbys().contains(&parent) && parents.probe(now, parent))
                    || parents.is_late(parent)
            }
        };
        is_doubted || parents.is_silent(now, parent)
    }

    /// After a split of the whole city the root may hear other cities first, so it must have heard them for a while.
    fn is_head_alone_cut_off(&self, now: Time) -> bool {
        let (since, last) = self.far_answers;
        self.view.as_ref().is_some_and(|view| view.parents.is_empty())
            && now - last <= MEMBER_SILENT_AFTER
            && now - since > MEMBER_SILENT_AFTER
    }

    pub fn want_far_parents(&self, now: Time, parents: &mut Parents) {
        for (parent, streams) in self.far_parents() {
            parents.want(now, parent, Subscription { streams, ..Subscription::default() }, true);
        }
    }

    /// The nearest city can fill a gap soonest. But it may be fed through this one, so the head's parents follow.
    fn far_parents(&self) -> impl Iterator<Item = (SocketAddr, StreamMask)> + Clone {
        let nearest = self.neighbours().first().copied();
        let of_head = self.view.iter().flat_map(|view| view.far_parents.iter().copied());
        let of_head = of_head.filter(move |&(parent, _)| Some(parent) != nearest);
        nearest.map(|it| (it, StreamMask::MAX)).into_iter().chain(of_head)
    }

    /// The parent, the spare and the gossip peer in turn, without a parent that is failing.
    pub fn repair_source(&self, stream: u8, tries: u8, parents: &Parents) -> Option<Source> {
        let (view, turn) = (self.view.as_ref()?, usize::from(tries));
        let near = match self.spare {
            Some(Spare::OtherCities) => {
                let feeding = self.far_parents().filter(|(_, streams)| streams >> stream & 1 == 1);
                let (far, _) = feeding.cycle().nth(turn)?;
                return Some(parents.far_source(far).unwrap_or(self.source(far)));
            }
            Some(Spare::Near(spare)) if turn % 2 == 0 => spare,
            Some(Spare::Near(_)) => view.gossip_peer,
            _ => *view.parents.get(turn % 3).unwrap_or(&view.gossip_peer),
        };
        Some(self.source(near))
    }
}
