//! A receipt of a publisher that serves stale, while that setting rises and falls, its host moves and the server reboots.
//!
//! There is one purge and one server, and a lease lasts one tick. The intakes act as one and know all as early as they could,
//! since other models show that `done` and a majority's release are true. It is a sketch, and runs none of the product.

use stateright::{Model, Property};

pub const HARD_IS_HARD: &str = "no ETag saves the old copy once a hard purge's receipt has said done";
pub const DONE_IS_TRUE: &str = "the edge does not serve the old copy once a receipt has said done";
/// An origin lease is overdue after so many ticks.
const OVERDUE: u8 = 1;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A release ends no wait for a soft purge.
    SoftWaits,
    /// A purge that comes after the lease has ended counts from that end.
    DatedByLapse,
    /// A higher setting covers no doubt from before a confirmation that was asked for under it.
    RiseAwaitsConfirmation,
    /// No earlier doubt is covered once the server has skipped a setting.
    SkipEndsGrace,
    RebootEndsGrace,
    /// A swept copy is never served stale, since the sweep may stand in for a hard purge.
    SweepEndsGrace,
    /// Nor does its `ETag` go to the origin, which may have kept that for the new page.
    SweptCopyHasNoValidator,
    /// Nor does that of an unconfirmed server, which may lack a hard purge.
    UnconfirmedCopyHasNoValidator,
    /// An unconfirmed server counts from when its origin lease was overdue, at the latest.
    DatedByOriginLease,
    /// A receipt also waits for each former setting, until no server can go by it.
    FormerSettingsCount,
    /// A release of the purge alone does not end that wait.
    FormerNeedsVersion,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub changes: usize,
    pub ticks: u8,
    pub has_sweeps: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    /// A version is saved in which the host is the publisher's, with this setting.
    Change(u8),
    SavePurge,
    ApplyPurge,
    /// The server passes the purge's position by a sweep.
    ApplySweep,
    Learn(usize),
    Ask,
    Confirm,
    RenewOriginLease,
    /// The server keeps its copy, and has to apply the purge again.
    Reboot,
}

/// A purge or a version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Saved {
    tick: u8,
    was_applied: bool,
    done: Option<u8>,
    /// For each setting.
    is_released: [bool; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Cap {
    ticks: u8,
    is_confirmed: bool,
    covers_purge: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    tick: u8,
    is_soft: bool,
    /// Whether the host is another publisher's in the first version.
    has_moved: bool,
    versions: Vec<(u8, Saved)>,
    /// With the version that it was authorised under.
    purge: Option<(usize, Saved)>,
    is_done: bool,
    server_version: usize,
    purged_since: Option<u8>,
    is_swept: bool,
    lease_end: Option<u8>,
    renewed: u8,
    /// Its tick, the version and the purge that its answer demands, and whether the server has learned a setting since.
    ask: Option<(u8, usize, bool, bool)>,
    caps: [Cap; 2],
}

impl World {
    fn purge_matches(&self) -> bool {
        !self.has_moved || self.server_version > 0
    }

    fn serves(&self, bounds: &Bounds) -> bool {
        let Some(lease_end) = self.lease_end else { return false };
        let purged = self.purged_since.filter(|_| self.is_swept || self.purge_matches());
        let overdue = if bounds.has(Rule::DatedByOriginLease) { self.renewed + OVERDUE } else { u8::MAX };
        let silent = (self.tick >= lease_end).then_some(lease_end.min(overdue));
        let Some(since) = purged.into_iter().chain(silent).min() else { return true };
        let has_grace = if self.is_swept { !bounds.has(Rule::SweepEndsGrace) } else { self.is_soft };
        let covers = |cap: &Cap| cap.is_confirmed && (purged.is_none() || cap.covers_purge && has_grace);
        self.caps.iter().any(|cap| covers(cap) && self.tick < since + cap.ticks)
    }

    /// Whether the server asks the origin about the old copy, which an unchanged `ETag` would then renew.
    fn sends_validator(&self, bounds: &Bounds) -> bool {
        let is_confirmed = Some(self.tick) < self.lease_end;
        match self.purged_since {
            Some(_) if self.is_swept => is_confirmed && !bounds.has(Rule::SweptCopyHasNoValidator),
            Some(_) if self.purge_matches() => is_confirmed && self.is_soft,
            _ => !is_confirmed && !bounds.has(Rule::UnconfirmedCopyHasNoValidator),
        }
    }

    fn set_cap(&mut self, follows: bool, bounds: &Bounds) {
        let ticks = self.versions[self.server_version].0;
        self.caps.iter_mut().for_each(|cap| cap.ticks = if follows { cap.ticks.min(ticks) } else { 0 });
        let [present, earlier] = self.caps;
        if present.ticks < ticks {
            let at_once = !bounds.has(Rule::RiseAwaitsConfirmation);
            let raised = Cap { ticks, is_confirmed: at_once, covers_purge: at_once };
            self.caps = [raised, if present.is_confirmed { present } else { earlier }];
        }
        self.ask.iter_mut().for_each(|ask| ask.3 = true);
    }

    /// Moves the intakes on as far as they can go.
    fn settle(&mut self, bounds: &Bounds) {
        let Self { tick, renewed, server_version, .. } = *self;
        let settle = |saved: &mut Saved, has_it: bool, has_version: bool| {
            saved.was_applied |= has_it;
            saved.done = saved.done.or((has_it && has_version || tick > saved.tick).then_some(tick));
            for (ticks, is_released) in (0..).zip(&mut saved.is_released) {
                *is_released |=
                    saved.done.is_some() && (saved.was_applied || tick >= renewed + OVERDUE + ticks);
            }
        };
        for (version, (_, saved)) in self.versions.iter_mut().enumerate() {
            settle(saved, server_version >= version, true);
        }
        let Some((first, purge)) = &mut self.purge else { return };
        settle(purge, self.purged_since.is_some(), server_version >= *first);
        let is_over = |saved: &Saved, ticks: u8, may_release: bool| {
            saved.done.is_some_and(|done| tick >= done + ticks)
                || may_release && saved.is_released[usize::from(ticks)]
        };
        let is_former_over = |pair: &[(u8, Saved)], has_moved: bool| {
            let (ticks, is_noted) = (pair[0].0, has_moved || pair[1].0 < pair[0].0);
            !(is_noted && bounds.has(Rule::FormerSettingsCount))
                || is_over(&pair[1].1, ticks, true)
                || is_over(purge, ticks, !self.is_soft && !bounds.has(Rule::FormerNeedsVersion))
        };
        // The intake that is asked may have any version since the purge's.
        self.is_done |= (*first..self.versions.len()).any(|version| {
            let mut steps = self.versions[..=version].windows(2).enumerate();
            is_over(purge, self.versions[version].0, !(self.is_soft && bounds.has(Rule::SoftWaits)))
                && steps.all(|(from, pair)| is_former_over(pair, from == 0 && self.has_moved))
        });
    }
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let world = |bits: u8| World {
            is_soft: bits & 1 == 1,
            has_moved: bits & 2 == 2,
            versions: vec![(bits >> 2, Saved::default())],
            lease_end: Some(1),
            caps: [Cap { ticks: bits >> 2, is_confirmed: true, covers_purge: true }, Cap::default()],
            ..World::default()
        };
        (0..12).map(world).collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let newest = world.versions.len() - 1;
        let is_another_owners = world.has_moved && newest == 0;
        let differs =
            |&ticks: &u8| newest < self.changes && (is_another_owners || ticks != world.versions[newest].0);
        actions.extend((0..3).filter(differs).map(Action::Change));
        actions.extend((world.server_version + 1..=newest).map(Action::Learn));
        let is_met = |ask: (u8, usize, bool, bool)| {
            world.server_version >= ask.1 && (world.purged_since.is_some() || !ask.2)
        };
        let possible = [
            (Action::Tick, world.tick < self.ticks),
            (Action::SavePurge, world.purge.is_none() && !is_another_owners),
            (Action::ApplyPurge, world.purge.is_some() && world.purged_since.is_none()),
            (Action::ApplySweep, self.has_sweeps && world.purge.is_some() && world.purged_since.is_none()),
            (Action::Ask, true),
            (Action::Confirm, world.ask.is_some_and(is_met)),
            (Action::RenewOriginLease, Some(world.tick) < world.lease_end),
            (Action::Reboot, world.purged_since.is_some()),
        ];
        actions.extend(possible.into_iter().filter(|it| it.1).map(|it| it.0));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let (mut next, newest) = (world.clone(), world.versions.len() - 1);
        let saved = Saved { tick: world.tick, ..Saved::default() };
        match action {
            Action::Tick => next.tick += 1,
            Action::Change(ticks) => next.versions.push((ticks, saved)),
            Action::SavePurge => next.purge = Some((newest, saved)),
            Action::ApplyPurge | Action::ApplySweep => {
                next.is_swept = action == Action::ApplySweep;
                let lease_end = world.lease_end.filter(|_| self.has(Rule::DatedByLapse));
                next.purged_since = Some(lease_end.unwrap_or(u8::MAX).min(world.tick));
            }
            Action::Learn(version) => {
                next.server_version = version;
                let follows = version == world.server_version + 1 || !self.has(Rule::SkipEndsGrace);
                next.set_cap(follows && world.purge_matches(), self);
            }
            Action::Ask => next.ask = Some((world.tick, newest, world.purge.is_some(), false)),
            Action::Confirm => {
                let (tick, _, _, is_outdated) = next.ask.take()?;
                next.lease_end = Some(tick + 1);
                if !is_outdated && !world.caps[0].is_confirmed {
                    (next.caps[0].is_confirmed, next.caps[0].covers_purge) =
                        (true, world.purged_since.is_none());
                }
            }
            Action::RenewOriginLease => next.renewed = world.tick,
            Action::Reboot => {
                (next.purged_since, next.is_swept, next.lease_end, next.ask) = (None, false, None, None);
                next.set_cap(!self.has(Rule::RebootEndsGrace), self);
            }
        }
        next.settle(self);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DONE_IS_TRUE, |bounds, world| !(world.is_done && world.serves(bounds))),
            Property::<Self>::always(HARD_IS_HARD, |bounds, world| {
                world.is_soft || !(world.is_done && world.sends_validator(bounds))
            }),
            Property::<Self>::sometimes(
                "a soft-purged copy is served after every change",
                |bounds, world| {
                    world.server_version == bounds.changes
                        && world.purged_since.is_some()
                        && world.serves(bounds)
                },
            ),
            Property::<Self>::sometimes(
                "a hard purge is done at once under the longest setting",
                |_, world| {
                    world.is_done && world.tick == 0 && world.versions.iter().all(|version| version.0 == 2)
                },
            ),
        ]
    }
}
