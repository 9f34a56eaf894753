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
//!
//! Terms and logs compare only within one [history](crate::history), and the survey ends only once most voters are on one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Line, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::outgrowing::outgrows;
use crate::raft::{self, LogId, Members};
use crate::{History, Phase};

pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const ASK_AGAIN: Duration = Duration::from_millis(100);

/// Asks a replica for its [`Report`]. It answers while it is recovering itself, or a whole group could never restart.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask;

impl Call for Ask {
    const NAME: &'static str = "replica.report.2";
    type Reply = Report;
}

/// [`Ask`], in a survey. The number is drawn at the start of the caller's process.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inquire(pub u64);

impl Call for Inquire {
    const NAME: &'static str = "replica.inquire";
    type Reply = Report;
}

/// What a replica holds, durable or not: it may have been acted on either way.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// `None` for an empty disk, until the replica has recovered.
    pub history: Option<History>,
    pub term: u64,
    pub last: Option<LogId>,
    /// How far its last save goes, and the rules that it is of.
    pub saved: Option<LogId>,
    pub rules: u32,
    pub committed: Members,
    /// The newest membership in its log.
    pub newest: Members,
    /// Those that it has recorded as having left.
    pub departed: BTreeSet<PublicKey>,
    /// Whether its machine has opened, on a disk that is not empty.
    pub is_sound: bool,
    pub takes_commands: bool,
    /// Whether it could take over as leader.
    pub is_fit: bool,
    /// Whether none of its reads has stalled lately.
    pub reads_promptly: bool,
}

/// A peer's latest report.
struct Answer {
    report: Report,
    asked: Instant,
    /// The process that gave it was running by this time.
    running_since: Instant,
}

/// The history that a majority is on, and what all the others reported of it: the highest term and log, and how many
/// are sound.
pub(crate) struct Survey {
    pub history: History,
    pub term: u64,
    pub last: Option<LogId>,
    pub sound: usize,
}

/// Who the other replicas are, from this replica's disk and from what they report.
pub(crate) struct Roll {
    own: PublicKey,
    run: u64,
    /// Those that the settings name, the oldest first, or none if their order says nothing.
    by_age: Vec<PublicKey>,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    /// That of this replica's disk, or the one that it is being filled with.
    history: Option<History>,
    /// How often that has changed, as it does whenever the disk is emptied or filled.
    fillings: u64,
    /// The newest members that this disk names, or else that it was found fit to catch up with.
    base: Option<Members>,
    /// The number with which each peer last [inquired](Inquire), and how often one was new.
    runs: BTreeMap<PublicKey, u64>,
    peer_starts: u64,
    lists: BTreeMap<History, Lists>,
    /// Those that the settings name, and those that have [shown a ticket](crate::recalling).
    hints: Vec<Peer>,
    /// A history's voters by [a caller's word](crate::seats) alone. They are waited for, but neither asked nor believed.
    rumoured: (History, Vec<Peer>),
    /// Peers that the operator has declared dead.
    excused: BTreeSet<PublicKey>,
    waiting_for: Vec<Peer>,
    /// Whether all have answered, and no history has a majority.
    is_divided: bool,
}

/// One history's members.
#[derive(Default)]
struct Lists {
    committed: Members,
    newest: Members,
    /// Those that have left, as this process has seen or been told.
    departed: BTreeSet<PublicKey>,
}

impl Lists {
    fn nodes(&self) -> impl Iterator<Item = Peer> {
        raft::nodes(&self.newest).chain(raft::nodes(&self.committed))
    }

    fn has(&self, key: &PublicKey) -> bool {
        self.nodes().any(|peer| peer.key == *key)
    }
}

impl Known {
    /// The members in this replica's history, or in any if it has none.
    fn nodes(&self) -> impl Iterator<Item = Peer> {
        let lists = self.lists.iter().filter(|(history, _)| self.history.is_none_or(|own| own == **history));
        lists.flat_map(|(_, lists)| lists.nodes())
    }

    fn committed(&self) -> Option<&Members> {
        Some(&self.lists.get(&self.history?)?.committed)
    }

    /// The rumoured voters that no replica of this history has accounted for. A later restore has members of its own.
    fn strangers(&self, history: History) -> impl Iterator<Item = Peer> {
        let (lists, (rumoured_in, voters)) = (self.lists.get(&history), &self.rumoured);
        let is_known = move |key| lists.is_some_and(|lists| lists.has(key) || lists.departed.contains(key));
        voters
            .iter()
            .filter(move |it| history <= *rumoured_in && !is_known(&it.key) && !self.excused.contains(&it.key))
            .copied()
    }

    fn is_outgrown_by(&self, present: &Members) -> bool {
        self.base.as_ref().is_some_and(|base| outgrows(present, base))
    }

    fn is_outgrown(&self) -> bool {
        self.committed().is_some_and(|present| self.is_outgrown_by(present))
    }
}

impl Roll {
    pub fn new(own: PublicKey, history: Option<History>, hints: Vec<Peer>, oldest_first: bool) -> Self {
        let by_age = hints.iter().filter(|_| oldest_first).map(|peer| peer.key).collect();
        Self { own, run: rand::random(), by_age, known: Known { history, hints, ..Known::default() }.into() }
    }

    pub fn history(&self) -> Option<History> {
        self.known.read().history
    }

    pub fn set_history(&self, history: Option<History>) {
        let known = &mut *self.known.write();
        if std::mem::replace(&mut known.history, history) != history {
            (known.fillings, known.base) = (known.fillings + 1, None);
        }
    }

    /// The newest members that are known to be committed.
    pub fn committed(&self, history: History) -> Members {
        self.known.read().lists.get(&history).map(|lists| lists.committed.clone()).unwrap_or_default()
    }

    /// Notes members that have not outgrown this disk.
    pub fn raise_base(&self, members: &Members) {
        let base = &mut self.known.write().base;
        if members.log_id() > base.as_ref().map_or(&None, Members::log_id) {
            *base = Some(members.clone());
        }
    }

    pub fn is_outgrown(&self) -> bool {
        self.known.read().is_outgrown()
    }

    /// Whether these members are the first to show that.
    pub fn would_be_outgrown(&self, history: History, present: &Members) -> bool {
        let known = self.known.read();
        known.history == Some(history) && known.is_outgrown_by(present) && !known.is_outgrown()
    }

    /// For [Raft's messages](crate::outgrowing), of which an outgrown replica sends and takes none.
    pub fn stamp(&self) -> Option<Members> {
        let known = self.known.read();
        known.committed().filter(|_| !known.is_outgrown()).cloned()
    }

    pub fn fillings(&self) -> u64 {
        self.known.read().fillings
    }

    pub fn note_run(&self, peer: PublicKey, run: u64) {
        let known = &mut *self.known.write();
        known.peer_starts += u64::from(known.runs.insert(peer, run) != Some(run));
    }

    pub fn peer_starts(&self) -> u64 {
        self.known.read().peer_starts
    }

    /// Returns whether it was unknown.
    pub fn add_hint(&self, peer: Peer) -> bool {
        let is_new = !self.everyone().contains(&peer);
        self.known.write().hints.extend(is_new.then_some(peer));
        is_new
    }

    /// Waits for these voters too. Returns whether that is news.
    pub fn await_strangers(&self, history: History, voters: Vec<Peer>) -> bool {
        let rumoured = &mut self.known.write().rumoured;
        std::mem::replace(rumoured, (history, voters)) != *rumoured
    }

    pub fn awaits_strangers(&self, history: History) -> bool {
        self.known.read().strangers(history).next().is_some()
    }

    pub fn vouch_for(&self, peers: &[Peer]) {
        let (_, rumoured) = self.known.read().rumoured.clone();
        peers.iter().filter(|peer| rumoured.contains(peer)).for_each(|peer| _ = self.add_hint(*peer));
    }

    pub fn hear(&self, report: &Report) {
        let Some(history) = report.history else { return };
        self.learn(history, &report.committed, &report.newest);
        let mut known = self.known.write();
        let lists = known.lists.entry(history).or_default();
        lists.departed.extend(report.departed.iter().filter(|key| lists.committed.get_node(key).is_none()));
    }

    pub fn learn(&self, history: History, committed: &Members, newest: &Members) {
        let mut known = self.known.write();
        let lists = known.lists.entry(history).or_default();
        if committed.log_id() > lists.committed.log_id() {
            raft::note_departures(&mut lists.departed, &lists.committed, committed);
        }
        for (held, heard) in [(&mut lists.committed, committed), (&mut lists.newest, newest)] {
            if heard.log_id() > held.log_id() {
                *held = heard.clone();
            }
        }
    }

    /// The address of a member, or of a node that is joining.
    pub fn member(&self, key: &PublicKey) -> Option<Peer> {
        self.known.read().nodes().find(|peer| peer.key == *key)
    }

    /// Whether a key may ask for a report.
    pub fn may_ask(&self, key: &PublicKey) -> bool {
        self.everyone().iter().any(|peer| peer.key == *key)
    }

    /// The other members, as far as they are known.
    pub fn others(&self) -> Vec<Peer> {
        let others: BTreeSet<_> = self.known.read().nodes().filter(|peer| peer.key != self.own).collect();
        others.into_iter().collect()
    }

    pub fn has_other_voters(&self) -> bool {
        self.known.read().committed().is_some_and(|members| raft::voters(members).any(|voter| voter.key != self.own))
    }

    /// The others in any history, and those named in the settings, which this disk may be too old to know.
    pub fn everyone(&self) -> BTreeSet<Peer> {
        let known = self.known.read();
        let all = known.lists.values().flat_map(Lists::nodes).chain(known.hints.iter().copied());
        all.filter(|peer| peer.key != self.own).collect()
    }

    pub fn excuse(&self, dead: PublicKey) {
        let mut known = self.known.write();
        known.excused.insert(dead);
        known.waiting_for.retain(|peer| peer.key != dead);
    }

    pub fn is_excused(&self, key: &PublicKey) -> bool {
        self.known.read().excused.contains(key)
    }

    /// Notes which other voters are still awaited. Returns whether none is, and this replica is a voter itself.
    pub fn wait_for_voters_but(&self, done: &[PublicKey]) -> bool {
        let known = &mut *self.known.write();
        let Some(lists) = known.history.and_then(|history| known.lists.get(&history)) else { return false };
        let voters: BTreeSet<_> = raft::voters(&lists.committed).chain(raft::voters(&lists.newest)).collect();
        let is_awaited = |key| key != self.own && !done.contains(&key) && !known.excused.contains(&key);
        known.waiting_for = voters.iter().copied().filter(|peer| is_awaited(peer.key)).collect();
        known.waiting_for.is_empty() && voters.iter().any(|peer| peer.key == self.own)
    }

    /// What the survey under way is waiting for.
    pub fn phase(&self) -> Phase {
        let known = self.known.read();
        if known.is_divided { Phase::Divided } else { Phase::Recovering { waiting_for: known.waiting_for.clone() } }
    }

    /// Asks until every other voter has answered, and a majority is on one history. It keeps asking those that have
    /// answered, since their answers may prove too early, and they may drop a dead peer.
    pub async fn survey(&self, node: &Node) -> Survey {
        let mut answers = BTreeMap::<PublicKey, Answer>::new();
        // The line that each peer last answered by, and when it first did.
        let mut lines = BTreeMap::<Peer, (Line, Instant)>::new();
        let (mut asking, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        let ask = async |peer, pause| {
            tokio::time::sleep(pause).await;
            (peer, Instant::now(), node.call_with_line(peer, &Inquire(self.run), ASK_TIMEOUT).await)
        };
        let history = loop {
            if let Some(history) = self.decide(&answers) {
                break history;
            }
            let new = self.everyone().into_iter().filter(|peer| asking.insert(*peer));
            calls.extend(new.map(|peer| ask(peer, Duration::ZERO)));
            let Some((peer, asked, reply)) = calls.next().await else {
                tokio::time::sleep(ASK_AGAIN).await;
                continue;
            };
            if let Ok((report, line)) = reply {
                self.hear(&report);
                let same_run = lines.get(&peer).filter(|(known, _)| *known == line);
                let running_since = same_run.map_or_else(Instant::now, |(_, since)| *since);
                lines.insert(peer, (line, running_since));
                answers.insert(peer.key, Answer { report, asked, running_since });
            }
            calls.push(ask(peer, ASK_AGAIN));
        };
        let known = self.known.read();
        let of_members = answers.iter().filter(|(key, _)| known.lists[&history].has(key));
        let reports = of_members.map(|(_, answer)| &answer.report).filter(|report| report.history == Some(history));
        let reports: Vec<_> = reports.collect();
        Survey {
            history,
            term: reports.iter().map(|report| report.term).max().unwrap_or(0),
            last: reports.iter().filter_map(|report| report.last).max(),
            sound: reports.iter().filter(|report| report.is_sound).count(),
        }
    }

    /// The history whose voters have all answered, and of which most are on it.
    fn decide(&self, answers: &BTreeMap<PublicKey, Answer>) -> Option<History> {
        let known = &mut *self.known.write();
        let is_own = |history: History| known.history == Some(history);
        let mut open: Vec<_> = known.lists.iter().filter(|(it, lists)| is_own(**it) || lists.has(&self.own)).collect();
        open.retain(|(_, lists)| lists.committed.log_id().is_some());
        if open.len() > 1 {
            // One disk is no majority against others that count it as a member.
            open.retain(|(_, lists)| lists.nodes().any(|peer| peer.key != self.own));
        }
        let (mut won, mut waiting_for) = (Vec::new(), BTreeSet::new());
        for &(&history, lists) in &open {
            let missing = self.missing(history, known, answers);
            let on = |peer: Peer| answers.get(&peer.key).map_or(known.history, |answer| answer.report.history);
            let voters = raft::voters(&lists.committed).filter(|peer| !known.excused.contains(&peer.key));
            let disks: Vec<_> = voters.map(on).collect();
            let holders = disks.iter().filter(|disk| **disk == Some(history)).count();
            // Half of a group has all that any majority of it confirmed.
            let unopposed = holders == disks.iter().flatten().count();
            if missing.is_empty() && 2 * holders + usize::from(unopposed) > disks.len() {
                won.push((holders, is_own(history), history));
            }
            waiting_for.extend(missing);
        }
        known.is_divided = !open.is_empty() && won.is_empty() && waiting_for.is_empty();
        known.waiting_for = waiting_for.into_iter().collect();
        won.into_iter().max().map(|(.., history)| history)
    }

    /// The other voters of a history, or of a change to it, that have not answered since they all ran.
    fn missing(&self, history: History, known: &Known, answers: &BTreeMap<PublicKey, Answer>) -> Vec<Peer> {
        let lists = &known.lists[&history];
        let reports = answers.values().map(|answer| &answer.report).filter(|report| report.history == Some(history));
        let changes = reports.map(|report| &report.newest).chain([&lists.newest]);
        let groups = changes.filter(|change| change.log_id() > lists.committed.log_id()).chain([&lists.committed]);
        let mut needed: BTreeSet<_> = groups.flat_map(raft::voters).filter(|peer| peer.key != self.own).collect();
        // These voters' disks may all be from before the group grew, and any node that is named may have a vote by now.
        // If they are no majority of them all, that takes only a minority of old disks, so the rest must answer too.
        let named = raft::nodes(&lists.newest).chain(known.hints.iter().copied());
        let is_other = |peer: &Peer| peer.key != self.own && needed.iter().all(|voter| voter.key != peer.key);
        // One that is older than a member, and is none itself, has left, although 0.5.0 kept no record of that.
        let older = &self.by_age[..self.by_age.iter().rposition(|key| lists.has(key)).unwrap_or(0)];
        let has_left = |key| lists.departed.contains(&key) || older.contains(&key) && !lists.has(&key);
        let rest = BTreeSet::from_iter(named.filter(|peer| is_other(peer) && !has_left(peer.key)));
        if rest.len() > needed.len() {
            needed.extend(rest);
        }
        needed.extend(known.strangers(history));
        needed.retain(|peer| !known.excused.contains(&peer.key));
        let all_ran = needed.iter().filter_map(|peer| answers.get(&peer.key)).map(|answer| answer.running_since).max();
        let is_missing = |peer: &Peer| answers.get(&peer.key).is_none_or(|answer| Some(answer.asked) <= all_ran);
        needed.into_iter().filter(is_missing).collect()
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
            Report { history: Some(History::default()), term, is_sound: true, ..Report::default() }
        };
        node.serve(|_| true, move |_, Inquire(_)| answer(shared.clone()));
        script
    }

    /// How many the first of the last group waits for, once it has heard of these groups in turn.
    fn awaited_after(groups: &[Vec<u8>], named: u8, oldest_first: bool) -> usize {
        let peer = |number| Peer { key: PublicKey([number; 32]), address: ([192, 0, 2, number], 1).into() };
        let own = peer(groups.last().unwrap()[0]).key;
        let roll = Roll::new(own, Some(History::default()), (0..named).map(peer).collect(), oldest_first);
        for (index, group) in (0..).zip(groups) {
            let voters = BTreeMap::from_iter(group.iter().copied().map(peer).map(|peer| (peer.key, peer.address)));
            let voters = openraft::Membership::new(vec![voters.keys().copied().collect()], voters).unwrap();
            let members = Members::new(Some(raft::log_id(0, index)), voters);
            roll.learn(History::default(), &members, &members);
        }
        roll.missing(History::default(), &roll.known.read(), &BTreeMap::new()).len()
    }

    /// The same for groups of the oldest, of these sizes.
    fn awaited(sizes: &[u8], named: u8) -> usize {
        awaited_after(&Vec::from_iter(sizes.iter().map(|&size| Vec::from_iter(0..size))), named, true)
    }

    #[test]
    fn none_that_is_older_than_a_member_is_taken_for_a_newer_one() {
        let awaited = |group: &[u8], named, oldest_first| awaited_after(&[group.into()], named, oldest_first);
        assert_eq!([awaited(&[3, 4, 5], 6, true), awaited(&[2], 3, true), awaited(&[0, 4], 5, true)], [2, 0, 1]);
        assert_eq!([awaited(&[3, 4, 5], 6, false), awaited(&[1], 4, true), awaited(&[1, 2], 6, true)], [5, 2, 4]);
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_none_is_awaited_that_an_old_release_removed_as_the_newest() {
        assert_eq!(awaited(&[3], 6), 2, "a known issue: it looks like a disk from before the group grew");
    }

    #[test]
    fn voters_wait_for_the_others_that_are_named_unless_they_are_a_majority_of_them_all() {
        assert_eq!([awaited(&[1], 2), awaited(&[2], 4), awaited(&[2], 5), awaited(&[3], 7)], [1, 3, 4, 6]);
        assert_eq!([awaited(&[2], 3), awaited(&[3], 5), awaited(&[5, 2], 5)], [1, 2, 1]);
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
        let roll = Roll::new(own.peer().key, Some(History::default()), Vec::new(), false);
        roll.learn(History::default(), &members, &members);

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
