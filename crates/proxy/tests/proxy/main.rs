//! The proxy between real sockets. Each test plays the origin, so it decides the order of events.

mod bodies;
mod caching;
mod capacity;
mod child;
mod connections;
mod credentials;
mod crowds;
mod forwarding;
mod in_flight;
mod matching;
mod memory;
mod origins;
mod outages;
mod races;
mod ranges;
mod requests;
mod revalidation;
mod rig;
mod sharing;
mod shield;
mod stale;
mod storing;
mod tiers;
mod trailers;
mod unconfirmed;
mod uploads;
mod validators;
mod variants;

const READERS_SPEAK: http::Version = http::Version::HTTP_11;
