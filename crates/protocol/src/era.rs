//! Eras: how a stream says "remove every older copy".
//!
//! An intake that recovers while a peer is missing may lack purges that only that peer still holds. So it begins an
//! era, by skipping to an epoch that is a multiple of [`EPOCHS_IN_AN_ERA`]. Only a frame that spans the boundary can
//! carry an edge across it, and an edge that gets one empties its cache. That stands in for any lost purge.

use crate::span::Span;

/// Far more than an intake's restarts, and than a damaged log passes over, so that eras seldom begin by chance.
pub(crate) const EPOCHS_IN_AN_ERA: u32 = 1 << 14;

pub(crate) fn begins_era(span: Span) -> bool {
    span.after.epoch() / EPOCHS_IN_AN_ERA < span.through.epoch() / EPOCHS_IN_AN_ERA
}
