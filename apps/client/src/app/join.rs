//! Joining: trading an invitation for the enrolment of a key that never leaves this machine.

use std::fs::File;
use std::path::PathBuf;

use alibi_base::{BadInput, Home, Identity, PublicKey, files};
use alibi_engine::Errand;
use alibi_protocol::{Contacts, Dismissal, Invitation, Redemption};
use alibi_records::DirectoryKeys;
use serde::{Deserialize, Serialize};

use super::reporter::{is_there, make_folder, read, saved_settings, write};
use crate::driver::{call, knock};
use crate::{Hiding, Refusal, Reporter, Settings};

/// Which invitation the home's key was enrolled by. Releases before 0.6.0 did not store it.
#[derive(Serialize, Deserialize)]
struct Joined {
    invitation: PublicKey,
}

/// Redeems the invitation, and makes a home. If it is cut short, running it again finishes the job.
pub fn join(home: Home, invitation: &Invitation) -> anyhow::Result<Reporter> {
    join_with(home, None, invitation, |saved| Ok(saved.clone()), |_| Ok(()))
}

/// As [`join`]. `change` is given the saved settings, more than once, and returns the new ones. `set_up` may set her
/// town, and the home is complete only after it has. `key` is that of a locked home.
pub fn join_with(
    home: Home,
    key: Option<Identity>,
    invitation: &Invitation,
    change: impl Fn(&Settings) -> Result<Settings, BadInput>,
    set_up: impl FnOnce(&Reporter) -> anyhow::Result<()>,
) -> anyhow::Result<Reporter> {
    join_anew(home, key, invitation, OldRelays::Keep, change, set_up)
}

/// What a new invitation does with the volunteers that her home knows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OldRelays {
    Keep,
    /// She says that they are gone, which their silence cannot show. They then no longer rule out her consent to
    /// [start anywhere](crate::Profile::start_anywhere).
    Forget,
}

/// As [`join_with`], with her word on the relays that she knows.
pub fn join_anew(
    home: Home,
    key: Option<Identity>,
    invitation: &Invitation,
    old_relays: OldRelays,
    change: impl Fn(&Settings) -> Result<Settings, BadInput>,
    set_up: impl FnOnce(&Reporter) -> anyhow::Result<()>,
) -> anyhow::Result<Reporter> {
    if invitation.contacts.an_address().is_none() || invitation.contacts.bureaus.is_empty() {
        return Err(BadInput::new("the invitation names no relay or no bureau; ask for a new one").into());
    }
    // Of two at once, the second then finds a complete home, and not one that it may give another key.
    let _alone = (!is_there(&home.config_path())?).then(|| take_new(&home)).transpose()?;
    let saved = if Reporter::is_at(&home) { saved_settings(&home)? } else { Settings::default() };
    let hiding = change(&saved)?.hidden_from();
    let hidden_from = hiding.as_ref();
    let mut reporter = if is_there(&home.config_path())? {
        join_again(home, key, invitation, hidden_from, old_relays, change(&saved)? != saved)?
    } else {
        make_home(home, invitation, hidden_from)?
    };
    set_up(&reporter)?;
    // The settings come last, since they are what marks the home as complete.
    reporter.change_settings(change)?;
    Ok(reporter)
}

fn take_new(home: &Home) -> anyhow::Result<File> {
    make_folder(home)?;
    Ok(files::take_turn(&home.path().join("joining"))?)
}

fn make_home(home: Home, invitation: &Invitation, hidden_from: Option<&Hiding>) -> anyhow::Result<Reporter> {
    // The key reaches the disk before the network hears of it, so that a spent invitation always has its key.
    let had_key = is_there(&home.identity_path())?;
    if !had_key {
        Identity::generate().write(&home.identity_path())?;
    }
    let identity = home.identity()?;
    // A join writes that file only once its key is enrolled.
    if is_there(&home.network_path())? && had_key {
        match knock(&invitation.contacts, hidden_from, &(&invitation.network).into(), identity.clone(), None)? {
            Err(Refusal::Dismissed(Dismissal::NotEnrolled)) => {
                let why = "this home has a key that is no reporter's, such as an editor's; give another with --home";
                return Err(files::blame(home.path(), why).into());
            }
            called => called?,
        }
    }
    redeem(&identity, invitation, &invitation.contacts, hidden_from, &(&invitation.network).into())?;
    files::write_toml(&home.network_path(), &invitation.network)?;
    write(&joined_path(&home), &Joined { invitation: invitation.identity().public() })?;
    let (network, contacts) = (invitation.network.clone(), in_full(invitation, hidden_from, &identity).into());
    let reporter = Reporter { home, identity, network, contacts, settings: Settings::default() };
    reporter.save_contacts()?;
    Ok(reporter)
}

/// The hosts that an invitation had no room for, before its own. If no bureau names them now, her first command asks again.
fn in_full(invitation: &Invitation, hidden_from: Option<&Hiding>, identity: &Identity) -> Contacts {
    let (few, keys) = (&invitation.contacts, (&invitation.network).into());
    let ask = || call(few, hidden_from, &keys, identity.clone(), Errand::Contacts).ok()?.ok()?;
    few.may_be_abridged().then(ask).flatten().map_or_else(|| few.clone(), |all| all.before(few))
}

/// Her own invitation enrols her key again if a restored directory has forgotten it. A newer one tells her of the
/// network's present hosts, and is used up. It must not enrol a key that was revoked.
fn join_again(
    home: Home,
    key: Option<Identity>,
    invitation: &Invitation,
    hidden_from: Option<&Hiding>,
    old_relays: OldRelays,
    changes_settings: bool,
) -> anyhow::Result<Reporter> {
    let in_use = |why| files::blame(home.path(), format!("this home is already in use{why}; give another with --home"));
    let is_same_network =
        |it: &Reporter| it.network.snapshot_keys.iter().any(|key| invitation.network.snapshot_keys.contains(key));
    let reporter = Reporter::open_with(home.clone(), key).ok().filter(is_same_network).ok_or_else(|| in_use(""))?;
    let is_hers = match read::<Joined>(&joined_path(&home)) {
        Ok(joined) => joined.invitation == invitation.identity().public(),
        Err(_) => *reporter.contacts == invitation.contacts,
    };
    let mut contacts = invitation.contacts.clone();
    if is_hers {
        let known = reporter.all_contacts()?;
        contacts
            .volunteers
            .extend(known.volunteers.into_iter().filter(|it| !invitation.contacts.volunteers.contains(it)));
        contacts.operators.extend(known.operators);
        contacts = Contacts { landmarks: known.landmarks, bureaus: known.bureaus, ..contacts };
    }
    let forgets = old_relays == OldRelays::Forget && !is_hers;
    let doors = reporter.doors_beside(&contacts, hidden_from)?.filter(|_| !forgets);
    if let Some(doors) = &doors {
        contacts = contacts.before(doors);
    }
    // A knock knows nothing of the snapshots that she has used, so it is given no key by which to heed a sign.
    match knock(&contacts, hidden_from, &DirectoryKeys::default(), reporter.identity.clone(), None)? {
        // An old command that is run again must not undo what she has set since.
        Ok(()) if is_hers && changes_settings => {
            let why = "you have joined with this invitation already; `alibi settings` changes your settings";
            return Err(files::blame(home.path(), why).into());
        }
        Ok(()) => {
            redeem(&reporter.identity, invitation, &contacts, hidden_from, &DirectoryKeys::default())?;
            if !is_hers {
                reporter.start_from(&contacts, forgets)?;
            }
        }
        Err(Refusal::Dismissed(Dismissal::NotEnrolled)) if is_hers => {
            redeem(&reporter.identity, invitation, &contacts, hidden_from, &DirectoryKeys::default())?
        }
        Err(Refusal::Dismissed(Dismissal::NotEnrolled)) => return Err(in_use(" by a key that is not enrolled").into()),
        Err(silence @ Refusal::NoRelayAnswers) if doors.is_some() && !is_hers => {
            // Her own link may be what is silent.
            return Err(anyhow::Error::new(silence).context(
                "this invitation names only relays in regions that you forbid, and --start-anywhere lets none see your \
                 address while you know others. If your connection works, those are gone: give `alibi join` the option \
                 --forget-relays",
            ));
        }
        Err(cause) => return Err(cause.into()),
    }
    Ok(reporter)
}

fn redeem(
    identity: &Identity,
    invitation: &Invitation,
    contacts: &Contacts,
    hidden_from: Option<&Hiding>,
    sign_keys: &DirectoryKeys,
) -> anyhow::Result<()> {
    let guest = invitation.identity();
    let redemption = Redemption::new(identity, &guest.public());
    let outcome = match knock(contacts, hidden_from, sign_keys, guest, Some(redemption))? {
        // An earlier try may have spent it, and lost the answer.
        Err(Refusal::Dismissed(Dismissal::NotEnrolled)) => {
            knock(contacts, hidden_from, sign_keys, identity.clone(), None)?
        }
        called => called,
    };
    if outcome == Err(Refusal::Dismissed(Dismissal::NotEnrolled)) {
        anyhow::bail!("the invitation was already used, or was revoked; ask the operator for a new one");
    }
    Ok(outcome?)
}

fn joined_path(home: &Home) -> PathBuf {
    home.path().join("joined.toml")
}
