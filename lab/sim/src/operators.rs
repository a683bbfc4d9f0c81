//! Clients that change the table of publishers or the intakes, and one that keeps trying the revoked tokens.
//! They act between rounds, and reach every intake whatever the partitions.

use std::ops::Range;

use larkspur_scenario::{Change, ChangeRecord, Micros, OPERATOR_GAP_US, Plan, Save};

use crate::event::Input;
use crate::shared::Timebase;

/// An operator gives up on an intake after this long, and sends the same change to the next.
const TIMEOUT_NS: u64 = 3_000_000_000;

/// A request to change the table. Its number is the same in every retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableEdit {
    /// Makes the table that the load starts with.
    Prepare,
    /// An index into the plan's changes.
    Change(usize),
}

impl TableEdit {
    pub fn request(self) -> u64 {
        if let Self::Change(change) = self { change as u64 + 2 } else { 1 }
    }
}

struct Operator {
    edit: TableEdit,
    /// Where its latest try went.
    intake: usize,
    tried_ns: Option<u64>,
    retry_ns: u64,
    version: Option<u64>,
}

pub struct Operators<'plan> {
    plan: &'plan Plan,
    /// One for each change, and last the one that prepares the table.
    operators: Vec<Operator>,
    records: Vec<ChangeRecord>,
    /// The highest version that an intake has said is in force everywhere.
    done: u64,
    next_token_try_us: Micros,
    next_roster_wish_us: Micros,
}

impl<'plan> Operators<'plan> {
    pub fn new(plan: &'plan Plan) -> Self {
        let changes =
            plan.table.changes.iter().enumerate().map(|(number, it)| (TableEdit::Change(number), it.intake));
        let operators = changes
            .chain((!plan.table.is_empty()).then_some((TableEdit::Prepare, 0)))
            .map(|(edit, intake)| Operator { edit, intake, tried_ns: None, retry_ns: 0, version: None });
        let record = |(change, it): (usize, &Change)| ChangeRecord {
            change,
            sent_us: it.at_us,
            saved: None,
            done_us: None,
            routes_done_us: None,
        };
        let records = plan.table.changes.iter().enumerate().map(record).collect();
        Self {
            plan,
            operators: operators.collect(),
            records,
            done: 0,
            next_token_try_us: plan.start_us,
            next_roster_wish_us: 0,
        }
    }

    /// Whether the first table is in force everywhere. If that takes a first wait for leases, the load is to meet it.
    pub fn are_ready(&self) -> bool {
        let is_ready = |version| version <= self.done || self.plan.may_be_restored();
        self.operators.last().is_none_or(|last| last.version.is_some_and(is_ready))
    }

    /// Sends all that is due in the coming round.
    pub fn send(
        &mut self,
        timebase: Timebase,
        round_ns: Range<u64>,
        mut post: impl FnMut(u64, usize, Input),
    ) {
        let (table, intakes) = (&self.plan.table, self.plan.world.intakes().len());
        for number in 0..self.operators.len() {
            let change = table.changes.get(number);
            let waits =
                change.and_then(|it| it.follows).is_some_and(|it| self.operators[it].version.is_none());
            let operator = &mut self.operators[number];
            let due_ns = change.map_or(0, |change| timebase.true_ns(change.at_us));
            let at_ns = due_ns.max(operator.retry_ns).max(round_ns.start);
            if waits || operator.version.is_some() || at_ns >= round_ns.end {
                continue;
            }
            if operator.tried_ns.replace(at_ns).is_some() {
                operator.intake = (operator.intake + 1) % intakes;
            }
            operator.retry_ns = at_ns + TIMEOUT_NS;
            post(at_ns, operator.intake, Input::Edit(operator.edit));
        }

        self.send_roster_wishes(timebase, &round_ns, &mut post);

        let token_try_ns = timebase.true_ns(self.next_token_try_us);
        if token_try_ns < round_ns.end && table.revocations().next().is_some() {
            let at_ns = token_try_ns.max(round_ns.start);
            let started_us = timebase.harness_us(at_ns);
            (0..intakes).for_each(|intake| post(at_ns, intake, Input::TryTokens { started_us }));
            self.next_token_try_us = started_us + OPERATOR_GAP_US;
        }
    }

    /// They are repeated for good, since one that is granted already changes nothing.
    fn send_roster_wishes(
        &mut self,
        timebase: Timebase,
        round_ns: &Range<u64>,
        post: &mut impl FnMut(u64, usize, Input),
    ) {
        let (now_us, at_ns) = (self.next_roster_wish_us, timebase.true_ns(self.next_roster_wish_us));
        if at_ns >= round_ns.end {
            return;
        }
        self.next_roster_wish_us += OPERATOR_GAP_US;
        let (faults, intakes) = (&self.plan.schedule.faults, self.plan.world.intakes().len());
        for intake in 0..intakes {
            let last =
                faults.iter().rfind(|fault| fault.start_us <= now_us && fault.removed().contains(&intake));
            if let Some(is_wanted) = last.map(|fault| fault.end_us <= now_us) {
                let asked = (intake + 1 + (now_us as u64 * 1000 / TIMEOUT_NS) as usize) % intakes;
                post(at_ns.max(round_ns.start), asked, Input::ChangeRoster { intake, is_wanted });
            }
        }
    }

    /// `now_ns` is the end of the round in which the intake answered, with the version or a refusal.
    pub fn hear(
        &mut self,
        timebase: Timebase,
        now_ns: u64,
        intake: usize,
        edit: TableEdit,
        version: Option<u64>,
    ) {
        let is_waiting = |it: &&mut Operator| it.edit == edit && it.intake == intake && it.version.is_none();
        let Some(operator) = self.operators.iter_mut().find(is_waiting) else { return };
        (operator.version, operator.retry_ns) = (version, now_ns + OPERATOR_GAP_US as u64 * 1000);
        if let (TableEdit::Change(change), Some(version), Some(tried_ns)) = (edit, version, operator.tried_ns)
        {
            let [sent_us, at_us] = [tried_ns, now_ns].map(|true_ns| timebase.harness_us(true_ns));
            self.records[change].saved = Some(Save { intake, sent_us, at_us, version });
        }
    }

    /// An intake says that this version is in force everywhere.
    pub fn hear_done(&mut self, now_us: Micros, version: u64) {
        self.done = self.done.max(version);
        for record in &mut self.records {
            if record.saved.is_some_and(|saved| saved.version <= version) {
                record.done_us.get_or_insert(now_us);
            }
        }
    }

    /// An intake says that changes of origin are done through this version.
    pub fn hear_routes_done(&mut self, now_us: Micros, version: u64) {
        for record in self.records.iter_mut().filter(|it| it.saved.is_some_and(|it| it.version <= version)) {
            record.routes_done_us.get_or_insert(now_us);
        }
    }

    pub fn finish(self) -> Vec<ChangeRecord> {
        self.records
    }
}
