//! The words and rows that the terminal and the page both show.

use super::{Phase, Quantiles, Report};
use crate::check::CHECKS;
use crate::{Verdict, is_safety_check};

/// With commas between thousands.
pub(super) fn count(number: u64) -> String {
    let digits = number.to_string();
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    groups.join(",")
}

fn counted(number: usize, singular: &str, plural: &str) -> String {
    format!("{} {}", count(number as u64), if number == 1 { singular } else { plural })
}

pub(super) fn outcome(verdict: &Verdict) -> &'static str {
    match verdict {
        Verdict { violations: 1.., .. } => "FAILED",
        Verdict { examined: 0, .. } => "not judged",
        _ => "passed",
    }
}

impl Report {
    pub(super) fn setting(&self) -> String {
        let how = if self.harness.simulated {
            "simulated".to_owned()
        } else {
            format!(
                "{} on {}, clock error {:.2} ms",
                counted(self.harness.processes, "real process", "real processes"),
                counted(self.harness.machines, "machine", "machines"),
                self.clock_error_ms
            )
        };
        let tuned = String::from_iter(self.tuned.iter().map(|setting| format!(", with --tune {setting}")));
        format!(
            "{} in {}, {}, {} s at {} purges a second, seed {}, {how}{tuned}",
            counted(self.servers, "server", "servers"),
            counted(self.latency.cities.len(), "city", "cities"),
            counted(self.intakes.len(), "intake", "intakes"),
            self.seconds,
            count((self.purges_offered as f64 / self.seconds).round() as u64),
            self.seed,
        )
    }

    /// Each with its floor, where it has one.
    pub(super) fn latency_rows(&self) -> Vec<(String, Quantiles, Option<Quantiles>)> {
        let it = &self.latency;
        let row = |name: &str, measured, floor| (name.to_owned(), measured, floor);
        let mut rows = vec![row("intake to server", it.latency_ms, Some(it.floor_ms))];
        rows.push(row("  in the worst 10 s", it.worst_10s_ms, Some(it.floor_ms)));
        rows.extend(it.cities.first().map(|city| {
            (format!("  in the worst city, {}", city.name), city.latency_ms, Some(city.floor_ms))
        }));
        rows.push(row("  on the worst server", it.worst_server_ms, Some(it.worst_server_floor_ms)));
        if it.pairs_excused > 0 {
            rows.push(row("    without excused purges", it.worst_promised_ms, None));
        }
        rows.push(row("  on the last server", it.to_last_server_ms, Some(it.to_last_server_floor_ms)));
        if it.to_last_sound_server_ms.p95.0 < it.to_last_server_ms.p95.0 {
            rows.push(row("    without starved machines", it.to_last_sound_server_ms, None));
        }
        rows.extend([
            row("first send to server", it.from_first_send_ms, Some(it.from_first_send_floor_ms)),
            row("acknowledgement", it.acknowledgement_ms, Some(it.acknowledgement_floor_ms)),
            row("receipt", it.receipt_ms, None),
        ]);
        if !self.changes.is_empty() {
            rows.push(row("change in force on a node", it.change_in_force_ms, None));
            rows.push(row("change confirmed", it.change_confirmed_ms, None));
        }
        rows
    }

    pub(super) fn facts(&self) -> Vec<(&'static str, String)> {
        let it = &self.latency;
        let percent = |ratio: super::Figure| format!("{:.3}%", super::Figure(ratio.0 * 100.0));
        let mut facts = vec![
            (
                "purges",
                format!(
                    "{} offered, {} acknowledged",
                    count(self.purges_offered),
                    count(self.purges_acknowledged)
                ),
            ),
            (
                "purge-server pairs",
                format!(
                    "{} measured, {} never arrived, {} left to catch-up",
                    count(it.pairs_measured),
                    count(it.pairs_never_arrived),
                    count(it.pairs_while_absent)
                ),
            ),
            (
                "servers",
                format!(
                    "{} miss the speed promise, {} became unconfirmed while connected",
                    count(self.servers_missing_promise),
                    count(self.servers_unconfirmed as u64)
                ),
            ),
            (
                "each server receives",
                format!(
                    "{:.0} datagrams/s, {} bytes a purge",
                    self.datagrams_per_server_s, self.bytes_per_purge_per_server
                ),
            ),
            (
                "largest",
                format!(
                    "digest {} bytes, edge's state {:.1} MiB",
                    count(self.largest_digest_bytes as u64),
                    self.largest_edge_state_bytes as f64 / f64::from(1 << 20)
                ),
            ),
            (
                "bystanders",
                format!(
                    "{} hits of warm copies, {} of all reads, {} kept",
                    percent(self.bystander_hit_ratio),
                    percent(self.bystander_hit_ratio_of_all),
                    percent(self.bystanders_kept_ratio)
                ),
            ),
        ];
        if !self.harness.simulated && self.servers_missing_promise > 0 {
            facts.push((
                "on starved machines",
                format!("{} of those that miss it", self.missing_on_starved_machines),
            ));
        }
        if self.wide_area_bytes_per_purge_per_city.0.is_finite() {
            let phases = self.phases_in_order().into_iter();
            let phases =
                phases.map(|(name, it)| format!(", {name} {}", it.wide_area_bytes_per_purge_per_city));
            let (bytes, phases) = (self.wide_area_bytes_per_purge_per_city, String::from_iter(phases));
            facts.push(("between cities", format!("{bytes} bytes for each purge and city{phases}")));
        }
        facts.push((
            "intakes' busiest thread",
            format!("{:.0}% of a core", self.busiest_intake_thread_percent),
        ));
        facts.push((
            "changes of role",
            format!("{} in all, {} at most at one server", self.role_changes, self.most_role_changes),
        ));
        if let Some(node) = &self.busiest_sender {
            facts.push(("busiest sender", format!("{node}, {:.1} Mbit/s", self.busiest_sender_mbit_s)));
        }
        if !self.catch_up_s.0.is_nan() || self.last_resorts > 0 {
            let unit = if self.catch_up_s.0.is_finite() { " s" } else { "" };
            facts.push((
                "catch-up",
                format!("{:.2}{unit}, {} last resorts", self.catch_up_s, self.last_resorts),
            ));
        }
        facts
    }

    pub(super) fn phases_in_order(&self) -> Vec<(&String, &Phase)> {
        let mut phases: Vec<_> = self.phases.iter().collect();
        phases.sort_by_key(|(_, phase)| (phase.from_s, phase.to_s));
        phases
    }

    /// The safety checks first, and last those that not every run has.
    pub(super) fn checks_in_order(&self) -> impl Iterator<Item = (&'static str, &Verdict)> {
        let added = self.checks.keys().copied().filter(|name| CHECKS.iter().all(|(known, _)| known != name));
        CHECKS.iter().map(|&(name, _)| name).chain(added).map(|name| (name, &self.checks[name]))
    }

    pub(super) fn conclusion(&self) -> String {
        let names = |wanted: fn(&str, &Verdict) -> bool| {
            let found = self.checks_in_order().filter(|(name, verdict)| wanted(name, verdict));
            found.map(|(name, _)| name).collect::<Vec<_>>().join(", ")
        };
        let unsafe_ones = names(|name, it| it.violations > 0 && is_safety_check(name));
        let mut text = if !unsafe_ones.is_empty() {
            format!("SAFETY VIOLATED: {unsafe_ones}.")
        } else if names(|name, it| it.examined == 0 && is_safety_check(name)).is_empty() {
            "Every safety check passed.".to_owned()
        } else {
            "No safety check failed.".to_owned()
        };
        for (title, list) in [
            ("Other promises MISSED", names(|name, it| it.violations > 0 && !is_safety_check(name))),
            ("Examined nothing, so not judged", names(|_, it| it.examined == 0)),
        ] {
            if !list.is_empty() {
                text += &format!(" {title}: {list}.");
            }
        }
        if !self.goals.is_empty() {
            text += &format!(
                " Goals met: {} of {}.",
                self.goals.iter().filter(|goal| goal.met).count(),
                self.goals.len()
            );
        }
        text
    }
}
