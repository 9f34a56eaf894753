//! The lasting shifts that a desk has learned of, and handing each to the editor's program.

use std::collections::VecDeque;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use alibi_base::{Hash, PublicKey};
use alibi_records::receipts::{Context, Day, Shift};
use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::timeout;

const MOST_KEPT: usize = 1_000;
/// A diverted client tries circuit after circuit. Its shifts within this time make one alert. The log keeps no time of
/// day, so only a desk that was watching can tell that they were.
const ONE_EVENT_MS: u64 = 60_000;
const PROGRAM_TIME: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub id: Hash,
    pub story: Option<String>,
    /// Her name, or the start of her key if the directory did not give one.
    pub sender: String,
    pub sender_key: PublicKey,
    pub bureau: String,
    /// When the log saved it. The log keeps no finer time.
    pub day: String,
    /// When this desk learned of it, in milliseconds since 1970.
    pub seen_ms: u64,
    /// Whether the desk was watching when the log saved it.
    pub is_live: bool,
    /// Counted from 1, from the reporter on.
    pub stage: u16,
    pub before_us: u32,
    pub during_us: u32,
    pub words: String,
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

impl Alert {
    pub(crate) fn new(
        (context, day, shift): &(Context, Day, Shift),
        sender: String,
        seen_ms: u64,
        is_live: bool,
    ) -> Self {
        Self {
            id: Hash::of("alibi alert 1", &(context, shift)),
            story: context.session.story.clone(),
            sender,
            sender_key: context.session.client,
            bureau: context.endpoint_name.clone(),
            day: day.to_string(),
            seen_ms,
            is_live,
            stage: u16::from(shift.stage) + 1,
            before_us: shift.before_us,
            during_us: shift.during_us,
            words: alibi_verify::describe_shift(context, shift),
        }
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
    /// Returns whether it is news.
    pub fn add(&mut self, alert: Alert) -> bool {
        let covers = |Kept { alert: known, is_cleared, .. }: &Kept| {
            let is_recent = known.is_live && alert.is_live && known.seen_ms.abs_diff(alert.seen_ms) < ONE_EVENT_MS;
            known.id == alert.id
                || is_recent && !is_cleared && (known.sender_key, &known.story) == (alert.sender_key, &alert.story)
        };
        let is_news = !self.0.iter().any(covers);
        if is_news {
            self.0.truncate(MOST_KEPT - 1);
            self.0.push_front(Kept { alert, is_cleared: false, is_announced: false });
        }
        is_news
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
        let (story, [sender, bureau, day, words], stage, before_us, during_us) = Default::default();
        Alert { id, story, sender, sender_key, bureau, day, seen_ms, is_live: true, stage, before_us, during_us, words }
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
}
