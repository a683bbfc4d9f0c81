//! Requests to the admin port that only a holder of the secrets may make.
//!
//! The port has no TLS, so no credential travels. A request is signed for one body and one challenge,
//! which the node issued and takes once.

use std::collections::VecDeque;

use aws_lc_rs::{digest, hmac};
use axum::body::{Body, Bytes, to_bytes};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::Secrets;
use crate::secrets::random_bytes;

const MAX_CHALLENGES: usize = 1024;

/// The value of `Authorization` for a request with this body.
pub fn sign(secrets: &Secrets, challenge: &str, body: &[u8]) -> String {
    let signed = format!("Larkspur {challenge}.{}", body_hash(body));
    format!("{signed}.{}", hex::encode(hmac::sign(&secrets.admin_keys()[0], signed.as_bytes())))
}

fn body_hash(body: &[u8]) -> String {
    hex::encode(digest::digest(&digest::SHA256, body))
}

pub struct Verifier {
    keys: Mutex<Vec<hmac::Key>>,
    challenges: Mutex<VecDeque<String>>,
}

/// What a valid signature allows.
pub struct Permit<'a>(&'a str);

impl Verifier {
    pub(crate) fn new(secrets: &Secrets) -> Self {
        Self { keys: Mutex::new(secrets.admin_keys()), challenges: Mutex::default() }
    }

    pub(crate) fn set_secrets(&self, secrets: &Secrets) {
        *self.keys.lock() = secrets.admin_keys();
    }

    pub fn challenge(&self) -> String {
        let (challenge, mut issued) = (hex::encode(random_bytes::<16>()), self.challenges.lock());
        issued.truncate(MAX_CHALLENGES - 1);
        issued.push_front(challenge.clone());
        challenge
    }

    pub async fn signed_body(
        &self,
        headers: &HeaderMap,
        body: Body,
        limit: usize,
    ) -> Result<Bytes, (StatusCode, String)> {
        let refusal =
            || (StatusCode::UNAUTHORIZED, "the request is not signed with this intake's secrets".to_owned());
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let permit = header.and_then(|header| self.verify(header)).ok_or_else(refusal)?;
        let too_large = |_| (StatusCode::PAYLOAD_TOO_LARGE, format!("the limit is {limit} bytes"));
        let body = to_bytes(body, limit).await.map_err(too_large)?;
        permit.covers(&body).then_some(body).ok_or_else(refusal)
    }

    /// For a short question or command.
    pub async fn signed_json<T: DeserializeOwned>(
        &self,
        headers: &HeaderMap,
        body: Body,
    ) -> Result<T, (StatusCode, String)> {
        serde_json::from_slice(&self.signed_body(headers, body, 1 << 20).await?)
            .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
    }

    /// Needs only the header, so a stranger's body is never read.
    pub fn verify<'a>(&self, authorization: &'a str) -> Option<Permit<'a>> {
        let (signed, tag) = authorization.rsplit_once('.')?;
        let (challenge, hash) = signed.strip_prefix("Larkspur ")?.split_once('.')?;
        let tag = hex::decode(tag).ok()?;
        self.keys.lock().iter().find(|key| hmac::verify(key, signed.as_bytes(), &tag).is_ok())?;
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
    fn a_signature_is_good_for_one_body_once_and_at_one_node() {
        let secrets = Secrets::generate();
        let node = Verifier::new(&secrets);
        let header = sign(&secrets, &node.challenge(), b"body");
        assert!(Verifier::new(&secrets).verify(&header).is_none());
        assert!(node.verify(&header.replace(&body_hash(b"body"), &body_hash(b"other"))).is_none());
        let permit = node.verify(&header).unwrap();
        assert!(permit.covers(b"body") && !permit.covers(b"other"));
        assert!(node.verify(&header).is_none());
    }

    #[test]
    fn keys_one_step_of_a_rotation_apart_are_taken_and_the_old_one_ends_useless() {
        let takes = |node: &Secrets, signer: &Secrets| {
            let node = Verifier::new(node);
            node.verify(&sign(signer, &node.challenge(), b"")).is_some()
        };
        let first = Secrets::generate();
        let mut secrets = first.clone();
        for _ in 0..3 {
            let before = secrets.clone();
            secrets.rotate();
            assert!(takes(&before, &secrets) && takes(&secrets, &before));
        }
        assert!(!takes(&secrets, &first));
    }
}
