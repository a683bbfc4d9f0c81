use larkspur_base::timing::TOKEN_DEMAND_KEPT_FOR;
use larkspur_types::Time;

/// An intake's lease to accept tokens. It is like a confirmation, but for the table alone, so that an intake
/// that is behind on purges still takes new ones.
#[derive(Default)]
pub struct TokenLease {
    /// The host has every version that was saved before this.
    as_of: Time,
    /// What `as_of` will be once this version is installed. Later demands do not displace it, or none might be
    /// met while changes keep coming.
    unmet: Option<(Time, u64)>,
}

impl TokenLease {
    pub fn as_of(&self) -> Time {
        self.as_of
    }

    /// Returns whether `as_of` rose.
    pub fn renew(&mut self, now: Time, demand: Option<(Time, u64)>, installed: u64) -> bool {
        let before = self.as_of;
        // One that began in the future would outlast the revocations that wait for it.
        let demand = demand.filter(|&(as_of, _)| as_of <= now);
        for (as_of, version) in self.unmet.take().into_iter().chain(demand) {
            if version <= installed {
                self.as_of = self.as_of.max(as_of);
            } else if now - as_of < TOKEN_DEMAND_KEPT_FOR {
                self.unmet.get_or_insert((as_of, version));
            }
        }
        self.as_of > before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_never_begins_in_the_future() {
        let (mut lease, [now, later]) = (TokenLease::default(), [1, 2].map(Time::from_nanos));
        assert!(!lease.renew(now, Some((later, 1)), 1));
        assert!(lease.renew(now, Some((now, 1)), 1));
    }
}
