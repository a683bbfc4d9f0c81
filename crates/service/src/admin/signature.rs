//! Requests to the admin port that only a holder of the intake key may make.
//!
//! The port has no TLS, so no credential travels. A request is signed for one path, one body and one challenge,
//! which the node issued and takes once.

use std::collections::VecDeque;

use axum::body::{Bytes, to_bytes};
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use larkspur_credentials::{IntakeKeys, Mac, digest};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::Secrets;
use crate::secrets::random_bytes;

const MAX_CHALLENGES: usize = 1024;
const PURPOSE: &str = "admin request";
const UNSIGNED: &str = concat!(
    "the request is not signed with this intake's secrets, or the command is of another release than its ",
    env!("CARGO_PKG_VERSION")
);

/// The value of `Authorization` for a POST of this body to this path.
pub fn sign(secrets: &Secrets, challenge: &str, path: &str, body: &[u8]) -> String {
    let signed = format!("Larkspur {challenge}.{}", body_hash(body));
    format!("{signed}.{}", hex::encode(secrets.keys().shared().mac(PURPOSE, &(path, &signed)).0))
}

fn body_hash(body: &[u8]) -> String {
    hex::encode(digest(&[body]))
}

pub struct Verifier {
    /// An edge has none, and takes no signed request.
    keys: Option<IntakeKeys>,
    challenges: Mutex<VecDeque<String>>,
}

/// What a valid signature allows.
pub struct Permit<'a>(&'a str);

impl Verifier {
    pub(crate) fn new(keys: Option<&IntakeKeys>) -> Self {
        Self { keys: keys.cloned(), challenges: Mutex::default() }
    }

    pub fn challenge(&self) -> String {
        let (challenge, mut issued) = (hex::encode(random_bytes::<16>()), self.challenges.lock());
        issued.truncate(MAX_CHALLENGES - 1);
        issued.push_front(challenge.clone());
        challenge
    }

    pub async fn signed_body(&self, request: Request, limit: usize) -> Result<Bytes, (StatusCode, String)> {
        let refusal = || (StatusCode::UNAUTHORIZED, UNSIGNED.to_owned());
        let (request, body) = request.into_parts();
        let header = request.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let permit = header.and_then(|header| self.verify(request.uri.path(), header)).ok_or_else(refusal)?;
        let too_large = |_| (StatusCode::PAYLOAD_TOO_LARGE, format!("the limit is {limit} bytes"));
        let body = to_bytes(body, limit).await.map_err(too_large)?;
        permit.covers(&body).then_some(body).ok_or_else(refusal)
    }

    /// For a short question or command.
    pub async fn signed_json<T: DeserializeOwned>(
        &self,
        request: Request,
    ) -> Result<T, (StatusCode, String)> {
        serde_json::from_slice(&self.signed_body(request, 1 << 20).await?)
            .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
    }

    /// Needs only the header, so a stranger's body is never read.
    pub fn verify<'a>(&self, path: &str, authorization: &'a str) -> Option<Permit<'a>> {
        let (signed, tag) = authorization.rsplit_once('.')?;
        let (challenge, hash) = signed.strip_prefix("Larkspur ")?.split_once('.')?;
        let tag = Mac(hex::FromHex::from_hex(tag).ok()?);
        self.keys.as_ref().filter(|keys| keys.shared().verify(PURPOSE, &(path, signed), &tag))?;
        let mut issued = self.challenges.lock();
        let place = issued.iter().position(|open| open == challenge)?;
        issued.remove(place).map(|_| Permit(hash))
    }
}

impl Permit<'_> {
    pub fn covers(&self, body: &[u8]) -> bool {
        self.0 == body_hash(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_is_good_for_one_path_and_body_once_and_at_one_node() {
        let secrets = Secrets::generate();
        let node = Verifier::new(Some(&secrets.keys()));
        let header = sign(&secrets, &node.challenge(), "/a", b"body");
        assert!(Verifier::new(Some(&secrets.keys())).verify("/a", &header).is_none());
        assert!(node.verify("/a", &header.replace(&body_hash(b"body"), &body_hash(b"other"))).is_none());
        assert!(node.verify("/b", &header).is_none());
        let permit = node.verify("/a", &header).unwrap();
        assert!(permit.covers(b"body") && !permit.covers(b"other"));
        assert!(node.verify("/a", &header).is_none());
    }

    #[test]
    fn no_key_in_an_edges_file_signs_a_request() {
        let secrets = Secrets::generate();
        let (node, edge) = (Verifier::new(Some(&secrets.keys())), secrets.enrol("lima-1").unwrap());
        for intake_key in [edge.edge_key, edge.packet_key, edge.fingerprint_key, edge.intakes_public_key] {
            let signer = Secrets { intake_key, ..secrets.clone() };
            assert!(node.verify("/a", &sign(&signer, &node.challenge(), "/a", b"")).is_none());
        }
    }
}
