//! Takes a body past some of a transaction's transforms, since no call removes one.
//!
//! Transforms are chained in the order of their adding. An entrance is added before those that are to be passed, and an
//! exit after them. The entrance writes all that it gets to whatever follows the exit. The rest are only closed.

use std::ffi::c_int;
use std::ptr::null_mut;

use crate::sys::*;
use crate::transaction::Transaction;

/// The entrance, which lasts as long as its transaction.
pub struct Bypass(Handle);

/// The entrance's data. The exit has none.
struct Passage {
    exit: Handle,
    /// Both are null until the body begins.
    buffer: Handle,
    output: Handle,
}

impl Bypass {
    pub fn open(transaction: &Transaction) -> Self {
        let entrance = transaction.add_transform(pass);
        let passage = Box::new(Passage { exit: entrance, buffer: null_mut(), output: null_mut() });
        // SAFETY: no transform runs before the reply's hooks have ended. The handler frees the data.
        unsafe { TSContDataSet(entrance, Box::into_raw(passage).cast()) };
        Self(entrance)
    }

    /// Call it at the same hook of the same transaction.
    pub fn close(self, transaction: &Transaction) {
        // SAFETY: as above.
        unsafe { (*TSContDataGet(self.0).cast::<Passage>()).exit = transaction.add_transform(pass) };
    }
}

unsafe extern "C" fn pass(transform: Handle, event: c_int, _: Handle) -> c_int {
    // SAFETY: a transaction's transforms share its mutex, and the entrance is closed before those that follow it.
    unsafe {
        let passage = TSContDataGet(transform).cast::<Passage>();
        if TSVConnClosedGet(transform) != 0 {
            if !passage.is_null() {
                let Passage { buffer, .. } = *Box::from_raw(passage);
                (!buffer.is_null()).then(|| TSIOBufferDestroy(buffer));
            }
            TSContDestroy(transform);
        } else if let Some(passage) = passage.as_mut() {
            let (input, next) = (TSVConnWriteVIOGet(transform), TSTransformOutputVConnGet(passage.exit));
            if passage.output.is_null() {
                passage.buffer = TSIOBufferCreate();
                let reader = TSIOBufferReaderAlloc(passage.buffer);
                passage.output = TSVConnWrite(next, transform, reader, TSVIONBytesGet(input));
            }
            match event {
                TS_EVENT_ERROR => _ = TSContCall(TSVIOContGet(input), event, input),
                TS_EVENT_VCONN_WRITE_COMPLETE => TSVConnShutdown(next, 0, 1),
                _ => pump(input, passage.buffer, passage.output),
            }
        }
    }
    0
}

unsafe fn pump(input: Handle, buffer: Handle, output: Handle) {
    // SAFETY: the caller holds the transform's mutex, and its handles are live.
    unsafe {
        // A writer takes its buffer away when it wants to hear no more.
        let has_writer = !TSVIOBufferGet(input).is_null();
        let reader = TSVIOReaderGet(input);
        let bytes = if has_writer { TSVIONTodoGet(input).min(TSIOBufferReaderAvail(reader)) } else { 0 };
        if bytes > 0 {
            TSIOBufferCopy(buffer, reader, bytes, 0);
            TSIOBufferReaderConsume(reader, bytes);
            TSVIONDoneSet(input, TSVIONDoneGet(input) + bytes);
        }
        let has_ended = !has_writer || TSVIONTodoGet(input) <= 0;
        if has_ended {
            TSVIONBytesSet(output, TSVIONDoneGet(input));
        } else if bytes == 0 {
            return;
        }
        TSVIOReenable(output);
        if has_writer {
            let event = if has_ended { TS_EVENT_VCONN_WRITE_COMPLETE } else { TS_EVENT_VCONN_WRITE_READY };
            TSContCall(TSVIOContGet(input), event, input);
        }
    }
}
