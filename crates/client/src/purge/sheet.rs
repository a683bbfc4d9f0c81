//! Finds the keys in a table that a spreadsheet has saved.

use anyhow::{Result, bail};
use csv::{ReaderBuilder, StringRecord, Trim};

use super::key::{Kind, is_skipped};

/// Commas come last: a sheet that uses another delimiter leaves them unquoted, in URLs and in numbers.
const DELIMITERS: [u8; 3] = *b"\t;,";

pub struct Cell {
    pub line: u64,
    pub text: String,
}

pub fn key_column(text: &str, kind: Kind) -> Result<Vec<Cell>> {
    let is_name = |cell: &str| [kind.name(), kind.field()].iter().any(|name| cell.eq_ignore_ascii_case(name));
    let text = text.trim_start_matches('\u{feff}');
    let (title, text) = text.split_at(title_bytes(text, kind, is_name));
    let (rows, delimiter) = split(text, kind)?;
    let Some(first) = rows.first() else { return Ok(Vec::new()) };
    let has_addresses = |column: &usize| rows.iter().any(|row| is_address(&row[*column], kind));
    let candidates: Vec<_> = match first.iter().any(is_name) {
        true => (0..first.len()).filter(|&column| is_name(&first[column])).collect(),
        false => (0..first.len()).filter(|column| first.len() == 1 || has_addresses(column)).collect(),
    };
    let [column] = candidates[..] else {
        bail!(
            "cannot tell which column has the keys: give it, and no other, the heading {:?}",
            kind.name().to_lowercase()
        )
    };
    let has_heading = match kind {
        // Any word may be a tag, and purging a heading is harmless.
        Kind::Tag => first.len() > 1,
        _ => !first[column].contains(['.', '/']),
    };
    // With no heading, what looks like further columns may be the rest of a URL.
    let may_be_one_column =
        !has_heading && kind == Kind::Url && column == 0 && delimiter != b'\t' && !text.contains('"');
    let title_lines = title.lines().count() as u64;
    let cell = |row: &StringRecord| Cell {
        line: row.position().map_or(0, csv::Position::line) + title_lines,
        text: match may_be_one_column {
            true => row.iter().collect::<Vec<_>>().join(&char::from(delimiter).to_string()),
            false => row[column].to_owned(),
        },
    };
    Ok(rows[usize::from(has_heading)..].iter().filter(|row| !row[column].is_empty()).map(cell).collect())
}

/// The length of the lines above the headings, if none of them has a key. Any word may be a tag, so tags have no title.
fn title_bytes(text: &str, kind: Kind, is_name: impl Fn(&str) -> bool) -> usize {
    let mut bytes = 0;
    for line in text.split_inclusive('\n') {
        let mut cells = line.split(DELIMITERS.map(char::from)).map(|cell| cell.trim().trim_matches('"'));
        if kind == Kind::Tag || cells.clone().any(|cell| is_address(cell, kind)) {
            break;
        }
        if cells.any(&is_name) {
            return bytes;
        }
        bytes += line.len();
    }
    0
}

/// The rows, by the first delimiter that gives all of them the same several columns, or else as one column.
fn split(text: &str, kind: Kind) -> Result<(Vec<StringRecord>, u8)> {
    for delimiter in DELIMITERS {
        let rows = rows(text, delimiter, kind)?;
        if rows.iter().all(|row| row.len() > 1 && row.len() == rows[0].len()) {
            return Ok((rows, delimiter));
        }
    }
    let rows = rows(text, b'\t', kind)?;
    if rows.iter().any(|row| row.len() > 1) {
        bail!("its rows have different numbers of columns");
    }
    Ok((rows, b'\t'))
}

fn rows(text: &str, delimiter: u8, kind: Kind) -> Result<Vec<StringRecord>> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    let mut rows = builder.from_reader(text.as_bytes()).into_records().collect::<Result<Vec<_>, _>>()?;
    // Excel may name its delimiter on a line of its own.
    rows.retain(|row| !is_skipped(row.as_slice().trim(), kind) && !row[0].starts_with("sep="));
    Ok(rows)
}

/// Whether a cell starts with a host's name, and has a path unless hosts are wanted.
fn is_address(cell: &str, kind: Kind) -> bool {
    let bare = cell.split_once("://").map_or(cell, |(_, rest)| rest);
    let host = bare.split('/').next().unwrap_or_default();
    let is_host = host.contains('.') && host.contains(char::is_alphabetic) && !host.contains(' ');
    match kind {
        Kind::Url | Kind::Prefix => is_host && cell.contains('/'),
        Kind::Host => is_host && host == cell,
        Kind::Tag => false,
    }
}
