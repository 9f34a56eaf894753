//! Reading the witnesses, and moving a group to a new epoch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer};
use alibi_records::Network;
use alibi_records::witness::{Answer, Epoch, GroupName, Held, Move, Question, Reading, WitnessSet};
use alibi_rpc::Node;
use futures_util::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::calls::{Outcome, Pass, Read, Write, Written};
use crate::quorum::{Reply, Sets};
use crate::{Error, REREAD_EVERY};

/// A caller's handle on a network's witnesses. It follows their changes, and clones share what it has learnt.
#[derive(Clone)]
pub struct Witnesses {
    pub(crate) node: Node,
    sets: Arc<Mutex<Sets>>,
    pub(crate) pass: Option<Pass>,
}

pub(crate) fn set_of(network: &Network) -> Result<WitnessSet, BadInput> {
    let why = "network.toml names no witnesses, so it is from before 0.7: ask the operator for the present one";
    network.witnesses.clone().ok_or(BadInput::new(why))
}

impl Witnesses {
    pub fn new(node: &Node, network: &Network) -> Result<Self, BadInput> {
        Ok(Self { node: node.clone(), sets: Arc::new(Sets::new(set_of(network)?).into()), pass: None })
    }

    /// Keeps looking for another set in this home's `network.toml`, since no witness tells of one that was founded anew.
    pub fn following(self, home: &Home) -> Self {
        let (sets, home, mut founded) = (Arc::downgrade(&self.sets), home.clone(), self.set().founded);
        tokio::spawn(async move {
            while let Some(sets) = sets.upgrade() {
                let home = home.clone();
                if let Ok(Ok(Network { witnesses: Some(set), .. })) = spawn_blocking(move || Network::of(&home)).await {
                    let is_news = std::mem::replace(&mut founded, set.founded) != set.founded;
                    if is_news { sets.lock().take(set) } else { sets.lock().read(set) }
                }
                sleep(REREAD_EVERY).await;
            }
        });
        self
    }

    /// Takes a set that a shard tells of, if that is newer.
    pub fn learn(&self, set: WitnessSet) {
        self.sets().learn(set);
    }

    /// The newest set that it has heard of. The one in force is that of a [`Reading`].
    pub fn set(&self) -> WitnessSet {
        self.sets().to_hand_on()
    }

    /// Every register, from a quorum that answered after this call began.
    pub async fn read_all(&self, timeout: Duration) -> Result<Reading, Error> {
        self.read_whole_moves(None, timeout).await
    }

    pub async fn read(&self, group: GroupName, timeout: Duration) -> Result<Reading, Error> {
        self.read_whole_moves(Some(group), timeout).await
    }

    /// Asks each witness of the newest set once.
    pub async fn each(&self, timeout: Duration) -> Vec<(Peer, Result<Answer, alibi_rpc::Error>)> {
        let read = Read { question: Question::fresh(None), seal: None };
        let ask = async |peer| (peer, self.node.call(peer, &read, timeout).await);
        join_all(self.set().members.into_iter().map(ask)).await
    }

    /// Begins an epoch, above this one and above any that the witnesses know, with these voters.
    ///
    /// Replicas of earlier epochs then confirm nothing that needs the witnesses. How far they had come is in
    /// [`Held::before`]. After an error the move may still take effect.
    pub async fn move_on(
        &self,
        operator: &Identity,
        group: GroupName,
        voters: Vec<Peer>,
        above: Epoch,
        timeout: Duration,
    ) -> Result<Held, Error> {
        let reading = self.read(group, timeout).await?;
        let highest = reading.groups().get(&group).map_or(above, |held| held.epoch.max(above));
        let moved = Move::new(operator, &reading.set, group, Epoch::after(highest), voters);
        self.write(self.completing(group, moved), timeout).await
    }

    /// A move that reached only some would be seen by one reader and not by the next, so whoever sees it completes it.
    async fn read_whole_moves(&self, only: Option<GroupName>, timeout: Duration) -> Result<Reading, Error> {
        let (deadline, mut completed) = (Instant::now() + timeout, Vec::new());
        loop {
            let reading = self.read_once(Question::fresh(only), deadline - Instant::now()).await?;
            let is_partial = |(group, Move { epoch, .. }): &(GroupName, Move)| {
                let lacks = |answer: &Answer| answer.held(*group).is_none_or(|held| held.epoch < *epoch);
                reading.answers.iter().any(lacks) && !completed.contains(&(*group, *epoch))
            };
            let mut moves = reading.groups().into_iter().filter_map(|(group, held)| Some((group, held.moved?)));
            let Some((group, moved)) = moves.find(is_partial) else { return Ok(reading) };
            completed.push((group, moved.epoch));
            self.write(self.completing(group, moved), deadline - Instant::now()).await?;
        }
    }

    async fn read_once(&self, question: Question, timeout: Duration) -> Result<Reading, Error> {
        let node = self.node.clone();
        let read = move |peer: Peer| {
            let node = node.clone();
            async move {
                match node.call(peer, &Read { question, seal: None }, timeout).await {
                    Ok(answer) if answer.witness == peer.key && answer.is_to(&question) => {
                        (Some(answer.standing.clone()), Ok(answer))
                    }
                    Ok(_) => (None, Err("its answer's signature is wrong".into())),
                    Err(why) => (None, Err(why.to_string())),
                }
            }
        };
        let (set, answers) = self.gather(timeout, read).await?;
        Ok(Reading { set, question, answers })
    }

    fn completing(&self, group: GroupName, moved: Move) -> Write {
        Write { group, epoch: moved.epoch, moved: Some(moved), pass: self.pass, barred: BTreeSet::new(), swap: None }
    }

    /// Returns what a quorum holds once it has taken the write.
    pub(crate) async fn write(&self, write: Write, timeout: Duration) -> Result<Held, Error> {
        let node = self.node.clone();
        let send = move |peer| {
            let (node, write) = (node.clone(), write.clone());
            async move { counted(node.call(peer, &write, timeout).await) }
        };
        Ok(merged(self.gather(timeout, send).await?.1))
    }

    pub(crate) fn sets(&self) -> MutexGuard<'_, Sets> {
        self.sets.lock()
    }
}

pub(crate) fn counted(written: Result<Written, alibi_rpc::Error>) -> Reply<Held> {
    let Written { standing, outcome, held } = match written {
        Ok(written) => written,
        Err(why) => return (None, Err(why.to_string())),
    };
    let held = held.unwrap_or_default();
    let result = match outcome {
        Outcome::Done => Ok(held),
        Outcome::Unchecked => Err("it holds what this replica does not".into()),
        Outcome::OtherEpoch => Err(format!("it holds epoch {}", held.epoch)),
        Outcome::Denied => Err("it does not allow this key to do that: has it the present network.toml?".into()),
    };
    (Some(standing), result)
}

pub(crate) fn merged(all: Vec<Held>) -> Held {
    let mut merged = Held::default();
    all.into_iter().for_each(|held| merged.absorb(held));
    merged
}
