//! The bureaus whose inboxes have failed an item. It tries each other bureau that she allows before it goes back to them.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use alibi_base::codec;

use crate::mail::entry::Entry;
use crate::mail::roster::Roster;
use alibi_client::{Bureaus, Profile, Reporter};

/// Losing this costs only another attempt there.
pub struct Shunned {
    path: PathBuf,
    pub names: BTreeSet<String>,
}

impl Shunned {
    pub fn by(entry: &Entry) -> Self {
        let path = entry.parcel().with_file_name("failed-at");
        Self { names: fs::read(&path).ok().and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default(), path }
    }

    pub fn and(mut self, bureau: &str) -> Self {
        self.names.insert(bureau.into());
        self
    }

    pub fn save(self) {
        alibi_base::files::write_durably(&self.path, &codec::encode(&self.names)).ok();
    }

    pub fn forget(self) {
        fs::remove_file(self.path).ok();
    }

    /// The other bureaus that she knows, and that the profile allows.
    pub fn others(&self, reporter: &Reporter, chosen: &Profile) -> Option<Bureaus> {
        let known = Roster::known_to(reporter).ok()?.outside(&chosen.policy).into_iter();
        let others = BTreeSet::from_iter(known.filter(|it| chosen.bureaus.allows(it) && !self.names.contains(it)));
        (!others.is_empty()).then_some(Bureaus::Named(others))
    }
}
