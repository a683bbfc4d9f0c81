//! The text of `publishers.jsonl`: one JSON object a line.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use larkspur_credentials::ServerId;
use larkspur_types::last_before_jump;
use rustc_hash::FxHashSet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use url::Url;

use crate::checksum::checksum;
use crate::former::{FormerGrace, FormerHost, FormerPublisher};
use crate::integrity::{FileIntegrity, LineChecksum};
use crate::items::RECENT_ORIGINS;
use crate::revoked_edges::check_revoked_name;
use crate::{FileRevision, MAX_SERVE_STALE_S, Operation, OperatorToken, Publisher, Publishers, TokenHash};

/// Follows the revision on the first line. A file that lacks the last line, which repeats it, is cut short.
const CONTINUES: &str = "...";
/// A line with none of these is a publisher's.
const OTHER_KEYS: [&str; 9] = [
    "\"known_servers\"",
    "\"request_keys\"",
    "\"last_edit\"",
    "\"operator_",
    "\"revision\"",
    "\"revoked_",
    "\"removed_",
    "\"former_",
    "\"rerouted_",
];

#[derive(Clone, Default)]
pub struct PublishersFile {
    pub publishers: Publishers,
    pub revision: Option<FileRevision>,
    /// Publishers that have had another origin. Only a restore reads it. Even a change that was done counts, since a
    /// mistaken start from an older file leases the former origin out again.
    pub rerouted: Vec<String>,
    pub integrity: FileIntegrity,
    /// The table's latest requests, oldest first, so that a repeat of one undoes nothing after a restore.
    pub requests: Vec<u64>,
    /// The revision ID of the table's last edit, which shows whether a server's copy descends from this backup.
    pub last_edit: Option<u64>,
    /// Only an intake's own backup has them. See [`Publishers::backup_servers`].
    pub servers: Vec<ServerId>,
}

/// See [`Publishers::ownership_began_ms`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RemovedLine {
    removed_publisher: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    reused_at_ms: Option<u64>,
    /// A restored table could not revoke them otherwise, and they would return with their publisher's line.
    /// Revoked ones are not written. So if a file revokes one of these, its descendants have yet to go with it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stopped_tokens: Vec<TokenHash>,
}

/// See [`Publishers::may_have_had`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FormerHostLine {
    former_host: String,
    owners: Vec<String>,
}

/// The longest of [`Publishers::former_graces`]. Only a restore reads it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FormerGraceLine {
    former_serve_stale_s: u32,
    publisher: String,
}

impl PublishersFile {
    /// One that names no version, as any program may write.
    pub fn new(publishers: Publishers) -> Self {
        Self { publishers, ..Self::default() }
    }

    /// The file as the commands write it from this version.
    pub fn of(table: &Publishers) -> Self {
        let rerouted = table.rerouted_after(0).cloned().collect();
        Self {
            revision: Some(FileRevision::of(table)),
            rerouted,
            integrity: FileIntegrity::Intact,
            requests: table.provenance.requests.iter().map(|made| made.0).collect(),
            last_edit: table.provenance.ancestry.last_edit,
            ..Self::new(table.clone())
        }
    }

    /// The file as a command leaves it when it has no intake at hand. That is an edit like any other.
    pub fn edited(&self, operation: Operation, now_ms: u64) -> Result<Self> {
        let marks = self.rerouted.iter().map(|id| (id.clone(), self.publishers.version()));
        let old = Publishers { rerouted: Arc::new(marks.collect()), ..self.publishers.clone() };
        let publishers = old.after(old.version() + 1, &old.dated(old.plan(0, &[operation])?, now_ms))?;
        publishers.check_limits()?;
        let is_backup = self.revision.is_some_and(|revision| revision.version > 0);
        Ok(Self {
            revision: self.revision.or(Some(FileRevision::default())),
            rerouted: publishers.rerouted_after(0).filter(|_| is_backup).cloned().collect(),
            integrity: self.integrity,
            publishers,
            requests: self.requests.clone(),
            last_edit: None,
            servers: self.servers.clone(),
        })
    }

    /// The publishers for which an edge of the lost network may ask another origin than this file's. That may be any of
    /// them after an edit by hand, or if an earlier release wrote it.
    pub(crate) fn rerouted_for_restore(&self) -> Vec<String> {
        let everyone = || self.publishers.iter().map(|publisher| publisher.id.clone()).collect();
        if self.integrity == FileIntegrity::Intact { self.rerouted.clone() } else { everyone() }
    }

    /// Whether it is still the copy of a version that a command wrote.
    pub fn is_unedited(&self) -> bool {
        self.revision.is_some_and(|revision| revision.checksum == Some(self.publishers.checksum()))
    }

    /// Whether it is a backup that may have changes which the table has lost. Revocations are for good, and versions
    /// jump only past those that may be lost.
    pub fn may_outdo(&self, table: &Self) -> bool {
        let (Some(own), Some(theirs)) = (self.revision, table.revision) else { return false };
        let [own_jumps, their_jumps] = [own, theirs].map(|it| last_before_jump(it.version));
        let is_passed_over = match own.table == theirs.table {
            true => own.version > theirs.version || own_jumps < their_jumps,
            // A restore begins another table, whose versions say nothing of the lost one's.
            false => own.version > 0 && self.publishers.checksum() != table.publishers.checksum(),
        };
        let revokes_more = self.publishers.revoked_tokens().iter().any(|it| !table.publishers.is_revoked(it))
            || !self.publishers.revoked_edges.without(&table.publishers.revoked_edges).is_empty();
        is_passed_over || revokes_more
    }

    /// The same for two files with the same revision, publishers and revocations, however they are spelled.
    pub fn fingerprint(&self) -> u64 {
        checksum(&(self.revision.unwrap_or_default().to_string(), self.publishers.checksum()))
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        ensure!(!bytes.contains(&0), "it holds zero bytes, as UTF-16 does: save it as UTF-8");
        let file = Self::new(Publishers::new([])?);
        let mut parser = Parser {
            file,
            origins: FxHashSet::default(),
            has_end: false,
            lines: LineChecksum::new(),
            checksum: None,
            rerouted_as_of: None,
        };
        for (index, line) in bytes.split(|&byte| byte == b'\n').enumerate() {
            parser.line(line).with_context(|| format!("line {}", index + 1))?;
        }
        ensure!(
            parser.file.revision.is_none() || parser.has_end,
            "it is cut short: it has a `revision` that ends in {CONTINUES:?}, and lacks the last line, which repeats \
             that. Copy it again"
        );
        let Parser { file, lines, checksum, rerouted_as_of, .. } = parser;
        let integrity = match checksum {
            Some(checksum) if checksum == lines.finish() => FileIntegrity::Intact,
            Some(_) => FileIntegrity::Altered,
            None if file.is_unedited()
                || rerouted_as_of.is_some_and(|it| it == file.publishers.checksum()) =>
            {
                FileIntegrity::Intact
            }
            None => FileIntegrity::Unknown,
        };
        Ok(Self { integrity, ..file })
    }

    pub fn to_text(&self) -> String {
        let (table, mut text) = (&self.publishers, Vec::new());
        let removed = table.former_publishers.sorted().into_iter().map(|former| RemovedLine {
            removed_publisher: former.id.clone(),
            reused_at_ms: Some(former.reused_at_ms).filter(|&ms| ms > 0),
            stopped_tokens: former
                .stopped_tokens
                .iter()
                .copied()
                .filter(|it| !table.is_revoked(it))
                .collect(),
        });
        let hosts = (table.former_hosts.sorted().into_iter())
            .map(|former| FormerHostLine { former_host: former.name.clone(), owners: former.owners.clone() });
        let graces = table.former_graces.iter().map(|(id, graces)| FormerGraceLine {
            former_serve_stale_s: graces.iter().map(|grace| grace.seconds).max().unwrap_or(0),
            publisher: id.clone(),
        });
        write(&mut text, self.revision.map(|it| json!({"revision": format!("{it}{CONTINUES}")})));
        write(&mut text, table.iter());
        write(&mut text, table.operators());
        write(&mut text, table.revoked_edges.names().iter().map(|name| json!({"revoked_edge": name})));
        write(&mut text, table.revoked_tokens().iter().map(|token| json!({"revoked_token": token})));
        write(&mut text, removed);
        write(&mut text, hosts);
        write(&mut text, graces);
        write(
            &mut text,
            table.former_origin_lease_s.map(|seconds| json!({"former_origin_lease_s": seconds})),
        );
        write(&mut text, self.rerouted.iter().map(|id| json!({"rerouted_publisher": id})));
        write_numbers(&mut text, "request_keys", self.requests.iter().copied());
        write_numbers(&mut text, "known_servers", self.servers.iter().map(|server| server.0));
        write(&mut text, self.last_edit.map(|id| json!({"last_edit": format!("{id:016x}")})));
        let last_line = self.revision.map(|it| self.last_line(it, &text));
        write(&mut text, last_line);
        // A blank line tells a file that is empty on purpose from one that a failed copy left.
        if text.is_empty() { "\n".into() } else { String::from_utf8(text).expect("JSON is UTF-8") }
    }

    fn last_line(&self, revision: FileRevision, text: &[u8]) -> Value {
        let checksum = match self.integrity {
            FileIntegrity::Unknown => return json!({"revision": revision.to_string()}),
            // A command that rewrites the file must not make an edit by hand pass for its own.
            FileIntegrity::Altered => "altered".into(),
            FileIntegrity::Intact => {
                let mut lines = LineChecksum::new();
                text.split(|&byte| byte == b'\n').for_each(|line| lines.add(line));
                lines.finish()
            }
        };
        json!({"revision": revision.to_string(), "checksum": checksum})
    }
}

fn write(text: &mut Vec<u8>, lines: impl IntoIterator<Item = impl Serialize>) {
    for line in lines {
        serde_json::to_writer(&mut *text, &line).expect("memory takes any value");
        text.push(b'\n');
    }
}

fn write_numbers(text: &mut Vec<u8>, key: &str, numbers: impl Iterator<Item = u64>) {
    let digits = hex::encode(Vec::from_iter(numbers.flat_map(u64::to_be_bytes)));
    write(text, (!digits.is_empty()).then(|| json!({key: digits})));
}

struct Parser {
    file: PublishersFile,
    origins: FxHashSet<Arc<Url>>,
    has_end: bool,
    lines: LineChecksum,
    /// As the last line gives it.
    checksum: Option<String>,
    /// Release 0.5.1 noted the checksum of the publishers, as a command left them that edited only the file.
    rerouted_as_of: Option<u64>,
}

impl Parser {
    fn line(&mut self, line: &[u8]) -> Result<()> {
        let line =
            str::from_utf8(line).context("save the file as UTF-8")?.trim_start_matches('\u{feff}').trim();
        ensure!(!line.contains("}\r{"), "lines end in a bare carriage return; use LF or CRLF");
        if line.is_empty() {
            return Ok(());
        }
        if !OTHER_KEYS.iter().any(|key| line.contains(key)) {
            self.lines.add(line.as_bytes());
            return self.publisher(serde_json::from_str(line).map_err(explain)?);
        }
        let mut fields: Map<String, Value> = serde_json::from_str(line).map_err(explain)?;
        match fields.remove("checksum") {
            Some(checksum) => self.checksum = Some(read(checksum)?),
            None => self.lines.add(line.as_bytes()),
        }
        // Earlier releases put it on a line that has something else too.
        if let Some(text) = fields.remove("revision").map(read::<Option<String>>).transpose()?.flatten() {
            self.revision(&text)?;
        }
        self.fields(fields)
    }

    fn revision(&mut self, text: &str) -> Result<()> {
        let revision = text.trim_end_matches(CONTINUES).parse()?;
        ensure!(
            self.file.revision.replace(revision).is_none_or(|earlier| earlier == revision),
            "its `revision` differs from an earlier line's: delete the one that came from another file"
        );
        self.has_end |= !text.ends_with(CONTINUES);
        Ok(())
    }

    fn fields(&mut self, fields: Map<String, Value>) -> Result<()> {
        let (table, only) = (&mut self.file.publishers, fields.iter().next().filter(|_| fields.len() == 1));
        match only.map(|(key, value)| (key.as_str(), value.clone())) {
            Some(("revoked_edge", name)) => {
                let name: String = read(name)?;
                check_revoked_name(&name)?;
                table.revoked_edges.extend([name]);
            }
            Some(("revoked_token", hash)) => {
                let advice = "`revoked_token` holds a token's whole SHA-256, as `tokens` does";
                let token: TokenHash = read(hash).ok().context(advice)?;
                if let Some(owner) = table.by_token_hash(&token) {
                    bail!(
                        "the token {} is revoked here, so take it out of the `tokens` of {}",
                        token.id(),
                        owner.id
                    );
                }
                table.revoke(token);
            }
            Some(("rerouted_as_of", checksum)) => {
                self.rerouted_as_of = Some(u64::from_str_radix(&read::<String>(checksum)?, 16)?)
            }
            Some(("last_edit", id)) => {
                self.file.last_edit = Some(u64::from_str_radix(&read::<String>(id)?, 16)?)
            }
            Some((key @ "request_keys", digits)) => self.file.requests.extend(read_numbers(key, digits)?),
            Some((key @ "known_servers", digits)) => {
                self.file.servers.extend(read_numbers(key, digits)?.into_iter().map(ServerId))
            }
            Some(("rerouted_publisher", id)) => self.file.rerouted.push(read(id)?),
            Some(("former_origin_lease_s", seconds)) => {
                table.former_origin_lease_s = table.former_origin_lease_s.max(Some(read(seconds)?))
            }
            _ if fields.is_empty() => {}
            _ if fields.contains_key("former_serve_stale_s") => {
                let FormerGraceLine { former_serve_stale_s: seconds, publisher } = read(fields.into())?;
                ensure!(
                    seconds <= MAX_SERVE_STALE_S,
                    "`former_serve_stale_s` must be at most {MAX_SERVE_STALE_S}"
                );
                table.note_grace(&publisher, FormerGrace { version: table.version(), seconds });
            }
            _ if fields.contains_key("removed_publisher") => {
                let RemovedLine { removed_publisher: id, reused_at_ms, stopped_tokens } =
                    read(fields.into())?;
                let reused_at_ms = reused_at_ms.unwrap_or(0);
                table.note_former_publisher(FormerPublisher { id, reused_at_ms, stopped_tokens });
            }
            _ if fields.contains_key("operator_token") => {
                let operator: OperatorToken = read(fields.into())?;
                operator.check()?;
                table.require_unused(&operator.token.hash)?;
                table.put_operator(operator)?;
            }
            _ if fields.contains_key("former_host") => {
                let FormerHostLine { former_host: name, owners } = read(fields.into())?;
                table.note_former_host(FormerHost { name, owners, origin: None });
            }
            _ => self.publisher(read(fields.into())?)?,
        }
        Ok(())
    }

    fn publisher(&mut self, mut publisher: Publisher) -> Result<()> {
        if self.origins.len() == RECENT_ORIGINS {
            self.origins.clear();
        }
        match self.origins.get(&publisher.origin) {
            Some(shared) => publisher.origin = Arc::clone(shared),
            None => _ = self.origins.insert(Arc::clone(&publisher.origin)),
        }
        self.file.publishers.add(publisher)
    }
}

fn read<T: DeserializeOwned>(value: Value) -> Result<T> {
    serde_json::from_value(value).map_err(explain)
}

fn read_numbers(key: &str, digits: Value) -> Result<Vec<u64>> {
    let bytes = hex::decode(read::<String>(digits)?).unwrap_or_default();
    let (numbers @ [_, ..], []) = bytes.as_chunks() else {
        bail!("`{key}` is not as the commands wrote it: restore it")
    };
    Ok(numbers.iter().copied().map(u64::from_be_bytes).collect())
}

fn explain(error: serde_json::Error) -> anyhow::Error {
    let message = error.to_string().replace(" at line 1 column ", " at column ");
    let message = message.replace("expected u32", "expected a whole number with no quotes or point");
    anyhow!("{message} (each line is one publisher or one revocation, as a JSON object)")
}
