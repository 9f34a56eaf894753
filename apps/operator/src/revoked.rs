//! The folder's notes of whom it has revoked. The directory keeps no name, and a repeated order needs one.

use std::io::ErrorKind;
use std::path::PathBuf;

use alibi_base::{checksummed, files};
use alibi_records::roster::{Member, Roster};

use crate::Folder;
use crate::unfinished::{make_private_folder, sync_folder};

const VERSION: u32 = 1;

impl Folder {
    fn notes_of_revoked(&self) -> PathBuf {
        self.home().path().join("revoked")
    }

    /// Call it before the order is given. It reads no other note, so none that is damaged can hold up a revocation.
    pub(crate) fn note_revoked<'a>(&self, members: impl IntoIterator<Item = &'a Member>) -> anyhow::Result<()> {
        let folder = self.notes_of_revoked();
        make_private_folder(&folder)?;
        for member in members {
            let path = folder.join(member.key.to_string());
            files::write_durably(&path, &checksummed::encode(VERSION, member))
                .map_err(|why| files::blame(&path, why))?;
        }
        Ok(sync_folder(self.home().path())?)
    }

    /// Those of them who are not on the roster, as they last were.
    pub(crate) fn revoked(&self, roster: &Roster) -> anyhow::Result<Vec<Member>> {
        let (folder, mut members) = (self.notes_of_revoked(), Vec::new());
        let entries = match folder.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>) {
            Err(why) if why.kind() == ErrorKind::NotFound => Vec::new(),
            entries => entries.map_err(|why| files::blame(&folder, why))?,
        };
        for entry in entries {
            if entry
                .file_name()
                .to_str()
                .and_then(|name| name.parse().ok())
                .is_some_and(|key| roster.get(&key).is_none())
            {
                members.extend(checksummed::read(VERSION, &entry.path())?);
            }
        }
        Ok(members)
    }
}
