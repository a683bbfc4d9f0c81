//! Turns an edit of a publishers file into a change. The file is never the truth: only what differs from the file
//! that it was made from counts.
//!
//! The table records each file that it takes up, so no edit is made twice, at whichever intake it arrives. An edit by
//! hand leaves no trace of what it was made from. It counts against the last file that is known to come before it, and
//! if it lacks what a later copy has brought in force, that stays and is reported.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::accidents::{Edit, End};
use crate::baseline::is_same_intake;
use crate::history::TakenFile;
use crate::three_way::{differences, has_only_lost_tokens, names};
use crate::{Baseline, Change, Publisher, Publishers, PublishersFile, Revision, Update};

const TOO_OLD: &str = "the table has changed too much since it was written to tell what was edited";
const FOREIGN: &str = "it was written from another network's table";
const UNRELATED: &str = "the file that it replaced was written from the table, and its `revision` shows neither that \
    nor another file that it was made from. So it may undo changes, as an old copy would";
const OLDER: &str = "it is an older copy than the file that it replaced, or was edited apart from it";

pub struct Merge {
    pub change: Change,
    /// Whether the table will then have every edit of the file, which so becomes the baseline.
    pub is_taken: bool,
    /// How the file will still differ from the table, if an operator must decide which is right.
    pub dispute: Option<String>,
}

/// The latest state of the file that a new one is known to come after.
struct Ancestor {
    publishers: Publishers,
    /// The table's version once it had that state's edits.
    version: u64,
    /// The new file was made from this very state, and not perhaps from an older copy.
    is_certain: bool,
    /// Its lines are in the order of the file that the intake had.
    is_in_order: bool,
}

impl Publishers {
    /// What `file` asks for, given the file that came before it on the same intake. `is_rewritten` tells whether
    /// anything has been written in that one's place, be it the same text.
    pub fn merge(
        &self,
        request: u64,
        file: &PublishersFile,
        baseline: Option<&Baseline>,
        is_rewritten: bool,
    ) -> Result<Merge> {
        file.require_whole()?;
        let successor = baseline.and_then(|baseline| baseline.successor(self, 0));
        let pulled = baseline.and_then(|baseline| baseline.pulled_before(file, self));
        let merge = self.merge_publishers(request, file, successor.as_ref().or(baseline), is_rewritten);
        let merge =
            merge.map_err(|error| match pulled.and_then(|_| self.spared_tokens(&file.publishers, self)) {
                Some(tokens) => anyhow!("{error:#}{tokens}"),
                None => error,
            })?;
        let mut change = match merge.is_taken || self.is_later_backup(file) {
            true => self.also_revoking_as(merge.change, &file.publishers)?,
            false => self.also_revoking_tokens_as(merge.change, file)?,
        };
        if let Some((taken, content)) = merge.record {
            let taken = TakenFile { holder: baseline.map_or(0, |it| it.holder), ..taken };
            change = self.also_recording(change, taken, &content)?;
        }
        let doubt = match pulled {
            Some(pulled) => self.after(self.version + 1, &change)?.unsettled(file, pulled),
            None => None,
        };
        let dispute =
            merge.dispute.into_iter().chain(doubt).reduce(|one, other| format!("{one}. And {other}"));
        Ok(Merge { change, is_taken: merge.is_taken, dispute })
    }

    /// Reports what a file with no revision lacks of the `pulled` version, and is in force. A generator never had that,
    /// but a program that edited the pulled file took it out, and the two can write the same bytes.
    pub(crate) fn unsettled(&self, file: &PublishersFile, pulled: u64) -> Option<String> {
        let past = self.as_of(pulled);
        let pulled = past.as_ref().unwrap_or(self);
        let names = self.lacked(&file.publishers, pulled)?;
        let tokens = self.spared_tokens(&file.publishers, pulled).unwrap_or_default();
        Some(format!(
            "it has no `revision`, and lacks changes to {names} that a file from `pull` or a command would have. They \
             stay in force beside its own edits. If it was made from such a file, restore that one's `revision`. If it \
             is generated, put \"revision\": \"0@0\" on its last line{tokens}"
        ))
    }

    /// Replaces the table with a file. The command then writes over it, so one from elsewhere is recorded for its next edit.
    pub fn plan_push(&self, request: u64, file: &PublishersFile) -> Result<Change> {
        let change = self.plan_replacement(request, &file.publishers)?;
        match file.mark().is_of_a_table() || change.updates.is_empty() {
            true => Ok(change),
            false => self.also_recording(change, TakenFile::of(file, false), &file.publishers),
        }
    }

    fn also_recording(&self, mut change: Change, taken: TakenFile, content: &Self) -> Result<Change> {
        let next = self.updated(self.version + 1, &change)?;
        let differing = content.updates_since(&next);
        let content = Some(next.patches_to(content, differing.iter().map(|(id, _)| id)));
        change.is_takeover |= change.is_empty();
        change.file = Some(TakenFile { content, ..taken });
        Ok(change)
    }

    /// For a file that is refused.
    pub fn revocations_in(&self, request: u64, file: &PublishersFile) -> Result<Change> {
        self.also_revoking_tokens_as(Change::new(request, Vec::new()), file)
    }

    /// A token's hash means the same whatever the file was made from, and wherever it ends. An edge's name and a
    /// publisher's ID do not, since the file may be another network's.
    fn also_revoking_tokens_as(&self, change: Change, file: &PublishersFile) -> Result<Change> {
        self.also_revoking_as(change, &Self { revoked: file.publishers.revoked.clone(), ..Self::default() })
    }

    /// Whether the file is from the same lost table as a backup that this one has taken up, and no older.
    fn is_later_backup(&self, file: &PublishersFile) -> bool {
        let (mark, taken) = (file.mark(), self.history.files().map(|taken| &taken.revision));
        let mut backups = taken.filter(|revision| revision.has_later_root_than(&Revision::default()));
        backups.any(|backup| mark.has_later_root_than(backup) || mark.extends(backup))
    }

    /// Whether the file was written from a table that is neither this one nor one that this was restored from.
    fn is_foreign(&self, file: &PublishersFile, baseline: Option<&Baseline>) -> bool {
        let (mark, own) = (file.mark(), baseline.map(|baseline| baseline.file.mark()));
        let known = self.history.files().map(|taken| &taken.revision).chain(&own);
        let earlier = Vec::from_iter(known.filter(|it| it.is_of_another_table(self.id())));
        let awaits_backup = self.is_unused() || self.history.follows_lost_table && earlier.is_empty();
        mark.is_of_another_table(self.id())
            && !awaits_backup
            && !earlier.iter().any(|it| it.shares_table_with(&mark))
    }

    fn is_unused(&self) -> bool {
        self.is_empty() && !self.history.is_edited
    }

    /// Whether the table has had every edit of the file, whoever made them.
    pub fn has_had(&self, file: &PublishersFile) -> bool {
        file.publishers.digest == self.digest || self.version_having(file).is_some()
    }

    fn merge_publishers(
        &self,
        request: u64,
        file: &PublishersFile,
        baseline: Option<&Baseline>,
        is_rewritten: bool,
    ) -> Result<Outcome> {
        if self.version == 0 {
            return self.take_over(request, file);
        }
        if self.is_foreign(file, baseline) {
            ensure!(baseline.is_none(), FOREIGN);
            let outcome = self.take_over(request, file)?;
            return Ok(Outcome {
                is_taken: false,
                dispute: outcome.dispute.or(Some(FOREIGN.into())),
                ..outcome
            });
        }
        let nothing = Outcome::taking(Change::new(request, Vec::new()));
        let unchanged = baseline.filter(|baseline| baseline.file.is_same(file) && !self.is_disputed(file));
        let had_at = unchanged.map(|baseline| baseline.version).or_else(|| self.version_having(file));
        if file.publishers.digest == self.digest {
            return Ok(if had_at.is_some() { nothing } else { nothing.recording(file, &file.publishers) });
        }
        if let Some(version) = had_at {
            if let Some(baseline) = baseline.filter(|_| is_rewritten || unchanged.is_none()) {
                self.refuse_older(file, version, baseline)?;
            }
            return Ok(nothing);
        }
        match self.ancestor(file, baseline)? {
            Some(ancestor) => self.edit(request, file, &ancestor),
            None => self.take_over(request, file),
        }
    }

    /// The version by which the table had every edit of the file, if it is on record.
    pub(crate) fn version_having(&self, file: &PublishersFile) -> Option<u64> {
        let (mark, digest, pulled) = (file.mark(), file.publishers.digest, file.version_in(self));
        if let Some(taken) = self.taken(&mark, digest) {
            return (!self.is_disputed(file)).then_some(taken.version);
        }
        if mark.is_sealed(digest) {
            let descendant = self.history.files().find(|taken| taken.revision.extends(&mark))?;
            return Some(descendant.version - 1);
        }
        (pulled > 0 && self.digest_at(pulled) == Some(digest)).then_some(pulled)
    }

    /// Whether it is the latest copy, and lacked an earlier one's edits. An intake that had that one can settle it.
    fn is_disputed(&self, file: &PublishersFile) -> bool {
        let mark = file.mark();
        let latest = self.copies_since(&mark, 0).next();
        latest.is_some_and(|it| it.is_partial && (it.digest, &it.revision) == (file.publishers.digest, &mark))
    }

    /// For a file whose edits the table had at `version`, and that has now been put in the baseline's place.
    fn refuse_older(&self, file: &PublishersFile, version: u64, baseline: &Baseline) -> Result<()> {
        let mark = file.mark();
        ensure!(version >= baseline.version || mark.has_later_root_than(&baseline.file.mark()), OLDER);
        if let Some(later) = self.copies_since(&mark, version + 1).next()
            && let Some(names) = self.content_of(later).and_then(|copy| self.lacked(&file.publishers, &copy))
        {
            bail!(
                "it is an older copy than the one that version {} took up, and differs in {names}",
                later.version
            );
        }
        Ok(())
    }

    fn ancestor(&self, file: &PublishersFile, baseline: Option<&Baseline>) -> Result<Option<Ancestor>> {
        let (mark, pulled) = (file.mark(), file.version_in(self));
        ensure!(pulled <= self.version, "it is from version {pulled}, which this intake lacks");
        let own = baseline.filter(|baseline| pulled <= baseline.file.version_in(self));
        if let Some(baseline) = own {
            let earlier = baseline.file.mark();
            if earlier.is_of_a_table() && !mark.is_of_a_table() {
                return self.ancestor_from_elsewhere(&mark, baseline.holder).map(Some);
            }
            let may_follow = mark.may_descend_from(&earlier) || mark.has_later_root_than(&earlier);
            ensure!(file.revision.is_none() || may_follow, OLDER);
        }
        // Every file that the commands have built descends from an empty one, which says nothing about it.
        let recorded = (self.copies_since(&mark, own.map_or(pulled, |baseline| baseline.version)))
            .find(|it| !it.is_partial && it.digest != 0 && mark.descends_from(&it.revision, it.digest));
        let (publishers, version, is_certain) = match (recorded, own) {
            (Some(taken), _) => (self.content_of(taken), taken.version, true),
            (None, Some(Baseline { file: before, version, .. })) => (
                Some(before.publishers.clone()).filter(|_| *version >= self.history.earliest),
                *version,
                mark.descends_from(&before.mark(), before.publishers.digest),
            ),
            (None, None) if pulled > 0 => (self.as_of(pulled), pulled, false),
            (None, None) => return Ok(None),
        };
        let is_in_order = recorded.is_none() && own.is_some();
        Ok(Some(Ancestor { publishers: publishers.context(TOO_OLD)?, version, is_certain, is_in_order }))
    }

    /// A command has written the table over this intake's file, and a generator or a master copy knows nothing of that.
    /// Its file follows the last one that it sent here, or that began or replaced the table.
    fn ancestor_from_elsewhere(&self, mark: &Revision, holder: u64) -> Result<Ancestor> {
        let is_certain = |taken: &TakenFile| mark.descends_from(&taken.revision, taken.digest);
        let mut copies = self.copies_since(mark, 0).filter(|it| !it.is_partial && it.digest != 0);
        let is_own = |taken: &TakenFile| taken.holder == 0 || is_same_intake(taken.holder, holder);
        let taken = copies.find(|it| is_certain(it) || is_own(it)).context(UNRELATED)?;
        let publishers = self.content_of(taken).context(TOO_OLD)?;
        Ok(Ancestor { publishers, version: taken.version, is_certain: is_certain(taken), is_in_order: false })
    }

    fn edit(&self, request: u64, file: &PublishersFile, ancestor: &Ancestor) -> Result<Outcome> {
        let (mark, wanted, pulled) = (file.mark(), &file.publishers, file.version_in(self));
        // A new publisher with an old ID must inherit nothing that the former one was given elsewhere.
        for (id, _) in self.former_lacked(wanted).filter(|&(_, &began_ms)| began_ms > 0) {
            let current = self.by_id(id);
            ensure!(
                current.is_none()
                    || has_only_lost_tokens(ancestor.publishers.by_id(id), current)
                    || differences(current, wanted.by_id(id)).is_empty(),
                "it gives the ID {id} to a new publisher, which conflicts with a change to the former one that was \
                 made elsewhere"
            );
        }
        // Nor may it get what was meant for the former one.
        for id in self.reused_since(ancestor.version) {
            let (edited, former) = (wanted.by_id(id), ancestor.publishers.by_id(id));
            ensure!(
                former.is_none() || edited == former || edited == self.by_id(id),
                "it edits {id}, but that ID has been given to a new publisher since the file was made"
            );
        }
        // Another intake may have taken up a later copy, of which this file has some edits, or all, or none.
        let latest = self.copies_since(&mark, ancestor.version).next();
        let (before, after) =
            match latest.filter(|it| it.is_partial || it.digest != ancestor.publishers.digest) {
                Some(latest) => {
                    let before = self.content_of(latest).context(TOO_OLD)?;
                    // Where both set a field, either may be the later. So that is a dispute too, and holds nothing back.
                    let after = before.with(before.updates_and_conflicts(&ancestor.publishers, wanted).0)?;
                    (before, after)
                }
                None => (ancestor.publishers.clone(), wanted.clone()),
            };
        let mut updates = after.updates_since(&before);
        updates.retain(|(id, record)| self.by_id(id) != record.as_ref());

        let edit = Edit { table: self, before: &before, after: &after, updates: &updates };
        let may_be_cut = ancestor.is_in_order && !mark.is_sealed(wanted.digest);
        edit.refuse_mass_removal(match (may_be_cut, &file.revision) {
            (true, _) => End::ShownByOrder(&ancestor.publishers, wanted),
            (false, Some(_)) => End::Marked,
            (false, None) => End::Unknown,
        })?;
        // Earlier releases kept no record, so any change of their time may have come from a copy of this file.
        let is_on_record = self.history.files().next().is_some_and(|first| first.version <= ancestor.version);
        let had_until = latest.map_or(ancestor.version, |latest| latest.version);
        let known_until = if ancestor.is_certain { ancestor.version } else { pulled };
        edit.refuse_old_copy(known_until, if is_on_record { had_until } else { u64::MAX })?;
        if before.digest != ancestor.publishers.digest {
            // `after` has the later copy's edits, which hide the file's age.
            let own = Edit { before: &ancestor.publishers, after: wanted, ..edit };
            own.refuse_old_copy(known_until, if is_on_record { ancestor.version } else { u64::MAX })?;
        }

        let dispute = self.lacked(wanted, &after).map(|names| {
            let tokens = self.spared_tokens(wanted, &after).unwrap_or_default();
            format!(
                "it lacks edits of {names} that came from another copy of it. They stay in force beside its own{tokens}"
            )
        });
        let change = self.plan_updates(request, self.updates_for(&before, &after)?)?;
        let outcome = Outcome { dispute, ..Outcome::taking(change) };
        let is_news = before.digest != after.digest || self.taken(&mark, wanted.digest).is_none();
        Ok(if is_news { outcome.recording(file, &after) } else { outcome })
    }

    /// The publishers in which `copy` differs from `file`, where the table does too.
    fn lacked(&self, file: &Self, copy: &Self) -> Option<String> {
        let mut lacked = copy.updates_since(file);
        lacked.retain(|(id, record)| {
            let own = file.by_id(id);
            !differences(own, record.as_ref()).is_disjoint(&differences(own, self.by_id(id)))
        });
        (!lacked.is_empty()).then(|| names(&lacked))
    }

    /// Names the tokens that `copy` added and `file` lacks. If they were taken out on purpose, they may have leaked.
    fn spared_tokens(&self, file: &Self, copy: &Self) -> Option<String> {
        let ids = self.working_tokens(file, copy)?;
        Some(format!(". These tokens that it lacks still work, until `larkspur token revoke`: {ids}"))
    }

    /// The IDs of the first few.
    pub fn tokens_lacked_by(&self, file: &Self) -> Option<String> {
        self.working_tokens(file, self)
    }

    fn working_tokens(&self, file: &Self, copy: &Self) -> Option<String> {
        let lacked = copy.updates_since(file).into_iter().flat_map(|(_, record)| record);
        let tokens = lacked.flat_map(|record| record.tokens.clone());
        let spared = tokens.filter(|it| file.by_token_hash(it).is_none() && !file.is_revoked(it));
        let spared = spared.filter(|token| self.by_token_hash(token).is_some());
        let ids = Vec::from_iter(spared.map(|token| (token.id(), ())));
        (!ids.is_empty()).then(|| names(&ids))
    }

    /// For a file of which nothing is known. The first with any publishers becomes the table. Until that
    /// table is edited, other intakes' files add the publishers that it lacks, so that no site goes dark.
    /// Their tokens stay out, since they may have been revoked in the first.
    fn take_over(&self, request: u64, file: &PublishersFile) -> Result<Outcome> {
        let wanted = &file.publishers;
        let change = |updates: Vec<Update>| -> Result<_> {
            Ok(Change { is_takeover: true, ..self.plan_updates(request, updates)? })
        };
        if self.is_unused() {
            return Ok(Outcome::taking(change(wanted.updates_since(self))?).recording(file, wanted));
        }
        if wanted.is_empty() || self.version_with(wanted.digest).is_some() {
            return Ok(Outcome::taking(change(Vec::new())?));
        }
        let mut updates = wanted.updates_since(self);
        let dispute =
            format!("it differs in {} from the table, which came from another file", names(&updates));
        let is_free = |new: &Publisher| {
            self.by_id(&new.id).is_none() && new.hosts.iter().all(|host| self.listed(host).is_none())
        };
        updates.retain(|(_, new)| !self.history.is_edited && new.as_deref().is_some_and(is_free));
        updates.iter_mut().flat_map(|(_, new)| new).for_each(|new| Arc::make_mut(new).tokens.clear());
        Ok(Outcome { is_taken: false, dispute: Some(dispute), ..Outcome::taking(change(updates)?) })
    }
}

/// A [`Merge`] before the file's revocations are added.
struct Outcome {
    change: Change,
    /// The file to record, and its content.
    record: Option<(TakenFile, Publishers)>,
    is_taken: bool,
    dispute: Option<String>,
}

impl Outcome {
    fn taking(change: Change) -> Self {
        Self { change, record: None, is_taken: true, dispute: None }
    }

    fn recording(self, file: &PublishersFile, content: &Publishers) -> Self {
        let is_partial = self.dispute.is_some();
        let content = if is_partial { content } else { &file.publishers };
        Self { record: Some((TakenFile::of(file, is_partial), content.clone())), ..self }
    }
}

impl TakenFile {
    fn of(file: &PublishersFile, is_partial: bool) -> Self {
        let (revision, digest) = (file.mark(), file.publishers.digest);
        Self { version: 0, holder: 0, revision, digest, is_partial, content: None }
    }
}
