//! An endpoint's roll of the items that were said to be stored through it, and calling that roll at an inbox.
//!
//! Stores cannot tell that they have all gone back, so a loss shows only against something outside them. The endpoint
//! passes on no "stored" until the item is on its roll, on its disk. The inbox had the item's record in a majority of
//! the stores before that. A store accounts for an item by a sound copy, or by a note that it was removed on purpose.
//! If another store has an item that one lacks, the first is
//! refilled. If none accounts for it, the item is lost, and stays so until it is back or the loss is accepted.
//! So is one that no roll names, if a store still has its record. One that comes back after an acceptance goes on the
//! roll again.
//!
//! A roll that is itself lost or old only names fewer items. It never raises a false alarm but by forgetting an acceptance.
//! So the endpoint also calls the marks of its items, which the witnesses keep for it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use alibi_base::{Hash, files, wire};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;

use crate::disk::{make_folder, sync, try_writing_in};
use crate::item::{ADOPTED, Name};
use crate::partial::unless_gone;
use crate::stores::Stores;

/// Starts a call, which has a name on each line and ends with an empty one. It starts the answer too.
pub const MARK: &[u8] = b"\0\xffalibi-roll\0\x01";
/// A line of a call that asks for [`Adopt::All`].
const ALL: &str = "all\n";
/// A line of a call that accepts the loss of the items that it names.
const GIVE_UP: &str = "give up\n";
const STORED: &str = "stored";
const ACCEPTED: &str = "accepted-as-lost";
const MAX_LINE_BYTES: u64 = 128;
/// An answer names no more, and the next call finds the rest.
pub const MOST_LOST: usize = 1 << 20;
const MAX_ANSWER_BYTES: u64 = 2 * MAX_LINE_BYTES * MOST_LOST as u64;

pub struct Roll {
    path: PathBuf,
    /// Whether this process has seen to it that the file's name is on disk.
    is_linked: AtomicBool,
}

/// An inbox's answer to a call. An endpoint passes on no reporter's call.
#[derive(Debug, Serialize, Deserialize)]
pub struct Attendance {
    /// The inbox's own folder first, then the listed folders, then the buckets.
    pub stores: Vec<Condition>,
    /// The items for which no store that could be read accounts, of those called, and of those recorded and not given up.
    pub missing: BTreeSet<Name>,
    /// Items that were not called, and belong on the roll.
    pub adoptions: Vec<Name>,
}

/// Which of the stores' items belong on the caller's roll.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Adopt {
    /// Those that stand for an older release's items.
    Older,
    All,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Whole,
    /// It is to be given this many items, of which it has no sound copy. A new store counts notes too.
    Lacks(u64),
    Unwritable,
    Unread,
    /// It writes far more slowly than the others.
    Slow,
}

impl Roll {
    /// The roll in an endpoint's data folder. Several processes may add to it at once.
    pub fn in_folder(data: &Path) -> Self {
        Self { path: data.join("stored"), is_linked: AtomicBool::new(false) }
    }

    /// It blocks until the names are on disk.
    pub fn note(&self, names: &[Name]) -> io::Result<()> {
        self.append(names.iter(), STORED)
    }

    /// Shows that its disk has room for a name. It blocks.
    pub fn try_noting(&self) -> io::Result<()> {
        self.note(&[])?;
        try_writing_in(files::folder_of(&self.path))
    }

    /// Whether it has taken in all that this service's inbox had when it was first called.
    pub fn has_met(&self, service: &str) -> bool {
        self.meeting(service).exists()
    }

    pub fn note_met(&self, service: &str) -> io::Result<()> {
        self.note(&[]).and_then(|()| files::write_durably(&self.meeting(service), b""))
    }

    fn meeting(&self, service: &str) -> PathBuf {
        self.path.with_added_extension(format!("met-{:.16}", Hash::of("alibi service", &service)))
    }

    pub fn accept_loss(&self, names: &BTreeSet<Name>) -> io::Result<()> {
        self.append(names.iter(), ACCEPTED)
    }

    fn append<'a>(&self, names: impl Iterator<Item = &'a Name>, word: &str) -> io::Result<()> {
        let (folder, is_linked) = (files::folder_of(&self.path), self.is_linked.load(Ordering::Acquire));
        if !is_linked {
            make_folder(folder)?;
        }
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        // A line that a crash has cut short lacks its word, and ends where the next begins.
        file.write_all(String::from_iter(names.map(|name| format!("\n{name} {word}"))).as_bytes())?;
        file.sync_data()?;
        if !is_linked {
            sync(folder)?;
            self.is_linked.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// The items that must be somewhere, the newest last. One that was stored again after its loss was accepted is among them.
    pub fn read(&self) -> io::Result<Vec<Name>> {
        Ok(self.read_with_accepted()?.0)
    }

    /// The same, and the marks of the items whose loss stands accepted.
    pub fn read_with_accepted(&self) -> io::Result<(Vec<Name>, BTreeSet<[u8; 8]>)> {
        let (bytes, mut names) = (unless_gone(fs::read(&self.path))?.unwrap_or_default(), BTreeMap::new());
        let mut accepted = BTreeSet::new();
        // A power loss can leave zeros in place of a line.
        for (number, line) in String::from_utf8_lossy(&bytes).split(['\n', '\0']).enumerate() {
            match line.split_once(' ').and_then(|(name, word)| Some((Name::at(name)?, word))) {
                // A name says more than its mark.
                Some((name, STORED)) if name.bare_mark().is_some_and(|mark| names.contains_key(&mark)) => continue,
                Some((name, STORED)) => names.insert(name.mark(), (name, number)),
                Some((name, ACCEPTED)) => {
                    accepted.insert(name.mark());
                    names.remove(&name.mark())
                }
                _ => continue,
            };
        }
        accepted.retain(|mark| !names.contains_key(mark));
        let mut names = Vec::from_iter(names.into_values());
        names.sort_unstable_by_key(|(_, number)| *number);
        Ok((names.into_iter().map(|(name, _)| name).collect(), accepted))
    }
}

impl Attendance {
    /// The adoptions that stand for an older release's items, or have one of these marks.
    pub fn older_or<'a>(&'a self, marks: &'a BTreeSet<[u8; 8]>) -> impl Iterator<Item = &'a Name> {
        self.adoptions.iter().filter(|name| name.is(ADOPTED) || marks.contains(&name.mark()))
    }
}

/// Asks an inbox about these items, which must have been stored before the connection was made.
pub async fn call(inbox: TcpStream, names: &BTreeSet<Name>, adopt: Adopt) -> io::Result<Attendance> {
    ask(inbox, if adopt == Adopt::All { ALL } else { "" }, names).await
}

/// From now on the inbox reports these losses only to a roll that names them.
pub async fn give_up(inbox: TcpStream, names: &BTreeSet<Name>) -> io::Result<()> {
    ask(inbox, GIVE_UP, names).await.map(drop)
}

async fn ask(mut inbox: TcpStream, first: &str, names: &BTreeSet<Name>) -> io::Result<Attendance> {
    let lines = String::from_iter(names.iter().map(|name| format!("{name}\n")));
    inbox.write_all(&[MARK, first.as_bytes(), lines.as_bytes(), b"\n"].concat()).await?;
    let mut answer = Vec::new();
    inbox.take(MAX_ANSWER_BYTES).read_to_end(&mut answer).await?;
    answer.strip_prefix(MARK).and_then(|it| wire::read(it).ok()).ok_or_else(|| ErrorKind::InvalidData.into())
}

/// Answers the call that follows the mark, from a look at the stores that begins now.
pub(crate) async fn answer(inbox: Stores, call: impl AsyncRead + Unpin) -> io::Result<Vec<u8>> {
    let examine = move || {
        let (survey, stores) = inbox.examine();
        let losses = BTreeMap::from_iter(inbox.losses(&survey).into_iter().map(|name| (name.mark(), name)));
        (inbox, Arc::new(survey), stores, losses)
    };
    let (inbox, survey, stores, mut losses) = spawn_blocking(examine).await?;
    let (mut gives_up, mut given_up) = (false, BTreeSet::new());
    let (mut call, mut missing) = (BufReader::new(call), BTreeSet::new());
    let marks = LazyLock::new(|| BTreeMap::from_iter(survey.items().map(|name| (name.mark(), name))));
    let mut uncalled = BTreeSet::from_iter(survey.items().filter(|name| name.is(ADOPTED)));
    loop {
        let mut line = String::new();
        (&mut call).take(MAX_LINE_BYTES).read_line(&mut line).await?;
        if line == "\n" {
            let survey = survey.clone();
            spawn_blocking(move || inbox.give_up(&survey, given_up)).await??;
            missing.extend(losses.into_values().take(MOST_LOST - missing.len()));
            let adoptions = uncalled.into_iter().take(MOST_LOST).cloned().collect();
            return Ok([MARK, &wire::write(&Attendance { stores, missing, adoptions })].concat());
        }
        if line == ALL {
            uncalled = survey.items().collect();
            continue;
        }
        if line == GIVE_UP {
            gives_up = true;
            continue;
        }
        let name = line.strip_suffix('\n').and_then(Name::at).ok_or(ErrorKind::InvalidData)?;
        if !losses.is_empty() {
            given_up.extend(losses.remove(&name.mark()).filter(|_| gives_up));
        }
        let by_name = || survey.accounts_for(&name).then_some(&name);
        if let Some(item) = name.bare_mark().map_or_else(by_name, |mark| marks.get(&mark).copied()) {
            uncalled.remove(item);
        } else if missing.len() < MOST_LOST {
            missing.insert(name);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[tokio::test]
    async fn a_garbled_call_is_refused_or_answered_only_with_plain_names_of_its_own() {
        let (folder, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let (stores, mut answered) = (Stores::open(folder.path(), None).unwrap(), 0);
        for _ in 0..200 {
            let mut call = b"files/ab\nmessages/1.txt\n\n".to_vec();
            for _ in 0..rng.random_range(0..3) {
                *call.choose_mut(&mut rng).unwrap() = *b"\n/.\0\xff a".choose(&mut rng).unwrap();
            }
            let Ok(answer) = answer(stores.clone(), &call[..]).await else { continue };
            for name in wire::read::<Attendance>(&answer[MARK.len()..]).unwrap().missing {
                let name = name.to_string();
                assert!(String::from_utf8_lossy(&call).contains(&name) && !name.contains("/."), "{name:?}");
            }
            answered += 1;
        }
        assert!((1..200).contains(&answered));
    }

    #[test]
    fn a_roll_that_is_cut_short_anywhere_keeps_its_whole_lines_and_invents_no_name() {
        let folder = tempfile::tempdir().unwrap();
        let (roll, [first, torn, next]) = (Roll::in_folder(folder.path()), [(); 3].map(|()| Name::for_message()));
        roll.note(std::slice::from_ref(&first)).unwrap();
        let synced = fs::read(&roll.path).unwrap().len();
        roll.note(&[torn]).unwrap();
        let whole = fs::read(&roll.path).unwrap();
        for (length, zeros) in (synced..whole.len()).flat_map(|length| [(length, 0), (length, 9)]) {
            fs::write(&roll.path, [&whole[..length], &vec![0; zeros]].concat()).unwrap();
            roll.note(std::slice::from_ref(&next)).unwrap();
            assert_eq!(roll.read().unwrap(), [first.clone(), next.clone()]);
        }
        roll.accept_loss(&[first.clone(), next.clone()].into()).unwrap();
        roll.note(std::slice::from_ref(&next)).unwrap();
        assert_eq!(roll.read().unwrap(), [next]);
    }
}
