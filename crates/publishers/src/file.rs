//! The text of `publishers.jsonl`: one JSON object a line.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use url::Url;

use crate::{
    Change, Operation, Publisher, Publishers, Revision, TokenHash, Update, revoked_edges::check_revoked_name,
};

/// Follows the revision on a first line that is not also the last.
const CONTINUES: &str = "...";

#[derive(Clone, Default)]
pub struct PublishersFile {
    pub publishers: Publishers,
    /// A field of the first line and of the last. It has a line of its own only if there is no other.
    pub revision: Option<Revision>,
    /// It has the revision that was written last, so the file was not cut short.
    has_end: bool,
    /// Its lines have different revisions, so some came from another file.
    is_mixed: bool,
}

/// Publishers come last, so that a cut takes one of them first.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Item<P> {
    RevokedEdge(String),
    RevokedToken(TokenHash),
    #[serde(untagged)]
    Former(Former),
    #[serde(untagged)]
    Publisher(P),
}

/// See [`Publishers::tenure_began_ms`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Former {
    removed_publisher: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    reused_at_ms: Option<u64>,
}

#[derive(Serialize)]
struct Line<P> {
    #[serde(flatten)]
    item: Option<Item<P>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    revision: Option<String>,
}

impl PublishersFile {
    pub fn new(publishers: Publishers, revision: Option<Revision>) -> Self {
        Self { publishers, has_end: revision.is_some(), revision, is_mixed: false }
    }

    /// The file as the commands write it from this version.
    pub fn of(table: &Publishers) -> Self {
        Self::new(table.clone(), Some(Revision::new(table.id(), table.version())))
    }

    /// The file as a command leaves it when it has no intake at hand.
    pub fn edited(&self, operation: Operation, now_ms: u64) -> Result<Self> {
        self.require_whole()?;
        let old = &self.publishers;
        let new = old.after(old.version() + 1, &old.dated(old.plan(0, &[operation])?, now_ms))?;
        let revision = self.mark().edited(old.digest(), new.digest());
        Ok(Self::new(new, Some(revision)))
    }

    /// Those lines of the file of `table` that are no publisher's.
    pub fn preamble(table: &Publishers) -> String {
        let Publishers { revoked, revoked_edges, former, .. } = table.clone();
        let text =
            Self::new(Publishers { revoked, revoked_edges, former, ..Publishers::default() }, None).to_text();
        String::from_utf8(text).expect("JSON is UTF-8")
    }

    /// The file as a command leaves it once `updates` have brought it up to a table with this [`Self::preamble`].
    /// `None` if that would lose a line of its own.
    pub fn refreshed(&self, revision: Revision, updates: Vec<Update>, preamble: &str) -> Option<Self> {
        let (old, table) = (&self.publishers, Self::parse(preamble.as_bytes()).ok()?.publishers);
        let is_lost = !table.also_revoking_as(Change::new(0, Vec::new()), old).ok()?.is_empty();
        let Publishers { revoked, revoked_edges, former, .. } = table;
        let new = Publishers { revoked, revoked_edges, former, ..old.with(updates).ok()? };
        (!is_lost).then(|| Self::new(new, Some(revision)))
    }

    /// Fails if its revisions show that it is not all of one file.
    pub fn require_whole(&self) -> Result<()> {
        ensure!(
            self.revision.is_none() || self.has_end,
            "it is cut short: its first line has a `revision` that ends in {CONTINUES:?}, and no later line has one. \
             Copy it again. If it is whole, `larkspur publisher push --force` takes it as it is"
        );
        ensure!(
            !self.is_mixed,
            "its lines have different values of `revision`: delete that field from any line that came from another file"
        );
        Ok(())
    }

    /// Whether the two have the same revision and publishers, however they are spelled.
    pub fn is_same(&self, other: &Self) -> bool {
        self.publishers.digest == other.publishers.digest && self.mark() == other.mark()
    }

    /// Its revision, or that of a file which no command has written.
    pub fn mark(&self) -> Revision {
        self.revision.clone().unwrap_or_default()
    }

    /// The version of `table` that a command last wrote it from, or zero.
    pub(crate) fn version_in(&self, table: &Publishers) -> u64 {
        self.mark().version_in(table.id())
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        ensure!(!bytes.contains(&0), "it holds zero bytes, as UTF-16 does: save it as UTF-8");
        let (mut file, mut origins) = (Self::new(Publishers::new([])?, None), FxHashSet::default());
        for (index, line) in bytes.split(|&byte| byte == b'\n').enumerate() {
            file.parse_line(line, &mut origins).with_context(|| format!("line {}", index + 1))?;
        }
        Ok(file)
    }

    /// Only the `revoked_token` lines that can be read, of a file that cannot be as a whole. `None` if it has none.
    pub fn revoked_tokens_in(bytes: &[u8]) -> Option<Self> {
        let mut file = Self::default();
        for line in String::from_utf8_lossy(bytes).lines().filter(|line| line.contains("revoked_token")) {
            if let Ok(Line { item: Some(Item::RevokedToken(token)), .. }) = parse_object(trimmed(line)) {
                file.publishers.revoke(token);
            }
        }
        (file.publishers.revoked.len() > 0).then_some(file)
    }

    fn parse_line(&mut self, line: &[u8], origins: &mut FxHashSet<Arc<Url>>) -> Result<()> {
        let line = trimmed(str::from_utf8(line).context("save the file as UTF-8")?);
        if line.is_empty() {
            return Ok(());
        }
        ensure!(!line.contains("}\r{"), "lines end in a bare carriage return; use LF or CRLF");
        let Line { item, revision } = parse_object(line)?;
        if let Some(text) = revision {
            let revision = text.trim_end_matches(CONTINUES).parse()?;
            self.has_end |= !text.ends_with(CONTINUES);
            self.is_mixed |= self.revision.as_ref().is_some_and(|earlier| *earlier != revision);
            self.revision = Some(revision);
        }
        match item {
            None => {}
            Some(Item::RevokedEdge(name)) => {
                check_revoked_name(&name)?;
                self.publishers.revoked_edges.extend([name]);
            }
            Some(Item::RevokedToken(token)) => {
                if let Some(owner) = self.publishers.by_token_hash(&token) {
                    bail!(
                        "the token {} is revoked here, so take it out of the `tokens` of {}",
                        token.id(),
                        owner.id
                    );
                }
                self.publishers.revoke(token);
            }
            Some(Item::Former(Former { removed_publisher, reused_at_ms })) => {
                self.publishers.note_former(&removed_publisher, reused_at_ms.unwrap_or(0));
            }
            Some(Item::Publisher(mut publisher)) => {
                match origins.get(&publisher.origin) {
                    Some(shared) => publisher.origin = Arc::clone(shared),
                    None => _ = origins.insert(Arc::clone(&publisher.origin)),
                }
                self.publishers.add(publisher)?;
            }
        }
        Ok(())
    }

    pub fn to_text(&self) -> Vec<u8> {
        let table = &self.publishers;
        let edges = table.revoked_edges.names().into_iter().map(|name| Item::RevokedEdge(name.into()));
        let tokens = table.revoked_tokens().into_iter().map(Item::RevokedToken);
        let former = table.former.iter().map(|(id, &began_ms)| {
            Item::Former(Former {
                removed_publisher: id.clone(),
                reused_at_ms: Some(began_ms).filter(|&ms| ms > 0),
            })
        });
        let items = edges.chain(tokens).chain(former).chain(table.iter().map(Item::Publisher));
        let mut lines: Vec<_> = items.map(|item| Line { item: Some(item), revision: None }).collect();
        if let Some(revision) = &self.revision {
            if lines.is_empty() {
                lines.push(Line { item: None, revision: None });
            }
            let last = lines.len() - 1;
            lines[0].revision = Some(format!("{revision}{CONTINUES}"));
            lines[last].revision = Some(revision.to_string());
        }
        let mut text = Vec::new();
        for line in lines {
            serde_json::to_writer(&mut text, &line).expect("memory takes any value");
            text.push(b'\n');
        }
        // A blank line tells a file that is empty on purpose from one that a failed copy left.
        if text.is_empty() { b"\n".into() } else { text }
    }
}

fn trimmed(line: &str) -> &str {
    line.trim_start_matches('\u{feff}').trim()
}

fn parse_object(line: &str) -> Result<Line<Publisher>> {
    // Serde cannot both flatten a struct and refuse unknown fields, so the few other lines go by a map.
    if !["\"revision\"", "\"revoked_", "\"removed_"].iter().any(|name| line.contains(name)) {
        let publisher = serde_json::from_str(line).map_err(explain)?;
        return Ok(Line { item: Some(Item::Publisher(publisher)), revision: None });
    }
    let mut fields: Map<String, Value> = serde_json::from_str(line).map_err(explain)?;
    let revision =
        fields.remove("revision").map(serde_json::from_value).transpose().map_err(explain)?.flatten();
    let item = match fields.iter().next().filter(|_| fields.len() == 1) {
        Some((name, Value::String(edge))) if name == "revoked_edge" => Some(Item::RevokedEdge(edge.clone())),
        Some((name, hash)) if name == "revoked_token" => {
            let advice = "`revoked_token` holds a token's whole SHA-256, as `tokens` does";
            Some(Item::RevokedToken(serde_json::from_value(hash.clone()).ok().context(advice)?))
        }
        _ if fields.is_empty() => None,
        _ if fields.contains_key("removed_publisher") => {
            Some(Item::Former(serde_json::from_value(fields.into()).map_err(explain)?))
        }
        _ => Some(Item::Publisher(serde_json::from_value(fields.into()).map_err(explain)?)),
    };
    Ok(Line { item, revision })
}

fn explain(error: serde_json::Error) -> anyhow::Error {
    let message = error.to_string().replace(" at line 1 column ", " at column ");
    let message = message.replace("expected u32", "expected a whole number with no quotes or point");
    anyhow!("{message} (each line is one publisher or one revocation, as a JSON object)")
}
