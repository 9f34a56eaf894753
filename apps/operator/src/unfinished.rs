//! A new private folder, which the command that makes it can take up again if it is cut short.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files};

/// It has these words only once the folder was found empty, so it never marks one that holds anything else.
const MARK: &str = "unfinished";
const WORDS: &str = "The command that makes this folder was cut short. Run it again.\n";

pub(crate) struct Unfinished {
    mark: PathBuf,
    _turn: File,
}

pub(crate) fn make_private_folder(path: &Path) -> Result<(), BadInput> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(|why| files::blame(path, why))
}

/// Makes the names in a folder outlast a power cut.
pub(crate) fn sync_folder(path: &Path) -> std::io::Result<()> {
    File::open(path)?.sync_all()
}

pub(crate) fn is_unfinished(folder: &Path) -> bool {
    fs::read(folder.join(MARK)).is_ok_and(|words| words == WORDS.as_bytes())
}

impl Unfinished {
    /// Refuses a folder that holds anything but what an earlier try left.
    pub fn begin(folder: &Path) -> anyhow::Result<Self> {
        let (mark, other) = (folder.join(MARK), || files::contents_of(folder).find(|name| name != MARK));
        let check = || match other().filter(|_| !is_unfinished(folder)) {
            Some(name) => Err(files::blame(folder, format!("already exists, and is not empty: it has {name:?}"))),
            None => Ok(()),
        };
        check()?;
        make_private_folder(folder)?;
        let mut turn = files::take_turn(&mark)?;
        // Another try may have finished meanwhile.
        check()?;
        if turn.metadata()?.nlink() == 0 {
            return Err(files::blame(folder, "already exists, and is not empty").into());
        }
        turn.write_all(WORDS.as_bytes())?;
        turn.sync_all()?;
        sync_folder(folder)?;
        Ok(Self { mark, _turn: turn })
    }

    pub fn finish(self) -> anyhow::Result<()> {
        fs::remove_file(&self.mark)?;
        Ok(self.mark.parent().map_or(Ok(()), sync_folder)?)
    }
}
