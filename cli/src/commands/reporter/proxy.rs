//! `alibi proxy`.

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use alibi_client::transfer::{Line, proxy};
use alibi_client::{Driver, Status};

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
    session: SessionArgs,
}

/// Runs until it is stopped. Exits 0 only if every round trip was Proved and saved.
pub async fn run(asked: Proxy) -> anyhow::Result<ExitCode> {
    Driver::return_freed_memory();
    let (reporter, profile) = asked.session.profile()?;
    let listener = proxy::listen(asked.listen).await?;
    let (line, outlook) = asked.session.way_in.enter(reporter, profile, running::connect).await?;
    let stop = crate::signals::stop_signal()?;
    eprintln!("Circuit: {}", doctor::in_words(&outlook));
    eprintln!("Timing:  {}", doctor::timing_in_words(outlook.timing));
    eprintln!("Listening at socks5h://{}; Ctrl-C closes the session", listener.local_addr()?);
    let warning = tokio::spawn(warn_of_unproved(line.clone()));
    let until = async {
        tokio::select! {
            () = stop => {}
            () = tell_of_circuits(&line) => {}
        }
    };
    proxy::serve(listener, asked.allow_user, &line, until, |complaint| eprintln!("alibi: {complaint}")).await;
    warning.abort();
    let (tally, saved) = running::close(&line).await;
    eprintln!("{}", running::in_words(&tally));
    Ok(if saved && tally.unproved.trips == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Ends if the client does.
async fn tell_of_circuits(line: &Line) {
    let mut status = line.client().status();
    status.mark_unchanged();
    let mut told = line.client().ready().await.map(|outlook| outlook.relays).unwrap_or_default();
    while status.changed().await.is_ok() {
        match &*status.borrow() {
            Status::Ready(outlook) if outlook.relays != told => {
                told.clone_from(&outlook.relays);
                eprintln!("Circuit: {}", doctor::in_words(outlook));
            }
            Status::Blocked(cause) => {
                told.clear();
                eprintln!("alibi: nothing can be sent: {cause}");
            }
            Status::Ready(_) | Status::Starting | Status::Stopped(_) => {}
        }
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
