//! What a run cost, by role.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_earth::{Lateness, Traffic};
use alibi_judge::Costs;
use serde::{Deserialize, Serialize};

use super::seconds::Seconds;
use crate::stage::Stage;
use crate::stage::meters::{Spent, Unused};
use crate::stage::processes::Usage;

/// The roles that are the lab's own work, and no node's.
const LAB_ROLES: [&str; 2] = ["lab", "earth"];
const MIB: f64 = (1 << 20) as f64;

/// A reading of all meters.
pub struct Reading {
    roles: BTreeMap<&'static str, Usage>,
    traffic: Traffic,
    unused: Unused,
}

impl Reading {
    pub fn take(stage: &Stage) -> Self {
        let (traffic, unused, mut roles) = (stage.earth.traffic(), Unused::so_far(), stage.processes.usage());
        let cpu = Duration::from_nanos(traffic.cpu_ns);
        roles.entry("lab").and_modify(|lab| lab.cpu = lab.cpu.saturating_sub(cpu));
        roles.insert("earth", Usage { cpu, ..Usage::default() });
        Self { roles, traffic, unused }
    }
}

/// The lab's own fields of the report. Those of several hosts add up.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Measured {
    pub hosts: usize,
    /// From the command's start until the clients had built their circuits.
    pub ready_s: f64,
    /// From the command's start until a client was told of a Proved receipt.
    pub proving_s: Option<f64>,
    pub roles: BTreeMap<String, Role>,
    pub earth: EarthCosts,
    /// In the scored time.
    #[serde(default)]
    pub machine: Unused,
    #[serde(default)]
    pub by_second: Seconds,
    /// Nodes that ended although no event killed them.
    pub crashed: Vec<String>,
    pub events_without_a_leader: usize,
    pub disk_faults_skipped: usize,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Role {
    /// At the end of the scored time.
    pub processes: usize,
    /// In the scored time.
    pub cpu_s: f64,
    /// In the scored time. The Earth's threads are among the lab's here.
    pub spent: Spent,
    /// Of all its processes together, at even steps from the start of the scored time to its end.
    pub private_mib: Vec<f64>,
}

/// In the scored time.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct EarthCosts {
    pub delivered: u64,
    pub payload: u64,
    pub dropped: u64,
    pub mean_late_us: f64,
    #[serde(default)]
    pub lateness: Lateness,
    pub over_a_millisecond_late: u64,
    /// The part of the Earth's CPU time in which its workers polled and found nothing.
    pub spare_s: f64,
}

impl Measured {
    /// `readings` run from the start of the scored time to its end.
    pub fn new(readings: &[Reading]) -> Self {
        let (first, last) = (&readings[0], &readings[readings.len() - 1]);
        let role = |(&name, usage): (&&str, &Usage)| {
            let at = |reading: &Reading| reading.roles.get(name).copied().unwrap_or_default();
            let private_mib = readings.iter().map(|reading| (at(reading).private_bytes as f64 / MIB).round()).collect();
            let cpu_s = usage.cpu.saturating_sub(at(first).cpu).as_secs_f64();
            let spent = usage.spent.since(at(first).spent);
            (name.to_owned(), Role { processes: usage.processes, cpu_s, spent, private_mib })
        };
        let grew = |count: fn(&Traffic) -> u64| count(&last.traffic) - count(&first.traffic);
        let delivered = grew(|traffic| traffic.delivered);
        let earth = EarthCosts {
            delivered,
            payload: grew(|traffic| traffic.payload),
            dropped: grew(|traffic| traffic.dropped),
            mean_late_us: grew(|traffic| traffic.late_ns) as f64 / 1e3 / delivered.max(1) as f64,
            lateness: last.traffic.lateness.since(first.traffic.lateness),
            over_a_millisecond_late: grew(|traffic| traffic.over_a_millisecond_late),
            spare_s: grew(|traffic| traffic.spare_ns) as f64 / 1e9,
        };
        let machine = last.unused.with(first.unused, |last, first| last - first);
        Self { hosts: 1, roles: last.roles.iter().map(role).collect(), earth, machine, ..Self::default() }
    }

    pub fn merge(&mut self, other: Self) {
        self.hosts += other.hosts;
        self.machine = self.machine.with(other.machine, |own, theirs| own + theirs);
        self.ready_s = self.ready_s.max(other.ready_s);
        self.proving_s = self.proving_s.into_iter().chain(other.proving_s).reduce(f64::max);
        for (name, more) in other.roles {
            let role = self.roles.entry(name).or_default();
            role.processes += more.processes;
            role.cpu_s += more.cpu_s;
            role.spent = role.spent.and(more.spent);
            role.private_mib.resize(role.private_mib.len().max(more.private_mib.len()), 0.0);
            role.private_mib.iter_mut().zip(more.private_mib).for_each(|(sum, mib)| *sum += mib);
        }
        let late_us = |earth: &EarthCosts| earth.mean_late_us * earth.delivered as f64;
        let delivered = self.earth.delivered + other.earth.delivered;
        self.earth = EarthCosts {
            delivered,
            payload: self.earth.payload + other.earth.payload,
            dropped: self.earth.dropped + other.earth.dropped,
            mean_late_us: (late_us(&self.earth) + late_us(&other.earth)) / delivered.max(1) as f64,
            lateness: self.earth.lateness.and(other.earth.lateness),
            over_a_millisecond_late: self.earth.over_a_millisecond_late + other.earth.over_a_millisecond_late,
            spare_s: self.earth.spare_s + other.earth.spare_s,
        };
        self.by_second.merge(other.by_second);
        self.crashed.extend(other.crashed);
        self.events_without_a_leader += other.events_without_a_leader;
        self.disk_faults_skipped += other.disk_faults_skipped;
    }

    pub fn costs(&self) -> Costs {
        let nodes = self.roles.iter().filter(|(name, _)| !LAB_ROLES.contains(&name.as_str()));
        Costs {
            cpu_us: nodes.map(|(_, role)| role.cpu_s * 1e6).sum(),
            relay_processes: self.roles.get("relay").map_or(0, |role| role.processes),
            more: serde_json::Map::from_iter([("lab".to_owned(), serde_json::json!(self))]),
        }
    }

    /// A few lines for the terminal.
    pub fn describe(&self, duration_s: f64) -> String {
        let role = |(name, role): (&String, &Role)| {
            format!("{name} {:.2} ({} MiB)", role.cpu_s / duration_s, role.private_mib.last().unwrap_or(&0.0))
        };
        let (roles, earth) = (self.roles.iter().map(role).collect::<Vec<_>>().join(", "), &self.earth);
        let proving = self.proving_s.map_or("never".into(), |seconds| format!("after {seconds:.1} s"));
        let mut text = format!(
            "ready after {:.1} s, proving {proving}\ncores: {roles}\n\
             earth: {:.0} packets/s, {:.0}% of them payload, {:.0} µs late on average (p50 {:.0}, p99 {:.0}), \
             {} over 1 ms late, {} dropped, {:.2} cores spare\n",
            self.ready_s,
            earth.delivered as f64 / duration_s,
            100.0 * earth.payload as f64 / earth.delivered.max(1) as f64,
            earth.mean_late_us,
            earth.lateness.quantile_us(0.5),
            earth.lateness.quantile_us(0.99),
            earth.over_a_millisecond_late,
            earth.dropped,
            earth.spare_s / duration_s,
        );
        self.crashed.iter().for_each(|node| text += &format!("crashed: {node}\n"));
        text
    }
}
