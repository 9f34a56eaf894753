//! What could be proved from her town, while she chooses countries.

use std::collections::BTreeSet;

use alibi_client::{Bureaus, Client, Profile, Refusal, Reporter, Settings};
use alibi_proof::{Country, Policy, Waiver};
use alibi_protocol::advice::{LastMile, Purpose};
use serde::Serialize;

#[derive(Serialize)]
pub struct Forecast {
    /// Those that her items may go to.
    bureaus: Vec<Chance>,
    in_the_way: Vec<Country>,
    /// What sending anyway should waive, if no bureau is provable.
    waiver: Option<Waiver>,
}

#[derive(Serialize)]
struct Chance {
    name: String,
    spare_us: Option<u32>,
    problem: Option<String>,
}

/// Her saved settings, with these countries in place of the policy's own.
pub fn avoiding(never: BTreeSet<Country>, saved: &Settings) -> Settings {
    Settings { policy: Some(Policy { never, ..saved.policy.clone().unwrap_or_default() }), ..saved.clone() }
}

/// `None` if the network does not answer.
pub async fn ask(reporter: &Reporter, never: BTreeSet<Country>, link: LastMile) -> anyhow::Result<Option<Forecast>> {
    let mut profile = reporter.profile(avoiding(never, &reporter.settings), None)?;
    let hers = std::mem::replace(&mut profile.bureaus, Bureaus::Any);
    // The countries that she has ticked are more than a question, and those that she has unticked are still saved.
    let mut bounds = profile.policy.clone();
    reporter.settings.policy.iter().for_each(|saved| alibi_client::forbid_also(&mut bounds, saved));
    profile.bounds = Some(bounds);
    let told = match Client::forecast(reporter, Profile { purpose: Purpose::Forecast(link), ..profile }).await {
        Err(why) if why.downcast_ref().is_some_and(Refusal::is_silence) => return Ok(None),
        told => told?,
    };
    let bureaus = told.bureaus.into_iter().filter(|chance| hers.allows(&chance.bureau)).map(|chance| Chance {
        name: chance.bureau,
        problem: chance.spare_us.as_ref().err().map(alibi_client::forecast_problem),
        spare_us: chance.spare_us.ok(),
    });
    let waiver = told.waiver.filter(|waiver| !waiver.never_twice);
    Ok(Some(Forecast { bureaus: bureaus.collect(), in_the_way: told.in_the_way, waiver }))
}
