use std::time::Duration;

use larkspur_protocol::{
    Batch, Frame, Marks, Position, Positions, Read, Span, SpanSet, Stored, StoredOriginLeases, StoredTable,
    TableBatch,
};

/// An intake's disk. A test may hold its syncs, damage its fields, or clone it as a backup to restore.
#[derive(Clone)]
pub struct Disk {
    pub frames: Vec<Frame>,
    /// Raise `marks.discarded` to have retention drop frames at the next sync.
    pub marks: Marks,
    /// Raise it to have retention drop those frames as soon as the intake allows.
    pub expiring: Positions,
    /// In true time.
    pub marks_written: Option<Duration>,
    /// How far the machine's wall clock has been stepped forward since then.
    pub wall_clock_step: Duration,
    /// What the log's checkpoint records. Damage to `frames` leaves it alone.
    pub once_held: Positions,
    pub(super) ever_synced: Vec<SpanSet>,
    /// The batch that is written but not synced. A crash loses it.
    pub unsynced: Option<Batch>,
    /// The table's records, and the one that is not synced yet.
    pub table: Vec<Vec<u8>>,
    pub unsynced_table: Option<TableBatch>,
    /// The file of origin leases, and what is about to replace it.
    pub origin_leases: StoredOriginLeases,
    pub unsynced_origin_leases: Option<StoredOriginLeases>,
    /// While set, no sync completes.
    pub is_held: bool,
    /// While set, every sync fails.
    pub is_broken: bool,
}

impl Disk {
    pub fn empty(intakes: usize) -> Self {
        let marks = Marks::empty(intakes);
        Self {
            frames: Vec::new(),
            marks,
            expiring: Positions::default(),
            marks_written: None,
            wall_clock_step: Duration::ZERO,
            once_held: Positions::zero(intakes),
            ever_synced: vec![SpanSet::default(); intakes],
            unsynced: None,
            table: Vec::new(),
            unsynced_table: None,
            origin_leases: StoredOriginLeases::default(),
            unsynced_origin_leases: None,
            is_held: false,
            is_broken: false,
        }
    }

    pub fn without_log(&self) -> Self {
        Self { table: self.table.clone(), ..Self::empty(self.marks.fences.len()) }
    }

    pub fn open(&self, now: Duration) -> Stored {
        let marks_age =
            self.marks_written.map_or(Duration::ZERO, |written| now - written + self.wall_clock_step);
        let mut held: Vec<_> = self.marks.discarded.iter().copied().map(SpanSet::through).collect();
        self.frames.iter().for_each(|frame| held[usize::from(frame.stream)].insert(frame.span()));
        let is_end =
            |frame: &&Frame| held[usize::from(frame.stream)].spans().any(|it| it.through == frame.position);
        let ends = self.frames.iter().filter(is_end).cloned().collect();
        let mut chunks = vec![SpanSet::default(); held.len()];
        self.frames
            .iter()
            .for_each(|frame| chunks[usize::from(frame.stream)].insert(Span::at(frame.position)));
        Stored {
            marks: Marks { unneeded: None, ..self.marks.clone() },
            held,
            chunks,
            ends,
            once_held: self.once_held.clone(),
            marks_age,
        }
    }

    pub fn open_table(&self) -> StoredTable {
        StoredTable::from_records(self.table.iter().map(|record| record.clone().into()))
            .expect("the protocol reads its own records")
    }

    pub(super) fn commit_table(&mut self, batch: &TableBatch) {
        if batch.replaces_all {
            self.table.clear();
        }
        self.table.push(batch.parts.concat());
    }

    pub(super) fn commit(&mut self, now: Duration, batch: Batch) {
        if let Some(marks) = &batch.marks {
            self.ever_synced.resize_with(marks.fences.len(), SpanSet::default);
        }
        batch
            .frames
            .iter()
            .for_each(|frame| self.ever_synced[usize::from(frame.stream)].insert(frame.span()));
        self.frames.extend(batch.frames);
        if let Some(mut marks) = batch.marks {
            marks.discarded.raise_to(&self.marks.discarded);
            (self.marks, self.marks_written, self.wall_clock_step) = (marks, Some(now), Duration::ZERO);
        }
        let mut expired = self.expiring.clone();
        self.marks.droppable().iter().for_each(|droppable| expired.lower_to(droppable));
        self.marks.discarded.raise_to(&expired);
        for (synced, &through) in self.ever_synced.iter_mut().zip(self.marks.discarded.iter()) {
            synced.insert(Span { after: Position(0), through });
        }
        self.once_held.raise_to(&self.ever_synced.iter().map(SpanSet::prefix).collect());
    }

    pub(super) fn read(&self, read: Read) -> Vec<Frame> {
        let is_wanted = |frame: &&Frame| {
            frame.stream == read.stream
                && frame.span().intersection(read.span).is_some()
                && frame.position > self.marks.discarded[usize::from(read.stream)]
        };
        self.frames.iter().filter(is_wanted).cloned().collect()
    }
}
