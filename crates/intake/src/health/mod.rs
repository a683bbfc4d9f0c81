//! Troubles that the protocol's status cannot show: a city's heavy loss, another intake's failed disk, and servers
//! that fell silent before this intake started.

pub mod fleet_file;
pub mod record;
pub mod watch;
