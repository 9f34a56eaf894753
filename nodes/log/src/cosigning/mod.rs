//! Offering checkpoints to outside cosigners, by the C2SP protocol `tlog-witness`. Saving never waits for them.
//!
//! A cosigner may have taken an offer whose answer was lost. So the shard [commits](Offers) each tree before it is offered,
//! and a cosigner gets the same offer again until it is seen to hold that.

mod line;
mod released;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_base::{BadInput, Home, PublicKey};
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Checkpoint, CosignerKey};
use alibi_records::roster::Role;
use alibi_replica::{Epoch, Unavailable};
use alibi_rpc::{Call, Node};
use anyhow::bail;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use self::line::{Answer, Line};
use crate::calls::{GetStranded, Reply};
use crate::machine::{Command, CosignerId, Offers};
use crate::reading::Reading;

const OFFER_EVERY: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const COMMIT_TIME: Duration = Duration::from_secs(5);
/// How often an offer is made again, when another has come between.
const TRIES: usize = 4;
/// With the log's own signature, this fills the 16 lines that every reader of notes must take.
const MOST_COSIGNERS: usize = 15;

/// One `[[cosigner]]` of a replica's `node.toml`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cosigner {
    /// What comes before `/add-checkpoint`.
    url: String,
    pub key: CosignerKey,
}

pub struct Cosigning {
    lines: Vec<Line>,
    /// Once the replica serves.
    node: OnceLock<Node>,
}

/// From a replica to its leader, for a [`Command::Offer`].
#[derive(Serialize, Deserialize)]
struct CommitOffer(Vec<(CosignerId, u64)>);

impl Call for CommitOffer {
    const NAME: &'static str = "log.offer";
    type Reply = Result<(), Unavailable>;
}

/// A state of the shard that the witnesses hold.
struct Witnessed {
    epoch: Epoch,
    tree: TreeHead,
    offers: Offers,
}

impl Cosigning {
    pub fn new(cosigners: Vec<Cosigner>, home: &Home) -> anyhow::Result<Arc<Self>> {
        if cosigners.len() > MOST_COSIGNERS {
            bail!(BadInput(format!("node.toml: at most {MOST_COSIGNERS} cosigners may be named")));
        }
        let lines = cosigners.into_iter().map(|it| Line::new(it, home)).collect::<Result<_, _>>()?;
        Ok(Arc::new(Self { lines, node: OnceLock::new() }))
    }

    pub fn serve(
        self: Arc<Self>,
        node: &Node,
        log: Arc<Reading>,
        is_replica: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
    ) {
        self.node.set(node.clone()).ok();
        node.serve(log.is_operator(), move |_, GetStranded| {
            let stranded = self.lines.iter().filter(|line| line.is_stranded());
            std::future::ready(stranded.map(|line| line.key.name().to_owned()).collect())
        });
        node.serve(is_replica, move |_, CommitOffer(cosigners)| commit(log.clone(), cosigners));
    }

    pub fn refusals(&self) -> Vec<String> {
        let told = |line: &Line| Some(format!("the cosigner {} refuses it: {}", line.key.name(), line.refusal()?));
        self.lines.iter().filter_map(told).collect()
    }

    /// The leader keeps every cosigner up to date, so that the log is bound between audits too. Another replica only
    /// looks whether one that was silent or refused is back, or leads it on from an earlier release's offer, as perhaps no other can.
    pub async fn keep_offering(self: Arc<Self>, log: Arc<Reading>) {
        loop {
            sleep(LOOK_EVERY).await;
            let leads = log.replica.leading().is_ok();
            let is_due = |line: &&Line| leads || line.is_silent() || line.refusal().is_some() || line.has_bridge();
            let due = Vec::from_iter(self.lines.iter().filter(is_due));
            if !due.is_empty() && self.cosigned(&log, &due).await.is_ok() {
                sleep(OFFER_EVERY).await;
            }
        }
    }

    /// The checkpoint for a reader. Only an editor's read is passed on, since a cosigner would learn when a reporter reads.
    pub async fn latest(self: Arc<Self>, log: Arc<Reading>, role: Role) -> Reply<Checkpoint> {
        let is_asked = |line: &&Line| matches!(role, Role::Editor { .. }) && !line.is_silent();
        let asked = Vec::from_iter(self.lines.iter().filter(is_asked));
        if !asked.is_empty()
            && let Ok(Some(cosigned)) = self.cosigned(&log, &asked).await
        {
            return Ok(Ok(cosigned));
        }
        log.latest().await
    }

    /// A new checkpoint, with the signatures of those cosigners that gave one. `None` if none may have a new offer.
    async fn cosigned(&self, log: &Arc<Reading>, lines: &[&Line]) -> Result<Option<Checkpoint>, Unavailable> {
        let (mut tries, mut lines) = (1..TRIES, lines.to_vec());
        loop {
            let mut state = Witnessed::of(log).await?;
            let are_ready = join_all(lines.iter().map(|line| line.holds_last_offer(log, &state))).await;
            lines = lines.into_iter().zip(are_ready).filter_map(|(line, is_ready)| is_ready.then_some(line)).collect();
            if lines.is_empty() {
                return Ok(None);
            }
            let (ids, needed) = (Vec::from_iter(lines.iter().map(|line| line.id)), state.tree.size);
            if state.offers.last_to(&ids) != Some(state.tree) {
                self.commit(log, lines.iter().map(|line| (line.id, line.reached(state.epoch))).collect()).await?;
                state = Witnessed::of(log).await?;
            }
            let tree = state.offers.last_to(&ids).filter(|tree| tree.size >= needed).ok_or(Unavailable::CatchingUp)?;
            let answers = join_all(lines.iter().map(|line| line.offer(log, &state, tree))).await;
            let (mut cosigned, mut ahead, asked) =
                (state.checkpoint(log, tree), Vec::new(), std::mem::take(&mut lines));
            for (line, answer) in asked.into_iter().zip(answers).filter_map(|(line, answer)| Some((line, answer?))) {
                match answer {
                    Answer::Signed(signature) => cosigned = cosigned.with_line(&signature),
                    Answer::Overtaken => ahead.push(line),
                }
                lines.push(line);
            }
            if ahead.is_empty() || tries.next().is_none() {
                ahead.iter().for_each(|line| line.note_failure("it holds a larger tree than this shard has"));
                return Ok(Some(cosigned));
            }
        }
    }

    async fn commit(&self, log: &Arc<Reading>, cosigners: Vec<(CosignerId, u64)>) -> Result<(), Unavailable> {
        match (log.replica.leading(), self.node.get()) {
            (Err(Unavailable::NotLeader(Some(leader))), Some(node)) => {
                node.call(leader, &CommitOffer(cosigners), COMMIT_TIME).await.or(Err(Unavailable::NoQuorum))?
            }
            _ => commit(log.clone(), cosigners).await,
        }
    }
}

async fn commit(log: Arc<Reading>, cosigners: Vec<(CosignerId, u64)>) -> Result<(), Unavailable> {
    log.replica.propose(&Command::Offer(cosigners)).await.map(drop)
}

impl Witnessed {
    async fn of(log: &Reading) -> Result<Self, Unavailable> {
        let epoch = log.replica.epoch();
        let (tree, offers) = log.replica.read_witnessed(|log| (log.tree(), log.offers().clone())).await?;
        Ok(Self { epoch: epoch.filter(|_| epoch == log.replica.epoch()).ok_or(Unavailable::CatchingUp)?, tree, offers })
    }

    fn checkpoint(&self, log: &Reading, tree: TreeHead) -> Checkpoint {
        Checkpoint::sign_in(self.epoch, &log.network, log.shard, &tree, &log.signing_key)
    }
}
