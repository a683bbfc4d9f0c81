//! How the parts of a benchmark pool their measurements: over TCP, along a tree rooted at part 0.
//!
//! Every part makes the same calls in the same order. A tree keeps each machine's share of a large
//! record constant, however many parts there are. The load may break its links, so the parts make a new one afterwards.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout, timeout_at};

const FAN_OUT: usize = 4;
const MAX_MESSAGE_BYTES: u64 = 4 << 30;
pub const ASSEMBLY_TIME: Duration = Duration::from_secs(180);
const GREETING_TIME: Duration = Duration::from_secs(5);
const RETRY_TIME: Duration = Duration::from_millis(200);
/// A machine that has lost its power closes no connection. It is given up after this long without a packet.
pub const SILENCE: Duration = Duration::from_secs(40);
/// In place of a length: what follows is why the run has failed.
const FAILURE_MARK: u64 = u64::MAX;

/// Why another part has given up.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Failure(String);

/// The same on parts that were given the same key and arguments.
pub type Greeting = [u8; 32];

struct Link {
    part: usize,
    stream: TcpStream,
}

impl Link {
    fn new(part: usize, stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE / 4).with_interval(SILENCE / 8))?;
        socket.set_tcp_user_timeout(Some(SILENCE))?;
        Ok(Self { part, stream })
    }

    async fn send(&mut self, message: &[u8]) -> Result<()> {
        let sending = async {
            self.stream.write_u64(message.len() as u64).await?;
            self.stream.write_all(message).await
        };
        sending.await.with_context(|| format!("lost part {}", self.part))
    }

    async fn receive(&mut self) -> Result<Vec<u8>> {
        let receiving = async {
            let first = self.stream.read_u64().await?;
            let length = if first == FAILURE_MARK { self.stream.read_u64().await? } else { first };
            ensure!(length <= MAX_MESSAGE_BYTES, "it sent a message of {length} bytes");
            let mut message = vec![0; length as usize];
            self.stream.read_exact(&mut message).await?;
            Ok((first == FAILURE_MARK, message))
        };
        let (has_failed, message) = receiving.await.with_context(|| format!("lost part {}", self.part))?;
        ensure!(!has_failed, Failure(String::from_utf8_lossy(&message).into_owned()));
        Ok(message)
    }
}

#[derive(Default)]
pub struct Team {
    part: usize,
    /// A part on its own has none.
    venue: Option<Venue>,
    parent: Option<Link>,
    children: Vec<Link>,
}

/// Where the parts find each other.
struct Venue {
    listener: TcpListener,
    addresses: Vec<SocketAddr>,
    greeting: Greeting,
}

impl Venue {
    /// Takes connections until all these parts have come, or the time is up. Leaves those that have not come.
    async fn admit(&self, missing: &mut Vec<usize>, patience: Duration) -> Result<Vec<(usize, TcpStream)>> {
        let (deadline, mut come) = (Instant::now() + patience, Vec::new());
        while !missing.is_empty()
            && let Ok(accepted) = timeout_at(deadline, self.listener.accept()).await
        {
            let (mut stream, _) = accepted?;
            // Anything else that connects is dropped.
            if let Ok(Ok(part)) = timeout(GREETING_TIME, read_greeting(&mut stream, self.greeting)).await
                && missing.contains(&part)
                && stream.write_u8(0).await.is_ok()
            {
                missing.retain(|&other| other != part);
                come.push((part, stream));
            }
        }
        Ok(come)
    }

    /// Part 0 learns which parts are still there, and tells those.
    async fn call_roll(&self, part: usize, patience: Duration) -> Result<Vec<usize>> {
        if part > 0 {
            let answering = async {
                loop {
                    match greet(self.addresses[0], part, self.greeting).await {
                        Ok(stream) => return decode(&Link { part: 0, stream }.receive().await?),
                        Err(_) => sleep(RETRY_TIME).await,
                    }
                }
            };
            return timeout(2 * patience, answering).await.context("lost part 0")?;
        }
        let mut lost = Vec::from_iter(1..self.addresses.len());
        for (part, stream) in self.admit(&mut lost, patience).await? {
            Link { part, stream }.send(&postcard::to_stdvec(&lost)?).await?;
        }
        Ok(lost)
    }
}

impl Team {
    /// Waits until this part's neighbours in the tree have started too.
    pub async fn assemble(
        listener: TcpListener,
        part: usize,
        addresses: &[SocketAddr],
        greeting: Greeting,
    ) -> Result<Self> {
        let venue = Some(Venue { listener, addresses: addresses.to_vec(), greeting });
        let mut team = Self { part, venue, ..Self::default() };
        let joined = team.connect(&[]).await;
        team.pass_on(joined).await.map(|()| team)
    }

    /// Makes a new tree of the parts that reach part 0 in time, and returns the others. It is also a barrier.
    pub async fn regroup(&mut self, patience: Duration) -> Result<Vec<usize>> {
        let Some(venue) = &self.venue else { return Ok(Vec::new()) };
        (self.parent, self.children) = Default::default();
        let lost = venue.call_roll(self.part, patience).await?;
        self.connect(&lost).await.map(|()| lost)
    }

    async fn connect(&mut self, lost: &[usize]) -> Result<()> {
        let Some(venue) = &self.venue else { return Ok(()) };
        let members = Vec::from_iter((0..venue.addresses.len()).filter(|part| !lost.contains(part)));
        let place = members.partition_point(|&part| part < self.part);
        if place > 0 {
            let parent = members[(place - 1) / FAN_OUT];
            let address = venue.addresses[parent];
            let stream = timeout(ASSEMBLY_TIME, greet(address, self.part, venue.greeting))
                .await
                .map_err(|_| anyhow!("part {parent} did not answer at {address}"))??;
            self.parent = Some(Link::new(parent, stream)?);
        }
        let mut missing = Vec::from_iter(members.into_iter().skip(place * FAN_OUT + 1).take(FAN_OUT));
        for (child, stream) in venue.admit(&mut missing, ASSEMBLY_TIME).await? {
            self.children.push(Link::new(child, stream)?);
        }
        ensure!(missing.is_empty(), "parts {missing:?} did not connect with the same key and arguments");
        Ok(())
    }

    /// Tells the neighbours of an error, so that part 0 can name the first cause among a thousand machines.
    pub async fn pass_on<T>(&mut self, outcome: Result<T>) -> Result<T> {
        let Err(error) = &outcome else { return outcome };
        let text = match error.downcast_ref() {
            Some(Failure(text)) => text.clone(),
            None => format!("part {} failed: {error:#}", self.part),
        };
        for link in self.parent.iter_mut().chain(&mut self.children) {
            let telling = async {
                link.stream.write_u64(FAILURE_MARK).await?;
                link.send(text.as_bytes()).await
            };
            let _ = timeout(GREETING_TIME, telling).await;
        }
        outcome
    }

    /// Merges every part's value, in no set order. Only part 0 gets the result.
    pub async fn gather<T>(&mut self, mut value: T, merge: impl Fn(&mut T, T)) -> Result<Option<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        for child in &mut self.children {
            merge(&mut value, decode(&child.receive().await?)?);
        }
        let Some(parent) = &mut self.parent else { return Ok(Some(value)) };
        parent.send(&postcard::to_stdvec(&value)?).await?;
        Ok(None)
    }

    /// Gives every part the value that part 0 has.
    pub async fn spread<T: Serialize + DeserializeOwned>(&mut self, value: Option<T>) -> Result<T> {
        let message = match (&mut self.parent, value) {
            (Some(parent), _) => parent.receive().await?,
            (None, Some(value)) if self.children.is_empty() => return Ok(value),
            (None, value) => postcard::to_stdvec(&value.context("part 0 has nothing to spread")?)?,
        };
        for child in &mut self.children {
            child.send(&message).await?;
        }
        decode(&message)
    }

    /// Gives every part the merge of all their values. It is also a barrier.
    pub async fn share<T>(&mut self, value: T, merge: impl Fn(&mut T, T)) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
    {
        let merged = self.gather(value, merge).await?;
        self.spread(merged).await
    }

    pub async fn barrier(&mut self) -> Result<()> {
        self.share((), |(), ()| ()).await
    }
}

fn decode<T: DeserializeOwned>(message: &[u8]) -> Result<T> {
    postcard::from_bytes(message).context("another part sent something unreadable: is it the same version?")
}

async fn greet(address: SocketAddr, part: usize, greeting: Greeting) -> Result<TcpStream> {
    loop {
        // The kernel would wait longer and longer between its own tries.
        if let Ok(Ok(mut stream)) = timeout(GREETING_TIME, TcpStream::connect(address)).await {
            stream.write_all(&greeting).await?;
            stream.write_u32(part as u32).await?;
            (stream.read_u8().await).with_context(|| {
                format!("{address} turned this part away: give all the same key and arguments")
            })?;
            return Ok(stream);
        }
        sleep(RETRY_TIME).await;
    }
}

async fn read_greeting(stream: &mut TcpStream, expected: Greeting) -> Result<usize> {
    let mut greeting = Greeting::default();
    stream.read_exact(&mut greeting).await?;
    ensure!(greeting == expected);
    Ok(stream.read_u32().await? as usize)
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    async fn teams(parts: usize) -> Vec<Team> {
        crate::process::raise_open_file_limit().unwrap();
        let mut listeners = Vec::new();
        for _ in 0..parts {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let addresses: Vec<_> = listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
        let assembling = listeners.into_iter().enumerate().map(|(part, listener)| {
            let addresses = addresses.clone();
            async move { Team::assemble(listener, part, &addresses, [7; 32]).await.unwrap() }
        });
        JoinSet::from_iter(assembling).join_all().await
    }

    #[tokio::test]
    async fn every_part_gets_the_merge_of_all() {
        let sharing = teams(1000).await.into_iter().enumerate().map(|(value, mut team)| async move {
            team.share(value, |sum, other| *sum += other).await.unwrap()
        });
        assert_eq!(JoinSet::from_iter(sharing).join_all().await, vec![499_500; 1000]);
    }

    #[tokio::test]
    async fn every_part_hears_the_first_cause_of_a_failure() {
        let failing = teams(90).await.into_iter().map(|mut team| async move {
            let outcome = if team.part == 77 { Err(anyhow!("disk full")) } else { team.barrier().await };
            (team.pass_on(outcome).await.unwrap_err().to_string(), team)
        });
        for (error, team) in JoinSet::from_iter(failing).join_all().await {
            assert_eq!(error, if team.part == 77 { "disk full" } else { "part 77 failed: disk full" });
        }
    }

    #[tokio::test]
    async fn parts_that_have_lost_touch_meet_again_without_those_that_are_gone() {
        for gone in [vec![], vec![1, 9]] {
            let mut teams = teams(30).await;
            teams.retain(|team| !gone.contains(&team.part));
            teams.iter_mut().for_each(|team| team.children.truncate(1));
            let meeting = teams.into_iter().map(|mut team| async move {
                let lost = team.regroup(2 * GREETING_TIME).await.unwrap();
                (lost, team.share(team.part, |sum, other| *sum += other).await.unwrap())
            });
            let expected = (gone.clone(), 435 - gone.iter().sum::<usize>());
            assert_eq!(JoinSet::from_iter(meeting).join_all().await, vec![expected; 30 - gone.len()]);
        }
    }

    #[tokio::test]
    async fn a_lost_part_fails_the_others_instead_of_hanging_them() {
        let mut teams = teams(7).await;
        teams.remove(3);
        let waiting = teams.into_iter().map(|mut team| async move { team.barrier().await });
        for outcome in JoinSet::from_iter(waiting).join_all().await {
            assert!(outcome.unwrap_err().to_string().contains("lost part"));
        }
    }
}
