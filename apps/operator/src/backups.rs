//! Backing groups up.

use std::fs::{self, File};
use std::future::ready;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use alibi_base::{BadInput, Hash, Identity, Peer, PublicKey, Signature, codec, files};
use alibi_log::archiving::{Incomplete, back_up};
use alibi_records::Network;
use alibi_records::receipts::Day;
use alibi_replica::{Admin, Holders};
use anyhow::{Context, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use crate::folder::in_use;
use crate::replicas::{FORMAT, Group, check_format};
use crate::strays::{advice, strays};
use crate::unfinished::make_private_folder;
use crate::{Folder, Session};

/// Names a backup's groups. It is written last, so a first backup that broke off has none.
const CONTENTS: &str = "backup.toml";
/// A store with all that the shards have dropped.
pub(crate) const ARCHIVE: &str = "archive";
const SIGNED: &str = "alibi contents of a backup 1";
const CHANGED: &str = "is not as `alibi admin backup` left it";
/// Has the marks of the sealed backups.
const MARKS: &str = "backups";
/// Is among those if no earlier release ever ran this network.
const ALWAYS_SEALED: &str = "always-sealed";
const LOCK: &str = "lock";
const CLOCK_TIME: Duration = Duration::from_secs(3);

/// The operator's word that a source is hers, although no present key shows that.
#[derive(Clone, Copy, Default)]
pub struct Trust {
    /// It passes for a disk from before a change of keys, or for such a backup although she has made one since.
    pub retired: bool,
    /// It is a backup of a release before 0.9, or a disk of one before 0.10 without its home.
    pub unsigned: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Contents {
    format: u32,
    /// Whose it is. Another network's replicas would take it, and lose their own data.
    operator: PublicKey,
    /// A shard that it lacks did not exist before this day. A release before 0.6 wrote none.
    pub date: Option<Day>,
    /// The operator's, of the rest. A release before 0.9 wrote none.
    signature: Option<Signature>,
    pub groups: Vec<Group>,
}

impl Contents {
    fn text(&self) -> Vec<u8> {
        codec::encode(&(self.format, self.date, &self.groups))
    }
}

/// Those of the backup in a folder, if there is one.
pub(crate) fn contents_of(folder: &Path, network: &Network) -> Result<Option<Contents>, BadInput> {
    if !folder.join(CONTENTS).try_exists().map_err(|why| files::blame(folder, why))? {
        return Ok(None);
    }
    let contents: Contents = files::read_toml(&folder.join(CONTENTS))?;
    check_format(folder, contents.format)?;
    let is_own = network.operator_keys.contains(&contents.operator);
    is_own.then_some(Some(contents)).ok_or_else(|| {
        files::blame(folder, "is of another network, or another copy of this folder has changed the keys")
    })
}

/// Keeps backups out of a folder while the result lives. It writes nothing there.
pub(crate) fn hold_still(folder: &Path) -> Result<Option<File>, BadInput> {
    let busy = |why| files::blame(folder, format!("a backup may be writing to it: {why}"));
    match File::open(folder.join(LOCK)) {
        Ok(lock) => lock.try_lock_shared().map(|()| Some(lock)).map_err(busy),
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(why) => Err(files::blame(&folder.join(LOCK), why)),
    }
}

impl Folder {
    /// Those that this folder has of the keys to which any backup was ever sealed.
    pub(crate) fn backup_keys(&self) -> anyhow::Result<Vec<Identity>> {
        let listed = self.network.log_keys.iter().chain(&self.network.operator_keys);
        Ok([self.home().identity()?].into_iter().chain(self.secrets(listed)?).collect())
    }

    /// A log replica has one of the current ones too, so a backup outlives the loss of this folder.
    fn backup_holders(&self) -> anyhow::Result<Holders> {
        let of_log = self.secrets(in_use(&self.network.log_keys))?;
        Ok(Holders { current: [self.home().identity()?].into_iter().chain(of_log).collect(), all: self.backup_keys()? })
    }

    /// Is there once this folder has sealed a backup at that place, with that key of the operator's.
    fn mark_of_backup(&self, backup: &Path, key: &PublicKey) -> io::Result<PathBuf> {
        let place = Hash::of_parts(&[backup.canonicalize()?.as_os_str().as_encoded_bytes()]);
        Ok(self.home().path().join(format!("{MARKS}/{place:.32}-{key:.16}")))
    }

    /// For a new network.
    pub(crate) fn expect_sealed_backups(&self) -> anyhow::Result<()> {
        let marks = self.home().path().join(MARKS);
        make_private_folder(&marks)?;
        Ok(files::write_durably(&marks.join(ALWAYS_SEALED), &[])?)
    }

    /// Whether this folder has sealed a backup anywhere with one of these keys.
    fn has_sealed_with(&self, keys: &[PublicKey]) -> io::Result<bool> {
        let marks = files::starting_with(&self.home().path().join(MARKS), "")?;
        Ok(marks.iter().any(|mark| keys.iter().any(|key| mark.to_string_lossy().ends_with(&format!("-{key:.16}")))))
    }

    /// Whether it has done so at that place.
    fn has_sealed_at(&self, place: &Path, keys: impl IntoIterator<Item = PublicKey>) -> io::Result<bool> {
        keys.into_iter().try_fold(false, |has, key| Ok(has || self.mark_of_backup(place, &key)?.try_exists()?))
    }

    /// Refuses a source that no present key vouches for, unless she trusts it. Returns what to tell her of such a one.
    pub(crate) fn check_seal(&self, source: &Path, trust: Trust) -> anyhow::Result<Option<String>> {
        source.metadata().map_err(|why| files::blame(source, format!("holds no sound backup or replica: {why}")))?;
        let (contents, keys) = (contents_of(source, &self.network)?, self.backup_keys()?);
        let signer = contents.as_ref().and_then(|it| it.signature.and(Some(it.operator)));
        let listed = &self.network.operator_keys;
        let since = &listed[listed.iter().position(|key| Some(*key) == signer).unwrap_or(0)..];
        let later = since.iter().copied().filter(|key| Some(*key) != signer);
        let why =
            "you made a sealed backup here, and this is not that one. If you put it here yourself, move it elsewhere";
        ensure!(!self.has_sealed_at(source, later)?, files::blame(source, why));
        if contents.is_some() {
            let was_never_unsigned = self.home().path().join(MARKS).join(ALWAYS_SEALED).try_exists()?;
            let why = "it has no signature, and every backup of this network was given one";
            ensure!(signer.is_some() || !was_never_unsigned, files::blame(&source.join(CONTENTS), why));
            // Her backups since a change of keys are elsewhere, and nothing else shows that she meant this one.
            let is_where_she_made_it = self.has_sealed_at(source, signer)?;
            let why = "it passes for a backup from before a change of keys, which any older copy of your folder could have \
                       forged, and you have made a later one. If you are sure that it is yours, add --trust-retired";
            let is_superseded = !is_where_she_made_it && self.has_sealed_with(since.get(1..).unwrap_or_default())?;
            ensure!(trust.retired || !is_superseded, files::blame(source, why));
        }
        if let Some(contents @ Contents { signature: Some(signature), operator, .. }) = &contents {
            ensure!(
                operator.verifies(SIGNED, &contents.text(), signature),
                files::blame(&source.join(CONTENTS), CHANGED)
            );
            // A backup that broke off may have copies for later keys than its signer. A lost folder took its own with it.
            let own = since.iter().map(|key| keys.iter().find(|it| it.public() == *key).cloned());
            let own = Option::<Vec<_>>::from_iter(own).unwrap_or_else(|| keys.clone());
            for copy in contents.groups.iter().map(|group| source.join(group.to_string())) {
                // One that cannot be read is refused if it is wanted.
                let is_sealed = alibi_replica::examine(&copy).map_or(true, |it| it.is_authenticated);
                let opens = |keys| alibi_replica::Source::open(&copy, keys).is_ok();
                ensure!(is_sealed && (opens(&own) || !opens(&keys)), files::blame(&copy, CHANGED));
            }
            return Ok(None);
        }
        if contents.is_none() && self.is_a_replicas(source)? {
            let why = "it passes for a disk from before a change of keys, which any older copy of your folder could have \
                       forged. If you are sure that it is yours, add --trust-retired";
            ensure!(trust.retired || self.is_a_present_replicas(source)?, files::blame(source, why));
            return Ok(None);
        }
        let why = "it is not signed, so anyone could have forged it. If you are sure that it is yours, from an earlier \
                   release, add --trust-unsigned";
        ensure!(trust.unsigned, files::blame(source, why));
        Ok(Some("This copy is not signed, so nothing shows that it was not changed.".into()))
    }
}

impl Session {
    /// Copies every group into a folder, fetching only what an earlier backup there lacks.
    pub async fn backup(&self, out: &Path) -> anyhow::Result<Vec<Group>> {
        let marks = self.folder.home().path().join(MARKS);
        make_private_folder(&marks)?;
        files::check_backup_place(out, &marks)?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(out).map_err(|why| files::blame(out, why))?;
        let _turn = files::take_turn(&out.join(LOCK))?;
        let (registers, roster) = (self.registers().await?, self.view().await?.roster);
        self.mend_pages().await?;
        self.gather_log_keys().await?;
        let (date, strays) = (self.date_at_least().await, strays(&registers, &roster));
        // The directory goes last, so that it has every snapshot that a shard of an older release still lacks.
        let mut groups = self.log_groups().await?;
        let listed = groups.len() as u16;
        if let Some((&shard, _)) = strays.range(listed..).next() {
            bail!("cannot back up log-{shard}: {}", advice(&strays, shard, listed));
        }
        groups.push(self.directory_group());
        for old in contents_of(out, &self.folder.network)?.into_iter().flat_map(|old| old.groups) {
            let why = format!("holds {old}, which the network does not: back up into a new folder");
            ensure!(groups.iter().any(|group| group.shard == old.shard), "{} {why}", out.display());
        }
        // One that cannot be opened is for the copying to mend or refuse.
        let holders = self.folder.backup_holders()?;
        if let Ok(ledger) = alibi_directory::ledger_in(&out.join(self.directory_group().to_string()), &holders.all) {
            let why = "has orders that the directory has lost, and may be their only copy: back up into a new folder";
            ensure!(ledger.done.is_subset(&self.read_and_record().await?.1.done), "{} {why}", out.display());
        }
        // Each group's copy then has the whole ledger.
        self.retention().await?.look().await?;
        let (archive, mut incomplete) = (out.canonicalize()?.join(ARCHIVE), Ok(()));
        for group in &groups {
            let (node, folder) = (&self.node, out.join(group.to_string()));
            let copied = match group.shard {
                Some(shard) => back_up(node, (shard, &group.members), &folder, &archive, &holders).await,
                None => {
                    let admin = Admin::new(node, &group.members);
                    admin.backup_with(&folder, &holders, |_, _| Ok(Vec::new())).await.map(drop).map_err(Into::into)
                }
            };
            match copied.with_context(|| format!("cannot back up {group}")) {
                Err(why) if why.is::<Incomplete>() => incomplete = Err(why),
                copied => copied?,
            }
        }
        let operator = self.folder.home().identity()?;
        let mark = self.folder.mark_of_backup(out, &operator.public())?;
        let mut contents =
            Contents { format: FORMAT, operator: operator.public(), date, signature: None, groups: groups.clone() };
        contents.signature = Some(operator.sign(SIGNED, &contents.text()));
        files::write_toml(&out.join(CONTENTS), &contents)?;
        files::write_durably(&mark, out.canonicalize()?.as_os_str().as_encoded_bytes())?;
        incomplete.map(|()| groups)
    }

    /// A day that has come, both by this machine's date and by that of most of the directory's replicas.
    async fn date_at_least(&self) -> Option<Day> {
        let replicas = self.directory_group().members;
        let ask = |replica: &Peer| alibi_replica::status(&self.node, *replica, CLOCK_TIME);
        let answers = replicas.iter().map(ask).collect::<FuturesUnordered<_>>().filter_map(|it| ready(it.ok()));
        let most = replicas.len() / 2 + 1;
        let clocks: Vec<_> = answers.map(|status| status.clock).take(most).collect().await;
        let least = clocks.iter().copied().fold(alibi_net::clock::wall(), Duration::min);
        (clocks.len() == most).then(|| Day::of(SystemTime::UNIX_EPOCH + least))
    }
}
