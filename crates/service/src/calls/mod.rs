//! Questions and answers between nodes, for people rather than for purges: the history, and `larkspur explain`.
//!
//! They use the protocol's port and packet keys, so they need no port of their own. Long ones go by
//! the bulk transport, which backs off before it crowds out the push.
//! A question must change nothing, since it can be replayed.

mod packet;
mod switchboard;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use larkspur_protocol::{Detour, Network};
use larkspur_runtime::BulkThread;
use larkspur_types::Time;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use self::packet::{CallPacket, MARK};
use self::switchboard::{IncomingCall, Switchboard};

type CallHandler = Box<dyn Fn(Vec<u8>) -> BoxFuture<'static, Vec<u8>> + Send + Sync>;

/// Clones share it.
#[derive(Clone)]
pub struct Calls(Arc<CallsShared>);

struct CallsShared {
    address: SocketAddr,
    switchboard: Mutex<Switchboard>,
    detours: Mutex<Vec<Detour>>,
    handler: OnceLock<CallHandler>,
    /// Where the handler runs.
    runtime: Handle,
    /// It does the sending.
    thread: BulkThread,
    started: Instant,
}

struct WithDetours<'a, N>(&'a mut N, &'a [Detour]);

impl<N: Network> Network for WithDetours<'_, N> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.0.send(to, message);
        self.1.iter().for_each(|detour| detour.send(to, message, self.0));
    }
}

impl Calls {
    /// Call it inside a Tokio runtime.
    pub(crate) fn new(address: SocketAddr, thread: BulkThread) -> Self {
        Self(Arc::new(CallsShared {
            address,
            switchboard: Mutex::new(Switchboard::new(address)),
            detours: Mutex::default(),
            handler: OnceLock::new(),
            runtime: Handle::current(),
            thread,
            started: Instant::now(),
        }))
    }

    fn now(&self) -> Time {
        Time::ZERO + self.0.started.elapsed()
    }

    /// Sets what answers this node's callers.
    pub(crate) fn answer_with<F>(&self, handler: impl Fn(Vec<u8>) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Vec<u8>> + Send + 'static,
    {
        self.0.handler.get_or_init(|| Box::new(move |question| handler(question).boxed()));
    }

    pub(crate) fn is_call(message: &[u8]) -> bool {
        message.first() == Some(&MARK)
    }

    /// The message has `waited` on this machine.
    pub(crate) fn take(&self, waited: Duration, message: &[u8]) {
        if let Some((packet, tail)) = CallPacket::decode(message)
            && let Some(question) = self.0.switchboard.lock().handle_packet(self.now() - waited, packet, tail)
        {
            self.0.runtime.spawn(self.clone().serve(question));
        }
    }

    async fn serve(self, IncomingCall { call, bytes, abandoned }: IncomingCall) -> Option<()> {
        let answer = abandoned.run_until_cancelled(self.0.handler.get()?(bytes)).await?;
        self.0.switchboard.lock().answer(call, answer.into());
        self.0.thread.wake();
        Some(())
    }

    /// Returns how soon to call again.
    pub(crate) fn send_due(&self, network: &mut impl Network) -> Duration {
        let now = self.now();
        self.0.switchboard.lock().poll(now, &mut WithDetours(network, &self.0.detours.lock())) - now
    }

    pub(crate) fn set_detours(&self, detours: Vec<Detour>) {
        *self.0.detours.lock() = detours;
    }

    /// `None` once `to` has sent nothing new for as long as `patience`.
    pub async fn call(&self, to: SocketAddr, question: Vec<u8>, patience: Duration) -> Option<Vec<u8>> {
        if to == self.0.address {
            return timeout(patience, self.0.handler.get()?(question)).await.ok();
        }
        let answer = self.0.switchboard.lock().ask(self.now(), to, question.into(), patience);
        self.0.thread.wake();
        answer.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use larkspur_protocol::{MAX_DATAGRAM_BYTES, TAG_BYTES};

    use super::*;

    const URL: &[u8] = b"https://shop.example/private";

    /// Loses every third datagram, and counts the bytes of them all.
    struct Link(Calls, Arc<AtomicUsize>, usize);

    impl Network for Link {
        fn send(&mut self, _: &[SocketAddr], message: &[u8]) {
            assert!(message.len() + TAG_BYTES <= MAX_DATAGRAM_BYTES);
            self.1.fetch_add(message.len() + TAG_BYTES, Ordering::Relaxed);
            self.2 += 1;
            if !self.2.is_multiple_of(3) {
                assert!(Calls::is_call(message));
                self.0.take(Duration::ZERO, message);
            }
        }
    }

    fn keep_sending(own: Calls, mut link: impl Network + Send + 'static) {
        tokio::spawn(async move {
            loop {
                own.send_due(&mut link);
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
    }

    /// A caller, and the address of a node that repeats a question ten times.
    fn pair(sent: &Arc<AtomicUsize>) -> (Calls, SocketAddr) {
        let addresses: [SocketAddr; 2] =
            ["[2001:db8::1]:65535", "[2001:db8::2]:65535"].map(|text| text.parse().unwrap());
        let [caller, callee] = addresses.map(|address| Calls::new(address, BulkThread::new().unwrap()));
        callee.answer_with(async |question| question.repeat(10));
        for (own, other) in [(&caller, &callee), (&callee, &caller)] {
            keep_sending(own.clone(), Link(other.clone(), Arc::clone(sent), 0));
        }
        (caller, addresses[1])
    }

    #[tokio::test(start_paused = true)]
    async fn long_and_empty_messages_cross_a_lossy_link_paced() {
        let (sent, began) = (Arc::default(), Instant::now());
        let (caller, callee) = pair(&sent);
        let long = URL.repeat(4_000);
        assert_eq!(caller.call(callee, long.clone(), Duration::from_secs(9)).await, Some(long.repeat(10)));
        let most_bytes_per_s = f64::from(switchboard::MBIT_S) * 125_000.0 * 8.0 / 7.0;
        assert!(sent.load(Ordering::Relaxed) as f64 <= most_bytes_per_s * began.elapsed().as_secs_f64());
        assert_eq!(caller.call(callee, Vec::new(), Duration::from_secs(9)).await, Some(Vec::new()));
    }

    /// Each datagram takes 75 ms.
    struct Ocean(Calls);

    impl Network for Ocean {
        fn send(&mut self, _: &[SocketAddr], message: &[u8]) {
            let (other, message) = (self.0.clone(), message.to_vec());
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(75)).await;
                other.take(Duration::ZERO, &message);
            });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_call_after_another_carries_the_history_of_a_burst_across_an_ocean() {
        let addresses = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let [caller, callee] = addresses.map(|address| Calls::new(address, BulkThread::new().unwrap()));
        callee.answer_with(async |_| vec![0; 2 << 20]);
        for (own, other) in [(&caller, &callee), (&callee, &caller)] {
            keep_sending(own.clone(), Ocean(other.clone()));
        }
        let (began, mut bytes) = (Instant::now(), 0);
        while began.elapsed() < Duration::from_secs(20) {
            bytes += caller.call(addresses[1], Vec::new(), Duration::from_secs(2)).await.unwrap().len();
            // The rows wait for the next commit.
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let mbit_s = bytes as f64 / 125_000.0 / began.elapsed().as_secs_f64();
        println!("{mbit_s:.1} Mbit/s");
        assert!(mbit_s > 16.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_question_that_is_too_long_is_given_up() {
        let (caller, callee) = pair(&Arc::default());
        let question = vec![0; packet::LIMITS.blob_bytes + 1];
        assert_eq!(caller.call(callee, question, Duration::from_secs(3)).await, None);
    }
}
