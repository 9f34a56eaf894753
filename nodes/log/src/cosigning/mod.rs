//! Offering checkpoints to outside cosigners, by the C2SP protocol `tlog-witness`. Saving never waits for them.

mod bridge;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_base::{BadInput, Hash, Home, PublicKey};
use alibi_records::receipts::{Checkpoint, CosignerKey};
use alibi_records::roster::Role;
use alibi_rpc::{Call, Node};
use anyhow::{Context, bail};
use futures_util::future::join_all;
use reqwest::{Client, StatusCode, Url};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use self::bridge::{Bridge, Held};
use crate::calls::{GetStranded, Refusal, Reply};
use crate::reading::Reading;

const OFFER_EVERY: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const OFFER_TIME: Duration = Duration::from_secs(10);
/// How often an offer is made again, when another has come between.
const TRIES: usize = 4;
const MOST_REPLY_BYTES: usize = 64 << 10;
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

pub struct Cosigning(Vec<Line>);

struct Line {
    /// Once the replica serves.
    node: OnceLock<Node>,
    client: Client,
    url: Url,
    key: CosignerKey,
    /// What the cosigner is thought to hold. Another replica may have brought it further.
    bridge: Bridge,
    /// Whether the last offer got no answer in time. No reader then waits for it.
    is_silent: AtomicBool,
    /// Whether the last offer failed because the records that it last saw are pruned.
    is_stranded: AtomicBool,
}

/// From one replica to the others, so that any can lead on from that tree once its last records are pruned.
#[derive(Clone, Serialize, Deserialize)]
struct Cosigned {
    by: CosignerKey,
    origin: String,
    size: u64,
}

impl Call for Cosigned {
    const NAME: &'static str = "log.cosigned";
    type Reply = ();
}

enum Answer {
    Signed(String),
    /// It holds a larger tree.
    Overtaken,
}

impl Cosigning {
    pub fn new(cosigners: Vec<Cosigner>, home: &Home) -> anyhow::Result<Arc<Self>> {
        if cosigners.len() > MOST_COSIGNERS {
            bail!(BadInput(format!("node.toml: at most {MOST_COSIGNERS} cosigners may be named")));
        }
        Ok(Arc::new(Self(cosigners.into_iter().map(|it| Line::new(it, home)).collect::<Result<_, _>>()?)))
    }

    pub fn serve(
        self: Arc<Self>,
        node: &Node,
        log: Arc<Reading>,
        is_replica: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
    ) {
        self.0.iter().for_each(|line| _ = line.node.set(node.clone()));
        let (all, operators) = (self.clone(), log.network.operator_keys.clone());
        node.serve(
            move |key| operators.contains(key),
            move |_, GetStranded| {
                let stranded = all.0.iter().filter(|line| line.is_stranded.load(Relaxed));
                std::future::ready(stranded.map(|line| line.key.name().to_owned()).collect())
            },
        );
        node.serve(is_replica, move |_, Cosigned { by, origin, size }| {
            let (all, log) = (self.clone(), log.clone());
            async move {
                if let Some(line) = all.0.iter().find(|line| line.key == by) {
                    line.bridge.hear(&origin, size);
                    line.bridge.refresh(&log).await;
                }
            }
        });
    }

    /// The leader keeps every cosigner up to date, so that the log is bound between audits too. Another replica only
    /// looks whether one that was silent is back, or leads it on from pruned records, as perhaps no other can.
    pub async fn keep_offering(self: Arc<Self>, log: Arc<Reading>) {
        loop {
            sleep(LOOK_EVERY).await;
            let leads = log.replica.leading().is_ok();
            let mut due = Vec::new();
            for line in &self.0 {
                let is_pruned = line.bridge.refresh(&log).await;
                due.extend((leads || is_pruned || line.is_silent.load(Relaxed)).then_some(line));
            }
            if !due.is_empty() && cosigned(&log, &due).await.is_ok() {
                sleep(OFFER_EVERY).await;
            }
        }
    }

    /// The checkpoint for a reader. Only an editor's read is passed on, since a cosigner would learn when a reporter reads.
    pub async fn latest(self: Arc<Self>, log: Arc<Reading>, role: Role) -> Reply<Checkpoint> {
        let is_asked = |line: &&Line| matches!(role, Role::Editor { .. }) && !line.is_silent.load(Relaxed);
        let asked = Vec::from_iter(self.0.iter().filter(is_asked));
        cosigned(&log, &asked).await
    }
}

/// A new checkpoint, with the signatures of those cosigners that gave one.
async fn cosigned(log: &Arc<Reading>, lines: &[&Line]) -> Reply<Checkpoint> {
    let mut tries = 1..TRIES;
    loop {
        let checkpoint = match log.clone().latest().await? {
            Ok(checkpoint) => checkpoint,
            refused => return Ok(refused),
        };
        let answers = join_all(lines.iter().map(|line| line.offer(log, &checkpoint))).await;
        let (mut cosigned, mut ahead) = (checkpoint, Vec::new());
        for (line, answer) in lines.iter().zip(answers) {
            match answer {
                Some(Answer::Signed(signature)) => cosigned = cosigned.with_line(&signature),
                Some(Answer::Overtaken) => ahead.push(line),
                None => {}
            }
        }
        if ahead.is_empty() || tries.next().is_none() {
            ahead.iter().for_each(|line| line.note_failure("it holds a larger tree than this shard has"));
            return Ok(Ok(cosigned));
        }
    }
}

impl Line {
    fn new(Cosigner { url, key }: Cosigner, home: &Home) -> anyhow::Result<Self> {
        let parsed = Url::parse(&format!("{}/add-checkpoint", url.trim_end_matches('/')));
        let parsed = parsed.ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let url = parsed.ok_or(BadInput(format!("node.toml: the cosigner's {url:?} is not an http or https URL")))?;
        // A cosigner must not be able to point a replica at another host.
        let client = Client::builder().redirect(reqwest::redirect::Policy::none()).build()?;
        let bridge = Bridge::open(home.path().join(format!("cosigned-{:.16}", Hash::of("alibi cosigner 1", &key))));
        Ok(Self { node: OnceLock::new(), client, url, key, bridge, is_silent: false.into(), is_stranded: false.into() })
    }

    async fn offer(&self, log: &Arc<Reading>, checkpoint: &Checkpoint) -> Option<Answer> {
        let answer = timeout(OFFER_TIME, self.add(log, checkpoint)).await;
        self.is_silent.store(answer.is_err(), Relaxed);
        let is_pruned = |why: &anyhow::Error| matches!(why.downcast_ref(), Some(Refusal::Pruned(_)));
        self.is_stranded.store(matches!(&answer, Ok(Err(why)) if is_pruned(why)), Relaxed);
        answer.context("it did not answer").flatten().inspect_err(|why| self.note_failure(&format!("{why:#}"))).ok()
    }

    fn note_failure(&self, why: &str) {
        tracing::warn!(cosigner = self.key.name(), why, "a checkpoint was not cosigned");
        metrics::counter!("alibi_log_not_cosigned_total", "cosigner" => self.key.name().to_owned()).increment(1);
    }

    async fn add(&self, log: &Arc<Reading>, checkpoint: &Checkpoint) -> anyhow::Result<Answer> {
        let (origin, new) = (checkpoint.origin(), checkpoint.verify(&log.network, log.shard)?.size);
        let Held { size, tile, .. } = self.bridge.held_of(origin);
        let mut old = size.min(new);
        for tries in 0..=TRIES {
            let tile = tile.clone();
            let proof = match log.with_view(new, move |view| view.consistency_with(old, new, tile)).await {
                Ok(Ok(proof)) => proof,
                // The cosigner then names what it holds.
                _ if tries == 0 => {
                    old = 0;
                    continue;
                }
                failed => failed?.with_context(|| format!("no proof leads on from the {old} records that it holds"))?,
            };
            match self.post(checkpoint.offer(old, &proof)).await? {
                (StatusCode::OK, lines) => {
                    self.bridge.signed(origin, new);
                    self.tell_others(log, Cosigned { by: self.key.clone(), origin: origin.into(), size: new });
                    self.bridge.refresh(log).await;
                    let own = self.key.line_among(&lines, checkpoint);
                    return Ok(Answer::Signed(own.context("its answer is not signed by the key in node.toml")?.into()));
                }
                (StatusCode::CONFLICT, size) => old = size.trim().parse().context("its answer names no size")?,
                (StatusCode::NOT_FOUND | StatusCode::FORBIDDEN, _) => {
                    let keys = checkpoint.verifier_keys(&log.network).join(" ");
                    bail!("it does not know this log: give its operator the origin {origin} and the keys {keys}")
                }
                (StatusCode::UNPROCESSABLE_ENTITY, _) => bail!("it holds a tree that this shard does not extend"),
                (status, _) => bail!("it answered {status}"),
            }
            if old > new {
                break;
            }
        }
        Ok(Answer::Overtaken)
    }

    /// One that is down hears of the next offer.
    fn tell_others(&self, log: &Reading, call: Cosigned) {
        let Some(node) = self.node.get() else { return };
        for other in log.replica.status().voters.into_iter().filter(|voter| voter.key != node.peer().key) {
            let (node, call) = (node.clone(), call.clone());
            tokio::spawn(async move { node.call(other, &call, OFFER_TIME).await });
        }
    }

    async fn post(&self, body: String) -> anyhow::Result<(StatusCode, String)> {
        let (mut reply, mut bytes) = (self.client.post(self.url.clone()).body(body).send().await?, Vec::new());
        while let Some(chunk) = reply.chunk().await? {
            bytes.extend(chunk);
            anyhow::ensure!(bytes.len() <= MOST_REPLY_BYTES, "its answer is over {MOST_REPLY_BYTES} bytes");
        }
        Ok((reply.status(), String::from_utf8_lossy(&bytes).into()))
    }
}
