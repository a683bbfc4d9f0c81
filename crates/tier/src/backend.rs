//! How a child names the server that a shield stands in for.

use larkspur_types::Fingerprint;
use siphasher::sip::SipHasher24;

/// Takes `HOST`, `HOST:PORT` or a URL. Only the host and the port count.
pub fn backend_key(name: &[u8]) -> Fingerprint {
    let name = String::from_utf8_lossy(name).to_ascii_lowercase();
    let (scheme, rest) = name.split_once("://").unwrap_or(("http", &name));
    let server = rest.trim_end_matches('/');
    let port = match scheme {
        _ if server.contains(':') && !server.ends_with(']') => "",
        "https" => ":443",
        _ => ":80",
    };
    // Only operators choose these names, so the hash needs no key.
    Fingerprint::from_hash(SipHasher24::new().hash([server, port].concat().as_bytes()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn names_match_if_their_hosts_and_ports_do() {
        for (one, other, is_same) in [
            ("App.example", "http://app.example/", true),
            ("app.example:443", "https://app.example", true),
            ("[::1]:80", "http://[::1]/", true),
            ("app.example", "https://app.example/", false),
            ("app.example:8080", "http://app.example:8081/", false),
        ] {
            let [one_key, other_key] = [one, other].map(|name| super::backend_key(name.as_bytes()));
            assert_eq!(one_key == other_key, is_same, "{one} and {other}");
        }
    }
}
