//! Taking an editor's [spare](alibi_records::keyholders) out of her home, and having it count.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use alibi_base::{Home, Identity, PublicKey, files};
use alibi_directory::desk::{Newsroom, SetApart};
use alibi_parcel::make_folder;
use alibi_records::keyholders::SPARE_FILE;
use alibi_records::roster::Role;
use anyhow::{Context, bail, ensure};

use crate::desk::{Connection, DIRECTORY_TIME};
use crate::{Desk, twice};

/// Has the public key of the spare that last left her home.
const APART: &str = "spare.json";
/// Has the public key of the spare that is revoked when the operator signs that one.
const REPLACED: &str = "replaced-spare.json";

/// A spare that has left her home.
pub struct Apart {
    pub key: PublicKey,
    /// Until the operator has signed it, nothing is sealed to it.
    pub is_signed: bool,
}

impl Desk {
    /// Moves her spare into a folder, which becomes its home. If her own has none, that is a new key. It may be repeated.
    pub async fn move_spare(&self, out: &Path) -> anyhow::Result<Apart> {
        let connection = self.connect(Vec::new()).await?;
        let Newsroom { editor, spare, .. } = &connection.newsroom;
        ensure!(matches!(editor.role, Role::Editor { .. }), "this is a spare's folder; give the editor's as --home");
        let (_turn, at_home) = (self.turn("spare.lock").await?, self.home.path().join(SPARE_FILE));
        let own = at_home.try_exists()?.then(|| Identity::read(&at_home)).transpose()?;
        let known = [own.as_ref().map(Identity::public), spare.map(|it| it.key), self.apart()];
        let key = match self.key_in(out)? {
            Some(key) if known.contains(&Some(key.public())) => key,
            Some(_) => bail!(files::blame(out, "it holds a key that is not your spare; give a new folder")),
            None => own.clone().unwrap_or_else(Identity::generate),
        };
        let home = Home::new(out);
        let write = || {
            make_folder(out)?;
            key.write(&home.identity_path())?;
            files::write_toml(&home.network_path(), &*self.network)
        };
        write().map_err(|why| files::blame(out, why))?;
        twice::write(&self.data.join(REPLACED), &spare.map(|it| it.key).filter(|it| *it != key.public()))?;
        twice::write(&self.apart_path(), &key.public())?;
        if own.is_some_and(|own| own.public() == key.public()) {
            fs::remove_file(&at_home).and_then(|()| alibi_base::system::sync(self.home.path()))?;
        }
        self.count_spare(&connection).await.context("the spare is there, but does not count yet; run this again")?;
        Ok(Apart { key: key.public(), is_signed: spare.is_some_and(|it| it.key == key.public()) })
    }

    /// The key in a folder that is to be the spare's. She may have moved its file there herself.
    fn key_in(&self, out: &Path) -> anyhow::Result<Option<Identity>> {
        let nearest = std::path::absolute(out)?.ancestors().find_map(|path| path.canonicalize().ok());
        let is_inside = nearest.unwrap_or_default().starts_with(self.home.path().canonicalize()?);
        ensure!(!is_inside, files::blame(out, "it is in your own folder; give one on a disk that you keep elsewhere"));
        let paths = [Home::new(out).identity_path(), out.join(SPARE_FILE)];
        if let Some(path) = paths.iter().find(|path| path.exists()) {
            return Ok(Some(Identity::read(path)?));
        }
        match out.read_dir().map(|mut entries| entries.any(|it| it.is_ok_and(|it| it.file_name() == "network.toml"))) {
            Ok(true) => bail!(files::blame(out, "it has a network.toml of its own; give a new folder")),
            Err(why) if why.kind() != ErrorKind::NotFound => bail!(files::blame(out, why)),
            _ => Ok(None),
        }
    }

    fn apart_path(&self) -> PathBuf {
        self.data.join(APART)
    }

    fn apart(&self) -> Option<PublicKey> {
        twice::read(&self.apart_path()).ok().flatten()
    }

    /// If her spare has left her home and the directory does not know that, hands all over to it and then says so.
    /// Returns whether it did.
    ///
    /// A new one gets all before it is signed too, since that revokes the spare for whose sake senders drop their copies.
    pub(crate) async fn count_spare(&self, connection: &Connection) -> anyhow::Result<bool> {
        let Newsroom { editor, spare, .. } = &connection.newsroom;
        let Some((spare, apart)) = spare.zip(self.apart()) else { return Ok(false) };
        let hand_all = async || {
            let mut handed = self.hand_to(&[apart], editor.role.stories().flatten(), connection).await;
            handed.troubles.pop().map_or(Ok(()), Err)
        };
        if spare.key != apart {
            let is_replaced = twice::read(&self.data.join(REPLACED)).ok().flatten() == Some(Some(spare.key));
            return if is_replaced { hand_all().await.map(|()| false) } else { Ok(false) };
        }
        if spare.is_apart || Identity::read(&self.home.path().join(SPARE_FILE)).is_ok_and(|it| it.public() == spare.key)
        {
            return Ok(false);
        }
        hand_all().await?;
        let is_hers = connection.shards.directory.call(&SetApart(spare.key), DIRECTORY_TIME).await?;
        is_hers.then_some(true).context("the operator has revoked it")
    }

    /// Which of her stories have only one key, and what would give them two.
    pub(crate) fn lone_key_note(&self, Newsroom { spare, stories_with_one_key, .. }: &Newsroom) -> Option<String> {
        let stories = Some(alibi_records::keyholders::in_words(stories_with_one_key)).filter(|it| !it.is_empty())?;
        let remedy = match self.apart().filter(|key| spare.is_none_or(|it| it.key != *key)) {
            Some(key) => format!("have the operator run `{}`", self.signing_command(&key)),
            None => "move your spare to a disk that you keep elsewhere, with `alibi desk spare --out DIR`".into(),
        };
        Some(format!(
            "Only your key opens the items of {stories}, so their senders keep their copies. To release those, {remedy}. \
             A second editor would do too."
        ))
    }

    /// What the operator must run for a new spare of hers.
    pub fn signing_command(&self, spare: &PublicKey) -> String {
        format!("alibi admin sign-spare {:.16} {spare}", self.identity.public())
    }
}
