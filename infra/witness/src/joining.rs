//! Handing the registers from one set of witnesses to the next.
//!
//! A new witness copies all that a quorum of the old set holds, has its set [chosen](crate::election), and then *seals* a
//! quorum of the old set with it. A sealed witness takes no more writes for the old set. Writes go on until then, so the first
//! copy is not enough: every member of the new set, kept ones too, counts only once it has copied from a sealed quorum, or
//! from a member that has. It is then like any member that has missed some writes.
//!
//! Disks of release 0.7.0 may have been sealed by rival sets of one generation. At most one has sealed a quorum, and a
//! witness leaves a set that never can.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_records::witness::{Answer, Question, Standing, WitnessSet};
use alibi_rpc::Node;
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::calls::Read;
use crate::election::{Ballot, Vote};
use crate::notebook::Notebook;
use crate::registers::Registers;
use crate::store::Store;

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A witness that was down during a change, or whose disk is from before it, hears of it this soon.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn announce(node: Node, store: Arc<Store<Registers>>, superseded: Vec<Peer>) {
    loop {
        let next = sleep(ANNOUNCE_EVERY);
        let standing = store.with(|registers| registers.standing.clone()).await;
        if let Some(Standing { set, .. }) = standing.ok().filter(Standing::serves) {
            let changed = set.members.iter().chain(&set.previous).filter(|_| set.generation > 0);
            let peers = BTreeSet::from_iter(changed.chain(&superseded).copied());
            let read = Read { question: Question::fresh(None), seal: Some(set) };
            join_all(peers.into_iter().map(|peer| node.call(peer, &read, ANNOUNCE_EVERY))).await;
        }
        next.await;
    }
}

/// Fills in the notes that this witness has missed or lost. So a change of the set finds few left to copy.
pub(crate) async fn share_notes(node: Node, store: Arc<Store<Registers>>, notes: Arc<Notebook>) {
    loop {
        sleep(ANNOUNCE_EVERY).await;
        let standing = store.with(|registers| registers.standing.clone()).await;
        if let Some(Standing { set, .. }) = standing.ok().filter(Standing::serves) {
            let others = set.members.iter().filter(|other| other.key != node.peer().key);
            join_all(others.map(|other| timeout(ASK_TIMEOUT, notes.copy(&node, &set, *other)))).await;
        }
    }
}

/// A witness that serves has nothing to do until it is `sealed`.
pub(crate) async fn keep_in_step(node: Node, store: Arc<Store<Registers>>, notes: Arc<Notebook>, sealed: Arc<Notify>) {
    let (mut compared, mut round) = (Instant::now(), 0);
    loop {
        let step = async {
            let standing = store.with(|registers| registers.standing.clone()).await?;
            let Standing { set, .. } = &standing;
            let own = node.peer().key;
            if standing.serves() {
                return Ok(true);
            }
            // Looking for a rival waits for every old witness, dead ones too, so joining comes first.
            let serves = set.has(&own)
                && (standing.copied.is_some() || prepare(&node, &store, &notes, set, &mut round).await?)
                && join(&node, &store, &notes, set).await?;
            if !serves && compared.elapsed() >= ANNOUNCE_EVERY && set.previous.iter().any(|peer| peer.key == own) {
                yield_to_rival(&node, &store, &standing).await?;
                compared = Instant::now();
            }
            io::Result::Ok(false)
        };
        match step.await {
            Ok(true) => sealed.notified().await,
            Ok(false) => sleep(LOOK_EVERY).await,
            Err(error) => {
                tracing::error!(%error, "cannot copy or write the registers");
                sleep(ASK_TIMEOUT).await;
            }
        }
    }
}

/// For a new witness: all that can be done while the old set serves. Returns whether its own may now seal that.
async fn prepare(
    node: &Node,
    store: &Arc<Store<Registers>>,
    notes: &Arc<Notebook>,
    set: &WitnessSet,
    round: &mut u64,
) -> io::Result<bool> {
    let Some(answers) = ask(node, set, false, |answers| may_seal(set, answers)).await else { return Ok(false) };
    let is_chosen = is_whole(set, &answers) || count(&set.previous, &answers, |it| it.set == *set) > 0;
    if !is_chosen && count(&set.previous, &answers, |it| it.set.generation >= set.generation) > 0 {
        return Err(io::Error::other("another change of the witnesses came first, so this witness will never serve"));
    }
    copy(node, store, notes, set, answers).await?;
    if is_chosen {
        return Ok(true);
    }
    // A copy can take long, and a witness may have been lost meanwhile.
    if let Some(chosen) = elect(node, set, round).await
        && ask(node, &chosen, false, |answers| may_seal(&chosen, answers)).await.is_some()
    {
        if chosen == *set {
            return Ok(true);
        }
        // No other set can follow, and the witness that proposed this one may be gone.
        ask(node, &chosen, true, |answers| is_whole(&chosen, answers)).await;
    }
    sleep(ASK_TIMEOUT.mul_f64(rand::random())).await;
    Ok(false)
}

/// The set that is chosen in this one's generation, if one ballot above `round` settles that.
async fn elect(node: &Node, set: &WitnessSet, round: &mut u64) -> Option<WitnessSet> {
    let (ballot, mut accept) = (Ballot { round: *round + 1, tag: rand::random() }, None);
    for _ in 0..2 {
        let (vote, mut pledges) = (Vote { own: set.clone(), ballot, accept: accept.take() }, Vec::new());
        let mut calls: FuturesUnordered<_> = set.previous.iter().map(|it| node.call(*it, &vote, ASK_TIMEOUT)).collect();
        while accept.is_none() {
            pledges.extend(calls.next().await?.inspect(|pledge| *round = pledge.promised.round.max(*round)));
            accept = vote.outcome(&pledges);
        }
    }
    accept
}

/// Returns whether it could.
async fn join(node: &Node, store: &Arc<Store<Registers>>, notes: &Arc<Notebook>, set: &WitnessSet) -> io::Result<bool> {
    let Some(answers) = ask(node, set, true, |answers| is_whole(set, answers)).await else { return Ok(false) };
    copy(node, store, notes, set, answers).await?;
    let finish = |standing: &mut Standing| {
        if standing.set.founded == set.founded {
            standing.copied = Some(set.generation);
        }
    };
    store.with(|registers| finish(&mut registers.standing)).await?;
    tracing::info!(generation = set.generation, "this witness has copied the registers, and serves the new set");
    Ok(true)
}

fn count(of: &[Peer], answers: &[Answer], counts: impl Fn(&Standing) -> bool) -> usize {
    answers.iter().filter(|it| counts(&it.standing) && of.iter().any(|peer| peer.key == it.witness)).count()
}

fn is_quorum(of: &[Peer], answers: &[Answer], counts: impl Fn(&Standing) -> bool) -> bool {
    count(of, answers, counts) >= WitnessSet::quorum_of(of.len())
}

/// Whether these answers hold all that the old set has confirmed, and all that it took over in its turn.
fn has_old(set: &WitnessSet, answers: &[Answer], counts: impl Fn(&Standing) -> bool) -> bool {
    let has_served = |it: &Standing| it.copied.is_some_and(|copied| copied + 1 >= set.generation);
    is_quorum(&set.previous, answers, counts) && count(&set.previous, answers, has_served) > 0
}

/// Whether these answers hold all that will ever be confirmed before the set.
fn is_whole(set: &WitnessSet, answers: &[Answer]) -> bool {
    has_old(set, answers, |it| it.set == *set) || count(&set.members, answers, |it| it.set == *set && it.serves()) > 0
}

/// Sealing stops the old set, so it waits until enough of the new one run.
fn may_seal(set: &WitnessSet, answers: &[Answer]) -> bool {
    is_whole(set, answers) || has_old(set, answers, |_| true) && is_quorum(&set.members, answers, |_| true)
}

async fn yield_to_rival(node: &Node, store: &Arc<Store<Registers>>, standing: &Standing) -> io::Result<()> {
    let answers = ask(node, &standing.set, false, |answers| winner(&standing.set, answers).is_some()).await;
    let Some(rival) = answers.and_then(|answers| winner(&standing.set, &answers)) else { return Ok(()) };
    tracing::warn!("two changes of the witnesses were begun at once, and this witness goes over to the other");
    let taken = store.with(|registers| {
        if registers.standing == *standing {
            registers.standing.set = rival;
        }
    });
    taken.await
}

/// The rival that has sealed a quorum. Or else the highest, if those above this set leave it too few: a witness goes
/// over to a lower set only once that has won.
fn winner(set: &WitnessSet, answers: &[Answer]) -> Option<WitnessSet> {
    let sealed = answers.iter().filter(|answer| set.previous.iter().any(|peer| peer.key == answer.witness));
    let rivals = sealed.map(|answer| &answer.standing.set).filter(|it| it.generation == set.generation && *it != set);
    let quorum = WitnessSet::quorum_of(set.previous.len());
    let won = rivals.clone().find(|rival| rivals.clone().filter(|it| it == rival).count() >= quorum);
    let higher = rivals.clone().filter(|rival| rival.members > set.members);
    // A witness on an old disk may have been sealed by both.
    let is_served = answers.iter().any(|answer| answer.standing.set == *set && answer.standing.serves());
    let has_lost = higher.clone().count() > set.previous.len() - quorum && !is_served;
    let all_answered = set.previous.iter().all(|peer| answers.iter().any(|answer| answer.witness == peer.key));
    won.or(higher.max_by_key(|rival| &rival.members).filter(|_| has_lost && all_answered)).cloned()
}

/// Whatever any witness of this founding holds was committed, so more answers do no harm.
async fn copy(
    node: &Node,
    store: &Arc<Store<Registers>>,
    notes: &Arc<Notebook>,
    set: &WitnessSet,
    answers: Vec<Answer>,
) -> io::Result<()> {
    let has_answered = |peer: &&Peer| peer.key != node.peer().key && answers.iter().any(|it| it.witness == peer.key);
    let others = BTreeSet::from_iter(set.members.iter().chain(&set.previous).filter(has_answered));
    try_join_all(others.into_iter().map(|other| notes.copy(node, set, *other))).await?;
    let groups = answers.into_iter().flat_map(|answer| answer.groups);
    store.with(|registers| groups.for_each(|(group, held)| registers.absorb(group, held))).await
}

/// Asks both sets once, until the answers are enough. The other calls go on, so that a far witness is sealed too.
async fn ask(node: &Node, set: &WitnessSet, seal: bool, is_enough: impl Fn(&[Answer]) -> bool) -> Option<Vec<Answer>> {
    let read = Arc::new(Read { question: Question::fresh(None), seal: seal.then(|| set.clone()) });
    let call = |peer| {
        let (node, read) = (node.clone(), read.clone());
        tokio::spawn(async move { node.call(peer, &*read, ASK_TIMEOUT).await })
    };
    let peers = BTreeSet::from_iter(set.members.iter().chain(&set.previous).copied());
    let (mut calls, mut answers) = (FuturesUnordered::from_iter(peers.into_iter().map(call)), Vec::<Answer>::new());
    while let Some(answer) = calls.next().await {
        let is_new = |answer: &Answer| answers.iter().all(|other| other.witness != answer.witness);
        answers.extend(answer.ok()?.ok().filter(|answer| answer.standing.set.founded == set.founded && is_new(answer)));
        if is_enough(&answers) {
            return Some(answers);
        }
    }
    None
}
