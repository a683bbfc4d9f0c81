//! What is wrong, each under its own name, for `/readyz` and `larkspur status`.

use larkspur_protocol::{CityStatus, IntakeState, IntakeStatus, Symptom};
use larkspur_runtime::CoreReport;

use super::status::Status;

impl Status {
    /// Lines of the form `name: what and where`. An intake gives those of the whole network.
    pub fn findings(&self) -> Vec<String> {
        match &self.report {
            CoreReport::Edge(node) => {
                node.symptoms.iter().map(|it| format!("{}: {}", it.name(), it.meaning())).collect()
            }
            CoreReport::Intake(intake) => of_network(intake),
        }
    }
}

fn of_network(intake: &IntakeStatus) -> Vec<String> {
    let mut lines = Vec::new();
    let mut add = |name: &str, meaning: &str, places: Vec<&String>| {
        let places: Vec<_> = places.iter().map(|place| place.escape_debug().to_string()).collect();
        lines.extend((!places.is_empty()).then(|| format!("{name}: in {}, {meaning}", places.join(", "))));
    };
    let cities = |is_hit: &dyn Fn(&CityStatus) -> bool| {
        intake.cities.iter().filter(|city| is_hit(city)).map(|city| &city.name).collect()
    };
    let failed = intake.present().filter(|peer| peer.disk_failed);
    add("disk_failed", "the intake's disk has failed or is full", failed.map(|peer| &peer.city).collect());
    for symptom in Symptom::ALL {
        add(symptom.name(), symptom.meaning(), cities(&|city| city.symptoms.contains_key(&symptom)));
    }
    let unguarded = intake.cities.iter().flat_map(|city| &city.unguarded).collect();
    add(
        "receipts_held",
        "mend or stop the cache, or if its machine is off use `larkspur node retire`",
        unguarded,
    );
    let advice = format!(
        "a server may ask an origin that has been changed. That holds its publisher's receipts for up to {} more minutes",
        intake.misrouting_for_s.div_ceil(60)
    );
    let unknown =
        (intake.misrouting_for_s > 0 && intake.misrouting.is_empty()).then(|| "an unknown place".to_owned());
    let places = intake.misrouting.iter().chain(&unknown).collect();
    if intake.awaits_lost_leases {
        let advice = format!(
            "a server that is cut off may go by an origin or `serve_stale_s` that was lost in a restore or with intakes' \
             disks. No receipt is done for up to {} more minutes. If every server that runs is in `larkspur status --servers`, \
             use `larkspur node retire --unlisted`. Then retire by name any listed server that is off",
            intake.misrouting_for_s.div_ceil(60)
        );
        add("lost_leases", &advice, places);
    } else {
        add("former_origin", &format!("{advice}, or until `larkspur node retire`"), places);
    }
    let advice = "an intake is missing, and may hold a change to the publishers that the others have lost. No purge or change is \
                  taken until it is back. If it is gone for good, make sure that it is off and use `larkspur intakes give-up`";
    let awaits_table = intake.is_table_frozen || intake.state == IntakeState::LacksTable;
    let missing = intake.present().filter(|peer| awaits_table && !peer.is_heard());
    add("publishers_frozen", advice, missing.map(|peer| &peer.city).collect());
    add("heavy_loss", "so many packets are lost that purges are late", cities(&|city| city.has_heavy_loss));
    add("draining", "an operator has taken servers out of service", cities(&|city| city.draining > 0));
    lines
}
