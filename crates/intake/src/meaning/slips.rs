//! S3's events spell a space in a path as `+`, and a script that joins a folder and a name may double the slash. Copies
//! keep such paths apart, as origins may, so a purge names each.

use larkspur_keys::Url;
use memchr::{memchr2, memrchr};

use super::key::LiteralKind;

/// The other spellings of one reading's path.
pub fn respellings(kind: LiteralKind, text: &[u8]) -> Vec<Vec<u8>> {
    let is_address = !matches!(kind, LiteralKind::Tag | LiteralKind::Host | LiteralKind::Everything);
    let Some((site, path, rest)) = (is_address && may_be_in(text)).then(|| split(kind, text)).flatten()
    else {
        return Vec::new();
    };
    let mut paths = vec![path.to_vec()];
    if path.contains(&b'+') {
        paths.push(Vec::from_iter(path.split(|&byte| byte == b'+')).join(&b"%20"[..]));
    }
    // A prefix has no empty segments.
    if !kind.is_wide() && (0..path.len()).any(|at| is_extra_slash(path, at)) {
        paths.extend(paths.clone().iter().map(|path| {
            (0..path.len()).filter(|&at| !is_extra_slash(path, at)).map(|at| path[at]).collect()
        }));
    }
    paths[1..].iter().map(|path| [site, path, rest].concat()).collect()
}

/// Nearly every key fails this, and is spared the parsing.
fn may_be_in(text: &[u8]) -> bool {
    let is_odd =
        |three: &[u8]| (three[2] == b'+') | (three[0] != b':') & (three[1] == b'/') & (three[2] == b'/');
    // With no early exit, the compiler checks many bytes at once.
    text.windows(3).fold(false, |found, three| found | is_odd(three))
}

/// Those of a scheme belong together, also in a URL that is part of a path.
fn is_extra_slash(text: &[u8], at: usize) -> bool {
    text[..=at]
        .strip_suffix(b"//")
        .is_some_and(|before| !matches!(before, [.., b':'] | [.., b'%', b'3', b'A' | b'a']))
}

/// What comes before the part of the path that is purged, that part, and what follows.
fn split(kind: LiteralKind, text: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let (.., target) = Url::split(text).ok()?;
    let end = match kind {
        LiteralKind::Stem => memrchr(b'/', target)?,
        _ => memchr2(b'?', b'#', target).unwrap_or(target.len()),
    };
    Some((text.trim_ascii().strip_suffix(target)?, &target[..end], &target[end..]))
}
