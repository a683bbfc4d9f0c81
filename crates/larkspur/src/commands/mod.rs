pub mod cluster;
pub mod edge;
pub mod intake;
pub mod operate;
pub mod simulate;
