//! The intake daemon: purge APIs, admission and receipts.
