//! A request that Traffic Server takes as from a transaction's reader, and whose reply it discards.

use std::ffi::c_int;
use std::ptr::null_mut;

use larkspur_policy::Spelling;

use crate::sys::*;
use crate::transaction::Transaction;

const LEFT_OUT: [&str; 6] = ["host", "connection", "content-length", "transfer-encoding", "range", "upgrade"];

/// It can be sent even after its transaction has lost its connection.
pub struct BackgroundRequest {
    sender: libc::sockaddr_in6,
    text: Vec<u8>,
}

impl BackgroundRequest {
    /// It has the transaction's headers after the lines in `more`, and no body.
    pub fn like(
        transaction: &Transaction,
        method: &[u8],
        scheme: &[u8],
        Spelling { host, target }: Spelling<'_>,
        more: &[u8],
    ) -> Option<Self> {
        let lines = transaction
            .request()?
            .to_text(|name| !LEFT_OUT.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes())));
        let first_line = [method, b" ", scheme, b"://", host, target, b" HTTP/1.1\r\n"].concat();
        let text = [&first_line, more, &lines, b"Host: ", host, b"\r\nConnection: close\r\n\r\n"].concat();
        Some(Self { sender: transaction.senders_endpoint()?, text })
    }

    pub fn send(&self) {
        let (sender, length) = ((&raw const self.sender).cast(), self.text.len() as c_int);
        // SAFETY: Traffic Server copies both the text and the address.
        unsafe {
            TSFetchUrl(self.text.as_ptr(), length, sender, null_mut(), NO_CALLBACK, FetchEvents::default())
        };
    }
}
