//! Has a fetch that goes on from a shield to the origin come out as if it had gone straight there.
//!
//! Traffic Server runs every plugin's hooks for each attempt, on the same request, and keeps the transforms that they add
//! for each reply. So the request is put back as it was, and only one reply's transforms are used.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::bypass::Bypass;
use crate::head::{MessageHead, SavedRequest};
use crate::route::RuleShields;
use crate::transaction::Transaction;

/// What plugins choose a transform by.
#[derive(PartialEq)]
struct ReplyKind {
    status: u16,
    media_type: Vec<u8>,
    coding: Vec<u8>,
    is_template: bool,
}

impl ReplyKind {
    fn of(page: &MessageHead<'_>) -> Self {
        let line = |name| page.get(name).unwrap_or_default();
        Self {
            // That is how a range is stored.
            status: if page.status() == 206 { 200 } else { page.status() },
            media_type: line("Content-Type").iter().copied().take_while(|&byte| byte != b';').collect(),
            coding: line("Content-Encoding").into(),
            is_template: page.is_assembled(),
        }
    }
}

pub struct Attempts {
    rule: Arc<RuleShields>,
    /// As Traffic Server built it.
    request: Option<SavedRequest>,
    /// That of a reply which was dropped, or may yet be, after other plugins have seen it.
    shields_reply: Option<ReplyKind>,
    is_dropped_late: bool,
    bypass: Option<Bypass>,
    has_bypass: bool,
}

impl Attempts {
    pub fn new(rule: &Arc<RuleShields>) -> Self {
        let rule = Arc::clone(rule);
        Self {
            rule,
            request: None,
            shields_reply: None,
            is_dropped_late: false,
            bypass: None,
            has_bypass: false,
        }
    }

    /// Call it before other plugins see each request.
    pub fn begin(&mut self, request: &mut MessageHead<'_>) {
        match &self.request {
            Some(saved) => request.restore(saved),
            None => self.request = Some(request.save()),
        }
    }

    /// Call it before other plugins see a reply that is sure to be dropped.
    pub fn drop_at_once(&mut self, transaction: &Transaction, reply: &mut MessageHead<'_>) {
        // So that none takes it for a failure, or prepares the reader's head for a template.
        reply.set_status(204);
        reply.remove("X-Esi");
        self.bypass = (!self.rule.has_redirected.load(Relaxed)).then(|| Bypass::open(transaction));
    }

    /// Call it before other plugins see any other reply.
    pub fn hear(&mut self, transaction: &Transaction, reply: &MessageHead<'_>) {
        let renewed = transaction.copy().filter(|_| reply.status() == 304);
        let kind = Some(ReplyKind::of(renewed.as_ref().unwrap_or(reply)));
        if !self.is_dropped_late {
            self.shields_reply = kind;
        } else if self.shields_reply == kind && !transaction.is_redirected() {
            // Nothing comes before the dropped reply's transforms, so they stay, and this one's are passed.
            self.bypass = Some(Bypass::open(transaction));
        }
    }

    /// Call it once other plugins have seen each reply. If it returns false, the transaction must end with an error.
    #[must_use]
    pub fn settle(&mut self, transaction: &Transaction) -> bool {
        if let Some(bypass) = self.bypass.take() {
            bypass.close(transaction);
            self.has_bypass = true;
        }
        // Traffic Server aborts if it follows a plugin's redirect through any transform. So a rule that redirects adds none
        // to a refusal, and from now on needs no bypass for one.
        let is_redirected = transaction.is_redirected();
        if is_redirected {
            self.rule.has_redirected.store(true, Relaxed);
        }
        !(is_redirected && self.has_bypass)
    }

    pub fn drop_late(&mut self) {
        self.is_dropped_late = true;
    }

    /// If so, the reader's reply comes out of a transform even if the config has none.
    pub fn has_bypass(&self) -> bool {
        self.has_bypass
    }

    /// Whether a transform, if there is one, may have been chosen for another kind of reply.
    pub fn may_misfit(&self) -> bool {
        self.is_dropped_late && !self.has_bypass
    }
}
