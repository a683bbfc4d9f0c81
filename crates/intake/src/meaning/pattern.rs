//! The patterns that clients of Varnish send. Nothing is ever matched against one. It is spelled out into
//! the tags, paths or hosts that it names, and refused if that cannot be done.

use larkspur_protocol::MAX_REQUEST_PURGES;
use regex_syntax::ast::parse::ParserBuilder;
use regex_syntax::ast::{AssertionKind, Ast, ClassPerlKind, ClassSet, ClassSetItem, RepetitionKind};

use super::key::{Kind, Unclear};

const MAX_DEPTH: u32 = 16;
/// `(^|,)a(,|$)` spells each tag in four ways.
const MAX_SPELLINGS: usize = 4 * MAX_REQUEST_PURGES;
/// Bounds the work for a pattern such as `(a|b)(a|b)(a|b)...`, whose spellings double with each group.
const STEPS_PER_BYTE: usize = 64;

/// Stand for the parts of a pattern that are not text. No key can hold a control character.
const ANCHOR: char = '\x01';
const ANYTHING: char = '\x02';

/// The tags that a pattern names, or `None` if it names every page.
pub fn tags(pattern: &[u8]) -> Result<Option<Vec<String>>, Unclear> {
    names(pattern).ok_or(Unclear::NotTags)
}

/// The hosts that a pattern names, or `None` for any host.
pub fn hosts(pattern: &[u8]) -> Result<Option<Vec<String>>, Unclear> {
    names(pattern).ok_or(Unclear::NotHosts)
}

/// The paths that a pattern names, each as a URL's or as a prefix. It is taken to start at the root.
pub fn paths(pattern: &[u8]) -> Result<Vec<(Kind, Vec<u8>)>, Unclear> {
    // WordPress plugins add `.*` to a path without escaping the path.
    if let Some(path) = under(pattern).filter(|path| path.starts_with(b"/") && sign(path).is_none()) {
        return Ok(vec![(Kind::Prefix, path.to_vec())]);
    }
    if let Some(page) = any_query(pattern).filter(|page| page.starts_with(b"/") && sign(page).is_none()) {
        return Ok(vec![(Kind::Url, page.to_vec()), (Kind::Queries, page.to_vec())]);
    }
    let path = |spelling: String| {
        let text = spelling.trim_start_matches(ANCHOR);
        let path = text.trim_end_matches([ANCHOR, ANYTHING]);
        let (is_open, is_closed) = (text[path.len()..].contains(ANYTHING), text.ends_with(ANCHOR));
        match path {
            "" if is_open => Some((Kind::Prefix, b"/".to_vec())),
            _ if !path.starts_with('/') || path.contains([ANCHOR, ANYTHING]) => None,
            _ if is_closed && !is_open => Some((Kind::Url, path.into())),
            _ if path.find('?') == Some(path.len() - 1) => Some((Kind::Queries, path.into())),
            _ => (path.ends_with('/') && !path.contains('?')).then(|| (Kind::Prefix, path.into())),
        }
    };
    let paths: Option<Vec<_>> = spell(pattern).and_then(|all| all.into_iter().map(path).collect());
    let mut paths: Vec<(Kind, Vec<u8>)> = paths.ok_or(Unclear::NotPaths)?;
    // A copy with an empty query is indexed as one with none.
    let bare =
        paths.iter().filter(|(kind, _)| *kind == Kind::Queries).map(|(_, path)| (Kind::Url, path.clone()));
    paths.extend(bare.collect::<Vec<_>>());
    Ok(distinct(paths))
}

/// The prefix, if a URL ends in a wildcard for everything under it.
pub fn under(url: &[u8]) -> Option<&[u8]> {
    let start = memchr::memrchr(b'/', url)? + 1;
    let is_wildcard = matches!(&url[start..], b"*" | b"**" | b".*" | b".*$" | b".+" | b"(.*)");
    (is_wildcard && memchr::memchr2(b'?', b'#', url).is_none()).then(|| &url[..start])
}

/// The page, if a URL's whole query is a wildcard.
pub fn any_query(url: &[u8]) -> Option<&[u8]> {
    let (page, query) = url.split_at(memchr::memchr2(b'?', b'#', url)?);
    matches!(query, b"?*" | b"?.*").then_some(page)
}

/// A character that makes a URL look like a pattern. Real URLs are full of brackets, bars, dollars and
/// plus signs, so those count only in the company that they keep in patterns.
pub fn sign(url: &[u8]) -> Option<u8> {
    let url = &url[..memchr::memchr(b'#', url).unwrap_or(url.len())];
    let path = &url[..memchr::memchr(b'?', url).unwrap_or(url.len())];
    if url.contains(&b'*') {
        return Some(b'*');
    }
    // Query strings copied from JSON have `\u0026` for `&`.
    if memchr::memmem::find(url, br"\u00").is_some() {
        return Some(b'\\');
    }
    let mut open = None;
    (0..path.len()).find_map(|at| {
        match (open, &path[at..]) {
            (_, [sign @ (b'\\' | b'^' | b'{'), ..]) | (Some(b'('), [sign @ b'|', ..]) => return Some(*sign),
            (_, [b'/', b'.', b'+', ..]) => return Some(b'+'),
            (
                Some(b'['),
                [b'0' | b'1', b'-', b'1'..=b'9', ..] | [b'a' | b'A', b'-', b'f' | b'z' | b'F' | b'Z', ..],
            ) => {
                return Some(b'[');
            }
            (_, [bracket @ (b'(' | b'['), ..]) => open = Some(*bracket),
            (_, [b')' | b']', ..]) => open = None,
            _ => {}
        }
        None
    })
}

/// As [`tags`], with an outer `None` for a pattern that names no list.
fn names(pattern: &[u8]) -> Option<Option<Vec<String>>> {
    if pattern == b"*" {
        return Some(None);
    }
    let (mut names, mut everything) = (Vec::new(), false);
    for spelling in spell(pattern)? {
        let is_separator = |letter: char| letter == ANCHOR || letter == ',' || letter.is_ascii_whitespace();
        // `^cat_` and `node:` are only the starts of names.
        if !spelling.ends_with(is_separator)
            && (spelling.starts_with(ANCHOR) && !spelling.ends_with(ANYTHING)
                || spelling.ends_with(['_', ':', '-']))
        {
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

fn spell(pattern: &[u8]) -> Option<Vec<String>> {
    let ast = ParserBuilder::new().nest_limit(MAX_DEPTH).build().parse(str::from_utf8(pattern).ok()?).ok()?;
    spellings(&ast, &mut (STEPS_PER_BYTE * pattern.len().max(256)))
}

fn spellings(ast: &Ast, steps_left: &mut usize) -> Option<Vec<String>> {
    let one = |letter: char| Some(vec![letter.to_string()]);
    match ast {
        Ast::Empty(_) => Some(vec![String::new()]),
        Ast::Literal(literal) if !literal.c.is_control() => one(literal.c),
        // Clients do not escape the dots in tags, hosts and file names.
        Ast::Dot(_) => one('.'),
        Ast::Assertion(assertion) => match assertion.kind {
            AssertionKind::StartLine | AssertionKind::EndLine | AssertionKind::WordBoundary => one(ANCHOR),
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
            one(',').filter(|_| union.items.iter().all(separates))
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
