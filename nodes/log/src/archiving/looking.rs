//! Which stores can be relied on just now.
//!
//! The leader writes a different random *mark* to each, and then every replica reads them. A store counts only if a
//! majority finds its mark. So a folder on the leader's own disk does not, and two names for one store count once.
//!
//! A store that gets an empty or older disk takes a mark as well as ever. So the leader then reads the *echo* of its last
//! mark there, and only after that writes the new one's. At every moment, one of the two would show the change.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_rpc::Call;
use alibi_stores::{Failure, Store};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Condition, Found, Keeper};
use crate::store::{Archive, Folder, MARK, ObjectId};

const ECHO: &str = "echo";
pub(super) const LOOK_EVERY: Duration = Duration::from_secs(3);
const TIDY_EVERY: Duration = Duration::from_secs(15);
const READ_TIME: Duration = Duration::from_secs(3);
/// The operator waits a little longer than this.
const ECHO_TIME: Duration = Duration::from_secs(2);
const CALL_TIME: Duration = Duration::from_secs(4);

pub(super) type Mark = [u8; 16];

/// From the leader to another replica.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ReadMarks(Folder);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Marks {
    /// In the order of that replica's stores.
    marks: Vec<Option<Mark>>,
    /// The objects of which its readers have met a bad copy since it was last asked.
    suspects: BTreeSet<ObjectId>,
}

impl Call for ReadMarks {
    const NAME: &'static str = "log.marks";
    type Reply = Marks;
}

impl ReadMarks {
    pub async fn answer(self, archive: Option<Arc<Archive>>) -> Marks {
        let Some(archive) = archive else { return Marks::default() };
        let read = |store: usize| {
            let archive = archive.clone();
            let read = move || archive.stores[store].read(&self.0.path(MARK), size_of::<Mark>() as u64);
            async { timeout(READ_TIME, spawn_blocking(read)).await.ok()?.ok()?.ok()?.try_into().ok() }
        };
        let marks = join_all((0..archive.stores.len()).map(read)).await;
        Marks { marks, suspects: std::mem::take(&mut archive.suspects.lock()) }
    }
}

impl Keeper {
    pub(super) async fn watch_stores(&self) -> anyhow::Result<()> {
        self.look().await?;
        Condition::of(&self.log, Some(self))?.unwrap_or_default().publish();
        sleep(LOOK_EVERY).await;
        Ok(())
    }

    /// A bucket that keeps versions would get two at each look, and some take no more after so many.
    pub(super) async fn remove_old_marks(&self) -> anyhow::Result<()> {
        sleep(TIDY_EVERY).await;
        let folder = self.catalogue().await?.key.folder;
        let tidy = move |archive: &Arc<Archive>| {
            let remove =
                |_, store: &Store| [MARK, ECHO].iter().try_for_each(|it| store.remove_old_versions(&folder.path(it)));
            archive.at_each(&Vec::from_iter(0..archive.stores.len()), remove).into_iter().collect::<io::Result<()>>()
        };
        Ok(self.with_archive(tidy).await??)
    }

    /// The stores that counted at the last look.
    pub(super) fn sound_stores(&self) -> Vec<usize> {
        self.stores_that(|found| found.counts)
    }

    /// Those of them to which this history may add.
    pub(super) fn own_stores(&self) -> Vec<usize> {
        self.stores_that(|found| found.counts && !found.is_anothers)
    }

    pub(super) fn stores_that(&self, is_so: fn(&Found) -> bool) -> Vec<usize> {
        self.found.lock().iter().enumerate().filter(|(_, found)| is_so(found)).map(|(store, _)| store).collect()
    }

    /// Takes any store for unlisted that does not show, just now, that it is the one which the leader last looked at.
    pub(super) async fn check_echoes(&self) {
        let Ok(Some(folder)) = self.local(|log| Some(log.catalogue()?.key.folder)) else { return };
        let check = async |store: usize| {
            let before = self.found.lock()[store].echoes;
            let read = self.with_archive(move |archive| read_echo(&archive.stores[store], folder));
            let echo = timeout(ECHO_TIME, read).await;
            let found = &mut self.found.lock()[store];
            found.is_listed &=
                matches!(echo, Ok(Ok(Ok(echo))) if before.contains(&echo) || found.echoes.contains(&echo));
        };
        join_all(self.sound_stores().into_iter().map(check)).await;
    }

    /// The stores that count, by a look that begins after this call does.
    pub(super) async fn look(&self) -> anyhow::Result<Vec<usize>> {
        let (_turn, call) = (self.looking.lock().await, ReadMarks(self.catalogue().await?.key.folder));
        let (found, history) = (self.found.clone(), self.history());
        let write = move |archive: &Arc<Archive>| {
            let all = Vec::from_iter(0..archive.stores.len());
            let written = archive.at_each(&all, |number, store| {
                let mark: Mark = rand::random();
                store.write(&call.0.path(MARK), mark.into())?;
                let echo = read_echo(store, call.0)?;
                found.lock()[number].hear(echo, mark);
                store.write(&call.0.path(ECHO), mark.into())?;
                let (still_for, has_rival) = {
                    let found = &mut found.lock()[number];
                    found.echoes = [Some(mark); 2];
                    (found.overhear(None), found.has_rival)
                };
                let is_anothers = history.keeps_out(store, call.0, still_for, has_rival)?;
                found.lock()[number].is_anothers = is_anothers;
                io::Result::Ok(mark)
            });
            // A server that is down would pass for one that has no other store's bucket.
            archive.at_each(&all, |number, store| {
                let mark = *written[number].as_ref().map_err(ToString::to_string)?;
                let others = archive.stores[..number].iter().zip(&written).filter(|(_, written)| written.is_ok());
                let ground = store.ground_among(others.map(|(other, _)| other), &call.0.path(MARK), &mark);
                found.lock()[number].ground = Some(ground.map_err(|why| why.to_string())?);
                Ok::<_, String>(mark)
            })
        };
        let (written, voters) = (self.with_archive(write).await?, self.log.replica.status().voters);
        let others = Vec::from_iter(voters.iter().copied().filter(|voter| voter.key != self.node.peer().key));
        let calls = Vec::from_iter(others.iter().map(|&other| self.node.call(other, &call, CALL_TIME)));
        let (own, answers) = tokio::join!(call.answer(Some(self.archive.clone())), join_all(calls));
        let answers =
            Vec::from_iter(others.iter().zip(answers).filter_map(|(other, answer)| Some((other, answer.ok()?))));
        self.archive.suspect(answers.iter().flat_map(|(_, answer)| &answer.suspects).chain(&own.suspects).copied());

        let judge = |store: usize| {
            let mark = match &written[store] {
                Ok(mark) => Some(*mark),
                Err(why) => return (false, Some(format!("cannot be written: {why}"))),
            };
            if own.marks[store] != mark {
                let twin = written.iter().position(|it| it.as_ref().is_ok_and(|it| Some(*it) == own.marks[store]));
                let same = twin.map(|twin| format!("is the same store as {}", self.archive.stores[twin].label));
                return (false, Some(same.unwrap_or("does not give back what was written".into())));
            }
            let blind = answers.iter().filter(|(_, answer)| !answer.marks.contains(&mark));
            let blind = Vec::from_iter(blind.map(|(other, _)| other.address.to_string()));
            let why = format!("is out of reach of {}, or is not the store that is listed there", blind.join(" and "));
            (2 * (1 + answers.len() - blind.len()) > voters.len(), (!blind.is_empty()).then_some(why))
        };
        for (store, found) in self.found.lock().iter_mut().enumerate() {
            let (counts, trouble) = judge(store);
            if let Some(trouble) = trouble.as_ref().filter(|_| found.trouble.is_none()) {
                tracing::warn!(store = self.archive.stores[store].label, "a store of the archive {trouble}");
            }
            let answers = own.marks[store].is_some();
            if (found.answers, found.counts) != (answers, counts) {
                found.note_break();
            }
            (found.answers, found.counts, found.trouble) = (answers, counts, trouble);
        }
        self.compare_grounds(&others, voters.len()).await;
        Ok(self.sound_stores())
    }
}

/// `None` if it is absent or damaged.
pub(super) fn read_echo(store: &Store, folder: Folder) -> io::Result<Option<Mark>> {
    match store.read(&folder.path(ECHO), size_of::<Mark>() as u64) {
        Err(why) if Failure::of(&why) == Failure::Unheard => Err(why),
        read => Ok(read.ok().and_then(|bytes| bytes.try_into().ok())),
    }
}
