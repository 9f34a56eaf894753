//! The rule that makes an old or empty disk safe. A replica cannot tell that it has one, so every start follows it.
//!
//! Unless it can [rejoin through a leader](crate::rejoining), a replica asks *all* the other voters for their term and last log id. Then:
//!
//! - It adopts the highest term with its vote spent. Whoever it voted for or followed still knows that term, so it
//!   cannot vote twice in it, help a deposed leader, or lead again in a term of its own.
//! - It votes for no log, its own included, that is behind the highest reported. Whoever counted its copy of an entry
//!   still holds that entry, so no leader can be elected without it.
//!
//! A majority of answers is not enough: the one peer that counted the forgotten vote or entry may be outside it.
//!
//! Nor are answers from any moments enough. That peer could pass what it knows to those that have answered, and then
//! lose its own disk. So all the answers must follow one moment, and come from processes that already ran then. At that
//! moment a majority of disks was sound, and a running process forgets no term and no committed entry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Line, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::raft::{self, LogId, Members};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// Asks a replica for its [`Report`]. It answers while it is recovering itself, or a whole group could never restart.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask;

impl Call for Ask {
    const NAME: &'static str = "replica.report";
    type Reply = Report;
}

/// What a replica holds, durable or not: it may have been acted on either way.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: Option<LogId>,
    pub committed: Members,
    /// The newest membership in its log.
    pub newest: Members,
    /// Whether its machine has opened, on a disk that is not empty.
    pub is_sound: bool,
    pub takes_commands: bool,
    /// Whether it could take over as leader.
    pub is_fit: bool,
}

/// A peer's latest report.
struct Answer {
    report: Report,
    asked: Instant,
    /// The process that gave it was running by this time.
    running_since: Instant,
}

/// What all the others reported: the highest term and log, and how many are sound.
pub(crate) struct Survey {
    pub term: u64,
    pub last: Option<LogId>,
    pub sound: usize,
}

/// Who the other replicas are, from this replica's disk and from what they report.
pub(crate) struct Roll {
    own: PublicKey,
    hints: Vec<Peer>,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    committed: Members,
    newest: Members,
    /// Peers that the operator has declared dead.
    excused: BTreeSet<PublicKey>,
    waiting_for: Vec<Peer>,
}

impl Roll {
    pub fn new(own: PublicKey, hints: Vec<Peer>) -> Self {
        Self { own, hints, known: RwLock::default() }
    }

    pub fn learn(&self, committed: &Members, newest: &Members) {
        let known = &mut *self.known.write();
        for (held, heard) in [(&mut known.committed, committed), (&mut known.newest, newest)] {
            if heard.log_id() > held.log_id() {
                *held = heard.clone();
            }
        }
    }

    /// The address of a member, or of a node that is joining.
    pub fn member(&self, key: &PublicKey) -> Option<Peer> {
        let known = self.known.read();
        let address = known.newest.get_node(key).or(known.committed.get_node(key))?;
        Some(Peer { key: *key, address: *address })
    }

    /// Whether a key may ask for a report: a member, or one named in the settings that this disk may be too old to know.
    pub fn may_ask(&self, key: &PublicKey) -> bool {
        self.member(key).is_some() || self.hints.iter().any(|hint| hint.key == *key)
    }

    /// The other members, as far as they are known.
    pub fn others(&self) -> Vec<Peer> {
        let known = self.known.read();
        let all: BTreeSet<_> = raft::nodes(&known.committed).chain(raft::nodes(&known.newest)).collect();
        all.into_iter().filter(|peer| peer.key != self.own).collect()
    }

    pub fn excuse(&self, dead: PublicKey) {
        self.known.write().excused.insert(dead);
    }

    /// The peers that the survey under way has not heard from.
    pub fn waiting_for(&self) -> Vec<Peer> {
        self.known.read().waiting_for.clone()
    }

    /// Asks until every other voter has answered. It keeps asking those that have, since their answers may prove too
    /// early, and they may drop a dead peer.
    pub async fn survey(&self, node: &Node) -> Survey {
        let mut answers = BTreeMap::<PublicKey, Answer>::new();
        // The line that each peer last answered by, and when it first did.
        let mut lines = BTreeMap::<Peer, (Line, Instant)>::new();
        let (mut asking, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        let ask = async |peer, pause| {
            tokio::time::sleep(pause).await;
            (peer, Instant::now(), node.call_with_line(peer, &Ask, ASK_TIMEOUT).await)
        };
        while !self.is_answered(&answers) {
            let new = self.others().into_iter().chain(self.hints.iter().copied());
            calls.extend(
                new.filter(|peer| peer.key != self.own && asking.insert(*peer)).map(|peer| ask(peer, Duration::ZERO)),
            );
            let Some((peer, asked, reply)) = calls.next().await else { return std::future::pending().await };
            if let Ok((report, line)) = reply {
                self.learn(&report.committed, &report.newest);
                let same_run = lines.get(&peer).filter(|(known, _)| *known == line);
                let running_since = same_run.map_or_else(Instant::now, |(_, since)| *since);
                lines.insert(peer, (line, running_since));
                answers.insert(peer.key, Answer { report, asked, running_since });
            }
            calls.push(ask(peer, ASK_AGAIN));
        }
        let of_members = answers.iter().filter(|(key, _)| self.member(key).is_some());
        let reports: Vec<_> = of_members.map(|(_, answer)| &answer.report).collect();
        Survey {
            term: reports.iter().map(|report| report.term).max().unwrap_or(0),
            last: reports.iter().filter_map(|report| report.last).max(),
            sound: reports.iter().filter(|report| report.is_sound).count(),
        }
    }

    /// Whether the group is known, and every other voter of it, or of a change to it, has answered since they all ran.
    fn is_answered(&self, answers: &BTreeMap<PublicKey, Answer>) -> bool {
        let known = &mut *self.known.write();
        let changes = answers.values().map(|answer| &answer.report.newest).chain([&known.newest]);
        let groups = changes.filter(|change| change.log_id() > known.committed.log_id()).chain([&known.committed]);
        let is_needed = |peer: &Peer| peer.key != self.own && !known.excused.contains(&peer.key);
        let needed: BTreeSet<_> = groups.flat_map(raft::voters).filter(is_needed).collect();
        let all_ran = needed.iter().filter_map(|peer| answers.get(&peer.key)).map(|answer| answer.running_since).max();
        let is_missing = |peer: &Peer| answers.get(&peer.key).is_none_or(|answer| Some(answer.asked) <= all_ran);
        known.waiting_for = needed.into_iter().filter(is_missing).collect();
        known.waiting_for.is_empty() && known.committed.log_id().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::sync::Arc;

    use alibi_base::Identity;
    use tokio::sync::watch;

    use super::*;

    /// A peer that says what it is told to.
    struct Script {
        term: u64,
        may_answer: usize,
        answered: usize,
    }

    /// Waits for the port, which a closed node gives up a moment later.
    async fn node(seed: u8, address: SocketAddr) -> Node {
        loop {
            match Node::bind(&Identity::from_seed([seed; 32]), address) {
                Err(why) if why.kind() == std::io::ErrorKind::AddrInUse => tokio::time::sleep(ASK_AGAIN).await,
                bound => return bound.unwrap(),
            }
        }
    }

    fn play(node: &Node, term: u64, may_answer: usize) -> Arc<watch::Sender<Script>> {
        let script = Arc::new(watch::Sender::new(Script { term, may_answer, answered: 0 }));
        let shared = script.clone();
        let answer = async move |script: Arc<watch::Sender<Script>>| {
            let term = script.subscribe().wait_for(|it| it.answered < it.may_answer).await.unwrap().term;
            script.send_modify(|it| it.answered += 1);
            let (committed, newest) = Default::default();
            Report { term, last: None, committed, newest, is_sound: true, takes_commands: true, is_fit: true }
        };
        node.serve(|_| true, move |_, Ask| answer(shared.clone()));
        script
    }

    #[tokio::test]
    async fn answers_from_before_another_peers_restart_do_not_count() {
        // No other test takes a port on this address.
        let any = SocketAddr::from(([127, 251, rand::random(), 1], 0));
        let [own, steady, restarting] = [node(0, any).await, node(1, any).await, node(2, any).await];
        let voters = [&own, &steady, &restarting].map(|node| (node.peer().key, node.peer().address));
        let voters = BTreeMap::from(voters);
        let membership = openraft::Membership::new(vec![voters.keys().copied().collect()], voters).unwrap();
        let members = Members::new(Some(raft::log_id(0, 0)), membership);
        let roll = Roll::new(own.peer().key, Vec::new());
        roll.learn(&members, &members);

        let (steady, before) = (play(&steady, 1, usize::MAX), play(&restarting, 1, 1));
        let events = async {
            before.subscribe().wait_for(|it| it.answered == 1).await.unwrap();
            let so_far = steady.borrow().answered;
            steady.subscribe().wait_for(|it| it.answered > so_far + 2).await.unwrap();
            // The other peer passes a new term on to the steady one, which is then cut off, and comes back empty.
            steady.send_modify(|it| (it.term, it.may_answer) = (2, 0));
            let address = restarting.peer().address;
            drop(restarting);
            let restarted = node(2, address).await;
            let after = play(&restarted, 0, usize::MAX);
            after.subscribe().wait_for(|it| it.answered > 2).await.unwrap();
            steady.send_modify(|it| it.may_answer = usize::MAX);
            std::future::pending().await
        };
        tokio::select! {
            survey = roll.survey(&own) => assert_eq!(survey.term, 2),
            () = events => {}
        }
    }
}
