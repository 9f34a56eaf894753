//! `alibi forecast`: asks the network what could be proved from a place, and sends no payload.

use std::io::{Write, stdout};
use std::process::ExitCode;

use alibi_client::{Bureaus, Client, Profile, Settings, forecast_problem as problem};
use alibi_places::{describe, locate};
use alibi_proof::{Country, Disc};
use alibi_protocol::advice::{self, Cause, Chance, LastMile, Purpose};
use serde_json::{Value, json};

use super::json::Json;
use super::way_in::WayIn;
use super::{HomeArgs, PolicyChange};

#[derive(clap::Args)]
pub struct Forecast {
    /// Where you will be: a city such as "Lagos, NG", or LAT,LON
    #[arg(long, value_name = "PLACE", allow_hyphen_values = true)]
    from: String,
    /// The kind of connection that you will have
    #[arg(long, value_enum, default_value = "wifi")]
    link: Link,
    #[command(flatten)]
    home: HomeArgs,
    #[command(flatten)]
    way_in: WayIn,
    #[command(flatten)]
    pub json: Json,
    #[command(flatten)]
    policy: PolicyChange,
}

#[derive(Clone, Copy, Default, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Link {
    Wired,
    #[default]
    #[value(alias = "wi-fi")]
    #[serde(alias = "wi-fi")]
    Wifi,
    Mobile,
}

impl Link {
    /// With its name in a sentence.
    pub fn last_mile(self) -> (LastMile, &'static str) {
        match self {
            Self::Wired => (LastMile::Wired, "a wired connection"),
            Self::Wifi => (LastMile::Wifi, "Wi-Fi"),
            Self::Mobile => (LastMile::Mobile, "a mobile connection"),
        }
    }
}

pub async fn run(Forecast { from, link, home, way_in, json, policy }: &Forecast) -> anyhow::Result<ExitCode> {
    let (place, reporter) = (locate(from)?, home.reporter()?);
    let (last_mile, link) = link.last_mile();
    let profile = Profile {
        hint: Some(Disc::coarse(place.point).centre.into()),
        bureaus: Bureaus::Any,
        bounds: reporter.settings.policy.clone(),
        purpose: Purpose::Forecast(last_mile),
        ..reporter.profile(Settings { policy: policy.given(&reporter.settings)?, ..Settings::default() }, None)?
    };
    let heading = format!("From {}, on {link}, {}:", place.name, describe(&profile.policy));
    let advice::Forecast { bureaus, in_the_way, waiver } = way_in.enter(reporter, profile, Client::forecast).await?;

    json.note(
        json!({ "bureaus": Vec::from_iter(bureaus.iter().map(in_json)), "in_the_way": in_the_way, "waiver": waiver }),
    );
    if !json.wanted {
        let width = bureaus.iter().map(|chance| chance.bureau.chars().count()).max().unwrap_or(0);
        writeln!(stdout(), "{heading}")?;
        bureaus.iter().try_for_each(|chance| writeln!(stdout(), "  {:width$}  {}", chance.bureau, in_words(chance)))?;
        if !in_the_way.is_empty() {
            let countries = Vec::from_iter(in_the_way.iter().map(Country::as_str)).join(", ");
            writeln!(stdout(), "In the way: {countries}. With the rest of your policy, a bureau should be provable.")?;
        }
        waiver.iter().try_for_each(|waiver| writeln!(stdout(), "With --anyway you should have to waive: {waiver}."))?;
    }
    Ok(if bureaus.iter().any(|chance| chance.spare_us.is_ok()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn ms(time_us: u32) -> f64 {
    (f64::from(time_us) / 100.0).round() / 10.0
}

fn in_json(Chance { bureau, spare_us }: &Chance) -> Value {
    let spare_ms = match *spare_us {
        Ok(spare_us) => Some(ms(spare_us)),
        Err(Cause::TooSlow { by_us }) => Some(-ms(by_us)),
        Err(_) => None,
    };
    let problem = spare_us.as_ref().err().map(problem);
    json!({ "name": bureau, "provable": spare_us.is_ok(), "spare_ms": spare_ms, "problem": problem })
}

fn in_words(chance: &Chance) -> String {
    match &chance.spare_us {
        Ok(spare_us) => format!("provable, with {:.1} ms to spare", ms(*spare_us)),
        Err(cause) => format!("not provable: {}", problem(cause)),
    }
}
