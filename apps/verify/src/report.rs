//! What an audit found, for people and as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use alibi_base::Hash;
use alibi_places::describe;
use alibi_proof::{Country, Policy, Reason, Speed, Waiver};
use alibi_records::Disowned;
use alibi_records::receipts::{ClaimId, Day, Filter, Shift};
use serde::{Deserialize, Serialize};

use crate::{Miss, Tolerance};

/// How many cases of each kind a report names.
pub(crate) const EXAMPLES: usize = 10;

/// Every report says this, whether it passes or not.
pub const NOT_SHOWN: [&str; 8] = [
    "that nobody copied a packet and sent the copy elsewhere",
    "the path of circuit set-up, probes and other traffic that carries no payload",
    "the hop from the endpoint to the service behind it",
    "that a reporter's client signed what was measured, or that a clock which was called steady is",
    "that the operator's survey of each landmark and endpoint is right",
    "anything sent outside Alibi or under another story, or by a client that was altered to hide it",
    "what was sent: a receipt holds no payload",
    "that a detour was prevented: timing only detects one afterwards",
];

/// What an editor asks of an audit.
#[derive(Debug, Clone, Default)]
pub struct Question {
    pub scope: Filter,
    /// What every receipt must prove. With none, each must prove its own.
    pub policy: Option<Policy>,
    pub tolerance: Tolerance,
    /// Whether no receipt may rest on its reporter's clock.
    pub requires_echo: bool,
}

/// A reason for an audit to fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Rewritten,
    NoReceipts,
    WeakerPolicy,
    OwnClock,
    OldBorders,
    Gap,
    Unclosed,
    Miscounted,
    Pruned,
    Restored,
    Disowned,
    NewWitnesses,
    OtherCase,
    NoSnapshot,
    Waived,
    Unproved,
}

impl Fault {
    /// Whether a whole session may be lacking, with no trace in the others.
    pub(crate) fn may_hide_receipts(self) -> bool {
        matches!(self, Self::Rewritten | Self::Pruned | Self::Restored | Self::NewWitnesses | Self::NoSnapshot)
    }

    pub fn headline(self) -> &'static str {
        match self {
            Self::Rewritten => "The log has rewritten history that this editor saw",
            Self::NoReceipts => "There are no receipts at all",
            Self::Unproved => "Unproved round trips",
            Self::WeakerPolicy => "Round trips under a weaker policy, which do not prove this one",
            Self::Waived => "Round trips whose reporters waived some of this policy",
            Self::OwnClock => "Round trips that rest on the reporter's own clock, although echo is required",
            Self::OldBorders => "Round trips Proved under superseded borders, which the newest would not prove",
            Self::Gap => "Round trips with no receipt",
            Self::Unclosed => "Sessions cut short, with no closing count, so their last round trips may be missing",
            Self::Miscounted => "Sessions whose closing count is less than their receipts show",
            Self::Pruned => "Pruned parts of the log on these dates, which may have held more",
            Self::Restored => "Shards that were restored or lost disks, and may have lost receipts of these dates",
            Self::NewWitnesses => "The witnesses of these dates were lost, so the log may have lost receipts unseen",
            Self::Disowned => "Round trips whose proofs rest on an anchor that the operator has disowned",
            Self::OtherCase => "Labels that differ from one of these stories' only in case, and were not audited",
            Self::NoSnapshot => "Receipts that cannot be rechecked, since a release before 0.4 lost their snapshots",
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
#[serde(default, deny_unknown_fields)]
pub struct Report {
    /// The receipts that were read: those asked for, less any that the reader's key may not read.
    pub scope: Filter,
    /// What the editor asked that every receipt prove.
    pub policy: Option<Policy>,
    pub tolerance: Tolerance,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub requires_echo: bool,
    /// The log's verdicts.
    pub proved: u64,
    pub unproved: BTreeMap<Reason, u64>,
    /// The receipts that hold, by the speed that they rule out.
    pub speeds: BTreeMap<Speed, u64>,
    /// How many were Proved under another policy, in times that prove this one too.
    pub rechecked: u64,
    /// How many of the Proved are from releases up to 0.6.0, whose rule trusted the reporter's position and guessed at clocks.
    pub by_released_rule: u64,
    /// The Unproved round trips by kind, tolerated or not, the worst of each first.
    pub misses: BTreeMap<Miss, Finding>,
    /// The sessions that have no closing count, tolerated or not, with their gaps.
    pub cut: Finding,
    /// The lasting shifts that reporters' clients found, the largest first.
    pub shifts: Finding,
    /// All of those, by their circuits' hashes.
    #[serde(skip)]
    pub shifted: BTreeMap<Hash, Vec<Shift>>,
    /// How many of the Unproved exposed no content, since they carried pieces of items whose keys never left.
    pub keyed: BTreeMap<Miss, u64>,
    /// The files and other items that sessions name, and those whose content is shown to be Proved in those sessions,
    /// with no waiver.
    pub items: u64,
    pub items_with_content_proved: u64,
    /// All that any session waived, whether or not the audit asks for it.
    #[serde(skip_serializing_if = "Waiver::is_empty")]
    pub waived: Waiver,
    pub sessions: u64,
    pub reporters: u64,
    /// The first and last day of the receipts.
    pub days: Option<(Day, Day)>,
    /// The countries that every Proved round trip avoided.
    pub all_avoided: BTreeSet<Country>,
    pub faults: BTreeMap<Fault, Finding>,
    /// The last day of which those may hide receipts. An item that began later is not in doubt for them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lacks_until: Option<Day>,
    /// The bureaus of which an instance could not be asked whether the log has all that it saved there.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub unheard_bureaus: BTreeSet<String>,
    /// The list by which any receipt may be disowned, so that a later one can be told from an earlier.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disowned_by: Option<Disowned>,
    /// For a round trip with several receipts, how many of those that were shown gave way to a later, worse one.
    #[serde(skip)]
    pub outranked: BTreeMap<ClaimId, usize>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.faults.is_empty()
    }

    pub fn receipts(&self) -> u64 {
        self.proved + self.unproved.values().sum::<u64>()
    }

    /// The Unproved that rest on a disowned anchor are among these.
    pub fn doubtful(&self) -> u64 {
        self.misses.get(&Miss::Doubtful).map_or(0, |finding| finding.count)
    }

    /// How many of the Proved prove nothing, since they rest on a disowned anchor.
    pub fn disowned(&self) -> u64 {
        self.faults.get(&Fault::Disowned).map_or(0, |finding| finding.count)
    }

    /// `passed` or `FAILED`, and never a bare `passed` if that rests on a tolerance, or anything was waived.
    pub fn outcome(&self) -> String {
        let unproved = self.receipts() - self.proved;
        let tolerated = [(unproved, "Unproved"), (self.cut.count, "of its sessions cut short")];
        let tolerated =
            Vec::from_iter(tolerated.iter().filter(|it| it.0 > 0).map(|(count, what)| format!("{count} {what}")));
        let waived = self.waived.if_any().map(|it| format!(", but says nothing of what was waived: {it}"));
        let waived = waived.unwrap_or_default();
        match (self.passed(), tolerated.is_empty()) {
            (false, _) => "FAILED".into(),
            (true, true) => format!("passed{waived}"),
            (true, false) => format!("passed only within a tolerance, with {}{waived}", tolerated.join(" and ")),
        }
    }

    /// Whether the editor accepts so many misses of this kind.
    pub(crate) fn tolerates(&self, kind: Miss, count: u64) -> bool {
        let accepted = self.keyed.get(&kind).filter(|_| self.tolerance.accepts_proved_content);
        self.tolerance.allows(kind, count.saturating_sub(accepted.copied().unwrap_or(0)), self.receipts())
    }

    pub(crate) fn note(&mut self, fault: Fault, count: u64, example: impl FnOnce() -> String) {
        self.faults.entry(fault).or_default().note(count, example);
    }
}

impl Finding {
    pub(crate) fn note(&mut self, count: u64, example: impl FnOnce() -> String) {
        self.count = self.count.saturating_add(count);
        if self.examples.len() < EXAMPLES {
            self.examples.push(example());
        }
    }
}

/// What to tell a reader of so many Proved receipts from before 0.7.0.
pub fn released_rule(count: u64) -> String {
    format!("{count} of the Proved rest on the rule before 0.7.0, which trusted the reporter's place and clock")
}

/// As in "3 Proved at any speed, and 1 in fibre".
pub fn describe_speeds(speeds: &BTreeMap<Speed, u64>) -> String {
    let [any, fibre] =
        [Speed::AtAnySpeed, Speed::InFibre].map(|speed| (speeds.get(&speed).copied().unwrap_or(0), speed));
    format!("{} Proved {}, and {} {}", any.0, any.1, fibre.0, fibre.1)
}

fn list(countries: &BTreeSet<Country>) -> String {
    countries.iter().map(Country::as_str).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Audit {}.\n", self.outcome())?;
        writeln!(f, "Covers     {}", self.scope)?;
        writeln!(f, "Policy     {}", self.policy.as_ref().map_or("each receipt's own".into(), describe))?;
        if let Some(waived) = self.waived.if_any() {
            writeln!(f, "Waived     {waived}, by some sessions")?;
        }
        if self.requires_echo {
            writeln!(f, "Timing     echo is required")?;
        }
        if !self.tolerance.is_none() {
            writeln!(f, "Tolerance  {}", self.tolerance)?;
        }
        writeln!(f, "Receipts   {} Proved, {} Unproved", self.proved, self.receipts() - self.proved)?;
        for (reason, count) in &self.unproved {
            writeln!(f, "           {count} {}", reason.name())?;
        }
        if self.disowned() > 0 {
            writeln!(
                f,
                "           {} of the Proved prove nothing, since they rest on a disowned anchor",
                self.disowned()
            )?;
        }
        if self.rechecked > 0 {
            writeln!(f, "           {} Proved under another policy were fast enough for this one", self.rechecked)?;
        }
        if self.by_released_rule > 0 {
            writeln!(f, "           {}", released_rule(self.by_released_rule))?;
        }
        if !self.speeds.is_empty() {
            writeln!(f, "Speed      {}", describe_speeds(&self.speeds))?;
        }
        if self.items > 0 {
            let (items, proved, keyed) = (self.items, self.items_with_content_proved, self.keyed.values().sum::<u64>());
            writeln!(f, "Items      {items}, and all the content of {proved} went by Proved round trips")?;
            if !self.waived.is_empty() {
                writeln!(f, "           That leaves out any that was sent with a waiver")?;
            }
            if self.scope.from.or(self.scope.to).is_some() {
                writeln!(f, "           That leaves out any attempt at them on other days")?;
            }
            if keyed > 0 {
                writeln!(
                    f,
                    "           {keyed} of the Unproved exposed no content, since their pieces' keys never left"
                )?;
            }
        }
        writeln!(f, "Sessions   {}\nReporters  {}", self.sessions, self.reporters)?;
        if let Some((first, last)) = self.days {
            writeln!(f, "Saved      {first} to {last}")?;
        }
        if !self.all_avoided.is_empty() {
            writeln!(f, "Avoided    {}, by every Proved round trip", list(&self.all_avoided))?;
        } else if self.proved > 0 {
            writeln!(f, "Avoided    no one country, by every Proved round trip")?;
        }
        let mut section = |title: &str, Finding { count, examples }: &Finding, remark: &str| {
            writeln!(f, "\n{title} ({count}){remark}:")?;
            examples.iter().try_for_each(|example| writeln!(f, "  {}", example.replace(char::is_control, " ")))
        };
        self.faults.iter().try_for_each(|(fault, finding)| section(fault.headline(), finding, ""))?;
        if self.cut.count > 0 && !self.faults.contains_key(&Fault::Unclosed) {
            section(Fault::Unclosed.headline(), &self.cut, ", tolerated")?;
        }
        if self.shifts.count > 0 {
            section("Lasting shifts, such as a diversion causes", &self.shifts, "")?;
        }
        for (&kind, finding) in &self.misses {
            let tolerated = self.tolerates(kind, finding.count);
            section(kind.title(), finding, if tolerated { ", tolerated" } else { "" })?;
        }
        writeln!(f, "\nThe receipts do not show:")?;
        for bureau in &self.unheard_bureaus {
            writeln!(
                f,
                "  - whether bureau {bureau:?} knows of a loss that the log does not: an instance did not answer"
            )?;
        }
        NOT_SHOWN.iter().try_for_each(|limit| writeln!(f, "  - {limit}"))
    }
}
