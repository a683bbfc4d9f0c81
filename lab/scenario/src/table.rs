//! The table of publishers that a run starts with, and the changes that operators make to it.
//!
//! A *site* is the host `pN.example`. It belongs to `pN` or, after an odd number of moves, to `pN-heir`.
//! The load purges it as whichever of the two the plan means to own it at the time.

use anyhow::{Result, bail, ensure};
use larkspur_publishers::{Fields, Operation, Publisher, Publishers, Token, TokenHash};
use larkspur_types::LEAST_STALENESS_BOUND;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::args::{MAX_SECONDS, check_range};
use crate::{Micros, PUBLISHERS, SECOND, ms_to_us};

/// The pause before a refused change goes to the next intake, and between two tries of revoked tokens.
pub const OPERATOR_GAP_US: Micros = SECOND / 10;

/// Begins the name of the origin that a `set_origin` gives.
const NEW_ORIGIN: &str = "origin-of-change-";
const MAX_CHANGES: usize = 1000;
const USUAL_BOUND_S: u32 = (crate::check::BOUND_US / crate::SECOND) as u32;

/// A `[[change]]` of a scenario.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Wish {
    pub change: Edit,
    pub at_ms: f64,
    /// The N of `pN`.
    pub publisher: u32,
    /// For `set_bound`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seconds: Option<u32>,
    /// It goes first to the intake nearest to this city.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    /// To the heir, or back.
    MoveHost,
    /// Of the site's owner at the time.
    SetBound,
    /// Of the site's owner at the time, to one that no publisher has had. Only the simulator has such origins.
    SetOrigin,
    /// A spare token of its own, which the load does not use.
    RevokeToken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub site: u32,
    pub is_heir: bool,
}

impl Owner {
    pub fn id(self) -> String {
        format!("p{}{}", self.site, if self.is_heir { "-heir" } else { "" })
    }

    pub fn host(self) -> String {
        format!("p{}.example", self.site)
    }

    /// A publisher must have a host, even while the other has the site.
    fn parked_host(self) -> String {
        format!("{}.parked.example", self.id())
    }
}

/// Who owns a site, under which bound, and where its pages come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    pub owner: Owner,
    pub bound_s: u32,
    /// The change that gave the owner its origin, unless that is still the first.
    pub origin: Option<u16>,
}

impl Ownership {
    fn first(owner: Owner, bound_s: u32) -> Self {
        Self { owner, bound_s, origin: None }
    }

    pub fn own_bound_s(self) -> Option<u32> {
        (self.bound_s < USUAL_BOUND_S).then_some(self.bound_s)
    }
}

#[derive(Clone, Debug)]
pub struct Change {
    pub wish: Wish,
    pub at_us: Micros,
    pub intake: usize,
    /// It waits until this earlier change is acknowledged, so that a site's ownerships come in a known order.
    pub follows: Option<usize>,
    /// What it leads to, unless it is a revocation.
    pub ownership: Option<Ownership>,
}

/// What one node's table says of the things that a plan changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// For each changed site, with its generation.
    pub sites: Vec<Option<(Ownership, u64)>>,
    /// The revocations whose tokens it still holds.
    pub live_tokens: Vec<usize>,
}

/// Gives a holder's token.
pub type Tokens<'a> = &'a dyn Fn(&str) -> String;

#[derive(Clone, Debug, Default)]
pub struct Table {
    /// In time order.
    pub changes: Vec<Change>,
    /// The sites that have changes, in order.
    pub sites: Vec<u32>,
    /// From `p0`, at the start.
    bounds_s: Vec<u32>,
    /// The simulator's table holds this many publishers from `p0`, and those of `sites`.
    size: u32,
}

impl Table {
    /// Each wish comes with its first intake.
    pub(crate) fn new(size: u32, bounds_s: Vec<u32>, mut wishes: Vec<(Wish, usize)>) -> Result<Self> {
        ensure!(wishes.len() <= MAX_CHANGES, "a scenario holds at most {MAX_CHANGES} changes");
        let size = size.max(bounds_s.len() as u32);
        check_range("the number of publishers", Some(size.into()), 0.0, 1e6)?;
        bounds_s.iter().try_for_each(|&bound_s| check_bound(bound_s))?;
        wishes.sort_by(|a, b| a.0.at_ms.total_cmp(&b.0.at_ms));
        let mut table = Self { changes: Vec::new(), sites: Vec::new(), bounds_s, size };
        for (wish, intake) in wishes {
            check_range("a change's `at_ms`", Some(wish.at_ms), 0.0, MAX_SECONDS * 1e3)?;
            check_range("a change's `publisher`", Some(wish.publisher.into()), 0.0, (PUBLISHERS - 1).into())?;
            let site = wish.publisher;
            let earlier =
                || [table.first_ownership(site)].into_iter().chain(table.ownerships(site).map(|it| it.1));
            let last @ Ownership { owner, .. } = earlier().last().expect("there is a first tenure");
            let ownership = match (wish.change, wish.seconds) {
                (Edit::RevokeToken, None) => None,
                (Edit::SetBound, Some(bound_s)) => {
                    check_bound(bound_s).map(|()| Some(Ownership { bound_s, ..last }))?
                }
                (Edit::SetOrigin, None) => {
                    Some(Ownership { origin: Some(table.changes.len() as u16), ..last })
                }
                (Edit::MoveHost, None) => {
                    let owner = Owner { is_heir: !owner.is_heir, site };
                    let last = earlier().filter(|ownership| ownership.owner == owner).last();
                    Some(last.unwrap_or(Ownership::first(owner, USUAL_BOUND_S)))
                }
                _ => bail!("`set_bound` needs `seconds`, and no other change takes it"),
            };
            let follows = ownership.and(table.ownerships(site).last()).map(|(change, _)| change);
            table.sites.push(site);
            table.changes.push(Change { at_us: ms_to_us(wish.at_ms), wish, intake, follows, ownership });
        }
        table.sites.sort_unstable();
        table.sites.dedup();
        Ok(table)
    }

    /// The run then leaves the table alone.
    pub fn is_empty(&self) -> bool {
        self.size == 0 && self.changes.is_empty()
    }

    /// The N of each `pN` that it needs, in order.
    pub fn members(&self) -> impl Iterator<Item = u32> {
        (0..self.size).chain(self.sites.iter().copied().filter(|&site| site >= self.size))
    }

    pub fn first_ownership(&self, site: u32) -> Ownership {
        let bound_s = self.bounds_s.get(site as usize).copied().unwrap_or(USUAL_BOUND_S);
        Ownership::first(Owner { site, is_heir: false }, bound_s)
    }

    /// The site's later ownerships in order, each with the change that starts it.
    pub fn ownerships(&self, site: u32) -> impl Iterator<Item = (usize, Ownership)> {
        let ownerships =
            self.changes.iter().enumerate().filter_map(|(number, it)| Some((number, it.ownership?)));
        ownerships.filter(move |(_, ownership)| ownership.owner.site == site)
    }

    /// What the plan means a site's ownership to be, whether or not the change has been made yet.
    pub fn ownership_at(&self, site: u32, at_us: Micros) -> Ownership {
        let due = self.ownerships(site).take_while(|&(change, _)| self.changes[change].at_us <= at_us);
        due.last().map_or(self.first_ownership(site), |(_, ownership)| ownership)
    }

    /// The changes that send a site's readers to another origin. A move does if its two owners' origins differ.
    pub fn reroutes(&self, site: u32) -> impl Iterator<Item = usize> {
        let mut origin = None;
        self.ownerships(site)
            .filter(move |(_, it)| std::mem::replace(&mut origin, it.origin) != it.origin)
            .map(|it| it.0)
    }

    pub fn revocations(&self) -> impl Iterator<Item = usize> {
        (0..self.changes.len()).filter(|&change| self.changes[change].ownership.is_none())
    }

    /// The token that a revocation takes away.
    pub fn spare_token(change: usize, tokens: Tokens) -> String {
        tokens(&format!("the spare {change}"))
    }

    fn spare_hash(change: usize, tokens: Tokens) -> TokenHash {
        TokenHash::of(Self::spare_token(change, tokens).as_bytes())
    }

    /// What readies a table that already has its members, before the load.
    pub fn preparation(&self, origin: &Url, tokens: Tokens) -> Vec<Operation> {
        let bounds = (0..self.bounds_s.len() as u32).map(|site| set_bound(self.first_ownership(site)));
        let heirs = self.sites.iter().map(|&site| {
            let heir = Owner { site, is_heir: true };
            Operation::Add(Publisher {
                tokens: vec![Token::of(tokens(&heir.id()).as_bytes())],
                ..Publisher::new(heir.id(), vec![heir.parked_host()], origin.clone())
            })
        });
        let spares = self.revocations().map(|change| Operation::AddToken {
            id: Owner { site: self.changes[change].wish.publisher, is_heir: false }.id(),
            token: Self::spare_hash(change, tokens).into(),
        });
        bounds.chain(heirs).chain(spares).collect()
    }

    pub fn operations(&self, change: usize, tokens: Tokens) -> Vec<Operation> {
        let set_host = |owner: Owner, host| Operation::Set {
            id: owner.id(),
            fields: Fields { hosts: Some(vec![host]), ..Fields::default() },
        };
        match (self.changes[change].ownership, self.changes[change].wish.change) {
            (None, _) => {
                vec![Operation::RevokeToken { id: None, token_id: Self::spare_hash(change, tokens).id() }]
            }
            (Some(ownership), Edit::SetBound) => vec![set_bound(ownership)],
            (Some(Ownership { owner, .. }), Edit::SetOrigin) => {
                let origin = format!("http://{NEW_ORIGIN}{change}.example").parse().ok();
                vec![Operation::Set { id: owner.id(), fields: Fields { origin, ..Fields::default() } }]
            }
            (Some(Ownership { owner, .. }), _) => {
                let former = Owner { is_heir: !owner.is_heir, ..owner };
                vec![set_host(former, former.parked_host()), set_host(owner, owner.host())]
            }
        }
    }

    pub fn content(&self, table: &Publishers, tokens: Tokens) -> Content {
        let site = |&site: &u32| {
            let first = Owner { site, is_heir: false };
            let held = table.by_host(&first.host())?;
            let owner = Owner { site, is_heir: held.publisher.id != first.id() };
            let name = held.publisher.origin.host_str().and_then(|it| it.strip_prefix(NEW_ORIGIN));
            let origin = name.and_then(|it| it.strip_suffix(".example")?.parse().ok());
            let bound_s = held.publisher.staleness_bound().as_secs() as u32;
            Some((Ownership { owner, bound_s, origin }, held.generation))
        };
        let is_live = |&change: &usize| table.by_token_hash(&Self::spare_hash(change, tokens)).is_some();
        Content {
            sites: self.sites.iter().map(site).collect(),
            live_tokens: self.revocations().filter(is_live).collect(),
        }
    }
}

fn set_bound(Ownership { owner, bound_s, .. }: Ownership) -> Operation {
    Operation::Set {
        id: owner.id(),
        fields: Fields { staleness_bound_s: Some(bound_s), ..Fields::default() },
    }
}

fn check_bound(seconds: u32) -> Result<()> {
    let [least, most] = [LEAST_STALENESS_BOUND.as_secs_f64(), USUAL_BOUND_S.into()];
    check_range("a staleness bound", Some(seconds.into()), least, most)
}
