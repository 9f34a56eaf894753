//! Getting back in when every volunteer or every instance that she knows is gone.

use std::io::{IsTerminal, stderr, stdin};

use alibi_client::{Profile, Refusal, Reporter};

const ALL_GONE: &str = "\
You have not connected for over a day, so the volunteers that you know may all be gone. If another network fares no better, --via-landmark finds \
new ones, and shows your address, but not your key, to the cooperative.";
const MOVED: &str = "\
You have not connected for over a day. If the bureau has moved since, --via-landmark finds it, but shows a landmark your address.";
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
    ///
    /// That shows her address, and mends nothing but outdated contacts. So it is put to her only if she `was_away`.
    pub fn turns_to_landmark<T>(&self, outcome: &anyhow::Result<T>, was_away: bool) -> bool {
        let Some(cause) = outcome.as_ref().err().and_then(|error| error.downcast_ref::<Refusal>()) else {
            return false;
        };
        let advice = match cause {
            Refusal::NoRelayAnswers => Some(ALL_GONE),
            Refusal::BureauSilent => Some(MOVED),
            // Its own words advise it.
            Refusal::NoVolunteerKnown => None,
            _ => return false,
        };
        // No client is running, and the question and the search both block.
        !crate::signals::stop_listening()
            && (self.via_landmark || (was_away || advice.is_none()) && agrees(cause, advice))
    }

    /// Runs `attempt`, and once more if it sent nothing for want of those and she has found new ones.
    pub async fn enter<T>(
        &self,
        reporter: Reporter,
        profile: Profile,
        attempt: impl AsyncFn(&Reporter, Profile) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.enter_after(reporter.has_been_away(), reporter, profile, attempt).await
    }

    /// The same for a command that keeps trying, which a question about her long absence would hold up.
    pub async fn enter_unattended<T>(
        &self,
        reporter: Reporter,
        profile: Profile,
        attempt: impl AsyncFn(&Reporter, Profile) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.enter_after(false, reporter, profile, attempt).await
    }

    async fn enter_after<T>(
        &self,
        was_away: bool,
        reporter: Reporter,
        profile: Profile,
        attempt: impl AsyncFn(&Reporter, Profile) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut outcome = attempt(&reporter, profile.clone()).await;
        if self.turns_to_landmark(&outcome, was_away) {
            reporter.find_hosts(Some(&profile.hidden_from()))?;
            outcome = attempt(&reporter, profile).await;
        }
        outcome.inspect(|_| reporter.note_contact())
    }
}

fn agrees(cause: &Refusal, advice: Option<&str>) -> bool {
    let can_ask = stdin().is_terminal() && stderr().is_terminal();
    if can_ask {
        eprintln!("alibi: {cause}");
    }
    advice.iter().for_each(|advice| eprintln!("{advice}"));
    if !can_ask {
        return false;
    }
    eprintln!("{QUESTION}");
    let answer = stdin().lines().next().and_then(Result::ok).unwrap_or_default();
    ["y", "yes"].contains(&answer.trim().to_lowercase().as_str())
}
