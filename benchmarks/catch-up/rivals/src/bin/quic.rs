//! `quinn-proto` on the path of the transport's own test: 250 bundles of 150 kB, 80 ms and 10% loss, in virtual time.

use std::any::Any;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_proto::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn_proto::rustls::{RootCertStore, pki_types::PrivatePkcs8KeyDer};
use quinn_proto::*;
use rustix::time::{ClockId, clock_gettime};

const BUNDLES: usize = 250;
const BUNDLE_BYTES: usize = 150_000;

/// The most that our own window grows to, from the start.
#[derive(Clone)]
struct Fixed;

impl Controller for Fixed {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        4096 * 1200
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }
    fn initial_window(&self) -> u64 {
        self.window()
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Fixed {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

fn transfer(name: &str, controller: Arc<dyn ControllerFactory + Send + Sync>, seed: u64) {
    let mut transport = TransportConfig::default();
    transport.congestion_controller_factory(controller).mtu_discovery_config(None).send_window(12 << 20);
    transport.max_concurrent_uni_streams(1000u32.into()).initial_rtt(Duration::from_millis(80));
    let (transport, identity) =
        (Arc::new(transport), rcgen::generate_simple_self_signed(["node".into()]).unwrap());
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    let mut server = ServerConfig::with_single_cert(vec![identity.cert.der().clone()], key.into()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let mut client = ClientConfig::with_root_certificates(roots.into()).unwrap();
    server.transport_config(transport.clone());
    client.transport_config(transport);

    let addresses: [SocketAddr; 2] = [1, 2].map(|host| ([192, 0, 2, host], 1).into());
    let mut endpoints =
        [None, Some(Arc::new(server))].map(|it| Endpoint::new(Arc::default(), it, false, None));
    let (began, cpu_began) = (Instant::now(), clock_gettime(ClockId::ThreadCPUTime));
    let mut connections = [Some(endpoints[0].connect(began, client, addresses[1], "node").unwrap().1), None];
    let (mut now, mut random, mut buffer) = (began, fastrand::Rng::with_seed(seed), Vec::new());
    let (mut in_flight, mut datagrams) = (BTreeMap::<_, (usize, BytesMut)>::new(), [0; 2]);
    let (mut pushed, mut open, mut received, bundle) = (0, None, 0, vec![7; BUNDLE_BYTES]);
    while received < BUNDLES * BUNDLE_BYTES && now - began < Duration::from_secs(60) {
        now += Duration::from_micros(250);
        while let Some(entry) =
            in_flight.first_entry().filter(|entry: &_| matches!(entry.key(), (at, _) if *at <= now))
        {
            let (to, bytes) = entry.remove();
            match endpoints[to].handle(now, addresses[1 - to], None, None, bytes, &mut buffer) {
                Some(DatagramEvent::NewConnection(incoming)) => {
                    connections[to] = Some(endpoints[to].accept(incoming, now, &mut buffer, None).unwrap().1)
                }
                Some(DatagramEvent::ConnectionEvent(_, event)) => {
                    connections[to].as_mut().unwrap().handle_event(event)
                }
                _ => {}
            }
        }
        for (side, connection) in connections.iter_mut().enumerate() {
            let Some(connection) = connection else { continue };
            if connection.poll_timeout().is_some_and(|due| due <= now) {
                connection.handle_timeout(now);
            }
            let mut readable = Vec::from_iter(std::iter::from_fn(|| connection.streams().accept(Dir::Uni)));
            while let Some(event) = connection.poll() {
                if let Event::Stream(StreamEvent::Readable { id }) = event {
                    readable.push(id);
                }
            }
            for id in readable {
                let mut stream = connection.recv_stream(id);
                let Ok(mut chunks) = stream.read(false) else { continue };
                while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                    received += chunk.bytes.len();
                }
                let _ = chunks.finalize();
            }
            while side == 1 && pushed < BUNDLES {
                let Some((id, sent)) = open.or_else(|| Some((connection.streams().open(Dir::Uni)?, 0)))
                else {
                    break;
                };
                let written = connection.send_stream(id).write(&bundle[sent..]).unwrap_or(0);
                open = Some((id, sent + written)).filter(|&(_, sent)| sent < BUNDLE_BYTES);
                if open.is_some() {
                    break;
                }
                connection.send_stream(id).finish().unwrap();
                pushed += 1;
            }
            for _ in 0..22 {
                buffer.clear();
                let Some(transmit) = connection.poll_transmit(now, 1, &mut buffer) else { break };
                datagrams[side] += 1;
                if random.f64() >= 0.1 {
                    let arrival = (now + Duration::from_millis(40), datagrams[0] + datagrams[1]);
                    in_flight.insert(arrival, (1 - side, buffer[..transmit.size].into()));
                }
            }
        }
    }
    let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - cpu_began).unwrap();
    println!(
        "{name}: {:.1} MB in {:?}, {datagrams:?} datagrams, CPU {cpu:?}",
        received as f64 / 1e6,
        now - began
    );
}

fn main() {
    for seed in 1..=3 {
        transfer("Cubic", Arc::new(CubicConfig::default()), seed);
        transfer("BBR", Arc::new(BbrConfig::default()), seed);
        transfer("a fixed window", Arc::new(Fixed), seed);
    }
}
