//! A replica's writes to its group's register, and to its topics.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, codec};
use alibi_records::witness::{Answer, Epoch, GroupName, Held, Reading, Register, WitnessSet};
use serde::Serialize;

use crate::calls::{Outcome, Pass, Swap, Turn, Write, Written};
use crate::client::{counted, merged};
use crate::notes::{Add, BATCH_BYTES, Batch};
use crate::{Error, Topic, Witnesses};

/// A replica's handle on its own group's register.
#[derive(Clone)]
pub struct Writer {
    witnesses: Witnesses,
    group: GroupName,
}

/// A value for the register.
pub struct Proposal {
    pub value: Register,
    /// Within a series, which no other writer shares, a value must descend from every one with a lower number.
    pub series: u64,
    pub number: u64,
}

impl Writer {
    /// `signer` is the key with which the group signs its snapshots or checkpoints.
    pub fn new(mut witnesses: Witnesses, group: GroupName, signer: &Identity) -> Self {
        witnesses.pass = Some(Pass::new(signer, group, witnesses.node.peer().key));
        Self { witnesses, group }
    }

    pub fn group(&self) -> GroupName {
        self.group
    }

    pub async fn read(&self, timeout: Duration) -> Result<Reading, Error> {
        self.witnesses.read(self.group, timeout).await
    }

    /// The answers of all that serve in this set, and not only of the quickest quorum.
    pub async fn read_each(&self, set: &WitnessSet, timeout: Duration) -> Vec<Answer> {
        let answers = self.witnesses.each(timeout).await.into_iter().filter_map(|(_, answer)| answer.ok());
        answers.filter(|answer| answer.standing.set == *set && answer.standing.serves()).collect()
    }

    /// What any witness that answers holds of this epoch.
    pub async fn values_at_each(&self, epoch: Epoch, timeout: Duration) -> Vec<Register> {
        let answers = self.witnesses.each(timeout).await.into_iter().filter_map(|(_, answer)| answer.ok());
        let values = answers.filter_map(|answer| Some(answer.held(self.group)?.now.clone())).flatten();
        values.filter(|value| value.epoch == epoch).collect()
    }

    /// Has a quorum hold all the barred replicas that are `known`, and returns what it holds then.
    pub async fn bar(&self, known: &Held, timeout: Duration) -> Result<Held, Error> {
        self.witnesses.write(self.write(known), timeout).await
    }

    /// Returns once a quorum holds this value, or a later one of its series, in place of ancestors of it.
    ///
    /// If a witness holds values of another series, `check` is given them. It returns a value that descends from them
    /// and from the proposal, if there is one. It may block.
    pub async fn swap(
        &self,
        known: &Held,
        proposal: Proposal,
        check: impl Fn(&[Register]) -> Option<Proposal> + Send + Sync + 'static,
        timeout: Duration,
    ) -> Result<Held, Error> {
        let write = Write { swap: Some(proposal.after(Vec::new())), ..self.write(known) };
        let (node, check) = (self.witnesses.node.clone(), Arc::new(check));
        let swap = move |peer| {
            let (node, write, check) = (node.clone(), write.clone(), check.clone());
            async move {
                let first = node.call(peer, &write, timeout).await;
                let Ok(Written { outcome: Outcome::Unchecked, held: Some(Held { now, .. }), .. }) = &first else {
                    return counted(first);
                };
                let values = now.clone();
                match tokio::task::spawn_blocking(move || Some(check(&values)?.after(values))).await {
                    Ok(swap @ Some(_)) => counted(node.call(peer, &Write { swap, ..write }, timeout).await),
                    _ => counted(first),
                }
            }
        };
        Ok(merged(self.witnesses.gather(timeout, swap).await?.1))
    }

    /// Returns once a quorum has these notes on disk. Each may take [`crate::MAX_NOTE`] bytes, and is kept once.
    pub async fn add<T: Serialize>(&self, topic: Topic, notes: &[T], timeout: Duration) -> Result<(), Error> {
        let mut notes = notes.iter().peekable();
        while notes.peek().is_some() {
            let (mut batch, mut bytes) = (Batch { topic, notes: Vec::new() }, 0);
            while let Some(note) = notes.next_if(|_| bytes < BATCH_BYTES) {
                let note = codec::encode(note);
                bytes += note.len() + 1;
                batch.notes.push(note);
            }
            self.add_batch(batch, timeout).await?;
        }
        Ok(())
    }

    async fn add_batch(&self, batch: Batch, timeout: Duration) -> Result<(), Error> {
        let (node, add) = (self.witnesses.node.clone(), Arc::new(Add { pass: self.witnesses.pass, batch }));
        let send = move |peer| {
            let (node, add) = (node.clone(), add.clone());
            let written = |(standing, is_allowed)| Written {
                standing,
                outcome: if is_allowed { Outcome::Done } else { Outcome::Denied },
                held: None,
            };
            async move { counted(node.call(peer, &*add, timeout).await.map(written)) }
        };
        self.witnesses.gather(timeout, send).await.map(drop)
    }

    fn write(&self, known: &Held) -> Write {
        let (group, pass) = (self.group, self.witnesses.pass);
        Write { group, epoch: known.epoch, moved: known.moved.clone(), pass, barred: known.barred.clone(), swap: None }
    }
}

impl Proposal {
    fn after(self, checked: Vec<Register>) -> Swap {
        Swap { value: self.value, turn: Turn { series: self.series, number: self.number }, checked }
    }
}
