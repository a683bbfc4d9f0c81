//! Which pages a `PURGE` or a `BAN` picks, by its target and the headers of Varnish's many clients.

use std::borrow::Cow;
use std::collections::HashSet;

use larkspur_keys::{Host, Tag};
use larkspur_protocol::MAX_REQUEST_PURGES;
use larkspur_publishers::{Publisher, Publishers};

use super::headers;
use crate::failure::{ApiError, quote};
use crate::head::RequestHead;
use crate::meaning::{LiteralKind, Unclear, from_target, pattern};
use crate::order::PurgeOrder;
use crate::settings::MAX_BODY_BYTES;

const PATTERN_BYTES_PER_PURGE: usize = 32;
/// Where Drupal's Varnish purger sends a `BAN` of tags.
const DRUPAL_TAGS_PATH: &[u8] = b"/tags";

/// What a header's value is.
#[derive(Clone, Copy, PartialEq)]
enum Selector {
    Tags,
    TagPattern,
    Typo3Page,
    PathPattern,
    HostPattern,
    TypePattern,
    /// How to read the target.
    Mode,
    Everything,
    /// Which of the sites that share a cache. The publisher says that already.
    Site,
}

fn selector(name: &str) -> Option<Selector> {
    Some(match name {
        "surrogate-key" | "cache-tag" | "xkey" | "xkey-purge" | "xkey-softpurge" => Selector::Tags,
        "x-magento-tags-pattern" | "x-cache-tags-pattern" | "apiplatform-ban-regex" => Selector::TagPattern,
        "x-url" | "x-purge-regex" => Selector::PathPattern,
        "x-host" | "x-purge-host" | "x-vc-purge-host" => Selector::HostPattern,
        "x-content-type" | "x-purge-content-type" => Selector::TypePattern,
        "x-purge-method" | "x-vc-purge-method" => Selector::Mode,
        "clear-cache" | "varnish-ban-all" => Selector::Everything,
        "varnish-ban-typo3-pid" | "typo3-pid" => Selector::Typo3Page,
        "varnish-ban-typo3-sitename" => Selector::Site,
        _ if Tag::is_header(name) => Selector::TagPattern,
        _ => return None,
    })
}

/// The work of reading the request's patterns, in purges. A pattern that is refused has cost as much.
pub fn cost(head: &RequestHead) -> usize {
    let headers = head
        .headers
        .iter()
        .filter(|(name, _)| selector(name.as_str()).is_some_and(|kind| kind != Selector::Tags));
    let bytes: usize = headers.map(|(_, value)| value.len()).sum();
    let has_regex_target = head.method == "BAN" || values(head, Selector::Mode).next().is_some();
    (bytes + if has_regex_target { head.target.len() } else { 0 }) / PATTERN_BYTES_PER_PURGE
}

/// Adds to `order` at least the pages that the request picks. With no `host`, it is on all the publisher's.
pub fn read(
    head: &RequestHead,
    publisher: &Publisher,
    publishers: &Publishers,
    host: Option<&Host>,
    target: &[u8],
    mut order: PurgeOrder<'static>,
) -> Result<PurgeOrder<'static>, ApiError> {
    headers::refuse_unknown(head, target, |name| selector(name).is_some())?;
    let (mut is_regex, mut wants_tags) =
        (head.method == "BAN", matches!(head.method.as_str(), "PURGEKEYS" | "PURGETAGS"));
    for mode in values(head, Selector::Mode) {
        match &mode.to_ascii_lowercase()[..] {
            b"default" | b"exact" => {}
            b"regex" | b"ban-regex" => is_regex = true,
            b"tags" => wants_tags = true,
            _ => {
                let message =
                    format!("the purge method {} is not default, exact, regex or tags", quote(mode));
                return Err(ApiError::BadRequest(message));
            }
        }
    }
    let has = |wanted| values(head, wanted).next().is_some();
    let has_tags = wants_tags || has(Selector::Tags) || has(Selector::TagPattern) || has(Selector::Typo3Page);
    // Tags may be sent to any name, such as a Varnish server's. A path beside them is then on any of the hosts.
    let host = host.filter(|host| !has_tags || publishers.is_owner(publisher, host));
    // Tags carry no host, so nothing later would show that they were meant for another publisher's site.
    let hosts = hosts(head, publisher, publishers, host)?;
    if let Some(value) = values(head, Selector::Everything).find(|value| !says_yes(value)) {
        let message = format!(
            "a header that purges everything has the value {}; send 1, or leave it out",
            quote(value)
        );
        return Err(ApiError::BadRequest(message));
    }
    if has(Selector::Everything) {
        return Ok(order.with_everything(true));
    }
    let patterns: Vec<_> = values(head, Selector::PathPattern).collect();
    let is_root = matches!(target, b"" | b"/");
    let mixed =
        || ApiError::BadRequest("send tags and a path pattern in separate requests, the tags to /".into());
    if has_tags {
        let is_placeholder = is_root || head.method == "BAN" && target == DRUPAL_TAGS_PATH;
        // In a `BAN`, the other headers can only narrow the tags down. Elsewhere nobody can tell.
        if head.method != "BAN" && !patterns.is_empty() || is_regex && !is_placeholder {
            return Err(mixed());
        }
        order = with_tags(head, order)?;
        // Unless the method says tags, any other target may be a page, so it is purged too.
        if is_placeholder || wants_tags || order.size() == 0 {
            return Ok(order);
        }
    } else if let Some(types) =
        values(head, Selector::TypePattern).find(|types| !matches!(*types, b".*" | b".+"))
    {
        let message = format!("cannot pick pages by the content type {}; use tags or a path", quote(types));
        return Err(ApiError::BadRequest(message));
    }
    if !target.is_empty() && !target.starts_with(b"/") && !target.starts_with(b"?") {
        return Err(ApiError::BadRequest(format!("the target {} is not a path", quote(target))));
    }
    if head.method == "BAN" && is_root && patterns.is_empty() && !has(Selector::HostPattern) {
        return Ok(order.with_everything(true));
    }
    let is_every_host = matches!(hosts, Cow::Borrowed(_));
    let is_prefix_on = |host: &String| LiteralKind::Url.reads_as_prefix(&[host.as_bytes(), target].concat());
    // A purge of one page looks its host up by name, and matches no pattern.
    if has(Selector::HostPattern)
        && !is_every_host
        && (is_regex || !patterns.is_empty() || hosts.first().is_some_and(is_prefix_on))
    {
        refuse_further_hosts(head, publisher, &hosts)?;
    }
    // Beside a pattern in a header, `/` is only a placeholder.
    let names_target = patterns.is_empty() || !is_root;
    let mut paths = Vec::new();
    for text in patterns {
        paths.extend(pattern::paths_anywhere(text).map_err(unclear(text))?);
    }
    if names_target && is_regex {
        paths.extend(pattern::paths(if is_root { b"/" } else { target }).map_err(unclear(target))?);
    }
    let plain_target = (names_target && !is_regex).then_some(target);
    let texts = Vec::from_iter(paths.iter().map(|(_, path)| &path[..]).chain(plain_target));
    // A long list of hosts that the request names need not be all of them.
    let may_widen = is_every_host || hosts.len() <= MAX_REQUEST_PURGES;
    if needs_everything(&hosts, &texts, may_widen && paths.contains(&(LiteralKind::Prefix, b"/".to_vec())))? {
        return Ok(order.with_everything(true));
    }
    for host in &*hosts {
        let on_host = |path: &[u8]| [host.as_bytes(), path].concat();
        if has_tags && is_prefix_on(host) {
            return Err(mixed());
        }
        order = order.with_literal(paths.iter().map(|(kind, path)| (*kind, on_host(path))));
        let url = plain_target.map(on_host).map(from_target).transpose();
        let refusal = |cause| ApiError::BadKey { kind: "URL", key: quote(target), cause };
        order = order.with(LiteralKind::Url, url.map_err(refusal)?);
    }
    Ok(order)
}

/// Whether only a purge of everything reaches these paths on all these hosts. That is refused unless `has_root`.
pub fn needs_everything(hosts: &[String], paths: &[&[u8]], has_root: bool) -> Result<bool, ApiError> {
    // A refusal is charged as one purge, so it must not take a pass over a list that is too long anyway.
    let is_too_long = hosts.len() > MAX_REQUEST_PURGES;
    let wildcard = if is_too_long { None } else { hosts.iter().find(|host| host.starts_with('*')) };
    if (is_too_long || wildcard.is_some()) && has_root {
        return Ok(true);
    }
    if let Some(wildcard) = wildcard {
        let message =
            format!("cannot purge a path on every host of {wildcard}; name the hosts, or use a tag");
        return Err(ApiError::BadRequest(message));
    }
    // A short request can name thousands of hosts, so the product is checked before it is built.
    if is_too_long || hosts.len() * paths.len() > MAX_REQUEST_PURGES {
        return Err(ApiError::TooManyKeys { limit: MAX_REQUEST_PURGES });
    }
    if hosts.len() * paths.iter().map(|path| path.len()).sum::<usize>() > MAX_BODY_BYTES {
        let message = format!(
            "these paths on all of these hosts come to over {MAX_BODY_BYTES} bytes; split the request"
        );
        return Err(ApiError::BadRequest(message));
    }
    Ok(false)
}

pub fn refuse_anothers(publisher: &Publisher, publishers: &Publishers, host: &Host) -> Result<(), ApiError> {
    if publishers.by_host(host.as_str()).is_some() && !publishers.is_owner(publisher, host) {
        return Err(ApiError::Forbidden(format!(
            "nothing was purged: the host {host} is not one of {}'s",
            publisher.id
        )));
    }
    Ok(())
}

/// Some caches look only at whether such a header is there, and others at its value.
fn says_yes(value: &[u8]) -> bool {
    matches!(&value.to_ascii_lowercase()[..], b"" | b"1" | b"true" | b"yes" | b"on" | b"all" | b"*" | b".*")
}

fn with_tags(head: &RequestHead, mut order: PurgeOrder<'static>) -> Result<PurgeOrder<'static>, ApiError> {
    order = order.with(LiteralKind::Tag, values(head, Selector::Tags).map(<[u8]>::to_vec));
    for text in values(head, Selector::Typo3Page) {
        let pages =
            pattern::tags(text).and_then(|pages| pages.ok_or(Unclear::NotTags)).map_err(unclear(text))?;
        order = order.with(LiteralKind::Tag, pages.iter().map(|page| Tag::of_typo3_page(page.as_bytes())));
    }
    for text in values(head, Selector::TagPattern) {
        // Symfony's client lists tags unescaped under the name that its Varnish client uses for a pattern.
        order = if head.method == "PURGETAGS" {
            order.with(LiteralKind::Tag, [text.to_vec()])
        } else if let Some(tags) = pattern::tags(text).map_err(unclear(text))? {
            let list = (head.method == "PURGEKEYS" && !pattern::is_surely_one(text)).then_some(text);
            let unescaped = pattern::unescaped_tags(text).chain(list).map(<[u8]>::to_vec);
            order.with(LiteralKind::Tag, tags.into_iter().map(String::into_bytes).chain(unescaped))
        } else {
            order.with_everything(true)
        };
    }
    Ok(order)
}

/// They are borrowed if they are all the publisher's, which can be millions.
fn hosts<'a>(
    head: &RequestHead,
    publisher: &'a Publisher,
    publishers: &Publishers,
    host: Option<&Host>,
) -> Result<Cow<'a, [String]>, ApiError> {
    let (mut hosts, mut is_any) = (Vec::new(), false);
    for text in values(head, Selector::HostPattern) {
        let named = pattern::hosts(text).map_err(unclear(text))?;
        is_any |= named.is_none();
        hosts.extend(named.into_iter().flatten());
    }
    for name in &hosts {
        // A slash would move the rest of the name into the path.
        let named = Host::parse(name).map_err(|_| unclear(name.as_bytes())(Unclear::NotHosts))?;
        refuse_anothers(publisher, publishers, &named)?;
    }
    Ok(match host {
        _ if is_any => Cow::Borrowed(&publisher.hosts),
        _ if !hosts.is_empty() => hosts.into(),
        Some(host) => vec![host.to_string()].into(),
        None => Cow::Borrowed(&publisher.hosts),
    })
}

/// To Varnish, the pattern `shop\.example` also matches `img.shop.example`. The sender may mean that or not.
fn refuse_further_hosts(head: &RequestHead, publisher: &Publisher, named: &[String]) -> Result<(), ApiError> {
    let named = named.iter().flat_map(Host::parse);
    let twins = named.clone().filter(|_| publisher.www_alias).map(|host| host.www_twin());
    let reached = HashSet::<_>::from_iter(named.chain(twins).map(|host| host.to_string()));
    // `X-VC-Purge-Host` is one plugin's, which sends a name and never a pattern.
    for text in ["x-host", "x-purge-host"].into_iter().flat_map(|name| head.headers.get_all(name)) {
        let others = publisher.hosts.iter().filter(|host| !reached.contains(*host));
        pattern::refuse_hosts_within(text.as_bytes(), others).map_err(unclear(text.as_bytes()))?;
    }
    Ok(())
}

fn values(head: &RequestHead, wanted: Selector) -> impl Iterator<Item = &[u8]> {
    let lines = head.headers.iter().filter(move |(name, _)| selector(name.as_str()) == Some(wanted));
    lines.map(|(_, value)| value.as_bytes())
}

fn unclear(text: &[u8]) -> impl Fn(Unclear) -> ApiError {
    move |cause| ApiError::BadKey { kind: "pattern", key: quote(text), cause }
}
