//! Putting each item on this endpoint's roll before its sender hears that it is stored, and calling that roll.
//!
//! [`alibi_inbox::roll`] has the argument, and [`crate::off_site`] that for a roll which is lost with the stores.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Home, Identity, wire};
use alibi_directory::marks::{Account, Mark};
use alibi_directory::{Marker, StoresFound};
use alibi_inbox::Name;
use alibi_inbox::roll::{self, Adopt, Attendance, Condition, Roll};
use alibi_protocol::service::{Failure, INBOX_STORED};
use alibi_protocol::upload::{Answer, MAX_FRAME_BYTES};
use alibi_records::Network;
use alibi_rpc::Node;
use alibi_stream::end_cleanly;
use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use metrics::gauge;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::config::{Config, INBOX, Service};
use crate::connecting::{connect, connect_inbox};
use crate::off_site::{Keeper, OffSite, catch_up};

const CALL_GAP: Duration = Duration::from_secs(120);
/// A pause is at least this many times as long as the call before it.
const CALL_REST: u32 = 10;
const CALL_TIMEOUT: Duration = Duration::from_secs(600);
const LOST_ITEMS: &str = "alibi_endpoint_lost_items";
const STORE_FAULTS: &str = "alibi_endpoint_store_faults";

pub struct Stored {
    roll: Arc<Roll>,
    off_site: OffSite,
    /// The address of each inbox, by its service's name.
    inboxes: BTreeMap<String, String>,
}

/// The items that were said to be stored through an endpoint, and are in no store.
#[derive(Default)]
pub struct Lost {
    pub names: BTreeSet<Name>,
    /// Whether others may be lost that it cannot name.
    pub may_be_more: bool,
}

#[derive(Default)]
struct Called {
    lost: Lost,
    /// Each store that is not whole, after the words that name it.
    unwhole: Vec<(String, Condition)>,
}

impl Stored {
    pub fn new(data: &Path, services: &BTreeMap<String, Service>, keeper: Arc<dyn Keeper>) -> Arc<Self> {
        let inboxes = services.iter().filter(|(name, service)| service.is_inbox(name));
        let inboxes = inboxes.map(|(name, service)| (name.clone(), service.address.clone())).collect();
        let roll = Arc::new(Roll::in_folder(data));
        Arc::new(Self { off_site: OffSite::new(keeper, roll.clone()), roll, inboxes })
    }

    /// Calls the roll now and then, whether or not anybody asks.
    pub fn start(home: &Home, services: &BTreeMap<String, Service>, marker: Marker) -> Arc<Self> {
        let stored = Self::new(&home.data(), services, Arc::new(marker));
        [LOST_ITEMS, STORE_FAULTS].into_iter().for_each(|name| gauge!(name).set(0));
        let caller = stored.clone();
        tokio::spawn(async move {
            let mut took = Duration::ZERO;
            loop {
                sleep(CALL_GAP.max(took * CALL_REST)).await;
                let began = Instant::now();
                caller.clone().find().await;
                took = began.elapsed();
            }
        });
        stored
    }

    /// Takes an inbox's reply to a message.
    pub async fn note_reply(self: &Arc<Self>, reply: &[u8]) -> Result<(), Failure> {
        let path = str::from_utf8(reply).ok().and_then(|reply| reply.strip_prefix(INBOX_STORED));
        let name = path.and_then(|path| Name::at(path.trim_end())).ok_or(Failure::NotTheInbox)?;
        self.note(vec![name]).await.or(Err(Failure::NoReply))
    }

    pub async fn note(self: &Arc<Self>, names: Vec<Name>) -> io::Result<()> {
        let noted =
            try_join_all(Vec::from_iter(names.into_iter().map(|name| self.off_site.note(name)))).await.map(drop);
        noted.inspect_err(|error| tracing::warn!(%error, "cannot note a stored item, so its sender is not told"))
    }

    /// Connects to an inbox for a stream, by way of a task that reads what passes. A stream can carry only a socket.
    pub async fn connect_stream(self: Arc<Self>, address: String) -> Result<TcpStream, Failure> {
        let mut inbox = connect_inbox(address).await?;
        let (near, mut far) = socket_pair().await.or(Err(Failure::Unreachable))?;
        tokio::spawn(async move {
            let ((asks, mut to_sender), (answers, mut to_inbox)) = (far.split(), inbox.split());
            let pass_answers = async {
                self.pass_answers(BufReader::new(answers), &mut to_sender).await?;
                end_cleanly(&mut to_sender).await
            };
            tokio::try_join!(pass_asks(asks, &mut to_inbox), pass_answers).ok();
        });
        Ok(near)
    }

    /// An inbox answers an upload in frames, and a message in words, which read as a length that no frame has.
    async fn pass_answers(
        self: &Arc<Self>,
        mut inbox: impl AsyncRead + Unpin,
        sender: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        loop {
            let length = inbox.read_u32().await?;
            let mut frame = length.to_be_bytes().to_vec();
            if length > MAX_FRAME_BYTES {
                if INBOX_STORED.as_bytes().starts_with(&frame) {
                    (&mut inbox).take(MAX_FRAME_BYTES.into()).read_to_end(&mut frame).await?;
                    self.note_reply(&frame).await.map_err(io::Error::other)?;
                }
                return tokio::io::copy(&mut frame.chain(inbox), sender).await.map(drop);
            }
            frame.resize(4 + length as usize, 0);
            inbox.read_exact(&mut frame[4..]).await?;
            if let Ok(Answer::Stored(path)) = wire::read(&frame[4..]) {
                self.note(vec![Name::at(&path).ok_or(ErrorKind::InvalidData)?]).await?;
            }
            sender.write_all(&frame).await?;
        }
    }

    /// Shows that an item could be put on the roll.
    pub async fn try_noting(&self) -> io::Result<()> {
        let roll = self.roll.clone();
        if self.inboxes.is_empty() { Ok(()) } else { spawn_blocking(move || roll.try_noting()).await? }
    }

    /// What a call finds that begins now.
    pub async fn find(self: Arc<Self>) -> StoresFound {
        let found = match self.call().await {
            Ok(Called { lost: Lost { names: missing, may_be_more }, unwhole }) => {
                if !missing.is_empty() {
                    tracing::error!(items = missing.len(), "no store that can be read has items that were stored");
                }
                gauge!(LOST_ITEMS).set(missing.len() as f64);
                StoresFound {
                    missing: missing.len() as u64,
                    may_be_more,
                    faults: unwhole.iter().map(describe).collect(),
                }
            }
            Err(error) => unknown(error),
        };
        gauge!(STORE_FAULTS).set((found.faults.len() + usize::from(found.may_be_more)) as f64);
        found
    }

    async fn ask(&self, names: &BTreeSet<Name>, adopt: Adopt) -> io::Result<Vec<Attendance>> {
        let call = async |address: String| {
            roll::call(connect_inbox(address).await.map_err(io::Error::other)?, names, adopt).await
        };
        timeout(CALL_TIMEOUT, try_join_all(Vec::from_iter(self.inboxes.values().cloned().map(call)))).await?
    }

    /// The items in the stores that the roll lacks, and whether every store was read.
    async fn unrolled(&self, roll: &[Name]) -> io::Result<(Vec<Name>, bool)> {
        let answers = self.ask(&roll.iter().cloned().collect(), Adopt::All).await?;
        let are_read = answers.iter().all(|answer| !answer.stores.contains(&Condition::Unread));
        Ok((answers.into_iter().flat_map(|answer| answer.adoptions).collect(), are_read))
    }

    /// Puts every item that the stores still have on the roll, since any may be one whose name was forgotten.
    ///
    /// An acceptance then gives up only what is gone, so a later list that has the new sum is whole.
    async fn adopt_all(&self) -> io::Result<()> {
        loop {
            let (found, true) = self.unrolled(&self.roll.read()?).await? else {
                return Err(io::Error::other("a store cannot be read"));
            };
            self.roll.note(&found)?;
            if found.len() < roll::MOST_LOST {
                return Ok(());
            }
        }
    }

    /// But for a gap, the directory lacks only old marks, and stores that have the newest items have not gone back.
    /// With several inboxes, though, the newest may all be another's.
    fn needs_every_mark(&self, held: &Account) -> bool {
        held.has_gap || self.inboxes.len() > 1
    }

    /// What the directory and the roll hold. The stores fill a gap that the roll cannot, if their items make up the sum.
    async fn gather(&self) -> io::Result<(Account, Vec<Name>, Vec<Mark>)> {
        let (held, mut names, mut marks) = catch_up(&*self.off_site.keeper, self.roll.clone()).await?;
        if self.needs_every_mark(&held) && held.sum.is_some() && held.rest_in(&marks).is_none() {
            let (mut found, _) = self.unrolled(&names).await?;
            let without = |others: BTreeSet<Mark>| {
                let own = found.iter().map(Name::mark).filter(|mark| !others.contains(mark));
                held.rest_among(&Vec::from_iter(marks.iter().copied().chain(own)))
            };
            // Two instances may both answer for an item, so the others' are left out only at a second try.
            let rest = match without(BTreeSet::new()) {
                None => without(self.off_site.keeper.read_others().await?.into_iter().collect()),
                rest => rest,
            };
            let rest = BTreeSet::from_iter(rest.unwrap_or_default());
            found.retain(|name| rest.contains(&name.mark()));
            marks.extend(found.iter().map(Name::mark));
            names.extend_from_slice(&found);
            let roll = self.roll.clone();
            spawn_blocking(move || roll.note(&found)).await??;
        }
        Ok((held, names, marks))
    }

    /// The roll hears of an acceptance last. So if one is cut short, the next finds the same loss and does it all again.
    async fn lost(self: &Arc<Self>, accept: bool) -> anyhow::Result<Lost> {
        let Called { lost, unwhole } = self.call().await.context("cannot ask the endpoint's inbox")?;
        for (store, condition) in unwhole {
            ensure!(
                lost.names.is_empty() || condition != Condition::Unread,
                "{store} cannot be read, and may have them"
            );
        }
        if accept && lost.may_be_more {
            self.adopt_all().await.context("cannot put the items that are left on the endpoint's roll")?;
        }
        for address in self.inboxes.values().filter(|_| accept && !lost.names.is_empty()) {
            let give_up = async { anyhow::Ok(roll::give_up(connect_inbox(address).await?, &lost.names).await?) };
            timeout(CALL_TIMEOUT, give_up)
                .await?
                .context("the inbox cannot note that in its stores; mend them, or use `alibi inbox remove`")?;
        }
        if accept && (lost.may_be_more || !lost.names.is_empty()) {
            let gone = BTreeSet::from_iter(lost.names.iter().map(Name::mark));
            let left = Vec::from_iter(self.roll.read()?.iter().map(Name::mark).filter(|mark| !gone.contains(mark)));
            self.off_site.accept(&Vec::from_iter(gone), &left).await?;
            self.roll.accept_loss(&lost.names).context("cannot write to the endpoint's roll")?;
        }
        Ok(lost)
    }

    /// Calls these names, and puts on the roll what the stores have that belongs there. That is the notes of adoption, the
    /// items that are back after an acceptance, and all that a service had before it was listed as an inbox.
    async fn ask_and_adopt(self: &Arc<Self>, names: &BTreeSet<Name>, is_whole: bool) -> io::Result<Vec<Attendance>> {
        // The one called `inbox` needs no listing. Unless the roll is whole, the sum may have an item that it lacks.
        let mut unmet = Vec::from_iter(self.inboxes.keys().filter(|name| *name != INBOX && is_whole).cloned());
        let roll = self.roll.clone();
        let read = move || {
            unmet.retain(|service| !roll.has_met(service));
            roll.read_with_accepted().map(|(_, accepted)| (unmet, accepted))
        };
        let (unmet, accepted) = spawn_blocking(read).await??;
        let adopt = if accepted.is_empty() && unmet.is_empty() { Adopt::Older } else { Adopt::All };
        let answers = self.ask(names, adopt).await?;
        for (service, answer) in self.inboxes.keys().zip(&answers) {
            if !unmet.contains(service) {
                self.note(answer.older_or(&accepted).cloned().collect()).await?;
                continue;
            }
            self.note(answer.adoptions.clone()).await?;
            if !answer.stores.contains(&Condition::Unread) && answer.adoptions.len() < roll::MOST_LOST {
                let (roll, service) = (self.roll.clone(), service.clone());
                spawn_blocking(move || roll.note_met(&service)).await??;
            }
        }
        Ok(answers)
    }

    async fn call(self: &Arc<Self>) -> io::Result<Called> {
        if self.inboxes.is_empty() {
            return Ok(Called::default());
        }
        let (held, names, marks) = self.gather().await?;
        let names = BTreeSet::from_iter(names);
        let rest = held.rest_in(&marks);
        let answers = self.ask_and_adopt(&names, rest.is_some() && !held.has_gap).await?;
        let mut unwhole = Vec::new();
        for (service, answer) in self.inboxes.keys().zip(&answers) {
            let stores = (1..).zip(&answer.stores).filter(|(_, condition)| **condition != Condition::Whole);
            unwhole.extend(stores.map(|(number, condition)| (format!("store {number} of {service:?}"), *condition)));
        }
        let is_cut = answers.iter().any(|answer| answer.missing.len() >= roll::MOST_LOST);
        // The roll does not say which inbox has an item. One that it lacks is named only by an inbox that had it.
        let is_lost = |name: &&Name| !names.contains(name) || answers.iter().all(|it| it.missing.contains(name));
        let missing = BTreeSet::from_iter(answers.iter().flat_map(|answer| &answer.missing).filter(is_lost).cloned());
        let unfound = missing.iter().map(Name::mark).collect();
        self.off_site.tidy(&held, rest.as_deref(), &unfound).await?;
        let may_be_more = (rest.is_none() || is_cut) && (self.needs_every_mark(&held) || !missing.is_empty());
        Ok(Called { lost: Lost { names: missing, may_be_more }, unwhole })
    }
}

/// Passes on anything but a roll call, which is not for reporters to make.
async fn pass_asks(mut sender: impl AsyncRead + Unpin, inbox: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    let mut start = Vec::new();
    while roll::MARK.starts_with(&start) && sender.read_buf(&mut start).await? > 0 {}
    if start.starts_with(roll::MARK) {
        return Err(ErrorKind::PermissionDenied.into());
    }
    tokio::io::copy_buf(&mut BufReader::with_capacity(1 << 16, start.chain(sender)), inbox).await?;
    inbox.shutdown().await
}

/// Calls an endpoint's roll. The endpoint need not run.
///
/// With `accept` the lost items leave its roll and the directory.
pub async fn lost_items(home: &Home, accept: bool) -> anyhow::Result<Lost> {
    let config = home.config::<Config>()?;
    let node = Node::caller(&Identity::generate(), config.listen)?;
    let marker = Marker::for_command(&home.identity()?, &node, &Network::of(home)?);
    Stored::new(&home.data(), &config.services, Arc::new(marker)).lost(accept).await
}

fn unknown(why: impl std::fmt::Display) -> StoresFound {
    StoresFound {
        missing: 0,
        may_be_more: false,
        faults: vec![format!("it cannot tell whether its inbox's stores are whole: {why}")],
    }
}

fn describe((store, condition): &(String, Condition)) -> String {
    match condition {
        Condition::Whole => format!("{store} is whole"),
        Condition::Lacks(count) => format!("{store} lacks {count} items or notes, until the inbox has refilled it"),
        Condition::Unwritable => format!("{store} cannot be written; see the inbox's log"),
        Condition::Slow => format!("{store} is slow to write; its disk or its link may be failing"),
        Condition::Unread => format!("{store} cannot be read; see the inbox's log"),
    }
}

/// Both ends of a connection over loopback, which losing either one resets.
async fn socket_pair() -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let near = connect(listener.local_addr()?).await.map_err(io::Error::other)?;
    loop {
        let (far, from) = listener.accept().await?;
        if from == near.local_addr()? {
            far.set_nodelay(true)?;
            far.set_zero_linger()?;
            return Ok((near, far));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicI32, Ordering};

    use alibi_directory::marks::{Change, sum_of};
    use alibi_inbox::{Guests, Store};
    use alibi_protocol::upload::frame;
    use futures_util::future::BoxFuture;
    use tempfile::TempDir;

    use super::*;
    use crate::off_site::tests::InMemory;

    #[tokio::test]
    async fn no_sender_hears_of_an_item_that_is_not_on_the_roll() {
        let folder = tempfile::tempdir().unwrap();
        let (taken, done) = (frame(&Answer::Taken), frame(&Answer::Stored("files/ab/file-a".into())));
        let answers = [&taken[..], &done].concat();
        let heard = async |data: &Path| {
            let (stored, mut heard) = (Stored::new(data, &BTreeMap::new(), InMemory::new()), Vec::new());
            stored.pass_answers(&answers[..], &mut heard).await.unwrap_err();
            (heard, stored.note_reply(b"Stored as messages/1.txt\n").await)
        };
        assert_eq!(heard(folder.path()).await, (answers.clone(), Ok(())));
        let names = ["files/ab", "messages/1.txt"].map(|name| Name::at(name).unwrap());
        assert_eq!(Roll::in_folder(folder.path()).read().unwrap(), names);
        assert_eq!(heard(&folder.path().join("stored")).await, (taken, Err(Failure::NoReply)));

        let (unwritable, mut heard) =
            (Stored::new(&folder.path().join("stored"), &BTreeMap::new(), InMemory::new()), Vec::new());
        unwritable.pass_answers(&b"Stored as messages/2.txt\n"[..], &mut heard).await.unwrap_err();
        assert_eq!(heard, b"");

        let cut_off = Stored::new(folder.path(), &BTreeMap::new(), Arc::new(InMemory(None.into())));
        assert_eq!(cut_off.note_reply(b"Stored as messages/3.txt\n").await, Err(Failure::NoReply));
    }

    /// A directory that goes down after so many changes, and has these marks of another instance.
    struct Failing(Arc<InMemory>, AtomicI32, parking_lot::Mutex<Vec<Mark>>);

    impl Keeper for Failing {
        fn read(&self) -> BoxFuture<'_, io::Result<Account>> {
            self.0.read()
        }

        fn read_others(&self) -> BoxFuture<'_, io::Result<Vec<Mark>>> {
            Box::pin(async { Ok(self.2.lock().clone()) })
        }

        fn change(&self, change: Change) -> BoxFuture<'_, io::Result<()>> {
            match self.1.fetch_sub(1, Ordering::Relaxed) {
                1.. => self.0.change(change),
                _ => Box::pin(async { Err(ErrorKind::TimedOut.into()) }),
            }
        }
    }

    /// An inbox that has four items, behind an endpoint with no roll. A restored directory has the sum of those and of
    /// the lost ones, but the marks only of the newest and of the `named` lost ones.
    struct Gap {
        stored: Arc<Stored>,
        directory: Arc<Failing>,
        kept: BTreeSet<Mark>,
        _folder: TempDir,
    }

    async fn store_one(inbox: &str) -> Mark {
        let (mut inbox, mut reply) = (TcpStream::connect(inbox).await.unwrap(), String::new());
        inbox.write_all(b"news").await.unwrap();
        inbox.shutdown().await.unwrap();
        inbox.read_to_string(&mut reply).await.unwrap();
        Name::at(reply.strip_prefix(INBOX_STORED).unwrap().trim_end()).unwrap().mark()
    }

    impl Gap {
        async fn new(named: &[Mark], unnamed: &[Mark]) -> Self {
            let (folder, mut kept) = (tempfile::tempdir().unwrap(), Vec::new());
            let (store, any) = (Store::open(&folder.path().join("inbox")).unwrap(), (Ipv4Addr::LOCALHOST, 0).into());
            let (address, serving) = alibi_inbox::serve(store, any, Guests::default()).unwrap();
            tokio::spawn(serving);
            for _ in 0..4 {
                kept.push(store_one(&address.to_string()).await);
            }
            let sum = Some(sum_of(kept.iter().chain(named).chain(unnamed)));
            let account = Account { marks: [named, &kept[3..]].concat(), sum, has_gap: true };
            let directory =
                Arc::new(Failing(InMemory(Some(account).into()).into(), i32::MAX.into(), Vec::new().into()));
            let services = toml::from_str(&format!("inbox.address = '{address}'")).unwrap();
            let stored = Stored::new(folder.path(), &services, directory.clone());
            Self { stored, directory, kept: kept.into_iter().collect(), _folder: folder }
        }

        async fn assert_closed(&self) {
            let lost = self.stored.lost(false).await.unwrap();
            assert!(lost.names.is_empty() && !lost.may_be_more);
            let Account { marks, sum, has_gap } = self.directory.read().await.unwrap();
            assert_eq!((&BTreeSet::from_iter(marks), sum, has_gap), (&self.kept, Some(sum_of(&self.kept)), false));
            assert_eq!(BTreeSet::from_iter(self.stored.roll.read().unwrap().iter().map(Name::mark)), self.kept);
        }
    }

    #[tokio::test]
    async fn an_acceptance_that_is_cut_short_at_any_step_is_finished_by_the_next() {
        for (named, steps) in [(&[][..], 2), (&[[1; 8]], 3)] {
            for cut in 0..=steps {
                let gap = Gap::new(named, &[[2; 8]]).await;
                gap.directory.1.store(cut, Ordering::Relaxed);
                let is_done = gap.stored.lost(true).await.is_ok();
                gap.directory.1.store(i32::MAX, Ordering::Relaxed);
                gap.stored.lost(true).await.unwrap();
                gap.assert_closed().await;
                assert_eq!(is_done, cut == steps);
            }
        }
    }

    #[tokio::test]
    async fn the_stores_close_a_gap_only_if_they_have_every_item() {
        Gap::new(&[], &[]).await.assert_closed().await;
        let gap = Gap::new(&[], &[[2; 8]]).await;
        for _ in 0..2 {
            assert!(gap.stored.clone().find().await.may_be_more);
        }
        assert_eq!(gap.stored.roll.read().unwrap().len(), 1);
    }

    #[tokio::test]
    async fn one_inboxs_newest_items_hide_no_loss_of_anothers_when_the_roll_is_lost() {
        for lost in [&[][..], &[[2; 8]]] {
            let (gap, folder) = (Gap::new(&[], lost).await, tempfile::tempdir().unwrap());
            gap.directory.0.0.lock().as_mut().unwrap().has_gap = false;
            let (store, any) = (Store::open(&folder.path().join("inbox")).unwrap(), (Ipv4Addr::LOCALHOST, 0).into());
            let (emptied, serving) = alibi_inbox::serve(store, any, Guests::default()).unwrap();
            tokio::spawn(serving);
            let annex = &gap.stored.inboxes["inbox"];
            let services =
                format!("inbox.address = '{emptied}'\nannex = {{ address = '{annex}', protocol = 'inbox' }}");
            let stored = Stored::new(folder.path(), &toml::from_str(&services).unwrap(), gap.directory.clone());
            assert_eq!(stored.lost(false).await.unwrap().may_be_more, !lost.is_empty());
            stored.lost(true).await.unwrap();
            assert!(!stored.lost(false).await.unwrap().may_be_more);
        }
    }

    /// Whether sound stores close a gap, if their first so many items are not in the endpoint's sum. Another instance
    /// answers for so many of those.
    async fn is_closed_beside(others: usize, anothers: usize, lost: &[Mark]) -> bool {
        let gap = Gap::new(&[], &[]).await;
        let last = store_one(&gap.stored.inboxes["inbox"]).await;
        let (mut account, (found, _)) = (gap.directory.read().await.unwrap(), gap.stored.unrolled(&[]).await.unwrap());
        let foreign = &account.lacks(&Vec::from_iter(found.iter().map(Name::mark)))[..others];
        account.sum = Some(sum_of(gap.kept.iter().chain([&last]).chain(lost).filter(|mark| !foreign.contains(mark))));
        *gap.directory.0.0.lock() = Some(account);
        *gap.directory.2.lock() = foreign[..anothers].into();
        !gap.stored.lost(false).await.unwrap().may_be_more
    }

    #[tokio::test]
    async fn sound_stores_close_a_gap_although_they_have_one_or_two_items_that_were_never_confirmed() {
        assert!(is_closed_beside(1, 0, &[]).await && is_closed_beside(2, 0, &[]).await);
    }

    #[tokio::test]
    async fn sound_stores_close_a_gap_although_they_have_three_items_of_another_instance() {
        assert!(is_closed_beside(3, 3, &[]).await && is_closed_beside(4, 2, &[]).await);
        assert!(!is_closed_beside(3, 3, &[[2; 8]]).await);
    }

    #[tokio::test]
    #[should_panic(expected = "a known issue")]
    async fn known_issue_sound_stores_close_a_gap_although_they_have_three_items_that_no_instance_names() {
        assert!(is_closed_beside(3, 0, &[]).await, "a known issue");
    }

    #[tokio::test]
    async fn a_roll_call_does_not_pass_however_it_is_cut_and_all_else_does() {
        let call = [roll::MARK, b"\n"].concat();
        for cut in 0..roll::MARK.len() {
            let ((start, rest), mut passed) = (call.split_at(cut), Vec::new());
            pass_asks(start.chain(rest), &mut passed).await.unwrap_err();
            assert_eq!(passed, b"");
            pass_asks(start.chain(&b"news"[..]), &mut passed).await.unwrap();
            assert_eq!(passed, [start, b"news"].concat());
        }
    }
}
