//! Finds the keys in a table that a spreadsheet has saved.

use std::collections::HashMap;
use std::io::Read;

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use csv::{ReaderBuilder, StringRecord};

use super::key::{GivenKind, is_skipped, trimmed};

/// Commas come last: a sheet that uses another delimiter leaves them unquoted, in URLs and in numbers.
const DELIMITERS: [u8; 3] = *b"\t;,";

pub struct Cell {
    pub line: u64,
    pub text: String,
}

/// The kind of key that the headings name. A column of hosts or tags may only describe the pages in another, and to purge
/// it would empty a site. So a sheet with both is refused.
pub fn kind(text: &str) -> Result<GivenKind> {
    let is_page = |cell: &&str| cell.starts_with('/') || is_address(cell, GivenKind::Url);
    let pages = |line| loose_cells(line).filter(is_page).count();
    let named = |line| {
        let kinds = GivenKind::value_variants().iter().copied();
        Vec::from_iter(kinds.filter(|&kind| loose_cells(line).any(|cell| is_name(cell, kind))))
    };
    let mut lines = text.trim_start_matches('\u{feff}').split(['\n', '\r']);
    let is_above_keys = |line| pages(line) == 0 || is_skipped(line, GivenKind::Url);
    let headings =
        lines.by_ref().take_while(|&line| is_above_keys(line)).map(named).find(|kinds| !kinds.is_empty());
    match headings.as_deref() {
        None | Some([GivenKind::Url]) => Ok(GivenKind::Url),
        Some(&[kind]) if lines.all(|line| pages(line) <= usize::from(kind == GivenKind::Prefix)) => Ok(kind),
        _ => bail!(
            "its columns have several kinds of key: say which to purge with --kind url, tag, prefix or host"
        ),
    }
}

/// A line's cells, before the delimiter is known.
fn loose_cells(line: &str) -> impl Iterator<Item = &str> + Clone {
    line.split(DELIMITERS.map(char::from)).map(|cell| cell.trim().trim_matches('"').trim())
}

pub fn key_column(text: &str, kind: GivenKind) -> Result<Vec<Cell>> {
    let is_name = |cell: &str| is_name(cell, kind);
    let text = text.trim_start_matches('\u{feff}');
    let (title, text) = text.split_at(title_bytes(text, kind));
    let (rows, delimiter) = split(text, kind)?;
    let Some(first) = rows.first() else { return Ok(Vec::new()) };
    let title_lines = title.lines().count() as u64;
    let line = |row: &StringRecord| line_of(row, text) + title_lines;
    if let Some(row) = row_with_open_quote(text, delimiter, first.len(), kind) {
        bail!(
            "line {}: a quote opens a cell and takes in the rows below it: close it or take it out",
            line(&row)
        );
    }
    if let Some(row) = rows.iter().find(|row| row.len() != first.len()) {
        bail!(
            "line {}: it has {} columns, and the first row {}: fill it up, or put quotes around a cell that holds {:?}",
            line(row),
            row.len(),
            first.len(),
            char::from(delimiter)
        );
    }
    let has_addresses = |column: &usize| rows.iter().any(|row| is_address(&row[*column], kind));
    let candidates: Vec<_> = match first.iter().any(is_name) {
        true => (0..first.len()).filter(|&column| is_name(&first[column])).collect(),
        false => (0..first.len()).filter(|column| first.len() == 1 || has_addresses(column)).collect(),
    };
    let [column] = candidates[..] else {
        bail!(
            "cannot tell which column has the keys: give it, and no other, the heading {:?} in the first row",
            kind.name().to_lowercase()
        )
    };
    let has_heading = match kind {
        // Any word may be a tag, and purging a heading is harmless.
        GivenKind::Tag => first.len() > 1,
        _ => !first[column].contains(['.', '/']),
    };
    // With no heading, what looks like further columns may be the rest of a URL. A program that quotes would have quoted
    // a comma, but a semicolon may be no delimiter to it.
    let may_be_one_column = !has_heading
        && kind == GivenKind::Url
        && column == 0
        && (delimiter == b';' || delimiter == b',' && !text.contains('"'));
    let start = |row: &StringRecord| row.position().map_or(0, |position| position.byte() as usize);
    // These rows have been read once without an error.
    let untrimmed = HashMap::<_, _>::from_iter(
        records(text.as_bytes(), delimiter).flatten().map(|row| (start(&row), row)),
    );
    let cell = |row: &StringRecord| {
        let own = &untrimmed[&start(row)][column];
        let whole =
            (may_be_one_column && has_path(own)).then(|| unquoted_cells(&text[start(row)..])).flatten();
        // As a wildcard, the star of `Ritz 5*` would empty the page's whole folder.
        let rest = whole.and_then(|whole| whole.strip_prefix(own.trim_start())).unwrap_or_default();
        ensure!(
            !rest.split_once(' ').is_some_and(|(_, words)| words.contains('*')),
            "line {}: cannot tell whether {rest:?} is part of its URL: give the column of URLs the heading \"url\"",
            line(row)
        );
        Ok(Cell { line: line(row), text: trimmed(whole.unwrap_or(own), kind).into() })
    };
    let (full, empty): (Vec<_>, Vec<_>) =
        rows[usize::from(has_heading)..].iter().partition(|row| !row[column].is_empty());
    for row in empty {
        if let Some(stray) =
            row.iter().find(|cell| is_address(cell, kind) || kind != GivenKind::Tag && cell.starts_with('/'))
        {
            bail!(
                "line {}: its key's cell is empty, and {stray:?} is in another column: move it, or take the row out",
                line(row)
            );
        }
    }
    full.into_iter().map(cell).collect()
}

/// A host's name has no delimiter in it.
fn has_path(url: &str) -> bool {
    url.split_once("://").map_or(url, |(_, rest)| rest).contains(['/', '?'])
}

/// The first line as it was written, up to any quoted cell. `None` if it begins with one.
fn unquoted_cells(text: &str) -> Option<&str> {
    let line = text.trim_start().split(['\n', '\r']).next().filter(|line| !line.starts_with('"'))?;
    let end = [",\"", ";\""].into_iter().filter_map(|opening| line.find(opening)).min();
    Some(&line[..end.unwrap_or(line.len())])
}

/// The reader places a row before the blank lines above it, and in the middle of a CRLF.
fn line_of(row: &StringRecord, text: &str) -> u64 {
    let Some(position) = row.position() else { return 0 };
    let breaks = text.as_bytes()[position.byte() as usize..].iter().take_while(|byte| b"\r\n".contains(byte));
    position.line() + breaks.filter(|&&byte| byte == b'\n').count() as u64
}

/// The length of the lines above the headings, if none of them has a key. Any word may be a tag, so tags have no title.
fn title_bytes(text: &str, kind: GivenKind) -> usize {
    let mut bytes = 0;
    for line in text.split_inclusive('\n') {
        let mut cells = loose_cells(line);
        if kind == GivenKind::Tag || cells.clone().any(|cell| is_address(cell, kind)) {
            break;
        }
        if cells.any(|cell| is_name(cell, kind)) {
            return bytes;
        }
        bytes += line.len();
    }
    0
}

/// The rows, by the first delimiter that gives all of them the same several columns, or else as one column.
/// That will not do if the headings put the keys in a later column, so such rows stay uneven.
fn split(text: &str, kind: GivenKind) -> Result<(Vec<StringRecord>, u8)> {
    let mut uneven = None;
    for delimiter in DELIMITERS {
        let rows = rows(text, delimiter, kind)?;
        if !rows.is_empty() && rows.iter().all(|row| row.len() > 1 && row.len() == rows[0].len()) {
            return Ok((rows, delimiter));
        }
        if rows.first().is_some_and(|first| first.iter().skip(1).any(|cell| is_name(cell, kind))) {
            uneven.get_or_insert((rows, delimiter));
        }
    }
    uneven.map_or_else(|| Ok((rows(text, b'\t', kind)?, b'\t')), Ok)
}

fn records(text: impl Read, delimiter: u8) -> impl Iterator<Item = csv::Result<StringRecord>> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder.from_reader(text).into_records()
}

/// The reader closes a quote at the end of the text without a word. A further line shows it, by being taken in too.
fn ends_in_quote(text: &str, delimiter: u8) -> bool {
    let last = records(text.as_bytes().chain(&b"\n."[..]), delimiter).flatten().last();
    last.is_some_and(|row| row.as_slice() != ".")
}

fn rows(text: &str, delimiter: u8, kind: GivenKind) -> Result<Vec<StringRecord>> {
    let mut rows = records(text.as_bytes(), delimiter).collect::<Result<Vec<_>, _>>()?;
    rows.iter_mut().for_each(StringRecord::trim);
    rows.retain(|row| !row.as_slice().is_empty());
    // Excel may name its delimiter on a line of its own.
    if rows.first().is_some_and(|row| row[0].starts_with("sep=")) {
        rows.remove(0);
    }
    let is_marked = |row: &StringRecord| !row[0].is_empty() && is_skipped(&row[0], kind);
    let named_column = |row: &StringRecord| row.iter().position(|cell| is_name(cell, kind));
    let first = rows.iter().position(|row| !is_marked(row) || named_column(row).is_some());
    let width = first.map(|first| rows[first].len());
    let column = first.and_then(|first| named_column(&rows[first]));
    if let Some(headings) = first.filter(|_| column.is_some()) {
        rows.drain(..headings);
    }
    let may_be_key = |cell: &str| {
        let is_address = is_address(cell, kind) || is_address(cell, GivenKind::Host);
        kind == GivenKind::Tag || cell.starts_with('/') || is_name(cell, kind) || is_address
    };
    let has_key = |row: &StringRecord| match column {
        Some(0) => false,
        Some(column) if width == Some(row.len()) => may_be_key(&row[column]),
        // A delimiter in an unquoted title moves the key along.
        _ => row.iter().skip(1).any(may_be_key),
    };
    // A title or a number may begin with `#` too, so such a row is a comment only if it has no key beside that.
    rows.retain(|row| !is_marked(row) || has_key(row));
    Ok(rows)
}

/// Comments count too, and cells are not trimmed, since a ditto mark's cell begins with its line break.
fn row_with_open_quote(text: &str, delimiter: u8, width: usize, kind: GivenKind) -> Option<StringRecord> {
    let mut rows = records(text.as_bytes(), delimiter).flatten().peekable();
    while let Some(row) = rows.next() {
        let may_run_to_the_end = rows.peek().is_none() && row.as_slice().trim_end().contains(['\n', '\r']);
        if has_swallowed_rows(&row, delimiter, width, kind)
            || may_run_to_the_end && ends_in_quote(text, delimiter)
        {
            return Some(row);
        }
    }
    None
}

/// Programs that never quote can leave a quote open. The cell then has the rest of its own row or all of a later
/// one, and a key.
fn has_swallowed_rows(row: &StringRecord, delimiter: u8, width: usize, kind: GivenKind) -> bool {
    let delimiter = char::from(delimiter);
    let cells = |line: &str| line.split(delimiter).count();
    let is_key =
        |part: &str| kind == GivenKind::Tag && width > 1 || is_address(part.trim().trim_matches('"'), kind);
    row.iter().enumerate().any(|(column, cell)| {
        // With no other column, a line break at either end of a key hides nothing.
        let cell = if width == 1 { cell.trim() } else { cell };
        let Some((own, later)) = cell.split_once(['\n', '\r']) else { return false };
        let has_own_rest = column + 1 < width && column + cells(own) >= width && cells(cell) >= width;
        let has_later_row = later.split(['\n', '\r']).any(|line| cells(line) >= width);
        (has_own_rest || has_later_row) && cell.split([delimiter, '\n', '\r']).any(is_key)
    })
}

fn is_name(cell: &str, kind: GivenKind) -> bool {
    [kind.name(), kind.field()].iter().any(|name| cell.eq_ignore_ascii_case(name))
}

/// Whether a cell starts with a host's name, and has a path unless hosts are wanted.
fn is_address(cell: &str, kind: GivenKind) -> bool {
    let bare = cell.split_once("://").map_or(cell, |(_, rest)| rest);
    let host = bare.split('/').next().unwrap_or_default();
    let is_host = host.contains('.') && host.contains(char::is_alphabetic) && !host.contains(' ');
    match kind {
        GivenKind::Url | GivenKind::Prefix => is_host && cell.contains('/'),
        GivenKind::Host => is_host && host == cell,
        GivenKind::Tag => false,
    }
}
