//! A later release runs beside this one.

use crate::network::{Net, kind, secs};

#[test]
fn only_a_broken_message_is_counted_as_malformed_and_not_one_of_a_new_kind() {
    let mut net = Net::new(1);
    let [server] = net.add_city("north");
    let packets = net.record(|net| net.run(secs(1)));
    let ask = packets.iter().find(|packet| packet.kind() == kind::ASK).unwrap();
    let header = ask.header();
    for (kind, malformed) in [(100, 0), (kind::ASK, 1)] {
        for node in [0, server] {
            net.inject(node, &[header, &[kind, 1, 2, 3]].concat());
            net.advance();
            assert_eq!(net.status(node).counters.malformed_messages, malformed);
        }
    }
}
