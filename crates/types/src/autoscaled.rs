//! The names of servers that an autoscaler has joined. A server's keys follow from its name, so the name alone proves
//! whose it is, and no list is kept.

/// Of the random ending, and of a token's ID.
const HEX_DIGITS: usize = 12;

/// The caller chooses only the `prefix`. So it can get no other server's name, nor one that passes for another
/// autoscaler's.
pub fn joined_name(prefix: &str, random: u64, autoscaler: Option<&str>) -> String {
    let name = format!("{prefix}-{:0HEX_DIGITS$x}", random >> (64 - 4 * HEX_DIGITS));
    autoscaler.map_or(name.clone(), |token_id| format!("{name}.{token_id}"))
}

/// The ID of the token of the autoscaler that joined this server, if one did.
pub fn autoscaler_of(name: &str) -> Option<&str> {
    let is_hex = |text: &str| text.len() == HEX_DIGITS && text.bytes().all(|it| it.is_ascii_hexdigit());
    let (random, token_id) = name.rsplit_once('-')?.1.split_once('.')?;
    (is_hex(random) && is_hex(token_id)).then_some(token_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_prefix_makes_a_name_pass_for_another_autoscalers() {
        let theirs = joined_name("paris", 1, Some("0123456789ab"));
        assert_eq!(autoscaler_of(&theirs), Some("0123456789ab"));
        for prefix in [&theirs, "paris-000000000000.", "paris-000000000000"] {
            assert_eq!(autoscaler_of(&joined_name(prefix, u64::MAX, None)), None);
            assert_eq!(autoscaler_of(&joined_name(prefix, 2, Some("ffffffffffff"))), Some("ffffffffffff"));
        }
        assert_eq!(autoscaler_of("ip-0123456789ab.example.com"), None);
    }
}
