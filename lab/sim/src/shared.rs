//! State that all cities share. It is read-only while they run.

use larkspur_world::NodeFault;
use parking_lot::RwLock;

use anyhow::{Context, Result};
use larkspur_keys::{Fingerprinter, PublisherKeys, Tag, Url};
use larkspur_scenario::{Micros, Object, Owner, Plan};
use larkspur_types::Fingerprint;

use crate::audit::AcknowledgedFrames;
use crate::keys::TagKeys;
use crate::payloads::Pages;
use crate::shards::Place;
use crate::table::Tables;
use crate::{Bug, Costs, Options};

pub struct Shared<'plan> {
    pub plan: &'plan Plan,
    pub bug: Option<Bug>,
    pub costs: Costs,
    pub has_liars: bool,
    pub tag_keys: TagKeys,
    /// For each node.
    pub places: Vec<Place>,
    /// For each of the readers' objects, before and after a `move_host` gives its host to the heir.
    pub object_keys: Vec<[ObjectKeys; 2]>,
    /// For each host, under the same two owners.
    pub publisher_keys: Vec<[PublisherKeys; 2]>,
    pub fingerprinter: Fingerprinter,
    pub tables: Tables,
    pub pages: Pages,
    /// Written only between rounds.
    pub acknowledged: RwLock<AcknowledgedFrames>,
}

pub struct ObjectKeys {
    pub implicit: Vec<Fingerprint>,
    /// Known to a cache only from the origin's reply.
    pub tag: Option<Fingerprint>,
}

impl<'plan> Shared<'plan> {
    pub fn new(plan: &'plan Plan, places: Vec<Place>, options: &Options) -> Result<Self> {
        let fingerprinter = Fingerprinter::new(std::array::from_fn(|byte| plan.seed.to_le_bytes()[byte % 8]));
        let publisher_keys: Vec<_> = (0..plan.publishers.max(1))
            .map(|site| [false, true].map(|is_heir| fingerprinter.publisher(&Owner { site, is_heir }.id())))
            .collect();
        let keys_of = |object: &Object| {
            let url = Url::parse(format!("https://{}{}", object.host(), object.path))?;
            let tag = object.tag.as_ref().map(Tag::parse).transpose()?;
            anyhow::Ok(publisher_keys[object.publisher as usize].map(|keys: PublisherKeys| ObjectKeys {
                implicit: keys.implicit(&url).collect(),
                tag: tag.as_ref().map(|tag| keys.tag(tag)),
            }))
        };
        let object_keys = (plan.readers.objects.iter())
            .map(|object| keys_of(object).with_context(|| format!("cannot read {}", object.path)))
            .collect::<Result<_>>()?;
        Ok(Self {
            has_liars: plan.schedule.faults.iter().any(|fault| fault.action() == Some(NodeFault::Lie)),
            tag_keys: TagKeys::default(),
            plan,
            bug: options.bug,
            costs: options.costs,
            places,
            object_keys,
            publisher_keys,
            fingerprinter,
            tables: Tables::default(),
            pages: Pages::default(),
            acknowledged: AcknowledgedFrames::new(plan.world.intakes().len()).into(),
        })
    }
}

/// Converts between true time, in nanoseconds since the machines were switched on, and the harness's clock.
#[derive(Clone, Copy, Debug)]
pub struct Timebase {
    pub load_start_ns: u64,
}

impl Timebase {
    /// While the cluster warms up, the load is an hour away.
    pub const UNDECIDED: Self = Self { load_start_ns: 3_600_000_000_000 };

    #[inline]
    pub fn harness_us(self, true_ns: u64) -> Micros {
        (true_ns as i64 - self.load_start_ns as i64).div_euclid(1000)
    }

    pub fn true_ns(self, harness_us: Micros) -> u64 {
        self.load_start_ns.saturating_add_signed(harness_us.saturating_mul(1000))
    }
}
