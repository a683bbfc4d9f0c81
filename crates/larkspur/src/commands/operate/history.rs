//! `larkspur history`: who purged what, and when.

use std::process::ExitCode;

use anyhow::Result;
use larkspur_client::text::{key_lines, printable};
use larkspur_intake::history::messages::{ListedPurge, MAX_PAGE, Match, PurgeListing, Search, Understood};

use super::asker::{HELP, Inquirer};

const KEYS_SHOWN: usize = 5;
/// A search of a busy publisher's history can give many empty pages.
const MAX_PAGES: usize = 200;

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct HistoryArgs {
    /// Only purges that cover this URL: its own, and those of its prefixes, its host and everything
    #[arg(long, conflicts_with = "page")]
    url: Option<String>,
    /// The same as --url
    #[arg(value_name = "URL")]
    page: Option<String>,
    /// Only purges of this tag
    #[arg(long)]
    tag: Option<String>,
    /// One purge, with all its keys
    #[arg(long, conflicts_with_all = ["url", "page", "tag", "since", "cursor"])]
    id: Option<String>,
    /// A time such as 2027-01-06T09:30:00Z, a date, or an age such as 15m
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// For an operator: only this publisher's
    #[arg(long, value_name = "ID")]
    publisher: Option<String>,
    /// How many purges to list, newest first
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Go on from where an earlier list ended
    #[arg(long)]
    cursor: Option<String>,
    #[command(flatten)]
    asker: Inquirer,
}

pub fn run(
    HistoryArgs { url, page, tag, id, since, publisher, limit, cursor, asker }: HistoryArgs,
) -> Result<ExitCode> {
    let (limit, keys_shown) = (limit as usize, if id.is_some() { usize::MAX } else { KEYS_SHOWN });
    let search = Search { url: url.or(page), tag, id, since, cursor, limit: None, publisher };
    let ask = |cursor, left: usize| -> Result<PurgeListing> {
        asker.ask("/v1/purges", &Search { cursor, limit: Some(left.min(MAX_PAGE)), ..search.clone() })
    };
    let mut listing = ask(search.cursor.clone(), limit)?;
    for _ in 1..MAX_PAGES {
        let Some(cursor) = listing.next.take_if(|_| listing.purges.len() < limit) else { break };
        listing.extend(ask(Some(cursor), limit - listing.purges.len())?);
    }
    if listing.next.is_some() && listing.purges.len() < limit {
        listing.warn("the search stopped before the start of the history".into());
    }
    asker.print(&listing, listing.purges.iter().flat_map(|entry| lines(entry, keys_shown)).collect())?;
    if let Some(cursor) = &listing.next {
        eprintln!("There may be more: add --cursor {}", printable(cursor));
    } else if listing.purges.is_empty() {
        eprintln!("No such purge is in the history, which goes back to {}.", listing.kept_since);
    } else if search.id.is_none() {
        // After a restore, that may be minutes ago.
        eprintln!("The history goes back to {}.", listing.kept_since);
    }
    listing.warnings.iter().for_each(|warning| eprintln!("warning: {}", printable(warning)));
    Ok(if listing.complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The keys that were searched for come first, since a long request may not list them. `keys_shown` counts the others.
pub fn lines(entry: &ListedPurge, keys_shown: usize) -> Vec<String> {
    let ListedPurge { id, publisher, at, from, intake, api, .. } = entry;
    let done = match entry.done_at {
        Some(done_at) => format!("done after {} ms", done_at.duration_since(*at).as_millis()),
        None if !entry.acknowledged => "refused with 503, but it may have taken effect".into(),
        None => if entry.done { "done" } else { "not done" }.into(),
    };
    let token = entry.token_id.as_ref().map_or("no token".into(), |token| format!("token {token}"));
    let head = format!("{at:.3} {id} {publisher}: {token} from {from}, by {api:?}'s API at {intake}, {done}");
    let matches =
        entry.matches.iter().map(|one| format!("{} {}: {}", one.kind, one.key, one.relation.reason()));
    let reason = entry.reason.iter().map(|reason| format!("reason: {reason}"));
    let others = (keys_shown > 0).then(|| key_lines(&unmatched(entry), keys_shown));
    let details = reason.chain(matches).map(|line| printable(&line)).chain(others.into_iter().flatten());
    [printable(&head)].into_iter().chain(details.map(|line| format!("    {line}"))).collect()
}

fn unmatched(entry: &ListedPurge) -> Understood {
    let mut rest = entry.understood.clone();
    for Match { kind, key, .. } in &entry.matches {
        let keys = match kind.as_str() {
            "url" => &mut rest.urls,
            "tag" => &mut rest.tags,
            "prefix" => &mut rest.prefixes,
            "host" => &mut rest.hosts,
            _ => continue,
        };
        keys.retain(|other| other != key);
    }
    rest
}
