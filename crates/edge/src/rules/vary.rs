use http::header::{ACCEPT_ENCODING, ACCEPT_LANGUAGE, VARY};
use http::{HeaderMap, HeaderName};
use smallvec::SmallVec;

use super::fields::{self, X_FORWARDED_FOR};

type Value = Option<SmallVec<[u8; 64]>>;

/// The request headers that a reply varies on, with the values that selected it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Variant(Box<[(HeaderName, Value)]>);

impl Variant {
    /// `None` if no other request could select the reply.
    pub fn of(reply: &HeaderMap, request: &HeaderMap) -> Option<Self> {
        let selector = |name: &[u8]| {
            let name =
                HeaderName::from_bytes(name).ok().filter(|name| name != "*" && name != X_FORWARDED_FOR)?;
            let value = value(request, &name);
            Some((name, value))
        };
        fields::list(reply, &VARY).map(selector).collect::<Option<_>>().map(Self)
    }

    pub fn matches(&self, request: &HeaderMap) -> bool {
        self.0.iter().all(|(name, selected)| value(request, name) == *selected)
    }

    /// Whether every request that selects this variant selects `other` too.
    pub fn lies_within(&self, other: &Self) -> bool {
        other.0.iter().all(|selector| self.0.contains(selector))
    }

    /// The variant that `request` will get, if the origin goes on varying on the same headers.
    pub fn expected_for(&self, request: &HeaderMap) -> Self {
        Self(self.0.iter().map(|(name, _)| (name.clone(), value(request, name))).collect())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0) + self.0.iter().flat_map(|(_, value)| value).map(SmallVec::len).sum::<usize>()
    }
}

fn value(request: &HeaderMap, name: &HeaderName) -> Value {
    let mut joined: Value = None;
    for line in request.get_all(name) {
        if let Some(earlier) = &mut joined {
            earlier.extend_from_slice(b", ");
        }
        joined.get_or_insert_default().extend_from_slice(line.as_bytes());
    }
    // Only in these is it certain that case and spaces mean nothing.
    if let Some(joined) = joined.as_mut().filter(|_| name == ACCEPT_ENCODING || name == ACCEPT_LANGUAGE) {
        joined.retain(|byte| !byte.is_ascii_whitespace());
        joined.make_ascii_lowercase();
    }
    joined
}
