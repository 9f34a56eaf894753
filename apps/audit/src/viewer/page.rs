//! Gathering an audit's receipts, and writing the page.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::sync::Arc;

use alibi_base::Hash;
use alibi_proof::{Borders, Country, Policy, Reason, SPEED_M_PER_S, Speed, Verdict};
use alibi_records::receipts::{Circuit, Claim, ClaimId, Day, Shift, Times};
use alibi_verify::{Assessor, Fault, Finding, Miss, Outcome, Report};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

use crate::Item;
use crate::viewer::circuit::{Details, Rule};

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
    /// Of each outcome, the latest first, and then as they came.
    receipts: BTreeMap<Outcome, BTreeMap<(Reverse<i64>, u64), Listed>>,
    added: u64,
}

struct Listed {
    circuit: Arc<Circuit>,
    claim: Claim,
    day: Day,
    verdict: Verdict,
}

impl Listed {
    /// The lasting shift in which it was late or lost.
    fn shift<'a>(&self, outcome: Outcome, report: &'a Report) -> Option<&'a Shift> {
        matches!(outcome, Outcome::Missed(Miss::Long | Miss::Lost | Miss::Narrow)).then_some(())?;
        let shifts = report.shifted.get(&self.circuit.hash())?;
        let begun = &shifts[..shifts.partition_point(|shift| shift.seqs.start <= self.claim.seq)];
        begun.last().filter(|shift| shift.seqs.contains(&self.claim.seq))
    }
}

/// What the listed receipts share, each thing once.
#[derive(Default, Serialize)]
struct Shared {
    circuits: Vec<Details>,
    rules: Vec<Rule>,
    /// Each country's rectangles.
    regions: BTreeMap<Country, Vec<[f32; 4]>>,
    #[serde(skip)]
    numbers: HashMap<Hash, usize>,
}

/// Circuit, sequence number, day, why it is Unproved, its RTT, the two times that never-twice judges, stage times, snapshot, lease age, and whether it would hold at any speed.
#[derive(Serialize)]
struct Row(usize, u64, String, Option<Reason>, [Option<u32>; 3], Vec<u32>, u64, u32, bool);

impl Shared {
    fn row(&mut self, Listed { circuit, claim, day, verdict }: &Listed, assessor: &Assessor) -> Row {
        let times = |times: Times| [Some(times.rtt_us()), times.outer().map(|it| it[0]), times.outer().map(|it| it[1])];
        let times = claim.measured.map(times).unwrap_or_default();
        let stages = claim.measured.map(|times| times.stages().to_vec()).unwrap_or_default();
        let is_fast = assessor.speed(circuit, claim) == Speed::AtAnySpeed;
        let (circuit, day) = (self.circuit(circuit, assessor), day.to_string());
        Row(
            circuit,
            claim.seq,
            day,
            verdict.reason(),
            times,
            stages,
            claim.snapshot.number,
            claim.lease_age_ms,
            is_fast,
        )
    }

    fn circuit(&mut self, circuit: &Circuit, assessor: &Assessor) -> usize {
        if let Some(&number) = self.numbers.get(&circuit.hash()) {
            return number;
        }
        for &country in &assessor.policy(circuit).never {
            self.regions.entry(country).or_insert_with(|| {
                let boxes = Borders::current().boxes(country).unwrap_or_default();
                boxes.into_iter().map(|edges| edges.map(|degrees| degrees as f32)).collect()
            });
        }
        let rules = [&circuit.context().policy, assessor.policy(circuit)].map(|policy| self.rule(policy));
        self.numbers.insert(circuit.hash(), self.circuits.len());
        self.circuits.push(Details::of(circuit, assessor, rules));
        self.circuits.len() - 1
    }

    fn rule(&mut self, policy: &Policy) -> usize {
        *self.numbers.entry(Hash::of("a page's policy", policy)).or_insert_with(|| {
            self.rules.push(Rule::of(policy));
            self.rules.len() - 1
        })
    }
}

impl Page {
    /// `asked` is the audit's policy.
    pub fn new(asked: Option<Policy>, requires_echo: bool) -> Self {
        Self { assessor: Assessor::new(asked, requires_echo), receipts: BTreeMap::new(), added: 0 }
    }

    pub fn add(&mut self, item: &Item) {
        let Some((claim, verdict)) = item.receipt else { return };
        let (circuit, day) = (item.entry().circuit.clone(), item.entry().record.day);
        let (outcome, late_us) = self.assessor.assess(&circuit, claim, verdict, item.is_disowned);
        let listed = self.receipts.entry(outcome).or_default();
        self.added += 1;
        let place = (Reverse(if outcome.holds() { 0 } else { late_us }), self.added);
        listed.insert(place, Listed { circuit, claim: *claim, day, verdict });
        if listed.len() > MOST_OF_AN_OUTCOME {
            listed.pop_last();
        }
    }

    pub fn write(self, report: &Report, out: &mut impl Write) -> io::Result<()> {
        /// The receipts of one outcome, worst first.
        #[derive(Serialize)]
        struct Group {
            outcome: &'static str,
            holds: bool,
            /// Whether they were late or lost in a lasting shift.
            shifted: bool,
            rows: Vec<Row>,
        }
        // Of a round trip's receipts, the one that came last is the one that counts.
        let id = |listed: &Listed| ClaimId { session: listed.circuit.session(), seq: listed.claim.seq };
        let (mut shared, mut last) = (Shared::default(), HashMap::new());
        for (&(_, added), listed) in self.receipts.values().flatten() {
            let latest = last.entry(id(listed)).or_insert(added);
            *latest = added.max(*latest);
        }
        let (mut shifted, mut groups) = (Vec::new(), Vec::new());
        for (outcome, listed) in &self.receipts {
            let mut rows = Vec::new();
            for (_, listed) in listed.iter().filter(|((_, added), listed)| last[&id(listed)] == *added) {
                let row = shared.row(listed, &self.assessor);
                match listed.shift(*outcome, report) {
                    Some(shift) => shifted.push((Reverse(shift.rise_us()), outcome.name(), row)),
                    None => rows.push(row),
                }
            }
            groups.push(Group { outcome: outcome.name(), holds: outcome.holds(), shifted: false, rows });
        }
        shifted.sort_by_key(|(rise, ..)| *rise);
        let group = |(_, outcome, row)| Group { outcome, holds: false, shifted: true, rows: vec![row] };
        groups.splice(..0, shifted.into_iter().map(group));
        groups.retain(|group| !group.rows.is_empty());
        #[derive(Serialize)]
        struct Data {
            report: String,
            passed: bool,
            outcome: String,
            /// What the page opens on.
            findings: Vec<String>,
            /// The whole audit's counts. The rows may be fewer.
            audited: u64,
            proved: u64,
            disowned: u64,
            reporters: u64,
            speed_m_per_s: u32,
            reasons: BTreeMap<&'static str, String>,
            #[serde(flatten)]
            shared: Shared,
            groups: Vec<Group>,
        }
        let data = serde_json::to_string(&Data {
            report: report.to_string(),
            passed: report.passed(),
            outcome: if report.passed() { report.outcome() } else { "failed".into() },
            findings: findings(report),
            audited: report.receipts(),
            proved: report.proved - report.disowned(),
            disowned: report.disowned(),
            reporters: report.reporters,
            speed_m_per_s: SPEED_M_PER_S,
            reasons: Reason::ALL.iter().map(|reason| (reason.name(), reason.to_string())).collect(),
            shared,
            groups,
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

/// The largest shifts, each fault with its worst case, and any tolerance.
fn findings(report: &Report) -> Vec<String> {
    let faults = report.faults.iter().map(|(fault, Finding { count, examples })| {
        let shown = if *fault == Fault::Unproved { examples.len() } else { examples.len().min(1) };
        format!("{} ({count}). {}", fault.headline(), examples[..shown].join("; "))
    });
    let tolerance = (!report.tolerance.is_none()).then(|| format!("The editor tolerates {}", report.tolerance));
    let Finding { count, examples } = &report.shifts;
    let shifts = (1..).zip(examples).map(|(rank, shift)| format!("Lasting shift {rank} of {count}. {shift}"));
    let speeds = (!report.speeds.is_empty()).then(|| alibi_verify::describe_speeds(&report.speeds));
    let waived = report.waived.if_any().map(alibi_proof::Waiver::warning);
    shifts.chain(faults).chain(waived).chain(tolerance).chain(speeds).collect()
}
