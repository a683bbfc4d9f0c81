//! Which readers a copy is for.

use http::header::{
    ACCEPT_ENCODING, ACCEPT_LANGUAGE, ACCESS_CONTROL_ALLOW_ORIGIN, CONTENT_ENCODING, ORIGIN, VARY,
};
use http::{HeaderMap, HeaderName};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use super::credentials;
use super::fields::{self, X_FORWARDED_FOR};

/// Every read of a URL compares this many headers for each of its variants.
const MAX_NAMES: usize = 64;

type VaryText = SmallVec<[u8; 64]>;
type Selectors = Box<[(HeaderName, Option<VaryText>)]>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Variant {
    /// The request headers that a reply varies on, with the values that selected it.
    #[serde(serialize_with = "write_selectors", deserialize_with = "read_selectors")]
    selectors: Selectors,
    /// No request with credentials selects it.
    is_for_guests: bool,
}

impl Variant {
    /// `None` if no other request could safely select the reply.
    pub fn of(reply: &HeaderMap, request: &HeaderMap) -> Option<Self> {
        let parse = |name| HeaderName::from_bytes(name).ok().filter(|_| fields::is_token(name));
        let listed = fields::list(reply, &VARY).map(parse).collect::<Option<Vec<_>>>()?;
        // Origins often leave `Vary` off a reply that they compressed, or that names the reader's site.
        let echoes_origin =
            request.get(ORIGIN).is_some_and(|site| reply.get(ACCESS_CONTROL_ALLOW_ORIGIN) == Some(site));
        let implied = [(ACCEPT_ENCODING, reply.contains_key(CONTENT_ENCODING)), (ORIGIN, echoes_origin)];
        let implied = implied.into_iter().filter_map(|(name, applies)| applies.then_some(name));
        // Each name costs a copy of the reader's value, so none counts twice.
        let mut names = Vec::new();
        for name in listed.into_iter().chain(implied) {
            if !names.contains(&name) {
                names.push(name);
            }
            if names.len() > MAX_NAMES {
                return None;
            }
        }
        // The origin may have read `Accept_Language` as `Accept-Language`.
        let has_alias =
            |name| request.keys().any(|sent| sent != name && fields::words(sent).eq(fields::words(name)));
        let is_usable = names.iter().all(|name| name != "*" && name != X_FORWARDED_FOR && !has_alias(name));
        is_usable.then(|| Self { selectors: selectors(names.iter(), request), is_for_guests: false })
    }

    pub fn for_guests(self) -> Self {
        Self { is_for_guests: true, ..self }
    }

    pub fn is_for_guests(&self) -> bool {
        self.is_for_guests
    }

    pub fn names(&self) -> impl Iterator<Item = &HeaderName> {
        self.selectors.iter().map(|(name, _)| name)
    }

    pub fn matches(&self, request: &HeaderMap) -> bool {
        let selects = |(name, selected): &(HeaderName, Option<VaryText>)| {
            let value = value(request, name);
            // `DE` may have the copy fetched for `de`. The reverse is unsafe, as an origin may not know `DE`.
            value == *selected || name == ACCEPT_LANGUAGE && value.map(|list| tidy(&list, false)) == *selected
        };
        self.selectors.iter().all(selects) && !(self.is_for_guests && credentials::are_in(request))
    }

    /// Whether some request selects both.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.selectors
            .iter()
            .all(|(name, value)| other.selectors.iter().all(|it| it.0 != name || it.1 == *value))
    }

    /// Whether this variant depends on all the headers and values that `other` does.
    pub fn lies_within(&self, other: &Self) -> bool {
        other.selectors.iter().all(|selector| self.selectors.contains(selector))
    }

    /// The variant that `request` will get, if the origin goes on varying on the same headers.
    pub fn expected_for(&self, request: &HeaderMap) -> Self {
        Self {
            selectors: selectors(self.selectors.iter().map(|(name, _)| name), request),
            is_for_guests: self.is_for_guests && !credentials::are_in(request),
        }
    }

    pub fn bytes(&self) -> usize {
        let values = self.selectors.iter().flat_map(|(_, value)| value);
        size_of_val(&*self.selectors) + values.map(SmallVec::len).sum::<usize>()
    }
}

fn selectors<'a>(names: impl Iterator<Item = &'a HeaderName>, request: &HeaderMap) -> Selectors {
    names.map(|name| (name.clone(), value(request, name))).collect()
}

fn write_selectors<S: Serializer>(selectors: &Selectors, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(selectors.iter().map(|(name, value)| (name.as_str(), value)))
}

fn read_selectors<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Selectors, D::Error> {
    let parse = |(name, value): (&str, _)| Ok((name.parse().map_err(de::Error::custom)?, value));
    Vec::deserialize(deserializer)?.into_iter().map(parse).collect()
}

fn value(request: &HeaderMap, name: &HeaderName) -> Option<VaryText> {
    let mut joined: Option<VaryText> = None;
    for line in request.get_all(name) {
        if let Some(earlier) = &mut joined {
            earlier.extend_from_slice(fields::separator(name));
        }
        joined.get_or_insert_default().extend_from_slice(line.as_bytes());
    }
    // Whatever an origin makes of the case and order, it picks a coding that the reader accepts.
    if name == ACCEPT_ENCODING { joined.map(|list| tidy(&list, true)) } else { joined }
}

/// A list in lower case, with one space after each comma.
fn tidy(list: &[u8], is_unordered: bool) -> VaryText {
    let mut lower = VaryText::from_slice(list);
    lower.make_ascii_lowercase();
    let mut members: SmallVec<[_; 8]> = fields::members(&lower).collect();
    if is_unordered {
        members.sort_unstable();
    }
    let mut tidy = VaryText::new();
    for member in members {
        tidy.extend_from_slice(if tidy.is_empty() { b"" } else { b", " });
        tidy.extend_from_slice(member);
    }
    tidy
}
