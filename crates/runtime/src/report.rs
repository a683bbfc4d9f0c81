use larkspur_protocol::{IntakeState, IntakeStatus, NodeStatus, Symptom};
use larkspur_types::{STALENESS_BOUND, lease_term};
use serde::{Deserialize, Serialize};

/// What a role's protocol core says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CoreReport {
    Edge(NodeStatus),
    Intake(IntakeStatus),
}

impl CoreReport {
    pub fn node(&self) -> &NodeStatus {
        match self {
            Self::Edge(node) => node,
            Self::Intake(intake) => &intake.node,
        }
    }

    /// Why the node should not be sent traffic, if it should not.
    pub fn trouble(&self) -> Option<&'static str> {
        let has_table = self.node().table_version > 0;
        let of_cache = self.node().symptoms.iter().find(|symptom| symptom.stops_service());
        of_cache
            .map(|symptom| symptom.meaning())
            .or(self.protocol_trouble())
            .or((!has_table).then_some("waiting for the table of publishers"))
    }

    fn protocol_trouble(&self) -> Option<&'static str> {
        match self {
            Self::Edge(node) => match node.confirmation_age_ms {
                None => Some("not confirmed yet"),
                Some(age_ms) if u128::from(age_ms) >= lease_term(STALENESS_BOUND).as_millis() => {
                    Some(match node.symptoms.contains(&Symptom::Observing) {
                        true => {
                            "no longer confirmed, and it may serve purged pages on the hosts that it observes"
                        }
                        false => "no longer confirmed, so it revalidates every read",
                    })
                }
                Some(_) => None,
            },
            Self::Intake(intake) => match intake.state {
                IntakeState::Accepting if intake.awaits_servers => Some(
                    "every intake has rebooted, and tokens wait for half the servers. If those are gone or have \
                     restarted with no data folder, and no intake's disk is an old copy, run `larkspur intakes give-up`",
                ),
                IntakeState::Accepting if intake.awaits_approval => {
                    Some("the publishers await `larkspur publisher approve`")
                }
                IntakeState::Accepting => {
                    intake.is_timing_out.then_some("slow links or disks delay saving a purge")
                }
                IntakeState::LacksTable => {
                    Some("a node has had later publishers, which only missing intakes hold")
                }
                IntakeState::AwaitingPeers if intake.present().filter(|it| it.is_heard()).count() == 1 => {
                    Some(
                        "recovering: too few intakes have answered. If others run, check their addresses in [[intakes]]",
                    )
                }
                IntakeState::AwaitingPeers => Some("recovering: too few intakes have answered"),
                IntakeState::Copying => Some("recovering: copying from the other intakes"),
                IntakeState::NoMajority => Some("out of touch with a majority of intakes"),
                IntakeState::Replaced => Some("another process has taken this intake's place"),
                IntakeState::Outlived => Some("its data folder is from before the network was restored"),
                IntakeState::Contested => Some("rival intakes have gone on apart from these"),
                IntakeState::Unlisted => Some("it is not among the network's intakes"),
                IntakeState::DiskFailed => Some("its disk has failed or is full"),
            },
        }
    }
}
