//! The rules of `proxy`, checked again with readers who speak HTTP/2.

#[path = "proxy"]
mod again {
    mod bodies;
    mod caching;
    mod credentials;
    mod forwarding;
    mod in_flight;
    mod matching;
    mod revalidation;
    mod storing;
    mod trailers;
    mod unconfirmed;
    mod validators;
    mod variants;
}
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "proxy/rig.rs"]
mod rig;

const READERS_SPEAK: http::Version = http::Version::HTTP_2;
