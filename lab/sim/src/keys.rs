//! The keys of every simulated network.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use larkspur_protocol::{Credentials, Fence, FrameRef, IntakeKeys, MacKey, ServerId};
use larkspur_world::Role;
use parking_lot::RwLock;

static INTAKE_KEYS: LazyLock<IntakeKeys> = LazyLock::new(|| IntakeKeys::new(&[7; 32]));

pub fn credentials(node: usize, role: Role) -> Credentials {
    match role {
        Role::Intake => Credentials::Intake(INTAKE_KEYS.clone()),
        Role::Edge => Credentials::Server(INTAKE_KEYS.enrol(ServerId(node as u64))),
    }
}

/// The keys of true frames' tags. Each branch has its own, and an intake writes its fence before it seals on one.
#[derive(Default)]
pub struct TagKeys(RwLock<BTreeMap<u64, MacKey>>);

impl TagKeys {
    pub fn learn(&self, fences: &[Fence]) {
        for name in fences.iter().map(|fence| fence.branch.name).filter(|&name| name != 0) {
            self.0.write().entry(name).or_insert_with(|| INTAKE_KEYS.shared().child("branch", &name));
        }
    }

    pub fn is_true(&self, frame: FrameRef<'_>) -> bool {
        frame.is_authentic(INTAKE_KEYS.shared()) || self.0.read().values().any(|key| frame.is_authentic(key))
    }
}
