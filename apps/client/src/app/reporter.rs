//! A reporter's home folder: her key, her network, her settings and her town.

use std::collections::HashSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alibi_base::{BadInput, Hash, Home, Identity, files};
use alibi_proof::{Policy, Timing};
use alibi_protocol::{Contacts, MixedContacts, Operators};
use alibi_records::Network;
use alibi_records::receipts::RunId;
use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{passphrase, steady};
use crate::platform::store::{self, Slot, Store};
use crate::{Bureaus, Hiding, Profile, Refusal, bureau_names};
use alibi_engine::Memories;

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
    /// Her statement that nothing pauses, snapshots or migrates this machine while it runs. One that she made of
    /// another machine is read as taken back.
    pub steady: Option<bool>,
    /// Her choice that no proof rest on this machine's clock, whatever it is. It outweighs `steady`.
    pub echo: Option<bool>,
    /// See [`Profile::start_anywhere`].
    pub start_anywhere: Option<bool>,
    pub policy: Option<Policy>,
}

impl Settings {
    /// As [`Profile::hidden_from`].
    pub fn hidden_from(&self) -> Option<Hiding> {
        self.policy.clone().map(|policy| Hiding { policy, yields: self.start_anywhere == Some(true) })
    }

    pub(super) fn bureaus(&self, known: &[String]) -> Result<Bureaus, BadInput> {
        self.bureau.as_ref().map_or(Ok(Bureaus::Any), |text| Bureaus::parse(text, known))
    }

    /// These where they say something, and `saved` elsewhere.
    pub fn over(self, saved: &Self) -> Self {
        Self {
            bureau: self.bureau.or_else(|| saved.bureau.clone()),
            max_unproved: self.max_unproved.or(saved.max_unproved),
            stop_after: self.stop_after.or(saved.stop_after),
            steady: self.steady.or(saved.steady),
            echo: self.echo.or(saved.echo),
            start_anywhere: self.start_anywhere.or(saved.start_anywhere),
            policy: self.policy.or_else(|| saved.policy.clone()),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredContacts {
    /// Release 0.4.0 did not store it, and took the last of some [`MixedContacts`] for a volunteer.
    #[serde(default)]
    kinds_known: bool,
    #[serde(default)]
    operators: Operators,
    #[serde(default)]
    snapshot: u64,
    /// Whether she has forgotten every volunteer but these.
    #[serde(default)]
    are_all: bool,
    /// The hashes of the stored lists that these replace. A program that was running may write its own again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaced: Vec<Hash>,
    #[serde(flatten)]
    contacts: Contacts,
}

impl From<StoredContacts> for Contacts {
    fn from(StoredContacts { kinds_known, operators, snapshot, mut contacts, .. }: StoredContacts) -> Self {
        (contacts.operators, contacts.snapshot) = (operators, snapshot);
        if !kinds_known && contacts.volunteers.len() == 1 {
            contacts.landmarks.append(&mut contacts.volunteers);
        }
        contacts
    }
}

/// What a later invitation or a landmark has told her, if any has.
pub(super) struct Found {
    /// Its hosts, and then those of her own invitation.
    first: Arc<Contacts>,
    are_all: bool,
    replaced: Vec<Hash>,
}

impl Found {
    /// Whether it gave her hosts in place of this stored list.
    pub fn replaces(&self, list: &[u8]) -> bool {
        self.replaced.contains(&Hash::of_parts(&[list]))
    }
}

impl Reporter {
    pub fn open(home: Home) -> Result<Self, BadInput> {
        Self::open_with(home, None)
    }

    /// A locked home needs its `key`, from [`passphrase::unlock`].
    pub fn open_with(home: Home, key: Option<Identity>) -> Result<Self, BadInput> {
        if !is_there(&home.config_path())? {
            return Err(files::blame(home.path(), "nobody has joined here; run `alibi join INVITATION` first"));
        }
        let (contacts, settings) = (Arc::new(read_contacts(&contacts_path(&home))?), saved_settings(&home)?);
        let identity = match key {
            Some(key) => key,
            None if passphrase::is_locked(&home) => {
                return Err(files::blame(home.path(), "it is locked with a passphrase"));
            }
            None => home.identity()?,
        };
        let reporter = Self { identity, network: Network::of(&home)?, contacts, settings, home };
        // A home that cannot be written just now is read as it is.
        reporter.drop_released_position().ok();
        Ok(reporter)
    }

    /// Whether this is a reporter's folder, whole or not.
    pub fn is_at(home: &Home) -> bool {
        contacts_path(home).exists()
    }

    /// Changes the saved settings, with no other command's change between the reading and the writing.
    pub fn change_settings(
        &mut self,
        change: impl FnOnce(&Settings) -> Result<Settings, BadInput>,
    ) -> anyhow::Result<()> {
        let _alone = self.lock()?;
        self.settings = change(&saved_settings(&self.home)?)?;
        self.save_settings()
    }

    /// Whether her home calls a machine steady that is not known to be this one.
    pub fn is_steady_elsewhere(&self) -> Result<bool, BadInput> {
        Ok(read::<Settings>(&self.home.config_path())?.steady == Some(true) && !steady::names_this_machine(&self.home)?)
    }

    /// The number of the newest snapshot that any of her commands has used, or 0.
    pub fn newest_snapshot(&self) -> std::io::Result<u64> {
        store::newest_snapshot(&self.home, self.identity.public())
    }

    /// The runs of claims that wait in her home to be saved, whichever command holds them.
    pub fn unsaved_runs(&self) -> std::io::Result<HashSet<RunId>> {
        let kept = store::peek_all(&self.home.data())?.into_iter().flat_map(|values| values.into_keys());
        let run = |(client, slot)| match slot {
            Slot::Run(id) if client == self.identity.public() => Some(id),
            _ => None,
        };
        Ok(kept.filter_map(run).collect())
    }

    /// Keeps other commands from changing what she has said. None that sends ever waits for it.
    pub(crate) fn lock(&self) -> anyhow::Result<File> {
        Ok(files::take_turn(&self.lock_path())?)
    }

    pub(crate) fn lock_path(&self) -> PathBuf {
        self.home.path().join("lock")
    }

    pub fn save_settings(&self) -> anyhow::Result<()> {
        if self.settings.steady == Some(true) {
            steady::name_this_machine(&self.home)?;
        }
        write(&self.home.config_path(), &self.settings)
    }

    pub(crate) fn save_contacts(&self) -> anyhow::Result<()> {
        write_contacts(&contacts_path(&self.home), &self.contacts, Vec::new(), false)
    }

    /// What the latest command that connected was told, and then whatever else her invitation names.
    pub fn all_contacts(&self) -> std::io::Result<Contacts> {
        let found = self.found().map_err(std::io::Error::other)?;
        let cached = store::peek(&self.home.data(), self.identity.public(), Slot::Contacts)?;
        let cached = cached.filter(|list| !found.replaces(list)).and_then(|bytes| Contacts::from_bytes(&bytes));
        Ok(cached.unwrap_or_default().before(&found.first))
    }

    pub(super) fn found(&self) -> Result<Found, BadInput> {
        let path = found_path(&self.home);
        if !is_there(&path)? {
            return Ok(Found { first: self.contacts.clone(), are_all: false, replaced: Vec::new() });
        }
        let mut stored: StoredContacts = read(&path)?;
        let (are_all, replaced) = (stored.are_all, std::mem::take(&mut stored.replaced));
        Ok(Found { first: merged(stored.into(), &self.contacts, are_all).into(), are_all, replaced })
    }

    /// Makes these the contacts that her next command starts from. If they `are_all`, she forgets every other volunteer.
    pub(crate) fn start_from(&self, contacts: &Contacts, are_all: bool) -> anyhow::Result<()> {
        if are_all {
            self.forget_plans()?;
        }
        let are_all = are_all || self.found()?.are_all;
        let stored = store::peek_all(&self.home.data())?;
        let lists = stored.iter().filter_map(|values| values.get(&(self.identity.public(), Slot::Contacts)));
        write_contacts(
            &found_path(&self.home),
            contacts,
            lists.map(|list| Hash::of_parts(&[list])).collect(),
            are_all,
        )?;
        let (mut store, _) = Store::open(&self.home.data(), || {})?;
        store.write(self.identity.public(), Slot::Contacts, Some(contacts.to_bytes()), true);
        store.close().context(Refusal::Storage)
    }

    /// Has her next command ask for plans anew, whatever its policy. Her guards stay.
    pub fn forget_plans(&self) -> anyhow::Result<()> {
        let (mut store, mut kept) = Store::open(&self.home.data(), || {})?;
        let mut memories = Memories::recall(&kept.remove(&self.identity.public()).unwrap_or_default());
        memories.forget_plans();
        store.write(self.identity.public(), Slot::Choices, Some(memories.encode(None)), true);
        store.close().context(Refusal::Storage)
    }

    /// The bureaus that she has ever heard of. It uses no network.
    pub fn known_bureaus(&self) -> std::io::Result<Vec<String>> {
        let kept = store::peek(&self.home.data(), self.identity.public(), Slot::BureauNames)?;
        let mut names: Vec<String> = kept.and_then(|bytes| alibi_base::codec::decode(&bytes).ok()).unwrap_or_default();
        names.extend(bureau_names(&self.all_contacts()?.bureaus));
        names.sort();
        names.dedup();
        Ok(names)
    }

    /// Whether some command has learned of volunteers from the network.
    pub(crate) fn has_connected(&self) -> std::io::Result<bool> {
        Ok(store::peek(&self.home.data(), self.identity.public(), Slot::Contacts)?.is_some())
    }

    /// The bureaus that her invitation names.
    pub fn bureaus(&self) -> Vec<String> {
        bureau_names(&self.contacts.bureaus)
    }

    /// A client's profile, from `chosen` where it says something and from her settings otherwise.
    pub fn profile(&self, chosen: Settings, story: Option<String>) -> Result<Profile, BadInput> {
        let settings = chosen.over(&self.settings);
        let bureaus = settings.bureaus(&self.bureaus())?;
        let Settings { max_unproved, stop_after, steady, echo, start_anywhere, policy, .. } = settings;
        let policy = policy.ok_or_else(|| {
            BadInput::new("there is no policy: give one such as --never RU,BY, or save one with `alibi settings`")
        })?;
        policy.check().map_err(BadInput::new)?;
        story.as_deref().map(alibi_records::receipts::check_new_story).transpose()?;
        // She may have taken her word back since this process read it.
        let saved = saved_settings(&self.home)?;
        let is_steady = steady == Some(true) && saved.steady != Some(false);
        Ok(Profile {
            identity: self.identity.clone(),
            hint: self.town()?.map(|town| town.place),
            timing: if saved.echo.or(echo) == Some(true) { Timing::Echo } else { crate::timing(is_steady) },
            bureaus,
            contacts: self.found()?.first,
            policy,
            bounds: None,
            is_posted: false,
            start_anywhere: start_anywhere == Some(true),
            max_unproved,
            stop_after,
            story,
            item: None,
            first_day: Default::default(),
            anyway: Default::default(),
            waived: Default::default(),
            purpose: Default::default(),
            local_ip: None,
        })
    }
}

/// A home has none until its joining ends.
pub(super) fn saved_settings(home: &Home) -> Result<Settings, BadInput> {
    let mut settings: Settings = read_if_there(&home.config_path())?.unwrap_or_default();
    if settings.steady == Some(true) {
        settings.steady = Some(steady::names_this_machine(home)?);
    }
    Ok(settings)
}

pub(crate) fn make_folder(home: &Home) -> anyhow::Result<()> {
    alibi_base::system::ensure_private_folder(home.path()).with_context(|| home.path().display().to_string())
}

pub(super) fn contacts_path(home: &Home) -> PathBuf {
    home.path().join("contacts.toml")
}

fn found_path(home: &Home) -> PathBuf {
    home.path().join("found.toml")
}

/// The `new` contacts and then the `older`, but for its volunteers if the new ones `are_all`.
pub(super) fn merged(new: Contacts, older: &Contacts, are_all: bool) -> Contacts {
    let volunteers = if are_all { Vec::new() } else { older.volunteers.clone() };
    new.before(&Contacts { volunteers, ..older.clone() })
}

fn write_contacts(path: &Path, contacts: &Contacts, replaced: Vec<Hash>, are_all: bool) -> anyhow::Result<()> {
    write(
        path,
        &StoredContacts {
            kinds_known: true,
            replaced,
            are_all,
            snapshot: contacts.snapshot,
            operators: contacts.operators.clone(),
            contacts: contacts.clone(),
        },
    )
}

fn read_contacts(path: &Path) -> Result<Contacts, BadInput> {
    read::<StoredContacts>(path)
        .map(Contacts::from)
        .or_else(|why| read::<MixedContacts>(path).map(Contacts::from).or(Err(why)))
}

pub fn write(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let text = format!("format = {FORMAT}\n{}", toml::to_string(value)?);
    files::write_durably(path, text.as_bytes()).with_context(|| path.display().to_string())
}

/// Only a file that is not found is not there.
pub(super) fn is_there(path: &Path) -> Result<bool, BadInput> {
    path.try_exists().map_err(|why| files::blame(path, why))
}

pub(super) fn read_if_there<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, BadInput> {
    is_there(path)?.then(|| read(path)).transpose()
}

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T, BadInput> {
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
    fn her_settings_do_not_print_her_policy() {
        let policy = Policy::new(["RU".parse().unwrap()], false);
        let countries = format!("{:?}", policy.never);
        assert!(!format!("{:?}", Settings { policy: Some(policy), ..Settings::default() }).contains(&countries));
    }

    #[test]
    fn a_process_that_runs_on_heeds_a_word_that_was_taken_back() {
        let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::from_seed([1; 32]));
        let (name, operator_keys, snapshot_keys, log_keys, directory, witnesses, contacts) = Default::default();
        let network = Network {
            format: 1,
            name,
            operator_keys,
            snapshot_keys,
            log_keys,
            directory,
            witnesses,
            retired: Vec::new(),
        };
        let policy = Some(Policy::new(["RU".parse().unwrap()], false));
        let settings = Settings { steady: Some(true), policy, ..Settings::default() };
        let running = Reporter { home: Home::new(folder.path()), identity, network, contacts, settings };
        let timing = || running.profile(Settings::default(), None).unwrap().timing;
        running.save_settings().unwrap();
        assert_eq!(timing(), crate::timing(true));
        running.clone().change_settings(|saved| Ok(Settings { steady: Some(false), ..saved.clone() })).unwrap();
        assert_eq!(timing(), crate::timing(false));
        let choose = |echo| Settings { steady: Some(true), echo: Some(echo), ..running.settings.clone() };
        for (echo, chosen) in [(true, Timing::Echo), (false, Timing::Own)] {
            running.clone().change_settings(|_| Ok(choose(echo))).unwrap();
            assert_eq!(timing(), chosen);
        }
    }

    #[test]
    fn her_old_volunteers_are_tried_before_any_that_need_her_consent_until_she_has_forgotten_them() {
        for (yields, claimed, are_tried) in
            [(true, "39.9,116.4", true), (false, "39.9,116.4", false), (true, "50.9,7.0", false)]
        {
            let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::from_seed([1; 32]));
            let (name, operator_keys, snapshot_keys, log_keys, directory, witnesses, settings) = Default::default();
            let network = Network {
                format: 1,
                name,
                operator_keys,
                snapshot_keys,
                log_keys,
                directory,
                witnesses,
                retired: Vec::new(),
            };
            let [old, new] = [(1, "50.9,7.0"), (2, claimed)].map(|(number, place)| {
                let relay =
                    Peer { key: alibi_base::PublicKey([number; 32]), address: ([10, 0, 0, number], 9000).into() };
                Contacts {
                    volunteers: vec![(relay, place.parse().unwrap())],
                    snapshot: number.into(),
                    ..Contacts::default()
                }
            });
            let reporter =
                Reporter { home: Home::new(folder.path()), identity, network, contacts: old.into(), settings };
            let hiding = Hiding { policy: Policy::new(["CN".parse().unwrap()], false), yields };
            for (are_all, is_kept) in [(false, true), (true, false), (false, false)] {
                reporter.start_from(&new, are_all).unwrap();
                let doors = reporter.doors_beside(&new, Some(&hiding)).unwrap().map(|it| it.volunteers);
                assert_eq!(doors, (are_tried && is_kept).then(|| reporter.contacts.volunteers.clone()));
                assert_eq!(reporter.found().unwrap().first.snapshot, 2);
            }
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_is_named_and_not_taken_for_none() {
        for name in ["found.toml", "town.toml", "node.toml", "steady.toml"] {
            let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::from_seed([1; 32]));
            let (name_of, operator_keys, snapshot_keys, log_keys, directory, witnesses, retired, contacts) =
                Default::default();
            let network = Network {
                format: 1,
                name: name_of,
                operator_keys,
                snapshot_keys,
                log_keys,
                directory,
                witnesses,
                retired,
            };
            let policy = Some(Policy::new(["RU".parse().unwrap()], false));
            let settings = Settings { steady: Some(true), policy, ..Settings::default() };
            let (path, home) = (folder.path().join(name), Home::new(folder.path()));
            let reporter = Reporter { home, identity, network, contacts, settings };
            reporter.save_settings().unwrap();
            let is_named = || reporter.profile(Settings::default(), None).unwrap_err().to_string().contains(name);
            std::fs::write(&path, "format = 1\n[").unwrap();
            assert!(is_named());
            // A link to itself gives an error that is not "not found".
            std::fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(name, &path)).unwrap();
            assert!(is_named());
        }
    }

    #[test]
    fn a_relay_that_was_only_guessed_to_be_a_volunteer_is_no_entry() {
        let folder = tempfile::tempdir().unwrap();
        let (path, key) = (folder.path().join("contacts.toml"), Identity::from_seed([1; 32]).public());
        let relay = (Peer { key, address: ([10, 0, 0, 1], 9000).into() }, "50.9,7.0".parse().unwrap());
        let contacts = Contacts { volunteers: vec![relay], ..Contacts::default() };
        write(&path, &contacts).unwrap();
        assert_eq!(read_contacts(&path).unwrap(), Contacts { landmarks: vec![relay], ..Contacts::default() });
        write_contacts(&path, &contacts, Vec::new(), false).unwrap();
        assert_eq!(read_contacts(&path).unwrap(), contacts);
    }
}
