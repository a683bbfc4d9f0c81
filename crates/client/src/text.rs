//! Publishers' text, for a terminal.

use larkspur_intake::history::messages::Understood;

/// With control, invisible and direction-changing characters escaped.
pub fn printable(text: &str) -> String {
    let escape = |letter: char| match letter {
        ' '..='~' => letter.to_string(),
        _ => letter.escape_debug().to_string(),
    };
    text.chars().map(escape).collect()
}

/// A line for each of the first `most` keys, and one for the rest.
pub fn key_lines(understood: &Understood, most: usize) -> Vec<String> {
    let Understood { urls, tags, prefixes, hosts, all, soft, omitted, again_after_s } = understood;
    let lists = [("host", hosts), ("prefix", prefixes), ("tag", tags), ("url", urls)];
    let keys = lists
        .into_iter()
        .flat_map(|(kind, keys)| keys.iter().map(move |key| format!("{kind} {}", printable(key))));
    let keys = all.then(|| "everything".into()).into_iter().chain(keys);
    let mut lines: Vec<_> = keys.map(|key| if *soft { format!("{key} (soft)") } else { key }).collect();
    let more = lines.len().saturating_sub(most) + *omitted as usize;
    lines.truncate(most);
    lines.extend((more > 0).then(|| format!("and {more} more")));
    lines.extend(again_after_s.map(|seconds| format!("and again after {seconds} s")));
    lines
}
