//! Closing the [list](Vouched) of what the log's key has signed, as that key is retired.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use alibi_base::{Home, Identity, PublicKey, files};
use alibi_directory::vouching;
use alibi_records::in_force;
use alibi_records::succession::Succession;
use alibi_records::vouched::{Mark, Vouched};
use alibi_rpc::GetRelease;
use alibi_witness::Topic;
use anyhow::Context;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::keys::ASK_TIME;
use crate::{Folder, Session};

/// The list that a change of keys has closed, until `network.toml` has those keys.
const CLOSED: &str = "keys/vouched.next";
/// Names who may have signed an earlier list, for which no replica of the directory could be asked.
const OWED: &str = "keys/vouched.owed";
const WITNESS_TIME: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
struct Owed {
    signers: Vec<PublicKey>,
}

impl Session {
    /// That of the last change, which another copy of the folder may have made. `successions` lead to that.
    pub(crate) async fn vouched_so_far(&self, successions: &[Succession]) -> anyhow::Result<Vouched> {
        let network = &self.folder.network;
        let mut list = Vouched::read(&self.folder.vouched_path(), &network.operator_keys)?.unwrap_or_default();
        let signers = network.following(successions).operator_keys.split_off(network.operator_keys.len() - 1);
        if network.operator_keys.len() + signers.len() > 2 {
            let mut owed = self.folder.owed_vouched()?.unwrap_or_default();
            let has_last = Vouched::read(&self.folder.vouched_path(), &signers[signers.len() - 1..])?.is_some();
            owed.extend(signers);
            match self.handed_vouched(&owed).await {
                Some(handed) => list.join(handed),
                None if has_last => {}
                None => files::write_toml(&self.folder.home().path().join(OWED), &Owed { signers: owed })?,
            }
        }
        Ok(list)
    }

    /// The directory's list. It is empty if every replica answers, and has none by these signers.
    async fn handed_vouched(&self, signers: &[PublicKey]) -> Option<Vouched> {
        let replicas = self.folder.network.directory_peers();
        let answers = join_all(replicas.iter().map(|replica| self.node.call(*replica, &GetRelease, ASK_TIME))).await;
        let handed = vouching::fetch(&self.node, &replicas, signers).await.map(|(_, list)| list);
        handed.or_else(|| answers.iter().all(Result::is_ok).then(Vouched::default))
    }

    /// Adds the earlier list that a change of keys had to go without.
    async fn complete_vouched(&self) -> anyhow::Result<()> {
        let Some(signers) = self.folder.owed_vouched()? else { return Ok(()) };
        let Some(mut list) = self.handed_vouched(&signers).await else { return Ok(()) };
        let (path, home) = (self.folder.vouched_path(), self.folder.home());
        list.join(Vouched::read(&path, &self.folder.network.operator_keys)?.unwrap_or_default());
        files::write_durably(&path, &list.sign(&home.identity()?)).with_context(|| path.display().to_string())?;
        Ok(fs::remove_file(home.path().join(OWED))?)
    }

    /// What the witnesses have noted of the keys in force. Whoever has a retired one may have noted anything of that since.
    pub(crate) async fn signed_so_far(&self) -> anyhow::Result<Vec<Mark>> {
        let noted = self.witnesses()?.recall::<Mark>(Topic::SIGNED, WITNESS_TIME).await;
        let mut marks = noted.context("cannot ask the witnesses what the log has signed")?;
        marks.retain(|mark| in_force(&self.folder.network.log_keys).contains(&mark.key));
        Ok(marks)
    }

    /// Gives the directory's replicas the list, for editors. One that is down gets it with its home's other files.
    pub(crate) async fn hand_over_vouched(&self) -> anyhow::Result<()> {
        self.complete_vouched().await?;
        if let Some(file) = self.folder.vouched_file()? {
            let replicas = self.folder.network.directory_peers();
            join_all(replicas.into_iter().map(|replica| vouching::give(&self.node, replica, &file))).await;
        }
        Ok(())
    }
}

impl Folder {
    fn vouched_path(&self) -> PathBuf {
        Vouched::path_beside(&self.home().network_path())
    }

    /// `None` in a copy that was not given that of the last change.
    fn vouched_file(&self) -> anyhow::Result<Option<Vec<u8>>> {
        let file = match fs::read(self.vouched_path()) {
            Err(why) if why.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| self.vouched_path().display().to_string())?,
        };
        let list = Vouched::parse(&file, self.network.operator_key_in_force());
        Ok(list.map_err(|why| files::blame(&self.vouched_path(), why))?.map(|_| file))
    }

    pub(crate) fn close_vouched(&self, list: &Vouched, successor: &Identity) -> anyhow::Result<()> {
        let path = self.home().path().join(CLOSED);
        files::write_durably(&path, &list.sign(successor)).with_context(|| path.display().to_string())
    }

    /// The one that was closed for this key takes the place of the last.
    pub(crate) fn take_up_vouched(&self, operator: PublicKey) -> anyhow::Result<()> {
        let path = self.home().path().join(CLOSED);
        if Vouched::read(&path, &[operator])?.is_some() {
            fs::rename(path, self.vouched_path()).and_then(|()| alibi_base::system::sync(self.home().path()))?;
        }
        Ok(())
    }

    fn owed_vouched(&self) -> anyhow::Result<Option<Vec<PublicKey>>> {
        let path = self.home().path().join(OWED);
        Ok(path.try_exists()?.then(|| files::read_toml::<Owed>(&path)).transpose()?.map(|it| it.signers))
    }

    /// Deletes a home's list, unless it may have something that the folder's lacks, as a replica that runs there does.
    fn withdraw_vouched(&self, home: &Home) -> anyhow::Result<()> {
        let (path, keys) = (Vouched::path_beside(&home.network_path()), &self.network.operator_keys);
        let Ok(Some(stale)) = Vouched::read(&path, keys) else { return Ok(()) };
        let own = Vouched::read(&self.vouched_path(), keys)?.unwrap_or_default();
        let mut both = own.clone();
        both.join(stale);
        if both == own {
            fs::remove_file(&path).with_context(|| path.display().to_string())?;
        }
        Ok(())
    }

    /// A list that lacks the earlier one must not be copied over that.
    pub(crate) fn furnish_vouched(&self, home: &Home) -> anyhow::Result<()> {
        if self.owed_vouched()?.is_some() {
            return self.withdraw_vouched(home);
        }
        let write = |file: Vec<u8>| files::write_durably(&Vouched::path_beside(&home.network_path()), &file);
        self.vouched_file()?.map_or(Ok(()), write).with_context(|| home.path().display().to_string())
    }
}
