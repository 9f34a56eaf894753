//! `alibi doctor`: builds and probes a circuit as `send` would, and sends no payload.

use std::io::{Write, stdout};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use alibi_base::BadInput;
use alibi_client::{Client, Outlook, Profile, Refusal, Reporter};
use alibi_places::{describe, describe_area};
use alibi_proof::Timing;
use alibi_records::receipts::Link;
use serde_json::{Value, json};

use super::SessionArgs;
use super::json::Json;

/// How long to wait for receipts that earlier commands left unsaved.
const SAVE_PATIENCE: Duration = Duration::from_secs(5);
const SAVE_POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Doctor {
    /// The bureau's service that you will send to; it is tried if it is an inbox
    #[arg(long, value_name = "NAME", default_value = "inbox")]
    service: String,
    #[command(flatten)]
    session: SessionArgs,
    #[command(flatten)]
    pub json: Json,
}

pub async fn run(Doctor { service, session, json }: &Doctor) -> anyhow::Result<ExitCode> {
    let (reporter, profile) = session.profile()?;
    line(json, "Network", &reporter.network.name)?;
    line(json, "Position", &town_in_words(&reporter)?)?;
    line(json, "Timing", timing_in_words(profile.timing))?;
    json.note(json!({ "timing": profile.timing }));
    line(json, "Policy", &describe(&profile.policy))?;
    describe_area(&profile.policy).map(|area| line(json, "Area", &area)).transpose()?;
    line(json, "Bureau", &profile.bureaus.to_string())?;
    if let notices @ [_, ..] = &reporter.damage()[..] {
        line(json, "Damage", &notices.join(" "))?;
    }

    let attempt = async |reporter: &Reporter, profile| examine(reporter, profile, service, json).await;
    let outcome = session.way_in.enter(reporter, profile, attempt).await;
    // Only the last attempt's problem is one that she still has.
    if let Some(cause) = outcome.as_ref().err().and_then(anyhow::Error::downcast_ref::<Refusal>) {
        line(json, "Problem", &cause.to_string())?;
    }
    json.get("receipts").iter().flat_map(Value::as_str).try_for_each(|text| line(json, "Receipts", text))?;
    match outcome {
        Err(error) if matches!(error.downcast_ref(), Some(Refusal::UnknownBureau { .. })) => {
            Err(BadInput::new(error).into())
        }
        Err(error) if error.is::<Refusal>() && !json.wanted => Ok(ExitCode::FAILURE),
        outcome => outcome,
    }
}

fn line(json: &Json, name: &str, text: &str) -> std::io::Result<()> {
    json.note(json!({ name.to_lowercase(): text }));
    if json.wanted { Ok(()) } else { writeln!(stdout(), "{:10}{text}", format!("{name}:")) }
}

async fn examine(reporter: &Reporter, profile: Profile, service: &str, json: &Json) -> anyhow::Result<ExitCode> {
    let client = Client::examine(reporter, profile, service)?;
    let outlook = client.ready().await;
    if let Ok(outlook) = &outlook {
        line(json, "Circuit", &in_words(outlook))?;
        line(json, "Link", link_in_words(outlook.link))?;
    }
    let closed = match client.close(SAVE_PATIENCE).await {
        Ok(()) => saved_by_others(reporter).await,
        Err(unfinished) => Err(unfinished.into()),
    };
    let receipts = closed.as_ref().map_or_else(ToString::to_string, |()| "none waiting to be saved".to_owned());
    let (circuit, problem) = (outlook.as_ref().ok().map(in_json), outlook.as_ref().err().map(ToString::to_string));
    json.note(json!({ "circuit": circuit, "problem": problem, "receipts": receipts, "saved": closed.is_ok() }));
    outlook?;
    Ok(if closed.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Waits for the receipts that other commands hold just now, which only they can send.
async fn saved_by_others(reporter: &Reporter) -> anyhow::Result<()> {
    let (held, until) = (reporter.unsaved_runs()?, Instant::now() + SAVE_PATIENCE);
    while !reporter.unsaved_runs()?.is_disjoint(&held) {
        let why =
            "some are not yet saved, and another command holds them; if it is stopped, as by Ctrl-Z, resume or end it";
        anyhow::ensure!(Instant::now() < until, why);
        tokio::time::sleep(SAVE_POLL).await;
    }
    Ok(())
}

pub fn town_in_words(reporter: &Reporter) -> Result<String, BadInput> {
    Ok(match reporter.town()? {
        Some(town) => format!("{} (a hint for choosing relays; no receipt holds it)", *town.name),
        None => "not given, so relays are chosen by their pings alone".to_owned(),
    })
}

pub fn timing_in_words(timing: Timing) -> &'static str {
    match timing {
        Timing::Own => "own (by this machine's clock)",
        Timing::Echo => "echo (by the network's clocks, since this machine may be virtual or you chose that)",
    }
}

fn link_in_words(link: Link) -> &'static str {
    match link {
        Link::Udp => "UDP",
        Link::Tcp => {
            "TCP, since UDP does not get through. Commands start later and uploads are slower; a network that passes UDP, \
             such as a phone's hotspot, would mend that"
        }
    }
}

pub fn in_json(outlook: &Outlook) -> Value {
    let (rtt_us, max_rtt_us) = (outlook.rtt.as_micros(), outlook.max_rtt.map(|limit| limit.as_micros()));
    json!({ "bureau": outlook.bureau, "rtt_us": rtt_us, "max_rtt_us": max_rtt_us, "landmarks": outlook.landmarks })
}

pub fn in_words(outlook: &Outlook) -> String {
    let ms = |time: Duration| format!("{:.1} ms", time.as_secs_f64() * 1000.0);
    let limit = outlook.max_rtt.map_or(String::new(), |limit| format!(" of the {} allowed", ms(limit)));
    let via = match outlook.landmarks {
        0 => String::new(),
        1 => ", by way of a landmark".to_owned(),
        several => format!(", by way of {several} landmarks"),
    };
    let waived = outlook.waived.if_any().map(|it| format!("; {}", it.warning())).unwrap_or_default();
    format!("ready; a round trip to {} takes {}{limit}{via}{waived}", outlook.bureau, ms(outlook.rtt))
}
