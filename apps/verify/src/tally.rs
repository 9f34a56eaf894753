//! Counting rechecked receipts into a report, and noticing what is missing. It has no I/O.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_proof::{Country, Reason, Speed, Verdict, Waiver};
use alibi_records::receipts::{
    Attempts, Body, Circuit, Claim, ClaimId, Context, Day, Doubt, FIRST_LENT_OPENING, Filter, ItemMark, SessionId,
    Shift, UNKNOWN_COUNT, same_story,
};
use alibi_records::verdict::Testimony;
use foldhash::HashMap;

use crate::report::EXAMPLES;
use crate::standing::{Entered, Standing};
use crate::{Assessor, Fault, Finding, Miss, Outcome, Question, Report, describe_reach, describe_shift};

/// Its memory grows with the sessions that it meets, and not with their Proved receipts.
pub struct Tally {
    report: Report,
    assessor: Assessor,
    /// The latest few of the receipts that do not hold, the very latest first.
    worst: BTreeMap<Outcome, Vec<Failure>>,
    /// The rise of each shift that the report names.
    rises_us: Vec<u32>,
    /// The countries that every receipt with the verdict Proved avoided, once there is one.
    all_avoided: Option<BTreeSet<Country>>,
    sessions: HashMap<SessionId, Session>,
    /// The stories and reporters that were asked for by name, and of which nothing has come yet.
    awaited_stories: BTreeSet<String>,
    awaited_reporters: BTreeSet<PublicKey>,
}

/// What a receipt shows, the worst first. An Unproved one withdraws any that is Proved.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    is_proved: bool,
    outcome: Outcome,
    reason: Option<Reason>,
    /// Only one that holds has one.
    speed: Option<Speed>,
    trusts_position: bool,
    hides_content: bool,
}

struct Failure {
    late_us: i64,
    context: Context,
    claim: Claim,
    verdict: Verdict,
    objection: Option<String>,
}

struct Session {
    reporter: PublicKey,
    story: Option<String>,
    item: Option<ItemMark>,
    /// That item's. With none, it may have had attempts on any day.
    first_day: Option<Day>,
    retires_its_tag: bool,
    needs_every_receipt: bool,
    waived: Waiver,
    receipts: Standing<Kind>,
    /// An honest client signs one.
    counts: BTreeSet<u64>,
    opened: bool,
    has_beginning: bool,
    has_receipts: bool,
}

impl Tally {
    pub fn new(Question { scope, policy, tolerance, requires_echo }: Question) -> Self {
        let (worst, rises_us, all_avoided, sessions, awaited_stories, awaited_reporters) = Default::default();
        let (assessor, report) = (
            Assessor::new(policy.clone(), requires_echo),
            Report { scope, policy, tolerance, requires_echo, ..Report::default() },
        );
        Self { report, assessor, worst, rises_us, all_avoided, sessions, awaited_stories, awaited_reporters }
    }

    /// Takes the bureaus that could not be asked whether the log has lost anything.
    pub fn unheard(&mut self, bureaus: BTreeSet<String>) {
        self.report.unheard_bureaus = bureaus;
    }

    /// Makes it a fault if a story or reporter that the filter names has no receipt, as a misspelt one has none.
    pub fn expect(&mut self, filter: &Filter) {
        self.awaited_stories = filter.stories.clone().unwrap_or_default();
        self.awaited_reporters = filter.clients.clone().unwrap_or_default();
    }

    /// Counts a receipt, and says whether it is news: the first of its round trip, or worse than those before it.
    ///
    /// `objection` is that of the list of [disowned](alibi_records::Disowned::objection) anchors.
    pub fn receipt(
        &mut self,
        circuit: &Circuit,
        day: Day,
        claim: &Claim,
        verdict: Verdict,
        objection: Option<String>,
    ) -> bool {
        let (outcome, late_us) = self.assessor.assess(circuit, claim, verdict, objection.is_some());
        if verdict.is_proved() {
            self.avoided(circuit, outcome);
        }
        let trusts_position = verdict.is_proved() && circuit.context().position().is_some();
        let hides_content =
            !circuit.context().may_expose_content(verdict) && !self.assessor.policy(circuit).never_twice;
        let (is_proved, speed) = (verdict.is_proved(), outcome.holds().then(|| self.assessor.speed(circuit, claim)));
        let kind = Kind { outcome, is_proved, reason: verdict.reason(), speed, trusts_position, hides_content };
        match self.session(circuit).receipts.enter(claim.seq, kind) {
            Entered::New => {}
            Entered::Known => return false,
            Entered::Outranks(before) => {
                let id = ClaimId { session: circuit.session(), seq: claim.seq };
                *self.report.outranked.entry(id).or_default() += 1;
                self.worst.entry(before.outcome).or_default().retain(|failure| failure.id() != id);
            }
        }
        let whose = &circuit.context().session;
        if !std::mem::replace(&mut self.session(circuit).has_receipts, true) {
            self.awaited_stories.retain(|story| whose.story.as_ref().is_none_or(|found| !same_story(found, story)));
            self.awaited_reporters.remove(&whose.client);
        }
        self.report.days = Some(self.report.days.map_or((day, day), |(first, last)| (first.min(day), last.max(day))));
        if !outcome.holds() {
            let worst = self.worst.entry(outcome).or_default();
            let place = worst.partition_point(|failure| failure.late_us >= late_us);
            if place < EXAMPLES {
                worst.insert(
                    place,
                    Failure { late_us, context: circuit.context().clone(), claim: *claim, verdict, objection },
                );
                worst.truncate(EXAMPLES);
            }
        }
        true
    }

    fn avoided(&mut self, circuit: &Circuit, outcome: Outcome) {
        let (own, asked) = (&circuit.context().policy.never, &self.assessor.policy(circuit).never);
        let avoided = |country: &Country| own.contains(country) || outcome.holds() && asked.contains(country);
        let all = self.all_avoided.get_or_insert_with(|| own | asked);
        all.retain(|country| {
            !matches!(outcome, Outcome::OldBorders | Outcome::Disowned | Outcome::OwnClock) && avoided(country)
        });
    }

    /// Counts a run that has no claims, and says whether it is news.
    pub fn opening_or_closing(&mut self, circuit: &Circuit, body: &Body) -> bool {
        if let Body::Open { number: 0 | FIRST_LENT_OPENING } = body {
            self.session(circuit).has_beginning = true;
        }
        match *body {
            Body::Open { .. } | Body::Close { count: UNKNOWN_COUNT } => {
                !std::mem::replace(&mut self.session(circuit).opened, true)
            }
            Body::Close { count } => self.session(circuit).counts.insert(count),
            _ => false,
        }
    }

    /// Counts a shift once, however often it was saved.
    pub fn shift(&mut self, circuit: &Circuit, day: Day, shift: &Shift) {
        let (known, found) = (self.report.shifted.entry(circuit.hash()).or_default(), &mut self.report.shifts);
        let Err(place) = known.binary_search_by_key(&shift.seqs.start, |known| known.seqs.start) else { return };
        known.insert(place, shift.clone());
        found.count += 1;
        let (place, context) =
            (self.rises_us.partition_point(|rise_us| *rise_us >= shift.rise_us()), circuit.context());
        if place < EXAMPLES {
            let whose = format!("{day}, reporter {:.12}, session {}", context.session.client, circuit.session());
            found.examples.insert(place, format!("{whose}: {}", describe_shift(context, shift)));
            found.examples.truncate(EXAMPLES);
            self.rises_us.insert(place, shift.rise_us());
            self.rises_us.truncate(EXAMPLES);
        }
    }

    pub fn fault(&mut self, fault: Fault, example: impl FnOnce() -> String) {
        self.fault_until(Day(u16::MAX), fault, example);
    }

    /// The same, for one that can hide no receipt of a day after this.
    pub fn fault_until(&mut self, last_day: Day, fault: Fault, example: impl FnOnce() -> String) {
        self.lacks_until(fault.may_hide_receipts().then_some(last_day));
        self.report.note(fault, 1, example);
    }

    /// Takes the last day of which the log may lack receipts.
    pub fn lacks_until(&mut self, last_day: Option<Day>) {
        self.report.lacks_until = self.report.lacks_until.max(last_day);
    }

    /// Takes a fault that another tally has found, of no day after this.
    pub fn adopt(&mut self, last_day: Day, fault: Fault, Finding { count, examples }: Finding) {
        let unnamed = count.saturating_sub(examples.len() as u64);
        examples.into_iter().for_each(|example| self.fault_until(last_day, fault, || example));
        self.report.faults.entry(fault).or_default().count += unnamed;
    }

    fn session(&mut self, circuit: &Circuit) -> &mut Session {
        self.sessions.entry(circuit.session()).or_insert_with(|| {
            let (receipts, counts, opened, has_receipts) = Default::default();
            let item = circuit.context().session.attempt().map(|(item, _)| item);
            Session {
                reporter: circuit.context().session.client,
                story: circuit.context().session.story.clone(),
                item,
                first_day: circuit.context().session.first_day,
                retires_its_tag: circuit.context().session.retires_its_tag(),
                needs_every_receipt: circuit.context().needs_every_receipt(),
                waived: circuit.context().session.waived.clone(),
                receipts,
                counts,
                opened,
                has_beginning: false,
                has_receipts,
            }
        })
    }

    /// Whether the session's first opening was counted.
    pub fn has_beginning(&self, session: &SessionId) -> bool {
        self.sessions.get(session).is_some_and(|session| session.has_beginning)
    }

    pub fn sessions(&self) -> Vec<SessionId> {
        self.sessions.keys().copied().collect()
    }

    pub fn unclosed(&self) -> Vec<SessionId> {
        self.sessions.iter().filter(|(_, session)| session.counts.is_empty()).map(|(id, _)| *id).collect()
    }

    pub fn report(self) -> Report {
        let Self { mut report, mut worst, all_avoided, sessions, awaited_stories, awaited_reporters, .. } = self;
        let mut failures: BTreeMap<Outcome, u64> = BTreeMap::new();
        for (Kind { outcome, reason, speed, trusts_position, hides_content, .. }, count) in
            sessions.values().flat_map(|session| session.receipts.counts())
        {
            *reason.map_or(&mut report.proved, |reason| report.unproved.entry(reason).or_default()) += count;
            speed.into_iter().for_each(|speed| *report.speeds.entry(speed).or_default() += count);
            report.by_released_rule += if trusts_position { count } else { 0 };
            if let (Outcome::Missed(kind), true) = (outcome, hides_content) {
                *report.keyed.entry(kind).or_default() += count;
            }
            match outcome {
                Outcome::Proved => {}
                Outcome::Rechecked => report.rechecked += count,
                _ => *failures.entry(outcome).or_default() += count,
            }
        }
        report.all_avoided = all_avoided.filter(|_| report.proved > 0).unwrap_or_default();
        for (outcome, count) in failures {
            Failures { count, worst: worst.remove(&outcome).unwrap_or_default() }.add_to(&mut report, outcome);
        }
        let mut sessions = Vec::from_iter(sessions);
        sessions.sort_unstable_by_key(|(id, _)| *id);
        let (asks_twice, mut unaccepted) = (report.policy.as_ref().is_some_and(|policy| policy.never_twice), 0);
        for (id, session) in &sessions {
            let whose = || format!("session {id} of reporter {:.12}", session.reporter);
            let which = |&(first, last): &(u64, u64)| {
                if first == last { first.to_string() } else { format!("{first} to {last}") }
            };
            let Some(&count) = session.counts.first() else {
                // No tolerance of cut sessions covers one that may have sent under a waiver.
                if !session.has_receipts && crate::outcome::waiver_fails(&session.waived, report.policy.as_ref()) {
                    report.note(Fault::Waived, 1, || format!("{}, which waived {}", whose(), session.waived));
                }
                let exposed_nothing = !session.needs_every_receipt && !asks_twice;
                unaccepted += u64::from(!(exposed_nothing && report.tolerance.accepts_proved_content));
                report.cut.note(1, || match &session.gaps()[..] {
                    [] => whose(),
                    gaps => {
                        let named = Vec::from_iter(gaps.iter().take(EXAMPLES).map(which)).join(", ");
                        let more = if gaps.len() > EXAMPLES { " and more" } else { "" };
                        format!("{}: no receipt for number {named}{more}", whose())
                    }
                });
                continue;
            };
            for gap @ (first, last) in session.gaps() {
                report.note(Fault::Gap, (last - first).saturating_add(1), || {
                    format!("{}: number {}", whose(), which(&gap))
                });
            }
            if session.last() >= Some(count) {
                report.note(Fault::Miscounted, 1, whose);
            }
        }
        if !report.tolerance.allows_cut(unaccepted, sessions.len() as u64) {
            report.faults.insert(Fault::Unclosed, report.cut.clone());
        }
        (report.items, report.items_with_content_proved) = count_items(sessions.iter().map(|(_, it)| it), &report);
        report.waived = sessions.iter().fold(Waiver::default(), |all, (_, session)| all.and(&session.waived));
        report.sessions = sessions.len() as u64;
        report.reporters = sessions.iter().map(|(_, session)| session.reporter).collect::<BTreeSet<_>>().len() as u64;
        if report.receipts() == 0 {
            report.note(Fault::NoReceipts, 1, || "check the story's spelling, the reporter's key and the dates".into());
        } else {
            let labels = |has_receipts: bool| {
                let theirs = sessions.iter().filter(|(_, session)| session.has_receipts == has_receipts);
                Filter {
                    stories: Some(theirs.filter_map(|(_, session)| session.story.clone()).collect()),
                    ..Filter::default()
                }
            };
            // She is told to name a label that differs only in case, although its sessions may have sent nothing.
            let (idle, used) = (labels(false).matcher(), labels(true).caseless_matcher());
            let is_absent = |story: &&String| !(idle.takes_story(Some(story)) && used.takes_story(Some(story)));
            let stories = awaited_stories.iter().filter(is_absent).map(|story| format!("of story {story:?}"));
            let reporters = awaited_reporters.iter().map(|reporter| format!("by reporter {reporter}"));
            stories.chain(reporters).for_each(|which| report.note(Fault::NoReceipts, 1, || which));
        }
        report
    }
}

impl Kind {
    fn leaves_content_proved(self) -> bool {
        self.outcome.holds() || self.hides_content && matches!(self.outcome, Outcome::Missed(_))
    }
}

impl Failure {
    fn id(&self) -> ClaimId {
        ClaimId { session: self.context.session.id(), seq: self.claim.seq }
    }
}

/// The receipts of one outcome that does not hold.
struct Failures {
    count: u64,
    worst: Vec<Failure>,
}

impl Failures {
    fn add_to(self, report: &mut Report, outcome: Outcome) {
        let describe = |failure @ Failure { context, claim, verdict, .. }: &Failure| {
            let id = failure.id();
            if let (Outcome::Disowned | Outcome::Missed(Miss::Doubtful), Some(why)) = (outcome, &failure.objection) {
                return format!("{id}: {why}");
            }
            if outcome == Outcome::Waived {
                return format!("{id}, which waived {}", context.session.waived);
            }
            if outcome == Outcome::OwnClock {
                return format!("{id}, of reporter {:.12}", context.session.client);
            }
            let timings =
                claim.measured.ok().filter(|_| !matches!(outcome, Outcome::Missed(Miss::Doubtful | Miss::Lost)));
            let asked = report.policy.as_ref().filter(|_| outcome != Outcome::OldBorders);
            let reach = describe_reach(context, asked.unwrap_or(&context.policy), timings);
            match verdict.reason().filter(|_| timings.is_none()) {
                _ if outcome == Outcome::WeakerPolicy => {
                    format!("{id}, sent under {}: {reach}", alibi_places::describe(&context.policy))
                }
                Some(reason) => format!("{id}: {reason}; {reach}"),
                None => format!("{id}: {reach}"),
            }
        };
        let finding = Finding { count: self.count, examples: self.worst.iter().map(describe).collect() };
        match outcome {
            Outcome::Missed(kind) => {
                if !report.tolerates(kind, self.count) {
                    report.note(Fault::Unproved, self.count, || format!("{}: {}", kind.title(), self.count));
                }
                report.misses.insert(kind, finding);
            }
            Outcome::Disowned => drop(report.faults.insert(Fault::Disowned, finding)),
            Outcome::Waived => drop(report.faults.insert(Fault::Waived, finding)),
            Outcome::OwnClock => drop(report.faults.insert(Fault::OwnClock, finding)),
            Outcome::OldBorders => drop(report.faults.insert(Fault::OldBorders, finding)),
            _ => drop(report.faults.insert(Fault::WeakerPolicy, finding)),
        }
    }
}

/// How many items the sessions carry, and of how many the content is Proved. One that has had several tags counts by its last.
fn count_items<'a>(sessions: impl Iterator<Item = &'a Session>, report: &Report) -> (u64, u64) {
    let mut items = BTreeMap::<ItemMark, (Attempts, Waiver, bool)>::new();
    for (item, session) in sessions.filter_map(|session| Some((session.item?, session))) {
        let (attempts, waived, is_retired) = items.entry(item).or_default();
        (*attempts, *waived) = (attempts.and(session.as_attempt(report)), waived.and(&session.waived));
        *is_retired |= session.retires_its_tag;
    }
    items.retain(|_, (.., is_retired)| !*is_retired);
    let is_proved = |(attempts, waived, _): &&(Attempts, Waiver, bool)| {
        let attempts = if attempts.proved == 0 { attempts.doubting(Doubt::NoProof) } else { *attempts };
        Testimony::from(attempts).facts(waived, None).content_proved
    };
    (items.len() as u64, items.values().filter(is_proved).count() as u64)
}

impl Session {
    /// The highest number that the receipts or any closing count show to have been used.
    fn last(&self) -> Option<u64> {
        let counted = self.counts.last().and_then(|count| count.checked_sub(1));
        self.receipts.numbers().last().map(|range| *range.end()).max(counted)
    }

    /// As far as this audit shows.
    fn as_attempt(&self, report: &Report) -> Attempts {
        let count = |is_proved| self.receipts.counts().filter(|it| it.0.is_proved == is_proved).map(|it| it.1).sum();
        let lacking = self.gaps().into_iter().map(|(first, last)| (last - first).saturating_add(1));
        let missing = lacking.fold(0, u64::saturating_add);
        let missing = self.counts.first().filter(|&&count| self.last() < Some(count)).map(|_| missing);
        let attempt = Attempts {
            is_exposed: self.receipts.counts().any(|(kind, _)| !kind.leaves_content_proved()),
            ..Attempts::of_session(count(true), count(false), missing, self.needs_every_receipt)
        };
        // An earlier attempt may be lost, or lie before the days that were read.
        let may_lack_one =
            report.scope.from > self.first_day || report.lacks_until.is_some_and(|day| Some(day) >= self.first_day);
        let is_unheard = !report.unheard_bureaus.is_empty() && self.needs_every_receipt;
        let doubts = [may_lack_one.then_some(Doubt::Loss), is_unheard.then_some(Doubt::Unheard)];
        doubts.into_iter().flatten().fold(attempt, Attempts::doubting)
    }

    /// The first and last number of each stretch that has no receipt.
    fn gaps(&self) -> Vec<(u64, u64)> {
        let Some(last) = self.last() else { return Vec::new() };
        self.receipts.numbers().gaps(&(0..=last)).map(|gap| gap.into_inner()).collect()
    }
}

#[cfg(test)]
mod tests;
