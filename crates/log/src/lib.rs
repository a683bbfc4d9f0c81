//! An intake's durable log.
