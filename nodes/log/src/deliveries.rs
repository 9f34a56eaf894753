//! Telling an editor which sealed items their senders have said were stored, and which sessions were opened for items,
//! without the receipts around them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Attempt, Body, Context, Day, ItemTag};
use alibi_records::roster::Role;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::Filter;
use crate::calls::{AskScope, Read, Reply};
use crate::reading::Reading;
use crate::store::{TILE_LEAVES, View};

/// One call searches for about this long.
const READING_TIME: Duration = Duration::from_secs(1);

/// Asks for the next deliveries that the filter takes, of those that this key may read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadDeliveries {
    pub filter: Filter,
    /// 0, or the `next` of an earlier reply in this epoch.
    pub from: u64,
    /// That reply's `tree`. If the shard has lost it, `from` counts as 0.
    pub seen: Option<TreeHead>,
}

impl Call for ReadDeliveries {
    const NAME: &'static str = "log.deliveries.2";
    const MAX_REQUEST: usize = Read::MAX_REQUEST;
    const MAX_REPLY: usize = Read::MAX_REPLY;
    type Reply = Reply<Deliveries>;
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Deliveries {
    /// Some may come again in the next reply.
    pub deliveries: Vec<Delivery>,
    /// Each with the day of an opening. One that was cut off, or is under way, has no delivery.
    pub attempts: Vec<(Attempt, Day)>,
    pub next: u64,
    pub tree: TreeHead,
    /// Whether that was all that had been saved before the call.
    pub is_last: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub sender: PublicKey,
    pub item: ItemTag,
    pub story: String,
    pub bureau: String,
    pub day: Day,
}

pub(crate) async fn read(log: Arc<Reading>, reader: PublicKey, role: Role, asked: ReadDeliveries) -> Reply<Deliveries> {
    let filter =
        match log.clone().scope(reader, role, AskScope { filter: asked.filter, checkpoints: Vec::new() }).await? {
            Ok((scope, _)) => scope,
            Err(refusal) => return Ok(Err(refusal)),
        };
    let (tree, is_kept) = log.tree_after(asked.seen).await?;
    let from = if is_kept { asked.from } else { 0 };
    // A search starts at a tile's first leaf, and the last tile may yet grow.
    let (size, tile_of) = (tree.size, |leaf| leaf - leaf % TILE_LEAVES);
    let search = move |view: &mut View| {
        let (began, mut leaf, mut deliveries) = (Instant::now(), tile_of(from), Vec::new());
        let mut attempts = Vec::new();
        while leaf < size && began.elapsed() < READING_TIME {
            leaf = view.find(
                |_, body| matches!(body, Body::Open { .. }),
                &filter,
                leaf..size,
                |context, day, stored| {
                    attempts.extend(context.session.attempt().map(|attempt| (attempt, day)));
                    if stored.body == Body::DELIVERY {
                        deliveries.extend(Delivery::of(context.clone(), day));
                    }
                },
            )?;
        }
        Ok(Deliveries { deliveries, attempts, next: tile_of(leaf.min(size)), tree, is_last: leaf >= size })
    };
    log.with_view(size, search).await
}

impl Delivery {
    fn of(Context { session, endpoint_name, .. }: Context, day: Day) -> Option<Self> {
        Some(Self { sender: session.client, item: session.item?, story: session.story?, bureau: endpoint_name, day })
    }
}
