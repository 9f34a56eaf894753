//! `alibi send-file`.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use alibi_client::{Bureaus, Outlook, Profile, Reporter};
use alibi_newsroom::transfer::upload::{Forgotten, Progress, TooEarly, Upload, earlier_day, waiver_after};
use alibi_newsroom::transfer::{Account, Estimate, Line};
use alibi_records::receipts::{Attempts, Content, Session};
use anyhow::{Context, anyhow};
use indicatif::{DecimalBytes, HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use serde_json::json;

use super::anyway::{self, Anyway};
use super::json::Json;
use super::{SessionArgs, doctor, nothing_sent, running};

const BAR: &str = "{wide_bar} {decimal_bytes} of {decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left; {msg}";

#[derive(clap::Args)]
pub struct SendFile {
    /// A file or a pipe of up to 8 GB, or - for standard input. Several, or a folder, go as one tar file
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Only say how long it would take; nothing is sent
    #[arg(long)]
    forecast: bool,
    /// The bureau's service that gets it
    #[arg(long, value_name = "NAME", default_value = "inbox")]
    service: String,
    #[command(flatten)]
    anyway: Anyway,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    session: SessionArgs,
    #[command(flatten)]
    pub json: Json,
}

#[derive(clap::Args, Clone, Copy)]
pub struct Accept {
    /// Exit 0 if all of the content went by Proved round trips, however many others were Unproved
    #[arg(long)]
    accept_proved_content: bool,
}

impl Accept {
    pub fn passes(self, all_proved: bool, content_proved: bool) -> bool {
        all_proved || self.accept_proved_content && content_proved
    }
}

/// To the bureau at which the file began, or if that has left the network, to any that she has `chosen`.
async fn connect(
    reporter: &Reporter,
    profile: Profile,
    chosen: &Bureaus,
    upload: &Upload,
) -> anyhow::Result<(Line, Outlook)> {
    let connected = running::connect(reporter, profile.clone()).await;
    let (Err(_), Some(bureau), false) = (&connected, upload.begun_at(), chosen.is_one()) else { return connected };
    let free = Profile { bureaus: chosen.clone(), ..profile };
    if let Ok((line, _)) = running::connect(reporter, Profile { story: None, item: None, ..free.clone() }).await {
        let roster = alibi_newsroom::mail::ask_for_roster(&line).await;
        running::close(&line).await;
        if roster.is_ok_and(|roster| !roster.contains(&bureau)) {
            upload.begin_elsewhere()?;
            return running::connect(reporter, free).await;
        }
    }
    connected.context(format!("the file resumes at the bureau {bureau}, unless --bureau names another"))
}

/// Writes where the file was stored to standard output, and the rest to standard error.
pub async fn run(asked: &SendFile) -> anyhow::Result<ExitCode> {
    let (reporter, mut profile) = asked.session.profile_for(&asked.paths)?;
    profile.anyway = asked.anyway.is_given.into();
    let chosen = profile.bureaus.clone();
    let prepared = Upload::prepare(&asked.paths, &reporter, &mut profile, asked.service.clone());
    let (json, mut upload) = (&asked.json, prepared.map_err(nothing_sent)?);
    let manifest = upload.manifest();
    json.note(json!({ "timing": profile.timing, "size": manifest.size, "sha256": manifest.sha256.to_string() }));
    let (mut line, outlook) = loop {
        let enter = async |reporter: &Reporter, profile| connect(reporter, profile, &chosen, &upload).await;
        let entered = asked.session.way_in.enter(reporter.clone(), profile.clone(), enter).await;
        let Some(waived) = entered.as_ref().err().and_then(|why| waiver_after(&profile, why)) else {
            break entered.map_err(nothing_sent)?;
        };
        // Another bureau may need no waiver.
        if std::mem::replace(&mut profile.bureaus, chosen.clone()) != chosen {
            upload.begin_elsewhere()?;
        } else {
            profile.waived = waived;
            upload.go_on_with(&profile);
        }
    };
    json.note(json!({ "waived": profile.waived.if_any() }));
    forecast(&upload, &outlook);
    let forecast_s = upload.forecast(&outlook).map(|time| time.as_secs_f64());
    json.note(json!({ "circuit": doctor::in_json(&outlook), "forecast_s": forecast_s }));
    if asked.forecast {
        running::close(&line).await;
        return Ok(ExitCode::SUCCESS);
    }
    if upload.starts_again {
        eprintln!(
            "An earlier release has sent or begun this file. It starts again, and the verdict is about this upload alone"
        );
    }
    let (mut stop, mut meter) = (pin!(crate::signals::stop_signal()?), Meter::new(upload.manifest().size));
    let send = async {
        loop {
            profile.first_day = match upload.send(&line, |progress| meter.show(progress, &line)).await {
                Err(why) if why.is::<TooEarly>() => earlier_day(&line, profile.first_day).await?,
                Err(why) if why.is::<Forgotten>() => Session::ANY_DAY,
                stored => return stored,
            };
            let unproved = running::close(&line).await.0.unproved.trips;
            if let Some(most) = &mut profile.stop_after {
                *most = u64::from(*most).saturating_sub(unproved) as u32;
                anyhow::ensure!(*most > 0, "it has stopped at your --stop-after");
            }
            upload.go_on_with(&profile);
            line = connect(&reporter, profile.clone(), &chosen, &upload).await?.0;
        }
    };
    let stored = tokio::select! {
        stored = send => stored,
        () = &mut stop => Err(anyhow!("interrupted")),
    };
    meter.bar.finish_and_clear();
    let earlier = match stored {
        Ok(_) => tokio::select! {
            earlier = upload.earlier(&line) => earlier,
            () = stop => None,
        },
        Err(_) => None,
    };
    let (tally, saved) = running::close(&line).await;
    json.note(json!({ "stored_as": stored.as_ref().ok(), "bureau": line.client().last_bureau(), "saved": saved }));
    eprintln!("{}", running::in_words(&tally));
    line.client().last_bureau().iter().for_each(|bureau| eprintln!("Sent to the bureau {bureau}"));
    let path = stored.context(match upload.may_have_arrived() {
        true => "the file may have arrived; the same command finds out, and resumes it if not",
        false => "the file is not delivered yet; the same command resumes it",
    })?;
    super::send::tell_unsealed("file", json);
    let account = upload.settle(&tally, saved, earlier.as_ref());
    tell_count(&account, earlier.map(|earlier| earlier.attempts), json);
    if !json.wanted {
        writeln!(stdout(), "Stored as {path}, and its hash is checked")
            .context("delivered, but where it is stored could not be written")?;
    }
    anyway::check(&profile.waived, "delivered")?;
    anyhow::ensure!(
        saved && asked.accept.passes(account.facts.all_proved, account.facts.content_proved),
        "delivered, but not all of it is Proved and saved"
    );
    Ok(ExitCode::SUCCESS)
}

/// Gives both facts about an item: how much was Unproved, and whether any of its content was.
fn tell_count(account: &Account, others: Option<Attempts>, json: &Json) {
    let mut bytes = json!(account);
    bytes["record_lost"] = account.gap.is_some().into();
    let mut earlier = json!(others);
    // Scripts for release 0.8.0 read this. With no answer, the whole is now null.
    others.iter().for_each(|_| earlier["is_unanswered"] = false.into());
    json.note(json!({ "bytes": bytes, "earlier": earlier }));
    json.note(json!({ "content": account.facts.content, "content_proved": account.facts.content_proved }));
    let speed = account.facts.speed;
    json.note(json!({ "speed": account.facts.content_proved.then_some(speed) }));
    json.note(json!({ "unproved_round_trips": account.facts.unproved_round_trips }));
    let Attempts { sessions, proved, unproved, missing, .. } = others.unwrap_or_default();
    if sessions > 0 {
        let [proved, unproved, missing] = [proved, unproved, missing].map(HumanCount);
        eprintln!(
            "Earlier attempts: {sessions}, of whose round trips the log has {proved} as Proved, has {unproved} as Unproved, and lacks {missing}"
        );
    }
    let bound = if unproved > 0 { "up to " } else { "" };
    let unproved = HumanCount(account.unproved);
    match account.gap {
        None => eprintln!("Over all attempts at this upload, {bound}{unproved} bytes went Unproved"),
        Some(gap) => eprintln!(
            "Over the round trips that can be counted, {bound}{unproved} bytes went Unproved\n{gap}. So the count of \
             Unproved round trips is at least {}",
            HumanCount(account.facts.unproved_round_trips)
        ),
    }
    account.fall.iter().for_each(|fall| eprintln!("Its proofs do not stand: {fall}"));
    if account.gap.is_none() && account.unknown > 0 {
        let unknown = HumanCount(account.unknown);
        eprintln!("Up to {unknown} more have no known verdict; an editor's audit shows their receipts");
    }
    match (account.facts.content, account.facts.all_proved) {
        (Content::Proved, true) => eprintln!("All of its content went by Proved round trips ({speed})"),
        (Content::Proved, false) => eprintln!(
            "All of its content went by Proved round trips ({speed}). The others may have crossed a forbidden country, but \
             their pieces' keys never left this machine. The option --accept-proved-content accepts that, here and in an audit"
        ),
        (Content::Waived, _) => {
            eprintln!("All of its content went by round trips that were Proved EXCEPT for what was waived ({speed})")
        }
        (Content::NotKnown, _) => eprintln!(
            "Some of its content may have gone by Unproved round trips: that is not known{}",
            account.doubt.map(|doubt| format!(", since {doubt}")).unwrap_or_default()
        ),
        (Content::NotProved, _) => eprintln!(
            "Some of its content may have gone by Unproved round trips. It was encrypted, and may or may not have crossed a \
             forbidden country. Sending it again cannot undo that"
        ),
    }
}

fn forecast(upload: &Upload, outlook: &Outlook) {
    let manifest = upload.manifest();
    let mut times =
        upload.forecast(outlook).map(|time| HumanDuration(time.max(Duration::from_secs(1))).to_string()).to_vec();
    times.dedup();
    eprintln!("File:     {}, SHA-256 {}", DecimalBytes(manifest.size), manifest.sha256);
    eprintln!("Circuit:  {}", doctor::in_words(outlook));
    eprintln!("Forecast: {} for the whole file, depending on your link", times.join(" to "));
    if let Some(spare) = outlook.max_rtt.map(|limit| limit.saturating_sub(outlook.rtt)) {
        eprintln!(
            "Risk:     a delay of {:.1} ms anywhere on the way leaves some of it Unproved",
            spare.as_secs_f64() * 1000.0
        );
    }
}

pub struct Meter {
    bar: ProgressBar,
    started: bool,
    estimate: Estimate,
    has_forecast: bool,
    last_trouble: String,
}

impl Meter {
    pub fn new(size: u64) -> Self {
        let bar = ProgressBar::new(size).with_style(ProgressStyle::with_template(BAR).expect("the template is valid"));
        Self {
            bar,
            started: false,
            estimate: Estimate::new(size, Instant::now()),
            has_forecast: false,
            last_trouble: String::new(),
        }
    }

    pub fn show(&mut self, progress: Progress, line: &Line) {
        match progress {
            Progress::Held(bytes) => {
                self.bar.set_position(bytes);
                if !std::mem::replace(&mut self.started, true) && bytes > 0 {
                    self.bar.reset_eta();
                    self.bar.suspend(|| eprintln!("Resuming: the inbox has {}", DecimalBytes(bytes)));
                }
                self.bar.set_message(format!("{} Unproved", DecimalBytes(line.tally().borrow().unproved.sent_bytes)));
                if let Some(left) = self.estimate.take(bytes, line.flow().bytes_per_s(), Instant::now()) {
                    let left = HumanDuration(left.max(Duration::from_secs(1)));
                    if !std::mem::replace(&mut self.has_forecast, true) {
                        self.bar.suspend(|| eprintln!("Forecast: {left} more, at the pace that your link has shown"));
                        self.bar.reset_eta();
                    } else if self.bar.is_hidden() {
                        eprintln!("The inbox has {}; {}; {left} more", DecimalBytes(bytes), self.bar.message());
                    }
                }
            }
            Progress::Checking(_) => self.bar.set_message("the inbox is checking the hash"),
            Progress::Waiting(why) if why != self.last_trouble => {
                self.last_trouble.clone_from(&why);
                self.bar.suspend(|| eprintln!("Waiting: {why}"));
            }
            Progress::Waiting(_) => {}
        }
    }
}
