//! Decides which roster an intake should propose next, and when that is safe.
//!
//! Majorities of two rosters in a row meet, but those of the first and third need not. So the voters change only when
//! nothing rests on the voters before them: a majority of the present ones has caught up, and older leases have run out.
//! It also waits for those that are copying origin leases, since a change would cost them what they have read.

use std::net::SocketAddr;

use larkspur_base::timing::PROPOSAL_TIMEOUT;
use larkspur_base::{Config, Member, Roster, RosterChange, RosterRefusal, Standing, Voters};
use larkspur_replication::Quorum;
use larkspur_types::{STALENESS_BOUND, Time, lease_wait};

use crate::origins::OriginLeases;
use crate::peer_clocks::PeerClocks;

#[derive(Default)]
pub struct Steward {
    /// An operator's, and when it lapses unless it is repeated.
    wish: Option<(RosterChange, Time)>,
    /// A rival roster that the next is to supersede.
    pub defeated: Option<Roster>,
    /// A roster that has outrun the present one, and that the next is to contest.
    pub doubted: Option<Roster>,
    /// The `since` of the present voters, and when a majority of them was first seen to have caught up. No
    /// confirmation by earlier voters began after that.
    caught_up: Option<(u64, Time)>,
    /// What to propose. It still has the version of the roster that it is to follow.
    wanted: Option<Roster>,
}

impl Steward {
    pub fn wish(
        &mut self,
        now: Time,
        change: RosterChange,
        roster: &Roster,
        quorum: &Quorum,
    ) -> Result<(), RosterRefusal> {
        Self::check(now, &change, roster, quorum)?;
        self.wish = Some((change, now + PROPOSAL_TIMEOUT));
        Ok(())
    }

    pub fn check(
        now: Time,
        change: &RosterChange,
        roster: &Roster,
        quorum: &Quorum,
    ) -> Result<(), RosterRefusal> {
        let next = roster.after(change)?;
        if next.voters() != roster.voters() && !next.voters().are_most(quorum.working(now)) {
            return Err(RosterRefusal::TooFewUp);
        }
        Ok(())
    }

    pub fn wanted_after(&self, roster: &Roster) -> Option<&Roster> {
        self.wanted.as_ref().filter(|wanted| wanted.version == roster.version)
    }

    pub fn tick(
        &mut self,
        now: Time,
        config: &Config,
        quorum: &Quorum,
        address_of: impl Fn(u8) -> SocketAddr,
        clocks: &PeerClocks,
        origins: &OriginLeases,
    ) {
        let (roster, voters) = (&config.roster, config.roster.voters());
        self.caught_up.take_if(|(since, _)| *since != voters.since);
        if quorum.voters() == voters && voters.are_most(quorum.caught_up(now)) {
            self.caught_up.get_or_insert((voters.since, now));
        }
        let may_change_voters = || {
            let has_run_out = |(_, at)| at < clocks.horizon(now, lease_wait(STALENESS_BOUND));
            voters.since == 0 || self.caught_up.is_some_and(has_run_out)
        };
        let process = |index| quorum.latest(index).map_or(config.incarnation, |it| it.0.nonce.incarnation);
        let are_ready = |next: Voters| {
            next.are_most(quorum.working(now))
                && next.among(quorum.working(now).filter(|&index| !origins.has_copied(index, process(index))))
                    == 0
        };
        let is_allowed =
            |next: &Roster| next.voters() == voters || may_change_voters() && are_ready(next.voters());
        let wish = self.wish.as_ref().filter(|(_, until)| now < *until);
        let wished = wish.and_then(|(change, _)| roster.after(change).ok()).filter(|next| next != roster);
        let is_over = wished.is_none();
        let chores = roster.with_indexes().filter_map(|(index, member)| {
            Some(roster.with(index, chore(now, index, member, config, quorum, &address_of)?))
        });
        self.defeated.take_if(|rival| !rival.is_rival_of(roster));
        self.doubted.take_if(|other| !roster.is_outrun_by(other));
        // The same intakes vote after either, so they need not wait.
        let superseding = self.defeated.as_ref().map(|rival| roster.superseding(rival));
        let contesting = self.doubted.as_ref().map(|other| roster.contesting(other));
        self.wanted =
            superseding.or(contesting).or_else(|| wished.into_iter().chain(chores).find(is_allowed));
        self.wish.take_if(|_| is_over);
    }
}

/// What should become of a member with no operator's word. The first other intake that works sees to that.
fn chore(
    now: Time,
    index: u8,
    member: &Member,
    config: &Config,
    quorum: &Quorum,
    address_of: impl Fn(u8) -> SocketAddr,
) -> Option<Member> {
    let own = quorum.index();
    if quorum.working(now).filter(|&other| other != index).min().unwrap_or(own) != own {
        return None;
    }
    let is_working = quorum.working(now).any(|other| other == index);
    let address = if index == own { config.address } else { address_of(index) };
    let (standing, address) = match member.standing {
        Standing::Joining if is_working && quorum.caught_up(now).any(|other| other == index) => {
            (Standing::Voting, address)
        }
        Standing::Leaving if !is_working => (Standing::Removed, member.address),
        Standing::Voting if is_working && address != member.address => (Standing::Voting, address),
        _ => return None,
    };
    Some(Member { city: member.city.clone(), address, standing })
}
