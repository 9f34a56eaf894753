//! Counting rechecked receipts into a report, and noticing what is missing. It has no I/O.

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use alibi_log::Filter;
use alibi_proof::{Policy, Verdict};
use alibi_records::receipts::{Body, Circuit, Claim, ClaimId, Day, SessionId, UNKNOWN_COUNT};
use foldhash::HashMap;
use rangemap::RangeInclusiveSet;

use crate::{Fault, Report};

/// Its memory grows with the sessions that it meets, and not with their Proved receipts.
pub struct Tally {
    report: Report,
    sessions: HashMap<SessionId, Session>,
    /// The stories and reporters that were asked for by name, and of which nothing has come yet.
    awaited_stories: BTreeSet<String>,
    awaited_reporters: BTreeSet<PublicKey>,
}

struct Session {
    reporter: PublicKey,
    seen: RangeInclusiveSet<u64>,
    /// Those of `seen` that were Unproved, or under a weaker policy.
    failed: RangeInclusiveSet<u64>,
    /// An honest client signs one.
    counts: BTreeSet<u64>,
    opened: bool,
}

impl Tally {
    /// With no policy, a receipt under any is good enough.
    pub fn new(policy: Option<Policy>) -> Self {
        let (sessions, awaited_stories, awaited_reporters) = Default::default();
        Self { report: Report { policy, ..Report::default() }, sessions, awaited_stories, awaited_reporters }
    }

    /// Makes it a fault if a story or reporter that the filter names has no receipt, as a misspelt one has none.
    pub fn expect(&mut self, filter: &Filter) {
        self.awaited_stories = filter.stories.clone().unwrap_or_default();
        self.awaited_reporters = filter.clients.clone().unwrap_or_default();
    }

    /// Counts a receipt, and says whether it is news.
    ///
    /// A late retry is in the log twice, and is counted once. But if a client signed two claims with one id, the
    /// good one must not hide the bad.
    pub fn receipt(&mut self, circuit: &Circuit, day: Day, claim: &Claim, verdict: Verdict) -> bool {
        let (policy, seq) = (&circuit.context().policy, claim.seq);
        let weaker = self.report.policy.as_ref().is_some_and(|asked| !policy.covers(asked));
        let session = self.session(circuit);
        let begins = session.seen.is_empty();
        let first = insert(&mut session.seen, seq);
        let first_failure = (weaker || !verdict.is_proved()) && insert(&mut session.failed, seq);
        if !first && !first_failure {
            return false;
        }
        if begins {
            let whose = &circuit.context().session;
            self.awaited_stories.retain(|story| Some(story) != whose.story.as_ref());
            self.awaited_reporters.remove(&whose.client);
        }
        self.report.count(policy, day, verdict);
        let id = ClaimId { session: circuit.session(), seq };
        if let Some(reason) = verdict.reason() {
            self.fault(Fault::Unproved, || format!("{id}: {reason}"));
        }
        if weaker {
            self.fault(Fault::WeakerPolicy, || format!("{id}: {}", alibi_places::describe(policy)));
        }
        true
    }

    /// Counts a run that has no claims, and says whether it is news.
    pub fn opening_or_closing(&mut self, circuit: &Circuit, body: &Body) -> bool {
        match *body {
            Body::Open { .. } | Body::Close { count: UNKNOWN_COUNT } => {
                !std::mem::replace(&mut self.session(circuit).opened, true)
            }
            Body::Close { count } => self.session(circuit).counts.insert(count),
            _ => false,
        }
    }

    pub fn fault(&mut self, fault: Fault, example: impl FnOnce() -> String) {
        self.report.note(fault, 1, example);
    }

    fn session(&mut self, circuit: &Circuit) -> &mut Session {
        self.sessions.entry(circuit.session()).or_insert_with(|| {
            let (seen, failed, counts, opened) = Default::default();
            Session { reporter: circuit.context().session.client, seen, failed, counts, opened }
        })
    }

    /// The sessions that so far have a gap, or no closing count.
    pub fn incomplete(&self) -> Vec<SessionId> {
        let incomplete = |session: &Session| session.counts.is_empty() || !session.gaps().is_empty();
        self.sessions.iter().filter(|(_, session)| incomplete(session)).map(|(id, _)| *id).collect()
    }

    pub fn unclosed(&self) -> Vec<SessionId> {
        self.sessions.iter().filter(|(_, session)| session.counts.is_empty()).map(|(id, _)| *id).collect()
    }

    pub fn report(self) -> Report {
        let Self { mut report, sessions, awaited_stories, awaited_reporters } = self;
        let mut sessions = Vec::from_iter(sessions);
        sessions.sort_unstable_by_key(|(id, _)| *id);
        for (id, session) in &sessions {
            let whose = || format!("session {id} of reporter {:.12}", session.reporter);
            for (first, last) in session.gaps() {
                let which = || if first == last { first.to_string() } else { format!("{first} to {last}") };
                report
                    .note(Fault::Gap, (last - first).saturating_add(1), || format!("{}: number {}", whose(), which()));
            }
            match session.counts.first() {
                None => report.note(Fault::Unclosed, 1, whose),
                Some(&count) if session.last() >= Some(count) => report.note(Fault::Miscounted, 1, whose),
                Some(_) => {}
            }
        }
        report.sessions = sessions.len() as u64;
        report.reporters = sessions.iter().map(|(_, session)| session.reporter).collect::<BTreeSet<_>>().len() as u64;
        if report.receipts() == 0 {
            report.note(Fault::NoReceipts, 1, || "check the story's spelling, the reporter's key and the dates".into());
        } else {
            let stories = awaited_stories.iter().map(|story| format!("of story {story:?}"));
            let reporters = awaited_reporters.iter().map(|reporter| format!("by reporter {reporter}"));
            stories.chain(reporters).for_each(|which| report.note(Fault::NoReceipts, 1, || which));
        }
        report
    }
}

impl Session {
    /// The highest number that the receipts or any closing count show to have been used.
    fn last(&self) -> Option<u64> {
        let counted = self.counts.last().and_then(|count| count.checked_sub(1));
        self.seen.last().map(|range| *range.end()).max(counted)
    }

    /// The first and last number of each stretch that has no receipt.
    fn gaps(&self) -> Vec<(u64, u64)> {
        let Some(last) = self.last() else { return Vec::new() };
        self.seen.gaps(&(0..=last)).map(|gap| gap.into_inner()).collect()
    }
}

/// Whether the number was new.
fn insert(set: &mut RangeInclusiveSet<u64>, number: u64) -> bool {
    let new = !set.contains(&number);
    set.insert(number..=number);
    new
}
