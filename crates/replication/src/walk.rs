use larkspur_frame::Frame;
use larkspur_types::position::Position;
use larkspur_types::span::Span;
use larkspur_wire::CHUNK_FRAMES;

use crate::disk::Read;

/// Reads spans of the intake's own log, a chunk at a time.
#[derive(Default)]
pub(super) struct Walk {
    /// Each is read from its end, since only a frame shows where the one before it lies.
    pub unread: Vec<(u8, Span)>,
    reading: Option<Read>,
}

impl Walk {
    pub fn take_read(&mut self) -> Option<Read> {
        let &(stream, span) = self.unread.last().filter(|_| self.reading.is_none())?;
        let chunk_begins = Position(span.through.previous().0 / CHUNK_FRAMES * CHUNK_FRAMES);
        self.reading = Some(Read { stream, span: Span { after: span.after.max(chunk_begins), ..span } });
        self.reading
    }

    /// The frames that it has not given before, if the read was its own.
    pub fn handle_read<'a>(
        &mut self,
        read: Read,
        frames: &'a [Frame],
    ) -> Option<impl Iterator<Item = &'a Frame> + use<'a>> {
        self.reading.take_if(|reading| *reading == read)?;
        let frames = frames.iter().filter(move |frame| frame.position <= read.span.through);
        let reached = frames.clone().map(|frame| frame.span().after).min();
        self.unread.retain_mut(|(stream, span)| {
            if (*stream, span.through) == (read.stream, read.span.through) {
                span.through = reached.map_or(span.after, |reached| reached.min(read.span.after));
            }
            span.after < span.through
        });
        Some(frames)
    }
}
