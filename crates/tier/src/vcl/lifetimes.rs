//! What a VCL does to the age and lifetime of a page, which is to live only once over two tiers.

use super::source::{header_in, written_in};

/// Children go by these.
const HEADERS: [&[u8]; 6] =
    [b"age", b"cache-control", b"cdn-cache-control", b"expires", b"surrogate-control", b"x-accel-expires"];

pub struct Lifetimes {
    /// A reply's headers may not show those of its object.
    pub are_hidden: bool,
    /// Each ttl that it sets has the reply's age taken off already.
    pub count_age: bool,
}

impl Lifetimes {
    /// Takes the code of `vcl_backend_response` and of `vcl_deliver`.
    pub(super) fn of(response: &[&[u8]], deliver: &[&[u8]]) -> Self {
        let hides = |name: &[u8]| {
            let header = header_in(name, b"beresp.http.").or_else(|| header_in(name, b"resp.http."));
            name == b"beresp.ttl" || header.is_some_and(|header| HEADERS.contains(&&header[..]))
        };
        let counts_age = |statement: &[&[u8]]| match statement {
            [b"set", b"beresp.ttl", assignment @ ..] => matches!(
                assignment,
                [b"+" | b"-", b"=", ..] | [b"=", b"beresp.ttl", b"+" | b"-", ..] | [.., b"-", b"beresp.age"]
            ),
            _ => true,
        };
        Self {
            are_hidden: written_in(response).chain(written_in(deliver)).any(hides),
            count_age: response.split(|&token| matches!(token, b";" | b"{" | b"}")).all(counts_age),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vcl::Reading;

    fn read(response: &str, deliver: &str) -> Lifetimes {
        let vcl = format!("sub vcl_backend_response {{ {response} }} sub vcl_deliver {{ {deliver} }}");
        Reading::of(&[vcl.as_bytes(), b"sub vcl_backend_response { set beresp.ttl = 2m; }"]).lifetimes
    }

    #[test]
    fn a_life_is_hidden_only_by_a_ttl_or_a_header_that_states_one() {
        assert!(read("set beresp.ttl = 1s;", "").are_hidden && read("", "unset resp.http.Age;").are_hidden);
        assert!(read(r#"set beresp.http.Cache-Control = "max-age=9";"#, "").are_hidden);
        assert!(!read("set beresp.grace = 1h;", "set resp.http.A = resp.http.Age;").are_hidden);
    }

    #[test]
    fn one_ttl_that_counts_from_now_is_enough_to_take_the_age_off() {
        let derived =
            "set beresp.ttl += 1m; set beresp.ttl = beresp.ttl - 1s; set beresp.ttl = 1h - beresp.age;";
        assert!(read(derived, "").count_age);
        assert!(!read(&format!("{derived} if (beresp.ttl > 1h) {{ set beresp.ttl = 1h; }}"), "").count_age);
    }
}
