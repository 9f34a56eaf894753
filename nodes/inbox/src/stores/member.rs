//! One of an inbox's stores, with what this process knows of it.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io::{self, BufReader, ErrorKind, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::Hash;
use alibi_base::files::mount_of;
use alibi_stores::Failure;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::dates::{self, Record};
use super::flaws::{FLAWS, Flaw, Notes, subject_of};
use super::medium::Medium;
use super::pace::Pace;
use super::released;
use super::stock::{Standing, Stock};
use crate::item::{FILES, KINDS, Name, Verified};
use crate::partial::unless_gone;
use alibi_protocol::upload::{MAX_FILE_BYTES, Manifest};

/// Has each item's record: its manifest, written once the item is in this store.
pub const KEPT: &str = "kept";
/// Has an empty file for each item that was removed on purpose.
pub const TAKEN: &str = "taken";
/// The same for each that was removed once, and may be back.
pub const SPENT: &str = "spent";
/// Starts the record of an item whose loss was accepted. If the item comes back, its record is written anew.
const GIVEN_UP: &[u8] = b"# Its loss was accepted.\n";
/// A store's mark.
pub const FORMAT_FILE: &str = "format";
const FORMAT: u32 = 2;
/// Follows it in the mark of a store that is only [founded](Standing::Founded).
const FOUNDED: &str = " new";
pub const BUFFER_BYTES: usize = 1 << 18;
const MAX_RECORD_BYTES: u64 = 1 << 14;
/// More than an inbox has connections. A store with so many calls unanswered has hung, and gets no more.
const MOST_CALLS: usize = 640;
/// An S3 server is taken to have synced a write after this long.
pub const SETTLED: Duration = Duration::from_secs(120);

pub struct Member {
    pub medium: Box<dyn Medium>,
    /// What it was called when it was listed.
    pub label: String,
    pub calls: Arc<Semaphore>,
    /// Found by reading. A listing shows only names.
    flaws: Mutex<HashMap<Name, Flaw>>,
    /// The notes of flaws that this process last listed.
    heard: Mutex<BTreeSet<String>>,
    /// The copies that a bucket may not have synced yet, the oldest first.
    young: Mutex<VecDeque<(Instant, Name)>>,
    /// Just received, and on their way here.
    pub arriving: Mutex<Vec<Name>>,
    pub(super) pace: Mutex<Option<Pace>>,
    /// The first store's is held while all are timed.
    pub(super) timing: Arc<Semaphore>,
}

impl Member {
    pub fn new(label: String, medium: impl Medium + 'static) -> Arc<Self> {
        let (medium, calls) = (Box::new(medium), Arc::new(Semaphore::new(MOST_CALLS)));
        Arc::new(Self {
            medium,
            label,
            calls,
            flaws: Mutex::default(),
            heard: Mutex::default(),
            young: Mutex::default(),
            arriving: Mutex::default(),
            pace: Mutex::default(),
            timing: Arc::new(Semaphore::new(1)),
        })
    }

    /// Whether it has a mark. That takes a store which works no time.
    pub fn probe(&self) -> io::Result<bool> {
        Ok(unless_gone(self.medium.version(FORMAT_FILE))?.is_some())
    }

    /// Whether it shows, just now, that it is one of an inbox's stores. Only then does a failure say anything of a copy.
    fn is_itself(&self) -> bool {
        let has_records = || self.medium.list(KEPT).is_ok_and(|kinds| !kinds.is_empty());
        self.read_mark().is_ok_and(|mark| mark.is_some() || has_records())
    }

    /// Learns where a folder is mounted, if it has its mark all the while.
    pub fn find_mount(&self) -> io::Result<()> {
        if let Some((folder, known)) = self.medium.folder().zip(self.medium.mount())
            && self.probe()?
            && let mount = mount_of(folder)?
            && self.probe()?
        {
            *known.lock() = Some(mount);
        }
        Ok(())
    }

    /// `None` if it has no mark, or a damaged one.
    pub fn read_mark(&self) -> io::Result<Option<Standing>> {
        let text = unless_gone(self.read_small(FORMAT_FILE))?.unwrap_or_default();
        let text = String::from_utf8_lossy(&text);
        let text = text.trim_start_matches('\u{feff}').trim();
        match text.trim_end_matches(FOUNDED).parse() {
            Ok(FORMAT) if text.ends_with(FOUNDED) => Ok(Some(Standing::Founded)),
            Ok(FORMAT) => Ok(Some(Standing::Marked)),
            Ok(released::FORMAT) => Ok(Some(Standing::Released)),
            Ok(other) => Err(io::Error::new(
                ErrorKind::Unsupported,
                format!("it has format {other}, and this version reads only up to {FORMAT}"),
            )),
            Err(_) => Ok(None),
        }
    }

    /// Marks the store, which has this stock.
    pub fn mark(&self, stock: &Stock, standing: Standing) -> io::Result<()> {
        released::correct_notes(self, stock)?;
        // Removing items is how a full disk gets room.
        KINDS.iter().try_for_each(|kind| self.medium.make_place(&format!("{TAKEN}/{kind}")))?;
        self.medium.make_place(FLAWS)?;
        let proviso = if standing == Standing::Founded { FOUNDED } else { "" };
        self.medium.write(FORMAT_FILE, format!("{FORMAT}{proviso}\n").as_bytes())?;
        self.find_mount()
    }

    pub fn take_stock(&self) -> io::Result<Stock> {
        self.take_stock_of(&KINDS)
    }

    /// It leaves out the other items, unless the store has no mark, and they show its standing.
    pub fn take_stock_of_files(&self) -> io::Result<Stock> {
        self.take_stock_of(if self.read_mark()?.is_some() { &[FILES] } else { &KINDS })
    }

    /// Changes with a marked folder's stock of files. A bucket has nothing that shows that.
    pub fn version_of_files(&self) -> Option<Hash> {
        self.medium.folder()?;
        let paths = [FORMAT_FILE, FLAWS, FILES, &format!("{KEPT}/{FILES}"), &format!("{TAKEN}/{FILES}")];
        let versions =
            paths.iter().map(|path| unless_gone(self.medium.version(path)).ok()).collect::<Option<Vec<_>>>()?;
        let flawed = BTreeSet::from_iter(self.flaws.lock().keys().filter(|name| name.is(FILES)).cloned());
        // A copy that is mended in place changes no folder.
        let copies = Vec::from_iter(
            flawed.iter().filter_map(|name| self.flaws.lock().get(name).cloned()).flat_map(|it| it.read),
        );
        let copies = Vec::from_iter(copies.iter().map(|(path, _)| self.medium.version(path).ok()));
        Some(Hash::of("alibi files version", &(versions, flawed, copies)))
    }

    /// Records are listed first, so the item of each is listed too, unless it has gone. Notes of removal are listed
    /// last, for the like reason. The mark must be there before and after, since a disk may be mounted meanwhile.
    fn take_stock_of(&self, kinds: &[&str]) -> io::Result<Stock> {
        let (mut arriving, had_mark) = (BTreeSet::from_iter(self.arriving()), self.probe()?);
        let mut notes = Notes { had: self.hear_flaws(), due: BTreeSet::new() };
        let recorded = self.names(&format!("{KEPT}/"), kinds, &BTreeSet::new())?;
        let mut present = self.names("", kinds, &recorded)?;
        let (removed, mut spoilt) = (self.names(&format!("{TAKEN}/"), kinds, &recorded)?, BTreeSet::new());
        let mut flaws = self.flaws.lock().clone();
        flaws.retain(|name, _| recorded.contains(name) && present.contains(name));
        for (name, flaw) in flaws {
            if flaw.read.iter().any(|(path, version)| self.medium.version(path).ok() != *version) {
                self.inspect(&name);
            }
            let Some(flaw) = self.flaws.lock().get(&name).cloned() else { continue };
            notes.due.insert(flaw.note(&name));
            match flaw.is_gone {
                true => present.remove(&name),
                false => spoilt.insert(name),
            };
        }
        let unmarked = if recorded.is_empty() && removed.is_empty() { Standing::Blank } else { Standing::Filling };
        let standing = self.read_mark()?.filter(|_| had_mark).unwrap_or(unmarked);
        arriving.extend(self.arriving());
        let mut stock = Stock { standing, recorded, removed, present, spoilt, arriving, notes };
        released::add_removals(self, &mut stock)?;
        if standing == Standing::Filling && released::has_written(self, &stock) {
            stock.standing = Standing::Inherited;
        }
        Ok(stock)
    }

    /// Lists the notes of flaws, and doubts the copy of each that is new. Without them, damage is only found later.
    fn hear_flaws(&self) -> BTreeSet<String> {
        let listed = self.medium.list(FLAWS).unwrap_or_default();
        let notes = BTreeSet::from_iter(listed.into_iter().filter(|note| subject_of(note).is_some()));
        let mut heard = self.heard.lock();
        for name in notes.difference(&heard).filter_map(|note| subject_of(note)) {
            self.flaws.lock().entry(name).or_insert_with_key(Flaw::unread);
        }
        heard.clone_from(&notes);
        notes
    }

    pub fn has_flaws(&self) -> bool {
        !self.flaws.lock().is_empty()
    }

    pub fn has_given_up(&self, name: &Name) -> bool {
        self.read_small(&format!("{KEPT}/{name}")).is_ok_and(|record| record.starts_with(GIVEN_UP))
    }

    /// A record that cannot be read is left as it is, since the item may be sound.
    pub fn give_up(&self, name: &Name) -> io::Result<()> {
        let path = format!("{KEPT}/{name}");
        self.medium.write(&path, &[GIVEN_UP, &self.read_small(&path)?].concat())
    }

    fn arriving(&self) -> Vec<Name> {
        self.arriving.lock().clone()
    }

    /// Those that are `known` share their memory.
    fn names(&self, under: &str, kinds: &[&str], known: &BTreeSet<Name>) -> io::Result<BTreeSet<Name>> {
        let mut names = Vec::new();
        for kind in kinds {
            let mut listed = self.medium.list(&format!("{under}{kind}"))?;
            // The first sort fetches each name once, and leaves the second little to do.
            listed.sort_by_cached_key(|own| own.as_bytes().first_chunk().copied().map(u64::from_be_bytes));
            listed.sort();
            let mut known = known.iter().filter(|name| name.is(kind)).peekable();
            for own in listed {
                while known.next_if(|name| name.own() < &*own).is_some() {}
                names.extend(known.next_if(|name| name.own() == own).cloned().or_else(|| Name::under(kind, &own)));
            }
        }
        Ok(BTreeSet::from_iter(names))
    }

    pub fn read_small(&self, path: &str) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.medium.open(path)?.take(MAX_RECORD_BYTES).read_to_end(&mut bytes).map(|_| bytes)
    }

    pub fn read_manifest(&self, path: &str) -> io::Result<Manifest> {
        toml::from_slice(&self.read_small(path)?).map_err(|why| io::Error::new(ErrorKind::InvalidData, why))
    }

    pub fn read_record(&self, name: &Name) -> io::Result<Manifest> {
        self.read_manifest(&format!("{KEPT}/{name}"))
    }

    pub fn has_got(&self, name: &Name) -> bool {
        self.arriving().contains(name) || self.read_record(name).is_ok()
    }

    /// Whether it has the item's record, and gives a sound copy.
    pub fn has_whole(&self, name: &Name, manifest: &Manifest) -> bool {
        self.read_record(name).is_ok_and(|it| it == *manifest) && verify(&*self.medium, name, manifest).is_ok()
    }

    /// Call this once the item is on disk.
    pub fn record(&self, name: &Name, manifest: &Manifest) -> io::Result<()> {
        self.record_as_of(name, manifest, dates::now())
    }

    fn record_as_of(&self, name: &Name, manifest: &Manifest, stored: dates::Date) -> io::Result<()> {
        self.write_dated(name, &Record { manifest: manifest.clone(), stored, removed: None })?;
        self.flaws.lock().remove(name);
        if self.medium.folder().is_none() {
            self.young.lock().push_back((Instant::now(), name.clone()));
        }
        Ok(())
    }

    pub fn notes_removal(&self, name: &Name) -> io::Result<bool> {
        self.medium.has_note(&format!("{TAKEN}/{name}"))
    }

    pub fn note_removal(&self, name: &Name) -> io::Result<()> {
        self.medium.write(&format!("{TAKEN}/{name}"), b"")
    }

    /// Whether the item was ever removed.
    pub fn is_spent(&self, name: &Name) -> io::Result<bool> {
        Ok(self.notes_removal(name)? || self.medium.has_note(&format!("{SPENT}/{name}"))?)
    }

    pub fn spend(&self, name: &Name) -> io::Result<()> {
        self.medium.write(&format!("{SPENT}/{name}"), b"")
    }

    /// Deletes a new copy if the item was removed while that was on its way, and returns whether it was.
    pub fn heed_removal(&self, name: &Name) -> io::Result<bool> {
        Ok(self.notes_removal(name)? && self.medium.destroy(&name.to_string()).map(|()| true)?)
    }

    pub fn forget_removal(&self, name: &Name) -> io::Result<()> {
        self.spend(name)?;
        self.medium.remove(&format!("{TAKEN}/{name}"))
    }

    /// Writes an item, if the source has its hash, and then its record. `InvalidData` means that the source failed.
    pub fn put(&self, name: &Name, manifest: &Manifest, source: impl Read) -> io::Result<()> {
        self.put_as_of(name, manifest, dates::now(), source)
    }

    /// The same for a copy of an item that was `stored` earlier.
    pub fn put_as_of(
        &self,
        name: &Name,
        manifest: &Manifest,
        stored: dates::Date,
        source: impl Read,
    ) -> io::Result<()> {
        self.medium.write_item(name, manifest, &mut Verified::new(source, manifest))?;
        self.record_as_of(name, manifest, stored)
    }

    /// The copies to read before their turn: those that it could not give, and, once, each that has had time to settle.
    pub fn doubtful(&self, now: Instant) -> BTreeSet<Name> {
        let mut young = self.young.lock();
        let settled = young.partition_point(|(written, _)| *written + SETTLED <= now);
        young.drain(..settled).map(|(_, name)| name).chain(self.flaws.lock().keys().cloned()).collect()
    }

    /// Reads an item and its record through, and remembers how they were. Returns about how many bytes that was.
    ///
    /// A copy is blamed only if it fails twice, and the store is itself after each time.
    pub fn inspect(&self, name: &Name) -> u64 {
        let dated = |path: String| (path.clone(), self.medium.version(&path).ok());
        let (mut size, mut is_last) = (0, false);
        loop {
            let mut read = vec![dated(format!("{KEPT}/{name}"))];
            let verdict = self.read_record(name).and_then(|manifest| {
                read.push(dated(name.path(&manifest)));
                size = manifest.size.min(MAX_FILE_BYTES);
                verify(&*self.medium, name, &manifest)
            });
            match verdict {
                Ok(()) => _ = self.flaws.lock().remove(name),
                Err(error) if !self.is_to_blame(&error) => return 0,
                Err(_) if !std::mem::replace(&mut is_last, true) => continue,
                Err(error) => {
                    let is_gone = Failure::of(&error) == Failure::Absent;
                    if self.flaws.lock().insert(name.clone(), Flaw { is_gone, read }).is_none() && !is_gone {
                        tracing::warn!(store = self.label, %name, %error, "a copy is damaged or changed");
                    }
                }
            }
            return size;
        }
    }

    /// Whether a read that has just failed so tells against the copy, and not against the store or this host.
    pub fn is_to_blame(&self, error: &io::Error) -> bool {
        Failure::of(error) != Failure::Unheard && self.is_itself()
    }
}

pub fn verify(medium: &dyn Medium, name: &Name, manifest: &Manifest) -> io::Result<()> {
    let copy = Verified::new(medium.open(&name.path(manifest))?, manifest);
    let room = manifest.size.saturating_add(1).min(BUFFER_BYTES as u64) as usize;
    io::copy(&mut BufReader::with_capacity(room, copy), &mut io::sink()).map(drop)
}
