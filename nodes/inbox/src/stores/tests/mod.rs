//! An inbox's stores, with no network, and with each chore done when a test says so.

mod disk;
mod faults;
mod pieces;
mod removals;
mod runs;
mod slow;
mod unknown;

use std::io;
use std::sync::Arc;

use alibi_base::Hash;
use alibi_protocol::upload::{Manifest, measure};

use self::disk::Disk;
use super::{Member, Stores};
use crate::Name;

#[derive(Debug, Clone)]
struct Item {
    name: Name,
    path: String,
    bytes: Vec<u8>,
}

struct Site {
    disks: Vec<Disk>,
    backup: Disk,
    inbox: Stores,
}

/// As a process sees them that has just started.
fn open<'a>(disks: impl IntoIterator<Item = &'a Disk>) -> Stores {
    Stores(disks.into_iter().map(|disk| Member::new("a store".into(), disk.clone())).collect())
}

impl Disk {
    fn has(&self, item: &Item) -> bool {
        self.bytes(&item.path).is_some_and(|bytes| bytes == item.bytes)
    }
}

impl Site {
    fn new(stores: usize) -> Self {
        let disks = Vec::from_iter((0..stores).map(|_| Disk::default()));
        let mut site = Self { inbox: open(&disks), disks, backup: Disk::default() };
        site.restart();
        site
    }

    fn restart(&mut self) {
        self.inbox = open(&self.disks);
        self.inbox.mark_new();
    }

    /// A command's view, which has the backup too.
    fn command(&self) -> Stores {
        open(self.disks.iter().chain([&self.backup]))
    }

    fn message(&self, number: usize) -> io::Result<Item> {
        self.store(format!("message {number}"), |_| Ok(Name::at(&format!("messages/{number}.txt")).unwrap()))
    }

    fn file(&self, number: usize) -> io::Result<Item> {
        self.store(format!("file {number}"), |manifest| self.inbox.name_for(manifest.id(&Hash::ZERO), super::OWN))
    }

    fn store(&self, text: String, name: impl Fn(&Manifest) -> io::Result<Name>) -> io::Result<Item> {
        let (size, sha256) = measure(text.as_bytes())?;
        let manifest = Manifest { name: "a".into(), size, sha256 };
        let name = name(&manifest)?;
        let item = Item { path: name.path(&manifest), name, bytes: text.clone().into() };
        let kept =
            self.inbox.keep(&item.name, size, move |_, member, name| member.put(name, &manifest, text.as_bytes()));
        // The slowest store is still at it.
        while self.inbox.0.iter().any(|member| Arc::strong_count(member) > 1) {
            std::thread::yield_now();
        }
        kept.map(|()| item)
    }

    fn remove(&self, item: &Item) -> anyhow::Result<usize> {
        open(&self.disks).remove(&[format!("/srv/files/inbox/{}", item.path)])
    }

    fn refill(&self) {
        let muster = self.inbox.muster();
        self.inbox.all().for_each(|index| self.inbox.refill(&muster, index));
    }

    fn tend(&self) {
        let muster = self.inbox.muster();
        self.inbox.all().for_each(|index| _ = self.inbox.inspect(&muster, index));
        self.refill();
    }

    fn misses(&self, item: &Item) -> bool {
        !self.inbox.muster().accounts_for(&item.name)
    }
}
