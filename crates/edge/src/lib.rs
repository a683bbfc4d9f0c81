//! The edge daemon: a caching reverse proxy that obeys purges.
