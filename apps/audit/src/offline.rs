//! Checking a file of exported receipts, or a bundle, with no network.

use std::io::{BufRead, Read};

use alibi_base::{BadInput, Hash, PublicKey};
use alibi_log::Filter;
use alibi_records::Network;
use alibi_records::receipts::{Line, Verified, Verifier};
use rayon::prelude::*;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::bundle::{self, BorderSet, Chain, Header, Seal, Summary};
use crate::{Fault, Report, Tally, fingerprint};

/// The longest line. Only a bundle's border set comes near it.
const MOST_LINE_BYTES: u64 = 16 << 20;
/// How much of the file is in memory at once, and how many of its lines share a batch of signatures.
const BYTES_AT_ONCE: usize = 32 << 20;
const LINES_AT_ONCE: usize = 16_384;
const LINES_A_BATCH: usize = 256;
const NAMED_FAILURES: usize = 20;

/// Where the verifier's trust in the keys comes from. A bundle's own copy proves nothing: anyone can make keys.
pub enum Trust {
    Network(Network),
    /// The [`fingerprint`] of the keys in a bundle.
    Fingerprint(Hash),
}

#[derive(Debug, Default)]
pub struct Checked {
    /// Receipts that hold, by their verdict.
    pub proved: u64,
    pub unproved: u64,
    pub failed: u64,
    /// The first few lines that fail, by number, and why.
    pub failures: Vec<(u64, String)>,
    /// For a bundle that holds: who sealed it, what it covers, and its audit, done again.
    pub bundle: Option<(PublicKey, Filter, Report)>,
}

impl Checked {
    pub fn passed(&self) -> bool {
        self.failed == 0 && self.bundle.as_ref().is_none_or(|(_, _, report)| report.passed())
    }

    fn fail(&mut self, line: u64, why: impl ToString) {
        self.failed += 1;
        if self.failures.len() < NAMED_FAILURES {
            self.failures.push((line, why.to_string().replace(char::is_control, " ")));
        }
    }
}

/// Input that is not JSON objects, one a line, is an error. An object that does not hold is a failure.
pub fn verify_file(input: impl BufRead, trust: Trust) -> Result<Checked, BadInput> {
    let mut lines = Lines { input, number: 0 };
    let first = lines.next()?.ok_or(BadInput::new("there are no receipts in it"))?;
    let header = header(&first.1)?;
    let mut checked = Checked::default();
    let network = match (trust, &header) {
        (Trust::Network(network), _) => network,
        (Trust::Fingerprint(_), None) => return Err(BadInput::new("only a bundle can be checked by a fingerprint")),
        (Trust::Fingerprint(trusted), Some(header)) if fingerprint(&header.network) == trusted => {
            header.network.clone()
        }
        (Trust::Fingerprint(_), Some(_)) => {
            checked.fail(first.0, "the bundle's keys do not have that fingerprint");
            return Ok(checked);
        }
    };
    let verifier = Verifier::new(network);
    let (mut opened, mut some) = match header {
        Some(header) => (Some(Opened::new(header, &first.1)), Vec::new()),
        None => (None, vec![first]),
    };
    while lines.fill(&mut some)? {
        let results: Vec<_> = some.par_chunks(LINES_A_BATCH).flat_map_iter(|some| verify(&verifier, some)).collect();
        for ((number, text), result) in some.drain(..).zip(results) {
            if let Ok(Verified { receipt: Some((_, verdict)), .. }) = &result {
                *if verdict.is_proved() { &mut checked.proved } else { &mut checked.unproved } += 1;
            }
            if result.is_err() && parse::<std::collections::BTreeMap<String, IgnoredAny>>(&text).is_none() {
                return Err(BadInput(format!("line {number} is not a JSON object")));
            }
            let result = match &mut opened {
                Some(bundle) => bundle.take(&text, result),
                None => result.map(drop),
            };
            result.unwrap_or_else(|why| checked.fail(number, why));
        }
    }
    match opened.filter(|_| checked.failed == 0).map(Opened::close).transpose() {
        Ok(bundle) => checked.bundle = bundle,
        Err(why) => checked.fail(lines.number, why),
    }
    Ok(checked)
}

fn parse<T: DeserializeOwned>(text: &str) -> Option<T> {
    serde_json::from_str(text).ok()
}

fn header(text: &str) -> Result<Option<Header>, BadInput> {
    let Some(format) = parse::<serde_json::Value>(text).and_then(|line| line.get("bundle").cloned()) else {
        return Ok(None);
    };
    if format != bundle::FORMAT {
        return Err(BadInput(format!("the bundle's format is {format}, and this program reads {}", bundle::FORMAT)));
    }
    serde_json::from_str(text).map_err(|why| BadInput(format!("the bundle's first line: {why}")))
}

fn verify(verifier: &Verifier, some: &[(u64, String)]) -> Vec<Result<Verified, String>> {
    let mut lines = Vec::with_capacity(some.len());
    let parsed: Vec<_> = some.iter().map(|(_, text)| Line::parse(text).map(|line| lines.push(line))).collect();
    let mut verified = verifier.verify(&lines).into_iter();
    let result = |parsed: serde_json::Result<()>| {
        parsed.map_err(|why| format!("it is not a receipt: {why}"))?;
        verified.next().expect("one result for each line").map_err(|flaw| flaw.to_string())
    };
    parsed.into_iter().map(result).collect()
}

struct Lines<R> {
    input: R,
    number: u64,
}

impl<R: BufRead> Lines<R> {
    /// The next line that is not blank, with its number.
    fn next(&mut self) -> Result<Option<(u64, String)>, BadInput> {
        loop {
            let (mut text, number) = (String::new(), self.number + 1);
            let read = self.input.by_ref().take(MOST_LINE_BYTES).read_line(&mut text);
            match read.map_err(|why| BadInput(format!("line {number}: {why}")))? as u64 {
                0 => return Ok(None),
                MOST_LINE_BYTES => return Err(BadInput(format!("line {number} is over {MOST_LINE_BYTES} bytes"))),
                _ => self.number = number,
            }
            let text = text.trim_start_matches('\u{feff}').trim();
            if !text.is_empty() {
                return Ok(Some((number, text.to_owned())));
            }
        }
    }

    /// Reads some more, and says whether there are any.
    fn fill(&mut self, some: &mut Vec<(u64, String)>) -> Result<bool, BadInput> {
        let mut bytes = 0;
        while bytes < BYTES_AT_ONCE
            && some.len() < LINES_AT_ONCE
            && let Some(line) = self.next()?
        {
            bytes += line.1.len();
            some.push(line);
        }
        Ok(!some.is_empty())
    }
}

/// A bundle being read.
struct Opened {
    scope: Filter,
    tally: Tally,
    chain: Chain,
    summary: Option<Summary>,
    sealed_by: Option<PublicKey>,
}

impl Opened {
    fn new(header: Header, text: &str) -> Self {
        let mut chain = Chain::START;
        chain.add(text.as_bytes());
        Self { scope: header.scope, tally: Tally::new(header.policy), chain, summary: None, sealed_by: None }
    }

    fn take(&mut self, text: &str, verified: Result<Verified, String>) -> Result<(), String> {
        let before = self.chain;
        self.chain.add(text.as_bytes());
        if self.sealed_by.is_some() {
            return Err("it comes after the seal".into());
        }
        let Verified { circuit, record, receipt } = match verified {
            Ok(verified) => verified,
            Err(why) => return self.take_own(text, before).unwrap_or(Err(&why)).map_err(String::from),
        };
        if let Some((claim, verdict)) = receipt {
            self.tally.receipt(&circuit, record.day, &claim, verdict);
        } else {
            self.tally.opening_or_closing(&circuit, &record.run.body);
        }
        self.scope
            .takes_session(&circuit.context().session)
            .then_some(())
            .ok_or("it is outside the bundle's scope".into())
    }

    /// Takes one of the lines that only a bundle has. `None` if it is none of them.
    fn take_own(&mut self, text: &str, before: Chain) -> Option<Result<(), &'static str>> {
        if let Some(set) = parse::<BorderSet>(text) {
            let known = BorderSet::of(set.borders) == Some(set);
            return Some(known.then_some(()).ok_or("this is not a border set that this program has"));
        }
        if let Some(seal) = parse::<Seal>(text) {
            self.sealed_by = Some(seal.sealed_by);
            return Some(seal.covers(before).then_some(()).ok_or("the bundle was changed after it was sealed"));
        }
        self.summary = Some(parse(text)?);
        Some(Ok(()))
    }

    fn close(self) -> Result<(PublicKey, Filter, Report), &'static str> {
        let (sealed_by, stated) = self.sealed_by.zip(self.summary).ok_or("the bundle is cut short")?;
        let mut report = self.tally.report();
        // A bundle keeps the verdict that it was sealed with, and release 0.1.0 let one of several stories be empty.
        if let Some(found) = stated.report.faults.get(&Fault::NoReceipts) {
            report.faults.entry(Fault::NoReceipts).or_insert_with(|| found.clone());
        }
        // These two were seen at the log, and the receipts cannot show them.
        let at_the_log = |(fault, _): &(&Fault, _)| matches!(fault, Fault::Rewritten | Fault::Pruned);
        report
            .faults
            .extend(stated.report.faults.iter().filter(at_the_log).map(|(fault, found)| (*fault, found.clone())));
        // The examples are sentences, which another release may word differently.
        let figures = |report: &Report| {
            let mut figures = report.clone();
            figures.faults.values_mut().for_each(|finding| finding.examples.clear());
            figures
        };
        if figures(&report) != figures(&stated.report) {
            return Err("the bundle's report is not what its receipts show");
        }
        Ok((sealed_by, self.scope, report))
    }
}
