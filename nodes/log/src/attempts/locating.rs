//! Showing an editor that a checkpoint's tree has a record of an item.

use alibi_base::PublicKey;
use alibi_records::footing::Located;
use alibi_records::receipts::{Filter, ItemMark, ItemTag};
use alibi_records::roster::Role;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use super::Finder;
use crate::calls::{Refusal, Reply};
use crate::reading::narrow;
use crate::store::{ReadError, View, items};

/// From a reader to any replica. The reply is `None` if the shard's first `size` leaves have nothing of the item that she may read.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Locate {
    pub client: PublicKey,
    pub item: ItemTag,
    pub size: u64,
}

impl Call for Locate {
    const NAME: &'static str = "log.locate";
    type Reply = Reply<Option<Located>>;
}

impl Finder {
    pub async fn locate(self, reader: PublicKey, role: Role, call: Locate) -> Reply<Option<Located>> {
        let Locate { client, item, size } = call;
        let Ok(scope) = narrow(Filter { clients: Some([client].into()), ..Filter::default() }, reader, &role) else {
            return Ok(Err(Refusal::NotYours));
        };
        let _share = self.log.share_of(reader).acquire_owned().await;
        let (files, whole) = self.log.replica.read(|log| (log.files().clone(), log.tree().size)).await?;
        if size > whole {
            return Ok(Err(Refusal::OutOfRange));
        }
        for offset in items::reads(&files).into_iter().rev() {
            let rows = self.rows(size, files.clone(), ItemMark::new(&client, item), offset).await?;
            for (segment, is_away, session) in rows.into_iter().rev() {
                let locate = move |view: &mut View| match view.locate(segment, [session].into(), size) {
                    Err(ReadError::Pruned(_)) => Ok(None),
                    other => other,
                };
                if let Some(located) = self.step(size, is_away, locate).await? {
                    return Ok(Ok(scope.matcher().takes_story(located.story()).then_some(located)));
                }
            }
        }
        Ok(Ok(None))
    }
}
