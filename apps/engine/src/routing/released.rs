//! What is still of use in the contacts and choices that releases up to 0.6.0 kept.

use alibi_base::codec;
use alibi_protocol::{Contacts, MixedContacts};

use super::chooser::Memory;
use crate::slot::{Kept, Slot};
use crate::turn::Action;

/// Only the bureaus, since nothing tells which of the relays are volunteers'.
pub fn contacts(kept: &Kept) -> Option<Contacts> {
    let MixedContacts { bureaus, .. } = codec::decode(kept.get(&Slot::MixedContacts)?).ok()?;
    Some(Contacts { bureaus, ..Contacts::default() })
}

pub fn memory(kept: &Kept) -> Option<Memory> {
    Memory::from_released(kept.get(&Slot::ReleasedChoices)?)
}

/// Keeps `choices` in the place of a release's, if she has any.
pub fn replace_choices(kept: &Kept, choices: impl FnOnce() -> Vec<u8>) -> Vec<Action> {
    if !kept.contains_key(&Slot::ReleasedChoices) {
        return Vec::new();
    }
    vec![Action::Write(Slot::Choices, Some(choices())), Action::Write(Slot::ReleasedChoices, None)]
}
