//! Taking an editor's [spare](alibi_records::keyholders) out of her home, and having it count.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use alibi_base::{Home, Identity, PublicKey, files};
use alibi_directory::desk::{Newsroom, SetApart, WasRevoked};
use alibi_parcel::make_folder;
use alibi_protocol::mail::Failure;
use alibi_records::keyholders::SPARE_FILE;
use alibi_records::roster::Role;
use anyhow::{Context, bail, ensure};

use crate::desk::{Connection, DIRECTORY_TIME, newsroom};
use crate::{Desk, Holdings, Item, twice};

/// Has the public key of the spare that last left her home.
const APART: &str = "spare.json";
/// Has the public key of the spare that is revoked when the operator signs that one.
const REPLACED: &str = "replaced-spare.json";

/// A spare that has left her home.
pub struct Apart {
    pub key: PublicKey,
    /// Until the operator has signed it, nothing is sealed to it.
    pub is_signed: bool,
    /// The stories that she once had, and whose locks the directory no longer lets her reach.
    pub unreached: Vec<String>,
    /// Why it may not open all that she can.
    pub troubles: Vec<anyhow::Error>,
}

/// What has become of her spare.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moved {
    /// That of the one which she has moved out, unless it is revoked.
    pub key: Option<PublicKey>,
    pub has_ever_left: bool,
}

impl Desk {
    /// Moves her spare into a folder, which becomes its home. If her own has none, that is a new key. It may be repeated.
    pub async fn move_spare(&self, out: &Path) -> anyhow::Result<Apart> {
        let mut connection = self.connect(Vec::new()).await?;
        let Newsroom { editor, spare, .. } = connection.newsroom.clone();
        ensure!(matches!(editor.role, Role::Editor { .. }), "this is a spare's folder; give the editor's as --home");
        let (_turn, own) = (self.turn("spare.lock").await?, self.spare_at_home()?);
        let is_revoked = async |key: PublicKey| {
            let is_enrolled = spare.is_some_and(|it| it.key == key);
            anyhow::Ok(!is_enrolled && connection.shards.directory.call_any(&WasRevoked(key), DIRECTORY_TIME).await?)
        };
        let is_own_revoked = if let Some(own) = &own { is_revoked(own.public()).await? } else { false };
        let known = [own.as_ref().map(Identity::public), spare.map(|it| it.key), self.apart()?];
        let key = match self.key_in(out)? {
            Some(key) if is_revoked(key.public()).await? => {
                bail!(files::blame(out, "it holds a key that the operator has revoked; give a new folder"))
            }
            Some(key) if known.contains(&Some(key.public())) => key,
            Some(_) => bail!(files::blame(out, "it holds a key that is not your spare; give a new folder")),
            None => own.clone().filter(|_| !is_own_revoked).unwrap_or_else(Identity::generate),
        };
        let home = Home::new(out);
        let write = || {
            // A private folder of Windows admits only this machine's user.
            if cfg!(windows) {
                fs::create_dir_all(out)?;
            }
            make_folder(out)?;
            write_for_elsewhere(&home.identity_path(), key.key_file())?;
            write_for_elsewhere(&home.network_path(), toml::to_string(&*self.network).map_err(io::Error::other)?)
        };
        write().map_err(|why| files::blame(out, why))?;
        twice::write(&self.data.join(REPLACED), &spare.map(|it| it.key).filter(|it| *it != key.public()))?;
        twice::write(&self.apart_path(), &key.public())?;
        if is_own_revoked || own.is_some_and(|own| own.public() == key.public()) {
            fs::remove_file(self.home.path().join(SPARE_FILE))
                .and_then(|()| alibi_base::system::sync(self.home.path()))?;
        }
        self.count_spare(&mut connection)
            .await
            .context("the spare is there, but does not count yet; run this again")?;

        // Signing a new one revokes the spare for whose sake senders have dropped their copies. So it gets all first.
        let (items, mut troubles) = self.items()?;
        let (former, unreached) = former_holdings(&connection, items.values()).await;
        let present = Holdings::list(&connection.bureaus, editor.role.stories().flatten(), &[]).await;
        for holdings in [present].iter().chain(&former) {
            troubles.extend(self.hand_to(&[key.public()], holdings).await?.troubles);
        }
        Ok(Apart { key: key.public(), is_signed: spare.is_some_and(|it| it.key == key.public()), unreached, troubles })
    }

    /// The one that is enrolled, the one in her home, and the last two that have left it.
    pub(crate) fn spares(&self, newsroom: &Newsroom) -> anyhow::Result<Vec<PublicKey>> {
        let (at_home, replaced) =
            (self.spare_at_home()?.map(|it| it.public()), twice::read(&self.data.join(REPLACED))?);
        Ok([newsroom.spare.map(|it| it.key), at_home, self.apart()?, replaced.flatten()]
            .into_iter()
            .flatten()
            .collect())
    }

    fn spare_at_home(&self) -> anyhow::Result<Option<Identity>> {
        let path = self.home.path().join(SPARE_FILE);
        Ok(path.try_exists().map_err(|why| files::blame(&path, why))?.then(|| Identity::read(&path)).transpose()?)
    }

    /// The key in a folder that is to be the spare's. She may have moved its file there herself.
    fn key_in(&self, out: &Path) -> anyhow::Result<Option<Identity>> {
        let nearest = std::path::absolute(out)?.ancestors().find_map(|path| path.canonicalize().ok());
        let is_inside = nearest.unwrap_or_default().starts_with(self.home.path().canonicalize()?);
        ensure!(!is_inside, files::blame(out, "it is in your own folder; give one on a disk that you keep elsewhere"));
        let paths = [Home::new(out).identity_path(), out.join(SPARE_FILE)];
        if let Some(path) = paths.iter().find(|path| path.try_exists().unwrap_or(true)) {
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

    fn apart(&self) -> anyhow::Result<Option<PublicKey>> {
        Ok(twice::read(&self.apart_path())?)
    }

    /// If her spare has left her home and the directory does not know that, says so.
    ///
    /// One that is not signed yet is hers only while the directory lists the very spare that it replaces. Otherwise it
    /// may have been signed, stolen and revoked.
    pub(crate) async fn count_spare(&self, connection: &mut Connection) -> anyhow::Result<Moved> {
        let Some(apart) = self.apart()? else { return Ok(Moved::default()) };
        let is_hers = match connection.newsroom.spare {
            None => false,
            Some(spare) if spare.key != apart => twice::read(&self.data.join(REPLACED))? == Some(Some(spare.key)),
            Some(spare) if spare.is_apart => true,
            Some(_) if self.spare_at_home()?.is_some_and(|it| it.public() == apart) => false,
            Some(_) => {
                let is_hers = connection.shards.directory.call(&SetApart(apart), DIRECTORY_TIME).await?;
                connection.newsroom = newsroom(&connection.shards, Vec::new()).await?;
                is_hers
            }
        };
        Ok(Moved { key: is_hers.then_some(apart), has_ever_left: true })
    }

    /// Which of her stories have only one key, and what would give them two.
    pub(crate) fn lone_key_note(&self, newsroom: &Newsroom) -> anyhow::Result<Option<String>> {
        let stories = alibi_records::keyholders::in_words(&newsroom.stories_with_one_key);
        if stories.is_empty() {
            return Ok(None);
        }
        let replaces = twice::read(&self.data.join(REPLACED))? == Some(newsroom.spare.map(|it| it.key));
        let remedy = match self.apart()?.filter(|key| replaces && newsroom.spare.is_none_or(|it| it.key != *key)) {
            Some(key) => format!("have the operator run `{}`", self.signing_command(&key)),
            None => "move your spare to a disk that you keep elsewhere, with `alibi desk spare --out DIR`".into(),
        };
        Ok(Some(format!(
            "Only your key opens the items of {stories}, so the senders of new ones keep a copy. To release those, \
             {remedy}. A second editor would do too."
        )))
    }

    /// What the operator must run for a new spare of hers.
    pub fn signing_command(&self, spare: &PublicKey) -> String {
        format!("alibi admin sign-spare {:.16} {spare}", self.identity.public())
    }
}

/// Writes a file durably, for another machine to read. On Unix it is its owner's, and on Windows it has its folder's users.
fn write_for_elsewhere(path: &Path, text: String) -> io::Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(files::folder_of(path))?;
    draft.write_all(text.as_bytes()).and_then(|()| draft.as_file().sync_all())?;
    draft.persist(path)?;
    alibi_base::system::sync(files::folder_of(path))
}

/// What the bureaus have of the stories of these items that she no longer edits, and those that her spare lacks too.
pub(crate) async fn former_holdings(
    Connection { newsroom, bureaus, .. }: &Connection,
    items: impl Iterator<Item = &Item>,
) -> (Vec<Holdings>, Vec<String>) {
    let stories = BTreeSet::from_iter(items.map(|item| &item.story));
    let former = Vec::from_iter(stories.into_iter().filter(|story| !newsroom.editor.edits(story)).cloned());
    let list = async |stories: &[String]| {
        let holdings = Holdings::list(bureaus, Some(stories), &[]).await;
        Some(holdings).filter(|it| !it.silent.values().any(|why| *why == Failure::NotYours.into()))
    };
    if former.is_empty() || newsroom.spare.is_none() {
        return (Vec::new(), former);
    }
    if let Some(all) = list(&former).await {
        return (vec![all], Vec::new());
    }
    let (mut reached, mut unreached) = (Vec::new(), Vec::new());
    for story in former {
        match list(std::slice::from_ref(&story)).await {
            Some(holdings) => reached.push(holdings),
            None => unreached.push(story),
        }
    }
    (reached, unreached)
}
