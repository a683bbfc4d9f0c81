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
    came_unstorable: bool,
    bypass: Option<Bypass>,
    has_bypass: bool,
    may_misfit: bool,
    has_followed: bool,
}

impl Attempts {
    pub fn new(rule: &Arc<RuleShields>) -> Self {
        let rule = Arc::clone(rule);
        Self {
            rule,
            request: None,
            shields_reply: None,
            is_dropped_late: false,
            came_unstorable: false,
            bypass: None,
            has_bypass: false,
            may_misfit: false,
            has_followed: false,
        }
    }

    /// Call it before other plugins see each request.
    pub fn begin(&mut self, request: &mut MessageHead<'_>) {
        match &self.request {
            Some(saved) => request.restore(saved),
            None => self.request = Some(request.save()),
        }
    }

    /// Whether a reply that other plugins have yet to see will stay out of the cache, to go by the rule's past.
    /// A mistake costs one request to the origin, whose reply corrects it.
    pub fn expects_no_storing(&self, transaction: &Transaction) -> bool {
        !self.rule.has_widened.load(Relaxed) && !transaction.would_store()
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
        self.came_unstorable = !transaction.would_store();
        let renewed = transaction.copy().filter(|_| reply.status() == 304);
        let kind = Some(ReplyKind::of(renewed.as_ref().unwrap_or(reply)));
        if !self.is_dropped_late {
            self.shields_reply = kind;
        } else if self.shields_reply == kind {
            // Nothing comes before the dropped reply's transforms, so they stay, and this one's are passed.
            self.bypass = Some(Bypass::open(transaction));
            self.may_misfit = false;
        }
    }

    /// Call it once other plugins have seen each reply.
    pub fn settle(&mut self, transaction: &Transaction) {
        if let Some(bypass) = self.bypass.take() {
            bypass.close(transaction);
            self.has_bypass = true;
        }
        if self.came_unstorable && transaction.would_store() {
            self.rule.has_widened.store(true, Relaxed);
        }
        // No redirect survives a transform. So a rule that redirects adds none to a refusal, and needs no bypass for one.
        if transaction.is_redirected() {
            self.rule.has_redirected.store(true, Relaxed);
        }
    }

    pub fn drop_late(&mut self, transaction: &Transaction) {
        // For the same reason, a reply that is redirected leaves no transform behind.
        self.is_dropped_late = !transaction.is_redirected();
        self.may_misfit = self.is_dropped_late;
    }

    /// Whether a plugin's redirect would pass a transform that a dropped reply has left. Traffic Server would then abort.
    pub fn blocks_redirect(&self, transaction: &Transaction) -> bool {
        (self.is_dropped_late || self.has_bypass) && transaction.is_redirected()
    }

    /// Call it as Traffic Server looks up a redirect's target. The request is new, and the transforms stay.
    pub fn follow(&mut self) {
        (self.request, self.may_misfit, self.has_followed) = (None, self.is_dropped_late, true);
    }

    pub fn has_followed(&self) -> bool {
        self.has_followed
    }

    /// If so, the reader's reply comes out of a transform even if the config has none.
    pub fn has_bypass(&self) -> bool {
        self.has_bypass
    }

    /// Whether a transform, if there is one, may have been chosen for another kind of reply.
    pub fn may_misfit(&self) -> bool {
        self.may_misfit
    }
}
