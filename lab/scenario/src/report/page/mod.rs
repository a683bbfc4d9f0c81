//! The report as one page that needs no other file and runs no script.

mod charts;
mod plot;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::summary::{count, outcome};
use super::{Figure, Quantiles, Report};
use crate::is_safety_check;

impl Report {
    pub fn to_html(&self) -> String {
        let tone = match (self.checks_failed == 0, self.goals.iter().all(|goal| goal.met)) {
            (false, _) => "bad",
            (true, false) => "warning",
            (true, true) => "good",
        };
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    link rel="icon" href="data:,";
                    title { "Larkspur: " (self.scenario) }
                    style { (PreEscaped(include_str!("style.css"))) }
                }
                body { main {
                    h1 { (self.scenario) }
                    p { (self.about) }
                    p.faint { (self.setting()) }
                    p.banner.(tone) { (self.conclusion()) }
                    @for warning in &self.harness.warnings { p.banner.warning { (warning) } }
                    (self.tiles())
                    @if !self.goals.is_empty() { section { h2 { "Goals" } (self.goal_table()) } }
                    section { h2 { "Promises" } (self.check_table()) }
                    section { h2 { "From the intake to each server" } (charts::distribution(self)) (self.latency_table()) }
                    section { h2 { "Timeline" } (charts::timeline(self)) }
                    @if !self.phases.is_empty() { section { h2 { "Phases" } (self.phase_table()) } }
                    section { h2 { "Each city's p95, in ms" } (charts::cities(self)) }
                    section {
                        h2 { "Totals" }
                        dl { @for (name, fact) in self.facts() { dt { (name) } dd { (fact) } } }
                        @for note in &self.harness.notes { p.faint { (note) } }
                    }
                } }
            }
        };
        page.into_string()
    }

    fn tiles(&self) -> Markup {
        let (measured, floor) = (self.latency.latency_ms, self.latency.floor_ms);
        let quantiles = [
            ("p50", measured.p50, floor.p50),
            ("p95", measured.p95, floor.p95),
            ("p99.9", measured.p99_9, floor.p99_9),
        ];
        html! { div.tiles {
            @for (name, measured, floor) in quantiles {
                div.tile { (name) b { (measured) @if measured.0.is_finite() { " ms" } } span.faint { "floor " (floor) " ms" } }
            }
            div.tile {
                "acknowledged" b { (count(self.purges_acknowledged)) }
                span.faint { "of " (count(self.purges_offered)) }
            }
            div.tile {
                "slow servers" b { (count(self.servers_missing_promise)) }
                span.faint { "of " (count(self.servers as u64)) }
            }
        } }
    }

    fn goal_table(&self) -> Markup {
        html! { table.verdicts { @for goal in &self.goals {
            tr {
                td { (goal.what) } td { (goal.value()) " " span.faint { (goal.limit()) } }
                @if goal.met { td.good { "met" } } @else { td.bad { "MISSED" } }
            }
        } } }
    }

    fn latency_table(&self) -> Markup {
        let each = |Quantiles { p50, p95, p99_9 }| [p50, p95, p99_9];
        html! { div.wide { table {
            tr {
                th { "ms" }
                @for name in ["p50", "p95", "p99.9", "floor p50", "floor p95", "floor p99.9"] { th { (name) } }
            }
            @for (name, measured, floor) in self.latency_rows() {
                tr {
                    td { (name) }
                    @for figure in each(measured) { td { (figure) } }
                    @for figure in floor.map_or([Figure(f64::NAN); 3], each) { td.faint { (figure) } }
                }
            }
        } } }
    }

    fn phase_table(&self) -> Markup {
        let phases = self.phases_in_order();
        html! {
            p.faint { "p95 in ms, and beneath it the kB a second that each server received." }
            div.wide { table {
                tr {
                    th {} th { "region" } th { "elsewhere" }
                    @for continent in phases.iter().take(1).flat_map(|(_, it)| it.continents.keys()) { th { (continent) } }
                }
                @for (name, phase) in phases {
                    tr {
                        td { (name) br; span.faint { (phase.from_s) " to " (phase.to_s) " s" } }
                        @for slice in phase.slices() {
                            td { (slice.latency.p95) br; span.faint { (Figure(slice.bytes_per_server_s.0 / 1e3)) } }
                        }
                    }
                }
            } }
        }
    }

    fn check_table(&self) -> Markup {
        html! { table.verdicts {
            tr { th {} th { "examined" } th { "violations" } th {} }
            @for (name, verdict) in self.checks_in_order() {
                tr {
                    td { (name) @if is_safety_check(name) { span.faint { " safety" } } }
                    td { (count(verdict.examined)) } td { (count(verdict.violations)) }
                    td.good[verdict.passed()].bad[verdict.violations > 0] { (outcome(verdict)) }
                }
                @for example in &verdict.examples { tr { td.example.faint colspan="4" { (example) } } }
            }
            tr { td { b { "safety violations" } } td {} td { b { (count(self.safety_violations)) } } td {} }
        } }
    }
}
