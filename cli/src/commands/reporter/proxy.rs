//! `alibi proxy`.

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use alibi_client::{Driver, Refusal, Reporter, Status};
use alibi_newsroom::transfer::{Line, proxy};

use super::anyway::{self, Anyway};
use super::{SessionArgs, doctor, running};

/// Unproved round trips come in bursts, which are told in one line.
const WARNING_GAP: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Proxy {
    /// Where programs reach it; loopback only
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:1080")]
    listen: SocketAddr,
    /// Another user of this machine who may send under your key, by the number that `id -u NAME` gives
    #[arg(long, value_name = "UID")]
    allow_user: Vec<u32>,
    #[command(flatten)]
    anyway: Anyway,
    #[command(flatten)]
    session: SessionArgs,
}

/// Runs until it is stopped. Exits 0 only if all was delivered, and every round trip was Proved and saved, with nothing waived.
pub async fn run(asked: Proxy) -> anyhow::Result<ExitCode> {
    Driver::return_freed_memory();
    let (reporter, mut profile) = asked.session.profile()?;
    profile.anyway = asked.anyway.is_given.into();
    let listener = proxy::listen(asked.listen).await?;
    let timing = profile.timing;
    let (line, first) = match asked.session.way_in.enter(reporter.clone(), profile.clone(), running::connect).await {
        Ok((line, outlook)) => (line, Status::Ready(outlook)),
        Err(error) => match error.downcast_ref::<Refusal>().filter(|cause| cause.is_silence()) {
            Some(cause) => (running::start(&reporter, profile)?, Status::Blocked(cause.clone())),
            None => return Err(error),
        },
    };
    let stop = crate::signals::stop_signal()?;
    tell(&first);
    eprintln!("Timing:  {}", doctor::timing_in_words(timing));
    eprintln!("Listening at socks5h://{0}; for HTTP, http://{0}. Ctrl-C closes the session", listener.local_addr()?);
    let warning = tokio::spawn(warn_of_unproved(line.clone()));
    let until = async {
        tokio::select! {
            () = stop => {}
            () = tell_of_circuits(&line, &reporter, first) => {}
        }
    };
    let mut is_delivered = true;
    proxy::serve(listener, asked.allow_user, &line, until, |complaint| {
        is_delivered &= !matches!(complaint, proxy::Complaint::Undelivered { .. });
        eprintln!("alibi: {complaint}");
    })
    .await;
    warning.abort();
    let (tally, saved) = running::close(&line).await;
    eprintln!("{}", running::in_words(&tally));
    anyway::check(&line.client().waived(), "the session is closed, and its round trips were sent")?;
    Ok(if is_delivered && saved && tally.unproved.trips + tally.pending.trips == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

/// Ends if the client does.
async fn tell_of_circuits(line: &Line, reporter: &Reporter, mut told: Status) {
    let mut status = line.client().status();
    status.mark_changed();
    while status.changed().await.is_ok() {
        let latest = status.borrow_and_update().clone();
        match (&latest, &told) {
            (Status::Ready(new), Status::Ready(old)) if new.relays == old.relays && new.waived == old.waived => {
                continue;
            }
            (Status::Starting | Status::Stopped(_), _) => continue,
            _ if latest == told => continue,
            (Status::Ready(_), Status::Blocked(_)) => reporter.note_contact(),
            _ => {}
        }
        told = latest;
        tell(&told);
    }
}

fn tell(status: &Status) {
    match status {
        Status::Ready(outlook) => eprintln!("Circuit: {}", doctor::in_words(outlook)),
        Status::Blocked(cause) if cause.is_silence() => {
            eprintln!("alibi: nothing can be sent: {cause}. The proxy keeps trying")
        }
        Status::Blocked(cause) => eprintln!("alibi: nothing can be sent: {cause}"),
        Status::Starting | Status::Forecast(_) | Status::Stopped(_) => {}
    }
}

async fn warn_of_unproved(line: Line) {
    let (mut tally, mut told) = (line.tally(), 0);
    while let Ok(now) = tally.wait_for(|tally| tally.unproved.trips > told).await.map(|tally| *tally) {
        eprintln!("{}", running::in_words(&now));
        told = now.unproved.trips;
        tokio::time::sleep(WARNING_GAP).await;
    }
}
