//! Reading the register, over and over, and stopping a replica that it shows to be out of its group.
//!
//! Nothing that is witnessed rests on this, since that has a [round](crate::rounds) of its own. What waits for no round
//! rests on a reading within the last [`TENURE`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use alibi_base::files;
use alibi_records::witness::{Answer, Reading, Register};
use alibi_rpc::next_beat;
use openraft::LogIdOptionExt;

use crate::member::Member;
use crate::raft;
use crate::recovery::ASK_AGAIN;
use crate::roll::Sighting;

const READ_TIMEOUT: Duration = Duration::from_secs(2);
const READ_EVERY: Duration = Duration::from_millis(500);

/// How long a replica takes its epoch to be in force after it has asked the witnesses. It is as long as a client's
/// lease, so that claims are saved for as long as an outage of the witnesses lets payload flow.
pub const TENURE: Duration = Duration::from_secs(30);

impl Member {
    /// A reading that began after a move shows that move, so this is false from one [`TENURE`] after it.
    pub fn is_in_force(&self) -> bool {
        let holds = |Sighting { asked, held }| {
            asked.elapsed() < TENURE && held.is_none_or(|held| Some(held.epoch) <= self.roll.epoch())
        };
        self.roll.sighting().is_some_and(holds)
    }

    pub async fn watch_register(self: &Arc<Self>) {
        loop {
            let asked = Instant::now();
            match self.lag.witnesses.time(self.register.read(READ_TIMEOUT)).await {
                Ok(reading) => self.heed(asked, reading).await,
                Err(error) => {
                    if self.roll.reaches_witnesses() {
                        tracing::warn!(%error, "cannot read the group's register");
                    }
                    self.roll.see(None);
                }
            }
            next_beat(ASK_AGAIN).await;
            while self.is_caught_up() && asked.elapsed() + ASK_AGAIN / 2 < READ_EVERY {
                next_beat(ASK_AGAIN).await;
            }
        }
    }

    async fn heed(self: &Arc<Self>, asked: Instant, reading: Reading) {
        self.note_register(&reading);
        let held = reading.groups().remove(&self.register.group());
        // Not while a command keeps the machine locked, since that must not keep a survey waiting.
        let _ = tokio::time::timeout(READ_TIMEOUT, self.judge_disk(reading)).await;
        self.roll.see(Some(Sighting { asked, held: held.clone() }));
        let (Some(held), Ok(raft)) = (held, self.raft()) else { return };
        let is_behind = || held.committed().map(raft::log_id_of) > self.wal.suffix().last();
        let why = match self.roll.epoch() {
            None => "its disk has parted from what the witnesses hold",
            Some(own) if own < held.epoch => "the group has been restored",
            Some(own) if own > held.epoch => return,
            Some(own) if self.roll.is_barred(own, &self.roll.own) => "the others have gone on without it",
            // A leader that a majority still follows has all that was committed, unless most disks have gone back.
            _ if self.leads(&raft) && is_behind() && self.read_index().await.is_ok() => {
                "the witnesses hold more than it"
            }
            _ => return,
        };
        tracing::warn!("this replica stops and recovers again, since {why}");
        self.recall();
    }

    /// Only a register that a whole quorum holds is sure to be in every later reading.
    fn note_register(&self, reading: &Reading) {
        let has_it = |answer: &Answer| answer.held(self.register.group()).is_some_and(|held| !held.now.is_empty());
        if reading.answers.iter().all(has_it) && !self.was_registered.swap(true, Relaxed) {
            let (path, noted) = (self.disk.registered(), self.was_registered.clone());
            tokio::task::spawn_blocking(move || noted.store(files::write_durably(&path, &[]).is_ok(), Relaxed));
        }
    }

    /// A disk has parted if so many witnesses hold what it lacks that it can never have a quorum again.
    async fn judge_disk(self: &Arc<Self>, Reading { set, answers, .. }: Reading) {
        let (filling, spare) = (self.roll.fillings(), set.members.len() - set.quorum());
        let mut against = self.count_against(answers).await;
        // The next quorum may lack one of those witnesses, so only a reading with nothing against the disk clears it.
        if against == 0 {
            self.roll.set_parted(filling, false);
        } else if against <= spare {
            // The slowest are seldom in a quorum. Replicas that learnt of them in turn would refill each other for ever.
            against = self.count_against(self.register.read_each(&set, READ_TIMEOUT / 2).await).await;
        }
        if against > spare && self.roll.set_parted(filling, true) {
            tracing::error!("this replica's disk lacks what the witnesses hold, and has something else in its place");
        }
    }

    async fn count_against(self: &Arc<Self>, answers: Vec<Answer>) -> usize {
        let (member, epoch) = (self.clone(), self.roll.epoch_of_disk());
        let count = move || {
            let held = answers.iter().filter_map(|answer| answer.held(member.register.group()));
            let values = held.filter(|held| Some(held.epoch) == epoch).map(|held| &held.now);
            values.filter(|now| now.iter().any(|value| member.has_parted_from(value))).count()
        };
        tokio::task::spawn_blocking(count).await.unwrap_or(0)
    }

    /// A value names an entry of the term that committed it, so every log that is as far on holds that entry.
    fn has_parted_from(&self, value: &Register) -> bool {
        let Some(entry) = value.committed.map(raft::log_id_of) else { return false };
        let lacks_entry = {
            let suffix = self.wal.suffix();
            let in_its_place = suffix.range(entry.index..=entry.index).next().map(|it| it.log_id);
            suffix.last() >= Some(entry) && suffix.base().next_index() <= entry.index && in_its_place != Some(entry)
        };
        let lacks_head = || {
            self.state.inspect(|machine, applied, _| {
                applied.next_index() > entry.index && machine.extends(&value.head).is_ok_and(|extends| !extends)
            })
        };
        lacks_entry || lacks_head() == Some(true)
    }
}
