//! The operator's holds and prunes, and a plain model of what they leave.

use std::time::{Duration, UNIX_EPOCH};

use alibi_audit::Filter;
use alibi_records::receipts::Day;

use super::User;
use crate::kernel;
use crate::operator::session;
use crate::record::{RECORD, Saved, count};

/// The first is never held, the second always, and the third now and then.
pub const STORIES: [&str; 3] = ["harbour", "sued", "docks"];

/// One that the operator has begun.
#[derive(Clone, Copy)]
pub struct Prune {
    began: Duration,
    /// When its command ended, and whether that succeeded. One that failed may have taken effect, or may yet.
    ended: Option<(Duration, bool)>,
    before: Day,
    held: [bool; STORIES.len()],
}

impl Prune {
    pub fn may_take(&self, saved: &Saved) -> bool {
        !self.held[saved.story] && saved.days.0 < self.before && self.ended.is_none_or(|(at, _)| saved.sent <= at)
    }

    /// Whether no read that begins at that time may show it. A run that was sent twice may have been stored again later.
    pub fn has_taken(&self, saved: &Saved, by: Duration) -> bool {
        let is_confirmed = self.ended.is_some_and(|(at, is_confirmed)| is_confirmed && at < by);
        is_confirmed
            && !self.held[saved.story]
            && saved.days.1 < self.before
            && saved.at < self.began
            && saved.was_sent_once
    }
}

pub fn today() -> Day {
    Day::of(UNIX_EPOCH + alibi_net::clock::wall())
}

pub fn of_story(story: usize) -> Filter {
    Filter { stories: Some([STORIES[story].into()].into()), ..Filter::default() }
}

/// Gives each hold and release again until it is confirmed, so she always knows what a prune keeps.
pub struct Steward {
    held: [bool; STORIES.len()],
    /// The story whose hold is to be placed or released.
    changing: Option<usize>,
}

impl Default for Steward {
    fn default() -> Self {
        Self { held: Default::default(), changing: Some(1) }
    }
}

impl User for Steward {
    const JOB: &str = "holds, releases and prunes";
    const LONGEST_REST: Duration = Duration::from_secs(12);

    async fn work(&mut self) -> anyhow::Result<()> {
        let session = session();
        let log = session.retention().await?;
        self.changing = self.changing.or(rand::random_bool(0.4).then_some(2));
        if let Some(story) = self.changing {
            if self.held[story] {
                log.release(STORIES[story]).await?;
            } else {
                log.hold(STORIES[story], of_story(story), true).await?;
            }
            (self.held[story], self.changing) = (!self.held[story], None);
            return Ok(());
        }
        // A run has one midnight at most, so most prunes take the present day too.
        let before = Day(today().0 + u16::from(rand::random_bool(0.7)));
        RECORD.lock().prunes.push(Prune { began: kernel::now(), ended: None, before, held: self.held });
        let pruned = log.prune(before, None, |_| count("segments deleted")).await;
        RECORD.lock().prunes.last_mut().expect("she has begun one").ended = Some((kernel::now(), pruned.is_ok()));
        pruned.map(drop)
    }
}
