use std::collections::VecDeque;

use larkspur_frame::Frame;
use larkspur_types::span::Span;
use larkspur_wire::ChunkName;

use crate::disk::Read;

/// Reads spans of the intake's own log, a chunk at a time and oldest first.
#[derive(Default)]
pub(super) struct Walk {
    unread: VecDeque<(u8, Span)>,
    reading: Option<Read>,
}

impl Walk {
    /// The spans must lie within [`crate::Stored::chunks`], since an epoch has far more positions than frames.
    pub fn add(&mut self, stream: u8, spans: impl Iterator<Item = Span>) {
        self.unread.extend(spans.map(|span| (stream, span)));
    }

    pub fn is_over(&self) -> bool {
        self.unread.is_empty() && self.reading.is_none()
    }

    pub fn take_read(&mut self) -> Option<Read> {
        let (stream, span) = self.unread.pop_front_if(|_| self.reading.is_none())?;
        let through = span.through.min(ChunkName { stream, position: span.after.next() }.whole().through);
        if through < span.through {
            self.unread.push_front((stream, Span { after: through, ..span }));
        }
        self.reading = Some(Read { stream, span: Span { through, ..span } });
        self.reading
    }

    /// The frames that it has not given before, if the read was its own.
    pub fn handle_read<'a>(
        &mut self,
        read: Read,
        frames: &'a [Frame],
    ) -> Option<impl Iterator<Item = &'a Frame> + use<'a>> {
        self.reading.take_if(|reading| *reading == read)?;
        Some(frames.iter().filter(move |frame| frame.position <= read.span.through))
    }
}
