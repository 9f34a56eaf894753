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
use alibi_directory::marks::Mark;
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
use crate::off_site::{Keeper, OffSite};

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

/// The items that were said to be stored through an endpoint, and that an inbox which had them has lost.
#[derive(Default)]
pub struct Lost {
    pub names: BTreeSet<Name>,
    /// Whether others may be lost that it cannot name.
    pub may_be_more: bool,
}

#[derive(Default)]
struct Called {
    lost: Lost,
    /// How many inboxes still have each of those.
    left: BTreeMap<Mark, u8>,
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
            Ok(Called { lost: Lost { names: missing, may_be_more }, unwhole, .. }) => {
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

    /// Puts every item that the stores still have on the roll, since any may be one whose name was forgotten. The witnesses
    /// then get the roll, so only what is gone is given up.
    async fn settle_doubts(&self) -> io::Result<()> {
        loop {
            let answers = self.ask(&self.roll.read()?.into_iter().collect(), Adopt::All).await?;
            if answers.iter().any(|answer| answer.stores.contains(&Condition::Unread)) {
                return Err(io::Error::other("a store cannot be read"));
            }
            let found = Vec::from_iter(answers.into_iter().flat_map(|answer| answer.adoptions));
            self.roll.note(&found)?;
            if found.len() < roll::MOST_LOST {
                break;
            }
        }
        let held = self.off_site.read().await?;
        self.off_site.mend(&held, |_| 0).await?;
        self.off_site.settle_doubts(&held).await
    }

    /// The roll hears of an acceptance last. So if one is cut short, the next finds the same loss and does it all again.
    async fn lost(self: &Arc<Self>, accept: bool) -> anyhow::Result<Lost> {
        let Called { lost, left, unwhole } = self.call().await.context("cannot ask the endpoint's inbox")?;
        for (store, condition) in unwhole {
            ensure!(
                lost.names.is_empty() || condition != Condition::Unread,
                "{store} cannot be read, and may have them"
            );
        }
        if accept && lost.may_be_more {
            self.settle_doubts().await.context("cannot put the items that are left on the endpoint's roll")?;
        }
        if accept && !lost.names.is_empty() {
            for address in self.inboxes.values() {
                let give_up = async { anyhow::Ok(roll::give_up(connect_inbox(address).await?, &lost.names).await?) };
                timeout(CALL_TIMEOUT, give_up)
                    .await?
                    .context("the inbox cannot note that in its stores; mend them, or use `alibi inbox remove`")?;
            }
            self.off_site.give_up(&self.off_site.read().await?, &left).await?;
            let gone = lost.names.iter().filter(|name| left[&name.mark()] == 0).cloned().collect();
            self.roll.accept_loss(&gone).context("cannot write to the endpoint's roll")?;
        }
        Ok(lost)
    }

    /// Calls these names, and puts on the roll what the stores have that belongs there. That is the notes of adoption, the
    /// items that are back after an acceptance, and all that a service had before it was listed as an inbox.
    async fn ask_and_adopt(self: &Arc<Self>, names: &BTreeSet<Name>) -> io::Result<Vec<Attendance>> {
        // The one called `inbox` needs no listing.
        let mut unmet = Vec::from_iter(self.inboxes.keys().filter(|name| *name != INBOX).cloned());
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
        let held = self.off_site.read().await?;
        let names = BTreeSet::from_iter(held.names.iter().cloned());
        let answers = self.ask_and_adopt(&names).await?;
        let mut unwhole = Vec::new();
        for (service, answer) in self.inboxes.keys().zip(&answers) {
            let stores = (1..).zip(&answer.stores).filter(|(_, condition)| **condition != Condition::Whole);
            unwhole.extend(stores.map(|(number, condition)| (format!("store {number} of {service:?}"), *condition)));
        }
        let is_cut = answers.iter().any(|answer| answer.missing.len() >= roll::MOST_LOST);
        let count = |inboxes: usize| u8::try_from(inboxes).unwrap_or(u8::MAX);
        let found = |name: &Name| count(answers.iter().filter(|answer| !answer.missing.contains(name)).count());
        // A service's name may pass to another inbox, so only their number is kept. An item that the roll lacks is named
        // only by an inbox that had it.
        let is_lost = |name: &&Name| {
            !names.contains(name) || found(name) < held.inboxes_with(name.mark()).clamp(1, count(answers.len()))
        };
        let missing = BTreeSet::from_iter(answers.iter().flat_map(|answer| &answer.missing).filter(is_lost).cloned());
        let left =
            missing.iter().map(|name| (name.mark(), if names.contains(name) { found(name) } else { 0 })).collect();
        self.off_site.mend(&held, |name| if is_cut { 0 } else { found(name) }).await?;
        let mut is_in_doubt = held.doubts().next().is_some();
        if is_in_doubt && held.has_the_unnamed() {
            self.off_site.settle_doubts(&held).await?;
            is_in_doubt = false;
        } else if is_in_doubt && held.doubts().all(|(_, it)| !it.has_gap) && answers.len() == 1 && missing.is_empty() {
            // Stores that have the newest items have not gone back.
            self.settle_doubts().await?;
            is_in_doubt = false;
        }
        Ok(Called { lost: Lost { names: missing, may_be_more: is_in_doubt || is_cut }, left, unwhole })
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
/// With `accept` the lost items leave its roll and its account.
pub async fn lost_items(home: &Home, accept: bool) -> anyhow::Result<Lost> {
    let config = home.config::<Config>()?;
    let node = Node::caller(&Identity::generate(), config.listen)?;
    let marker = Marker::for_command(&home.identity()?, &node, &Network::of(home)?)?;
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
    use std::sync::atomic::Ordering::Relaxed;

    use alibi_directory::marks::{Doubt, Item, Note, sum_of};
    use alibi_inbox::{Guests, Store};
    use alibi_protocol::upload::frame;
    use tempfile::TempDir;

    use super::*;
    use crate::off_site::tests::{FORMER, InMemory};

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

        let cut_off = Stored::new(folder.path(), &BTreeMap::new(), Arc::new(InMemory::default()));
        assert_eq!(cut_off.note_reply(b"Stored as messages/3.txt\n").await, Err(Failure::NoReply));
    }

    /// An endpoint, its inboxes and its witnesses.
    struct Site {
        folder: TempDir,
        inboxes: Vec<String>,
        witnesses: Arc<InMemory>,
    }

    impl Site {
        fn new(inboxes: usize) -> Self {
            let mut site =
                Self { folder: tempfile::tempdir().unwrap(), inboxes: Vec::new(), witnesses: InMemory::new() };
            site.inboxes = (0..inboxes).map(|number| site.start_inbox(&number.to_string())).collect();
            site
        }

        fn start_inbox(&self, folder: &str) -> String {
            let (store, any) =
                (Store::open(&self.folder.path().join(folder)).unwrap(), (Ipv4Addr::LOCALHOST, 0).into());
            let (address, serving) = alibi_inbox::serve(store, any, Guests::default()).unwrap();
            tokio::spawn(serving);
            address.to_string()
        }

        fn endpoint(&self) -> Arc<Stored> {
            let service = |(name, address)| format!("{name} = {{ address = '{address}', protocol = 'inbox' }}\n");
            let services = String::from_iter([INBOX, "annex"].iter().zip(&self.inboxes).map(service));
            Stored::new(self.folder.path(), &toml::from_str(&services).unwrap(), self.witnesses.clone())
        }

        /// Stores so many messages in the first inbox, of which the endpoint hears nothing.
        async fn store(&self, count: usize) -> Vec<Name> {
            let mut names = Vec::new();
            while names.len() < count {
                let (mut inbox, mut reply) = (TcpStream::connect(&self.inboxes[0]).await.unwrap(), String::new());
                inbox.write_all(b"news").await.unwrap();
                inbox.shutdown().await.unwrap();
                inbox.read_to_string(&mut reply).await.unwrap();
                names.push(Name::at(reply.strip_prefix(INBOX_STORED).unwrap().trim_end()).unwrap());
            }
            names
        }

        fn lose_roll(&self) {
            std::fs::remove_file(self.folder.path().join("stored")).unwrap();
        }

        /// As the directory passes on an earlier release's account.
        async fn inherit(&self, named: &[Name], unnamed: Option<&[Name]>, has_gap: bool) {
            let items = named.iter().map(|name| Note::Stored(Item { mark: name.mark(), tag: 0, inboxes: 1 }));
            let unnamed = unnamed.map(|names| sum_of(&Vec::from_iter(names.iter().map(Name::mark))));
            let notes = items.chain([Note::Doubt(Doubt { id: 0, unnamed, has_gap })]).collect();
            self.witnesses.add(Some(FORMER), notes).await.unwrap();
        }

        /// How many items are lost, and whether more may be.
        async fn lost(&self, accept: bool) -> (usize, bool) {
            let lost = self.endpoint().lost(accept).await.unwrap();
            (lost.names.len(), lost.may_be_more)
        }

        /// The same if the whole site were lost.
        async fn at_stake(&self) -> (usize, bool) {
            Self { witnesses: self.witnesses.clone(), ..Self::new(self.inboxes.len()) }.lost(false).await
        }
    }

    #[tokio::test]
    async fn a_lost_roll_raises_no_alarm_and_hides_no_loss_beside_items_that_no_instance_names() {
        for inboxes in [1, 2] {
            let mut site = Site::new(inboxes);
            site.endpoint().note(site.store(7).await.split_off(3)).await.unwrap();
            site.lose_roll();
            assert_eq!([site.lost(false).await, site.at_stake().await], [(0, false), (4, false)]);
            site.lose_roll();
            site.inboxes[0] = site.start_inbox("empty");
            assert_eq!([site.lost(true).await, site.lost(false).await], [(4, false), (0, false)]);
            assert_eq!(site.at_stake().await, (0, false));
        }
    }

    #[tokio::test]
    async fn the_loss_of_an_item_from_only_one_of_two_inboxes_is_reported_but_their_change_of_names_is_not() {
        let mut site = Site::new(2);
        site.endpoint().note(site.store(1).await).await.unwrap();
        let copy = std::process::Command::new("cp").args(["-r", "0", "copy"]).current_dir(&site.folder).status();
        assert!(copy.unwrap().success());
        site.endpoint().note(site.store(1).await).await.unwrap();
        site.inboxes[1] = site.start_inbox("copy");
        assert_eq!(site.lost(false).await, (0, false));
        site.inboxes.swap(0, 1);
        assert_eq!(site.lost(false).await, (0, false));
        site.lose_roll();
        site.inboxes[0] = site.start_inbox("empty");
        assert_eq!([site.lost(true).await, site.lost(false).await], [(1, false), (0, false)]);
        assert_eq!(site.at_stake().await, (2, false));
    }

    #[tokio::test]
    async fn an_item_that_is_stored_again_after_its_loss_was_accepted_is_missed_again() {
        let (site, file) = (Site::new(1), Name::at("files/ab").unwrap());
        for _ in 0..2 {
            site.endpoint().note(vec![file.clone()]).await.unwrap();
            assert_eq!([site.at_stake().await, site.lost(true).await], [(1, false); 2]);
            assert_eq!(site.at_stake().await, (0, false));
        }
    }

    #[tokio::test]
    async fn witnesses_that_have_lost_marks_get_them_from_the_roll() {
        let mut site = Site::new(1);
        site.endpoint().note(site.store(3).await).await.unwrap();
        site.witnesses = InMemory::new();
        assert_eq!([site.lost(false).await, site.at_stake().await], [(0, false), (3, false)]);
    }

    #[tokio::test]
    async fn an_earlier_releases_alarm_stands_until_the_roll_has_its_sum() {
        let site = Site::new(1);
        let (names, roll) = (site.store(5).await, Roll::in_folder(site.folder.path()));
        site.inherit(&names[3..4], Some(&names[..3]), true).await;
        assert_eq!(site.lost(false).await, (0, true));
        roll.note(&names[..2]).unwrap();
        assert_eq!(site.lost(false).await, (0, true));
        roll.note(&names[2..]).unwrap();
        assert_eq!([site.lost(false).await, site.at_stake().await], [(0, false), (5, false)]);
    }

    #[tokio::test]
    async fn an_earlier_releases_newest_marks_are_enough_only_for_one_inbox_that_has_them() {
        for (inboxes, is_sound, lost) in [(1, true, (0, false)), (2, true, (0, true)), (1, false, (1, true))] {
            let mut site = Site::new(inboxes);
            let names = site.store(4).await;
            site.inherit(&names[3..], Some(&names[..3]), false).await;
            if !is_sound {
                site.inboxes[0] = site.start_inbox("empty");
            }
            assert_eq!(site.lost(false).await, lost);
            assert_eq!(site.at_stake().await, if lost.1 { (1, true) } else { (4, false) });
        }
    }

    #[tokio::test]
    async fn an_acceptance_that_is_cut_short_at_any_step_is_finished_by_the_next() {
        for cut in 0..=3 {
            let site = Site::new(1);
            site.store(4).await;
            site.inherit(&[Name::of_mark([1; 8])], None, true).await;
            site.witnesses.calls_left.store(cut, Relaxed);
            assert_eq!(site.endpoint().lost(true).await.is_ok(), cut == 3);
            site.witnesses.calls_left.store(i32::MAX, Relaxed);
            site.lost(true).await;
            assert_eq!([site.lost(false).await, site.at_stake().await], [(0, false), (4, false)]);
        }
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
