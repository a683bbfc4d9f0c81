//! The patterns that clients of Varnish send. Nothing is ever matched against one. It is spelled out into
//! the tags, paths or hosts that it names, and refused if that cannot be done.

use larkspur_protocol::MAX_REQUEST_PURGES;
use regex_syntax::ast::parse::ParserBuilder;
use regex_syntax::ast::{AssertionKind, Ast, ClassPerlKind, ClassSet, ClassSetItem, RepetitionKind};

use super::key::{LiteralKind, Unclear};
use super::wildcards::{any_query, sign, under};

const MAX_DEPTH: u32 = 16;
/// `(^|,)a(,|$)` spells each tag in four ways.
const MAX_SPELLINGS: usize = 4 * MAX_REQUEST_PURGES;
/// Bounds the work for a pattern such as `(a|b)(a|b)(a|b)...`, whose spellings double with each group.
const STEPS_PER_BYTE: usize = 64;

/// Stand for the parts of a pattern that are not text. No key can hold a control character.
const ANCHOR: char = '\x01';
const ANYTHING: char = '\x02';
/// In tags and hosts, these are read as a dot, an anchor and a comma. Paths are stricter.
const ANY_LETTER: char = '\x03';
const WORD_BOUNDARY: char = '\x04';
const SEPARATOR: char = '\x05';

/// These join the parts of a name.
const JOINTS: [char; 4] = ['_', ':', '-', '.'];

/// Whether the text has a wildcard, or an anchor and a group, and so is no list of tags.
pub fn is_surely_one(text: &[u8]) -> bool {
    let has_anchor = memchr::memchr2(b'^', b'$', text).is_some() && !has_anchor_in_a_name(text);
    text.contains(&b'*') || has_anchor && text.contains(&b'(')
}

/// As a pattern, `user$1` or `a^b` matches nothing.
fn has_anchor_in_a_name(text: &[u8]) -> bool {
    let is_in_name = |byte: u8| !b"|()^$?*+\\, ".contains(&byte);
    let is_escaped = |at: usize| at > 0 && text[at - 1] == b'\\';
    text.windows(2).enumerate().any(|(at, pair)| match *pair {
        [b'$', next] => is_in_name(next) && !is_escaped(at),
        [last, b'^'] => is_in_name(last) && last != b'[' && !is_escaped(at) && !text[..=at].ends_with(b"?:"),
        _ => false,
    })
}

/// The words such as `post(1)` and `user$1`, which a client may have joined into a pattern without escaping them.
pub fn unescaped_tags(pattern: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_escaped = is_surely_one(pattern) || pattern.contains(&b'\\');
    let words = pattern.split(|byte| b"|, ".contains(byte));
    let with_anchors =
        pattern.split(|byte| b"|, ()".contains(byte)).filter(|word| has_anchor_in_a_name(word));
    words.filter(move |word| !is_escaped && word.contains(&b'(') && word.contains(&b')')).chain(with_anchors)
}

/// The tags that a pattern names, or `None` if it names every page.
pub fn tags(pattern: &[u8]) -> Result<Option<Vec<String>>, Unclear> {
    names(pattern).ok_or(Unclear::NotTags)
}

/// The hosts that a pattern names, or `None` for any host.
pub fn hosts(pattern: &[u8]) -> Result<Option<Vec<String>>, Unclear> {
    names(pattern).ok_or(Unclear::NotHosts)
}

/// Refuses a pattern of hosts that lacks an anchor, if it may therefore match one of `others`.
pub fn refuse_hosts_within<'a>(
    pattern: &[u8],
    others: impl Iterator<Item = &'a String>,
) -> Result<(), Unclear> {
    let mut loose = spell(pattern).unwrap_or_default();
    loose.retain(|it| !(it.starts_with(ANCHOR) && it.ends_with(ANCHOR)));
    let as_text = |it: &String| it.replace(ANY_LETTER, ".").replace(WORD_BOUNDARY, "").to_ascii_lowercase();
    let loose = Vec::from_iter(loose.iter().map(as_text));
    for (index, host) in others.enumerate() {
        let whole = format!("{ANCHOR}{host}{ANCHOR}");
        // A wildcard has longer names that end in any of its own.
        let is_below = |name: &str| {
            host.strip_prefix('*').is_some_and(|end| name.trim_end_matches(ANCHOR).ends_with(end))
        };
        if index * loose.len() > MAX_SPELLINGS
            || loose.iter().any(|name| whole.contains(name) || is_below(name))
        {
            return Err(Unclear::LooseHost);
        }
    }
    Ok(())
}

/// As [`paths`], for a pattern in a header. Varnish looks for that anywhere in a path, which no key can express.
pub fn paths_anywhere(pattern: &[u8]) -> Result<Vec<(LiteralKind, Vec<u8>)>, Unclear> {
    let paths = paths(pattern)?;
    let is_covered = paths.contains(&(LiteralKind::Prefix, b"/".to_vec()))
        || spell(pattern).is_some_and(|all| all.iter().all(|spelling| spelling.starts_with(ANCHOR)));
    if is_covered { Ok(paths) } else { Err(Unclear::LoosePath) }
}

/// The paths that a pattern names, each as a URL's, a prefix or a stem. It starts at the root, as a request's target does.
pub fn paths(pattern: &[u8]) -> Result<Vec<(LiteralKind, Vec<u8>)>, Unclear> {
    // WordPress plugins add `.*` to a path without escaping the path.
    let is_path = |path: &&[u8]| path.starts_with(b"/") && sign(path).is_none();
    // As a pattern alone, `/a_(b)/c.*` would reach only `/a_b/`.
    let stem = pattern.strip_suffix(b".*").or(pattern.strip_suffix(b"*")).filter(is_path);
    let stem = stem.filter(|stem| stem.contains(&b'(') && !stem.contains(&b'?'));
    let with_stem = |mut paths: Vec<(LiteralKind, Vec<u8>)>| {
        paths.extend(stem.map(|stem| (LiteralKind::Stem, stem.to_vec())));
        paths
    };
    let (literal, mut paths, ending) = if let Some(path) = under(pattern).filter(is_path) {
        (path, vec![(LiteralKind::Prefix, path.to_vec())], &br".*"[..])
    } else if let Some(page) = any_query(pattern).filter(is_path) {
        // Nobody makes a name's last letter optional, but `/blog/?.*` and `/blog(/a)?.*` are common patterns.
        let is_repetition = matches!(page, [.., b'/' | b')' | b']' | b'.']);
        let ending = if is_repetition && pattern.ends_with(b".*") { &b"?.*"[..] } else { br"(\?.*)?$" };
        (page, vec![(LiteralKind::Url, page.to_vec()), (LiteralKind::Queries, page.to_vec())], ending)
    } else if let [start @ .., last, b'*'] = pattern
        && (last.is_ascii_alphanumeric() || b"-_".contains(last))
    {
        // This covers `/blog*` both as a wildcard, and as a pattern that repeats its last letter.
        return spelled_paths(&[start, b".*"].concat()).map(with_stem);
    } else {
        return spelled_paths(pattern).map(with_stem);
    };
    // Other clients mean the whole text as a pattern, so it is read that way too.
    let pattern = [literal, ending].concat();
    if parse(&pattern).is_some() {
        paths.extend(spelled_paths(&pattern)?);
    }
    Ok(distinct(paths))
}

fn spelled_paths(pattern: &[u8]) -> Result<Vec<(LiteralKind, Vec<u8>)>, Unclear> {
    let path = |spelling: String| {
        let spelling = with_dots(&spelling)?;
        let text = spelling.trim_start_matches(ANCHOR);
        let path = text.trim_end_matches([ANCHOR, ANYTHING]);
        let (is_open, is_closed) = (text[path.len()..].contains(ANYTHING), text.ends_with(ANCHOR));
        match path {
            "" if is_open => Some((LiteralKind::Prefix, b"/".to_vec())),
            _ if !path.starts_with('/') || path.contains(char::is_control) => None,
            _ if is_closed && !is_open => Some((LiteralKind::Url, path.into())),
            _ if path.find('?') == Some(path.len() - 1) => Some((LiteralKind::Queries, path.into())),
            _ if path.contains('?') => None,
            _ if path.ends_with('/') => Some((LiteralKind::Prefix, path.into())),
            _ => is_open.then(|| (LiteralKind::Stem, path.into())),
        }
    };
    let paths: Option<Vec<_>> = spell(pattern).and_then(|all| all.into_iter().map(path).collect());
    let mut paths: Vec<(LiteralKind, Vec<u8>)> = paths.ok_or(Unclear::NotPaths)?;
    // A copy with an empty query is indexed as one with none.
    let bare = paths
        .iter()
        .filter(|(kind, _)| *kind == LiteralKind::Queries)
        .map(|(_, path)| (LiteralKind::Url, path.clone()));
    paths.extend(bare.collect::<Vec<_>>());
    Ok(distinct(paths))
}

/// Clients do not escape the dot in `a.jpg` or `/.well-known`. `None` if one stands where it must be a wildcard.
fn with_dots(spelling: &str) -> Option<String> {
    let begins_a_name =
        |rest: &str| rest.starts_with(|letter: char| letter.is_alphanumeric() || "-_%".contains(letter));
    spelling.split(ANY_LETTER).skip(1).all(begins_a_name).then(|| spelling.replace(ANY_LETTER, "."))
}

/// As [`tags`], with an outer `None` for a pattern that names no list.
fn names(pattern: &[u8]) -> Option<Option<Vec<String>>> {
    if pattern == b"*" {
        return Some(None);
    }
    let (mut names, mut everything) = (Vec::new(), false);
    for spelling in spell(pattern)? {
        let read = |letter| match letter {
            ANY_LETTER => '.',
            WORD_BOUNDARY => ANCHOR,
            SEPARATOR => ',',
            other => other,
        };
        let spelling: String = spelling.chars().map(read).collect();
        let is_separator = |letter: char| letter == ANCHOR || letter == ',' || letter.is_ascii_whitespace();
        // A page that has several names in a row also has the first, so such a list may end as it likes.
        let is_name = |word: &&str| !word.is_empty() && !word.contains(ANYTHING);
        let is_list =
            !spelling.starts_with(JOINTS) && spelling.split(is_separator).filter(is_name).count() > 1;
        // `^cat_` and `node:` are only the starts of names.
        if !spelling.ends_with(is_separator)
            && (spelling.trim_start_matches(ANYTHING).starts_with(is_separator)
                && !spelling.ends_with(ANYTHING)
                || !is_list && (spelling.ends_with(JOINTS) || spelling.ends_with('/')))
        {
            return None;
        }
        // And `_17(,|$)` is only the end of one.
        if spelling.starts_with(JOINTS) && spelling.trim_end_matches(ANYTHING).ends_with(is_separator) {
            return None;
        }
        for word in spelling.split(is_separator).filter(|word| !word.is_empty()) {
            match word.contains(ANYTHING) {
                // Beside a tag, as in `.*,a,.*`, it stands for the page's other tags.
                true if word.chars().all(|letter| letter == ANYTHING) => {}
                true => return None,
                // These dots are wildcards.
                false if word.ends_with('.') || word.contains("..") => return None,
                false => names.push(word.to_owned()),
            }
        }
        everything |= spelling.trim_matches(is_separator).chars().eq([ANYTHING]);
    }
    if everything { Some(None) } else { (!names.is_empty()).then(|| Some(distinct(names))) }
}

fn distinct<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort_unstable();
    items.dedup();
    items
}

fn parse(pattern: &[u8]) -> Option<Ast> {
    ParserBuilder::new().nest_limit(MAX_DEPTH).build().parse(str::from_utf8(pattern).ok()?).ok()
}

fn spell(pattern: &[u8]) -> Option<Vec<String>> {
    spellings(&parse(pattern)?, &mut (STEPS_PER_BYTE * pattern.len().max(256)))
}

fn spellings(ast: &Ast, steps_left: &mut usize) -> Option<Vec<String>> {
    let one = |letter: char| Some(vec![letter.to_string()]);
    match ast {
        Ast::Empty(_) => Some(vec![String::new()]),
        Ast::Literal(literal) if !literal.c.is_control() => one(literal.c),
        Ast::Dot(_) => one(ANY_LETTER),
        Ast::Assertion(assertion) => match assertion.kind {
            AssertionKind::StartLine | AssertionKind::EndLine => one(ANCHOR),
            AssertionKind::WordBoundary => one(WORD_BOUNDARY),
            // To PCRE, `\<` and `\>` are only escapes.
            AssertionKind::WordBoundaryStartAngle => one('<'),
            AssertionKind::WordBoundaryEndAngle => one('>'),
            _ => None,
        },
        Ast::ClassPerl(class) if class.kind == ClassPerlKind::Space && !class.negated => one(' '),
        Ast::ClassBracketed(class) if !class.negated => {
            let ClassSet::Item(ClassSetItem::Union(union)) = &class.kind else { return None };
            let separates = |item: &ClassSetItem| match item {
                ClassSetItem::Literal(literal) => matches!(literal.c, ' ' | ','),
                ClassSetItem::Perl(class) => class.kind == ClassPerlKind::Space && !class.negated,
                _ => false,
            };
            one(SEPARATOR).filter(|_| union.items.iter().all(separates))
        }
        Ast::Repetition(repetition) => match (&repetition.op.kind, &*repetition.ast) {
            (RepetitionKind::ZeroOrMore | RepetitionKind::OneOrMore, Ast::Dot(_)) => one(ANYTHING),
            // After a letter, it more likely starts a query that the client did not escape.
            (RepetitionKind::ZeroOrOne, Ast::Literal(literal)) if literal.c != '/' => None,
            (RepetitionKind::ZeroOrOne, optional) => {
                Some([spellings(optional, steps_left)?, vec![String::new()]].concat())
            }
            _ => None,
        },
        Ast::Group(group) if group.flags().is_none_or(|flags| flags.items.is_empty()) => {
            spellings(&group.ast, steps_left)
        }
        Ast::Alternation(alternation) => alternation.asts.iter().try_fold(Vec::new(), |mut all, choice| {
            all.extend(spellings(choice, steps_left)?);
            (all.len() <= MAX_SPELLINGS).then_some(all)
        }),
        Ast::Concat(concat) => concat.asts.iter().try_fold(vec![String::new()], |starts, part| {
            join(starts, &spellings(part, steps_left)?, steps_left)
        }),
        _ => None,
    }
}

/// Every start with every ending.
fn join(mut starts: Vec<String>, endings: &[String], steps_left: &mut usize) -> Option<Vec<String>> {
    let bytes = |texts: &[String]| texts.iter().map(String::len).sum::<usize>();
    *steps_left = steps_left.checked_sub(starts.len() * (bytes(endings) + endings.len()))?;
    if let [ending] = endings {
        starts.iter_mut().for_each(|start| start.push_str(ending));
        return Some(starts);
    }
    *steps_left = steps_left.checked_sub(bytes(&starts) * endings.len())?;
    (starts.len() * endings.len() <= MAX_SPELLINGS).then(|| {
        starts.iter().flat_map(|start| endings.iter().map(move |ending| start.clone() + ending)).collect()
    })
}

#[cfg(test)]
mod tests {
    use regex::Regex;

    use super::*;

    /// A lone dot is left out, since it is meant to be read as a dot.
    const PARTS: [&str; 28] = [
        "/", "/", "/", "a", "b", "1", "(a)", "(a|b)", "(/a)?", "[ab]", "[1-2]", "[ ,]", "|/", "$", "^",
        r"\b", "a+", "a?", "../", "./", ".$", r"\.", r"\?", r"\d", "(/|$)", "(?:b/)", "a{1,2}", ".+",
    ];
    const ENDINGS: [&str; 16] = [
        "",
        ".*",
        "a*",
        "$",
        "/",
        "/.*",
        "/.+",
        "/(.*)",
        r"(\?.*)?$",
        "(/.*)?$",
        "/?.*",
        "(/b)?.*",
        "/(.+)",
        r"\?.+",
        "?.+",
        ".+$",
    ];

    fn is_reached(path: &str, (kind, key): &(LiteralKind, Vec<u8>)) -> bool {
        let (key, page) = (str::from_utf8(key).unwrap(), path.split('?').next().unwrap());
        match kind {
            LiteralKind::Url => path.trim_end_matches('?') == key.trim_end_matches('?'),
            LiteralKind::Queries => page == key.trim_end_matches('?'),
            LiteralKind::Stem => page.starts_with(key),
            _ => format!("{page}/").starts_with(key),
        }
    }

    #[test]
    fn every_path_that_a_pattern_matches_is_purged_unless_it_is_refused() {
        let mut all_paths = vec!["/".to_owned()];
        for shorter in 0..600 {
            let path = all_paths[shorter].clone();
            all_paths.extend("/ab1?, ".chars().map(|letter| format!("{path}{letter}")));
        }
        let (mut random, mut matches) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..3000 {
            let middle: String = (0..random.usize(..4)).map(|_| random.choice(PARTS).unwrap()).collect();
            let pattern =
                [random.choice(["/", "^/"]).unwrap(), &middle, random.choice(ENDINGS).unwrap()].concat();
            // After a letter, `?.*` is meant to be read as any query.
            let Some(keys) = paths(pattern.as_bytes()).ok().filter(|_| !pattern.ends_with("a?.*")) else {
                continue;
            };
            let start = if paths_anywhere(pattern.as_bytes()).is_ok() { "" } else { "^" };
            let engine = Regex::new(&format!("{start}(?:{pattern})")).unwrap();
            for path in all_paths.iter().filter(|path| engine.is_match(path)) {
                assert!(keys.iter().any(|key| is_reached(path, key)), "{pattern} misses {path}");
                matches += 1;
            }
        }
        assert!(matches > 10_000, "only {matches} paths were matched");
    }
}
