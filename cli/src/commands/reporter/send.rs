//! `alibi send`: one message, its reply and its receipt.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use alibi_base::{BadInput, codec};
use alibi_client::{Client, Consent, NoReply, Profile, Refusal, Reporter, Trip, Unfinished};
use alibi_proof::Verdict;
use alibi_protocol::service::{Failure, Fate, INBOX_STORED, Reply, Request};
use anyhow::{Context, anyhow, bail};
use serde_json::json;

use super::anyway::{self, Anyway};
use super::json::Json;
use super::{SessionArgs, block_on, message, nothing_sent};

const INBOX: &str = "inbox";
/// How long to wait for the log after the reply.
const SAVE_PATIENCE: Duration = Duration::from_secs(15);
const INTERRUPTED_PATIENCE: Duration = Duration::from_secs(1);
/// By then an instance whose inbox has failed advises reporters to use another.
const UNTIL_AILING: std::time::Duration = std::time::Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Send {
    /// The text to send, or - for standard input [default: -]
    message: Option<String>,
    /// The bureau's service that gets it
    #[arg(long, value_name = "NAME", default_value = INBOX)]
    service: String,
    #[command(flatten)]
    anyway: Anyway,
    #[command(flatten)]
    session: SessionArgs,
    #[command(flatten)]
    json: Json,
}

/// Writes the reply to standard output, and what became of the message to standard error.
pub fn run(asked: &Send) -> anyhow::Result<ExitCode> {
    asked.json.note(json!({ "delivery": "not_sent", "saved": false }));
    asked.json.around(|| {
        let outcome = block_on(prepare_and_send(asked));
        if asked.json.says("delivery", "not_sent") { outcome.map_err(nothing_sent) } else { outcome }
    })
}

async fn prepare_and_send(asked: &Send) -> anyhow::Result<ExitCode> {
    // Every option is checked before standard input is read, since that can be read only once.
    let (reporter, mut profile) = asked.session.profile()?;
    profile.anyway = if asked.anyway.is_given { Consent::Everything } else { Consent::None };
    asked.json.note(json!({ "timing": profile.timing }));
    let request = Request::Message {
        service: asked.service.clone(),
        body: message::read(asked.message.as_deref(), &asked.session.settings.policy.parts, &reporter)?,
    };
    let attempt = async |reporter: &Reporter, profile: Profile| {
        let mut outcome = send(reporter, profile.clone(), request.clone(), &asked.json).await;
        // Only a round trip that is Proved and saved may go unmentioned in the exit code.
        let failure = outcome.as_ref().err().and_then(anyhow::Error::downcast_ref);
        if failure == Some(&Failure::UnreachableHere)
            && asked.json.says("verdict", "proved")
            && asked.json.says("saved", true)
            && asked.json.get("waived").is_none_or(|waived| waived.is_null())
        {
            eprintln!("That instance cannot reach its inbox; trying another.");
            tokio::time::sleep(UNTIL_AILING).await;
            if !crate::signals::has_come().load(std::sync::atomic::Ordering::SeqCst) {
                let receipt = asked.json.get("receipt");
                asked.json.note(json!({ "verdict": null, "saved": false, "receipt": null }));
                let again = send(reporter, profile.clone(), request.clone(), &asked.json).await;
                match asked.json.says("delivery", "not_sent") {
                    true => asked.json.note(
                        json!({ "delivery": "not_delivered", "verdict": "proved", "saved": true, "receipt": receipt }),
                    ),
                    false => outcome = again,
                }
            }
        }
        outcome
    };
    asked.session.way_in.enter(reporter, profile, attempt).await
}

async fn send(reporter: &Reporter, profile: Profile, request: Request, json: &Json) -> anyhow::Result<ExitCode> {
    let stop = crate::signals::stop_signal()?;
    let (has_choice, client) = (!profile.bureaus.is_one(), Client::start(reporter, profile)?);
    // Her app may have been the first to find it.
    if alibi_newsroom::loan::is_lending(&reporter.home) {
        reporter.damage().iter().for_each(|notice| tracing::warn!("{notice}"));
    }
    client.hush_when(crate::signals::has_come());
    let is_for_inbox = matches!(&request, Request::Message { service, .. } if service.eq_ignore_ascii_case(INBOX));
    let trip = client.round_trip(request);
    client.finish();
    json.note(json!({ "delivery": "unknown" }));
    let mut following = std::pin::pin!(follow(&client, trip, has_choice, is_for_inbox, json));
    tokio::select! {
        outcome = &mut following => outcome?,
        () = stop => {
            // Stopping the client ends every wait, and what is known by then is told as usual.
            client.withdraw();
            let (outcome, _) = tokio::join!(following, client.close(INTERRUPTED_PATIENCE));
            outcome.map_err(|why| anyhow!("{why:#} (interrupted)"))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn follow(client: &Client, trip: Trip, has_choice: bool, is_for_inbox: bool, json: &Json) -> anyhow::Result<()> {
    let reply = trip.reply.await;
    let delivery = match &reply {
        Ok(Ok(Reply::Body(_))) => "delivered",
        Ok(Ok(Reply::Failed(failure))) => fate(failure).0,
        Ok(Err(NoReply::Refused(_))) => "not_sent",
        _ => "unknown",
    };
    json.note(json!({ "delivery": delivery, "bureau": client.last_bureau() }));
    let is_at_inbox = match &reply {
        Ok(Ok(Reply::Body(body))) => body.starts_with(INBOX_STORED.as_bytes()),
        _ => is_for_inbox && delivery == "unknown",
    };
    is_at_inbox.then(|| tell_unsealed("message", json));
    let delivered = match reply {
        Ok(Ok(Reply::Body(body))) if json.wanted => {
            json.note(match String::from_utf8(body) {
                Ok(text) => json!({ "reply": text }),
                Err(bytes) => json!({ "reply_hex": codec::to_hex(bytes.as_bytes()) }),
            });
            Ok(())
        }
        Ok(Ok(Reply::Body(body))) => {
            let mut out = std::io::stdout();
            out.write_all(&body).and_then(|()| out.flush()).context("delivered, but the reply could not be written")
        }
        Ok(Ok(Reply::Done | Reply::Slice(_) | Reply::Opened(_))) => {
            Err(anyhow!("the message may have arrived: the endpoint's reply makes no sense"))
        }
        Ok(Ok(Reply::Failed(failure))) => Err(anyhow::Error::from(failure.clone()).context(fate(&failure).1)),
        Ok(Err(NoReply::Refused(cause @ Refusal::UnknownBureau { .. }))) => Err(BadInput::new(cause).into()),
        Ok(Err(NoReply::Refused(cause))) => Err(cause.into()),
        Ok(Err(no_reply)) => Err(no_reply.into()),
        Err(_) => Err(anyhow!("the message may have arrived: the client stopped")),
    };
    client.last_bureau().filter(|_| has_choice).iter().for_each(|bureau| eprintln!("Sent to the bureau {bureau}"));
    // With nothing sent, there is no receipt to wait for.
    let was_sent = delivery != "not_sent";
    let closed = client.close(if was_sent { SAVE_PATIENCE } else { INTERRUPTED_PATIENCE }).await;
    let verdict = trip.verdict.await.ok().map(|(verdict, _)| verdict);
    let saved = trip.saved.await.ok();
    if let Some(verdict) = saved.map(|(_, verdict)| verdict).or(verdict) {
        let (word, receipt) =
            (if verdict.is_proved() { "proved" } else { "unproved" }, saved.map(|(id, _)| id.to_string()));
        json.note(json!({ "verdict": word, "reason": verdict.reason(), "saved": saved.is_some(), "receipt": receipt }));
    }
    let speed = client.speed().unwrap_or_default();
    if saved.map(|(_, verdict)| verdict).or(verdict).is_some_and(Verdict::is_proved) {
        json.note(json!({ "speed": speed }));
    }
    let waived = client.waived();
    anyway::tell(&waived, json);
    match (saved, &closed) {
        (Some((id, Verdict::Proved { .. })), _) if !waived.is_empty() => {
            eprintln!("The rest of your policy is Proved and saved: receipt {id} ({speed})")
        }
        (Some((id, Verdict::Proved { .. })), _) => eprintln!("Proved and saved: receipt {id} ({speed})"),
        (Some((id, Verdict::Unproved(reason))), _) => eprintln!("Unproved and saved: receipt {id} ({reason})"),
        (None, _) => {}
    }
    let is_lost = matches!(closed, Err(Unfinished::Failed(_)));
    if let Some(unfinished) = closed.err().filter(|_| was_sent) {
        eprintln!("alibi: {unfinished}");
    }
    delivered?;
    match saved.map(|(_, verdict)| verdict).ok_or(verdict.and_then(Verdict::reason)) {
        Ok(Verdict::Proved { .. }) => anyway::check(&waived, "delivered"),
        Ok(Verdict::Unproved(reason)) | Err(Some(reason)) => bail!("delivered, but Unproved: {reason}"),
        Err(None) if is_lost => bail!("delivered, but its receipt is not saved, and could not be kept in your home"),
        Err(None) => bail!("delivered, but its receipt is not saved yet"),
    }
}

/// She must not take "delivered" to mean that an editor will see it.
pub fn tell_unsealed(what: &str, json: &Json) {
    let notice = format!(
        "A {what} sent this way lies UNSEALED in the bureau's inbox, and no editor's desk shows it. Only the bureau's \
         operator can pass it on. `alibi post` seals it for your editors."
    );
    eprintln!("{notice}");
    json.note(json!({ "unsealed": notice }));
}

/// A word for programs, and some for her.
fn fate(failure: &Failure) -> (&'static str, &'static str) {
    match failure.fate() {
        Fate::NotDelivered => ("not_delivered", "not delivered"),
        Fate::Unknown => ("unknown", "the message may have arrived"),
        Fate::Delivered => ("delivered", "delivered, but no reply can be shown"),
    }
}
