//! Streams `purges.jsonl` and `faults.jsonl`.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use larkspur_protocol::MAX_REQUEST_PURGES;
use larkspur_world::{Fault, World};
use rustc_hash::FxHashMap;
use serde::Deserialize;

use super::Request;
use crate::args::{MAX_SECONDS, check_range};
use crate::{Micros, ms_to_us};

const MAX_LINE_BYTES: u64 = 16 << 20;
const MAX_FAULTS: usize = 10_000;
const MAX_PUBLISHERS: u32 = 1_000_000;

/// The lines of a file that are not blank.
struct Lines {
    path: PathBuf,
    reader: BufReader<File>,
    number: u64,
    line: Vec<u8>,
}

impl Lines {
    fn open(path: PathBuf) -> Result<Self> {
        let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path, reader: BufReader::with_capacity(1 << 16, file), number: 0, line: Vec::new() })
    }

    /// Gives the next line and its number to `parse`, and says where any error lies.
    fn parse_next<T>(&mut self, parse: impl FnOnce(&str, u64) -> Result<T>) -> Result<Option<T>> {
        let parsed =
            self.advance().and_then(|found| found.then(|| parse(self.text()?, self.number)).transpose());
        parsed.with_context(|| format!("{}, line {}", self.path.display(), self.number))
    }

    fn advance(&mut self) -> Result<bool> {
        loop {
            self.line.clear();
            self.number += 1;
            let length = (&mut self.reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut self.line)?;
            ensure!((length as u64) < MAX_LINE_BYTES, "a line is at most {} MiB", MAX_LINE_BYTES >> 20);
            if length == 0 || self.line.starts_with(b"{") || !self.text()?.is_empty() {
                return Ok(length > 0);
            }
        }
    }

    fn text(&self) -> Result<&str> {
        let text = std::str::from_utf8(&self.line).context("the file is not in UTF-8")?;
        let text = text.trim_start_matches('\u{feff}').trim();
        ensure!(!text.contains("}\r{"), "lines end in a bare carriage return; use LF or CRLF");
        Ok(text)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PurgeLine<'a> {
    at_ms: f64,
    #[serde(borrow)]
    city: Cow<'a, str>,
    #[serde(borrow)]
    publisher: Cow<'a, str>,
    urls: Option<Vec<String>>,
    tags: Option<Vec<String>>,
    soft: Option<bool>,
}

pub(super) struct PurgeFile {
    lines: Lines,
    cities: FxHashMap<String, usize>,
    wanted: Vec<bool>,
    previous_us: Micros,
    until_us: Micros,
}

impl PurgeFile {
    pub fn open(folder: &Path, world: &World, wanted: Vec<bool>, until_us: Micros) -> Result<Self> {
        let cities = world.cities().iter().map(|city| city.id.to_ascii_lowercase()).zip(0..).collect();
        Ok(Self {
            lines: Lines::open(folder.join("purges.jsonl"))?,
            cities,
            wanted,
            previous_us: 0,
            until_us,
        })
    }
}

impl Iterator for PurgeFile {
    type Item = Result<Request>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.previous_us < self.until_us {
            let parsed = self.lines.parse_next(|text, id| parse(text, id, &self.cities, self.previous_us));
            match parsed.transpose()? {
                Ok(request) => {
                    self.previous_us = request.at_us;
                    if self.wanted[request.city] && request.at_us < self.until_us {
                        return Some(Ok(request));
                    }
                }
                Err(error) => {
                    self.previous_us = Micros::MAX;
                    return Some(Err(error));
                }
            }
        }
        None
    }
}

fn parse(text: &str, id: u64, cities: &FxHashMap<String, usize>, previous_us: Micros) -> Result<Request> {
    let line: PurgeLine = serde_json::from_str(text).map_err(|error| {
        let cause = error.to_string().replace("line 1 column", "column");
        if error.is_data() { anyhow!(cause) } else { anyhow!("{cause}; each line is one JSON object") }
    })?;
    check_range("`at_ms`", Some(line.at_ms), 0.0, MAX_SECONDS * 1e3)?;
    let at_us = ms_to_us(line.at_ms);
    ensure!(at_us >= previous_us, "`at_ms` goes back to {}; lines are in time order", line.at_ms);
    let city = cities.get(&*line.city).or_else(|| cities.get(&line.city.trim().to_ascii_lowercase()));
    let city = *city.with_context(|| {
        format!("this world has no city `{}`; is --world right?", line.city.escape_debug())
    })?;
    let number = line.publisher.trim().strip_prefix(['p', 'P']).and_then(|digits| digits.parse().ok());
    let Some(publisher) = number.filter(|&number| number < MAX_PUBLISHERS) else {
        bail!("`publisher` is from p0 to p{}, not `{}`", MAX_PUBLISHERS - 1, line.publisher);
    };
    let (urls, tags) = (line.urls.unwrap_or_default(), line.tags.unwrap_or_default());
    let request =
        Request { id, at_us, city, publisher, urls, tags, soft: line.soft.unwrap_or(false), recipe: None };
    let purges = request.purges();
    ensure!(
        (1..=MAX_REQUEST_PURGES).contains(&purges),
        "a line has from 1 to {MAX_REQUEST_PURGES} URLs and tags, not {purges}"
    );
    if let Some(url) = request.urls.iter().find(|url| !is_on_own_host(url, publisher)) {
        bail!("`{url}` is not an http or https URL on p{publisher}.example, the publisher's host");
    }
    ensure!(request.tags.iter().all(|tag| !tag.trim().is_empty()), "a tag is empty");
    Ok(request)
}

fn is_on_own_host(url: &str, publisher: u32) -> bool {
    let Some((scheme, rest)) = url.split_once("://") else { return false };
    let host = rest.split(['/', '?', '#', ':']).next().unwrap_or_default().trim_end_matches('.');
    let is_own = |(name, domain): (&str, &str)| {
        name.strip_prefix(['p', 'P']).is_some_and(|digits| digits.parse() == Ok(publisher))
            && domain.eq_ignore_ascii_case("example")
    };
    ["https", "http"].iter().any(|known| known.eq_ignore_ascii_case(scheme))
        && host.split_once('.').is_some_and(is_own)
}

/// A folder without `faults.jsonl` has no faults.
pub(crate) fn read_faults(folder: &Path, world: &World) -> Result<Vec<Fault>> {
    let path = folder.join("faults.jsonl");
    let mut faults = Vec::new();
    if path.exists() {
        let mut lines = Lines::open(path)?;
        let parse = |text: &str, _| {
            let fault: Fault = text.parse()?;
            world.check(&fault)?;
            Ok(fault)
        };
        while let Some(fault) = lines.parse_next(parse)? {
            ensure!(faults.len() < MAX_FAULTS, "{} has over {MAX_FAULTS} faults", lines.path.display());
            faults.push(fault);
        }
    }
    Ok(faults)
}
