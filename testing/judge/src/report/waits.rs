//! The slowest requests: those that were held, turned away or never answered, and those that faults hit.

use alibi_world::World;
use serde::Serialize;

use crate::Summary;
use crate::blows::{Blow, Cost};
use crate::measures::{Tally, ratio};
use crate::summary::Reasons;

/// The client's names for a refusal because relays, the network or her circuit have no room just now.
const BUSY: [&str; 5] = ["Busy", "Crowded", "CircuitLate", "ReplyOverdue", "AwaitsVerdicts"];
const MOST_NAMES: usize = 3;

#[derive(Debug, Clone, Serialize)]
pub struct Waits {
    pub retried: u64,
    pub unanswered: u64,
    /// Those of them that a bureau's instance may have held when it died. The share leaves them out.
    pub unanswered_by_dead_instance: u64,
    /// Those of them that left for an instance after it had died. The share counts them.
    pub unanswered_after_instance_died: u64,
    pub unanswered_share: Option<f64>,
    pub busy_share: Option<f64>,
    pub held_p99_ms: Option<f64>,
    pub refused_after_p99_ms: Option<f64>,
    pub lossless_overhead_p99_ms: Option<f64>,
    pub faults: Vec<Aftermath>,
}

/// The offers, just after a fault, of the clients that it hit.
#[derive(Debug, Clone, Serialize)]
pub struct Aftermath {
    pub at_s: f64,
    pub struck: String,
    pub clients: u64,
    pub offered: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub proved_saved: u64,
    pub held_max_ms: Option<f64>,
    pub offer_to_saved_p99_ms: Option<f64>,
    pub offer_to_saved_p999_ms: Option<f64>,
    pub offer_to_saved_max_ms: Option<f64>,
}

impl Waits {
    pub(super) fn new(world: &World, summary: &Summary, all: Tally, reasons: &Reasons) -> Self {
        let (totals, blows) = (&summary.totals, Blow::all(world));
        let unanswered = totals.unanswered - totals.died_with_instance;
        let busy: u64 = BUSY.iter().filter_map(|name| reasons.refusal_reasons.get(*name)).sum();
        Self {
            retried: totals.retried,
            unanswered: totals.unanswered,
            unanswered_by_dead_instance: totals.died_with_instance,
            unanswered_after_instance_died: totals.found_instance_dead,
            unanswered_share: ratio(unanswered as f64, (all.offered - all.refused) as f64),
            busy_share: ratio(busy as f64, all.offered as f64),
            held_p99_ms: summary.held.quantile_ms(0.99),
            refused_after_p99_ms: summary.refusing.quantile_ms(0.99),
            lossless_overhead_p99_ms: summary.lossless_overhead.quantile_ms(0.99),
            faults: blows.iter().zip(&summary.blows).map(|(blow, cost)| Aftermath::new(world, blow, cost)).collect(),
        }
    }
}

impl Aftermath {
    fn new(world: &World, blow: &Blow, cost: &Cost) -> Self {
        let named = blow.struck.iter().take(MOST_NAMES);
        let mut names: Vec<_> = named.map(|node| node.map_or("everyone".into(), |node| world.name(node))).collect();
        names.extend((blow.struck.len() > MOST_NAMES).then(|| format!("{} more", blow.struck.len() - MOST_NAMES)));
        Self {
            at_s: blow.at_us as f64 / 1e6,
            struck: names.join(", "),
            clients: cost.clients,
            offered: cost.tally.offered,
            refused: cost.tally.refused,
            unanswered: cost.unanswered,
            proved_saved: cost.tally.proved_saved,
            held_max_ms: cost.holds.quantile_ms(1.0),
            offer_to_saved_p99_ms: cost.waits.quantile_ms(0.99),
            offer_to_saved_p999_ms: cost.waits.quantile_ms(0.999),
            offer_to_saved_max_ms: cost.waits.quantile_ms(1.0),
        }
    }
}
