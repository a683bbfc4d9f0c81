//! Questions that only an intake may put, to another intake or to an edge. They and their answers hold URLs and tags,
//! so both are encrypted with a key that just those two ends have.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_credentials::{Cipher, Credentials, MacKey, ServerId};
use tokio::sync::watch;

use crate::secrets::random_bytes;
use crate::{Calls, KeysInForce, LivePublishers};

const QUESTION: &str = "question";
const ANSWER: &str = "answer";

/// Begins a question and its answer, so that an answer fits no other question.
type QuestionNonce = [u8; 16];

/// Clones share it.
#[derive(Clone)]
pub struct Questions {
    pub(crate) calls: Calls,
    pub(crate) keys: watch::Receiver<KeysInForce>,
    pub(crate) publishers: LivePublishers,
}

impl Questions {
    fn credentials(&self) -> Credentials {
        self.keys.borrow().node.credentials.clone()
    }

    /// For other secrets between intakes, under the key that is now in force. An edge has none.
    pub fn intake_cipher(&self) -> Option<Cipher> {
        Some(Cipher::new(self.credentials().intake()?.shared()))
    }

    /// Questions and answers for these intakes go through other cities too.
    pub fn set_detours(&self, detours: Vec<larkspur_protocol::Detour>) {
        self.calls.set_detours(detours);
    }

    /// Sets what answers the intakes. By custom, an empty answer means that it has none.
    pub fn answer_with<F>(&self, handler: impl Fn(Vec<u8>) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Vec<u8>> + Send + 'static,
    {
        let (keys, handler) = (self.keys.clone(), Arc::new(handler));
        self.calls.answer_with(move |sealed| {
            let (credentials, handler) = (keys.borrow().node.credentials.clone(), Arc::clone(&handler));
            async move {
                let cipher = match &credentials {
                    // An intake knows an edge by its address, and so first asks with no words who it is.
                    Credentials::Server(keys) if sealed.is_empty() => return keys.id.0.to_le_bytes().into(),
                    Credentials::Server(keys) => Cipher::new(&keys.key),
                    Credentials::Intake(keys) => Cipher::new(keys.shared()),
                };
                let opened = cipher.open(QUESTION, &sealed).unwrap_or_default();
                let Some((nonce, question)) = opened.split_at_checked(size_of::<QuestionNonce>()) else {
                    return Vec::new();
                };
                cipher.seal(ANSWER, &[nonce, &handler(question.to_vec()).await].concat())
            }
        });
    }

    /// `None` once `to` has sent nothing new for as long as `patience`, or if it is not an intake.
    pub async fn ask_intake(&self, to: SocketAddr, question: &[u8], patience: Duration) -> Option<Vec<u8>> {
        self.ask(to, self.credentials().intake()?.shared(), question, patience).await
    }

    /// As [`Self::ask_intake`]. An edge that is revoked is asked nothing.
    pub async fn ask_edge(&self, to: SocketAddr, question: &[u8], patience: Duration) -> Option<Vec<u8>> {
        let id =
            ServerId(u64::from_le_bytes(self.calls.call(to, Vec::new(), patience).await?.try_into().ok()?));
        if self.publishers.current().revoked_edges().contains(id) {
            return None;
        }
        self.ask(to, &self.credentials().intake()?.enrol(id).key, question, patience).await
    }

    async fn ask(
        &self,
        to: SocketAddr,
        key: &MacKey,
        question: &[u8],
        patience: Duration,
    ) -> Option<Vec<u8>> {
        let (cipher, nonce): (_, QuestionNonce) = (Cipher::new(key), random_bytes());
        let sealed =
            self.calls.call(to, cipher.seal(QUESTION, &[&nonce, question].concat()), patience).await?;
        cipher.open(ANSWER, &sealed)?.strip_prefix(&nonce).map(<[u8]>::to_vec)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_protocol::Network;
    use parking_lot::Mutex;

    use super::*;
    use crate::Secrets;
    use crate::{NodeKeys, SecretKey};

    const URL: &[u8] = b"https://shop.example/private";
    const PATIENCE: Duration = Duration::from_secs(9);

    /// Keeps a copy of each datagram that it delivers.
    struct Tap {
        to: Calls,
        datagrams: Arc<Mutex<Vec<Vec<u8>>>>,
    }

    impl Network for Tap {
        fn send(&mut self, _: &[SocketAddr], message: &[u8]) {
            self.datagrams.lock().push(message.to_vec());
            self.to.take(Duration::ZERO, message);
        }
    }

    /// Returns what tells whether a datagram has held the URL since it was last asked.
    fn tap(from: &Questions, to: &Questions) -> impl Fn() -> bool + use<> {
        let (from, datagrams) = (from.calls.clone(), Arc::default());
        let mut tap = Tap { to: to.calls.clone(), datagrams: Arc::clone(&datagrams) };
        tokio::spawn(async move {
            loop {
                from.send_due(&mut tap);
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
        move || {
            let datagrams = std::mem::take(&mut *datagrams.lock());
            assert!(!datagrams.is_empty());
            datagrams.iter().any(|datagram| datagram.windows(URL.len()).any(|bytes| bytes == URL))
        }
    }

    fn node(address: SocketAddr, credentials: Credentials) -> Questions {
        let key = SecretKey::generate();
        let keys = NodeKeys { credentials, edge: None, fingerprint_key: key, first_packet_key: key };
        let (_, keys) = watch::channel(KeysInForce::new(keys, key));
        Questions {
            calls: Calls::new(address, larkspur_runtime::BulkThread::new().unwrap()),
            keys,
            publishers: LivePublishers::default(),
        }
    }

    fn addresses() -> [SocketAddr; 2] {
        ["127.0.0.1:1", "127.0.0.1:2"].map(|text| text.parse().unwrap())
    }

    /// One that fits a datagram, and one that goes in pieces.
    fn texts() -> [Vec<u8>; 2] {
        [URL.to_vec(), URL.repeat(200)]
    }

    async fn assert_hidden(secrets: &Secrets, answerer: Credentials) {
        let ([from, to], is_intake) = (addresses(), answerer.intake().is_some());
        let (asker, answerer) = (node(from, Credentials::Intake(secrets.keys())), node(to, answerer));
        let (question_showed_url, answer_showed_url) = (tap(&asker, &answerer), tap(&answerer, &asker));
        answerer.answer_with(async |question| question.repeat(2));
        for text in texts() {
            let answer = match is_intake {
                true => asker.ask_intake(to, &text, PATIENCE).await,
                false => asker.ask_edge(to, &text, PATIENCE).await,
            };
            assert_eq!(answer, Some(text.repeat(2)));
            assert!(!question_showed_url());
            assert!(!answer_showed_url());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_datagram_of_a_question_to_an_intake_or_of_its_answer_holds_the_url() {
        let secrets = Secrets::generate();
        assert_hidden(&secrets, Credentials::Intake(secrets.keys())).await;
    }

    #[tokio::test(start_paused = true)]
    async fn no_datagram_of_a_question_to_an_edge_or_of_its_answer_holds_the_url() {
        let secrets = Secrets::generate();
        assert_hidden(&secrets, Credentials::Server(secrets.enrol("lima-1").unwrap().keys())).await;
    }

    #[tokio::test(start_paused = true)]
    async fn the_same_search_finds_the_url_in_a_call_that_is_not_sealed() {
        let (keys, addresses @ [_, to]) = (Secrets::generate().keys(), addresses());
        let [asker, answerer] = addresses.map(|address| node(address, Credentials::Intake(keys.clone())));
        let (question_showed_url, answer_showed_url) = (tap(&asker, &answerer), tap(&answerer, &asker));
        answerer.calls.answer_with(async |question| question.repeat(2));
        for text in texts() {
            assert_eq!(asker.calls.call(to, text.clone(), PATIENCE).await, Some(text.repeat(2)));
            assert!(question_showed_url());
            assert!(answer_showed_url());
        }
    }
}
