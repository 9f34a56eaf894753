//! `report.json`, and the same as a page and as text.

mod chart;
mod page;
mod story;
mod text;
mod waits;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use alibi_world::{World, WorldError};
use serde::Serialize;

use crate::ceiling::{Ceiling, Provable};
use crate::measures::{Progress, Tally, ratio};
use crate::summary::{Reasons, kind};
use crate::{Fault, Summary, WholeRun};
pub use story::Story;
pub use waits::Waits;

/// The length of the windows in which the worst stretch is sought.
const WINDOW_S: usize = 10;
const KINDS: [&str; 3] = ["never_once", "never_twice", "both"];
const WORST_CLIENTS: usize = 10;

/// What only the lab can measure.
#[derive(Debug, Clone, Default)]
pub struct Costs {
    /// CPU time of all nodes during the scored time.
    pub cpu_us: f64,
    pub relay_processes: usize,
    /// Further fields for the report.
    pub more: serde_json::Map<String, serde_json::Value>,
}

/// Counts are of the offers of the scored time, each once, and shares are of all those offered, refusals and time-outs
/// included. A figure with nothing to measure is null. `docs/internals/report.md` defines each field.
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    pub offered: u64,
    pub refused: u64,
    pub unproved: u64,
    pub unknown: u64,
    pub waived: u64,
    pub proved_saved: u64,
    pub proved_saved_per_s: f64,
    pub provable: u64,
    pub provable_staged: u64,
    pub share_of_offered: Option<f64>,
    pub share_of_countries: Option<f64>,
    pub share_of_ceiling: Option<f64>,
    pub share_of_staged_ceiling: Option<f64>,
    pub share_of_sent: Option<f64>,
    pub worst_10s_share: Option<f64>,

    pub reply_overhead_p50_ms: Option<f64>,
    pub reply_overhead_p99_ms: Option<f64>,
    pub saved_p50_ms: Option<f64>,
    pub saved_p99_ms: Option<f64>,
    pub longest_saving_gap_ms: Option<f64>,
    pub longest_reply_stall_ms: Option<f64>,
    #[serde(flatten)]
    pub waits: Waits,
    pub cpu_us_per_round_trip: Option<f64>,
    pub relay_processes: usize,

    #[serde(flatten)]
    pub whole_run: WholeRun,
    pub lost_receipts: u64,
    /// Saved ones that the log fell silent before. Any of them may be lost too.
    pub unread_receipts: u64,
    pub broken_promises: Vec<String>,

    pub circuit_switches_per_minute: f64,
    pub busiest_operator: Option<Operator>,
    pub landmark_share: Option<f64>,
    pub relays_per_round_trip: Option<f64>,
    /// The links to which the world gives a stretch of their own. With any, every figure rests on that assumption.
    pub assumed_links: usize,
    pub hostile_entry_and_exit_share: Option<f64>,
    pub hostile_entry_and_exit_predicted: Option<f64>,
    pub unproved_bytes: u64,
    pub refusal_reasons: BTreeMap<String, u64>,
    pub unproved_reasons: BTreeMap<String, u64>,
    pub by_policy: BTreeMap<&'static str, Kind>,
    pub worst_served: WorstServed,
    pub story: Option<Story>,
    #[serde(flatten)]
    pub more: serde_json::Map<String, serde_json::Value>,
    pub offered_by_second: Vec<u64>,
    pub proved_saved_by_second: Vec<u64>,
    pub in_time_by_second: Vec<u64>,
}

#[derive(Debug, Clone, Serialize)]
pub struct Kind {
    pub offered: u64,
    pub proved_saved: u64,
    pub provable: u64,
    pub provable_staged: u64,
    pub share: Option<f64>,
    #[serde(flatten)]
    pub reasons: Reasons,
}

/// A volunteer, and its share of all the hops that round trips made.
#[derive(Debug, Clone, Serialize)]
pub struct Operator {
    pub name: String,
    pub share: f64,
}

/// Clients who never sent are counted apart: most asked for what no circuit can prove.
#[derive(Debug, Clone, Serialize)]
pub struct WorstServed {
    pub clients_always_refused: usize,
    /// The Proved share of the other clients, at each percentile from 0 to 100.
    pub share_by_percentile: Vec<f64>,
    /// Those of them with the most round trips not Proved and saved.
    pub clients: Vec<Served>,
}

#[derive(Debug, Clone, Serialize)]
pub struct Served {
    pub name: String,
    pub offered: u64,
    pub proved_saved: u64,
}

impl Report {
    /// Works out the ceiling on every core, which takes some seconds for a large world.
    pub fn new(world: &World, summary: &Summary, costs: Costs) -> Result<Self, WorldError> {
        let ceiling = Ceiling::new(world, summary)?;
        let by_policy = by_policy(summary, ceiling.provable());
        let provable = by_policy.values().map(|kind| kind.provable).sum();
        let provable_staged = by_policy.values().map(|kind| kind.provable_staged).sum();
        let seconds: Vec<Tally> = summary.seconds.iter().map(|groups| groups.iter().copied().sum()).collect();
        let all: Tally = seconds.iter().copied().sum();
        let (totals, duration_s) = (&summary.totals, world.settings.duration_s);
        let (proved, sent) = (all.proved_saved as f64, (all.offered - all.refused) as f64);
        let hops = summary.carried.iter().sum::<u64>() as f64;
        let by_landmarks = world.relays.iter().zip(&summary.carried).filter(|(relay, _)| relay.landmark);
        let mut reasons = Reasons::default();
        summary.reasons.iter().for_each(|more| reasons.merge(more.clone()));
        Ok(Self {
            offered: all.offered,
            refused: all.refused,
            unproved: all.unproved,
            unknown: all.offered - all.refused - all.unproved - all.proved_saved - all.waived,
            waived: all.waived,
            proved_saved: all.proved_saved,
            proved_saved_per_s: proved / duration_s,
            provable,
            provable_staged,
            share_of_offered: all.share(),
            share_of_countries: ratio(totals.pairs_proved as f64, totals.pairs as f64),
            share_of_ceiling: ratio(proved, provable as f64),
            share_of_staged_ceiling: ratio(proved, provable_staged as f64),
            share_of_sent: ratio(proved, sent),
            worst_10s_share: windows(&seconds).filter_map(Tally::share).reduce(f64::min),
            reply_overhead_p50_ms: summary.overhead.quantile_ms(0.5),
            reply_overhead_p99_ms: summary.overhead.quantile_ms(0.99),
            saved_p50_ms: summary.saving.quantile_ms(0.5),
            saved_p99_ms: summary.saving.quantile_ms(0.99),
            longest_saving_gap_ms: summary.saves.iter().filter_map(Progress::longest_wait_ms).reduce(f64::max),
            longest_reply_stall_ms: summary.replies.longest_wait_ms(),
            waits: Waits::new(world, summary, all, &reasons),
            cpu_us_per_round_trip: ratio(costs.cpu_us, sent),
            relay_processes: costs.relay_processes,
            whole_run: totals.whole_run,
            lost_receipts: summary.found(Fault::ReceiptLost),
            unread_receipts: summary.found(Fault::ReceiptUnread),
            broken_promises: summary.broken_promises(),
            circuit_switches_per_minute: totals.switches as f64 * 60.0 / duration_s,
            busiest_operator: busiest_operator(world, summary, hops),
            relays_per_round_trip: ratio(hops, sent),
            assumed_links: world.settings.network.assumed.len(),
            landmark_share: ratio(by_landmarks.map(|(_, carried)| carried).sum::<u64>() as f64, hops),
            hostile_entry_and_exit_share: ratio(totals.hostile_circuits as f64, totals.circuits as f64),
            hostile_entry_and_exit_predicted: ceiling
                .hostile_share_predicted()
                .and_then(|share| ratio(share * totals.volunteer_circuits as f64, totals.circuits as f64)),
            unproved_bytes: totals.unproved_bytes,
            refusal_reasons: reasons.refusal_reasons,
            unproved_reasons: reasons.unproved_reasons,
            by_policy,
            worst_served: worst_served(world, summary),
            story: world.settings.story_at_s.map(|at_s| Story::new(at_s, summary, &ceiling)),
            more: costs.more,
            offered_by_second: seconds.iter().map(|second| second.offered).collect(),
            proved_saved_by_second: seconds.iter().map(|second| second.proved_saved).collect(),
            in_time_by_second: seconds.iter().map(|second| second.in_time).collect(),
        })
    }

    /// Writes `report.json` and `report.html` into a run's folder.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        std::fs::write(folder.join("report.json"), serde_json::to_string_pretty(self)? + "\n")?;
        std::fs::write(folder.join("report.html"), page::render(self))
    }
}

/// The sum of every ten seconds in a row, or of all if there are fewer.
fn windows(seconds: &[Tally]) -> impl Iterator<Item = Tally> {
    seconds.windows(WINDOW_S.min(seconds.len()).max(1)).map(|window| window.iter().copied().sum())
}

fn by_policy(summary: &Summary, provable: [Provable; 3]) -> BTreeMap<&'static str, Kind> {
    let mut tallies = [Tally::default(); 4];
    for demand in summary.clients.iter().flatten() {
        tallies[kind(demand.policy)] += demand.tally;
    }
    let kind = |((tally, provable), reasons): ((Tally, Provable), Reasons)| Kind {
        reasons,
        offered: tally.offered,
        proved_saved: tally.proved_saved,
        provable: (provable.whole.round() as u64).min(tally.offered),
        provable_staged: (provable.staged.round() as u64).min(tally.offered),
        share: tally.share(),
    };
    KINDS.into_iter().zip(tallies.into_iter().zip(provable).zip(summary.reasons.clone()).map(kind)).collect()
}

fn busiest_operator(world: &World, summary: &Summary, hops: f64) -> Option<Operator> {
    let mut carried = BTreeMap::<&str, u64>::new();
    for (relay, count) in world.relays.iter().zip(&summary.carried).filter(|(relay, _)| !relay.landmark) {
        *carried.entry(&relay.operator).or_default() += count;
    }
    let (name, count) = carried.into_iter().max_by_key(|(_, count)| *count)?;
    Some(Operator { name: name.to_owned(), share: ratio(count as f64, hops)? })
}

fn worst_served(world: &World, summary: &Summary) -> WorstServed {
    let tallies = summary.clients.iter().map(|demands| demands.iter().map(|demand| demand.tally).sum::<Tally>());
    let (mut served, refused): (Vec<_>, Vec<_>) = tallies
        .zip(&world.clients)
        .filter(|(tally, _)| tally.offered > 0)
        .partition(|(tally, _)| tally.refused < tally.offered);
    let mut shares: Vec<_> = served.iter().filter_map(|(tally, _)| tally.share()).collect();
    shares.sort_by(f64::total_cmp);
    served.sort_by_key(|(tally, _)| std::cmp::Reverse(tally.offered - tally.proved_saved));
    let worst = served.iter().take(WORST_CLIENTS).map(|(tally, client)| Served {
        name: client.name.clone(),
        offered: tally.offered,
        proved_saved: tally.proved_saved,
    });
    WorstServed {
        clients_always_refused: refused.len(),
        share_by_percentile: (0..=100)
            .filter_map(|at| shares.get(shares.len().saturating_sub(1) * at / 100).copied())
            .collect(),
        clients: worst.collect(),
    }
}
