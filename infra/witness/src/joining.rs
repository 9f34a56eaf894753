//! Handing the registers from one set of witnesses to the next.
//!
//! A new witness copies from a quorum of the old set, and then *seals* a quorum of it with the new set. A sealed witness
//! takes no more writes for the old set. Writes go on between those two steps, so the first copy is not enough: every
//! member of the new set, kept ones too, counts only once it has copied from a sealed quorum, or from a quorum of the new set.
//!
//! Two copies of the operator's folder may name rival sets of one generation, and each seal some witnesses. At most one
//! seals a quorum, and a witness leaves a set that never can.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_records::witness::{Answer, Question, Standing, WitnessSet};
use alibi_rpc::Node;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::calls::Read;
use crate::items::Items;
use crate::store::Store;

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A witness that was down during a change, or whose disk is from before it, hears of it this soon.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(3);

pub(crate) async fn keep_in_step(node: Node, store: Arc<Store>, items: Arc<Items>) {
    let mut announced = Instant::now();
    loop {
        let step = async {
            let standing = store.with(|registers| registers.standing.clone()).await?;
            let Standing { set, .. } = &standing;
            let (own, is_due) = (node.peer().key, announced.elapsed() >= ANNOUNCE_EVERY);
            if !standing.serves() && is_due && set.previous.iter().any(|peer| peer.key == own) {
                yield_to_rival(&node, &store, &standing).await?;
                announced = Instant::now();
            } else if !standing.serves() && set.has(&own) {
                join(&node, &store, &items, &standing).await?;
            } else if standing.serves() && set.generation > 0 && is_due {
                announced = Instant::now();
                let (node, set) = (node.clone(), set.clone());
                tokio::spawn(async move { ask(&node, &set, true, |_| false).await });
            }
            io::Result::Ok(())
        };
        if let Err(error) = step.await {
            tracing::error!(%error, "cannot copy or write the registers");
            sleep(ASK_TIMEOUT).await;
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn join(
    node: &Node,
    store: &Arc<Store>,
    items: &Arc<Items>,
    Standing { set, copied }: &Standing,
) -> io::Result<()> {
    let is_quorum = |of: &[Peer], answers: &[Answer], counts: &dyn Fn(&Standing) -> bool| {
        let counted = answers.iter().filter(|it| counts(&it.standing) && of.iter().any(|peer| peer.key == it.witness));
        counted.count() >= WitnessSet::quorum_of(of.len())
    };
    let has_old = |it: &Standing| it.copied.is_some_and(|copied| copied + 1 >= set.generation);
    let is_whole = |answers: &[Answer]| {
        is_quorum(&set.previous, answers, &|it| it.set == *set && has_old(it))
            || is_quorum(&set.members, answers, &|it| it.set == *set && it.serves())
    };
    if copied.is_none() {
        // Sealing stops the old set, so it waits until enough of the new one run.
        let may_seal = |answers: &[Answer]| {
            is_whole(answers)
                || is_quorum(&set.previous, answers, &has_old) && is_quorum(&set.members, answers, &|_| true)
        };
        let Some(answers) = ask(node, set, false, may_seal).await else { return Ok(()) };
        copy(store, set, answers, false).await?;
    }
    let Some(answers) = ask(node, set, true, is_whole).await else { return Ok(()) };
    let has_answered = |peer: &&Peer| peer.key != node.peer().key && answers.iter().any(|it| it.witness == peer.key);
    for other in BTreeSet::from_iter(set.members.iter().chain(&set.previous).filter(has_answered)) {
        items.copy(node, set, *other).await?;
    }
    copy(store, set, answers, true).await?;
    tracing::info!(generation = set.generation, "this witness has copied the registers, and serves the new set");
    Ok(())
}

async fn yield_to_rival(node: &Node, store: &Arc<Store>, standing: &Standing) -> io::Result<()> {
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
async fn copy(store: &Arc<Store>, set: &WitnessSet, answers: Vec<Answer>, is_whole: bool) -> io::Result<()> {
    let copied = store.with(|registers| {
        let groups = answers.into_iter().flat_map(|answer| answer.groups);
        groups.for_each(|(group, held)| registers.absorb(group, held));
        if is_whole {
            registers.standing.copied = Some(set.generation);
        }
    });
    copied.await
}

/// Asks both sets once, until the answers are enough.
async fn ask(node: &Node, set: &WitnessSet, seal: bool, is_enough: impl Fn(&[Answer]) -> bool) -> Option<Vec<Answer>> {
    let read = Read { question: Question::fresh(None), seal: seal.then(|| set.clone()) };
    let peers = BTreeSet::from_iter(set.members.iter().chain(&set.previous).copied());
    let mut calls: FuturesUnordered<_> = peers.into_iter().map(|peer| node.call(peer, &read, ASK_TIMEOUT)).collect();
    let mut answers = Vec::<Answer>::new();
    while let Some(answer) = calls.next().await {
        let is_new = |answer: &Answer| answers.iter().all(|other| other.witness != answer.witness);
        answers.extend(answer.ok().filter(|answer| answer.standing.set.founded == set.founded && is_new(answer)));
        if is_enough(&answers) {
            return Some(answers);
        }
    }
    None
}
