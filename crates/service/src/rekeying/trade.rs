//! How an edge follows a planned change of the intake key. Each ask for the packet key says which intake keys the edge
//! has, and an intake that is a step ahead offers it that step's.
//!
//! An edge goes on proving with the old key until some intake uses the new one, since only then do all accept it.

use larkspur_credentials::{Cipher, HeldKeys, IntakeKeys, KeyExchange, Mac, MacKey, ServerId};
use larkspur_publishers::RevokedEdges;

use super::messages::{Bid, KeyRequest};
use crate::secrets::{EdgeRing, random_bytes};

const OFFER: &str = "offer of an edge's keys";

/// An edge's side. An offer opens only with the exchange that asked for it, so none counts twice.
pub struct Trader {
    exchange: KeyExchange,
    public: [u8; 32],
}

impl Trader {
    pub fn new() -> Self {
        let exchange = KeyExchange::new(&random_bytes());
        Self { public: exchange.public(), exchange }
    }

    pub fn bid(&self, held: HeldKeys) -> Bid {
        Bid { held, exchange: self.public }
    }

    /// Takes an offer that was made under one of `keys`.
    pub fn accept(&mut self, sealed: &[u8], keys: &[MacKey]) -> Option<EdgeRing> {
        let offer = keys.iter().find_map(|key| Cipher::new(key).open(OFFER, sealed))?;
        let (theirs, hidden) = offer.split_first_chunk()?;
        let ring = postcard::from_bytes(&self.exchange.cipher(theirs)?.open(OFFER, hidden)?).ok()?;
        *self = Self::new();
        Some(ring)
    }
}

/// An intake's side. After a theft it has no key in common with any edge, so nothing is proven and nothing offered.
pub fn offer(ask: &KeyRequest, mac: &Mac, keys: &IntakeKeys, revoked: &RevokedEdges) -> Option<Vec<u8>> {
    let (edge, Bid { held, exchange: theirs }) = ask.edge.zip(ask.bid)?;
    let is_revoked = |id: ServerId| revoked.contains(id);
    if keys.is_abreast(held) || is_revoked(edge) {
        return None;
    }
    let own = keys.generations().into_iter().flatten().filter(|key| !is_revoked(key.id));
    let proof = own.map(|key| MacKey::new(&key.server_secret(edge))).find(|key| ask.is_proven(mac, key))?;
    let ring = postcard::to_stdvec(&EdgeRing::new(keys, edge, is_revoked)).expect("a Vec takes any write");
    let exchange = KeyExchange::new(&random_bytes());
    let hidden = exchange.cipher(&theirs)?.seal(OFFER, &ring);
    Some(Cipher::new(&proof).seal(OFFER, &[&exchange.public()[..], &hidden].concat()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secrets;
    use crate::rekeying::messages::RekeyMessage;

    #[test]
    fn an_offer_opens_once_and_not_for_whoever_later_gets_the_old_key() {
        let before = Secrets::generate();
        let (edge, mut trader) = (before.enrol("lima-1").unwrap(), Trader::new());
        let (keys, bid) = (edge.trading_keys(), Some(trader.bid(HeldKeys::of(edge.keys().intakes))));
        let from = ([192, 0, 2, 1], 7410).into();
        let ask = KeyRequest { edge: Some(edge.keys().id), nonce: 1, from, via: None, bid };
        let RekeyMessage::Ask(ask, mac) = RekeyMessage::ask(ask, &keys[0]) else { unreachable!() };
        let offer_of = |secrets: &Secrets| offer(&ask, &mac, &secrets.keys(), &RevokedEdges::default());
        assert!(offer_of(&before).is_none() && offer_of(&Secrets::generate().next_step()).is_none());
        let after = before.next_step();
        let sealed = offer_of(&after).unwrap();
        assert!(Trader::new().accept(&sealed, &keys).is_none());
        let traded = edge.with(trader.accept(&sealed, &keys).unwrap());
        assert_eq!(traded.next.unwrap().edge_key, after.enrol("lima-1").unwrap().edge_key);
        assert!(trader.accept(&sealed, &keys).is_none());
    }
}
