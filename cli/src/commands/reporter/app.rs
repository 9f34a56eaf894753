//! `alibi app`.

use std::process::ExitCode;

use alibi_web::Server;

use super::HomeArgs;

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
    // Otherwise the page asks.
    let key = if asked.home.passphrase_file.is_some() { asked.home.locked_key(&home)? } else { None };
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let (stop, server) = (crate::signals::stop_signal()?, Server::bind(asked.port.unwrap_or(0)).await?);
        let app = alibi_app::App::new(home, key)?;
        println!("{}", server.url());
        eprintln!("Your page is at that address, for you alone. Your outbox goes by itself until Ctrl-C.");
        let _signpost = if asked.no_browser { None } else { server.show_in_browser() };
        app.serve(server, stop).await.map(|()| ExitCode::SUCCESS)
    })
}
