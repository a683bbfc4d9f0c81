//! Clusters of real processes: starting them, breaking them and measuring them.
