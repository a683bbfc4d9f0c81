//! Troubles that the protocol's status cannot show: a city's heavy loss, another intake's failed disk, servers
//! that fell silent before this intake started, and drains that outlast their servers.

pub mod drains;
pub mod fleet_file;
pub mod record;
pub mod watch;
