//! Purges URLs at one cache that knows nothing of Larkspur, and tells which of them it may have kept.

use std::sync::Arc;
use std::thread::{scope, sleep};
use std::time::Duration;

use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use rustls::ClientConfig;
use url::Url;

use super::purge_request::{CacheConnection, PurgeAnswer};
use crate::connection::web_url;

const CONNECTIONS: usize = 16;
/// For a URL that fails at a cache which answers others.
const TRIES: u32 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A page that no cache has.
const PROBE_TARGET: &str = "/.well-known/larkspur-follow-probe";
/// A purge is for both schemes, and a cache behind a TLS proxy may keep them apart by any of these.
const SCHEME_HEADERS: [&str; 4] = [
    "",
    "X-Forwarded-Proto: http\r\n",
    "X-Forwarded-Proto: https\r\n",
    "X-Forwarded-Proto: https\r\nX-Forwarded-Scheme: https\r\nX-Forwarded-Ssl: on\r\nX-Forwarded-Port: 443\r\n\
     Forwarded: proto=https\r\n",
];

/// A cache's address, with at most a plain folder to put before each target.
pub fn cache_url(text: &str) -> Result<Url, &'static str> {
    let url = web_url(text)?;
    let is_plain =
        |part: &str| part.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._/:[]".contains(&byte));
    let is_one = url.host_str().is_some_and(is_plain) && is_plain(url.path()) && !url.path().contains(':');
    let has_more = url.query().or(url.fragment()).or(url.password()).is_some() || !url.username().is_empty();
    (is_one && !has_more)
        .then_some(url)
        .ok_or("write it as http://host:port, and give the option once for each cache")
}

pub struct Page {
    host: String,
    target: String,
}

impl Page {
    /// The URL as the feed has it, and as browsers would escape it if that differs.
    pub fn spellings_of(url: &str) -> impl Iterator<Item = Self> + use<> {
        const BOTH: &AsciiSet = &CONTROLS.add(b'"').add(b'<').add(b'>');
        const IN_PATH: &AsciiSet = &BOTH.add(b'`').add(b'{').add(b'}').add(b'^').add(b'|');
        const IN_QUERY: &AsciiSet = &BOTH.add(b'\'');
        let rest = url.trim_start_matches("https://");
        let (host, target) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        let (path, query) = target.split_at(target.find('?').unwrap_or(target.len()));
        let escaped =
            format!("{}{}", utf8_percent_encode(path, IN_PATH), utf8_percent_encode(query, IN_QUERY));
        let (host, escaped) = (host.to_owned(), Some(escaped).filter(|escaped| escaped != target));
        [target.to_owned()].into_iter().chain(escaped).map(move |target| Self { host: host.clone(), target })
    }

    pub fn is_for_any_query(&self) -> bool {
        self.target.split_once('?').is_some_and(|(_, query)| query == "*")
    }
}

pub struct StockCache {
    pub url: Url,
    connections: Vec<CacheConnection>,
    /// Whether it has passed the probe, since it last failed to answer.
    is_proven: bool,
    /// The last host for which it did, or else its own name.
    known_host: String,
}

impl StockCache {
    pub fn new(url: Url, tls: &Arc<ClientConfig>) -> Self {
        let connections =
            (0..CONNECTIONS).map(|_| CacheConnection::new(url.clone(), Arc::clone(tls))).collect();
        Self { known_host: url.authority().into(), url, connections, is_proven: false }
    }

    /// Returns the places of the pages that it may have kept, each with the reason. It waits for as long as the cache is down.
    pub fn purge(&mut self, pages: &[Page]) -> Vec<(usize, String)> {
        let (mut pending, mut kept) = (Vec::from_iter(0..pages.len()), Vec::new());
        for tries in 1..=TRIES {
            let Some(&first) = pending.first() else { break };
            let doubt = if self.is_proven { None } else { self.probe(&pages[first].host) };
            let answers = self.send(pages, &std::mem::take(&mut pending));
            if answers.iter().any(|(_, answer)| matches!(answer, PurgeAnswer::Failed(_))) {
                self.is_proven = false;
                sleep(RETRY_PAUSE);
            }
            for (place, answer) in answers {
                match answer {
                    PurgeAnswer::Purged => kept.extend(doubt.clone().map(|doubt| (place, doubt))),
                    PurgeAnswer::Failed(_) if tries < TRIES => pending.push(place),
                    PurgeAnswer::Failed(reason) | PurgeAnswer::Doubtful(reason) => kept.push((place, reason)),
                }
            }
        }
        kept
    }

    /// Waits until the cache answers, and returns any reason why its 200 proves nothing.
    ///
    /// A cache that says 404 for a page that it lacks speaks of the one copy that it looked up. It would say 200 for a
    /// busy page, and keep the other variants.
    fn probe(&mut self, host: &str) -> Option<String> {
        let (folder, connection) = (self.url.path().trim_end_matches('/'), &mut self.connections[0]);
        let (target, mut has_warned) = (format!("{folder}{PROBE_TARGET}"), false);
        loop {
            // One host that the cache cannot serve must not hold up the others.
            let answered = [host, &self.known_host].into_iter().find_map(|host| {
                match connection.purge(host, &target, "") {
                    PurgeAnswer::Failed(error) => {
                        if !std::mem::replace(&mut has_warned, true) {
                            tracing::warn!(cache = %self.url, error, "cannot purge the cache, and will try again");
                        }
                        None
                    }
                    answer => Some((host.to_owned(), answer)),
                }
            });
            match answered {
                None => sleep(RETRY_PAUSE),
                Some((_, PurgeAnswer::Doubtful(reason))) => return Some(reason),
                Some((host, _))
                    if !folder.is_empty()
                        && matches!(connection.purge(&host, PROBE_TARGET, ""), PurgeAnswer::Purged) =>
                {
                    return Some(format!(
                        "it takes a PURGE outside {folder} too, so it may take that for part of the URL"
                    ));
                }
                Some((host, _)) => {
                    (self.is_proven, self.known_host) = (true, host);
                    return None;
                }
            }
        }
    }

    fn send(&mut self, pages: &[Page], places: &[usize]) -> Vec<(usize, PurgeAnswer)> {
        let folder = self.url.path().trim_end_matches('/');
        let shares = places.chunks(places.len().div_ceil(CONNECTIONS)).zip(&mut self.connections);
        scope(|threads| {
            let senders = Vec::from_iter(shares.map(|(share, connection)| {
                threads.spawn(move || {
                    Vec::from_iter(
                        share.iter().map(|&place| (place, send_page(connection, folder, &pages[place]))),
                    )
                })
            }));
            senders.into_iter().flat_map(|sender| sender.join().expect("a sender does not panic")).collect()
        })
    }
}

fn send_page(connection: &mut CacheConnection, folder: &str, Page { host, target }: &Page) -> PurgeAnswer {
    let (target, mut outcome) = (format!("{folder}{target}"), PurgeAnswer::Purged);
    for headers in SCHEME_HEADERS {
        match connection.purge(host, &target, headers) {
            PurgeAnswer::Purged => {}
            failed @ PurgeAnswer::Failed(_) => return failed,
            doubtful => outcome = doubtful,
        }
    }
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_names_one_cache_and_at_most_a_plain_folder() {
        for text in ["http://a:1", "https://a/", "http://[::1]:6081", "http://a:1/purge/"] {
            assert!(cache_url(text).is_ok(), "{text}");
        }
        let lists = [",", " ", ";", "\n", ""].map(|between| format!("http://a:1/{between}http://b:2/"));
        let others =
            ["http://a/*", "http://a/?", "http://a#", "http://a,b", "http://u:p@a", "http://a/$1", ""];
        for text in lists.iter().map(String::as_str).chain(others) {
            assert!(cache_url(text).is_err(), "{text}");
        }
    }
}
