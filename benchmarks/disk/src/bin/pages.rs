//! `pages origin BYTES` serves pages that all differ, on port 8000.
//! `pages PORT BYTES COUNT SEED` reads each once, in a scattered order, and checks every byte.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Instant;

const READERS: usize = 64;

fn body(page: u64, bytes: usize) -> Vec<u8> {
    page.to_le_bytes().repeat(bytes / 8)
}

fn head(stream: &mut BufReader<&TcpStream>) -> String {
    let mut head = String::new();
    while stream.read_line(&mut head).is_ok_and(|length| length > 2) {}
    head
}

/// `/count` tells how many pages it has sent.
fn serve(mut socket: &TcpStream, bytes: usize) {
    static SENT: AtomicU64 = AtomicU64::new(0);
    let mut stream = BufReader::new(socket);
    while let Some(path) = head(&mut stream).split(' ').nth(1) {
        let page = path[1..].parse().inspect(|_| _ = SENT.fetch_add(1, Relaxed));
        let body = page.map_or_else(|_| SENT.load(Relaxed).to_string().into(), |page| body(page, bytes));
        let (name, length) = (&path[1..], body.len());
        let head = format!(
            "HTTP/1.1 200 OK\r\nCache-Control: max-age=86400\r\nETag: \"{name}\"\r\n\
            Surrogate-Key: page-{name} site\r\nContent-Length: {length}\r\n\r\n"
        );
        _ = socket.write_all(&[head.as_bytes(), &body].concat());
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let bytes = args[2].parse().unwrap();
    if args[1] == "origin" {
        for socket in TcpListener::bind("127.0.0.1:8000").unwrap().incoming().flatten() {
            socket.set_nodelay(true).unwrap();
            thread::spawn(move || serve(&socket, bytes));
        }
    }
    let [count, seed]: [u64; 2] = [3, 4].map(|place| args[place].parse().unwrap());
    let mut order = Vec::from_iter(0..count);
    order.sort_by_cached_key(|page| xxhash_rust::xxh3::xxh3_64_with_seed(&page.to_le_bytes(), seed));
    let (next, began) = (AtomicU64::new(0), Instant::now());
    let read = || {
        let socket = TcpStream::connect(format!("127.0.0.1:{}", args[1])).unwrap();
        let (mut stream, mut got, mut times) = (BufReader::new(&socket), vec![0; bytes], Vec::new());
        while let Some(&page) = order.get(next.fetch_add(1, Relaxed) as usize) {
            let asked = Instant::now();
            (&socket)
                .write_all(format!("GET /{page} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").as_bytes())
                .unwrap();
            let head = head(&mut stream);
            assert!(head.starts_with("HTTP/1.1 200"), "page {page}: {head}");
            stream.read_exact(&mut got).unwrap();
            times.push(asked.elapsed());
            assert!(got == body(page, bytes), "page {page} is wrong");
        }
        times
    };
    let mut times = thread::scope(|scope| {
        [(); READERS].map(|()| scope.spawn(read)).map(|it| it.join().unwrap()).concat()
    });
    let rate = count as f64 / began.elapsed().as_secs_f64();
    times.sort_unstable();
    println!("{rate:7.0} reads/s, p99 {:5.1} ms", times[times.len() * 99 / 100].as_secs_f64() * 1e3);
}
