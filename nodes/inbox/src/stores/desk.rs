//! Telling an editor's taking from the deletion of the inbox's whole folder.
//!
//! A record without its item means that an editor took it. But `rm -r` removes one file at a time, so it can pass
//! `kept/`, and then remove an item that has arrived and been recorded since. It also removes `format`, which no editor
//! does. So a folder without that file shows nothing as taken. The file returns only once the deletion must have ended,
//! and only after each record whose item is gone has been removed.

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_base::files;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::member::{KEPT, Stock};
use super::{OWN, Stores};
use crate::disk::{FORMAT, FORMAT_FILE, make_folder, sync};
use crate::item::KINDS;
use crate::partial::unless_gone;

/// A deletion has ended once nothing has vanished for this long.
const QUIET: Duration = Duration::from_secs(10);

impl Stores {
    /// Makes the inbox's own folder one from which editors may take items.
    pub(crate) fn make_desk(&self, folder: &Path) -> io::Result<()> {
        let stock = self.0[OWN].take_stock(false)?;
        for name in stock.recorded.difference(&stock.present) {
            unless_gone(std::fs::remove_file(folder.join(format!("{KEPT}/{name}"))))?;
        }
        for kind in KINDS {
            unless_gone(sync(&folder.join(KEPT).join(kind)))?;
        }
        make_folder(folder)?;
        files::write_durably(&folder.join(FORMAT_FILE), format!("{FORMAT}\n").as_bytes())
    }

    /// Does so again whenever the folder has been emptied under the inbox.
    pub(crate) async fn keep_desk(self, folder: PathBuf) -> Infallible {
        let mut before = None;
        loop {
            sleep(QUIET).await;
            let (stores, folder) = (self.clone(), folder.clone());
            before = spawn_blocking(move || stores.look_at_desk(&folder, before))
                .await
                .expect("it does not panic")
                .unwrap_or(None);
        }
    }

    /// Takes and returns the items and records of a folder that is no desk.
    fn look_at_desk(&self, folder: &Path, before: Option<Stock>) -> io::Result<Option<Stock>> {
        if self.0[OWN].is_desk()? {
            return Ok(None);
        }
        let now = self.0[OWN].take_stock(false)?;
        if before.is_some_and(|it| it.present.is_subset(&now.present) && it.recorded.is_subset(&now.recorded)) {
            return self.make_desk(folder).map(|()| None);
        }
        Ok(Some(now))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{Name, Store};

    fn keep(stores: &Stores) -> Name {
        let name = Name::for_message();
        stores.keep_bytes(&name, b"news".into()).unwrap();
        name
    }

    #[test]
    fn an_item_that_arrives_at_any_point_of_a_deletion_is_there_or_is_missed() {
        let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
        for (order, restarts) in orders.into_iter().flat_map(|order| [(order, false), (order, true)]) {
            let scratch = tempfile::tempdir().unwrap();
            let folder = scratch.path();
            let stores = Store::open(folder).unwrap().stores;
            let mut names = vec![keep(&stores)];
            for part in order.map(|index| folder.join([FORMAT_FILE, KEPT, "messages"][index])) {
                fs::remove_dir_all(&part).or_else(|_| fs::remove_file(&part)).unwrap();
                names.push(keep(&stores));
            }
            let check = || {
                for name in &names {
                    assert!(!stores.accounts_for(name) || folder.join(name.to_string()).exists(), "{order:?}");
                }
            };
            check();
            if restarts {
                Store::open(folder).unwrap();
            } else {
                stores.look_at_desk(folder, stores.look_at_desk(folder, None).unwrap()).unwrap();
            }
            check();
            let taken = keep(&stores);
            fs::remove_file(folder.join(taken.to_string())).unwrap();
            assert!(stores.accounts_for(&taken));
        }
    }

    #[test]
    fn a_folder_from_which_items_still_vanish_is_no_desk() {
        let scratch = tempfile::tempdir().unwrap();
        let (folder, stores) = (scratch.path(), Store::open(scratch.path()).unwrap().stores);
        let name = keep(&stores);
        fs::remove_file(folder.join(FORMAT_FILE)).unwrap();
        let before = stores.look_at_desk(folder, None).unwrap();
        fs::remove_file(folder.join(name.to_string())).unwrap();
        assert!(stores.look_at_desk(folder, before).unwrap().is_some() && !folder.join(FORMAT_FILE).exists());
    }

    impl Stores {
        /// Unlike a survey, it waits for a slow disk.
        fn accounts_for(&self, name: &Name) -> bool {
            std::iter::repeat_with(|| self.survey()).find(|it| it.0[OWN].is_ok()).unwrap().accounts_for(name)
        }
    }
}
