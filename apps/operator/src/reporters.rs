//! The folder's copy of the directory's sealed pages of reporters, each in a file that is named by its hash.
//!
//! With the open page, which is among [her orders](crate::orders), they give a restore every reporter that she has seen.

use std::fs;
use std::path::PathBuf;

use alibi_base::{Hash, codec, files};
use alibi_directory::{Book, Page, Seen, Table};
use alibi_records::roster::Member;
use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::session::UNREAD;
use crate::unfinished::make_private_folder;
use crate::{Folder, Session};

const PAGES_AT_ONCE: usize = 8;

impl Session {
    /// Every member, in no order.
    pub async fn members(&self) -> anyhow::Result<Vec<Member>> {
        let extract = self.extract().await?;
        Ok(extract.view.roster.members().cloned().chain(self.folder.table(&extract.book)?.members()).collect())
    }

    /// Fetches those that the folder lacks.
    pub(crate) async fn keep_pages(&self, book: &Book) -> anyhow::Result<()> {
        let lacking = Vec::from_iter(book.sealed.iter().copied().filter(|hash| !self.folder.page_path(hash).exists()));
        let keep = |hash| async move {
            let (bytes, path) = (self.directory.page(hash).await.context(UNREAD)?, self.folder.page_path(&hash));
            make_private_folder(files::folder_of(&path))?;
            files::write_durably(&path, &bytes).with_context(|| format!("cannot write {}", path.display()))
        };
        stream::iter(lacking).map(Ok).try_for_each_concurrent(PAGES_AT_ONCE, keep).await
    }
}

impl Folder {
    /// The directory as she last saw it, with its reporters.
    pub(crate) fn seen(&self) -> anyhow::Result<Seen> {
        let orders = self.orders()?;
        Ok(orders.directory.with(&self.table(&orders.book)?))
    }

    fn table(&self, book: &Book) -> anyhow::Result<Table> {
        let advice = "is missing or damaged: put back your copy of it; or, if the directory is sound, run \
                      `alibi admin backup`, which writes it again";
        let mut table = Table::default();
        for hash in &book.sealed {
            let page = self.sound_page(hash).and_then(|bytes| codec::decode(&bytes).ok());
            table.turn(page.ok_or_else(|| files::blame(&self.page_path(hash), advice))?);
        }
        table.turn(book.open.clone());
        Ok(table)
    }

    /// Deletes the damaged pages, so that they are fetched again before a restore needs them.
    pub(crate) fn drop_damaged_pages(&self) -> anyhow::Result<()> {
        let damaged = self.orders()?.book.sealed.into_iter().filter(|hash| self.sound_page(hash).is_none());
        let mut paths = damaged.map(|hash| self.page_path(&hash)).filter(|path| path.exists());
        paths.try_for_each(|path| fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display())))
    }

    fn sound_page(&self, hash: &Hash) -> Option<Vec<u8>> {
        fs::read(self.page_path(hash)).ok().filter(|bytes| Page::hash(bytes) == *hash)
    }

    fn page_path(&self, hash: &Hash) -> PathBuf {
        self.home().path().join("reporters").join(hash.to_string())
    }
}
