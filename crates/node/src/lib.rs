//! What both daemons share: configuration, the protocol thread, TLS and the admin port.
