//! When an upload has gone too long without progress.

use std::time::Duration;

use tokio::time::Instant;

use crate::transfer::carrying::PATIENCE;
use alibi_client::{Refusal, Status};

/// How long it waits while her own network is away.
const OFFLINE_PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// What an upload says as it goes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Progress {
    /// The inbox has this many of the file's bytes.
    Held(u64),
    /// The inbox has them all, and has read this many to check the hash.
    Checking(u64),
    /// It will try again.
    Waiting(String),
}

pub struct Headway {
    /// The latest word that was not of waiting. It goes down if the inbox has to start again.
    last: Progress,
    pub give_up_at: Instant,
    pub trouble: String,
    is_offline: bool,
}

impl Headway {
    pub fn new(now: Instant) -> Self {
        Self { last: Progress::Held(0), give_up_at: now + PATIENCE, trouble: SILENT.into(), is_offline: false }
    }

    /// Takes a change of the client's status, and returns what to say of it.
    pub fn see(&mut self, status: &Status, now: Instant) -> Option<Progress> {
        let is_offline = *status == Status::Blocked(Refusal::NoRelayAnswers);
        if std::mem::replace(&mut self.is_offline, is_offline) != is_offline {
            self.give_up_at = now + if is_offline { OFFLINE_PATIENCE } else { PATIENCE };
        }
        if let Status::Blocked(cause) = status { Some(Progress::Waiting(cause.to_string())) } else { None }
    }

    pub fn hear(&mut self, news: &Progress, now: Instant) {
        let (advanced, trouble) = match (&self.last, news) {
            (_, Progress::Waiting(why)) => return self.trouble.clone_from(why),
            (Progress::Held(before), Progress::Held(bytes)) => (bytes > before, SILENT),
            (Progress::Checking(before), Progress::Checking(bytes)) => (bytes > before, STUCK),
            (_, Progress::Checking(_)) => (true, STUCK),
            (_, Progress::Held(_)) => (false, SILENT),
        };
        (self.last, self.trouble) = (news.clone(), trouble.into());
        if advanced {
            self.give_up_at = now + PATIENCE;
        }
    }
}

pub const SILENT: &str = "no answer comes from the inbox, which may hang, or your connection may be too slow";
pub const UNSAVED: &str = "the log has yet to save the receipts of the last pieces, and their keys wait for that";
const STUCK: &str = "the inbox has all of the file, but does not finish checking it";

#[cfg(test)]
mod tests {
    use super::*;
    use Progress::{Checking, Held, Waiting};

    /// The second of the last progress, if there is news each second.
    fn last_progress(news: &[Progress]) -> u64 {
        let start = Instant::now();
        let mut headway = Headway::new(start);
        (1..).zip(news).for_each(|(second, news)| headway.hear(news, start + Duration::from_secs(second)));
        (headway.give_up_at - PATIENCE - start).as_secs()
    }

    #[test]
    fn an_hour_offline_uses_up_none_of_its_patience() {
        let (start, hour) = (Instant::now(), Duration::from_secs(3600));
        let mut headway = Headway::new(start);
        assert!(headway.see(&Status::Blocked(Refusal::NoRelayAnswers), start).is_some());
        assert!(headway.give_up_at > start + hour);
        for later in [hour, hour + PATIENCE] {
            headway.see(&Status::Blocked(Refusal::BureauSilent), start + later);
            assert_eq!(headway.give_up_at, start + hour + PATIENCE);
        }
    }

    /// Only a new attempt can waive more.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_an_upload_soon_gives_up_once_only_a_waiver_would_help() {
        use alibi_protocol::advice::{self, Cause};
        let (start, waiver) = (Instant::now(), Some(alibi_proof::Waiver { areas: true, ..Default::default() }));
        let mut headway = Headway::new(start);
        let refusal = advice::Refusal { waiver, ..Cause::UncountedResends.into() };
        headway.see(&Status::Blocked(Refusal::Plan(refusal)), start);
        assert!(headway.give_up_at <= start + Duration::from_secs(30), "a known issue");
    }

    #[test]
    fn starting_again_makes_progress_and_a_check_that_stands_still_makes_none() {
        assert_eq!(last_progress(&[Held(900), Waiting("gone".into()), Held(0), Held(10), Held(20)]), 5);
        assert_eq!(last_progress(&[Held(900), Waiting("down".into()), Held(900)]), 1);
        assert_eq!(last_progress(&[Held(900), Checking(0), Checking(500), Checking(500), Checking(500)]), 3);
    }
}
