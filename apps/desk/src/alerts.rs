//! The alerts that a desk has raised, and handing each to the editor's program.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use alibi_base::{Hash, PublicKey};
use alibi_proof::{Borders, Reason};
use alibi_records::receipts::{Circuits, Claim, Context, Day, Shift, story_key};
use alibi_verify::{describe_shift, stages_of};
use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::timeout;

const MOST_KEPT: usize = 1_000;
/// A diverted client tries circuit after circuit. All that it does within this time makes one alert.
const ONE_ALERT_MS: u64 = 60_000;
/// Alerts that are raised within this time of the first probably have one cause, such as a relay's death.
const ONE_EVENT_MS: u64 = 10_000;
const PROGRAM_TIME: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub id: Hash,
    /// The id of the first alert of those that were raised at about the same time. Release 0.8.0 kept none.
    #[serde(default)]
    pub event: Option<Hash>,
    #[serde(default)]
    pub cause: Cause,
    pub story: Option<String>,
    /// Her name, or the start of her key if the directory did not give one.
    pub sender: String,
    pub sender_key: PublicKey,
    pub bureau: String,
    /// The hash of its circuit's context. Release 0.8.0 kept none.
    #[serde(default)]
    pub circuit: Option<Hash>,
    /// The numbers of the session's round trips that it is about. An outage has none, but a place among them.
    #[serde(default)]
    pub round_trips: Range<u64>,
    /// When the log saved it. The log keeps no finer time.
    pub day: String,
    /// When this desk learned of it, in milliseconds since 1970.
    pub seen_ms: u64,
    /// Whether the desk was watching when the log saved it.
    pub is_live: bool,
    /// The stage that was late, counted from 1 from the reporter on.
    pub stage: Option<u16>,
    /// Its least time before a shift.
    pub before_us: Option<u32>,
    pub during_us: Option<u32>,
    pub words: String,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    #[default]
    Shift,
    /// The circuit held her round trips up.
    Outage,
    Late,
    Lost,
    /// A round trip was Unproved for another reason.
    Other,
}

/// Whose circuit a record is of, and how the desk came to read it.
#[derive(Clone, Copy)]
pub(crate) struct Sighting<'a> {
    pub context: &'a Context,
    pub day: Day,
    pub sender: &'a str,
    pub seen_ms: u64,
    pub is_live: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Kept {
    pub alert: Alert,
    pub is_cleared: bool,
    pub is_announced: bool,
}

/// The newest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Alerts(pub VecDeque<Kept>);

impl Sighting<'_> {
    pub fn shift(self, shift: &Shift) -> Alert {
        let (id, words) = (Hash::of("alibi alert 1", &(self.context, shift)), describe_shift(self.context, shift));
        Alert {
            stage: Some(u16::from(shift.stage) + 1),
            before_us: Some(shift.before_us),
            during_us: Some(shift.during_us),
            ..self.alert(id, Cause::Shift, shift.seqs.clone(), words)
        }
    }

    pub fn outage(self, seq: u64) -> Alert {
        let words = "her circuit stopped answering in time, so her round trips were held up";
        self.alert(Hash::of("alibi alert 3", &(self.context, seq)), Cause::Outage, seq..seq, words.into())
    }

    pub fn unproved(self, claim: &Claim, reason: Reason, geometry: &Circuits) -> Alert {
        let (context, id) = (self.context, Hash::of("alibi alert 2", &(self.context.session.id(), claim.seq)));
        let own = claim.seq..claim.seq.saturating_add(1);
        let (cause, what) = match reason {
            Reason::TooSlow | Reason::LegTooSlow => (Cause::Late, "late"),
            Reason::LostCell | Reason::TimedOut => (Cause::Lost, "lost"),
            _ => return self.alert(id, Cause::Other, own, format!("a round trip was Unproved, since {reason}")),
        };
        let mut alert = self.alert(id, cause, own, format!("a round trip was {what}, and its circuit did not recover"));
        if let (Ok(terms), Ok(times)) = (geometry.terms(context, Borders::current(), &context.policy), claim.measured)
            && let Some((number, ..0)) = terms.tightest(&times)
            && let (Some(ends), (stage, time_us)) = (stages_of(context).get(number), terms.timed(&times)[number])
        {
            (alert.stage, alert.during_us) = (Some(number as u16 + 1), Some(time_us));
            let [took_ms, limit_ms] = [time_us, stage.max_rtt_us().unwrap_or(0)].map(|us| f64::from(us) / 1e3);
            alert.words += &format!(": the stage from {ends} took {took_ms:.3} ms of at most {limit_ms:.3} ms");
        }
        alert
    }

    fn alert(self, id: Hash, cause: Cause, round_trips: Range<u64>, words: String) -> Alert {
        let Self { context, day, sender, seen_ms, is_live } = self;
        let words = match context.policy.asks_nothing() {
            false => words,
            true => words + ". She had waived all of her policy, so her program does not stop for that",
        };
        Alert {
            id,
            event: None,
            cause,
            story: context.session.story.clone(),
            sender: sender.into(),
            sender_key: context.session.client,
            bureau: context.endpoint_name.clone(),
            circuit: Some(context.hash()),
            round_trips,
            day: day.to_string(),
            seen_ms,
            is_live,
            stage: None,
            before_us: None,
            during_us: None,
            words,
        }
    }
}

impl Alert {
    /// Whether the editor, who has this one before her, learns nothing from the other.
    ///
    /// The log keeps no time of day, so only a desk that was watching can tell that two were close. One that was not goes by
    /// spells. A circuit has a second shift or outage only after it has recovered.
    fn covers(&self, other: &Self) -> bool {
        let is_close = match (self.is_live, other.is_live) {
            (true, true) => true,
            (false, false) if self.day == other.day => match (self.cause, other.cause) {
                (_, Cause::Shift) | (Cause::Outage, Cause::Outage) => false,
                // These say nothing of a circuit, and a command may make one each time that it runs.
                (Cause::Other, Cause::Other) => true,
                _ => self.adjoins(other),
            },
            _ => false,
        };
        self.sender_key == other.sender_key
            && self.story.as_deref().map(story_key) == other.story.as_deref().map(story_key)
            && is_close
            && self.seen_ms.abs_diff(other.seen_ms) < ONE_ALERT_MS
    }

    /// Whether both are of one spell: no round trip between them has been Proved or cleared, or gone by another circuit.
    fn adjoins(&self, other: &Self) -> bool {
        let (own, theirs) = (&self.round_trips, &other.round_trips);
        self.circuit == other.circuit && own.start <= theirs.end && theirs.start <= own.end
    }

    /// A sender chooses the story's label. So the alert goes only to standard input, and no shell or argument gets any of it.
    pub(crate) async fn hand_to(&self, program: &Path) -> anyhow::Result<()> {
        let mut child = Command::new(program).stdin(Stdio::piped()).kill_on_drop(true).spawn()?;
        let (mut input, line) = (child.stdin.take().expect("it is piped"), serde_json::to_string(self)? + "\n");
        // It fits the pipe, and the program need not read it.
        input.write_all(line.as_bytes()).await.ok();
        drop(input);
        let status = timeout(PROGRAM_TIME, child.wait()).await;
        let status = status.ok().with_context(|| format!("it did not end within {} s", PROGRAM_TIME.as_secs()))??;
        ensure!(status.success(), "it ended with {status}");
        Ok(())
    }
}

impl Alerts {
    /// Whether an Unproved round trip must be kept until its all-clear is due. A spell needs all of its own.
    pub fn may_be_news(&self, alert: &Alert) -> bool {
        !alert.is_live || self.is_news(alert)
    }

    /// Takes the Unproved round trips that nothing has cleared. Those that the desk missed are joined into spells.
    pub fn add_unproved(&mut self, due: Vec<Alert>) {
        let (live, mut missed): (Vec<_>, Vec<_>) = due.into_iter().partition(|alert| alert.is_live);
        missed.sort_by_key(|alert| (alert.circuit, alert.round_trips.start));
        missed.dedup_by(|next, spell| {
            let goes_on = spell.day == next.day && spell.adjoins(next);
            spell.round_trips.end = if goes_on { next.round_trips.end } else { spell.round_trips.end };
            goes_on
        });
        missed.into_iter().chain(live).for_each(|alert| _ = self.add(alert));
    }

    fn is_news(&self, alert: &Alert) -> bool {
        !self.0.iter().any(|kept| kept.alert.id == alert.id || !kept.is_cleared && kept.alert.covers(alert))
    }

    /// Returns whether it is news.
    pub fn add(&mut self, alert: Alert) -> bool {
        if !self.is_news(&alert) {
            return false;
        }
        let begins_its_event = |first: &&Kept| {
            let is_close = first.alert.seen_ms.abs_diff(alert.seen_ms) < ONE_EVENT_MS;
            first.alert.event == Some(first.alert.id) && !first.is_cleared && is_close
        };
        let event = Some(self.0.iter().find(begins_its_event).map_or(alert.id, |first| first.alert.id));
        self.0.push_front(Kept { alert: Alert { event, ..alert }, is_cleared: false, is_announced: false });
        // One that has yet to be told of is never dropped.
        while self.0.len() > MOST_KEPT && self.0.pop_back_if(|oldest| oldest.is_announced).is_some() {}
        true
    }

    pub fn change(&mut self, id: Hash, change: impl FnMut(&mut Kept)) {
        self.0.iter_mut().filter(|kept| kept.alert.id == id).for_each(change);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alert(id: u8, sender: u8, seen_s: u64) -> Alert {
        let (id, sender_key, seen_ms) = (Hash([id; 32]), PublicKey([sender; 32]), seen_s * 1_000);
        let (story, [sender, bureau, day, words], stage, [before_us, during_us], event, cause) = Default::default();
        let is_live = true;
        Alert {
            id,
            event,
            cause,
            story,
            sender,
            sender_key,
            bureau,
            circuit: None,
            round_trips: 0..0,
            day,
            seen_ms,
            is_live,
            stage,
            before_us,
            during_us,
            words,
        }
    }

    #[test]
    fn one_reporters_shifts_make_one_alert_a_minute_unless_the_editor_has_cleared_it() {
        let mut alerts = Alerts::default();
        let each = [alert(1, 1, 0), alert(2, 1, 59), alert(3, 2, 59), alert(4, 1, 60), alert(1, 1, 999)];
        assert_eq!(each.map(|alert| alerts.add(alert)), [true, false, true, true, false]);
        alerts.change(Hash([4; 32]), |kept| kept.is_cleared = true);
        assert_eq!([alert(4, 1, 61), alert(5, 1, 61)].map(|alert| alerts.add(alert)), [false, true]);
    }

    #[test]
    fn shifts_that_a_desk_missed_are_each_an_alert_since_they_may_be_hours_apart() {
        let mut alerts = Alerts::default();
        assert_eq!([1, 2, 1].map(|id| alerts.add(Alert { is_live: false, ..alert(id, 1, 0) })), [true, true, false]);
    }

    fn are_news_when_missed<const N: usize>(records: [(Cause, u8, &str); N]) -> [bool; N] {
        let (mut alerts, mut id) = (Alerts::default(), 0);
        records.map(|(cause, circuit, day)| {
            id += 1;
            let (circuit, day) = (Some(Hash([circuit; 32])), day.into());
            alerts.add(Alert { is_live: false, cause, circuit, day, ..alert(id, 1, 0) })
        })
    }

    #[test]
    fn each_diversion_that_a_desk_missed_makes_an_alert_of_its_own() {
        use Cause::{Late, Lost, Outage};
        assert_eq!(are_news_when_missed([(Outage, 1, "a"), (Outage, 2, "a"), (Outage, 2, "a")]), [true; 3]);
        assert_eq!(are_news_when_missed([(Lost, 1, "a"), (Late, 2, "a"), (Late, 2, "b")]), [true; 3]);
    }

    #[test]
    fn one_circuits_unproved_round_trips_that_a_desk_missed_make_one_alert() {
        use Cause::{Late, Lost, Other, Outage};
        assert_eq!(are_news_when_missed([(Outage, 1, "a"), (Lost, 1, "a"), (Late, 1, "a")]), [true, false, false]);
        assert_eq!(are_news_when_missed([(Other, 1, "a"), (Other, 2, "a"), (Late, 3, "a")]), [true, false, true]);
    }

    #[test]
    fn each_spell_of_one_circuit_that_a_desk_missed_makes_one_alert_in_whatever_order_it_was_saved() {
        let missed = |cause, round_trips: Range<u64>| {
            let id = round_trips.start as u8 + if cause == Cause::Outage { 100 } else { 0 };
            Alert { is_live: false, cause, circuit: Some(Hash::ZERO), round_trips, ..alert(id, 1, 0) }
        };
        let mut alerts = Alerts::default();
        alerts.add(missed(Cause::Outage, 23..23));
        let due = [5, 7, 6, 9, 10, 22, 20, 21].map(|seq| missed(Cause::Late, seq..seq + 1));
        assert!(due.iter().all(|alert| alerts.may_be_news(alert)));
        alerts.add_unproved(due.into());
        let spells = Vec::from_iter(alerts.0.iter().rev().map(|kept| kept.alert.round_trips.clone()));
        assert_eq!(spells, [23..23, 5..8, 9..11]);
    }

    #[test]
    fn many_at_once_are_one_event() {
        let mut alerts = Alerts::default();
        [(1, 0), (2, 5), (3, 9), (4, 10), (5, 12)]
            .into_iter()
            .for_each(|(id, at_s)| _ = alerts.add(alert(id, id, at_s)));
        let events = Vec::from_iter(alerts.0.iter().rev().map(|kept| kept.alert.event.unwrap().0[0]));
        assert_eq!(events, [1, 1, 1, 4, 4]);
    }
}
