//! Closing the directory once a caller has seen what it lacks.

use alibi_base::PublicKey;
use alibi_records::snapshot::SnapshotId;
use alibi_replica::Unavailable;

use super::Server;
use crate::Bookmark;
use crate::calls::{Compare, Show};
use crate::state::closing_above;

impl Server {
    pub(super) async fn check_bookmark(&self, caller: PublicKey, bookmark: Bookmark) -> Result<(), Unavailable> {
        if self.role(&caller).is_some_and(|role| role.is_node())
            && self.replica.local(|state| !state.is_closed && bookmark.is_lost_to(state))?
        {
            return Err(self.close(caller, bookmark.position).await);
        }
        Ok(())
    }

    pub(super) async fn compare(
        self,
        caller: PublicKey,
        Compare { position, snapshot }: Compare,
    ) -> Result<u64, Unavailable> {
        let mut has_it = position <= self.replica.local(|state| state.view.position)?;
        if let Some(id) = snapshot {
            has_it &= !self.has_lost(id).await?;
        }
        if has_it {
            return self.replica.local(|state| state.sound_from);
        }
        Err(self.close(caller, position.max(snapshot.map_or(0, |id| id.number))).await)
    }

    /// A key that was changed for having leaked closes nothing.
    pub(super) async fn heed(self, caller: PublicKey, Show(signed): Show) -> Result<(), Unavailable> {
        if signed.verify(self.keys().snapshot_keys_in_force()).is_ok()
            && !self.replica.local(|state| state.is_closed)?
            && self.has_lost(signed.head.id()).await?
        {
            return Err(self.close(caller, signed.head.number).await);
        }
        Ok(())
    }

    /// Since its last restore or closing.
    async fn has_lost(&self, id: SnapshotId) -> Result<bool, Unavailable> {
        if id.number < self.replica.local(|state| state.leapt_to)? {
            return Ok(false);
        }
        let head = self.read_history(id.number, move |history| history.head(id.number)).await?;
        Ok(head.is_none_or(|signed| !id.names(&signed.head)))
    }

    /// For a caller that has `seen` a position or a snapshot which the directory lacks. Returns what to tell it.
    async fn close(&self, caller: PublicKey, seen: u64) -> Unavailable {
        let close = async {
            let reached = self.replica.local(|state| state.view.position)?.max(seen);
            self.replica.propose(&closing_above(reached)).await?;
            tracing::error!(%caller, "the directory has closed: it and its witnesses lack what this node has seen");
            Ok(())
        };
        close.await.err().unwrap_or(Unavailable::Closed)
    }
}
