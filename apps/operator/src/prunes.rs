//! Her folder's record of the prunes that she has finished. It has a file of its own, so release 0.7 still opens the folder.

use std::{fs, io};

use alibi_base::{checksummed, files};
use alibi_log::{Prune, Prunes};
use anyhow::Context;

use crate::Folder;

const FILE: &str = "prunes";
const FORMAT: u32 = 1;

impl Folder {
    pub(crate) fn prunes(&self) -> anyhow::Result<Prunes> {
        let path = self.home().path().join(FILE);
        let advice = "is damaged, or a newer release's: put back your copy of it; or delete it, and prune again once the \
                      log runs";
        let prunes = match fs::read(&path) {
            Ok(bytes) => checksummed::decode(FORMAT, &bytes).map_err(|_| files::blame(&path, advice)),
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Prunes::default()),
            Err(why) => Err(files::blame(&path, why)),
        };
        Ok(prunes?)
    }

    /// Commands that run at once take turns.
    pub(crate) fn note_prune(&self, prune: Prune) -> anyhow::Result<()> {
        let path = self.home().path().join(FILE);
        let _turn = files::take_turn(&path.with_extension("lock"))?;
        let mut prunes = self.prunes()?;
        prunes.note(prune);
        let written = files::write_durably(&path, &checksummed::encode(FORMAT, &prunes));
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}
