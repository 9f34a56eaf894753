//! Her *record* of the items that editors have: each one's message, list of files, facts and certificate.
//!
//! It has no file's bytes. Each item is one file that is sealed to her own key, so a passphrase covers all but its
//! name, which has the item's time and id.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use alibi_base::{files, wire};
use alibi_client::{Consent, Profile, Reporter};
use alibi_parcel::{Draft, MESSAGE, discard, make_folder};
use alibi_proof::Policy;
use alibi_protocol::mail::ItemId;
use alibi_protocol::service::{Reply, Request};
use alibi_records::Network;
use alibi_records::verdict::Testimony;
use alibi_records::word::{SignedWord, Word};
use alibi_stream::Carrier;
use alibi_verify::{Certificate, Listing};
use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::asking::Spent;
use super::{Host, Interrupted, Item, State, Stuck, entry, forbid_also, roster, set_mark, unless_gone};
use crate::transfer::Line;

const FOLDER: &str = "sent";
const LOCK: &str = "sent.lock";
/// It is there if she keeps no record.
const OFF: &str = "no-record";
/// Ends the name of an item whose certificate is still to be asked for, or to be renewed.
const OPEN: &str = "open";
const CLOSED: &str = "closed";
const ASKS_AT_ONCE: usize = 8;
/// Her next session goes on with the rest.
const ASKING_TIME: Duration = Duration::from_secs(20);
/// The log is asked again after a quarter of an item's age, and at least so often.
const LONGEST_WAIT_MS: u64 = 24 * 3_600_000;

pub struct Record<'a> {
    reporter: &'a Reporter,
    folder: PathBuf,
}

/// What a file's name says. The file may have changed if that has, or its time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Slip {
    pub id: ItemId,
    pub posted_ms: u64,
    is_open: bool,
    written: Option<SystemTime>,
}

/// One item in it.
#[derive(Serialize, Deserialize)]
pub struct Recorded {
    /// As it was last judged.
    pub item: Item,
    pub message: String,
    listing: Listing,
    word: Option<SignedWord>,
    /// Those that it has replaced, and that show something which it does not.
    #[serde(default)]
    outdated: Vec<SignedWord>,
    asked_ms: u64,
}

/// Whether a session that is not the item's own may name it. One that may waive needs her consent for that item too.
pub(super) fn may_ask(session: &Profile, item: &Item, has_consent: bool) -> bool {
    item.policy().is_some_and(|own| session.policy.covers(own)) && (has_consent || session.anyway == Consent::None)
}

impl Slip {
    fn at(entry: &fs::DirEntry) -> Option<Self> {
        let name = entry.file_name();
        let (posted_ms, rest) = name.to_str()?.split_once('-')?;
        let (id, ending) = rest.split_once('.').filter(|(_, ending)| [OPEN, CLOSED].contains(ending))?;
        let (is_open, written) = (ending == OPEN, entry.metadata().and_then(|it| it.modified()).ok());
        Some(Self { id: id.parse().ok()?, posted_ms: posted_ms.parse().ok()?, is_open, written })
    }

    /// Whether a later session may yet bring a certificate.
    pub fn is_open(&self) -> bool {
        self.is_open
    }
}

impl Recorded {
    pub fn certificate(&self) -> Option<Certificate> {
        self.word.clone().map(|word| Certificate::new(self.listing.clone(), word))
    }

    /// The message, and then the files.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Writes `out/ID/` as a desk would, but for the files themselves. It replaces what it wrote there before.
    pub fn write_out(&self, out: &Path) -> anyhow::Result<PathBuf> {
        let folder = out.join(self.item.id.to_string());
        let write = || {
            if !folder.exists() {
                Draft::begin_in(out)?.finish(&self.item.id.to_string())?;
            }
            files::write_durably(&folder.join(MESSAGE), self.message.as_bytes())?;
            files::write_durably(&folder.join(Listing::FILE), &serde_json::to_vec_pretty(&self.listing)?)?;
            for (number, word) in (1..).zip(&self.outdated) {
                let json = Certificate::new(self.listing.clone(), word.clone()).to_json();
                files::write_durably(&folder.join(format!("outdated-certificate-{number}.json")), json.as_bytes())?;
            }
            let certificate = self.certificate().map(|it| it.to_json());
            certificate.map_or(Ok(()), |json| files::write_durably(&folder.join(Certificate::FILE), json.as_bytes()))
        };
        write().with_context(|| folder.display().to_string()).map(|()| folder.clone())
    }

    /// What a certificate with this word would say, if it would hold.
    fn check(&self, word: &SignedWord, network: &Network) -> Option<Word> {
        Some(Certificate::new(self.listing.clone(), word.clone()).check(network, None).ok()?.word)
    }

    fn take(&mut self, signed: SignedWord, word: &Word) {
        self.item.hear(word.testimony());
        self.word = Some(signed);
    }
}

impl<'a> Record<'a> {
    pub fn of(reporter: &'a Reporter) -> Self {
        Self { reporter, folder: reporter.home.path().join(FOLDER) }
    }

    pub fn is_kept(&self) -> bool {
        !super::forbids(&self.reporter.home.path().join(OFF))
    }

    /// Turning it off destroys it.
    pub fn keep(&self, is_kept: bool) -> anyhow::Result<()> {
        let _alone = self.turn()?;
        if !is_kept {
            unless_gone(discard(&self.folder)).with_context(|| self.folder.display().to_string())?;
        }
        set_mark(&self.reporter.home.path().join(OFF), !is_kept)
    }

    /// The newest first. It opens no seal.
    pub fn slips(&self) -> anyhow::Result<Vec<Slip>> {
        let read = || self.folder.read_dir()?.collect::<io::Result<Vec<_>>>();
        let entries = unless_gone(read()).with_context(|| self.folder.display().to_string())?;
        let mut slips = Vec::from_iter(entries.iter().filter_map(Slip::at));
        // A crash may leave an item under both names.
        slips.sort_by_key(|slip| (Reverse(slip.posted_ms), slip.id, slip.is_open));
        slips.dedup_by_key(|slip| slip.id);
        Ok(slips)
    }

    pub fn open(&self, slip: &Slip) -> anyhow::Result<Recorded> {
        let path = self.path(slip.posted_ms, slip.id, slip.is_open);
        let open =
            || anyhow::Ok(serde_json::from_slice(&alibi_seal::open(&self.reporter.identity, &fs::read(&path)?)?)?);
        open().with_context(|| format!("your record of the item {:.8} cannot be read", slip.id))
    }

    /// Adds an item that is in this folder of the outbox. One that is gone, or whose own cover is damaged, is left out.
    pub(super) fn note(&self, item: &Item, folder: &Path) -> anyhow::Result<()> {
        let is_due = || self.is_kept() && !self.has(item);
        let Some(_alone) = is_due().then(|| self.turn()).transpose()?.filter(|_| is_due()) else { return Ok(()) };
        let contents = match entry::contents(folder, self.reporter) {
            Err(why) if why.is::<Stuck>() || !folder.try_exists()? => return Ok(()),
            contents => contents?,
        };
        let listing = Listing { statement: item.statement(contents.statement, self.reporter), files: contents.listed };
        self.write(
            &Recorded {
                item: item.clone(),
                message: contents.message,
                listing,
                word: None,
                outdated: Vec::new(),
                asked_ms: 0,
            },
            true,
        )
    }

    pub(super) fn forget(&self, id: ItemId) -> anyhow::Result<()> {
        let _alone = self.turn()?;
        let slips = self.slips()?.into_iter().filter(|slip| slip.id == id);
        let mut paths = slips.flat_map(|slip| [true, false].map(|is_open| self.path(slip.posted_ms, id, is_open)));
        Ok(paths.try_for_each(|path| unless_gone(fs::remove_file(path)))?)
    }

    /// Call it as an item goes again, and once it is stored. Its certificate stays, and the log is asked for one that counts
    /// this attempt too.
    pub(super) fn reopen(&self, item: &Item) -> anyhow::Result<()> {
        let Some(_alone) = self.has(item).then(|| self.turn()).transpose()? else { return Ok(()) };
        let Some(slip) = self.slips()?.into_iter().find(|slip| slip.id == item.id) else { return Ok(()) };
        let mut recorded = match self.open(&slip) {
            // `alibi sent` names one that is damaged. That must not keep the item from its editors.
            Err(why) if !why.is::<io::Error>() => return Ok(()),
            opened => opened?,
        };
        match &item.state {
            State::Stored { testimony, .. } => recorded.item.hear(testimony.clone()),
            // Under never-twice this attempt can spoil the verdict.
            _ if item.policy().is_some_and(|it| it.never_twice) => recorded.item.hear(Testimony::awaited()),
            _ => {}
        }
        self.write(&Recorded { asked_ms: 0, ..recorded }, true)?;
        Ok(unless_gone(fs::remove_file(self.path(slip.posted_ms, slip.id, false)))?)
    }

    /// Asks the log for the certificates that are due, of the items that this session [may ask](may_ask) about.
    ///
    /// No other work need fail if this does, since a later session asks again.
    pub(super) async fn certify(&self, line: &Line, may_ask: impl Fn(&Item) -> bool) -> anyhow::Result<()> {
        let due = Vec::from_iter(self.due()?.into_iter().filter(|recorded| may_ask(&recorded.item)));
        let asks = stream::iter(due).map(|recorded| self.ask(line, recorded));
        timeout(ASKING_TIME, asks.buffer_unordered(ASKS_AT_ONCE).try_collect::<()>()).await?
    }

    /// The same for the items that forbid more than this profile does, in sessions that avoid that too, and waive nothing.
    pub(super) async fn certify_the_rest(&self, usual: &Profile, host: &impl Host) -> anyhow::Result<()> {
        let mut groups = Vec::<(Policy, Vec<Recorded>)>::new();
        for recorded in self.due()? {
            let Some(own) = recorded.item.policy().filter(|own| !usual.policy.covers(own)).cloned() else { continue };
            match groups.iter_mut().find(|(theirs, _)| *theirs == own) {
                Some((_, all)) => all.push(recorded),
                None => groups.push((own, vec![recorded])),
            }
        }
        for (mut policy, all) in groups {
            forbid_also(&mut policy, &usual.policy);
            let profile = Profile { policy, anyway: Consent::None, ..usual.clone() };
            let is_meant = |item: &Item| all.iter().any(|recorded| recorded.item.id == item.id);
            let certify = async |line: Line| self.certify(&line, is_meant).await;
            match roster::at_any_bureau(self.reporter, profile, host, certify).await {
                Err(stop) if stop.is::<Spent>() || stop.is::<Interrupted>() => return Err(stop),
                // A policy that cannot be proved from here is tried ever more seldom.
                Err(_) => {
                    self.due()?.iter().filter(|it| is_meant(&it.item)).try_for_each(|it| self.update(it, true))?
                }
                Ok(()) => {}
            }
        }
        Ok(())
    }

    /// Each is marked as asked now, but only in memory. `alibi sent` names any that cannot be read.
    fn due(&self) -> anyhow::Result<Vec<Recorded>> {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let is_due = |Recorded { item, asked_ms, .. }: &Recorded| {
            now_ms.abs_diff(*asked_ms) >= LONGEST_WAIT_MS.min(now_ms.abs_diff(item.posted_ms) / 4)
        };
        let open = self.slips()?.into_iter().filter(Slip::is_open).filter_map(|slip| self.open(&slip).ok());
        Ok(open.filter(is_due).map(|recorded| Recorded { asked_ms: now_ms, ..recorded }).collect())
    }

    async fn ask(&self, line: &Line, mut recorded: Recorded) -> anyhow::Result<()> {
        let (item, first_day) = (recorded.item.tag, recorded.item.first_day());
        let told = match line.call(Request::Word { item, first_day }).await {
            Ok(Reply::Body(bytes)) => wire::read::<Option<SignedWord>>(&bytes).ok(),
            _ => None,
        };
        let network = Network::of(&self.reporter.home)?;
        let kept = recorded.word.as_ref().and_then(|word| recorded.check(word, &network));
        let (has_answered, mut is_open) = (told.is_some(), told != Some(None));
        if let Some(signed) = told.flatten()
            && let Some(word) = recorded.check(&signed, &network)
        {
            is_open = !word.is_final();
            let fuller = kept.filter(|kept| kept.shows_more_than(&word));
            if fuller.as_ref().is_none_or(|kept| word.shows_more_than(kept)) {
                recorded.outdated.extend(fuller.and(recorded.word.clone()));
                recorded.take(signed, &word);
            }
        }
        self.update(&recorded, is_open)?;
        has_answered.then_some(()).context("the log has not answered")
    }

    /// Replaces one that is open.
    fn update(&self, recorded: &Recorded, is_open: bool) -> anyhow::Result<()> {
        let _alone = self.turn()?;
        let before = self.path(recorded.item.posted_ms, recorded.item.id, true);
        // She may have removed it meanwhile.
        if before.exists() {
            self.write(recorded, is_open)?;
            (!is_open).then(|| fs::remove_file(before)).transpose()?;
        }
        Ok(())
    }

    fn has(&self, item: &Item) -> bool {
        [true, false].into_iter().any(|is_open| self.path(item.posted_ms, item.id, is_open).exists())
    }

    fn write(&self, recorded: &Recorded, is_open: bool) -> anyhow::Result<()> {
        let path = self.path(recorded.item.posted_ms, recorded.item.id, is_open);
        let sealed = alibi_seal::seal(&[self.reporter.identity.public()], &serde_json::to_vec(recorded)?)?;
        let made = if self.folder.exists() { Ok(()) } else { make_folder(&self.folder) };
        made.and_then(|()| files::write_durably(&path, &sealed)).with_context(|| path.display().to_string())
    }

    fn turn(&self) -> io::Result<File> {
        files::take_turn(&self.reporter.home.path().join(LOCK))
    }

    fn path(&self, posted_ms: u64, id: ItemId, is_open: bool) -> PathBuf {
        self.folder.join(format!("{posted_ms}-{id}.{}", if is_open { OPEN } else { CLOSED }))
    }
}
