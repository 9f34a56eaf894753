//! What an audit found, for people and as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use alibi_places::describe;
use alibi_proof::{Country, Policy, Reason, Verdict};
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

/// How many cases of each fault a report names.
const EXAMPLES: usize = 10;

/// Every report says this, whether it passes or not.
pub const NOT_SHOWN: [&str; 7] = [
    "that nobody copied a packet and sent the copy elsewhere",
    "the path of circuit set-up, probes, doorbells and other traffic that carries no payload",
    "the hop from the endpoint to the service behind it",
    "that a reporter's client told the truth about its own place and clock",
    "anything sent outside Alibi or under another story, or by a client that was altered to hide it",
    "what was sent: a receipt holds no payload",
    "that a detour was prevented: timing only detects one afterwards",
];

/// A reason for an audit to fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Rewritten,
    NoReceipts,
    Unproved,
    WeakerPolicy,
    Gap,
    Unclosed,
    Miscounted,
    Pruned,
}

impl Fault {
    fn headline(self) -> &'static str {
        match self {
            Self::Rewritten => "The log has rewritten history that this editor saw",
            Self::NoReceipts => "There are no receipts at all",
            Self::Unproved => "Unproved round trips",
            Self::WeakerPolicy => "Round trips under a weaker policy",
            Self::Gap => "Round trips with no receipt",
            Self::Unclosed => "Sessions with no closing count, so their last round trips may be missing",
            Self::Miscounted => "Sessions whose closing count is less than their receipts show",
            Self::Pruned => "Pruned parts of the log on these dates, which may have held more",
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finding {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    /// What the editor asked that every receipt prove.
    pub policy: Option<Policy>,
    pub proved: u64,
    pub unproved: BTreeMap<Reason, u64>,
    pub sessions: u64,
    pub reporters: u64,
    /// The first and last day of the receipts.
    pub days: Option<(Day, Day)>,
    /// The countries that every Proved round trip avoided.
    pub all_avoided: BTreeSet<Country>,
    pub faults: BTreeMap<Fault, Finding>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.faults.is_empty()
    }

    pub fn receipts(&self) -> u64 {
        self.proved + self.unproved.values().sum::<u64>()
    }

    pub(crate) fn count(&mut self, policy: &Policy, day: Day, verdict: Verdict) {
        self.days = Some(self.days.map_or((day, day), |(first, last)| (first.min(day), last.max(day))));
        match verdict {
            Verdict::Unproved(reason) => *self.unproved.entry(reason).or_default() += 1,
            Verdict::Proved if self.proved == 0 => self.all_avoided = policy.never.clone(),
            Verdict::Proved => self.all_avoided.retain(|country| policy.never.contains(country)),
        }
        self.proved += u64::from(verdict.is_proved());
    }

    pub(crate) fn note(&mut self, fault: Fault, count: u64, example: impl FnOnce() -> String) {
        let finding = self.faults.entry(fault).or_default();
        finding.count = finding.count.saturating_add(count);
        if finding.examples.len() < EXAMPLES {
            finding.examples.push(example());
        }
    }
}

fn list(countries: &BTreeSet<Country>) -> String {
    countries.iter().map(Country::as_str).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Audit {}.\n", if self.passed() { "passed" } else { "FAILED" })?;
        writeln!(f, "Policy     {}", self.policy.as_ref().map_or("none was asked for".into(), describe))?;
        writeln!(f, "Receipts   {} Proved, {} Unproved", self.proved, self.receipts() - self.proved)?;
        for (reason, count) in &self.unproved {
            writeln!(f, "           {count} {}", reason.name())?;
        }
        writeln!(f, "Sessions   {}\nReporters  {}", self.sessions, self.reporters)?;
        if let Some((first, last)) = self.days {
            writeln!(f, "Saved      {first} to {last}")?;
        }
        if !self.all_avoided.is_empty() {
            writeln!(f, "Avoided    {}, by every Proved round trip", list(&self.all_avoided))?;
        }
        for (fault, Finding { count, examples }) in &self.faults {
            writeln!(f, "\n{} ({count}):", fault.headline())?;
            examples.iter().try_for_each(|example| writeln!(f, "  {}", example.replace(char::is_control, " ")))?;
        }
        writeln!(f, "\nThe receipts do not show:")?;
        NOT_SHOWN.iter().try_for_each(|limit| writeln!(f, "  - {limit}"))
    }
}
