//! Joining, and what a reporter says once for all her commands.

use std::io::{Read, Write, stdout};
use std::process::ExitCode;

use alibi_base::BadInput;
use alibi_client::{Bureaus, DEFAULT_MAX_UNPROVED, Refusal, Reporter, Settings};
use alibi_places::{Location, describe, describe_area, locate, nearest_town};
use alibi_protocol::Invitation;

use super::way_in::WayIn;
use super::{HomeArgs, SettingsArgs};

const LONGEST_INVITATION: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Join {
    /// The string that the operator gave you, or - to read it from standard input
    invitation: String,
    /// Where you are: a city, or LAT,LON
    #[arg(long, value_name = "PLACE", allow_hyphen_values = true)]
    at: Option<String>,
    /// This machine never moves, so its disc does not grow. A long sleep or another network still expires it
    #[arg(long, requires = "at")]
    fixed: bool,
    #[command(flatten)]
    defaults: Defaults,
    #[command(flatten)]
    way_in: WayIn,
}

#[derive(clap::Args)]
pub struct Position {
    /// A city such as "Paris, FR", or LAT,LON
    #[arg(allow_hyphen_values = true)]
    place: Option<String>,
    /// This machine never moves, so its disc does not grow. A long sleep or another network still expires it
    #[arg(long, requires = "place")]
    fixed: bool,
    #[command(flatten)]
    home: HomeArgs,
}

#[derive(clap::Args)]
pub struct Confirm {
    /// This machine never moves, so its disc does not grow. A long sleep or another network still expires it
    #[arg(long)]
    fixed: bool,
    #[command(flatten)]
    home: HomeArgs,
}

#[derive(clap::Args)]
pub struct Defaults {
    #[command(flatten)]
    home: HomeArgs,
    #[command(flatten)]
    settings: SettingsArgs,
}

pub fn join(asked: Join) -> anyhow::Result<ExitCode> {
    // An invitation works once, so everything else is checked before it is spent.
    let (settings, place) =
        (asked.defaults.settings.given(&Settings::default())?, asked.at.as_deref().map(locate).transpose()?);
    let mut text = asked.invitation;
    if text == "-" {
        text.clear();
        std::io::stdin().take(LONGEST_INVITATION).read_to_string(&mut text).map_err(BadInput::new)?;
    }
    let mut invitation: Invitation = text.parse()?;
    let known = alibi_client::bureau_names(&invitation.contacts.bureaus);
    if !are_known(&settings, &known)? {
        return Err(BadInput::new(Refusal::UnknownBureau { known }).into());
    }
    let home = asked.defaults.home.home()?;
    let was_in_use = home.config_path().exists();
    let change = |saved: &Settings| match saved.policy {
        Some(_) => Ok(asked.defaults.settings.given(saved)?.over(saved)),
        None => Ok(settings.clone().over(saved)),
    };
    let set_up = |reporter: &Reporter| place.clone().map_or(Ok(()), |place| set_position(reporter, place, asked.fixed));
    let mut joined = alibi_client::join_with(home.clone(), &invitation, change, set_up);
    if asked.way_in.turns_to_landmark(&joined) {
        invitation.contacts = alibi_client::find_hosts(&invitation.contacts, &invitation.network.snapshot_keys)?;
        joined = alibi_client::join_with(home, &invitation, change, set_up);
    }
    let reporter = joined?;
    writeln!(stdout(), "Joined {} as {}.", reporter.network.name, reporter.identity.public())?;
    writeln!(stdout(), "Bureaus: {}", reporter.bureaus().join(", "))?;
    if was_in_use {
        writeln!(stdout(), "This home keeps its key, and any receipts that wait in it go with the next command.")?;
    }
    if place.is_none() && reporter.position().is_err() {
        writeln!(stdout(), "Next, say where you are: alibi position CITY")?;
        return Ok(ExitCode::SUCCESS);
    }
    show_position(&reporter)
}

fn are_known(settings: &Settings, known: &[String]) -> Result<bool, BadInput> {
    settings.bureau.as_ref().map_or(Ok(true), |text| Ok(Bureaus::parse(text, known)?.are_among(known)))
}

pub fn position(asked: Position) -> anyhow::Result<ExitCode> {
    let reporter = asked.home.reporter()?;
    if let Some(place) = asked.place {
        set_position(&reporter, locate(&place)?, asked.fixed)?;
    }
    show_position(&reporter)
}

fn set_position(reporter: &Reporter, Location { point, disc, name }: Location, fixed: bool) -> anyhow::Result<()> {
    let name = if name == point.to_string() { format!("{name}, {}", nearest_town(point)) } else { name };
    reporter.set_position(disc, name, fixed)
}

pub fn confirm(asked: &Confirm) -> anyhow::Result<ExitCode> {
    let reporter = asked.home.reporter()?;
    reporter.confirm(asked.fixed)?;
    show_position(&reporter)
}

fn show_position(reporter: &Reporter) -> anyhow::Result<ExitCode> {
    let (position, name) = reporter.position()?;
    writeln!(stdout(), "Position: {}", in_words(&position, &name))?;
    position.expired.map_or(Ok(ExitCode::SUCCESS), |cause| Err(Refusal::Position(cause).into()))
}

pub fn in_words(position: &alibi_client::Position, name: &str) -> String {
    let disc = position.disc_now();
    let (fixed, growth) =
        if position.fixed { (", fixed", "") } else { ("", ", and more as time passes until you confirm") };
    format!("{name}{fixed} (receipts say within {} km of {}{growth})", disc.radius_m.div_ceil(1000), disc.centre)
}

pub fn settings(asked: Defaults) -> anyhow::Result<ExitCode> {
    let mut reporter = asked.home.reporter()?;
    let given = asked.settings.given(&reporter.settings)?;
    if given != Settings::default() {
        if !are_known(&given, &reporter.bureaus())? {
            let known = reporter.bureaus().join(", ");
            eprintln!(
                "alibi: your invitation lists only {known}; `alibi doctor` says whether this one has opened since"
            );
        }
        reporter.change_settings(|saved| Ok(asked.settings.given(saved)?.over(saved)))?;
    }
    let Settings { bureau, max_unproved, stop_after, policy } = &reporter.settings;
    let bureau = match (bureau, &reporter.bureaus()[..]) {
        (Some(bureau), _) | (None, [bureau]) => bureau.clone(),
        (None, several) => format!("none chosen of {}", several.join(", ")),
    };
    writeln!(stdout(), "Your key, which an editor gives to --reporter: {}", reporter.identity.public())?;
    writeln!(stdout(), "Bureau: {bureau}")?;
    writeln!(stdout(), "Policy: {}", policy.as_ref().map_or("none".to_owned(), describe))?;
    policy.as_ref().and_then(describe_area).map(|area| writeln!(stdout(), "Area: {area}")).transpose()?;
    writeln!(stdout(), "Unproved round trips allowed on a circuit: {}", max_unproved.unwrap_or(DEFAULT_MAX_UNPROVED))?;
    if let Some(count) = stop_after {
        writeln!(stdout(), "Unproved round trips that stop a session: {count}")?;
    }
    Ok(ExitCode::SUCCESS)
}
