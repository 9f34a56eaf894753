//! Which history of a shard may delete from a store.
//!
//! A restore that is rehearsed has the shard's keys, and may list its real stores. So each store names its *owner*, and
//! any other history must first see the owner's [echo](super::looking) stand still. That takes moments if the two share
//! their witnesses, which have then stopped the owner. Otherwise nothing shows that it is more than down, and it takes a day.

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
struct History {
    epoch: Option<Epoch>,
    /// When its witnesses were founded anew, if they were.
    founded: Option<u64>,
}

impl History {
    /// `None` if the store names none, or its file is damaged.
    fn owning(store: &Store, folder: Folder) -> io::Result<Option<Self>> {
        match store.read(&folder.path(OWNER), MOST_BYTES) {
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
            read => Ok(checksummed::decode(FORMAT, &read?).ok()),
        }
    }

    fn is_stranger_to(self, other: Self) -> bool {
        self.epoch != other.epoch && self.founded != other.founded
    }
}

impl Keeper {
    /// Makes this history a store's owner if it may be. The inner error says why it is not.
    pub(super) async fn own(&self, store: usize, folder: Folder) -> anyhow::Result<io::Result<()>> {
        let own = History { epoch: self.log.replica.status().epoch, founded: self.witnesses.set().founded };
        let found = self.found.clone();
        self.with_archive(move |archive| {
            let (owner, its) = (History::owning(&archive.stores[store], folder)?, &archive.stores[store]);
            if owner == Some(own) {
                return Ok(());
            }
            let echo = read_echo(its, folder)?;
            let still_for = found.lock()[store].overhear(echo);
            if owner.is_some_and(|owner| owner.is_stranger_to(own)) && still_for < AFTER_A_STRANGER {
                return Err(io::Error::other(format!(
                    "it belongs to this shard under other witnesses. If those are gone for good, and this is no rehearsal, \
                     delete {} there, or wait a day",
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
