//! Which server heads each city, for those who join. Heads ask each intake now and then, so intakes know them all.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_base::timing::{HEAD_KNOWN_FOR, PEER_STALE_AFTER};
use larkspur_push::Direct;
use larkspur_types::Time;
use larkspur_wire::{CityId, Join, MAX_SITES, OverlayRole, Profile};

struct KnownHead {
    address: SocketAddr,
    believed_until: Time,
    /// For the direct push.
    has_room: bool,
}

/// The last server that was heard as each city's head, or told to be it.
#[derive(Default)]
pub(super) struct Heads(BTreeMap<CityId, KnownHead>);

impl Heads {
    /// Returns the server that was known as head until now, if the sender has taken its place.
    pub fn hear(&mut self, now: Time, from: SocketAddr, profile: &Profile) -> Option<SocketAddr> {
        let known = self.of(now, profile.city);
        match profile.role {
            OverlayRole::Feeder { rank: Some(_), .. } => {
                let has_room = Direct::fits(profile.link_bytes_per_s);
                self.note(
                    now,
                    profile.city,
                    KnownHead { address: from, believed_until: now + HEAD_KNOWN_FOR, has_room },
                )
            }
            _ if known == Some(from) => drop(self.0.remove(&profile.city)),
            _ => return None,
        }
        known.filter(|&head| head != from)
    }

    /// The head that a joiner should follow, which is the joiner itself if its city has none.
    pub fn welcome(&mut self, now: Time, Join { city, dead_head }: Join, joiner: SocketAddr) -> SocketAddr {
        self.of(now, city).filter(|&head| Some(head) != dead_head).unwrap_or_else(|| {
            self.note(
                now,
                city,
                KnownHead { address: joiner, believed_until: now + PEER_STALE_AFTER, has_room: false },
            );
            joiner
        })
    }

    pub fn with_room(&self, now: Time) -> Vec<SocketAddr> {
        self.0.values().filter(|it| now < it.believed_until && it.has_room).map(|it| it.address).collect()
    }

    fn of(&self, now: Time, city: CityId) -> Option<SocketAddr> {
        self.0.get(&city).filter(|head| now < head.believed_until).map(|head| head.address)
    }

    fn note(&mut self, now: Time, city: CityId, head: KnownHead) {
        if self.0.len() >= MAX_SITES {
            self.0.retain(|&other, known| now < known.believed_until && other != city);
        }
        if self.0.len() < MAX_SITES {
            self.0.insert(city, head);
        }
    }
}
