//! The text of `publishers.jsonl`: one JSON object a line.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use rustc_hash::FxHashSet;
use serde::Serialize;
use serde_json::{Map, Value};
use url::Url;

use crate::{Publisher, Publishers, Revision};

#[derive(Clone, Default)]
pub struct PublishersFile {
    pub publishers: Publishers,
    /// A field of the first line and of the last, so that every line is still one publisher.
    pub revision: Option<Revision>,
    /// The last line has the revision, so the file was not cut short.
    pub(crate) is_whole: bool,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    publisher: &'a Publisher,
    #[serde(skip_serializing_if = "Option::is_none")]
    revision: Option<&'a str>,
}

impl PublishersFile {
    pub fn new(publishers: Publishers, revision: Option<Revision>) -> Self {
        Self { publishers, is_whole: revision.is_some(), revision }
    }

    /// The file as the commands write it from this version.
    pub fn of(table: &Publishers) -> Self {
        Self::new(table.clone(), Some(Revision::new(table.id(), table.version())))
    }

    /// The version of `table` that a command last wrote it from, or zero.
    pub(crate) fn version_in(&self, table: &Publishers) -> u64 {
        self.revision.as_ref().map_or(0, |revision| revision.version_in(table))
    }

    /// Whether a command wrote it from a later version of `table` than `previous`, and nobody has edited it since.
    pub fn is_fresh_from(&self, table: &Publishers, previous: Option<&Self>) -> bool {
        let version = self.version_in(table);
        version > previous.map_or(0, |previous| previous.version_in(table))
            && table.as_of(version).is_some_and(|then| then.digest() == self.publishers.digest())
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        ensure!(!bytes.contains(&0), "it holds zero bytes, as UTF-16 does: save it as UTF-8");
        let (mut file, mut origins) = (Self::new(Publishers::new([])?, None), FxHashSet::default());
        for (index, line) in bytes.split(|&byte| byte == b'\n').enumerate() {
            file.parse_line(line, &mut origins).with_context(|| format!("line {}", index + 1))?;
        }
        Ok(file)
    }

    fn parse_line(&mut self, line: &[u8], origins: &mut FxHashSet<Arc<Url>>) -> Result<()> {
        let line = str::from_utf8(line).context("save the file as UTF-8")?;
        let line = line.trim_start_matches('\u{feff}').trim();
        if line.is_empty() {
            return Ok(());
        }
        ensure!(!line.contains("}\r{"), "lines end in a bare carriage return; use LF or CRLF");
        let (mut publisher, revision) = parse_object(line).map_err(|error| {
            let message = error.to_string().replace(" at line 1 column ", " at column ");
            let message = message.replace("expected u32", "expected a whole number with no quotes or point");
            anyhow!("{message} (each line is one publisher, as a JSON object)")
        })?;
        self.is_whole = revision.is_some();
        if let Some(revision) = revision {
            self.revision = Some(revision.parse()?);
        }
        match origins.get(&publisher.origin) {
            Some(shared) => publisher.origin = Arc::clone(shared),
            None => _ = origins.insert(Arc::clone(&publisher.origin)),
        }
        self.publishers.add(publisher)
    }

    pub fn to_text(&self) -> Vec<u8> {
        let (mut text, count) = (Vec::new(), self.publishers.len());
        let revision = self.revision.as_ref().map(Revision::to_string);
        for (index, publisher) in self.publishers.iter().enumerate() {
            let revision = revision.as_deref().filter(|_| index == 0 || index + 1 == count);
            serde_json::to_writer(&mut text, &Line { publisher, revision }).expect("memory takes any value");
            text.push(b'\n');
        }
        // A blank line tells a file that is empty on purpose from one that a failed copy left.
        if text.is_empty() { b"\n".into() } else { text }
    }
}

fn parse_object(line: &str) -> serde_json::Result<(Publisher, Option<String>)> {
    // Serde cannot both flatten a struct and refuse unknown fields, so the few marked lines go by a map.
    if line.contains("\"revision\"") {
        let mut fields: Map<String, Value> = serde_json::from_str(line)?;
        let revision = fields.remove("revision").map(serde_json::from_value).transpose()?.flatten();
        return Ok((serde_json::from_value(fields.into())?, revision));
    }
    Ok((serde_json::from_str(line)?, None))
}
