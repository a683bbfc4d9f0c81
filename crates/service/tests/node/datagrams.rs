use std::net::UdpSocket;
use std::time::Duration;

use larkspur_protocol::{BEAT, MAX_DATAGRAM_BYTES, PATIENT_MARK, TAG_BYTES};
use larkspur_runtime::{Protocol, boot_time};

use crate::fixture::{Files, Relay, Running, free_address};

#[tokio::test]
async fn messages_reach_every_address_whole_and_in_order() {
    let files = Files::new();
    let [sender, mut first, mut second] = [(); 3].map(|()| Running::start(&files.config()));
    // The kernel refuses port 0, and that must not hold up the address behind it.
    let refused = "127.0.0.1:0".parse().unwrap();
    // Each is too short for fragments or probes, and so is one datagram.
    let messages: Vec<_> = (0..70).map(|index| vec![index as u8; 512 - index * 7]).collect();
    for message in &messages {
        sender.protocol.try_send((vec![first.address, refused, second.address], message.clone())).unwrap();
    }
    for message in &messages {
        assert_eq!((&first.hear().await, &second.hear().await), (message, message));
    }
    sender.status_when(|status| status.traffic.send_failures == 70).await;
}

#[tokio::test]
async fn a_train_to_one_peer_arrives_as_the_datagrams_that_were_sent() {
    let files = Files::new();
    let [sender, mut receiver] = [(); 2].map(|()| Running::start(&files.config()));
    // A message has at least the byte that chooses its lane.
    let sizes = [512; 50].into_iter().chain([400, 400, 300, 300, 500, 1, 1, 512, 1384, 8192]);
    let messages: Vec<_> = sizes.enumerate().map(|(index, size)| vec![index as u8; size]).collect();
    // Queued from the thread itself, so that they all go in one turn.
    let (protocol, to, queued) = (sender.protocol.clone(), receiver.address, messages.clone());
    let queue = move || queued.into_iter().for_each(|message| protocol.send((vec![to], message)));
    sender.protocol.call(|_, _| queue()).await.unwrap();
    for message in messages {
        assert_eq!(receiver.hear().await, message);
    }
}

#[tokio::test]
async fn a_full_message_is_one_datagram_once_its_path_has_answered_a_probe() {
    let files = Files::new();
    let [sender, mut receiver] = [(); 2].map(|()| Running::start(&files.config()));
    let message = vec![1; MAX_DATAGRAM_BYTES - TAG_BYTES];
    for sent in 1..=1000 {
        sender.say(&receiver, &message);
        assert_eq!(receiver.hear().await, message);
        if sender.status_when(|_| true).await.traffic.paths.messages_fragmented < sent {
            return assert!(sent > 1, "the first went whole on a path that was not proven");
        }
    }
    panic!("every message went in fragments");
}

#[tokio::test]
async fn forged_cut_and_oversized_datagrams_are_dropped_and_counted() {
    let files = Files::new();
    let [sender, mut receiver] = [(); 2].map(|()| Running::start_confirmed(&files.config()));
    let tap = tokio::net::UdpSocket::bind(free_address()).await.unwrap();
    sender.protocol.send((vec![tap.local_addr().unwrap()], b"genuine".to_vec()));
    let mut genuine = Vec::with_capacity(100);
    tap.recv_buf(&mut genuine).await.unwrap();

    let mut forged = genuine.clone();
    forged[0] ^= 1;
    let padded = [&genuine[..], &[0; 9000]].concat();
    let socket = UdpSocket::bind(free_address()).unwrap();
    for datagram in [&[][..], &genuine[..genuine.len() - 1], &forged, &padded, &genuine] {
        socket.send_to(datagram, receiver.address).unwrap();
    }
    assert_eq!(receiver.hear().await, b"genuine");
    let traffic = receiver.status_when(|status| status.traffic.datagrams_rejected == 4).await.traffic;
    assert_eq!((traffic.datagrams_received, traffic.datagrams_sent), (1, 0));
}

#[tokio::test]
async fn the_thread_wakes_for_a_deadline_and_not_before() {
    let mut node = Running::start(&Files::new().config());
    let alarm = node.node.clock.now() + Duration::from_micros(2500);
    node.protocol.call(move |relay, _| relay.alarm = alarm).await.unwrap();
    assert!(node.hear_at().await.0 >= alarm);
}

#[tokio::test]
async fn a_stopping_node_sends_its_last_words_and_then_refuses_work() {
    let files = Files::new();
    let [leaver, mut peer] = [(); 2].map(|()| Running::start(&files.config()));
    let address = peer.address;
    leaver.protocol.call(move |relay, _| relay.farewell = vec![address]).await.unwrap();
    leaver.protocol.stop().await;
    assert_eq!(peer.hear().await, b"farewell");
    assert!(leaver.protocol.try_send(Default::default()).is_err());
    assert_eq!(leaver.protocol.call(|_, _| ()).await, None);
}

#[tokio::test]
async fn a_panic_on_the_protocol_thread_shuts_the_daemon_down() {
    let node = Running::start(&Files::new().config());
    assert_eq!(node.protocol.call::<()>(|_, _| panic!("on purpose")).await, None);
    tokio::time::timeout(crate::fixture::PATIENCE, node.node.shutdown.cancelled()).await.unwrap();
}

#[test]
fn the_command_queue_is_bounded() {
    let protocol = Protocol::<Relay>::new();
    let accepted = (0..100_000).filter(|_| protocol.try_send(Default::default()).is_ok()).count();
    assert_eq!(accepted, 65_536);
}

#[tokio::test]
async fn patient_datagrams_all_arrive_and_wake_a_node_twice_a_beat_at_most() {
    let files = Files::new();
    let [sender, mut receiver] = [(); 2].map(|()| Running::start(&files.config()));
    let began = boot_time();
    for number in 0..=255 {
        sender.say(&receiver, &[PATIENT_MARK, number]);
        std::thread::sleep(Duration::from_micros(200));
    }
    for number in 0..=255 {
        assert_eq!(receiver.hear().await, [PATIENT_MARK, number]);
    }
    let wakeups = receiver.protocol.call_driver(|driver| driver.traffic().protocol_wakeups).await.unwrap();
    let beats = (boot_time() - began).div_duration_f64(BEAT) as u64;
    assert!(wakeups <= 2 * beats + 20, "{wakeups} wake-ups in {beats} beats");
}
