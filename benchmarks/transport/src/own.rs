//! Hosts on `larkspur-transport`. Unlike a node they authenticate nothing.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_transport::{Availability, Blob, BlobParts, Downloads, Received, TransferLimits, Uploads};
use larkspur_types::Time;

use crate::case::Case;
use crate::network::{BLOB_BYTES, DATAGRAM_BYTES, Datagram, Host, address};

const LIMITS: TransferLimits = TransferLimits { piece_bytes: DATAGRAM_BYTES - 64, blob_bytes: BLOB_BYTES };
/// The default of `catch_up_mbit_s`.
const MBIT_S: u32 = 850;

pub fn hosts(case: &Case) -> Vec<Box<dyn Host>> {
    let reader = |_| -> Box<dyn Host> {
        Box::new(Reader {
            downloads: Downloads::new(LIMITS, MBIT_S, 0),
            sources: (case.readers..).take(case.sources).map(address).collect(),
            round_trip: Duration::from_secs_f64(case.round_trip_ms / 1e3),
            begun: 0,
            whole: 0,
        })
    };
    let source = |_| -> Box<dyn Host> {
        let content = Blob::new(vec![7; BLOB_BYTES].into()).into();
        Box::new(Source { uploads: Uploads::new(LIMITS.piece_bytes, MBIT_S), content })
    };
    (0..case.readers).map(reader).chain((0..case.sources).map(source)).collect()
}

struct Reader {
    downloads: Downloads<u32>,
    sources: Vec<SocketAddr>,
    round_trip: Duration,
    begun: u32,
    whole: usize,
}

impl Host for Reader {
    fn turn(&mut self, now: Time, inbox: Vec<Datagram>, send: &mut dyn FnMut(SocketAddr, &[u8])) {
        for Datagram { came, from, bytes, .. } in inbox {
            let (header, bytes) = postcard::take_from_bytes(&bytes).expect("sources send only pieces");
            let ended = self.downloads.handle_piece(Received { came, from, header, bytes });
            self.whole += usize::from(matches!(ended, Some((_, Some(_)))));
        }
        loop {
            self.downloads
                .poll(now, |to, fetch| send(to, &postcard::to_stdvec(fetch).expect("it is plain data")));
            let begun_before = self.begun;
            for &source in &self.sources {
                if self.downloads.is_idle(source) && self.downloads.spare_bytes() > 0 {
                    self.begun += 1;
                    self.downloads.begin(now, self.begun, source, self.round_trip, BLOB_BYTES);
                }
            }
            if self.begun == begun_before {
                break;
            }
        }
    }

    fn bytes_read(&self) -> usize {
        self.whole * BLOB_BYTES + self.downloads.pieces_come(|_| true) * LIMITS.piece_bytes
    }
}

struct Source {
    uploads: Uploads<u32>,
    content: BlobParts,
}

impl Host for Source {
    fn turn(&mut self, now: Time, inbox: Vec<Datagram>, send: &mut dyn FnMut(SocketAddr, &[u8])) {
        for Datagram { came, from, bytes, .. } in inbox {
            self.uploads.handle_fetch(came, from, postcard::from_bytes(&bytes).expect("readers only fetch"));
        }
        let mut buffer = [0; DATAGRAM_BYTES];
        self.uploads.poll(
            now,
            |_| Availability::Ready(self.content.clone()),
            |to, _, piece, bytes| {
                let start = postcard::to_slice(&piece, &mut buffer).expect("a header is small").len();
                buffer[start..start + bytes.len()].copy_from_slice(bytes);
                send(to, &buffer[..start + bytes.len()]);
            },
        );
    }

    fn bytes_read(&self) -> usize {
        0
    }
}
