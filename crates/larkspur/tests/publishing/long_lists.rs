//! `larkspur purge` with lists that a link or a rate limit cannot take at once.

use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::spawn;

use crate::command::{expect, purge};
use crate::site::{Site, page};

/// A way to the intake on which each connection breaks off after so many bytes, as if its time had run out.
fn thin_link(intake: &str, bytes: u64) -> String {
    let (listener, intake) = (TcpListener::bind("127.0.0.1:0").unwrap(), intake.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let relay = |from: &TcpStream, to: &TcpStream, bytes| {
        let (from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
        spawn(move || io::copy(&mut from.take(bytes), &mut to).and(to.shutdown(Shutdown::Both)));
    };
    spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(&intake).unwrap();
            relay(&client, &server, bytes);
            relay(&server, &client, u64::MAX);
        }
    });
    url
}

fn write_list(site: &Site, count: usize) -> (String, String) {
    let list: String = (0..count).map(|n| format!("https://p0.example/{n}\n")).collect();
    let file = site.testbed.dir().join("list").display().to_string();
    std::fs::write(&file, &list).unwrap();
    (file, list)
}

#[test]
fn a_list_goes_in_smaller_batches_if_a_large_one_does_not_get_through() {
    let site = Site::start();
    let (link, (file, list)) = (thin_link(site.intake(0), 40_000), write_list(&site, 6000));
    for (file, input) in [(&*file, ""), ("-", &*list)] {
        site.check(&["/0", "/2999", "/5999"].map(page), &[page("/other")], || {
            let (status, said) = purge(&[&link], site.token(), &["--wait", "--file", file], input);
            let counts = said.lines().filter_map(|line| line.strip_prefix("saved ")?.split(' ').nth(1));
            let saved: usize = counts.map(|count| count.parse::<usize>().unwrap()).sum();
            assert_eq!((status, saved), (0, 6000), "{said}");
        });
    }
}

#[test]
fn a_list_waits_out_what_its_earlier_batches_have_cost() {
    let site = Site::start();
    site.set("p0 --purges-per-s 250");
    let arguments = ["--timeout", "20", "--file", &write_list(&site, 10_001).0];
    expect(purge(&[site.intake(0)], site.token(), &arguments, ""), 0, ": 1 key");
}
