//! The purge gate: decides whether a cached copy may still be served.
