//! A replica's line to one cosigner.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::{BadInput, Hash, Home};
use alibi_records::receipts::CosignerKey;
use alibi_records::receipts::tree::TreeHead;
use alibi_replica::Epoch;
use anyhow::{Context, bail};
use parking_lot::Mutex;
use reqwest::{Client, StatusCode, Url};
use tokio::time::timeout;

use super::released::Bridge;
use super::{Cosigner, TRIES, Witnessed};
use crate::calls::Refusal;
use crate::machine::CosignerId;
use crate::reading::Reading;

const OFFER_TIME: Duration = Duration::from_secs(10);
const MOST_REPLY_BYTES: usize = 64 << 10;

pub struct Line {
    pub key: CosignerKey,
    pub id: CosignerId,
    client: Client,
    url: Url,
    /// The size that it last said it holds, of that epoch's tree. Another replica may have brought it further.
    reached: Mutex<(Epoch, u64)>,
    /// With its file, until the cosigner holds a tree that the shard has committed.
    bridge: Mutex<Option<(Bridge, PathBuf)>>,
    is_silent: AtomicBool,
    is_stranded: AtomicBool,
    refusal: Mutex<Option<String>>,
}

/// An answer that no later offer will change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refused(String);

pub enum Answer {
    Signed(String),
    /// It holds a larger tree.
    Overtaken,
}

impl Line {
    pub fn new(Cosigner { url, key }: Cosigner, home: &Home) -> anyhow::Result<Self> {
        let parsed = Url::parse(&format!("{}/add-checkpoint", url.trim_end_matches('/')));
        let parsed = parsed.ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let url = parsed.ok_or(BadInput(format!("node.toml: the cosigner's {url:?} is not an http or https URL")))?;
        // A cosigner must not be able to point a replica at another host.
        let client = Client::builder().redirect(reqwest::redirect::Policy::none()).build()?;
        let (id, [is_silent, is_stranded]) = (Hash::of("alibi cosigner 1", &key), Default::default());
        let bridge = Bridge::open(home, id).map(|bridge| (bridge, Bridge::path(home, id))).into();
        Ok(Self {
            key,
            id,
            client,
            url,
            reached: Mutex::default(),
            bridge,
            is_silent,
            is_stranded,
            refusal: Mutex::default(),
        })
    }

    /// Whether the last offer got no answer in time. No reader then waits for it.
    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Relaxed)
    }

    /// Whether the last offer failed because the records that it last saw are pruned.
    pub fn is_stranded(&self) -> bool {
        self.is_stranded.load(Relaxed)
    }

    /// Why the last offer was refused, if it was.
    pub fn refusal(&self) -> Option<String> {
        self.refusal.lock().clone()
    }

    pub fn has_bridge(&self) -> bool {
        self.bridge.lock().is_some()
    }

    pub fn reached(&self, epoch: Epoch) -> u64 {
        Some(*self.reached.lock()).filter(|(of, _)| *of == epoch).map_or(0, |(_, size)| size)
    }

    /// Makes that offer again, unless this replica has seen it taken.
    pub async fn holds_last_offer(&self, log: &Arc<Reading>, state: &Witnessed) -> bool {
        match state.offers.last_to(&[self.id]).filter(|last| last.size > self.reached(state.epoch)) {
            Some(last) => self.offer(log, state, last).await.is_some(),
            None => true,
        }
    }

    pub async fn offer(&self, log: &Arc<Reading>, state: &Witnessed, tree: TreeHead) -> Option<Answer> {
        let answer = timeout(OFFER_TIME, self.add(log, state, tree)).await;
        self.is_silent.store(answer.is_err(), Relaxed);
        let is_pruned = |why: &anyhow::Error| matches!(why.downcast_ref(), Some(Refusal::Pruned(_)));
        self.is_stranded.store(matches!(&answer, Ok(Err(why)) if is_pruned(why)), Relaxed);
        *self.refusal.lock() =
            answer.iter().find_map(|it| Some(it.as_ref().err()?.downcast_ref::<Refused>()?.0.clone()));
        answer.context("it did not answer").flatten().inspect_err(|why| self.note_failure(&format!("{why:#}"))).ok()
    }

    pub fn note_failure(&self, why: &str) {
        tracing::warn!(cosigner = self.key.name(), why, "a checkpoint was not cosigned");
        metrics::counter!("alibi_log_not_cosigned_total", "cosigner" => self.key.name().to_owned()).increment(1);
    }

    async fn add(&self, log: &Arc<Reading>, state: &Witnessed, tree: TreeHead) -> anyhow::Result<Answer> {
        let (checkpoint, new) = (state.checkpoint(log, tree), tree.size);
        let (origin, mut old) = (checkpoint.origin(), self.reached(state.epoch).min(new));
        let bridge = self.bridge.lock().as_ref().map(|(it, _)| it.clone()).filter(|it| it.origin == origin);
        for tries in 0..=TRIES {
            let (offers, bridge) = (state.offers.clone(), bridge.clone().filter(|it| it.size == old));
            let kept = move |start, level| offers.node(start, level).or_else(|| bridge.as_ref()?.node(start, level));
            let proof = match log.with_view(new, move |view| view.consistency_with(old, new, kept)).await {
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
                    *self.reached.lock() = (state.epoch, new);
                    if let Some((_, file)) = self.bridge.lock().take() {
                        tokio::task::spawn_blocking(move || std::fs::remove_file(file));
                    }
                    let own = self.key.line_among(&lines, &checkpoint);
                    return Ok(Answer::Signed(
                        own.ok_or(Refused("its answer is not signed by the key in node.toml".into()))?.into(),
                    ));
                }
                (StatusCode::CONFLICT, size) => old = size.trim().parse().context("its answer names no size")?,
                (StatusCode::NOT_FOUND | StatusCode::FORBIDDEN, _) => {
                    let keys = checkpoint.verifier_keys(&log.network).join(" ");
                    bail!(Refused(format!(
                        "it does not know this log: give its operator the origin {origin} and the keys {keys}"
                    )))
                }
                (StatusCode::UNPROCESSABLE_ENTITY, _) => {
                    bail!(Refused("it holds a tree that this shard does not extend".into()))
                }
                (status, _) => bail!("it answered {status}"),
            }
            *self.reached.lock() = (state.epoch, old);
            if old > new {
                break;
            }
        }
        Ok(Answer::Overtaken)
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
