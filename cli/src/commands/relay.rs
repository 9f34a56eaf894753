//! The volunteer's commands.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use alibi_base::Home;
use alibi_relay::{Settings, Status};
use anyhow::Context;

const STATUS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a relay. The first start makes its home, which remembers every option.
    #[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
    Relay {
        #[command(subcommand)]
        action: Option<Action>,
        #[command(flatten)]
        start: Option<Start>,
    },
}

#[derive(clap::Args)]
pub struct Start {
    /// The relay's folder
    #[arg(long)]
    home: PathBuf,
    /// The network's public keys and addresses (needed at the first start)
    #[arg(long, value_name = "NETWORK_TOML")]
    network: Option<PathBuf>,
    /// Where this machine is: a city, or LAT,LON (needed at the first start)
    #[arg(long, allow_hyphen_values = true)]
    place: Option<String>,
    /// The address to listen on, for both UDP and TCP [first start: 0.0.0.0:7400]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The port at which others reach it, if your router forwards another than the one at which it listens
    #[arg(long, value_name = "PORT")]
    outside_port: Option<NonZeroU16>,
    /// Ask your home router to forward the port, by UPnP
    #[arg(long)]
    ask_router: bool,
    /// Stop asking the router
    #[arg(long, conflicts_with = "ask_router")]
    no_ask_router: bool,
    /// Also listen on TCP port 443 if it may, for reporters whose networks pass only the web [first start: if that is free]
    #[arg(long)]
    tcp_443: bool,
    /// Leave port 443 alone
    #[arg(long, conflicts_with = "tcp_443")]
    no_tcp_443: bool,
    /// The most megabits a second to send [first start: 20]
    #[arg(long, value_name = "MBIT")]
    rate_mbit: Option<f64>,
    /// The most gigabytes to send and receive, together, in a calendar month
    #[arg(long, value_name = "GB")]
    monthly_gb: Option<f64>,
    /// Lift the monthly cap
    #[arg(long, conflicts_with = "monthly_gb")]
    no_monthly_cap: bool,
    /// A key file, made if missing, to give all your relays so that no circuit uses two of them
    #[arg(long, value_name = "FILE")]
    operator_key: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
pub enum Action {
    /// Say whether a running relay is listed, reachable and used, and if not, why. Exits 1 if it cannot be used.
    Status {
        /// The relay's folder
        #[arg(long)]
        home: PathBuf,
        /// Wait up to this long for it to be listed and reached from outside
        #[arg(long, value_name = "SECONDS", default_value_t = 0)]
        wait: u32,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

pub fn run(Command::Relay { action, start }: Command) -> anyhow::Result<ExitCode> {
    match (action, start) {
        (Some(Action::Status { home, wait, json }), _) => status(&Home::new(home), wait, json),
        (None, start) => relay(start.expect("clap asks for --home")),
    }
}

fn relay(start: Start) -> anyhow::Result<ExitCode> {
    let Start { home, network, place, listen, rate_mbit, monthly_gb, no_monthly_cap, operator_key, .. } = start;
    let tcp_443 = (start.tcp_443 || start.no_tcp_443).then_some(start.tcp_443);
    let (outside_port, ask_router) =
        (start.outside_port, (start.ask_router || start.no_ask_router).then_some(start.ask_router));
    let (home, place) = (super::service::own_home(home)?, place.as_deref().map(alibi_places::locate).transpose()?);
    let monthly_gb = (no_monthly_cap || monthly_gb.is_some()).then_some(monthly_gb);
    let position = place.as_ref().map(|place| place.point);
    Settings { network, position, listen, outside_port, ask_router, tcp_443, rate_mbit, monthly_gb, operator_key }
        .apply(&home)?;
    if let Some(place) = place {
        tracing::info!("the relay's place is {}", place.name);
        if place.name != place.point.to_string() {
            // The home has the place now, and only a new run is rid of the list of towns.
            return Err(alibi_net::suspend::start_afresh_with(words_but_place())).context("cannot start afresh");
        }
    }
    alibi_relay::run(&home, alibi_survey::run).map(|()| ExitCode::SUCCESS)
}

fn words_but_place() -> impl Iterator<Item = OsString> {
    let mut is_its_value = false;
    std::env::args_os().filter(move |word| {
        let is_its_value = std::mem::replace(&mut is_its_value, word == "--place");
        !is_its_value && word != "--place" && !word.as_encoded_bytes().starts_with(b"--place=")
    })
}

fn status(home: &Home, wait_s: u32, json: bool) -> anyhow::Result<ExitCode> {
    let until = Instant::now() + Duration::from_secs(wait_s.into());
    let is_usable = |status: &Option<Status>| status.as_ref().is_some_and(|status| status.obstacle().is_none());
    // A relay that was started a moment ago has not made its home yet.
    let ask = || if home.config_path().exists() || Instant::now() >= until { Status::ask(home) } else { Ok(None) };
    let mut latest = ask()?;
    while !is_usable(&latest) && Instant::now() < until {
        std::thread::sleep(STATUS_INTERVAL);
        latest = ask()?;
    }
    let Some(status) = &latest else {
        anyhow::bail!("the relay is not running: start it with `alibi relay --home {}`", home.path().display())
    };
    if json {
        let mut object = serde_json::to_value(status)?;
        object["obstacle"] = status.obstacle().into();
        println!("{object}");
    } else {
        println!("{status}");
    }
    Ok(if is_usable(&latest) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
