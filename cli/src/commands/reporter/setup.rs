//! Joining, and what a reporter says once for all her commands.

use std::io::{Read, Write, stdout};
use std::process::ExitCode;
use std::time::Duration;

use alibi_base::BadInput;
use alibi_client::{Bureaus, Client, DEFAULT_MAX_UNPROVED, OldRelays, Outlook, Refusal, Reporter, Settings, Town};
use alibi_places::{Location, describe, describe_area, locate};
use alibi_protocol::{Contacts, Invitation};

use super::way_in::WayIn;
use super::{HomeArgs, SettingsArgs, doctor};

const LONGEST_INVITATION: u64 = 1 << 20;
const CLOSE_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Join {
    /// The string that the operator gave you, or - to read it from standard input
    invitation: String,
    /// Your town, as a hint for choosing relays: a city, or LAT,LON
    #[arg(long, value_name = "PLACE", allow_hyphen_values = true)]
    at: Option<String>,
    /// Forget the relays that this home knows, and start from the new invitation's alone
    #[arg(long)]
    forget_relays: bool,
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
    /// Forget it, so that relays are chosen by their pings alone
    #[arg(long, conflicts_with = "place")]
    forget: bool,
    #[command(flatten)]
    home: HomeArgs,
}

#[derive(clap::Args)]
pub struct Confirm {
    #[command(flatten)]
    home: HomeArgs,
}

#[derive(clap::Args)]
pub struct Defaults {
    #[command(flatten)]
    home: HomeArgs,
    #[command(flatten)]
    settings: SettingsArgs,
    /// State that nothing ever pauses, snapshots or migrates this virtual machine while it runs. If that is untrue, a
    /// proof may be false
    #[arg(long)]
    steady: bool,
    /// Take that statement back
    #[arg(long, conflicts_with = "steady")]
    no_steady: bool,
    /// Have the network's clocks time every round trip, so that no proof rests on this machine's. Messages take longer
    #[arg(long, conflicts_with = "steady")]
    echo: bool,
    /// Use this machine's clock again, if it is steady
    #[arg(long, conflicts_with = "echo")]
    no_echo: bool,
    /// Let a relay in a forbidden region see your address, if you know no other. It gets no payload
    #[arg(long)]
    start_anywhere: bool,
    /// Take that consent back
    #[arg(long, conflicts_with = "start_anywhere")]
    no_start_anywhere: bool,
}

impl Defaults {
    fn given(&self, saved: &Settings) -> Result<Settings, BadInput> {
        if self.steady && alibi_client::timing(true) != alibi_proof::Timing::Own {
            return Err(BadInput::new("on this system no proof rests on your machine's clock, so leave out --steady"));
        }
        Ok(Settings {
            steady: (self.steady || self.no_steady).then_some(self.steady),
            echo: (self.echo || self.no_echo).then_some(self.echo),
            start_anywhere: (self.start_anywhere || self.no_start_anywhere).then_some(self.start_anywhere),
            ..self.settings.given(saved)?
        })
    }
}

pub fn join(asked: Join) -> anyhow::Result<ExitCode> {
    // An invitation works once, so everything else is checked before it is spent.
    let (settings, place) = (asked.defaults.given(&Settings::default())?, asked.at.as_deref().map(locate).transpose()?);
    let mut text = asked.invitation;
    if text == "-" {
        text.clear();
        std::io::stdin().take(LONGEST_INVITATION).read_to_string(&mut text).map_err(BadInput::new)?;
    }
    let mut invitation: Invitation = text.parse()?;
    let invited_to = invitation.contacts.clone();
    check_bureaus(&settings, &invited_to, invited_to.may_lack_bureaus())?;
    let home = asked.defaults.home.home()?;
    let (was_in_use, key) = (home.config_path().exists(), asked.defaults.home.locked_key(&home)?);
    let change = |saved: &Settings| match saved.policy {
        Some(_) => Ok(asked.defaults.given(saved)?.over(saved)),
        None => Ok(settings.clone().over(saved)),
    };
    let set_up = |reporter: &Reporter| {
        // The home is not complete yet, so the same invitation serves again.
        check_bureaus(&settings, &reporter.contacts, was_in_use || *reporter.contacts == invited_to)?;
        place.clone().map_or(Ok(()), |place| set_position(reporter, place))
    };
    let old_relays = if asked.forget_relays { OldRelays::Forget } else { OldRelays::Keep };
    let mut joined = alibi_client::join_anew(home.clone(), key.clone(), &invitation, old_relays, change, set_up);
    if asked.way_in.turns_to_landmark(&joined, false) {
        let in_use = was_in_use.then(|| Reporter::open_with(home.clone(), key.clone())).transpose()?;
        let hiding = change(&in_use.as_ref().map(|it| it.settings.clone()).unwrap_or_default())?.hidden_from();
        invitation.contacts = alibi_client::find_invited_hosts(&invitation, hiding.as_ref(), in_use.as_ref())?;
        joined = alibi_client::join_anew(home, key, &invitation, old_relays, change, set_up);
    }
    let reporter = joined?;
    writeln!(stdout(), "Joined {} as {}.", reporter.network.name, reporter.identity.public())?;
    writeln!(stdout(), "Bureaus: {}", reporter.bureaus().join(", "))?;
    if was_in_use {
        writeln!(
            stdout(),
            "This home had already joined. It keeps its key, and any receipts that wait in it go with the next command."
        )?;
    }
    show_position(&reporter)
}

fn check_bureaus(settings: &Settings, contacts: &Contacts, may_be_others: bool) -> Result<(), BadInput> {
    let known = alibi_client::bureau_names(&contacts.bureaus);
    match are_known(settings, &known)? || may_be_others {
        true => Ok(()),
        false => Err(BadInput::new(Refusal::UnknownBureau { known })),
    }
}

fn are_known(settings: &Settings, known: &[String]) -> Result<bool, BadInput> {
    settings.bureau.as_ref().map_or(Ok(true), |text| Ok(Bureaus::parse(text, known)?.are_among(known)))
}

pub fn position(asked: Position) -> anyhow::Result<ExitCode> {
    let reporter = asked.home.reporter()?;
    if let Some(place) = asked.place {
        set_position(&reporter, locate(&place)?)?;
    } else if asked.forget {
        reporter.set_town(None)?;
    }
    show_position(&reporter)
}

fn set_position(reporter: &Reporter, place: Location) -> anyhow::Result<()> {
    reporter.set_town(Some(Town::at(place.in_full(), place.point)))
}

/// Exits 0 whatever it finds, since her next command may have another policy or bureau.
pub async fn confirm(asked: &Confirm) -> anyhow::Result<ExitCode> {
    let reporter = asked.home.reporter()?;
    reporter.confirm()?;
    show_position(&reporter)?;
    match measure(&reporter).await {
        Ok(outlook) => writeln!(stdout(), "Circuit:  {}", doctor::in_words(&outlook))?,
        Err(why) => writeln!(stdout(), "Problem:  {why:#}")?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn measure(reporter: &Reporter) -> anyhow::Result<Outlook> {
    reporter.forget_plans()?;
    let client = Client::start(reporter, reporter.profile(Settings::default(), None)?)?;
    let outlook = client.ready().await;
    client.close(CLOSE_PATIENCE).await.ok();
    Ok(outlook?)
}

fn show_position(reporter: &Reporter) -> anyhow::Result<ExitCode> {
    writeln!(stdout(), "Position: {}", doctor::town_in_words(reporter)?)?;
    Ok(ExitCode::SUCCESS)
}

pub fn settings(asked: Defaults) -> anyhow::Result<ExitCode> {
    let mut reporter = asked.home.reporter()?;
    let given = asked.given(&reporter.settings)?;
    if given != Settings::default() {
        if !are_known(&given, &reporter.bureaus())? {
            let known = reporter.bureaus().join(", ");
            eprintln!(
                "alibi: your invitation lists only {known}; `alibi doctor` says whether this one has opened since"
            );
        }
        reporter.change_settings(|saved| Ok(asked.given(saved)?.over(saved)))?;
    }
    let Settings { bureau, max_unproved, stop_after, steady, echo, start_anywhere, policy } = &reporter.settings;
    let bureau = bureau.clone().unwrap_or_else(|| Bureaus::Any.to_string());
    writeln!(stdout(), "Your key, which an editor gives to --reporter: {}", reporter.identity.public())?;
    writeln!(stdout(), "Bureau: {bureau}")?;
    writeln!(stdout(), "Policy: {}", policy.as_ref().map_or("none".to_owned(), describe))?;
    policy.as_ref().and_then(describe_area).map(|area| writeln!(stdout(), "Area: {area}")).transpose()?;
    writeln!(stdout(), "Unproved round trips allowed on a circuit: {}", max_unproved.unwrap_or(DEFAULT_MAX_UNPROVED))?;
    if let Some(count) = stop_after {
        writeln!(stdout(), "Unproved round trips that stop a session: {count}")?;
    }
    if *start_anywhere == Some(true) {
        writeln!(stdout(), "Start anywhere: a relay in a forbidden region may see your address")?;
    }
    if *echo == Some(true) {
        writeln!(stdout(), "Timing: echo, so no proof rests on this machine's clock; --no-echo takes that back")?;
    }
    if *steady == Some(true) {
        writeln!(stdout(), "Steady: you have stated that nothing pauses, snapshots or migrates this machine")?;
    } else if reporter.is_steady_elsewhere()? {
        writeln!(
            stdout(),
            "Steady: your statement does not name this machine; give --steady again if it is true here"
        )?;
    }
    Ok(ExitCode::SUCCESS)
}
