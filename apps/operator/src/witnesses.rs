//! Giving a network its witnesses, and changing them.
//!
//! A new witness has a mark in the folder until its command has ended. That tells a second try from a second order.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use alibi_base::{BadInput, Home, Identity, Peer, files};
use alibi_records::Network;
use alibi_records::receipts::Day;
use alibi_records::witness::{Answer, Reading, WitnessSet};
use alibi_replica::{Phase, Status};
use alibi_witness::{Superseded, Witnesses};
use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::homes::{Homes, Program};
use crate::layout::{check_address, check_reach};
use crate::lock::Locked;
use crate::peers::new_keys;
use crate::placing::Hosts;
use crate::unfinished::sync_folder;
use crate::{Folder, Session};

const READ_TIME: Duration = Duration::from_secs(5);
/// A change has no other source to go by, so it outwaits a witness whose machine or disk has stalled.
const CHANGE_PATIENCE: Duration = Duration::from_secs(30);
const ASK_TIME: Duration = Duration::from_secs(3);
const JOIN_POLL: Duration = Duration::from_millis(200);
const STAYING_TIME: Duration = Duration::from_secs(5);
const MOST_SKEW: Duration = Duration::from_secs(24 * 3600);
const DRAFT: &str = "witnesses";
const NO_QUORUM: &str = "too few witnesses answer: start those that `alibi status` names, or if their disks are lost, \
                         run `alibi admin found-witnesses`";

/// The witnesses that a command has named.
#[must_use]
pub struct Named {
    pub homes: Vec<Home>,
    pub founded_on: Option<Day>,
    new: Vec<Peer>,
    marks: Vec<PathBuf>,
}

impl Named {
    /// Once the operator has been told the outcome.
    pub fn end(&self) -> io::Result<()> {
        let gone = |why: io::Error| if why.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(why) };
        self.marks
            .iter()
            .try_for_each(|mark| fs::remove_file(mark).and_then(|()| sync_folder(files::folder_of(mark))).or_else(gone))
    }
}

impl Homes<'_> {
    /// `network` must name it.
    pub fn add_witness(&self, address: SocketAddr, identity: &Identity, network: &Network) -> anyhow::Result<Home> {
        let home = self.add(Program::Witness, address, identity, &alibi_witness::Config {})?;
        files::write_toml(&home.network_path(), network)?;
        alibi_witness::create(&home)?;
        Ok(home)
    }
}

impl Folder {
    pub(crate) fn witnesses(&self) -> &[Peer] {
        self.network.witnesses.as_ref().map_or(&[], |set| &set.members)
    }

    /// Whether `network.toml` names this set, and does not yet say that it has taken over from another.
    fn awaits(&self, set: &WitnessSet) -> bool {
        let is_news = |named: &WitnessSet| named == set && named.served() < set.generation;
        !set.previous.is_empty() && self.network.witnesses.as_ref().is_some_and(is_news)
    }

    /// Those of the witnesses in `network.toml` that have these addresses.
    fn named(&self, addresses: &[SocketAddr]) -> Named {
        let new = Vec::from_iter(self.witnesses().iter().copied().filter(|peer| addresses.contains(&peer.address)));
        let homes = new.iter().map(|peer| self.hosts().home(Program::Witness, peer.address)).collect();
        let founded_on = self.network.witnesses.as_ref().and_then(WitnessSet::founded_on);
        Named { homes, founded_on, marks: new.iter().map(|peer| self.mark_of(peer)).collect(), new }
    }

    fn mark_of(&self, witness: &Peer) -> PathBuf {
        self.home().path().join(format!("pending/witness-{}", witness.key))
    }

    fn is_marked(&self, witnesses: &[Peer]) -> io::Result<bool> {
        witnesses.iter().try_fold(false, |found, peer| Ok(found || self.mark_of(peer).try_exists()?))
    }

    /// A whole set that follows no other, if a command with these addresses, or with none, named it and was cut short.
    fn half_named(&self, addresses: &[SocketAddr], is_founded: bool) -> io::Result<Option<Named>> {
        let all = Vec::from_iter(self.witnesses().iter().map(|peer| peer.address));
        let is_first = |set: &WitnessSet| set.generation == 0 && set.founded.is_some() == is_founded;
        let fits = self.network.witnesses.as_ref().is_some_and(is_first) && (addresses.is_empty() || addresses == all);
        Ok((fits && self.is_marked(self.witnesses())?).then(|| self.named(&all)))
    }

    /// Takes the blank disks out of the homes of these witnesses, or a second copy would put one back on its first disk.
    pub(crate) fn spend_witnesses<'a>(&self, answers: impl IntoIterator<Item = &'a Answer>) {
        for answer in answers {
            // A folder that cannot be written gives no order either, and `status` says so.
            if let Ok(Some(home)) = self.find_home(&answer.witness) {
                let _ = alibi_witness::spend(&home, answer);
            }
        }
    }

    /// Where `alibi init` would put witnesses, going by the homes.
    fn place_witnesses(&self) -> anyhow::Result<Vec<SocketAddr>> {
        let replicas = self.groups()?.into_iter().flat_map(|group| group.members);
        let mut hosts = Hosts { replicas: replicas.map(|peer| peer.address.ip()).collect(), ..Hosts::default() };
        for home in self.hosts().all()? {
            if let Ok(alibi_endpoint::Config { listen, position, .. }) = home.config() {
                hosts.endpoints.push((listen.ip(), position));
            } else if let Ok(alibi_relay::Config { listen, position, .. }) = home.config() {
                hosts.landmarks.push((listen.ip(), position));
            }
        }
        hosts.landmarks.sort_by_key(|(host, _)| *host);
        Ok(hosts.place(|address| self.check_free(address).is_ok()))
    }
}

impl Locked {
    /// Writes the homes of `new` witnesses, and names them in `network.toml` with those that are `kept`.
    fn name_witnesses(
        &mut self,
        kept: &[Peer],
        new: &[SocketAddr],
        sign: impl FnOnce(&Identity, Vec<Peer>) -> WitnessSet,
    ) -> anyhow::Result<Named> {
        let (previous, gone) = (self.network.witnesses.iter().flat_map(|set| &set.previous), self.orders()?.gone);
        let housed = self.witnesses().iter().chain(previous.filter(|old| !gone.contains(&old.key)));
        let mut leaving = Vec::from_iter(housed.copied().filter(|old| !kept.contains(old)));
        for (place, &address) in new.iter().enumerate() {
            ensure!(!new[..place].contains(&address), BadInput(format!("{address} is named twice")));
            ensure!(
                kept.iter().all(|it| it.address != address),
                BadInput(format!("a witness is at {address} already"))
            );
            check_address(address)?;
            self.network.directory.iter().try_for_each(|replica| check_reach(address, replica.address))?;
            if leaving.iter().all(|old| old.address != address) {
                self.check_free(address)?;
            }
        }
        let (addresses, new, draft) = (new, new_keys(new), self.pending(DRAFT));
        let members = kept.iter().copied().chain(new.iter().map(|(_, peer)| *peer)).collect();
        let set = sign(&self.home().identity()?, members);
        // One that has yet to hand over its registers may be running in its home here.
        leaving.retain(|old| !set.previous.contains(old) || addresses.contains(&old.address));
        let superseded = self.supersede(&set)?;
        let changed = Network { witnesses: Some(set), ..self.network.clone() };
        draft.discard()?;
        for (identity, peer) in &new {
            superseded.write(&draft.add_witness(peer.address, identity, &changed)?)?;
            files::write_durably(&self.mark_of(peer), &[])?;
        }
        self.record(|orders| orders.gone.extend(leaving.iter().map(|old| old.key)))?;
        self.publish(|network| *network = changed)?;
        self.settle()?;
        self.pending(DRAFT).discard()?;
        Ok(self.named(addresses))
    }

    /// Adds those that this set supersedes to the folder's list.
    fn supersede(&self, set: &WitnessSet) -> anyhow::Result<Superseded> {
        let lost = self.network.witnesses.iter().filter(|old| old.founded != set.founded);
        let lone = set.previous.iter().filter(|_| set.previous.len() == 1);
        let mut all = Superseded::of(self.home())?;
        all.witnesses.extend(lost.flat_map(|old| old.members.iter().chain(&old.previous)).chain(lone));
        all.witnesses.sort();
        all.witnesses.dedup();
        all.write(self.home())?;
        Ok(all)
    }

    /// Names a set that was seen to serve, and retires the homes of all other witnesses.
    fn take_up(&mut self, set: &WitnessSet) -> anyhow::Result<()> {
        let is_hers = self.network.operator_keys.iter().any(|key| set.is_by(key));
        ensure!(
            is_hers,
            BadInput::new("no key of this folder's has named the witnesses: copy a node's network.toml here")
        );
        let housed = self.network.witnesses.iter().chain([set]).flat_map(|it| it.members.iter().chain(&it.previous));
        self.record(|orders| orders.gone.extend(housed.map(|old| old.key).filter(|key| !set.has(key))))?;
        if self.network.witnesses.as_ref() != Some(set) || self.awaits(set) {
            // A witness's copy may be signed by a key that has since been retired.
            let named = self.network.witnesses.iter().find(|own| *own == set).unwrap_or(set).clone();
            self.publish(|network| network.witnesses = Some(named.knowing(set.generation)))?;
        }
        self.settle()
    }

    /// The same, unless `network.toml` names a change that is still to come.
    pub(crate) fn catch_up_with(&mut self, in_force: &WitnessSet) -> anyhow::Result<()> {
        let named = self.network.witnesses.as_ref().map(WitnessSet::age);
        if named <= Some(in_force.age()) { self.take_up(in_force) } else { Ok(()) }
    }
}

impl Session {
    pub(crate) fn witnesses(&self) -> Result<Witnesses, BadInput> {
        Witnesses::new(&self.node, &self.folder.network)
    }

    /// Every group's register, as of now.
    pub(crate) async fn registers(&self) -> anyhow::Result<Reading> {
        let reading = self.witnesses()?.read_all(READ_TIME).await.context(NO_QUORUM)?;
        self.folder.spend_witnesses(&reading.answers);
        if self.folder.awaits(&reading.set) {
            // The command that named them may have been cut short. A busy folder is left to the next read.
            let _ = self.folder.try_lock().and_then(|mut folder| folder.catch_up_with(&reading.set));
        }
        Ok(reading)
    }

    /// The same for a command that is under way, which outwaits a stall.
    pub(crate) async fn await_registers(&self) -> anyhow::Result<Reading> {
        self.witnesses()?.read_all(CHANGE_PATIENCE).await.context(NO_QUORUM)
    }

    /// Gives the network of an earlier release its first witnesses. No node need run. `None` if it has had those.
    pub async fn add_first_witnesses(&self, addresses: &[SocketAddr]) -> anyhow::Result<Option<Named>> {
        let mut folder = self.folder.lock()?;
        if folder.network.witnesses.is_some() {
            return Ok(folder.half_named(addresses, false)?);
        }
        // No replica of this release runs without witnesses, and a second first set would forget all unseen.
        ensure!(
            self.statuses(&folder.network.directory_peers()).await.is_empty(),
            BadInput::new("the network has its witnesses: copy a replica's `network.toml` into this folder")
        );
        let addresses = if addresses.is_empty() { folder.place_witnesses()? } else { addresses.to_vec() };
        folder.name_witnesses(&[], &addresses, WitnessSet::first).map(Some)
    }

    /// Names `new` witnesses, perhaps in the place of an `old` one. They then join by themselves.
    ///
    /// It refuses while another change waits, unless it is to be made `instead` of that, or only corrects its addresses.
    pub async fn change_witnesses(
        &self,
        old: Option<SocketAddr>,
        new: &[SocketAddr],
        instead: bool,
    ) -> anyhow::Result<Named> {
        let advice = "the network has its witnesses, whose homes are under `hosts`; to add more, give their addresses";
        ensure!(!new.is_empty() || instead, BadInput::new(advice));
        let mut folder = self.folder.lock()?;
        let earlier = folder.named(new);
        let is_named = !new.is_empty() && earlier.new.len() == new.len();
        if is_named && old.is_none() && !instead {
            return Ok(earlier);
        }
        let witnesses = Witnesses::new(&self.node, &folder.network)?;
        let in_force = witnesses.read_all(CHANGE_PATIENCE).await.context(NO_QUORUM)?.set;
        folder.catch_up_with(&in_force)?;
        let (earlier, members) = (folder.named(new), folder.witnesses());
        let is_replaced = match old {
            Some(old) if new.contains(&old) => {
                let mut previous = folder.network.witnesses.iter().flat_map(|set| &set.previous);
                previous.any(|peer| peer.address == old) && folder.is_marked(&earlier.new)?
            }
            _ => members.iter().all(|peer| Some(peer.address) != old),
        };
        if !new.is_empty() && earlier.new.len() == new.len() && is_replaced {
            return Ok(earlier);
        }
        let kept = Vec::from_iter(in_force.members.iter().copied().filter(|peer| Some(peer.address) != old));
        let instead = instead || members.iter().filter(|peer| in_force.has(&peer.key)).eq(&kept);
        if let Some(late) = members.iter().find(|peer| !in_force.has(&peer.key) && !instead) {
            bail!(BadInput(format!(
                "another change of the witnesses waits for the new one at {}: start that, and then run this again. To give \
                 that change up, add --instead",
                late.address
            )));
        }
        if new.is_empty() {
            return folder.take_up(&in_force).map(|()| earlier);
        }
        if let Some(old) = old.filter(|_| kept.len() == in_force.members.len()) {
            bail!(BadInput(format!("no witness has the address {old}; `alibi status` lists them")));
        }
        if let Some(old) = old.filter(|old| new.contains(old) && kept.len() < in_force.quorum()) {
            bail!(BadInput(format!("the new witness must copy from the one at {old}: give it another address")));
        }
        self.present_keys().await?;
        folder.name_witnesses(&kept, new, |operator, members| in_force.changed(operator, members))
    }

    /// Waits until they serve in the set in force. It then notes that in `network.toml`, and retires the home of one that
    /// they have replaced.
    pub async fn await_witnesses(&self, named: &Named, patience: Duration) -> anyhow::Result<()> {
        let (deadline, mut joined) = (Instant::now() + patience, None);
        loop {
            let witnesses = Witnesses::new(&self.node, &Network::of(self.folder.home())?)?;
            let (reading, answers) = tokio::join!(witnesses.read_all(ASK_TIME), witnesses.each(ASK_TIME));
            let answers = Vec::from_iter(answers.into_iter().filter_map(|(_, answer)| answer.ok()));
            let (in_force, mut folder) = (reading.ok().map(|reading| reading.set), self.folder.lock()?);
            folder.spend_witnesses(&answers);
            in_force.iter().try_for_each(|set| folder.catch_up_with(set))?;
            ensure!(
                named.new.iter().all(|peer| folder.witnesses().contains(peer)),
                "another change of the witnesses has taken the place of this one: stop the witnesses that this listed, and \
                 run it again if you still want it"
            );
            drop(folder);
            let answer = |peer: &Peer| answers.iter().find(|answer| answer.witness == peer.key);
            let serves = |it: &Answer| it.standing.serves() && Some(&it.standing.set) == in_force.as_ref();
            let Some(late) = named.new.iter().find(|peer| !answer(peer).is_some_and(serves)) else {
                // Those that stay join a moment later. One that does not is for `status` to name.
                if answers.iter().all(serves) || joined.get_or_insert_with(Instant::now).elapsed() > STAYING_TIME {
                    return Ok(());
                }
                sleep(JOIN_POLL).await;
                continue;
            };
            // Only a new witness begins a change, so this one has run. Whether its disk is lost too, only the operator knows.
            let has_run = |set: &WitnessSet| {
                set.has(&late.key) && (set.members.len() == set.previous.len() || set.previous.contains(late))
            };
            if answer(late).is_none()
                && in_force.as_ref().is_some_and(has_run)
                && witnesses.each(ASK_TIME).await.iter().any(|(peer, answer)| peer == late && answer.is_err())
            {
                named.end()?;
                bail!(
                    "the witnesses have changed, but the new one at {0} is down: start it, or if its disk is lost, run \
                     `alibi admin replace-witness {0} --new {0}`",
                    late.address
                );
            }
            ensure!(Instant::now() < deadline, "the witness at {} has not joined yet: is it running?", late.address);
            sleep(JOIN_POLL).await;
        }
    }

    /// Replaces all the witnesses by ones that remember nothing.
    pub async fn found_witnesses(&self, addresses: &[SocketAddr]) -> anyhow::Result<Named> {
        let mut folder = self.folder.lock()?;
        if let Some(earlier) = folder.half_named(addresses, true)? {
            return Ok(earlier);
        }
        let (witnesses, groups) = (self.witnesses()?, folder.groups()?);
        let replicas = Vec::from_iter(groups.into_iter().flat_map(|group| group.members));
        let advice = "a quorum of the witnesses answers, so keep what they know: use `alibi admin replace-witness`";
        ensure!(witnesses.read_all(CHANGE_PATIENCE).await.is_err(), BadInput::new(advice));
        let (statuses, keys) = tokio::join!(self.statuses(&replicas), self.check_keys_by(None, &replicas));
        keys?;
        // One that has only just started says so until it has tried.
        let has_them = |it: &Status| it.reaches_witnesses && matches!(it.phase, Phase::Leading | Phase::Following);
        let advice = "a quorum of the witnesses answers the replicas, so keep what they know: mend this machine's way to \
                      them, or if they have changed, copy a replica's network.toml into this folder";
        ensure!(!statuses.iter().any(has_them), BadInput::new(advice));
        let (old, now) = (witnesses.set(), latest_clock(&statuses)?.as_secs());
        let same = || old.members.iter().map(|peer| peer.address).collect();
        let addresses = if addresses.is_empty() { same() } else { addresses.to_vec() };
        let found = |operator: &Identity, members| WitnessSet::found(operator, members, old.next_founding(now));
        folder.name_witnesses(&[], &addresses, found)
    }

    /// Of those that answer.
    async fn statuses(&self, replicas: &[Peer]) -> Vec<Status> {
        let answers = join_all(replicas.iter().map(|peer| alibi_replica::status(&self.node, *peer, ASK_TIME))).await;
        answers.into_iter().flatten().collect()
    }
}

/// The later of this machine's clock and the replicas' middle one. An early date would let unsound days pass,
/// and a late one fails sound ones.
fn latest_clock(statuses: &[Status]) -> anyhow::Result<Duration> {
    let mut clocks = Vec::from_iter(statuses.iter().map(|status| status.clock));
    clocks.sort();
    let (own, day) = (alibi_net::clock::wall(), |clock| Day::of(SystemTime::UNIX_EPOCH + clock));
    let theirs = clocks.get(clocks.len() / 2).copied().unwrap_or(own);
    ensure!(
        own.abs_diff(theirs) < MOST_SKEW,
        BadInput(format!(
            "this machine's date is {}, and the replicas' is {}: set the wrong one",
            day(own),
            day(theirs)
        ))
    );
    Ok(own.max(theirs))
}
