//! One `PURGE` and its answer. The request is written here, since HTTP clients escape or resolve a target, or refuse it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use url::Url;

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REPLY_BYTES: u64 = 64 << 10;
const MAX_HEADERS: usize = 128;

pub enum PurgeAnswer {
    Purged,
    /// The cache may still have a copy, for this reason, and asking again would prove no more.
    Doubtful(String),
    /// The cache may yet take it.
    Failed(String),
}

trait CacheStream: Read + Write + Send {}
impl<T: Read + Write + Send> CacheStream for T {}

pub struct CacheConnection {
    cache: Url,
    tls: Arc<ClientConfig>,
    idle: Option<BufReader<Box<dyn CacheStream>>>,
}

impl CacheConnection {
    pub fn new(cache: Url, tls: Arc<ClientConfig>) -> Self {
        Self { cache, tls, idle: None }
    }

    /// `headers` are whole lines.
    pub fn purge(&mut self, host: &str, target: &str, headers: &str) -> PurgeAnswer {
        if !host.bytes().chain(target.bytes()).all(|byte| byte.is_ascii_graphic()) {
            return PurgeAnswer::Doubtful("no request can carry the URL".into());
        }
        let request = format!("PURGE {target} HTTP/1.1\r\nHost: {host}\r\n{headers}\r\n");
        // The cache may have closed the connection while it was idle.
        let answer = self.idle.take().and_then(|idle| self.exchange(idle, &request).ok());
        answer
            .map_or_else(|| self.exchange(self.connect()?, &request), Ok)
            .unwrap_or_else(|error| PurgeAnswer::Failed(format!("{error:#}")))
    }

    fn connect(&self) -> Result<BufReader<Box<dyn CacheStream>>> {
        let addresses = self.cache.socket_addrs(|| None)?;
        let attempts = addresses.iter().map(|address| TcpStream::connect_timeout(address, TIMEOUT));
        let mut failure = None;
        let Some(socket) = attempts.filter_map(|it| it.map_err(|error| failure = Some(error)).ok()).next()
        else {
            return Err(failure.context("its name has no address")?.into());
        };
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.set_write_timeout(Some(TIMEOUT))?;
        if self.cache.scheme() == "http" {
            return Ok(BufReader::new(Box::new(socket)));
        }
        let name = self.cache.host_str().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let session = ClientConnection::new(Arc::clone(&self.tls), name.try_into()?)?;
        Ok(BufReader::new(Box::new(StreamOwned::new(session, socket))))
    }

    fn exchange(
        &mut self,
        mut stream: BufReader<Box<dyn CacheStream>>,
        request: &str,
    ) -> Result<PurgeAnswer> {
        stream.get_mut().write_all(request.as_bytes())?;
        stream.get_mut().flush()?;
        let (mut head, mut rest) = (Vec::new(), stream.by_ref().take(MAX_REPLY_BYTES));
        while !head.ends_with(b"\n\r\n") && !head.ends_with(b"\n\n") {
            ensure!(rest.read_until(b'\n', &mut head)? > 0, "it gave no whole answer");
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut reply = httparse::Response::new(&mut headers);
        reply.parse(&head)?;
        let Some(status) = reply.code else { bail!("it gave no status") };
        let header = |name: &str| {
            let found = reply.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
            found.map(|header| String::from_utf8_lossy(header.value).to_ascii_lowercase())
        };
        // Only a connection whose reply has a known end is used again.
        let length =
            if status == 204 { Some(0) } else { header("content-length").and_then(|it| it.parse().ok()) };
        if let Some(length) = length
            && header("transfer-encoding").is_none()
            && std::io::copy(&mut rest.take(length), &mut std::io::sink()).is_ok_and(|read| read == length)
        {
            self.idle = Some(stream);
        }
        let is_page = ["etag", "last-modified"].into_iter().any(|name| header(name).is_some())
            || header("cache-control").is_some_and(|it| it.contains("max-age") || it.contains("s-maxage"));
        Ok(match status {
            200 | 204 if is_page => {
                PurgeAnswer::Doubtful("it answered with a page, as an origin would".into())
            }
            200 | 204 => PurgeAnswer::Purged,
            408 | 429 | 500.. => PurgeAnswer::Failed(format!("it answered {status}")),
            // A 404 may be for another variant or scheme, for an index that is still being read, or the origin's.
            _ => PurgeAnswer::Doubtful(format!("it answered {status}, and only 200 or 204 shows a purge")),
        })
    }
}
