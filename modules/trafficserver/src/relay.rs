//! Has only the first guarded cache on a request's way keep its page, since only that one knows the reader's URL.
//!
//! That cache marks its upstream request. A Traffic Server which gets the mark only relays, and leaves the reply its tags.
//! The mark is signed, or any reader could pass the cache and read tags. No answer's being right rests on it.

use larkspur_policy::SharedGate;

use crate::head::MessageHead;
use crate::transaction::Transaction;

/// A host of the reader's publisher, a space, and that publisher's signature of the request's URL.
pub const MARK: &str = "Larkspur-Relay";

fn mark_for(gate: &SharedGate, signer: &[u8], request: &MessageHead<'_>) -> Option<Vec<u8>> {
    let host = request.effective_host();
    let host = host.as_ref().map_or(&[][..], |host| host.as_bytes());
    let signature = gate.sign(signer, &[MARK.as_bytes(), host, &request.target()])?;
    Some([signer, format!(" {signature:016x}").as_bytes()].concat())
}

pub fn mark(gate: &SharedGate, signer: &[u8], request: &mut MessageHead<'_>) -> Option<()> {
    let mark = mark_for(gate, signer, request)?;
    request.set(MARK, mark);
    Some(())
}

/// A transaction whose request has the mark.
pub struct Relay {
    signer: Vec<u8>,
    /// Only the origin gets it. Otherwise compress would transform most replies, and no cache could keep them.
    accept_encoding: Option<Vec<u8>>,
    /// The cache in front would know neither the URLs nor the tags of those.
    pub has_other_pages: bool,
}

impl Relay {
    /// A plugin's own request has the mark of the one that it copies.
    pub fn of(gate: &SharedGate, request: &mut MessageHead<'_>, is_internal: bool) -> Option<Self> {
        let mark = request.get(MARK)?;
        let signer = mark.split(|&byte| byte == b' ').next()?.to_vec();
        if !is_internal && mark_for(gate, &signer, request).is_none_or(|true_mark| true_mark != mark) {
            request.remove(MARK);
            return None;
        }
        let accept_encoding = request.get("Accept-Encoding").map(Vec::from);
        request.remove("Accept-Encoding");
        Some(Self { signer, accept_encoding, has_other_pages: false })
    }

    pub fn ask(&self, gate: &SharedGate, request: &mut MessageHead<'_>) -> Option<()> {
        self.accept_encoding.iter().for_each(|codings| request.set("Accept-Encoding", codings));
        mark(gate, &self.signer, request)
    }

    pub fn deliver(&self, transaction: &Transaction, reply: &mut MessageHead<'_>) {
        if self.has_other_pages || transaction.is_transformed() {
            reply.set("Larkspur-CDN-Cache-Control", "no-store");
        }
    }
}
