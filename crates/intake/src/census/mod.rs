//! How many servers each city should have: the most that it has had at once.
//!
//! Heads and intakes forget whoever is gone when they restart, and an outage would then look like a smaller
//! fleet. So `keeper` saves the `counts` on disk, and copies them from the other intakes. Only an operator lowers one.
//!
//! A count cannot tell one server from another, so `routes` also keeps a `register` of them by name.

pub mod counts;
pub mod keeper;
mod register;
pub mod registrar;
pub mod routes;
mod waits;
