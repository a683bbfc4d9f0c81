//! Hosts on `quinn-proto`. Each reader connects to each source, which then writes to one stream without end.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use larkspur_types::Time;
use quinn_proto::congestion::ControllerFactory;
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint, ServerConfig, StreamId,
    TransportConfig,
};
use rustls::RootCertStore;
use rustls::pki_types::PrivatePkcs8KeyDer;

use crate::case::Case;
use crate::network::{BLOB_BYTES, DATAGRAM_BYTES, Datagram, Host, address};

/// As much as Larkspur's readers may have under way.
const WINDOW_BYTES: u32 = 16 << 20;

pub fn hosts(case: &Case, controller: Arc<dyn ControllerFactory + Send + Sync>) -> Vec<Box<dyn Host>> {
    let mut transport = TransportConfig::default();
    transport.congestion_controller_factory(controller).mtu_discovery_config(None);
    transport.initial_mtu(DATAGRAM_BYTES as u16).min_mtu(DATAGRAM_BYTES as u16);
    transport.initial_rtt(Duration::from_secs_f64(case.round_trip_ms.max(2.0) / 1e3));
    transport.send_window(WINDOW_BYTES.into()).stream_receive_window(WINDOW_BYTES.into());
    let transport = Arc::new(transport);

    let identity = rcgen::generate_simple_self_signed(["source".into()]).expect("the name is valid");
    let (certificate, key) =
        (identity.cert.der(), PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der()));
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone()).expect("it is a certificate");
    let mut client = ClientConfig::with_root_certificates(roots.into()).expect("there is a root");
    let mut server =
        ServerConfig::with_single_cert(vec![certificate.clone()], key.into()).expect("the key fits");
    client.transport_config(transport.clone());
    server.transport_config(transport);

    let zero = Instant::now();
    let host = |number| -> Box<dyn Host> {
        let is_source = number >= case.readers;
        let mut endpoint =
            Endpoint::new(Arc::default(), is_source.then(|| server.clone().into()), false, None);
        let connect = |source| {
            let (handle, connection) = endpoint
                .connect(zero, client.clone(), address(source), "source")
                .expect("the address is valid");
            (handle, (connection, None))
        };
        let connections =
            (case.readers..).take(if is_source { 0 } else { case.sources }).map(connect).collect();
        Box::new(QuicHost { zero, endpoint, connections, is_source, bytes_read: 0 })
    };
    (0..case.readers + case.sources).map(host).collect()
}

struct QuicHost {
    zero: Instant,
    endpoint: Endpoint,
    connections: BTreeMap<ConnectionHandle, (Connection, Option<StreamId>)>,
    is_source: bool,
    bytes_read: usize,
}

impl QuicHost {
    fn receive(&mut self, Datagram { came, from, bytes, .. }: Datagram) {
        let (came, buffer) = (self.zero + (came - Time::ZERO), &mut Vec::new());
        match self.endpoint.handle(came, from, None, None, bytes[..].into(), buffer) {
            Some(DatagramEvent::NewConnection(incoming)) => {
                if let Ok((handle, connection)) = self.endpoint.accept(incoming, came, buffer, None) {
                    self.connections.insert(handle, (connection, None));
                }
            }
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                self.connections.entry(handle).and_modify(|(connection, _)| connection.handle_event(event));
            }
            Some(DatagramEvent::Response(_)) | None => {}
        }
    }
}

/// Returns how many bytes had come, in any order.
fn read(connection: &mut Connection, stream: StreamId) -> usize {
    let mut stream = connection.recv_stream(stream);
    let Ok(mut chunks) = stream.read(false) else { return 0 };
    let bytes = std::iter::from_fn(|| chunks.next(usize::MAX).ok()?).map(|chunk| chunk.bytes.len()).sum();
    // The connection is polled next in any case.
    _ = chunks.finalize();
    bytes
}

impl Host for QuicHost {
    fn turn(&mut self, now: Time, inbox: Vec<Datagram>, send: &mut dyn FnMut(SocketAddr, &[u8])) {
        inbox.into_iter().for_each(|datagram| self.receive(datagram));
        let (now, mut buffer) = (self.zero + (now - Time::ZERO), Vec::new());
        for (connection, stream) in self.connections.values_mut() {
            if connection.poll_timeout().is_some_and(|due| due <= now) {
                connection.handle_timeout(now);
            }
            while connection.poll().is_some() {}
            match *stream {
                None if self.is_source => *stream = connection.streams().open(Dir::Uni),
                None => *stream = connection.streams().accept(Dir::Uni),
                Some(stream) if self.is_source => {
                    while connection.send_stream(stream).write(&[7; BLOB_BYTES]).is_ok() {}
                }
                Some(stream) => self.bytes_read += read(connection, stream),
            }
            while let Some(transmit) = connection.poll_transmit(now, 1, &mut buffer) {
                send(transmit.destination, &buffer[..transmit.size]);
                buffer.clear();
            }
        }
    }

    fn bytes_read(&self) -> usize {
        self.bytes_read
    }
}
