//! An edge that is told to stop finishes the replies that it has begun.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::sleep;
use std::time::Duration;

use larkspur_harness::Testbed;

const PATIENCE: Duration = Duration::from_secs(90);

fn skip_head(stream: TcpStream) -> BufReader<TcpStream> {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut stream = BufReader::new(stream);
    while stream.read_line(&mut String::new()).unwrap() > 2 {}
    stream
}

#[test]
fn sigterm_closes_the_port_lets_a_reply_finish_and_resets_one_that_never_does() {
    let origin = TcpListener::bind("127.0.0.1:0").unwrap();
    let origin_url = format!("http://{}", origin.local_addr().unwrap());
    let args = ["--servers", "1", "--intakes", "london", "--origin", &origin_url];
    let testbed = Testbed::start(env!("CARGO_BIN_EXE_larkspur"), &args).unwrap();
    let edge = testbed.manifest().unwrap().edges().next().unwrap().clone();
    let address = edge.http.strip_prefix("http://").unwrap();

    let begin = |version: &str| {
        let mut reader = TcpStream::connect(address).unwrap();
        write!(reader, "GET /{version} HTTP/{version}\r\nHost: p0.example\r\n\r\n").unwrap();
        let mut asked = skip_head(origin.accept().unwrap().0).into_inner();
        write!(asked, "HTTP/1.1 200 OK\r\nCache-Control: max-age=60\r\n\r\nstart").unwrap();
        (skip_head(reader), asked)
    };
    let (mut finishing, mut its_origin) = begin("1.1");
    let (mut endless, _its_origin) = begin("1.0");

    std::thread::scope(|scope| {
        let leave = format!(r#"{{"fault": "leave", "where": "{}", "for_ms": 600000}}"#, edge.name);
        let testbed = &testbed;
        scope.spawn(move || testbed.fault(&leave).unwrap());
        let pause = Duration::from_millis(10);
        let mut polls = (0..PATIENCE.div_duration_f32(pause) as u32).inspect(|_| sleep(pause));
        assert!(polls.any(|_| TcpStream::connect(address).is_err()), "the port never closed");

        write!(its_origin, " end").unwrap();
        drop(its_origin);
        let mut chunks = String::new();
        finishing.read_to_string(&mut chunks).unwrap();
        assert!(chunks.contains("start") && chunks.ends_with(" end\r\n0\r\n\r\n"), "{chunks:?}");

        let cut_short = endless.read_to_end(&mut Vec::new()).unwrap_err();
        assert_eq!(cut_short.kind(), std::io::ErrorKind::ConnectionReset);
    });
}
