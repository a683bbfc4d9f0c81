//! Has the part that runs an intake make the publishers' retries there.
//!
//! A flood that is refused comes to each intake in turn. Sent from one machine, those bodies would fill its link, and
//! its own intake's purges would be late by the harness's doing. So only a request's [`Recipe`] crosses the network.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use larkspur_scenario::{Micros, Outcome, Recipe};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slab::Slab;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

use super::team::Greeting;

/// One attempt to make. Times in it and in its [`Ending`] are the plan's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Errand {
    pub recipe: Recipe,
    pub intake: usize,
    pub sent_us: Micros,
}

/// When the publisher learns the outcome, the outcome, and the purge's ID if it was saved.
pub type Ending = (Micros, Outcome, Option<String>);

/// Where errands come, and for each intake where they go.
pub struct Venue {
    pub listener: TcpListener,
    pub addresses: Vec<SocketAddr>,
    pub greeting: Greeting,
}

/// `None` once the other part is lost.
type Awaited = Arc<Mutex<Option<Slab<oneshot::Sender<Ending>>>>>;

/// A link to the part that runs an intake.
pub struct ErrandLink {
    errands: mpsc::UnboundedSender<(usize, Errand)>,
    awaited: Awaited,
}

impl ErrandLink {
    pub async fn connect(address: SocketAddr, greeting: Greeting) -> Result<Self> {
        let mut stream =
            TcpStream::connect(address).await.with_context(|| format!("cannot reach {address}"))?;
        stream.write_all(&greeting).await?;
        let (mut endings, errands) = split(stream)?;
        let awaited = Awaited::new(Some(Slab::new()).into());
        let link = Self { errands, awaited: Arc::clone(&awaited) };
        tokio::spawn(async move {
            while let Ok((number, ending)) = read(&mut endings).await {
                let asker = awaited.lock().as_mut().and_then(|it| it.try_remove(number));
                asker.into_iter().zip([ending]).for_each(|(asker, ending)| _ = asker.send(ending));
            }
            *awaited.lock() = None;
        });
        Ok(link)
    }

    /// `None` if that part is lost.
    pub async fn run(&self, errand: Errand) -> Option<Ending> {
        let (asker, ending) = oneshot::channel();
        let number = self.awaited.lock().as_mut()?.insert(asker);
        self.errands.send((number, errand)).ok()?;
        ending.await.ok()
    }
}

/// Runs other parts' errands for as long as the process lives.
pub async fn serve<F: Future<Output = Ending> + Send + 'static>(
    listener: TcpListener,
    greeting: Greeting,
    run: impl Fn(Errand) -> F + Clone + Send + 'static,
) {
    while let Ok((stream, _)) = listener.accept().await {
        tokio::spawn(serve_part(stream, greeting, run.clone()));
    }
}

async fn serve_part<F: Future<Output = Ending> + Send + 'static>(
    mut stream: TcpStream,
    greeting: Greeting,
    run: impl Fn(Errand) -> F + Clone + Send + 'static,
) -> Result<()> {
    let mut theirs = Greeting::default();
    stream.read_exact(&mut theirs).await?;
    ensure!(theirs == greeting);
    let (mut errands, endings) = split(stream)?;
    loop {
        let (number, errand): (usize, Errand) = read(&mut errands).await?;
        let (run, endings) = (run.clone(), endings.clone());
        tokio::spawn(async move { endings.send((number, run(errand).await)) });
    }
}

fn split<T: Serialize + Send + Sync + 'static>(
    stream: TcpStream,
) -> Result<(BufReader<OwnedReadHalf>, mpsc::UnboundedSender<T>)> {
    stream.set_nodelay(true)?;
    let ((reader, writer), (sender, messages)) = (stream.into_split(), mpsc::unbounded_channel());
    tokio::spawn(write_all(writer, messages));
    Ok((BufReader::new(reader), sender))
}

/// Messages that are waiting share a write.
async fn write_all(
    mut writer: OwnedWriteHalf,
    mut messages: mpsc::UnboundedReceiver<impl Serialize>,
) -> Result<()> {
    let (mut waiting, mut bytes) = (Vec::new(), Vec::new());
    while messages.recv_many(&mut waiting, usize::MAX).await > 0 {
        for message in waiting.drain(..) {
            let message = postcard::to_stdvec(&message)?;
            bytes.extend(u16::try_from(message.len())?.to_be_bytes().into_iter().chain(message));
        }
        writer.write_all(&std::mem::take(&mut bytes)).await?;
    }
    Ok(())
}

async fn read<T: DeserializeOwned>(reader: &mut BufReader<OwnedReadHalf>) -> Result<T> {
    let mut message = vec![0; reader.read_u16().await?.into()];
    reader.read_exact(&mut message).await?;
    Ok(postcard::from_bytes(&message)?)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::sync::Barrier;

    use super::*;

    const ERRANDS: usize = 500;

    /// It ends no errand until all have come, and answers each with its intake.
    async fn link(greeting: Greeting) -> ErrandLink {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, all) = (listener.local_addr().unwrap(), Arc::new(Barrier::new(ERRANDS)));
        tokio::spawn(serve(listener, [1; _], move |errand: Errand| {
            let all = Arc::clone(&all);
            async move {
                all.wait().await;
                (errand.sent_us, Outcome::Refused, Some(errand.intake.to_string()))
            }
        }));
        ErrandLink::connect(address, greeting).await.unwrap()
    }

    fn errand(intake: usize) -> Errand {
        Errand { recipe: Recipe::default(), intake, sent_us: 7 }
    }

    #[tokio::test]
    async fn errands_run_side_by_side_and_each_gets_its_own_ending() {
        let link = link([1; _]).await;
        for (intake, ending) in
            join_all((0..ERRANDS).map(|it| link.run(errand(it)))).await.into_iter().enumerate()
        {
            assert_eq!(ending, Some((7, Outcome::Refused, Some(intake.to_string()))));
        }
    }

    #[tokio::test]
    async fn no_errand_waits_for_a_part_that_has_hung_up() {
        let link = link([2; _]).await;
        assert_eq!((link.run(errand(0)).await, link.run(errand(1)).await), (None, None));
    }
}
