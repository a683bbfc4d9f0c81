//! Asks edges what they hold of a page, and the history what was purged.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use larkspur_history::{BRIEF_KEY_BYTES, KeyList, Query, ReadScope, Relation, SearchSubject};
use larkspur_keys::{MAX_URL_BYTES, Tag, Url};
use larkspur_service::inquiry::{CopyView, EdgeView, Inquiry, PageState, RequestedPage};
use larkspur_service::servers::ServerQuery;
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, percent_encode};

use super::asking::History;
use super::diagnosis::{diagnose, has_every_cover};
use super::listing::{DoneSoFar, parse_url, timestamp};
use super::messages::{EdgeReport, ExplainQuery, Explanation, PurgeListing};
use crate::caller::Caller;
use crate::failure::{ApiError, quote};
use crate::meaning::{self, LiteralKind};

const EDGE_PATIENCE: Duration = Duration::from_secs(2);
const EDGES_AT_ONCE: usize = 128;
/// The most that are asked in one city, and in all when no city is named.
const MAX_EDGES: usize = 512;
const MAX_SUBJECT_TAG_BYTES: usize = 128 << 10;
/// Each page of the history is about a fifth of a second's work.
const MAX_PAGES: usize = 25;
const SEARCH_PATIENCE: Duration = Duration::from_secs(6);
const MAX_PURGES: usize = 20;

impl History {
    /// `asker` is a publisher, or `None` for an operator.
    pub async fn explain(
        &self,
        ticket: ExplainQuery,
        asker: Option<&Caller>,
    ) -> Result<Explanation, ApiError> {
        let url = parse_url(&ticket.url)?;
        if meaning::ends_in_wildcard(ticket.url.trim().as_bytes()) {
            return Err(ApiError::BadRequest(format!(
                "{} stands for many pages, and only one can be explained; give the URL that a reader asks for",
                quote(&ticket.url)
            )));
        }
        let publisher = self.owner_of(&url).filter(|owner| asker.is_none_or(|asker| asker.id == *owner));
        let publisher = publisher.ok_or_else(|| {
            ApiError::Forbidden(format!(
                "{} is not one of {}'s hosts",
                url.host(),
                asker.map_or("any publisher", |asker| &asker.id)
            ))
        })?;
        asker.map_or(Ok(()), |asker| asker.require_reach(&SearchSubject::page(&url), &ticket.url))?;
        let inquiry = Inquiry { page: as_read(&publisher, &ticket.url)?, name: ticket.edge.clone() };
        let mut warnings = Vec::new();
        let edges = self.edges(&ticket, &mut warnings).await?;
        let inquiry = &inquiry;
        // Only a purge that was done before the edges were asked has surely reached the copies that they show.
        let progress = self.progress([false, true].map(|soft| (publisher.clone(), soft)).into()).await?;
        let ask = |(city, address)| async move {
            let asked_ms = self.recorder.now_ms();
            let answer = self.inquire(address, inquiry).await;
            (city, address, asked_ms..self.recorder.now_ms(), answer)
        };
        let answers: Vec<_> = stream::iter(edges).map(ask).buffer_unordered(EDGES_AT_ONCE).collect().await;

        let silent = answers.iter().filter(|(.., answer)| answer.is_none()).count();
        let mut views: Vec<_> = answers
            .into_iter()
            .filter_map(|(city, address, at_ms, view)| Some((city, address, at_ms, view??)))
            .collect();
        views.sort_unstable_by(|(.., one), (.., other)| one.name.cmp(&other.name));
        match &ticket.edge {
            Some(name) if views.is_empty() => {
                warnings.push(format!("no edge named {} answered", quote(name)))
            }
            None if silent > 0 => {
                warnings.push(format!("{silent} of {} edges did not answer", silent + views.len()))
            }
            _ => {}
        }
        if views.iter().all(|(.., view)| view.holding.copies().is_empty()) {
            warnings.extend(unexamined_readings(&ticket.url, &url));
        }

        // The search and the verdicts are made from the views, so what is hidden here is in no part of the reply.
        let scope = asker.and_then(Caller::scope);
        let sees_tags = scope.as_ref().is_none_or(ReadScope::has_tags);
        if !sees_tags {
            views.iter_mut().for_each(|(.., view)| hide_tags(view));
        }
        let copies = Vec::from_iter(views.iter().flat_map(|(.., view)| view.holding.copies()));
        let (tags, has_all_tags) = carried_tags(&copies);
        let subject = tags.iter().fold(SearchSubject::page(&url), SearchSubject::with_tag);
        let query = Query {
            publisher: Some(publisher.clone()),
            limit: MAX_PURGES,
            key_bytes: BRIEF_KEY_BYTES,
            ownership: asker.map_or(0, |asker| asker.ownership),
            scope,
            ..Query::default()
        };
        let mut history = self.search_for_covers(query, subject, &copies, &progress).await?;
        if !has_all_tags {
            history.warn("the page has too many tags to look for, so purges of some may be missing".into());
            history.purges.retain(|purge| purge.matches.iter().all(|one| one.relation != Relation::OtherTag));
        }
        let report = |(city, address, asked_ms, EdgeView { name, holding })| EdgeReport {
            name,
            city,
            address: asker.is_none().then_some(address),
            findings: diagnose(holding, &history, &asked_ms, sees_tags),
        };
        let mut keys = KeyList::default();
        keys.push_url(&url);
        let url = keys.understood(false, usize::MAX).urls.concat();
        Ok(Explanation { url, publisher, edges: views.into_iter().map(report).collect(), warnings, history })
    }

    /// Reads the history back to the last purge of each copy, or else warns of where it stopped.
    async fn search_for_covers(
        &self,
        mut query: Query,
        subject: SearchSubject,
        copies: &[&CopyView],
        progress: &DoneSoFar,
    ) -> Result<PurgeListing, ApiError> {
        let began = Instant::now();
        query.subject = Some(subject.clone().with_near_misses());
        let outcome = self.search(&query).await?;
        query.before = outcome.next;
        let (mut listing, mut pages) = (self.page_as_of(outcome, progress), 1);
        while let Some(reached) = query.before.filter(|_| !has_every_cover(&listing, copies)) {
            if pages == MAX_PAGES || began.elapsed() > SEARCH_PATIENCE {
                listing.warn(format!(
                    "the search stopped at {}; look for earlier purges with `larkspur history`",
                    timestamp(reached.at_ms)
                ));
                break;
            }
            if listing.purges.len() >= MAX_PURGES {
                query.subject = Some(subject.clone());
            }
            let outcome = self.search(&query).await?;
            (query.before, pages) = (outcome.next, pages + 1);
            listing.extend(self.page_as_of(outcome, progress));
        }
        Ok(listing)
    }

    /// The inner `None` is from an edge of another name.
    async fn inquire(&self, edge: SocketAddr, inquiry: &Inquiry) -> Option<Option<EdgeView>> {
        serde_json::from_slice(
            &self.peers.questions.ask_edge(edge, &serde_json::to_vec(inquiry).ok()?, EDGE_PATIENCE).await?,
        )
        .ok()
    }

    /// A header has escaped any letters that are not ASCII.
    async fn edge_named(&self, name: &str) -> Result<Vec<(String, SocketAddr)>, ApiError> {
        let spellings =
            BTreeSet::from([name, &percent_decode_str(name).decode_utf8_lossy()].map(str::to_lowercase));
        for name in spellings {
            let query = ServerQuery { name: Some(name.clone()), ..ServerQuery::default() };
            let page = query.run(&self.peers.protocol, usize::MAX, Vec::new()).await.ok_or(ApiError::BUSY)?;
            if let Some(server) = page.servers.into_iter().find(|it| it.name.to_lowercase() == name) {
                return Ok(vec![(server.city, server.address)]);
            }
        }
        Ok(Vec::new())
    }

    async fn edges(
        &self,
        ticket: &ExplainQuery,
        warnings: &mut Vec<String>,
    ) -> Result<Vec<(String, SocketAddr)>, ApiError> {
        if let Some(name) = &ticket.edge {
            return self.edge_named(name).await;
        }
        let rosters = self.peers.protocol.call(|machine, now| machine.edges(now));
        let mut rosters = rosters.await.ok_or(ApiError::BUSY)?;
        if let Some(wanted) = &ticket.city {
            rosters.retain(|(city, ..)| city.to_lowercase() == wanted.to_lowercase());
            if rosters.is_empty() {
                return Err(ApiError::NotFound("this intake knows of no edges in that city"));
            }
        }
        let quota = MAX_EDGES.div_ceil(rosters.len().max(1));
        let (mut edges, mut unasked) = (Vec::new(), 0);
        for (city, roster, absent) in rosters {
            let servers = roster.len() + absent as usize;
            if roster.is_empty() {
                warnings.push(format!("this intake cannot reach the edges in {city}"));
            } else if absent > 0 {
                warnings.push(format!("this intake cannot reach {absent} of the {servers} edges in {city}"));
            }
            unasked += roster.len().saturating_sub(quota);
            edges.extend(roster.into_iter().take(quota).map(|address| (city.clone(), address)));
        }
        warnings.extend(
            (unasked > 0).then(|| format!("{unasked} more edges were not asked; name a city or an edge")),
        );
        Ok(edges)
    }
}

/// Edges look copies up by one exact spelling, so "no copy" says nothing of the other pages that a purge of this text reaches.
fn unexamined_readings(text: &str, examined: &Url) -> Option<String> {
    let readings = meaning::readings(LiteralKind::Url, text.as_bytes()).ok()?;
    let (kind, other) = readings.iter().rev().find(|(kind, key)| match kind {
        LiteralKind::Url => {
            Url::parse(key).is_ok_and(|url| url != *examined && url.host() == examined.host())
        }
        _ => true,
    })?;
    let pages = match kind {
        LiteralKind::Queries => "every query of ",
        LiteralKind::Prefix => "all under ",
        _ => "",
    };
    Some(format!(
        "only the URL as it is spelt was looked for, but a purge of it also reaches {pages}{}",
        quote(other)
    ))
}

/// Copies are stored by a request's exact spelling. A client escapes only what a request line cannot carry.
fn as_read(publisher: &str, url: &str) -> Result<RequestedPage, ApiError> {
    const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b'"').add(b'<').add(b'>');
    let (host, port, target) =
        Url::split(url.as_bytes()).map_err(|cause| ApiError::BadRequest(cause.to_string()))?;
    let target =
        percent_encode(target.split(|&byte| byte == b'#').next().unwrap_or_default(), ESCAPED).to_string();
    if target.len() > MAX_URL_BYTES {
        return Err(ApiError::BadRequest(format!("no edge caches a URL of over {MAX_URL_BYTES} bytes")));
    }
    let port =
        port.filter(|port| ![80, 443].contains(port)).map(|port| format!(":{port}")).unwrap_or_default();
    let slash = if target.starts_with('/') { "" } else { "/" };
    Ok(RequestedPage {
        publisher: publisher.into(),
        authority: format!("{host}{port}"),
        target: format!("{slash}{target}"),
    })
}

fn hide_tags(view: &mut EdgeView) {
    if let PageState::Copies(copies) = &mut view.holding {
        copies.iter_mut().for_each(|copy| (copy.tags, copy.omitted_tags) = (Vec::new(), 0));
    }
}

/// Also tells whether those are all.
fn carried_tags(copies: &[&CopyView]) -> (Vec<Tag>, bool) {
    let mut tags: Vec<_> = copies.iter().flat_map(|copy| &copy.tags).collect();
    tags.sort_unstable();
    tags.dedup();
    let mut bytes = 0;
    let fitting = tags.into_iter().take_while(|tag| {
        bytes += tag.len();
        bytes <= MAX_SUBJECT_TAG_BYTES
    });
    let fitting = fitting.filter_map(|tag| Tag::parse(tag).ok()).collect();
    (fitting, bytes <= MAX_SUBJECT_TAG_BYTES && copies.iter().all(|copy| copy.omitted_tags == 0))
}
