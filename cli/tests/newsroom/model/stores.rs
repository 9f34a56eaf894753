//! A bureau's inbox: what its stores' own files show, and what befalls them.

use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use alibi_base::{Hash, Home};
use alibi_parcel::Parcel;

use crate::common::{BUREAU, eventually};
use crate::{Newsroom, files_under};

pub const BUREAUS: [&str; 2] = [BUREAU, "lyon"];

#[derive(Clone)]
pub struct Site {
    pub process: &'static str,
    stores: &'static [&'static str],
    options: &'static str,
    listen: String,
}

impl Site {
    pub fn paris(room: &Newsroom) -> Self {
        let (stores, options) = (&["site/a", "site/b", "site/c"], "--folder site/a --stores stores.toml");
        Self { process: "inbox", stores, options, listen: room.inbox.clone() }
    }

    pub fn lyon(listen: String) -> Self {
        Self { process: "lyon", stores: &["lyon"], options: "--folder lyon", listen }
    }

    pub fn start(&self, room: &mut Newsroom) {
        let line = format!("inbox {} --listen {}", self.options, self.listen);
        room.network.spawn(self.process, &Vec::from_iter(line.split(' ')));
        eventually("the inbox listens", || TcpStream::connect(&self.listen));
    }

    /// Every store, or `only` one.
    pub fn stores(&self, only: Option<usize>) -> &'static [&'static str] {
        only.map_or(self.stores, |number| std::slice::from_ref(&self.stores[number % self.stores.len()]))
    }

    /// Damages a parcel's body, and leaves its cover sound.
    pub fn rot(&self, room: &Newsroom, kind: &str, id: &str, only: Option<usize>) {
        let is_meant = |path: &PathBuf| self.stores(only).iter().any(|store| path.starts_with(room.path(store)));
        for path in self.copies(room, kind, id).into_iter().filter(is_meant) {
            eprintln!("  {} rots", path.display());
            File::options().write(true).open(path).and_then(|file| file.write_all_at(b"rot", 100)).ok();
        }
    }

    pub fn wipe(&self, room: &mut Newsroom, only: Option<usize>) {
        room.network.kill(self.process);
        for store in self.stores(only) {
            eprintln!("  {store} is wiped");
            fs::remove_dir_all(room.path(store)).ok();
        }
        self.start(room);
    }

    pub fn back_up(&self, room: &Newsroom) {
        self.order(room, "backup", &format!("--to {}", self.backup()));
    }

    pub fn restore(&self, room: &mut Newsroom) {
        if room.path(&self.backup()).exists() {
            room.network.kill(self.process);
            self.order(room, "restore", &format!("--from {}", self.backup()));
            self.start(room);
        }
    }

    /// Returns whether that was confirmed.
    pub fn remove_reply(&self, room: &Newsroom, id: &str) -> bool {
        let paths = Vec::from_iter(self.copies(room, "reply", id).iter().map(|path| path.display().to_string()));
        self.order(room, "remove", &paths.join(" "))
    }

    /// Those that have their records. An inbox that was killed as it wrote may have left others.
    pub fn copies(&self, room: &Newsroom, kind: &str, id: &str) -> Vec<PathBuf> {
        let copies_in = |store: PathBuf| {
            let mut files = files_under(&store.join("files"));
            files.retain(|path| {
                path.file_name().unwrap().to_string_lossy().starts_with(&format!("file-{kind}-{id}"))
                    && path.extension().is_some_and(|ending| ending == "sealed")
                    && store.join("kept").join(path.parent().unwrap().strip_prefix(&store).unwrap()).exists()
            });
            files
        };
        self.stores.iter().flat_map(|store| copies_in(room.path(store))).collect()
    }

    pub fn has_reply(&self, room: &Newsroom, id: &str) -> bool {
        !self.copies(room, "reply", id).is_empty()
    }

    /// The copies of an item whose cover this editor can open.
    pub fn copies_for(&self, room: &Newsroom, id: &str, editor: &str) -> Vec<PathBuf> {
        let key = Home::new(room.path(editor)).identity().unwrap();
        let opens = |path: &PathBuf| File::open(path).is_ok_and(|file| Parcel::open(file, &key).is_ok());
        self.copies(room, "item", id).into_iter().filter(opens).collect()
    }

    /// Those of these copies whose parcel most of its stores have.
    fn settled<'a>(&self, copies: &'a [PathBuf]) -> Vec<&'a PathBuf> {
        let upload = |path: &PathBuf| path.parent().unwrap().file_name().unwrap().to_owned();
        let stores_with = |path| copies.iter().filter(|other| upload(other) == upload(path)).count();
        copies.iter().filter(|path| 2 * stores_with(path) > self.stores.len()).collect()
    }

    /// Whether it must give out one of these parcels, since a settled copy is as it was sent.
    pub fn owes(&self, copies: &[PathBuf]) -> bool {
        self.settled(copies).into_iter().any(|path| {
            let manifest = fs::read_to_string(path.with_file_name("manifest.toml")).unwrap_or_default();
            manifest.contains(&Hash::of_parts(&[&fs::read(path).unwrap_or_default()]).to_string())
        })
    }

    fn backup(&self) -> String {
        format!("{}-backup", self.process)
    }

    fn order(&self, room: &Newsroom, verb: &str, operands: &str) -> bool {
        let ran = room.run(&format!("inbox {verb} {} {operands}", self.options));
        eprintln!("  {verb} at {}: {:?} {}", self.process, ran.code, ran.err.trim());
        ran.code == Some(0)
    }
}
