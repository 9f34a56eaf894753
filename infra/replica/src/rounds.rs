//! Rounds of the witnesses, by which a state is known to be the group's whatever becomes of its disks.
//!
//! The leader swaps its last applied entry and its machine's head into a quorum's registers, in place of ancestors only.
//! Any two quorums share a witness that has not gone back, so of two states that have had a round, one extends the other.
//!
//! A follower's round is the leader's, once the leader has found the follower's state to be an ancestor of its own.

use std::sync::Arc;
use std::time::Duration;

use alibi_records::witness::{EntryId, Register};
use alibi_rpc::{Call, next_beat};
use alibi_witness::{MAX_HEAD, Proposal};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout};

use crate::epoch::Within;
use crate::member::Member;
use crate::state::AnyMachine;
use crate::{Epoch, Unavailable, gathering, raft};

const ROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// So many may be under way, so that a caller seldom waits for another's round before its own.
const ROUNDS_AT_ONCE: usize = 4;
/// What nobody waits for is witnessed this soon.
const UNASKED_EVERY: Duration = Duration::from_millis(250);
/// A witness that has gone back is mended this soon, even by a group that is idle.
const IDLE_EVERY: Duration = Duration::from_secs(5);
/// For so long after it has caught up, a leader's first round waits for the slowest witness. A later leader follows one that did.
const JUST_STARTED: Duration = Duration::from_secs(5);
const SLOWEST_WITNESS: Duration = Duration::from_secs(1);
/// More than all witnesses hold at once. A leader that was deposed unawares keeps seeing new values.
const MOST_LACKING: usize = 64;

/// Asks the leader for a round that covers a follower's state: so many entries, with this head.
#[derive(Serialize, Deserialize)]
pub(crate) struct Cover {
    entries: u64,
    head: Vec<u8>,
}

impl Call for Cover {
    const NAME: &'static str = "replica.cover";
    const MAX_REQUEST: usize = 2 * MAX_HEAD;
    type Reply = Result<(), Unavailable>;
}

impl Member {
    /// Returns after a round that began after this call.
    pub async fn witnessed(&self) -> Result<(), Unavailable> {
        let ((waiter, outcome), filling) = (oneshot::channel(), self.roll.fillings());
        self.raft()?;
        self.rounds.waiting.lock().push(waiter);
        self.rounds.wanted.notify_one();
        let outcome = timeout(3 * ROUND_TIMEOUT, outcome).await.map_err(|_| Unavailable::NoWitnesses)?;
        outcome.ok().filter(|_| self.roll.fillings() == filling).ok_or(Unavailable::CatchingUp)?
    }

    pub async fn make_rounds(self: &Arc<Self>) {
        let (mut under_way, mut due) = (FuturesUnordered::new(), Instant::now());
        loop {
            let wanted = async move {
                if Instant::now() < due {
                    sleep_until(due).await;
                }
                self.rounds.wanted.notified().await;
            };
            tokio::select! {
                () = wanted, if under_way.len() < ROUNDS_AT_ONCE => {}
                Some(()) = under_way.next() => continue,
            }
            let waiting = std::mem::take(&mut *self.rounds.waiting.lock());
            due = Instant::now() + gathering(waiting.len());
            under_way.extend((!waiting.is_empty()).then_some(async move {
                let outcome = self.by_leader_or(self.round(), self.is_registered()).await;
                waiting.into_iter().for_each(|waiter| drop(waiter.send(outcome.clone())));
            }));
        }
    }

    /// As leader, keeps every witness up to date with what no caller waits for.
    pub async fn witness_unasked(self: &Arc<Self>) {
        let (mut failed, mut last_round) = (false, Instant::now());
        loop {
            next_beat(UNASKED_EVERY).await;
            if self.is_caught_up() {
                self.rounds.caught_up.get_or_init(Instant::now);
            }
            let _ = self.own_up().await;
            let (applied, held) =
                (self.state.position().map(raft::entry_id), self.roll.sighting().and_then(|it| it.held));
            let is_current = held.is_some_and(|held| matches!(&held.now[..], [value] if value.committed == applied));
            if self.own_term().is_ok() && (!is_current || last_round.elapsed() >= IDLE_EVERY) {
                let outcome = self.witnessed().await;
                if outcome == Err(Unavailable::NoWitnesses) && !failed {
                    tracing::warn!("no quorum of the witnesses takes this leader's state");
                }
                (failed, last_round) = (outcome.is_err(), Instant::now());
            }
        }
    }

    /// Commits the record of each loss that a witness has shown.
    ///
    /// A witness's value was committed, so only a group that has gone back lacks it in a read that is confirmed later.
    async fn own_up(self: &Arc<Self>) -> Result<(), Unavailable> {
        let lacking = self.rounds.proposing.lock().lacking.clone();
        for value in lacking {
            if self.own_term().is_ok() && self.roll.epoch() == Some(value.epoch) {
                let (raft, confirmed) = (self.raft()?, self.read_index().await?);
                self.await_applied(|| self.state.position().next_index() >= confirmed).await?;
                let (member, head) = (self.clone(), value.head.clone());
                let compare = move || member.state.inspect(|machine, _, _| machine.admission(&head))?.ok();
                if let Some(command) = spawn_blocking(compare).await.ok().flatten().ok_or(Unavailable::CatchingUp)? {
                    let written = timeout(ROUND_TIMEOUT, raft.client_write(raft::Command(command.into()))).await;
                    written.ok().and_then(Result::ok).ok_or(Unavailable::NoQuorum)?;
                    tracing::error!("a witness holds what the group lacks, so the group has gone back");
                }
            }
            self.rounds.proposing.lock().lacking.retain(|other| *other != value);
        }
        Ok(())
    }

    async fn round(self: &Arc<Self>) -> Result<(), Unavailable> {
        let epoch = self.roll.epoch().ok_or(Unavailable::CatchingUp)?;
        match self.own_term() {
            Ok(term) => self.swap(epoch, term).await,
            Err(Unavailable::NotLeader(Some(leader))) => {
                let member = self.clone();
                let own = move || {
                    member.state.inspect(|it, applied, _| Cover { entries: applied.next_index(), head: it.account() })
                };
                let cover = spawn_blocking(own).await.ok().flatten().ok_or(Unavailable::CatchingUp)?;
                let answer = self.node.call(leader, &Within(epoch, cover), 2 * ROUND_TIMEOUT).await;
                answer.map_err(|_| Unavailable::NoQuorum)?
            }
            Err(_) => Err(Unavailable::NoQuorum),
        }
    }

    pub async fn cover(self: Arc<Self>, Cover { entries, head }: Cover) -> Result<(), Unavailable> {
        self.own_term()?;
        self.await_applied(|| self.state.position().next_index() >= entries).await?;
        let member = self.clone();
        match spawn_blocking(move || member.state.inspect(|machine, _, _| machine.extends(&head))).await {
            Ok(Some(Ok(true))) => self.witnessed().await,
            _ => Err(Unavailable::CatchingUp),
        }
    }

    async fn swap(self: &Arc<Self>, epoch: Epoch, term: u64) -> Result<(), Unavailable> {
        self.await_applied(|| self.state.position().is_some_and(|id| raft::term_of(id) >= term)).await?;
        let member = self.clone();
        let propose = move |held: &[Register]| member.proposal_after(epoch, term, held);
        let first = propose.clone();
        let proposal = spawn_blocking(move || first(&[])).await.ok().flatten().ok_or(Unavailable::CatchingUp)?;
        let offered = (proposal.series, proposal.value.committed);
        let swapped = self.register.swap(&self.roll.to_pass_on(epoch), proposal, propose, ROUND_TIMEOUT).await;
        swapped
            .inspect_err(|error| tracing::debug!(%error, "a round of the witnesses failed"))
            .or(Err(Unavailable::NoWitnesses))?;
        // The quickest witnesses may share their hosts with the group, and have started on old disks beside it.
        let has_just_started = self.rounds.caught_up.get().is_none_or(|since| since.elapsed() < JUST_STARTED);
        if has_just_started && self.rounds.proposing.lock().witnessed.is_none() {
            let (member, values) = (self.clone(), self.register.values_at_each(epoch, SLOWEST_WITNESS).await);
            let compare = move || {
                member.state.inspect(|it, _, _| values.iter().filter(|value| !member.is_on_record(it, value)).count())
            };
            if spawn_blocking(compare).await.ok().flatten() != Some(0) {
                return self.own_up().await.and(Err(Unavailable::CatchingUp));
            }
        }
        self.rounds.proposing.lock().witnessed = Some(offered);
        Ok(())
    }

    /// Whether the machine has all of a value, or has recorded its loss. If not, [`Self::own_up`] will see to it.
    fn is_on_record(&self, machine: &dyn AnyMachine, value: &Register) -> bool {
        let admission = value.committed.map_or(Ok(None), |_| machine.admission(&value.head));
        let lacking = &mut self.rounds.proposing.lock().lacking;
        if matches!(admission, Ok(Some(_))) && lacking.len() < MOST_LACKING && !lacking.contains(value) {
            lacking.push(value.clone());
        }
        matches!(admission, Ok(None))
    }

    async fn await_applied(&self, is_far_enough: impl Fn() -> bool) -> Result<(), Unavailable> {
        let mut applied = self.state.applied();
        let waited = timeout(ROUND_TIMEOUT, applied.wait_for(|_| is_far_enough())).await;
        waited.map(drop).map_err(|_| Unavailable::NoQuorum)
    }

    /// This replica's state as a value, if it descends from these, and its last entry is of the term that it leads.
    ///
    /// It need not descend from a value that is no further on than one of its own that was witnessed. Such a value is an
    /// ancestor, or else of a fork that holds nothing witnessed which this state lacks. But more witnesses may have gone
    /// back than is allowed for, so a fork stays until the machine has recorded its loss.
    fn proposal_after(&self, epoch: Epoch, term: u64, held: &[Register]) -> Option<Proposal> {
        let proposal = self.state.inspect(|machine, applied, members| {
            let entry = raft::entry_id(applied.filter(|id| raft::term_of(*id) == term)?);
            let series = self.rounds.process.wrapping_add(self.roll.fillings());
            let witnessed =
                self.rounds.proposing.lock().witnessed.filter(|(of, _)| *of == series).and_then(|(_, id)| id);
            let is_ancestor = |value: &Register| {
                let is_before = |id: EntryId| id <= entry && id.index <= entry.index;
                value.committed.is_none_or(|id| is_before(id) && machine.extends(&value.head).unwrap_or(false))
            };
            let may_go = |value: &Register| {
                is_ancestor(value)
                    || witnessed.is_some() && self.is_on_record(machine, value) && value.committed <= witnessed
            };
            (self.roll.epoch() == Some(epoch) && held.iter().all(may_go)).then_some(())?;
            let (head, mut proposing) = (machine.account(), self.rounds.proposing.lock());
            proposing.proposals += 1;
            // An intent ends only once its change is in the log, so the intent is read first.
            let intent = proposing.intent.clone().filter(|(of, _)| *of == term).map(|(_, voters)| voters);
            let logged = self.wal.suffix().range(entry.index + 1..).rev().find_map(raft::members_of);
            let mut sets = raft::sets(members).into_iter().chain(logged.iter().flat_map(raft::sets)).chain(intent);
            let voters = sets.next()?;
            let mut next = Vec::from_iter(sets.filter(|set| *set != voters).flatten());
            next.sort();
            next.dedup();
            let value = Register { epoch, voters, next, committed: Some(entry), head };
            Some(Proposal { value, series, number: proposing.proposals })
        });
        proposal.flatten()
    }
}
