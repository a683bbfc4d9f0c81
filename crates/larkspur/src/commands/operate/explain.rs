//! `larkspur explain`: what the edges hold of a page, and why.

use std::process::ExitCode;

use anyhow::Result;
use larkspur_client::text::printable;
use larkspur_intake::history::messages::{EdgeReport, ExplainQuery, Explanation};

use super::asker::{HELP, Inquirer};

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct ExplainArgs {
    /// The page, spelt as the reader asks for it
    url: String,
    /// Ask every edge in this city. Without it or --edge, edges in every city are asked
    #[arg(long)]
    city: Option<String>,
    /// Ask one edge, by the name in a reply's Larkspur-Edge header or the one that it was enrolled under
    #[arg(long, value_name = "NAME")]
    edge: Option<String>,
    #[command(flatten)]
    asker: Inquirer,
}

pub fn run(ExplainArgs { url, city, edge, asker }: ExplainArgs) -> Result<ExitCode> {
    let answer: Explanation = asker.ask("/v1/explain", &ExplainQuery { url, city, edge })?;
    let mut lines = vec![printable(&format!("{}, of {}", answer.url, answer.publisher))];
    // Edges without a copy are the most, and the least of interest.
    let (holding, mut rest): (Vec<_>, Vec<_>) =
        answer.edges.iter().partition(|edge| edge.findings.iter().any(|finding| finding.copy.is_some()));
    holding.into_iter().for_each(|edge| lines.extend(edge_lines(edge).iter().map(|line| printable(line))));
    let reason = |edge: &EdgeReport| edge.findings.iter().map(|finding| &*finding.reason).collect::<String>();
    rest.sort_by_cached_key(|edge| reason(edge));
    for alike in rest.chunk_by(|one, next| reason(one) == reason(next)) {
        let names: Vec<_> = alike.iter().map(|edge| &*edge.name).collect();
        lines.extend([
            String::new(),
            printable(&names.join(", ")),
            printable(&format!("    {}", reason(alike[0]))),
        ]);
    }
    let heading = match answer.history.purges.len() {
        0 if !answer.history.complete => "No purge that was found covers it or comes close.".into(),
        0 => format!("No purge since {} covers it or comes close.", answer.history.kept_since),
        _ => "Purges that cover it or come close, newest first:".into(),
    };
    lines.extend([String::new(), heading]);
    lines.extend(answer.history.purges.iter().flat_map(|entry| super::history::lines(entry, 0)));
    asker.print(&answer, lines)?;
    let warnings: Vec<_> = answer.warnings.iter().chain(&answer.history.warnings).collect();
    warnings.iter().for_each(|warning| eprintln!("warning: {}", printable(warning)));
    Ok(if warnings.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn edge_lines(edge: &EdgeReport) -> Vec<String> {
    let address = edge.address.map(|address| format!(", at {address}")).unwrap_or_default();
    let mut lines = vec![String::new(), format!("{}, in {}{address}", edge.name, edge.city)];
    for finding in &edge.findings {
        if let (Some(copy), Some(at)) = (&finding.copy, finding.fetched_at) {
            let (status, variant, ago) =
                (copy.status, copy.variant.join(", "), copy.fetched_ms_ago as f64 / 1e3);
            lines.push(format!("    holds a {status} for {variant}, fetched {at:.3} ({ago:.1} s ago)"));
            let more = (copy.omitted_tags > 0).then(|| format!(" and {} more", copy.omitted_tags));
            let tags = if copy.tags.is_empty() { "none".into() } else { copy.tags.join(" ") };
            lines.push(format!("    tags: {tags}{}", more.unwrap_or_default()));
            lines.extend(copy.etag.iter().map(|etag| format!("    ETag: {etag}")));
            lines.extend(copy.last_modified.iter().map(|date| format!("    Last-Modified: {date}")));
        }
        lines.push(format!("    {}", finding.reason));
    }
    lines
}
