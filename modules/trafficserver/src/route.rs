//! Sends a request to servers of the plugin's choice in turn: a shield and then the origin, or each intake.
//!
//! Traffic Server takes each for a parent, the origin too. If it went there directly after a parent, it would ask for the
//! write lock that it already holds, and so store nothing.

use std::ffi::CString;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use crate::sys::ResponseAction;
use crate::transaction::Transaction;

const CONNECT_TIMEOUT_S: i64 = 2;
const SHIELD_TIMEOUT_S: i64 = 5;
const INTAKE_TIMEOUT_S: i64 = 3;
/// For how long a shield that gave no reply is passed over.
const REST: Duration = Duration::from_secs(5);
const TIMEOUTS: [&str; 2] =
    ["http.parent_proxy.connect_attempts_timeout", "http.transaction_no_activity_timeout_out"];
/// Traffic Server asks no parent for a URL with the first host. The second stands in, and is never connected to.
const PARENTLESS_HOST: &str = "127.0.0.1";
const STAND_IN_HOST: &str = "127.0.0.2";

/// The same in every process of one build.
pub fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

#[derive(Clone, Hash)]
pub struct Upstream {
    scheme: &'static str,
    host: CString,
    port: u16,
}

impl Upstream {
    pub fn parse(url: &str) -> Result<Self, String> {
        let parse = |(scheme, usual_port)| {
            let rest = url.strip_prefix(scheme)?.strip_prefix("://")?.trim_end_matches('/');
            let (host, port) =
                rest.rsplit_once(':').filter(|_| !rest.ends_with(']')).unwrap_or((rest, usual_port));
            let host = Some(host.trim_matches(['[', ']']))
                .filter(|host| !host.is_empty() && !host.contains(['/', '@', '?']))?;
            Some(Self { scheme, host: CString::new(host).ok()?, port: port.parse().ok()? })
        };
        let server = [("http", "80"), ("https", "443")].into_iter().find_map(parse);
        server.ok_or(format!("`{url}` is not like http://HOST:PORT or https://HOST:PORT"))
    }
}

/// Those of one remap rule.
pub struct RuleShields {
    /// Each with the time from which it may be asked.
    all: Vec<(Upstream, Mutex<Instant>)>,
    /// The publisher's origin, if the rule reaches that by another name.
    same_as: Option<Upstream>,
    /// Whether another plugin has ever redirected one of the rule's fetches.
    pub has_redirected: AtomicBool,
    /// Whether one has ever had a reply stored that would not have been as it came.
    pub has_widened: AtomicBool,
}

impl RuleShields {
    pub fn read(words: &[String]) -> Result<Self, String> {
        const SAME_AS: &str = "same_as=";
        let same_as =
            words.iter().find_map(|word| word.strip_prefix(SAME_AS)).map(Upstream::parse).transpose()?;
        let urls = Vec::from_iter(words.iter().filter(|word| !word.starts_with(SAME_AS)));
        if urls.is_empty() {
            return Err("give each shield's URL as a @pparam".into());
        }
        let shields = urls.iter().map(|url| Ok((Upstream::parse(url)?, Mutex::new(Instant::now()))));
        shields.collect::<Result<_, _>>().map(|all| Self {
            all,
            same_as,
            has_redirected: false.into(),
            has_widened: false.into(),
        })
    }

    /// By rendezvous hashing, so that children agree, and a shield's absence moves only its own pages.
    pub fn choose(&self, cache_key: &[u8]) -> Option<usize> {
        let awake =
            (0..self.all.len()).filter(|&shield| *self.all[shield].1.lock().unwrap() <= Instant::now());
        awake.max_by_key(|&shield| hash((&self.all[shield].0, cache_key)))
    }

    pub fn rest(&self, shield: usize) {
        *self.all[shield].1.lock().unwrap() = Instant::now() + REST;
    }
}

/// Traffic Server calls no hook after a failed connection. So it always holds the next server already, by a pointer into
/// this, which must therefore last as long as the transaction.
pub struct ShieldRoute {
    /// Each with its values of [`TIMEOUTS`].
    servers: Vec<(Upstream, [i64; 2])>,
    retries_at_last: i64,
    /// The server that is being asked, and the one that Traffic Server would take next.
    current: Option<usize>,
    offered: Option<usize>,
}

impl ShieldRoute {
    pub fn through(transaction: &Transaction, shields: &RuleShields, shield: usize) -> Option<Self> {
        let mut request = transaction.request()?;
        let (scheme, host, port) = request.server();
        let scheme = ["http", "https"].into_iter().find(|known| known.as_bytes() == scheme)?;
        let host = str::from_utf8(host).ok()?;
        let origin = Upstream { scheme, host: CString::new(host.trim_matches(['[', ']'])).ok()?, port };
        if host == PARENTLESS_HOST {
            request.set_url_host(STAND_IN_HOST);
        }
        let timeouts = ["http.connect_attempts_timeout", TIMEOUTS[1]].map(|name| transaction.setting(name));
        let servers =
            vec![(shields.all[shield].0.clone(), [CONNECT_TIMEOUT_S, SHIELD_TIMEOUT_S]), (origin, timeouts)];
        let retries_at_last = transaction.setting("http.connect_attempts_max_retries");
        Some(Self { servers, retries_at_last, current: None, offered: None })
    }

    pub fn to_intakes(transaction: &Transaction, intakes: &[Upstream]) -> Option<Self> {
        transaction.request()?.set_url_host(STAND_IN_HOST);
        transaction.override_setting("http.uncacheable_requests_bypass_parent", 0);
        let servers = intakes.iter().map(|it| (it.clone(), [CONNECT_TIMEOUT_S, INTAKE_TIMEOUT_S])).collect();
        Some(Self { servers, retries_at_last: 0, current: None, offered: None })
    }

    /// The server that the shield stands in for.
    pub fn backend(&self, shields: &RuleShields) -> Option<String> {
        let Upstream { host, port, .. } = shields.same_as.as_ref().unwrap_or(&self.servers.last()?.0);
        let host = host.to_string_lossy();
        Some(if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") })
    }

    pub fn is_at_first(&self) -> bool {
        self.current == Some(0)
    }

    pub fn start(&mut self, transaction: &Transaction) {
        self.offer(transaction, Some(0), false);
    }

    /// Drops the reply that has just come, if another server is left.
    pub fn try_next(&mut self, transaction: &Transaction) {
        if let Some(next) = self.current.map(|current| current + 1).filter(|&next| next < self.servers.len())
        {
            self.offer(transaction, Some(next), true);
        }
    }

    /// Has Traffic Server go by the request's URL again, as it must after a redirect.
    pub fn leave(&mut self, transaction: &Transaction) {
        self.current = None;
        self.offer(transaction, None, false);
    }

    /// Call it when Traffic Server has looked up a server's name. It has then taken the offer, if there was one.
    pub fn advance(&mut self, transaction: &Transaction) -> Option<()> {
        let place = self.offered?;
        let (server, timeouts) = self.servers.get(place)?;
        // A parent is reached by the scheme of the request's URL.
        transaction.request()?.set_scheme(server.scheme);
        TIMEOUTS
            .iter()
            .zip(timeouts)
            .for_each(|(name, &seconds)| transaction.override_setting(name, seconds));
        let retries = self.servers.len() as i64 - 1 + self.retries_at_last;
        let tries_here = if place + 1 < self.servers.len() { 1 } else { retries + 1 };
        transaction.override_setting("http.parent_proxy.total_connect_attempts", retries);
        transaction.override_setting("http.parent_proxy.per_parent_connect_attempts", tries_here);
        self.current = Some(place);
        self.offer(transaction, Some(place + 1), false);
        Some(())
    }

    /// Traffic Server reads its timeout as it sends a request, and again at the reply's first byte. A shield sends that
    /// within a second, and the rest may take as long as from the origin.
    pub fn await_rest_of_reply(&self, transaction: &Transaction) {
        if let Some((_, timeouts)) = self.servers.last() {
            transaction.override_setting(TIMEOUTS[1], timeouts[1]);
        }
    }

    /// Gives the request the origin's URL again, for other plugins and the log.
    pub fn restore_url(&self, transaction: &Transaction) -> Option<()> {
        let ((origin, _), mut request) = (self.servers.last()?, transaction.request()?);
        self.current?;
        request.set_scheme(origin.scheme);
        (origin.host.to_bytes() == PARENTLESS_HOST.as_bytes()).then(|| request.set_url_host(PARENTLESS_HOST))
    }

    fn offer(&mut self, transaction: &Transaction, place: Option<usize>, drops_reply: bool) {
        self.offered = place;
        let action = match place.and_then(|place| self.servers.get(place)) {
            Some((server, _)) => ResponseAction {
                hostname: server.host.as_ptr(),
                hostname_length: server.host.count_bytes(),
                port: server.port,
                next_hop_exists: true,
                response_is_retryable: drops_reply,
                ..ResponseAction::default()
            },
            None => ResponseAction { fail: true, go_direct: place.is_none(), ..ResponseAction::default() },
        };
        // SAFETY: see the type's comment.
        unsafe { transaction.set_next_parent(&action) };
    }
}
