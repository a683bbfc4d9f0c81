//! Reads request bodies without copying keys, and without building a list far past the limit.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use larkspur_protocol::MAX_REQUEST_PURGES;
use serde::de::{IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::failure::ApiError;

const MAX_MESSAGE_CHARS: usize = 400;

pub fn parse_object<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    // serde would also read a struct from an array.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(ApiError::BadRequest("the body must be a JSON object, in UTF-8".into()));
    }
    serde_json::from_slice(body).map_err(|error| {
        let cause: String = error.to_string().chars().take(MAX_MESSAGE_CHARS).collect();
        let is_lines = cause.starts_with("trailing characters") && error.line() > 1;
        let advice = if is_lines { "; purges in JSON Lines go to /v1/purges/lines" } else { "" };
        ApiError::BadRequest(format!("cannot read the JSON body: {cause}{advice}"))
    })
}

#[derive(Deserialize)]
pub struct JsonText<'a>(#[serde(borrow)] pub Cow<'a, str>);

impl<'a> From<JsonText<'a>> for Cow<'a, [u8]> {
    fn from(text: JsonText<'a>) -> Self {
        match text.0 {
            Cow::Borrowed(text) => text.as_bytes().into(),
            Cow::Owned(text) => text.into_bytes().into(),
        }
    }
}

/// An array, or null. It keeps one item more than a request may hold, which is enough to refuse it.
pub struct List<T>(pub Vec<T>);

impl<T> Default for List<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for List<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ListVisitor(PhantomData))
    }
}

struct ListVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
    type Value = List<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_unit<E>(self) -> Result<List<T>, E> {
        Ok(List::default())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<List<T>, A::Error> {
        let mut items = Vec::new();
        while items.len() <= MAX_REQUEST_PURGES {
            let Some(item) = sequence.next_element()? else { return Ok(List(items)) };
            items.push(item);
        }
        while sequence.next_element::<IgnoredAny>()?.is_some() {}
        Ok(List(items))
    }
}
