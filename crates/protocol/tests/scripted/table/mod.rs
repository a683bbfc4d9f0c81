//! The table of publishers. The network itself checks that versions agree, that servers get no secrets, and that
//! nobody is confirmed or trusted without a version that it should have.

mod agreement;
mod receipts;
mod spreading;

use crate::network::{Net, NodeId, Packet, kind};

fn add_loss(net: &mut Net, percent: u8, seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    net.drop_if(move |_| random.u8(..100) < percent);
}

fn carries_table(packet: &Packet) -> bool {
    matches!(packet.kind(), kind::TABLE_PARCEL | kind::TABLE_PIECE)
}

/// The server goes on getting purges and grants, but no content.
fn withhold_table(net: &mut Net, server: NodeId) {
    net.drop_if(move |packet| packet.to == server && carries_table(packet));
}

fn text(bytes: usize) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(bytes as u64);
    (0..bytes).map(|_| random.u8(b'a'..=b'z')).collect()
}
