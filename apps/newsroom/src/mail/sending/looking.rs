//! An item that may have arrived unheard does not go again if an editor has had it, and its bureau has then removed it.

use alibi_protocol::mail::Search;
use alibi_protocol::upload::UploadId;
use alibi_records::verdict::Testimony;
use anyhow::Context;

use super::{Attempt, Stuck, unless_wanted};
use crate::mail::asking::{CLOSE_PATIENCE, Counter, attempts};
use crate::mail::{Fetched, Host, Keeping, News, Record, State, unless_stopped};
use crate::transfer::Line;

impl<H: Host> Attempt<'_, H> {
    /// The line is closed unless this says that the item may go.
    pub(super) async fn is_removed(&mut self, line: &Line) -> anyhow::Result<bool> {
        if !self.entry.may_have_arrived() {
            return Ok(false);
        }
        let looking = unless_wanted(self.entry.wanted(), self.removed_parcel(line));
        let Some(found) = unless_stopped(self.host, looking).await.transpose() else { return Ok(false) };
        if found.is_err() {
            self.blame_inbox(line).await;
        }
        line.client().hush();
        line.close(CLOSE_PATIENCE).await.1.ok();
        if found.is_err() && line.is_spent() {
            self.entry.change(|item| item.state = State::Stopped)?;
            return Err(Stuck::Stopped.into());
        }
        let (parcel, heard) = found.inspect_err(|why| self.entry.note(why))?;
        let (bureau, mut item) =
            (line.client().last_bureau().context("no bureau has answered")?, self.entry.item().clone());
        let (testimony, keeping) = (Testimony::awaited(), Some(Keeping::Removed));
        (item.state, item.stored_as) = (State::Stored { bureau, testimony, is_final: false, keeping }, Some(parcel));
        heard.into_iter().for_each(|testimony| item.hear(testimony));
        Record::of(self.reporter).note(&item, self.entry.folder())?;
        Fetched::of(self.reporter).note(&item)?;
        self.entry.change(|own| *own = item)?;
        self.host.tell(self.entry.item(), News::Kept(Keeping::Removed));
        Ok(true)
    }

    /// With what the log has of the item.
    async fn removed_parcel(&self, line: &Line) -> anyhow::Result<Option<(UploadId, Option<Testimony>)>> {
        let item = self.entry.item();
        let look = async |counter: &mut Counter| {
            let held = counter.list(Search::Items([item.id].into())).await?;
            let has = |label| held.iter().any(|held| held.label == label);
            if !has(item.fetched_label(self.reporter)) || has(item.label()) {
                return Ok(None);
            }
            let own = tokio::task::spawn_blocking(self.entry.namer(self.reporter.clone())).await??;
            for parcel in item.stored_as.into_iter().chain([own]) {
                if counter.has_removed(parcel).await? {
                    return Ok(Some(parcel));
                }
            }
            Ok(None)
        };
        let Some(parcel) = Counter::visit(line, look).await? else { return Ok(None) };
        Ok(Some((parcel, attempts(line, item.tag, item.first_day()).await)))
    }
}
