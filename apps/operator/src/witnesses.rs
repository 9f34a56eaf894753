//! Giving a network its witnesses, and changing them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer, files};
use alibi_records::Network;
use alibi_records::witness::{Answer, Reading, WitnessSet};
use alibi_witness::Witnesses;
use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::homes::{Homes, Program};
use crate::layout::{check_address, check_family};
use crate::lock::Locked;
use crate::peers::new_keys;
use crate::placing::Hosts;
use crate::{Folder, Session};

const READ_TIME: Duration = Duration::from_secs(5);
const ASK_TIME: Duration = Duration::from_secs(3);
const JOIN_POLL: Duration = Duration::from_millis(200);
const DRAFT: &str = "witnesses";
const NO_QUORUM: &str = "too few witnesses answer: start those that `alibi status` names, or if their disks are lost, \
                         run `alibi admin found-witnesses`";

impl Homes<'_> {
    /// `network` must name it.
    pub fn add_witness(&self, address: SocketAddr, identity: &Identity, network: &Network) -> anyhow::Result<Home> {
        let no_settings = BTreeMap::<String, String>::new();
        let home = self.add(Program::Witness, address, identity, &no_settings)?;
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
    ) -> anyhow::Result<()> {
        let (previous, gone) = (self.network.witnesses.iter().flat_map(|set| &set.previous), self.orders()?.gone);
        let housed = self.witnesses().iter().chain(previous.filter(|old| !gone.contains(&old.key)));
        let mut leaving = Vec::from_iter(housed.copied().filter(|old| !kept.contains(old)));
        for (place, &address) in new.iter().enumerate() {
            ensure!(!new[..place].contains(&address), BadInput(format!("{address} is named twice")));
            check_address(address)?;
            self.network.directory.iter().try_for_each(|replica| check_family(address, replica.address))?;
            if leaving.iter().all(|old| old.address != address) {
                self.check_free(address)?;
            }
        }
        let (addresses, new, draft) = (new, new_keys(new), self.pending(DRAFT));
        let members = kept.iter().copied().chain(new.iter().map(|(_, peer)| *peer)).collect();
        let set = sign(&self.home().identity()?, members);
        // One that has yet to hand over its registers may be running in its home here.
        leaving.retain(|old| !set.previous.contains(old) || addresses.contains(&old.address));
        let changed = Network { witnesses: Some(set), ..self.network.clone() };
        draft.discard()?;
        new.iter().try_for_each(|(identity, peer)| draft.add_witness(peer.address, identity, &changed).map(drop))?;
        self.record(|orders| orders.gone.extend(leaving.iter().map(|old| old.key)))?;
        self.publish(|network| *network = changed)?;
        self.settle()?;
        self.pending(DRAFT).discard()
    }

    /// Takes a set that was seen to serve.
    fn note_takeover(&mut self, set: &WitnessSet) -> anyhow::Result<()> {
        if self.awaits(set) {
            self.publish(|network| network.witnesses = Some(set.clone().knowing(set.generation)))?;
        }
        Ok(())
    }

    fn witness_homes(&self, addresses: &[SocketAddr]) -> Vec<Home> {
        addresses.iter().map(|address| self.hosts().home(Program::Witness, *address)).collect()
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
            let _ = self.folder.try_lock().and_then(|mut folder| folder.note_takeover(&reading.set));
        }
        Ok(reading)
    }

    /// Gives the network of an earlier release its first witnesses, and returns their homes. No node need run.
    pub async fn add_first_witnesses(&self, addresses: &[SocketAddr]) -> anyhow::Result<Vec<Home>> {
        let mut folder = self.folder.lock()?;
        ensure!(folder.network.witnesses.is_none(), "another command has just added witnesses");
        // No replica of this release runs without witnesses, and a second first set would forget all unseen.
        ensure!(
            self.statuses(&folder.network.directory_peers()).await.is_empty(),
            BadInput::new("the network has its witnesses: copy a replica's `network.toml` into this folder")
        );
        let addresses = if addresses.is_empty() { folder.place_witnesses()? } else { addresses.to_vec() };
        folder.name_witnesses(&[], &addresses, WitnessSet::first)?;
        Ok(folder.witness_homes(&addresses))
    }

    /// Names `new` witnesses, perhaps in the place of an `old` one, and returns their homes. They then join by themselves.
    pub async fn change_witnesses(&self, old: Option<SocketAddr>, new: &[SocketAddr]) -> anyhow::Result<Vec<Home>> {
        let mut folder = self.folder.lock()?;
        let in_force = self.registers().await?.set;
        let named = folder.network.witnesses.clone().context("network.toml names no witnesses")?;
        let is_named = |address: &SocketAddr| named.members.iter().any(|peer| peer.address == *address);
        if in_force.generation >= named.generation && in_force != named {
            bail!(BadInput::new("another copy of this folder has changed the witnesses: copy its `network.toml` here"));
        }
        // An earlier try has named them.
        let is_replaced = |old| if new.contains(&old) { in_force != named } else { !is_named(&old) };
        if !new.is_empty() && new.iter().all(is_named) && old.is_none_or(is_replaced) {
            return Ok(folder.witness_homes(new));
        }
        let kept = Vec::from_iter(in_force.members.iter().copied().filter(|peer| Some(peer.address) != old));
        if let Some(old) = old.filter(|_| kept.len() == in_force.members.len()) {
            bail!(BadInput(format!("no witness has the address {old}; `alibi status` lists them")));
        }
        ensure!(!new.is_empty(), BadInput::new("the network has its witnesses; to add more, give their addresses"));
        if let Some(old) = old.filter(|old| new.contains(old) && kept.len() < in_force.quorum()) {
            bail!(BadInput(format!("the new witness must copy from the one at {old}: give it another address")));
        }
        self.present_keys().await?;
        folder.name_witnesses(&kept, new, |operator, members| in_force.changed(operator, members))?;
        Ok(folder.witness_homes(new))
    }

    /// Waits until the witnesses that `network.toml` names are those in force, and those at these addresses answer.
    /// It then notes that in the file, and retires the home of one that they have replaced.
    pub async fn await_witnesses(&self, addresses: &[SocketAddr], patience: Duration) -> anyhow::Result<()> {
        let (network, deadline) = (Folder::open(self.folder.home().path())?.network, Instant::now() + patience);
        let witnesses = Witnesses::new(&self.node, &network)?;
        let set = witnesses.set();
        loop {
            let answers = witnesses.each(ASK_TIME).await;
            self.folder.spend_witnesses(answers.iter().flat_map(|(_, answer)| answer));
            let serves = |answer: &Answer| answer.standing.serves() && answer.standing.set == set;
            let has_joined = |address| {
                answers.iter().any(|(peer, answer)| peer.address == address && answer.as_ref().is_ok_and(serves))
            };
            let members = Vec::from_iter(set.members.iter().map(|peer| peer.address));
            let is_in_force = members.iter().filter(|address| has_joined(**address)).count() >= set.quorum();
            let mut awaited = addresses.iter().chain(members.iter().filter(|_| !is_in_force));
            let Some(late) = awaited.find(|address| !has_joined(**address)) else { break };
            ensure!(Instant::now() < deadline, "the witness at {late} has not joined yet: is it running?");
            sleep(JOIN_POLL).await;
        }
        let replaced = set.previous.iter().filter(|old| !set.has(&old.key));
        self.folder.record(|orders| orders.gone.extend(replaced.map(|old| old.key)))?;
        self.folder.lock()?.note_takeover(&set)
    }

    /// Replaces all the witnesses by ones that remember nothing, and returns their homes.
    pub async fn found_witnesses(&self, addresses: &[SocketAddr]) -> anyhow::Result<Vec<Home>> {
        let mut folder = self.folder.lock()?;
        let (witnesses, groups) = (self.witnesses()?, folder.groups()?);
        let replicas = Vec::from_iter(groups.into_iter().flat_map(|group| group.members));
        let (reading, now, keys) = tokio::join!(
            witnesses.read_all(READ_TIME),
            self.latest_clock(&replicas),
            self.check_keys_by(None, &replicas)
        );
        let advice = "a quorum of the witnesses answers, so keep what they know: use `alibi admin replace-witness`";
        ensure!(reading.is_err(), BadInput::new(advice));
        let (old, now) = (witnesses.set(), keys.map(|()| now.as_secs())?);
        let same = || old.members.iter().map(|peer| peer.address).collect();
        let addresses = if addresses.is_empty() { same() } else { addresses.to_vec() };
        // Nodes take the set that was founded last.
        let now = now.max(old.founded.map_or(0, |last| last + 1));
        let found = |operator: &Identity, members| WitnessSet::found(operator, members, now);
        folder.name_witnesses(&[], &addresses, found)?;
        Ok(folder.witness_homes(&addresses))
    }

    /// Of those that answer.
    async fn statuses(&self, replicas: &[Peer]) -> Vec<alibi_replica::Status> {
        let answers = join_all(replicas.iter().map(|peer| alibi_replica::status(&self.node, *peer, ASK_TIME))).await;
        answers.into_iter().flatten().collect()
    }

    /// The later of this machine's clock and the replicas' middle one. An early date would let unsound days pass.
    async fn latest_clock(&self, replicas: &[Peer]) -> Duration {
        let mut clocks = Vec::from_iter(self.statuses(replicas).await.into_iter().map(|status| status.clock));
        clocks.sort();
        clocks.get(clocks.len() / 2).copied().unwrap_or_default().max(alibi_net::clock::wall())
    }
}
