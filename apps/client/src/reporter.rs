//! A reporter's home folder: her key, her network, her settings and her position.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, codec, files};
use alibi_net::clock;
use alibi_proof::{Disc, Policy};
use alibi_protocol::{Contacts, MixedContacts};
use alibi_records::Network;
use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::machine::{self, Uptime};
use crate::position::{DateLeads, LIFETIME, LONG_SUSPEND};
use crate::store::{self, Slot};
use crate::{Bureaus, Expiry, Link, Position, Profile, bureau_names};

const FORMAT: u32 = 1;

#[derive(Debug, Clone)]
pub struct Reporter {
    pub home: Home,
    pub identity: Identity,
    pub network: Network,
    /// From her invitation.
    pub contacts: Arc<Contacts>,
    pub settings: Settings,
}

/// What her commands use unless their options say otherwise.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub bureau: Option<String>,
    pub max_unproved: Option<u32>,
    pub stop_after: Option<u32>,
    pub policy: Option<Policy>,
}

/// A position as she gave it, and the state of the machine at that moment.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Confirmation {
    name: String,
    fixed: bool,
    serial: u32,
    /// The wall clock, in seconds. Releases before 0.4.0 did not store it.
    date_s: Option<u64>,
    #[serde(default)]
    date_leads: DateLeads,
    disc: Disc,
    link: Link,
    uptime: Uptime,
}

#[derive(Serialize, Deserialize)]
struct StoredContacts {
    /// Release 0.4.0 did not store it, and took the last of some [`MixedContacts`] for a volunteer.
    #[serde(default)]
    kinds_known: bool,
    #[serde(flatten)]
    contacts: Contacts,
}

impl From<StoredContacts> for Contacts {
    fn from(StoredContacts { kinds_known, mut contacts }: StoredContacts) -> Self {
        if !kinds_known && contacts.volunteers.len() == 1 {
            contacts.landmarks.append(&mut contacts.volunteers);
        }
        contacts
    }
}

impl Reporter {
    /// Makes a home for a key that the network has enrolled.
    pub fn create(home: Home, identity: Identity, network: Network, contacts: Contacts) -> anyhow::Result<Self> {
        let reporter = Self { home, identity, network, contacts: contacts.into(), settings: Settings::default() };
        make_folder(&reporter.home)?;
        reporter.identity.write(&reporter.home.identity_path())?;
        files::write_toml(&reporter.home.network_path(), &reporter.network)?;
        reporter.save_contacts()?;
        // The settings come last, since they are what marks the home as complete.
        reporter.save_settings()?;
        Ok(reporter)
    }

    pub fn open(home: Home) -> Result<Self, BadInput> {
        if !home.config_path().exists() {
            return Err(files::blame(home.path(), "nobody has joined here; run `alibi join INVITATION` first"));
        }
        let (contacts, settings) = (Arc::new(read_contacts(&contacts_path(&home))?), read(&home.config_path())?);
        Ok(Self { identity: home.identity()?, network: Network::of(&home)?, contacts, settings, home })
    }

    /// Whether this is a reporter's folder, whole or not.
    pub fn is_at(home: &Home) -> bool {
        contacts_path(home).exists()
    }

    pub fn save_settings(&self) -> anyhow::Result<()> {
        write(&self.home.config_path(), &self.settings)
    }

    pub(crate) fn save_contacts(&self) -> anyhow::Result<()> {
        write(&contacts_path(&self.home), &StoredContacts { kinds_known: true, contacts: (*self.contacts).clone() })
    }

    /// Whether some command has learned of volunteers from the network.
    pub(crate) fn has_connected(&self) -> std::io::Result<bool> {
        Ok(store::peek(&self.home.data(), self.identity.public(), Slot::Contacts)?.is_some())
    }

    /// The bureaus that her invitation names.
    pub fn bureaus(&self) -> Vec<String> {
        bureau_names(&self.contacts.bureaus)
    }

    /// Records her word that she is in this disc now. `name` is only for showing back to her.
    pub fn set_position(&self, disc: Disc, name: String, fixed: bool) -> anyhow::Result<()> {
        let link = self.link();
        anyhow::ensure!(link.source.is_some(), "this machine is offline; set your position once it is connected");
        let date_leads = store::peek(&self.home.data(), self.identity.public(), Slot::DateLeads)?;
        write(
            &self.position_path(),
            &Confirmation {
                name,
                fixed,
                serial: rand::random(),
                date_s: Some(clock::wall().as_secs()),
                date_leads: date_leads.and_then(|leads| codec::decode(&leads).ok()).unwrap_or_default(),
                disc,
                link,
                uptime: Uptime::now()?,
            },
        )
    }

    /// Her position and its name. It says whether it expired while no client was running.
    pub fn position(&self) -> Result<(Position, String), BadInput> {
        if !self.position_path().exists() {
            return Err(BadInput::new(
                "your position is not set; run `alibi position CITY` or `alibi position LAT,LON`",
            ));
        }
        let Confirmation { name, fixed, serial, date_s, date_leads, disc, link, uptime } = read(&self.position_path())?;
        let date = date_s.map(Duration::from_secs);
        let by_date = date.map_or(Duration::ZERO, |date| clock::wall().saturating_sub(date));
        let passed =
            Uptime::now().map_err(BadInput::new)?.since(&uptime).map(|(age, asleep)| (age.max(by_date), asleep));
        let expired = match passed {
            _ if link.is_left_for(&self.link()) => Some(Expiry::NetworkChanged),
            None => (!fixed).then_some(Expiry::Suspended),
            Some((_, asleep)) if asleep >= LONG_SUSPEND => Some(Expiry::Suspended),
            Some((age, _)) => (!fixed && age >= LIFETIME).then_some(Expiry::TooOld),
        };
        let age = passed.map(|(age, _)| age).unwrap_or_default();
        Ok((Position { disc: disc.into(), fixed, link, age, date, date_leads, serial: serial.into(), expired }, name))
    }

    /// Why a position has expired, counting what clients saw while they ran, such as a time that contradicts it.
    pub fn expiry(&self, position: &Position) -> std::io::Result<Option<Expiry>> {
        let seen = store::peek(&self.home.data(), self.identity.public(), Slot::Expiry(position.serial))?;
        Ok(seen.and_then(|cause| codec::decode(&cause).ok()).or(position.expired))
    }

    /// A client's profile, from `chosen` where it says something and from her settings otherwise.
    pub fn profile(&self, chosen: Settings, story: Option<String>) -> Result<Profile, BadInput> {
        let policy = chosen.policy.or_else(|| self.settings.policy.clone()).ok_or_else(|| {
            BadInput::new("there is no policy: give one such as --never RU,BY, or save one with `alibi settings`")
        })?;
        policy.check().map_err(BadInput::new)?;
        let bureaus = match (chosen.bureau.or_else(|| self.settings.bureau.clone()), &self.bureaus()[..]) {
            (Some(text), known) => Bureaus::parse(&text, known)?,
            (None, [only]) => Bureaus::one(only),
            (None, several) => return Err(BadInput(format!("choose a --bureau: {}, or any", several.join(", ")))),
        };
        story.as_deref().map(alibi_records::receipts::check_story).transpose()?;
        Ok(Profile {
            identity: self.identity.clone(),
            position: self.position()?.0,
            bureaus,
            contacts: self.contacts.clone(),
            policy,
            max_unproved: chosen.max_unproved.or(self.settings.max_unproved),
            stop_after: chosen.stop_after.or(self.settings.stop_after),
            story,
            local_ip: None,
        })
    }

    fn link(&self) -> Link {
        self.contacts.an_address().map(machine::toward).map(machine::link).unwrap_or_default()
    }

    fn position_path(&self) -> PathBuf {
        self.home.path().join("position.toml")
    }
}

pub(crate) fn make_folder(home: &Home) -> anyhow::Result<()> {
    let made = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(home.path());
    made.with_context(|| home.path().display().to_string())
}

fn contacts_path(home: &Home) -> PathBuf {
    home.path().join("contacts.toml")
}

fn read_contacts(path: &Path) -> Result<Contacts, BadInput> {
    read::<StoredContacts>(path)
        .map(Contacts::from)
        .or_else(|why| read::<MixedContacts>(path).map(Contacts::from).or(Err(why)))
}

fn write(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let text = format!("format = {FORMAT}\n{}", toml::to_string(value)?);
    files::write_durably(path, text.as_bytes()).with_context(|| path.display().to_string())
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<T, BadInput> {
    let mut table: toml::Table = files::read_toml(path)?;
    if table.remove("format") != Some(FORMAT.into()) {
        return Err(files::blame(path, format!("this version reads only format {FORMAT}")));
    }
    table.try_into().map_err(|why| files::blame(path, why))
}

#[cfg(test)]
mod tests {
    use alibi_base::Peer;

    use super::*;

    #[test]
    fn a_relay_that_was_only_guessed_to_be_a_volunteer_is_no_entry() {
        let folder = tempfile::tempdir().unwrap();
        let (path, key) = (folder.path().join("contacts.toml"), Identity::from_seed([1; 32]).public());
        let relay = (Peer { key, address: ([10, 0, 0, 1], 9000).into() }, "50.9,7.0".parse().unwrap());
        let contacts = Contacts { volunteers: vec![relay], ..Contacts::default() };
        write(&path, &contacts).unwrap();
        assert_eq!(read_contacts(&path).unwrap(), Contacts { landmarks: vec![relay], ..Contacts::default() });
        write(&path, &StoredContacts { kinds_known: true, contacts: contacts.clone() }).unwrap();
        assert_eq!(read_contacts(&path).unwrap(), contacts);
    }
}
