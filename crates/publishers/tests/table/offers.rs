use larkspur_publishers::{ChangeRequest, Operation, Publishers, PublishersFile, TokenHash};

use crate::{Network, add_token, publisher, revoke, set_bound, set_hosts};

impl Network {
    fn offer(&self, request: u64, operation: Operation) -> Vec<u8> {
        let request = ChangeRequest { number: request, operations: vec![operation], ..Default::default() };
        self.intake.offers(&[request.into()], 1000).remove(0)
    }

    /// Makes `own` with all the offers that it can carry.
    fn run_carrying(&mut self, own: Operation, offers: &[Vec<u8>]) {
        let (base, alone) =
            (self.intake.version(), self.intake.plan(self.request(), &[own]).unwrap().encode());
        let change = self.intake.carry(base, &alone.public, &alone.secret, offers).unwrap_or(alone);
        self.intake.apply(base + 1, &change.public, &change.secret).unwrap();
        self.edge.apply(base + 1, &change.public, &[]).unwrap();
    }

    fn made<const N: usize>(&self, requests: [u64; N]) -> [Option<u64>; N] {
        requests.map(|request| self.intake.version_made_by(request))
    }
}

#[test]
fn one_version_makes_every_offer_that_fits_and_remembers_which() {
    let mut network = Network::with(&["a", "b", "c"]);
    let offers = [
        network.offer(1, revoke("a")),
        network.offer(2, set_hosts("a", &["x.example"])),
        network.offer(3, set_hosts("b", &["x.example"])),
        network.offer(4, Operation::Remove { id: "c".into() }),
        network.offer(5, add_token("a", "new")),
        b"not an offer".to_vec(),
    ];
    network.run_carrying(set_bound("a", 2), &offers);
    let snapshot = network.intake.snapshot();
    network.intake = Publishers::from_snapshot(2, &snapshot.public, &snapshot.secret).unwrap();

    assert_eq!(network.made([1, 2, 3, 4, 5]), [Some(2), Some(2), None, Some(2), Some(2)]);
    assert!([b"a", b"c"].iter().all(|token| network.intake.is_revoked(&TokenHash::of(*token))));
    assert_eq!(network.intake.by_id("a").unwrap().tokens, [TokenHash::of(b"new").into()]);
    let owner = network.edge.by_host("x.example").unwrap().publisher;
    assert_eq!((&*owner.id, owner.staleness_bound_s), ("a", Some(2)));
}

#[test]
fn an_offer_is_made_once() {
    let mut network = Network::with(&["a", "b"]);
    let offers = [network.offer(1, set_bound("a", 3)), network.offer(2, set_bound("a", 4))];
    network.run_carrying(set_bound("b", 2), &[&offers[..], &offers[..1]].concat());
    network.run_carrying(set_bound("b", 3), &offers);
    assert_eq!(network.made([1, 2]), [Some(2); 2]);
    assert_eq!(network.edge.by_id("a").unwrap().staleness_bound_s, Some(4));
}

#[test]
fn an_offer_that_its_own_intake_may_have_refused_or_found_needless_is_never_made() {
    let mut network = Network::with(&["a", "b"]);
    let offers = [network.offer(1, Operation::Add(publisher("c"))), network.offer(2, set_bound("a", 3))];
    network.run(&[Operation::Add(publisher("c")), set_bound("a", 3)]).unwrap();
    network.run_carrying(Operation::Remove { id: "c".into() }, &offers[..1]);
    assert_eq!(network.made([1]), [None]);

    let mut network = Network::with(&["a", "b"]);
    network.run(&[set_bound("a", 3)]).unwrap();
    network.run_carrying(set_bound("a", 5), &offers[1..]);
    network.run_carrying(set_bound("b", 5), &offers);
    assert_eq!(network.made([1, 2]), [None; 2]);
}

#[test]
fn a_carried_request_cannot_bring_back_a_token_that_the_change_revokes() {
    let mut network = Network::with(&["a", "b"]);
    network.push(&PublishersFile::new(Publishers::new([publisher("b")]).unwrap()), true).unwrap();
    let offers = [network.offer(1, add_token("b", "a"))];
    network.run_carrying(revoke("a"), &offers);
    assert_eq!(network.made([1]), [None]);
    assert!(network.intake.is_revoked(&TokenHash::of(b"a")));
}

#[test]
fn a_carried_request_that_reuses_an_id_begins_a_new_ownership() {
    let again = || Operation::Add(publisher("a").without_tokens());
    let mut network = Network::with(&["a", "b"]);
    assert!(
        network.run(&[Operation::Remove { id: "a".into() }, again()]).unwrap_err().contains("only after")
    );
    network.run(&[Operation::Remove { id: "a".into() }]).unwrap();
    network.run_carrying(set_bound("b", 2), &[network.offer(1, again())]);
    assert!(network.intake.by_id("a").is_some() && network.intake.ownership_began_ms("a") > 0);
}

#[test]
fn a_needless_request_that_may_be_repeated_is_carried_for_its_number() {
    let mut network = Network::with(&["a", "b"]);
    let operations = vec![set_hosts("a", &["a.example"])];
    let request = ChangeRequest { number: 1, author: None, operations, is_remembered: true };
    network.run_carrying(set_bound("b", 2), &network.intake.offers(&[request.into()], 1000));
    assert_eq!(network.made([1]), [Some(2)]);
}
