//! Getting back in when every volunteer or every instance that she knows is gone.

use std::io::{IsTerminal, stderr, stdin};

use alibi_client::{Profile, Refusal, Reporter};

const ALL_SILENT: &str =
    "None of the volunteers' relays that you know answers. This network may be down, or they may all be gone.";
const BUREAU_SILENT: &str = "The bureau's hosts that you know do not answer. It may be down, or have moved.";
const NONE_KNOWN: &str = "Your invitation is from an older release, and does not say which relays are volunteers'.";
const QUESTION: &str = "\
A landmark can name new ones. It is the cooperative's own host, and would see your address, though not your key.
Ask a landmark? [y/N]";

#[derive(clap::Args)]
pub struct WayIn {
    /// If every volunteer or bureau that you know is gone, find new ones through a landmark, which sees your address
    #[arg(long)]
    via_landmark: bool,
}

impl WayIn {
    /// Whether the outcome is that she has no volunteer to go by or no bureau to go to, and she agrees to turn to a landmark.
    pub fn turns_to_landmark<T>(&self, outcome: &anyhow::Result<T>) -> bool {
        let Err(error) = outcome else { return false };
        // No client is running, and the question and the search both block.
        let is_stopped = crate::signals::stop_listening;
        match error.downcast_ref() {
            Some(Refusal::NoRelayAnswers) if !is_stopped() => self.via_landmark || agrees(ALL_SILENT),
            Some(Refusal::NoVolunteerKnown) if !is_stopped() => self.via_landmark || agrees(NONE_KNOWN),
            Some(Refusal::BureauSilent) if !is_stopped() => self.via_landmark || agrees(BUREAU_SILENT),
            _ => false,
        }
    }

    /// Runs `attempt`, and once more if it sent nothing for want of those and she has found new ones.
    pub async fn enter<T>(
        &self,
        reporter: Reporter,
        profile: Profile,
        attempt: impl AsyncFn(&Reporter, Profile) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let outcome = attempt(&reporter, profile.clone()).await;
        if !self.turns_to_landmark(&outcome) {
            return outcome;
        }
        reporter.find_hosts()?;
        attempt(&reporter, profile).await
    }
}

fn agrees(cause: &str) -> bool {
    if !stdin().is_terminal() || !stderr().is_terminal() {
        return false;
    }
    eprintln!("{cause}\n{QUESTION}");
    let answer = stdin().lines().next().and_then(Result::ok).unwrap_or_default();
    ["y", "yes"].contains(&answer.trim().to_lowercase().as_str())
}
