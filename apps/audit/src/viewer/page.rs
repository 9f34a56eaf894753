//! Gathering an audit's receipts, and writing the page.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};

use crate::{Item, Report};
use alibi_base::Hash;
use alibi_proof::{Borders, Reason, SPEED_M_PER_S, Timings};
use alibi_records::receipts::Circuit;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

use crate::viewer::circuit::Details;
use crate::viewer::outlines;

/// A page lists this many Proved receipts, and as many Unproved. Its audit's totals count them all.
const MOST_OF_A_VERDICT: usize = 50_000;
const SCRIPT: &str = concat!(
    include_str!("../../page/map.js"),
    include_str!("../../page/receipt.js"),
    include_str!("../../page/list.js")
);
const STYLE: &str = include_str!("../../page/page.css");

/// The receipts that a page will list.
#[derive(Default)]
pub struct Page {
    circuits: Vec<Details>,
    numbers: HashMap<Hash, usize>,
    /// Rectangles by border set and country.
    regions: BTreeMap<String, Vec<[f32; 4]>>,
    receipts: Vec<Row>,
    /// How many Unproved and Proved ones are listed.
    listed: [usize; 2],
}

/// Circuit, sequence number, day, why it is Unproved, its RTT, entry and exit times, snapshot, and lease age.
#[derive(Serialize)]
struct Row(usize, u64, String, Option<Reason>, [Option<u32>; 3], u64, u32);

impl Page {
    pub fn add(&mut self, item: &Item) {
        let Some((claim, verdict)) = item.receipt else { return };
        let listed = &mut self.listed[usize::from(verdict.is_proved())];
        if *listed == MOST_OF_A_VERDICT {
            return;
        }
        *listed += 1;
        let times = |timings: Timings| [Some(timings.rtt_us), timings.entry_rtt_us, timings.exit_rtt_us];
        let (circuit, day) = (self.number(&item.entry().circuit), item.entry().record.day.to_string());
        let times = claim.measured.map(times).unwrap_or_default();
        self.receipts.push(Row(circuit, claim.seq, day, verdict.reason(), times, claim.snapshot, claim.lease_age_ms));
    }

    fn number(&mut self, circuit: &Circuit) -> usize {
        *self.numbers.entry(circuit.hash()).or_insert_with(|| {
            let context = circuit.context();
            let keys = context.policy.never.iter().map(|&country| {
                let key = format!("{country} {:?}", context.borders);
                self.regions.entry(key.clone()).or_insert_with(|| {
                    let boxes = Borders::by_hash(&context.borders).and_then(|borders| borders.boxes(country).ok());
                    boxes.unwrap_or_default().into_iter().map(|edges| edges.map(|degrees| degrees as f32)).collect()
                });
                key
            });
            self.circuits.push(Details::of(circuit, keys.collect()));
            self.circuits.len() - 1
        })
    }

    pub fn write(&self, report: &Report, out: &mut impl Write) -> io::Result<()> {
        #[derive(Serialize)]
        struct Data<'a> {
            report: String,
            passed: bool,
            audited: u64,
            speed_m_per_s: u32,
            reasons: BTreeMap<&'static str, String>,
            circuits: &'a [Details],
            receipts: &'a [Row],
            regions: &'a BTreeMap<String, Vec<[f32; 4]>>,
            outlines: Vec<Vec<i32>>,
        }
        let data = serde_json::to_string(&Data {
            report: report.to_string(),
            passed: report.passed(),
            audited: report.receipts(),
            speed_m_per_s: SPEED_M_PER_S,
            reasons: Reason::ALL.iter().map(|reason| (reason.name(), reason.to_string())).collect(),
            circuits: &self.circuits,
            receipts: &self.receipts,
            regions: &self.regions,
            outlines: outlines::rings(),
        })?;
        let digest = |text: &str| BASE64_STANDARD.encode(Hash::of_parts(&[text.as_bytes()]).0);
        write!(
            out,
            include_str!("../../page/page.html"),
            script = SCRIPT,
            script_hash = digest(SCRIPT),
            style = STYLE,
            style_hash = digest(STYLE),
            // With no `<` in it, no label can end the element that holds the data.
            data = data.replace('<', "\\u003c"),
        )
    }
}
