//! Telling an editor which sealed items their senders have said were stored, without the receipts around them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use alibi_records::receipts::{Body, DELIVERED, Day, ItemTag};
use alibi_records::roster::Role;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::Filter;
use crate::calls::{Cursor, Page, Read, Reply};
use crate::machine::Log;
use crate::reading::Reading;
use crate::store::TILE_LEAVES;

/// One call reads pages for about this long.
const READING_TIME: Duration = Duration::from_secs(1);

/// Asks for the next deliveries that the filter takes. It is refused where a [`Read`] would be.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadDeliveries {
    pub filter: Arc<Filter>,
    /// 0, or the `next` of an earlier reply in this epoch.
    pub from: u64,
}

impl Call for ReadDeliveries {
    const NAME: &'static str = "log.deliveries";
    const MAX_REQUEST: usize = Read::MAX_REQUEST;
    const MAX_REPLY: usize = Read::MAX_REPLY;
    type Reply = Reply<Deliveries>;
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Deliveries {
    /// Some may come again in the next reply.
    pub deliveries: Vec<Delivery>,
    pub next: u64,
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
    let (size, began) = (log.replica.read(Log::tree).await?.size, Instant::now());
    let (mut leaf, mut deliveries) = (asked.from, Vec::new());
    while leaf < size && began.elapsed() < READING_TIME {
        let read = Read { filter: asked.filter.clone(), size, cursor: Cursor { leaf, contexts_from: 0 } };
        let page = match log.clone().read(reader, role.clone(), read).await? {
            Ok(page) => page,
            Err(refusal) => return Ok(Err(refusal)),
        };
        deliveries.extend(on(&page));
        leaf = page.next.leaf;
    }
    // A read starts at a tile's first leaf, and the last tile may yet grow.
    Ok(Ok(Deliveries { deliveries, next: leaf.min(size - size % TILE_LEAVES), is_last: leaf >= size }))
}

fn on(page: &Page) -> impl Iterator<Item = Delivery> {
    page.records.iter().filter(|(_, record)| record.body == Body::Open { number: DELIVERED }).filter_map(|(_, record)| {
        let (_, context) = page.contexts.iter().find(|(number, _)| *number == record.context)?;
        let (session, bureau) = (&context.session, context.endpoint_name.clone());
        Some(Delivery { sender: session.client, item: session.item?, story: session.story.clone()?, bureau, day: page.day })
    })
}
