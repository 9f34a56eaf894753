//! An inbox's stores. An item is stored once a majority of them have it and its record on disk.
//!
//! Items never change and their names never clash, so any number of inboxes may write to the same stores, in any
//! order, and the right content of a store is simply all that any of them has.

mod adopt;
pub mod backup;
mod bucket;
mod desk;
mod folder;
mod medium;
mod member;
mod parcels;
mod refill;
mod survey;

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use alibi_base::{BadInput, files};
use serde::Deserialize;

use self::bucket::Bucket;
use self::folder::Folder;
use self::medium::Finish;
pub use self::member::KEPT;
use self::member::Member;
pub use self::parcels::Parcels;
pub use self::survey::Survey;
use crate::item::Name;
use alibi_protocol::upload::{Manifest, measure};

/// A store that takes longer over a trifle counts as silent. `status` allows three seconds for everything.
const PATIENCE: Duration = Duration::from_secs(2);
/// The place of the inbox's own folder among its stores.
const OWN: usize = 0;

/// The file that `--stores` names.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    #[serde(default)]
    folders: Vec<PathBuf>,
    #[serde(default)]
    bucket: Vec<alibi_stores::Bucket>,
}

#[derive(Clone)]
pub struct Stores(Vec<Arc<Member>>);

/// The folders that a list of stores names. A relative one is beside the list.
pub fn listed_folders(list: &Path) -> Result<Vec<PathBuf>, BadInput> {
    Ok(read_list(list)?.folders)
}

fn read_list(list: &Path) -> Result<Listed, BadInput> {
    let mut listed: Listed = alibi_stores::read_list(list)?;
    for folder in &mut listed.folders {
        *folder = std::path::absolute(files::folder_of(list).join(&folder)).map_err(|why| files::blame(list, why))?;
    }
    Ok(listed)
}

fn in_folder(path: &Path) -> io::Result<Arc<Member>> {
    let path = std::path::absolute(path)?;
    Ok(Member::new(path.display().to_string(), Folder(path)))
}

impl Stores {
    /// The inbox's own folder and the stores in a list, which may name that folder too. They need not answer yet.
    pub fn open(own: &Path, list: Option<&Path>) -> anyhow::Result<Self> {
        let mut members = vec![in_folder(own)?];
        let Some(list) = list else { return Ok(Self(members)) };
        let listed = read_list(list)?;
        for folder in &listed.folders {
            members.push(in_folder(folder)?);
        }
        for settings in listed.bucket {
            let bucket = Bucket::new(settings).map_err(|why| files::blame(list, format!("{why:#}")))?;
            members.push(Member::new(medium::Medium::place(&bucket), bucket));
        }
        let all = Self(members);
        let (mut places, mut members) = (Vec::new(), Vec::new());
        for (place, member) in all.ask(PATIENCE, |_, member| Ok(member.medium.place())).into_iter().zip(all.0) {
            let place = place.unwrap_or_else(|_| member.label.clone());
            match places.iter().position(|other| *other == place) {
                Some(OWN) => continue,
                Some(_) => return Err(files::blame(list, format!("names {place} twice")).into()),
                None => (places.push(place), members.push(member)),
            };
        }
        Ok(Self(members))
    }

    pub fn labels(&self) -> Vec<&str> {
        self.0.iter().map(|member| member.label.as_str()).collect()
    }

    fn majority(&self) -> usize {
        self.0.len() / 2 + 1
    }

    /// Sets every store to work on a thread of its own, so that one which hangs holds up nothing else.
    fn start<T: Send + 'static>(
        &self,
        work: impl Fn(usize, &Member) -> io::Result<T> + Send + Sync + 'static,
    ) -> mpsc::Receiver<(usize, io::Result<T>)> {
        let (work, (done, outcomes)) = (Arc::new(work), mpsc::channel());
        for (index, member) in self.0.iter().cloned().enumerate() {
            let (work, tell) = (work.clone(), done.clone());
            let call = member.calls.clone().try_acquire_owned().map_err(|_| ErrorKind::TimedOut.into());
            let started = call.and_then(|call| {
                std::thread::Builder::new().spawn(move || drop((tell.send((index, work(index, &member))), call)))
            });
            if let Err(error) = started {
                done.send((index, Err(error))).ok();
            }
        }
        outcomes
    }

    /// What each store answers within the limit.
    fn ask<T: Send + 'static>(
        &self,
        limit: Duration,
        work: impl Fn(usize, &Member) -> io::Result<T> + Send + Sync + 'static,
    ) -> Vec<io::Result<T>> {
        let (outcomes, deadline) = (self.start(work), Instant::now() + limit);
        let mut answers = Vec::from_iter(self.0.iter().map(|_| Err(ErrorKind::TimedOut.into())));
        while let Ok((index, outcome)) = outcomes.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            answers[index] = outcome;
        }
        answers
    }

    /// Returns as soon as a majority has done the work, or cannot. The rest go on with it.
    fn by_majority(&self, work: impl Fn(usize, &Member) -> io::Result<()> + Send + Sync + 'static) -> io::Result<()> {
        let (mut needed, mut spare) = (self.majority(), self.0.len() - self.majority());
        for (index, outcome) in self.start(work) {
            match outcome {
                Ok(()) if needed == 1 => return Ok(()),
                Ok(()) => needed -= 1,
                Err(error) if spare > 0 => {
                    tracing::debug!(store = self.0[index].label, %error, "a store failed");
                    spare -= 1;
                }
                Err(error) => return Err(io::Error::new(error.kind(), format!("{}: {error}", self.0[index].label))),
            }
        }
        Err(io::Error::other("a store's thread was lost"))
    }

    fn keep(
        &self,
        name: &Name,
        put: impl Fn(usize, &Member, &Name) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<()> {
        let (name, began) = (name.clone(), Instant::now());
        let kept = self.by_majority(move |index, member| {
            member.arriving.lock().push(name.clone());
            let outcome = put(index, member, &name);
            let mut arriving = member.arriving.lock();
            arriving.iter().position(|other| *other == name).map(|place| arriving.swap_remove(place));
            outcome
        });
        kept.inspect(|()| metrics::histogram!("alibi_inbox_storing_seconds").record(began.elapsed()))
    }

    pub fn keep_bytes(&self, name: &Name, bytes: Vec<u8>) -> io::Result<()> {
        let (size, sha256) = measure(&bytes[..])?;
        let manifest = Manifest { name: String::new(), size, sha256 };
        self.keep(name, move |_, member, name| member.put(name, &manifest, &bytes[..]))
    }

    /// Begins the record, in the inbox's own folder, of a file that may be about to appear there.
    pub fn begin_record(&self, name: &Name, manifest: &Manifest) -> io::Result<Finish<'_>> {
        self.0[OWN].begin_record(name, manifest)
    }

    /// Takes a file that the inbox's own folder has handed to the editors and recorded, and counts the bytes read.
    pub fn keep_file(&self, name: &Name, manifest: Manifest, file: File, read_bytes: Arc<AtomicU64>) -> io::Result<()> {
        self.keep(name, move |index, member, name| match index {
            OWN => Ok(()),
            _ => member.put(name, &manifest, Shared { file: &file, offset: 0, read_bytes: &read_bytes }),
        })
    }

    pub fn try_writing(&self) -> io::Result<()> {
        self.by_majority(|_, member| member.medium.try_writing())
    }
}

/// One of several readers of an open file, which an editor may have moved by now.
struct Shared<'a> {
    file: &'a File,
    offset: u64,
    read_bytes: &'a AtomicU64,
}

impl Read for Shared<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read_at(buffer, self.offset)?;
        self.offset += count as u64;
        self.read_bytes.fetch_add(count as u64, Relaxed);
        Ok(count)
    }
}
