//! Has only the first guarded cache on a request's way keep its page, since only that one knows the reader's URL.
//!
//! That cache marks its upstream request. A Traffic Server which gets the mark only relays, and leaves the reply its tags.
//! The mark is signed, or any reader could pass the cache and read tags. No answer's being right rests on it.

use larkspur_policy::{SharedGate, is_tag_header};

use crate::head::MessageHead;
use crate::stored;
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
    /// The upstream reply's tag headers. The cache in front needs them, even if this one's rules hide them from readers.
    tags: Vec<[Vec<u8>; 2]>,
    /// The cache in front would know neither the URLs nor the tags of those.
    pub has_other_pages: bool,
    /// A guarded cache behind has had a part in the reply. The cache in front must learn that, to check its own URLs.
    pub is_from_cache: bool,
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
        Some(Self { signer, tags: Vec::new(), has_other_pages: false, is_from_cache: false })
    }

    pub fn ask(&self, gate: &SharedGate, request: &mut MessageHead<'_>) -> Option<()> {
        mark(gate, &self.signer, request)
    }

    /// Call it both before and after other plugins see the reply.
    pub fn hear(&mut self, transaction: &Transaction, reply: &MessageHead<'_>) {
        self.tags.extend(reply.copy_lines(is_tag_header));
        // Otherwise compress would transform most replies, and no cache could keep them.
        transaction.request().iter_mut().for_each(|request| request.remove("Accept-Encoding"));
    }

    /// Call it after other plugins.
    pub fn deliver(&self, transaction: &Transaction, reply: &mut MessageHead<'_>) {
        for line @ [name, value] in &self.tags {
            if !reply.copy_lines(is_tag_header).contains(line) {
                reply.add(name, value);
            }
        }
        if self.is_from_cache {
            stored::hide_tags(reply, true);
        }
        if self.has_other_pages || transaction.is_transformed() {
            reply.set("Larkspur-CDN-Cache-Control", "no-store");
        }
    }
}
