//! Sealed items and replies, on a network made by `alibi init`.

#[path = "../browser/mod.rs"]
mod browser;
mod bureaus;
mod certificates;
mod checker;
mod collecting;
#[path = "../common/mod.rs"]
mod common;
mod composing;
mod custody;
mod dates;
mod desk_page;
mod disownings;
mod editors;
mod embedding;
mod fetching;
mod handing;
mod inviting;
mod known_issues;
mod link;
mod loans;
mod locking;
mod losses;
mod model;
mod outbox;
mod pages;
mod ported;
mod put_back;
mod record;
mod removing;
mod renaming;
mod reporter_page;
mod round;
mod searching;
mod staffing;
mod stopping;
mod tray;
mod unreadable;
mod verifying;
mod waiving;

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use alibi_records::receipts::Day;
use common::{Network, Ran, eventually, own_ip};
use rand::prelude::*;
use serde_json::Value;

const STORY: &str = "harbour";

/// A bureau whose inbox has the stores `site/a`, `site/b` and `site/c`, the reporter `ana`, and the story's editor `edna`.
struct Newsroom {
    network: Network,
    inbox: String,
}

impl Newsroom {
    fn start() -> Self {
        Self::with_services("")
    }

    fn with_services(more: &str) -> Self {
        Self::at(common::PLACE, more)
    }

    fn at(place: &'static str, more: &str) -> Self {
        let inbox = format!("{}:7800", own_ip());
        let mut network = Network::empty(own_ip(), common::THIS_BUILD.into());
        network.place = place;
        let mut room = Self { network: network.found(&format!("services.inbox.address = {inbox:?}\n{more}")), inbox };
        fs::write(room.path("stores.toml"), "folders = ['site/b', 'site/c']").unwrap();
        room.start_inbox();
        room.network.join("ana");
        room.add_editor("edna", STORY);
        room
    }

    fn start_inbox(&mut self) {
        self.network
            .spawn("inbox", &["inbox", "--folder", "site/a", "--stores", "stores.toml", "--listen", &self.inbox]);
        eventually("the inbox listens", || TcpStream::connect(&self.inbox));
    }

    /// Returns the address that the bureau lists, where something else can then stand.
    fn move_inbox(&mut self) -> String {
        self.network.kill("inbox");
        let listed = std::mem::replace(&mut self.inbox, format!("{}:7802", own_ip()));
        self.start_inbox();
        listed
    }

    fn path(&self, name: &str) -> PathBuf {
        self.network.path(name)
    }

    /// Its words are parted by spaces.
    fn run(&self, line: &str) -> Ran {
        self.network.run(&Vec::from_iter(line.split(' ')))
    }

    /// The same with `syncs.c` preloaded, and this variable set.
    fn run_on_bad_disk(&self, line: &str, fault: (&str, &str)) -> Ran {
        let mut command = self.network.command(&Vec::from_iter(line.split(' ')));
        command.env("LD_PRELOAD", common::sync_teller(&self.path(""))).envs([fault]).output().unwrap().into()
    }

    fn add_editor(&self, name: &str, story: &str) {
        self.run(&format!("admin add-editor {name} --story {story} --out {name}")).ok();
    }

    /// Runs a command until it ends as wanted, since a stall can make any one run fail.
    #[track_caller]
    fn run_until(&self, line: &str, is_wanted: impl Fn(&Ran) -> bool) -> Ran {
        eventually(line, || match self.run(line) {
            ran if is_wanted(&ran) => Ok(ran),
            other => Err(other),
        })
    }

    /// The same for the object that it prints.
    #[track_caller]
    fn until(&self, line: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let told = |ran: &Ran| serde_json::from_str::<Value>(&ran.out).unwrap();
        told(&self.run_until(&format!("{line} --json"), |ran| is_wanted(&told(ran))))
    }

    #[track_caller]
    fn succeed(&self, line: &str) -> Value {
        self.until(line, |told| told["ok"] == true)
    }

    /// Seals an item of ana's, and returns its id.
    fn seal(&self, arguments: &str) -> String {
        self.run(&format!("post --home ana --story {STORY} --later {arguments}")).ok().trim().to_owned()
    }

    /// Sends what waits, and returns the ids of the items that stay.
    #[track_caller]
    fn tend_outbox(&self) -> Vec<String> {
        ids(&self.succeed("outbox --home ana")["items"])
    }

    /// A fetch into `EDITOR-items` that the log and every bureau have answered.
    #[track_caller]
    fn fetch(&self, editor: &str) -> Value {
        let is_answered = |told: &Value| told["troubles"].as_array().is_some_and(Vec::is_empty);
        self.until(&format!("desk fetch --home {editor} --out {editor}-items"), is_answered)
    }

    /// The same once nothing is amiss. Returns the ids of her items.
    #[track_caller]
    fn fetch_all(&self, editor: &str) -> Vec<String> {
        ids(&self.succeed(&format!("desk fetch --home {editor} --out {editor}-items"))["items"])
    }

    #[track_caller]
    fn reply(&self, item: &str, words: &str) {
        self.run_until(&format!("desk reply --home edna {item} {words}"), |ran| ran.code == Some(0));
    }

    /// The messages of all of ana's replies.
    #[track_caller]
    fn replies(&self) -> Vec<String> {
        let told = self.until("replies --home ana", |told| told["ok"] == true && told["passed_over"][0].is_null());
        told["replies"].as_array().unwrap().iter().map(|it| it["reply"]["message"].as_str().unwrap().into()).collect()
    }

    fn prune_the_whole_log(&self) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let folder = alibi_operator::Folder::open(&self.path("alibi-network")).unwrap();
            let (operator, today) =
                (alibi_operator::Session::open(folder).unwrap(), Day::of(std::time::SystemTime::now()));
            operator.retention().await.unwrap().prune(Day(today.0 + 1), None, |_| {}).await.unwrap();
        });
    }

    /// Whether the path or the bytes of any file under a folder have these bytes in them.
    fn shows(&self, folder: &str, secret: &[u8]) -> bool {
        let shown =
            |path: &PathBuf| [path.as_os_str().as_encoded_bytes(), &fs::read(path).unwrap_or_default()].concat();
        files_under(&self.path(folder)).iter().any(|path| shown(path).windows(secret.len()).any(|it| it == secret))
    }

    /// Waits until every store has a parcel whose name starts so, and its record. Returns the copies.
    #[track_caller]
    fn copies(&self, start: &str) -> [PathBuf; 3] {
        ["a", "b", "c"].map(|store| {
            let store = self.path("site").join(store);
            let is_kept =
                |path: &PathBuf| store.join("kept").join(path.parent().unwrap().strip_prefix(&store).unwrap()).exists();
            let is_it =
                |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(&format!("file-{start}"));
            eventually(start, || {
                files_under(&store.join("files")).into_iter().filter(is_it).find(is_kept).ok_or(&store)
            })
        })
    }
}

fn ids(list: &Value) -> Vec<String> {
    list.as_array().unwrap().iter().map(|item| item["id"].as_str().unwrap().to_owned()).collect()
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}
