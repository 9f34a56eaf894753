//! Restoring groups from a backup, or from a survivor.
//!
//! It moves each group to a new epoch, which fences its old disks, and fills homes in the operator's folder. So a group
//! is taken only if its replicas say that they have no more, or if she names it.

mod directory;
mod disks;
mod heard;
mod salvaging;
mod shard;
mod spent;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use alibi_base::{BadInput, Home, Peer, checksummed, files};
use alibi_records::receipts::Day;
use alibi_records::witness::{Epoch, GroupName, Held};
use alibi_replica::{Examined, Source, TENURE};
use anyhow::{Context, bail, ensure};

use self::directory::legacy_in;
use self::disks::{OLD_DATA, disks_in, main_disk};
use self::heard::Heard;
use crate::backups::{Contents, contents_of, hold_still};
use crate::replicas::Group;
use crate::{Folder, Session, Trust};

/// More than a group's elections add, and than a directory publishes while its witnesses cannot hear of it.
const MARGIN: u64 = 1 << 21;
/// Two restores from copies of one folder, under one wrong date, must still differ in where they start.
const SPREAD: u64 = 1 << 16;
const MOVE_TIME: Duration = Duration::from_secs(10);
/// Covers the drift between two clocks over a [`TENURE`], and an answer that is on its way.
const TENURE_SLACK: Duration = Duration::from_secs(1);
/// A restore that has taken longer since it heard of the groups asks again before it fences any.
const HEARD_FOR: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);
/// Where no witness can say how far the directory had counted, it goes on from this far past the date, which may be slow.
const UNHEARD: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
/// In her folder: the highest epoch that it has moved any group to.
const LAST_EPOCH: &str = "last-epoch";
const LAST_EPOCH_FORMAT: u32 = 1;

/// What to restore.
#[derive(Default)]
pub struct Restore {
    /// A backup, or the home or `data` folder of a stopped replica.
    pub source: PathBuf,
    /// The groups that the operator knows to be lost. With none, it is whichever are found to be.
    pub groups: Vec<String>,
    /// Replicas whose addresses are gone, each with the address of a new one.
    pub replace: Vec<(SocketAddr, SocketAddr)>,
    /// Go on although neither the source nor the folder has the directory's last orders.
    pub give_up_orders: bool,
    /// Have a shard serve at once, without waiting to take back what its archive has.
    pub without_archive: bool,
    pub trust: Trust,
}

/// A group, and the folder that has its copy. A shard that is newer than the backup has none.
struct Copy {
    group: Group,
    held: Option<(PathBuf, Examined)>,
    /// If so, a day before which it did not exist.
    absent_on: Option<Day>,
}

impl Copy {
    fn examined(&self) -> Option<&Examined> {
        self.held.as_ref().map(|(_, examined)| examined)
    }
}

impl Session {
    /// Fills the homes of groups' present replicas, and returns those homes. Each group has the operator's later
    /// orders before it answers anyone.
    pub async fn restore(&self, asked: &Restore, tell: impl Fn(String)) -> anyhow::Result<Vec<Home>> {
        let _still = hold_still(&asked.source)?;
        let registers = self.registers().await?.groups();
        let is_current = self.learn_of_voters(&registers).await?;
        self.gather_log_keys().await?;
        let (groups, (mut copies, is_backup)) = (self.folder.groups()?, self.folder.copies_in(asked, &registers)?);
        self.folder.check_seal(&asked.source, asked.trust)?.into_iter().for_each(&tell);
        for name in &asked.groups {
            let is_known = copies.iter().any(|copy| copy.group.to_string() == *name);
            ensure!(is_known, files::blame(&asked.source, format!("holds no such group as {name:?}")));
        }
        let objection = |heard: &Heard, copy: &Copy| {
            heard.objection(copy.group.shard, copy.examined(), registers.get(&copy.group.name()))
        };
        let is_at_stake = |heard: &Heard, group: &Group| {
            copies.iter().any(|copy| copy.group.shard == group.shard && objection(heard, copy).is_none())
        };
        let (mut heard, heard_at) = (self.hear(&groups, is_at_stake, &tell).await?, Instant::now());
        copies.retain(|copy| {
            let objection = objection(&heard, copy);
            objection.inspect(|why| tell(format!("{} is left alone: {why}.", copy.group))).is_none()
        });
        let advice = "if a group has lost its majority, stop its survivors, and restore from the folder of the newest";
        ensure!(!copies.is_empty(), BadInput(format!("nothing was restored; {advice}")));
        if asked.groups.is_empty() {
            need_no_word(&copies, &heard, is_backup)?;
        }
        let directory = copies.iter().find(|copy| copy.group.shard.is_none()).and_then(|copy| copy.held.as_ref());
        let directory = directory.map(|(folder, _)| folder.as_path());
        let backed_up = is_backup.then(|| asked.source.join(self.directory_group().to_string()));
        let register = registers.get(&GroupName::Directory);
        self.folder.keys_unless_outdated(&legacy_in(register)?.key_changes)?;
        self.check_keys_by(directory.or(backed_up.as_deref()), &heard.answering()).await?;
        directory.map(|copy| self.folder.check_directory(copy, register, asked)).transpose()?;
        if !is_current {
            self.folder.check_shards(&copies, directory, &registers)?;
        }
        self.folder.check_members_of_directory(&copies, &registers, asked)?;
        if copies.iter().any(|copy| copy.group.shard.is_some()) {
            self.check_stores(asked, &tell).await?;
        }
        let now = choose_time(&copies, &heard, &tell)?;
        self.replace_hosts(&copies, &heard, &asked.replace, &tell).await?;

        let (folder, keys) = (self.folder.lock()?, self.folder.backup_keys()?);
        for Copy { group, held, .. } in &copies {
            folder.homes_of(&folder.group(group.shard)?)?;
            held.iter().try_for_each(|(copy, _)| Source::open(copy, &keys)?.verify())?;
            group.shard.map(|shard| folder.unconverted_prunes(shard)).transpose()?;
        }
        if heard_at.elapsed() > HEARD_FOR {
            self.hear_again(&mut heard, &groups).await?;
            if let Some((copy, why)) = copies.iter().find_map(|copy| Some((copy, objection(&heard, copy)?))) {
                bail!(BadInput(format!("nothing was restored, since {} has come back: {why}", copy.group)));
            }
        }
        if !is_backup {
            let others = disks_in(&asked.source)?.into_iter().filter(|disk| *disk != main_disk(&asked.source));
            others.for_each(|disk| tell(format!("{} is another disk, which may have more.", disk.display())));
        }
        if folder.orders()?.directory.members.is_empty() {
            tell("Only a release before 0.4 has used this folder: repeat any order given since the copy.".into());
        }
        for Copy { group, held, .. } in &copies {
            match (group.shard, held) {
                (None, _) => {}
                (_, None) => tell(format!(
                    "{group} is newer than the backup, so it starts empty: all that it had saved is lost, unless it was archived."
                )),
                (_, Some(_)) => tell(format!(
                    "{group} loses what it saved after the copy. If a newer disk turns up, give it to `alibi admin salvage`."
                )),
            }
        }
        if !folder.has_keys_in_use() {
            tell(
                "This folder lacks the signing keys in use, so these replicas keep retired ones, which reporters refuse. Once \
                 they run, run `alibi admin change-keys`."
                    .into(),
            );
        }
        let mut moves = Vec::new();
        for copy in &copies {
            moves.push(self.move_on(&folder, copy, now).await?);
        }
        // An old host that stays must be stopped to get its new home. One that is left behind may run on, unseen.
        let leaves_a_host = |(copy, moved): (&Copy, &Held)| {
            let old = registers.get(&copy.group.name()).map(Held::voters).unwrap_or_default();
            let is_new = |peer: &Peer| asked.replace.iter().any(|(_, new)| *new == peer.address);
            let voters = moved.voters();
            copy.group.shard.is_some() && (voters.iter().any(is_new) || old.iter().any(|peer| !voters.contains(peer)))
        };
        if copies.iter().zip(&moves).any(leaves_a_host) {
            tell(format!("Waiting {} s, after which no replaced replica saves a receipt.", TENURE.as_secs()));
            tokio::time::sleep(TENURE + TENURE_SLACK).await;
        }
        // An order may have come between the first reading and the fence.
        let fenced = copies.iter().zip(&moves).find_map(|(copy, moved)| copy.group.shard.is_none().then_some(moved));
        if let Some(copy) = directory {
            folder.check_directory(copy, fenced, asked)?.into_iter().for_each(&tell);
        }
        let reached = legacy_in(fenced)?.reached;
        let used = copies.iter().filter_map(Copy::examined).flat_map(|copy| [copy.term, copy.entries]).chain(reached);
        let floor = Duration::from_millis(used.fold(heard.highest(), u64::max) + MARGIN);
        let now = if directory.is_some() && reached.is_none() { now + UNHEARD } else { now };
        let start = folder.record(|orders| {
            // A restore gives every member its vote.
            copies.iter().flat_map(|it| &it.group.members).for_each(|it| _ = orders.rebuilding.remove(&it.address));
            orders.leap(SystemTime::UNIX_EPOCH + now.max(floor))
        })?;
        folder.fill_homes(&copies, &moves, asked.without_archive, start + rand::random_range(0..SPREAD), tell).await
    }

    /// A folder that differs from a shard's voters may be old, and must not move the shard to replicas that were removed.
    /// Only a directory that runs can bring it up to date. Returns whether it is sure to be.
    async fn learn_of_voters(&self, registers: &BTreeMap<GroupName, Held>) -> anyhow::Result<bool> {
        let differs = |group: &Group| {
            let voters = registers.get(&group.name()).filter(|_| group.shard.is_some()).map(Held::voters);
            voters.is_some_and(|voters| BTreeSet::from_iter(&voters) != BTreeSet::from_iter(&group.members))
        };
        Ok(!self.folder.groups()?.iter().any(differs) || self.view().await.is_ok())
    }

    /// Begins the group's next epoch, with the replicas that the folder has homes for. Its register then says how far
    /// the last had come.
    ///
    /// The witnesses may have forgotten an epoch that is later than the copy's. Either the folder or the date then tells.
    async fn move_on(&self, folder: &Folder, copy: &Copy, now: Duration) -> anyhow::Result<Held> {
        let (group, operator) = (folder.group(copy.group.shard)?, folder.home().identity()?);
        let path = folder.home().path().join(LAST_EPOCH);
        let advice = "put back your copy of that file. If you have none, check this machine's date, and delete it";
        let last = checksummed::read(LAST_EPOCH_FORMAT, &path).map_err(|why| BadInput(format!("{why}: {advice}")))?;
        let above = copy.examined().map(|it| it.epoch).into_iter().chain(last).fold(Epoch::at(now), Epoch::max);
        let moved = self.witnesses()?.move_on(&operator, group.name(), group.members.clone(), above, MOVE_TIME).await;
        let unsure = || format!("the witnesses may have stopped {group} for this restore: run it again");
        let moved = moved.with_context(unsure)?;
        let noted = files::write_durably(&path, &checksummed::encode(LAST_EPOCH_FORMAT, &moved.epoch));
        noted.with_context(|| format!("cannot write {}", path.display())).with_context(unsure)?;
        Ok(moved)
    }

    /// Gives the groups that are being restored new members, which takes no word from those groups.
    async fn replace_hosts(
        &self,
        copies: &[Copy],
        heard: &Heard,
        moves: &[(SocketAddr, SocketAddr)],
        tell: impl Fn(String),
    ) -> anyhow::Result<()> {
        let (mut left, mut named, moving) = (Vec::new(), BTreeSet::new(), self.folder.orders()?.moving);
        for &(old, new) in moves {
            let has = |group: &Group, address| group.members.iter().copied().find(|peer| peer.address == address);
            let group =
                copies.iter().map(|copy| &copy.group).find(|group| has(group, old).or(has(group, new)).is_some());
            let group = group.ok_or(BadInput(format!("{old} is no replica of a group that is being restored")))?;
            let answers = heard.running(group.shard).any(|(peer, _)| peer.address == old);
            ensure!(!answers, BadInput(format!("{old} is not gone: it answers")));
            ensure!(old != new, BadInput(format!("{old} needs no replacing, if its new host has the same address")));
            let advice = "the directory lists a shard's replicas, so restore and start it before you replace those";
            ensure!(group.shard.is_none() || copies.iter().all(|it| it.group.shard.is_some()), BadInput::new(advice));
            let twice = [old, new].into_iter().find(|address| !named.insert(*address));
            twice.map_or(Ok(()), |address| {
                Err(BadInput(format!("{address} is named twice: give each a new address")))
            })?;
            // An earlier try may have got further.
            let is_taken = has(group, new).and(has(group, old)).is_some_and(|old| moving.get(&old.key) != Some(&new));
            ensure!(!is_taken, BadInput(format!("{new} is already a replica of {group}: give a new address")));
            left.extend(has(group, old).map(|old| (group.shard, old, new)));
        }
        for &(shard, old, new) in &left {
            if shard.is_some() {
                self.present_keys().await?;
            }
            self.folder.record(|orders| orders.moving.insert(old.key, new))?;
            self.write_replica(old.address, new).await?;
            self.unlist_replica(shard, old).await?;
        }
        if left.iter().any(|(shard, ..)| shard.is_none()) {
            tell("network.toml has changed. Nodes and people need it at once if their copy names none of the directory's present replicas.".into());
        }
        Ok(())
    }
}

/// Refuses, and says what to confirm, where nothing but the operator's word can show that a group is lost.
///
/// A survivor's folder is that word, and so is a backup in which only the directory is in question.
fn need_no_word(copies: &[Copy], heard: &Heard, is_backup: bool) -> Result<(), BadInput> {
    let doubt = |copy: &Copy| {
        let (group, silent) = (&copy.group, heard.silent(copy.group.shard));
        let silent = Vec::from_iter(silent.iter().map(SocketAddr::to_string)).join(", ");
        match copy.examined() {
            None => Some(format!("{group} is newer than the backup, and would start empty")),
            Some(held) if held.is_damaged => {
                Some(format!("the copy of {group} has a torn or damaged entry, so another survivor may have more"))
            }
            Some(_) if silent.is_empty() || !is_backup || copies.len() == 1 && group.shard.is_none() => None,
            Some(_) => Some(format!("{group} may have more than the backup at {silent}, which did not answer")),
        }
    };
    let doubts = Vec::from_iter(copies.iter().filter_map(doubt));
    if doubts.is_empty() {
        return Ok(());
    }
    let options = Vec::from_iter(copies.iter().map(|copy| format!("--group {}", copy.group))).join(" ");
    Err(BadInput(format!(
        "nothing was restored: {}. Start every replica that still has its disk. Then name each group that has lost most \
         of its disks and has no better copy, which gives up what it saved since: {options}",
        doubts.join("; ")
    )))
}

/// The time since 1970, by the running replicas if there are any. Snapshots count on from its milliseconds.
fn choose_time(copies: &[Copy], heard: &Heard, tell: impl Fn(String)) -> Result<Duration, BadInput> {
    let (own, now) = (alibi_net::clock::wall(), SystemTime::UNIX_EPOCH + alibi_net::clock::wall());
    if let Some(clock) = heard.clock(own) {
        return Ok(clock);
    }
    if let Some(written) = copies.iter().filter_map(|it| Some(it.examined()?.written)).find(|it| *it > now + DAY) {
        let (today, written) = (Day::of(now), Day::of(written));
        return Err(BadInput(format!("this machine's date is {today}, but the copy is from {written}: set the date")));
    }
    let today = Day::of(now);
    tell(format!(
        "No replica answers, so this goes by this machine's date, {today}. If that is wrong, set it and restore again."
    ));
    Ok(own)
}

impl Folder {
    /// Refuses to fill a replica that the directory may not list, once it runs or is restored from this copy.
    fn check_shards(
        &self,
        copies: &[Copy],
        directory: Option<&Path>,
        registers: &BTreeMap<GroupName, Held>,
    ) -> anyhow::Result<()> {
        let keys = self.backup_keys()?;
        let (view, seen) =
            (directory.map(|it| alibi_directory::view_in(it, &keys)).transpose()?, self.orders()?.directory.position);
        for Copy { group, .. } in copies.iter().filter(|copy| copy.group.shard.is_some()) {
            let is_old = match &view {
                Some(view) => view.position > seen && group.members.iter().any(|it| !view.roster.is_node(&it.key)),
                None => self.unknown_voter(group, registers).is_some(),
            };
            let advice = "restore and start the directory first, and then restore the shard, with --replace for each replica \
                          whose home this folder lacks";
            ensure!(!is_old, BadInput(format!("this folder is from before {group} changed its replicas: {advice}")));
        }
        Ok(())
    }

    /// Refuses to found the directory on replicas that a later order has replaced, since no node would look for it there.
    fn check_members_of_directory(
        &self,
        copies: &[Copy],
        registers: &BTreeMap<GroupName, Held>,
        asked: &Restore,
    ) -> anyhow::Result<()> {
        let Some(copy) = copies.iter().find(|copy| copy.group.shard.is_none()) else { return Ok(()) };
        let is_replaced = |peer: &Peer| asked.replace.iter().any(|(old, _)| *old == peer.address);
        let has_left = |peer: &&Peer| copy.examined().is_some_and(|it| it.departed.contains(&peer.key));
        let votes = |peer: &Peer| registers.get(&GroupName::Directory).is_some_and(|it| it.voters().contains(peer));
        let removed = copy.group.members.iter().filter(has_left).find(|peer| !is_replaced(peer) && !votes(peer));
        let is_old = removed.is_some() || self.unknown_voter(&copy.group, registers).is_some() && !asked.give_up_orders;
        let advice = "copy the present network.toml into it, from any node. Then copy each present replica's home, \
                      without `data`, into hosts/, or give --replace for one that is gone";
        ensure!(!is_old, BadInput(format!("this folder is from before the directory changed its replicas: {advice}")));
        Ok(())
    }

    fn homes_of(&self, group: &Group) -> anyhow::Result<Vec<Home>> {
        ensure!(!group.members.is_empty(), BadInput(format!("the operator's folder has no replica of {group}")));
        let home = |peer: &Peer| {
            let gone = || format!("the operator's folder has no home for the replica at {}", peer.address);
            Ok(self.find_home(&peer.key)?.ok_or_else(|| BadInput(gone()))?)
        };
        group.members.iter().map(home).collect()
    }

    /// A `data` folder that was in a home is moved aside, not deleted.
    async fn fill_homes(
        &self,
        copies: &[Copy],
        moves: &[Held],
        without_archive: bool,
        start: u64,
        tell: impl Fn(String),
    ) -> anyhow::Result<Vec<Home>> {
        let nothing = self.home().path().join("empty-copy");
        let (mut homes, fresh) = (Vec::new(), |home: &Home| home.path().join("data.restoring"));
        for (Copy { group, held, absent_on }, moved) in copies.iter().zip(moves) {
            let group = self.group(group.shard)?;
            let copy = held.as_ref().map_or(&nothing, |(folder, _)| folder);
            if held.is_none() {
                clear(&nothing).and_then(|()| alibi_replica::create(&nothing, &group.members))?;
            }
            let own = self.homes_of(&group)?;
            for home in &own {
                // The folder's `network.toml` may have been put right by hand.
                if self.has_keys_in_use() {
                    self.furnish(home)?;
                } else {
                    files::write_toml(&home.network_path(), &self.network)?;
                }
                clear(&fresh(home))?;
            }
            if let Some(shard) = group.shard {
                let plan = self.plan_shard(shard, (copy, *absent_on), moved, without_archive, &tell)?;
                for home in &own {
                    plan.fill(&fresh(home), &group.members, start).await?;
                }
            } else {
                self.forget_hosts()?;
                let seen = self.seen()?;
                let directory = alibi_directory::Restoring::new(copy, &self.backup_keys()?, &seen, moved)?;
                for home in &own {
                    directory.fill(&fresh(home), &group.members, moved.epoch, start).await?;
                }
            }
            homes.extend(own);
        }
        clear(&nothing)?;
        // Nothing moves until all is copied, since the source may be one of these.
        for home in &homes {
            if home.data().exists() {
                let mut aside = (1..).map(|n| home.path().join(format!("{OLD_DATA}{n}")));
                let aside = aside.find(|path| !path.exists()).context("no free name")?;
                fs::rename(home.data(), &aside)?;
                tell(format!("{} has that home's earlier data, unencrypted.", aside.display()));
            }
            fs::rename(fresh(home), home.data())?;
            crate::unfinished::sync_folder(home.path())?;
        }
        Ok(homes)
    }

    /// Each wanted group that the source is for, with its present replicas, and whether the source is a backup.
    fn copies_in(
        &self,
        Restore { source, groups: named, .. }: &Restore,
        registers: &BTreeMap<GroupName, Held>,
    ) -> anyhow::Result<(Vec<Copy>, bool)> {
        let examine = |data: PathBuf| match alibi_replica::examine(&data) {
            Ok(examined) => Ok((data, examined)),
            Err(why) => Err(BadInput(why.to_string())),
        };
        let mut groups = self.groups()?;
        if let Some(Contents { groups: held, date, .. }) = contents_of(source, &self.network)? {
            let unknown = Vec::from_iter(held.iter().filter(|old| groups.iter().all(|it| it.shard != old.shard)));
            groups.extend(unknown.iter().map(|old| Group { shard: old.shard, members: Vec::new() }));
            groups.retain(|group| named.is_empty() || named.contains(&group.to_string()));
            let copy = |group: Group| {
                let Some(old) = held.iter().find(|old| old.shard == group.shard) else {
                    return anyhow::Ok(Copy { group, held: None, absent_on: date });
                };
                let (folder, examined) = examine(source.join(group.to_string()))?;
                // A restore gives a copy new members, after which nothing shows whose it was.
                let is_foreign = alibi_replica::is_foreign(&folder, &[&old.members[..], &group.members].concat())?;
                ensure!(
                    !is_foreign,
                    files::blame(&folder, format!("is not a copy of {group}: put the right one there"))
                );
                Ok(Copy { group, held: Some((folder, examined)), absent_on: None })
            };
            return Ok((groups.into_iter().map(copy).collect::<Result<_, _>>()?, true));
        }
        let held = examine(main_disk(source)).or_else(|why| {
            let others = disks_in(source)?.into_iter().filter(|disk| *disk != main_disk(source));
            let others = String::from_iter(others.map(|disk| format!("; {} is another disk", disk.display())));
            bail!(BadInput(format!("{why}{others}")))
        })?;
        // All of its members may have been replaced since.
        let removed = self.orders()?.removed;
        let was_in = |group: &Group, peer: &Peer| removed.get(&peer.address) == Some(&(group.shard, peer.key));
        let votes_in = |group: &Group, peer| registers.get(&group.name()).is_some_and(|it| it.voters().contains(peer));
        let is_of = |group: &Group| {
            held.1.members.iter().any(|it| group.members.contains(it) || was_in(group, it) || votes_in(group, it))
        };
        let group = groups.into_iter().find(is_of);
        let group = group.ok_or_else(|| files::blame(source, "is of no group of this network"))?;
        Ok((vec![Copy { group, held: Some(held), absent_on: None }], false))
    }
}

fn clear(folder: &Path) -> std::io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}
