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
        self.fetch_pages(book, |hash| !self.folder.page_path(hash).exists()).await
    }

    /// Replaces those that are damaged, before a restore needs them. None is deleted first, since one that cannot be
    /// read just now may be sound, and the last copy.
    pub(crate) async fn mend_pages(&self) -> anyhow::Result<()> {
        self.fetch_pages(&self.folder.orders()?.book, |hash| self.folder.sound_page(hash).is_none()).await
    }

    async fn fetch_pages(&self, book: &Book, is_lacking: impl Fn(&Hash) -> bool) -> anyhow::Result<()> {
        let lacking = Vec::from_iter(book.sealed.iter().copied().filter(is_lacking));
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
        Ok(Seen { former_nodes: orders.gone, retention: orders.ledger, ..orders.directory }
            .with(&self.table(&orders.book)?))
    }

    pub(crate) fn table(&self, book: &Book) -> anyhow::Result<Table> {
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

    fn sound_page(&self, hash: &Hash) -> Option<Vec<u8>> {
        fs::read(self.page_path(hash)).ok().filter(|bytes| Page::hash(bytes) == *hash)
    }

    fn page_path(&self, hash: &Hash) -> PathBuf {
        self.home().path().join("reporters").join(hash.to_string())
    }
}
