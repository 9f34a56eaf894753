//! A replica's part in keeping the [bureaus' facts](super) and their [marks](crate::marks) at the witnesses.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::Network;
use alibi_records::receipts::Day;
use alibi_replica::{Replica, Unavailable, Witnesses, Writer};
use alibi_rpc::Node;
use alibi_witness::{Reader, Topic};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::{Bureaus, Fact, Former, Leave, Limit, bureau_of};
use crate::calls::{AddMarks, GetAccounts};
use crate::date;
use crate::marks::{Accounts, Doubt, Note};
use crate::state::{Command, State};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const WITNESS_TIME: Duration = Duration::from_secs(5);
/// An endpoint's last lease outlasts its revocation by less than this.
const LAST_LEASE: Duration = Duration::from_secs(60);
const TOPICS_AT_ONCE: usize = 16;
const FACTS_A_COMMAND: usize = 64;

pub(crate) struct Keeper {
    node: Node,
    replica: Replica<State>,
    witnesses: Witnesses,
    writer: Writer,
    noted: Reader<Fact>,
}

impl Keeper {
    pub fn new(node: &Node, replica: &Replica<State>, witnesses: Witnesses, writer: Writer) -> Arc<Self> {
        let noted = Reader::new(&witnesses, Topic::Bureaus);
        Arc::new(Self { node: node.clone(), replica: replica.clone(), witnesses, writer, noted })
    }

    /// Anyone may call, but only an enrolled endpoint's warrant costs the witnesses anything.
    pub fn serve(self: &Arc<Self>, node: &Node) {
        let (reader, writer) = (self.clone(), self.clone());
        node.serve(|_| true, move |caller, call| reader.clone().accounts(caller, call));
        node.serve(|_| true, move |caller, call| writer.clone().add_marks(caller, call));
    }

    /// While this replica leads, has the directory and the witnesses hold all that either knows.
    pub async fn keep(self: Arc<Self>) {
        loop {
            if self.replica.leading().is_ok()
                && let Err(why) = self.bring_in_step().await
            {
                tracing::debug!(%why, "cannot compare the bureaus with the witnesses");
            }
            alibi_rpc::next_beat(LOOK_EVERY).await;
        }
    }

    async fn bring_in_step(&self) -> Result<(), Unavailable> {
        let noted = self.noted.read(WITNESS_TIME).await.or(Err(Unavailable::NoWitnesses))?;
        let look =
            |it: &State| (it.bureaus.clone(), it.view.roster.clone(), it.marks.clone(), it.vouched, it.sound_from);
        let (own, roster, released, vouched, sound_from) = self.replica.read(look).await?;
        let (mut all, has_marks) = (Bureaus(&own.0 | &*noted), noted.contains(&Fact::HasMarks));
        released.endpoints().filter(|(key, _)| !roster.is_node(key)).for_each(|(key, bureau)| all.inherit(key, bureau));
        // Until a majority bears out a date, an endpoint that has gone counts as serving still.
        let now = if all.undated(&roster).is_empty() { None } else { date::borne_out(&self.node, &self.replica).await };
        all.follow(&roster, now.map(|now| Day::of(now + LAST_LEASE)));
        all.0.remove(&Fact::HasMarks);
        self.add(Topic::Bureaus, &Vec::from_iter(all.0.difference(&noted))).await?;

        let marks = match vouched {
            None if !has_marks => released.notes(),
            // These witnesses were founded anew, or have gone back with the directory.
            Some(vouched) if !has_marks || vouched < sound_from => {
                let doubt = Note::Doubt(Doubt { id: sound_from, unnamed: None, has_gap: true });
                all.endpoints().into_keys().map(|endpoint| (endpoint, vec![doubt])).collect()
            }
            _ => Vec::new(),
        };
        let add =
            |(endpoint, notes): (PublicKey, Vec<Note>)| async move { self.add(Topic::Marks(endpoint), &notes).await };
        stream::iter(marks).map(Ok).try_for_each_concurrent(TOPICS_AT_ONCE, add).await?;
        if !has_marks {
            self.add(Topic::Bureaus, &[Fact::HasMarks]).await?;
        }

        for facts in Vec::from_iter(all.0.difference(&own.0).cloned()).chunks(FACTS_A_COMMAND) {
            self.replica.propose(&Command::Learn(facts.into())).await?;
        }
        if vouched != Some(sound_from) {
            self.replica.propose(&Command::Vouch(sound_from)).await?;
        }
        Ok(())
    }

    async fn add(&self, topic: Topic, notes: &[impl serde::Serialize]) -> Result<(), Unavailable> {
        self.writer.add(topic, notes, WITNESS_TIME).await.or(Err(Unavailable::NoWitnesses))
    }

    /// Looks at the state with every fact that was confirmed before this call. A restored directory may have yet to learn some.
    async fn read<T>(&self, look: impl FnOnce(&State, Bureaus) -> T) -> Result<T, Unavailable> {
        let (noted, confirmed) = tokio::join!(self.noted.read(WITNESS_TIME), self.replica.read(|_| ()));
        let noted = confirmed.and(noted.or(Err(Unavailable::NoWitnesses)))?;
        self.replica.local(|state| look(state, Bureaus(&state.bureaus.0 | &*noted)))
    }

    pub async fn former(&self, shard: u16) -> Result<Former, Unavailable> {
        self.read(|state, all| all.former(shard, &state.view.roster)).await
    }

    pub async fn leave(
        &self,
        caller: PublicKey,
        call: Leave,
        network: &Network,
        limit: Limit,
    ) -> Result<bool, Unavailable> {
        let (bureaus, roster) = self.replica.local(|state| (state.bureaus.clone(), state.view.roster.clone()))?;
        let Some(fact) = bureaus.left(caller, call, &roster, network, limit) else { return Ok(false) };
        if !bureaus.0.contains(&fact) {
            let is_bookmark = matches!(fact, Fact::Deposit(_));
            self.replica.leading()?;
            self.add(Topic::Bureaus, &[&fact]).await?;
            self.replica.propose(&Command::Learn(vec![fact])).await?;
            if is_bookmark {
                tracing::warn!(%caller, "an endpoint that is no member has left its bookmark of a shard");
            }
        }
        Ok(true)
    }

    async fn accounts(self: Arc<Self>, caller: PublicKey, call: GetAccounts) -> Result<Option<Accounts>, Unavailable> {
        let Some(endpoint) = call.0.endpoint_of(&caller) else { return Ok(None) };
        if self.replica.local(|state| bureau_of(&endpoint, &state.view.roster).is_none())? {
            return Ok(None);
        }
        let witnesses = self.witnesses.set();
        let look = |state: &State, all: Bureaus| {
            let is_ready = all.0.contains(&Fact::HasMarks) && state.vouched.is_none_or(|it| it == state.sound_from);
            is_ready.then(|| all.accounts_of(&endpoint, &state.view.roster)).ok_or(Unavailable::CatchingUp)
        };
        Ok(self.read(look).await??.map(|endpoints| Accounts { endpoints, witnesses }))
    }

    /// No restore may forget an endpoint that has marks. The directory learns of one only after the witnesses.
    async fn add_marks(self: Arc<Self>, caller: PublicKey, call: AddMarks) -> Result<bool, Unavailable> {
        let Some(endpoint) = call.warrant.endpoint_of(&caller) else { return Ok(false) };
        let (bureaus, roster) = self.replica.local(|state| (state.bureaus.clone(), state.view.roster.clone()))?;
        if !bureaus.accounts_of(&endpoint, &roster).is_some_and(|accounts| accounts.contains(&call.account)) {
            return Ok(false);
        }
        bureaus.endpoints().get(&call.account).ok_or(Unavailable::CatchingUp)?;
        self.add(Topic::Marks(call.account), &call.notes).await.map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Hash, Identity};
    use alibi_replica::Machine;

    use super::*;
    use crate::bureaus::Kept;
    use crate::bureaus::tests::{deposit, endpoint};
    use crate::bureaus::tests::{limit, network};
    use crate::head::Head;
    use crate::state::tests::{Lone, blank};

    fn keeper(lone: &Lone) -> Arc<Keeper> {
        let writer = Writer::new(lone.witnesses.clone(), alibi_replica::GroupName::Directory, &lone.identity);
        Keeper::new(&lone.node, &lone.replica, lone.witnesses.clone(), writer)
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_directory_that_knows_nothing_gets_every_bookmark_from_the_witnesses_and_no_head_has_any() {
        let (lone, restored, key) = (Lone::start().await, Lone::start().await, Identity::generate());
        keeper(&lone).bring_in_step().await.unwrap();
        for byte in 0..40 {
            let call = Leave::Bookmark(deposit(0, &[byte; 4000], &key));
            assert_eq!(keeper(&lone).leave(PublicKey([1; 32]), call, &network(&[&key]), limit).await, Ok(true));
        }
        assert_eq!(lone.replica.local(State::head).unwrap(), blank().0.head());
        let own = Writer::new(lone.witnesses.clone(), alibi_replica::GroupName::Directory, &lone.identity);
        let heir = Keeper::new(&restored.node, &restored.replica, lone.witnesses.clone(), own);
        assert_eq!(heir.former(0).await.unwrap().bookmarks.len(), 40);
        // The directory then gives them to witnesses that have lost them.
        heir.bring_in_step().await.unwrap();
        keeper(&restored).bring_in_step().await.unwrap();
        assert_eq!(restored.witnesses.recall::<Fact>(Topic::Bureaus, WITNESS_TIME).await.unwrap().len(), 41);
        tokio::join!(lone.replica.stop(), restored.replica.stop());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn an_earlier_releases_bookmarks_stay_in_the_head_until_the_witnesses_have_them() {
        let lone = Lone::start().await;
        let kept = |byte| Kept { shard: 0, endpoint: PublicKey([1; 32]), bookmark: vec![byte; 4000] };
        let head = || lone.replica.local(State::head).unwrap();
        for byte in 0..20 {
            lone.replica.propose(&Command::Deposit(kept(byte))).await.unwrap();
        }
        assert!(head().len() <= alibi_witness::MAX_HEAD);
        assert_eq!(Head::decode(&head()).unwrap().1, Vec::from_iter((0..16).map(kept)));
        keeper(&lone).bring_in_step().await.unwrap();
        assert_eq!(head(), blank().0.head());
        let noted = lone.witnesses.recall::<Fact>(Topic::Bureaus, WITNESS_TIME).await.unwrap();
        assert!((0..20).all(|byte| noted.contains(&Fact::Deposit(kept(byte)))));
        lone.replica.stop().await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn marks_are_in_doubt_only_at_witnesses_that_may_have_lost_some_whatever_the_number_of_endpoints() {
        let (lone, founded) = (Lone::start().await, Lone::start().await);
        let keys = Vec::from_iter((0..1000).map(|number| PublicKey(Hash::of("key", &number).0)));
        let enrol = |keys: &[PublicKey]| {
            let enrolled = keys.iter().map(|key| endpoint(*key, "paris")).collect();
            lone.replica.propose(&Command::Roster { enrolled, removed: Vec::new() })
        };
        let doubts =
            async |at: &Lone, key| at.witnesses.recall::<Note>(Topic::Marks(key), WITNESS_TIME).await.unwrap().len();
        enrol(&keys[1..]).await.unwrap();
        keeper(&lone).bring_in_step().await.unwrap();
        let writer = Writer::new(founded.witnesses.clone(), alibi_replica::GroupName::Directory, &founded.identity);
        let moved = Keeper::new(&lone.node, &lone.replica, founded.witnesses.clone(), writer);
        moved.bring_in_step().await.unwrap();
        enrol(&keys[..1]).await.unwrap();
        moved.bring_in_step().await.unwrap();
        keeper(&lone).bring_in_step().await.unwrap();
        assert_eq!([doubts(&lone, keys[999]).await, doubts(&founded, keys[999]).await], [0, 1]);
        assert_eq!(doubts(&founded, keys[0]).await, 0);

        lone.replica.propose(&crate::state::closing_above(0)).await.unwrap();
        keeper(&lone).bring_in_step().await.unwrap();
        assert_eq!(doubts(&lone, keys[0]).await, 1);
        tokio::join!(lone.replica.stop(), founded.replica.stop());
    }
}
