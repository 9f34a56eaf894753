//! `alibi app`.

use std::process::ExitCode;
use std::time::Duration;

use alibi_app::{Seat, Taken};
use alibi_base::files;
use alibi_web::{Server, show_in_browser};
use anyhow::Context;

use super::HomeArgs;

/// For a browser to start, and read the file that leads it to the page.
const BROWSER_TIME: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct App {
    /// The page's port on 127.0.0.1 [default: any that is free]
    #[arg(long, value_name = "PORT")]
    port: Option<u16>,
    /// Only print the page's address, and open no browser
    #[arg(long)]
    no_browser: bool,
    #[command(flatten)]
    home: HomeArgs,
}

pub fn run(asked: &App) -> anyhow::Result<ExitCode> {
    let home = asked.home.home()?;
    let show = |url: &str, words: &str| {
        println!("{url}");
        eprintln!("{words}");
        if asked.no_browser { None } else { show_in_browser(url) }
    };
    let mut seat = match Seat::take(&home).map_err(|why| files::blame(home.path(), why))? {
        Ok(seat) => seat,
        Err(Taken { url }) => {
            let url = url.context("your app is running already; use its page, or stop it first")?;
            if let Some(_signpost) = show(&url, "Your app is running already, and its page is at that address.") {
                std::thread::sleep(BROWSER_TIME);
            }
            return Ok(ExitCode::SUCCESS);
        }
    };
    // Otherwise the page asks.
    let key = if asked.home.passphrase_file.is_some() { asked.home.locked_key(&home)? } else { None };
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let (stop, server) = (crate::signals::stop_signal()?, Server::bind(asked.port.unwrap_or(0)).await?);
        let app = alibi_app::App::new(home, key)?;
        seat.note(&server.url());
        let _signpost = show(
            &server.url(),
            "Your page is at that address, for you alone. Your outbox goes by itself until Ctrl-C.",
        );
        app.serve(seat, server, stop).await.map(|()| ExitCode::SUCCESS)
    })
}
