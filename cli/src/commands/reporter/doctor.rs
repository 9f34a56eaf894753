//! `alibi doctor`: builds and probes a circuit as `send` would, and sends no payload.

use std::io::{Write, stdout};
use std::process::ExitCode;
use std::time::Duration;

use alibi_client::{Client, Outlook, Profile, Refusal, Reporter};
use alibi_places::{describe, describe_area};

use super::{SessionArgs, setup};

/// How long to wait for receipts that earlier commands left unsaved.
const SAVE_PATIENCE: Duration = Duration::from_secs(5);

pub async fn run(session: SessionArgs) -> anyhow::Result<ExitCode> {
    let (reporter, profile) = session.profile()?;
    line("Network", &reporter.network.name)?;
    line("Position", &setup::in_words(&profile.position, &reporter.position()?.1))?;
    line("Policy", &describe(&profile.policy))?;
    describe_area(&profile.policy).map(|area| line("Area", &area)).transpose()?;
    line("Bureau", &profile.bureaus.to_string())?;

    match session.way_in.enter(reporter, profile, examine).await {
        Err(error) if error.is::<Refusal>() => Ok(ExitCode::FAILURE),
        outcome => outcome,
    }
}

fn line(name: &str, text: &str) -> std::io::Result<()> {
    writeln!(stdout(), "{:10}{text}", format!("{name}:"))
}

async fn examine(reporter: &Reporter, profile: Profile) -> anyhow::Result<ExitCode> {
    let client = Client::start(reporter, profile)?;
    let outlook = client.ready().await;
    match &outlook {
        Ok(outlook) => line("Circuit", &in_words(outlook))?,
        Err(cause) => line("Problem", &cause.to_string())?,
    }
    let closed = client.close(SAVE_PATIENCE).await;
    line("Receipts", &closed.as_ref().map_or_else(ToString::to_string, |()| "none waiting to be saved".to_owned()))?;
    outlook?;
    Ok(if closed.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

pub fn in_words(outlook: &Outlook) -> String {
    let ms = |time: Duration| format!("{:.1} ms", time.as_secs_f64() * 1000.0);
    let limit = outlook.max_rtt.map_or(String::new(), |limit| format!(" of the {} allowed", ms(limit)));
    let via = if outlook.landmarks > 0 { ", by way of a landmark" } else { "" };
    format!("ready; a round trip to {} takes {}{limit}{via}", outlook.bureau, ms(outlook.rtt))
}
