use std::io::{Write, stderr, stdout};

use larkspur_intake::history::messages::Understood;

use crate::text::key_lines;

const KEYS_SHOWN: usize = 20;

/// Tells of each purge as it is saved.
pub struct Output {
    /// `None` if no receipt is wanted, since a stream may never end.
    pub ids: Option<Vec<String>>,
    /// How many have been saved.
    pub keys: usize,
}

impl Output {
    pub fn saved<'a>(&mut self, id: &str, size: usize, parts: impl Iterator<Item = &'a Understood>) {
        // A closed pipe must not stop the rest of the list.
        _ = writeln!(stdout(), "saved {id}: {size} {}", if size == 1 { "key" } else { "keys" });
        let whole = parts.cloned().reduce(|mut whole, part| {
            whole.urls.extend(part.urls);
            whole.tags.extend(part.tags);
            whole.prefixes.extend(part.prefixes);
            whole.hosts.extend(part.hosts);
            Understood { omitted: whole.omitted + part.omitted, ..whole }
        });
        for line in whole.iter().flat_map(|understood| key_lines(understood, KEYS_SHOWN)) {
            _ = writeln!(stderr(), "    {line}");
        }
        self.keys += size;
        self.ids.iter_mut().for_each(|ids| ids.push(id.into()));
    }
}
