//! What HTTP says that a shared cache may do (RFC 9110, 9111 and 9213), as functions of headers.

pub mod conditional;
pub mod credentials;
pub mod fields;
pub mod freshness;
pub mod partition;
pub mod range;
pub mod tags;
pub mod vary;
