//! Gathering an audit's receipts, and writing the page.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};

use alibi_base::Hash;
use alibi_proof::{Borders, Country, Policy, Reason, SPEED_M_PER_S, Timings};
use alibi_records::receipts::Circuit;
use alibi_verify::{Assessor, Fault, Finding, Outcome, Report};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

use crate::Item;
use crate::viewer::circuit::Details;

/// A page lists this many receipts of each outcome. Its audit's totals count them all.
const MOST_OF_AN_OUTCOME: usize = 50_000;
/// Coasts and borders for the map's background, from Natural Earth. `tools/outlines/page.py` writes them.
const OUTLINES: &str = include_str!("../../page/outlines.json");
const SCRIPT: &str = concat!(
    include_str!("../../page/map.js"),
    include_str!("../../page/receipt.js"),
    include_str!("../../page/list.js")
);
const STYLE: &str = include_str!("../../page/page.css");

/// The receipts that a page will list.
pub struct Page {
    assessor: Assessor,
    circuits: Vec<Details>,
    numbers: HashMap<Hash, usize>,
    /// Each country's rectangles.
    regions: BTreeMap<Country, Vec<[f32; 4]>>,
    /// Each with the microseconds by which it was late.
    receipts: BTreeMap<Outcome, Vec<(i64, Row)>>,
}

/// Circuit, sequence number, day, why it is Unproved, its RTT, entry and exit times, stage times, snapshot and lease age.
#[derive(Serialize)]
struct Row(usize, u64, String, Option<Reason>, [Option<u32>; 3], Vec<u32>, u64, u32);

impl Page {
    /// `asked` is the audit's policy.
    pub fn new(asked: Option<Policy>) -> Self {
        let (circuits, numbers, regions, receipts) = Default::default();
        Self { assessor: Assessor::new(asked), circuits, numbers, regions, receipts }
    }

    pub fn add(&mut self, item: &Item) {
        let Some((claim, verdict)) = item.receipt else { return };
        let (outcome, late_us) = self.assessor.assess(&item.entry().circuit, claim, verdict);
        if self.receipts.get(&outcome).is_some_and(|listed| listed.len() == MOST_OF_AN_OUTCOME) {
            return;
        }
        let times = |timings: Timings| [Some(timings.rtt_us), timings.entry_rtt_us, timings.exit_rtt_us];
        let (circuit, day) = (self.number(&item.entry().circuit), item.entry().record.day.to_string());
        let times = claim.measured.map(times).unwrap_or_default();
        let stages = claim.measured.map(|timings| timings.stages.to_vec()).unwrap_or_default();
        let row =
            Row(circuit, claim.seq, day, verdict.reason(), times, stages, claim.snapshot.number, claim.lease_age_ms);
        self.receipts.entry(outcome).or_default().push((if outcome.holds() { 0 } else { late_us }, row));
    }

    fn number(&mut self, circuit: &Circuit) -> usize {
        *self.numbers.entry(circuit.hash()).or_insert_with(|| {
            for &country in &self.assessor.policy(circuit).never {
                self.regions.entry(country).or_insert_with(|| {
                    let boxes = Borders::current().boxes(country).unwrap_or_default();
                    boxes.into_iter().map(|edges| edges.map(|degrees| degrees as f32)).collect()
                });
            }
            self.circuits.push(Details::of(circuit, &self.assessor));
            self.circuits.len() - 1
        })
    }

    pub fn write(self, report: &Report, out: &mut impl Write) -> io::Result<()> {
        /// The receipts of one outcome, worst first.
        #[derive(Serialize)]
        struct Group {
            outcome: &'static str,
            holds: bool,
            rows: Vec<Row>,
        }
        let group = |(outcome, mut rows): (Outcome, Vec<(i64, Row)>)| {
            rows.sort_by_key(|&(late_us, _)| Reverse(late_us));
            Group {
                outcome: outcome.name(),
                holds: outcome.holds(),
                rows: rows.into_iter().map(|(_, row)| row).collect(),
            }
        };
        #[derive(Serialize)]
        struct Data<'a> {
            report: String,
            passed: bool,
            outcome: String,
            /// What the page opens on.
            findings: Vec<String>,
            audited: u64,
            speed_m_per_s: u32,
            reasons: BTreeMap<&'static str, String>,
            circuits: &'a [Details],
            groups: Vec<Group>,
            regions: &'a BTreeMap<Country, Vec<[f32; 4]>>,
        }
        let data = serde_json::to_string(&Data {
            report: report.to_string(),
            passed: report.passed(),
            outcome: report.outcome().to_lowercase(),
            findings: findings(report),
            audited: report.receipts(),
            speed_m_per_s: SPEED_M_PER_S,
            reasons: Reason::ALL.iter().map(|reason| (reason.name(), reason.to_string())).collect(),
            circuits: &self.circuits,
            groups: self.receipts.into_iter().map(group).collect(),
            regions: &self.regions,
        })?;
        let digest = |text: &str| BASE64_STANDARD.encode(Hash::of_parts(&[text.as_bytes()]).0);
        write!(
            out,
            include_str!("../../page/page.html"),
            script = SCRIPT,
            script_hash = digest(SCRIPT),
            outlines = OUTLINES,
            style = STYLE,
            style_hash = digest(STYLE),
            // With no `<` in it, no label can end the element that holds the data.
            data = data.replace('<', "\\u003c"),
        )
    }
}

/// Each fault with its worst case, and any tolerance.
fn findings(report: &Report) -> Vec<String> {
    let faults = report.faults.iter().map(|(fault, Finding { count, examples })| {
        let shown = if *fault == Fault::Unproved { examples.len() } else { examples.len().min(1) };
        format!("{} ({count}). {}", fault.headline(), examples[..shown].join("; "))
    });
    let tolerance = (!report.tolerance.is_none()).then(|| format!("The editor tolerates {}", report.tolerance));
    faults.chain(tolerance).collect()
}
