//! Sends the lines of standard input as they come. Those that come while a request is under way share the next.

use std::collections::HashSet;
use std::io::{BufRead, Read, Write, stderr, stdin};
use std::sync::mpsc::{SyncSender, sync_channel};

use anyhow::{Context, Result, ensure};
use larkspur_intake::{LineOutcome, LineResult, MAX_BODY_BYTES};
use larkspur_protocol::MAX_REQUEST_PURGES;
use serde_json::Value;

use super::key::GivenKind;
use super::output::Output;
use super::{glue, list};
use crate::sender::ApiClient;

/// A request that has less than this can take any line.
const MAX_LINE_BYTES: usize = MAX_BODY_BYTES / 2;

struct InputLine {
    number: usize,
    keys: usize,
    readings: usize,
    json: String,
}

/// Returns how many lines were refused.
pub fn send(kind: GivenKind, manner: Value, sender: &mut ApiClient, output: &mut Output) -> Result<usize> {
    let (queue, lines) = sync_channel(MAX_REQUEST_PURGES);
    let reader = std::thread::spawn(move || read(kind, &manner, &queue));
    let (mut refused, mut next) = (0, None);
    while let Some(first) = next.take().or_else(|| lines.recv().ok()) {
        let (mut batch, mut readings, mut body) = (Vec::new(), 0, String::new());
        for line in [first].into_iter().chain(lines.try_iter()) {
            readings += line.readings;
            if readings > MAX_REQUEST_PURGES && !batch.is_empty() || body.len() >= MAX_LINE_BYTES {
                next = Some(line);
                break;
            }
            body.extend([&line.json, "\n"]);
            batch.push(line);
        }
        let results: Vec<LineResult> = sender
            .save_lines(&body)
            .with_context(|| format!("the lines from {} on were not saved", batch[0].number))?;
        ensure!(
            results.len() == batch.len(),
            "the reply to the lines from {} on is not an intake's",
            batch[0].number
        );
        let mut saved = Vec::new();
        for (line, result) in batch.iter().zip(results) {
            match result.outcome {
                LineOutcome::Saved { id, understood, .. } => saved.push((id, line.keys, understood)),
                LineOutcome::Refused { error, .. } => refused += complain(line.number, &error),
            }
        }
        for same in saved.chunk_by(|one, next| one.0 == next.0) {
            output.saved(&same[0].0, same.iter().map(|it| it.1).sum(), same.iter().map(|it| &it.2));
        }
    }
    Ok(refused + reader.join().expect("reading does not panic").context("cannot read standard input")?)
}

fn complain(number: usize, cause: &str) -> usize {
    _ = stderr().write_all(format!("line {number} was not purged: {cause}\n").as_bytes());
    1
}

/// Returns how many lines it has refused.
fn read(kind: GivenKind, manner: &Value, queue: &SyncSender<InputLine>) -> Result<usize> {
    let (mut input, mut bytes, mut hosts) = (stdin().lock(), Vec::new(), HashSet::new());
    let (mut number, mut refused) = (0, 0);
    while (&mut input).take(MAX_BODY_BYTES as u64).read_until(b'\n', &mut bytes)? > 0 {
        ensure!(bytes.len() < MAX_BODY_BYTES, "line {} has no end within {MAX_BODY_BYTES} bytes", number + 1);
        let is_text = str::from_utf8(&bytes).is_ok();
        for line in list::lines(&String::from_utf8_lossy(&bytes)) {
            number += 1;
            let mut parse = || {
                ensure!(is_text, "it is not in UTF-8");
                let mut keys = Vec::new();
                list::add_line(line, kind, &mut keys)?;
                glue::add_parts(&mut keys, 0, &mut hosts)?;
                let json = list::body(&keys, manner).to_string();
                ensure!(json.len() < MAX_LINE_BYTES && keys.len() <= MAX_REQUEST_PURGES, "it is too long");
                Ok(InputLine {
                    number,
                    keys: keys.len(),
                    readings: keys.iter().map(|key| key.readings).sum(),
                    json,
                })
            };
            match parse() {
                Ok(InputLine { keys: 0, .. }) => {}
                Ok(line) => queue.send(line)?,
                Err(error) => refused += complain(number, &format!("{error:#}")),
            }
        }
        bytes.clear();
    }
    Ok(refused)
}
