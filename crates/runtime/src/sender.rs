//! A thread that hands sealed datagrams to the kernel, so that the protocol thread does not wait for the network stack.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use larkspur_types::work::Totals;
use parking_lot::Mutex;

use crate::batch::SendBatch;
use crate::socket::Socket;

/// With more waiting, the protocol thread waits too, as it would if it sent them itself.
const MOST_QUEUED_BATCHES: usize = 16;

/// Dropping it sends what is queued, and ends the thread.
pub(crate) struct SenderThread {
    running: Option<(mpsc::SyncSender<SendBatch>, JoinHandle<()>)>,
    results: Arc<Mutex<SenderResults>>,
}

#[derive(Default)]
struct SenderResults {
    /// For the protocol thread to fill again.
    emptied: Vec<SendBatch>,
    failures: u64,
    work: Option<Totals>,
}

impl SenderThread {
    pub fn spawn(socket: Socket) -> io::Result<Self> {
        let (queue, batches) = mpsc::sync_channel::<SendBatch>(MOST_QUEUED_BATCHES);
        let results = Arc::<Mutex<SenderResults>>::default();
        let shared = Arc::clone(&results);
        let thread = std::thread::Builder::new().name("sender".into()).spawn(move || {
            for mut batch in batches {
                let (failures, work) = (socket.send(&mut batch), Totals::read());
                let results = &mut *shared.lock();
                (results.failures, results.work) = (results.failures + failures, work);
                results.emptied.push(batch);
            }
        })?;
        Ok(Self { running: Some((queue, thread)), results })
    }

    /// As [`Socket::send`], but the failures are those of earlier batches.
    pub fn send(&self, batch: &mut SendBatch) -> u64 {
        let Some((queue, _)) = self.running.as_ref().filter(|_| !batch.trains.all.is_empty()) else {
            return 0;
        };
        let mut results = self.results.lock();
        let (empty, failures) =
            (results.emptied.pop().unwrap_or_default(), std::mem::take(&mut results.failures));
        drop(results);
        queue.send(std::mem::replace(batch, empty)).expect("the thread runs until its queue is dropped");
        failures
    }

    pub fn work(&self) -> Option<Totals> {
        self.results.lock().work
    }
}

impl Drop for SenderThread {
    fn drop(&mut self) {
        if let Some((queue, thread)) = self.running.take() {
            drop(queue);
            _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn batches_leave_in_order_and_all_before_the_thread_ends() {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let sender = SenderThread::spawn(Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap()).unwrap();
        let (mut batch, numbers) = (SendBatch::default(), 0..3 * MOST_QUEUED_BATCHES as u8);
        for number in numbers.clone() {
            batch.bytes.push(number);
            batch.push(receiver.local_addr().unwrap(), 0..1);
            assert_eq!(sender.send(&mut batch), 0);
        }
        drop(sender);
        receiver.set_read_timeout(Some(std::time::Duration::from_secs(5))).unwrap();
        for number in numbers {
            let mut datagram = [0; 2];
            assert_eq!((receiver.recv(&mut datagram).unwrap(), datagram[0]), (1, number));
        }
    }
}
