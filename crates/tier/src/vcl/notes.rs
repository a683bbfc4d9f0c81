//! A VCL passes notes to its `vcl_deliver` in headers of the request. One that says "hit" is the same for every reader.
//! One that says "admin" is not, and its absence says as much.

use std::collections::{HashMap, HashSet};

use super::source::{INCLUDED, Subroutines, header_in, is_of_connection, module_in, take_statement};

/// Those that can run before the `vcl_deliver` of a reply which a child may keep.
const EARLIER: [&[u8]; 4] = [b"vcl_recv", b"vcl_hash", b"vcl_hit", b"vcl_miss"];
/// A child keeps no reply to a request that has taken one of these.
const DEAD_ENDS: [&[u8]; 5] = [b"pass", b"pipe", b"synth", b"purge", b"fail"];

/// Names are in lower case.
#[derive(Default)]
pub struct Notes {
    /// The headers that the VCL gives a value which is not made of their own.
    made: HashSet<Vec<u8>>,
    /// Those of them that it sets, or then unsets, for some readers only.
    selective: HashSet<Vec<u8>>,
    /// The names and values of those that it sets to a plain text.
    constants: HashSet<(Vec<u8>, Vec<u8>)>,
}

impl Notes {
    pub fn of(subroutines: &Subroutines<'_>) -> Self {
        let mut walk = Walk { subroutines, notes: Self::default(), walked: HashMap::new() };
        for name in EARLIER {
            walk.call(name, false);
        }
        walk.notes
    }

    pub fn tells_readers_apart(&self, name: &[u8]) -> bool {
        self.selective.contains(name)
    }

    pub fn is_constant(&self, name: &[u8], value: &[u8]) -> bool {
        self.constants.contains(&(name.to_vec(), value.to_vec()))
    }

    fn add(&mut self, header: &[u8], assignment: &[&[u8]], is_selective: bool) {
        let Some(name) = header_in(header, b"req.http.") else { return };
        if let [b"=", [b'"', text @ .., b'"']] = assignment {
            self.constants.insert((name.clone(), text.to_vec()));
        }
        if !assignment.is_empty() && !assignment.contains(&header) {
            self.made.insert(name.clone());
        }
        // Until then the header is the reader's own, and counts as such.
        if is_selective && self.made.contains(&name) {
            self.selective.insert(name);
        }
    }
}

/// Each method is told whether only some readers reach the code, and says whether only some go on from it.
struct Walk<'a> {
    subroutines: &'a Subroutines<'a>,
    notes: Notes,
    walked: HashMap<(&'a [u8], bool), bool>,
}

impl<'a> Walk<'a> {
    fn call(&mut self, name: &'a [u8], is_selective: bool) -> bool {
        if let Some(&forks) = self.walked.get(&(name, is_selective)) {
            return forks;
        }
        self.walked.insert((name, is_selective), is_selective);
        let code = self.subroutines.get(name).map(|it| [&it.tokens[..], &it.built_in].concat());
        let forks = self.block(&code.unwrap_or_default(), is_selective);
        self.walked.insert((name, is_selective), forks);
        forks
    }

    fn block(&mut self, mut code: &[&'a [u8]], is_selective: bool) -> bool {
        let (mut has_forked, mut has_tested_reader) = (false, false);
        while !code.is_empty() {
            let is_selective = is_selective || has_forked;
            has_forked |= match take_statement(&mut code) {
                [b"set" | b"unset", header, assignment @ .., b";"] => {
                    self.notes.add(header, assignment, is_selective);
                    false
                }
                [b"call", name, b";"] => self.call(name, is_selective),
                [b"include", ..] => self.call(INCLUDED, is_selective),
                [b"return", b"(", action, ..] if DEAD_ENDS.contains(action) => false,
                [b"return", ..] => is_selective,
                [branch @ .., b"}"] => {
                    let (head, body) = branch.split_at(branch.iter().take_while(|&it| it != b"{").count());
                    // An `else` depends on the conditions before it.
                    has_tested_reader &= !matches!(head, [b"if", ..]);
                    has_tested_reader |= head.iter().copied().any(is_of_reader);
                    self.block(body.get(1..).unwrap_or_default(), is_selective || has_tested_reader)
                }
                _ => false,
            };
        }
        has_forked
    }
}

/// Whether it may differ between two readers of one URL.
fn is_of_reader(token: &[u8]) -> bool {
    header_in(token, b"req.http.").is_some_and(|name| name != b"host")
        || token == b"req.restarts"
        || is_of_connection(token)
        || module_in(token).is_some()
}
