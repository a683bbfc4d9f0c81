//! How names are spelt where only ASCII will do.

use std::sync::Arc;

use arc_swap::ArcSwap;
use percent_encoding::{AsciiSet, CONTROLS, NON_ALPHANUMERIC, utf8_percent_encode};

/// A server's enrolled name, as a header can carry it. It changes with the server's keys.
#[derive(Clone)]
pub struct ReplyName(Arc<ArcSwap<&'static str>>);

impl ReplyName {
    pub fn spell(name: &str) -> String {
        utf8_percent_encode(name, CONTROLS).to_string()
    }

    /// Static, so that replies do not contend for a reference count.
    pub fn get(&self) -> &'static str {
        **self.0.load()
    }

    pub(crate) fn set(&self, name: &str) {
        let spelt = Self::spell(name);
        if spelt != self.get() {
            self.0.store(Arc::new(spelt.leak()));
        }
    }
}

impl From<&str> for ReplyName {
    fn from(name: &str) -> Self {
        Self(Arc::new(ArcSwap::from_pointee(Self::spell(name).leak())))
    }
}

/// How a city is spelt at the start of its nodes' names.
pub fn city_in_name(city: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
    utf8_percent_encode(city, ESCAPED).to_string()
}
