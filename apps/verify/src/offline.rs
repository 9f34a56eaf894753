//! Checking a file of exported receipts, or a bundle, with no network.

use std::collections::{BTreeMap, HashSet};
use std::io::{BufRead, Read};

use alibi_base::{BadInput, Hash, PublicKey};
use alibi_proof::{Reason, Speed, Verdict};
use alibi_records::receipts::{
    Body, Circuit, Claim, ClaimId, Cosigners, Day, Filter, Line, Matcher, Permit, Run, SessionId, Verified, Verifier,
};
use alibi_records::vouched::Mark;
use alibi_records::{Disowned, Network};
use foldhash::HashMap;
use rayon::prelude::*;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::bundle::{self, BorderSet, Chain, Header, Seal, Summary, keys_fingerprint};
use crate::standing::{Entered, Standing};
use crate::{Fault, Question, Report, Sealed, Tally, describe_reach, describe_stages, pack};

/// The longest line. Only a bundle's border set comes near it.
const MOST_LINE_BYTES: u64 = 16 << 20;
/// How much of the file is in memory at once, and how many of its lines share a batch of signatures.
const BYTES_AT_ONCE: usize = 32 << 20;
const LINES_AT_ONCE: usize = 16_384;
const LINES_A_BATCH: usize = 256;
/// How many receipts are described, and how many lines that fail.
const NAMED: usize = 20;

/// Where the verifier's trust in the keys comes from. A bundle's own copy proves nothing: anyone can make keys.
pub enum Trust {
    Network(Network),
    /// One bundle's [`Sealed::fingerprint`], and any keys to use in place of its own. Those vouch for no later ones.
    Fingerprint(Hash, Option<Network>),
}

#[derive(Debug, Default)]
pub struct Checked {
    /// Round trips whose receipts hold, by their worst verdict.
    pub proved: u64,
    pub unproved: u64,
    /// The Proved, by the speed that they rule out.
    pub speeds: BTreeMap<Speed, u64>,
    /// How many of the Proved rest on the rule of releases up to 0.6.0.
    pub by_released_rule: u64,
    /// All that the reporters of those round trips waived.
    pub waived: alibi_proof::Waiver,
    /// Whether only a key of the log's that has since been retired vouches for some line, or for a permit.
    pub is_by_retired_key: bool,
    /// All that such keys have signed of it.
    pub marks: Vec<Mark>,
    /// The first few round trips, each with its stages.
    pub described: Vec<String>,
    pub failed: u64,
    /// The first few lines that fail, by number, and why.
    pub failures: Vec<(u64, String)>,
    pub bundle: Option<Sealed>,
    /// The keys that it was held to. `None` if it failed before any were trusted.
    pub network: Option<Network>,
    /// The time of the list of disowned anchors to which the receipts were held.
    pub as_of: Option<String>,
}

impl Checked {
    pub fn passed(&self) -> bool {
        let is_editors_pass = |sealed: &Sealed| sealed.editor_on.is_some() && sealed.report.passed();
        self.failed == 0 && !self.is_by_retired_key && self.bundle.as_ref().is_none_or(is_editors_pass)
    }

    fn failing(line: u64, why: &str) -> Self {
        let mut checked = Self::default();
        checked.fail(line, why);
        checked
    }

    /// `met` has, for each round trip so far, `None` if it is Unproved, or else its speed and what it adds to `by_released_rule`.
    fn count(&mut self, met: &mut Standing<Option<(Speed, u64)>>, circuit: &Circuit, claim: &Claim, verdict: Verdict) {
        let released = u64::from(circuit.context().position().is_some());
        let proof = verdict.is_proved().then(|| (circuit.speed(claim), released));
        match met.enter(claim.seq, proof) {
            Entered::New => {}
            Entered::Known => return,
            Entered::Outranks(before) => {
                let (speed, released) = before.expect("nothing outranks an Unproved receipt");
                (self.proved, self.by_released_rule) = (self.proved - 1, self.by_released_rule - released);
                *self.speeds.entry(speed).or_default() -= 1;
            }
        }
        if let Some((speed, released)) = proof {
            self.by_released_rule += released;
            *self.speeds.entry(speed).or_default() += 1;
        }
        *if verdict.is_proved() { &mut self.proved } else { &mut self.unproved } += 1;
        let waived = circuit.context().session.waived.if_any();
        waived.into_iter().for_each(|waived| self.waived = self.waived.and(waived));
        if self.described.len() < NAMED {
            let id = ClaimId { session: circuit.session(), seq: claim.seq };
            let proved = || format!("Proved {}", circuit.speed(claim));
            let verdict = verdict.reason().map_or_else(proved, |reason| format!("Unproved: {reason}"));
            let verdict = waived.into_iter().fold(verdict, |it, waived| format!("{it}; {}", waived.warning()));
            let timed = circuit.terms().zip(claim.measured.ok());
            let stages = timed.map(|(terms, timings)| describe_stages(circuit.context(), terms, &timings));
            let printable = |stage: String| stage.replace(char::is_control, " ");
            let stages = stages.map(|stages| Vec::from_iter(stages.into_iter().map(printable)));
            self.described.push([vec![format!("{id} {verdict}")], stages.unwrap_or_default()].concat().join("\n  "));
        }
    }

    fn fail(&mut self, line: u64, why: impl ToString) {
        self.failed += 1;
        if self.failures.len() < NAMED {
            self.failures.push((line, why.to_string().replace(char::is_control, " ")));
        }
    }
}

/// A later bundle's permit, which can show that the sealer of a bundle of the first format is an editor.
pub struct LaterPermit {
    scope: Filter,
    permit: Permit,
}

impl LaterPermit {
    /// Reads only the bundle's first line, since a permit stands by the log's signature.
    pub fn read(bundle: impl BufRead) -> Result<Self, BadInput> {
        let first = Lines::new(bundle).next()?;
        match first.map(|(_, text)| header(&text)) {
            Some(Ok(Some(Header { scope, permit: Some(permit), .. }))) => Ok(Self { scope, permit }),
            _ => Err(BadInput::new("it is not a bundle that has a permit")),
        }
    }

    /// The permit, if the log gave it for every story of `scope`. An editor's right is to stories, and to nothing less.
    fn covering(self, scope: &Filter, network: &Network) -> Result<Permit, &'static str> {
        let given = self.scope.matcher();
        let covers = match &scope.stories {
            Some(stories) => stories.iter().all(|story| given.takes_story(Some(story))),
            None => self.scope.stories.is_none(),
        };
        let holds = covers && self.permit.is_for(&self.scope, network);
        holds.then_some(self.permit).ok_or("this network's log did not give the later permit for all of its stories")
    }
}

/// Input that is not JSON objects, one a line, is an error. An object that does not hold is a failure.
pub fn verify_file(input: impl BufRead, trust: Trust) -> Result<Checked, BadInput> {
    verify_with(input, trust, None, None, Cosigners::default())
}

/// As [`verify_file`], with what was signed later. A Proved receipt fails if it rests on an anchor that is `disowned`.
///
/// A bundle of the first format has no permit, and passes only with a later one of its sealer's.
pub fn verify_with(
    input: impl BufRead,
    trust: Trust,
    later: Option<LaterPermit>,
    disowned: Option<&Disowned>,
    cosigners: Cosigners,
) -> Result<Checked, BadInput> {
    let mut lines = Lines::new(input);
    let first = lines.next()?.ok_or(BadInput::new("there are no receipts in it"))?;
    let header = match header(&first.1) {
        Ok(header) => header,
        Err(why) => return Ok(Checked::failing(first.0, &why)),
    };
    if later.is_some() && header.as_ref().is_none_or(|header| header.bundle != 1) {
        return Err(BadInput::new("only a bundle of the first format takes another's permit"));
    }
    lines.has_packs = header.as_ref().is_some_and(|header| header.bundle == bundle::FORMAT);
    let mut checked = Checked::default();
    let (network, fingerprint) = match (trust, &header) {
        (Trust::Network(network), _) => (network, None),
        (Trust::Fingerprint(..), None) if is_object(&first.1) && Line::parse(&first.1).is_err() => {
            return Ok(Checked::failing(first.0, "this is not the bundle that has that fingerprint"));
        }
        (Trust::Fingerprint(..), None) => return Err(BadInput::new("only a bundle can be checked by a fingerprint")),
        (Trust::Fingerprint(trusted, present), Some(header)) => {
            let names_keys = header.bundle == 1 && keys_fingerprint(&header.network) == trusted;
            (present.unwrap_or_else(|| header.network.clone()), (!names_keys).then_some(trusted))
        }
    };
    let (present, permits) = (network.unretired(), header.iter().flat_map(|it| it.permit.iter().zip([&it.scope])));
    let permits = permits.chain(later.iter().map(|it| (&it.permit, &it.scope)));
    let retired = permits.filter(|(permit, scope)| !permit.is_for(scope, &present));
    checked.marks = retired.filter_map(|(permit, scope)| permit.mark(scope, &network)).collect();
    let mut by_retired_keys = HashSet::new();
    let (mut opened, mut some) = match header.map(|header| Opened::new(header, later, &first.1, &network)) {
        Some(Ok(opened)) => (Some(opened), Vec::new()),
        Some(Err(why)) => return Ok(Checked::failing(first.0, why)),
        None => (None, vec![first]),
    };
    if disowned.is_some_and(|list| !list.is_of(&network)) {
        return Err(BadInput::new(
            "the list of disowned anchors was changed, or is not signed with any of these keys; if the network has changed \
             its keys since, give its present network.toml to --network, beside any --fingerprint",
        ));
    }
    checked.network = Some(network.clone());
    checked.as_of = disowned.map(|list| list.as_of.clone());
    let (verifier, mut met) = (Verifier::requiring(network, cosigners), HashMap::<SessionId, _>::default());
    while lines.fill(&mut some)? {
        let results: Vec<_> = some.par_chunks(LINES_A_BATCH).flat_map_iter(|some| verify(&verifier, some)).collect();
        for ((number, text), result) in some.drain(..).zip(results) {
            let mut objection = None;
            if let Ok(Verified { checkpoint, is_by_retired_key: true, .. }) = &result {
                by_retired_keys.insert(checkpoint.clone());
            }
            if let Ok(Verified { circuit, record, roots, receipt: Some((claim, verdict)), .. }) = &result {
                objection =
                    disowned.and_then(|list| list.objection(circuit.context(), record.day, |key| roots.get(key)));
                let lost_proof = objection.as_ref().filter(|_| verdict.is_proved());
                // A bundle's audit reports these, and the next.
                if let Some(why) = lost_proof.filter(|_| opened.is_none()) {
                    checked.fail(number, why);
                    continue;
                }
                if opened.is_none() && verdict.is_proved() && circuit.rests_on_old_borders(claim) {
                    let reach = || describe_reach(circuit.context(), &circuit.context().policy, claim.measured.ok());
                    let reach = (checked.failures.len() < NAMED).then(reach).unwrap_or_default();
                    checked.fail(number, format!("it was Proved under superseded borders, and by the newest, {reach}"));
                    continue;
                }
                if lost_proof.is_none() {
                    checked.count(met.entry(circuit.session()).or_default(), circuit, claim, *verdict);
                }
            }
            if result.is_err() && opened.is_none() && !is_object(&text) {
                return Err(BadInput(format!("line {number} is not a JSON object")));
            }
            let result = match &mut opened {
                Some(bundle) => bundle.take(&text, result, objection),
                None => result.map(drop),
            };
            result.unwrap_or_else(|why| checked.fail(number, why));
        }
    }
    checked.marks.extend(by_retired_keys.iter().map(|it| it.mark(verifier.network()).expect("it was verified")));
    checked.is_by_retired_key = !checked.marks.is_empty();
    // Until here, nothing has shown that the keys were the network's.
    if opened.as_ref().zip(fingerprint).is_some_and(|(opened, trusted)| opened.chain.hash() != trusted) {
        return Ok(Checked::failing(lines.number, "this is not the bundle that has that fingerprint"));
    }
    match opened.filter(|_| checked.failed == 0).map(|opened| opened.close(disowned)).transpose() {
        Ok(bundle) => checked.bundle = bundle,
        Err(why) => checked.fail(lines.number, why),
    }
    Ok(checked)
}

fn parse<T: DeserializeOwned>(text: &str) -> Option<T> {
    serde_json::from_str(text).ok()
}

fn is_object(text: &str) -> bool {
    parse::<BTreeMap<String, IgnoredAny>>(text).is_some()
}

fn header(text: &str) -> Result<Option<Header>, String> {
    let Some(format) = parse::<serde_json::Value>(text).and_then(|line| line.get("bundle").cloned()) else {
        return Ok(None);
    };
    if !(1..=bundle::FORMAT).any(|known| format == known) {
        return Err(format!("the bundle's format is {format}, and this program reads up to {}", bundle::FORMAT));
    }
    serde_json::from_str(text).map_err(|why| format!("it is not a bundle's first line: {why}"))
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
    has_packs: bool,
}

impl<R: BufRead> Lines<R> {
    fn new(input: R) -> Self {
        Self { input, number: 0, has_packs: false }
    }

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
            && let Some((number, text)) = self.next()?
        {
            let unpacked = self.has_packs.then(|| pack::unpack(&text)).flatten();
            bytes += unpacked.as_ref().unwrap_or(&text).len();
            match unpacked {
                Some(lines) => some.extend(lines.lines().map(|text| (number, text.to_owned()))),
                None => some.push((number, text)),
            }
        }
        Ok(!some.is_empty())
    }
}

/// Whether it is of a kind that came in with permits.
fn is_after_first_format(run: &Run) -> bool {
    matches!(run.body, Body::Open { .. }) || run.claims().iter().any(|claim| claim.snapshot.hash.is_some())
}

/// A bundle being read.
struct Opened {
    scope: Matcher,
    permit: Option<Permit>,
    later_permit: Option<Permit>,
    tally: Tally,
    /// By why they are Unproved.
    lines: BTreeMap<Option<Reason>, u64>,
    chain: Chain,
    summary: Option<Summary>,
    sealed_by: Option<PublicKey>,
}

impl Opened {
    fn new(header: Header, later: Option<LaterPermit>, text: &str, network: &Network) -> Result<Self, &'static str> {
        let Header { bundle: format, scope, policy, tolerance, requires_echo, permit, .. } = header;
        match &permit {
            None if format == 1 && tolerance.is_none() && !requires_echo => {}
            Some(permit) if permit.is_for(&scope, network) => {}
            _ => return Err("this network's log did not give an editor these receipts to read"),
        }
        if policy.as_ref().is_some_and(|policy| policy.check().is_err()) {
            return Err("its policy is not one that an audit takes");
        }
        let later_permit = later.map(|later| later.covering(&scope, network)).transpose()?;
        let mut chain = Chain::START;
        chain.add(text.as_bytes());
        let tally = Tally::new(Question { scope: scope.clone(), policy, tolerance, requires_echo });
        Ok(Self {
            scope: scope.matcher(),
            permit,
            later_permit,
            tally,
            lines: BTreeMap::new(),
            chain,
            summary: None,
            sealed_by: None,
        })
    }

    fn take(
        &mut self,
        text: &str,
        verified: Result<Verified, String>,
        objection: Option<String>,
    ) -> Result<(), String> {
        let before = self.chain;
        self.chain.add(text.as_bytes());
        if self.sealed_by.is_some() {
            return Err("it comes after the seal".into());
        }
        let Verified { circuit, record, checkpoint, receipt, .. } = match verified {
            Ok(verified) => verified,
            Err(why) => return self.take_own(text, before).unwrap_or(Err(&why)).map_err(String::from),
        };
        match &self.permit {
            Some(permit) if !permit.checkpoints.contains(&checkpoint) => {
                return Err("it is not from the reading that the bundle's permit is for".into());
            }
            // Or else anyone could take a permit off, and seal what she liked.
            None if is_after_first_format(&record.run) => {
                return Err("it is newer than any bundle of the first format".into());
            }
            _ => {}
        }
        if let Some((claim, verdict)) = receipt {
            *self.lines.entry(verdict.reason()).or_default() += 1;
            self.tally.receipt(&circuit, record.day, &claim, verdict, objection);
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
            return Some(
                (seal.covers(before) && serde_json::to_string(&seal).is_ok_and(|written| written == text))
                    .then_some(())
                    .ok_or("the bundle was changed after it was sealed"),
            );
        }
        self.summary = Some(parse(text)?);
        Some(Ok(()))
    }

    fn close(mut self, disowned: Option<&Disowned>) -> Result<Sealed, &'static str> {
        let (by, Summary { report: mut stated, .. }) =
            self.sealed_by.zip(self.summary).ok_or("the bundle is cut short")?;
        let permit = self.permit.or(self.later_permit);
        if permit.as_ref().is_some_and(|permit| permit.editor != by) {
            return Err("the bundle was not sealed by the editor who read its receipts");
        }
        self.tally.unheard(stated.unheard_bureaus.clone());
        // Up to 0.9.0, a report did not date such a fault.
        let may_lack = stated.faults.keys().any(|fault| fault.may_hide_receipts());
        self.tally.lacks_until(may_lack.then(|| stated.lacks_until.unwrap_or(Day(u16::MAX))));
        let mut report = self.tally.report();
        // The rest follows from these, by rules and borders that a later release may make stricter.
        let figures = |report: &Report| {
            let Report { policy, tolerance, requires_echo, proved, unproved, sessions, reporters, days, .. } =
                report.clone();
            (policy, tolerance, requires_echo, proved, unproved, sessions, reporters, days)
        };
        // Up to 0.5.0, a report counted every receipt of a round trip that had several.
        let proved = self.lines.get(&None).copied().unwrap_or_default();
        let unproved = self.lines.iter().filter_map(|(reason, count)| Some(((*reason)?, *count))).collect();
        if ![figures(&report), figures(&Report { proved, unproved, ..report.clone() })].contains(&figures(&stated)) {
            return Err("the bundle's report is not what its receipts show");
        }
        let is_later = |list: &Disowned| match &stated.disowned_by {
            Some(sealed_with) => list.supersedes(sealed_with),
            // Release 0.7.0 did not name its list.
            None => permit.as_ref().is_some_and(|permit| list.supersedes_those_of(permit.day)),
        };
        let is_beyond_lists = |fault: &Fault, _: &mut _| !matches!(fault, Fault::Disowned | Fault::Unproved);
        if disowned.is_some_and(is_later) {
            stated.faults.retain(is_beyond_lists);
        } else if stated.disowned() > report.disowned()
            || stated.disowned_by.is_some() && stated.doubtful() > report.doubtful()
        {
            report.faults.retain(|fault, found| is_beyond_lists(fault, found) || !stated.faults.contains_key(fault));
            (report.misses, report.speeds) = (stated.misses, stated.speeds);
            (report.all_avoided, report.items_with_content_proved) = Default::default();
        }
        // It keeps every other fault that it was sealed with. Some were seen at the log, and the receipts cannot show them.
        report.shifts = stated.shifts;
        stated.faults.into_iter().for_each(|(fault, found)| _ = report.faults.entry(fault).or_insert(found));
        Ok(Sealed { by, editor_on: permit.map(|permit| permit.day), fingerprint: self.chain.hash(), report })
    }
}
