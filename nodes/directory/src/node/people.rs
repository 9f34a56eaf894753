//! The calls that read the table of reporters.

use alibi_base::PublicKey;
use alibi_records::credential::Admission;
use alibi_records::roster::{Member, Role, is_called};
use alibi_replica::Unavailable;
use tokio::task::spawn_blocking;

use super::{Callers, Server};
use crate::calls::{Enrolment, Extract, FindReporters, GetExtract, GetPage, LookUp};
use crate::reporters::{Table, read_page};
use crate::state::State;

impl Server {
    pub(super) fn serve_people(&self) {
        self.serve(Callers::Gatekeepers, Self::look_up);
        self.serve(Callers::Operator, Self::extract);
        self.serve(Callers::Operator, Self::find_reporters);
        self.serve(Callers::Operator, Self::page);
    }

    async fn look_up(self, caller: PublicKey, call: LookUp) -> Result<Vec<Option<Enrolment>>, Unavailable> {
        self.check_bookmark(caller, call.bookmark).await?;
        let find = |state: &State| Vec::from_iter(call.keys.iter().map(|key| state.reporters.table().get(key)));
        let (era, members) =
            self.tell(|state| self.if_open(state, &caller, (state.view.revocations.era(), find(state)))).await??;
        let signing_key = self.signing_key();
        let enrolment = move |Member { key, name, role }| Enrolment {
            name,
            admission: (role == Role::Client).then(|| Admission::issue(&key, era, &signing_key)),
        };
        let sign = move || members.into_iter().map(|member| member.map(&enrolment)).collect();
        spawn_blocking(sign).await.or(Err(Unavailable::CatchingUp))
    }

    async fn extract(
        self,
        caller: PublicKey,
        GetExtract { joinings }: GetExtract,
    ) -> Result<Box<Extract>, Unavailable> {
        let extract = |state: &State| Extract {
            view: state.view.clone(),
            ledger: state.ledger.for_operator(),
            retention: state.retention.clone(),
            restored_at: state.leapt_to,
            book: state.reporters.book().clone(),
            headcount: state.reporters.table().headcount(),
            has_joinings: joinings.iter().all(|id| state.reporters.table().joinings().contains(id)),
            revoked_nodes: state.listing.revoked().clone(),
        };
        self.replica.read_witnessed(|state| self.if_open(state, &caller, extract(state).into())).await?
    }

    async fn find_reporters(self, _: PublicKey, FindReporters(who): FindReporters) -> Result<Vec<Member>, Unavailable> {
        self.replica.read(|_| ()).await?;
        let search = move || {
            let is_named = is_called(&who);
            Table::search(|read| self.replica.local(|state| read(state.reporters.table())), is_named)
        };
        spawn_blocking(search).await.unwrap_or(Err(Unavailable::CatchingUp))
    }

    async fn page(self, _: PublicKey, GetPage(hash): GetPage) -> Result<Vec<u8>, Unavailable> {
        let (place, files) = self.replica.local(|state| (state.reporters.place_of(&hash), state.files.clone()))?;
        let read = self.replica.unless_reads_hang(spawn_blocking(move || read_page(&files, &place?).ok())).await?;
        read.ok().flatten().ok_or(Unavailable::CatchingUp)
    }
}
