//! The report as plain text.

use std::fmt::{Display, Error, Formatter, Result};

use serde::Serialize;

use super::latency::CityLatency;
use super::summary::{count, outcome};
use super::{Figure, Quantiles, Report};

const MAX_LIST_LINES: usize = 20;
/// Beside those in which a server misses the speed promise.
const WORST_SITES: usize = 3;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        writeln!(out, "{}: {}", self.scenario, self.setting())?;
        if !self.about.is_empty() {
            writeln!(out, "{}", self.about)?;
        }
        write_list(out, "Faults", &self.faults)?;
        write_list(out, "Changes", &self.changes)?;
        self.write_latency(out)?;
        writeln!(out)?;
        self.facts().into_iter().try_for_each(|(name, fact)| writeln!(out, "{name:<25}{fact}"))?;
        self.write_sites(out)?;
        self.write_phases(out)?;
        self.write_checks(out)?;
        self.write_goals(out)?;
        writeln!(out)?;
        self.harness.notes.iter().try_for_each(|note| writeln!(out, "{note}"))?;
        self.harness.warnings.iter().try_for_each(|warning| writeln!(out, "WARNING: {warning}"))?;
        writeln!(out, "{}", self.conclusion())
    }
}

/// One line of JSON for each.
fn write_list(out: &mut Formatter<'_>, title: &str, items: &[impl Serialize]) -> Result {
    if !items.is_empty() {
        writeln!(out, "\n{title}")?;
    }
    for item in items.iter().take(MAX_LIST_LINES) {
        writeln!(out, "  {}", serde_json::to_string(item).map_err(|_| Error)?)?;
    }
    match items.len().saturating_sub(MAX_LIST_LINES) {
        0 => Ok(()),
        more => writeln!(out, "  and {more} more"),
    }
}

impl Report {
    fn write_latency(&self, out: &mut Formatter<'_>) -> Result {
        let rows = self.latency_rows();
        let width = rows.iter().map(|(name, ..)| name.chars().count()).max().unwrap_or(0);
        let cells = |Quantiles { p50, p95, p99_9 }| format!("{p50:9}{p95:9}{p99_9:9}");
        let headings = "      p50      p95    p99.9";
        writeln!(out, "\n{:<width$}{headings}   floor{headings}", "Latency, ms")?;
        rows.into_iter().try_for_each(|(name, measured, floor)| {
            let floor = floor.map_or_else(String::new, |floor| format!("        {}", cells(floor)));
            writeln!(out, "{name:<width$}{}{floor}", cells(measured))
        })
    }

    fn write_sites(&self, out: &mut Formatter<'_>) -> Result {
        let missing = |city: &String| self.missing_by_city.get(city).copied().unwrap_or(0);
        let mut sites =
            Vec::from_iter(self.latency.cities.iter().filter(|it| !it.over_own_floor_ms.0.is_nan()));
        sites.sort_by(|a, b| b.over_own_floor_ms.0.total_cmp(&a.over_own_floor_ms.0));
        let Some(median) = sites.get(sites.len() / 2).map(|site| site.over_own_floor_ms) else {
            return Ok(());
        };
        sites.sort_by_key(|site| missing(&site.city) == 0);
        writeln!(
            out,
            "\n{:<34}  servers   miss   Mbit/s   spells, ms   p95, ms   over own floor",
            "Worst sites"
        )?;
        for site in sites.iter().take(MAX_LIST_LINES.min(self.missing_by_city.len() + WORST_SITES)) {
            let CityLatency { name, servers, mbit_s, judged_p95_ms, over_own_floor_ms, .. } = site;
            let (missing, spells) = (missing(&site.city), Figure(site.burst_ms.unwrap_or(f64::NAN)));
            write!(out, "{name:<34}{servers:9}{missing:7}{mbit_s:9}{spells:13.0}")?;
            writeln!(out, "{judged_p95_ms:10}{over_own_floor_ms:17}")?;
        }
        let (all, with_misses) = (sites.len(), self.missing_by_city.len());
        writeln!(
            out,
            "Servers miss at {with_misses} of {all} sites. The median site is {median} ms over its floor."
        )
    }

    fn write_phases(&self, out: &mut Formatter<'_>) -> Result {
        let phases = self.phases_in_order();
        let Some((_, first)) = phases.first() else { return Ok(()) };
        write!(out, "\n{:<24}{:>15}{:>15}", "p95 ms | kB/s a server", "region", "elsewhere")?;
        first.continents.keys().try_for_each(|continent| write!(out, "{continent:>15}"))?;
        for (name, phase) in phases {
            write!(out, "\n{:<24}", format!("{name}, {}-{} s", phase.from_s, phase.to_s))?;
            for slice in phase.slices() {
                write!(out, "{:8} |{:5.0}", slice.latency.p95, Figure(slice.bytes_per_server_s.0 / 1e3))?;
            }
        }
        writeln!(out)
    }

    fn write_checks(&self, out: &mut Formatter<'_>) -> Result {
        writeln!(out, "\n{:<20}{:>12}{:>12}", "Check", "examined", "violations")?;
        for (name, verdict) in self.checks_in_order() {
            let (examined, violations) = (count(verdict.examined), count(verdict.violations));
            writeln!(out, "{name:<20}{examined:>12}{violations:>12}  {}", outcome(verdict))?;
            if verdict.excused > 0 {
                writeln!(
                    out,
                    "    {} more failed, as erring clocks or stalls allow",
                    count(verdict.excused)
                )?;
            }
            verdict.examples.iter().try_for_each(|example| writeln!(out, "    {example}"))?;
        }
        Ok(())
    }

    fn write_goals(&self, out: &mut Formatter<'_>) -> Result {
        let Some(width) = self.goals.iter().map(|goal| goal.what.chars().count()).max() else {
            return Ok(());
        };
        writeln!(out, "\nGoals")?;
        self.goals.iter().try_for_each(|goal| {
            let outcome = if goal.met { "met" } else { "MISSED" };
            writeln!(out, "{:<width$}{:>10}  {:<17}{outcome}", goal.what, goal.value(), goal.limit())
        })
    }
}
