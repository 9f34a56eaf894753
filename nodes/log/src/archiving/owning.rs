//! Which history of a shard may delete from a store, or add to it.
//!
//! A restore that is rehearsed has the shard's keys, and may list its real stores. So each store names its *owner*, and
//! any other history must first see the owner's [echo](super::looking) stand still. That takes moments if the two share
//! their witnesses, which have then stopped the owner. Otherwise nothing shows that it is more than down, and it takes a day.
//! Adding waits for that day only if the owner has been heard since, so that no true restore is left without its archive.

use std::io::{self, ErrorKind};
use std::time::Duration;

use alibi_base::checksummed;
use alibi_records::witness::Epoch;
use alibi_stores::Store;
use serde::{Deserialize, Serialize};

use super::Keeper;
use super::looking::{LOOK_EVERY, read_echo};
use crate::store::Folder;

const OWNER: &str = "owner";
const FORMAT: u32 = 1;
const MOST_BYTES: u64 = 256;
const AFTER_A_RESTORE: Duration = LOOK_EVERY.saturating_mul(3);
const AFTER_A_STRANGER: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct History {
    epoch: Option<Epoch>,
    /// When its witnesses were founded anew, if they were.
    founded: Option<u64>,
}

#[derive(Debug, PartialEq)]
enum Owner {
    Itself,
    /// Another history under the same witnesses, or a release that named none.
    Predecessor,
    /// One under other witnesses, as any may be whose name is damaged.
    Stranger,
}

impl History {
    fn owner_of(self, store: &Store, folder: Folder) -> io::Result<Owner> {
        let named = match store.read(&folder.path(OWNER), MOST_BYTES) {
            Err(why) if why.kind() == ErrorKind::NotFound => return Ok(Owner::Predecessor),
            read => checksummed::decode::<Self>(FORMAT, &read?),
        };
        Ok(match named {
            Ok(owner) if owner == self => Owner::Itself,
            Ok(owner) if owner.epoch == self.epoch || owner.founded == self.founded => Owner::Predecessor,
            Ok(_) | Err(_) => Owner::Stranger,
        })
    }

    /// Whether it must add nothing to a store in which no other leader has been heard for so long.
    pub fn keeps_out(self, store: &Store, folder: Folder, still_for: Duration, has_moved: bool) -> io::Result<bool> {
        if still_for >= if has_moved { AFTER_A_STRANGER } else { AFTER_A_RESTORE } {
            return Ok(false);
        }
        Ok(match self.owner_of(store, folder)? {
            Owner::Itself => false,
            Owner::Predecessor => still_for < AFTER_A_RESTORE,
            Owner::Stranger => true,
        })
    }
}

impl Keeper {
    pub(super) fn history(&self) -> History {
        History { epoch: self.log.replica.status().epoch, founded: self.witnesses.set().founded }
    }

    /// Makes this history a store's owner if it may be. The inner error says why it is not.
    pub(super) async fn own(&self, store: usize, folder: Folder) -> anyhow::Result<io::Result<()>> {
        let (own, found) = (self.history(), self.found.clone());
        self.with_archive(move |archive| {
            let (owner, its) = (own.owner_of(&archive.stores[store], folder)?, &archive.stores[store]);
            if owner == Owner::Itself {
                return Ok(());
            }
            let echo = read_echo(its, folder)?;
            let still_for = found.lock()[store].overhear(echo);
            if owner == Owner::Stranger && still_for < AFTER_A_STRANGER {
                return Err(io::Error::other(format!(
                    "it belongs to this shard under other witnesses, or its owner's name is damaged. If no other is \
                     left, and this is no rehearsal, delete {} there, or wait a day",
                    folder.path(OWNER)
                )));
            }
            if still_for < AFTER_A_RESTORE {
                return Err(io::Error::other("another leader of this shard has just written to it"));
            }
            // A full store takes it once it has been swept.
            if let Err(why) = its.write(&folder.path(OWNER), checksummed::encode(FORMAT, &own)) {
                tracing::debug!(store = its.label, %why, "cannot name a store's owner");
            }
            Ok(())
        })
        .await
    }
}
