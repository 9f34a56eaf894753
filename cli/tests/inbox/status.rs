//! The default inbox, with one folder, behind a real endpoint.

use std::fs;
use std::net::TcpStream;

use crate::common::{Network, Ran, eventually, own_ip};
use crate::{PORT, copy, lose};

struct Bureau {
    network: Network,
    address: String,
}

impl Bureau {
    fn new() -> Self {
        let address = format!("{}:{PORT}", own_ip());
        Self { network: Network::with_services(&format!("services.inbox.address = {address:?}")), address }
    }

    fn start_inbox(&mut self, options: &[&str]) {
        self.network.spawn("inbox", &[&["inbox", "--folder", "inbox", "--listen", &self.address], options].concat());
        eventually("the inbox listens", || TcpStream::connect(&self.address));
    }

    /// Returns the item's name.
    fn store(&self, command: &str, what: &str) -> String {
        let ran = self.network.run(&[command, what, "--home", "ana"]);
        let (_, rest) = ran.out.split_once("Stored as ").unwrap_or_else(|| panic!("{ran:?}"));
        alibi_inbox::Name::at(rest.split([',', '\n']).next().unwrap()).unwrap().to_string()
    }

    /// It must never find all well meanwhile.
    #[track_caller]
    fn await_problem(&self, words: &str) {
        eventually(words, || {
            let ran = self.network.run(&["status", "--json"]);
            assert_eq!(ran.code, Some(1), "{ran:?}");
            ran.out.contains(words).then_some(()).ok_or(ran)
        });
    }

    fn lost(&self, options: &[&str]) -> Ran {
        let home = self.network.home_of("endpoint-7400");
        self.network.run(&[&["inbox", "lost", "--home", home.to_str().unwrap()], options].concat())
    }
}

#[test]
fn status_fails_for_a_folder_that_is_older_or_empty_until_it_is_restored_or_the_loss_is_accepted() {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    bureau.network.join("ana");
    let taken = bureau.store("send", "first");
    fs::remove_file(bureau.network.path("inbox").join(taken)).unwrap();
    let second = bureau.store("send", "second");
    bureau.network.await_status("");
    bureau.network.run(&["inbox", "backup", "--folder", "inbox", "--to", "backup"]).ok();
    copy(&bureau.network, "inbox", "old");
    let file = bureau.store("send-file", "layout.toml");

    bureau.network.kill("inbox");
    lose(&bureau.network, "inbox");
    copy(&bureau.network, "old", "inbox");
    bureau.start_inbox(&[]);
    bureau.network.kill("endpoint-7400");
    bureau.network.start_node("endpoint-7400");
    bureau.await_problem("items_lost");
    let lost = bureau.lost(&[]);
    assert_eq!((lost.code, lost.out), (Some(1), format!("{file}\n")));

    lose(&bureau.network, "inbox");
    bureau.await_problem("3 messages or files");
    bureau.network.run(&["inbox", "restore", "--folder", "inbox", "--from", "backup"]).ok();
    assert_eq!(fs::read(bureau.network.path("inbox").join(second)).unwrap(), b"second");
    bureau.await_problem("items_lost");
    assert_eq!(bureau.lost(&["--accept"]).ok(), format!("{file}\n"));
    bureau.network.await_status("");
}

#[test]
fn an_older_releases_items_are_missed_if_lost_and_copied_to_new_stores() {
    let (mut bureau, old) = (Bureau::new(), "messages/2026-01-02T030405.678Z-0123456789abcdef.txt");
    fs::create_dir_all(bureau.network.path("inbox/messages")).unwrap();
    fs::write(bureau.network.path("inbox").join(old), "news").unwrap();
    fs::write(bureau.network.path("inbox/format"), "1\n").unwrap();
    bureau.start_inbox(&[]);
    eventually("it is recorded", || bureau.network.path("inbox/kept").join(old).metadata());
    bureau.network.await_status("");
    bureau.network.kill("inbox");
    fs::rename(bureau.network.path("inbox"), bureau.network.path("away")).unwrap();
    bureau.start_inbox(&[]);
    bureau.await_problem("items_lost");

    bureau.network.kill("inbox");
    lose(&bureau.network, "inbox");
    fs::rename(bureau.network.path("away"), bureau.network.path("inbox")).unwrap();
    fs::write(bureau.network.path("stores.toml"), "folders = ['b', 'c']").unwrap();
    fs::write(bureau.network.path("c"), "in the way").unwrap();
    bureau.start_inbox(&["--stores", "stores.toml"]);
    bureau.await_problem("store_not_whole");
    fs::remove_file(bureau.network.path("c")).unwrap();
    bureau.network.await_status("");
    for store in ["b", "c"] {
        assert_eq!(fs::read(bureau.network.path(store).join(old)).unwrap(), b"news");
    }
}
