//! The reporter's commands.

mod anyway;
mod app;
mod doctor;
mod errands;
pub mod forecast;
mod json;
mod lock;
mod mail;
mod message;
mod proxy;
mod running;
mod send;
mod send_file;
mod sent;
mod setup;
mod way_in;

use std::path::PathBuf;
use std::process::ExitCode;

use alibi_base::{BadInput, Home};
use alibi_client::{Reporter, Settings};
use alibi_proof::Policy;

use super::explain::PolicyArgs;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Open a page in your browser, in which you can join, post and read replies
    App(app::App),
    /// Join a network with an invitation
    Join(setup::Join),
    /// Send a message and files to a story's editors, sealed; exits 0 only if all was Proved and saved
    Post(mail::Post),
    /// Send the items that wait, and list those that no editor has yet
    Outbox(mail::Tend),
    /// Fetch and print your editors' replies
    Replies(mail::Replies),
    /// List your record of the items that editors have, write out their certificates, or keep no record
    Sent(sent::Sent),
    /// Give your town, as a hint for choosing relays, or show it
    Position(setup::Position),
    /// Measure afresh from where you are; never required
    Confirm(setup::Confirm),
    /// Save or show your usual bureau and policy
    Settings(setup::Defaults),
    /// Lock your key, outbox and replies with a passphrase, or change it
    Lock(lock::Lock),
    /// Check whether you can send, and say what would work if not
    Doctor(doctor::Doctor),
    /// Ask the network which bureaus you could prove from a place; exits 0 if there is one
    Forecast(forecast::Forecast),
    /// Give a message to a bureau's service, unsealed: no editor's desk shows it. Exits 0 only if it was Proved and saved
    Send(send::Send),
    /// Give files, a folder or a pipe to a bureau's inbox, unsealed: no editor's desk shows them. Exits 0 only if all was Proved and saved
    SendFile(send_file::SendFile),
    /// Run a SOCKS5 and HTTP proxy to the bureau's services, for curl, git, ssh or a browser
    Proxy(proxy::Proxy),
}

#[derive(clap::Args)]
pub struct HomeArgs {
    /// The folder with your key and settings [default: ~/.alibi]
    #[arg(long, value_name = "DIR", env = "ALIBI_HOME")]
    home: Option<PathBuf>,
    /// A file whose first line is the passphrase of a locked home [default: ask]
    #[arg(long, value_name = "FILE", env = "ALIBI_PASSPHRASE_FILE")]
    passphrase_file: Option<PathBuf>,
    /// An HTTP proxy to go through, where UDP does not reach the relays. Nothing is proved through it: see --anyway
    #[arg(long, value_name = "HOST:PORT", env = "ALIBI_HTTP_PROXY", value_parser = host_and_port)]
    http_proxy: Option<String>,
}

/// An empty one is none.
fn host_and_port(typed: &str) -> Result<String, BadInput> {
    if typed.contains('@') {
        return Err(BadInput::new("Alibi cannot give a proxy a name and password"));
    }
    let proxy = typed.trim_start_matches("http://").trim_end_matches('/');
    let has_port = proxy.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    (has_port || typed.is_empty()).then(|| proxy.into()).ok_or_else(|| BadInput::new("give it as HOST:PORT"))
}

#[derive(clap::Args)]
pub struct SettingsArgs {
    /// The bureau to send to; or several between commas, or `any`, for one that can be proved and has the service
    #[arg(long, value_name = "NAME", visible_alias = "endpoint")]
    bureau: Option<String>,
    /// The Unproved round trips that a circuit may have before it is left for good [default: 3, which Proved ones
    /// work off on a lossy link]
    #[arg(long, value_name = "COUNT")]
    max_unproved: Option<u32>,
    /// The Unproved round trips after which a session sends nothing more, on any circuit
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    stop_after: Option<u32>,
    #[command(flatten)]
    policy: PolicyChange,
}

#[derive(clap::Args)]
pub struct PolicyChange {
    #[command(flatten)]
    parts: PolicyArgs,
    /// Keep no part of the saved policy
    #[arg(long, help_heading = "Policy")]
    new_policy: bool,
}

/// The options of every command that runs a client.
#[derive(clap::Args)]
pub struct SessionArgs {
    #[command(flatten)]
    home: HomeArgs,
    /// A label for the receipts, by which an editor finds them
    #[arg(long, value_name = "LABEL")]
    story: Option<String>,
    #[command(flatten)]
    settings: SettingsArgs,
    #[command(flatten)]
    way_in: way_in::WayIn,
}

impl HomeArgs {
    /// Every command begins with this, so it also settles how the program reaches the network.
    fn home(&self) -> Result<Home, BadInput> {
        self.http_proxy.iter().filter(|it| !it.is_empty()).for_each(|it| alibi_client::use_http_proxy(it));
        let folder = self.home.clone().or_else(|| Some(std::env::home_dir()?.join(".alibi")));
        folder.map(Home::new).ok_or_else(|| BadInput::new("this user has no home folder; give one with --home"))
    }

    fn reporter(&self) -> Result<Reporter, BadInput> {
        let home = self.home()?;
        let key = self.locked_key(&home)?;
        Reporter::open_with(home, key)
    }
}

impl PolicyChange {
    /// What was given. An option replaces only its own part of the saved policy.
    fn given(&self, saved: &Settings) -> Result<Option<Policy>, BadInput> {
        let saved = saved.policy.as_ref().filter(|_| !self.new_policy);
        let is_given = self.new_policy || self.parts.text() != Default::default();
        let policy = is_given.then(|| self.parts.policy_over(saved)).transpose()?;
        policy.iter().for_each(|policy| eprintln!("The policy is read as: {}.", alibi_places::describe(policy)));
        Ok(policy)
    }
}

impl SettingsArgs {
    fn given(&self, saved: &Settings) -> Result<Settings, BadInput> {
        Ok(Settings {
            bureau: self.bureau.clone(),
            max_unproved: self.max_unproved,
            stop_after: self.stop_after,
            steady: None,
            echo: None,
            start_anywhere: None,
            policy: self.policy.given(saved)?,
        })
    }
}

impl SessionArgs {
    /// For a command that sends these paths.
    fn profile_for(&self, paths: &[PathBuf]) -> Result<(Reporter, alibi_client::Profile), BadInput> {
        super::strays::check_paths(paths, &self.settings.policy.parts)?;
        self.profile()
    }

    pub fn profile(&self) -> Result<(Reporter, alibi_client::Profile), BadInput> {
        let reporter = self.home.reporter()?;
        let given = self.settings.given(&reporter.settings)?;
        let profile = reporter.profile(given, self.story.clone())?;
        Ok((reporter, profile))
    }
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    // Each item that an outbox sends at once has a client of its own.
    #[cfg(unix)]
    super::raise_file_limit();
    match command {
        Command::App(asked) => app::run(&asked),
        Command::Lock(asked) => lock::run(&asked),
        Command::Join(asked) => setup::join(asked),
        Command::Position(asked) => setup::position(asked),
        Command::Confirm(asked) => block_on(setup::confirm(&asked)),
        Command::Settings(asked) => setup::settings(asked),
        Command::Post(asked) => asked.json.around(|| block_on(mail::post(&asked))),
        Command::Outbox(asked) => asked.json.around(|| block_on(mail::outbox(&asked))),
        Command::Replies(asked) => asked.json.around(|| block_on(mail::replies(&asked))),
        Command::Sent(asked) => asked.json.around(|| sent::run(&asked)),
        Command::Send(asked) => send::run(&asked),
        Command::SendFile(asked) => asked.json.around(|| block_on(send_file::run(&asked))),
        Command::Proxy(asked) => block_on(proxy::run(asked)),
        Command::Forecast(asked) => asked.json.around(|| block_on(forecast::run(&asked))),
        Command::Doctor(asked) => asked.json.around(|| block_on(doctor::run(&asked))),
    }
}

/// Says so of a failure before any payload left. Bad input's exit code says it already.
fn nothing_sent(error: anyhow::Error) -> anyhow::Error {
    if error.is::<BadInput>() { error } else { error.context("nothing was sent") }
}

fn block_on(command: impl Future<Output = anyhow::Result<ExitCode>>) -> anyhow::Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
