//! What the commands that run for long have in common: starting, being stopped, and the count at the end.

use std::time::Duration;

use alibi_base::BadInput;
use alibi_client::{Client, Outlook, Profile, Refusal, Reporter};
use alibi_newsroom::transfer::{Line, Tally};
use indicatif::{DecimalBytes, HumanCount};

/// How long to wait for the last round trips and their receipts.
const CLOSE_PATIENCE: Duration = Duration::from_secs(15);

pub fn start(reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
    let line = Line::new(Client::start(reporter, profile)?);
    line.client().hush_when(crate::signals::has_come());
    Ok(line)
}

/// Fails unless payload can leave.
pub async fn reach(client: Client) -> anyhow::Result<(Line, Outlook)> {
    client.hush_when(crate::signals::has_come());
    Ok(Line::when_ready(client).await?)
}

/// The same with a new client, for a bureau that she has just named.
pub async fn connect(reporter: &Reporter, profile: Profile) -> anyhow::Result<(Line, Outlook)> {
    reach(Client::start(reporter, profile)?).await.map_err(|why| match why.downcast_ref() {
        Some(Refusal::UnknownBureau { .. }) => BadInput::new(why).into(),
        _ => why,
    })
}

/// Closes the session, and takes back what has not left. Returns its tally, and whether the log has saved all of it.
pub async fn close(line: &Line) -> (Tally, bool) {
    line.client().hush();
    let (tally, closed) = line.close(CLOSE_PATIENCE).await;
    (tally, closed.inspect_err(|unfinished| eprintln!("alibi: {unfinished}")).is_ok())
}

pub fn in_words(tally: &Tally) -> String {
    let proved = if tally.is_waived { "Proved except for what was waived, and saved" } else { "Proved and saved" };
    let parts = [(proved, tally.proved), ("Unproved", tally.unproved), ("not yet saved", tally.pending)];
    let parts = parts.iter().enumerate().filter(|(place, (_, count))| *place < 2 || count.trips > 0);
    let parts =
        parts.map(|(_, (what, count))| format!("{} {what} ({})", HumanCount(count.trips), DecimalBytes(count.bytes())));
    let reason = tally.last_reason.map(|reason| format!("; last Unproved because {reason}")).unwrap_or_default();
    let speed = tally.speed.map(|speed| format!("; the proofs hold {speed}")).unwrap_or_default();
    format!("Round trips: {}{speed}{reason}", parts.collect::<Vec<_>>().join(", "))
}
