//! Checks one request against a draft: whether its author may make it, and what it comes to.
//!
//! Rights are read from the draft. So nothing is done in a token's name in a version after the one that revokes it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use larkspur_keys::Host;
use larkspur_types::{Drain, DrainKind};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Objection::{Conflict, Forbidden, Limit, NotFound, Unexpected};
use crate::checksum::stored_bytes;
use crate::deeds::{Deed, MAX_FILE_ENTRIES, MAX_REQUEST_ENTRIES, deeds};
use crate::draft::Draft;
use crate::items::fields_of;
use crate::operators::{MAX_JOIN_S, MAX_OPERATORS};
use crate::request::taken;
use crate::revoked_edges::MAX_NAME_BYTES;
use crate::table::{revoked_for_good, unknown};
use crate::{
    AuditAction, Author, Change, ChangeRequest, Credential, Operation, OperatorRole, OperatorToken,
    Publisher, Publishers, Token, TokenHash, TokenTerms,
};

/// What a publisher can make of its own record, and an autoscaler of the operators' tokens. Any other operator is held only to the table's limits.
const MAX_OWN_TOKENS: usize = 100;
const MAX_OWN_BYTES: usize = 128 << 10;
const MAX_DRAINS: usize = 20_000;
/// A command works out a token's expiry by its own clock, which may be this far ahead of the intake's.
const MAX_CLOCK_LEAD_MS: u64 = 60_000;

enum Rights<'a> {
    /// A file, or a command beside an intake.
    All,
    Operator(&'a OperatorToken),
    /// A publisher's ID, and the token that it showed.
    Own(&'a str, Token),
}

struct Planner<'a> {
    draft: &'a Draft<'a>,
    rights: Rights<'a>,
    now_ms: u64,
    /// Each record as it now is, with the order in which it was first touched.
    touched: BTreeMap<String, (usize, Option<Publisher>)>,
    /// All but the updates.
    change: Change,
    notes: Vec<Deed<'a>>,
}

impl Draft<'_> {
    pub fn plan(&self, ChangeRequest { number, author, operations, .. }: &ChangeRequest) -> Result<Change> {
        let mut planner = Planner {
            draft: self,
            rights: self.rights(author.as_ref())?,
            now_ms: author.as_ref().map_or(0, |author| author.at_ms),
            touched: BTreeMap::new(),
            change: Change::new(*number, Vec::new()),
            notes: Vec::new(),
        };
        for operation in operations {
            planner.authorise(operation)?;
            planner.apply(operation)?;
        }
        let notes = std::mem::take(&mut planner.notes);
        let mut change = planner.finish()?;
        if let Some(author) = author {
            change.audit = self.table.entries_by(
                author,
                MAX_REQUEST_ENTRIES,
                deeds(self.table, &change, |id| self.by_id(id)).chain(notes),
            );
        }
        Ok(change)
    }

    fn rights(&self, author: Option<&Author>) -> Result<Rights<'_>> {
        let Some(Author { credential: Credential::Token(hash), at_ms, .. }) = author else {
            return Ok(Rights::All);
        };
        let own = || {
            let owner = self.holder(hash)?;
            let token = owner.limited(owner.token(hash)?);
            (!token.is_expired(*at_ms)).then_some(Rights::Own(&owner.id, token))
        };
        let works = |it: &OperatorToken| !self.is_revoked(&it.token.hash) && !it.token.is_expired(*at_ms);
        let operator = self.table.working_operator(hash);
        let operator = operator.filter(|it| works(it) && self.table.maker_of(it).is_none_or(works));
        let rights = operator.map(Rights::Operator).or_else(own);
        Ok(rights.ok_or_else(|| Forbidden.because("the token has expired or been revoked"))?)
    }
}

impl Publishers {
    /// Puts on record a change that takes a file or a server's copy, unless its author's token has been revoked meanwhile.
    pub fn audited(&self, mut change: Change, author: &Author) -> Result<Change> {
        Draft::new(self).rights(Some(author))?;
        if !change.is_empty() {
            let action = if change.file.is_some() { AuditAction::TakeFile } else { AuditAction::TakeCopy };
            let first = (action, None, format!("{} publishers differ", change.updates.len()));
            change.audit = self.entries_by(
                author,
                MAX_FILE_ENTRIES,
                [first].into_iter().chain(deeds(self, &change, |id| self.by_id(id))),
            );
        }
        Ok(change)
    }
}

impl Planner<'_> {
    fn authorise(&self, operation: &Operation) -> Result<()> {
        let is_allowed = match (&self.rights, operation) {
            (Rights::All, _) => true,
            (Rights::Operator(operator), _) => operation.is_open_to(operator),
            (Rights::Own(own, _), Operation::AddToken { id, .. }) => id == own,
            (Rights::Own(own, _), Operation::RevokeToken { id, .. }) => {
                id.as_ref().is_none_or(|id| id == own)
            }
            _ => false,
        };
        Ok(Forbidden.unless(is_allowed, || operation.role().is_needed())?)
    }

    fn apply(&mut self, operation: &Operation) -> Result<()> {
        match operation {
            Operation::Add(publisher) => {
                let is_new = self.record(&publisher.id).is_none();
                Conflict.unless(is_new, || format!("there is already a publisher {}", publisher.id))?;
                self.put(publisher.clone())?;
            }
            Operation::Put(publisher) => self.put(publisher.clone())?,
            Operation::Expect { id, etags } => {
                let found = self.record(id).as_ref().map(Publisher::etag);
                let is_named = |found: &String| etags.iter().any(|etag| etag == "*" || etag == found);
                Unexpected.unless(found.as_ref().map_or(etags.is_empty(), is_named), || match &found {
                    Some(etag) => format!("the publisher {id} exists, and its ETag is {etag}"),
                    None => unknown(id).to_string(),
                })?;
            }
            Operation::Set { id, fields } => fields.apply(self.existing(id)?),
            Operation::Remove { id } => {
                let tokens = std::mem::take(&mut self.existing(id)?.tokens);
                self.revoke_taken(id, tokens.iter().map(|token| token.hash));
                *self.record(id) = None;
            }
            Operation::AddToken { id, token } => self.add_token(id, token)?,
            Operation::RevokeToken { id, token_id } => self.revoke_token(id.as_deref(), token_id)?,
            Operation::AddOperator(operator) => self.add_operator(operator)?,
            Operation::RevokeOperator { token_id } => self.revoke_operator(token_id)?,
            Operation::RevokeEdges { names } => {
                names.iter().try_for_each(|name| crate::check_edge_name(name))?;
                self.change.revoked_edges.extend(names);
            }
            Operation::Drain(drain) => self.drain(drain)?,
            Operation::Approve {} | Operation::ApproveForced {} => self.change.is_approval = true,
            Operation::ApproveNew {} => {
                let table = self.draft.table;
                Conflict.unless(table.is_first_file() || !table.awaits_approval(), || {
                    "this is more than a first file, so the network may not be new. Repeat any lost changes, and \
                     approve them without --new"
                })?;
                if table.is_first_file() {
                    (self.change.is_approval, self.change.descent) =
                        (true, Some(crate::change::Descent::New));
                }
            }
            Operation::Note(action, detail) => self.notes.push((*action, None, detail.clone())),
        }
        Ok(())
    }

    fn drain(&mut self, drain @ Drain { kind, name, draining }: &Drain) -> Result<()> {
        ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "a name has 1 to {MAX_NAME_BYTES} bytes");
        let saved = &self.draft.table.drains;
        let count = saved.servers.len()
            + saved.cities.len()
            + self.draft.change.drains.len()
            + self.change.drains.len();
        Limit.unless(!draining || count < MAX_DRAINS, || {
            format!("{MAX_DRAINS} servers and cities can be draining: undrain some")
        })?;
        let action = if *draining { AuditAction::Drain } else { AuditAction::Undrain };
        let kind = if *kind == DrainKind::Server { "server" } else { "city" };
        self.notes.push((action, None, format!("{kind} {name}")));
        self.change.drains.push(drain.clone());
        Ok(())
    }

    fn put(&mut self, mut new: Publisher) -> Result<()> {
        let was_saved = self.draft.table.by_id(&new.id).is_some();
        ensure!(was_saved || !matches!(&*new.id, "." | ".."), "the id {:?} cannot be part of a URL", new.id);
        let record = self.record(&new.id);
        // The history tells the holders of an ID apart by the version between them.
        Conflict.unless(record.is_some() || !was_saved, || {
            format!("{} can be added again only after the change that removes it", new.id)
        })?;
        if let Some(old) = record.take() {
            new.tokens.retain(|token| !old.tokens.contains(token));
            new.tokens.splice(..0, old.tokens);
        }
        *record = Some(new);
        Ok(())
    }

    fn add_token(&mut self, id: &str, token: &Token) -> Result<()> {
        let Rights::Own(_, maker) = &self.rights else {
            self.existing(id)?.tokens.push(token.clone());
            return Ok(());
        };
        token.check()?;
        let token = Token::new(token.hash, token.made_by(maker));
        Forbidden
            .unless(token.is_within(maker), || "a token cannot make one that is wider or lives longer")?;
        // Its ID stands for it in the history and in revocations, and its maker chose the hash.
        let is_unique = self.draft.tokens_named(token.hash.id_bytes()).next().is_none();
        Conflict.unless(is_unique, || "another token has had that ID")?;
        let (now_ms, record) = (self.now_ms, self.existing(id)?);
        // A clock that is wrong must revoke nothing, so expired tokens stay until their room is needed.
        let is_full = record.tokens.len() >= MAX_OWN_TOKENS;
        let expired = record.take_tokens(|token| is_full && token.is_expired(now_ms));
        record.tokens.push(token);
        let bytes: usize = record.tokens.iter().map(|it| stored_bytes(&(it.hash.0, fields_of(it)))).sum();
        Limit.unless(record.tokens.len() <= MAX_OWN_TOKENS && bytes <= MAX_OWN_BYTES, || {
            let kib = MAX_OWN_BYTES >> 10;
            format!(
                "a publisher can make tokens until it has {MAX_OWN_TOKENS}, or {kib} KiB of them: revoke some"
            )
        })?;
        self.revoke_taken(id, expired);
        Ok(())
    }

    /// Revoking a token again succeeds, so that the request can be repeated to wait for the first.
    fn revoke_token(&mut self, id: Option<&str>, token_id: &str) -> Result<()> {
        let (draft, wanted) = (self.draft, TokenHash::parse_id(token_id));
        let (id, own) = match &self.rights {
            Rights::Own(id, token) => (Some(*id), Some(token.clone())),
            Rights::All | Rights::Operator(_) => (id, None),
        };
        let is_its = |owner: &str| id.is_none_or(|id| id == owner);
        let mut named = Vec::from_iter(wanted.into_iter().flat_map(|wanted| draft.tokens_named(wanted)));
        named.retain(|hash| draft.holder(hash).is_none_or(|owner| is_its(&owner.id)));
        if named.is_empty() && own.is_none() {
            // The token of a publisher that a file removed could come back with it.
            let formers = draft.table.former_publishers.iter().filter(|former| is_its(&former.id));
            named
                .extend(formers.flat_map(|it| &it.stopped_tokens).filter(|it| Some(it.id_bytes()) == wanted));
        }
        NotFound.unless(!named.is_empty(), || match id {
            Some(id) => format!("{id} has no token with that ID"),
            None => "no publisher has that token: `larkspur token list` shows the IDs".into(),
        })?;
        for hash in named {
            self.change.revoked.push(hash);
            let Some(owner) = draft.holder(&hash) else { continue };
            Forbidden.unless(
                own.as_ref().is_none_or(|own| owner.tokens_under(own).any(|it| it.hash == hash)),
                || "this token can revoke only itself and those that were made from it",
            )?;
            if let Some(record) = self.record(&owner.id) {
                let taken = record.take_tokens(|token| token.hash == hash);
                self.revoke_taken(&owner.id, taken);
            }
        }
        Ok(())
    }

    /// A hash that this very request gave the publisher has not been checked, and may be somebody else's.
    fn revoke_taken(&mut self, id: &str, taken: impl IntoIterator<Item = TokenHash>) {
        let was_its = |hash: &TokenHash| self.draft.holder(hash).is_some_and(|owner| owner.id == id);
        self.change.revoked.extend(taken.into_iter().filter(was_its));
    }

    fn autoscaler(&self) -> Option<&Token> {
        match self.rights {
            Rights::Operator(it) if it.role == OperatorRole::Autoscaler => Some(&it.token),
            _ => None,
        }
    }

    /// The join token as the table keeps it, if this autoscaler has room for it.
    fn join_token_of(&self, maker: &Token, token: &Token) -> Result<OperatorToken> {
        let draft = self.draft;
        let all = draft.table.operators().chain(&draft.change.operators).chain(&self.change.operators);
        let (id, parent) = (token.hash.id_bytes(), Some(maker.hash.id()));
        let (mut is_unique, mut live) = (draft.tokens_named(id).next().is_none(), 0);
        for OperatorToken { token, .. } in all {
            is_unique &= token.hash.id_bytes() != id;
            live += usize::from(token.parent == parent && !token.is_expired(self.now_ms));
        }
        // A revocation goes by the ID, and the autoscaler may have chosen the hash.
        Conflict.unless(is_unique, || "another token has had that ID")?;
        Limit.unless(live < MAX_OWN_TOKENS, || {
            format!("an autoscaler can have {MAX_OWN_TOKENS} join tokens: revoke some, or let them expire")
        })?;
        let expires_at_ms = token.expires_at_ms.map(|at| at.min(maker.expires_at_ms.unwrap_or(at)));
        let terms = TokenTerms { expires_at_ms, parent, ..TokenTerms::clone(token) };
        Ok(OperatorToken { token: Token::new(token.hash, terms), role: OperatorRole::Join })
    }

    fn add_operator(&mut self, operator: &OperatorToken) -> Result<()> {
        let own = self.autoscaler().map(|maker| self.join_token_of(maker, &operator.token)).transpose()?;
        let operator = own.as_ref().unwrap_or(operator);
        operator.check()?;
        let latest_ms = self.now_ms + 1000 * u64::from(MAX_JOIN_S) + MAX_CLOCK_LEAD_MS;
        // An edit of a file has no author, and so no time.
        ensure!(
            operator.role != OperatorRole::Join || self.now_ms == 0 || operator.token.is_expired(latest_ms),
            "a join token must expire within {MAX_JOIN_S} s"
        );
        let count = self.draft.table.operators().len()
            + self.draft.change.operators.len()
            + self.change.operators.len();
        // Programs make join tokens all the time, so expired ones give up their room when it is needed.
        let is_spent = |it: &&OperatorToken| {
            count >= MAX_OPERATORS && it.role == OperatorRole::Join && it.token.is_expired(self.now_ms)
        };
        let spent = Vec::from_iter(self.draft.table.operators().filter(is_spent).map(|it| it.token.hash));
        self.change.revoked.extend(&spent);
        Limit.unless(count - spent.len() < MAX_OPERATORS, || {
            format!("operators can have {MAX_OPERATORS} tokens: revoke some")
        })?;
        self.change.operators.push(operator.clone());
        Ok(())
    }

    fn revoke_operator(&mut self, token_id: &str) -> Result<()> {
        let (draft, wanted) = (self.draft, TokenHash::parse_id(token_id));
        let live =
            draft.table.operators().map(|it| it.token.hash).filter(|hash| Some(hash.id_bytes()) == wanted);
        let dead =
            wanted.into_iter().flat_map(|id| draft.tokens_named(id)).filter(|hash| draft.is_revoked(hash));
        let named = Vec::from_iter(live.chain(dead));
        NotFound.unless(
            !named.is_empty(),
            || "no operator has that token: `larkspur operator list` shows the IDs",
        )?;
        let is_others = |own: &Token| {
            let mut live = named.iter().filter_map(|hash| draft.table.operator(hash));
            live.any(|it| it.autoscaler() != Some(own.hash.id()))
        };
        Forbidden.unless(
            !self.autoscaler().is_some_and(is_others),
            || "an autoscaler can revoke only its own token and its join tokens",
        )?;
        self.change.revoked.extend(named);
        Ok(())
    }

    fn record(&mut self, id: &str) -> &mut Option<Publisher> {
        let order = self.touched.len();
        let current = || (order, self.draft.by_id(id).map(|publisher| Publisher::clone(publisher)));
        &mut self.touched.entry(id.to_owned()).or_insert_with(current).1
    }

    fn existing(&mut self, id: &str) -> Result<&mut Publisher> {
        Ok(self.record(id).as_mut().ok_or_else(|| unknown(id))?)
    }

    fn finish(mut self) -> Result<Change> {
        for record in self.touched.values_mut().flat_map(|(_, record)| record) {
            if self.draft.has_hosts_of(record) { record.normalise_terms()? } else { record.normalise()? }
        }
        self.touched.values().flat_map(|(_, record)| record).try_for_each(|it| self.check_prefixes(it))?;
        self.revoke_unclaimed();
        self.revoke_descendants();
        self.change.revoked.sort_unstable();
        self.check_claims()?;
        let Self { draft, touched, mut change, .. } = self;
        change.revoked.retain(|token| !draft.is_revoked(token));
        change.revoked.dedup();
        let mut touched = Vec::from_iter(touched);
        touched.sort_unstable_by_key(|(_, (order, _))| *order);
        change.updates = touched.into_iter().map(|(id, (_, record))| (id, record.map(Arc::new))).collect();
        change.updates.retain(|(id, publisher)| draft.by_id(id) != publisher.as_ref());
        change.revoked_edges = change.revoked_edges.without(&draft.table.revoked_edges);
        Ok(if change.is_approval { draft.table.provenance.approving(change) } else { change })
    }

    /// Revokes the stopped tokens whose publishers have come back without them.
    fn revoke_unclaimed(&mut self) {
        let (draft, records) = (self.draft, self.touched.values().flat_map(|(_, record)| record));
        let operators = self.change.operators.iter().map(|it| &it.token);
        let claimed = records.clone().flat_map(|record| &record.tokens).chain(operators);
        let claimed = LazyCell::new(|| FxHashSet::from_iter(claimed.map(|token| token.hash)));
        let stopped = records.flat_map(|record| draft.table.stopped_tokens(&record.id));
        self.change.revoked.extend(stopped.filter(|it| !claimed.contains(it) && draft.holder(it).is_none()));
    }

    fn revoke_descendants(&mut self) {
        let draft = self.draft;
        let records = self.touched.values().flat_map(|(_, record)| record);
        let is_claimed = |hash: &TokenHash| records.clone().any(|record| record.token(hash).is_some());
        let mut family = draft.table.with_descendants(self.change.revoked.iter().copied(), None, is_claimed);
        self.change.revoked.iter().for_each(|named| _ = family.remove(named));
        for id in BTreeSet::from_iter(family.iter().filter_map(|hash| Some(&draft.holder(hash)?.id))) {
            let taken =
                self.record(id).as_mut().map(|it| it.take_tokens(|token| family.contains(&token.hash)));
            self.revoke_taken(id, taken.unwrap_or_default());
        }
        self.change.revoked.extend(family);
    }

    /// A new prefix must be on a host that the publisher can purge. An older one may outlast its host.
    fn check_prefixes(&self, record: &Publisher) -> Result<()> {
        let (id, hosts) = (&record.id, LazyCell::new(|| FxHashSet::from_iter(&record.hosts)));
        let owns = |host: &Host| {
            let mut names =
                [host.clone()].into_iter().chain(host.wildcards()).map(|it| it.as_str().to_owned());
            let listed = names.find(|name| hosts.contains(name) || self.draft.lister(name, id).is_some());
            listed.is_some_and(|name| hosts.contains(&name))
        };
        for token in record
            .tokens
            .iter()
            .filter(|it| it.scope.prefixes.is_some() && self.draft.holder(&it.hash).is_none())
        {
            for prefix in token.scope.prefixes.iter().flatten() {
                let is_inherited = matches!(&self.rights, Rights::Own(_, maker) if maker.scope.prefixes == token.scope.prefixes);
                let host = prefix.host()?;
                ensure!(
                    is_inherited || owns(&host) || record.www_alias && owns(&host.www_twin()),
                    "the host of the prefix {:?} is not one of {id}'s",
                    prefix.as_str()
                );
            }
        }
        Ok(())
    }

    /// Each host and token must have one owner.
    fn check_claims(&self) -> Result<()> {
        let (draft, mut hosts, mut tokens) = (self.draft, FxHashMap::default(), FxHashMap::default());
        let records = self.touched.values().flat_map(|(_, record)| record);
        let untouched = |owner: Option<&Arc<Publisher>>| {
            owner.map(|it| it.id.clone()).filter(|id| !self.touched.contains_key(id))
        };
        let (settled, claimants): (Vec<_>, Vec<_>) = records.clone().partition(|it| draft.has_hosts_of(it));
        let settled = FxHashSet::from_iter(settled.into_iter().map(|it| &it.id));
        let keeps_hosts = |id: &&String| settled.contains(id) || !self.touched.contains_key(*id);
        for (record, host) in claimants.into_iter().flat_map(|it| it.hosts.iter().map(move |host| (it, host)))
        {
            let lister = || draft.lister(host, &record.id).map(|it| &it.id).filter(keeps_hosts);
            if let Some(owner) = hosts.insert(host, &record.id).or_else(lister) {
                return Err(taken("host", host, owner).into());
            }
        }
        let held = records.flat_map(|it| it.tokens.iter().map(|token| (&*it.id, token.hash)));
        for (claimant, hash) in
            held.chain(self.change.operators.iter().map(|it| ("an operator", it.token.hash)))
        {
            let rival = tokens.insert(hash, claimant).or(draft.is_operators(&hash).then_some("an operator"));
            if let Some(owner) = rival.map(String::from).or_else(|| untouched(draft.holder(&hash))) {
                return Err(taken("token", &hash.id(), &owner).into());
            }
            if draft.is_revoked(&hash) || self.change.revoked.binary_search(&hash).is_ok() {
                return Err(revoked_for_good(&hash).into());
            }
        }
        Ok(())
    }
}
