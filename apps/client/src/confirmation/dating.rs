//! What the network's date is as she confirms her position, at the earliest.
//!
//! Her position's age is also taken from endpoints' dates, since her own clocks may stop. Her wall clock says what their
//! date is at her confirmation, but it may have gone ahead since she last heard one, and would then hide as much of a later
//! stop. So it is believed only as far as her raw clock bears it out. Beyond that she asks a bureau.

use std::path::PathBuf;
use std::time::Duration;

use alibi_base::{Home, PublicKey, codec};
use alibi_net::clock;
use alibi_proof::Point;
use serde::{Deserialize, Serialize};

use crate::core::LastDate;
use crate::machine::Uptime;
use crate::position::DateLeads;
use crate::reporter::{read, write};
use crate::store::{self, Slot};
use crate::{Reporter, join};

/// A position that starts this much older is not worth a call.
const NEGLIGIBLE_S: u64 = 10;
/// Without an answer she is only asked to confirm again later.
const PATIENCE: Duration = Duration::from_secs(3);
/// A raw clock gains at most one part in this many.
const DRIFT_PART: u64 = 5_000;

/// A bureau's date, and the state of the machine after that was told.
#[derive(Serialize, Deserialize)]
pub struct Sighting {
    endpoint: PublicKey,
    date_s: u64,
    uptime: Uptime,
}

impl Sighting {
    pub fn keep(home: &Home, (endpoint, date): (PublicKey, Duration)) -> anyhow::Result<Self> {
        let sighting = Self { endpoint, date_s: date.as_secs(), uptime: Uptime::now()? };
        write(&path(home), &sighting).map(|()| sighting)
    }

    /// What a command heard. It does not say from whom.
    fn of_command(LastDate { date, boot, raw_ns, steady_ns }: LastDate) -> Self {
        let [raw_s, up_s] = [raw_ns, steady_ns].map(|ns| ns / 1_000_000_000);
        let uptime = Uptime { boot, up_s, asleep_s: up_s.saturating_sub(raw_s), raw_s: Some(raw_s) };
        Self { endpoint: PublicKey([0; 32]), date_s: date.as_secs(), uptime }
    }

    /// Greater for one that was heard later.
    fn recency(&self, now: &Uptime) -> (Option<u64>, u64) {
        (self.uptime.raw_s.filter(|_| self.uptime.boot == now.boot), self.date_s)
    }

    /// The least that the date has become, whatever stops and restarts lie between.
    fn earliest_s(&self, now: &Uptime) -> u64 {
        let steady_s = |uptime: &Uptime| uptime.raw_s.map_or(0, |raw_s| raw_s + uptime.asleep_s);
        let since_s = if now.boot == self.uptime.boot { steady_s(&self.uptime) } else { 0 };
        let passed_s = steady_s(now).saturating_sub(since_s);
        self.date_s + passed_s - passed_s / DRIFT_PART
    }
}

fn path(home: &Home) -> PathBuf {
    home.path().join("date.toml")
}

impl Reporter {
    /// How far endpoints' dates are ahead of this machine's, at the least. The age of a `fixed` position decides nothing.
    pub(crate) fn date_leads(&self, place: Point, fixed: bool) -> anyhow::Result<DateLeads> {
        let heard = store::peek(&self.home.data(), self.identity.public(), Slot::DateLeads)?;
        let leads: DateLeads = heard.and_then(|leads| codec::decode(&leads).ok()).unwrap_or_default();
        if fixed {
            return Ok(leads);
        }
        let least = |sighting: Option<Sighting>| -> std::io::Result<_> {
            let now = Uptime::now()?;
            // With no word at all, the position is as old as can be once a date is heard.
            let (endpoint, date_s) = sighting.map_or((PublicKey([0; 32]), 0), |it| (it.endpoint, it.earliest_s(&now)));
            Ok((endpoint, date_s as i64 - clock::wall().as_secs() as i64))
        };
        let by_command = store::peek(&self.home.data(), self.identity.public(), Slot::LastDate)?;
        let by_command = by_command.and_then(|bytes| codec::decode(&bytes).ok()).map(Sighting::of_command);
        let (sightings, now) = (read(&path(&self.home)).ok().into_iter().chain(by_command), Uptime::now()?);
        let (mut endpoint, mut lead_s) = least(sightings.max_by_key(|it: &Sighting| it.recency(&now)))?;
        if leads.of(endpoint).abs_diff(lead_s) > NEGLIGIBLE_S
            && let Some(told) = join::ask_date(self, place, leads.latest(), PATIENCE)?
        {
            (endpoint, lead_s) = least(Some(Sighting::keep(&self.home, told)?))?;
        }
        Ok(leads.lowered_to(endpoint, lead_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commands_date_dates_a_confirmation_for_every_bureau_with_no_call() {
        // Her date went two hours ahead between her commands to two bureaus.
        assert!(leads_after_two_bureaus(-7200).iter().all(|lead_s| lead_s.abs_diff(-7200) < NEGLIGIBLE_S));
    }

    #[test]
    fn one_bureaus_fast_date_makes_her_position_no_younger_at_any_other() {
        let [paris, desk, unmet] = leads_after_two_bureaus(7200);
        assert!([paris, desk - 7200, unmet].iter().all(|off_s| off_s.unsigned_abs() < NEGLIGIBLE_S), "{paris} {desk}");
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_her_only_bureaus_fast_date_makes_her_position_no_younger_at_a_new_one() {
        let ([desk, unmet], wall, mut leads) =
            ([1, 2].map(|key| PublicKey([key; 32])), clock::wall(), DateLeads::default());
        leads.note(desk, wall + Duration::from_secs(7200), wall);
        assert!(leads.lowered_to(desk, 7200).of(unmet) <= 0, "a known issue");
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_bureaus_corrected_date_makes_her_position_no_older_at_another() {
        let ([paris, desk], wall, mut leads) =
            ([1, 2].map(|key| PublicKey([key; 32])), clock::wall(), DateLeads::default());
        leads.note(paris, wall, wall);
        leads.note(desk, wall + Duration::from_secs(7200), wall);
        assert_eq!(leads.lowered_to(desk, 0).of(paris), 0, "a known issue");
    }

    /// A confirmation's leads for a bureau that agreed with her, a later one that led her by so much, and a third.
    fn leads_after_two_bureaus(lead_s: i64) -> [i64; 3] {
        let folder = tempfile::tempdir().unwrap();
        let (home, identity) = (Home::new(folder.path()), alibi_base::Identity::generate());
        let network = alibi_records::Network {
            format: Default::default(),
            name: Default::default(),
            operator_keys: Default::default(),
            snapshot_keys: Default::default(),
            log_keys: Default::default(),
            directory: Default::default(),
        };
        let (contacts, settings) = Default::default();
        let reporter = Reporter { home, identity, network, contacts, settings };
        let ([paris, desk], wall) = ([1, 2].map(|key| PublicKey([key; 32])), clock::wall());
        let (date, now, mut leads) =
            (Duration::from_secs(wall.as_secs().saturating_add_signed(lead_s)), clock::now(), DateLeads::default());
        leads.note(paris, wall, wall);
        leads.note(desk, date, wall);
        let last = LastDate {
            date,
            boot: Uptime::now().unwrap().boot,
            raw_ns: now.raw_ns,
            steady_ns: now.raw_ns + now.asleep_ns,
        };
        let (mut store, _) = store::Store::open(&reporter.home.data(), || {}).unwrap();
        store.write(reporter.identity.public(), Slot::DateLeads, Some(codec::encode(&leads)), true);
        store.write(reporter.identity.public(), Slot::LastDate, Some(codec::encode(&last)), true);
        store.close().unwrap();
        let leads = reporter.date_leads("48.86,2.35".parse().unwrap(), false).unwrap();
        [paris, desk, PublicKey([3; 32])].map(|key| leads.of(key))
    }

    #[test]
    fn a_date_goes_on_by_no_more_than_the_machine_has_certainly_run() {
        let at = |boot: &str, raw_s, asleep_s| Uptime { boot: boot.into(), up_s: 90_000, asleep_s, raw_s: Some(raw_s) };
        let sighting = Sighting { endpoint: PublicKey([1; 32]), date_s: 1_000_000, uptime: at("first", 500, 100) };
        let later = [at("first", 500, 100), at("first", 9_500, 1_100), at("second", 40, 0)];
        assert_eq!(later.map(|now| sighting.earliest_s(&now)), [1_000_000, 1_009_998, 1_000_040]);
    }
}
