//! A [`Status`] as Prometheus metrics.

use std::collections::{BTreeMap, HashSet};
use std::fmt::{self, Write};

use larkspur_protocol::{CityStatus, IntakeStatus, Standing, Symptom};
use larkspur_runtime::CoreReport;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelValue, LabelValueEncoder};
use prometheus_client::metrics::MetricType;
use serde::Serialize;

use super::status::Status;

impl Collector for Status {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (mut out, node) = (MetricsWriter(encoder), self.report.node());
        out.gauge("ready", "1 if /readyz gives 200", flag(self.ready))?;
        out.gauge("draining", "1 on an edge that an operator has taken out of service", flag(self.draining))?;
        out.gauge("uptime_seconds", "Time since the process started", self.uptime_s as f64)?;
        let age = node.confirmation_age_ms.map(seconds).unwrap_or(self.uptime_s as f64);
        out.gauge("confirmation_age_seconds", "Age of the newest confirmation, or the uptime if none", age)?;
        out.gauge("catching_up", "1 while reading a gap from the intakes' logs", flag(node.catching_up))?;
        out.gauge("subscribers", "Nodes that this one pushes to", node.subscribers as f64)?;
        out.gauge("purge_state_bytes", "Memory for history and catch-up", node.state_bytes as f64)?;
        out.gauge(
            "small_mtu_peers",
            "Peers whose paths drop datagrams of full size",
            self.small_mtu_peers.len() as f64,
        )?;
        out.gauge("resident_bytes", "Resident memory of the process", self.resident_bytes as f64)?;
        out.gauge("publishers", "Publishers in force", self.publishers as f64)?;
        out.gauge("publishers_version", "The version of the publishers in force", node.table_version as f64)?;
        out.gauge(
            "publishers_changes_lost",
            "1 on an intake if changes to the publishers may have been lost, until `larkspur publisher approve`",
            flag(self.publishers_lost_after.is_some()),
        )?;
        out.gauge(
            "publishers_await_approval",
            "1 on an intake that takes no purge until `larkspur publisher approve`",
            flag(self.publishers_await_approval),
        )?;
        out.gauge(
            "broken_files",
            "Edited files that could not be reloaded",
            self.reload_errors.len() as f64,
        )?;
        out.counter(
            "protocol_cpu_seconds",
            "CPU time of the protocol thread",
            self.protocol_cpu_ns as f64 / 1e9,
        )?;
        out.counter("process_cpu_seconds", "CPU time of the process", self.process_cpu_ns as f64 / 1e9)?;
        out.totals(&self.traffic)?;
        out.totals(&node.counters)?;
        match &self.report {
            CoreReport::Intake(intake) => out.network(intake),
            CoreReport::Edge(node) => Symptom::ALL.iter().try_for_each(|symptom| {
                let help = format!("1 if {}", symptom.meaning());
                out.gauge(symptom.name(), &help, flag(node.symptoms.contains(symptom)))
            }),
        }
    }
}

/// OpenMetrics text in Prometheus's older format, in which a counter's comments have its `_total` too.
pub fn to_classic(text: &str) -> String {
    let counters: HashSet<_> =
        text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter")).collect();
    let convert = |line: &str| match line.splitn(4, ' ').collect::<Vec<_>>()[..] {
        ["#", kind @ ("HELP" | "TYPE"), name, rest] if counters.contains(name) => {
            format!("# {kind} {name}_total {rest}\n")
        }
        _ => format!("{line}\n"),
    };
    text.lines().map(convert).collect()
}

fn flag(value: bool) -> f64 {
    u8::from(value).into()
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1e3
}

struct MetricsWriter<'a>(DescriptorEncoder<'a>);

impl MetricsWriter<'_> {
    fn network(&mut self, intake: &IntakeStatus) -> fmt::Result {
        self.gauge("epoch", "Rises at each start of this intake", intake.epoch.into())?;
        self.gauge("unsaved_purges", "Purges that wait for a majority", intake.unsaved_purges as f64)?;
        let is_frozen = flag(intake.is_table_frozen);
        self.gauge(
            "publishers_frozen",
            "1 while changes to the publishers wait for missing intakes",
            is_frozen,
        )?;
        let everywhere = intake.table_done as f64;
        self.gauge(
            "publishers_version_everywhere",
            "The version that is in force on every node",
            everywhere,
        )?;
        self.gauge("intakes", "Intakes that vote", intake.node.roster.voters().count() as f64)?;
        let voting = intake.present().filter(|peer| peer.standing == Standing::Voting && peer.is_up());
        self.gauge(
            "voting_intakes_up",
            "Intakes that vote, are recovered and were heard lately",
            voting.count() as f64,
        )?;
        let up = intake.present().map(|peer| (&*peer.city, flag(peer.is_up())));
        self.by_city("intake_up", "1 if that intake is recovered and was heard lately", up)?;
        let disks = intake.present().map(|peer| (&*peer.city, flag(peer.disk_failed)));
        self.by_city("intake_disk_failed", "1 if that intake's disk has failed or is full", disks)?;
        for symptom in Symptom::ALL {
            let name = format!("city_{}_servers", symptom.name());
            let count = |city: &CityStatus| city.symptoms.get(&symptom).map_or(0, Vec::len) as f64;
            let mut counts = BTreeMap::from_iter(intake.cities.iter().map(|city| (&*city.name, count(city))));
            for server in intake.missing.iter().filter(|it| it.observes && symptom == Symptom::Observing) {
                *counts.entry(&server.city).or_default() += 1.0;
            }
            self.by_city(&name, &format!("Edges where {}", symptom.meaning()), counts.into_iter())?;
        }
        let silent = Vec::from_iter(intake.missing.iter().filter(|it| !it.has_agent_stopped));
        let missing = silent.chunk_by(|a, b| a.city == b.city).map(|all| (&*all[0].city, all.len() as f64));
        let none = intake.cities.iter().map(|city| (&*city.name, 0.0));
        let missing = BTreeMap::from_iter(none.chain(missing));
        self.by_city(
            "city_missing_servers",
            "Silent edges that the other figures leave out",
            missing.into_iter(),
        )?;
        let mut cities = |name, help, value: fn(&CityStatus) -> f64| {
            self.by_city(name, help, intake.cities.iter().map(|city| (&*city.name, value(city))))
        };
        cities(
            "city_servers",
            "Edges known, but for the draining and the autoscaled that are down",
            |city| city.servers.into(),
        )?;
        cities("city_draining_servers", "Edges that are draining", |city| city.draining.into())?;
        cities(
            "city_autoscaled_down_servers",
            "Autoscaled edges that fell silent before their city",
            |city| city.autoscaled_down.into(),
        )?;
        cities("city_confirmed_servers", "Edges that hold a lease", |city| city.confirmed.into())?;
        cities("city_barred_servers", "Edges that can no longer serve unchecked", |city| city.barred.into())?;
        cities("city_publishers_version", "The lowest version on its live edges", |city| {
            city.table_version as f64
        })?;
        cities("city_lag_seconds", "Age of the oldest purge not reported applied", |city| {
            seconds(city.lag_ms)
        })?;
        cities("city_silent_seconds", "Time since the city last reported", |city| seconds(city.silent_ms))?;
        cities("city_heavy_loss", "1 if it has lately lost a quarter of its datagrams", |city| {
            flag(city.has_heavy_loss)
        })?;
        cities("city_loss_ratio", "Datagrams lost to other cities", |city| {
            f64::from(city.loss_percent) / 100.0
        })
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        metric.encode_counter::<prometheus_client::encoding::NoLabelSet, f64, f64>(&value, None)
    }

    /// A counter for each field of a flat struct.
    fn totals(&mut self, totals: &impl Serialize) -> fmt::Result {
        let fields = serde_json::to_value(totals).map_err(|_| fmt::Error)?;
        fields.as_object().into_iter().flatten().try_for_each(|(name, value)| {
            self.counter(name, &format!("Total of {}", name.replace('_', " ")), value.as_f64().unwrap_or(0.0))
        })
    }

    fn by_city<'a>(
        &mut self,
        name: &str,
        help: &str,
        mut values: impl Iterator<Item = (&'a str, f64)>,
    ) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.try_for_each(|(city, value)| {
            metric.encode_family(&[("city", Escaped(city))])?.encode_gauge(&value)
        })
    }
}

/// The library writes label values as they are.
struct Escaped<'a>(&'a str);

impl EncodeLabelValue for Escaped<'_> {
    fn encode(&self, encoder: &mut LabelValueEncoder) -> fmt::Result {
        encoder.write_str(&self.0.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
    }
}
