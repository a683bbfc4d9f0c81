#[cfg(feature = "lab")]
pub mod cluster;
pub mod daemon;
pub mod operate;
#[cfg(feature = "lab")]
pub mod simulate;
